//! A replica as an operator sees it.

use serde::{Deserialize, Serialize};
use spareline_protocol::LogId;

use crate::ReplicaId;

/// One replica's view of itself and of its peers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// Which replica this is.
    pub me: ReplicaId,
    /// What it currently does in Raft.
    pub role: ReplicaRole,
    /// The leader of the current term, if it knows one.
    pub leader: Option<ReplicaId>,
    /// Its current term.
    pub term: u64,
    /// The last entry that it knows to be committed.
    pub commit: LogId,
    /// The last entry in its log.
    pub last: LogId,
    /// The last entry in its snapshot.
    pub snapshot: LogId,
    /// The other replicas.
    pub peers: Vec<PeerStatus>,
    /// Why it is gated. This is set exactly when the role is [`ReplicaRole::Gated`].
    pub gated: Option<Gated>,
}

/// Raft's three roles, and the time before a replica may take any of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaRole {
    /// The replica does not take full part yet. [`ReplicaStatus::gated`] says why.
    Gated,
    /// The replica follows a leader, or waits for one.
    Follower,
    /// The replica is in a pre-vote or an election.
    Candidate,
    /// The replica has won the current term.
    Leader,
}

/// What one replica knows about another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerStatus {
    /// Which replica this is about.
    pub id: ReplicaId,
    /// The time since it was last heard, or `None` if it never was. Followers do not talk to each
    /// other.
    pub silent_ms: Option<u64>,
    /// Whether it had passed the gate when it was last heard.
    pub trusted: bool,
    /// How far its log matches ours. Only a leader knows.
    pub matched: Option<u64>,
}

/// Why a replica does not take full part in Raft. `Display` gives the cause, and [`Gated::hint`]
/// the remedy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Gated {
    /// The replica is collecting the answers that the gate needs.
    #[error("it has just started, and is asking the others what its disk may have missed")]
    Asking,
    /// The run has not been initialized, or every disk that answers is empty.
    #[error("no coordinator that answers has a log")]
    NoLog {
        /// The replicas that do not answer.
        absent: Vec<ReplicaId>,
    },
    /// Fewer than a majority of the replicas answer.
    #[error("no majority of the coordinators answers")]
    NoMajority {
        /// The replicas that do not answer.
        absent: Vec<ReplicaId>,
    },
    /// The gate would open if the absent replicas answered, even with empty disks.
    #[error("it has restarted, and too few coordinators answer to show that its disk is not old")]
    TooFewAnswers {
        /// The replicas that do not answer.
        absent: Vec<ReplicaId>,
    },
    /// The gate would stay closed if the absent replicas answered with empty disks.
    #[error("too few of the coordinators that answer have a complete log")]
    TooFewLogs {
        /// The replicas that do not answer.
        absent: Vec<ReplicaId>,
    },
    /// An entry is known to be committed, and the best reachable log lacks it.
    #[error(
        "{shown_by} shows that entry {} of term {} was committed, but the best log in reach lacks \
         it, and ends at entry {} of term {}",
        .committed.index, .committed.term, .best.index, .best.term
    )]
    EntriesMissing {
        /// The latest such entry.
        committed: LogId,
        /// Where the proof of that commit comes from.
        shown_by: String,
        /// The last entry of the best reachable log.
        best: LogId,
    },
    /// The replica follows a leader, and its log is not yet as good as the best among the answers.
    #[error("it is catching up to entry {}", .to.index)]
    CatchingUp {
        /// The entry that it must reach.
        to: LogId,
    },
    /// The leader's log is another branch than the one that this replica has committed.
    #[error("the leader's log contradicts entries that were committed here")]
    Forked,
    /// A peer has accepted a later process as this replica.
    #[error("another process has taken this coordinator's place")]
    Superseded,
}

impl Gated {
    /// What an operator should do about it.
    pub fn hint(&self) -> &'static str {
        match self {
            Self::Asking | Self::CatchingUp { .. } => "wait: this ends by itself",
            Self::NoLog { .. } => {
                "if the run is new, start every coordinator and run `spareline init`; otherwise \
                 give the coordinators their folders back"
            }
            Self::NoMajority { .. } => "start the missing coordinators, with their own folders",
            Self::TooFewAnswers { .. } => {
                "start the missing coordinators; if a machine is gone for good, start its \
                 replacement under the same name, with an empty folder"
            }
            Self::TooFewLogs { .. } => {
                "start the coordinators with their own folders; if those are gone, `spareline \
                 accept-loss` goes on from the best log in reach, which may lack committed steps"
            }
            Self::EntriesMissing { .. } => {
                "start a coordinator whose disk is newer; if there is none, `spareline \
                 accept-loss` gives up the missing steps; a clone of the run needs a store of its own"
            }
            Self::Forked => "wait: the leader steps down, and the status then names the remedy",
            Self::Superseded => "stop one of the two for good, then restart the other",
        }
    }

    /// The replicas that this one waits for. The driver turns them into names.
    pub fn absent(&self) -> &[ReplicaId] {
        match self {
            Self::NoMajority { absent }
            | Self::NoLog { absent }
            | Self::TooFewAnswers { absent }
            | Self::TooFewLogs { absent } => absent,
            _ => &[],
        }
    }

    /// Whether [`crate::Replica::accept_loss`] would end this wait.
    pub fn can_be_overridden(&self) -> bool {
        matches!(
            self,
            Self::TooFewLogs { .. } | Self::TooFewAnswers { .. } | Self::EntriesMissing { .. }
        )
    }
}
