//! The runtime's side of the trainer: its tasks, and snapshots of its state.
//!
//! The state machine keeps its own snapshots apart from tasks that change the state. It does not
//! know of those that operators ask for, so this module keeps them apart.

use std::{
    collections::VecDeque,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, mpsc},
};

use anyhow::{bail, ensure};
use bytes::Bytes;
use spareline_core::host::{Event, Snapshot, SnapshotId, Task};
use spareline_protocol::{Ending, Inspected, Share, StateId};
use spareline_store::{
    keeper::Draft,
    snapshot::{Label, Sink, in_memory},
};
use tokio::sync::{mpsc::UnboundedSender, oneshot};

use super::Local;
use crate::{Snapshotter, desk::Desk, handle::no_resources};

const INSPECTIONS_MAX: usize = 16;

/// An operator's request for a share. Dropping it answers that there is none.
pub(super) struct Inspection {
    pub share: Share,
    pub reply: oneshot::Sender<(Inspected, Bytes)>,
}

/// Work for the snapshots' thread, which gives the news that it is done.
type Order = Box<dyn FnOnce(&dyn Snapshotter) -> Local + Send>;

pub(super) struct Trainer {
    desk: Arc<Desk>,
    snapshotter: Arc<dyn Snapshotter>,
    local: UnboundedSender<Local>,
    /// The thread is the snapshots' own: the next update waits for them, so they must never
    /// queue behind a slow disk. It starts with the first.
    orders: Option<mpsc::Sender<Order>>,
    is_changing: bool,
    inspections: VecDeque<Inspection>,
    is_inspected: bool,
    /// A task that waits for an inspection, and whether it has been cancelled meanwhile.
    deferred: Option<(Task, bool)>,
}

impl Trainer {
    pub fn new(
        desk: Arc<Desk>,
        snapshotter: Arc<dyn Snapshotter>,
        local: UnboundedSender<Local>,
    ) -> Self {
        Self {
            desk,
            snapshotter,
            local,
            orders: None,
            is_changing: false,
            inspections: VecDeque::new(),
            is_inspected: false,
            deferred: None,
        }
    }

    pub fn assign(&mut self, task: Task) {
        self.is_changing = matches!(
            task,
            Task::Prepare { .. } | Task::Seed | Task::Install(_) | Task::Apply { .. }
        );
        if self.is_changing && self.is_inspected {
            self.deferred = Some((task, false));
        } else {
            self.desk.assign(task, false);
        }
    }

    pub fn cancel(&mut self) {
        match &mut self.deferred {
            Some((_, cancelled)) => *cancelled = true,
            None => self.desk.cancel(),
        }
    }

    pub fn finished(&mut self) {
        self.is_changing = false;
    }

    pub fn snapshot(&mut self, id: SnapshotId, share: Share) {
        self.order(Box::new(move |state| Local::Event(Event::Snapshot(id, whole(state, share)))));
    }

    pub fn save(&mut self, id: SnapshotId, share: Share, mut draft: Draft) {
        self.order(Box::new(move |state| {
            let is_copied = copy(state, share, &mut draft).map(|label| draft.finish(label)).is_ok();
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
            self.desk.assign(task, cancelled);
        }
    }

    /// `holds` names the state, if it is a whole slice.
    pub fn serve_inspections(&mut self, holds: Option<StateId>) {
        while !self.is_changing
            && !self.is_inspected
            && let Some(Inspection { share, reply }) = self.inspections.pop_front()
        {
            let Some(StateId { rank, step, .. }) = holds else { continue };
            self.is_inspected = true;
            let answer = move |state: &dyn Snapshotter| {
                if let Some(Snapshot { bytes, start, stop, digest }) = whole(state, share) {
                    // The operator may have hung up.
                    let _ = reply.send((Inspected { rank, step, start, stop, digest }, bytes));
                }
                Local::Inspected
            };
            self.order(Box::new(answer));
        }
    }

    fn order(&mut self, order: Order) {
        let orders = self.orders.get_or_insert_with(|| {
            let (orders, queue) = mpsc::channel::<Order>();
            let (snapshotter, local) = (self.snapshotter.clone(), self.local.clone());
            let work = move || {
                queue.into_iter().try_for_each(|order| local.send(order(&*snapshotter)).ok())
            };
            if let Err(error) =
                std::thread::Builder::new().name("spareline-copy".into()).spawn(work)
            {
                self.desk.end(Ending::Failed(no_resources(error)));
            }
            orders
        });
        // This fails only if the thread never started, and the host has then ended.
        let _ = orders.send(order);
    }
}

fn whole(state: &dyn Snapshotter, share: Share) -> Option<Snapshot> {
    in_memory(|sink| copy(state, share, sink)).ok()
}

fn copy(state: &dyn Snapshotter, share: Share, sink: &mut dyn Sink) -> anyhow::Result<Label> {
    // The share was named by a peer or an operator.
    ensure!(share.index < share.of, "there is no such share");
    // An unanswered order would hold up the next update for good.
    let copied = catch_unwind(AssertUnwindSafe(|| state.snapshot(share, sink)));
    let copied = copied.unwrap_or_else(|_| bail!("the trainer panicked"));
    copied.inspect_err(|error| tracing::warn!(?share, "cannot copy the state: {error:#}"))
}
