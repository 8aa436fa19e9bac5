//! What the checkpoint manager sees of the run, and what it asks for.

use std::time::Duration;

use spareline_protocol::{
    CheckpointCommand, Digest, DomainId, GroupSet, HostId, Peer, Rank, RestoreId, RunId, RunSpec,
    Slot, Step,
};

use crate::run_state::{Catalog, CatalogEntry};

/// The run as the leader sees it at one moment.
#[derive(Clone, Copy)]
pub struct ClusterView<'a> {
    pub spec: &'a RunSpec,
    pub run: RunId,
    /// The size of the model.
    pub parameters: u64,
    pub catalog: &'a Catalog,
    pub restore: RestoreId,
    /// The step that the state is at. In a replay it is behind the log.
    pub position: Step,
    /// The last step in the log.
    pub committed: Step,
    /// The checkpoint that hosts are loading. Step 0 is the seed.
    pub loading: Option<Step>,
    pub paused: bool,
    pub step_time: Duration,
    /// By [`HostId`].
    pub hosts: &'a [HostView],
    /// The logged digest of each rank's state after a step. It is known once the next step has
    /// committed, or the run is held.
    pub digests: &'a dyn Fn(Step) -> Option<&'a [Digest]>,
    /// The step log up to a step: each first step of a span, with the groups of that span.
    pub step_log: &'a dyn Fn(Step) -> Vec<(Step, GroupSet)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HostView {
    pub peer: Peer,
    pub domain: DomainId,
    pub slot: Option<Slot>,
    /// The slot that it is replacement for. Until a step is settled, it too loads the checkpoint.
    pub replaces: Option<Slot>,
    /// The rank whose state it has in memory. A host keeps that for a while after it is unassigned.
    pub state_rank: Option<Rank>,
    pub alive: bool,
    /// Since the leader last heard of it, or took office.
    pub absent_for: Duration,
    /// It is among the participants, or holds the state at [`ClusterView::position`].
    pub current: bool,
    /// It has a place, and not yet the state that goes with it.
    pub needs_state: bool,
    /// It was told to save this step, and could not take the snapshot.
    pub unsaved: Option<Step>,
}

impl HostView {
    pub(super) fn target_slot(&self) -> Option<Slot> {
        self.slot.or(self.replaces)
    }

    /// The rank that it is in, or is likely to be given.
    pub(super) fn rank(&self) -> Option<Rank> {
        self.target_slot().map(|slot| slot.rank).or(self.state_rank)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CheckpointAction {
    Tell(HostId, CheckpointCommand),
    /// It may be lost or delayed; the checkpoint manager asks again until the catalog shows it.
    Propose(CatalogEntry),
}

impl ClusterView<'_> {
    pub(super) fn host(&self, host: HostId) -> Option<&HostView> {
        self.hosts.get(host.index())
    }

    pub(super) fn has_two_disks(&self) -> bool {
        self.hosts.len() > 1
    }

    pub(super) fn is_alive(&self, host: HostId) -> bool {
        self.host(host).is_some_and(|view| view.alive)
    }

    pub(super) fn living(&self) -> impl Iterator<Item = (HostId, &HostView)> {
        (0..).map(HostId).zip(self.hosts).filter(|(_, view)| view.alive)
    }

    pub(super) fn peers(&self, hosts: &[HostId]) -> Vec<Peer> {
        hosts.iter().filter_map(|&host| Some(self.host(host)?.peer)).collect()
    }
}
