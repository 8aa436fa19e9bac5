//! What a replica keeps on disk, and the changes to it.

use serde::{Deserialize, Serialize};
use spareline_protocol::{LogId, RunId};

use crate::ReplicaId;

/// No real term or index comes near this, and arithmetic below it cannot overflow.
pub(crate) const COUNTER_MAX: u64 = 1 << 62;

/// Raft's persistent variables, and those of the rejoin gate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HardState {
    /// The highest term that the replica has seen.
    pub term: u64,
    /// The candidate that it voted for in that term.
    pub vote: Option<ReplicaId>,
    /// The commit index. It is saved only with other writes, so that an entry costs one sync and
    /// not two, and may therefore be behind.
    pub commit: u64,
    /// The variables of the rejoin gate.
    pub provenance: Provenance,
}

/// Which run a log belongs to, and what it may lack. The default describes an empty disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    /// The run that the log belongs to.
    pub run: Option<RunId>,
    /// False from an empty disk until the replica has caught up, so that a restart in between does
    /// not make a partly filled log look complete.
    pub is_complete: bool,
    /// An operator has given up those commits from before this term that the log does not hold.
    pub waived_before: u64,
    /// A commit that no reachable replica's log holds. It is saved so that a restart does not end
    /// the pause.
    pub missing: Option<LogId>,
}

/// One entry of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    /// The entry's term and index.
    pub log_id: LogId,
    /// The proposed bytes. Empty in the entries that Raft writes itself.
    pub data: Vec<u8>,
}

/// The state machine as of one entry. The default value means that there is no snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// The last entry that the snapshot includes.
    pub log_id: LogId,
    /// The encoded state machine.
    pub data: Vec<u8>,
    /// The last entry of each term before `log_id`. These show later which log the snapshot
    /// came from.
    pub term_ends: Vec<LogId>,
}

/// Everything on a replica's disk. The default is an empty disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Image {
    /// The term, the vote and the commit index.
    pub state: HardState,
    /// The state machine as of the last compaction.
    pub snapshot: Snapshot,
    /// The entries after the snapshot, in order.
    pub entries: Vec<LogEntry>,
}

/// One atomic change to an [`Image`]. Its fields take effect in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    /// This write drops entries that may have been committed. The driver first keeps a copy of the
    /// log, for the operator.
    pub set_aside: bool,
    /// Replaces the hard state.
    pub state: HardState,
    /// Replaces the snapshot, and deletes the entries up to and including its index.
    pub snapshot: Option<Snapshot>,
    /// Deletes the entries from this index on.
    pub truncate_from: Option<u64>,
    /// The entries to append.
    pub entries: Vec<LogEntry>,
}

impl Write {
    pub(crate) fn set_aside(state: HardState) -> Self {
        Self {
            set_aside: true,
            state,
            snapshot: Some(Snapshot::default()),
            truncate_from: Some(0),
            entries: Vec::new(),
        }
    }
}

impl Image {
    /// Makes the change in memory that the driver makes on disk.
    pub fn apply(&mut self, write: &Write) {
        self.state = write.state;
        if let Some(snapshot) = &write.snapshot {
            self.entries.retain(|entry| entry.log_id.index > snapshot.log_id.index);
            self.snapshot = snapshot.clone();
        }
        if let Some(from) = write.truncate_from {
            self.entries.truncate(self.entries.partition_point(|entry| entry.log_id.index < from));
        }
        self.entries.extend_from_slice(&write.entries);
    }

    /// The ID of the last entry, which may be in the snapshot.
    pub fn last(&self) -> LogId {
        self.entries.last().map_or(self.snapshot.log_id, |entry| entry.log_id)
    }

    /// Whether a replica could have written this image. A replica that is given any other sets it
    /// aside, and starts empty.
    pub fn is_well_formed(&self) -> bool {
        let log_ids = self.entries.iter().map(|entry| entry.log_id);
        is_log(self.snapshot.log_id, log_ids, self.state.term)
            && (self.snapshot.log_id.index..=self.last().index).contains(&self.state.commit)
    }
}

/// Whether `log_ids` can follow `before` in the log of a replica that has reached `term`.
pub(crate) fn is_log(before: LogId, mut log_ids: impl Iterator<Item = LogId>, term: u64) -> bool {
    let follow = |last: LogId, next: LogId| {
        (next.index == last.index + 1 && next.term >= last.term.max(1)).then_some(next)
    };
    term < COUNTER_MAX
        && before.index < COUNTER_MAX
        && (before.index == 0) == (before.term == 0)
        && log_ids.try_fold(before, follow).is_some_and(|last| last.term <= term)
}
