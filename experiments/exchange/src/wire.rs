//! What loopback lacks: a delay, and a limit on what a host can receive.
//!
//! The product's pacer caps only what a host sends. That alone would flatter a design in which
//! many hosts send to one.

use std::{collections::VecDeque, io, os::fd::OwnedFd, time::Duration};

use bytes::Bytes;
use rustix::time::{self, ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags};
use spareline_protocol::PeerMessage;
use tokio::io::{Interest, unix::AsyncFd};

/// The pacer lets this much of a frame leave at once, and waits for it afterwards.
const PACER_QUANTUM: Duration = Duration::from_millis(1);

/// The same in every process of the machine.
pub fn now() -> Duration {
    read(ClockId::Monotonic)
}

pub fn cpu_time() -> Duration {
    read(ClockId::ProcessCPUTime)
}

fn read(clock: ClockId) -> Duration {
    time::clock_gettime(clock).try_into().expect("these clocks are never negative")
}

/// Tokio's timers round up to a millisecond, which would double the delay.
pub struct Alarm {
    timer: AsyncFd<OwnedFd>,
    set_for: Duration,
}

impl Alarm {
    pub fn new() -> io::Result<Self> {
        let timer = time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK)?;
        // SAFETY: an `OwnedFd` keeps its one descriptor open until it is dropped.
        let timer = unsafe { AsyncFd::register(timer) }?;
        Ok(Self { timer, set_for: Duration::ZERO })
    }

    /// Cancel-safe. With `None` it never ends.
    pub async fn until(&mut self, at: Option<Duration>) -> io::Result<()> {
        let Some(at) = at else { return std::future::pending().await };
        while now() < at {
            if std::mem::replace(&mut self.set_for, at) != at {
                let it_value = at.try_into().map_err(io::Error::other)?;
                let once = Itimerspec { it_interval: Default::default(), it_value };
                time::timerfd_settime(self.timer.get_ref(), TimerfdTimerFlags::ABSTIME, &once)?;
            }
            let expire = |timer: &OwnedFd| Ok(rustix::io::read(timer, &mut [0; 8])?);
            self.timer.async_io(Interest::READABLE, expire).await?;
        }
        Ok(())
    }
}

/// Frames that the socket has delivered, but that a real network would not have yet.
#[derive(Default)]
pub struct Wire {
    pub delay: Duration,
    /// 0: no cap.
    pub link_mbit: u64,
    free_at: Duration,
    frames: VecDeque<(Duration, PeerMessage, Bytes)>,
}

impl Wire {
    pub fn push(&mut self, read_at: Duration, message: PeerMessage, payload: Bytes) {
        let nanos = (payload.len() as u64 * 8000).checked_div(self.link_mbit).unwrap_or(0);
        let length = Duration::from_nanos(nanos);
        self.free_at = (self.free_at + length).max(read_at + length.min(PACER_QUANTUM));
        self.frames.push_back((self.free_at + self.delay, message, payload));
    }

    pub fn due_at(&self) -> Option<Duration> {
        self.frames.front().map(|&(due_at, ..)| due_at)
    }

    pub fn pop(&mut self) -> Option<(PeerMessage, Bytes)> {
        let (_, message, payload) = self.frames.pop_front_if(|(due_at, ..)| *due_at <= now())?;
        Some((message, payload))
    }
}
