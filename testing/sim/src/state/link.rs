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

    /// Returns what has been sent in full. That includes the pings that come next, which take no
    /// bandwidth and so need no turn of their own.
    pub fn end_turn(&mut self) -> Vec<OnSent> {
        let mut sent = Vec::new();
        if let Some(queue) = self.last_served.and_then(|flow| self.flows.get_mut(&flow)) {
            while let Some((_, on_sent)) = queue.pop_front_if(|(left, _)| *left == 0) {
                sent.push(on_sent);
            }
        }
        self.flows.retain(|_, queue| !queue.is_empty());
        self.is_busy = false;
        sent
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_takes_no_bandwidth_waits_for_no_turn_of_its_own() {
        let transfer = |left| (left, OnSent::Checkpoint(ShardStoreWork::Job(JobId::default())));
        let flows = [(Flow::Checkpoints, [0, 0, 0, 9, 0].map(transfer).into())].into();
        let mut link =
            Link { flows, last_served: Some(Flow::Checkpoints), is_busy: true, ..Link::default() };
        assert_eq!(link.end_turn().len(), 3);
    }
}
