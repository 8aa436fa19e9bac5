//! Stored sums: the reduced gradient of each committed step, kept on the hosts' disks.
//!
//! A replay applies these sums instead of computing them again, so it needs no deterministic
//! kernels. Each lane cuts its sum into blocks. A *stripe* is every k-th block, and two hosts of the
//! lane write it to a file each, as does one host outside it. The halves of a large stripe are two stripes
//! that have the same two hosts.
//! `docs/CHECKPOINTS.md` describes the whole mechanism.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Chunk, Generation, GroupSet, Peer, Rank, RestoreId, Slot, Step};

/// Where the sum of a round comes from, and whether it is stored.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SumHandling {
    /// The participants compute the sum, and do not store it.
    #[default]
    Compute,
    /// The participants compute the sum, and store it before the step commits.
    Store,
    /// The participants read the sum that was stored when the step first ran.
    Load(StoredSum),
    /// The participants compute the sum, and store it before the next step commits.
    StoreBehind,
    /// The participants compute the sum. The step commits once one copy is stored, and the others trail.
    StoreFirstCopy,
}

impl SumHandling {
    /// Whether the round replays a stored sum, so that nobody computes a gradient.
    pub fn is_load(&self) -> bool {
        matches!(self, Self::Load(_))
    }

    /// Whether the round's sum goes to the disks.
    pub fn is_stored(&self) -> bool {
        matches!(self, Self::Store | Self::StoreBehind | Self::StoreFirstCopy)
    }
}

/// The slots whose disks have failed to store their stripes, so that no stripe depends on them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailedDisks(BTreeMap<Rank, GroupSet>);

impl FailedDisks {
    /// Whether no disk has failed.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether this slot's disk has failed.
    pub fn contains(&self, slot: Slot) -> bool {
        self.0.get(&slot.rank).is_some_and(|it| it.contains(slot.group))
    }

    /// Whether any disk of this lane has failed.
    pub fn has_rank(&self, rank: Rank) -> bool {
        self.0.contains_key(&rank)
    }

    /// The lanes that have a failed disk.
    pub fn ranks(&self) -> impl Iterator<Item = Rank> {
        self.0.keys().copied()
    }

    /// Whether the disks of all these groups in a lane have failed, which leaves its sum to keepers.
    pub fn covers(&self, rank: Rank, groups: &GroupSet) -> bool {
        self.0.get(&rank).is_some_and(|failed| groups.iter().all(|it| failed.contains(it)))
    }

    /// The slots, by rank.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.0.iter().flat_map(|(&rank, it)| it.iter().map(move |group| Slot { group, rank }))
    }
}

impl FromIterator<Slot> for FailedDisks {
    fn from_iter<I: IntoIterator<Item = Slot>>(slots: I) -> Self {
        let mut lanes = BTreeMap::<_, GroupSet>::new();
        slots.into_iter().for_each(|it| lanes.entry(it.rank).or_default().insert(it.group));
        Self(lanes)
    }
}

/// What the log records about the stored sum of one step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredSum {
    /// The generation in which the step committed. Files of other generations hold aborted rounds.
    pub generation: Generation,
    /// How many groups took part in that round. The size of the blocks follows from it.
    pub participants: u32,
    /// One entry for each rank.
    pub lanes: Vec<StoredLane>,
}

/// What the log records about one lane's part of a stored sum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredLane {
    /// The number of stripes.
    pub stripes: u32,
    /// The wrapping sum of the checksums of all blocks.
    pub checksum: u32,
}

impl StoredSum {
    /// The files that together hold the sum of this step for one lane.
    pub fn files(&self, step: Step, rank: Rank) -> impl Iterator<Item = SumFile> + use<> {
        let (generation, of) =
            (self.generation, self.lanes.get(rank.index()).map_or(0, |lane| lane.stripes));
        (0..of).map(move |index| SumFile { step, generation, rank, stripe: Chunk { index, of } })
    }
}

/// Names a file on a host's disk that holds one stripe of one round's sum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SumFile {
    /// The step of the round.
    pub step: Step,
    /// The generation of the round.
    pub generation: Generation,
    /// The rank of the lane.
    pub rank: Rank,
    /// The file holds the blocks whose number, divided by `of`, leaves the remainder `index`.
    pub stripe: Chunk,
}

/// Files of consecutive steps that differ in nothing else. A disk has about one span for each
/// generation, so a list of spans stays short.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SumSpan {
    /// The file of the first step.
    pub first: SumFile,
    /// The last step.
    pub last: Step,
}

impl SumSpan {
    /// The span's file for this step, if it has one.
    pub fn file(&self, step: Step) -> Option<SumFile> {
        (self.first.step..=self.last).contains(&step).then_some(SumFile { step, ..self.first })
    }
}

/// Files that one host has on its disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SumSource {
    /// The host.
    pub holder: Peer,
    /// Its files.
    pub spans: Vec<SumSpan>,
}

/// What a host tells the leader about stored sums.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SumReport {
    /// The host has written and synced a whole stripe.
    Written {
        /// The stripe's file.
        file: SumFile,
        /// The wrapping sum of the checksums of its blocks.
        checksum: u32,
    },
    /// The host's disk is still writing this file, which is overdue. This reaches the leader before
    /// the vote or the inventory that follows it.
    Writing(SumFile),
    /// The host is about to vote, and its disk has yet to sync this copy of an earlier step, which it keeps
    /// for another lane.
    Keeping(SumFile),
    /// The host could not store its stripe of this step, for this reason.
    NotWritten(Step, #[serde(deserialize_with = "crate::received_text")] String),
    /// All files on the host's disk. It is sent in each session and after each restore.
    Inventory {
        /// The latest restore that the host has heard of.
        restore: RestoreId,
        /// The files.
        spans: Vec<SumSpan>,
    },
    /// The host has tried every holder of a sum without getting all of it. It keeps trying.
    Unreadable {
        /// The step of that sum.
        step: Step,
        /// Whether it has got further than at its last such report, so that holders are only slow.
        has_progressed: bool,
    },
    /// The latest step of which a file keeps failing its reads, if there is one. A replay still tries
    /// the host's files up to that step, but they do not count as copies.
    Failing(Option<Step>),
}
