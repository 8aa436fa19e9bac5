//! The events that go into a host's state machine, and the effects that come out of it.

use bytes::Bytes;
use spareline_protocol::{
    Chunk, Digest, Down, Ending, EvaluationAnswer, EvaluationId, EvaluationRequest, Generation,
    Incarnation, Inventory, LogId, Peer, PeerMessage, Rank, RunId, RunSpec, SaveBudget, Settings,
    ShardId, Slot, Source, Step, StorageTask, SumDiskEvent, SumDiskTask, SumFile, Up,
};

use super::task::{Done, Roster, Task, TaskProgress};

/// A connection towards the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Route {
    /// A direct connection, by the coordinator's index in the host's list.
    Coordinator(usize),
    /// A connection through the host that relays for this one.
    Relay(Peer),
}

/// A connection from a host that this one relays for. The runtime numbers these connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MemberId(pub u64);

/// Pairs an [`Effect::Snapshot`] or an [`Effect::Save`] with its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SnapshotId(pub u64);

/// Something that has happened to a host.
#[derive(Debug)]
pub enum Event {
    /// The time that `Host::wake_at` returned has come.
    Wake,
    RouteOpened(Route),
    RouteClosed(Route),
    /// A message from a coordinator or from this host's relay.
    Down(Route, Down),
    /// A message from a host that this one relays for.
    FromMember(MemberId, Up),
    MemberClosed(MemberId),
    /// A frame from another host of the lane.
    FromPeer {
        peer: Peer,
        message: PeerMessage,
        payload: Bytes,
    },
    /// More bytes have come of a frame that is taking long. On a narrow link a whole frame can take
    /// longer than any timeout, and the answers to pings and requests wait behind it.
    PeerSending(Peer),
    /// A connection to this peer broke or could not be made. Frames to it may have been lost.
    PeerLost(Incarnation),
    /// How the trainer is getting on. The runtime samples this before heartbeats and before `Done`.
    Progress(TaskProgress),
    /// The trainer has answered its task.
    Done(Done),
    /// The next part of the copy that an [`Effect::Snapshot`] has asked for.
    Snapshot(SnapshotId, Chunk, Bytes),
    /// Ends a snapshot or a save, with `false` if the trainer could not copy the chunk.
    Saved(SnapshotId, bool),
    /// Answers [`Effect::Fetch`] with the shard's verified bytes, or `None` if no holder had them.
    Fetched(ShardId, Option<Bytes>),
    /// The shards on this host's disk have changed.
    Inventory(Inventory),
    /// The process was asked to stop.
    Leave,
    /// The process is about to start over, in order to fit the slot that it has been given.
    Restart,
    /// The same for this reason, and the host is to end the process.
    StartOver(String),
    /// The trainer has news about its process groups.
    Ties(crate::ties::TieNews),
    /// The trainer has these settings, and has built this rank. It must say so before its first task
    /// with the model state.
    Settings(Rank, Box<Settings>),
    /// The trainer has raised this error while it applied this step, and is about to exit.
    UpdateFailed(Step, String),
    /// Something for the leader to show to operators.
    Diagnosis(spareline_protocol::Diagnosis),
    /// The disk has news about the stored sums.
    SumDisk(SumDiskEvent),
    /// The trainer has reduced this block of a file's sum. Its exchange may yet change the block.
    EarlyBlock(SumFile, u32, Bytes),
    /// The same for a block that [`Effect::WantReducedBlocks`] has named.
    ReducedBlock((Generation, Step), u32, Bytes),
    /// The script asks, during this step, that training end. It waits for [`Effect::FinishNoted`].
    Finish(Step),
    /// The script waits for the sum of the last committed step to be stored. It repeats this, with a
    /// number of its own for the wait, until [`Effect::SumSettled`].
    AwaitSum(u64),
    /// The script asks the leader for its next part of a shared evaluation.
    Evaluation(EvaluationRequest),
    /// The trainer has a script, which may do work after a step. This comes before its first pass.
    HasScript {
        /// See [`spareline_protocol::FollowUp::takes_from_late_owner`].
        takes_from_late_owner: bool,
        /// Whether it has a hook that runs in each update. It then gets an [`Effect::Turn`] for each step.
        has_hook: bool,
    },
    /// The script has left its hook for this step.
    LeftHook {
        /// That step.
        step: Step,
        /// Whether it has run as the main group's.
        is_main: bool,
    },
    /// The script has been given this step again, but cannot make up for the work in its hook.
    LostHook(Step),
    /// The script has finished what follows a step in its main group.
    FollowedUp {
        /// That step.
        step: Step,
        /// Whether the leader is to hear of it before the next heartbeat.
        is_urgent: bool,
    },
}

impl Event {
    /// A frame that is arriving brings a [`Event::PeerSending`] this often.
    pub const SENDING_INTERVAL: std::time::Duration = std::time::Duration::from_millis(100);
}

/// Something that the runtime must do. Effects must be carried out in order, because a record has
/// to be written before a message that depends on it is sent.
#[derive(Debug)]
pub enum Effect {
    /// From now on keep exactly these routes open, dialling again when one closes.
    Dial {
        coordinators: bool,
        relay: Option<Peer>,
        /// Whether the host is in the run and has no relay, so that it will stay on the coordinators.
        is_direct: bool,
    },
    /// The leader's list of coordinator addresses, which may be newer than the host's own.
    Coordinators(Vec<String>),
    /// Send a message towards the leader.
    Up(Route, Up),
    /// Send the same message to each of these hosts, which this one relays for.
    ToMembers(Vec<MemberId>, Down),
    CloseMember(MemberId),
    /// Open connections to these peers now, because frames for them will follow.
    Connect(Vec<Peer>),
    ToPeer {
        peer: Peer,
        message: PeerMessage,
        payload: Bytes,
    },
    /// The round was aborted. Its frames that are still queued need not be sent.
    Abandon,
    /// While this is true, resync and checkpoint traffic must leave the link to the gradients.
    Exchanging(bool),
    /// Show the trainer this roster in place of the last, whether or not it is working on a task.
    Roster(Box<Roster>),
    /// Give the trainer this task. It is idle.
    Task(Task),
    /// Tell the trainer to give up its task. It must still answer the task.
    Cancel,
    /// Copy a chunk of the state into memory, on another thread.
    Snapshot(SnapshotId, Chunk),
    /// Copy a chunk of the state on another thread, and write it to disk as this shard.
    Save(SnapshotId, ShardId, SaveBudget),
    /// Read this shard from the host's own disk, or from one of its holders.
    Fetch(Source),
    /// Pass this order of the leader on to the host's shard store.
    StorageTask(StorageTask),
    /// The host has joined this run. This comes before any other effect that uses the data folder.
    Joined(RunId, Box<RunSpec>),
    /// Write this log ID to disk. One host of each group also syncs it, in the background.
    Remember {
        log_id: LogId,
        sync: bool,
    },
    /// Append a line to the host's history, with the latest log ID.
    Record(LogId, Record),
    /// The host has the state that the log has for the run's last step, so its script may use that
    /// as the result. This comes just before `End`, or not at all.
    FinalState {
        /// Whether this host's group is the one that is to save the result.
        is_main_group: bool,
        /// How many updates the state has had, if training has finished with it.
        finished_after: Option<u64>,
        /// Whether what follows the last step may be unfinished.
        is_owed: bool,
        /// Whether the run was stopped only because its job was ending.
        is_preempted: bool,
    },
    /// The host has no more work, and its process should exit.
    End(Ending),
    /// The trainer hangs. End the process without its help, so that the launcher starts a new one.
    Abort,
    /// End the process without the trainer's help, and ask the launcher for a new one, for this reason.
    StartOver(String),
    /// Write every thread's stack to the log, and answer with an [`Event::Diagnosis`] if there are any.
    ShowStacks,
    /// Work on the files of the stored sums. These tasks are carried out in order, on another thread.
    SumDisk(SumDiskTask),
    /// Pass on these blocks of this round's sum as soon as the trainer has reduced them.
    WantReducedBlocks((Generation, Step), Vec<(u32, std::ops::Range<usize>)>),
    /// No fault can lose this [`Event::Finish`] any more.
    FinishNoted(Step),
    /// For observers only. A lead's own vote shows in no message.
    Voted(Box<spareline_protocol::Vote>),
    /// Ends this [`Event::AwaitSum`].
    SumSettled(u64),
    /// Answers an [`Event::Evaluation`].
    Evaluation(EvaluationId, EvaluationAnswer),
    /// Replaces the last such effect, whatever its step. It comes before the task that applies the step.
    Turn(Step, Turn),
}

/// What the script's hook is to do about the work that only the main group does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    /// The host is a deputy, and its answer is still open.
    Wait,
    /// Do the work.
    Take,
    /// Leave it out, because an owner has finished it.
    Finished,
    /// Leave it out, although it may be unfinished.
    Pass,
}

impl Effect {
    /// A frame to a peer that has no payload.
    pub(super) fn message(peer: Peer, message: PeerMessage) -> Self {
        Self::ToPeer { peer, message, payload: Bytes::new() }
    }
}

/// A line of the host's history.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Record {
    /// A committed step was applied. It `contributed` if the sum has a gradient of its own.
    Applied { step: Step, slot: Slot, digest: Digest, contributed: bool },
    /// The state was copied from peers, or was taken along to another group.
    Resynced { step: Step, slot: Slot, digest: Digest, bytes: u64, is_transfer: bool },
    /// The state was seeded, or was loaded from a checkpoint.
    Restored { step: Step, slot: Slot, digest: Digest },
    /// The state was dropped, and must be fetched again.
    Discarded { step: Step, why: &'static str },
    /// A gradient from a fenced host was dropped.
    Rejected { from: Incarnation, step: Step, why: &'static str },
}
