//! Time as a replica lives it. None of this decides what is safe.
//!
//! A sync holds up the driver, and so does a busy machine. Timeouts therefore stretch with the
//! stalls that replicas measure in themselves, and a replica does not count its own stall as
//! another's silence.

use std::time::Duration;

use spareline_protocol::Now;

/// How often a replica wants its `tick`.
pub const TICK: Duration = Duration::from_millis(25);
pub(crate) const HEARTBEAT: Duration = Duration::from_millis(50);

const TIMEOUT_MIN: Duration = Duration::from_millis(300);
const TIMEOUT_PER_STALL: u32 = 3;
/// No gap between two calls counts for more.
const STRIDE_MAX: Duration = Duration::from_millis(100);
/// One long stall is a pause. It takes several, each doubling the estimate, to show a slow disk.
const FIRST_STALL_MAX: Duration = Duration::from_millis(400);
const STALL_MAX: Duration = Duration::from_secs(5);
/// Several training steps, so that a slow disk is remembered from one commit to the next.
const STALL_MEMORY: Duration = Duration::from_secs(20);

#[derive(Debug, Default)]
pub(crate) struct Clock {
    called_at: Option<Now>,
    /// The time since the start, less the stalls. All timers run on this.
    pub now: Now,
    /// The longest recent gap between two calls, fading.
    pub stall: Duration,
}

impl Clock {
    pub fn advance(&mut self, now: Now) {
        let gap = now.saturating_sub(self.called_at.replace(now).unwrap_or(now));
        let stride = gap.min(STRIDE_MAX);
        self.now += stride;
        let faded = self.stall.mul_f64(1.0 - stride.div_duration_f64(STALL_MEMORY));
        self.stall = faded.max(gap.min((2 * self.stall).clamp(FIRST_STALL_MAX, STALL_MAX)));
    }

    pub fn since(&self, then: Now) -> Duration {
        self.now.saturating_sub(then)
    }

    /// The driver's time at which this clock will show `then`, barring a stall.
    pub fn when(&self, then: Now) -> Now {
        self.called_at.unwrap_or_default() + then.saturating_sub(self.now)
    }
}

/// How long to wait for a replica that stalls this long.
pub(crate) fn timeout(stall: Duration) -> Duration {
    TIMEOUT_MIN.max(stall.min(STALL_MAX) * TIMEOUT_PER_STALL)
}
