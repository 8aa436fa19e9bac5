//! The training data: some batches take longer than others, and their source may be away.

use std::time::Duration;

use spareline_host_core::Task;
use spareline_protocol::GroupId;

use crate::{state::fault::Flaw, world::World};

impl World {
    /// Makes a batch take `extra` longer on every host. It is `ahead` of the group's next one.
    pub fn lengthen(&mut self, group: GroupId, ahead: usize, extra: Duration) {
        let replay = &self.checker.replay;
        if group.0 < replay.groups() && !self.checker.log.was_over_budget() {
            let position = replay.position(replay.part(group, ahead));
            self.checker.long_batches.insert(position, extra);
            if extra > self.shape.spec.timeouts.late_max {
                self.checker.flaws.insert(position, Flaw::TooLong);
            }
        }
    }

    /// How much longer than usual the task takes because of its batch.
    pub(crate) fn extra_time(&self, task: &Task) -> Duration {
        let Task::Compute { part, .. } = task else { return Duration::ZERO };
        let extra = self.checker.long_batches.get(&self.checker.replay.position(*part));
        extra.copied().unwrap_or_default()
    }
}
