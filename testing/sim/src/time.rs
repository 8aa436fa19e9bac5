//! Simulated time.

use std::time::Duration;

/// The true time since the world began. No node can read it.
pub type Time = Duration;

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}
