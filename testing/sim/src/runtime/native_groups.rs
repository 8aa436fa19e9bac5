//! A model of PyTorch's own process groups on NCCL. Only new processes can form them, and a rank
//! whose mate is lost in a pass stays in that pass for good.

use spareline_host_core::{Event, Task, TieNews};
use spareline_protocol::Peer;

use super::trainer::is_same_call;
use crate::{
    state::{node::Node, trainer::Running},
    world::World,
};

impl World {
    pub(super) fn awaits_new_processes(&self, node: Node) -> bool {
        self.shape.has_native_groups && self.hosts[node.0].trainer.tied_to.is_empty()
    }

    fn group_peers(&self, node: Node) -> Vec<Peer> {
        let group = self.hosts[node.0].machine.as_ref().and_then(|it| it.group());
        group.map(|it| it.peers.clone()).unwrap_or_default()
    }

    pub(super) fn tie_if_all_are_new(&mut self, node: Node) {
        let rank = self.hosts[node.0].machine.as_ref().and_then(|it| Some(it.group()?.slot.rank));
        if let Some(Running { task: Task::Prepare { slot, .. }, .. }) =
            self.hosts[node.0].trainer.running
            && rank != Some(slot.rank)
        {
            return self.tell_later(node, Event::StartOver("it no longer has its rank".into()));
        }
        let peers = self.group_peers(node);
        let is_waiting = |&peer: &Peer| {
            let other = Self::node_of(peer);
            let task = self.hosts[other.0].trainer.running.as_ref().map(|it| &it.task);
            self.is_running(peer)
                && self.can_talk(node, other)
                && self.awaits_new_processes(other)
                && matches!(task, Some(Task::Prepare { .. }))
                && self.group_peers(other) == peers
        };
        // A replacement is told of the group that it has yet to be a part of.
        if peers.iter().any(|&it| Self::node_of(it) == node) && peers.iter().all(is_waiting) {
            for other in peers.iter().copied().map(Self::node_of) {
                self.hosts[other.0].trainer.tied_to.clone_from(&peers);
                let met = peers.iter().map(|it| it.incarnation).collect();
                self.tell_later(other, Event::Ties(TieNews::Made(met)));
            }
        }
    }

    /// The ranks agree on a pass in a collective that can still be aborted.
    pub(super) fn enter_native_pass(&mut self, node: Node) {
        let running = |node: Node| self.hosts[node.0].trainer.running.as_ref();
        let Some(task @ Task::Compute { .. }) = running(node).map(|it| &it.task) else { return };
        let peers = self.hosts[node.0].trainer.tied_to.clone();
        let has_agreed = |&peer: &Peer| {
            self.is_running(peer)
                && running(Self::node_of(peer)).is_some_and(|it| {
                    is_same_call(&it.task, task) && !(it.is_cancelled || it.is_deferred)
                })
        };
        if peers.iter().all(has_agreed) {
            for other in peers.into_iter().map(Self::node_of) {
                self.hosts[other.0].trainer.running.iter_mut().for_each(|it| it.is_inside = true);
            }
        }
    }
}
