//! What kind of cluster a seed gets.

use std::time::Duration;

use spareline_host_core::Layout;
use spareline_protocol::{
    BuiltModel, CheckPolicy, Chunk, NeedsGroup, Rank, RunId, RunSpec, Step, StoredSumsMode,
    Timeouts,
};

use crate::{
    dice::Dice,
    time::{ms, secs},
};

/// The run that every simulated cluster is initialized with.
pub const RUN: RunId = RunId(0);

/// Whether a trainer that computes a committed step again gets the same gradient as before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Determinism {
    Always,
    /// Only if the run would otherwise have to halt: the step has no stored sum, or the run has
    /// already waited for it. Random faults destroy sums, and every seed must still recover.
    AsLastResort,
    Never,
}

#[derive(Clone, Debug)]
pub struct Shape {
    pub spec: RunSpec,
    pub coordinators: usize,
    pub spares_per_domain: u32,
    /// Whether each host is started with the slot that it is to have.
    pub has_placement_hints: bool,
    /// Otherwise only the hosts can tell the coordinators what the store holds.
    pub coordinators_see_store: bool,
    pub last_step: Option<Step>,
    pub snapshot_every_entries: u64,

    pub compute_time: Duration,
    pub jitter: f64,
    /// The longest that a sound network takes for a frame.
    pub latency: Duration,
    /// The rate at which each host can send. With `None`, links only delay.
    pub link_bytes_per_s: Option<u64>,
    /// The longest that a sound disk takes for a coordinator's write.
    pub sync_time: Duration,
    /// How long a sound disk takes to sync a host's stripe of a sum.
    pub sum_sync_time: Duration,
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
    /// The number of parameters that hosts report. It decides how many shards a checkpoint has.
    pub parameters: u64,
    pub chunks_max: u32,
    pub own_exchange: bool,
    /// Whether computing and warming up are collectives, which wait for every host of the group.
    pub has_collectives: bool,
    /// What a rank of a sharded model cannot do alone. Such hosts join before they build the model.
    pub needs_group: Option<NeedsGroup>,
    pub determinism: Determinism,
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
            has_placement_hints: true,
            coordinators_see_store: true,
            last_step: None,
            snapshot_every_entries: 1000,
            compute_time: secs(1),
            jitter: 0.0,
            latency: ms(1),
            link_bytes_per_s: None,
            sync_time: ms(1),
            sum_sync_time: Duration::from_micros(100),
            chunk_time: ms(1),
            warm_time: ms(1),
            meeting_time: Duration::ZERO,
            floats: 16,
            carried_words: 0,
            ballast_bytes: 0,
            parameters: 16,
            chunks_max: 2,
            own_exchange: false,
            has_collectives: false,
            needs_group: None,
            determinism: Determinism::Always,
        }
    }

    pub(crate) fn draw(dice: &mut Dice) -> Self {
        let compute_time = match dice.within(1..=100) {
            1..=2 => dice.between(ms(5), ms(40)),
            3..=4 => dice.between(secs(2), secs(20)),
            _ => dice.between(ms(80), ms(1200)),
        };
        // Very short and very long steps both cost many events, so their clusters are small.
        let slots_max = if (ms(80)..secs(2)).contains(&compute_time) { 32 } else { 6 };
        let spec = draw_spec(dice, slots_max);
        let ranks = spec.hosts_per_group as usize;
        let has_ballast = spec.link_mbit == 0 && dice.chance(0.5);
        let mut shape = Self {
            coordinators: dice.pick(&[1, 3, 3, 3, 3, 5, 5]),
            link_bytes_per_s: None,
            spares_per_domain: dice.pick(&[0, 1, 1, if spec.slot_count() > 8 { 0 } else { 2 }]),
            has_placement_hints: dice.chance(0.5),
            coordinators_see_store: dice.chance(0.7),
            last_step: dice.chance(0.06).then(|| Step(dice.within(1..=40).into())),
            snapshot_every_entries: dice.pick(&[3, 20, 200]),
            compute_time,
            jitter: dice.pick(&[0.0, 0.05, 0.15]),
            latency: dice.between(Duration::from_micros(100), ms(25)),
            sync_time: dice.between(Duration::from_micros(100), ms(15)),
            chunk_time: dice.between(ms(1), ms(200)),
            warm_time: dice.between(ms(1), ms(1500)),
            floats: dice.pick(&[1, 7, 24, 24, 140 * ranks, 270 * ranks]),
            carried_words: dice.pick(&[0, 0, 1, 3]),
            ballast_bytes: if has_ballast {
                dice.pick(&[1_100_000, 1_100_000, 3_200_000])
            } else {
                0
            },
            parameters: dice.pick(&[1000, 50_000 * ranks as u64, 1 << 30]),
            chunks_max: dice.pick(&[1, 2, 5, 24]),
            own_exchange: dice.chance(0.15) | dice.chance(0.25),
            has_collectives: dice.chance(0.35),
            needs_group: None,
            meeting_time: dice.between(ms(100), secs(3)) * u32::from(dice.chance(0.1)),
            sum_sync_time: match dice.within(1..=10) {
                1 => dice.between(compute_time / 10, compute_time * 2),
                _ => dice.between(Duration::from_micros(100), ms(15)),
            },
            determinism: dice.pick(&[Determinism::Always, Determinism::AsLastResort]),
            spec,
        };
        if shape.has_collectives && ranks > 1 {
            use NeedsGroup::*;
            shape.needs_group = dice.pick(&[None, Some(ToCompute), Some(ToBuild), Some(ToUpdate)]);
        }
        // In this mode a slow disk slows every step, and the checker's limits do not allow for that.
        if shape.spec.stored_sums == StoredSumsMode::Sync {
            shape.sum_sync_time = shape.sum_sync_time.min(shape.sync_time);
        }
        if shape.coordinators == 5 {
            shape.spec.bad_coordinator_disks = dice.pick(&[None, Some(2)]);
        }
        // Only gradients with ballast are large enough to fill a link.
        if has_ballast && dice.chance(0.6) {
            shape.limit_links(dice);
        }
        shape
    }

    /// Makes an exchange last from a twentieth of the computation to as long as that.
    fn limit_links(&mut self, dice: &mut Dice) {
        let exchange_time = dice.between(self.compute_time / 20, self.compute_time);
        let mbit = (self.exchange_bytes() * 8).div_ceil(exchange_time.as_micros() as u64);
        self.link_bytes_per_s = Some(mbit * 125_000);
        // Unless told the rate, hosts send blocks of 256 KiB. On a link that needs about half a
        // second for one to each group, a healthy host looks cut off, so its user must declare it.
        let is_declared = mbit < 16 + 4 * u64::from(self.spec.groups) || dice.chance(0.5);
        self.spec.link_mbit = if is_declared { mbit } else { 0 };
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
                Some(_) => self.ballast_bytes as u64 * 3,
                None => u64::from(self.chunks_max) << 20,
            },
            // Such an update cannot be applied to a part of the state.
            chunks_max: if self.update_needs_group() { 1 } else { self.chunks_max },
            update_may_span_chunks: false,
            own_exchange: self.own_exchange,
            built: self.needs_group.map(|needs_group| BuiltModel {
                rank_parameters: self.parameters / u64::from(self.spec.hosts_per_group),
                last_step: self.last_step,
                needs_group,
            }),
        }
    }
}

fn draw_spec(dice: &mut Dice, slots_max: u32) -> RunSpec {
    use StoredSumsMode::{Auto, Off, Sync};

    let ranks = dice.pick(&[1, 1, 2, 2, 2, 3, 4]);
    let groups = dice.pick(&[1, 2, 2, 2, 3, 3, 3, 3, 4, 4, 5, 8]).min(slots_max / ranks);
    let divisors: Vec<_> = (1..=ranks).filter(|&size| ranks.is_multiple_of(size)).collect();
    RunSpec {
        seed: dice.any(),
        groups,
        hosts_per_group: ranks,
        hosts_per_domain: if groups * ranks > 12 { ranks } else { dice.pick(&divisors) },
        min_groups: dice.pick(&[1, 1, groups / 2 + 1, (groups - 1).max(1), groups]),
        borrow_spares: dice.chance(0.6),
        checkpoint_every_steps: dice.pick(&[0, 1, 3, 5, 5, 10, 25]),
        keep_last_checkpoints: dice.pick(&[2, 2, 3]),
        pin_checkpoint_every_steps: dice.pick(&[0, 0, 0, 12]),
        store: dice.chance(0.5).then(|| "store".into()),
        link_mbit: dice.pick(&[0, 1]),
        resync_mbit: dice.pick(&[0, 0, 100]),
        store_mbit: dice.pick(&[0, 10]),
        relays: Some(dice.chance(0.4)),
        checks: CheckPolicy {
            // The norm of a model with a single float varies widely.
            outlier_factor: dice.pick(&[10.0, 1000.0]),
            sample_share: dice.pick(&[0.002, 0.002, 0.002, 0.1]),
            max_loss: Some(10.0),
            ..CheckPolicy::default()
        },
        // Faults last less than a minute, so steps would otherwise never be retried to the end.
        timeouts: Timeouts { step_retry: secs(5), ..Timeouts::default() },
        stored_sums: dice.pick(&[Off, Auto, Auto, Auto, Sync]),
        ..RunSpec::default()
    }
}
