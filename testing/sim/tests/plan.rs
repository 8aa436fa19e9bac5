//! Rewinds, resizes and new settings, each with a change of leader or a blackout in the middle. The
//! checker compares every state with its own replay, which follows the changes.

use std::time::Duration;

use spareline_coordinator_core::run_state::{Change, RunState};
use spareline_protocol::{Command, PlanChange, Step};
use spareline_sim::{Detail, Disk, Fault, Shape, World};

const LIMIT: Duration = Duration::from_secs(300);

fn start(seed: u64, amend: impl FnOnce(&mut Shape)) -> World {
    let mut shape = Shape::plain(3, 2);
    (shape.spec.checkpoint_every_steps, shape.spares_per_domain) = (4, 2);
    amend(&mut shape);
    let mut world = World::new(shape, seed, Detail::Log);
    train(&mut world, 10);
    world
}

fn until(world: &mut World, holds: impl Fn(&RunState) -> bool) {
    assert_eq!(world.run_until(LIMIT, |world| world.run_state().is_some_and(&holds)), Ok(true));
}

fn train(world: &mut World, steps: u64) {
    let last = Step(world.committed().0 + steps);
    until(world, |run| run.committed() >= last);
}

fn change(world: &mut World, change: PlanChange) {
    world.command(Command::Plan(change));
    world.run_for(Duration::from_millis(50)).unwrap();
}

/// Crashes the leader in odd seeds and every node in even ones, a little later with each seed.
fn interrupt(world: &mut World, seed: u64) {
    world.run_for(Duration::from_millis(seed * seed * 12)).unwrap();
    let everyone = world.host_nodes().chain(world.coordinator_nodes());
    let leader = world.leader();
    for node in everyone.filter(|&node| seed.is_multiple_of(2) || Some(node) == leader) {
        let crash = Fault::Crash { node, disk: Disk::Kept, loses_power: true };
        world.inflict(crash, Duration::from_secs(1));
    }
}

/// Makes the run replay from step 0, across all that has been changed.
fn replay_everything(world: &mut World) {
    world.take_changes();
    for node in world.host_nodes() {
        let crash = Fault::Crash { node, disk: Disk::Empty, loses_power: false };
        world.inflict(crash, Duration::from_secs(1));
    }
    train(world, 3);
    let is_from_seed = |it: &Change| matches!(it, Change::Restore { step: Step(0), .. });
    assert!(world.take_changes().iter().any(is_from_seed));
}

fn listed(world: &World) -> Vec<u64> {
    world.run_state().unwrap().catalog().iter().map(|it| it.step.0).collect()
}

#[test]
fn a_rewind_survives_an_interruption_and_a_replay() {
    for seed in 0..12 {
        let mut world = start(seed, |_| {});
        change(&mut world, PlanChange::Rewind { to: Step(4) });
        assert_eq!(listed(&world), [4, 8], "a rewind deletes nothing");
        interrupt(&mut world, seed);
        train(&mut world, 4);
        replay_everything(&mut world);
    }
}

#[test]
fn a_repeated_rewind_counts_once_and_another_can_undo_it() {
    let mut world = start(1, |_| {});
    change(&mut world, PlanChange::Pin(Step(8)));
    let rewind = world.issue(Command::Plan(PlanChange::Rewind { to: Step(4) }));
    for _ in 0..2 {
        world.deliver(rewind.clone());
        train(&mut world, 8);
    }
    change(&mut world, PlanChange::Rewind { to: Step(8) });
    train(&mut world, 2);
    assert_eq!(world.run_state().unwrap().plan_events().len(), 2);
    replay_everything(&mut world);
}

#[test]
fn a_script_gets_all_of_its_updates_after_a_rewind() {
    let mut world = start(1, |shape| shape.last_step = Some(Step(12)));
    change(&mut world, PlanChange::Rewind { to: Step(4) });
    until(&mut world, |run| run.ending().is_some());
    assert_eq!(world.committed(), Step(11 + 8));
}

#[test]
fn a_resize_survives_an_interruption_and_a_replay() {
    for seed in 0..12 {
        let mut world = start(seed, |_| {});
        for groups in [5, 2, 4] {
            change(&mut world, PlanChange::Resize(groups));
            interrupt(&mut world, seed);
            train(&mut world, 3);
            until(&mut world, |run| {
                run.spec().groups == groups && run.participants().len() == groups as usize
            });
        }
        replay_everything(&mut world);
    }
}

/// The step after a replay may have skipped batches already, and those were dealt the old way.
#[test]
fn a_resize_does_not_follow_a_replayed_step() {
    let mut world = start(0, |shape| shape.spec.checkpoint_every_steps = 0);
    for node in world.host_nodes() {
        let crash = Fault::Crash { node, disk: Disk::Empty, loses_power: false };
        world.inflict(crash, Duration::from_secs(1));
    }
    until(&mut world, |run| run.position() < run.committed());
    let replayed = world.committed();
    change(&mut world, PlanChange::Resize(2));
    until(&mut world, |run| run.spec().groups == 2);
    assert_eq!(world.run_state().unwrap().plan_events()[0].step, replayed.next().next());
}

#[test]
fn a_resize_neither_pauses_the_run_nor_blames_a_host() {
    let mut world = start(1, |_| {});
    world.take_changes();
    for groups in [5, 1] {
        change(&mut world, PlanChange::Resize(groups));
        train(&mut world, 6);
        assert_eq!(world.run_state().unwrap().participants().len(), groups as usize);
    }
    for change in world.take_changes() {
        assert!(!matches!(change, Change::Fault { .. } | Change::Restore { .. }), "{change:?}");
        assert!(
            !matches!(&change, Change::Participants { participants, .. } if participants.is_empty())
        );
    }
}

#[test]
fn only_a_default_min_groups_follows_a_resize() {
    for (is_default, expected) in
        [(true, [(2, 1), (1, 1), (3, 2)]), (false, [(2, 2), (2, 2), (3, 2)])]
    {
        let mut world =
            start(1, |it| (it.spec.min_groups, it.spec.is_min_groups_default) = (2, is_default));
        let sizes = [2, 1, 3].map(|groups| {
            change(&mut world, PlanChange::Resize(groups));
            train(&mut world, 8);
            world.run_state().map(|it| (it.spec().groups, it.spec().min_groups)).unwrap()
        });
        assert_eq!(sizes, expected);
        let is_pause = |it: &Change| matches!(it, Change::Participants { participants, .. } if participants.is_empty());
        assert!(
            !world
                .take_changes()
                .iter()
                .skip_while(|it| !matches!(it, Change::Plan(_)))
                .any(is_pause)
        );
    }
}

#[test]
fn a_default_min_groups_follows_resizes_that_are_interrupted() {
    for seed in 0..8 {
        let mut world =
            start(seed, |it| (it.spec.min_groups, it.spec.is_min_groups_default) = (2, true));
        for (groups, min_groups) in [(1, 1), (3, 2)] {
            change(&mut world, PlanChange::Resize(groups));
            interrupt(&mut world, seed);
            until(&mut world, |it| {
                (it.spec().groups, it.spec().min_groups) == (groups, min_groups)
            });
            train(&mut world, 3);
            replay_everything(&mut world);
            assert_eq!(world.run_state().unwrap().spec().min_groups, min_groups);
        }
    }
}

#[test]
fn new_settings_survive_an_interruption_and_a_replay() {
    for seed in 0..8 {
        let mut world = start(seed, |_| {});
        for _ in 0..2 {
            world.command(Command::Stop);
            until(&mut world, |run| run.ending().is_some());
            change(&mut world, PlanChange::NewSettings);
            for node in world.host_nodes() {
                let restart = Fault::Crash { node, disk: Disk::Kept, loses_power: false };
                world.inflict(restart, Duration::from_millis(100));
            }
            interrupt(&mut world, seed);
            train(&mut world, 3);
        }
        assert_eq!(world.run_state().unwrap().settings_versions().len(), 3);
        replay_everything(&mut world);
    }
}

#[test]
fn retention_keeps_the_last_few_and_the_pinned_ones() {
    for store in [None, Some("store".to_owned())] {
        let mut world = start(1, |shape| {
            shape.spec.store = store;
            (shape.spec.keep_last_checkpoints, shape.spec.pin_checkpoint_every_steps) = (3, 15);
        });
        change(&mut world, PlanChange::Pin(Step(4)));
        train(&mut world, 40);
        assert_eq!(listed(&world), [4, 16, 32, 40, 44, 48]);
        change(&mut world, PlanChange::Unpin(Step(16)));
        train(&mut world, 1);
        assert_eq!(listed(&world), [4, 32, 40, 44, 48]);
    }
}

#[test]
fn bad_input_changes_nothing() {
    let mut world = start(1, |shape| shape.spec.min_groups = 2);
    let rewind = PlanChange::Rewind { to: Step(5) };
    for bad in [
        rewind,
        PlanChange::Pin(Step(5)),
        PlanChange::Resize(1),
        PlanChange::Resize(u32::MAX),
        PlanChange::NewSettings,
    ] {
        assert!(world.run_state().unwrap().check_plan_change(bad).is_err(), "{bad:?}");
        change(&mut world, bad);
    }
    train(&mut world, 2);
    assert_eq!(world.run_state().unwrap().plan_events(), []);
}
