//! The back-off between attempts to connect.

use std::time::Duration;

use crate::DialError;

const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_millis(500);
/// A node that refuses will most likely do so again.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(2);
/// The longest wait for a turn, whatever a busy node says.
const TURN_MAX: Duration = Duration::from_secs(600);

/// The pauses between attempts to keep one connection open: short at first, then longer.
#[derive(Debug)]
pub struct Redial {
    pause: Duration,
    /// The wait that a busy node has asked for. It replaces the next pause.
    turn: Option<Duration>,
}

impl Default for Redial {
    fn default() -> Self {
        Self { pause: PAUSE_MIN, turn: None }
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

    /// Lengthens the next pause if the node refused the connection, or was busy.
    pub fn note_failure(&mut self, error: &DialError) {
        match *error {
            DialError::Refused(_) => self.pause = PAUSE_AFTER_REFUSAL,
            DialError::Busy(wait) => self.turn = Some(wait),
            DialError::Unreachable(_) | DialError::Incompatible(_) => {}
        }
    }

    /// Whether the back-off has reached its maximum, so that the failure is worth a warning.
    pub fn is_persistent(&self) -> bool {
        self.pause >= PAUSE_MAX
    }

    /// Sleeps until the next attempt is due, and doubles the next pause up to its maximum.
    pub async fn pause(&mut self) {
        if let Some(wait) = self.turn.take() {
            return tokio::time::sleep(wait.clamp(PAUSE_MIN, TURN_MAX)).await;
        }
        // Without the jitter, thousands of hosts would dial at the same moment.
        tokio::time::sleep(self.pause.mul_f64(rand::random_range(0.5..1.5))).await;
        self.pause = PAUSE_MAX.min(self.pause * 2);
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use super::*;

    /// Thousands of hosts that time out and dial again at once keep the network full.
    #[test]
    #[should_panic(expected = "known-35")]
    fn a_dial_that_has_timed_out_is_not_repeated_at_once() {
        let mut redial = Redial::default();
        redial.note_failure(&DialError::Unreachable(io::ErrorKind::TimedOut.into()));
        assert!(redial.turn.unwrap_or(redial.pause) > PAUSE_MIN, "known-35");
    }
}
