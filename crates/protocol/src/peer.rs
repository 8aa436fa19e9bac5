//! The data plane: what the hosts of one lane say to each other.

use serde::{Deserialize, Serialize};

use crate::{Chunk, Digest, Generation, GroupId, Rank, RestoreId, Step, SumFile};

/// The header of a frame between hosts. Some kinds come with a payload of raw bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeerMessage {
    /// Carries one block of one group's gradient to the host that reduces that block.
    Part {
        /// The generation of the round. A receiver in a later one drops the frame.
        generation: Generation,
        /// The step that the gradient is for.
        step: Step,
        /// The index of the block within the gradient.
        block: u32,
        /// The group whose batch the gradient is from.
        group: GroupId,
    },
    /// Carries one block of the reduced gradient from its reducer to the other participants.
    Summed {
        /// The generation of the round. A receiver in a later one drops the frame.
        generation: Generation,
        /// The step that the gradient is for.
        step: Step,
        /// The index of the block within the gradient.
        block: u32,
    },
    /// Asks for a `Pong`, to find out whether a peer is slow or the link to it is broken.
    Ping,
    /// Answers a `Ping`.
    Pong,
    /// A host that did not take part in a step asks for blocks of that step's reduced gradient.
    WantSum {
        /// The step whose reduced gradient is meant.
        at: StateId,
        /// The indices of the blocks that the sender lacks.
        blocks: Vec<u32>,
    },
    /// Answers `WantSum`, and carries one block of the reduced gradient.
    Sum {
        /// The step whose reduced gradient is meant.
        at: StateId,
        /// The index of the block within the gradient.
        block: u32,
    },
    /// Answers `WantSum` if the sender does not have that gradient.
    NoSum {
        /// The step whose reduced gradient is meant.
        at: StateId,
    },
    /// Tells the only participating group whether the sender needs it to slow down in order to
    /// catch up. It names the step up to which it has the sums, or none once it lags no more.
    Lagging(Option<Step>),
    /// A resyncing host asks for a chunk of the state.
    WantState {
        /// The oldest state that the sender can use.
        at: StateId,
        /// The chunk that was asked for.
        chunk: Chunk,
    },
    /// Answers `WantState`, and carries one piece of the chunk. A small chunk is a single piece.
    State {
        /// The state that the chunk was taken from.
        at: StateId,
        /// The chunk that was asked for.
        chunk: Chunk,
        /// Which piece of the chunk the payload is.
        piece: Chunk,
        /// The digest of the sender's whole state at that step.
        digest: Digest,
    },
    /// Answers `WantState` if the sender cannot provide that chunk.
    NoState {
        /// The chunk that was asked for.
        chunk: Chunk,
    },
    /// Answers `WantState` for now: the sender has a state, but hears no leader that would bring it
    /// to the step that was asked for. The request stays in its queue.
    StateLater,
    /// To the other ranks of a group whose update needs all of them: the sender could not apply a
    /// step with them, and is fetching the state again.
    OutOfStep,
    /// From a step's main group to its [deputies](crate::StepRecord::deputies): the script has left
    /// its hook for that step.
    HookFinished(Step),
    /// To the same ranks: while the sender's state or sums are still arriving, the last step that it
    /// could apply. They put off any later update. It is repeated at each heartbeat until it is none.
    Fetching(Option<Step>),
    /// A host that replays a step asks a holder for blocks of the step's stored sum.
    WantStoredBlocks {
        /// The file that has the blocks.
        file: SumFile,
        /// The size of the sum's largest block, from which the holder knows where each block is.
        block_bytes_max: u32,
        /// The numbers of the blocks.
        blocks: Vec<u32>,
    },
    /// The same, but asks a neighbour that is loading this sum too. It sends each block once it has that.
    WantRelayedBlocks {
        /// The file that has the blocks.
        file: SumFile,
        /// The numbers of the blocks.
        blocks: Vec<u32>,
    },
    /// That neighbour is itself still waiting for blocks of these files. It is repeated at each heartbeat.
    StoredBlocksLater(Vec<SumFile>),
    /// Carries one block of a stored sum, which the holder has checked against its checksum.
    StoredBlock {
        /// The file that the block is from.
        file: SumFile,
        /// The number of the block.
        block: u32,
        /// The block's checksum.
        checksum: u32,
    },
    /// The sender does not have this file, has found it damaged, or cannot get the blocks that it is to pass on.
    NoStoredBlocks(SumFile),
    /// Asks a host, usually of another lane, to store a copy of this stripe. Its blocks follow in order.
    KeepStripe {
        /// The stripe's file.
        file: SumFile,
        /// How many blocks it has.
        block_count: u32,
        /// The size of the sum's largest block.
        block_bytes_max: u32,
        /// How much of a disk one checkpoint takes.
        checkpoint_bytes: u64,
    },
    /// Carries one block of such a stripe.
    KeepBlock {
        /// The stripe's file.
        file: SumFile,
        /// The number of the block.
        block: u32,
    },
    /// Answers `KeepStripe`: the copy is synced, or has been given up.
    DoneKeeping(SumFile),
    /// A standby that is about to be admitted asks for blocks of the sum that a round has yet to make.
    /// If that round commits, the answer is as to `WantSum`, but for the guesses that were right.
    WantNextSum {
        /// The generation of the round.
        generation: Generation,
        /// The step whose reduced gradient is meant.
        at: StateId,
        /// The indices of the blocks.
        blocks: Vec<u32>,
    },
    /// Answers `WantNextSum` before the commit, and carries a block that may yet change.
    Guess {
        /// The step whose reduced gradient is meant.
        at: StateId,
        /// The index of the block within the gradient.
        block: u32,
    },
    /// Ends the answer to `WantNextSum`, in place of the blocks that were guessed right.
    Checksums {
        /// The step that has committed.
        at: StateId,
        /// The index of each block, with the checksum that it has in the committed sum.
        blocks: Vec<(u32, u32)>,
    },
}

/// Identifies one rank's state after one step, and the reduced gradient of that step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateId {
    /// The restore that the state descends from.
    pub restore: RestoreId,
    /// The rank that the state belongs to.
    pub rank: Rank,
    /// The last step that the state includes.
    pub step: Step,
}

/// Describes the snapshot that an operator gets by asking a host for a [`Chunk`] of its live state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inspected {
    /// The rank that the state belongs to.
    pub rank: Rank,
    /// The last step that the state includes.
    pub step: Step,
    /// The index, in the whole model, of the first parameter in the chunk.
    pub start: u64,
    /// One past the index of the last parameter in the chunk.
    pub stop: u64,
    /// The digest of the chunk.
    pub digest: Digest,
}

impl PeerMessage {
    /// Whether the frame belongs to a round, and is useless once that round is aborted.
    pub fn is_of_round(&self) -> bool {
        matches!(self, Self::Part { .. } | Self::Summed { .. } | Self::Guess { .. })
    }

    /// Whether the frame is bulk data, which uses a separate connection so that it does not delay
    /// gradients.
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::State { .. })
    }
}
