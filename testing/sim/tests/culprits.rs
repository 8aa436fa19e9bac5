//! In a group that computes in collectives, every rank stalls when one does. These tests check that
//! the leader finds the rank at fault. The first six are stalls that random seeds once found.

use std::time::Duration;

use crate::staging::{FOR_GOOD, at_step, holder};
use spareline_coordinator_core::run_state::{Cause, Change};
use spareline_protocol::{NeedsGroup, Step};
use spareline_sim::{Disk, Fault, Node, Shape, World};

const LIMIT: Duration = Duration::from_secs(30);

fn sharded(groups: u32, ranks: u32, compute_ms: u64) -> Shape {
    let mut shape = Shape::plain(groups, ranks);
    (shape.has_collectives, shape.compute_time) = (true, Duration::from_millis(compute_ms));
    shape
}

fn cut(world: &mut World, node: Node, to: Vec<Node>, is_one_way: bool) {
    world.inflict(Fault::Cut { from: vec![node], to, is_one_way, severs: false }, FOR_GOOD);
}

fn cut_from_all_hosts(world: &mut World, node: Node, is_one_way: bool) {
    let others = world.host_nodes().filter(|&other| other != node).collect();
    cut(world, node, others, is_one_way);
}

#[track_caller]
fn assert_comes(world: &mut World, is_done: impl FnMut(&World) -> bool) {
    let verdict = world.run_until(LIMIT, is_done);
    let summary: Vec<_> = world.take_trace().iter().map(ToString::to_string).collect();
    assert_eq!(verdict, Ok(true), "{summary:#?}");
}

#[track_caller]
fn assert_commits(world: &mut World, steps: u64) {
    let goal = Step(world.committed().0 + steps);
    assert_comes(world, |world| world.committed() >= goal);
}

/// Requires the run to return to full strength, with `culprit` as the only host that lost its slot.
#[track_caller]
fn assert_only_replaced(world: &mut World, slot: &str, culprit: Node) {
    assert_comes(world, |world| holder(world, slot) != culprit && is_whole(world));
    assert_commits(world, 3);
    let changes = world.take_changes();
    let replaced = changes.iter().filter(|it| matches!(it, Change::Assigned { slot: None, .. }));
    assert_eq!(replaced.count(), 1, "{changes:#?}");
}

fn is_whole(world: &World) -> bool {
    world.run_state().is_some_and(|it| it.participants().len() == it.spec().groups as usize)
}

/// At the quorum, the slow group and the unreachable one used to replace each other for ever.
#[test]
fn two_faulty_groups_do_not_take_turns_at_the_quorum() {
    for seed in 0..5 {
        let mut shape = sharded(4, 2, 170);
        (shape.spec.min_groups, shape.spares_per_domain) = (3, 0);
        let mut world = at_step(shape, seed, 2);
        world.inflict(Fault::Slow(holder(&world, "g1r1"), 17), FOR_GOOD);
        assert_comes(&mut world, |world| !is_whole(world));
        let [node, first, second] = ["g2r1", "g0r1", "g3r1"].map(|slot| holder(&world, slot));
        cut(&mut world, node, vec![first, second], true);
        assert_commits(&mut world, 2);
    }
}

/// The cut-off host receives the sum and votes, so only its healthy peer used to complain.
#[test]
fn of_the_last_two_groups_the_one_that_cannot_send_is_evicted() {
    for delay_ms in (0..400).step_by(10) {
        let mut shape = sharded(3, 2, 270);
        (shape.spares_per_domain, shape.floats) = (0, 540);
        let mut world = at_step(shape, 0, 2);
        world.inflict(Fault::Pause(holder(&world, "g0r0")), FOR_GOOD);
        assert_eq!(world.run_for(Duration::from_millis(delay_ms)), Ok(()));
        let node = holder(&world, "g2r0");
        cut_from_all_hosts(&mut world, node, true);
        assert_commits(&mut world, 5);
    }
}

#[test]
fn the_rank_that_hangs_in_compute_is_the_first_to_be_replaced() {
    for (slot, is_deaf) in
        ["g1r0", "g1r1", "g1r2", "g1r3"].into_iter().zip([false, true, false, false])
    {
        let mut world = at_step(sharded(5, 4, 200), 0, 8);
        let node = holder(&world, slot);
        world.inflict(Fault::Hang { node, is_deaf }, FOR_GOOD);
        assert_only_replaced(&mut world, slot, node);
    }
}

#[test]
fn the_rank_that_cannot_reach_its_group_is_the_first_to_be_replaced() {
    for slot in ["g1r0", "g1r1", "g1r2"] {
        let mut shape = sharded(4, 3, 100);
        shape.meeting_time = Duration::from_secs(2);
        let mut world = at_step(shape, 0, 8);
        let node = holder(&world, slot);
        cut_from_all_hosts(&mut world, node, false);
        assert_only_replaced(&mut world, slot, node);
    }
}

/// All ranks look alike in the pass, so the leader's first guess must cost no slot.
#[test]
fn a_device_that_is_cut_off_or_hangs_in_a_collective_is_the_first_to_be_replaced() {
    for slot in ["g1r0", "g1r1", "g1r2"] {
        for hangs in [false, true] {
            let mut world = at_step(sharded(4, 3, 100), 0, 8);
            let node = holder(&world, slot);
            let to = world.host_nodes().filter(|&other| other != node).collect();
            let dead_path = Fault::DeadPath { node, to };
            world.inflict(if hangs { Fault::HangInCollective(node) } else { dead_path }, FOR_GOOD);
            assert_only_replaced(&mut world, slot, node);
        }
    }
}

fn on_gpus(groups: u32, ranks: u32) -> Shape {
    let mut shape = Shape { own_exchange: true, ..sharded(groups, ranks, 100) };
    shape.spec.min_groups = 1;
    shape
}

/// A lane or a group of two has one path, whose ends only a third host can tell apart.
#[test]
fn a_dead_nic_at_either_end_of_the_only_path_is_the_first_to_be_replaced() {
    let cases = [(2, 1, "g0r0"), (2, 1, "g1r0"), (4, 2, "g1r0"), (4, 2, "g1r1"), (48, 1, "g20r0")];
    for (groups, ranks, slot) in cases {
        let mut world = at_step(on_gpus(groups, ranks), 0, 8);
        let node = holder(&world, slot);
        let to = world.host_nodes().filter(|&other| other != node).collect();
        world.inflict(Fault::DeadPath { node, to }, FOR_GOOD);
        assert_only_replaced(&mut world, slot, node);
    }
}

/// Both ends reach everybody else, so either may go. Without a spare they take turns.
#[test]
fn a_dead_path_between_two_groups_never_keeps_both_out() {
    for (groups, spares_per_domain) in [(2, 0), (2, 1), (3, 0), (3, 1)] {
        let mut world = at_step(Shape { spares_per_domain, ..on_gpus(groups, 2) }, 0, 8);
        let [node, other] = ["g0r1", "g1r1"].map(|slot| holder(&world, slot));
        world.inflict(Fault::DeadPath { node, to: vec![other] }, FOR_GOOD);
        let two_are_out = |it: &World| {
            it.run_state().is_some_and(|it| it.participants().len() + 1 < groups as usize)
        };
        for _ in 0..5 {
            let before = world.committed();
            assert_eq!(world.run_until(LIMIT, two_are_out), Ok(false));
            assert!(world.committed() > before);
        }
    }
}

/// The other ranks' collectives fail before the leader has missed a heartbeat.
#[test]
fn no_other_rank_is_blamed_when_a_machine_loses_power() {
    for seed in 0..20 {
        let mut world = at_step(sharded(4, 3, 100 + 100 * (seed % 4)), seed, 3);
        assert_eq!(world.run_for(Duration::from_millis(13 * seed)), Ok(()));
        let node = holder(&world, "g1r1");
        world.take_changes();
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, FOR_GOOD);
        assert_comes(&mut world, |world| holder(world, "g1r1") != node && is_whole(world));
        for change in world.take_changes() {
            if let Change::Fault { slot, .. } = change {
                assert_eq!(slot.unwrap().to_string(), "g1r1", "seed {seed}");
            }
        }
    }
}

#[test]
fn a_group_without_a_spare_returns_when_its_dead_path_works_again() {
    let mut world = at_step(Shape { spares_per_domain: 0, ..sharded(4, 3, 100) }, 0, 8);
    let [node, other] = ["g1r0", "g1r2"].map(|slot| holder(&world, slot));
    world.inflict(Fault::DeadPath { node, to: vec![other] }, FOR_GOOD);
    assert_eq!(world.run_for(Duration::from_secs(60)), Ok(()));
    assert!(!is_whole(&world));
    world.heal();
    assert_comes(&mut world, is_whole);
}

#[test]
fn a_spare_that_still_hangs_is_not_given_another_slot() {
    let mut world = at_step(sharded(4, 2, 100), 0, 2);
    let [dead, cut_off] = ["g1r0", "g0r1"].map(|slot| holder(&world, slot));
    world.inflict(Fault::Crash { node: dead, disk: Disk::Kept, loses_power: false }, FOR_GOOD);
    assert_comes(&mut world, |world| holder(world, "g1r0") != dead);
    assert_eq!(world.run_for(Duration::from_millis(3)), Ok(()));
    world.inflict(Fault::Hang { node: holder(&world, "g1r0"), is_deaf: true }, FOR_GOOD);
    cut_from_all_hosts(&mut world, cut_off, false);
    let other = holder(&world, "g1r1");
    world.inflict(Fault::Crash { node: other, disk: Disk::Kept, loses_power: true }, FOR_GOOD);
    assert_commits(&mut world, 2);
    assert_comes(&mut world, is_whole);
}

/// The second host's report arrives when the first has paused the run, and used to be acted on only
/// after the pause, however long that was.
#[test]
fn a_non_finite_gradient_does_not_outlast_a_pause() {
    let mut shape = sharded(3, 2, 500);
    (shape.spec.min_groups, shape.spares_per_domain) = (3, 0);
    let mut world = at_step(shape, 0, 2);
    let [first, second, absent] = ["g0r0", "g1r0", "g0r1"].map(|slot| holder(&world, slot));
    world.inflict(Fault::Nan(first), Duration::from_secs(2));
    world.inflict(Fault::Nan(second), Duration::from_secs(2));
    world.inflict(Fault::Slow(second, 2), Duration::from_secs(2));
    assert_comes(&mut world, |world| !is_whole(world));
    world.inflict(Fault::Pause(absent), Duration::from_secs(10));
    assert_eq!(world.run_for(Duration::from_secs(5)), Ok(()));
    world.take_changes();
    assert_commits(&mut world, 2);
    let changes = world.take_changes();
    assert!(!changes.iter().any(|it| matches!(it, Change::Fault { .. })), "{changes:#?}");
}

#[test]
fn the_rank_that_is_slow_in_every_step_is_the_first_to_be_replaced() {
    for slot in ["g2r0", "g2r1", "g2r2", "g2r3"] {
        let mut world = at_step(sharded(4, 4, 200), 0, 2);
        let node = holder(&world, slot);
        world.inflict(Fault::Slow(node, 2), FOR_GOOD);
        assert_only_replaced(&mut world, slot, node);
    }
}

/// Each of its updates ends in time, but takes longer than a step of the run.
#[test]
fn a_standby_that_is_too_slow_to_catch_up_is_replaced() {
    let mut world = at_step(sharded(4, 2, 100), 0, 8);
    let node = holder(&world, "g1r1");
    world.inflict(Fault::Slow(node, 100), FOR_GOOD);
    assert_only_replaced(&mut world, "g1r1", node);
}

/// Their complaints make each leader hand over, and one must last long enough to replace them.
#[test]
fn hosts_that_hear_no_leader_at_all_are_replaced() {
    for seed in 0..5 {
        let mut shape = Shape { coordinators: 5, ..sharded(3, 1, 400) };
        shape.spec.relays = Some(true);
        let mut world = at_step(shape, seed, 3);
        let deaf = ["g0r0", "g2r0"].map(|slot| holder(&world, slot));
        let nodes = world.host_nodes().chain(world.coordinator_nodes());
        let from = nodes.filter(|node| !deaf.contains(node)).collect();
        let cut = Fault::Cut { from, to: deaf.into(), is_one_way: true, severs: false };
        world.inflict(cut, FOR_GOOD);
        assert_comes(&mut world, |world| !is_whole(world));
        assert_comes(&mut world, is_whole);
    }
}

/// A rank that has resynced alone cannot apply the next step, and starts again. Two ranks that do
/// so in turn would never hold the same step.
#[test]
fn ranks_whose_update_needs_each_other_resync_together() {
    for seed in 0..10 {
        let mut shape = Shape { needs_group: Some(NeedsGroup::ToUpdate), ..sharded(3, 2, 580) };
        (shape.chunks_max, shape.spec.resync_mbit) = (5, 100);
        shape.latency = Duration::from_millis(40);
        let mut world = at_step(shape, seed, 3);
        let node = holder(&world, "g1r0");
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, FOR_GOOD);
        assert_comes(&mut world, |world| holder(world, "g1r0") != node);
        let paused = Duration::from_millis(600 + 100 * seed);
        assert_eq!(world.run_for(Duration::from_millis(200)), Ok(()));
        world.inflict(Fault::Pause(holder(&world, "g1r0")), paused);
        assert_comes(&mut world, is_whole);
    }
}

/// The host that is cut off may finish its pass just before the other end complains, and has then
/// had no time to find that its other links are broken too.
#[test]
fn a_broken_link_is_judged_only_once_both_ends_have_tried_their_other_links() {
    for seed in 0..60 {
        let mut shape = Shape { compute_time: Duration::from_secs(16), ..Shape::plain(3, 2) };
        (shape.jitter, shape.spec.min_groups) = (0.05, 1);
        let mut world = at_step(shape, seed, 2);
        let culprit = holder(&world, "g1r1");
        cut_from_all_hosts(&mut world, culprit, false);
        assert_commits(&mut world, 1);
        for change in world.take_changes() {
            if let Change::Fault { slot, .. } = change {
                assert_eq!(slot.unwrap().to_string(), "g1r1", "seed {seed}");
            }
        }
    }
}

/// Every update of one host goes wrong, and no spare can replace it.
#[test]
fn a_host_whose_updates_differ_is_named_and_seldom_resyncs() {
    for own_exchange in [false, true] {
        let shape = Shape { spares_per_domain: 0, own_exchange, ..Shape::plain(4, 1) };
        let mut world = at_step(shape, 0, 3);
        let node = holder(&world, "g1r0");
        for step in 4..300 {
            world.inflict(Fault::BadUpdate(node, Step(step)), Duration::ZERO);
        }
        let limit = Duration::from_secs(400);
        assert_eq!(world.run_until(limit, |it| it.committed() >= Step(300)), Ok(true));
        let causes =
            Vec::from_iter(world.run_state().unwrap().faults().iter().map(|it| it.fault.cause));
        assert!((3..12).contains(&causes.len()), "{causes:?}");
        assert!(causes[1..].iter().all(|&it| it == Cause::UpdateDiffers), "{causes:?}");
        assert!(world.counts().resyncs < 12, "{}", world.counts().resyncs);
        let is_whole = |it: &World| it.run_state().unwrap().contributors().len() == 4;
        assert_eq!(world.run_until(limit * 2, is_whole), Ok(true));
    }
}

/// The checker cannot load the batch, which is no second failure of its gradient.
#[test]
fn an_outage_of_the_data_does_not_confirm_a_machines_nan() {
    for outage_ms in [1500, 5000, 20_000] {
        let mut world = crate::staging::at_step(Shape::plain(2, 1), 0, 5);
        world.inflict(Fault::Nan(holder(&world, "g1r0")), FOR_GOOD);
        let is_checked = |it: &World| !it.run_state().unwrap().reviews().checks.is_empty();
        assert_eq!(world.run_until(FOR_GOOD, is_checked), Ok(true));
        let outage = Duration::from_millis(outage_ms);
        world.inflict(Fault::DataOutage, outage);
        let limit = outage + Duration::from_secs(30);
        assert_eq!(world.run_until(limit, |it| it.committed().0 == 10), Ok(true));
        assert!(world.run_state().unwrap().steps().skipped().is_empty(), "{outage_ms}");
    }
}
