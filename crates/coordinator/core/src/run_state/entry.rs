//! What the log holds, and what applying it brings about.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use spareline_protocol::{
    Digest, Ending, Generation, GroupId, GroupSet, HostId, Identity, Model, RestoreId, RunId,
    RunSpec, Slot, Step,
};

use super::{CatalogChange, CatalogEntry, Fault};
use crate::placement::Move;

/// One entry of the replicated log. The run state ignores an entry that no longer fits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Entry {
    Begin {
        run: RunId,
        spec: RunSpec,
    },
    /// New host processes. One that takes over a known name keeps that name's slot.
    Join {
        hosts: Vec<Identity>,
        model: Option<Model>,
    },
    /// Changes the membership in the middle of a step.
    Reconfigure {
        generation: Generation,
        membership: Membership,
    },
    /// Settles a step, and names the membership of the next.
    Commit {
        vote_result: VoteResult,
        membership: Membership,
    },
    /// Logs the digests of the current state when no next step will.
    LogDigests {
        step: Step,
        digests: Vec<Digest>,
    },
    Restore {
        step: Step,
    },
    /// The checkpoint can no longer be read, but each lane has loaded it. The rest must resync.
    Loaded,
    Catalog(CatalogEntry),
    /// An operator has declared that the store has lost every checkpoint that the log lists in it.
    ForgetStore,
    Drain(HostId),
    /// The run stops cleanly after this step. Hosts that know it when they join say it in `Join`.
    LastStep(Step),
    Hold {
        after: Step,
        then_stop: bool,
    },
    End(Ending),
    Resume,
    /// Takes over those keys of this spec that may change during a run.
    Amend(RunSpec),
    /// A host's script has declared training finished. The run saves this step and ends.
    Finish(Step),
}

/// The outcome of a round in which every host voted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VoteResult {
    pub generation: Generation,
    pub step: Step,
    /// For each rank, of the state before the step.
    pub digests: Vec<Digest>,
    pub norm_squared: f64,
    pub loss: Option<f32>,
    /// How long steps take at present, for the next leader's benefit.
    pub step_time: Duration,
}

/// Who works next, and who sits where.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Membership {
    pub participants: GroupSet,
    /// Start a new generation even if nothing else calls for one.
    pub redo: bool,
    pub faults: Vec<Fault>,
    /// The groups that leave because of an outage, for which no host is blamed.
    pub cut_off: GroupSet,
    pub moves: Vec<Move>,
    /// `None` sends a slot's replacement back to the spares.
    pub replacements: Vec<(Slot, Option<HostId>)>,
    /// Drained hosts that may now leave.
    pub dismissed: Vec<HostId>,
}

/// Something that an entry brought about, for histories and for operators.
#[derive(Clone, Debug)]
pub enum Change {
    Began,
    Joined(HostId),
    /// `None`: the host has become a spare.
    Assigned {
        host: HostId,
        slot: Option<Slot>,
    },
    Replacement {
        host: HostId,
        slot: Slot,
    },
    Dismissed(HostId),
    /// A host was blamed. Its group, if it was among the participants, has been fenced.
    Fault {
        fault: Fault,
        slot: Option<Slot>,
        fenced: Option<GroupId>,
    },
    /// So many groups fell silent at once that the run pauses, and no host is blamed.
    Outage {
        groups: GroupSet,
    },
    /// A new generation. An empty participant set pauses the run.
    Participants {
        generation: Generation,
        participants: GroupSet,
        left: GroupSet,
        entered: GroupSet,
    },
    /// A step number was committed, for the first and only time.
    Committed {
        step: Step,
        groups: GroupSet,
        loss: Option<f32>,
    },
    Replayed {
        step: Step,
    },
    /// A replay gave another state at this step than the log has, and the run accepts that.
    Diverged {
        step: Step,
    },
    Restore {
        id: RestoreId,
        step: Step,
    },
    Catalog(CatalogChange),
    Ended(Ending),
    Resumed,
}
