//! What a drill and its nodes say to each other: JSON lines on a Unix socket.
//!
//! A node keeps one connection open, sends [`Call::Hello`] on it, and receives [`Switches`]
//! whenever they change. To report a moment it opens another, sends [`Call::Reached`], and waits
//! for one answer.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use serde::{Deserialize, Serialize};
use spareline_protocol::{GroupId, Incarnation, Peer, Step};

/// The name under which a drill connects to nodes. No cut applies to it, so the drill can always
/// read their status.
pub const OBSERVER: &str = "drill";

/// From a node to the drill.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Call {
    /// A new process of the node has started.
    Hello {
        /// The node's name.
        name: String,
        /// A host's address and incarnation.
        peer: Option<Peer>,
    },
    /// The node has reached an armed moment, and waits for the answer.
    Reached {
        /// The node's name.
        name: String,
        /// The moment.
        moment: Moment,
        /// For [`Moment::Resync`], the host that sent the chunk.
        recovery_source: Option<Incarnation>,
    },
}

/// A point in the protocol at which a drill can inject a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Moment {
    /// A host is about to write gradient frames.
    Exchange,
    /// The leader has a step in the log, and has told only some hosts.
    Commit,
    /// A host has stored its chunk of a new checkpoint, and not yet said so.
    Checkpoint,
    /// A joiner has received a chunk of the state, and not yet taken it in.
    Resync,
    /// A host is loading its slice after a fall back to a checkpoint.
    Restore,
}

impl fmt::Display for Moment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// All the faults and armed moments of one node. Each message replaces the previous one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Switches {
    /// Rises with each change. Switches arrive on two connections, so a node ignores older
    /// versions.
    pub version: u64,
    /// Training work does not finish, even when it is cancelled.
    pub hang: bool,
    /// Computing takes this many times as long.
    pub slow: Option<f64>,
    /// Gradients hold a NaN.
    pub nan: bool,
    /// Gradients are multiplied by this.
    pub miscompute: Option<f64>,
    /// The batches that are not finite. Every host gets all of them.
    pub bad_batches: Vec<BadBatch>,
    /// One random number for each bit that the current process is to flip.
    pub flips: Vec<u64>,
    /// Writes to the data folder fail with ENOSPC.
    pub disk_full: bool,
    /// The object store refuses requests.
    pub store_down: bool,
    /// The network partitions that affect this node.
    pub cuts: Vec<Cut>,
    /// The moments that the node must report.
    pub armed: BTreeSet<Moment>,
    /// Moments that the node must report from a Unix time on. A resync or a restore may happen only
    /// once, and could be over before a switch that is sent at that time arrives.
    pub armed_from_t: BTreeMap<Moment, f64>,
    /// The leader holds the run after the first step that commits later than this Unix time. If the
    /// drill sent a command at that time instead, short steps could commit before it arrived.
    pub time_up_t: Option<f64>,
    /// The leader reports [`Moment::Commit`] before it has told any host. Hosts that have been told
    /// could otherwise finish their next pass while the drill is still injecting its fault.
    #[serde(default)]
    pub between_steps: bool,
}

/// The next batch that `group` begins is not finite. See [`Hooks::is_bad`](super::Hooks::is_bad).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BadBatch {
    /// Tells this fault from the drill's others.
    pub id: usize,
    /// The group whose batch is affected.
    pub group: GroupId,
    /// Steps up to this one have committed, so their batches stay sound in a replay.
    pub after: Step,
}

/// Packets that vanish between this node and others. Only this node knows, so it must hold back
/// both what it would write and what it would read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// The names on the other side, or `None` for everything, the store included.
    pub from: Option<BTreeSet<String>>,
    /// Only what this node sends vanishes.
    pub one_way: bool,
}

impl Cut {
    fn separates(&self, peer: &str) -> bool {
        peer != OBSERVER && self.from.as_ref().is_none_or(|names| names.contains(peer))
    }
}

impl Switches {
    /// Whether bytes get from this node to the one named `peer`.
    pub fn can_send(&self, peer: &str) -> bool {
        !self.cuts.iter().any(|cut| cut.separates(peer))
    }

    /// Whether bytes get from the node named `peer` to this one.
    pub fn can_receive(&self, peer: &str) -> bool {
        !self.cuts.iter().any(|cut| !cut.one_way && cut.separates(peer))
    }

    /// Whether this node can reach the object store.
    pub fn can_reach_store(&self) -> bool {
        !self.store_down && self.cuts.iter().all(|cut| cut.from.is_some())
    }
}

/// One message as it goes on the socket.
pub fn encode(message: &impl Serialize) -> Vec<u8> {
    let mut line = serde_json::to_vec(message).expect("hook messages always encode");
    line.push(b'\n');
    line
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_one_way_cut_drops_only_what_is_sent_to_the_named() {
        let cut = Cut { from: Some(["h1".to_owned()].into()), one_way: true };
        let switches = Switches { cuts: vec![cut], ..Switches::default() };
        assert!(!switches.can_send("h1"));
        assert!(switches.can_receive("h1") && switches.can_send("h2"));
        assert!(switches.can_reach_store());
    }

    #[test]
    fn a_whole_cut_spares_only_the_drill() {
        let switches = Switches { cuts: vec![Cut::default()], ..Switches::default() };
        assert!(!switches.can_send("c0") && !switches.can_receive("c0"));
        assert!(!switches.can_reach_store());
        assert!(switches.can_send(OBSERVER));
    }
}
