//! The tasks that wait for the sum store's thread.

use std::{
    collections::VecDeque,
    io,
    sync::{Arc, Mutex, PoisonError, Weak, mpsc},
    time::Duration,
};

use spareline_protocol::{SumDiskTask, SumFile};

/// How long a host that exits waits for the sum of its last step to reach the disk.
pub(super) const EXIT_WAIT: Duration = Duration::from_secs(2);

/// A task with its log index, until it is carried out or withdrawn.
pub(super) type Queued = Mutex<Option<(u64, SumDiskTask)>>;

pub(super) fn take(queued: &Queued) -> Option<(u64, SumDiskTask)> {
    queued.lock().unwrap_or_else(PoisonError::into_inner).take()
}

pub(super) struct Queue {
    tasks: mpsc::Sender<Arc<Queued>>,
    /// The tasks that fill or finish a file, oldest first.
    writes: VecDeque<(SumFile, Weak<Queued>)>,
    /// This must be dropped after `tasks`, which ends the thread.
    _thread: ThreadEnd,
}

/// Waits for the thread to drop its end of the channel.
struct ThreadEnd(mpsc::Receiver<()>);

impl Drop for ThreadEnd {
    fn drop(&mut self) {
        _ = self.0.recv_timeout(EXIT_WAIT);
    }
}

impl Queue {
    pub(super) fn new(tasks: mpsc::Sender<Arc<Queued>>, thread: mpsc::Receiver<()>) -> Self {
        Self { tasks, writes: VecDeque::new(), _thread: ThreadEnd(thread) }
    }

    /// A file that is removed is no longer written. Otherwise a disk that hangs would keep the sum of
    /// every retry of a step in memory.
    pub(super) fn push(&mut self, log_index: u64, task: SumDiskTask) -> io::Result<()> {
        while self.writes.pop_front_if(|(_, it)| it.strong_count() == 0).is_some() {}
        let written = match task {
            SumDiskTask::Write { file, .. }
            | SumDiskTask::WriteIfAbsent { file, .. }
            | SumDiskTask::WriteIfIdle { file, .. }
            | SumDiskTask::Finish(file) => Some(file),
            SumDiskTask::Remove(file) => {
                // The last goes first, so that the thread finishes no file that lacks a block.
                let needless = self.writes.iter().rev().filter(|(of, _)| *of == file);
                needless.filter_map(|(_, it)| it.upgrade()).for_each(|it| drop(take(&it)));
                None
            }
            _ => None,
        };
        let queued = Arc::new(Mutex::new(Some((log_index, task))));
        self.writes.extend(written.map(|file| (file, Arc::downgrade(&queued))));
        self.tasks.send(queued).map_err(io::Error::other)
    }
}
