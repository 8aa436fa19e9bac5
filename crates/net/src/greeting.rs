//! The first two frames of a connection.
//!
//! The dialler's frame has the protocol version as its header and a [`Greeting`] as its payload,
//! so that any later version can still be told why it is refused. An [`Answer`] comes back.

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use spareline_protocol::{Incarnation, PROTOCOL_VERSION, Peer, Refusal, RunId, is_valid_name};

use crate::{Frame, Role, frame::Limits, pacer::Priority};

/// The largest frame that is accepted before the greeting. It bounds the memory that an
/// unauthenticated caller can use.
pub(crate) const HANDSHAKE_LIMITS: Limits =
    Limits { header_bytes_max: 4 << 10, payload_bytes_max: 4 << 10 };

/// The first message of a connection, from the side that dials.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Greeting {
    /// The name of the node that dials.
    pub name: String,
    /// What the connection will be used for.
    pub purpose: Purpose,
}

/// What a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// From a host to a coordinator: `Up` and `Down`.
    Control,
    /// Between coordinators.
    Raft,
    /// From an operator to a coordinator.
    Admin,
    /// From a member of a group to its relay: `Up` and `Down`.
    Relay(Introduction),
    /// Gradients and small requests, one way.
    Lane(Introduction),
    /// Chunks of the state for a joiner, one way.
    Bulk(Introduction),
    /// To a host's shard store.
    Shards,
    /// From an operator, who reads a host's live state.
    Inspect,
    /// From a machine's launcher to a coordinator: the status, and errors of the script.
    Launcher,
    /// Like `Control`, from a host that is not in the run yet or that has a relay. It will soon close
    /// the connection again, and a coordinator takes only so many of these at a time.
    Arrival {
        /// A hash of the host's domain. Hosts that get their slots together are let in together.
        domain: u64,
        /// A hash of its machine.
        machine: u64,
        /// How many hosts its launcher starts on that machine.
        machine_hosts: u32,
    },
    /// From an operator, who gets the stacks of a host's threads as one optional string.
    Stacks,
}

/// Why a node does not take a connection whose greeting is in order.
#[derive(Debug, PartialEq, Eq)]
pub enum Denial {
    /// The caller has reached the wrong node, or one that is not ready.
    Refused(Refusal),
    /// The node is busy, and the caller's turn comes after this time.
    Busy(Duration),
}

/// Identifies both ends of a connection between hosts. The address alone is not enough, because
/// another process or another run may have taken it over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Introduction {
    /// The run that the caller belongs to.
    pub run: RunId,
    /// The caller.
    pub from: Peer,
    /// The process that the caller expects at this address.
    pub to: Incarnation,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Answer {
    Welcome { name: String, run: Option<RunId> },
    Incompatible(Refusal),
    Refused(Refusal),
    Busy(Duration),
}

impl Purpose {
    /// The [`Self::Arrival`] of a host in this domain and on this machine.
    pub fn arrival(domain: &str, machine: &str, machine_hosts: u32) -> Self {
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        Self::Arrival {
            domain: hasher.hash_one(domain),
            machine: hasher.hash_one((domain, machine)),
            machine_hosts,
        }
    }

    /// The role of the node that listens.
    pub fn served_by(self) -> Role {
        match self {
            Self::Control | Self::Arrival { .. } | Self::Raft | Self::Admin | Self::Launcher => {
                Role::Coordinator
            }
            Self::Relay(_)
            | Self::Lane(_)
            | Self::Bulk(_)
            | Self::Shards
            | Self::Inspect
            | Self::Stacks => Role::Host,
        }
    }

    /// Whether a dialler with this role may open such a connection.
    pub fn admits(self, role: Role) -> bool {
        match self {
            Self::Control
            | Self::Arrival { .. }
            | Self::Relay(_)
            | Self::Lane(_)
            | Self::Bulk(_) => role == Role::Host,
            Self::Raft => role == Role::Coordinator,
            Self::Admin => role != Role::Host,
            Self::Launcher => role == Role::Host,
            Self::Inspect | Self::Stacks => role == Role::Operator,
            Self::Shards => true,
        }
    }

    pub(crate) fn priority(self) -> Priority {
        match self {
            Self::Control
            | Self::Arrival { .. }
            | Self::Raft
            | Self::Admin
            | Self::Launcher
            | Self::Relay(_) => Priority::Control,
            Self::Lane(_) => Priority::Lane,
            Self::Bulk(_) => Priority::Resync,
            Self::Shards => Priority::Shard,
            Self::Inspect | Self::Stacks => Priority::Exempt,
        }
    }

    pub(crate) fn limits(self) -> Limits {
        const MIB: u32 = 1 << 20;
        const GIB: u64 = 1 << 30;
        let (header_bytes_max, payload_bytes_max) = match self {
            Self::Control | Self::Arrival { .. } | Self::Relay(_) => (64 * MIB, 0),
            Self::Raft | Self::Admin => (1024 * MIB, GIB),
            Self::Launcher | Self::Stacks => (64 * MIB, 0),
            // A trainer that does its own exchange returns the sum as one block, and a standby
            // fetches that block in one frame.
            Self::Lane(_) => (4 * MIB, 64 * GIB),
            // A chunk is at least as large as the trainer's largest tensor.
            Self::Bulk(_) | Self::Shards | Self::Inspect => (4 * MIB, 1024 * GIB),
        };
        Limits { header_bytes_max, payload_bytes_max }
    }
}

impl Greeting {
    pub(crate) fn encode(&self) -> Frame {
        let payload = postcard::to_stdvec(self).expect("a greeting has a known length");
        Frame::with_payload(&PROTOCOL_VERSION, payload.into())
    }

    pub(crate) fn decode(version: u32, payload: &[u8]) -> Result<Self, Refusal> {
        const HINT: &str = "run the same release of Spareline on every machine";
        if version != PROTOCOL_VERSION {
            let cause = format!(
                "the caller speaks protocol version {version}, but the node speaks {PROTOCOL_VERSION}"
            );
            return Err(Refusal::new(cause, HINT));
        }
        let greeting: Self = postcard::from_bytes(payload)
            .map_err(|error| Refusal::new(format!("the greeting is malformed: {error}"), HINT))?;
        if !is_valid_name(&greeting.name) {
            let cause = format!("{:?} cannot be the name of a node", greeting.name);
            return Err(Refusal::new(cause, "use letters, digits, `-`, `_` and `.`"));
        }
        Ok(greeting)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_version_is_refused_by_number_whatever_follows() {
        let refusal = Greeting::decode(PROTOCOL_VERSION + 1, b"a future format").unwrap_err();
        assert!(refusal.cause.contains(&format!("version {}", PROTOCOL_VERSION + 1)));
    }

    #[test]
    fn a_path_is_no_name() {
        let frame = Greeting { name: "../etc".into(), purpose: Purpose::Control }.encode();
        assert!(Greeting::decode(PROTOCOL_VERSION, &frame.payload).is_err());
    }

    #[test]
    fn golden_bytes_change_only_with_the_version() {
        spareline_golden::Golden::new("PROTOCOL_VERSION", spareline_protocol::PROTOCOL_VERSION)
            .with::<Greeting>("greeting")
            .with::<Answer>("answer")
            .check("golden/greetings.txt");
    }
}
