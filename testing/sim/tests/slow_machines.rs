//! Machines of unequal speed, in simulated time.

use std::time::Duration;

use crate::staging::{FOR_GOOD, at_step, holder};
use spareline_coordinator_core::run_state::Change;
use spareline_protocol::StoredSumsMode;
use spareline_sim::{Disk, Fault, Node, Shape, World};

const MINUTE: Duration = Duration::from_secs(60);

/// Groups of one host with steps of 1 s, each with a spare. The hosts of the first `slow` groups
/// and all spares are three times as slow.
fn unequal(groups: u32, min_groups: u32, slow: u32) -> World {
    let mut shape = Shape::plain(groups, 1);
    shape.spec.min_groups = min_groups;
    slow_down(at_step(shape, 0, 12), groups, slow)
}

fn slow_down(mut world: World, groups: u32, slow: u32) -> World {
    let fast: Vec<_> = (slow..groups).map(|group| holder(&world, &format!("g{group}r0"))).collect();
    for node in world.host_nodes().filter(|node| !fast.contains(node)) {
        world.inflict(Fault::Slow(node, 3), FOR_GOOD);
    }
    world
}

#[derive(Debug, Default)]
struct Period {
    evictions: usize,
    batches: usize,
    /// The fewest groups in a step, or 0 if the run paused.
    fewest_groups: usize,
    /// The fewest participants. Those on trial count, since they take their batches if the quorum needs them.
    fewest_participants: usize,
}

fn watch(world: &mut World, time: Duration) -> Period {
    let fewest_participants = world.run_state().unwrap().participants().len();
    assert_eq!(world.run_for(time), Ok(()));
    let mut period = Period { fewest_groups: usize::MAX, fewest_participants, ..Period::default() };
    for change in world.take_changes() {
        match change {
            Change::Fault { .. } => period.evictions += 1,
            Change::Committed { groups, .. } => {
                period.batches += groups.len();
                period.fewest_groups = period.fewest_groups.min(groups.len());
            }
            Change::Participants { participants, .. } => {
                period.fewest_participants = period.fewest_participants.min(participants.len());
                period.fewest_groups = period.fewest_groups.min(participants.len());
            }
            _ => {}
        }
    }
    period
}

fn kill(world: &mut World, node: Node) {
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, FOR_GOOD);
}

#[test]
fn evictions_die_out_when_no_spare_is_faster() {
    let mut world = unequal(8, 4, 2);
    watch(&mut world, MINUTE * 5);
    watch(&mut world, MINUTE * 5);
    let late = watch(&mut world, MINUTE * 10);
    assert!(late.evictions <= 12, "{late:?}");
    // The six fast groups alone would commit 3,600 batches, and all eight together 1,600.
    assert!(late.batches > 3400, "{late:?}");
}

#[test]
fn slow_groups_do_not_use_up_the_slack_that_a_fault_needs() {
    let mut shape = Shape::plain(8, 1);
    (shape.spec.min_groups, shape.spec.stored_sums) = (6, StoredSumsMode::Trailing);
    let mut world = slow_down(at_step(shape, 0, 12), 8, 2);
    watch(&mut world, MINUTE * 5);
    assert!(watch(&mut world, MINUTE * 5).fewest_groups > 6);
    let node = holder(&world, "g7r0");
    kill(&mut world, node);
    assert!(watch(&mut world, MINUTE).fewest_groups >= 6);
}

#[test]
fn a_group_on_trial_is_slack_that_a_fault_can_use() {
    for delay_ms in [0, 500, 1500, 2500] {
        let mut shape = Shape { spares_per_domain: 0, ..Shape::plain(8, 1) };
        shape.spec.min_groups = 6;
        let mut world = at_step(shape, 0, 12);
        world.inflict(Fault::Pause(holder(&world, "g0r0")), FOR_GOOD);
        watch(&mut world, MINUTE / 4);
        // Its group is evicted for lateness, and comes back by a trial.
        world.inflict(Fault::Hang { node: holder(&world, "g1r0"), is_deaf: false }, MINUTE / 20);
        let has_bare_quorum = |it: &World| {
            let run_state = it.run_state().unwrap();
            (run_state.participants().len(), run_state.contributors().len()) == (7, 6)
        };
        assert_eq!(world.run_until(MINUTE, has_bare_quorum), Ok(true));
        world.take_changes();
        watch(&mut world, Duration::from_millis(delay_ms));
        let node = holder(&world, "g7r0");
        kill(&mut world, node);
        let after = watch(&mut world, MINUTE);
        assert!(after.fewest_groups >= 6 && after.batches >= 6 * 15, "{after:?}");
    }
}

#[test]
fn evictions_of_slow_groups_leave_more_participants_than_the_quorum() {
    let mut world = unequal(8, 6, 2);
    watch(&mut world, MINUTE * 5);
    let calm = watch(&mut world, MINUTE * 5);
    assert!(calm.fewest_participants > 6 && calm.fewest_groups >= 6, "{calm:?}");
    let node = holder(&world, "g7r0");
    kill(&mut world, node);
    assert!(watch(&mut world, MINUTE).fewest_groups >= 6);
}

#[test]
fn a_slow_host_is_swapped_for_the_one_spare_that_is_faster() {
    let mut shape = Shape::plain(4, 1);
    shape.spec.min_groups = 3;
    let mut world = at_step(shape, 0, 12);
    let nodes: Vec<_> = world.host_nodes().collect();
    // The first group's host, and the spares of all domains but the last.
    [0, 1, 3, 5].into_iter().for_each(|nth| world.inflict(Fault::Slow(nodes[nth], 3), FOR_GOOD));
    watch(&mut world, MINUTE * 2);
    assert_eq!(holder(&world, "g0r0"), nodes[7]);
    let late = watch(&mut world, MINUTE);
    assert_eq!((late.evictions, late.fewest_groups), (0, 4));
}

#[test]
fn a_slowdown_that_all_share_evicts_nobody() {
    let mut shape = Shape::plain(8, 1);
    shape.spec.min_groups = 4;
    let mut world = at_step(shape, 0, 12);
    // It begins, and ends, a step later on one half of the machines than on the other.
    for half in [0..4, 4..8] {
        for group in half {
            let node = holder(&world, &format!("g{group}r0"));
            world.inflict(Fault::Slow(node, 3), MINUTE / 2);
        }
        assert_eq!(world.run_for(Duration::from_millis(1500)), Ok(()));
    }
    assert_eq!(watch(&mut world, MINUTE).evictions, 0);
}

#[test]
fn a_hang_beside_a_very_slow_group_stalls_no_step_for_long() {
    let mut shape = Shape::plain(3, 1);
    shape.spares_per_domain = 0;
    let mut world = at_step(shape, 0, 3);
    world.inflict(Fault::Slow(holder(&world, "g2r0"), 15), FOR_GOOD);
    world.inflict(Fault::Hang { node: holder(&world, "g1r0"), is_deaf: false }, FOR_GOOD);
    for _ in 0..30 {
        let step = world.committed();
        assert_eq!(world.run_until(MINUTE / 2, |it| it.committed() > step), Ok(true));
    }
}

#[test]
fn a_machine_that_has_recovered_gets_back_to_work() {
    let mut world = unequal(8, 4, 1);
    watch(&mut world, MINUTE);
    world.heal();
    watch(&mut world, MINUTE * 2);
    assert_eq!(watch(&mut world, MINUTE).fewest_groups, 8);
}

/// One commit then evicts the slow group and removes it.
#[test]
fn a_resize_may_remove_a_group_just_as_it_is_evicted_for_slowness() {
    use spareline_protocol::{Command, PlanChange, Step};
    for step in 13..22 {
        let mut shape = Shape { compute_time: Duration::from_millis(100), ..Shape::plain(4, 1) };
        shape.spec.min_groups = 1;
        let mut world = at_step(shape, 0, 12);
        world.inflict(Fault::Slow(holder(&world, "g3r0"), 2), FOR_GOOD);
        assert_eq!(world.run_until(FOR_GOOD, |it| it.committed() >= Step(step)), Ok(true));
        world.command(Command::Plan(PlanChange::Resize(2)));
        assert_eq!(world.run_until(FOR_GOOD, |it| it.committed() >= Step(step + 3)), Ok(true));
    }
}

#[test]
fn groups_without_a_batch_make_no_other_look_slow() {
    use spareline_protocol::{Command, PlanChange, Step};
    for (first, groups) in [(1, 3), (2, 4), (2, 5)] {
        let mut shape = Shape::plain(first, 1);
        (shape.counts_epochs, shape.last_step) = (true, Some(Step(1000)));
        (shape.spec.min_groups, shape.spares_per_domain) = (1, 3);
        let mut world = at_step(shape, 0, 12);
        world.command(Command::Plan(PlanChange::Resize(groups)));
        assert_eq!(watch(&mut world, MINUTE).evictions, 0, "{first} to {groups}");
        assert_eq!(world.run_state().unwrap().participants().len(), groups as usize);
        if first > 1 {
            world.inflict(Fault::Slow(holder(&world, "g1r0"), 5), FOR_GOOD);
            assert!(watch(&mut world, MINUTE).evictions > 0, "{first} to {groups}");
        }
    }
}

#[test]
fn a_group_without_a_batch_keeps_no_later_one_on_trial() {
    use spareline_protocol::{Command, PlanChange, Step};
    let mut shape = Shape::plain(1, 1);
    (shape.counts_epochs, shape.last_step) = (true, Some(Step(1000)));
    (shape.spec.min_groups, shape.spares_per_domain) = (1, 3);
    let mut world = at_step(shape, 0, 12);
    for groups in [2, 3] {
        world.command(Command::Plan(PlanChange::Resize(groups)));
        watch(&mut world, MINUTE / 2);
        assert_eq!(world.run_state().unwrap().contributors().len(), groups as usize);
    }
}

#[test]
fn a_slow_host_that_also_delays_the_rest_of_the_step_does_not_raise_its_own_limit() {
    let [compute_time, sum_sync_time] = [200, 100].map(Duration::from_millis);
    let mut shape = Shape { compute_time, sum_sync_time, ..Shape::plain(2, 1) };
    (shape.spec.min_groups, shape.spec.stored_sums) = (1, StoredSumsMode::Sync);
    let mut world = at_step(shape, 0, 12);
    let node = holder(&world, "g1r0");
    world.inflict(Fault::Slow(node, 3), FOR_GOOD);
    assert_eq!(world.run_until(MINUTE / 4, |it| holder(it, "g1r0") != node), Ok(true));
}

#[test]
fn a_leader_with_a_slow_disk_makes_way_unless_it_is_needed_for_the_majority() {
    for slow_followers in [0, 1, 2] {
        let ms = Duration::from_millis;
        let shape = Shape { compute_time: ms(200), sync_time: ms(2), ..Shape::plain(4, 1) };
        let mut world = at_step(shape, 0, 12);
        let leader = world.leader().unwrap();
        let followers = world.coordinator_nodes().filter(|&it| it != leader);
        for node in followers.take(slow_followers).chain([leader]) {
            world.inflict(Fault::Slow(node, 60), FOR_GOOD);
        }
        let elections = world.counts().elections;
        assert_eq!(watch(&mut world, MINUTE).evictions, 0);
        let has_moved = slow_followers == 0;
        assert_eq!(world.leader() != Some(leader), has_moved, "{slow_followers}");
        assert_eq!(world.counts().elections, elections + u64::from(has_moved));
    }
}
