//! What a replica keeps on disk, and the changes to it.

use serde::{Deserialize, Serialize};
use spareline_protocol::{LogId, RunId};

use crate::ReplicaId;

/// No honest term or index comes near this, and arithmetic below it cannot overflow.
pub(crate) const COUNTER_MAX: u64 = 1 << 62;

/// Raft's durable variables, and the gate's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HardState {
    pub term: u64,
    pub vote: Option<ReplicaId>,
    /// May lag: it rides along with other writes, so that an entry costs one sync and not two.
    pub commit: u64,
    pub provenance: Provenance,
}

/// Which run a log belongs to, and what it may lack. The default describes an empty disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    pub run: Option<RunId>,
    /// False from an empty disk until the replica has caught up, so that a restart in between does
    /// not make a partly filled log look sound.
    pub is_complete: bool,
    /// An operator has given up the commits of earlier terms that the log does not hold.
    pub waived_before: u64,
    /// A commit that no log in reach holds. It is kept so that a restart does not end the pause.
    pub missing: Option<LogId>,
}

/// One entry of the log. Raft's own have no data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    pub log_id: LogId,
    pub data: Vec<u8>,
}

/// The state machine as of `log_id`. The default stands for none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub log_id: LogId,
    pub data: Vec<u8>,
    /// The last entry of each recent term before `log_id`, to tell later which log this came from.
    pub term_ends: Vec<LogId>,
}

/// Everything on a replica's disk. The default is an empty disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Image {
    pub state: HardState,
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
    pub state: HardState,
    /// Replaces the snapshot, and deletes the entries up to and including its index.
    pub snapshot: Option<Snapshot>,
    /// Deletes the entries from this index on.
    pub truncate_from: Option<u64>,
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

    pub fn last(&self) -> LogId {
        self.entries.last().map_or(self.snapshot.log_id, |entry| entry.log_id)
    }

    /// Whether a replica could have written this. One that is handed anything else sets it aside.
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
