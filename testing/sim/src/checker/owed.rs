//! Checks that what follows a step is finished before the next step commits.

use spareline_coordinator_core::run_state::Settlement;
use spareline_host_core::Turn;
use spareline_protocol::{Hook, LogId, Step};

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

    /// The groups whose rank 0 has begun the work in the step's hook, in order, whether one has
    /// finished it, and whether the job will fail for it.
    pub fn hooks(&self, step: Step) -> (Vec<u32>, bool, bool) {
        let Some(record) = self.checker.follow_ups.get(&step) else { return Default::default() };
        let begun = record.hook_begun.iter().filter(|it| it.rank.0 == 0).map(|it| it.group.0);
        let is_finished = record.hook_finished.iter().any(|it| it.rank.0 == 0);
        (begun.collect(), is_finished, record.is_hook_named)
    }

    pub(crate) fn check_turn(&mut self, node: Node, step: Step, turn: Turn) {
        let group = self.hosts[node.0].machine.as_ref().and_then(|it| it.group());
        let is_first_rank = group.is_some_and(|it| it.slot.rank.0 == 0);
        let is_wrong = turn == Turn::Finished && is_first_rank && !self.hooks(step).1;
        if is_wrong && !self.checker.log.was_over_budget() {
            let name = self.name(node);
            self.breach(Rule::Owed, format!("{name} takes the hook of step {step} for finished"));
        }
    }

    /// Ranks of a joint update that got different answers would wait for each other for good.
    pub(crate) fn note_answer(&mut self, node: Node, step: Step, turn: Turn) {
        let trainer = &self.hosts[node.0].trainer;
        let slot = trainer.slot.expect("a trainer with a step has a slot");
        let (record, takes) =
            (self.checker.follow_ups.entry(step).or_default(), turn == Turn::Take);
        record.hook_begun.extend(takes.then_some(slot));
        let is_joint = self.shape.update_needs_group() && turn != Turn::Pass;
        if let Some(members) = trainer.members.as_ref().filter(|_| is_joint)
            && *record.joint_answers.entry((slot.group, members.version)).or_insert(takes) != takes
        {
            let group = slot.group;
            self.breach(
                Rule::Owed,
                format!("the ranks of {group} disagree in the hook of step {step}"),
            );
        }
    }

    pub(crate) fn note_hook(&mut self, node: Node, step: Step) {
        let slot = self.hosts[node.0].trainer.slot.expect("a trainer with a step has a slot");
        self.checker.follow_ups.entry(step).or_default().hook_finished.push(slot);
    }

    pub(super) fn check_settlement(&mut self, log_id: LogId, step: Step, how: Settlement) {
        // A drain of the only group takes the owner away, and so may cost a round.
        if self.checker.participants.len() == 1 {
            self.checker.reviewed_by = log_id;
        }
        let record = self.checker.follow_ups.entry(step).or_default();
        match how {
            Settlement::HandedOver(_) | Settlement::ToDeputy(_) => record.handovers += 1,
            Settlement::LeftToOwner => record.is_waived = true,
            Settlement::GivenUp => record.is_waived = record.handovers >= 2,
            Settlement::Hook(Hook::Lost) => record.is_hook_named = true,
            Settlement::Finished | Settlement::RestToDeputy | Settlement::Hook(_) => {}
        }
        if matches!(how, Settlement::Finished | Settlement::LeftToOwner | Settlement::GivenUp) {
            self.check_nothing_is_owed(step);
        }
    }

    pub(super) fn check_nothing_is_owed(&mut self, step: Step) {
        let is_trained = self.checker.replay.entry(step).is_some_and(|(_, it)| !it.is_empty());
        let is_waived = self.checker.follow_ups.get(&step).is_some_and(|it| it.is_waived);
        let (_, is_hook_finished, is_hook_named) = self.hooks(step);
        let is_finished = self.follow_ups(step).1
            && (is_hook_finished
                || is_hook_named
                || self.shape.script.is_some_and(|it| !it.is_in_hook));
        if self.shape.script.is_some()
            && is_trained
            && !(is_waived || is_finished || self.checker.log.was_over_budget())
        {
            self.breach(Rule::Owed, format!("no group has finished what follows step {step}"));
        }
    }
}
