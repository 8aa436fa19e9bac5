//! Everything that goes into a [`Host`](super::Host), and everything that comes out.

use std::time::Duration;

use bytes::Bytes;
use spareline_protocol::{
    Chore, Digest, Down, Ending, Identity, Incarnation, Inventory, Mark, Model, Peer, PeerMessage,
    RunId, RunSpec, ShardId, Share, Slot, Source, Step, Up,
};

use super::task::{Done, Snapshot, Task, TaskProgress};

#[derive(Clone, Debug)]
pub struct Config {
    pub identity: Identity,
    pub model: Model,
    /// The run and the mark that the host's folder remembers.
    pub remembered: Option<(RunId, Mark)>,
}

/// A connection towards the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Route {
    /// By its place in the list of coordinators.
    Coordinator(usize),
    Captain(Peer),
}

/// A connection from a member of this captain's crew. The runtime numbers them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MemberId(pub u64);

/// Pairs an [`Effect::Snapshot`] or an [`Effect::Save`] with its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SnapshotId(pub u64);

#[derive(Debug)]
pub enum Event {
    /// The time that [`Host::wake_at`](super::Host::wake_at) named has come.
    Wake,
    RouteOpened(Route),
    RouteClosed(Route),
    Down(Route, Down),
    FromMember(MemberId, Up),
    MemberClosed(MemberId),
    FromPeer {
        peer: Peer,
        message: PeerMessage,
        payload: Bytes,
    },
    /// A connection to this peer broke or could not be made. Frames to it may have been lost.
    PeerLost(Incarnation),
    /// How the trainer is getting on. The runtime samples this before heartbeats and before `Done`.
    Progress(TaskProgress),
    /// The trainer has answered its task.
    Done(Done),
    /// `None` if the trainer could not take it.
    Snapshot(SnapshotId, Option<Snapshot>),
    /// The state has been copied for this [`Effect::Save`], or (`false`) the trainer could not.
    Saved(SnapshotId, bool),
    /// The verified bytes of a shard, or `None` if no holder gave them.
    Fetched(ShardId, Option<Bytes>),
    Inventory(Inventory),
    /// The process was asked to stop.
    Leave,
}

/// To be carried out in order: a record must be written before the message that depends on it.
#[derive(Debug)]
pub enum Effect {
    /// From now on keep exactly these routes open, dialling again when one closes.
    Dial {
        coordinators: bool,
        captain: Option<Peer>,
    },
    /// The leader's list of coordinator addresses, which may be newer than the host's own.
    Coordinators(Vec<String>),
    Up(Route, Up),
    /// The same message to each of these members.
    ToMembers(Vec<MemberId>, Down),
    CloseMember(MemberId),
    /// Frames for these peers will follow, so their connections may as well be opened now.
    Connect(Vec<Peer>),
    ToPeer {
        peer: Peer,
        message: PeerMessage,
        payload: Bytes,
    },
    /// The round was aborted: `Part` and `Summed` frames that still wait need not be sent.
    Abandon,
    /// While this is true, bulk traffic waits.
    Exchanging(bool),
    Task(Task),
    /// The running task's result is no longer wanted. It must still be answered.
    Cancel,
    /// Copy a share of the state on another thread.
    Snapshot(SnapshotId, Share),
    /// Copy a share likewise, but straight to the keeper, which makes it durable.
    Save(SnapshotId, ShardId, Leeway),
    /// Have the keeper get this shard, from its own disk or from a holder.
    Fetch(Source),
    Chore(Chore),
    /// The host belongs to this run. Comes before any other use of the folder.
    Joined(RunId, Box<RunSpec>),
    /// Keep this mark on disk. One host of each group also syncs it, in the background.
    Remember {
        mark: Mark,
        sync: bool,
    },
    Record(Mark, Record),
    End(Ending),
}

impl Effect {
    /// A frame to a peer that has no payload.
    pub(super) fn message(peer: Peer, message: PeerMessage) -> Self {
        Self::ToPeer { peer, message, payload: Bytes::new() }
    }
}

/// The memory and the time that a save may use without slowing training down.
#[derive(Clone, Copy, Debug)]
pub struct Leeway {
    /// This much of the snapshot may wait in memory for the disk.
    pub room_bytes: usize,
    /// For this long the snapshot waits when that memory is full. After that it takes more.
    pub time: Duration,
}

/// A line of the host's history.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Record {
    Applied {
        step: Step,
        slot: Slot,
        digest: Digest,
        contributed: bool,
    },
    Resynced {
        step: Step,
        slot: Slot,
        digest: Digest,
        bytes: u64,
    },
    Restored {
        step: Step,
        slot: Slot,
        digest: Digest,
    },
    /// The state was dropped, and must be fetched again.
    Discarded {
        step: Step,
        why: &'static str,
    },
    Rejected {
        from: Incarnation,
        step: Step,
        why: &'static str,
    },
}
