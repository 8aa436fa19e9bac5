//! Staged faults that concern where a checkpoint's copies are.

use std::time::Duration;

use spareline_coordinator_core::run_state::Tier;
use spareline_protocol::{Command, Step};
use spareline_sim::{Detail, Disk, Fault, Shape, World};

const LIMIT: Duration = Duration::from_secs(60);

fn train(world: &mut World, steps: u64) {
    let until = Step(world.committed().0 + steps);
    let is_there = |world: &World| {
        assert_eq!(world.crowded_shard(), None);
        world.committed() >= until
    };
    assert_eq!(world.run_until(LIMIT, is_there), Ok(true));
}

/// The move waits for a third copy, so the copies of a shard are never all in one rank.
#[test]
fn a_holder_that_comes_back_in_the_rank_of_the_other_copy_is_relieved_of_it() {
    for seed in 0..5 {
        let mut world = World::new(Shape::plain(2, 2), seed, Detail::Nothing);
        train(&mut world, 2);
        world.command(Command::Save);
        train(&mut world, 3);
        assert!(world.run_state().unwrap().catalog().newest_in(Tier::Disks).is_some());
        // Each host of g0 restarts with its disk, and is then the spare that replaces the next.
        let slots = ["g0r0", "g0r1"].map(|slot| slot.parse().unwrap());
        let first = world.holder(slots[0]);
        for slot in slots {
            let node = world.holder(slot).unwrap();
            let crash = Fault::Crash { node, disk: Disk::Kept, loses_power: false };
            world.inflict(crash, Duration::from_secs(1));
            train(&mut world, 5);
        }
        assert_eq!(world.holder(slots[1]), first);
        train(&mut world, 15);
    }
}
