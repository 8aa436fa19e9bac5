//! Tells a long batch from a slow machine. [`LateBatches`](crate::run_state::LateBatches) is what
//! the log remembers for that, and its module has the rule.

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{Activity, GroupId, HostId, HostPhase};

use super::is_busy;
use crate::{
    leader::{View, hosts::votes::Votes},
    run_state::{Cause, Evidence, Fault, HostRecord, LatePass, Membership},
};

/// A pass of up to so many steps keeps its slot, which saves a spare's resync.
const STEPS_BEFORE_TAKEOVER: u32 = 2;
/// The next try at a long batch gets this many times the excess that was too little.
const RETRY_FACTOR: u32 = 4;

impl View<'_> {
    /// How long this participant's pass may take, if earlier ones over its batch were late and have
    /// come to an end. One that is still running may be a hang, which must not stall the run for longer.
    pub(super) fn time_for_long_batch(&self, host: HostId) -> Option<Duration> {
        let (late, usual) = (self.run_state.late_batches(), self.timing().slowest.get());
        let group =
            self.group(host).filter(|&it| self.participates(host) && self.has_late_batch(it))?;
        let batches = self.run_state.batches_in_hand(group).into_iter().chain([group]);
        let ended = batches.flat_map(|of| late.passes(of)).filter(|it| {
            self.is_alive(it.fault.host) && self.activity(it.fault.host).cancelled_for.is_none()
        });
        let times = ended.filter_map(|it| {
            let Evidence::Overdue { observed, peers_took, .. } = it.latest? else { return None };
            let usual = peers_took.unwrap_or(usual).min(usual);
            Some(usual + observed.saturating_sub(usual) * RETRY_FACTOR)
        });
        Some(times.max()?.min(self.hang_limit(host)))
    }

    /// Whether the group works on a batch that has been late, as its own or in a check.
    pub(super) fn has_late_batch(&self, group: GroupId) -> bool {
        let late = self.run_state.late_batches();
        let is_late = |of| !late.passes(of).is_empty();
        // A group whose trial has ended in a round of checks computes its own batch first.
        let owes_own = || {
            self.run_state.position() == self.run_state.committed()
                && self.run_state.contributors().contains(group)
                && !self.has_gradients(group)
        };
        !late.is_empty()
            && (self.run_state.batches_in_hand(group).into_iter().any(is_late)
                || is_late(group) && owes_own())
    }

    /// Whether two hosts have been late with this late pass's batch before. A further spare would only
    /// begin it anew, so a run that needs the group waits for the pass.
    pub(crate) fn has_been_tried_elsewhere(&self, fault: Fault) -> bool {
        let batches = self.group(fault.host).map(|it| self.run_state.batches_in_hand(it));
        let is_tried = |&of: &_| self.run_state.late_batches().passes(of).len() > 1;
        fault.is_late_pass() && batches.iter().flatten().any(is_tried)
    }

    /// Whether a host that is overdue in this phase has shown that it is the cause.
    pub(super) fn is_late_again(&self, host: HostId, phase: HostPhase) -> bool {
        let was_late = self.run_state.late_batches().has_been_late(host);
        match phase {
            HostPhase::Compute => {
                // In a check, the batch's owner shows how long it takes.
                let is_checker = self.owners_time(host).is_some();
                let has_failed = self.is_on_trial(host) && self.failures(host) > 0;
                (was_late && is_checker || has_failed || self.is_known_slow(host))
                    && !self.group(host).is_some_and(|it| self.has_late_batch(it))
            }
            _ => was_late || self.failures(host) > 0,
        }
    }

    /// How long the owner of the batch that this host checks has taken over it, so far.
    pub(super) fn owners_time(&self, host: HostId) -> Option<Duration> {
        let checks = &self.run_state.reviews().checks;
        let check = checks.iter().find(|it| Some(it.by) == self.group(host) && it.of != it.by)?;
        let noted = self.timing().own_passes.get(&check.of).copied();
        // The owner may have been late itself when the checks began.
        let is_checking = checks.iter().any(|it| it.by == check.of);
        noted.max(self.latest_pass(check.of).filter(|_| noted.is_none() || !is_checking))
    }

    /// How long a participant's latest pass has taken, so far.
    fn latest_pass(&self, group: GroupId) -> Option<Duration> {
        let time = |host| match self.activity(host) {
            it if self.has_gradient(host) => it.times.get(HostPhase::Compute),
            it => (it.phase == HostPhase::Compute).then_some(it.elapsed),
        };
        // A replay may check the batch of a group that the run no longer has.
        let is_at_work = self.run_state.participants().contains(group);
        is_at_work.then(|| self.members(group).filter_map(time).max())?
    }

    /// Whether the host is in a pass, and waits for nobody.
    pub(super) fn is_at_own_pace(&self, host: HostId) -> bool {
        let Activity { phase, waits_for, .. } = self.activity(host);
        phase == HostPhase::Compute && waits_for.is_none()
    }

    /// Whether a spare should take this evicted host's slot, because its pass goes on and may be a
    /// hang. That blames nobody. The ranks that are still in the pass give way together.
    pub(crate) fn gives_way_to_spare(&self, host: HostId) -> bool {
        let members = || self.group(host).into_iter().flat_map(|group| self.members(group));
        let grace = self.heartbeat_timeout + self.timing().step.get() * STEPS_BEFORE_TAKEOVER;
        let goes_on = |host| {
            let Activity { elapsed, cancelled_for, .. } = self.activity(host);
            self.is_at_own_pace(host)
                && cancelled_for.is_some_and(|it| it > self.heartbeat_timeout)
                && elapsed > grace
                // It could otherwise be given a slot again at once.
                && is_busy(*self, host)
        };
        // Such a batch stays where it is, or it would hold up the run once for every spare.
        let has_had_late_max = |host| {
            let HostRecord { blamed, evidence, .. } = *self.run_state.assignments().host(host);
            blamed.is_some()
                && matches!(evidence, Evidence::Overdue { limit, .. } if limit >= self.timeouts().late_max)
        };
        self.hangs_in_its_loader(host)
            || self.activity(host).cancelled_for.is_some()
                && self.time_to_end_late_pass(host).is_some()
                && !self.is_tied_standby(host)
                && members().any(goes_on)
                && !members().any(has_had_late_max)
    }

    /// Whether the host was evicted from steady work for a load that still goes on. A successor that is as
    /// late with that batch keeps the slot, or a batch that nobody can load would use up the spares.
    fn hangs_in_its_loader(&self, host: HostId) -> bool {
        let Activity { phase, elapsed, .. } = self.session(host).report.activity;
        let last_fault = || self.run_state.faults().iter().rfind(|it| it.fault.host == host);
        phase == HostPhase::LoadBatch
            && self.run_state.assignments().host(host).blamed.is_some()
            && last_fault().is_some_and(|it| {
                let worked = self.run_state.steps().contributors(it.after);
                let grace = self.heartbeat_timeout + self.timing().step.get() * STEPS_BEFORE_TAKEOVER;
                matches!(it.fault.evidence, Evidence::Overdue { phase: HostPhase::LoadBatch, observed, .. } if elapsed > observed + grace)
                    && worked.zip(it.slot).is_some_and(|(groups, slot)| groups.contains(slot.group))
            })
            && is_busy(*self, host)
    }

    /// How long an evicted host may stay in a pass that may only be long, before it is blamed. Most
    /// passes cannot be interrupted. After a batch's first overrun, it gets the time of a hang.
    pub(super) fn time_to_end_late_pass(&self, host: HostId) -> Option<Duration> {
        let (assignments, group) = (self.run_state.assignments(), self.group(host)?);
        // A restore calls off every pass, late or not.
        let is_sound = |host| assignments.host(host).blamed.is_none();
        if self.holding(host).is_none() && self.is_every_rank(group, is_sound) {
            return self.is_at_own_pace(host).then_some(self.timeouts().late_max);
        }
        let late = self.members(group).find(|&host| {
            let HostRecord { blamed, evidence, .. } = *assignments.host(host);
            blamed.is_some_and(|cause| Fault { host, cause, evidence }.is_late_pass())
        });
        let late = late.filter(|_| self.is_at_own_pace(host))?;
        let record = assignments.host(late);
        let has_overrun_elsewhere =
            |it: &LatePass| it.later_faults > 0 && self.group(it.fault.host) != Some(group);
        let has_overrun = record.blamed == Some(Cause::Late) && !record.is_excused
            || self.run_state.late_batches().passes(group).iter().any(has_overrun_elsewhere);
        Some(if has_overrun { self.timeouts().load_batch } else { self.timeouts().late_max })
    }
}

/// How long each participant's pass has taken. A host reports only its latest, which may soon be a check.
pub fn own_passes(view: View, votes: &Votes) -> BTreeMap<GroupId, Duration> {
    let groups = view.run_state.participants().iter();
    // A vote may come before the report on its pass.
    let time = |group| votes.slowest(group).map(|it| it.1).or(view.latest_pass(group));
    groups.filter_map(|it| Some((it, time(it)?))).collect()
}

/// By how much the longest pass of the step that is about to commit has outlasted the others, if its
/// batch has now been late twice. Its hosts were on time with another in between.
pub fn long_batch(view: View) -> Option<Duration> {
    let late = view.run_state.late_batches();
    let extra = |of| {
        let (_, took) = view.votes().slowest(of)?;
        late.passes(of).iter().find_map(|it| match it.fault.evidence {
            Evidence::Overdue { limit, peers_took, .. } if took > limit => {
                took.checked_sub(peers_took?)
            }
            _ => None,
        })
    };
    let is_timed = |&of: &_| view.run_state.parts_of(of).eq([of]);
    late.groups().iter().filter(is_timed).filter_map(extra).max()
}

/// Blames the hosts that were late with a batch which this step has got through in the usual time.
/// Returns the faults of those that have failed before, and should go.
pub fn blame_hiccups(view: View, votes: &Votes, membership: &mut Membership) -> Vec<Fault> {
    let (run_state, mut repeated) = (view.run_state, Vec::new());
    // In a replay, the votes do not say how long each batch took.
    if run_state.late_batches().is_empty() || run_state.position() < run_state.committed() {
        return repeated;
    }
    let longest_pass = |group| {
        let (slot, took) = votes.slowest(group)?;
        let slowest = run_state.assignments().holder(slot);
        let update = slowest.and_then(|it| view.activity(it).times.get(HostPhase::Update));
        let took = took.saturating_sub(update.unwrap_or_default());
        // Of a stand-in's passes, only the last has a time of its own.
        let further = run_state.parts_of(group).skip(1).count() as u32;
        let last = view.latest_pass(group).filter(|_| further > 0).unwrap_or_default();
        Some(last.max(took.saturating_sub(last * further)))
    };
    let contributors = run_state.contributors();
    for of in run_state.late_batches().groups().iter() {
        // If the global batch does not shrink, any group may have had this batch, or a piece of it.
        let workers = contributors.iter().filter(|&it| it == of || run_state.are_batches_fixed());
        let Some(took) = workers.filter_map(longest_pass).max() else { continue };
        for &LatePass { fault, later_faults, .. } in run_state.late_batches().passes(of) {
            let Evidence::Overdue { limit, peers_took, .. } = fault.evidence else { continue };
            if later_faults > 0 || took > (limit + peers_took.unwrap_or(limit).min(limit)) / 2 {
                continue;
            }
            let can_go = view.group(fault.host).is_some_and(|it| {
                !(membership.participants.contains(it) && run_state.participants().contains(it))
                    || membership.participants.len() > view.groups_to_keep() + repeated.len()
            });
            if fault.cause == Cause::Late && view.failures(fault.host) > 0 && can_go {
                repeated.push(Fault { cause: Cause::Hung, ..fault });
            } else if !membership.hiccups.contains(&fault.host) {
                membership.hiccups.push(fault.host);
            }
        }
    }
    repeated
}
