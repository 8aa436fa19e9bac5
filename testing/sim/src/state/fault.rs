//! Everything that can go wrong.

use std::time::Duration;

use spareline_protocol::{GroupId, LogId, Step};

use crate::state::node::Node;

/// What a node finds when it is started again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    Kept,
    Empty,
    /// As it was at the last backup.
    Old,
    /// Its last writes are gone, and nothing on it shows that. Damage that a checksum finds makes
    /// a disk as good as [`Self::Empty`].
    Damaged,
}

/// What is wrong with a batch, on whichever host computes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    NotFinite,
    /// Its loader raises an exception on rank 0.
    Raises,
    /// It takes longer than any step waits. See [`World::lengthen`](crate::World::lengthen).
    TooLong,
    /// Its loss is far above the others'.
    LossSpike,
    /// Its gradient is reported as far larger than the others'.
    Outlier,
    /// The same, and so is every later batch's, as when the weights are the cause.
    FirstOfOutliers,
    /// Its gradient is reported as zero by its own group, and no other group can read it.
    VanishesUnchecked,
    /// Its gradient is ordinary, but the trainers' own exchange of its step overflows.
    Overflows,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The node is started again when the fault ends.
    Crash {
        node: Node,
        disk: Disk,
        loses_power: bool,
    },
    Pause(Node),
    /// The host runs with the folder of another run, in which it had got as far as this entry.
    Stray(Node, LogId),
    /// Nothing gets from one side to the other. If the cut `severs`, connections across it time
    /// out; else they only stall.
    Cut {
        from: Vec<Node>,
        to: Vec<Node>,
        is_one_way: bool,
        severs: bool,
    },
    /// Each frame to or from the node takes up to this much longer.
    Lag(Node, Duration),
    /// Some of the node's connections are reset.
    Reset(Node),
    /// Raft's messages are lost, repeated and reordered.
    RaftNoise,
    /// The node's clock jumps ahead, and runs at this rate while the fault lasts.
    Clock {
        node: Node,
        ahead: Duration,
        percent: u32,
    },
    /// The trainer never finishes a gradient. If it `is_deaf`, every task hangs, and cancelling has
    /// no effect.
    Hang {
        node: Node,
        is_deaf: bool,
    },
    /// Every task hangs, and seems to wait in a collective, as on a GPU that has hung inside one.
    HangInCollective(Node),
    /// The collectives inside a group cannot cross from this host to those, although TCP can.
    DeadPath {
        node: Node,
        to: Vec<Node>,
    },
    /// Tasks and writes take this many times as long.
    Slow(Node, u32),
    /// The trainer gives up on half of its tasks and snapshots.
    Flaky(Node),
    Flip(Node),
    /// The host's update of this step goes wrong once, so its own digest shows nothing. No random
    /// run draws this, because a group that trains alone has no other to outvote it.
    BadUpdate(Node, Step),
    Nan(Node),
    /// The host's gradients are finite, but far too large.
    Miscompute(Node),
    /// The same, by one factor on every such host, as with a bug in a driver.
    MiscomputeAlike(Node),
    /// The host's gradients have the wrong sign. Only a sampled check can catch that.
    WrongSign(Node),
    /// The host's gradients are multiplied by 2 to this power.
    Scale(Node, i32),
    /// What the host reports of each pass is off by up to 5%, as with kernels that are very noisy.
    Noisy(Node),
    /// The same by up to a factor of three, as if each pass read on in a file of its own.
    Erratic(Node),
    /// The same for a gradient of a thousandth of the usual size, which is mostly rounding.
    Faint(Node),
    /// What the host reports of each pass grows by 3% a second, as with a schedule of its own.
    Drifting(Node),
    /// The same by 1%, but it shrinks for the batches of every other group.
    Parting(Node),
    /// Like `Noisy`, on a host that knows its kernels to be exact.
    Wobbling(Node),
    /// The host's losses are far too large, and its gradients are right.
    WrongLoss(Node),
    /// The group's next batch has this flaw for good.
    BadBatch(GroupId, Flaw),
    /// No host can load any batch.
    DataOutage,
    /// A shard on the node's disk goes bad.
    Rot(Node),
    DiskFull(Node),
    /// No shard that the host begins to write, its own or a copy, ever reaches its disk.
    ShardsHang(Node),
    /// No request that the host makes to the store is ever answered.
    MountHangs(Node),
    /// Reads of the host's stored sums fail, although the files are intact.
    ReadErrors(Node),
    /// A shard in the store goes missing.
    StoreRot,
    /// The store refuses every request.
    StoreDown,
    /// The store is not mounted, so it looks empty.
    StoreAbsent,
    /// Everything in the store is deleted. The run goes on saving once an operator confirms that.
    StoreEmptied,
    /// The next shard that is read from the store has wrong bytes, though the object is sound.
    BadRead,
    /// The checkpoint of another run that is this run's step 0 is deleted.
    OriginCleared,
    /// Once the host is dismissed, its machine is taken away.
    Drain(Node),
    /// SIGTERM.
    Terminate(Node),
    /// An operator holds the run, and resumes it when the fault ends.
    Hold,
    Stop,
    /// The script on this host calls `run.stop()` in its next pass.
    StopInScript(Node),
}

impl Fault {
    /// Whether a coordinator that suffers this fault may go on leading with a wrong picture of the
    /// hosts.
    pub(crate) fn disturbs_coordinator(&self) -> bool {
        !matches!(self, Self::Crash { .. } | Self::Terminate(_))
    }

    /// The nodes that the fault is aimed at. For a cut, that is the smaller side.
    pub(crate) fn targets(&self) -> Vec<Node> {
        match self {
            Self::Cut { from, to, .. } if from.len() < to.len() => from.clone(),
            Self::Cut { to, .. } => to.clone(),
            Self::DeadPath { node, .. } => vec![*node],
            _ => self.victims(),
        }
    }

    /// Every node that the fault may affect. For a cut, that is both sides.
    pub(crate) fn victims(&self) -> Vec<Node> {
        match *self {
            Self::Cut { ref from, ref to, .. } => [from.as_slice(), to].concat(),
            Self::DeadPath { node, ref to } => [&[node], to.as_slice()].concat(),
            Self::Crash { node, .. }
            | Self::Pause(node)
            | Self::Stray(node, _)
            | Self::Lag(node, _)
            | Self::Reset(node)
            | Self::Clock { node, .. }
            | Self::Hang { node, .. }
            | Self::HangInCollective(node)
            | Self::Slow(node, _)
            | Self::Flaky(node)
            | Self::Flip(node)
            | Self::BadUpdate(node, _)
            | Self::Nan(node)
            | Self::Miscompute(node)
            | Self::MiscomputeAlike(node)
            | Self::Scale(node, _)
            | Self::Noisy(node)
            | Self::Erratic(node)
            | Self::Faint(node)
            | Self::Drifting(node)
            | Self::Parting(node)
            | Self::Wobbling(node)
            | Self::WrongLoss(node)
            | Self::WrongSign(node)
            | Self::Rot(node)
            | Self::DiskFull(node)
            | Self::ShardsHang(node)
            | Self::MountHangs(node)
            | Self::ReadErrors(node)
            | Self::Drain(node)
            | Self::StopInScript(node)
            | Self::Terminate(node) => vec![node],
            Self::RaftNoise
            | Self::BadBatch(..)
            | Self::DataOutage
            | Self::StoreRot
            | Self::StoreDown
            | Self::StoreAbsent
            | Self::StoreEmptied
            | Self::BadRead
            | Self::OriginCleared
            | Self::Hold
            | Self::Stop => vec![],
        }
    }
}
