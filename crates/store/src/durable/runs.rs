//! What the store knows of whole runs. Coordinators check their logs against it.

use std::collections::{BTreeMap, BTreeSet};

use object_store::ObjectStoreExt;
use spareline_protocol::{LogId, RunId, RunRecord, Step};

use super::store::{Store, StoreError, record_path, unavailable};
use crate::blocking::blocking;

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
    /// The run's record, if the store has one.
    pub async fn record(&self, run: RunId) -> Result<Option<RunRecord>, StoreError> {
        let path = record_path(run);
        let bytes = match self.client()?.get(&path).await {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            found => found?.bytes().await?,
        };
        serde_json::from_slice(&bytes)
            .map_err(|error| StoreError::Damaged(format!("cannot read {path}: {error}")))
    }

    /// Writes or replaces a run's record. The caller must know that this is the run's store.
    pub async fn write_record(&self, record: &RunRecord) -> Result<(), StoreError> {
        // A write would recreate the folder if it has disappeared, as on an unmounted volume.
        if let Some(folder) = self.folder.clone()
            && !blocking(move || folder.is_dir()).await
        {
            return Err(unavailable("its folder does not exist; is it mounted?"));
        }
        // A host that was paused may run an old job after a newer record has been written.
        let is_newer = |it: RunRecord| it.log_id > record.log_id;
        if self.record(record.run).await.ok().flatten().is_some_and(is_newer) {
            return Ok(());
        }
        let json = serde_json::to_vec(record).expect("a record has only strings as keys");
        self.client()?.put(&record_path(record.run), json.into()).await.map_err(unavailable)?;
        Ok(())
    }
}
