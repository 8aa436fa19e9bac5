//! Objects whose names say how far a run's log has come. Each holds the number of the latest step.
//!
//! A manifest shows that only once in a checkpoint interval. Meanwhile an old or cloned log would go
//! on, use step numbers again and delete the other's checkpoints.

use std::collections::BTreeSet;

use object_store::{ObjectStoreExt, PutPayload, path::Path};
use spareline_protocol::{LogId, RunId, Step};

use super::store::{Store, StoreError, unavailable};

/// It sorts before the checkpoints, so that a listing of the folder still ends with the newest.
const PREFIX: &str = "committed-";

impl Store {
    /// The entries that leaders have marked as committed.
    pub(super) async fn marks(&self, run: RunId) -> Result<Vec<LogId>, StoreError> {
        if !self.may_have(run).await? {
            return Ok(Vec::new());
        }
        let log_id = |name: &str| parse_log_id(name.strip_prefix(PREFIX)?);
        let marks = self.list(&Path::from(run.to_string()), log_id).await?;
        Ok(marks.into_iter().map(|(log_id, _)| log_id).collect())
    }

    /// The step in the latest mark. One that an earlier release has written has none.
    pub async fn marked_step(&self, run: RunId) -> Result<Option<Step>, StoreError> {
        let Some(latest) = self.marks(run).await?.into_iter().max() else { return Ok(None) };
        let bytes = self.client().await?.get(&path(run, latest)).await?.bytes().await?;
        Ok(String::from_utf8_lossy(&bytes).parse().ok().map(Step))
    }

    /// Marks an entry as committed, and keeps one earlier mark. It writes nothing to a bare mount
    /// point, nor beside another leader's mark that the log has not been `checked` against.
    pub async fn mark(
        &self,
        run: RunId,
        (committed, step): (LogId, Step),
        checked: &BTreeSet<LogId>,
    ) -> Result<(), StoreError> {
        let earlier = self.marks(run).await?;
        let is_covered =
            |it: &LogId| *it < committed && (it.term == committed.term || checked.contains(it));
        if !earlier.iter().all(is_covered) || self.latest_record(run).await?.is_none() {
            return Ok(());
        }
        self.keep_strangers_out(run, None).await?;
        let objects = self.client().await?;
        // The latest stays, and the others go first, so that a store which refuses deletions gets no more.
        let latest = earlier.iter().max();
        for &log_id in earlier.iter().filter(|&it| Some(it) != latest) {
            objects.delete(&path(run, log_id)).await.map_err(unavailable)?;
        }
        objects
            .put(&path(run, committed), PutPayload::from(step.0.to_string()))
            .await
            .map_err(unavailable)?;
        Ok(())
    }
}

fn path(run: RunId, log_id: LogId) -> Path {
    Path::from(format!("{run}/{PREFIX}{}", name_of(log_id)))
}

/// An entry, as the names of objects spell it.
pub(super) fn name_of(log_id: LogId) -> String {
    format!("term-{}-index-{}", log_id.term, log_id.index)
}

pub(super) fn parse_log_id(name: &str) -> Option<LogId> {
    let (term, index) = name.strip_prefix("term-")?.split_once("-index-")?;
    Some(LogId { term: term.parse().ok()?, index: index.parse().ok()? })
}
