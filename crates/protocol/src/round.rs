//! The step in flight and the committed steps before it, as hosts are told them.

use serde::{Deserialize, Serialize};

use crate::{
    DEPUTIES, Digest, FailedDisks, Generation, GroupId, GroupSet, Owed, RestoreId, Step, StoredSum,
    SumHandling, Transfer, Zones,
};

/// One attempt at one step.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Round {
    /// The restore that the run's state descends from.
    pub restore: RestoreId,
    /// The generation that gradients and votes of this round must carry.
    pub generation: Generation,
    /// The generation whose communicators the lanes use. It is an earlier one after a sampled check or the
    /// check of a replay's last step, which neither interrupt an exchange nor change the participants.
    pub connected_in: Generation,
    /// The step to compute. The run's state is at the step before it.
    pub step: Step,
    /// The groups that do the work. Empty while the run is paused.
    pub participants: GroupSet,
    /// The groups that each have a [`Part`] in the sum. In a replay, or if the global batch does not
    /// shrink, some may be absent.
    pub groups: GroupSet,
    /// Who computes the parts of those that do not, in the order in which they were given out.
    pub stand_ins: Vec<StandIn>,
    /// The batches of the step whose groups have no part. Each part has [a piece](Self::pieces) of them.
    pub shared_out: Vec<Part>,
    /// For each of `groups`, how many earlier steps it missed. Batch numbers follow from these,
    /// which are smaller on the wire.
    pub absences: Vec<u64>,
    /// For each of `groups`, how many of its batches have been skipped or made up.
    pub skips: Vec<u64>,
    /// The parts that have a batch which a group has missed earlier. Each goes by one of `groups`,
    /// which the run need not have, and [`Part::dealt`] says which batch it is.
    pub made_up: Vec<Part>,
    /// Rises whenever all passes of this step must be done again, as after a skip.
    pub retry: u32,
    /// The batches that are checked, each with the group that computes it again.
    pub checks: Vec<(Part, GroupId)>,
    /// If set, a group that checks a part of its own computes some other batch in that one's place.
    /// The number differs between a step's tries, so that they can choose different ones.
    pub control: Option<u32>,
    /// If so, nobody exchanges gradients or votes in it. Trials are checks beside an ordinary round.
    pub is_only_for_checks: bool,
    /// Set until the first step after a start or a restore. Hosts then get their state from the
    /// seed (step 0) or from a checkpoint, and not from peers.
    pub loading: bool,
    /// How many of the step numbers before this one have left no update in the state, because of
    /// rewinds, less the updates of a run that this one continues. So a step's number less this is
    /// that of its update. It changes only with `restore`.
    pub unused_steps: i64,
    /// Set if the step before this one is a rewind that the run has just arrived at. The state is
    /// then that of the step named here.
    pub rewound_to: Option<Step>,
    /// For each of `groups`, which batch of the data it uses. Empty unless the run has been resized.
    pub dealt: Vec<DealtBatch>,
    /// If the run reads a stream: for each resize before this step, how many batches each group had used
    /// since the one before. The place of every shard follows from that.
    pub stream_resizes: Vec<Vec<u64>>,
    /// Whether the sum is computed or loaded, and whether it is stored.
    pub sum: SumHandling,
    /// If it is loaded, the stored sums of the steps that follow. Hosts fetch those ahead, and the commit
    /// may replay as many of them as every host has.
    pub later_sums: Vec<StoredSum>,
    /// The disks that the stripes of the sum avoid. They change only with `generation`.
    pub failed_disks: FailedDisks,
    /// Whether the run has had to wait for a disk, so that sums may use some of the checkpoints' room.
    pub has_lacked_disk: bool,
    /// Whether the backend's all-reduce may add the gradients, in an order of its own.
    pub uses_backend: bool,
    /// The zones in which the participants add up their gradients first. They change only with
    /// `connected_in`.
    pub zones: Zones,
    /// In a replay, the zones that the step had if those were others. They set the order of addition.
    pub earlier_zones: Option<Zones>,
    /// Hosts may delete the stored sums of the steps up to this one.
    pub sums_retired: Step,
    /// In a replay, the round of the last committed step, if the log lists no sum of it. Hosts check,
    /// sync and report what they have of that sum.
    pub sought_sum: Option<(Step, Generation)>,
    /// Whether this replays a step, with the script that the last one committed with. Passes whose
    /// gradients are not the logged ones then halt the run.
    pub is_compared: bool,
    /// Set while what follows the step before is owed. It may be settled during the round.
    pub owed: Option<Owed>,
    /// The number that the next generation will have, for which trainers may connect in advance.
    /// It rises when a transfer is given up, because that may have aborted the communicator.
    pub next_generation: Generation,
    /// Whether some host may follow the run without taking part, and so fetch the sum: a group is
    /// absent, or a replacement is preparing.
    pub has_standbys: bool,
    /// Whether a hold or a stop waits for this step.
    pub is_awaited: bool,
    /// Unlike the other fields, the last four may change during the round.
    pub transfer: Option<Transfer>,
}

/// One group's contribution to a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// The group whose batch this is.
    pub group: GroupId,
    /// The number of earlier steps that list the group, plus its batches that were skipped. The log
    /// alone thus decides the data.
    pub batch: u64,
    /// Set if the run has been resized, or the batch is [made up](Round::made_up). Data that has an
    /// order must then be chosen by this, or else by [`Round::stream_resizes`].
    pub dealt: Option<DealtBatch>,
    /// Tells apart the parts that have the same batch, but other [pieces](Round::pieces). 0 without any.
    #[serde(default)]
    pub pieces: u64,
}

impl Part {
    /// [`Self::pieces`] in a step that shares out these groups' batches.
    pub fn name_pieces(shared_out: impl Iterator<Item = GroupId>) -> u64 {
        const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
        shared_out.fold(0, |name, it| (name ^ (u64::from(it.0) + 1)).wrapping_mul(ODD))
    }
}

/// A group that computes another's part of the sum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandIn {
    /// The group whose part it is.
    pub of: GroupId,
    /// The group that computes it.
    pub by: GroupId,
}

/// Some micro-batches of a batch that is shared out. Only trainers know how many a batch has. Of `n`,
/// these are the ones from `n * from / of` up to `n * to / of`, both rounded down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Piece {
    /// The batch.
    pub part: Part,
    /// Where the piece begins.
    pub from: u32,
    /// Where it ends.
    pub to: u32,
    /// The length of the whole batch, in the same units.
    pub of: u32,
}

/// Which batch of the data a group uses, in a run that has been resized.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DealtBatch {
    /// Counts the batches of all groups. Before any resize, batch `b` of group `g` is at position
    /// `b * groups + g`.
    pub position: u64,
    /// The number of groups in this step. The group's next batch is usually that much further on.
    /// It is 0 for a made-up batch of a run that has not been resized.
    pub groups: u32,
}

impl Round {
    /// Every part of the sum in ascending order, each with the group that computes it.
    ///
    /// A round that loads a stored sum has no parts.
    pub fn parts(&self) -> impl Iterator<Item = (Part, GroupId)> + '_ {
        let pieces = Part::name_pieces(self.shared_out.iter().map(|it| it.group));
        let computed = self.groups.iter().zip(&self.absences).filter(|_| !self.sum.is_load());
        computed.enumerate().filter_map(move |(nth, (group, absences))| {
            let next = Part {
                group,
                batch: self.step.previous().0.saturating_sub(*absences) + self.skips.get(nth)?,
                dealt: self.dealt.get(nth).copied(),
                pieces,
            };
            let part = self.made_up.iter().copied().find(|it| it.group == group).unwrap_or(next);
            let stand_in = self.stand_ins.iter().find(|it| it.of == group);
            let worker = stand_in.map_or(group, |it| it.by);
            self.participants.contains(worker).then_some((part, worker))
        })
    }

    /// What this group's part has beside its own batch. The batches that are shared out are laid end to
    /// end, and cut into one equal length for each part.
    pub fn pieces(&self, group: GroupId) -> Vec<Piece> {
        let (batches, of) = (self.shared_out.len() as u32, self.groups.len() as u32);
        let place = || self.groups.iter().take_while(|&it| it < group).count() as u32;
        let piece = |(nth, &part): (u32, _)| {
            let edge = |place: u32| (place * batches).saturating_sub(nth * of).min(of);
            Piece { part, from: edge(place()), to: edge(place() + 1), of }
        };
        (0..).zip(&self.shared_out).map(piece).filter(|it| it.from < it.to).collect()
    }
}

/// A step that the log has committed, or has replayed after a restore.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StepRecord {
    /// The restore that the run's state descends from.
    pub restore: RestoreId,
    /// The step's number.
    pub step: Step,
    /// The generation in which the step committed. A host may apply only a sum from this
    /// generation.
    pub generation: Generation,
    /// The groups that voted. They hold the sum.
    pub participants: GroupSet,
    /// The groups whose batches are in the sum.
    pub groups: GroupSet,
    /// For each rank, the digest of the state *before* this step. A notice may carry only some.
    pub digests: Vec<Digest>,
    /// The squared norm of the reduced gradient, added up over the ranks. Clipping needs it.
    pub norm_squared: f64,
    /// Whether a replay loaded the stored sum, so that no participant computed anything for it.
    pub is_loaded: bool,
    /// The participant whose script logs, evaluates and saves this step.
    #[serde(default)]
    pub main_group: Option<GroupId>,
    /// How much data it has trained on.
    #[serde(default)]
    pub size: StepSize,
}

impl StepRecord {
    /// The [deputies](crate::Owed) for this step: the lowest other participants. If there are too few,
    /// absent groups stand in, because one that has kept up may be the next to train.
    pub fn deputies(&self) -> impl Iterator<Item = GroupId> + '_ {
        let absent = (0..=DEPUTIES).map(GroupId).filter(|&it| !self.participants.contains(it));
        let is_other = |&it: &GroupId| self.main_group.is_some_and(|main| main != it);
        self.participants.iter().chain(absent).filter(is_other).take(DEPUTIES as usize)
    }
}

/// How much data a step has trained on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepSize {
    /// How many groups' batches, those that were shared out included.
    pub batches: u32,
    /// The samples in them, or 0 if the trainers do not count those.
    pub samples: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_have_each_micro_batch_once_and_differ_by_one_at_most() {
        let shapes = (1..9).flat_map(|present| (0..9).map(move |absent| (present, absent)));
        for ((present, absent), count) in shapes.flat_map(|it| [1, 2, 5, 16].map(|n| (it, n))) {
            let part = |it| Part { group: GroupId(present + it), batch: 0, dealt: None, pieces: 0 };
            let groups = (0..present).map(GroupId).collect();
            let shared_out = (0..absent).map(part).collect();
            let round = Round { groups, shared_out, ..Round::default() };
            let mut all = Vec::new();
            for group in round.groups.iter() {
                let before = all.len();
                for Piece { part, from, to, of } in round.pieces(group) {
                    let first = (part.group.0 - present) * count;
                    all.extend(first + count * from / of..first + count * to / of);
                }
                let even = absent * count / present..=(absent * count).div_ceil(present);
                assert!(even.contains(&((all.len() - before) as u32)));
            }
            assert_eq!(all, Vec::from_iter(0..absent * count));
        }
    }
}
