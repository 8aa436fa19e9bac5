//! Tells a store that is slow from one that hangs.

use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

pub(super) const TICK: Duration = Duration::from_secs(1);
/// A process that is suspended has no ticks, so that time does not count.
pub(super) const SILENT_TICKS_MAX: u32 = 60;

/// Shows whether a store's requests get on.
#[derive(Default)]
pub(super) struct Pulse {
    requests: AtomicU64,
    /// Later work then fails at once, or each of a thousand shards would wait in its turn.
    has_stopped: AtomicBool,
}

impl Pulse {
    pub fn note_request(&self) {
        self.requests.fetch_add(1, Relaxed);
    }

    async fn until_silent(&self) {
        let mut silent_ticks = 0;
        while silent_ticks < SILENT_TICKS_MAX && !self.has_stopped.load(Relaxed) {
            let before = self.requests.load(Relaxed);
            tokio::time::sleep(TICK).await;
            silent_ticks = if self.requests.load(Relaxed) == before { silent_ticks + 1 } else { 0 };
        }
        self.has_stopped.store(true, Relaxed);
    }

    /// `None` if the requests stop before the work ends.
    pub async fn watch<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.until_silent() => None,
            done = work => Some(done),
        }
    }
}
