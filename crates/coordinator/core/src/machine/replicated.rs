//! The result of applying the log, and its snapshots.

use serde::{Deserialize, Serialize};
use spareline_consensus::Image;
use spareline_protocol::LogId;

use crate::run_state::{Change, Entry, ProcessStart, RunState};

/// An entry with its timestamp, as the Raft log stores it.
#[derive(Serialize, Deserialize)]
pub struct StampedEntry {
    /// The leader's wall clock, for display. No decision reads it.
    pub(super) unix_ms: u64,
    pub(super) entry: Entry,
}

impl StampedEntry {
    /// Skipping an entry would fork the run state, so one that cannot be read stops the process.
    pub(super) fn decode(data: &[u8]) -> Self {
        postcard::from_bytes(data).expect("the log holds entries")
    }
}

/// The result of applying the log. A Raft snapshot holds this.
#[derive(Default, Serialize, Deserialize)]
pub struct ReplicatedState {
    /// `None` until the log's first entry.
    pub(super) run_state: Option<RunState>,
    /// The start of the process whose configuration has last set the run's spec.
    #[serde(default)]
    pub(super) specified_by: ProcessStart,
}

impl ReplicatedState {
    pub(super) fn decode(snapshot: &[u8]) -> Self {
        postcard::from_bytes(snapshot).expect("a snapshot holds a run state")
    }

    pub(super) fn apply(&mut self, log_id: LogId, stamped: StampedEntry) -> Vec<Change> {
        let StampedEntry { unix_ms, entry } = stamped;
        self.run_state.iter_mut().for_each(|it| it.stamp(unix_ms));
        self.specified_by = match entry {
            Entry::Begin { .. } => ProcessStart { after_index: log_id.index },
            Entry::Amend(_, by) => by,
            _ => self.specified_by,
        };
        match (&mut self.run_state, entry) {
            (Some(run_state), entry) => run_state.apply(log_id, entry),
            (None, Entry::Begin { run, spec }) => {
                self.run_state = Some(RunState::new(run, spec, log_id));
                vec![Change::Began]
            }
            (None, _) => Vec::new(),
        }
    }

    /// The result of those entries of a saved log that it knows to have committed. `observe` gets
    /// each of their changes, with the entry's ID and its time in Unix milliseconds.
    pub fn committed_in(
        image: &Image,
        mut observe: impl FnMut(&RunState, LogId, u64, &Change),
    ) -> Self {
        let snapshot = Some(&image.snapshot.data).filter(|it| !it.is_empty());
        let mut state = snapshot.map(|it| Self::decode(it)).unwrap_or_default();
        let committed = image.entries.iter().take_while(|it| it.log_id.index <= image.state.commit);
        // Raft's own entries have no data.
        for entry in committed.filter(|it| !it.data.is_empty()) {
            let stamped @ StampedEntry { unix_ms, .. } = StampedEntry::decode(&entry.data);
            let changes = state.apply(entry.log_id, stamped);
            if let Some(run_state) = &state.run_state {
                changes.iter().for_each(|it| observe(run_state, entry.log_id, unix_ms, it));
            }
        }
        state
    }

    /// `None` until the log's first entry has been applied.
    pub fn run_state(&self) -> Option<&RunState> {
        self.run_state.as_ref()
    }

    /// Fills in what an earlier release has not stored, where no default would be safe.
    pub fn upgraded(mut self) -> Self {
        self.run_state.iter_mut().for_each(RunState::bound_rollbacks_of_earlier_release);
        self
    }
}

/// The store that a saved log names last, whether or not that entry has committed.
pub fn logged_store(image: &Image) -> Option<String> {
    let latest = image.entries.iter().rev().find_map(|it| {
        match postcard::from_bytes::<StampedEntry>(&it.data).ok()?.entry {
            Entry::Begin { spec, .. } | Entry::Amend(spec, _) => spec.store,
            _ => None,
        }
    });
    latest.or_else(|| {
        let state: ReplicatedState = postcard::from_bytes(&image.snapshot.data).ok()?;
        state.run_state?.spec().store.clone()
    })
}

/// What a coordinator has applied to its state.
#[derive(Debug)]
pub enum Applied {
    /// The next entry of the log.
    Entry(LogId, Vec<u8>),
    /// A snapshot, which replaces the state.
    Snapshot(Vec<u8>),
    /// The log has been set aside, and the state is empty again.
    Reset,
}

/// Makes snapshots from a second copy of the state. That of a large run takes longer to encode, or even
/// to clone, than Raft waits for a leader. So a runtime has this follow the log on another thread.
pub struct Snapshotter {
    state: ReplicatedState,
    every_entries: u64,
    entries_since: u64,
}

impl Snapshotter {
    /// One that makes a snapshot after every so many entries.
    pub fn new(every_entries: u64) -> Self {
        Self { state: ReplicatedState::default(), every_entries, entries_since: 0 }
    }

    /// Returns a snapshot and its last entry, if one is due.
    pub fn follow(&mut self, applied: Applied) -> Option<(LogId, Vec<u8>)> {
        match applied {
            Applied::Entry(log_id, data) => {
                self.state.apply(log_id, StampedEntry::decode(&data));
                self.entries_since = (self.entries_since + 1) % self.every_entries;
                let encode =
                    || postcard::to_stdvec(&self.state).expect("the run state always encodes");
                return (self.entries_since == 0).then(|| (log_id, encode()));
            }
            Applied::Snapshot(data) => self.state = ReplicatedState::decode(&data),
            Applied::Reset => self.state = ReplicatedState::default(),
        }
        self.entries_since = 0;
        None
    }
}
