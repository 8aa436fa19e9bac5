//! Removes a host's safeguard, so that a test can show that the simulator would notice.
//!
//! This file is compiled only with the `sabotage` feature, which only the simulator's tests use.

use std::cell::Cell;

use spareline_protocol::Generation;

thread_local! {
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
