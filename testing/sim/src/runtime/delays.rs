//! Machines that are slow in one phase, and communicators that take time to connect.

use std::time::Duration;

use spareline_host_core::{Event, Task, TaskProgress};
use spareline_protocol::StepPhase;

use crate::{state::node::Node, world::World};

impl World {
    /// From now on the host's `Load`, `Pass` or `Update` takes longer, by a function of the step's number.
    pub fn delay(&mut self, node: Node, phase: StepPhase, by: fn(u64) -> Duration) {
        self.hosts[node.0].delay = Some((phase, by));
        self.checker.slow_machines.insert(node);
    }

    /// The host's data makes it look slow, which only a swap can disprove.
    pub fn expect_blame(&mut self, node: Node) {
        self.checker.slow_machines.insert(node);
    }

    /// How much longer a task takes for those reasons. The trainer reports that as PyTorch's does.
    pub(super) fn delay_task(&mut self, node: Node, task: &Task) -> Duration {
        let (host, mut progress) = (&self.hosts[node.0], TaskProgress::default());
        let step = self.committed().0 + 1;
        let delay = match (task, host.delay) {
            (Task::Compute { .. }, Some((StepPhase::Load, by))) => {
                progress.load_batch = by(step);
                progress.load_batch
            }
            (Task::Compute { .. }, Some((StepPhase::Pass, by)))
            | (Task::Apply { .. }, Some((StepPhase::Update, by))) => by(step),
            (Task::Exchange { roster, .. }, _)
                if host.trainer.working_lane != Some(roster.round.connected_in) =>
            {
                progress.connect = Some(self.shape.connect_time).filter(|it| !it.is_zero());
                self.shape.connect_time
            }
            _ => Duration::ZERO,
        };
        if progress != TaskProgress::default() {
            self.tell_later(node, Event::Progress(progress));
        }
        delay
    }
}
