//! The input and the output of the checkpoint manager.

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{
    CheckpointCommand, Digest, DomainId, GroupId, GroupSet, HostId, LogId, MachineId, Now, Peer,
    Rank, RestoreId, Rewinds, RunId, RunRecord, RunSpec, Slot, Step, Timeouts,
};

use crate::run_state::{Catalog, CatalogEntry, Site};

/// The run as the leader sees it at one moment.
#[derive(Clone, Copy)]
pub struct ClusterView<'a> {
    /// The run's settings.
    pub spec: &'a RunSpec,
    /// The run's ID, which manifests record.
    pub run: RunId,
    /// The last entry that has been applied.
    pub log_id: LogId,
    /// The number of parameters in the model.
    pub parameters: u64,
    /// The checkpoints that the log lists.
    pub catalog: &'a Catalog,
    /// The latest restore.
    pub restore: RestoreId,
    /// The last step that the hosts' state includes. In a replay it is behind `committed`.
    pub position: Step,
    /// The last committed step.
    pub committed: Step,
    /// The last committed step when the run last ended.
    pub ended_at: Step,
    /// The run's rewinds.
    pub rewinds: &'a Rewinds,
    /// The run's record, as of `log_id`.
    pub record: &'a dyn Fn() -> RunRecord,
    /// A step that is saved whatever the interval is.
    pub save_early: Option<Step>,
    /// The most groups that the run has ever had.
    pub groups_max: u32,
    /// The checkpoint that hosts are loading. Step 0 is the seed.
    pub loading: Option<Step>,
    /// The checkpoint of the last restore, while that must be repeated because its replay diverged.
    pub retried_restore: Option<Step>,
    /// Whether a replay cannot go on exactly, so that only a newer checkpoint may spare it a rollback.
    pub is_at_impasse: bool,
    /// Whether no group is working on a step.
    pub paused: bool,
    /// Whether the step in flight cannot commit, because no disk takes its sum.
    pub lacks_disk: bool,
    /// Whether the run ends once its present state is saved.
    pub stopping: bool,
    /// How long steps take at present.
    pub step_time: Duration,
    /// Every host that has ever joined.
    pub hosts: &'a dyn Hosts,
    /// The logged digest of each rank's state after a step. It is known once the next step has
    /// committed, or the run is held.
    pub digests: &'a dyn Fn(Step) -> Option<&'a [Digest]>,
    /// The step log up to a step: each first step of a span, with the groups of that span.
    pub step_log: &'a dyn Fn(Step) -> Vec<(Step, GroupSet)>,
    /// How many updates the model has had after a step.
    pub updates: &'a dyn Fn(Step) -> u64,
    /// How many batches of a group were skipped up to a step.
    pub skips: &'a dyn Fn(Step, GroupId) -> u64,
    /// A manifest's `undealt_batches`, from its step and the batch that each group had reached.
    pub undealt: &'a dyn Fn(Step, Vec<u64>) -> Vec<u64>,
    /// Its `used_batches`, from the same.
    pub used: &'a dyn Fn(Step, Vec<u64>) -> Vec<Vec<u64>>,
}

/// The hosts, looked up one by one. A list of them all would take a large run longer to build than a
/// commit may take.
pub trait Hosts {
    /// How many there are. Their IDs count from 0.
    fn count(&self) -> usize;
    /// One of them.
    fn get(&self, host: HostId) -> HostView;
    /// Its [`HostView::alive`].
    fn is_alive(&self, host: HostId) -> bool {
        self.get(host).alive
    }
    /// Its zone, which is empty in a run without zones.
    fn zone(&self, host: HostId) -> &str;
    /// The host that holds a slot.
    fn holder(&self, slot: Slot) -> Option<HostId>;
    /// Those that are absent or leaving, or are neither in a slot nor empty spares, in ascending order.
    fn unusual(&self) -> &[HostId];
    /// Changes whenever a slot gets another holder.
    fn slots_version(&self) -> u64;
}

/// The hosts as they would be after some have taken other slots. Only their own views show that.
pub(super) struct AfterMoves<'a>(pub &'a dyn Hosts, pub BTreeMap<HostId, Slot>);

impl Hosts for AfterMoves<'_> {
    fn count(&self) -> usize {
        self.0.count()
    }

    fn get(&self, host: HostId) -> HostView {
        let view = self.0.get(host);
        HostView { slot: self.1.get(&host).copied().or(view.slot), ..view }
    }

    fn zone(&self, host: HostId) -> &str {
        self.0.zone(host)
    }

    fn holder(&self, slot: Slot) -> Option<HostId> {
        self.0.holder(slot)
    }

    fn unusual(&self) -> &[HostId] {
        self.0.unusual()
    }

    fn slots_version(&self) -> u64 {
        self.0.slots_version()
    }
}

/// One host as the checkpoint manager sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HostView {
    /// How other hosts reach it.
    pub peer: Peer,
    /// Its failure domain.
    pub domain: DomainId,
    /// Its machine.
    pub machine: MachineId,
    /// Whether the log has dismissed it.
    pub dismissed: bool,
    /// The slot that it holds.
    pub slot: Option<Slot>,
    /// The slot that it is preparing to take over. During a restore, such a host loads the
    /// checkpoint too.
    pub replaces: Option<Slot>,
    /// The rank whose state it has in memory. A host keeps that for a while after it is unassigned.
    pub state_rank: Option<Rank>,
    /// Whether the leader hears it, and has not dismissed it.
    pub alive: bool,
    /// Whether it is being drained or has asked to leave, so that its disk will soon be gone.
    pub leaving: bool,
    /// When it had a SIGTERM, if that was its last word to this leader.
    pub signalled_at: Option<Now>,
    /// Whether it runs the script's own code between two steps, such as an evaluation.
    pub in_user_code: bool,
    /// The time since the leader last heard from it, or since the leader was elected.
    pub absent_for: Duration,
    /// Whether it is a participant, or has the state at [`ClusterView::position`].
    pub current: bool,
    /// Whether it holds or is taking over a slot, and lacks the state for it.
    pub needs_state: bool,
    /// A step that it was told to save, and could not take a snapshot of.
    pub unsaved: Option<Step>,
}

impl HostView {
    pub(super) fn target_slot(&self) -> Option<Slot> {
        self.slot.or(self.replaces)
    }

    /// The host as the log sees it.
    pub(super) fn logged_site(&self, catalog: &Catalog) -> Site {
        Site {
            domain: self.domain,
            machine: self.machine,
            rank: self.target_slot().map(|slot| slot.rank),
            is_dismissed: self.dismissed,
            is_gone: catalog.gone().contains(&self.peer.incarnation),
        }
    }

    /// The rank that the host has, or is likely to be given.
    pub(super) fn rank(&self) -> Option<Rank> {
        self.target_slot().map(|slot| slot.rank).or(self.state_rank.filter(|_| !self.leaving))
    }
}

/// Something that the checkpoint manager asks the leader to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CheckpointAction {
    /// Send a command to a host.
    Tell(HostId, CheckpointCommand),
    /// Send one command to several hosts.
    TellEach(Vec<HostId>, CheckpointCommand),
    /// Propose an entry. It may be lost or delayed, so the manager repeats this until the catalog
    /// shows it.
    Propose(CatalogEntry),
}

impl ClusterView<'_> {
    pub(super) fn timeouts(&self) -> &Timeouts {
        &self.spec.timeouts
    }

    /// Visits them all, so a caller should soon find what it seeks, or be rare.
    pub(super) fn hosts(&self) -> impl DoubleEndedIterator<Item = (HostId, HostView)> + Clone {
        self.host_ids().map(|host| (host, self.hosts.get(host)))
    }

    pub(super) fn host_ids(&self) -> impl DoubleEndedIterator<Item = HostId> + Clone + use<> {
        (0..self.hosts.count() as u32).map(HostId)
    }

    pub(super) fn unusual(&self) -> impl Iterator<Item = (HostId, HostView)> {
        self.hosts.unusual().iter().map(|&host| (host, self.hosts.get(host)))
    }

    pub(super) fn host(&self, host: HostId) -> Option<HostView> {
        (host.index() < self.hosts.count()).then(|| self.hosts.get(host))
    }

    pub(super) fn has_two_disks(&self) -> bool {
        self.hosts.count() > 1
    }

    pub(super) fn is_alive(&self, host: HostId) -> bool {
        host.index() < self.hosts.count() && self.hosts.is_alive(host)
    }

    pub(super) fn is_leaving(&self, host: HostId) -> bool {
        self.host(host).is_some_and(|view| view.leaving)
    }

    pub(super) fn living(&self) -> impl DoubleEndedIterator<Item = (HostId, HostView)> {
        self.hosts().filter(|(_, view)| view.alive)
    }

    pub(super) fn living_count(&self) -> usize {
        self.hosts.count() - self.hosts.unusual().iter().filter(|&&it| !self.is_alive(it)).count()
    }

    /// The live holders of a rank, from the group `turn` on and around.
    pub(super) fn lane(&self, rank: Rank, turn: usize) -> impl Iterator<Item = (HostId, HostView)> {
        let groups = self.spec.groups as usize;
        let slot = move |nth| Slot { group: GroupId(((turn + nth) % groups) as u32), rank };
        let holders = (0..groups).filter_map(move |nth| self.hosts.holder(slot(nth)));
        holders.map(|host| (host, self.hosts.get(host))).filter(|(_, view)| view.alive)
    }

    pub(super) fn peers(&self, hosts: &[HostId]) -> Vec<Peer> {
        hosts.iter().filter_map(|&host| Some(self.host(host)?.peer)).collect()
    }
}
