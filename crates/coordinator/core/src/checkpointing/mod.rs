//! Checkpoints: the [`CheckpointManager`] directs the shard stores, and records the results in the run state's
//! [`Catalog`](crate::ledger::Catalog).
//!
//! `docs/CHECKPOINTS.md` tells the story. The checkpoint manager keeps nothing that matters: a new leader's
//! starts from the catalog and the shard stores' inventories, and at worst repeats a save.

mod cluster_view;
mod inventories;
mod jobs;
mod load;
mod load_plan;
mod maintenance;
mod model;
mod pending;
mod proposals;
mod restore;
mod retention;
mod save;
mod spread;
mod store_health;
#[cfg(test)]
mod tests;
mod upload;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use spareline_protocol::{
    CheckpointCommand, HostId, Inventory, Job, Now, Outcome, RestoreId, ShardId, Step, StorageTask,
};

pub use self::{
    cluster_view::{CheckpointAction, ClusterView, HostView},
    model::{ModelShardStore, ModelStore},
    pending::StoreWait,
};
use self::{
    inventories::Inventories,
    jobs::{Ended, Jobs},
    load_plan::LoadPlan,
    pending::{RestoreChoice, Save, Upload},
    proposals::Proposals,
    spread::RoundRobin,
    store_health::StoreHealth,
};
use crate::run_state::Checkpoint;

/// A look walks the shards that are being saved or uploaded, so a larger cluster is looked at less often.
const ADVANCE_GAP_PER_HOST: Duration = Duration::from_micros(20);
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
    restore: Option<RestoreId>,
    /// The log's last step, as last seen.
    committed: Option<Step>,
    last_advanced: Option<Now>,
    welcomed: BTreeSet<HostId>,
    unreported: BTreeMap<HostId, Unreported>,
    /// Since when enough hosts have been alive to make a quorum.
    quorate_since: Option<Now>,

    /// At most two, oldest first; and then the older is late.
    saves: Vec<Save>,
    save_requested: bool,
    /// A request is met by a checkpoint of this step or a later one.
    wanted: Option<Step>,
    saves_overtaken: u32,
    /// Paces the attempts of a paused run, which has no next step to wait for.
    retry_at: Now,
    /// Checkpoints that a restore could not use as things stand.
    unavailable: BTreeSet<Step>,
    /// When the disks were last surveyed, and a fingerprint of what that depended on.
    last_disk_scan: Option<(Now, u64)>,

    upload: Option<Upload>,
    store: StoreHealth,
    swept: Vec<Step>,
    /// The furthest that an upload has got, as a step and a count of shards, and when.
    upload_record: ((Step, usize), Now),
    /// Steps for which the store has a checkpoint that the log does not know.
    occupied: BTreeSet<Step>,

    choice: Option<RestoreChoice>,
    load_plan: LoadPlan,
    /// Kept in both tiers until a newer one is on the disks, for a fault during the replay.
    last_loaded: Option<Step>,
    store_down_since: Option<Now>,
    damaged_in_store: BTreeSet<ShardId>,

    save_trouble: Option<String>,
    under_replicated: usize,
    /// Each is said of a host, or of the run.
    incidents: Vec<(Now, (Option<HostId>, String))>,
}

/// A host that has a session, and has sent no inventory in it.
struct Unreported {
    since: Now,
    last_asked: Now,
}

impl CheckpointManager {
    pub fn new(now: Now, term: u64) -> Self {
        Self {
            term,
            inventories: Inventories::default(),
            jobs: Jobs::new(term),
            proposals: Proposals::default(),
            copy_targets: RoundRobin::default(),
            restore: None,
            committed: None,
            last_advanced: None,
            welcomed: BTreeSet::new(),
            unreported: BTreeMap::new(),
            quorate_since: None,
            saves: Vec::new(),
            save_requested: false,
            wanted: None,
            saves_overtaken: 0,
            retry_at: now,
            unavailable: BTreeSet::new(),
            last_disk_scan: None,
            upload: None,
            store: StoreHealth::default(),
            swept: Vec::new(),
            upload_record: ((Step(0), 0), now),
            occupied: BTreeSet::new(),
            choice: None,
            load_plan: LoadPlan::default(),
            last_loaded: None,
            store_down_since: None,
            damaged_in_store: BTreeSet::new(),
            save_trouble: None,
            under_replicated: 0,
            incidents: Vec::new(),
        }
    }

    pub fn on_inventory(&mut self, now: Now, host: HostId, inventory: Inventory) {
        self.unreported.remove(&host);
        if self.inventories.update(host, &inventory) {
            self.report_of(now, Some(host), "found a damaged shard on its disk".into());
            self.saves.iter_mut().for_each(|save| save.on_disk_error(host, "has a damaged disk"));
        }
        if inventory.disk_trouble.is_some() {
            // A disk that is nearly full passes the shard store's small test writes.
            self.inventories.quarantine(now, host);
            self.saves
                .iter_mut()
                .for_each(|save| save.on_disk_error(host, "cannot write to its disk"));
        }
        self.jobs.on_progress(host, inventory.jobs);
    }

    /// The host has a new session, perhaps with a new disk, and may have missed orders.
    pub fn on_welcome(&mut self, host: HostId) {
        self.inventories.forget(host);
        self.jobs.resend(host);
        self.load_plan.forget(host);
        self.welcomed.insert(host);
    }

    /// Asks for a checkpoint of the present state or a later one.
    pub fn request_save(&mut self) {
        self.save_requested = true;
    }

    /// To be called right after a step is announced, while hosts still have its state.
    pub fn on_step(&mut self, now: Now, cluster: &ClusterView) -> Vec<CheckpointAction> {
        let mut actions = Vec::new();
        if let Some(before) = self.committed.filter(|&before| before < cluster.committed) {
            self.set_aside_unknown(now, cluster, before, &mut actions);
        }
        self.sync_with_log(now, cluster);
        self.choice = None;
        // A save that is done or torn must not be in the way of this step's.
        self.advance_saves(now, cluster);
        self.begin_save(now, cluster, &mut actions);
        actions
    }

    /// To be called every few tens of milliseconds.
    pub fn poll(&mut self, now: Now, cluster: &ClusterView) -> Vec<CheckpointAction> {
        self.sync_with_log(now, cluster);
        let mut actions = Vec::new();
        if self
            .last_advanced
            .is_none_or(|last| now >= last + ADVANCE_GAP_PER_HOST * cluster.hosts.len() as u32)
        {
            self.advance_all(now, cluster, &mut actions);
            if cluster.paused && now >= self.retry_at {
                self.begin_save(now, cluster, &mut actions);
            }
        }
        actions
    }

    /// Whether a stop has no save to wait for: the present state is in every tier that it can be.
    pub fn is_saved(&self, cluster: &ClusterView) -> bool {
        let is_kept = |checkpoint: &Checkpoint| match cluster.spec.store {
            Some(_) => checkpoint.in_store,
            None => self.is_on_live_disks(cluster, checkpoint),
        };
        let is_pointless = cluster.position == Step(0) || !cluster.has_two_disks();
        is_pointless || cluster.catalog.get(cluster.position).is_some_and(is_kept)
    }

    /// Why the last request to the store failed, unless one has succeeded since.
    pub fn store_trouble(&self) -> Option<&str> {
        self.store.trouble.as_deref()
    }

    /// What an operator should know, a sentence each.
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
            .chain(disks)
            .chain(short)
            .chain(incidents)
            .collect()
    }

    /// Catches up with what the log has settled.
    fn sync_with_log(&mut self, now: Now, cluster: &ClusterView) {
        self.proposals.settle(cluster);
        self.committed = Some(cluster.committed);
        if self.restore.replace(cluster.restore) != Some(cluster.restore) {
            self.saves.clear();
            self.load_plan = LoadPlan::default();
            self.jobs.cancel(|_, job| matches!(job, Job::Download { .. } | Job::Copy(_)));
        }
        self.last_loaded = cluster.loading.or(self.last_loaded);
        self.drop_lapsed_choice(now, cluster);
    }

    fn advance_all(
        &mut self,
        now: Now,
        cluster: &ClusterView,
        actions: &mut Vec<CheckpointAction>,
    ) {
        self.last_advanced = Some(now);
        let is_quorate = cluster.living().count() >= cluster.spec.quorum_hosts();
        self.quorate_since = is_quorate.then(|| self.quorate_since.unwrap_or(now));
        self.incidents.retain(|(at, _)| now < *at + INCIDENT_SHOWN_FOR);
        for ended in self.jobs.take_ended(now, cluster) {
            self.on_ended(now, ended);
        }
        self.catch_up_sessions(now, cluster, actions);
        self.advance_saves(now, cluster);
        self.prefetch(cluster, actions);
        self.advance_load(now, cluster, actions);
        self.tidy_after_restore(cluster, actions);
        self.scan_disks(now, cluster, actions);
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
        for host in std::mem::take(&mut self.welcomed) {
            let commands = self.saves.iter().filter_map(|save| save.command_for(host));
            actions.extend(commands.map(|command| CheckpointAction::Tell(host, command)));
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

    fn on_ended(&mut self, now: Now, Ended { host, job, outcome }: Ended) {
        let Some(outcome) = outcome else { return };
        if matches!(outcome, Outcome::Failed(_)) {
            self.inventories.quarantine(now, host);
        }
        if !matches!(job, Job::Copy(_) | Job::Verify(_)) {
            self.store.note(now, host, &outcome);
        }
        match (&job, &outcome) {
            (Job::Upload { shard, .. }, Outcome::Done) => self.on_uploaded(now, shard.id),
            (Job::Publish { manifest, .. }, _) => self.on_published(now, manifest.step, &outcome),
            (Job::Sweep { keep, .. }, Outcome::Done) => self.swept.clone_from(keep),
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
