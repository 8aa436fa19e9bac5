//! Short forms of the notices whose lists grow with the run.
//!
//! A [`LaneChange`] and a [`ShortCommit`] build on what the host was last told. A host that lacks that
//! opens a new session, and is then told everything in full.

use serde::{Deserialize, Serialize};

use crate::{
    Assignment, DealtBatch, Digest, DomainId, FailedDisks, Generation, GroupId, GroupSet,
    Incarnation, Lane, LogId, MachineId, Owed, Part, Peer, RestoreId, Round, Slot, StandIn, Step,
    StepRecord, StepSize, SumHandling, Transfer, Zones,
};

/// The [`Assignment`]s of several hosts of one group, who all need the same long list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedAssignment {
    /// Each host with its slot, and with [`Assignment::since`].
    pub hosts: Vec<(Incarnation, Slot, Option<Generation>)>,
    /// See [`Assignment::members`].
    pub members: Vec<Peer>,
    /// See [`Assignment::group_version`].
    pub group_version: u64,
}

impl SharedAssignment {
    /// The assignment of this host, if it is among those that are meant.
    pub fn of(self, host: Incarnation) -> Option<Assignment> {
        let &(_, slot, since) = self.hosts.iter().find(|it| it.0 == host)?;
        Some(Assignment { slot, since, members: self.members, group_version: self.group_version })
    }
}

/// A group's entries in the three lists of a [`Lane`].
type LaneEntry = (GroupId, Option<Peer>, Option<DomainId>, Option<MachineId>);

/// What has changed between two versions of a [`Lane`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneChange {
    /// The version that this applies to.
    pub from: u64,
    /// The version that results.
    pub to: u64,
    entries: Vec<LaneEntry>,
}

impl LaneChange {
    /// `None` if the run has been resized in between.
    pub fn between(old: &Lane, new: &Lane) -> Option<Self> {
        let at = |it: &Lane, nth: usize| {
            (GroupId(nth as u32), it.peers[nth], it.domains[nth], it.machines[nth])
        };
        (old.peers.len() == new.peers.len()).then(|| {
            let changed = (0..new.peers.len()).filter(|&nth| at(old, nth) != at(new, nth));
            let entries = changed.map(|nth| at(new, nth)).collect();
            Self { from: old.version, to: new.version, entries }
        })
    }

    /// The next version of the lane. `None` if the change is for another version.
    pub fn apply(self, old: &Lane) -> Option<Lane> {
        let mut lane = Lane { version: self.to, ..old.clone() };
        for (group, peer, domain, machine) in self.entries {
            *lane.peers.get_mut(group.index())? = peer;
            *lane.domains.get_mut(group.index())? = domain;
            *lane.machines.get_mut(group.index())? = machine;
        }
        (old.version == self.from).then_some(lane)
    }
}

/// The round in flight has committed, and the same groups go on to their next batches. It has no digests,
/// because the log has the very digest that each participant voted with.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShortCommit {
    /// The last entry that the leader has applied.
    pub log_id: LogId,
    /// The next round, without its lists of groups and batches.
    #[serde(with = "RoundWithoutLists")]
    pub next: Round,
    norm_squared: f64,
    main_group: Option<GroupId>,
    size: StepSize,
}

/// How a [`ShortCommit`] sends its round. Even an empty list would take a byte.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Round")]
struct RoundWithoutLists {
    restore: RestoreId,
    generation: Generation,
    connected_in: Generation,
    step: Step,
    #[serde(skip)]
    participants: GroupSet,
    #[serde(skip)]
    groups: GroupSet,
    stand_ins: Vec<StandIn>,
    shared_out: Vec<Part>,
    #[serde(skip)]
    absences: Vec<u64>,
    #[serde(skip)]
    skips: Vec<u64>,
    made_up: Vec<Part>,
    retry: u32,
    checks: Vec<(Part, GroupId)>,
    control: Option<u32>,
    is_only_for_checks: bool,
    loading: bool,
    unused_steps: i64,
    rewound_to: Option<Step>,
    #[serde(skip)]
    dealt: Vec<DealtBatch>,
    #[serde(skip)]
    stream_resizes: Vec<Vec<u64>>,
    sum: SumHandling,
    later_sums: Vec<crate::StoredSum>,
    failed_disks: FailedDisks,
    has_lacked_disk: bool,
    uses_backend: bool,
    #[serde(skip)]
    zones: Zones,
    earlier_zones: Option<Zones>,
    sums_retired: Step,
    sought_sum: Option<(Step, Generation)>,
    is_compared: bool,
    owed: Option<Owed>,
    next_generation: Generation,
    has_standbys: bool,
    is_awaited: bool,
    transfer: Option<Transfer>,
}

impl ShortCommit {
    /// `None` unless a host that has `former` gets exactly this record and this round from it.
    pub fn new(log_id: LogId, former: &Round, record: &StepRecord, round: &Round) -> Option<Self> {
        let next = Round {
            participants: GroupSet::default(),
            groups: GroupSet::default(),
            absences: Vec::new(),
            skips: Vec::new(),
            dealt: Vec::new(),
            stream_resizes: Vec::new(),
            zones: Zones::default(),
            ..round.clone()
        };
        let StepRecord { norm_squared, main_group, size, .. } = *record;
        let short = Self { log_id, next, norm_squared, main_group, size };
        let long = short.clone().expand(former, record.digests.clone())?;
        (long.0 == *record && long.1 == *round).then_some(short)
    }

    /// The committed step and the next round. `None` if `former` is not the round that has committed.
    pub fn expand(self, former: &Round, digests: Vec<Digest>) -> Option<(StepRecord, Round)> {
        let Round { restore, generation, step, .. } = *former;
        let Self { next, norm_squared, main_group, size, .. } = self;
        if (next.restore, next.generation, next.step) != (restore, generation, step.next()) {
            return None;
        }
        let Round { participants, groups, absences, skips, mut dealt, sum, zones, .. } =
            former.clone();
        dealt.iter_mut().for_each(|it| it.position = it.position.wrapping_add(it.groups.into()));
        let record = StepRecord {
            restore,
            step,
            generation,
            participants: participants.clone(),
            groups: groups.clone(),
            digests,
            norm_squared,
            is_loaded: sum.is_load(),
            main_group,
            size,
        };
        let next = Round { stream_resizes: former.stream_resizes.clone(), ..next };
        Some((record, Round { participants, groups, absences, skips, dealt, zones, ..next }))
    }
}
