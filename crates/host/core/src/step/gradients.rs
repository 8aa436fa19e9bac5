//! The gradients that this host has computed for the current step.
//!
//! They outlive an aborted round. After a fault in another group, the survivors redo only the
//! exchange.

use std::time::Duration;

use bytes::Bytes;
use spareline_protocol::{GroupId, Now, Part, Step};

use crate::view::{ClusterView, PassId};

#[derive(Debug)]
pub struct Gradients {
    pub pass: PassId,
    /// When the host heard that it has to compute this step.
    pub requested_at: Now,
    /// One gradient for each batch, named by the group that the batch belongs to.
    computed: Vec<(GroupId, Bytes)>,
    pub loss: Option<f32>,
    pub stop_asked_in: Option<Step>,
    /// The time from `requested_at` until the host first had all of its gradients.
    pub took: Option<Duration>,
    /// The previous step's update waits for a snapshot, and how long that has delayed this step.
    waits_for_snapshot: bool,
    pub snapshot_delay: Duration,
    /// The time that the trainer has spent in the script's own code and in its data loader.
    pub script_time: Duration,
    /// The time that the passes have spent blocked in collectives.
    pub blocked: Duration,
}

impl Gradients {
    pub fn new(now: Now, pass: PassId) -> Self {
        Self {
            pass,
            requested_at: now,
            computed: Vec::new(),
            loss: None,
            stop_asked_in: None,
            took: None,
            waits_for_snapshot: false,
            snapshot_delay: Duration::ZERO,
            script_time: Duration::ZERO,
            blocked: Duration::ZERO,
        }
    }

    pub fn add(&mut self, group: GroupId, gradient: Bytes, loss: Option<f32>) {
        self.computed.push((group, gradient));
        self.loss = loss.or(self.loss);
    }

    pub fn set_waiting_for_snapshot(&mut self, now: Now, is_waiting: bool) {
        if std::mem::replace(&mut self.waits_for_snapshot, is_waiting) {
            self.snapshot_delay = now.saturating_sub(self.requested_at);
        }
    }

    /// The next batch that the round needs from this host, and that it has no gradient for.
    pub fn next_batch(&self, view: &ClusterView) -> Option<Part> {
        own_batches(view).find(|batch| self.get(batch.group).is_none())
    }

    /// The gradients that the round needs from this host. They share their bytes with `self`.
    pub fn for_round(&self, view: &ClusterView) -> Vec<(GroupId, Bytes)> {
        own_batches(view).filter_map(|batch| self.get(batch.group).cloned()).collect()
    }

    fn get(&self, group: GroupId) -> Option<&(GroupId, Bytes)> {
        self.computed.iter().find(|(of, _)| *of == group)
    }
}

/// A participant computes its own group's batch. In a replay it may also get absent groups' batches.
fn own_batches(view: &ClusterView) -> impl Iterator<Item = Part> {
    let me = view.active_slot().map(|slot| slot.group);
    view.round.parts().filter(move |&(_, by)| Some(by) == me).map(|(batch, _)| batch)
}
