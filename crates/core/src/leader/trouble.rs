//! Faults that leave no choice: hosts that are gone, and hosts that say they cannot go on.

use spareline_protocol::{HostId, TroubleKind};

use super::{Presence, View, lateness::is_settling_in};
use crate::ledger::{Cause, Fault};

/// The host's trouble, unless the leader has dealt with it already.
pub(super) fn fresh_trouble(view: View<'_>, host: HostId) -> Option<&TroubleKind> {
    let trouble = view.session(host).report.trouble.as_ref()?;
    let slot = view.ledger.seating().host(host).slot()?;
    let is_fresh = match trouble.kind {
        TroubleKind::Unreachable { .. } | TroubleKind::Overflow => {
            trouble.epoch == view.ledger.epoch()
        }
        _ => trouble.crew_version == view.ledger.seating().crew_version(slot.group),
    };
    is_fresh.then_some(&trouble.kind)
}

/// The seated hosts that are plainly unable to work. While no step `is_overdue`, a silent one
/// harms nobody, and gets until it would be replaced.
pub(super) fn casualties(view: View, is_overdue: bool) -> Vec<Fault> {
    let is_long_gone = |host| view.session(host).silent_for(view.now) > view.patience * 2;
    let mut faults = Vec::new();
    for group in view.ledger.spec().group_ids() {
        let is_working = view.ledger.roster().contains(group);
        let is_all_there = || view.crew(group).all(|host| view.is_alive(host));
        let cause = |host| match (view.presence(host), fresh_trouble(view, host)) {
            (Presence::Closed, _) if is_working => Some(Cause::Closed),
            (Presence::Silent, _) if is_settling_in(view, host) => None,
            (Presence::Silent, _) if is_working && (is_overdue || is_long_gone(host)) => {
                Some(Cause::Silent)
            }
            (Presence::Alive, Some(TroubleKind::Corrupt)) => Some(Cause::Corrupt),
            (Presence::Alive, Some(TroubleKind::Failed)) if is_working || is_all_there() => {
                Some(Cause::TrainerFailed)
            }
            (Presence::Alive, _) if is_working && view.holding(host).is_none() => {
                Some(Cause::FellBehind)
            }
            (Presence::Alive, _) if is_working && view.session(host).report.stuck => {
                Some(Cause::Hung)
            }
            _ => None,
        };
        let mut found: Vec<_> =
            view.crew(group).filter_map(|host| Some(Fault { host, cause: cause(host)? })).collect();
        // When a host dies, its mates' collectives break and its relayed mates fall silent.
        // That is no fault of theirs.
        if found.iter().any(|fault| fault.cause == Cause::Closed) {
            found.retain(|fault| matches!(fault.cause, Cause::Closed | Cause::Corrupt));
        }
        faults.append(&mut found);
    }
    faults
}
