//! Lets a training process ask for verdicts before its host has joined, as a launcher would ask.

use std::time::Duration;

use spareline_coordinator::admin::{Addressee, Client};
use spareline_net::{Network, Role, Security};
use spareline_protocol::{VerdictAnswer, VerdictRequest};

use crate::runtime::block_on;

/// `None` if no leader has answered. Bad options are reported when the host starts with them.
///
/// No connection outlasts the call, since a data loader's forked workers would keep it open.
pub fn ask_for_verdicts(
    options: &spareline_host::Options,
    request: VerdictRequest,
    timeout: Duration,
) -> Option<VerdictAnswer> {
    let credentials = options.credentials.as_deref();
    let security = Security::from_flags(credentials, Role::Host, options.insecure_network).ok()?;
    let run = Addressee { name: options.run_name.clone(), ..Addressee::default() };
    let asking = async {
        let network = Network::new(&options.name, security);
        let client = Client::for_launcher(options.coordinators.clone(), network);
        Ok(client.only_for(run).with_timeout(timeout).verdicts(request).await)
    };
    block_on(asking).ok()?
}
