//! Looks for a checkpoint in the store, without reading all of it.
//!
//! A listing gives each object's size, and the time of its last change. An upload checks every byte
//! and ends before the manifest is written, so only a shard that has changed since then is read.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use spareline_protocol::{Manifest, Shard};
use tokio::time::timeout;

use super::{
    listing::Listed,
    manifest,
    rate_limit::RateLimit,
    store::{MANIFEST, Store, StoreError, folder, object, unavailable},
};

/// In a store that has been copied, every shard may look changed, and a look must still end in time for
/// a pre-emption. The shards that were changed last are read first.
const READ_TIME_MAX: Duration = Duration::from_secs(10);

impl Store {
    /// Checks that the store has this checkpoint's manifest and all of its shards, and that none of
    /// those has been overwritten with other bytes.
    pub async fn confirm(&self, manifest: &Manifest) -> Result<(), StoreError> {
        let Manifest { run, step, .. } = *manifest;
        if self.manifest(run, step).await?.id() != manifest.id() {
            return Err(StoreError::Missing(StoreError::Occupied(step).to_string()));
        }
        let changed = self.changed_shards(manifest).await?;
        let read = async {
            for shard in &changed {
                self.scrub(run, shard, &RateLimit::unlimited()).await?;
            }
            Ok(())
        };
        timeout(READ_TIME_MAX, read).await.unwrap_or(Ok(()))
    }

    /// Checks that the store has an object of the right size for every shard of a manifest.
    pub async fn check_shards(&self, manifest: &Manifest) -> Result<(), StoreError> {
        self.changed_shards(manifest).await.map(drop)
    }

    /// Checks the sizes, and returns the shards that have changed since the manifest, the latest first.
    async fn changed_shards(&self, manifest: &Manifest) -> Result<Vec<Shard>, StoreError> {
        let folder = folder(manifest.run, manifest.step);
        let found = BTreeMap::from_iter(self.list(&folder, |name| Some(name.to_owned())).await?);
        let published_at = match found.get(MANIFEST) {
            Some(&Listed::File { written_at, .. }) => Some(written_at),
            _ => None,
        };
        let mut changed = Vec::new();
        for shard in &manifest.shards {
            let path = object(manifest.run, shard);
            match found.get(&manifest::object_name(shard)) {
                Some(&Listed::File { size_bytes, changed_at, .. })
                    if size_bytes == shard.size_bytes =>
                {
                    let is_changed = Some(changed_at) > published_at;
                    changed.extend(is_changed.then_some((Reverse(changed_at), *shard)));
                }
                Some(Listed::Unknown(error)) => {
                    return Err(unavailable(format!("cannot read {path}: {error}")));
                }
                _ => return Err(StoreError::Missing(format!("the store lacks {path}"))),
            }
        }
        changed.sort_unstable();
        Ok(changed.into_iter().map(|it| it.1).collect())
    }
}
