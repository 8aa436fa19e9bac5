//! The events that the world schedules.

use spareline_coordinator_core::machine;
use spareline_host_core::{Event, SnapshotId};
use spareline_protocol::{Chunk, JobId, Shard, ShardId, Source, SumDiskTask, SumFile};

use crate::{
    state::{
        connection::{ConnectionId, Side},
        node::Node,
    },
    time::Time,
};

pub enum SimEvent {
    Local {
        node: Node,
        life: u64,
        local: Local,
    },
    Start(Node),
    /// The fault with this number ends.
    Undo(u64),
}

/// An event within one process. It is held back while that process is paused.
pub enum Local {
    Alarm(Time),
    Connect(ConnectionId),
    Receive(Side),
    /// The system gives up on a connection whose other end does not answer.
    TimeOut(Side),
    Coordinator(Box<machine::Event>),
    Synced,
    /// A coordinator's runtime looks at the store, for proof that its log is behind.
    ReadStore,
    /// A host's link has finished a flow's turn.
    Transmitted,
    Host(BackgroundWork),
    Exit,
}

impl Local {
    pub fn is_of_sum_thread(&self) -> bool {
        match self {
            Self::Host(BackgroundWork::SumTask(_) | BackgroundWork::SumSynced(_)) => true,
            Self::Host(BackgroundWork::Event(event)) => matches!(**event, Event::SumDisk(_)),
            _ => false,
        }
    }
}

/// Work on one of a host's other threads that has come due.
pub enum BackgroundWork {
    /// The task with this number.
    Task(u64),
    /// The script's work after a step.
    FollowUp,
    /// The same in its hook.
    Hook,
    Snapshot(SnapshotId, Chunk),
    Save(SnapshotId, ShardId),
    ShardStore(Box<ShardStoreWork>),
    Event(Box<Event>),
    SumTask(Box<SumDiskTask>),
    SumSynced(SumFile),
}

pub enum ShardStoreWork {
    Store(Shard),
    Fetch(Source),
    Job(JobId),
    Scrub,
    SendInventory,
}
