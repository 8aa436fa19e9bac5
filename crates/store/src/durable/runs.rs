//! What the store knows of whole runs. Coordinators check their logs against it.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    os::unix::fs::MetadataExt,
};

use object_store::{ObjectStoreExt, path::Path};
use rustix::process::getegid;
use spareline_node::{StoreFolder, durable};
use spareline_protocol::{LogId, RunId, RunRecord, Step};

use super::{
    listing::Listed,
    manifest::{check_checksum, with_checksum},
    marks::{name_of, parse_log_id},
    store::{Store, StoreError, unavailable},
    umask::{bits_of_writers, lets_all_write},
};
use crate::blocking::blocking;

const RECORD: &str = "run.json";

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
    /// The log entries that its manifests, record and marks prove to be committed. All are needed, not
    /// only the latest: a log that lost entries and continued has newer entries than those it lost.
    pub log_ids: BTreeSet<LogId>,
    /// Its record, if that can be read.
    pub record: Option<RunRecord>,
}

/// The manifests that have been read so far, so that each is downloaded only once.
#[derive(Debug, Default)]
pub struct RunIndex(BTreeMap<(RunId, Step), StoredRun>);

impl RunIndex {
    /// Reads all that can be read of this run now. If that does not show the run's name, it is an error.
    pub async fn read(
        &mut self,
        store: &Store,
        id: RunId,
    ) -> Result<Option<StoredRun>, StoreError> {
        self.read_all_after(store, id, Step(u64::MAX)).await
    }

    /// The same, but fails if the store does not give a manifest of a step after `known`. Such a
    /// manifest may show that the log has lost entries.
    pub async fn read_all_after(
        &mut self,
        store: &Store,
        id: RunId,
        known: Step,
    ) -> Result<Option<StoredRun>, StoreError> {
        let steps = store.steps(id).await?;
        self.0.retain(|(run, step), _| *run != id || steps.contains(step));
        let (mut damage, mut unread) = (None, None);
        for step in steps {
            if self.0.contains_key(&(id, step)) {
                continue;
            }
            let manifest = match store.is_published(id, step).await {
                Ok(false) => continue,
                Ok(true) => store.manifest(id, step).await,
                Err(error) => Err(error),
            };
            match manifest {
                Ok(manifest) => {
                    let origin = manifest.origin.map(|origin| origin.run);
                    let (name, log_ids) = (manifest.run_name, [manifest.log_id].into());
                    let run =
                        StoredRun { id, name, origin, step: Some(step), log_ids, record: None };
                    self.0.insert((id, step), run);
                }
                Err(error @ StoreError::Unavailable(_)) if step > known => return Err(error),
                Err(error @ StoreError::Unavailable(_)) => unread = Some((step, error)),
                Err(error) => damage = Some(error),
            }
        }
        // After an accepted loss, the highest step need not be the latest in the log.
        let manifests = self.0.values().filter(|run| run.id == id);
        let latest = manifests.clone().max_by_key(|run| &run.log_ids);
        let (path, marks) = (store.latest_record(id).await?, store.marks(id).await?);
        let (record, of_record) = match store.read_record(path.as_ref()).await {
            Err(StoreError::Damaged(_)) if latest.is_some() => (None, None),
            Err(error) if latest.is_none() => return Err(error),
            // A record's name proves as much as its contents.
            record => (record.ok().flatten(), path.and_then(|it| log_id_in(it.filename()?)?)),
        };
        let log_ids = manifests.flat_map(|run| run.log_ids.iter().copied());
        let log_ids = log_ids.chain(of_record).chain(marks).collect();
        let (step, failure) = unread.unzip();
        match (latest, damage.or(failure.filter(|_| record.is_none()))) {
            (None, Some(error)) => Err(error),
            (Some(latest), _) => Ok(Some(StoredRun { log_ids, record, ..latest.clone() })),
            (None, None) => Ok(record.filter(|it| it.has_begun || step.is_some()).map(|record| {
                let (name, origin) = (record.run_name.clone(), record.origin);
                StoredRun { id, name, origin, step, log_ids, record: Some(record) }
            })),
        }
    }
}

impl Store {
    /// Whether the run's folder is left from a time when other users could write to the store. It
    /// can have any run's name, so a search must pass over it.
    pub async fn is_foreign(&self, run: RunId) -> Result<bool, StoreError> {
        let Some(store) = self.folder.clone() else { return Ok(false) };
        match blocking(move || store.is_foreign(&run.to_string())).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            found => found.map_err(unavailable),
        }
    }

    /// Whether anything of this run may be here. A folder that a stranger has left in the store, or
    /// can write to, is an error.
    pub(super) async fn may_have(&self, run: RunId) -> Result<bool, StoreError> {
        self.client().await?;
        let Some(store) = self.folder.clone() else { return Ok(true) };
        match blocking(move || store.entry(&run.to_string())).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            found => found.map(|_| true).map_err(unavailable),
        }
    }

    /// The run's record, if the store has one.
    pub async fn record(&self, run: RunId) -> Result<Option<RunRecord>, StoreError> {
        self.read_record(self.latest_record(run).await?.as_ref()).await
    }

    async fn read_record(&self, path: Option<&Path>) -> Result<Option<RunRecord>, StoreError> {
        let Some(path) = path else { return Ok(None) };
        // Nothing removes a record, so one that is listed and not found may be there after all.
        let bytes = self.client().await?.get(path).await.map_err(unavailable)?.bytes().await?;
        let record = decode(&bytes).and_then(|record| match record_path(&record) {
            written if written == *path => Ok(Some(record)),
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
        let records = self.list(&folder, |name| Some((log_id_in(name)?, name.to_owned()))).await?;
        let records = records.into_iter().filter(|(_, it)| !matches!(it, Listed::Folder));
        Ok(records.map(|it| it.0).max().map(|(_, name)| folder.join(name)))
    }

    /// Writes a run's record. The caller must know that this is the run's store.
    pub async fn write_record(&self, record: &RunRecord) -> Result<(), StoreError> {
        let objects = self.client().await?;
        if let Some(folder) = self.folder.clone() {
            let run = record.run;
            blocking(move || make_run_folder(&folder, run)).await?;
        }
        self.keep_strangers_out(record.run, None).await?;
        let json = serde_json::to_vec(record).expect("a record has only strings as keys");
        objects
            .put(&record_path(record), with_checksum(&json).into())
            .await
            .map_err(unavailable)?;
        Ok(())
    }
}

/// A run's folder is no more open than its store, and stays so when it is copied elsewhere.
fn make_run_folder(store: &StoreFolder, run: RunId) -> Result<(), StoreError> {
    // A write would recreate the folder if it has disappeared, as on an unmounted volume.
    let found = store.path().metadata().ok().filter(|it| it.is_dir());
    let found = found.ok_or_else(|| unavailable("its folder does not exist; is it mounted?"))?;
    let group = if found.mode() & 0o2000 == 0 { getegid().as_raw() } else { found.gid() };
    let allowed = if lets_all_write() { bits_of_writers(&found, group) } else { 0o775 };
    let mode = found.mode() & allowed | 0o700;
    durable::create_folder(&store.path().join(run.to_string()), mode).map_err(unavailable)?;
    store.entry(&run.to_string()).and_then(|it| durable::sync_path(&it)).map_err(unavailable)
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
    let version = record.log_id.map(|it| format!("{}.", name_of(it)));
    Path::from(format!("{}/{}{RECORD}", record.run, version.unwrap_or_default()))
}

/// The `log_id` of the record with this name, or `None` if the name is not a record's.
fn log_id_in(name: &str) -> Option<Option<LogId>> {
    if name == RECORD {
        return Some(None);
    }
    parse_log_id(name.strip_suffix(RECORD)?.strip_suffix('.')?).map(Some)
}
