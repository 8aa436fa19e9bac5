//! The `raft` crate's view of an [`Image`].

use raft::{GetEntriesContext, RaftState, StorageError, eraftpb};
use spareline_protocol::LogId;

use crate::{Image, LogEntry, ReplicaId, Snapshot};

/// A copy of the disk in memory. Compaction keeps it small.
pub(crate) struct ImageStorage {
    pub image: Image,
    pub replicas: u32,
}

impl ImageStorage {
    /// The entries from index `low` up to, but without, `high`.
    fn slice(&self, low: u64, high: u64) -> Result<&[LogEntry], StorageError> {
        let first = self.image.snapshot.log_id.index + 1;
        let start = low.checked_sub(first).ok_or(StorageError::Compacted)?;
        let range = start as usize..high.saturating_sub(first) as usize;
        self.image.entries.get(range).ok_or(StorageError::Unavailable)
    }
}

impl raft::Storage for ImageStorage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let state = self.image.state;
        let hard_state = eraftpb::HardState {
            term: state.term,
            vote: state.vote.map_or(raft::INVALID_ID, ReplicaId::to_raft),
            commit: state.commit,
            ..Default::default()
        };
        Ok(RaftState::new(hard_state, voters(self.replicas)))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        let bytes_max = max_size.into().unwrap_or(u64::MAX);
        let mut bytes = 0;
        let fitting = self.slice(low, high)?.iter().enumerate().take_while(|(position, entry)| {
            bytes += (size_of::<LogId>() + entry.data.len()) as u64;
            *position == 0 || bytes <= bytes_max
        });
        Ok(fitting.map(|(_, entry)| entry.clone().into_raft()).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        if index == self.image.snapshot.log_id.index {
            return Ok(self.image.snapshot.log_id.term);
        }
        Ok(self.slice(index, index + 1)?[0].log_id.term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.image.snapshot.log_id.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.image.last().index)
    }

    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<eraftpb::Snapshot> {
        Ok(self.image.snapshot.to_raft(self.replicas))
    }
}

/// Raft's membership never changes, because a new machine takes over the ID of an old one.
fn voters(replicas: u32) -> eraftpb::ConfState {
    eraftpb::ConfState { voters: (1..=u64::from(replicas)).collect(), ..Default::default() }
}

impl LogEntry {
    pub(crate) fn from_raft(entry: &eraftpb::Entry) -> Self {
        Self { log_id: LogId { term: entry.term, index: entry.index }, data: entry.data.to_vec() }
    }

    pub(crate) fn into_raft(self) -> eraftpb::Entry {
        let LogId { term, index } = self.log_id;
        eraftpb::Entry { term, index, data: self.data.into(), ..Default::default() }
    }
}

/// The `raft` crate's snapshot has no field for `term_ends`, so our whole snapshot is encoded as
/// its data.
impl Snapshot {
    pub(crate) fn from_raft(snapshot: &eraftpb::Snapshot) -> Self {
        postcard::from_bytes(&snapshot.data).expect("Raft returns the snapshots that we gave it")
    }

    pub(crate) fn to_raft(&self, replicas: u32) -> eraftpb::Snapshot {
        let data = postcard::to_stdvec(self).expect("a snapshot is plain data");
        let mut snapshot = eraftpb::Snapshot { data: data.into(), ..Default::default() };
        let metadata = snapshot.mut_metadata();
        metadata.term = self.log_id.term;
        metadata.index = self.log_id.index;
        metadata.set_conf_state(voters(replicas));
        snapshot
    }
}
