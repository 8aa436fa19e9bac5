//! Small writes that a host must outlast, because a frozen file system blocks them for good.
//!
//! A host that stood in such a write would fall silent, and could not save its state from memory.

use std::{
    io,
    sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError, mpsc},
    thread,
    time::Duration,
};

/// While this many writes are unfinished, further ones are dropped.
const BACKLOG_MAX: u64 = 16_384;

/// Carries out writes in their order. Dropping it waits as [`Self::wait`] does.
#[derive(Debug)]
pub struct WriteThread {
    writes: mpsc::Sender<Box<dyn FnOnce() + Send>>,
    progress: Arc<Progress>,
    patience: Duration,
}

#[derive(Debug, Default)]
struct Progress {
    counts: Mutex<Counts>,
    changed: Condvar,
}

#[derive(Debug, Default)]
struct Counts {
    given: u64,
    done: u64,
    /// How many had been given when a wait last ran out.
    overdue: u64,
}

impl WriteThread {
    /// No wait lasts longer than `patience`.
    pub fn start(name: &str, patience: Duration) -> io::Result<Self> {
        let (writes, queue) = mpsc::channel::<Box<dyn FnOnce() + Send>>();
        let progress = Arc::<Progress>::default();
        let shared = progress.clone();
        thread::Builder::new().name(name.into()).spawn(move || {
            for write in queue {
                write();
                shared.lock().done += 1;
                shared.changed.notify_all();
            }
        })?;
        Ok(Self { writes, progress, patience })
    }

    /// This never waits.
    pub fn push(&self, write: impl FnOnce() + Send + 'static) {
        let mut counts = self.progress.lock();
        if counts.given - counts.done < BACKLOG_MAX && self.writes.send(Box::new(write)).is_ok() {
            counts.given += 1;
        }
    }

    /// Waits for the writes so far, unless one that an earlier wait gave up on is still unfinished.
    pub fn wait(&self) {
        let is_stuck = |counts: MutexGuard<Counts>| counts.done < counts.overdue;
        if !is_stuck(self.progress.lock()) {
            self.wait_again();
        }
    }

    /// Waits even for writes that are overdue.
    pub fn wait_again(&self) {
        let counts = self.progress.lock();
        let given = counts.given;
        let waited =
            self.progress.changed.wait_timeout_while(counts, self.patience, |it| it.done < given);
        let (mut counts, _) = waited.unwrap_or_else(PoisonError::into_inner);
        counts.overdue = counts.overdue.max(given);
    }
}

impl Drop for WriteThread {
    fn drop(&mut self) {
        self.wait();
    }
}

impl Progress {
    fn lock(&self) -> MutexGuard<'_, Counts> {
        self.counts.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_ends_with_the_writes_so_far() {
        let (disk, written) = mpsc::channel();
        let thread = WriteThread::start("test", Duration::from_secs(600)).unwrap();
        for nth in 0..100 {
            let disk = disk.clone();
            thread.push(move || disk.send(nth).unwrap());
            thread.wait();
            assert_eq!(written.try_recv(), Ok(nth));
        }
    }

    #[test]
    fn a_disk_that_hangs_is_waited_for_once_and_gets_the_backlog_afterwards() {
        let (disk, written) = mpsc::sync_channel(0);
        let mut thread = WriteThread::start("test", Duration::from_millis(1)).unwrap();
        for nth in 0..BACKLOG_MAX + 10 {
            let disk = disk.clone();
            thread.push(move || disk.send(nth).unwrap());
            thread.wait();
            thread.patience = Duration::from_secs(3600);
        }
        drop((thread, disk));
        assert!(written.into_iter().eq(0..BACKLOG_MAX));
    }
}
