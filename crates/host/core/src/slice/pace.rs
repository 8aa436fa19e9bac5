//! How far the run may get ahead of a host that is catching up.
//!
//! A returning host needs every sum since the step of its oldest chunk. It tells the leader up to which
//! step it can bear that, and the leader's `pacing` delays any later commit. Three limits apply:
//!
//! - **Sums on the way.** Each of them keeps a gradient alive on its sources, so there are only a few.
//! - **Sums that wait for a chunk.** Beyond those few, they may take twice the bytes of the state that has
//!   come with them. So a chunk of any size arrives, if it gets a third of the link.
//! - **The lag of a whole state.** It must shrink by a step in each step, or the host would never be admitted.

use spareline_protocol::{Pace, Step};

use super::{pieces::CHUNK_BYTES_MAX, sums::Sums};
use crate::task::Layout;

/// A host that follows the run may miss this many commits before they wait for it.
const STEPS_OF_GRACE: u64 = 2;

#[derive(Debug, Default)]
pub struct Lag {
    /// The most bytes of unfinished chunks that the host has held since it was last current.
    chunk_bytes: u64,
    /// The step by which the host must be current, once it has applied a step as a standby.
    due: Option<Step>,
}

impl Lag {
    pub fn on_piece(&mut self, unfinished_bytes: u64) {
        self.chunk_bytes = self.chunk_bytes.max(unfinished_bytes);
    }

    /// A whole state has reached `step`.
    pub fn on_applied(&mut self, step: Step, committed: Step, is_participant: bool) {
        let lag = committed.0.saturating_sub(step.0);
        let due = self.due.unwrap_or(Step(committed.0 + lag + STEPS_OF_GRACE));
        self.due = (!is_participant).then_some(due);
        if lag == 0 {
            self.chunk_bytes = 0;
        }
    }

    /// How many steps the host may fall behind before it discards its state and resyncs.
    pub fn max(&self, layout: &Layout) -> u64 {
        let sum_bytes = CHUNK_BYTES_MAX.max(layout.gradient_bytes() as u64);
        // A chunk of the usual size earns nothing, since it is cheap to ask for again.
        let earned_bytes = (2 * self.chunk_bytes).saturating_sub(CHUNK_BYTES_MAX);
        Sums::backlog_max(layout) + earned_bytes.div_ceil(sum_bytes)
    }

    /// For a state at `step`, whose sums have come up to `reach`.
    pub fn pace(&self, layout: &Layout, step: Step, reach: Step) -> Pace {
        let full_at = (step.0 + self.max(layout)).min(reach.0 + Sums::backlog_max(layout));
        let to_gain = self.due.map(|due| Step(step.0.max((due.0 + step.0) / 2) + 1));
        Pace { to_follow: Step(full_at - 1), to_gain }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn layout() -> Layout {
        Layout { summed_bytes: 8 << 20, ..Layout::default() }
    }

    #[test]
    fn a_large_chunk_makes_room_for_sums_as_it_arrives_but_few_may_be_on_the_way() {
        let mut lag = Lag::default();
        let to_follow = |lag: &Lag, reach| lag.pace(&layout(), Step(10), Step(reach)).to_follow.0;
        assert_eq!(to_follow(&lag, 12), 12);
        lag.on_piece(40 * MIB);
        assert_eq!([30, 14].map(|reach| to_follow(&lag, reach)), [22, 16]);
        lag.on_applied(Step(22), Step(22), false);
        assert_eq!(lag.max(&layout()), 3);
    }

    #[test]
    fn a_whole_state_must_apply_two_steps_for_each_commit_until_it_is_current() {
        let mut lag = Lag::default();
        lag.on_applied(Step(10), Step(14), false);
        let to_gain = |step| lag.pace(&layout(), Step(step), Step(step)).to_gain.unwrap().0;
        assert_eq!([10, 12, 14, 20, 30].map(to_gain), [16, 17, 18, 21, 31]);
    }
}
