//! The leader's time, and when it wakes next.

use std::time::Duration;

use spareline_protocol::Now;

/// A wake that is later than this means that the leader's own process was stalled.
const STALLED_FOR_MIN: Duration = Duration::from_millis(50);

pub(super) struct Clock {
    time: Now,
    /// For how much of that time the leader's process was stalled.
    stalled_for: Duration,
    wake_at: Now,
    is_wake_urgent: bool,
}

impl Clock {
    pub fn new(time: Now) -> Self {
        Self { time, stalled_for: Duration::ZERO, wake_at: time, is_wake_urgent: false }
    }

    pub fn set(&mut self, time: Now) {
        self.time = time;
        let lost = time.saturating_sub(self.wake_at);
        if lost > STALLED_FOR_MIN {
            self.stalled_for += lost;
            self.wake_at = time;
        }
    }

    /// The time on the coordinator's clock, which wakes and polls go by.
    pub fn time(&self) -> Now {
        self.time
    }

    /// The time that all deadlines use. It leaves out the leader's own stalls. Otherwise a leader
    /// that was paused would wake up to find every deadline missed.
    pub fn now(&self) -> Now {
        self.without_stalls(self.time)
    }

    pub fn without_stalls(&self, time: Now) -> Now {
        time.saturating_sub(self.stalled_for)
    }

    pub fn wake_at(&self) -> Now {
        self.wake_at
    }

    pub fn wake_by(&mut self, time: Now) {
        self.wake_at = self.wake_at.min(time);
    }

    pub fn wake_now(&mut self) {
        self.is_wake_urgent = true;
        self.wake_by(self.time);
    }

    /// Returns whether something has happened that calls for a decision at once.
    pub fn begin_wake(&mut self) -> bool {
        self.wake_at = Now::MAX;
        std::mem::take(&mut self.is_wake_urgent)
    }
}
