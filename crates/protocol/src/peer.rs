//! The data plane: what the hosts of one lane say to each other.

use serde::{Deserialize, Serialize};

use crate::{Chunk, Digest, Generation, GroupId, Rank, RestoreId, Step};

/// The header of a frame between hosts. Some kinds come with a payload of raw bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeerMessage {
    /// With one block of one group's gradient, to the host that adds up that block.
    Part {
        generation: Generation,
        step: Step,
        block: u32,
        group: GroupId,
    },
    /// With one block of the sum, to the rest of the participants.
    Summed {
        generation: Generation,
        step: Step,
        block: u32,
    },
    /// Tells a slow peer from a broken link.
    Ping,
    Pong,
    /// A host that was not in a step asks for blocks of its committed sum.
    WantSum {
        at: StateId,
        blocks: Vec<u32>,
    },
    /// With one block of a committed sum.
    Sum {
        at: StateId,
        block: u32,
    },
    NoSum {
        at: StateId,
    },
    /// To the host of a lone group: whether the sender needs time to catch up with its steps.
    Lagging(bool),
    /// A joiner asks for a chunk of the state, as of `at` or any later step.
    WantState {
        at: StateId,
        chunk: Chunk,
    },
    /// With one piece of that share, which for a small share is all of it. `digest` is that of the
    /// recovery source's whole slice.
    State {
        at: StateId,
        chunk: Chunk,
        piece: Chunk,
        digest: Digest,
    },
    NoState {
        chunk: Chunk,
    },
}

/// Names the state of one slice after one step, and the sum that led to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateId {
    pub restore: RestoreId,
    pub rank: Rank,
    pub step: Step,
}

/// What an operator who asks a host for a [`Chunk`] of its live state gets, with the snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inspected {
    pub rank: Rank,
    pub step: Step,
    /// The parameters in it, as indices into the whole model.
    pub start: u64,
    pub stop: u64,
    pub digest: Digest,
}

impl PeerMessage {
    /// Whether the frame belongs to a round, and is of no use once that is aborted.
    pub fn is_of_round(&self) -> bool {
        matches!(self, Self::Part { .. } | Self::Summed { .. })
    }

    /// Whether the frame must yield to gradients, on a connection of its own.
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::State { .. })
    }
}
