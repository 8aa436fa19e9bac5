//! What the store knows of whole runs. Coordinators check their logs against it.

use std::collections::{BTreeMap, BTreeSet};

use spareline_protocol::{LogId, RunId, Step};

use super::{Store, StoreError};

/// A run that has a complete checkpoint in the store.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredRun {
    pub id: RunId,
    pub name: String,
    /// The run whose checkpoint this one started from.
    pub origin: Option<RunId>,
    /// The step of its latest checkpoint.
    pub step: Step,
    /// The log entries that its manifests show to be committed. The latest does not imply the
    /// others: a log that lost its end and went on has written later entries than those it lost.
    pub log_ids: BTreeSet<LogId>,
}

/// The manifests that have been read so far, so that each is downloaded only once.
#[derive(Debug, Default)]
pub struct RunIndex(BTreeMap<(RunId, Step), StoredRun>);

impl RunIndex {
    /// What the store has of this run now. A run with no manifest at all is `None`. One that has
    /// only unreadable manifests is an error, since it could be any run.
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
                    self.0.insert((id, step), StoredRun { id, name, origin, step, log_ids });
                }
                Err(error @ StoreError::Unavailable(_)) => return Err(error),
                Err(error) => damage = Some(error),
            }
        }
        // After an accepted loss, the highest step need not be the latest in the log.
        let manifests = self.0.values().filter(|run| run.id == id);
        let latest = manifests.clone().max_by_key(|run| &run.log_ids);
        let log_ids = manifests.flat_map(|run| run.log_ids.iter().copied()).collect();
        match (latest, damage) {
            (None, Some(error)) => Err(error),
            (latest, _) => Ok(latest.map(|latest| StoredRun { log_ids, ..latest.clone() })),
        }
    }
}
