//! A replica as an operator sees it.

use serde::{Deserialize, Serialize};
use spareline_protocol::LogId;

use crate::ReplicaId;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub me: ReplicaId,
    pub role: ReplicaRole,
    pub leader: Option<ReplicaId>,
    pub term: u64,
    pub commit: LogId,
    pub last: LogId,
    pub snapshot: LogId,
    pub peers: Vec<PeerStatus>,
    /// Present exactly when the role is [`ReplicaRole::Gated`].
    pub gated: Option<Gated>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaRole {
    Gated,
    Follower,
    Candidate,
    Leader,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerStatus {
    pub id: ReplicaId,
    /// `None` if it was never heard. Followers do not talk to each other.
    pub silent_ms: Option<u64>,
    /// Whether it had passed the gate when it was last heard.
    pub trusted: bool,
    /// How far its log matches ours. Only a leader knows.
    pub matched: Option<u64>,
}

/// Why a replica takes no full part. `Display` gives the cause, and [`Gated::hint`] the remedy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Gated {
    #[error("it has just started, and is asking the others what its disk may have missed")]
    Asking,
    #[error("no coordinator that answers has a log")]
    NoLog { absent: Vec<ReplicaId> },
    #[error("no majority of the coordinators answers")]
    NoMajority { absent: Vec<ReplicaId> },
    #[error("it has restarted, and too few coordinators answer to show that its disk is not old")]
    TooFewAnswers { absent: Vec<ReplicaId> },
    #[error("too few of the coordinators that answer have a complete log")]
    TooFewLogs { absent: Vec<ReplicaId> },
    #[error(
        "{shown_by} shows that entry {} of term {} was committed, but the best log in reach lacks \
         it, and ends at entry {} of term {}",
        .committed.index, .committed.term, .best.index, .best.term
    )]
    EntriesMissing { committed: LogId, shown_by: String, best: LogId },
    #[error("it is catching up to entry {}", .to.index)]
    CatchingUp { to: LogId },
    #[error("the leader's log contradicts entries that were committed here")]
    Forked,
    #[error("another process has taken this coordinator's place")]
    Superseded,
}

impl Gated {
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
                 accept-loss` gives up the missing steps"
            }
            Self::Forked => "wait: the leader steps down, and the status then names the remedy",
            Self::Superseded => "stop one of the two for good, then restart the other",
        }
    }

    /// The replicas that it waits for. Only the driver knows what operators call them.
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
