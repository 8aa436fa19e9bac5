//! Running one seed, or many side by side.

use std::{
    fmt,
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Mutex,
};

use spareline_protocol::{NeedsGroup, Step, Timeouts};

use crate::{
    record::verdict::{Breach, Counts, Rule},
    rng::SimRng,
    shape::Shape,
    state::trace::{Detail, Line},
    world::World,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    pub seed: u64,
    pub breach: Breach,
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "seed {}: {}", self.seed, self.breach)
    }
}

/// One seed in this many is played a second time, with other errors in the wall clocks.
const REPLAYED_ONE_IN: u64 = 16;

/// The runs of these seeds count epochs, and so must make up the batches that their groups miss.
pub const SEEDS_WITH_EPOCHS: Range<u64> = 7_000_000_000_000..8_000_000_000_000;

/// The runs of these seeds have native process groups, if their groups have several ranks.
pub const SEEDS_WITH_NATIVE_GROUPS: Range<u64> = 6_800_000_000_000..6_900_000_000_000;

/// The runs of these seeds have a store, and end with a pre-emption under faults.
pub const SEEDS_WITH_PREEMPTION: Range<u64> = 6_900_000_000_000..7_000_000_000_000;

/// Plays one seed to its end or its first breach.
pub fn simulate(seed: u64, detail: Detail) -> (Result<Counts, Failure>, Vec<Line>) {
    let (mut verdict, trace) = play(seed, 0, detail);
    if let Ok(counts) = &verdict
        && seed.is_multiple_of(REPLAYED_ONE_IN)
        && play(seed, 1, Detail::Nothing).0.as_ref() != Ok(counts)
    {
        let what = "the run takes another course when only the wall clocks differ".into();
        let breach = Breach { rule: Rule::WallClock, at: counts.simulated, what };
        verdict = Err(Failure { seed, breach });
    }
    (verdict, trace)
}

fn play(seed: u64, wall_clocks: u64, detail: Detail) -> (Result<Counts, Failure>, Vec<Line>) {
    let mut rng = SimRng::new(seed);
    let mut shape = Shape::draw(&mut rng);
    if SEEDS_WITH_EPOCHS.contains(&seed) {
        (shape.counts_epochs, shape.last_step) = (true, Some(Step(5 + seed % 90)));
    }
    if SEEDS_WITH_NATIVE_GROUPS.contains(&seed) && shape.spec.hosts_per_group > 1 {
        (shape.has_collectives, shape.has_native_groups) = (true, true);
        if !shape.update_needs_group() {
            shape.needs_group = Some(NeedsGroup::ToBuild);
        }
    }
    let is_preempted = SEEDS_WITH_PREEMPTION.contains(&seed);
    if is_preempted {
        (shape.spec.store, shape.last_step) = (Some("store".into()), None);
        shape.spec.timeouts.notice = Timeouts::default().notice.max(shape.step_time() * 3);
    }
    let mut world = World::new(shape, rng.any(), detail);
    world.wall_clock_dice = SimRng::new(rng.any() ^ wall_clocks);
    world.trace_event(|world| format!("{:?}", world.shape));
    let verdict =
        catch_unwind(AssertUnwindSafe(|| world.play(is_preempted))).unwrap_or_else(|panic| {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            let what = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default().into();
            Err(Breach { rule: Rule::Panic, at: world.now, what })
        });
    world.trace_status();
    let counts = Counts { simulated: world.now, ..world.checker.counts.clone() };
    (verdict.map(|()| counts).map_err(|breach| Failure { seed, breach }), world.take_trace())
}

#[derive(Debug, Default)]
pub struct Campaign {
    /// The sum over the seeds that passed.
    pub counts: Counts,
    /// Sorted by seed.
    pub failures: Vec<Failure>,
}

/// Whether the seed's cluster has passes of two seconds or more, as one in fifty has.
pub fn has_long_steps(seed: u64) -> bool {
    Shape::draw(&mut SimRng::new(seed)).compute_time.as_secs() >= 2
}

/// Plays every seed. The number of threads does not change the result.
pub fn campaign(seeds: impl Iterator<Item = u64> + Send, threads: usize) -> Campaign {
    let (seeds, campaign) = (Mutex::new(seeds), Mutex::new(Campaign::default()));
    let work = || {
        for seed in std::iter::from_fn(|| seeds.lock().ok()?.next()) {
            let (verdict, _) = simulate(seed, Detail::Nothing);
            let mut campaign = campaign.lock().expect("panics are caught within a seed");
            match verdict {
                Ok(counts) => campaign.counts += counts,
                Err(failure) => campaign.failures.push(failure),
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let mut campaign = campaign.into_inner().expect("panics are caught within a seed");
    campaign.failures.sort_by_key(|failure| failure.seed);
    campaign
}
