//! Checks that what follows a step is finished before the next step commits.

use spareline_coordinator_core::run_state::Settlement;
use spareline_protocol::{LogId, Step};

use crate::{record::verdict::Rule, state::node::Node, world::World};

impl World {
    pub(crate) fn check_follow_up_begins(&mut self, node: Node, step: Step) {
        let slot = self.hosts[node.0].trainer.slot.expect("a trainer with a step has a slot");
        self.checker.follow_ups.entry(step).or_default().begun.push(slot);
    }

    pub(crate) fn note_follow_up(&mut self, node: Node, step: Step) {
        let slot = self.hosts[node.0].trainer.slot.expect("a trainer with a step has a slot");
        self.checker.follow_ups.entry(step).or_default().finished.push(slot);
    }

    /// The groups that have begun what follows the step, in order, and whether one has finished it.
    pub fn follow_ups(&self, step: Step) -> (Vec<u32>, bool) {
        let Some(record) = self.checker.follow_ups.get(&step) else { return (Vec::new(), false) };
        let begun = record.begun.iter().filter(|it| it.rank.0 == 0).map(|it| it.group.0);
        let is_whole =
            |group| self.shape.spec.members(group).all(|it| record.finished.contains(&it));
        (begun.collect(), record.finished.iter().any(|it| is_whole(it.group)))
    }

    pub(super) fn check_settlement(&mut self, log_id: LogId, step: Step, how: Settlement) {
        // A drain of the only group takes the owner away, and so may cost a round.
        if self.checker.participants.len() == 1 {
            self.checker.reviewed_by = log_id;
        }
        let record = self.checker.follow_ups.entry(step).or_default();
        match how {
            Settlement::HandedOver(_) => record.handovers += 1,
            Settlement::LeftToOwner => record.is_waived = true,
            Settlement::GivenUp => record.is_waived = record.handovers >= 2,
            Settlement::Finished => {}
        }
        if !matches!(how, Settlement::HandedOver(_)) {
            self.check_nothing_is_owed(step);
        }
    }

    pub(super) fn check_nothing_is_owed(&mut self, step: Step) {
        let is_trained = self.checker.replay.entry(step).is_some_and(|(_, it)| !it.is_empty());
        let is_waived = self.checker.follow_ups.get(&step).is_some_and(|it| it.is_waived);
        if self.shape.script.is_some()
            && is_trained
            && !(is_waived || self.follow_ups(step).1 || self.checker.log.was_over_budget())
        {
            self.breach(Rule::Owed, format!("no group has finished what follows step {step}"));
        }
    }
}
