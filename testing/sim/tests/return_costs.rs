//! What a group's return costs the other groups.

use std::time::Duration;

use crate::staging::{FOR_GOOD, at_step, holder};
use spareline_coordinator_core::run_state::Change;
use spareline_sim::{Disk, Fault, Shape, World};

/// Four groups whose steps are so long that a return is a trial. One host has just died.
fn after_a_kill(shape: Shape) -> World {
    let mut shape = Shape { compute_time: Duration::from_secs(12), wants_transfer: false, ..shape };
    (shape.spec.min_groups, shape.spec.checks.sample_share) = (2, 0.0);
    let mut world = at_step(shape, 0, 3);
    let node = holder(&world, "g1r0");
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, FOR_GOOD);
    world
}

#[test]
fn the_step_of_a_trial_takes_one_round() {
    for (ranks, own_exchange) in [(1, false), (1, true), (2, true)] {
        let shape = Shape { own_exchange, has_collectives: ranks > 1, ..Shape::plain(4, ranks) };
        let mut world = after_a_kill(shape);
        assert_eq!(world.run_until(FOR_GOOD, |it| it.committed().0 == 7), Ok(true));
        let (mut rounds, mut batches) = (0, Vec::new());
        for change in world.take_changes() {
            match change {
                Change::Participants { .. } => rounds += 1,
                Change::Committed { groups, .. } => batches.push(groups.len()),
                _ => {}
            }
        }
        // The eviction and the admission each begin a generation.
        assert_eq!((rounds, batches), (2, vec![3, 3, 4, 4]));
        assert_eq!(world.run_state().unwrap().reviews().counts.recomputed, 1);
    }
}
