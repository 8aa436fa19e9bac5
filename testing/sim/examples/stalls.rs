//! How many batches a run trains on machines that stall now and then, as a share of those that it trains if it
//! waits for every one of them. Its passes take 1.5 s. The last column has the cost of a machine that is lost.
//!
//!     cargo run --release -p spareline-sim --example stalls

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use spareline_coordinator_core::run_state::Change;
use spareline_protocol::{GroupId, Rank, Slot, Step};
use spareline_sim::{Breach, Detail, Fault, Shape, World};

const STALLS: u32 = 60;
const MEAN_GAP_S: f64 = 8.0;

/// A stall's seconds, from a uniform number.
type Length = fn(f64) -> f64;

const PATTERNS: [(&str, Length); 5] = [
    ("0.4 to 1.5 s", |u| 0.4 + 1.1 * u),
    ("0.2 to 6 s", |u| 0.2 + 5.8 * u),
    ("Pareto, from 0.4 s", |u| (0.4 / u).min(20.0)),
    ("1 s, or 15 s in a third", |u| if u < 1.0 / 3.0 { 15.0 } else { 1.0 }),
    ("15 s", |_| 15.0),
];

fn main() -> Result<(), Breach> {
    println!("| Stalls | Groups | Connect, s | Share | Evictions | Then a loss, s |");
    println!("|---|--:|--:|--:|--:|--:|");
    for (name, length) in PATTERNS {
        for (groups, ranks, connect_ms) in [(24, 1, 100), (24, 1, 1500), (8, 4, 1500)] {
            let mut shape =
                Shape { own_exchange: true, jitter: 0.05, ..Shape::plain(groups, ranks) };
            shape.connect_time = Duration::from_millis(connect_ms);
            (shape.compute_time, shape.has_collectives) = (Duration::from_millis(1500), ranks > 1);
            (shape.spec.min_groups, shape.spec.relays) = (groups / 2, Some(ranks > 1));
            let mut world = started(shape.clone())?;
            let (batches, evictions) = train(&mut world, length)?;
            let loss_s = cost_of_a_loss(&mut world)?;
            let (timeouts, long) = (&mut shape.spec.timeouts, Duration::from_secs(30));
            [timeouts.heartbeat_min, timeouts.heartbeat_max, timeouts.blocking_min] = [long; 3];
            [timeouts.late_min, timeouts.late_max, timeouts.reduce, timeouts.swap_min] = [long; 4];
            let share = 100.0 * batches / train(&mut started(shape)?, length)?.0;
            let connect_s = connect_ms as f64 / 1000.0;
            println!(
                "| {name} | {groups} × {ranks} | {connect_s} | {share:.1}% | {evictions} | {loss_s:.1} |"
            );
        }
    }
    Ok(())
}

fn started(shape: Shape) -> Result<World, Breach> {
    let mut world = World::new(shape, 0, Detail::Summary);
    world.run_until(Duration::from_secs(600), |it| it.committed() >= Step(10))?;
    world.take_changes();
    Ok(world)
}

/// Returns the number of batches, and that of the groups which have left.
fn train(world: &mut World, length: Length) -> Result<(f64, usize), Breach> {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
    let slots = Vec::from_iter(world.run_state().unwrap().spec().slots());
    for _ in 0..STALLS {
        let (slot, stall_s) = (slots[rng.random_range(0..slots.len())], length(rng.random()));
        if let Some(node) = world.holder(slot) {
            world.inflict(Fault::Pause(node), Duration::from_secs_f64(stall_s));
        }
        world.run_for(Duration::from_secs_f64(-MEAN_GAP_S * rng.random::<f64>().ln()))?;
    }
    let (mut batches, mut evictions) = (0, 0);
    for change in world.take_changes() {
        match change {
            Change::Committed { groups, .. } => batches += groups.len(),
            Change::Participants { left, .. } => evictions += left.len(),
            _ => {}
        }
    }
    Ok((batches as f64, evictions))
}

/// The seconds until a machine that goes silent for good is evicted.
fn cost_of_a_loss(world: &mut World) -> Result<f64, Breach> {
    world.run_for(Duration::from_secs(60))?;
    let (group, tick) = (GroupId(1), Duration::from_millis(50));
    let node = world.holder(Slot { group, rank: Rank(0) }).unwrap();
    world.inflict(Fault::Pause(node), Duration::from_secs(3600));
    let mut waited = Duration::ZERO;
    while world.run_state().unwrap().participants().contains(group) {
        world.run_for(tick)?;
        waited += tick;
    }
    Ok(waited.as_secs_f64())
}
