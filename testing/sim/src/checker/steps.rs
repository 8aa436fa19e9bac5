//! Checks that each step commits once, with a quorum, and with votes from the right state.

use spareline_coordinator_core::run_state::{SkipReason, SkippedBatch};
use spareline_host_core::{Record, Task};
use spareline_protocol::{GroupSet, LogId, Step, StepRecord, Vote};

use crate::{
    record::verdict::Rule,
    state::{fault::Flaw, node::Node},
    world::World,
};

impl World {
    pub(super) fn check_commit(&mut self, log_id: LogId, step: Step, groups: &GroupSet) {
        let checker = &mut self.checker;
        match checker.replay.entry(step) {
            Some((first, listed)) if (*first, listed) == (log_id, groups) => return,
            None if step == checker.replay.last().next() => {}
            _ => return self.breach(Rule::Log, format!("step {step} is committed a second time")),
        }
        checker.replay.push(log_id, groups, self.shape.own_exchange);
        checker.counts.steps += 1;
        let is_full = groups.len() == checker.replay.groups() as usize;
        checker.full_steps = if is_full { checker.full_steps + 1 } else { 0 };
        checker.steps_since_loss += u64::from(is_full);
        if groups.len() < checker.replay.min_groups().unwrap_or(self.shape.spec.min_groups) as usize
        {
            self.breach(Rule::Quorum, format!("step {step} is committed with only {groups:?}"));
        }
        let holders =
            self.coordinators.iter().filter(|coordinator| coordinator.persisted >= log_id);
        if holders.count() * 2 <= self.coordinators.len() {
            self.breach(Rule::Quorum, format!("step {step} is committed without a majority"));
        }
    }

    /// A sound batch is skipped only along with its step, or if it has failed on several machines.
    pub(super) fn check_skip(&mut self, log_id: LogId, skipped: SkippedBatch) {
        let (checker, SkippedBatch { group, batch, reason, .. }) = (&mut self.checker, skipped);
        let is_next = batch == checker.replay.next_batch(group);
        if !checker.replay.skip(log_id, group) {
            return;
        }
        let is_flawed = checker.flaws.get(&(group, batch)).is_some_and(|&it| it != Flaw::LossSpike);
        let is_due = match reason {
            SkipReason::Loss => checker.flaws.values().any(|&it| it == Flaw::LossSpike),
            SkipReason::KeptFailing => is_flawed || checker.arithmetic_faults > 0,
            // One fault counts twice, as it begins and as it ends.
            SkipReason::NotFinite | SkipReason::Raised => {
                is_flawed || checker.arithmetic_faults > 2
            }
            SkipReason::Overflow | SkipReason::GradNorm => false,
        };
        if !is_next || !is_due {
            self.breach(Rule::Log, format!("the log wrongly skips {skipped}"));
        }
    }

    pub(crate) fn check_vote(&mut self, node: Node, vote: &Vote) {
        if let Some(slot) = self.hosts[node.0].trainer.slot {
            self.checker.votes.insert((vote.generation, vote.step, slot), *vote);
        }
    }

    /// A step is settled only if every slot of the participants voted in this round, from the right
    /// state.
    pub(super) fn check_round(&mut self, by: Node, log_id: LogId, step: Step) {
        let is_replay = self.checker.replay.entry(step).is_some_and(|(first, _)| *first != log_id);
        self.checker.counts.replayed_steps += u64::from(is_replay);
        (self.checker.position, self.checker.settled_by) = (step, log_id);
        // The run state may have applied later entries by now, and have dropped this step's record.
        let records = self
            .run_state_of(by)
            .map(|run_state| run_state.records_since((self.checker.restore, step.previous())));
        let is_meant =
            |record: &StepRecord| (record.restore, record.step) == (self.checker.restore, step);
        let Some(record) = records.into_iter().flatten().find(is_meant) else { return };
        self.checker.counts.loaded_steps += u64::from(record.is_loaded);
        for group in record.participants.iter() {
            for slot in self.shape.spec.members(group) {
                let voted = self.checker.votes.get(&(record.generation, step, slot)).copied();
                let asked_in = voted.and_then(|vote| vote.stop_asked_in);
                if !is_replay && asked_in > Some(self.checker.stops_outdated_until) {
                    self.breach(
                        Rule::Stop,
                        format!("step {step} commits, though {slot} asked to stop"),
                    );
                }
                if voted.map(|vote| vote.digest)
                    != self.checker.replay.digest(step.previous(), slot.rank)
                {
                    self.breach(
                        Rule::Fence,
                        format!("step {step} is settled without a sound vote of {slot}"),
                    );
                }
            }
        }
    }

    /// A run finishes only where a vote for the next step has asked for that.
    pub(super) fn check_finish(&mut self, last: Step) {
        let mut votes = self.checker.votes.values();
        let is_asked = votes.any(|vote| vote.step == last.next() && vote.stop_asked_in.is_some());
        if !is_asked || last != self.committed() {
            self.breach(Rule::Stop, format!("no script asked to finish at step {last}"));
        }
        self.checker.stops_outdated_until = last;
    }

    pub(crate) fn check_task(&mut self, node: Node, task: &Task) {
        if let Task::Apply { step, .. } = *task
            && step > self.checker.committed()
            && self.checker.lost_replays.values().all(|replay| step > replay.last())
        {
            self.breach(
                Rule::Log,
                format!("{} applies step {step} before its commit", self.name(node)),
            );
        }
    }

    pub(crate) fn check_record(&mut self, node: Node, heard: LogId, record: &Record) {
        self.trace_record(node, record);
        let (step, slot, digest) = match *record {
            Record::Applied { step, slot, digest, contributed } => {
                let is_listed = |(_, groups): &(_, GroupSet)| groups.contains(slot.group);
                if contributed && !self.checker.replay_of(heard).entry(step).is_some_and(is_listed)
                {
                    self.breach(Rule::Fence, format!("{slot} claims a part in step {step}"));
                }
                (step, slot, digest)
            }
            Record::Resynced { step, slot, digest, .. }
            | Record::Restored { step, slot, digest } => {
                self.checker.counts.resyncs += u64::from(matches!(record, Record::Resynced { .. }));
                self.checker.moments += 1;
                (step, slot, digest)
            }
            Record::Discarded { .. } | Record::Rejected { .. } => return,
        };
        let expected = |step| self.checker.replay_of(heard).digest(step, slot.rank);
        // A rewind gives the state of an earlier step a second number.
        let is_same_state = |&other: &Step| expected(other) == expected(step);
        if expected(step) != Some(digest)
            && !self.checker.miscomputed_steps.iter().any(is_same_state)
        {
            let name = self.name(node);
            self.breach(Rule::Log, format!("{name}'s state at step {step} is not the replay's"));
        }
    }
}
