//! The control plane: what hosts and coordinators say to each other.
//!
//! A host keeps a connection to every coordinator and follows the one that leads in the highest
//! term. In a large run it connects to its group's relay instead, which carries the same
//! [`Up`] and [`Down`] messages for the whole group.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Activity, BuiltModel, CheckpointCommand, Digest, Generation, GroupId, Incarnation, Inventory,
    LogId, Model, Peer, Rank, Refusal, RestoreId, Round, RunId, RunSpec, Slot, Step, StepRecord,
};

/// Sent towards a coordinator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Up {
    /// The first message on a connection to a coordinator.
    LastSeen(LastSeen),
    /// The sender has heard from no leader for a while.
    Leaderless,
    /// Requests to the leader, of one host or of a relay's group.
    Requests(Vec<(Incarnation, Request)>),
    /// A relay's connection to this host has closed.
    Gone(Incarnation),
}

/// Sent towards a host.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Down {
    /// A leader has taken office, and wants a [`Hello`] from everyone behind this connection.
    NewLeader {
        term: u64,
        coordinators: Vec<String>,
    },
    /// Proof of life, with the longest silence that is normal in this cluster at present.
    Heartbeat {
        heartbeat_timeout: Duration,
    },
    To(Incarnation, Notice),
    All(Notice),
}

/// What a host knows of the log. A log that lacks this entry is not led from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastSeen {
    pub name: String,
    pub run: Option<RunId>,
    /// The latest log entry that the host has acted on.
    pub log_id: LogId,
}

/// From a host to the leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    Hello(Box<Hello>),
    /// Also the heartbeat.
    Report(Box<Report>),
    Vote(Vote),
    Inventory(Box<Inventory>),
}

/// Opens a session: at the start, with each new leader, and on each new route.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    pub identity: Identity,
    pub last_seen: LastSeen,
    /// Left out once this incarnation has been welcomed, as it can be large.
    pub model: Option<Model>,
    /// Counts the host's sessions, so that a late `Hello` cannot displace a newer one.
    pub session: u64,
    /// Whether this comes through a relay.
    pub relayed: bool,
    /// The last step that the host has heard of.
    pub heard: (RestoreId, Step),
    /// The version of the [`Lane`] that the host has, or 0.
    pub lane_version: u64,
    pub report: Report,
}

/// What a host is told about itself when it is started.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub name: String,
    pub domain: String,
    /// The name of the run that the host is meant for, if it was given one.
    pub run_name: Option<String>,
    pub peer: Peer,
    pub placement_hint: PlacementHint,
    /// The run stops cleanly after this step.
    pub last_step: Option<Step>,
}

/// Where a host would like to start. After the first step, any host takes any slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum PlacementHint {
    #[default]
    Any,
    Slot(Slot),
    Spare,
}

/// A host's whole condition. Each report replaces the last, so none needs to be acknowledged.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The restore that `holding` and `computed` belong to.
    pub restore: RestoreId,
    pub holding: Option<Holding>,
    /// The [`Assignment::group_version`] that the host is ready to compute with.
    pub ready_for: Option<u64>,
    /// The step for which the host has its gradient.
    pub computed: Option<Step>,
    /// What the host is doing, for the failure detector.
    pub activity: Activity,
    /// How much of its slice a host without `holding` has gathered, in thousandths.
    pub received_permille: u16,
    /// The recovery source of the latest piece of a resync.
    pub recovery_source: Option<Incarnation>,
    /// The peers that have not answered its pings, and for how long. A host pings only while it
    /// has been waiting for others for longer than usual.
    pub unanswered: Vec<(Incarnation, Duration)>,
    /// The host has not heard the leader for a while. If this arrives, its path works one way.
    pub deaf: bool,
    pub trouble: Option<Trouble>,
    /// The host was told to save this step, and could not take the snapshot.
    pub unsaved: Option<Step>,
    /// The host was asked to stop, and waits to be relieved.
    pub leaving: bool,
    /// Only from a host that joined before building its model, once it has built it.
    pub built: Option<BuiltModel>,
}

/// A whole, verified slice of the state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    pub rank: Rank,
    pub step: Step,
    pub digest: Digest,
    /// The step that the host can get to without help, by the sums that it holds.
    pub reach: Step,
}

/// Why a host cannot go on. The leader's answer changes the generation or the group's version, so one
/// trouble is never counted twice.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trouble {
    pub generation: Generation,
    pub group_version: u64,
    pub kind: TroubleKind,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TroubleKind {
    /// Its state changed without a step. It has dropped the state.
    Corrupt,
    /// Its gradient holds a NaN or an infinity.
    NonFinite,
    /// Finite gradients added up to an infinity.
    Overflow,
    /// The trainer gave up, as when a collective inside its group broke.
    Failed,
    /// These peers do not answer. None is named if a trainer has given up its own exchange for no
    /// reason that the host can find.
    Unreachable { peers: Vec<Incarnation> },
}

/// The host holds the whole sum of this round, and will apply it if the step commits.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Vote {
    pub generation: Generation,
    pub step: Step,
    /// The state that the host computed from.
    pub digest: Digest,
    pub norm_squared: f64,
    /// For display only.
    pub loss: Option<f32>,
    /// From hearing of the step until having the gradient.
    pub took: Duration,
    /// The part of `took` that says nothing about the machine's speed: the time in the phases
    /// `Snapshot`, `UserCode` and `LoadBatch`.
    pub excused: Duration,
    /// The part of `took` for which the trainer was blocked in collectives.
    pub blocked: Duration,
    /// From a reducer: the group whose parts came last, and how long after all the others.
    pub waited: Option<(GroupId, Duration)>,
    /// The training script asked, during this step or an earlier one, that training end. If the
    /// request still stands, the leader finishes the run instead of committing this step.
    pub stop_asked_in: Option<Step>,
}

/// From the leader to a host. Notices arrive in order and say only what the log holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Notice {
    /// Answers a [`Hello`]. The host's slot and the steps that it missed follow.
    Welcome {
        session: u64,
        run: RunId,
        spec: Box<RunSpec>,
        log_id: LogId,
    },
    Refused(Refusal),
    /// `None` makes the host a spare.
    Assignment(Option<Assignment>),
    Lane(Lane),
    /// No assigned host has this lane's state, but these do.
    UnassignedSources(Vec<Peer>),
    /// Whom to reach the leader through. `None`: directly.
    Relay(Option<Peer>),
    /// The steps settled since the last such notice, and the round now in flight. They travel
    /// together, so that an abort cannot overtake the commit before it.
    Advance {
        log_id: LogId,
        records: Vec<StepRecord>,
        round: Round,
    },
    /// All of the group of this version hold the state, so none will keep the others waiting
    /// if they warm up together now.
    Rendezvous {
        group_version: u64,
    },
    /// The leader does not hear the host.
    Unheard,
    /// The host's state at this step lost the digest vote.
    Discard {
        step: Step,
        digest: Digest,
    },
    CheckpointCommand(CheckpointCommand),
    End(Ending),
}

/// A host's place in the run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    pub slot: Slot,
    /// The first generation in which the host may work in this slot. `None` for an *replacement*,
    /// which keeps up with the run until it relieves the slot's holder.
    pub since: Option<Generation>,
    /// The hosts of the group by rank, or nothing while one is missing.
    pub members: Vec<Peer>,
    /// Changes whenever the group does.
    pub group_version: u64,
}

/// The hosts of one rank, by group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lane {
    pub rank: Rank,
    pub version: u64,
    pub peers: Vec<Option<Peer>>,
}

/// Why a host has no more work.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// The run stopped cleanly after this step.
    Stopped(Step),
    /// The host was drained, and the run goes on without it.
    Drained,
    /// The run cannot go on, or cannot go on with this host.
    Failed(Refusal),
    /// The run stopped cleanly after this step, because its script declared training finished.
    Finished(Step),
}

/// What an operator can ask of the leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Pause after this step, or after the one in flight.
    Hold { after: Option<Step> },
    /// Finish the step in flight, save, and send the hosts home.
    Stop,
    /// Undo a hold, a stop or a halt.
    Resume,
    /// Save a checkpoint now.
    Save,
    /// The store has lost its checkpoints for good: stop waiting for them.
    ForgetStore,
    /// Hand this host's slot to a spare, then let it go.
    Drain { host: String },
}
