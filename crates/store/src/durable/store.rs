//! Uploading, downloading, publishing and removing checkpoints.

use std::{collections::BTreeSet, fs::File, io, ops::Range, os::unix::fs::MetadataExt, sync::Arc};

use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use object_store::{MultipartUpload, ObjectStore, ObjectStoreExt, path::Path};
use spareline_node::{Hooks, StoreFolder};
use spareline_protocol::{
    CheckpointId, LogId, Manifest, RunId, STORE_PART_BYTES, Shard, ShardId, Step,
};

use super::{
    clients::{Clients, Root},
    listing::{Listed, list_bucket, list_local},
    manifest,
    rate_limit::RateLimit,
    umask,
};
use crate::{
    blocking::blocking,
    shard_bytes::{buffer_for, gather},
};

pub(super) const MANIFEST: &str = "manifest.json";
/// How the name of a manifest begins once the run has saved its step again after `accept-loss`.
const SET_ASIDE: &str = "set-aside.";
/// The part size for a folder. A folder accepts any size, and small parts keep the rate even.
const FOLDER_PART_BYTES: u64 = 1 << 20;
/// S3 takes about 3,500 writes a second under one prefix, which are only 29 GB in the smallest parts.
/// So a large shard has about this many parts, of up to the next size.
const PARTS_WANTED: u64 = 32;
const PART_BYTES_MAX: u64 = 64 << 20;
/// The most parts that S3 accepts in one upload.
const PARTS_MAX: u64 = 10_000;
/// A store that refuses to delete more checkpoints than this counts as failing.
const LOCKED_MAX: usize = 4;
/// One request moves under 100 MB/s on S3.
const PARTS_IN_FLIGHT: usize = 8;

/// Why a request to the store failed.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// The store has the whole object, and its bytes are wrong.
    #[error("{0}")]
    Damaged(String),
    /// The object is absent or too short. That does not prove damage, because it may still be being
    /// copied.
    #[error("{0}")]
    Missing(String),
    /// The store already has a different checkpoint of this step, which is not retired.
    #[error("the store has another checkpoint of step {0}")]
    Occupied(Step),
    /// The store cannot be reached, or is not this run's store. Nothing is known about the object.
    #[error("{0}")]
    Unavailable(String),
}

impl From<object_store::Error> for StoreError {
    fn from(error: object_store::Error) -> Self {
        match error {
            object_store::Error::NotFound { path, .. } => {
                Self::Missing(StoreFolder::with_names(&format!("the store lacks {path}")))
            }
            error => unavailable(error),
        }
    }
}

/// Converts the error of a request for which "not found" refers to the bucket or the folder, and
/// not to a checkpoint.
pub(super) fn unavailable(error: impl ToString) -> StoreError {
    StoreError::Unavailable(StoreFolder::with_names(&error.to_string()))
}

/// A folder or a bucket that holds the checkpoints of any number of runs.
#[derive(Clone)]
pub struct Store {
    pub(super) root: Arc<Root>,
    pub(super) folder: Option<Arc<StoreFolder>>,
    pub(super) hooks: Hooks,
}

impl Store {
    /// Subjects every request to a drill's faults.
    #[must_use]
    pub fn with_hooks(self, hooks: Hooks) -> Self {
        Self { hooks, ..self }
    }

    async fn clients(&self) -> Result<&Clients, StoreError> {
        if !self.hooks.switches().can_reach_store() {
            return Err(unavailable("it refuses requests"));
        }
        self.root.clients().await.map_err(unavailable)
    }

    pub(super) async fn client(&self) -> Result<&dyn ObjectStore, StoreError> {
        Ok(&*self.clients().await?.objects)
    }

    async fn uploader(&self) -> Result<&dyn ObjectStore, StoreError> {
        Ok(&*self.clients().await?.uploads)
    }

    /// A part goes at full speed, so it grows no larger than a second of the rate.
    fn part_bytes(&self, shard: &Shard, rate_limit: &RateLimit) -> u64 {
        if self.folder.is_some() {
            return FOLDER_PART_BYTES;
        }
        let wanted = (shard.size_bytes / PARTS_WANTED).min(rate_limit.bytes_per_s_max());
        wanted.next_multiple_of(FOLDER_PART_BYTES).clamp(STORE_PART_BYTES, PART_BYTES_MAX)
    }

    /// Checks that this is the run's store. It must have one of the checkpoints that the log has
    /// `listed`, or a newer one, which happens if the log has lost its last entries. If the log
    /// lists none, the store must have the run's record or any of its checkpoints.
    ///
    /// An unmounted mount point, an emptied folder and a bucket that answers 404 all look like a
    /// working store that is empty. Only the log's knowledge tells them apart.
    ///
    /// A folder that another user has left in the place of the run's is refused. Its links would lead
    /// a write or a sweep to any of this user's files.
    pub async fn check_present(&self, run: RunId, listed: &[Step]) -> Result<(), StoreError> {
        let absent = || {
            unavailable(match listed.last() {
                Some(newest) => format!(
                    "it shows none of this run's checkpoints, though step {newest} was stored there; \
                     is it mounted?"
                ),
                None => "it lacks the record that `spareline init` leaves of a run; is it mounted?"
                    .into(),
            })
        };
        if !self.may_have(run).await? {
            return Err(absent());
        }
        for &step in listed.iter().rev() {
            match self.is_published(run, step).await {
                Ok(true) => return Ok(()),
                Ok(false) => {}
                // The run's record tells an outage from a manifest that cannot be read.
                Err(error) => {
                    if let Err(StoreError::Unavailable(_)) = self.record(run).await {
                        return Err(error);
                    } else if self.steps(run).await?.contains(&step) {
                        return Ok(());
                    }
                }
            }
        }
        if listed.is_empty() && self.latest_record(run).await?.is_some() {
            return Ok(());
        }
        for step in self.steps(run).await?.into_iter().filter(|step| Some(step) > listed.last()) {
            if self.is_published(run, step).await? {
                return Ok(());
            }
        }
        Err(absent())
    }

    /// Whether the store has a checkpoint of this step other than those that `is_known` accepts.
    /// A manifest that cannot be read is passed to it as `None`.
    async fn has_unknown(
        &self,
        run: RunId,
        step: Step,
        is_known: impl Fn(Option<CheckpointId>) -> bool,
    ) -> Result<bool, StoreError> {
        if !self.is_published(run, step).await? {
            return Ok(false);
        }
        match self.manifest(run, step).await {
            Ok(manifest) => Ok(!is_known(Some(manifest.id()))),
            Err(StoreError::Damaged(_)) => Ok(!is_known(None)),
            Err(error) => Err(error),
        }
    }

    /// The runs that have anything here.
    pub async fn runs(&self) -> Result<Vec<RunId>, StoreError> {
        self.folders(&Path::default(), |name| manifest::hex(name).map(RunId)).await
    }

    /// The steps for which a run has any object here, oldest first. Unfinished uploads are
    /// included.
    pub async fn steps(&self, run: RunId) -> Result<Vec<Step>, StoreError> {
        if !self.may_have(run).await? {
            return Ok(Vec::new());
        }
        let step_of = |name: &str| name.strip_prefix("step-")?.parse().ok().map(Step);
        self.folders(&Path::from(run.to_string()), step_of).await
    }

    /// The entries of a folder whose names `parse` knows.
    pub(super) async fn list<T: Send + 'static>(
        &self,
        folder: &Path,
        parse: fn(&str) -> Option<T>,
    ) -> Result<Vec<(T, Listed)>, StoreError> {
        let (objects, folder) = (self.client().await?, folder.clone());
        let Some(root) = self.folder.clone() else {
            return list_bucket(objects, &folder, parse).await.map_err(unavailable);
        };
        let list = move || list_local(&root.path().join(folder.as_ref()), parse);
        blocking(list).await.map_err(unavailable)
    }

    /// Those of them that may be folders, in ascending order.
    async fn folders<T: Ord + Send + 'static>(
        &self,
        parent: &Path,
        parse: fn(&str) -> Option<T>,
    ) -> Result<Vec<T>, StoreError> {
        let entries = self.list(parent, parse).await?.into_iter();
        let folders = entries.filter(|(_, it)| !matches!(it, Listed::File { .. }));
        Ok(Vec::from_iter(BTreeSet::from_iter(folders.map(|(name, _)| name))))
    }

    /// Reads and verifies the manifest of a checkpoint.
    pub async fn manifest(&self, run: RunId, step: Step) -> Result<Manifest, StoreError> {
        let path = folder(run, step).join(MANIFEST);
        if !self.may_have(run).await? {
            return Err(StoreError::Missing(format!("the store lacks {path}")));
        }
        let bytes = self.client().await?.get(&path).await?.bytes().await?;
        let damaged = |why: String| StoreError::Damaged(format!("cannot read {path}: {why}"));
        let manifest = manifest::decode(&bytes).map_err(damaged)?;
        if (manifest.run, manifest.step) != (run, step) {
            return Err(damaged(format!(
                "it is of step {} of run {}",
                manifest.step, manifest.run
            )));
        }
        Ok(manifest)
    }

    /// Whether this step has a manifest, which means that its upload finished. The manifest may be
    /// damaged.
    pub async fn is_published(&self, run: RunId, step: Step) -> Result<bool, StoreError> {
        Ok(self.size_of(&folder(run, step).join(MANIFEST)).await?.is_some())
    }

    /// Whether the shard's object exists and has the right size. Its checksum is not verified.
    pub async fn has(&self, run: RunId, shard: &Shard) -> Result<bool, StoreError> {
        Ok(self.size_of(&object(run, shard)).await? == Some(shard.size_bytes))
    }

    async fn size_of(&self, path: &Path) -> Result<Option<u64>, StoreError> {
        match self.client().await?.head(path).await {
            Ok(meta) => Ok(Some(meta.size)),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(unavailable(error)),
        }
    }

    /// Uploads what `read` gives for each range of the shard, in order. If a read fails, the
    /// store gets nothing.
    pub async fn upload<E: From<StoreError>, F: Future<Output = Result<Bytes, E>>>(
        &self,
        run: RunId,
        shard: &Shard,
        mut read: impl FnMut(Range<u64>) -> F,
        rate_limit: &RateLimit,
    ) -> Result<(), E> {
        let before = self.checked_folder(run).await?;
        self.keep_strangers_out(run, Some(shard.id.step)).await?;
        let (path, size_bytes) = (object(run, shard), shard.size_bytes);
        let part_bytes = self.part_bytes(shard, rate_limit);
        if self.folder.is_none() && size_bytes <= part_bytes {
            rate_limit.admit(&(0..size_bytes)).await;
            let bytes = read(0..size_bytes).await?;
            self.uploader().await?.put(&path, bytes.into()).await.map_err(unavailable)?;
            rate_limit.wait_for_bytes(size_bytes).await;
            return Ok(());
        }
        let upload = self.uploader().await?.put_multipart(&path).await.map_err(unavailable)?;
        let mut unfinished = AbortOnDrop(Some(upload), self.folder.clone());
        // In a folder, the file is open now and still empty. It gets bytes only if it lies in the
        // folder that was checked.
        let after = self.checked_folder(run).await?;
        if before.map(|it| it.identity) != after.as_ref().map(|it| it.identity) {
            return Err(unavailable("its folder has just been replaced").into());
        }
        drop(after);
        let upload = unfinished.0.as_mut().expect("it was just set");
        let reads = stream::iter(parts(size_bytes, part_bytes))
            .then(|range| read(range.clone()).map_ok(|bytes| (range, bytes)));
        let sends = reads.map_ok(|(range, bytes)| {
            let send = upload.put_part(bytes.into());
            async move {
                rate_limit.admit(&range).await;
                self.client().await?;
                Ok(send.await.map_err(unavailable)?)
            }
        });
        // Uploads run during training, when memory is scarce, so they hold a quarter of the shard.
        let in_flight = ((size_bytes / part_bytes / 4) as usize).clamp(2, PARTS_IN_FLIGHT);
        sends.try_buffered(in_flight).try_collect::<()>().await?;
        upload.complete().await.map_err(unavailable)?;
        unfinished.0 = None;
        rate_limit.wait_for_bytes(size_bytes).await;
        Ok(())
    }

    /// Comes before each write, which under an open umask makes files that anybody could change.
    pub(super) async fn keep_strangers_out(
        &self,
        run: RunId,
        step: Option<Step>,
    ) -> Result<(), StoreError> {
        let Some(store) = self.folder.clone().filter(|_| umask::lets_all_write()) else {
            return Ok(());
        };
        let close = move || {
            let step = step.map(|step| store.path().join(folder(run, step).as_ref()));
            umask::close(&store.path().metadata()?, &store.entry(&run.to_string())?, step)
        };
        match blocking(close).await {
            // The write itself says what is missing.
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            closed => closed.map_err(unavailable),
        }
    }

    /// Opens the run's own folder, to notice if its volume is unmounted under an upload.
    /// That is made with the run's record, so a store without it is absent.
    async fn checked_folder(&self, run: RunId) -> Result<Option<OpenFolder>, StoreError> {
        let Some(folder) = self.folder.clone() else { return Ok(None) };
        let open = move || {
            let open = File::open(folder.entry(&run.to_string())?)?;
            let identity = open.metadata().map(|it| (it.dev(), it.ino()))?;
            Ok::<_, io::Error>(Some(OpenFolder { identity, _open: open }))
        };
        blocking(open).await.map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => unavailable("it lacks this run's folder; is it mounted?"),
            _ => unavailable(error),
        })
    }

    /// Downloads a shard and verifies its checksum.
    pub async fn download(
        &self,
        run: RunId,
        shard: &Shard,
        rate_limit: &RateLimit,
    ) -> Result<Bytes, StoreError> {
        let reads = self.unchecked_parts(run, shard, rate_limit).await?;
        let bytes = gather(shard, buffer_for(shard).map_err(unavailable)?, reads).await?;
        let bytes = bytes.ok_or_else(|| wrong_checksum(run, shard))?;
        rate_limit.wait_for_bytes(shard.size_bytes).await;
        Ok(bytes)
    }

    /// A shard's parts in their order, for a caller that hashes them itself and then calls [`Self::end_read`].
    pub(crate) async fn unchecked_parts(
        &self,
        run: RunId,
        shard: &Shard,
        rate_limit: &RateLimit,
    ) -> Result<impl Stream<Item = Result<Vec<Bytes>, StoreError>>, StoreError> {
        Ok(self.reads(run, shard, rate_limit).await?.buffered(PARTS_IN_FLIGHT))
    }

    /// Verifies a shard's checksum, and keeps only two of its parts in memory. With a checkpoint's
    /// first shard, it verifies the manifest too.
    pub async fn scrub(
        &self,
        run: RunId,
        shard: &Shard,
        rate_limit: &RateLimit,
    ) -> Result<(), StoreError> {
        let ShardId { step, rank, chunk } = shard.id;
        if (rank.0, chunk.index) == (0, 0)
            && !self.manifest(run, step).await?.shards.contains(shard)
        {
            return Err(StoreError::Missing(StoreError::Occupied(step).to_string()));
        }
        let hash = |mut hasher: Box<blake3::Hasher>, parts: Vec<Bytes>| {
            blocking(move || {
                parts.iter().for_each(|part| _ = hasher.update(part));
                Ok(hasher)
            })
        };
        let reads = self.reads(run, shard, rate_limit).await?.buffered(2);
        let hasher = reads.try_fold(Box::default(), hash).await?;
        Self::end_read(run, shard, hasher.finalize().into(), rate_limit).await
    }

    /// All of a shard's parts have been read, and have had this checksum.
    pub(crate) async fn end_read(
        run: RunId,
        shard: &Shard,
        checksum: [u8; 32],
        rate_limit: &RateLimit,
    ) -> Result<(), StoreError> {
        if checksum != shard.checksum {
            return Err(wrong_checksum(run, shard));
        }
        rate_limit.wait_for_bytes(shard.size_bytes).await;
        Ok(())
    }

    /// The requests for a shard's parts, if its object has the right size.
    async fn reads(
        &self,
        run: RunId,
        shard: &Shard,
        rate_limit: &RateLimit,
    ) -> Result<impl Stream<Item = impl Future<Output = Result<Vec<Bytes>, StoreError>>>, StoreError>
    {
        let path = object(run, shard);
        match self.size_of(&path).await? {
            Some(size) if size == shard.size_bytes => {}
            Some(size) if size > shard.size_bytes => {
                return Err(StoreError::Damaged(format!("{path} is too long")));
            }
            _ => return Err(StoreError::Missing(format!("{path} is missing or too short"))),
        }
        let ranges = parts(shard.size_bytes, self.part_bytes(shard, rate_limit));
        Ok(stream::iter(ranges).map(move |range| async move {
            rate_limit.admit(&range).await;
            Ok(vec![self.client().await?.get_range(&object(run, shard), range).await?])
        }))
    }

    /// Checks that every shard is in the store, and then writes the manifest. It replaces the
    /// manifest of another checkpoint only if that one is `retired`, or is from before an accepted
    /// `loss`. The latter keeps its shards, and its manifest under another name.
    pub async fn publish(
        &self,
        manifest: &Manifest,
        retired: &[CheckpointId],
        loss: Option<LogId>,
    ) -> Result<(), StoreError> {
        let Manifest { run, step, .. } = *manifest;
        self.keep_strangers_out(run, Some(step)).await?;
        if self.has_unknown(run, step, |found| is_retired(step, found, retired)).await? {
            match self.manifest(run, step).await {
                // A diverged checkpoint may be of the same term, and so have the same id.
                Ok(other)
                    if Some(other.log_id) < loss
                        && (other.id(), other.log_id) != (manifest.id(), manifest.log_id) =>
                {
                    let name = format!("{SET_ASIDE}{}.json", other.saved_in_term);
                    let (path, document) = (folder(run, step).join(name), manifest::encode(&other));
                    self.client().await?.put(&path, document.into()).await.map_err(unavailable)?;
                }
                // A delayed job for such a checkpoint must not replace the one that took its place.
                Ok(other) if other.id() == manifest.id() && other.log_id <= manifest.log_id => {}
                Ok(_) | Err(StoreError::Damaged(_)) => return Err(StoreError::Occupied(step)),
                Err(error) => return Err(error),
            }
        }
        self.check_shards(manifest).await?;
        self.sync_name_of(run, step).await?;
        let (path, document) = (folder(run, step).join(MANIFEST), manifest::encode(manifest));
        self.client().await?.put(&path, document.into()).await.map_err(unavailable)?;
        // If the write was delayed, a sweep may have removed the shards in the meantime.
        let checked = self.check_shards(manifest).await;
        if matches!(checked, Err(StoreError::Missing(_)))
            && self.manifest(run, step).await?.id() == manifest.id()
        {
            self.client().await?.delete(&path).await.map_err(unavailable)?;
        }
        checked
    }

    /// `object_store` syncs the name of a step's folder only in the write that makes it, which may
    /// have failed or been killed.
    async fn sync_name_of(&self, run: RunId, step: Step) -> Result<(), StoreError> {
        let Some(store) = self.folder.clone() else { return Ok(()) };
        let sync = move || {
            let of_run = store.entry(&run.to_string())?;
            spareline_node::durable::sync_folder(&of_run)?;
            spareline_node::durable::sync_path(&of_run)
        };
        blocking(sync)
            .await
            .map_err(|error| unavailable(format!("cannot sync step {step}: {error}")))
    }

    /// Removes unfinished uploads and `retired` checkpoints, among the steps before the last of
    /// `keep`.
    ///
    /// Later steps are left alone, so a job that arrives late cannot remove a newer checkpoint.
    /// Nothing is removed unless the last of `keep` is in the store.
    pub async fn sweep(
        &self,
        run: RunId,
        keep: &[Step],
        retired: &[CheckpointId],
    ) -> Result<(), StoreError> {
        let Some(&newest) = keep.iter().max() else { return Ok(()) };
        if !self.is_published(run, newest).await? {
            return Ok(());
        }
        let mut stuck = Vec::new();
        for step in self.steps(run).await? {
            if step >= newest || keep.contains(&step) {
                continue;
            }
            match self.has_unknown(run, step, |found| is_retired(step, found, retired)).await {
                Ok(false) => {
                    if let Err(error) = self.remove(&folder(run, step)).await {
                        tracing::warn!(%step, %error, "a checkpoint that cannot be deleted stays in the store");
                        self.is_published(run, newest).await?;
                        stuck.push((step, error));
                    }
                }
                Ok(true) => {
                    tracing::debug!(%step, "a checkpoint that the log has not retired stays in the store");
                }
                Err(error) => {
                    tracing::warn!(%step, %error, "a checkpoint that cannot be read stays in the store");
                    // The sweep must be repeated if it is the whole store that has failed.
                    self.is_published(run, newest).await?;
                }
            }
        }
        // A few old checkpoints may be locked. Otherwise the store does not delete, and is failing.
        let is_old = |step| retired.iter().any(|it| step < it.step && it.step < newest);
        let failure = stuck.pop().filter(|it| stuck.len() >= LOCKED_MAX || !is_old(it.0));
        failure.map_or(Ok(()), |(_, error)| Err(error))
    }

    async fn remove(&self, folder: &Path) -> Result<(), StoreError> {
        let objects = self.client().await?;
        match objects.delete(&folder.clone().join(MANIFEST)).await {
            Ok(()) | Err(object_store::Error::NotFound { .. }) => {}
            Err(error) => return Err(unavailable(error)),
        }
        let set_aside = self
            .list(folder, |name| {
                (name.starts_with(SET_ASIDE) && name.ends_with(".json")).then(|| name.to_owned())
            })
            .await?;
        let mut kept = BTreeSet::new();
        for (name, _) in &set_aside {
            let path = folder.clone().join(name.as_str());
            let bytes = objects.get(&path).await?.bytes().await?;
            // Any of the shards may be those of a manifest that cannot be read.
            let Ok(manifest) = manifest::decode(&bytes) else { return Ok(()) };
            kept.extend(manifest.shards.iter().map(|it| object(manifest.run, it)).chain([path]));
        }
        if let Some(root) = self.folder.as_ref().filter(|_| set_aside.is_empty()) {
            // A listing hides the staging files that a killed upload leaves in a folder.
            let path = root.path().join(folder.as_ref());
            return blocking(|| std::fs::remove_dir_all(path)).await.map_err(unavailable);
        }
        let paths = objects.list(Some(folder)).map_ok(|meta| meta.location);
        let mut paths: Vec<_> = paths.try_collect().await.map_err(unavailable)?;
        paths.retain(|path| !kept.contains(path));
        let paths = stream::iter(paths).map(Ok).boxed();
        objects.delete_stream(paths).map_ok(drop).try_collect().await.map_err(unavailable)
    }
}

struct OpenFolder {
    identity: (u64, u64),
    /// Keeps a new folder from getting the same inode number.
    _open: File,
}

/// Aborts an upload that failed or was cancelled, whose parts S3 would keep and charge for.
/// A folder must stay open until then.
struct AbortOnDrop(Option<Box<dyn MultipartUpload>>, Option<Arc<StoreFolder>>);

impl Drop for AbortOnDrop {
    fn drop(&mut self) {
        if let (Some(mut upload), Ok(runtime)) =
            (self.0.take(), tokio::runtime::Handle::try_current())
        {
            let folder = self.1.take();
            runtime.spawn(async move {
                let _ = upload.abort().await;
                drop(folder);
            });
        }
    }
}

/// Whether the checkpoint that was `found` is retired. If its manifest is unreadable, any retired
/// checkpoint of this step counts.
fn is_retired(step: Step, found: Option<CheckpointId>, retired: &[CheckpointId]) -> bool {
    retired.iter().any(|&id| found.map_or(id.step == step, |found| found == id))
}

pub(super) fn folder(run: RunId, step: Step) -> Path {
    Path::from(format!("{run}/step-{:012}", step.0))
}

pub(super) fn object(run: RunId, shard: &Shard) -> Path {
    folder(run, shard.id.step).join(manifest::object_name(shard))
}

fn wrong_checksum(run: RunId, shard: &Shard) -> StoreError {
    StoreError::Damaged(format!("{} has the wrong checksum", object(run, shard)))
}

fn parts(size_bytes: u64, part_bytes: u64) -> impl Iterator<Item = Range<u64>> {
    let part_bytes = part_bytes.max(size_bytes.div_ceil(PARTS_MAX));
    let starts = (0..size_bytes).step_by(part_bytes as usize);
    starts.map(move |start| start..size_bytes.min(start + part_bytes))
}

#[cfg(test)]
mod tests {
    use std::{pin::pin, time::Duration};

    use futures_util::FutureExt;
    use object_store::{
        memory::InMemory,
        throttle::{ThrottleConfig, ThrottledStore},
    };
    use spareline_protocol::{Chunk, Digest, Rank, ShardId};

    use super::*;

    #[tokio::test]
    async fn a_manifest_that_lands_after_its_shards_were_swept_is_taken_back() {
        let (run, step) = (RunId(1), Step(5));
        let id = ShardId { step, rank: Rank(0), chunk: Chunk { index: 0, of: 1 } };
        let shard =
            Shard { id, start: 0, stop: 1, size_bytes: 1, digest: Digest(1), checksum: [0; 32] };
        let manifest = Manifest {
            run,
            run_name: "test".into(),
            origin: None,
            log_id: LogId::default(),
            step,
            updates: None,
            saved_in_term: 1,
            seed: 0,
            groups: 1,
            ranks: 1,
            parameters: 1,
            shards: vec![shard],
            step_log: Vec::new(),
            skipped_batches: Vec::new(),
            undealt_batches: Vec::new(),
            used_batches: Vec::new(),
        };
        let objects = Arc::new(InMemory::new());
        objects.put(&object(run, &shard), vec![0].into()).await.unwrap();
        let delay = ThrottleConfig { wait_put_per_call: Duration::from_secs(1), ..<_>::default() };
        let slow = Arc::new(ThrottledStore::new(objects.clone(), delay));
        let store = Store {
            root: Root::new(Clients { uploads: slow.clone(), objects: slow }).into(),
            folder: None,
            hooks: Hooks::default(),
        };

        // The write is the first thing that it has to wait for.
        let mut publish = pin!(store.publish(&manifest, &[], None));
        assert!(publish.as_mut().now_or_never().is_none());
        objects.delete(&object(run, &shard)).await.unwrap();
        assert!(matches!(publish.await, Err(StoreError::Missing(_))));
        assert!(!store.is_published(run, step).await.unwrap());
    }
}
