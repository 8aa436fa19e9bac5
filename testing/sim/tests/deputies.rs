//! A deputy waits in the script's hook, and does the main group's work there if that group is lost.

use std::time::Duration;

use spareline_coordinator_core::run_state::{Change, Settlement, Tier};
use spareline_protocol::{Command, Hook, NeedsGroup, Step};
use spareline_sim::{Disk, Fault, Script, Shape, World};

use crate::staging::{FOR_GOOD, at_step, holder};

const WORK: Duration = Duration::from_secs(3);
const STEP: Step = Step(10);

fn in_hook(follow_up_time: Duration) -> Script {
    Script { every: 10, follow_up_time, is_declared: true, has_barrier: false, is_in_hook: true }
}

fn exporting(shape: Shape, follow_up_time: Duration) -> World {
    at_work(shape, in_hook(follow_up_time))
}

/// A run whose main group has just begun its work in the hook of step 10.
fn at_work(shape: Shape, script: Script) -> World {
    let has_collectives = shape.spec.hosts_per_group > 1;
    let shape = Shape { script: Some(script), has_collectives, own_exchange: true, ..shape };
    let mut world = at_step(shape, 0, STEP.0);
    until_begun(&mut world, 1);
    world
}

#[track_caller]
fn until_begun(world: &mut World, times: usize) {
    assert_eq!(world.run_until(FOR_GOOD, |it| it.hooks(STEP).0.len() == times), Ok(true));
    assert_eq!(world.committed(), STEP);
}

fn kill(world: &mut World, slot: &str) {
    let node = holder(world, slot);
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, FOR_GOOD);
}

/// Returns how many groups have begun the export, whether one has finished it, and whether the job
/// will fail for it.
#[track_caller]
fn commit_within(world: &mut World, seconds: u64) -> (usize, bool, bool) {
    let limit = Duration::from_secs(seconds);
    assert_eq!(world.run_until(limit, |it| it.committed() > STEP), Ok(true));
    let (begun, is_finished, _) = world.hooks(STEP);
    (begun.len(), is_finished, world.run_state().unwrap().lost_work().is_some())
}

fn settlements(world: &mut World) -> Vec<Settlement> {
    let how = |it| if let Change::Debt { how, .. } = it { Some(how) } else { None };
    world.take_changes().into_iter().filter_map(how).collect()
}

/// One rank, two that update apart, and two whose hook has collectives.
fn shapes(groups: u32) -> [Shape; 3] {
    let needs_group = Some(NeedsGroup::ToUpdate);
    [
        Shape::plain(groups, 1),
        Shape::plain(groups, 2),
        Shape { needs_group, ..Shape::plain(groups, 2) },
    ]
}

#[test]
fn a_short_hook_costs_no_entry() {
    for shape in shapes(4) {
        let mut world = exporting(shape, Duration::from_millis(5));
        assert_eq!(world.run_until(FOR_GOOD, |it| it.committed() == Step(30)), Ok(true));
        assert_eq!(settlements(&mut world), []);
    }
}

#[test]
fn deputies_are_not_late_however_long_they_wait() {
    for shape in [2, 5].into_iter().flat_map(shapes) {
        let mut world = exporting(shape, Duration::from_secs(200));
        assert_eq!(commit_within(&mut world, 202), (1, true, false));
        assert_eq!(world.run_for(Duration::from_secs(1)), Ok(()));
        assert_eq!(world.counts().fences, 0);
    }
}

#[test]
fn work_that_all_groups_do_after_the_question_makes_none_late() {
    for shape in [2, 3, 4, 5, 8].into_iter().flat_map(shapes) {
        let script = Script { is_declared: false, ..in_hook(Duration::ZERO) };
        let mut world = at_work(Shape { rest_of_hook: Duration::from_secs(15), ..shape }, script);
        assert_eq!(world.run_until(FOR_GOOD, |it| it.committed() == Step(25)), Ok(true));
        assert_eq!(world.counts().fences, 0);
    }
}

#[test]
fn a_deputy_does_the_work_of_a_main_group_that_dies() {
    for shape in shapes(4) {
        let mut world = exporting(shape, WORK);
        kill(&mut world, "g0r0");
        assert_eq!(commit_within(&mut world, 7), (2, true, false));
        assert!(matches!(settlements(&mut world)[0], Settlement::ToDeputy(_)));
    }
}

#[test]
fn it_does_so_in_the_pause_of_a_run_that_needs_every_group() {
    for mut shape in shapes(2) {
        shape.spec.min_groups = 2;
        let mut world = exporting(shape, WORK);
        kill(&mut world, "g0r0");
        assert_eq!(commit_within(&mut world, 20), (2, true, false));
        assert_eq!(world.counts().restores, 0);
    }
}

#[test]
fn a_finished_hook_is_not_taken_over() {
    for shape in shapes(3) {
        let mut world = exporting(shape, WORK);
        assert_eq!(world.run_until(FOR_GOOD, |it| it.hooks(STEP).1), Ok(true));
        assert_eq!(world.run_for(Duration::from_millis(20)), Ok(()));
        kill(&mut world, "g0r0");
        assert_eq!(commit_within(&mut world, 3), (1, true, false));
    }
}

#[test]
fn a_second_loss_is_made_up_for_and_a_third_fails_the_job() {
    for (shape, losses) in shapes(6).into_iter().flat_map(|it| [(it.clone(), 2), (it, 3)]) {
        let mut world = exporting(shape, WORK);
        for lost in 0..losses {
            until_begun(&mut world, lost + 1);
            let owner = world.hooks(STEP).0[lost];
            kill(&mut world, &format!("g{owner}r0"));
        }
        assert_eq!(commit_within(&mut world, 10), (3, losses == 2, losses == 3));
    }
}

#[test]
fn work_that_is_lost_with_both_deputies_is_logged() {
    let mut world = exporting(Shape::plain(6, 1), WORK);
    ["g0r0", "g1r0", "g2r0"].into_iter().for_each(|it| kill(&mut world, it));
    assert_eq!(commit_within(&mut world, 10), (1, false, true));
    assert!(settlements(&mut world).contains(&Settlement::Hook(Hook::Lost)));
}

#[test]
fn a_main_group_that_hangs_costs_under_30_seconds() {
    for shape in [2, 4].into_iter().flat_map(shapes) {
        let mut world = exporting(shape, WORK);
        world.inflict(Fault::Hang { node: holder(&world, "g0r0"), is_deaf: false }, FOR_GOOD);
        assert_eq!(commit_within(&mut world, 29), (2, true, false));
    }
}

#[test]
fn so_does_one_that_hangs_in_undeclared_work() {
    for shape in [2, 3, 5].into_iter().flat_map(shapes) {
        let script = Script { is_declared: false, ..in_hook(WORK) };
        let mut world = at_work(shape, script);
        world.inflict(Fault::Hang { node: holder(&world, "g0r0"), is_deaf: false }, FOR_GOOD);
        assert_eq!(commit_within(&mut world, 29), (2, true, false));
    }
}

#[test]
fn a_new_leader_hands_the_hook_over_too() {
    let mut world = exporting(Shape::plain(3, 2), WORK);
    let node = world.leader().unwrap();
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, FOR_GOOD);
    kill(&mut world, "g0r0");
    assert_eq!(commit_within(&mut world, 15), (2, true, false));
}

#[test]
fn a_replay_has_deputies_too() {
    let mut world = exporting(Shape::plain(3, 1), WORK);
    for node in world.host_nodes() {
        let crash = Fault::Crash { node, disk: Disk::Kept, loses_power: false };
        world.inflict(crash, Duration::from_secs(1));
    }
    until_begun(&mut world, 2);
    let main = world.hooks(STEP).0[1];
    kill(&mut world, &format!("g{main}r0"));
    assert_eq!(commit_within(&mut world, 10), (3, true, false));
}

#[test]
fn a_replay_repeats_finished_work_since_a_power_cut_may_have_torn_its_files() {
    let mut world = exporting(Shape::plain(3, 1), WORK);
    assert_eq!(commit_within(&mut world, 10), (1, true, false));
    for node in world.host_nodes() {
        let crash = Fault::Crash { node, disk: Disk::Kept, loses_power: false };
        world.inflict(crash, Duration::from_secs(1));
    }
    assert_eq!(world.run_until(FOR_GOOD, |it| it.committed() > Step(12)), Ok(true));
    assert!(world.counts().replayed_steps >= STEP.0);
    assert_eq!(world.hooks(STEP).0.len(), 2);
}

#[test]
fn a_preemption_releases_the_deputies_and_saves() {
    for mut shape in shapes(2) {
        shape.spec.store = Some("store".into());
        let mut world = exporting(shape, Duration::from_secs(200));
        world.host_nodes().for_each(|node| world.inflict(Fault::Terminate(node), FOR_GOOD));
        let is_saved =
            |it: &World| it.run_state().unwrap().catalog().newest_in(Tier::Store) == Some(STEP);
        assert_eq!(world.run_until(Duration::from_secs(25), is_saved), Ok(true));
        assert_eq!(settlements(&mut world), [Settlement::Hook(Hook::Released)]);
    }
}

#[test]
fn a_drain_of_the_only_group_fails_no_job() {
    for work_ms in [5, 3000] {
        let follow_up_time = Duration::from_millis(work_ms);
        let script = Script {
            every: 1,
            follow_up_time,
            is_declared: true,
            has_barrier: false,
            is_in_hook: true,
        };
        let shape = Shape { script: Some(script), own_exchange: true, ..Shape::plain(1, 1) };
        let mut world = at_step(shape, 0, 3);
        let leaver = holder(&world, "g0r0");
        world.inflict(Fault::Terminate(leaver), FOR_GOOD);
        assert_eq!(world.run_until(FOR_GOOD, |it| it.committed() == Step(20)), Ok(true));
        assert_ne!(holder(&world, "g0r0"), leaver);
        assert_eq!(world.run_state().unwrap().lost_work(), None);
    }
}

#[test]
fn the_next_job_knows_that_a_replay_has_finished_the_hook() {
    let mut world = exporting(Shape::plain(1, 1), WORK);
    for node in world.host_nodes() {
        let crash = Fault::Crash { node, disk: Disk::Kept, loses_power: false };
        world.inflict(crash, Duration::from_secs(1));
    }
    world.command(Command::Stop);
    let has_ended = |it: &World| it.run_state().is_some_and(|it| it.ending().is_some());
    assert_eq!(world.run_until(FOR_GOOD, has_ended), Ok(true));
    assert!(world.hooks(STEP).1);
    assert!(world.run_state().unwrap().debt().is_none_or(|it| it.hook == Hook::Finished));
}
