//! Machines and links that stall for a moment, under the rule of cost.

use std::time::Duration;

use spareline_coordinator_core::run_state::{Cause, Change};
use spareline_protocol::{Step, StepPhase};
use spareline_sim::{Disk, Fault, Script, Shape, World};

use crate::staging::{FOR_GOOD, at_step, holder};

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Eight groups with steps of 1 s. An eviction costs two connects of 1.5 s.
fn cluster(ranks: u32) -> World {
    let (connect_time, has_collectives) = (ms(1500), ranks > 1);
    let mut shape =
        Shape { connect_time, has_collectives, own_exchange: true, ..Shape::plain(8, ranks) };
    (shape.spec.min_groups, shape.spec.relays) = (4, Some(ranks > 1));
    shape.spec.checks.sample_share = 0.0;
    at_step(shape, 0, 12)
}

/// Why hosts are blamed from now until the end of so many steps.
fn causes(world: &mut World, steps: u64) -> Vec<Cause> {
    let until = Step(world.committed().0 + steps);
    assert_eq!(world.run_until(FOR_GOOD, |it| it.committed() >= until), Ok(true));
    let cause = |it| if let Change::Fault { fault, .. } = it { Some(fault.cause) } else { None };
    world.take_changes().into_iter().filter_map(cause).collect()
}

/// Teaches the leader to wait for a silent host, for half as long again as these two stalls.
fn after_stalls(mut world: World, lasting: Duration) -> World {
    let groups = world.run_state().unwrap().participants().len();
    for group in [groups - 3, groups - 2] {
        world.inflict(Fault::Pause(holder(&world, &format!("g{group}r0"))), lasting);
        causes(&mut world, 10);
    }
    assert_eq!(world.run_state().unwrap().participants().len(), groups);
    world
}

fn stalling_cluster(ranks: u32) -> World {
    after_stalls(cluster(ranks), ms(2000))
}

fn is_evicted_within(world: &mut World, time: Duration) -> bool {
    world.run_until(time, |it| it.run_state().unwrap().participants().len() < 8).unwrap()
}

#[test]
fn a_stall_that_costs_less_than_an_eviction_is_waited_for_at_any_point_of_a_step() {
    for ranks in [1, 4] {
        let mut world = stalling_cluster(ranks);
        for nth in 0..12 {
            assert_eq!(world.run_for(ms(87 * u64::from(nth))), Ok(()));
            let node = holder(&world, &format!("g{}r{}", nth % 8, nth % ranks));
            world.inflict(Fault::Pause(node), ms(2500));
            assert_eq!(causes(&mut world, 3), [], "stall {nth} with {ranks} ranks");
        }
    }
}

#[test]
fn a_process_that_has_died_is_not_waited_for() {
    let mut world = cluster(1);
    let node = holder(&world, "g1r0");
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, FOR_GOOD);
    assert!(is_evicted_within(&mut world, ms(100)));
}

#[test]
fn an_eviction_ends_the_wait_for_other_silent_hosts() {
    let mut world = stalling_cluster(1);
    for slot in ["g1r0", "g2r0"] {
        world.inflict(Fault::Pause(holder(&world, slot)), FOR_GOOD);
        assert!(!is_evicted_within(&mut world, ms(1000)));
    }
    assert!(is_evicted_within(&mut world, ms(3000)));
    assert_eq!(world.run_for(ms(200)), Ok(()));
    assert_eq!(world.run_state().unwrap().participants().len(), 6);
}

#[test]
fn the_leader_learns_whether_silent_hosts_come_back() {
    let mut world = cluster(1);
    for slot in ["g1r0", "g2r0"] {
        world.inflict(Fault::Pause(holder(&world, slot)), FOR_GOOD);
        assert!(is_evicted_within(&mut world, ms(1500)));
        assert_eq!(causes(&mut world, 10), [Cause::Silent]);
    }
    let evictions = ["g3r0", "g4r0", "g5r0", "g6r0", "g7r0"].map(|slot| {
        world.inflict(Fault::Pause(holder(&world, slot)), ms(1200));
        causes(&mut world, 10).len()
    });
    assert!(evictions[0] == 1 && evictions[3..] == [0, 0], "{evictions:?}");
}

#[test]
fn a_mute_link_is_waited_for_until_that_has_cost_as_much_as_an_eviction() {
    let mut shape = Shape { connect_time: ms(1500), own_exchange: true, ..Shape::plain(4, 1) };
    (shape.spec.min_groups, shape.spec.timeouts.reduce) = (2, ms(15_000));
    for (lasts, expected) in [(ms(3500), &[][..]), (FOR_GOOD, &[Cause::Unreachable])] {
        let mut world = at_step(shape.clone(), 0, 12);
        let [from, to] = ["g1r0", "g2r0"].map(|it| vec![holder(&world, it)]);
        world.inflict(Fault::Cut { from, to, is_one_way: false, severs: false }, lasts);
        assert_eq!(causes(&mut world, 1), expected);
    }
}

/// An eviction costs more than the longest wait here, and neither symptom may get all of that.
#[test]
fn a_host_that_both_hangs_and_stalls_costs_under_30_s() {
    for silent_after in [ms(0), ms(35_000)] {
        let mut shape = Shape { own_exchange: true, connect_time: ms(5000), ..Shape::plain(4, 1) };
        (shape.compute_time, shape.spec.timeouts.reduce) = (ms(20_000), ms(15_000));
        (shape.spec.min_groups, shape.spec.checks.sample_share) = (2, 0.0);
        let mut world = at_step(shape, 0, 8);
        let (step, node) = (world.committed(), holder(&world, "g1r0"));
        world.inflict(Fault::Hang { node, is_deaf: true }, FOR_GOOD);
        assert_eq!(world.run_for(silent_after), Ok(()));
        world.inflict(
            Fault::Pause(node),
            if silent_after.is_zero() { ms(17_000) } else { FOR_GOOD },
        );
        assert_eq!(
            world.run_until(ms(50_000) - silent_after, |it| it.committed() > step),
            Ok(true)
        );
    }
}

/// Steps of 20 s, in which an eviction costs more than the longest wait.
fn with_long_steps(connect_time: Duration) -> World {
    let mut shape = Shape { own_exchange: true, connect_time, ..Shape::plain(3, 1) };
    (shape.compute_time, shape.spec.timeouts.reduce) = (ms(20_000), ms(15_000));
    (shape.spec.min_groups, shape.spec.checks.sample_share) = (2, 0.0);
    at_step(shape, 0, 8)
}

#[test]
fn the_first_lost_machine_is_evicted_at_once_however_long_the_steps() {
    for lost_after in [ms(1000), ms(18_000), ms(19_800)] {
        let mut world = with_long_steps(ms(1500));
        assert_eq!(world.run_for(lost_after), Ok(()));
        world.inflict(Fault::Pause(holder(&world, "g1r0")), FOR_GOOD);
        let is_out = |it: &World| it.run_state().unwrap().participants().len() < 3;
        assert_eq!(world.run_until(ms(1600), is_out), Ok(true), "{lost_after:?}");
    }
}

/// Another group then needs a pass to get to that work, or a deputy begins its own only then.
#[test]
fn a_main_group_that_hangs_after_its_step_leaves_the_time_for_the_passes_that_follow() {
    for (is_in_hook, ranks, pass_s) in [(false, 1, 13), (false, 2, 13), (true, 2, 6)] {
        let mut shape =
            Shape { own_exchange: true, connect_time: ms(1500), ..Shape::plain(3, ranks) };
        (shape.compute_time, shape.spec.timeouts.reduce) = (ms(1000 * pass_s), ms(15_000));
        (shape.spec.min_groups, shape.spec.checks.sample_share) = (2, 0.0);
        let (is_declared, has_barrier, follow_up_time) = (false, false, ms(1000));
        shape.script =
            Some(Script { every: 8, follow_up_time, is_declared, has_barrier, is_in_hook });
        let mut world = at_step(shape, 0, 8);
        assert_eq!(world.run_for(ms(500)), Ok(()));
        world.inflict(Fault::Hang { node: holder(&world, "g0r0"), is_deaf: true }, FOR_GOOD);
        let is_on_time = world.run_until(ms(29_500 + 1000 * pass_s), |it| it.committed() > Step(8));
        assert_eq!(is_on_time, Ok(true), "{is_in_hook} with {ranks} ranks");
    }
}

/// Sharded groups just before a step with work in `on_step`. A hang there is evicted after 12.5 s.
fn before_a_hook(is_declared: bool, rest_of_hook: Duration) -> World {
    let mut shape = Shape { own_exchange: true, rest_of_hook, ..Shape::plain(3, 2) };
    (shape.compute_time, shape.spec.timeouts.reduce) = (ms(7000), ms(15_000));
    (shape.spec.min_groups, shape.spec.checks.sample_share) = (2, 0.0);
    let (has_barrier, is_in_hook, follow_up_time) = (false, true, ms(100));
    shape.script = Some(Script { every: 6, follow_up_time, is_declared, has_barrier, is_in_hook });
    at_step(shape, 0, 5)
}

#[test]
fn a_main_group_may_log_after_declared_code_that_was_long_silent() {
    let mut world = before_a_hook(true, ms(17_000));
    assert_eq!(world.run_until(FOR_GOOD, |it| !it.hooks(Step(6)).0.is_empty()), Ok(true));
    world.inflict(Fault::Hang { node: holder(&world, "g0r0"), is_deaf: true }, ms(16_000));
    assert_eq!(world.run_until(ms(20_000), |it| it.hooks(Step(6)).1), Ok(true));
    assert_eq!(world.run_state().unwrap().participants().len(), 3);
}

/// Such an update may be compiling, and the deputies' has not ended when they begin to wait.
#[test]
fn a_long_update_of_all_groups_is_no_hang_of_the_main_one() {
    let mut world = before_a_hook(false, ms(1000));
    assert_eq!(world.run_for(ms(1000)), Ok(()));
    for node in Vec::from_iter(world.host_nodes()) {
        world.delay(node, StepPhase::Update, |step| ms(15_000) * u32::from(step == 7));
    }
    assert_eq!(causes(&mut world, 2), []);
}

#[test]
fn a_stall_before_a_hang_leaves_the_time_to_connect_again() {
    let mut world = with_long_steps(ms(9000));
    let (step, node) = (world.committed(), holder(&world, "g1r0"));
    assert_eq!(world.run_for(ms(10_000)), Ok(()));
    world.inflict(Fault::Hang { node, is_deaf: true }, FOR_GOOD);
    world.inflict(Fault::Pause(node), ms(17_000));
    assert_eq!(world.run_until(ms(40_000), |it| it.committed() > step), Ok(true));
}

#[test]
fn a_new_leader_does_not_begin_the_wait_for_a_silent_host_anew() {
    let mut world = after_stalls(with_long_steps(ms(1500)), ms(4000));
    let step = world.committed();
    assert_eq!(world.run_for(ms(19_000)), Ok(()));
    world.inflict(Fault::Pause(holder(&world, "g1r0")), FOR_GOOD);
    assert_eq!(world.run_until(ms(5000), |it| it.committed() > step), Ok(false));
    let node = world.leader().unwrap();
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, FOR_GOOD);
    assert_eq!(world.run_until(ms(14_000), |it| it.committed() > step), Ok(true));
}

/// The rest of the notice is for the upload.
#[test]
fn a_preemption_does_not_wait_for_a_silent_host() {
    let mut shape = Shape { own_exchange: true, connect_time: ms(3000), ..Shape::plain(3, 1) };
    (shape.compute_time, shape.spec.store) = (ms(12_000), Some("store".into()));
    let mut world = after_stalls(at_step(shape, 0, 6), ms(4000));
    let silent = holder(&world, "g1r0");
    world.inflict(Fault::Pause(silent), FOR_GOOD);
    for node in world.host_nodes().filter(|&it| it != silent) {
        world.inflict(Fault::Terminate(node), FOR_GOOD);
    }
    assert_eq!(world.run_until(ms(2000), |it| it.has_manifest(it.committed())), Ok(true));
}
