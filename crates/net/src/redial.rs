//! The back-off between attempts to connect.

use std::time::Duration;

use crate::DialError;

const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_millis(500);
/// A node that refuses may be overloaded, and each attempt costs it time.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(2);
/// Each further refusal in a row adds as much again, up to this many times.
const REFUSALS_COUNTED_MAX: u32 = 5;

/// The pauses between attempts to keep one connection open: short at first, then longer.
#[derive(Debug)]
pub struct Redial {
    pause: Duration,
    refusals: u32,
}

impl Default for Redial {
    fn default() -> Self {
        Self { pause: PAUSE_MIN, refusals: 0 }
    }
}

impl Redial {
    /// Resets the back-off if the connection stayed open long enough, and returns whether it did.
    pub fn note_open_for(&mut self, lasted: Duration) -> bool {
        let has_lasted = lasted > PAUSE_MAX;
        if has_lasted {
            *self = Self::default();
        }
        has_lasted
    }

    /// Lengthens the next pause if the node refused the connection.
    pub fn note_failure(&mut self, error: &DialError) {
        if matches!(error, DialError::Refused(_)) {
            self.refusals = REFUSALS_COUNTED_MAX.min(self.refusals + 1);
            self.pause = PAUSE_AFTER_REFUSAL * self.refusals;
        }
    }

    /// Whether the back-off has reached its maximum, so that the failure is worth a warning.
    pub fn is_persistent(&self) -> bool {
        self.pause >= PAUSE_MAX
    }

    /// Sleeps until the next attempt is due, and doubles the next pause up to its maximum.
    pub async fn pause(&mut self) {
        // Without the jitter, thousands of hosts would dial at the same moment.
        tokio::time::sleep(self.pause.mul_f64(rand::random_range(0.5..1.5))).await;
        self.pause = PAUSE_MAX.min(self.pause * 2);
    }
}
