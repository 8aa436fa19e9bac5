//! What kind of cluster a seed gets.

use std::time::Duration;

use spareline_host_core::Layout;
use spareline_protocol::{
    BuiltModel, CheckPolicy, Chunk, GlobalBatch, NeedsGroup, Origin, Rank, Reduction, RestoreId,
    RunId, RunSpec, Step, StoredSumsMode, Timeouts,
};

use crate::{
    rng::SimRng,
    time::{ms, secs},
};

/// The run that every simulated cluster is initialized with.
pub const RUN: RunId = RunId(0);

/// Whether a trainer that computes a committed step again gets the same gradient as before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Determinism {
    Always,
    /// Only in the steps up to this one, as when the kernels have changed there.
    Until(Step),
    Never,
    /// It gets a gradient that no noise explains, as when the script has lost some state.
    Changed,
}

impl Determinism {
    pub(crate) fn is_exact(self, step: Step) -> bool {
        self == Self::Always || matches!(self, Self::Until(last) if step <= last)
    }

    /// The error of each float of a gradient that the trainer computes again in this restore.
    pub(crate) fn noise(self, step: Step, restore: RestoreId) -> f32 {
        match self {
            _ if self.is_exact(step) => 0.0,
            Self::Changed => 5.0,
            _ => (1 + restore.0 % 64) as f32 * 1e-4,
        }
    }
}

/// What a script does after a step.
#[derive(Clone, Copy, Debug)]
pub struct Script {
    /// Its main group has long work after each step that is a multiple of this.
    pub every: u64,
    pub follow_up_time: Duration,
    /// Whether that work is inside `run.evaluating()`.
    pub is_declared: bool,
    /// Whether it is a trainer's end of an epoch, for which the other groups hold back their pass.
    pub has_barrier: bool,
    /// Whether the work is in `on_step`, where deputies wait for it.
    pub is_in_hook: bool,
}

#[derive(Clone, Debug)]
pub struct Shape {
    pub spec: RunSpec,
    pub coordinators: usize,
    pub spares_per_domain: u32,
    /// The hosts of a domain, spares last, are on machines of this many. Its last may have fewer.
    pub machine_size: u32,
    /// Whether all hosts name the same failure domain, as in a job that fits under one switch.
    pub names_one_domain: bool,
    /// The domains take turns among so many zones. With 0, no host names a zone.
    pub sites: u32,
    /// Whether each host is started with the slot that it is to have.
    pub has_placement_hints: bool,
    /// Otherwise only the hosts can tell the coordinators what the store holds.
    pub coordinators_see_store: bool,
    pub last_step: Option<Step>,
    /// Whether that step ends an epoch, so that the run makes up the batches that it has missed.
    pub counts_epochs: bool,
    pub snapshot_every_entries: u64,

    pub compute_time: Duration,
    pub jitter: f64,
    /// The longest that a sound network takes for a frame.
    pub latency: Duration,
    /// The longest that a network delays the first packet between two hosts, as when it must find the path.
    pub first_packet_time: Duration,
    /// The rate at which each host can send. With `None`, links only delay.
    pub link_bytes_per_s: Option<u64>,
    /// The longest that a sound disk takes for a coordinator's write.
    pub sync_time: Duration,
    /// How long a sound disk takes to sync a host's stripe of a sum.
    pub sum_sync_time: Duration,
    /// How many files of sums a disk has room for, besides its checkpoints.
    pub sum_files_max: Option<usize>,
    /// The longest that it takes to copy, move or write one chunk.
    pub chunk_time: Duration,
    /// The longest that a trainer takes to prepare or to warm up.
    pub warm_time: Duration,
    /// The least time that a group needs for its rendezvous, as when it forms a process group.
    pub meeting_time: Duration,

    /// How many floats the model really has. With fewer than ranks, some slices are empty.
    pub floats: usize,
    pub carried_words: usize,
    /// Padding after the carried words. It makes a gradient so large that hosts keep few sums.
    pub ballast_bytes: usize,
    /// What the state has beside the trained parameters and their moments, on a link of a limited rate.
    pub frozen_bytes: u64,
    /// The number of parameters that hosts report. It decides how many shards a checkpoint has.
    pub parameters: u64,
    pub chunks_max: u32,
    pub own_exchange: bool,
    /// How much longer the first exchange on a new communicator takes.
    pub connect_time: Duration,
    /// How long the hosts of a new communicator take to find its dead path.
    pub probe_time: Duration,
    /// Whether such trainers would send the state to a returning group too, as they do over NCCL.
    pub wants_transfer: bool,
    /// How often one host aborts at the very end of a transfer.
    pub transfer_abort_chance: f64,
    /// Whether computing and warming up are collectives, which wait for every host of the group.
    pub has_collectives: bool,
    /// What a rank of a sharded model cannot do alone. Such hosts join before they build the model.
    pub needs_group: Option<NeedsGroup>,
    /// Whether those collectives are PyTorch's own, which connect once and cannot be aborted.
    pub has_native_groups: bool,
    /// How long a process that starts over takes until its successor joins.
    pub restart_time: Duration,
    pub determinism: Determinism,
    pub script: Option<Script>,
    /// In a step with long work, every group's hook goes on for this long after its question.
    pub rest_of_hook: Duration,
}

impl Shape {
    /// A plain cluster with steps of one second, in which each group is a domain with one spare.
    pub fn plain(groups: u32, ranks: u32) -> Self {
        Self {
            spec: RunSpec {
                groups,
                hosts_per_group: ranks,
                hosts_per_domain: ranks,
                checkpoint_every_steps: 0,
                ..RunSpec::default()
            },
            coordinators: 3,
            spares_per_domain: 1,
            machine_size: 1,
            names_one_domain: false,
            sites: 0,
            has_placement_hints: true,
            coordinators_see_store: true,
            last_step: None,
            counts_epochs: false,
            snapshot_every_entries: 1000,
            compute_time: secs(1),
            jitter: 0.0,
            latency: ms(1),
            first_packet_time: Duration::ZERO,
            link_bytes_per_s: None,
            sync_time: ms(1),
            sum_sync_time: Duration::from_micros(100),
            sum_files_max: None,
            chunk_time: ms(1),
            warm_time: ms(1),
            meeting_time: Duration::ZERO,
            floats: 16,
            carried_words: 0,
            ballast_bytes: 0,
            parameters: 16,
            frozen_bytes: 0,
            chunks_max: 2,
            own_exchange: false,
            connect_time: Duration::ZERO,
            probe_time: ms(7000),
            wants_transfer: true,
            transfer_abort_chance: 0.0,
            has_collectives: false,
            needs_group: None,
            has_native_groups: false,
            restart_time: secs(5),
            determinism: Determinism::Always,
            script: None,
            rest_of_hook: Duration::ZERO,
        }
    }

    pub(crate) fn draw(rng: &mut SimRng) -> Self {
        let compute_time = match rng.within(1..=100) {
            1..=2 => rng.between(ms(5), ms(40)),
            3..=4 => rng.between(secs(2), secs(20)),
            _ => rng.between(ms(80), ms(1200)),
        };
        // Very short and very long steps both cost many events, so their clusters are small.
        let slots_max = if (ms(80)..secs(2)).contains(&compute_time) { 32 } else { 6 };
        let spec = widen(draw_spec(rng, slots_max), slots_max);
        let ranks = spec.hosts_per_group as usize;
        let has_ballast = spec.link_mbit == 0 && rng.chance(0.5);
        let mut shape = Self {
            coordinators: rng.pick(&[1, 3, 3, 3, 3, 5, 5]),
            link_bytes_per_s: None,
            spares_per_domain: rng.pick(&[0, 1, 1, if spec.slot_count() > 8 { 0 } else { 2 }]),
            machine_size: 1,
            names_one_domain: false,
            sites: 0,
            has_placement_hints: rng.chance(0.5),
            coordinators_see_store: rng.chance(0.7),
            last_step: rng.chance(0.06).then(|| Step(rng.within(1..=40).into())),
            counts_epochs: false,
            snapshot_every_entries: rng.pick(&[3, 20, 200]),
            compute_time,
            jitter: rng.pick(&[0.0, 0.05, 0.15]),
            latency: rng.between(Duration::from_micros(100), ms(25)),
            first_packet_time: Duration::ZERO,
            sync_time: rng.between(Duration::from_micros(100), ms(15)),
            chunk_time: rng.between(ms(1), ms(200)),
            warm_time: rng.between(ms(1), ms(1500)),
            floats: rng.pick(&[1, 7, 24, 24, 140 * ranks, 270 * ranks]),
            carried_words: rng.pick(&[0, 0, 1, 3]),
            ballast_bytes: if has_ballast {
                rng.pick(&[1_100_000, 1_100_000, 3_200_000])
            } else {
                0
            },
            parameters: rng.pick(&[1000, 50_000 * ranks as u64, 1 << 30]),
            frozen_bytes: 0,
            chunks_max: rng.pick(&[1, 2, 5, 24]),
            own_exchange: rng.chance(0.5) | rng.chance(0.6),
            connect_time: Duration::ZERO,
            probe_time: ms(7000),
            wants_transfer: rng.chance(0.75),
            transfer_abort_chance: 0.03,
            has_collectives: rng.chance(0.35),
            needs_group: None,
            has_native_groups: false,
            restart_time: ms(100),
            meeting_time: rng.between(ms(100), secs(3)) * u32::from(rng.chance(0.1)),
            sum_files_max: None,
            sum_sync_time: match rng.within(1..=10) {
                1 => rng.between(compute_time / 10, compute_time * 2),
                _ => rng.between(Duration::from_micros(100), ms(15)),
            },
            determinism: match rng.within(1..=20) {
                1..=7 => Determinism::Never,
                8..=9 => Determinism::Until(Step(rng.within(1..=10).into())),
                10 => Determinism::Changed,
                _ => Determinism::Always,
            },
            script: None,
            rest_of_hook: Duration::ZERO,
            spec,
        };
        if shape.has_collectives && ranks > 1 {
            use NeedsGroup::*;
            shape.needs_group = rng.pick(&[None, Some(ToCompute), Some(ToBuild), Some(ToUpdate)]);
        }
        // In this mode a slow disk slows every step, and the checker's limits do not allow for
        // that.
        if shape.spec.stored_sums == StoredSumsMode::Sync {
            shape.sum_sync_time = shape.sum_sync_time.min(shape.sync_time);
        }
        if shape.own_exchange && shape.determinism != Determinism::Always && rng.chance(0.25) {
            shape.spec.reduction = Reduction::Backend;
        }
        // A host needs as long to list its sums as to sync one.
        shape.spec.timeouts.sum_holder += shape.sum_sync_time * 2;
        shape.spec.timeouts.boot_wait = shape.spec.timeouts.sum_holder + secs(5);
        // No scheduler kills a simulated host, so a SIGTERM must cost no step, however long that is.
        shape.spec.timeouts.notice += compute_time * 100;
        if shape.coordinators == 5 {
            shape.spec.bad_coordinator_disks = rng.pick(&[None, Some(2)]);
        }
        // A cap on either rate rules out state transfers.
        if shape.own_exchange && rng.chance(0.7) {
            (shape.spec.link_mbit, shape.spec.resync_mbit) = (0, 0);
        }
        // Only gradients with ballast are large enough to fill a link.
        if has_ballast && rng.chance(0.6) {
            shape.limit_links(rng);
        }
        shape.draw_machines(&mut SimRng::new(shape.spec.seed));
        shape.draw_script(&mut SimRng::new(!shape.spec.seed));
        shape.spec.global_batch = match SimRng::new(shape.spec.seed.swap_bytes()).within(1..=8) {
            1 => GlobalBatch::Constant,
            2 => GlobalBatch::Balanced,
            _ => GlobalBatch::Elastic,
        };
        shape
    }

    fn draw_script(&mut self, rng: &mut SimRng) {
        self.script = rng.chance(0.35).then(|| Script {
            every: rng.pick(&[1, 2, 5]),
            follow_up_time: rng.up_to(self.compute_time / 2),
            is_declared: true,
            has_barrier: rng.chance(0.5),
            is_in_hook: rng.chance(0.4),
        });
    }

    /// Puts several hosts on each machine in some clusters. Mostly their ranks must stay together.
    fn draw_machines(&mut self, rng: &mut SimRng) {
        let domain = self.spec.hosts_per_domain;
        if rng.chance(0.3) {
            return;
        }
        let sizes: Vec<_> =
            (domain.min(2)..=domain).filter(|&it| domain.is_multiple_of(it)).collect();
        let block = rng.pick(&sizes);
        if block > 1 && self.spec.slot_count() <= 16 {
            self.spares_per_domain = rng.pick(&[0, 1, block, block, block + 1]);
        }
        self.machine_size = rng.pick(&[block, block, domain, domain + self.spares_per_domain]);
        let is_uniform = self.machine_size == block && self.spares_per_domain.is_multiple_of(block);
        self.spec.hosts_per_block = match rng.within(1..=8) {
            1 => Some(1),
            2..=5 if is_uniform => None,
            _ => Some(block),
        };
        self.names_one_domain = rng.chance(0.2);
    }

    /// How many consecutive ranks must share a machine.
    pub(crate) fn machine_block(&self) -> u32 {
        self.spec.hosts_per_block.unwrap_or(self.machine_size)
    }

    /// Whether a returning group can get the state over its trainers' own network.
    pub(crate) fn has_transfers(&self) -> bool {
        let RunSpec { groups, link_mbit, resync_mbit, .. } = self.spec;
        self.own_exchange && self.wants_transfer && groups > 2 && link_mbit == 0 && resync_mbit == 0
    }

    /// Makes an exchange last from a twentieth of the computation to as long as that.
    fn limit_links(&mut self, rng: &mut SimRng) {
        let exchange_time = rng.between(self.compute_time / 20, self.compute_time);
        let mbit = (self.exchange_bytes() * 8).div_ceil(exchange_time.as_micros() as u64);
        self.link_bytes_per_s = Some(mbit * 125_000);
        self.spec.link_mbit = if rng.chance(0.5) { mbit } else { 0 };
    }

    /// The most that one host sends in an exchange: a lone reducer sends the sum to every group.
    fn exchange_bytes(&self) -> u64 {
        self.layout(Rank(0)).gradient_bytes() as u64 * u64::from(self.spec.groups)
    }

    /// The size that a chunk counts for on a link. The model's real chunks are tiny.
    pub(crate) fn chunk_bytes(&self, chunk: Chunk) -> u64 {
        self.layout(Rank(0)).state_bytes / u64::from(chunk.of)
    }

    /// How long a whole checkpoint takes over one link, of which gradients take half.
    pub(crate) fn checkpoint_transfer_time(&self) -> Duration {
        let bytes = self.layout(Rank(0)).state_bytes * u64::from(self.spec.hosts_per_group);
        ms(self.link_bytes_per_s.map_or(0, |rate| bytes * 2000 / rate))
    }

    /// How many of the coordinators' disks may be bad at a time without the loss of a commit.
    pub(crate) fn bad_disks_max(&self) -> usize {
        (self.spec.bad_coordinator_disks.unwrap_or(1) as usize).min(self.coordinators / 2)
    }

    pub(crate) fn needs_disk_to_commit(&self) -> bool {
        matches!(self.spec.stored_sums, StoredSumsMode::Auto | StoredSumsMode::Sync)
            && self.determinism != Determinism::Always
    }

    pub(crate) fn update_needs_group(&self) -> bool {
        self.needs_group == Some(NeedsGroup::ToUpdate)
    }

    pub(crate) fn domains(&self) -> u32 {
        self.spec.slot_count() as u32 / self.spec.hosts_per_domain
    }

    /// The longest that a step takes without faults.
    pub(crate) fn step_time(&self) -> Duration {
        let exchange_time =
            self.link_bytes_per_s.map_or(0, |rate| self.exchange_bytes() * 1000 / rate);
        self.compute_time.mul_f64(1.1 + self.jitter)
            + ms(exchange_time)
            + self.latency * 10
            + self.sync_time * 3
            + self.script.map_or(Duration::ZERO, |it| it.follow_up_time)
    }

    /// How many batches' worth one group may have to compute in a step that so many are `present` for.
    pub(crate) fn batches_each(&self, groups: u32, present: u32) -> u32 {
        let even = groups.div_ceil(present.max(1));
        match self.spec.global_batch {
            GlobalBatch::Elastic => 1,
            GlobalBatch::Constant => even,
            // A stand-in takes over a whole part, with its pieces.
            GlobalBatch::Balanced => (groups * 2).div_ceil(present + 1).max(even),
        }
    }

    /// How long a commit waits for a slow disk to sync its sum, even without faults. The leader gives up
    /// 20 s after the votes. The disks that take milliseconds are within [`Self::step_time`].
    pub(crate) fn slow_sync_time(&self) -> Duration {
        let is_slow = self.spec.stored_sums != StoredSumsMode::Off && self.sum_sync_time > ms(15);
        let wait = (self.sum_sync_time * 9 / 8).min(self.spec.timeouts.sum_write + secs(20));
        wait * u32::from(is_slow)
    }

    pub(crate) fn floats_of(&self, rank: Rank) -> usize {
        let edge = |rank: usize| self.floats * rank / self.spec.hosts_per_group as usize;
        edge(rank.index() + 1) - edge(rank.index())
    }

    pub(crate) fn layout(&self, rank: Rank) -> Layout {
        Layout {
            summed_bytes: self.floats_of(rank) * 4,
            carried_bytes: self.carried_words * 4 + self.ballast_bytes,
            state_bytes: match self.link_bytes_per_s {
                // The parameters, and the two moments of Adam.
                Some(_) => self.ballast_bytes as u64 * 3 + self.frozen_bytes,
                None => u64::from(self.chunks_max) << 20,
            },
            // Such an update cannot be applied to a part of the state.
            chunks_max: if self.update_needs_group() { 1 } else { self.chunks_max },
            update_may_span_chunks: false,
            wants_transfer: self.wants_transfer,
            start_step: 0,
            built: self.needs_group.map(|needs_group| BuiltModel {
                rank_parameters: self.parameters / u64::from(self.spec.hosts_per_group),
                last_step: self.last_step,
                needs_group,
            }),
        }
    }
}

/// Gives a few runs sections of five or six ranks. Only those have members that are no samples.
fn widen(spec: RunSpec, slots_max: u32) -> RunSpec {
    let rng = &mut SimRng::new(spec.seed.rotate_left(32));
    if !(spec.uses_relays() && slots_max >= 32 && rng.chance(0.1)) {
        return spec;
    }
    let (groups, hosts_per_group, hosts_per_domain) =
        rng.pick(&[(6, 6, 6), (3, 12, 6), (3, 9, 9), (5, 5, 5)]);
    RunSpec {
        groups,
        hosts_per_group,
        hosts_per_domain,
        min_groups: spec.min_groups.min(groups),
        ..spec
    }
}

fn draw_spec(rng: &mut SimRng, slots_max: u32) -> RunSpec {
    use StoredSumsMode::{Auto, Off, Sync, Trailing};

    let ranks = rng.pick(&[1, 1, 2, 2, 2, 3, 4]);
    let groups = rng.pick(&[1, 2, 2, 2, 3, 3, 3, 3, 4, 4, 5, 8]).min(slots_max / ranks);
    let divisors: Vec<_> = (1..=ranks).filter(|&size| ranks.is_multiple_of(size)).collect();
    RunSpec {
        seed: rng.any(),
        groups,
        hosts_per_group: ranks,
        hosts_per_domain: if groups * ranks > 12 { ranks } else { rng.pick(&divisors) },
        min_groups: rng.pick(&[1, 1, groups / 2 + 1, (groups - 1).max(1), groups]),
        borrow_spares: rng.chance(0.6),
        checkpoint_every_steps: rng.pick(&[0, 1, 3, 5, 5, 10, 25]),
        keep_last_checkpoints: rng.pick(&[2, 2, 3]),
        pin_checkpoint_every_steps: rng.pick(&[0, 0, 0, 12]),
        store: rng.chance(0.5).then(|| "store".into()),
        link_mbit: rng.pick(&[0, 1]),
        resync_mbit: rng.pick(&[0, 0, 100]),
        store_mbit: rng.pick(&[0, 10]),
        relays: Some(rng.chance(0.4)),
        checks: CheckPolicy {
            // The norm of a model with a single float varies widely.
            outlier_factor: rng.pick(&[10.0, 1000.0]),
            sample_share: rng.pick(&[0.002, 0.002, 0.002, 0.1]),
            max_loss: Some(10.0),
            ..CheckPolicy::default()
        },
        // Faults last less than a minute, so steps would otherwise never be retried to the end,
        // and a restore would never give up on the store or on the holders of a sum.
        timeouts: Timeouts {
            step_retry: secs(5),
            sum_holder: secs(10),
            store_wait: rng.pick(&[secs(10), Timeouts::default().store_wait]),
            ..Timeouts::default()
        },
        origin: rng.chance(0.2).then(|| Origin::weights("origin", RunId(u64::MAX), Step(9))),
        stored_sums: rng.pick(&[Off, Auto, Auto, Trailing, Sync]),
        ..RunSpec::default()
    }
}
