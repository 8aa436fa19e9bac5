//! A group that returns is compared with an older one, and no step waits for that.

use std::time::Duration;

use crate::staging::{FOR_GOOD, at_step, holder};
use spareline_coordinator_core::run_state::Change;
use spareline_protocol::{Command, Ending, GroupId, StoredSumsMode};
use spareline_sim::{Disk, Fault, Flaw, Node, Shape, World};

const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn crash(node: Node) -> Fault {
    Fault::Crash { node, disk: Disk::Kept, loses_power: true }
}

/// Whether the next step is at most 30 s late.
#[track_caller]
fn is_in_time(world: &mut World, step_time: Duration) -> bool {
    let before = world.committed();
    world.run_until(secs(30) + step_time, |world| world.committed() > before).unwrap()
}

fn shape(groups: u32, ranks: u32, min_groups: u32) -> Shape {
    let mut shape = Shape { compute_time: secs(35), ..Shape::plain(groups, ranks) };
    (shape.has_collectives, shape.spec.min_groups) = (ranks > 1, min_groups);
    shape.spec.checks.sample_share = 0.0;
    shape
}

/// A new process has replaced g1r0, and its trial has just begun.
fn on_trial(shape: Shape) -> World {
    let mut world = at_step(shape, 0, 2);
    world.inflict(crash(holder(&world, "g1r0")), secs(5));
    until_on_trial(&mut world);
    world.take_changes();
    world
}

#[track_caller]
fn until_on_trial(world: &mut World) {
    let has_begun = |it: &World| it.run_state().is_some_and(|it| !it.reviews().on_trial.is_empty());
    assert_eq!(world.run_until(secs(300), has_begun), Ok(true));
}

#[test]
fn the_return_of_a_group_with_passes_of_35_s_costs_under_30_s() {
    let plain = Shape { compute_time: secs(35), ..Shape::plain(3, 1) };
    for shape in [plain, Shape { own_exchange: true, ..shape(2, 2, 1) }] {
        let (groups, mut world) = (shape.spec.groups, at_step(shape, 0, 3));
        world.inflict(crash(holder(&world, "g1r0")), FOR_GOOD);
        assert!((0..5).all(|_| is_in_time(&mut world, secs(36))));
        let last = world.run_state().unwrap().steps().groups(world.committed());
        assert_eq!(last.unwrap().len(), groups as usize);
    }
}

/// A check after the exchange would drop the first sum, and wait for the disk again.
#[test]
fn a_hang_in_the_step_of_a_return_costs_under_30_s_on_slow_disks() {
    let mut shape = Shape { compute_time: secs(8), sum_sync_time: secs(13), ..Shape::plain(3, 1) };
    shape.spec.min_groups = 1;
    let mut world = at_step(shape, 0, 3);
    world.inflict(crash(holder(&world, "g2r0")), FOR_GOOD);
    assert!(is_in_time(&mut world, secs(23)));
    world.inflict(Fault::HangInCollective(holder(&world, "g1r0")), FOR_GOOD);
    assert!(is_in_time(&mut world, secs(23)));
}

/// Both machines are wrong alike for one pass. The checker allows no wrong step.
#[test]
fn a_trial_does_not_vouch_for_an_outlier() {
    let mut world = on_trial(Shape { compute_time: secs(18), ..shape(2, 1, 1) });
    let step = world.committed();
    for node in ["g0r0", "g1r0"].map(|slot| holder(&world, slot)) {
        world.inflict(Fault::MiscomputeAlike(node), secs(20));
    }
    assert_eq!(world.run_until(secs(200), |it| it.committed().0 > step.0 + 1), Ok(true));
}

/// The checker allows no wrong step.
#[test]
fn a_host_that_fails_its_trial_is_evicted_before_its_gradient_commits() {
    let faults: [fn(Node) -> Fault; _] = [|it| Fault::Scale(it, 1), Fault::Nan, Fault::Miscompute];
    for (groups, fault) in [2, 3].into_iter().flat_map(|it| faults.map(|fault| (it, fault))) {
        let mut world = on_trial(Shape { spares_per_domain: 3, ..shape(groups, 1, 1) });
        let (node, step) = (holder(&world, "g1r0"), world.committed());
        world.inflict(fault(node), FOR_GOOD);
        assert_eq!(world.run_until(FOR_GOOD, |it| it.committed().0 > step.0 + 4), Ok(true));
        assert_ne!(holder(&world, "g1r0"), node);
        assert_eq!(world.run_state().unwrap().reviews().counts.caught, 1);
    }
}

#[test]
fn a_new_process_does_not_outlast_the_older_one_that_has_failed_it() {
    [0, 3].into_iter().for_each(halts_once_the_older_one_has_died);
}

fn halts_once_the_older_one_has_died(spares_per_domain: u32) {
    let mut world = on_trial(Shape { spares_per_domain, ..shape(2, 1, 1) });
    let old = holder(&world, "g0r0");
    for node in world.host_nodes().filter(|&it| it != old) {
        world.inflict(Fault::Scale(node, 1), FOR_GOOD);
    }
    assert_eq!(world.run_for(secs(45)), Ok(()));
    world.inflict(crash(old), FOR_GOOD);
    let has_halted =
        |it: &World| matches!(it.run_state().and_then(|it| it.ending()), Some(Ending::Failed(_)));
    assert_eq!(world.run_until(FOR_GOOD, has_halted), Ok(true));
}

/// No spare can take the older one's slot, so nobody computes the batch of the trials again.
#[test]
fn new_processes_that_agree_after_failed_trials_halt_the_run_for_the_script() {
    for (groups, delay_s) in [(3, 13), (4, 26)] {
        let shape = Shape { spares_per_domain: 0, compute_time: secs(12), ..shape(groups, 1, 1) };
        let mut world = at_step(shape, 0, 2);
        let old = holder(&world, "g0r0");
        for node in world.host_nodes().filter(|&it| it != old) {
            world.inflict(Fault::Pause(node), secs(15));
            world.inflict(Fault::Scale(node, 1), FOR_GOOD);
        }
        until_on_trial(&mut world);
        assert_eq!(world.run_for(secs(delay_s)), Ok(()));
        world.inflict(crash(old), FOR_GOOD);
        let names_script = |it: &World| {
            let ending = it.run_state().and_then(|it| it.ending());
            matches!(ending, Some(Ending::Failed(why)) if why.hint.contains("the script"))
        };
        assert_eq!(world.run_until(secs(120), names_script), Ok(true), "{groups} groups");
    }
}

/// One new process errs in its trial only, and the other passes its own.
#[test]
fn a_process_that_has_passed_its_trial_stands_in_for_the_older_one() {
    let shape = Shape { spares_per_domain: 0, compute_time: secs(12), ..shape(3, 1, 1) };
    let mut world = at_step(shape, 0, 2);
    let old = holder(&world, "g0r0");
    for node in world.host_nodes().filter(|&it| it != old) {
        world.inflict(Fault::Pause(node), secs(15));
    }
    until_on_trial(&mut world);
    world.inflict(Fault::Scale(holder(&world, "g1r0"), 1), Duration::from_millis(12_500));
    assert_eq!(world.run_for(secs(13)), Ok(()));
    world.inflict(crash(old), FOR_GOOD);
    let step = world.committed();
    assert_eq!(world.run_until(secs(120), |it| it.committed() > step), Ok(true));
}

/// The checker allows no wrong step.
#[test]
fn noise_passes_no_trial_of_a_rank_that_is_several_times_too_small() {
    for seed in 0..4 {
        let mut shape = Shape { spares_per_domain: 0, compute_time: secs(10), ..shape(2, 2, 1) };
        (shape.spec.checks.sample_share, shape.spec.checks.tolerance) = (0.002, Some(0.12));
        let mut world = at_step(shape, seed, 2);
        world.host_nodes().for_each(|node| world.inflict(Fault::Noisy(node), FOR_GOOD));
        let node = holder(&world, "g1r0");
        world.inflict(crash(node), secs(5));
        until_on_trial(&mut world);
        let step = world.committed();
        assert_eq!(world.run_until(FOR_GOOD, |it| it.committed() > step), Ok(true));
        world.inflict(crash(node), secs(5));
        until_on_trial(&mut world);
        world.inflict(Fault::Scale(node, -2), FOR_GOOD);
        assert_eq!(world.run_for(secs(50)), Ok(()), "seed {seed}");
    }
}

/// A trial compares only one of the older groups.
#[test]
fn a_run_that_samples_every_step_also_samples_that_of_a_return() {
    for slot in ["g0r0", "g2r0"] {
        let mut shape = Shape { compute_time: secs(12), ..shape(3, 1, 1) };
        shape.spec.checks.sample_share = 1.0;
        let mut world = at_step(shape, 0, 2);
        world.inflict(crash(holder(&world, "g1r0")), FOR_GOOD);
        for groups in [2, 3] {
            let has = |it: &World| it.run_state().unwrap().participants().len() == groups;
            assert_eq!(world.run_until(FOR_GOOD, has), Ok(true));
        }
        world.inflict(Fault::WrongSign(holder(&world, slot)), FOR_GOOD);
        assert_eq!(world.run_for(secs(80)), Ok(()), "{slot}");
    }
}

#[test]
fn a_group_on_trial_shows_that_the_only_other_one_hangs() {
    let mut world = on_trial(shape(2, 1, 1));
    world.inflict(Fault::Hang { node: holder(&world, "g0r0"), is_deaf: false }, FOR_GOOD);
    let has_left = |it: &World| !it.run_state().unwrap().participants().contains(GroupId(0));
    assert_eq!(world.run_until(secs(35 + 25), has_left), Ok(true));
}

/// The checker also counts the groups of each step against the quorum.
#[test]
fn a_second_fault_during_a_trial_keeps_no_group_out() {
    type Inflict = fn(&World) -> Fault;
    let faults: [Inflict; _] = [
        |it| crash(holder(it, "g0r1")),
        |it| crash(holder(it, "g1r1")),
        |it| crash(holder(it, "g2r1")),
        |it| crash(it.leader().unwrap()),
        |_| Fault::BadBatch(GroupId(2), Flaw::NotFinite),
        |_| Fault::BadBatch(GroupId(2), Flaw::Outlier),
        |_| Fault::Hold,
    ];
    for (nth, fault) in faults.into_iter().enumerate() {
        for (min_groups, delay_s) in [(1, 0), (2, 0), (2, 12)] {
            let shape = Shape { compute_time: secs(12), ..shape(3, 2, min_groups) };
            let mut world = on_trial(shape);
            assert_eq!(world.run_for(secs(delay_s)), Ok(()));
            world.inflict(fault(&world), secs(20));
            assert_eq!(world.run_for(secs(150)), Ok(()), "fault {nth}");
            let last = world.take_changes().into_iter().rev().find_map(|it| match it {
                Change::Committed { groups, .. } => Some(groups.len()),
                _ => None,
            });
            let caught = world.run_state().unwrap().reviews().counts.caught;
            assert_eq!((last, caught), (Some(3), 0), "fault {nth}, {min_groups}, {delay_s} s");
        }
    }
}

fn groups_in_last_step(world: &World) -> usize {
    world.run_state().unwrap().steps().groups(world.committed()).unwrap().len()
}

#[test]
fn no_step_of_a_second_waits_for_a_group_that_returns() {
    for (groups, ranks, own_exchange) in [(2, 1, false), (3, 2, true), (8, 1, true)] {
        let shape = Shape { compute_time: secs(1), own_exchange, ..shape(groups, ranks, 1) };
        let mut world = at_step(shape, 0, 5);
        world.inflict(crash(holder(&world, "g1r0")), FOR_GOOD);
        for _ in 0..10 {
            let (before, limit) = (world.committed(), Duration::from_millis(1500));
            assert_eq!(world.run_until(limit, |it| it.committed() > before), Ok(true), "{groups}");
        }
        assert_eq!(groups_in_last_step(&world), groups as usize);
    }
}

/// The step has gone on without the doubtful group, and its own batch is checked when it is back.
#[test]
fn the_return_of_a_group_that_owes_a_check_costs_under_30_s_with_passes_of_35_s() {
    for lasting in [secs(40), FOR_GOOD] {
        let mut world = at_step(Shape { compute_time: secs(35), ..Shape::plain(4, 1) }, 0, 3);
        world.inflict(Fault::Nan(holder(&world, "g1r0")), lasting);
        assert!((0..8).all(|_| is_in_time(&mut world, secs(36))));
        let caught = world.run_state().unwrap().reviews().counts.caught;
        assert_eq!((groups_in_last_step(&world), caught), (4, u64::from(lasting == FOR_GOOD)));
    }
}

/// The machine that is wrong may be the new one or the older. The checker allows no wrong step.
#[test]
fn a_failed_trial_costs_under_30_s_with_passes_of_35_s() {
    let faults: [fn(Node) -> Fault; _] = [|it| Fault::Scale(it, 1), Fault::Nan, Fault::Miscompute];
    for (slot, fault) in ["g1r0", "g7r0"].into_iter().flat_map(|it| faults.map(|f| (it, f))) {
        let mut world = on_trial(shape(8, 1, 2));
        let node = holder(&world, slot);
        world.inflict(fault(node), FOR_GOOD);
        assert!((0..8).all(|_| is_in_time(&mut world, secs(36))), "{slot} {:?}", fault(node));
        assert_ne!(holder(&world, slot), node);
        let caught = world.run_state().unwrap().reviews().counts.caught;
        assert_eq!((groups_in_last_step(&world), caught), (8, 1));
    }
}

/// The check must begin before the first sum is on the disk, since the second is waited for too.
#[test]
fn a_sample_costs_under_30_s_on_slow_disks() {
    let mut shape = Shape { compute_time: secs(17), sum_sync_time: secs(16), ..Shape::plain(2, 1) };
    (shape.spec.checks.sample_share, shape.spec.stored_sums) = (0.3, StoredSumsMode::Sync);
    let mut world = at_step(shape, 0, 1);
    assert!((0..6).all(|_| is_in_time(&mut world, secs(34))));
}

#[test]
fn a_drain_on_a_narrow_link_keeps_no_group_out_of_a_step() {
    let mut shape = Shape { ballast_bytes: 1_100_000, parameters: 1 << 30, ..Shape::plain(3, 1) };
    (shape.link_bytes_per_s, shape.compute_time) = (Some(125_000), secs(2));
    (shape.spec.min_groups, shape.spec.checks.sample_share) = (1, 0.0);
    let mut world = at_step(shape, 0, 3);
    let drained = holder(&world, "g1r0");
    world.command(Command::Drain { host: world.name(drained).into() });
    for _ in 0..7 {
        assert!(is_in_time(&mut world, FOR_GOOD));
        let summed = world.run_state().unwrap().steps().groups(world.committed()).unwrap();
        assert_eq!(summed.len(), 3);
    }
    assert_ne!(holder(&world, "g1r0"), drained);
}

/// No host votes for such a sum, so no commit can end the trial.
#[test]
fn a_sum_that_overflows_is_skipped_in_a_trial_as_in_any_step() {
    for has_trial in [false, true] {
        let shape = Shape { compute_time: secs(12), own_exchange: true, ..shape(3, 1, 1) };
        let mut world = at_step(shape, 0, 2);
        if has_trial {
            world.inflict(crash(holder(&world, "g1r0")), FOR_GOOD);
        }
        assert!(is_in_time(&mut world, secs(12)));
        world.inflict(Fault::BadBatch(GroupId(0), Flaw::Overflows), Duration::ZERO);
        assert!(is_in_time(&mut world, secs(12)));
        assert_eq!(world.run_state().unwrap().reviews().on_trial.len(), usize::from(has_trial));
        world.take_changes();
        assert!((0..3).all(|_| is_in_time(&mut world, secs(24))), "{has_trial}");
        let changes = world.take_changes();
        assert!(changes.iter().any(|it| matches!(it, Change::Skipped(_))), "{changes:#?}");
        assert!(!changes.iter().any(|it| matches!(it, Change::Fault { .. })), "{changes:#?}");
        assert_eq!(groups_in_last_step(&world), 3);
    }
}

/// Every new process is wrong alike, as if the script kept a value outside the run's state. The checker
/// allows no wrong step.
#[test]
fn the_last_older_group_hands_over_only_after_the_new_ones_are_compared_with_it() {
    let leavings: [fn(Node) -> Fault; _] = [Fault::Drain, Fault::Terminate];
    for (leave, is_wrong) in leavings.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        for (min_groups, pass_s) in [(1, 1), (2, 1), (1, 35)] {
            let shape = Shape { compute_time: secs(pass_s), ..shape(2, 1, min_groups) };
            let mut world = at_step(Shape { spares_per_domain: 2, ..shape }, 0, 3);
            let old = ["g0r0", "g1r0"].map(|slot| holder(&world, slot));
            for node in world.host_nodes().filter(|it| is_wrong && !old.contains(it)) {
                world.inflict(Fault::Scale(node, 1), FOR_GOOD);
            }
            world.inflict(Fault::Drain(old[0]), FOR_GOOD);
            world.inflict(leave(old[1]), FOR_GOOD);
            assert_eq!(world.run_for(secs(20 + 10 * pass_s)), Ok(()), "{min_groups}, {pass_s} s");
            let run_state = world.run_state().unwrap();
            let is_noticed = run_state.ending().is_some() || run_state.reviews().counts.caught > 0;
            assert_eq!(is_noticed, is_wrong, "{min_groups}, {pass_s} s");
            if !is_wrong {
                assert!(["g0r0", "g1r0"].iter().all(|it| !old.contains(&holder(&world, it))));
            }
        }
    }
}

/// The commit waits long for the sum of the step before, and the check must not begin only after that.
#[test]
fn a_drain_on_slow_disks_keeps_no_group_out_of_a_step() {
    let mut shape = Shape { compute_time: secs(7), sum_sync_time: secs(10), ..Shape::plain(2, 2) };
    (shape.own_exchange, shape.spec.min_groups) = (true, 1);
    (shape.spec.timeouts.sum_write, shape.spec.checks.sample_share) = (secs(1), 0.0);
    let mut world = at_step(shape, 0, 2);
    let drained = holder(&world, "g1r0");
    world.inflict(Fault::Terminate(drained), FOR_GOOD);
    for _ in 0..4 {
        assert!(is_in_time(&mut world, secs(11)));
        assert_eq!(groups_in_last_step(&world), 2);
    }
    assert_ne!(holder(&world, "g1r0"), drained);
}
