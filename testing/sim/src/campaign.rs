//! Running one seed, or many side by side.

use std::{
    fmt,
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
    },
};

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
    let mut world = World::new(Shape::draw(&mut rng), rng.any(), detail);
    world.wall_clock_dice = SimRng::new(rng.any() ^ wall_clocks);
    world.trace_event(|world| format!("{:?}", world.shape));
    let verdict = catch_unwind(AssertUnwindSafe(|| world.play())).unwrap_or_else(|panic| {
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

/// Plays every seed. The number of threads does not change the result.
pub fn campaign(seeds: Range<u64>, threads: usize) -> Campaign {
    let (next, campaign) = (AtomicU64::new(seeds.start), Mutex::new(Campaign::default()));
    let work = || {
        let drawn = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        for seed in drawn.take_while(|seed| seeds.contains(seed)) {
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
