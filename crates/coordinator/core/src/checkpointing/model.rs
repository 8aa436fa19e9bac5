//! In-memory models of a shard store and of the object store, for simulations. The caller decides
//! when each job runs.

use std::collections::{BTreeMap, BTreeSet};

use spareline_protocol::{
    CheckpointId, Inventory, Job, JobId, LogId, Outcome, Shard, ShardId, Source, Step, StorageTask,
};

/// An object store that records which shards and manifests it has, without their bytes.
#[derive(Clone, Debug, Default)]
pub struct ModelStore {
    /// The shards that have been uploaded.
    pub shards: BTreeSet<Shard>,
    /// Objects that have the right size and the wrong bytes. They are not among `shards`.
    pub damaged: BTreeSet<Shard>,
    /// The steps that have a manifest.
    pub manifests: BTreeSet<Step>,
    /// Which checkpoint each of the manifests is of.
    pub published: BTreeMap<Step, CheckpointId>,
    /// The log entry that each of the manifests names.
    pub log_ids: BTreeMap<Step, LogId>,
    /// Whether the store refuses every request.
    pub is_down: bool,
    /// Whether the store answers but appears empty, as a mount point does before the mount.
    pub is_absent: bool,
    /// Whether the checkpoint that the run began from, in a store of its own, has been removed.
    pub is_origin_gone: bool,
}

impl ModelStore {
    /// Whether the store has a checkpoint of this step that is not among the `known`.
    fn has_other_than(&self, step: Step, known: &[CheckpointId]) -> bool {
        self.manifests.contains(&step)
            && self.published.get(&step).is_none_or(|id| !known.contains(id))
    }

    fn shows_any(&self, listed: &[Step]) -> bool {
        !self.is_absent
            && (listed.is_empty()
                || self.manifests.iter().any(|it| listed.contains(it) || Some(it) > listed.last()))
    }
}

/// A host's shard store that records which shards it has, without their bytes.
#[derive(Clone, Debug, Default)]
pub struct ModelShardStore {
    /// The shards on the disk that the inventory lists as intact.
    pub shards: BTreeSet<Shard>,
    /// Those of them that are damaged, and have not been read since.
    pub rotten: BTreeSet<Shard>,
    /// The shards on the disk that a read has shown to be damaged.
    pub damaged: BTreeSet<Shard>,
    /// Whether writes to the disk fail.
    pub is_full: bool,
    /// Shards that could not be written to the disk.
    pub in_memory: BTreeSet<Shard>,
    /// The shards whose next snapshot stays in memory.
    pub for_memory: BTreeSet<ShardId>,
    /// The shards that [`StorageTask::SetAside`] has moved away.
    pub set_aside: Vec<Shard>,
    /// Whether its uploads no longer yield to gradients.
    pub is_upload_late: bool,
    in_store: Vec<Step>,
    store_log_ids: Vec<LogId>,
    has_failed_write: bool,
    saved: BTreeMap<ShardId, Shard>,
    jobs: BTreeMap<JobId, (Job, Option<Outcome>)>,
}

impl ModelShardStore {
    /// The shard store after the host has restarted with the same disk.
    #[must_use]
    pub fn restarted(mut self) -> Self {
        self.scrub();
        let Self { shards, damaged, is_full, set_aside, .. } = self;
        Self { shards, damaged, is_full, set_aside, ..Self::default() }
    }

    /// Reads every shard back, to find the damaged ones.
    pub fn scrub(&mut self) {
        self.verify(|_| true);
    }

    /// Whether the disk has an intact copy of exactly this shard.
    pub fn has_sound(&self, shard: &Shard) -> bool {
        self.shards.contains(shard) && !self.rotten.contains(shard)
    }

    /// Whether another host could fetch this shard from the disk or from memory.
    pub fn can_serve(&self, shard: &Shard) -> bool {
        self.has_sound(shard) || self.in_memory.contains(shard)
    }

    /// Writes a shard to the disk, unless that is full.
    pub fn store(&mut self, shard: Shard) -> Outcome {
        self.has_failed_write = self.is_full;
        if self.is_full {
            return Outcome::Failed("the disk is full".into());
        }
        self.unlist(&shard);
        self.shards.insert(shard);
        Outcome::Done
    }

    /// Like [`Self::store`], for a snapshot of the host's own state.
    pub fn save(&mut self, shard: Shard) {
        let is_for_memory = self.for_memory.remove(&shard.id);
        self.in_memory.extend(is_for_memory.then_some(shard));
        if is_for_memory || self.store(shard) == Outcome::Done {
            self.saved.insert(shard.id, shard);
        }
    }

    /// Returns whether the disk had the shard.
    fn unlist(&mut self, shard: &Shard) -> bool {
        self.rotten.remove(shard);
        self.shards.remove(shard) || self.damaged.remove(shard)
    }

    /// Takes a command from the leader. Its jobs run only when [`Self::work`] is called.
    pub fn storage_task(&mut self, storage_task: StorageTask) {
        match storage_task {
            StorageTask::Jobs { jobs, in_store, is_upload_late, .. } => {
                (self.in_store, self.is_upload_late) = (in_store, is_upload_late);
                let mut before = std::mem::take(&mut self.jobs);
                let keep = |(job_id, job)| (job_id, before.remove(&job_id).unwrap_or((job, None)));
                self.jobs = jobs.into_iter().map(keep).collect();
            }
            StorageTask::Remove(shards) => shards.iter().for_each(|shard| _ = self.unlist(shard)),
            StorageTask::SetAside(mut shards) => {
                shards.retain(|shard| self.unlist(shard));
                self.set_aside.extend(shards);
            }
            StorageTask::FreeMemory => self.in_memory.clear(),
            StorageTask::SendInventory => {}
            StorageTask::SaveToMemory(id) => _ = self.for_memory.insert(id),
        }
        let kept = [&self.shards, &self.damaged, &self.in_memory];
        self.saved.retain(|_, shard| kept.iter().any(|it| it.contains(shard)));
    }

    /// The jobs that have no outcome yet.
    pub fn open_jobs(&self) -> impl Iterator<Item = (JobId, &Job)> {
        let open = self.jobs.iter().filter(|(_, (_, outcome))| outcome.is_none());
        open.map(|(&job_id, (job, _))| (job_id, job))
    }

    /// Runs one job to its end. `can_fetch` says whether some holder of a source would send intact
    /// bytes.
    pub fn work(
        &mut self,
        job_id: JobId,
        store: &mut ModelStore,
        can_fetch: impl FnOnce(&Source) -> bool,
    ) {
        let Some((job, None)) = self.jobs.get(&job_id).cloned() else { return };
        let log_ids =
            Vec::from_iter(store.manifests.iter().filter_map(|it| store.log_ids.get(it)).copied());
        let outcome = match &job {
            Job::Copy(source) if can_fetch(source) => self.store(source.shard),
            Job::Copy(_) => Outcome::Failed("no holder gave it".into()),
            Job::Verify(step) => self.verify(|id| id.step == *step),
            Job::FindOrigin(_) if store.is_origin_gone => Outcome::Missing("it is gone".into()),
            Job::FindOrigin(_) => Outcome::Done,
            _ if store.is_down => Outcome::StoreFailed("it refuses requests".into()),
            Job::Record { is_new_store: true, .. } if !store.is_absent => Outcome::Done,
            _ if !store.shows_any(&self.in_store) => Outcome::StoreFailed("it is absent".into()),
            Job::Upload { shard, .. } if self.can_serve(shard) => {
                store.shards.insert(*shard);
                store.damaged.remove(shard);
                Outcome::Done
            }
            Job::Upload { shard, .. } => {
                self.verify(|id| id == shard.id);
                Outcome::Failed("cannot read the shard".into())
            }
            Job::Download { shard, .. } | Job::Scrub { shard, .. }
                if store.damaged.contains(shard) =>
            {
                Outcome::Damaged("a shard has the wrong checksum".into())
            }
            Job::Scrub { shard, .. }
                if store.shards.contains(shard) && store.manifests.contains(&shard.id.step) =>
            {
                Outcome::Done
            }
            Job::Download { shard, .. } if store.shards.contains(shard) => {
                if self.store(*shard) != Outcome::Done {
                    self.in_memory.retain(|other| other.id.step == shard.id.step);
                    self.in_memory.insert(*shard);
                }
                Outcome::Done
            }
            Job::Publish { manifest, retired, loss }
                if store.log_ids.get(&manifest.step).is_none_or(|&it| Some(it) > *loss)
                    && store.has_other_than(
                        manifest.step,
                        &[retired, &[manifest.id()][..]].concat(),
                    ) =>
            {
                Outcome::Occupied
            }
            Job::Publish { manifest, .. }
                if manifest.shards.iter().all(|s| store.shards.contains(s)) =>
            {
                store.manifests.insert(manifest.step);
                store.published.insert(manifest.step, manifest.id());
                store.log_ids.insert(manifest.step, manifest.log_id);
                Outcome::Done
            }
            Job::Confirm(manifest)
                if store.manifests.contains(&manifest.step)
                    && !store.has_other_than(manifest.step, &[manifest.id()])
                    && (manifest.shards.iter())
                        .all(|s| store.shards.contains(s) || store.damaged.contains(s)) =>
            {
                Outcome::Done
            }
            Job::Download { .. } | Job::Scrub { .. } | Job::Publish { .. } | Job::Confirm(_) => {
                Outcome::Missing("a shard is missing".into())
            }
            Job::Record { .. } => Outcome::Done,
            Job::ClearTorn { after, before } => {
                let is_torn = |it| *after < it && it < *before && !store.manifests.contains(&it);
                store.shards.retain(|shard| !is_torn(shard.id.step));
                Outcome::Done
            }
            Job::Sweep { keep, retired } => {
                let unknown = store.manifests.iter().copied();
                let unknown: Vec<_> =
                    unknown.filter(|&step| store.has_other_than(step, retired)).collect();
                let stays = |step: &Step| {
                    keep.contains(step) || Some(step) > keep.last() || unknown.contains(step)
                };
                store.manifests.retain(stays);
                store.shards.retain(|shard| stays(&shard.id.step));
                Outcome::Done
            }
        };
        // A host reads the manifests before it changes any, and before it calls a shard lost.
        let has_read_manifests = match job {
            Job::Publish { .. } | Job::Sweep { .. } => true,
            Job::Download { .. } | Job::Scrub { .. } | Job::Confirm(_) => outcome != Outcome::Done,
            _ => false,
        };
        if has_read_manifests && !matches!(outcome, Outcome::StoreFailed(_)) {
            self.store_log_ids = log_ids;
        }
        self.jobs.insert(job_id, (job, Some(outcome)));
    }

    fn verify(&mut self, is_read: impl Fn(ShardId) -> bool) -> Outcome {
        for shard in self.rotten.extract_if(.., |shard| is_read(shard.id)) {
            self.damaged.extend(self.shards.take(&shard));
        }
        Outcome::Done
    }

    /// The inventory that the host would send to the leader now.
    pub fn inventory(&self) -> Inventory {
        Inventory {
            uploaded_bytes: Vec::new(),
            shards: self.shards.iter().copied().collect(),
            saved: self.saved.values().copied().collect(),
            damaged: self.damaged.iter().copied().collect(),
            may_have_more: false,
            jobs: self
                .jobs
                .iter()
                .map(|(&job_id, (_, outcome))| (job_id, outcome.clone()))
                .collect(),
            disk_trouble: (self.is_full && self.has_failed_write).then(|| "it is full".into()),
            in_memory: self.in_memory.iter().copied().collect(),
            store_log_ids: self.store_log_ids.clone(),
        }
    }
}
