//! Checks rewinds and resizes. The replay checks which batches and settings each step uses.

use spareline_protocol::{Command, LogId, PlanChange, PlanEvent, PlanEventKind, Step};

use crate::{
    record::{orders::Order, verdict::Rule},
    time::Time,
    world::World,
};

impl World {
    pub(super) fn check_plan_event(&mut self, log_id: LogId, event: PlanEvent, decided_at: Time) {
        if event.step != self.committed().next() {
            return self.breach(Rule::Log, format!("{event}, which is not the next step"));
        }
        if let PlanEventKind::RolledBackTo(to) = event.kind {
            return self.check_rollback(log_id, to, decided_at);
        }
        let checker = &mut self.checker;
        checker.replay.change_plan(log_id, event.step, event.kind);
        match event.kind {
            PlanEventKind::RewoundTo(to) => {
                checker.counts.rewinds += 1;
                checker.rewinds.push((log_id, to));
                (checker.stops_outdated_until, checker.last_step_allowed) = (event.step, None);
                (checker.rewound_by, checker.steps_since_loss, checker.full_steps) = (log_id, 0, 0);
                self.check_rewind(event, to);
            }
            PlanEventKind::ResizedTo(_) => {
                checker.counts.resizes += 1;
                (checker.steps_since_loss, checker.full_steps) = (0, 0);
            }
            PlanEventKind::SettingsVersion(_) => checker.counts.settings_changes += 1,
            PlanEventKind::MinGroups(..) | PlanEventKind::RolledBackTo(_) => {}
        }
    }

    /// No restore and no replay may come to weights that a rewind has abandoned.
    pub(super) fn check_ancestor(&mut self, step: Step) {
        let counts = &self.checker.counts;
        if counts.rewinds + counts.rollbacks > 0 && !self.checker.replay.ancestors().contains(&step)
        {
            self.breach(Rule::Checkpoint, format!("the run comes to the abandoned step {step}"));
        }
    }

    fn check_rewind(&mut self, event: PlanEvent, to: Step) {
        let Some(target) = self.checker.ledger.get(to) else {
            return self.breach(Rule::Checkpoint, format!("{event}, which has no checkpoint"));
        };
        let is_meant = |order: &&Order| matches!(order.issued.command, Command::Plan(PlanChange::Rewind { to: it, .. }) if it == to);
        // The hosts of a run that has ended are gone, so nobody can read their disks.
        let is_futile = self.is_destroyed(target)
            && !self.checker.has_ended
            && self.checker.orders.open().filter(is_meant).all(|order| order.is_futile);
        if is_futile {
            self.breach_promise(format!("{event}, whose checkpoint had been destroyed"));
        }
        let ancestors = self.checker.replay.ancestors();
        self.write_ledger(|ledger, spec| ledger.rewind(spec, to, &ancestors));
    }
}
