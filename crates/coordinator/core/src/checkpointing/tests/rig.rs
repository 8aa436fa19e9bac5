//! A checkpoint manager with model shard stores. The promises are checked at every tick.

use std::{
    cell::Cell,
    collections::BTreeMap,
    hash::{DefaultHasher, Hash, Hasher},
    time::Duration,
};

use spareline_protocol::{
    CheckpointCommand, Digest, DomainId, HostId, Incarnation, Job, JobId, MachineId, Now, Peer,
    RestoreId, RunId, RunSpec, Shard, ShardId, Slot, Source, Step,
};

use crate::{
    checkpointing::*,
    run_state::{Catalog, CatalogChange, CatalogEntry, PlacedShard},
};

pub const TICK: Duration = Duration::from_millis(50);
const TICKS_PER_STEP: u32 = 4;
pub const SHARD_BYTES: u64 = 1 << 20;

pub struct Rig {
    pub spec: RunSpec,
    pub parameters: u64,
    pub now: Now,
    pub position: Step,
    pub committed: Step,
    pub paused: bool,
    pub stopping: bool,
    pub lacks_disk: bool,
    pub loading: Option<Step>,
    pub hosts: Vec<HostView>,
    pub zones: Vec<&'static str>,
    pub shard_stores: Vec<ModelShardStore>,
    pub store: ModelStore,
    pub catalog: Catalog,
    pub checkpoint_manager: CheckpointManager,
    /// Hosts whose shard stores finish nothing.
    pub stuck: Vec<usize>,
    /// Hosts whose requests to the store get no answer.
    pub hung_mounts: Vec<usize>,
    /// The shards that a stuck host has been told to copy.
    asked_in_vain: Vec<Shard>,
    /// Hosts whose shard stores send no inventory.
    pub mute: Vec<usize>,
    /// Hosts that get no command, as between two sessions.
    pub deaf: Vec<usize>,
    /// Hosts whose snapshots hold a flipped bit.
    pub flipped: Vec<usize>,
    pub loses_proposals: bool,
    /// The extra time for a download or a verification.
    pub slow_reads: Duration,
    /// What an upload takes for each that shares the store's link with it.
    pub narrow_store: Duration,
    /// Whether the first chunk of each rank has all of its parameters.
    pub has_one_tensor: bool,
    pub slow_first_chunk: Duration,
    pub holds_manifests: bool,
    /// With this many checkpoints, the store refuses uploads.
    pub store_quota: Option<usize>,
    pub complete: Vec<u64>,
    pub durable: Vec<u64>,
    pub downloads: Vec<ShardId>,
    pub sources: BTreeMap<HostId, Vec<Source>>,
    pub restore: RestoreId,
    pub hosts_visited: usize,
    /// The most actions that one call has returned.
    pub actions_max: usize,
    snapshots: Vec<(usize, ShardId, Now)>,
    proposed: Vec<CatalogEntry>,
    due: BTreeMap<JobId, Now>,
}

impl Rig {
    /// Each group is one domain, with no spares.
    pub fn new(groups: u32, ranks: u32) -> Self {
        let spec = RunSpec {
            groups,
            hosts_per_group: ranks,
            hosts_per_domain: ranks,
            checkpoint_every_steps: 10,
            store: Some("store".into()),
            ..RunSpec::default()
        };
        let view = |(nth, slot): (u64, Slot)| HostView {
            peer: Peer {
                incarnation: Incarnation(nth),
                address: ([127, 0, 0, 1], nth as u16).into(),
                trainer_port: 0,
            },
            domain: DomainId(slot.group.0),
            machine: MachineId(slot.group.0),
            dismissed: false,
            slot: Some(slot),
            alive: true,
            leaving: false,
            signalled_at: None,
            in_user_code: false,
            absent_for: Duration::ZERO,
            current: true,
            replaces: None,
            state_rank: None,
            needs_state: false,
            unsaved: None,
        };
        Self {
            hosts: (0..).zip(spec.slots()).map(view).collect(),
            zones: Vec::new(),
            shard_stores: vec![ModelShardStore::default(); spec.slot_count()],
            spec,
            parameters: 1 << 30,
            now: Now::ZERO,
            position: Step(0),
            committed: Step(0),
            paused: false,
            stopping: false,
            lacks_disk: false,
            loading: None,
            store: ModelStore::default(),
            catalog: Catalog::default(),
            checkpoint_manager: CheckpointManager::new(Now::ZERO, 0),
            stuck: Vec::new(),
            hung_mounts: Vec::new(),
            asked_in_vain: Vec::new(),
            mute: Vec::new(),
            deaf: Vec::new(),
            flipped: Vec::new(),
            loses_proposals: false,
            slow_reads: Duration::ZERO,
            narrow_store: Duration::ZERO,
            has_one_tensor: false,
            slow_first_chunk: Duration::ZERO,
            holds_manifests: false,
            store_quota: None,
            complete: Vec::new(),
            durable: Vec::new(),
            downloads: Vec::new(),
            sources: BTreeMap::new(),
            restore: RestoreId(0),
            hosts_visited: 0,
            actions_max: 0,
            snapshots: Vec::new(),
            proposed: Vec::new(),
            due: BTreeMap::new(),
        }
    }

    pub fn ask<T>(
        &mut self,
        question: impl FnOnce(&mut CheckpointManager, Now, &ClusterView) -> T,
    ) -> T {
        let logged = vec![Digest(1); self.spec.hosts_per_group as usize];
        let (position, paused) = (self.position, self.paused);
        let hosts = ListedHosts::of(&self.spec, &self.hosts, &self.zones);
        let cluster = ClusterView {
            ended_at: Step(0),
            spec: &self.spec,
            run: RunId(1),
            parameters: self.parameters,
            catalog: &self.catalog,
            restore: self.restore,
            rewinds: &Default::default(),
            record: &|| spareline_protocol::RunRecord::new(RunId(1), &self.spec),
            stopping: self.stopping,
            lacks_disk: self.lacks_disk,
            save_early: self.spec.origin.as_ref().map(|_| Step(1)),
            log_id: Default::default(),
            groups_max: self.spec.groups,
            position,
            committed: self.committed,
            loading: self.loading,
            retried_restore: None,
            is_at_impasse: false,
            paused,
            step_time: TICK * TICKS_PER_STEP,
            hosts: &hosts,
            digests: &|step| (step < position || paused).then_some(&logged[..]),
            step_log: &|_| Vec::new(),
            updates: &|step| step.0,
            skips: &|_, _| 0,
            undealt: &|_, _| Vec::new(),
            used: &|_, _| Vec::new(),
        };
        let answer = question(&mut self.checkpoint_manager, self.now, &cluster);
        self.hosts_visited += hosts.visits.get();
        answer
    }

    pub fn run_to(&mut self, step: u64) {
        self.paused = false;
        while self.position < Step(step) {
            self.position = self.position.next();
            self.committed = self.committed.max(self.position);
            let actions = self.ask(CheckpointManager::on_step);
            self.obey(actions);
            (0..TICKS_PER_STEP).for_each(|_| self.tick());
        }
    }

    pub fn wait(&mut self, seconds: u64) {
        let until = self.now + Duration::from_secs(seconds);
        while self.now < until {
            self.tick();
        }
    }

    pub fn warnings(&self) -> Vec<String> {
        self.checkpoint_manager.warnings(|host| host.to_string())
    }

    pub fn tick(&mut self) {
        self.now += TICK;
        for entry in std::mem::take(&mut self.proposed) {
            self.commit(entry);
        }
        for (host, id, _) in self.snapshots.extract_if(.., |(.., due)| *due <= self.now) {
            let digest =
                Digest(u64::from(id.chunk.index == 0) + u64::from(self.flipped.contains(&host)));
            let size_bytes = SHARD_BYTES;
            let in_slice = self.parameters / u64::from(self.spec.hosts_per_group);
            let of = if self.has_one_tensor { 1 } else { id.chunk.of };
            let cut = |index: u32| in_slice * u64::from(index.min(of)) / u64::from(of);
            let (start, stop) = (cut(id.chunk.index), cut(id.chunk.index + 1));
            let shard = Shard { id, start, stop, size_bytes, digest, checksum: [0; 32] };
            if self.hosts[host].alive && !self.stuck.contains(&host) {
                self.shard_stores[host].save(shard);
            }
        }
        for host in 0..self.hosts.len() {
            if self.mute.contains(&host) {
                continue;
            }
            if self.hosts[host].alive {
                self.work(host);
                let inventory = self.shard_stores[host].inventory();
                self.checkpoint_manager.on_inventory(self.now, HostId(host as u32), inventory);
            } else {
                self.hosts[host].absent_for += TICK;
            }
        }
        let actions = self.ask(CheckpointManager::poll);
        self.obey(actions);
        self.check_budget();
    }

    fn work(&mut self, host: usize) {
        let jobs = self.shard_stores[host].open_jobs();
        if self.stuck.contains(&host) {
            for (_, job) in jobs {
                if let Job::Copy(Source { shard, .. }) = job
                    && !self.asked_in_vain.contains(shard)
                {
                    self.asked_in_vain.push(*shard);
                }
            }
            return;
        }
        for (job_id, job) in jobs.map(|(job_id, job)| (job_id, job.clone())).collect::<Vec<_>>() {
            let others = |step| {
                let steps = self.store.shards.iter().map(|it| it.id.step);
                BTreeSet::from_iter(steps.filter(|&it| it != step)).len()
            };
            if let Job::Upload { shard, .. } = job
                && self.store_quota.is_some_and(|it| others(shard.id.step) >= it)
            {
                self.store.is_down = true;
                self.shard_stores[host].work(job_id, &mut self.store, |_| false);
                self.store.is_down = false;
                continue;
            }
            let rate = rate_of(&job).filter(|&rate| rate > 0 && !self.store.is_down);
            let takes = Duration::from_millis(rate.map_or(0, |rate| SHARD_BYTES * 1000 / rate));
            let is_read = matches!(job, Job::Download { .. } | Job::Verify(_));
            let mut takes = takes + self.slow_reads * u32::from(is_read);
            let is_upload = |job: &Job| matches!(job, Job::Upload { .. });
            if is_upload(&job) && !self.narrow_store.is_zero() {
                let all = self.shard_stores.iter().flat_map(ModelShardStore::open_jobs);
                takes += self.narrow_store * all.filter(|(_, job)| is_upload(job)).count() as u32;
            }
            let is_held = self.holds_manifests && matches!(job, Job::Publish { .. })
                || self.hung_mounts.contains(&host)
                    && !matches!(job, Job::Copy(_) | Job::Verify(_));
            if is_held || self.now < *self.due.entry(job_id).or_insert(self.now + takes) {
                continue;
            }
            let can_fetch = matches!(&job, Job::Copy(source) if self.can_fetch(source));
            if let (Job::Download { shard, .. }, false) = (job, self.store.is_down) {
                self.downloads.push(shard.id);
            }
            self.shard_stores[host].work(job_id, &mut self.store, |_| can_fetch);
        }
    }

    pub fn can_fetch(&self, source: &Source) -> bool {
        source.holders.iter().any(|peer| {
            let host = usize::from(peer.address.port());
            self.hosts[host].alive
                && self.hosts[host].peer == *peer
                && self.shard_stores[host].can_serve(&source.shard)
        })
    }

    fn obey(&mut self, actions: Vec<CheckpointAction>) {
        self.actions_max = self.actions_max.max(actions.len());
        for action in actions {
            match action {
                CheckpointAction::Propose(_) if self.loses_proposals => {}
                CheckpointAction::Propose(entry) => {
                    self.check(&entry);
                    self.proposed.push(entry);
                }
                CheckpointAction::Tell(host, _) if self.deaf.contains(&host.index()) => {}
                CheckpointAction::Tell(host, CheckpointCommand::Save(id)) => {
                    let takes = self.slow_first_chunk * u32::from(id.chunk.index == 0);
                    self.snapshots.push((host.index(), id, self.now + takes))
                }
                CheckpointAction::Tell(host, CheckpointCommand::StorageTask(storage_task)) => {
                    self.shard_stores[host.index()].storage_task(storage_task)
                }
                CheckpointAction::TellEach(hosts, CheckpointCommand::Load { sources, .. }) => {
                    let hosts = hosts.into_iter().filter(|it| !self.deaf.contains(&it.index()));
                    self.sources.extend(hosts.map(|host| (host, sources.clone())));
                }
                other => panic!("{other:?}"),
            }
        }
    }

    fn check(&self, entry: &CatalogEntry) {
        match entry {
            CatalogEntry::Complete { shards, .. } => {
                let total: u64 = shards.iter().map(|placed| placed.shard.digest.0).sum();
                assert_eq!(total, u64::from(self.spec.hosts_per_group), "{entry:?}");
                shards.iter().for_each(|placed| self.check_copies(placed));
            }
            CatalogEntry::Durable { step } => assert!(self.store.manifests.contains(step)),
            _ => {}
        }
    }

    pub fn check_copies(&self, PlacedShard { shard, holders }: &PlacedShard) {
        // The store stands in for a stuck host that a stop has asked, or if there is no other.
        let has_no_taker = self.stopping && self.asked_in_vain.contains(shard)
            || (0..self.hosts.len()).all(|it| self.stuck.contains(&it) || holders[0].index() == it);
        let is_stored_instead = holders.len() == 1 && has_no_taker && self.spec.store.is_some();
        assert!(holders.len() == self.hosts.len().min(2) || is_stored_instead, "{holders:?}");
        assert!(holders.iter().all(|host| self.shard_stores[host.index()].shards.contains(shard)));
        if let [a, b] = holders[..] {
            let [a, b] = [a, b].map(|host| self.hosts[host.index()]);
            let is_gone =
                |it: &HostView| it.dismissed || !it.alive && it.absent_for.as_secs() >= 60;
            for other in self.hosts.iter().filter(|it| !is_gone(it)) {
                assert!(a.domain != b.domain || other.domain == a.domain, "one domain");
                assert!(a.machine != b.machine || other.machine == a.machine, "one machine");
            }
            let [a, b] = [a, b].map(|view| view.slot.unwrap());
            assert!(a.rank != b.rank || self.spec.hosts_per_group == 1, "{a} and {b} share a rank");
        }
    }

    fn check_budget(&self) {
        let living = self.shard_stores.iter().zip(&self.hosts).filter(|(_, view)| view.alive);
        let jobs = living.flat_map(|(shard_store, _)| shard_store.open_jobs());
        let rates: Vec<_> = jobs.filter_map(|(_, job)| rate_of(job)).collect();
        assert!(rates.len() <= (self.hosts.len() / 32).max(64));
        assert!(rates.iter().sum::<u64>() <= self.spec.store_mbit * 125_000, "{rates:?}");
        assert!(self.spec.store_mbit == 0 || !rates.contains(&0));
    }

    fn commit(&mut self, entry: CatalogEntry) {
        match self.catalog.apply(Default::default(), entry) {
            Some(CatalogChange::Complete { step, .. }) => {
                self.catalog.classify(
                    step,
                    true,
                    &Default::default(),
                    self.spec.pin_checkpoint_every_steps,
                );
                self.complete.push(step.0);
            }
            Some(CatalogChange::Durable { step }) => self.durable.push(step.0),
            None => {}
        }
    }

    pub fn fail_over(&mut self) {
        for entry in std::mem::take(&mut self.proposed) {
            self.commit(entry);
        }
        self.now += TICK;
        self.checkpoint_manager = CheckpointManager::new(self.now, self.now.as_nanos() as u64);
    }

    /// Gives each deaf host a new session.
    pub fn reconnect(&mut self) {
        for host in std::mem::take(&mut self.deaf) {
            self.checkpoint_manager.on_welcome(HostId(host as u32));
        }
    }

    pub fn kill(&mut self, hosts: impl IntoIterator<Item = usize>) {
        hosts.into_iter().for_each(|host| self.hosts[host].alive = false);
    }

    pub fn restart(&mut self, hosts: impl IntoIterator<Item = usize>, keeps_disk: bool) {
        for host in hosts {
            let view = &mut self.hosts[host];
            (view.alive, view.absent_for) = (true, Duration::ZERO);
            view.peer.incarnation.0 += 1 << 32;
            let before = std::mem::take(&mut self.shard_stores[host]);
            if keeps_disk {
                self.shard_stores[host] = before.restarted();
            }
            self.checkpoint_manager.on_welcome(HostId(host as u32));
        }
    }

    /// Asks for up to `seconds`. Returns the answer, and the whole seconds that it took.
    pub fn choose(&mut self, seconds: u64) -> Option<(u64, u64)> {
        let began = self.now;
        self.paused = true;
        while self.now < began + Duration::from_secs(seconds) {
            if let Some(step) = self.ask(CheckpointManager::choose_restore) {
                return Some((step.0, (self.now - began).as_secs()));
            }
            self.tick();
        }
        None
    }

    /// Logs the restore, and checks that every live host is told where to find its whole slice.
    pub fn load(&mut self, step: u64) {
        (self.loading, self.position) = (Some(Step(step)), Step(step));
        self.restore.0 += 1;
        self.sources.clear();
        self.hosts.iter_mut().for_each(|view| view.needs_state = true);
        self.tick();
        for (host, view) in (0..).map(HostId).zip(&self.hosts).filter(|(_, v)| v.alive && step > 0)
        {
            let sources = &self.sources[&host];
            assert_eq!(sources.len() as u32, sources[0].shard.id.chunk.of);
            for source in sources {
                let ShardId { step: of, rank, .. } = source.shard.id;
                assert_eq!((of.0, rank), (step, view.slot.unwrap().rank));
                assert!(self.can_fetch(source), "{host} cannot get {source:?}");
            }
        }
        self.loading = None;
        self.hosts.iter_mut().for_each(|view| view.needs_state = false);
    }

    pub fn steps_on_disks(&self) -> Vec<u64> {
        let files = self.shard_stores.iter().flat_map(|it| it.shards.union(&it.damaged));
        Vec::from_iter(
            files.map(|shard| shard.id.step.0).collect::<std::collections::BTreeSet<_>>(),
        )
    }

    pub fn first_shard(&self, step: u64) -> PlacedShard {
        self.catalog.get(Step(step)).unwrap().shards[0].clone()
    }
}

fn rate_of(job: &Job) -> Option<u64> {
    match job {
        Job::Upload { bytes_per_s, .. }
        | Job::Download { bytes_per_s, .. }
        | Job::Scrub { bytes_per_s, .. } => Some(*bytes_per_s),
        _ => None,
    }
}

struct ListedHosts<'a> {
    spec: &'a RunSpec,
    views: &'a [HostView],
    zones: &'a [&'a str],
    holders: Vec<Option<HostId>>,
    unusual: Vec<HostId>,
    visits: Cell<usize>,
}

impl<'a> ListedHosts<'a> {
    fn of(spec: &'a RunSpec, views: &'a [HostView], zones: &'a [&'a str]) -> Self {
        let (mut holders, mut unusual) = (vec![None; spec.slot_count()], Vec::new());
        for (host, view) in (0..).map(HostId).zip(views) {
            view.slot.into_iter().for_each(|slot| holders[spec.slot_index(slot)] = Some(host));
            unusual.extend((!view.alive || view.leaving || view.slot.is_none()).then_some(host));
        }
        Self { spec, views, zones, holders, unusual, visits: Cell::new(0) }
    }
}

impl Hosts for ListedHosts<'_> {
    fn count(&self) -> usize {
        self.views.len()
    }

    fn get(&self, host: HostId) -> HostView {
        self.visits.update(|it| it + 1);
        self.views[host.index()]
    }

    fn zone(&self, host: HostId) -> &str {
        self.zones.get(host.index()).copied().unwrap_or_default()
    }

    fn holder(&self, slot: Slot) -> Option<HostId> {
        self.holders[self.spec.slot_index(slot)]
    }

    fn unusual(&self) -> &[HostId] {
        &self.unusual
    }

    fn slots_version(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        self.holders.hash(&mut hasher);
        hasher.finish()
    }
}
