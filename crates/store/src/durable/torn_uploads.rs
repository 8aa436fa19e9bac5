//! Frees the room of uploads that will not be finished, when the next one needs it.

use object_store::ObjectStoreExt;
use spareline_protocol::{RunId, Step};

use super::store::{Store, StoreError, folder, unavailable};
use crate::blocking::blocking;

impl Store {
    /// Removes the shards of the steps between these two that have no manifest, not even one that
    /// is set aside. Unlike a sweep, it needs no newer checkpoint, and so never removes a manifest.
    pub async fn clear_torn(
        &self,
        run: RunId,
        after: Step,
        before: Step,
    ) -> Result<(), StoreError> {
        for step in self.steps(run).await?.into_iter().filter(|&it| after < it && it < before) {
            let folder = folder(run, step);
            let files = self.list(&folder, |name| Some(name.to_owned())).await?;
            if files.iter().any(|(name, _)| name.ends_with(".json")) {
                continue;
            }
            for (name, _) in files.iter().filter(|(name, _)| name.contains(".safetensors")) {
                if self.is_published(run, step).await? {
                    break;
                }
                // The client of a folder refuses the name of a staging file.
                if let Some(root) = &self.folder {
                    let path = root.path().join(folder.as_ref()).join(name);
                    blocking(|| std::fs::remove_file(path)).await.map_err(unavailable)?;
                } else {
                    let path = folder.clone().join(name.as_str());
                    self.client().await?.delete(&path).await.map_err(unavailable)?;
                }
            }
        }
        Ok(())
    }
}
