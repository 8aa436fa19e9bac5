//! Carrying out the leader's list of jobs.

use std::{ops::Range, sync::Arc, time::Duration};

use futures_util::TryFutureExt;
use spareline_protocol::{Job, JobId, Origin, Outcome, Shard, Source, Step};
use tokio::{runtime::Handle, time::Instant};
use tokio_util::task::AbortOnDropHandle;

use super::{
    ShardStore,
    disk::{Arrival, CheckMode},
    handle::RunningJob,
    store_thread,
};
use crate::{
    RateLimit, Store, StoreError,
    blocking::{blocking, run_on},
};

/// An upload reports its progress at most this often.
const PROGRESS_GAP: Duration = Duration::from_secs(1);

impl From<StoreError> for Outcome {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Damaged(why) => Self::Damaged(why),
            StoreError::Missing(why) => Self::Missing(why),
            StoreError::Occupied(_) => Self::Occupied,
            StoreError::Unavailable(why) => Self::StoreFailed(why),
        }
    }
}

fn failed(error: std::io::Error) -> Outcome {
    Outcome::Failed(error.to_string())
}

impl ShardStore {
    pub(super) fn replace_jobs(
        &self,
        jobs: Vec<(JobId, Job)>,
        in_store: Vec<Step>,
        store: Option<String>,
    ) {
        self.change(|state| {
            (state.in_store, state.store) = (in_store, store);
            let mut before = std::mem::take(&mut state.jobs);
            for (job_id, job) in jobs {
                let known = before.remove(&job_id).filter(|known| known.job == job);
                state.jobs.insert(job_id, known.unwrap_or_else(|| self.begin(job_id, job)));
            }
        });
    }

    fn begin(&self, job_id: JobId, job: Job) -> RunningJob {
        let (shard_store, work) = (self.clone(), job.clone());
        let task = tokio::spawn(async move {
            let outcome = shard_store.dispatch(work).await.err().unwrap_or(Outcome::Done);
            if outcome != Outcome::Done {
                tracing::debug!(?outcome, "a checkpoint job failed");
            }
            shard_store.change(|state| {
                state.jobs.entry(job_id).and_modify(|job| job.outcome = Some(outcome));
            });
        });
        RunningJob { job, _task: AbortOnDropHandle::new(task), outcome: None, uploaded_bytes: None }
    }

    async fn dispatch(&self, job: Job) -> Result<(), Outcome> {
        let is_local = matches!(job, Job::Copy(_) | Job::Verify(_));
        let (shard_store, host) = (self.clone(), Handle::current());
        let work = async move { shard_store.run(job, &host).await };
        if is_local {
            work.await
        } else {
            run_on(&store_thread::handle().map_err(failed)?, work).await
        }
    }

    /// A job that needs the store uses the local disk only on the `host`'s runtime.
    async fn run(&self, job: Job, host: &Handle) -> Result<(), Outcome> {
        let run = self.0.config.run;
        match job {
            Job::Copy(source) => self.copy(source).await,
            Job::Verify(step) => self.verify(step).await,
            Job::Upload { shard, bytes_per_s } => self.upload(shard, bytes_per_s, host).await,
            Job::Download { shard, bytes_per_s } => self.download(shard, bytes_per_s, host).await,
            Job::Scrub { shard, bytes_per_s } => {
                let store = self.present_store().await?;
                let read = store.scrub(run, &shard, &RateLimit::at(bytes_per_s)).await;
                if read.is_err() {
                    self.reported_store().await?;
                }
                Ok(read?)
            }
            Job::Publish { manifest, retired, loss } => {
                self.reported_store().await?.publish(&manifest, &retired, loss).await?;
                // The store may have been unmounted in the meantime.
                self.present_store().await.map(drop)
            }
            Job::Record { record, is_new_store } => {
                let store = if is_new_store {
                    self.durable().await?
                } else {
                    self.reported_store().await?
                };
                Ok(store.write_record(&record).await?)
            }
            Job::FindOrigin(Origin { store, run, step, .. }) => {
                let store = blocking(move || Store::open(&store)).await;
                let store = store.map_err(|refusal| Outcome::StoreFailed(refusal.cause))?;
                Ok(store.check_shards(&store.manifest(run, step).await?).await?)
            }
            Job::Confirm(manifest) => {
                let confirmed = self.present_store().await?.confirm(&manifest).await;
                if confirmed.is_err() {
                    self.reported_store().await?;
                }
                Ok(confirmed?)
            }
            Job::ClearTorn { after, before } => {
                Ok(self.reported_store().await?.clear_torn(run, after, before).await?)
            }
            Job::Sweep { keep, retired } => {
                Ok(self.reported_store().await?.sweep(run, &keep, &retired).await?)
            }
        }
    }

    async fn copy(&self, source: Source) -> Result<(), Outcome> {
        let _turn = self.0.fetches.acquire().await;
        if self.has(&source.shard) {
            return Ok(());
        }
        self.copy_in(&source).await.map_err(failed)
    }

    /// Verifies the shards of one step. The inventory then shows which are damaged.
    async fn verify(&self, step: Step) -> Result<(), Outcome> {
        if self.0.state.lock().trusted_until.is_some_and(|until| Instant::now() < until) {
            return Ok(());
        }
        for shard in self.files().into_iter().filter(|shard| shard.id.step == step) {
            self.check(shard, CheckMode::Now).await;
        }
        Ok(())
    }

    async fn upload(&self, shard: Shard, bytes_per_s: u64, host: &Handle) -> Result<(), Outcome> {
        let (run, store) = (self.0.config.run, self.present_store().await?);
        // Skip a shard that was uploaded under an earlier leader. Do not skip it if there is a
        // manifest, because that checkpoint may be uploaded again for damage to this object.
        if store.has(run, &shard).await? && !store.is_published(run, shard.id.step).await? {
            return Ok(());
        }
        let rate_limit =
            RateLimit::at(bytes_per_s).over(self.0.config.network.clone(), host.clone());
        let (hasher, mut reported_at) = (Arc::default(), Instant::now());
        let read = |range: Range<u64>| {
            // Only a few parts are read ahead of those that the store has taken.
            if reported_at.elapsed() >= PROGRESS_GAP {
                reported_at = Instant::now();
                self.report_progress(Job::Upload { shard, bytes_per_s }, range.start);
            }
            let (shard_store, hasher) = (self.clone(), Arc::clone(&hasher));
            run_on(host, async move { shard_store.read_out(shard, range, hasher).await })
                .map_err(failed)
        };
        store.upload(run, &shard, read, &rate_limit).await
    }

    fn report_progress(&self, job: Job, bytes: u64) {
        self.change(|state| {
            let running = state.jobs.values_mut().filter(|it| it.job == job);
            running.for_each(|it| it.uploaded_bytes = Some(bytes));
        });
    }

    async fn download(&self, shard: Shard, bytes_per_s: u64, host: &Handle) -> Result<(), Outcome> {
        // A failure says something about the shard only if the store was there before and after.
        let downloaded =
            self.fetch_from(&self.present_store().await?, shard, bytes_per_s, host).await;
        if downloaded.is_err() {
            self.reported_store().await?;
        }
        Ok(downloaded?)
    }

    /// If this disk does not take the shard, it is downloaded once more, and kept in memory.
    async fn fetch_from(
        &self,
        store: &Store,
        shard: Shard,
        bytes_per_s: u64,
        host: &Handle,
    ) -> Result<(), StoreError> {
        let partial =
            self.download_to_disk(store, &shard, &RateLimit::at(bytes_per_s), host).await?;
        let shard_store = self.clone();
        let persist =
            async move { shard_store.persist_shard(shard, partial, Arrival::Copied).await };
        if run_on(host, persist).await.is_err() {
            let bytes =
                store.download(self.0.config.run, &shard, &RateLimit::at(bytes_per_s)).await?;
            self.change(|state| state.keep_in_memory(shard, bytes));
        }
        Ok(())
    }

    /// Returns the store after reporting the log IDs of its manifests. This comes before a manifest
    /// is written or removed, and before a shard is called damaged, because the log may have lost
    /// its last entries. If a log ID proves that, the leader stops the run.
    async fn reported_store(&self) -> Result<Store, Outcome> {
        let store = self.present_store().await?;
        let known = self.0.state.lock().in_store.last().copied().unwrap_or_default();
        match self.0.manifests.lock().await.read_all_after(&store, self.0.config.run, known).await {
            Ok(run) => self.change(|state| {
                state.store_log_ids = run.into_iter().flat_map(|run| run.log_ids).collect();
            }),
            Err(error @ StoreError::Unavailable(_)) => return Err(error.into()),
            // A damaged manifest proves nothing.
            Err(_) => {}
        }
        Ok(store)
    }

    /// Returns the store after checking that it is the one that the log knows.
    async fn present_store(&self) -> Result<Store, Outcome> {
        let (store, listed) = (self.durable().await?, self.0.state.lock().in_store.clone());
        store.check_present(self.0.config.run, &listed).await?;
        Ok(store)
    }

    async fn durable(&self) -> Result<Store, Outcome> {
        let location = self.0.state.lock().store.clone();
        let location = location.ok_or(Outcome::StoreFailed("the run has no store".into()))?;
        let mut opened = self.0.store.lock().await;
        if let Some((_, store)) = opened.as_ref().filter(|(at, _)| *at == location) {
            return Ok(store.clone());
        }
        // `spareline init` created the folder, so a missing one is an error and is not created here.
        let at = location.clone();
        let store = blocking(move || Store::open(&at)).await;
        let store = store.map_err(|refusal| Outcome::StoreFailed(refusal.cause))?;
        let store = store.with_hooks(self.0.config.hooks.clone());
        // A bucket's connections are reused. A folder is checked and opened anew each time.
        *opened = store.is_bucket().then(|| (location, store.clone()));
        Ok(store)
    }
}
