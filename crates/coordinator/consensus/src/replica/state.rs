//! The parts of a replica's state that `rejoin`, `timers` and `veto` work on.

use std::collections::BTreeMap;

use spareline_protocol::{LogId, Now, RunId};

use crate::CommitEvidence;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum GateState {
    /// The replica takes no part in Raft.
    Closed(Stage),
    /// The replica follows a leader, and votes only for a log that ends at `floor` or later.
    CatchingUp {
        floor: LogId,
    },
    Trusted,
    /// Another process has taken this replica's place, so this one stays silent.
    Superseded,
}

impl GateState {
    pub const START: Self = Self::Closed(Stage::Asking);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    Asking,
    /// The answers are enough, and the replica waits briefly for vetoes and for absent peers.
    Satisfied {
        since: Now,
    },
    /// The replica has moved to a new block of terms, and needs enough answers in it.
    Confirming,
}

/// One round of questions. Only the answers to the current round are counted.
///
/// A new round begins when the term enters another block, so that every answer is given in that
/// block. One also begins when a peer restarts. Otherwise the answers could come from more bad
/// disks than were ever bad at the same time: one answers and catches up, then the next goes bad.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct QueryRound {
    pub serial: u64,
    pub block: u64,
}

#[derive(Debug, Default)]
pub(super) struct Timers {
    pub tick_at: Now,
    pub heartbeat_at: Now,
    pub ask_at: Now,
    /// When the current wait began: for the leader's next message, for votes, or for the answers of
    /// a majority.
    pub waiting_since: Now,
    /// A random fraction of the timeout that is added to it, so that candidates seldom collide.
    pub jitter: f64,
    /// An earlier time to campaign, set when the leader's connection has closed.
    pub campaign_at: Option<Now>,
}

/// For each run and term, the latest commit that we were told of and have not committed ourselves,
/// and when we were told.
pub(super) type Vetoes = BTreeMap<(RunId, u64), (CommitEvidence, Now)>;
