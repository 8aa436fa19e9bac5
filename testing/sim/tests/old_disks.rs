//! More coordinators' disks go back than the run is promised to survive.

use std::time::Duration;

use spareline_coordinator_core::run_state::Tier;
use spareline_protocol::{Command, Step};
use spareline_sim::{Detail, Disk, Fault, Shape, World};

const LIMIT: Duration = Duration::from_secs(60);

/// The checker fails the run if a committed entry is overwritten before the log has been copied.
#[test]
fn a_lost_commit_is_set_aside_though_its_last_holder_does_not_know_that_it_was_committed() {
    let mut world = World::new(Shape { coordinators: 5, ..Shape::plain(2, 1) }, 0, Detail::Summary);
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
        let mut world = World::new(shape, seed, Detail::Summary);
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

fn restart_coordinators(world: &mut World, disk: Disk) {
    for node in world.coordinator_nodes() {
        world.inflict(Fault::Crash { node, disk, loses_power: false }, Duration::from_secs(1));
    }
    assert_eq!(world.run_for(Duration::from_secs(5)), Ok(()));
}

fn command(world: &mut World, command: Command) {
    world.command(command);
    assert_eq!(world.run_for(Duration::from_secs(3)), Ok(()));
}

/// The lost leaders commit nothing that a host hears of, so no host vetoes the old log.
#[test]
fn hosts_that_remember_a_lost_term_follow_the_next_leader() {
    let mut world = World::new(Shape { coordinators: 1, ..Shape::plain(2, 1) }, 0, Detail::Summary);
    assert_eq!(world.run_until(LIMIT, |world| world.committed() == Step(3)), Ok(true));
    command(&mut world, Command::Hold { after: None });
    world.back_up();
    for disk in [Disk::Kept, Disk::Kept, Disk::Old] {
        restart_coordinators(&mut world, disk);
    }
    assert_eq!(world.run_for(Duration::from_secs(5)), Ok(()));
    command(&mut world, Command::Resume);
    assert_eq!(world.run_until(LIMIT, |world| world.committed() == Step(9)), Ok(true));
}

/// The log that survives knows the checkpoint, and retires it. Its manifest was written only after
/// the lost steps, and the checker objects if a manifest that names a lost entry is swept.
#[test]
fn a_manifest_that_may_be_swept_proves_no_loss() {
    let mut shape = Shape { coordinators: 1, coordinators_see_store: false, ..Shape::plain(2, 1) };
    shape.spec.store = Some("store".into());
    let mut world = World::new(shape, 0, Detail::Summary);
    assert_eq!(world.run_until(LIMIT, |world| world.committed() == Step(3)), Ok(true));
    world.inflict(Fault::StoreDown, Duration::from_secs(8));
    command(&mut world, Command::Save);
    let in_tier = |world: &World, tier| world.run_state().unwrap().catalog().steps_in(tier);
    let saved = in_tier(&world, Tier::Disks);
    world.back_up();
    assert_eq!(world.run_until(LIMIT, |world| in_tier(world, Tier::Store) == saved), Ok(true));

    for node in world.host_nodes() {
        let crash = Fault::Crash { node, disk: Disk::Old, loses_power: false };
        world.inflict(crash, Duration::from_secs(1));
    }
    restart_coordinators(&mut world, Disk::Old);
    (0..6).for_each(|_| command(&mut world, Command::Save));
    assert!(world.leader().is_some());
    assert!(in_tier(&world, Tier::Store).first() > saved.first());
}

#[test]
fn a_lost_checkpoint_pauses_the_run_though_only_the_hosts_see_the_store() {
    let mut shape = Shape { coordinators: 1, coordinators_see_store: false, ..Shape::plain(2, 1) };
    (shape.spec.checkpoint_every_steps, shape.spec.store) = (2, Some("store".into()));
    let mut world = World::new(shape, 0, Detail::Summary);
    assert_eq!(world.run_until(LIMIT, |world| world.committed() == Step(1)), Ok(true));
    world.back_up();
    assert_eq!(world.run_until(LIMIT, |world| world.committed() == Step(8)), Ok(true));
    for node in world.host_nodes() {
        let crash = Fault::Crash { node, disk: Disk::Old, loses_power: false };
        world.inflict(crash, Duration::from_secs(1));
    }
    restart_coordinators(&mut world, Disk::Old);
    assert_eq!(world.run_for(Duration::from_secs(20)), Ok(()));
    assert_eq!(world.leader(), None);
}
