//! The digests before and after an update that goes through the state in batches.
//!
//! Other threads read a few batches ahead of the update and a few behind it, so each batch comes
//! from memory once. The updating thread reads whatever they have not got to in time.

use std::{
    sync::Arc,
    thread::{self, JoinHandle},
};

use parking_lot::{Condvar, Mutex, MutexGuard};

/// In batches. It covers the time that a thread takes to wake, and stays within the cache.
const DISTANCE_MAX: usize = 3;

/// The digests of the weights and of the optimizers' tensors.
pub type Digests = [u64; 2];

/// One update. Its threads end with it, so a loader that forks finds none.
pub struct Sweep {
    shared: Arc<Shared>,
    helpers: Vec<JoinHandle<()>>,
}

struct Shared {
    digest: Box<dyn Fn(usize) -> Digests + Send + Sync>,
    progress: Mutex<Progress>,
    has_work: Condvar,
    has_read: Condvar,
}

#[derive(Default)]
struct Progress {
    /// For each batch, whether its digest before the update is in `before`.
    is_writable: Vec<bool>,
    /// How many batches the update has finished.
    written: usize,
    /// The first batches that no thread has begun to read.
    next_before: usize,
    next_after: usize,
    before: u64,
    after: Digests,
    has_ended: bool,
}

impl Sweep {
    /// `digest` reads one of the `batches`.
    pub fn begin(
        batches: usize,
        helpers: usize,
        digest: impl Fn(usize) -> Digests + Send + Sync + 'static,
    ) -> Self {
        let progress = Progress { is_writable: vec![false; batches], ..Progress::default() };
        let shared = Arc::new(Shared {
            digest: Box::new(digest),
            progress: Mutex::new(progress),
            has_work: Condvar::new(),
            has_read: Condvar::new(),
        });
        // If a thread cannot start, the others do its part.
        let start = |shared: Arc<Shared>| thread::Builder::new().spawn(move || shared.help()).ok();
        Self { helpers: (0..helpers).filter_map(|_| start(shared.clone())).collect(), shared }
    }

    /// The update has finished all earlier batches. Returns when it may write to this one.
    pub fn reach(&self, batch: usize) {
        let (shared, mut progress) = (&self.shared, self.shared.progress.lock());
        progress.written = batch.min(progress.is_writable.len());
        shared.has_work.notify_one();
        let lag = if self.helpers.is_empty() { 0 } else { DISTANCE_MAX };
        while shared.read_behind(&mut progress, lag) {}
        while progress.is_writable.get(batch) == Some(&false) {
            if !(shared.read_behind(&mut progress, 0) || shared.read_ahead(&mut progress)) {
                shared.has_read.wait(&mut progress);
            }
        }
    }

    /// The update has finished all batches. Returns the digests before it, added up, and after it.
    pub fn end(&mut self) -> (u64, Digests) {
        self.join();
        self.reach(usize::MAX);
        let progress = self.shared.progress.lock();
        (progress.before, progress.after)
    }

    fn join(&mut self) {
        self.shared.progress.lock().has_ended = true;
        self.shared.has_work.notify_all();
        for helper in self.helpers.drain(..) {
            helper.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        }
    }
}

impl Drop for Sweep {
    fn drop(&mut self) {
        self.join();
    }
}

impl Shared {
    fn help(&self) {
        let mut progress = self.progress.lock();
        while !progress.has_ended {
            if !(self.read_ahead(&mut progress) || self.read_behind(&mut progress, 0)) {
                self.has_work.wait(&mut progress);
            }
        }
    }

    /// Returns whether there was a batch to read. Only then has it let go of the lock.
    fn read_ahead(&self, progress: &mut MutexGuard<Progress>) -> bool {
        let batch = progress.next_before;
        let is_due = batch < progress.is_writable.len() && batch <= progress.written + DISTANCE_MAX;
        if is_due {
            progress.next_before += 1;
            let digest = MutexGuard::unlocked(progress, || (self.digest)(batch));
            progress.before = digest.into_iter().fold(progress.before, u64::wrapping_add);
            progress.is_writable[batch] = true;
            self.has_read.notify_one();
        }
        is_due
    }

    /// The same for a batch that has been written, if more than `lag` of those are unread.
    fn read_behind(&self, progress: &mut MutexGuard<Progress>, lag: usize) -> bool {
        let batch = progress.next_after;
        let is_due = batch + lag < progress.written;
        if is_due {
            progress.next_after += 1;
            let digest = MutexGuard::unlocked(progress, || (self.digest)(batch));
            progress.after = [0, 1].map(|it| progress.after[it].wrapping_add(digest[it]));
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use super::*;

    #[test]
    fn each_batch_is_read_once_before_its_update_and_once_after() {
        const BATCHES: usize = 2000;
        for helpers in [0, 1, 3] {
            let state: Arc<[_]> = (0..BATCHES).map(|_| AtomicU64::new(1)).collect();
            let read = state.clone();
            let mut sweep = Sweep::begin(BATCHES, helpers, move |batch| {
                (0..batch % 500).for_each(|_| std::hint::spin_loop());
                [read[batch].load(Relaxed), 2]
            });
            for (batch, value) in state.iter().enumerate() {
                sweep.reach(batch);
                value.store(1 << 40, Relaxed);
                (0..batch % 700).for_each(|_| std::hint::spin_loop());
                value.store(1 << 20, Relaxed);
            }
            let count = BATCHES as u64;
            assert_eq!(sweep.end(), (3 * count, [count << 20, 2 * count]));
        }
    }
}
