//! The shard store's handle, and the state that its tasks share.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use spareline_net::Network;
use spareline_node::{History, Hooks};
use spareline_protocol::{
    Inventory, Job, JobId, LogId, Outcome, RunId, Shard, ShardId, Step, StorageTask,
};
use tokio::{sync::Semaphore, task::AbortHandle};
use tokio_util::task::AbortOnDropHandle;

use super::{name::folder_in, stamp::Stamp};
use crate::{RunIndex, Store};

/// The most shards that a host fetches at once.
const FETCHES_MAX: usize = 4;

/// What a shard store needs to start.
pub struct Config {
    /// The run whose shards are stored.
    pub run: RunId,
    /// The host's folder. Shards go in `shards/RUN` under it.
    pub dir: PathBuf,
    /// For fetching shards from other hosts.
    pub network: Network,
    /// Where stored and damaged shards are recorded.
    pub history: History,
    /// A drill's faults.
    pub hooks: Hooks,
}

/// What the shard store reports to the host.
#[derive(Debug)]
pub enum ShardStoreEvent {
    /// The verified bytes, or `None` if no holder gave them.
    Fetched(ShardId, Option<Bytes>),
    /// The shard store's state has changed.
    Inventory(Inventory),
}

/// A handle on the shard store. Its methods must be called inside the runtime, and never block.
#[derive(Clone)]
pub struct ShardStore(pub(super) Arc<Shared>);

pub(super) struct Shared {
    pub(super) config: Config,
    pub(super) folder: PathBuf,
    pub(super) on_event: Box<dyn Fn(ShardStoreEvent) + Send + Sync>,
    pub(super) state: Mutex<State>,
    pub(super) log_index: AtomicU64,
    /// The store, with its location. It is opened on first use, because most hosts of a large run
    /// never touch it.
    pub(super) store: tokio::sync::Mutex<Option<(String, Store)>>,
    pub(super) manifests: tokio::sync::Mutex<RunIndex>,
    /// At most one thread changes files and one reads them, which bounds the number of threads.
    pub(super) writing: Arc<tokio::sync::Mutex<()>>,
    pub(super) reading: Arc<tokio::sync::Mutex<()>>,
    /// Locked while a shard is loaded. It lists the shards that were loaded, and so verified,
    /// before the first inventory.
    pub(super) loaded: tokio::sync::Mutex<BTreeSet<Shard>>,
    /// Whether the half-written files of the previous process have been removed.
    pub(super) has_removed_partials: Mutex<bool>,
    pub(super) fetches: Semaphore,
    pub(super) write_buffer: Arc<WriteBuffer>,
}

#[derive(Default)]
pub(super) struct State {
    /// Whether the files found at start-up have been verified. No inventory is sent before that,
    /// because the leader would take them for lost.
    pub(super) has_verified_existing: bool,
    /// Until this time, a job to verify shards relies on the check at start-up. The period is as
    /// long as that check took, so a second one would be no fresher. After a blackout this saves
    /// the restore a pass over every shard.
    pub(super) trusted_until: Option<tokio::time::Instant>,
    pub(super) shards: BTreeSet<Shard>,
    pub(super) saved: BTreeMap<ShardId, Shard>,
    pub(super) damaged: BTreeSet<Shard>,
    /// Those of `damaged` whose last read gave an error, and no wrong bytes.
    pub(super) unread: BTreeSet<Shard>,
    pub(super) is_listed: bool,
    /// When each sound shard was last written or scrubbed, and how its file looked then.
    pub(super) stamps: BTreeMap<Shard, (Stamp, tokio::time::Instant)>,
    /// Shards that could not be written to disk, all of one step. The leader says when to free them.
    pub(super) in_memory: BTreeMap<Shard, Bytes>,
    /// The shards whose next snapshot stays in memory.
    pub(super) for_memory: BTreeSet<ShardId>,
    pub(super) jobs: BTreeMap<JobId, RunningJob>,
    /// The checkpoints that the log lists in the store.
    pub(super) in_store: Vec<Step>,
    /// The store's location, as of the latest list of jobs.
    pub(super) store: Option<String>,
    pub(super) store_log_ids: Vec<LogId>,
    pub(super) disk_trouble: Option<String>,
}

impl State {
    pub(super) fn keep_in_memory(&mut self, shard: Shard, bytes: Bytes) {
        self.free_memory(|other| other.id.step != shard.id.step);
        self.in_memory.insert(shard, bytes);
    }

    fn free_memory(&mut self, is_unwanted: impl Fn(&Shard) -> bool) {
        for (freed, _) in self.in_memory.extract_if(.., |shard, _| is_unwanted(shard)) {
            self.saved.retain(|_, shard| *shard != freed || self.shards.contains(shard));
        }
    }
}

pub(super) struct RunningJob {
    pub(super) job: Job,
    pub(super) _task: AbortOnDropHandle<()>,
    pub(super) outcome: Option<Outcome>,
    pub(super) uploaded_bytes: Option<u64>,
}

impl RunningJob {
    pub fn outcome(&self) -> Option<Outcome> {
        self.outcome.clone()
    }
}

/// The blocks of this host's own shards that wait in memory to be written to disk.
#[derive(Default)]
pub(super) struct WriteBuffer {
    pub(super) waiting_bytes: Mutex<usize>,
    pub(super) shrunk: Condvar,
    /// The tasks that write those shards, oldest first.
    pub(super) writers: Mutex<Vec<AbortHandle>>,
}

impl ShardStore {
    /// Verifies what is on the disk, sends a first inventory, and scrubs from then on.
    ///
    /// `on_event` is called from any thread. It must not block, or call the shard store.
    pub fn start(
        config: Config,
        on_event: impl Fn(ShardStoreEvent) + Send + Sync + 'static,
    ) -> Self {
        let shard_store = Self(Arc::new(Shared {
            folder: folder_in(&config.dir, config.run),
            config,
            on_event: Box::new(on_event),
            state: Mutex::default(),
            log_index: AtomicU64::new(0),
            store: Default::default(),
            manifests: Default::default(),
            writing: Arc::default(),
            reading: Arc::default(),
            loaded: Default::default(),
            has_removed_partials: Mutex::new(false),
            fetches: Semaphore::new(FETCHES_MAX),
            write_buffer: Arc::default(),
        }));
        tokio::spawn(shard_store.clone().watch_disk());
        shard_store
    }

    /// Sets the log entry that later lines of the history follow from.
    pub fn note_log_index(&self, index: u64) {
        self.0.log_index.fetch_max(index, Relaxed);
    }

    /// Carries out a task from the leader. The result shows in a later inventory.
    pub fn storage_task(&self, storage_task: StorageTask) {
        match storage_task {
            StorageTask::Jobs { jobs, in_store, store, is_upload_late } => {
                self.0.config.network.set_upload_late(is_upload_late);
                self.replace_jobs(jobs, in_store, store);
            }
            StorageTask::Remove(shards) => self.unlist(shards, Self::unlink),
            StorageTask::SetAside(shards) => self.unlist(shards, Self::set_aside),
            StorageTask::FreeMemory => self.change(|state| state.free_memory(|_| true)),
            StorageTask::SendInventory => self.change(|_| {}),
            StorageTask::SaveToMemory(id) => _ = self.0.state.lock().for_memory.insert(id),
        }
    }

    /// A sound file that holds the same state as `shard`, though perhaps in other bytes.
    pub(super) fn find_equal(&self, shard: &Shard) -> Option<Shard> {
        let is_equal = |other: &&Shard| (other.id, other.digest) == (shard.id, shard.digest);
        self.0.state.lock().shards.iter().find(is_equal).copied()
    }

    pub(super) fn in_memory(&self, shard: &Shard) -> Option<Bytes> {
        self.0.state.lock().in_memory.get(shard).cloned()
    }

    pub(super) fn has(&self, shard: &Shard) -> bool {
        self.0.state.lock().shards.contains(shard)
    }

    /// Changes the state and reports it under one lock, so that inventories stay in order.
    pub(super) fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.0.state.lock();
        let result = change(&mut state);
        if state.has_verified_existing {
            (self.0.on_event)(ShardStoreEvent::Inventory(Inventory {
                shards: state.shards.iter().copied().collect(),
                saved: state.saved.values().copied().collect(),
                damaged: state.damaged.iter().copied().collect(),
                may_have_more: !state.is_listed || !state.unread.is_disjoint(&state.damaged),
                in_memory: state.in_memory.keys().copied().collect(),
                jobs: state.jobs.iter().map(|(&job_id, job)| (job_id, job.outcome())).collect(),
                uploaded_bytes: Vec::from_iter(
                    state.jobs.iter().filter_map(|(&id, it)| Some((id, it.uploaded_bytes?))),
                ),
                disk_trouble: state.disk_trouble.clone(),
                store_log_ids: state.store_log_ids.clone(),
            }));
        }
        result
    }
}
