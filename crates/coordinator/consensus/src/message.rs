//! What replicas send each other.
//!
//! Raft's messages have their own encoding here. It cannot express the requests that the `raft`
//! crate accepts only from its owner, and it is checked for everything that the crate would panic
//! on.

use std::time::Duration;

use raft::eraftpb::{self, MessageType};
use serde::{Deserialize, Serialize};
use spareline_protocol::{Incarnation, LogId, RunId};

use crate::{
    CommitEvidence, Image, LogEntry, Snapshot,
    gate::DiskState,
    image::{COUNTER_MAX, is_log},
    summary::LogSummary,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ticket {
    pub incarnation: Incarnation,
    /// How many of the receiver's incarnations the issuer has accepted.
    pub serial: u64,
}

/// A message from one replica to another. It may carry a whole snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    pub(crate) ticket: Ticket,
    /// The latest ticket that the sender has from the receiver.
    pub(crate) echo: Option<Ticket>,
    pub(crate) run: Option<RunId>,
    pub(crate) term: u64,
    /// See [`crate::Provenance::waived_before`].
    pub(crate) waived_before: u64,
    /// Whether the sender has passed the gate.
    pub(crate) trusted: bool,
    /// How long the sender's disk or scheduler has recently stalled it.
    pub(crate) stall: Duration,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Body {
    /// Answers a message that echoed no valid ticket, in order to give its sender one.
    Challenge,
    /// Tells a process that a later process of the same replica has replaced it.
    Superseded,
    /// Asks for a report, and passes on the commits that the sender knows of.
    Ask {
        query_round: u64,
        commits: Vec<CommitEvidence>,
    },
    GateReport(GateReport),
    Raft {
        term: u64,
        rpc: Rpc,
    },
}

/// A replica's answer to [`Body::Ask`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GateReport {
    /// The number of the query round that this answers.
    pub query_round: u64,
    pub run: Option<RunId>,
    pub disk: DiskState,
    pub log: LogSummary,
    pub commits: Vec<CommitEvidence>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Rpc {
    Append { before: LogId, entries: Vec<LogEntry>, commit: u64 },
    InstallSnapshot(Snapshot),
    Appended { index: u64 },
    Rejected { index: u64, hint: LogId },
    Heartbeat { commit: u64 },
    HeartbeatResponse,
    RequestVote { pre_vote: bool, log: LogSummary },
    Vote { pre_vote: bool, granted: bool },
    TimeoutNow,
}

impl Message {
    pub(crate) fn is_well_formed(&self) -> bool {
        self.term < COUNTER_MAX
            && self.waived_before <= self.term
            && match &self.body {
                Body::Raft { term, rpc } => {
                    (1..COUNTER_MAX).contains(term) && rpc.is_well_formed(*term)
                }
                _ => true,
            }
    }
}

impl Rpc {
    fn is_well_formed(&self, term: u64) -> bool {
        match self {
            Self::Append { before, entries, .. } => {
                is_log(*before, entries.iter().map(|entry| entry.log_id), term)
            }
            Self::InstallSnapshot(Snapshot { log_id, .. }) => {
                log_id.index > 0 && is_log(*log_id, std::iter::empty(), term)
            }
            Self::Rejected { hint, .. } => hint.index < COUNTER_MAX,
            _ => true,
        }
    }

    /// The entries that the sender, a leader, claims to have.
    pub fn log_ids(&self) -> impl Iterator<Item = LogId> {
        let (first, entries) = match self {
            Self::Append { before, entries, .. } => (Some(*before), entries.as_slice()),
            Self::InstallSnapshot(snapshot) => (Some(snapshot.log_id), [].as_slice()),
            _ => (None, [].as_slice()),
        };
        first.into_iter().chain(entries.iter().map(|entry| entry.log_id))
    }

    pub fn from_raft(message: &eraftpb::Message, image: &Image) -> Self {
        let &eraftpb::Message { index, log_term, commit, reject, reject_hint, .. } = message;
        match message.msg_type {
            MessageType::MsgAppend => Self::Append {
                before: LogId { term: log_term, index },
                entries: message.entries.iter().map(LogEntry::from_raft).collect(),
                commit,
            },
            MessageType::MsgSnapshot => {
                Self::InstallSnapshot(Snapshot::from_raft(message.get_snapshot()))
            }
            MessageType::MsgAppendResponse if reject => {
                Self::Rejected { index, hint: LogId { term: log_term, index: reject_hint } }
            }
            MessageType::MsgAppendResponse => Self::Appended { index },
            MessageType::MsgHeartbeat => Self::Heartbeat { commit },
            MessageType::MsgHeartbeatResponse => Self::HeartbeatResponse,
            kind @ (MessageType::MsgRequestPreVote | MessageType::MsgRequestVote) => {
                let pre_vote = kind == MessageType::MsgRequestPreVote;
                Self::RequestVote { pre_vote, log: LogSummary::of(image) }
            }
            MessageType::MsgRequestPreVoteResponse => {
                Self::Vote { pre_vote: true, granted: !reject }
            }
            MessageType::MsgRequestVoteResponse => Self::Vote { pre_vote: false, granted: !reject },
            MessageType::MsgTimeoutNow => Self::TimeoutNow,
            other => unreachable!("we ask Raft for nothing that sends {other:?}"),
        }
    }

    /// The caller fills in the term and the addresses.
    pub fn into_raft(self, replicas: u32) -> eraftpb::Message {
        let mut message = eraftpb::Message::default();
        message.msg_type = match self {
            Self::Append { before, entries, commit } => {
                (message.log_term, message.index) = (before.term, before.index);
                message.entries = entries.into_iter().map(LogEntry::into_raft).collect();
                message.commit = commit;
                MessageType::MsgAppend
            }
            Self::InstallSnapshot(snapshot) => {
                message.set_snapshot(snapshot.to_raft(replicas));
                MessageType::MsgSnapshot
            }
            Self::Appended { index } => {
                message.index = index;
                MessageType::MsgAppendResponse
            }
            Self::Rejected { index, hint } => {
                (message.reject, message.index) = (true, index);
                (message.log_term, message.reject_hint) = (hint.term, hint.index);
                MessageType::MsgAppendResponse
            }
            Self::Heartbeat { commit } => {
                message.commit = commit;
                MessageType::MsgHeartbeat
            }
            Self::HeartbeatResponse => MessageType::MsgHeartbeatResponse,
            Self::RequestVote { pre_vote, log } => {
                (message.log_term, message.index) = (log.last().term, log.last().index);
                if pre_vote { MessageType::MsgRequestPreVote } else { MessageType::MsgRequestVote }
            }
            Self::Vote { pre_vote: true, granted } => {
                message.reject = !granted;
                MessageType::MsgRequestPreVoteResponse
            }
            Self::Vote { pre_vote: false, granted } => {
                message.reject = !granted;
                MessageType::MsgRequestVoteResponse
            }
            Self::TimeoutNow => MessageType::MsgTimeoutNow,
        };
        message
    }
}
