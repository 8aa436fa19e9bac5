//! The transfers that wait for a host's link.

use std::collections::{BTreeMap, VecDeque};

use spareline_protocol::JobId;

use crate::{
    state::{
        connection::{ConnectionId, Packet},
        event::ShardStoreWork,
    },
    time::Time,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flow {
    Peer(ConnectionId),
    Checkpoints,
}

/// What happens once a transfer's last byte has been sent.
pub enum OnSent {
    Packet(ConnectionId, Packet),
    Checkpoint(ShardStoreWork),
}

#[derive(Default)]
pub struct Link {
    /// Each transfer has the number of bytes that it has yet to send.
    pub flows: BTreeMap<Flow, VecDeque<(u64, OnSent)>>,
    /// When the frame at the head of a flow began, or last gave its receiver a sign of progress.
    pub shown_at: BTreeMap<Flow, Time>,
    pub last_served: Option<Flow>,
    pub is_busy: bool,
}

impl Link {
    pub fn has_queued(&self, flow: Flow) -> bool {
        self.flows.contains_key(&flow)
    }

    /// Drops the transfers of the jobs that the leader has cancelled.
    pub fn retain_jobs(&mut self, is_open: impl Fn(JobId) -> bool) {
        if let Some(queue) = self.flows.get_mut(&Flow::Checkpoints) {
            queue.retain(|(_, on_sent)| {
                !matches!(on_sent, OnSent::Checkpoint(ShardStoreWork::Job(id)) if !is_open(*id))
            });
        }
        self.flows.retain(|_, queue| !queue.is_empty());
    }

    /// Drops the packets of a connection that `is_wanted` rejects.
    pub fn retain(&mut self, id: ConnectionId, is_wanted: impl Fn(&Packet) -> bool) {
        if let Some(queue) = self.flows.get_mut(&Flow::Peer(id)) {
            queue.retain(
                |(_, on_sent)| matches!(on_sent, OnSent::Packet(_, packet) if is_wanted(packet)),
            );
        }
        self.flows.retain(|_, queue| !queue.is_empty());
    }
}
