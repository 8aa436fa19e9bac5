//! Saves, copies, uploads and restores checkpoints. The [`CheckpointManager`] directs the hosts'
//! shard stores, and records the results in the run state's [`Catalog`](crate::run_state::Catalog).
//!
//! `docs/CHECKPOINTS.md` describes the design. The manager's own state is not replicated. A new
//! leader starts from the catalog and the hosts' inventories, and at worst repeats a save.

mod absences;
mod cluster_view;
mod confirmation;
mod confirming_reads;
mod deadline;
mod departures;
mod inventories;
mod jobs;
mod live_copies;
mod load;
mod load_sources;
mod maintenance;
mod model;
mod pace;
mod pending;
mod proposals;
mod restore;
mod retention;
mod save;
mod second_tries;
mod spread;
mod stop_deadline;
mod store_health;
mod store_scrub;
#[cfg(test)]
mod tests;
mod time_left;
mod unreported_uploads;
mod upload;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use spareline_protocol::{
    CheckpointCommand, HostId, Inventory, Job, Now, Outcome, RestoreId, Shard, ShardId, Step,
    StorageTask,
};

pub use self::{
    cluster_view::{CheckpointAction, ClusterView, HostView, Hosts},
    model::{ModelShardStore, ModelStore},
    pending::{Choice, ShardWait},
    stop_deadline::StopDeadline,
};
use self::{
    inventories::Inventories,
    jobs::{Ended, Jobs},
    load_sources::LoadSources,
    pending::{
        BadRead, Departures, Purpose, Save, SaveProgress, Scrub, Search, SoughtUpload, Upload,
    },
    proposals::Proposals,
    spread::RoundRobin,
    stop_deadline::Measured,
    store_health::StoreHealth,
};
use crate::run_state::{CatalogEntry, Checkpoint, RecordState, Tier};

const ASK_FOR_INVENTORY_AFTER: Duration = Duration::from_secs(1);
const INCIDENT_SHOWN_FOR: Duration = Duration::from_secs(300);
const WARNINGS_OF_A_KIND_MAX: usize = 8;

/// Decides what is saved, copied, uploaded, removed and restored.
pub struct CheckpointManager {
    term: u64,
    inventories: Inventories,
    jobs: Jobs,
    proposals: Proposals,
    copy_targets: RoundRobin,
    departures: Departures,
    restore: Option<RestoreId>,
    /// The last committed step at the previous call.
    committed: Option<Step>,
    next_pass_at: Now,
    welcomed: BTreeSet<HostId>,
    unreported: BTreeMap<HostId, Unreported>,
    /// Since when enough hosts have been alive to make a quorum.
    quorate_since: Option<Now>,

    /// The saves in progress, oldest first. There are two only if the older one is late, and never
    /// more.
    saves: Vec<Save>,
    save_requested: bool,
    /// Each of these steps needs a checkpoint of itself or of a later step. There are several only
    /// if a restore has put the run behind an earlier request.
    wanted: BTreeSet<Step>,
    saves_overtaken: u32,
    /// The latest step whose shards have not matched the logged digests, and how often they have not.
    mismatched: Option<(Step, u32)>,
    stop_deadline: Option<StopDeadline>,
    measured: Measured,
    deadline: Deadline,
    /// Since when saves have wanted a second copy in vain, and no host has made any.
    lacks_copies_since: Option<Now>,
    /// When a paused run may try to save again. A run that trains tries again at its next step.
    retry_at: Now,
    /// The checkpoints that a restore could not use at present. A replay saves their steps again.
    unavailable: BTreeSet<Step>,
    /// When the disks were last scanned, and a fingerprint of the inputs to that scan.
    last_disk_scan: Option<(Now, u64)>,
    /// The newest checkpoint on the disks when retention last ran there.
    retained_up_to: Option<Step>,

    upload: Option<Upload>,
    /// The uploads that have just ended, and when.
    published: Vec<(Step, Now)>,
    scrub: Option<Scrub>,
    /// Whether the store has too many checkpoints for another upload to begin.
    is_making_room: bool,
    store: StoreHealth,
    swept: Vec<Step>,
    /// The durable checkpoints that a host has yet to look for in the store.
    unconfirmed: BTreeSet<Step>,
    /// The shards that hosts have yet to read there for a command, each with whether a read has failed.
    unread: BTreeMap<Shard, bool>,
    is_store_unchecked: bool,
    progress: SaveProgress,
    /// Steps for which the store has a checkpoint that the log does not know.
    occupied: BTreeSet<Step>,

    search: Option<Search>,
    load_sources: LoadSources,
    /// The checkpoint of the last restore. It is kept in both tiers until a newer one is on the
    /// disks, in case the replay fails too.
    last_loaded: Option<Step>,
    store_down_since: Option<Now>,
    /// The shards that the present search has failed to read from the store.
    bad_in_store: BTreeMap<ShardId, BadRead>,
    /// The shards that one download has found damaged. That counts only if a second one agrees.
    doubted: BTreeSet<ShardId>,
    sought_uploads: BTreeMap<Step, SoughtUpload>,
    /// Since when a change of assignment has been waiting for copies, and when it last asked.
    move_wait: Option<(Now, Now)>,

    save_trouble: Option<String>,
    under_replicated: usize,
    /// Recent warnings, each with its time and the host that it is about, if any.
    incidents: Vec<(Now, (Option<HostId>, String))>,
}

/// A host that has not sent an inventory in its current session.
struct Unreported {
    since: Now,
    last_asked: Now,
}

#[derive(Default)]
struct Deadline {
    /// When and at which step a save fell due, unless one has completed since.
    due_since: Option<(Now, Step)>,
    is_copying: bool,
}

impl CheckpointManager {
    /// The manager of a leader that was elected in `term`.
    pub fn new(now: Now, term: u64) -> Self {
        Self {
            term,
            inventories: Inventories::default(),
            jobs: Jobs::new(term),
            proposals: Proposals::default(),
            copy_targets: RoundRobin::default(),
            departures: Departures::default(),
            restore: None,
            committed: None,
            next_pass_at: now,
            welcomed: BTreeSet::new(),
            unreported: BTreeMap::new(),
            quorate_since: None,
            saves: Vec::new(),
            save_requested: false,
            wanted: BTreeSet::new(),
            saves_overtaken: 0,
            mismatched: None,
            stop_deadline: None,
            measured: Measured::default(),
            deadline: <_>::default(),
            lacks_copies_since: None,
            retry_at: now,
            unavailable: BTreeSet::new(),
            last_disk_scan: None,
            retained_up_to: None,
            upload: None,
            published: Vec::new(),
            scrub: None,
            is_making_room: false,
            store: StoreHealth::default(),
            swept: Vec::new(),
            unconfirmed: BTreeSet::new(),
            unread: BTreeMap::new(),
            is_store_unchecked: false,
            progress: SaveProgress::default(),
            occupied: BTreeSet::new(),
            search: None,
            load_sources: LoadSources::default(),
            last_loaded: None,
            store_down_since: None,
            bad_in_store: BTreeMap::new(),
            doubted: BTreeSet::new(),
            sought_uploads: BTreeMap::new(),
            move_wait: None,
            save_trouble: None,
            under_replicated: 0,
            incidents: Vec::new(),
        }
    }

    /// Records what a host has on its disk, and the outcomes of its jobs.
    pub fn on_inventory(&mut self, now: Now, host: HostId, inventory: Inventory) {
        self.unreported.remove(&host);
        if self.inventories.update(host, &inventory) {
            self.report_of(now, Some(host), "found a damaged shard on its disk".into());
            self.saves.iter_mut().for_each(|save| save.on_disk_error(host, "has a damaged disk"));
        }
        if inventory.disk_trouble.is_some() {
            // The host is avoided for a while even if it reports a recovery, because a nearly full
            // disk passes the shard store's small test writes.
            self.inventories.note_hang(now, host);
            self.saves
                .iter_mut()
                .for_each(|save| save.on_disk_error(host, "cannot write to its disk"));
        }
        self.jobs.on_uploaded_bytes(now, host, &inventory.uploaded_bytes, &mut self.progress);
        self.jobs.on_progress(host, inventory.jobs);
    }

    /// Call this when a host opens a new session. It may have a new disk, and may have missed
    /// commands.
    pub fn on_welcome(&mut self, host: HostId) {
        self.inventories.forget(host);
        self.jobs.resend(host);
        self.load_sources.forget(host);
        self.welcomed.insert(host);
    }

    /// Asks for a checkpoint of the present state or a later one.
    pub fn request_save(&mut self) {
        self.save_requested = true;
    }

    /// Asks for a checkpoint of this step or a later one, however far the run goes back meanwhile.
    pub fn request_save_from(&mut self, step: Step) {
        self.wanted.insert(step);
    }

    /// Call this right after a step is announced, while hosts still have its state. It begins a
    /// save if one is due.
    pub fn on_step(&mut self, now: Now, cluster: &ClusterView) -> Vec<CheckpointAction> {
        let mut actions = Vec::new();
        if let Some(before) = self.committed.filter(|&before| before < cluster.committed) {
            self.set_aside_unknown(now, cluster, before, &mut actions);
        }
        self.sync_with_log(now, cluster);
        self.search.take_if(|search| search.purpose == Purpose::Restore);
        // A save that has finished or failed is removed first, so that it does not block this
        // step's.
        self.advance_saves(now, cluster);
        self.begin_save(now, cluster, &mut actions);
        actions
    }

    /// Advances all work in progress. Call this every few tens of milliseconds.
    pub fn poll(&mut self, now: Now, cluster: &ClusterView) -> Vec<CheckpointAction> {
        self.sync_with_log(now, cluster);
        let mut actions = Vec::new();
        if now >= self.next_pass_at {
            self.advance_all(now, cluster, &mut actions);
            if cluster.paused && now >= self.retry_at {
                self.begin_save(now, cluster, &mut actions);
            }
        } else if self.has_backlog() {
            self.load_sources.send(cluster, &mut actions);
        }
        actions
    }

    /// Whether the manager has more to send than one call may, and should be polled again at once.
    pub fn has_backlog(&self) -> bool {
        self.load_sources.is_unfinished
    }

    /// Whether a stop may go ahead, because the current state is in the last tier that the run has
    /// or cannot be saved at all.
    pub fn is_saved(&self, cluster: &ClusterView) -> bool {
        let is_kept = |checkpoint: &Checkpoint| match cluster.spec.store {
            // The store keeps a checkpoint of that step from a lost log, and takes no other.
            Some(_) if !self.occupied.contains(&checkpoint.step) => {
                checkpoint.is_durable() && cluster.catalog.record() == RecordState::Written
            }
            _ => checkpoint.is_complete() && self.is_spread(cluster, checkpoint),
        };
        let is_pointless = cluster.position == Step(0)
            || !cluster.has_two_disks() && cluster.spec.store.is_none()
            || cluster
                .catalog
                .get(cluster.position)
                .is_some_and(|it| it.is_diverged && it.is_pinned);
        // The state of a rewind is in the checkpoint that it went back to.
        let is_present = |it: &&Checkpoint| cluster.rewinds.resumes_at(it.step) == cluster.position;
        is_pointless || cluster.catalog.restorable().filter(is_present).any(is_kept)
    }

    /// Whether the log has retired what the newest checkpoint on the disks replaces. A stop waits for
    /// that, because a run that is only ever resumed and stopped would otherwise keep them all.
    pub fn has_retired_replaced(&self, cluster: &ClusterView) -> bool {
        let mut on_disks = cluster.catalog.in_tier(Tier::Disks);
        self.is_restoring(cluster)
            || self.retained_up_to == cluster.catalog.newest_in(Tier::Disks)
                && !on_disks.any(|it| self.proposals.is_retiring(it.step, Tier::Disks))
    }

    /// When a save or an upload last made progress.
    pub fn progressed_at(&self) -> Now {
        self.progress.at
    }

    /// Rises with each shard that is copied or uploaded, and while a long upload gets on.
    pub fn saved_shards(&self) -> usize {
        self.progress.shards
    }

    /// Why the last request to the store failed, unless one has succeeded since.
    pub fn store_trouble(&self) -> Option<&str> {
        self.store.trouble.as_deref()
    }

    /// The warnings for an operator, each in one sentence.
    pub fn warnings(&self, name: impl Fn(HostId) -> String) -> Vec<String> {
        let store = self.store.trouble.iter().map(|why| format!("the store is failing: {why}"));
        let disks = self.inventories.troubles().iter().take(WARNINGS_OF_A_KIND_MAX);
        let disks =
            disks.map(|(host, why)| format!("{} cannot write to its disk: {why}", name(*host)));
        let short = self.under_replicated;
        let short = (short > 0).then(|| format!("shards that lack a second copy: {short}"));
        let incidents = self.incidents.iter().map(|(_, (host, what))| match host {
            Some(host) => format!("{} {what}", name(*host)),
            None => what.clone(),
        });
        self.save_trouble
            .clone()
            .into_iter()
            .chain(store)
            .chain(self.scrub.iter().flat_map(|it| &it.trouble).map(|it| it.1.clone()))
            .chain(disks)
            .chain(short)
            .chain(incidents)
            .collect()
    }

    /// Drops the proposals that have been applied, and the work that a restore has made obsolete.
    fn sync_with_log(&mut self, now: Now, cluster: &ClusterView) {
        self.proposals.settle(cluster);
        self.committed = Some(cluster.committed);
        if self.restore.replace(cluster.restore) != Some(cluster.restore) {
            self.saves.clear();
            self.deadline = <_>::default();
            self.load_sources = LoadSources::default();
            self.search.iter_mut().for_each(|search| search.candidate = None);
            // An operator who has rewound a halted run may have repaired the store first.
            self.bad_in_store.retain(|id, _| Some(id.step) != cluster.loading);
            let target = cluster.loading.and_then(|step| cluster.catalog.get(step));
            self.store_down_since.take_if(|_| target.is_some_and(|it| it.in_store));
            self.jobs.cancel(|_, job| matches!(job, Job::Download { .. } | Job::Copy(_)));
        }
        self.last_loaded = cluster.loading.or(self.last_loaded);
        self.drop_lapsed_search(now, cluster);
    }

    fn advance_all(
        &mut self,
        now: Now,
        cluster: &ClusterView,
        actions: &mut Vec<CheckpointAction>,
    ) {
        let shards = cluster
            .spec
            .slot_count()
            .min(pace::chunks_max(cluster) * cluster.spec.hosts_per_group as usize);
        self.next_pass_at = now + pace::gap(cluster, shards);
        self.load_sources.is_unfinished = false;
        let is_quorate = cluster.living_count() >= cluster.spec.quorum_hosts();
        self.quorate_since = is_quorate.then(|| self.quorate_since.unwrap_or(now));
        self.incidents.retain(|(at, _)| now < *at + INCIDENT_SHOWN_FOR);
        for ended in self.jobs.take_ended(now, cluster) {
            self.on_ended(now, cluster, ended);
        }
        self.catch_up_sessions(now, cluster, actions);
        self.note_gone_hosts(cluster);
        if self.is_saving_for_stop(cluster) {
            let is_of_a_save = |id: ShardId| self.saves.iter().any(|save| save.step == id.step);
            self.jobs.cancel(|_, job| matches!(job, Job::Copy(it) if !is_of_a_save(it.shard.id)));
        } else {
            self.move_shards_off_leavers(now, cluster);
        }
        self.advance_saves(now, cluster);
        self.assign_second_writers(now, cluster, actions);
        self.check_deadline(now, cluster);
        self.prefetch(cluster, actions);
        self.advance_load(now, cluster, actions);
        self.tidy_after_search(cluster, actions);
        self.scan_disks(now, cluster, actions);
        self.advance_confirmation(now, cluster);
        self.seek_lost_pins(now, cluster);
        if cluster.stopping {
            self.assign_second_tries(now, cluster);
        }
        self.advance_upload(now, cluster);
        self.jobs.send(cluster, actions);
        self.proposals.send(now, actions);
    }

    fn catch_up_sessions(
        &mut self,
        now: Now,
        cluster: &ClusterView,
        actions: &mut Vec<CheckpointAction>,
    ) {
        let commands = self.saves.iter().flat_map(Save::open_commands);
        let missed = commands.filter(|(host, _)| self.welcomed.contains(host));
        actions.extend(missed.map(|(host, command)| CheckpointAction::Tell(host, command)));
        for host in std::mem::take(&mut self.welcomed) {
            if !self.inventories.has_reported(host) {
                self.unreported.insert(host, Unreported { since: now, last_asked: now });
            }
        }
        for (&host, waiting) in &mut self.unreported {
            if now >= waiting.last_asked + ASK_FOR_INVENTORY_AFTER && cluster.is_alive(host) {
                waiting.last_asked = now;
                actions.push(CheckpointAction::Tell(
                    host,
                    CheckpointCommand::StorageTask(StorageTask::SendInventory),
                ));
            }
        }
    }

    fn on_ended(&mut self, now: Now, cluster: &ClusterView, ended: Ended) {
        let Ended { host, job, outcome, is_second_try } = ended;
        let Some(outcome) = outcome else {
            return self.forget_verified(|(step, by)| by == host && job == Job::Verify(step));
        };
        if matches!(outcome, Outcome::Failed(_)) {
            self.inventories.quarantine(now, host);
        }
        if outcome == Outcome::Done {
            self.end_other_tries(now, cluster, &job, is_second_try);
        }
        // One object that cannot be read must not hold up the uploads.
        if let Job::Scrub { shard, .. } = &job {
            if outcome != Outcome::Done {
                self.store.avoid(now, host);
            }
            self.upload.iter_mut().for_each(|it| it.is_scrubs_turn = false);
            self.on_read(now, cluster, shard, &outcome);
            return self.on_scrubbed(now, shard, &outcome);
        }
        let was_missed = |it: &Checkpoint| it.is_unanswered && it.unseen_in.contains(&Tier::Store);
        let is_sought = matches!(&job, Job::Confirm(it) if !self.unconfirmed.contains(&it.step));
        let is_sought_again = matches!(&job, Job::Confirm(it) if cluster.catalog.get(it.step).is_some_and(was_missed));
        // A store is not failing if it lacks what it was never known to have.
        if (is_sought || is_sought_again) && matches!(outcome, Outcome::Missing(_)) {
            self.store.note(now, host, &Outcome::Done);
        } else if !matches!(
            job,
            Job::Copy(_) | Job::Verify(_) | Job::FindOrigin(_) | Job::ClearTorn { .. }
        ) {
            self.store.note(now, host, &outcome);
        }
        match (&job, &outcome) {
            (Job::Copy(_), Outcome::Done) => self.lacks_copies_since = None,
            (Job::Upload { shard, .. }, Outcome::Done) => self.on_uploaded(now, shard.id),
            (Job::Upload { .. }, Outcome::StoreFailed(_)) => self.on_upload_refused(now),
            (Job::Publish { manifest, .. }, _) => self.on_published(now, manifest.step, &outcome),
            (Job::Sweep { keep, .. }, Outcome::Done) => self.swept.clone_from(keep),
            (Job::Record { record, .. }, Outcome::Done) => {
                self.proposals.add(CatalogEntry::Recorded { revision: record.revision() });
            }
            (Job::Confirm(it), _) if is_sought => self.on_upload_sought(it.step, &outcome),
            (Job::Confirm(manifest), _) => self.on_confirmed(cluster, manifest.step, &outcome),
            (Job::FindOrigin(_), _) => self.on_origin_sought(now, &outcome),
            (Job::Download { shard, .. }, _) => self.on_downloaded(now, shard.id, &outcome),
            _ => {}
        }
    }

    fn report(&mut self, now: Now, what: String) {
        self.report_of(now, None, what);
    }

    fn report_of(&mut self, now: Now, host: Option<HostId>, what: String) {
        let incident = (host, what);
        self.incidents.retain(|(_, earlier)| *earlier != incident);
        if self.incidents.len() == WARNINGS_OF_A_KIND_MAX {
            self.incidents.remove(0);
        }
        self.incidents.push((now, incident));
    }
}
