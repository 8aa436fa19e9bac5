//! The present time, on the clock by which the log's entries are stamped.
//!
//! That is some leader's wall clock as it was when that leader started. This machine's may have been
//! set since, so an entry's age comes from the monotonic clock wherever this process has seen it arrive.

use spareline_node::unix_seconds;
use spareline_protocol::LogId;
use tokio::time::Instant;

pub(super) struct LogClock {
    /// The entries up to this one were on the disk already.
    known_index: u64,
    /// What the clock read, and when.
    reading: (f64, Instant),
}

impl LogClock {
    pub fn new(known_index: u64) -> Self {
        Self { known_index, reading: (unix_seconds(), Instant::now()) }
    }

    pub fn note_entry(&mut self, log_id: LogId, unix_ms: u64) {
        if log_id.index > self.known_index {
            self.reading = (unix_ms as f64 / 1000.0, Instant::now());
        }
    }

    pub fn unix_s(&self) -> f64 {
        self.reading.0 + self.reading.1.elapsed().as_secs_f64()
    }
}
