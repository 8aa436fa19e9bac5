//! The part of a host that looks after the shards on its disk.
//!
//! The shard store decides nothing. It stores, copies, uploads and removes as it is told, and reports
//! what it has. A shard enters the inventory only after its file and its folder are synced and
//! the history says so, and leaves it as soon as any reading shows damage.
//!
//! It runs as tasks on the host's runtime. Files and hashing go to the blocking pool.

mod direct;
mod disk;
mod draft;
mod jobs;
mod load;
mod name;
mod partial;
mod serve;
mod stream;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;
use spareline_net::Network;
use spareline_node::{History, Hooks};
use spareline_protocol::{Inventory, JobId, LogId, RunId, Shard, ShardId, Step, StorageTask};
use tokio::sync::{OnceCell, Semaphore};

pub use self::draft::Draft;
use self::{draft::Spool, jobs::Assigned};
use crate::{RunIndex, Store};

/// Shards that a host has on their way in at once.
const FETCHES_MAX: usize = 4;

pub struct Config {
    pub run: RunId,
    /// The durable tier: a folder or an `s3://` URL.
    pub store: Option<String>,
    /// The host's folder. Shards go in `shards/RUN` under it.
    pub dir: PathBuf,
    pub network: Network,
    pub history: History,
    pub hooks: Hooks,
}

#[derive(Debug)]
pub enum ShardStoreEvent {
    /// The verified bytes, or `None` if no holder gave them.
    Fetched(ShardId, Option<Bytes>),
    Inventory(Inventory),
}

/// A handle on the shard store. Its methods must be called inside the runtime, and never block.
#[derive(Clone)]
pub struct ShardStore(Arc<Shared>);

struct Shared {
    config: Config,
    folder: PathBuf,
    on_event: Box<dyn Fn(ShardStoreEvent) + Send + Sync>,
    state: Mutex<State>,
    log_index: AtomicU64,
    /// Built on first use: most hosts of a large run never touch the store.
    store: OnceCell<Store>,
    manifests: tokio::sync::Mutex<RunIndex>,
    /// One thread changes files and one reads them, which bounds the threads that are used.
    writing: Arc<tokio::sync::Mutex<()>>,
    reading: Arc<tokio::sync::Mutex<()>>,
    /// The turn to load. It holds what has been loaded, and so checked, before the first inventory.
    loaded: tokio::sync::Mutex<BTreeSet<Shard>>,
    /// Whether the folder has been cleared of what the last life left half written.
    is_swept: Mutex<bool>,
    fetches: Semaphore,
    spool: Arc<Spool>,
}

#[derive(Default)]
struct State {
    /// Until the files of the last life are verified, an inventory would call them lost.
    has_taken_stock: bool,
    /// A second reading would itself be stale by the time it took, so for that long the first
    /// one stands. After a blackout, this spares the restore a pass over every shard.
    trusted_until: Option<tokio::time::Instant>,
    shards: BTreeMap<ShardId, Shard>,
    /// Downloads that the disk did not take, all of one step. The leader has them freed.
    in_memory: BTreeMap<Shard, Bytes>,
    jobs: BTreeMap<JobId, Assigned>,
    /// The checkpoints that the log lists in the store.
    in_store: Vec<Step>,
    store_log_ids: Vec<LogId>,
    disk_trouble: Option<String>,
    damaged_count: u64,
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
            folder: config.dir.join("shards").join(config.run.to_string()),
            config,
            on_event: Box::new(on_event),
            state: Mutex::default(),
            log_index: AtomicU64::new(0),
            store: OnceCell::new(),
            manifests: Default::default(),
            writing: Arc::default(),
            reading: Arc::default(),
            loaded: Default::default(),
            is_swept: Mutex::new(false),
            fetches: Semaphore::new(FETCHES_MAX),
            spool: Arc::default(),
        }));
        tokio::spawn(shard_store.clone().watch_disk());
        shard_store
    }

    /// Sets the log entry that later lines of the history follow from.
    pub fn note_log_index(&self, index: u64) {
        self.0.log_index.fetch_max(index, Relaxed);
    }

    pub fn storage_task(&self, storage_task: StorageTask) {
        match storage_task {
            StorageTask::Jobs { jobs, in_store } => self.replace_jobs(jobs, in_store),
            StorageTask::Remove(ids) => self.unlist(&ids, Self::unlink),
            StorageTask::SetAside(ids) => self.unlist(&ids, Self::set_aside),
            StorageTask::FreeMemory => self.change(|state| state.in_memory.clear()),
            StorageTask::SendInventory => self.change(|_| {}),
        }
    }

    fn find(&self, id: ShardId) -> Option<Shard> {
        self.0.state.lock().shards.get(&id).copied()
    }

    fn in_memory(&self, shard: &Shard) -> Option<Bytes> {
        self.0.state.lock().in_memory.get(shard).cloned()
    }

    fn has(&self, shard: &Shard) -> bool {
        self.find(shard.id) == Some(*shard)
    }

    /// Changes the state and reports it under one lock, so that inventories stay in order.
    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.0.state.lock();
        let result = change(&mut state);
        if state.has_taken_stock {
            (self.0.on_event)(ShardStoreEvent::Inventory(Inventory {
                shards: state.shards.values().copied().collect(),
                in_memory: state.in_memory.keys().copied().collect(),
                jobs: state.jobs.iter().map(|(&job_id, job)| (job_id, job.outcome())).collect(),
                disk_trouble: state.disk_trouble.clone(),
                damaged_count: state.damaged_count,
                store_log_ids: state.store_log_ids.clone(),
            }));
        }
        result
    }
}
