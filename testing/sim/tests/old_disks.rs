//! More coordinators' disks go back than the run is promised to survive.

use std::time::Duration;

use spareline_protocol::Step;
use spareline_sim::{Detail, Disk, Fault, Shape, World};

const LIMIT: Duration = Duration::from_secs(60);

/// The judge fails the run if a committed entry is overwritten before the log has been copied.
#[test]
fn a_lost_commit_is_set_aside_though_its_last_holder_does_not_know_that_it_was_committed() {
    let mut world = World::new(Shape { coordinators: 5, ..Shape::plain(2, 1) }, 0, Detail::Story);
    assert_eq!(world.run_until(LIMIT, |world| world.committed() == Step(3)), Ok(true));
    assert_eq!(world.run_for(Duration::from_millis(500)), Ok(()));
    world.back_up();
    assert_eq!(world.run_until(LIMIT, |world| world.committed() == Step(4)), Ok(true));
    assert_eq!(world.run_for(Duration::from_millis(100)), Ok(()));

    // Its disk has the entry of step 4. The commit index would follow only with the next write.
    let holder = world.coordinator_nodes().find(|&node| Some(node) != world.leader()).unwrap();
    for node in world.coordinator_nodes().chain(world.host_nodes()) {
        let (disk, seconds) = if node == holder { (Disk::Kept, 20) } else { (Disk::Old, 1) };
        world
            .inflict(Fault::Crash { node, disk, loses_power: false }, Duration::from_secs(seconds));
    }
    assert_eq!(world.run_for(LIMIT), Ok(()));
    assert!(world.committed() > Step(30));
}

/// The new branch saves the same states as the lost one, and retires them while the store is away.
/// The store's copies are the only proof of the loss, so they must not be swept in their place.
#[test]
fn a_lost_checkpoint_is_not_taken_for_an_identical_one_that_the_log_has_retired() {
    for seed in 0..10 {
        let mut shape = Shape { coordinators: 1, ..Shape::plain(2, 1) };
        (shape.spec.checkpoint_every_steps, shape.spec.store) = (1, Some("store".into()));
        shape.compute_time = Duration::from_millis(200);
        let mut world = World::new(shape, seed, Detail::Story);
        assert_eq!(world.run_until(LIMIT, |world| world.committed() == Step(1)), Ok(true));
        world.back_up();
        assert_eq!(world.run_until(LIMIT, |world| world.committed() == Step(6)), Ok(true));
        for node in world.coordinator_nodes().chain(world.host_nodes()) {
            let crash = Fault::Crash { node, disk: Disk::Old, loses_power: false };
            world.inflict(crash, Duration::from_secs(1));
        }
        world.inflict(Fault::StoreAbsent, Duration::from_millis(10_000 + 200 * seed));
        assert_eq!(world.run_for(Duration::from_secs(20)), Ok(()));
        assert_eq!(world.leader(), None, "the store's proof pauses the run");
    }
}
