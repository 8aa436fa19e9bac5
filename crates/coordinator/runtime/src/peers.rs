//! The connections between coordinators. Each coordinator dials every other, and only sends on the
//! connections that it dialled.

use std::{
    io,
    sync::{Arc, OnceLock},
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use spareline_net::{Connection, DialError, Network, Outbox, Purpose};
use spareline_protocol::{Refusal, RunId, outermost_zone};
use tokio::{
    sync::{Notify, watch},
    time::timeout,
};

use crate::inbox::{CoordinatorMessage, Inbox, Input};

/// Messages are dropped when this much is queued for a peer. Raft sends them again.
const OUTBOX_BYTES_MAX: usize = 16 << 20;
const REDIAL_MIN: Duration = Duration::from_millis(20);
const REDIAL_MAX: Duration = Duration::from_millis(500);

/// A message with the ID of its run. Without that, Raft would accept another run's entry whose term
/// and index happened to match.
#[derive(Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub run: Option<RunId>,
    pub message: CoordinatorMessage,
}

/// The first frame of a connection. The answer is a `Result<(), Refusal>`.
#[derive(Debug, Serialize, Deserialize)]
struct PeerHello {
    run_name: String,
    run: Option<RunId>,
    coordinators: Vec<String>,
    /// The sender's current address. A coordinator can therefore move to another machine without
    /// the others being reconfigured.
    address: String,
    zone: String,
}

/// The coordinators of a run, in the order of their names.
pub struct Peers {
    pub me: usize,
    pub names: Vec<String>,
    /// Set once the log on this disk has begun.
    pub run: Arc<OnceLock<RunId>>,
    run_name: String,
    addresses: Vec<watch::Sender<String>>,
    /// The zone that each has named, or the empty string.
    zones: Mutex<Vec<String>>,
    /// By peer, ends the wait before the next dial when that peer has dialled us.
    called: Vec<Notify>,
}

impl Peers {
    pub fn new(
        me: usize,
        zone: &str,
        run_name: String,
        coordinators: Vec<(String, String)>,
    ) -> Self {
        let mut zones = vec![String::new(); coordinators.len()];
        zones[me] = zone.into();
        let called = coordinators.iter().map(|_| Notify::new()).collect();
        let watched = |(name, address)| (name, watch::Sender::new(address));
        let (names, addresses) = coordinators.into_iter().map(watched).unzip();
        Self { me, names, run: Arc::default(), run_name, addresses, zones: zones.into(), called }
    }

    pub fn addresses(&self) -> Vec<String> {
        self.addresses.iter().map(|address| address.borrow().clone()).collect()
    }

    /// Says so if the loss of one of the run's sites would leave no majority of the coordinators.
    pub fn zone_warning<'a>(&self, hosts_zones: impl Iterator<Item = &'a str>) -> Option<String> {
        let zones = self.zones.lock();
        let mut sites = zones.iter().map(|it| outermost_zone(it)).filter(|it| !it.is_empty());
        let all = sites.clone();
        let site =
            sites.find(|site| all.clone().filter(|it| it == site).count() >= self.majority())?;
        let mut elsewhere = hosts_zones.map(outermost_zone).filter(|it| *it != site);
        elsewhere.any(|it| !it.is_empty()).then(|| {
            format!("the zone {site} has a majority of the coordinators, so its loss would pause the run")
        })
    }

    pub fn others(&self) -> impl Iterator<Item = usize> + '_ {
        (0..self.names.len()).filter(|&peer| peer != self.me)
    }

    pub fn majority(&self) -> usize {
        self.names.len() / 2 + 1
    }

    /// Keeps a connection to one peer, and dials again whenever it breaks.
    pub async fn dial(self: Arc<Self>, peer: usize, network: Network, inbox: Inbox) {
        let mut address = self.addresses[peer].subscribe();
        let mut wait = REDIAL_MIN;
        loop {
            let target = address.borrow_and_update().clone();
            let outcome = tokio::select! {
                outcome = self.carry(peer, &target, &network, &inbox) => outcome,
                _ = address.changed() => continue,
            };
            wait = if outcome.is_ok() { REDIAL_MIN } else { REDIAL_MAX.min(2 * wait) };
            let refusal = match outcome {
                Ok(()) | Err(DialError::Unreachable(_) | DialError::Busy(_)) => None,
                Err(DialError::Refused(why) | DialError::Incompatible(why)) => Some(why),
            };
            let _ = inbox.send(Input::PeerLink(peer, Err(refusal))).await;
            let _ = timeout(wait, self.called[peer].notified()).await;
        }
    }

    /// Sends the driver's messages until the connection breaks. Fails if it could not be
    /// established.
    async fn carry(
        &self,
        peer: usize,
        address: &str,
        network: &Network,
        inbox: &Inbox,
    ) -> Result<(), DialError> {
        let Connection { peer_name, mut reader, mut writer, .. } =
            network.dial(address, Purpose::Raft).await?;
        let expected = &self.names[peer];
        if peer_name != *expected {
            return Err(DialError::Refused(Refusal::new(
                format!("the coordinator at {address} is {peer_name}, not {expected}"),
                "give every coordinator the same [coordinators] table",
            )));
        }
        writer.send(&self.hello()).await?;
        reader.recv::<Result<(), Refusal>>().await?.map_err(DialError::Refused)?;
        let (outbox, backlog) = Outbox::new(OUTBOX_BYTES_MAX);
        let _ = inbox.send(Input::PeerLink(peer, Ok(outbox))).await;
        tokio::select! {
            _ = backlog.write_to(writer) => {}
            _ = reader.recv::<()>() => {}
        }
        Ok(())
    }

    /// Forwards a peer's messages to the driver.
    pub async fn serve(self: Arc<Self>, connection: Connection, inbox: Inbox) -> io::Result<()> {
        let Connection { peer_name, mut reader, mut writer, .. } = connection;
        let hello: PeerHello = reader.recv().await?;
        let verdict = self.admit(&peer_name, &hello);
        writer.send(&verdict.clone().map(drop)).await?;
        let Ok(peer) = verdict else { return Ok(()) };

        if *self.addresses[peer].borrow() != hello.address {
            tracing::info!(
                coordinator = peer_name,
                address = hello.address,
                "a coordinator has moved"
            );
            self.addresses[peer].send_replace(hello.address);
            let _ = inbox.send(Input::PeerMoved).await;
        }
        self.zones.lock()[peer] = hello.zone;
        self.called[peer].notify_one();
        loop {
            let Envelope { run, message } = reader.recv().await?;
            if self.is_foreign(run) || inbox.send(Input::Peer(peer, message)).await.is_err() {
                return Ok(());
            }
        }
    }

    fn hello(&self) -> PeerHello {
        PeerHello {
            run_name: self.run_name.clone(),
            run: self.run.get().copied(),
            coordinators: self.names.clone(),
            address: self.addresses[self.me].borrow().clone(),
            zone: self.zones.lock()[self.me].clone(),
        }
    }

    fn is_foreign(&self, run: Option<RunId>) -> bool {
        run.zip(self.run.get()).is_some_and(|(theirs, ours)| theirs != *ours)
    }

    fn admit(&self, name: &str, hello: &PeerHello) -> Result<usize, Refusal> {
        const SAME_FILE: &str = "give every coordinator the same configuration";
        let me = &self.names[self.me];
        if hello.run_name != self.run_name {
            let (ours, theirs) = (&self.run_name, &hello.run_name);
            let cause = format!("{me} serves the run {ours:?}, but {name} serves {theirs:?}");
            return Err(Refusal::new(cause, SAME_FILE));
        }
        let peer = self.others().find(|&peer| self.names[peer] == name);
        let Some(peer) = peer.filter(|_| hello.coordinators == self.names) else {
            let (ours, theirs) = (self.names.join(", "), hello.coordinators.join(", "));
            let cause = format!("{me} knows the coordinators {ours}, but {name} knows {theirs}");
            return Err(Refusal::new(cause, SAME_FILE));
        };
        if self.is_foreign(hello.run) {
            return Err(Refusal::new(
                format!("the folders of {me} and {name} hold different runs of the same name"),
                "give the coordinator that has the wrong folder an empty one as --dir",
            ));
        }
        Ok(peer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_change_only_with_the_version() {
        use spareline_protocol::{Down, Inspected, PeerMessage, Up};

        spareline_golden::Golden::new("PROTOCOL_VERSION", spareline_protocol::PROTOCOL_VERSION)
            .with::<Up>("host to coordinator")
            .with::<Down>("coordinator to host")
            .with::<PeerMessage>("host to host")
            .with::<Inspected>("host to operator")
            .with::<PeerHello>("coordinator's hello")
            .with::<Envelope>("coordinator to coordinator")
            .check("golden/messages.txt");
    }
}
