//! Decides whether a non-finite gradient is the fault of a host, or of the model or the data.

use std::collections::{BTreeMap, BTreeSet};

use spareline_protocol::{
    GroupId, GroupSet, HostId, Now, Refusal, RefusalKind, Slot, Step, TroubleKind,
};

use super::View;
use crate::run_state::{Cause, Fault};

#[derive(Debug, Default)]
pub(super) struct NonFinite {
    /// By slot, the last batch that failed and the host that it failed on.
    last: BTreeMap<Slot, (u64, HostId)>,
    /// The hosts that have failed and have not had a finite gradient since. A further failure on
    /// them says nothing about the batch.
    suspects: BTreeMap<HostId, (Slot, u64)>,
    retries: Retries,
}

/// Every failure at one step. Groups fail one by one and each failure ends the round, so a single
/// round may never show that too few groups are left.
#[derive(Debug, Default)]
struct Retries {
    step: Step,
    since: Now,
    /// The suspects from earlier steps.
    discounted: BTreeSet<HostId>,
    failed_on: BTreeMap<Slot, BTreeSet<HostId>>,
}

impl Retries {
    /// The groups with a slot that has failed on two hosts, once the time for retries is over.
    fn exhausted(&self, view: View) -> impl Iterator<Item = GroupId> {
        let is_time_up = view.now > self.since + view.timeouts().non_finite_retry;
        let slots = self.failed_on.iter().filter(move |(_, hosts)| is_time_up && hosts.len() > 1);
        slots.map(|(slot, _)| slot.group)
    }
}

impl NonFinite {
    /// Returns the faults to log, or the reason to halt the run. No host is blamed until some group
    /// has shown that a finite gradient is possible.
    pub fn check(&mut self, view: View) -> Result<Vec<Fault>, Refusal> {
        let (participants, step) =
            (view.run_state.participants(), view.run_state.position().next());
        let has = |host, kind| view.trouble(host) == Some(&kind);
        if view.workers().any(|(_, host)| has(host, TroubleKind::Overflow)) {
            return Err(non_finite_error(format!(
                "the gradients of step {step} add up to infinity"
            )));
        }
        self.suspects.retain(|&host, _| !view.has_gradient(host));
        let failed: Vec<_> =
            view.workers().filter(|&(_, host)| has(host, TroubleKind::NonFinite)).collect();
        let groups: GroupSet = failed.iter().map(|&(group, _)| group).collect();
        if groups.is_empty() {
            return Ok(Vec::new());
        }
        let sound = participants.without(&groups);
        // A step that is replayed exactly is known to have finite gradients.
        let is_known_finite =
            step <= view.run_state.committed() && !view.run_state.spec().accept_divergence;
        let has_spoken_for_all = participants.len() > 1 || view.run_state.spec().groups == 1;
        if sound.is_empty() && has_spoken_for_all && !is_known_finite {
            return Err(non_finite_error(format!(
                "every group's gradient for step {step} is not finite"
            )));
        }
        let is_done = |group| view.has_gradients(group);
        if !sound.is_empty() && !sound.iter().any(is_done) {
            return Ok(Vec::new());
        }

        if self.retries.step != step || is_known_finite {
            let discounted = self.suspects.keys().copied().collect();
            self.retries = Retries { step, since: view.now, discounted, ..Retries::default() };
        }
        self.retries
            .failed_on
            .retain(|slot, _| !(sound.contains(slot.group) && is_done(slot.group)));
        self.blame(view, &failed, is_known_finite)
    }

    /// Blames each host that has failed, or its batch. Halts the run if too few groups have a
    /// usable batch.
    fn blame(
        &mut self,
        view: View,
        failed: &[(GroupId, HostId)],
        is_known_finite: bool,
    ) -> Result<Vec<Fault>, Refusal> {
        let (round, groups) = (view.run_state.round(), failed.iter().map(|&(group, _)| group));
        let (mut faults, mut poisoned) = (Vec::new(), GroupSet::default());
        for group in groups.collect::<GroupSet>().iter() {
            let batch =
                round.parts().find(|&(_, by)| by == group).map_or(0, |(part, _)| part.batch);
            let hosts: Vec<_> = failed.iter().filter(|f| f.0 == group).map(|f| f.1).collect();
            let slot = |host| view.run_state.assignments().host(host).slot();
            let assigned_slots = hosts.iter().filter_map(|&host| Some((slot(host)?, host)));
            let mut cause = Cause::NonFinite;
            for (slot, host) in assigned_slots {
                if !is_known_finite && self.is_bad_batch(slot, batch, host) {
                    poisoned.insert(group);
                    cause = Cause::BadBatch;
                }
            }
            faults.extend(hosts.into_iter().map(|host| Fault::new(host, cause)));
        }
        poisoned.extend(self.retries.exhausted(view));
        if view.run_state.spec().groups as usize - poisoned.len() < view.quorum() {
            return Err(non_finite_error(format!(
                "at step {}, the gradients of {poisoned:?} are not finite on any host, and too \
                 few groups remain",
                round.step
            )));
        }
        Ok(faults)
    }

    /// Records a failure. Returns true if the same batch has now failed on two hosts that were
    /// thought to be healthy.
    fn is_bad_batch(&mut self, slot: Slot, batch: u64, host: HostId) -> bool {
        if !self.retries.discounted.contains(&host) {
            self.retries.failed_on.entry(slot).or_default().insert(host);
        }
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

fn non_finite_error(cause: String) -> Refusal {
    Refusal::new(
        cause,
        "the model or the data is at fault, not the machines, and nothing of this step was \
         committed; fix the cause (a lower learning rate or clipping may do) and start the run \
         again on the same folders",
    )
    .of_kind(RefusalKind::NonFinite)
}
