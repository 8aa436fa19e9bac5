//! When to dial again.

use std::time::Duration;

const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_millis(500);

/// The pauses between attempts to keep one connection open: short at first, then longer.
#[derive(Debug)]
pub struct Redial {
    pause: Duration,
}

impl Default for Redial {
    fn default() -> Self {
        Self { pause: PAUSE_MIN }
    }
}

impl Redial {
    /// Starts afresh if the connection lasted, and says whether it did.
    pub fn note_open_for(&mut self, lasted: Duration) -> bool {
        let has_lasted = lasted > PAUSE_MAX;
        if has_lasted {
            self.pause = PAUSE_MIN;
        }
        has_lasted
    }

    /// Whether so many attempts have failed that this is more than a hiccup.
    pub fn is_lasting(&self) -> bool {
        self.pause == PAUSE_MAX
    }

    pub async fn pause(&mut self) {
        // Without the jitter, thousands of hosts would knock in step.
        tokio::time::sleep(self.pause.mul_f64(rand::random_range(0.5..1.5))).await;
        self.pause = PAUSE_MAX.min(self.pause * 2);
    }
}
