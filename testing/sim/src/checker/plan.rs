//! Checks rewinds, resizes and pins. The replay checks which batches and settings each step uses.

use spareline_protocol::{LogId, PlanEvent, PlanEventKind, Step};

use crate::{record::verdict::Rule, state::node::Node, world::World};

impl World {
    pub(super) fn check_plan_event(&mut self, log_id: LogId, event: PlanEvent) {
        if event.step != self.committed().next() {
            return self.breach(Rule::Log, format!("{event}, which is not the next step"));
        }
        let checker = &mut self.checker;
        checker.replay.change_plan(log_id, event);
        match event.kind {
            PlanEventKind::RewoundTo(to) => {
                checker.counts.rewinds += 1;
                checker.stops_outdated_until = event.step;
                (checker.rewound_by, checker.steps_since_loss, checker.full_steps) = (log_id, 0, 0);
                // The checkpoints before the target may have been retired long ago.
                checker.lost_checkpoints.extend(checker.checkpoints.keys());
                if !checker.checkpoints.contains_key(&to) {
                    self.breach(Rule::Checkpoint, format!("{event}, which was never saved"));
                }
            }
            PlanEventKind::ResizedTo(_) => {
                checker.counts.resizes += 1;
                (checker.steps_since_loss, checker.full_steps) = (0, 0);
            }
            PlanEventKind::SettingsVersion(_) => checker.counts.settings_changes += 1,
            PlanEventKind::MinGroups(..) => {}
        }
    }

    /// No restore and no replay may come to weights that a rewind has abandoned.
    pub(super) fn check_ancestor(&mut self, step: Step) {
        if self.checker.counts.rewinds > 0 && !self.checker.replay.ancestors().contains(&step) {
            self.breach(Rule::Checkpoint, format!("the run comes to the abandoned step {step}"));
        }
    }

    /// A pinned checkpoint that has reached the store stays there, unless a fault deletes it.
    pub(super) fn check_pins(&mut self, by: Node) {
        let Some(run_state) = self.run_state_of(by).filter(|_| !self.checker.log.was_over_budget())
        else {
            return;
        };
        let pinned = run_state.catalog().iter().filter(|it| it.is_pinned && it.in_store);
        let is_there =
            |step| self.store.manifests.contains(step) || self.checker.store.deleted.contains(step);
        let gone = pinned.filter(|it| !is_there(&it.step)).map(|it| it.step).min();
        if let Some(step) = gone {
            self.breach(
                Rule::Checkpoint,
                format!("the pinned checkpoint {step} has left the store"),
            );
        }
    }
}
