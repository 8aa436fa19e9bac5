//! A simulated trainer's memory, and the task that it is running.

use spareline_host_core::Task;
use spareline_protocol::Slot;

use crate::{model::Slice, time::Time};

#[derive(Default)]
pub struct Trainer {
    pub slice: Slice,
    /// The slot that it last warmed up for.
    pub slot: Option<Slot>,
    /// It has built the initial state but not hashed it yet. A bit that flipped now could not be
    /// detected.
    pub is_unchecked: bool,
    /// A bit has flipped in this process at some time.
    pub was_flipped: bool,
    pub running: Option<Running>,
    pub tasks_begun: u64,
    pub snapshots_open: u32,
}

pub struct Running {
    pub task: Task,
    pub done_at: Time,
    pub is_cancelled: bool,
    /// When it had done its own part, and began to wait for the rest of its group.
    pub blocked_since: Option<Time>,
}

impl Trainer {
    pub fn is_preparing(&self) -> bool {
        self.running.as_ref().is_some_and(|running| match &running.task {
            Task::Rendezvous(members) => members.peers.is_empty(),
            task => matches!(task, Task::Prepare { .. }),
        })
    }

    pub fn is_applying(&self) -> bool {
        matches!(self.running, Some(Running { task: Task::Apply { .. }, .. }))
    }
}
