//! Checkpoints: the [`CheckpointManager`] directs the shard stores, and records the results in the run state's
//! [`Catalog`](crate::ledger::Catalog).
//!
//! `docs/CHECKPOINTS.md` tells the story. The checkpoint manager keeps nothing that matters: a new leader's
//! starts from the catalog and the shard stores' inventories, and at worst repeats a save.

mod cluster_view;
mod jobs;
mod load;
mod model;
mod proposals;
mod restore;
mod retention;
mod save;
mod spread;
mod stock;
#[cfg(test)]
mod tests;
mod upkeep;
mod upload;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use spareline_protocol::{
    CheckpointCommand, HostId, Inventory, Job, Now, Outcome, RestoreId, ShardId, Step, StorageTask,
};

pub use self::{
    cluster_view::{ClusterView, HostView, Order},
    model::{ModelShardStore, ModelStore},
    restore::StoreWait,
};
use self::{
    jobs::{Ended, Jobs},
    load::Directions,
    proposals::Proposals,
    restore::Inquiry,
    save::Save,
    spread::Rota,
    stock::Stock,
    upload::{StoreHealth, Upload},
};
use crate::run_state::Checkpoint;

/// A look walks the shards that are being saved or uploaded, so a larger cluster is looked at less often.
const LOOK_GAP_PER_HOST: Duration = Duration::from_micros(20);
const ASK_FOR_INVENTORY_AFTER: Duration = Duration::from_secs(1);
const INCIDENT_SHOWN_FOR: Duration = Duration::from_secs(300);
const WARNINGS_OF_A_KIND_MAX: usize = 8;

/// Decides what is saved, copied, uploaded, removed and restored.
pub struct CheckpointManager {
    term: u64,
    stock: Stock,
    jobs: Jobs,
    proposals: Proposals,
    rota: Rota,
    restore: Option<RestoreId>,
    /// The log's last step, as last seen.
    committed: Option<Step>,
    last_look: Option<Now>,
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
    out_of_reach: BTreeSet<Step>,
    /// When the disks were last surveyed, and a fingerprint of what that depended on.
    last_survey: Option<(Now, u64)>,

    upload: Option<Upload>,
    store: StoreHealth,
    swept: Vec<Step>,
    /// The furthest that an upload has got, as a step and a count of shards, and when.
    upload_record: ((Step, usize), Now),
    /// Steps for which the store has a checkpoint that the log does not know.
    occupied: BTreeSet<Step>,

    inquiry: Option<Inquiry>,
    directions: Directions,
    /// Kept in both tiers until a newer one is on the disks, for a fault during the replay.
    last_loaded: Option<Step>,
    store_down_since: Option<Now>,
    damaged_in_store: BTreeSet<ShardId>,

    save_trouble: Option<String>,
    short_of_copies: usize,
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
            stock: Stock::default(),
            jobs: Jobs::new(term),
            proposals: Proposals::default(),
            rota: Rota::default(),
            restore: None,
            committed: None,
            last_look: None,
            welcomed: BTreeSet::new(),
            unreported: BTreeMap::new(),
            quorate_since: None,
            saves: Vec::new(),
            save_requested: false,
            wanted: None,
            saves_overtaken: 0,
            retry_at: now,
            out_of_reach: BTreeSet::new(),
            last_survey: None,
            upload: None,
            store: StoreHealth::default(),
            swept: Vec::new(),
            upload_record: ((Step(0), 0), now),
            occupied: BTreeSet::new(),
            inquiry: None,
            directions: Directions::default(),
            last_loaded: None,
            store_down_since: None,
            damaged_in_store: BTreeSet::new(),
            save_trouble: None,
            short_of_copies: 0,
            incidents: Vec::new(),
        }
    }

    pub fn on_inventory(&mut self, now: Now, host: HostId, inventory: Inventory) {
        self.unreported.remove(&host);
        if self.stock.update(host, &inventory) {
            self.report_of(now, Some(host), "found a damaged shard on its disk".into());
            self.saves.iter_mut().for_each(|save| save.on_setback(host, "has a damaged disk"));
        }
        if inventory.disk_trouble.is_some() {
            // A disk that is nearly full passes the shard store's small test writes.
            self.stock.bench(now, host);
            self.saves
                .iter_mut()
                .for_each(|save| save.on_setback(host, "cannot write to its disk"));
        }
        self.jobs.on_progress(host, inventory.jobs);
    }

    /// The host has a new session, perhaps with a new disk, and may have missed orders.
    pub fn on_welcome(&mut self, host: HostId) {
        self.stock.forget(host);
        self.jobs.resend(host);
        self.directions.forget(host);
        self.welcomed.insert(host);
    }

    /// Asks for a checkpoint of the present state or a later one.
    pub fn request_save(&mut self) {
        self.save_requested = true;
    }

    /// To be called right after a step is announced, while hosts still have its state.
    pub fn on_step(&mut self, now: Now, cluster_view: &ClusterView) -> Vec<Order> {
        let mut orders = Vec::new();
        if let Some(before) = self.committed.filter(|&before| before < cluster_view.committed) {
            self.set_aside_unknown(now, cluster_view, before, &mut orders);
        }
        self.follow(now, cluster_view);
        self.inquiry = None;
        // A save that is done or torn must not be in the way of this step's.
        self.tend_saves(now, cluster_view);
        self.begin_save(now, cluster_view, &mut orders);
        orders
    }

    /// To be called every few tens of milliseconds.
    pub fn poll(&mut self, now: Now, cluster_view: &ClusterView) -> Vec<Order> {
        self.follow(now, cluster_view);
        let mut orders = Vec::new();
        if self
            .last_look
            .is_none_or(|last| now >= last + LOOK_GAP_PER_HOST * cluster_view.hosts.len() as u32)
        {
            self.look(now, cluster_view, &mut orders);
            if cluster_view.paused && now >= self.retry_at {
                self.begin_save(now, cluster_view, &mut orders);
            }
        }
        orders
    }

    /// Whether a stop has no save to wait for: the present state is in every tier that it can be.
    pub fn is_saved(&self, cluster_view: &ClusterView) -> bool {
        let is_kept = |checkpoint: &Checkpoint| match cluster_view.spec.store {
            Some(_) => checkpoint.in_store,
            None => self.is_on_live_disks(cluster_view, checkpoint),
        };
        let is_pointless = cluster_view.position == Step(0) || !cluster_view.has_two_disks();
        is_pointless || cluster_view.catalog.get(cluster_view.position).is_some_and(is_kept)
    }

    /// Why the last request to the store failed, unless one has succeeded since.
    pub fn store_trouble(&self) -> Option<&str> {
        self.store.trouble.as_deref()
    }

    /// What an operator should know, a sentence each.
    pub fn warnings(&self, name: impl Fn(HostId) -> String) -> Vec<String> {
        let store = self.store.trouble.iter().map(|why| format!("the store is failing: {why}"));
        let disks = self.stock.troubles().iter().take(WARNINGS_OF_A_KIND_MAX);
        let disks =
            disks.map(|(host, why)| format!("{} cannot write to its disk: {why}", name(*host)));
        let short = self.short_of_copies;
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
    fn follow(&mut self, now: Now, cluster_view: &ClusterView) {
        self.proposals.settle(cluster_view);
        self.committed = Some(cluster_view.committed);
        if self.restore.replace(cluster_view.restore) != Some(cluster_view.restore) {
            self.saves.clear();
            self.directions = Directions::default();
            self.jobs.cancel(|_, job| matches!(job, Job::Download { .. } | Job::Copy(_)));
        }
        self.last_loaded = cluster_view.loading.or(self.last_loaded);
        self.drop_lapsed_inquiry(now, cluster_view);
    }

    fn look(&mut self, now: Now, cluster_view: &ClusterView, orders: &mut Vec<Order>) {
        self.last_look = Some(now);
        let is_quorate = cluster_view.living().count() >= cluster_view.spec.quorum_hosts();
        self.quorate_since = is_quorate.then(|| self.quorate_since.unwrap_or(now));
        self.incidents.retain(|(at, _)| now < *at + INCIDENT_SHOWN_FOR);
        for ended in self.jobs.take_ended(now, cluster_view) {
            self.on_ended(now, ended);
        }
        self.catch_up_sessions(now, cluster_view, orders);
        self.tend_saves(now, cluster_view);
        self.give_head_start(cluster_view, orders);
        self.tend_load(now, cluster_view, orders);
        self.tidy_after_restore(cluster_view, orders);
        self.survey(now, cluster_view, orders);
        self.tend_upload(now, cluster_view);
        self.jobs.send(cluster_view, orders);
        self.proposals.send(now, orders);
    }

    fn catch_up_sessions(&mut self, now: Now, cluster_view: &ClusterView, orders: &mut Vec<Order>) {
        for host in std::mem::take(&mut self.welcomed) {
            let checkpoint_commands =
                self.saves.iter().filter_map(|save| save.checkpoint_command_of(host));
            orders.extend(
                checkpoint_commands.map(|checkpoint_command| Order::Tell(host, checkpoint_command)),
            );
            if !self.stock.has_reported(host) {
                self.unreported.insert(host, Unreported { since: now, last_asked: now });
            }
        }
        for (&host, waiting) in &mut self.unreported {
            if now >= waiting.last_asked + ASK_FOR_INVENTORY_AFTER && cluster_view.is_alive(host) {
                waiting.last_asked = now;
                orders.push(Order::Tell(
                    host,
                    CheckpointCommand::StorageTask(StorageTask::TakeStock),
                ));
            }
        }
    }

    fn on_ended(&mut self, now: Now, Ended { host, job, outcome }: Ended) {
        let Some(outcome) = outcome else { return };
        if matches!(outcome, Outcome::Failed(_)) {
            self.stock.bench(now, host);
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
