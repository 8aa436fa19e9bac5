//! The back-off between attempts to connect.

use std::{io::ErrorKind, time::Duration};

use crate::DialError;

const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_millis(500);
/// A node that refuses will most likely do so again.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(2);
/// The first and the longest pause of a host that is not in the run yet, after dials that timed out.
const PAUSES_AFTER_TIMEOUT: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(16)];
/// The longest wait for a turn, whatever a busy node says.
const TURN_MAX: Duration = Duration::from_secs(600);

/// The pauses between attempts to keep one connection open: short at first, then longer.
#[derive(Debug)]
pub struct Redial {
    pause: Duration,
    /// The wait that a busy node has asked for. It replaces the next pause.
    turn: Option<Duration>,
    is_newcomer: bool,
    /// The pause that follows the next timeout of a newcomer.
    pause_after_timeout: Duration,
}

impl Redial {
    /// A newcomer backs off much further after a timeout. All hosts of a run start at once, and their
    /// own dials may be what fills the network. A host that is in the run must return quickly.
    pub fn new(is_newcomer: bool) -> Self {
        let pause_after_timeout = PAUSES_AFTER_TIMEOUT[0];
        Self { pause: PAUSE_MIN, turn: None, is_newcomer, pause_after_timeout }
    }

    /// Resets the back-off if the connection stayed open long enough, and returns whether it did.
    pub fn note_open_for(&mut self, lasted: Duration) -> bool {
        let has_lasted = lasted > PAUSE_MAX;
        if has_lasted {
            *self = Self::new(self.is_newcomer);
        }
        has_lasted
    }

    /// Lengthens the next pause if the node refused the connection or was busy, or after a timeout.
    pub fn note_failure(&mut self, error: &DialError) {
        match *error {
            DialError::Refused(_) => self.pause = PAUSE_AFTER_REFUSAL,
            DialError::Busy(wait) => self.turn = Some(wait),
            DialError::Unreachable(ref why)
                if self.is_newcomer && why.kind() == ErrorKind::TimedOut =>
            {
                self.pause = self.pause_after_timeout;
                self.pause_after_timeout = PAUSES_AFTER_TIMEOUT[1].min(self.pause * 2);
            }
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
    use super::*;

    fn pauses_after(failure: ErrorKind, is_newcomer: bool) -> [u128; 6] {
        let mut redial = Redial::new(is_newcomer);
        [(); 6].map(|()| {
            redial.note_failure(&DialError::Unreachable(failure.into()));
            redial.pause.as_millis()
        })
    }

    /// Thousands of hosts that time out and dial again at once keep the network full.
    #[test]
    fn a_dial_that_has_timed_out_is_not_repeated_at_once() {
        assert_eq!(pauses_after(ErrorKind::TimedOut, true), [1000, 2000, 4000, 8000, 16000, 16000]);
    }

    #[test]
    fn no_host_waits_long_for_a_coordinator_that_restarts_or_after_a_partition() {
        assert_eq!(pauses_after(ErrorKind::ConnectionRefused, true), [20; 6]);
        assert_eq!(pauses_after(ErrorKind::TimedOut, false), [20; 6]);
    }
}
