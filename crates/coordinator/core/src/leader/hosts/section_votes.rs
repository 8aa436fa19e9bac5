//! What a section's vote says of its hosts, until they are heard again.
//!
//! Such a vote visits no session, so the `View` adds it to what a session has.

use std::collections::BTreeMap;

use spareline_protocol::{Generation, HostId, Now, RestoreId, Slot, Step};

use crate::run_state::{Role, RunState};

/// By each section's first slot, its latest vote.
#[derive(Debug, Default)]
pub(super) struct LatestVotes {
    by_section: BTreeMap<Slot, Latest>,
    last_at: Now,
}

#[derive(Debug)]
struct Latest {
    at: Now,
    ranks: u32,
    restore: RestoreId,
    generation: Generation,
    voted: Voted,
}

/// The step of a vote, and the last one whose sum the voters have.
#[derive(Clone, Copy, Debug)]
pub(super) struct Voted {
    pub step: Step,
    pub reach: Step,
}

impl LatestVotes {
    pub fn note(&mut self, at: Now, run_state: &RunState, first: Slot, ranks: u32, later_sums: u8) {
        let (restore, generation) = (run_state.restore(), run_state.generation());
        self.last_at = at;
        let step = run_state.position().next();
        let voted = Voted { step, reach: Step(step.0 + u64::from(later_sums)) };
        self.by_section.insert(first, Latest { at, ranks, restore, generation, voted });
    }

    /// What the host has voted for through its lead, unless it has been heard since.
    pub fn of(&self, run_state: &RunState, host: HostId, heard_at: Now) -> Option<Voted> {
        if heard_at > self.last_at {
            return None;
        }
        let Role::Assigned { slot, since } = run_state.assignments().host(host).role else {
            return None;
        };
        let (first, vote) = self.by_section.range(..=slot).next_back()?;
        let is_voter = first.group == slot.group
            && slot.rank.0 - first.rank.0 < vote.ranks
            && since <= vote.generation;
        (is_voter && vote.restore == run_state.restore() && heard_at <= vote.at)
            .then_some(vote.voted)
    }
}
