//! What coordinators and hosts have in common: a process and a clock.

use std::time::Duration;

use spareline_protocol::Now;

use crate::{state::event::Local, time::Time};

/// A monotonic clock that may run at any rate, and jump ahead.
#[derive(Clone, Copy, Debug, Default)]
pub struct Clock {
    set_at: Time,
    set_to: Now,
    percent: u32,
}

impl Clock {
    pub fn new(at: Time, reading: Now, percent: u32) -> Self {
        Self { set_at: at, set_to: reading, percent }
    }

    pub fn read(&self, at: Time) -> Now {
        self.set_to + scale(at - self.set_at, self.percent, 100)
    }

    pub fn time_of(&self, reading: Now) -> Time {
        self.set_at + scale(reading.saturating_sub(self.set_to), 100, self.percent)
    }
}

fn scale(span: Duration, times: u32, over: u32) -> Duration {
    Duration::from_nanos(span.as_nanos() as u64 * u64::from(times) / u64::from(over))
}

#[derive(Default)]
pub struct Process {
    pub name: String,
    /// Drawn at each start; `None` while the process is dead. It is a host's incarnation.
    pub life: Option<u64>,
    /// Its machine is off too, and does not even refuse connections.
    pub is_off: bool,
    pub is_paused: bool,
    /// The process is blocked until a write to its disk has been synced.
    pub is_syncing: bool,
    pub clock: Clock,
    /// When it last started, or a fault that affects it last began or ended.
    pub calm_since: Time,
    /// The same for the faults that may keep a running coordinator from hearing the hosts.
    pub disturbed_at: Option<Time>,
    pub alarm: Option<Time>,
    pub spins: u32,
    /// The events that arrived while it was paused or syncing.
    pub backlog: Vec<Local>,
}

impl Process {
    pub fn named(name: String) -> Self {
        Self { name, ..Self::default() }
    }
}
