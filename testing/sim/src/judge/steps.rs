//! The promises about steps: the first, the fourth and the fifth.

use spareline_host_core::{Record, Task};
use spareline_protocol::{GroupSet, Mark, Step, StepRecord, Vote};

use crate::{record::verdict::Rule, state::process::Node, world::World};

impl World {
    pub(super) fn judge_commit(&mut self, mark: Mark, step: Step, groups: &GroupSet) {
        let judge = &mut self.judge;
        match judge.replay.entry(step) {
            Some((first, listed)) if (*first, listed) == (mark, groups) => return,
            None if step == judge.replay.last().next() => {}
            _ => return self.breach(Rule::Log, format!("step {step} is committed a second time")),
        }
        judge.replay.push(mark, groups, self.shape.measures_sum);
        judge.counts.steps += 1;
        let is_full = groups.len() == self.shape.spec.groups as usize;
        judge.full_steps = if is_full { judge.full_steps + 1 } else { 0 };
        judge.steps_since_loss += u64::from(is_full);
        if groups.len() < self.shape.spec.min_groups as usize {
            self.breach(Rule::Quorum, format!("step {step} is committed with only {groups:?}"));
        }
        let holders = self.coordinators.iter().filter(|coordinator| coordinator.persisted >= mark);
        if holders.count() * 2 <= self.coordinators.len() {
            self.breach(Rule::Quorum, format!("step {step} is committed without a majority"));
        }
    }

    pub(crate) fn judge_vote(&mut self, node: Node, vote: &Vote) {
        if let Some(slot) = self.hosts[node.0].trainer.slot {
            self.judge.votes.insert((vote.epoch, vote.step, slot), vote.digest);
        }
    }

    /// A step is settled only if every slot of the roster voted in this round, from the right state.
    pub(super) fn judge_round(&mut self, by: Node, mark: Mark, step: Step) {
        let is_replay = self.judge.replay.entry(step).is_some_and(|(first, _)| *first != mark);
        self.judge.counts.replayed_steps += u64::from(is_replay);
        (self.judge.position, self.judge.settled_by) = (step, mark);
        self.judge.votes.retain(|&(_, voted, _), _| voted >= step);
        // The ledger may have got further by now, and have let go of the record.
        let records = self
            .ledger_of(by)
            .map(|ledger| ledger.records_since((self.judge.restore, step.previous())));
        let is_meant =
            |record: &StepRecord| (record.restore, record.step) == (self.judge.restore, step);
        let Some(record) = records.into_iter().flatten().find(is_meant) else { return };
        for group in record.roster.iter() {
            for slot in self.shape.spec.crew(group) {
                let voted = self.judge.votes.get(&(record.epoch, step, slot)).copied();
                if voted != self.judge.replay.digest(step.previous(), slot.rank) {
                    self.breach(
                        Rule::Fence,
                        format!("step {step} is settled without a sound vote of {slot}"),
                    );
                }
            }
        }
    }

    pub(crate) fn judge_task(&mut self, node: Node, task: &Task) {
        if let Task::Apply { step, .. } = *task
            && step > self.judge.committed()
            && !self.judge.log.has_forked()
        {
            self.breach(
                Rule::Log,
                format!("{} applies step {step} before its commit", self.name(node)),
            );
        }
    }

    pub(crate) fn judge_record(&mut self, node: Node, heard: Mark, record: &Record) {
        self.trace_record(node, record);
        if !self.judge.log.is_replayed(heard) {
            return;
        }
        let (step, slot, digest) = match *record {
            Record::Applied { step, slot, digest, contributed } => {
                let is_listed = |(_, groups): &(_, GroupSet)| groups.contains(slot.group);
                if contributed && !self.judge.replay.entry(step).is_some_and(is_listed) {
                    self.breach(Rule::Fence, format!("{slot} claims a part in step {step}"));
                }
                (step, slot, digest)
            }
            Record::Resynced { step, slot, digest, .. }
            | Record::Restored { step, slot, digest } => {
                self.judge.counts.resyncs += u64::from(matches!(record, Record::Resynced { .. }));
                self.judge.moments += 1;
                (step, slot, digest)
            }
            Record::Discarded { .. } | Record::Rejected { .. } => return,
        };
        if self.judge.replay.digest(step, slot.rank) != Some(digest) {
            let name = self.name(node);
            self.breach(Rule::Log, format!("{name}'s state at step {step} is not the replay's"));
        }
    }
}
