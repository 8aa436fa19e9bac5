//! The training data: some batches take longer than others, and their source may be away.

use std::time::Duration;

use spareline_host_core::Task;
use spareline_protocol::{GroupId, Part, Piece};

use crate::{
    model::{MICROBATCHES, Microbatch},
    state::fault::Flaw,
    world::World,
};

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
        let Task::Compute { part, pieces, .. } = task else { return Duration::ZERO };
        self.positions(*part, pieces).filter_map(|it| self.checker.long_batches.get(&it)).sum()
    }

    /// The batches whose flaws a pass meets. A flaw is in the first micro-batch.
    pub(crate) fn positions(&self, part: Part, pieces: &[Piece]) -> impl Iterator<Item = u64> {
        let firsts = microbatches(pieces).into_iter().filter(|it| it.1 == 0).map(|it| it.0);
        [part].into_iter().chain(firsts).map(|it| self.checker.replay.position(it))
    }
}

pub(crate) fn microbatches(pieces: &[Piece]) -> Vec<Microbatch> {
    let of = |&Piece { part, from, to, of }| {
        (MICROBATCHES * from / of..MICROBATCHES * to / of).map(move |nth| (part, nth))
    };
    pieces.iter().flat_map(of).collect()
}

/// How many batches' worth the task has.
pub(crate) fn size_of(task: &Task) -> f64 {
    let Task::Compute { pieces, .. } = task else { return 1.0 };
    1.0 + microbatches(pieces).len() as f64 / f64::from(MICROBATCHES)
}
