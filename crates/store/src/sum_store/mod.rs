//! The files that hold a host's stripes of the stored sums.
//!
//! The sum store decides nothing. It carries out the host's [`SumDiskTask`]s in order, on a thread
//! of its own, so that a sum never queues behind a checkpoint shard.

mod disk;
mod name;
mod queue;
#[cfg(test)]
mod tests;

use std::{
    io,
    sync::{Arc, mpsc},
};

use spareline_protocol::{SumDiskEvent, SumDiskTask};

pub use self::disk::Config;
use self::{
    disk::Disk,
    queue::{Queue, Queued, take},
};

/// A handle on the sum store. It waits for the disk only when it is dropped.
pub struct SumStore(State);

enum State {
    /// Most hosts of a run with small gradients never store a sum, and so need no thread.
    Unused(Box<Disk>),
    Running(Queue),
    /// The thread could not start.
    Failed,
}

impl SumStore {
    /// Reports [`SumDiskEvent::Listed`] before it writes a file. `on_event` must not block.
    pub fn start(
        config: Config,
        on_event: impl Fn(SumDiskEvent) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let disk = Disk::new(config, on_event);
        if !disk.is_listed {
            return Ok(Self(State::Running(spawn(disk)?)));
        }
        (disk.on_event)(SumDiskEvent::Listed(Vec::new()));
        Ok(Self(State::Unused(Box::new(disk))))
    }

    /// Queues a task. `log_index` is for the line that the task may add to the history.
    pub fn submit(&mut self, log_index: u64, task: SumDiskTask) -> io::Result<()> {
        if let (State::Unused(_), SumDiskTask::Create { .. }) = (&self.0, &task)
            && let State::Unused(disk) = std::mem::replace(&mut self.0, State::Failed)
        {
            self.0 = State::Running(spawn(*disk)?);
        }
        match &mut self.0 {
            State::Unused(_) => Ok(()),
            State::Running(queue) => queue.push(log_index, task),
            State::Failed => Err(io::Error::other("the thread for stored sums did not start")),
        }
    }
}

fn spawn(mut disk: Disk) -> io::Result<Queue> {
    let (tasks, queue) = mpsc::channel::<Arc<Queued>>();
    let (running, thread) = mpsc::channel();
    disk.scrub.start()?;
    std::thread::Builder::new().name("spareline-sums".into()).spawn(move || {
        let _running = running;
        if let Err(error) = disk.list() {
            tracing::warn!(%error, "cannot list the stored sums on this disk");
        }
        while let Some(queued) = disk.next_task(&queue) {
            if let Some((log_index, task)) = take(&queued) {
                disk.perform(log_index, task);
            }
        }
    })?;
    Ok(Queue::new(tasks, thread))
}
