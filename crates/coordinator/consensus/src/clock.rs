//! A replica's clock, which leaves out its own stalls. It decides timeouts, and never safety.
//!
//! A slow sync or a busy machine stalls the driver. Timeouts therefore grow with the stalls that
//! replicas measure in themselves, and a replica does not count its own stall as a peer's silence.

use std::time::Duration;

use spareline_protocol::Now;

/// How often the driver should call [`Replica::tick`](crate::Replica::tick).
pub const TICK: Duration = Duration::from_millis(25);
pub(crate) const HEARTBEAT: Duration = Duration::from_millis(50);

const TIMEOUT_MIN: Duration = Duration::from_millis(300);
const TIMEOUT_PER_STALL: u32 = 3;
/// The most that the clock advances between two calls. The rest of a longer gap was a stall.
const STRIDE_MAX: Duration = Duration::from_millis(100);
/// A single long stall may be a paused process, so it counts for at most this. A slow disk causes
/// several, and each can double the estimate.
const FIRST_STALL_MAX: Duration = Duration::from_millis(400);
const STALL_MAX: Duration = Duration::from_secs(5);
/// How slowly the estimate of stalls fades. This spans several training steps, so that a slow disk
/// is remembered from one commit to the next.
const STALL_MEMORY: Duration = Duration::from_secs(20);

#[derive(Debug, Default)]
pub(crate) struct Clock {
    called_at: Option<Now>,
    /// The time since the start, less the stalls. All timers run on this.
    pub now: Now,
    /// The longest recent gap between two calls. It fades over time.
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

    /// The driver's time at which this clock will show `then`, if there is no stall.
    pub fn when(&self, then: Now) -> Now {
        self.called_at.unwrap_or_default() + then.saturating_sub(self.now)
    }
}

/// The timeout for a replica whose stalls last this long.
pub(crate) fn timeout(stall: Duration) -> Duration {
    TIMEOUT_MIN.max(stall.min(STALL_MAX) * TIMEOUT_PER_STALL)
}
