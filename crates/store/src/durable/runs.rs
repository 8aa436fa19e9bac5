//! What the store knows of whole runs. Coordinators check their logs against it.

use std::{
    collections::{BTreeMap, BTreeSet},
    env,
    fs::{DirBuilder, File, Metadata},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt},
};

use object_store::{ObjectStoreExt, path::Path};
use spareline_protocol::{LogId, RunId, RunRecord, Step};

use super::{
    manifest::{check_checksum, with_checksum},
    store::{Store, StoreError, is_shared_by_all, unavailable},
};
use crate::blocking::blocking;

const RECORD: &str = "run.json";
/// The variable that lists the uids whose runs count as this user's in a store that all share.
const STORE_USERS: &str = "SPARELINE_STORE_USERS";

/// A run of which the store has a complete checkpoint, or a record that it has begun.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredRun {
    /// The run's ID.
    pub id: RunId,
    /// The run's name.
    pub name: String,
    /// The run whose checkpoint this one started from.
    pub origin: Option<RunId>,
    /// The step of its latest checkpoint, if it has one.
    pub step: Option<Step>,
    /// The log entries that its manifests and its record prove to be committed. All are needed, not
    /// only the latest: a log that lost entries and continued has newer entries than those it lost.
    pub log_ids: BTreeSet<LogId>,
    /// Its record, if that can be read.
    pub record: Option<RunRecord>,
}

/// The manifests that have been read so far, so that each is downloaded only once.
#[derive(Debug, Default)]
pub struct RunIndex(BTreeMap<(RunId, Step), StoredRun>);

impl RunIndex {
    /// Reads what the store has of this run now. If all its manifests are unreadable that is an
    /// error, because the run's name is then unknown.
    pub async fn read(
        &mut self,
        store: &Store,
        id: RunId,
    ) -> Result<Option<StoredRun>, StoreError> {
        let steps = store.steps(id).await?;
        self.0.retain(|(run, step), _| *run != id || steps.contains(step));
        let mut damage = None;
        for step in steps {
            if self.0.contains_key(&(id, step)) || !store.is_published(id, step).await? {
                continue;
            }
            match store.manifest(id, step).await {
                Ok(manifest) => {
                    let origin = manifest.origin.map(|origin| origin.run);
                    let (name, log_ids) = (manifest.run_name, [manifest.log_id].into());
                    let run =
                        StoredRun { id, name, origin, step: Some(step), log_ids, record: None };
                    self.0.insert((id, step), run);
                }
                Err(error @ StoreError::Unavailable(_)) => return Err(error),
                Err(error) => damage = Some(error),
            }
        }
        // After an accepted loss, the highest step need not be the latest in the log.
        let manifests = self.0.values().filter(|run| run.id == id);
        let latest = manifests.clone().max_by_key(|run| &run.log_ids);
        let record = match store.record(id).await {
            Err(StoreError::Damaged(_)) if latest.is_some() => None,
            record => record?,
        };
        let log_ids = manifests.flat_map(|run| run.log_ids.iter().copied());
        let log_ids = log_ids.chain(record.as_ref().and_then(|it| it.log_id)).collect();
        match (latest, damage) {
            (None, Some(error)) => Err(error),
            (Some(latest), _) => Ok(Some(StoredRun { log_ids, record, ..latest.clone() })),
            (None, None) => Ok(record.filter(|record| record.has_begun).map(|record| {
                let (name, origin) = (record.run_name.clone(), record.origin);
                StoredRun { id, name, origin, step: None, log_ids, record: Some(record) }
            })),
        }
    }
}

impl Store {
    /// Whether all users share this store, and the run's folder is not this user's. Anybody can have
    /// put it there, under any run's name, and it may be closed. So a search must pass over it.
    pub async fn is_foreign(&self, run: RunId) -> Result<bool, StoreError> {
        let Some(store) = self.folder.clone() else { return Ok(false) };
        let look = move || {
            if !is_shared_by_all(&store.metadata()?) {
                return Ok(false);
            }
            let folder = store.join(run.to_string());
            match folder.symlink_metadata() {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(true),
                found => found.map(|it| !counts_as_ours(&folder, &it)),
            }
        };
        blocking(look).await.map_err(unavailable)
    }

    /// Whether anything of this run may be here. Call it before reading what no log vouches for.
    ///
    /// In a store that all share, an id proves nothing: once the run's folder has been removed, anybody
    /// can take its name. So another user's is an error. If there is none, read nothing, because
    /// theirs can appear at any moment.
    pub(super) async fn may_have(&self, run: RunId) -> Result<bool, StoreError> {
        self.client()?;
        let Some(store) = self.folder.clone() else { return Ok(true) };
        blocking(move || may_have(&store, run)).await
    }

    /// The run's record, if the store has one.
    pub async fn record(&self, run: RunId) -> Result<Option<RunRecord>, StoreError> {
        let Some(path) = self.latest_record(run).await? else { return Ok(None) };
        // Nothing removes a record, so one that is listed and not found may be there after all.
        let bytes = self.client()?.get(&path).await.map_err(unavailable)?.bytes().await?;
        let record = decode(&bytes).and_then(|record| match record_path(&record) {
            written if written == path => Ok(Some(record)),
            written => Err(format!("it has the contents of {written}")),
        });
        record.map_err(|why| StoreError::Damaged(format!("cannot read {path}: {why}")))
    }

    /// The object that has the run's record as of the latest log entry.
    pub(super) async fn latest_record(&self, run: RunId) -> Result<Option<Path>, StoreError> {
        if !self.may_have(run).await? {
            return Ok(None);
        }
        let folder = Path::from(run.to_string());
        let listing = self.client()?.list_with_delimiter(Some(&folder)).await;
        let paths = listing.map_err(unavailable)?.objects.into_iter().map(|it| it.location);
        let records = paths.filter_map(|path| Some((log_id_in(path.filename()?)?, path)));
        Ok(records.max().map(|(_, path)| path))
    }

    /// Writes a run's record. The caller must know that this is the run's store.
    pub async fn write_record(&self, record: &RunRecord) -> Result<(), StoreError> {
        let objects = self.client()?;
        if let Some(folder) = self.folder.clone() {
            let run = record.run;
            blocking(move || make_run_folder(&folder, run)).await?;
        }
        let json = serde_json::to_vec(record).expect("a record has only strings as keys");
        objects
            .put(&record_path(record), with_checksum(&json).into())
            .await
            .map_err(unavailable)?;
        Ok(())
    }
}

fn counts_as_ours(folder: &std::path::Path, found: &Metadata) -> bool {
    let listed = env::var(STORE_USERS).unwrap_or_default();
    listed.split(',').any(|it| it.trim().parse() == Ok(found.uid()))
        || spareline_node::is_ours(folder, found)
}

fn may_have(store: &std::path::Path, run: RunId) -> Result<bool, StoreError> {
    if !store.metadata().is_ok_and(|it| is_shared_by_all(&it)) {
        return Ok(true);
    }
    let folder = store.join(run.to_string());
    match folder.symlink_metadata() {
        Ok(it) if spareline_node::is_roots(&it) || counts_as_ours(&folder, &it) => Ok(true),
        Ok(it) => Err(unavailable(format!(
            "{} belongs to another user (uid {}), and anybody can take a run's name in this store; \
             if that user has made the run and you trust them, add their uid to {STORE_USERS} to \
             read it, and otherwise move to a store of your own",
            folder.display(),
            it.uid()
        ))),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        Err(error) => Err(unavailable(error)),
    }
}

/// A store's own mode says who may read it, except in one that all users share, as they do `/tmp`.
/// A run in a private store gets a private folder too, which stays so when it is copied elsewhere.
fn make_run_folder(store: &std::path::Path, run: RunId) -> Result<(), StoreError> {
    // A write would recreate the folder if it has disappeared, as on an unmounted volume.
    let found = store.metadata().ok().filter(|it| it.is_dir());
    let found = found.ok_or_else(|| unavailable("its folder does not exist; is it mounted?"))?;
    spareline_node::existing_path(store).map_err(unavailable)?;
    let is_private = found.mode() & 0o077 == 0;
    let mode = if is_private || is_shared_by_all(&found) { 0o700 } else { 0o777 };
    match DirBuilder::new().mode(mode).create(store.join(run.to_string())) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
        made => made.and_then(|()| File::open(store)?.sync_all()).map_err(unavailable)?,
    }
    spareline_node::existing_path(&store.join(run.to_string())).map(drop).map_err(unavailable)
}

fn decode(bytes: &[u8]) -> Result<RunRecord, String> {
    // The first release wrote no checksum.
    if !bytes.starts_with(br#"{"run":"#) {
        check_checksum(bytes)?;
    }
    serde_json::from_slice(bytes).map_err(|error| error.to_string())
}

/// Each version of a record has a name of its own. A host may be paused in the middle of a write,
/// and must not replace a later version when it wakes.
fn record_path(record: &RunRecord) -> Path {
    let version = record.log_id.map(|it| format!("term-{}-index-{}.", it.term, it.index));
    Path::from(format!("{}/{}{RECORD}", record.run, version.unwrap_or_default()))
}

/// The `log_id` of the record with this name, or `None` if the name is not a record's.
fn log_id_in(name: &str) -> Option<Option<LogId>> {
    if name == RECORD {
        return Some(None);
    }
    let version = name.strip_suffix(RECORD)?.strip_prefix("term-")?.strip_suffix('.')?;
    let (term, index) = version.split_once("-index-")?;
    Some(Some(LogId { term: term.parse().ok()?, index: index.parse().ok()? }))
}
