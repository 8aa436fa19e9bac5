//! The runtime's side of the trainer: its tasks, and snapshots of its state.
//!
//! A snapshot must not overlap with a task that changes the state. The state machine ensures that
//! for its own snapshots. It does not know of the operators' inspections, so this module does.

use std::{
    collections::VecDeque,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, mpsc},
};

use anyhow::{bail, ensure};
use spareline_host_core::{Event, SnapshotId, Task, TaskProgress};
use spareline_protocol::{Chunk, Ending, Inspected, Snapshot, StateId};
use spareline_store::{
    shard_store::ShardWriter,
    snapshot::{Label, Sink, in_memory},
};
use tokio::sync::mpsc::UnboundedSender;

use super::{
    context::{Inspection, Local},
    parts::Parts,
};
use crate::{
    error::no_resources, progress::Progress, snapshotter::Snapshotter, task_queue::TaskQueue,
};

const INSPECTIONS_MAX: usize = 16;

/// Work for the snapshot thread. It returns the message that says that it is done.
type SnapshotJob = Box<dyn FnOnce(&dyn Snapshotter) -> Local + Send>;

pub(super) struct Trainer {
    task_queue: Arc<TaskQueue>,
    progress: Progress,
    last_sample: TaskProgress,
    snapshotter: Arc<dyn Snapshotter>,
    local: UnboundedSender<Local>,
    /// Snapshots have a thread of their own, which starts with the first one. The next update waits
    /// for them, so they must never queue behind a slow disk.
    jobs: Option<mpsc::Sender<SnapshotJob>>,
    is_changing: bool,
    inspections: VecDeque<Inspection>,
    is_inspected: bool,
    /// A task that waits for an inspection, and whether it has been cancelled meanwhile.
    deferred: Option<(Task, bool)>,
}

impl Trainer {
    pub fn new(
        task_queue: Arc<TaskQueue>,
        progress: Progress,
        snapshotter: Arc<dyn Snapshotter>,
        local: UnboundedSender<Local>,
    ) -> Self {
        Self {
            task_queue,
            progress,
            last_sample: TaskProgress::default(),
            snapshotter,
            local,
            jobs: None,
            is_changing: false,
            inspections: VecDeque::new(),
            is_inspected: false,
            deferred: None,
        }
    }

    pub fn assign(&mut self, task: Task) {
        self.progress.on_task_issued();
        self.is_changing = matches!(
            task,
            Task::Prepare { .. }
                | Task::Seed
                | Task::Install(_)
                | Task::Apply { .. }
                | Task::Receive(_)
        );
        if self.is_changing && self.is_inspected {
            self.deferred = Some((task, false));
        } else {
            self.task_queue.assign(task, false);
        }
    }

    /// Reads the trainer's counters. A trainer that reports nothing causes no events.
    pub fn sample_progress(&mut self) -> Option<TaskProgress> {
        let sample = self.progress.sample();
        let former = std::mem::replace(&mut self.last_sample, sample);
        [former, sample].iter().any(|it| *it != TaskProgress::default()).then_some(sample)
    }

    pub fn cancel(&mut self) {
        match &mut self.deferred {
            Some((_, cancelled)) => *cancelled = true,
            None => self.task_queue.cancel(),
        }
    }

    pub fn finished(&mut self) {
        self.is_changing = false;
    }

    pub fn snapshot(&mut self, id: SnapshotId, chunk: Chunk) {
        let local = self.local.clone();
        let send =
            move |part, bytes| drop(local.send(Local::Event(Event::Snapshot(id, part, bytes))));
        self.submit(Box::new(move |state| {
            let mut parts = Parts::new(send);
            let is_copied = copy(state, chunk, &mut parts).map(|_| parts.finish()).is_ok();
            Local::Event(Event::Saved(id, is_copied))
        }));
    }

    pub fn save(&mut self, id: SnapshotId, chunk: Chunk, mut shard_writer: ShardWriter) {
        self.submit(Box::new(move |state| {
            let is_copied = copy(state, chunk, &mut shard_writer)
                .map(|label| shard_writer.finish(label))
                .is_ok();
            Local::Event(Event::Saved(id, is_copied))
        }));
    }

    pub fn inspect(&mut self, inspection: Inspection) {
        if self.inspections.len() < INSPECTIONS_MAX {
            self.inspections.push_back(inspection);
        }
    }

    pub fn inspected(&mut self) {
        self.is_inspected = false;
        if let Some((task, cancelled)) = self.deferred.take() {
            self.task_queue.assign(task, cancelled);
        }
    }

    /// `holds` names the verified state, if the host has one.
    pub fn serve_inspections(&mut self, holds: Option<StateId>) {
        while !self.is_changing
            && !self.is_inspected
            && let Some(Inspection { chunk, reply }) = self.inspections.pop_front()
        {
            let Some(StateId { rank, step, .. }) = holds else { continue };
            self.is_inspected = true;
            let answer = move |state: &dyn Snapshotter| {
                if let Some(Snapshot { bytes, start, stop, digest }) = whole(state, chunk) {
                    // The operator may have hung up.
                    let _ = reply.send((Inspected { rank, step, start, stop, digest }, bytes));
                }
                Local::Inspected
            };
            self.submit(Box::new(answer));
        }
    }

    fn submit(&mut self, job: SnapshotJob) {
        let jobs = self.jobs.get_or_insert_with(|| {
            let (jobs, queue) = mpsc::channel::<SnapshotJob>();
            let (snapshotter, local) = (self.snapshotter.clone(), self.local.clone());
            let work =
                move || queue.into_iter().try_for_each(|job| local.send(job(&*snapshotter)).ok());
            if let Err(error) =
                std::thread::Builder::new().name("spareline-copy".into()).spawn(work)
            {
                self.task_queue.end(Ending::Failed(no_resources(error)));
            }
            jobs
        });
        // This fails only if the thread never started, and the host has then ended.
        let _ = jobs.send(job);
    }
}

fn whole(state: &dyn Snapshotter, chunk: Chunk) -> Option<Snapshot> {
    in_memory(|sink| copy(state, chunk, sink)).ok()
}

fn copy(state: &dyn Snapshotter, chunk: Chunk, sink: &mut dyn Sink) -> anyhow::Result<Label> {
    // The chunk was named by a peer or an operator.
    ensure!(chunk.index < chunk.of, "there is no such chunk");
    // A panic is caught, because an unanswered job would hold up the next update forever.
    let copied = catch_unwind(AssertUnwindSafe(|| state.snapshot(chunk, sink)));
    let copied = copied.unwrap_or_else(|_| bail!("the trainer panicked"));
    copied.inspect_err(|error| tracing::warn!(?chunk, "cannot copy the state: {error:#}"))
}
