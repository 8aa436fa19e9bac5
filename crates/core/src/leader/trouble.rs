//! Faults that leave no choice: hosts that are gone, and hosts that say they cannot go on.

use std::collections::BTreeMap;

use spareline_protocol::{GroupSet, HostId, Refusal, Slot, TroubleKind};

use super::{
    Presence, View,
    lateness::{is_settling_in, took},
};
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

/// Tells a host that produces NaNs from a model that has blown up.
#[derive(Debug, Default)]
pub(super) struct NonFinite {
    /// By slot, the last batch that failed and the host that it failed on.
    last: BTreeMap<Slot, (u64, HostId)>,
    /// Hosts that have failed, and have not had a finite gradient since. They prove nothing.
    suspects: BTreeMap<HostId, (Slot, u64)>,
}

impl NonFinite {
    /// Blames nobody until some group has shown that a finite gradient is to be had.
    pub fn judge(&mut self, view: View) -> Result<Vec<Fault>, Refusal> {
        let (roster, step) = (view.ledger.roster(), view.ledger.position().next());
        let has = |host, kind| fresh_trouble(view, host) == Some(&kind);
        if view.workers().any(|(_, host)| has(host, TroubleKind::Overflow)) {
            return Err(blown_up(format!("the gradients of step {step} add up to infinity")));
        }
        self.suspects.retain(|&host, _| took(view, host).is_none());
        let failed: Vec<_> =
            view.workers().filter(|&(_, host)| has(host, TroubleKind::NonFinite)).collect();
        let groups: GroupSet = failed.iter().map(|&(group, _)| group).collect();
        if groups.is_empty() {
            return Ok(Vec::new());
        }
        let sound = roster.without(&groups);
        // A step that is replayed exactly is known to have finite gradients.
        let is_known_finite =
            step <= view.ledger.committed() && !view.ledger.spec().accept_divergence;
        let has_spoken_for_all = roster.len() > 1 || view.ledger.spec().groups == 1;
        if sound.is_empty() && has_spoken_for_all && !is_known_finite {
            return Err(blown_up(format!("every group's gradient for step {step} is not finite")));
        }
        let is_done = |group| view.crew(group).all(|host| took(view, host).is_some());
        if !sound.is_empty() && !sound.iter().any(is_done) {
            return Ok(Vec::new());
        }

        let round = view.ledger.round();
        let (mut faults, mut poisoned) = (Vec::new(), GroupSet::default());
        for group in groups.iter() {
            let batch =
                round.parts().find(|&(_, by)| by == group).map_or(0, |(part, _)| part.batch);
            let hosts: Vec<_> = failed.iter().filter(|f| f.0 == group).map(|f| f.1).collect();
            let slot = |host| view.ledger.seating().host(host).slot();
            let seats = hosts.iter().filter_map(|&host| Some((slot(host)?, host)));
            let mut cause = Cause::NonFinite;
            for (slot, host) in seats {
                if !is_known_finite && self.convicts_batch(slot, batch, host) {
                    poisoned.insert(group);
                    cause = Cause::BadBatch;
                }
            }
            faults.extend(hosts.into_iter().map(|host| Fault { host, cause }));
        }
        if view.ledger.spec().groups as usize - poisoned.len() < view.quorum() {
            return Err(blown_up(format!(
                "at step {step}, the gradients of {poisoned:?} are not finite on any host, and \
                 too few groups remain"
            )));
        }
        Ok(faults)
    }

    /// Notes a failure. True if the same work has now failed on two hosts that were thought sound.
    fn convicts_batch(&mut self, slot: Slot, batch: u64, host: HostId) -> bool {
        if *self.suspects.entry(host).or_insert((slot, batch)) != (slot, batch) {
            return false;
        }
        let first = self.last.entry(slot).or_insert((batch, host));
        if first.0 != batch {
            *first = (batch, host);
        }
        first.1 != host
    }
}

fn blown_up(cause: String) -> Refusal {
    Refusal::new(
        cause,
        "the model or the data is at fault, not the machines, and nothing of this step was \
         committed; fix the cause (a lower learning rate or clipping may do) and start the run \
         again on the same folders",
    )
}
