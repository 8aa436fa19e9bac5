//! How many batches a run without faults trains when their lengths have a heavy tail, beside DDP, which
//! waits for the longest batch of each step.
//!
//!     cargo run --release -p spareline-sim --example heavy_tails

use std::{f64::consts::TAU, time::Duration};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use spareline_coordinator_core::run_state::Change;
use spareline_protocol::{GroupId, Step};
use spareline_sim::{Breach, Detail, Shape, World};

const BATCHES: usize = 400;

/// A batch's length in usual passes, from two uniform numbers.
type Length = fn(f64, f64) -> f64;

const LOADS: [(&str, Length); 4] = [
    ("2% at 2.5 times", |u, _| if u < 0.02 { 2.5 } else { 1.0 }),
    ("1% at 8 times", |u, _| if u < 0.01 { 8.0 } else { 1.0 }),
    ("log-normal 0.5", |u, v| (0.5 * (-2.0 * u.ln()).sqrt() * (TAU * v).cos()).exp().max(1.0)),
    ("Pareto 2.5", |u, _| u.powf(-1.0 / 2.5).min(15.0)),
];

fn main() {
    println!("| Load | Groups | Spares | Share of DDP | Evictions |\n|---|--:|--:|--:|--:|");
    for (name, length) in LOADS {
        for (groups, spares) in [(4, 0), (4, 1), (16, 0), (16, 1)] {
            let result = match measure(length, groups, spares) {
                Ok((share, evictions)) => format!("{:.1}% | {evictions}", share * 100.0),
                Err(breach) => format!("{} |", breach.what),
            };
            println!("| {name} | {groups} | {spares} | {result} |");
        }
    }
}

/// Runs for as long as DDP needs for `BATCHES` steps. A usual pass takes 1 s.
fn measure(length: Length, groups: u32, spares_per_domain: u32) -> Result<(f64, usize), Breach> {
    let mut shape = Shape { has_collectives: false, spares_per_domain, ..Shape::plain(groups, 1) };
    shape.spec.min_groups = groups / 2;
    let mut world = World::new(shape, 0, Detail::Summary);
    world.run_until(Duration::from_secs(600), |it| it.committed() >= Step(10))?;
    let step_s = 1000.0 * f64::from(groups) / train(&mut world, groups, 1000.0)?;

    let (mut rng, mut ddp_s) = (Xoshiro256PlusPlus::seed_from_u64(1), 0.0);
    for batch in 0..2 * BATCHES {
        let extras = (0..groups).map(|group| {
            let extra_s = length(rng.random(), rng.random()) - 1.0;
            world.lengthen(GroupId(group), batch + 1, Duration::from_secs_f64(extra_s));
            extra_s
        });
        let longest = extras.fold(0.0, f64::max);
        ddp_s += if batch < BATCHES { step_s + longest } else { 0.0 };
    }
    world.take_changes();
    let share = train(&mut world, groups, ddp_s)? / f64::from(groups) / BATCHES as f64;
    let left = world.take_changes().into_iter().map(|change| match change {
        Change::Participants { left, .. } => left.len(),
        _ => 0,
    });
    Ok((share, left.sum()))
}

/// Returns the number of batches.
fn train(world: &mut World, groups: u32, seconds: f64) -> Result<f64, Breach> {
    let count = |world: &World| -> u64 {
        (0..groups).map(|it| world.run_state().unwrap().next_batch(GroupId(it))).sum()
    };
    let before = count(world);
    world.run_for(Duration::from_secs_f64(seconds))?;
    Ok((count(world) - before) as f64)
}
