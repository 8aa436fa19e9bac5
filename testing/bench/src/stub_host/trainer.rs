//! A trainer whose whole state is one number, which depends on every step that it has applied.

use std::time::Duration;

use bytes::Bytes;
use spareline_coordinator::admin::Span;
use spareline_host_core::{Done, Layout, Reduced, Task};
use spareline_protocol::{Digest, Snapshot, Step};

/// Each step takes longer by a uniform draw up to this fraction.
const JITTER: f64 = 0.05;
/// Just large enough that every host of a lane can store a stripe of it.
static SUM: [u8; 12_800] = [0; _];

pub(super) struct Trainer {
    compute: Duration,
    state: Digest,
}

impl Trainer {
    pub fn new(compute: Duration) -> Self {
        Self { compute, state: Digest::default() }
    }

    /// Returns how long the task takes, and its answer.
    pub fn perform(&mut self, task: Task) -> (Duration, Done) {
        let takes = match task {
            Task::Compute { .. } => self.compute.mul_f64(1.0 + rand::random_range(0.0..JITTER)),
            _ => Duration::ZERO,
        };
        let done = match task {
            Task::Prepare { .. } => {
                Done::Prepared(Layout { summed_bytes: SUM.len(), ..Layout::default() })
            }
            Task::Seed => self.set(Digest::default()),
            Task::Install(chunks) => match chunks.last().and_then(|chunk| chunk.first_chunk()) {
                Some(bytes) => self.set(Digest(u64::from_le_bytes(*bytes))),
                None => Done::Failed,
            },
            Task::Repeat { .. } => Done::Repeated,
            Task::Digest => Done::Digest(self.state),
            Task::Rendezvous(_) => Done::Rendezvous { after: Duration::ZERO },
            Task::Compute { .. } => Done::Computed {
                gradient: Bytes::new(),
                summary: Default::default(),
                digest: self.state,
                loss: None,
                stop_asked_in: None,
                is_last_batch: false,
            },
            // A stub has no network of its own, so its group falls back to a resync.
            Task::Gather { .. } | Task::Connect(_) | Task::Send { .. } | Task::Receive(_) => {
                Done::Failed
            }
            Task::Exchange { .. } => {
                Done::Exchanged(Reduced { sum: Bytes::from_static(&SUM), ..Reduced::default() })
            }
            Task::Apply { step, sum, .. } => {
                let before = self.state;
                self.state = update(before, step, sum.count as usize);
                Done::Applied { before, after: self.state }
            }
        };
        (takes, done)
    }

    fn set(&mut self, state: Digest) -> Done {
        self.state = state;
        Done::Changed
    }

    pub fn snapshot(&self) -> Snapshot {
        let bytes = Bytes::copy_from_slice(&self.state.0.to_le_bytes());
        Snapshot { bytes, start: 0, stop: 0, digest: self.state }
    }
}

fn update(state: Digest, step: Step, groups: usize) -> Digest {
    Digest((state.0.rotate_left(17) ^ step.0).wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ groups as u64)
}

/// The state that every stub host must have after step `last` of this log.
pub fn replay(log: &[Span], last: Step) -> Digest {
    let steps = log.iter().flat_map(|span| span.steps().map(|step| (step, span.groups.len())));
    let steps = steps.take_while(|(step, _)| *step <= last);
    steps.fold(Digest::default(), |state, (step, groups)| update(state, step, groups))
}
