//! What the staged tests share.

use std::time::Duration;

use spareline_protocol::Step;
use spareline_sim::{Detail, Node, Shape, World};

pub const FOR_GOOD: Duration = Duration::from_secs(3600);

/// A run that has committed `step`, with its trace and its changes up to there cleared.
pub fn at_step(shape: Shape, seed: u64, step: u64) -> World {
    let mut world = World::new(shape, seed, Detail::Summary);
    assert_eq!(world.run_until(FOR_GOOD, |world| world.committed() >= Step(step)), Ok(true));
    world.take_trace();
    world.take_changes();
    world
}

pub fn holder(world: &World, slot: &str) -> Node {
    world.holder(slot.parse().unwrap()).unwrap()
}
