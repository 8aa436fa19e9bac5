//! Tells hosts whom to ping, so that a broken link can be traced to one of its ends.

use spareline_protocol::Notice;

use super::detector::witnesses;
use crate::leader::context::Context;

/// Enough that some are likely to be on either side of a cut.
const SPARES_PINGED_MAX: usize = 4;

/// Gives the hosts of the last two groups the same few spares to ping. If the link between them
/// breaks, the group that stays must be one from which a spare can fetch the state.
pub(super) fn name_spares_to_ping(cx: &mut Context) {
    if cx.run_state.participants().len() != 2 {
        return;
    }
    let view = cx.view();
    let hosts = cx.run_state.assignments().hosts();
    let mut spares = Vec::from_iter(
        hosts.filter(|&(host, record)| view.is_alive(host) && record.slot().is_none()),
    );
    spares.sort_by_key(|&(host, _)| view.failures(host));
    let spares = Vec::from_iter(spares.iter().take(SPARES_PINGED_MAX).map(|it| it.1.peer));
    for host in Vec::from_iter(view.workers().map(|(_, host)| host)) {
        if cx.hosts.told(host).spares_to_ping != spares {
            cx.hosts.told(host).spares_to_ping.clone_from(&spares);
            cx.tell(host, Notice::SparesToPing(spares.clone()));
        }
    }
}

/// Tells the hosts that may be at an end of a lone broken path whom else they can try to reach.
pub(super) fn name_witnesses(cx: &mut Context) {
    for (host, witness) in witnesses(cx.view()) {
        let witness = witness.map(|it| cx.run_state.assignments().host(it).peer);
        if std::mem::replace(&mut cx.hosts.told(host).witness, witness) != witness {
            cx.tell(host, Notice::Witness(witness));
        }
    }
}
