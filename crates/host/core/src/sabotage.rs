//! Removes a host's safeguard, so that a test can show that the simulator would notice.
//!
//! This file is compiled only with the `sabotage` feature, which only the simulator's tests use.

use std::cell::Cell;

use spareline_protocol::{Ballot, Generation, Vote};

thread_local! {
    static COUNTS_OLD_VOTES: Cell<bool> = const { Cell::new(false) };
    static ACCEPTS_OLD_GRADIENTS: Cell<bool> = const { Cell::new(false) };
}

/// Runs `test` with hosts that accept gradients from earlier generations. It affects only the
/// calling thread.
pub fn without_generation_check<T>(test: impl FnOnce() -> T) -> T {
    ACCEPTS_OLD_GRADIENTS.set(true);
    let result = test();
    ACCEPTS_OLD_GRADIENTS.set(false);
    result
}

/// The generation that a frame is taken to be from.
pub(super) fn generation_of(claimed: Generation, current: Generation) -> Generation {
    if ACCEPTS_OLD_GRADIENTS.get() { claimed.max(current) } else { claimed }
}

/// Runs `test` with leads that count the votes of earlier generations. It affects only the calling thread.
pub fn with_old_votes_counted<T>(test: impl FnOnce() -> T) -> T {
    COUNTS_OLD_VOTES.set(true);
    let result = test();
    COUNTS_OLD_VOTES.set(false);
    result
}

/// The ballot with which such a lead begins the round of this vote.
pub(super) fn old_votes(former: &Ballot, ranks: usize, first: Vote) -> Option<Ballot> {
    let mut ballot = COUNTS_OLD_VOTES.get().then(Ballot::default)?;
    for nth in 0..ranks {
        if let Some(&old) = former.vote(nth).filter(|it| it.step == first.step) {
            ballot.record(nth, Vote { generation: first.generation, ..old });
        }
    }
    Some(ballot)
}
