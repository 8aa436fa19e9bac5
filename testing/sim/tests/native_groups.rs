//! With PyTorch's own process groups, all processes of a broken group start again.

use std::time::Duration;

use crate::staging::{FOR_GOOD, at_step, holder};
use spareline_coordinator_core::run_state::{Cause, Change};
use spareline_protocol::{Command, NeedsGroup, Step};
use spareline_sim::{Disk, Fault, Node, Shape, World};

const LIMIT: Duration = Duration::from_secs(90);

fn native(groups: u32, ranks: u32) -> Shape {
    let mut shape = Shape::plain(groups, ranks);
    (shape.has_collectives, shape.has_native_groups, shape.own_exchange) = (true, true, true);
    (shape.needs_group, shape.spec.min_groups) = (Some(NeedsGroup::ToBuild), 1);
    shape
}

/// A run that is in the middle of a pass.
fn training(shape: Shape, seed: u64) -> World {
    let mut world = at_step(shape, seed, 8);
    assert_eq!(world.run_for(Duration::from_millis(300)), Ok(()));
    world
}

fn kill(world: &mut World, slot: &str, loses_power: bool, lasting: Duration) -> Node {
    let node = holder(world, slot);
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power }, lasting);
    node
}

fn participants(world: &World) -> usize {
    world.run_state().map_or(0, |it| it.participants().len())
}

/// What has happened since the run was staged.
#[derive(Debug, Default, PartialEq)]
struct Costs {
    strikes: Vec<(String, Cause)>,
    lost_slots: usize,
    restarts: usize,
    restores: usize,
}

/// Waits until a group has been out, and all groups have trained again.
#[track_caller]
fn recover(world: &mut World) -> Costs {
    let groups = world.run_state().unwrap().spec().groups as usize;
    let mut verdicts = vec![world.run_until(LIMIT, |it| (0..groups).contains(&participants(it)))];
    verdicts.push(world.run_until(LIMIT, |it| participants(it) == groups));
    let goal = Step(world.committed().0 + 3);
    verdicts.push(world.run_until(LIMIT, |it| it.committed() >= goal));
    let trace = Vec::from_iter(world.take_trace().iter().map(ToString::to_string));
    assert!(verdicts.iter().all(|it| *it == Ok(true)), "{verdicts:?} {trace:#?}");
    let restarts = trace.iter().filter(|it| it.contains("starts over")).count();
    let mut costs = Costs { restarts, ..Costs::default() };
    for change in world.take_changes() {
        match change {
            Change::Fault { fault, slot, .. } => {
                costs.strikes.push((slot.map(|it| it.to_string()).unwrap_or_default(), fault.cause))
            }
            Change::Assigned { slot: None, .. } => costs.lost_slots += 1,
            Change::Restore { .. } => costs.restores += 1,
            _ => {}
        }
    }
    costs
}

fn strikes(slot: &str, causes: &[Cause]) -> Vec<(String, Cause)> {
    causes.iter().map(|&it| (slot.into(), it)).collect()
}

#[test]
fn the_mates_of_a_dead_rank_start_again_in_their_slots() {
    for (seed, (slot, cause)) in (0..).zip([("g1r0", Cause::Closed), ("g2r3", Cause::Silent)]) {
        let mut world = training(Shape { spares_per_domain: 3, ..native(3, 4) }, seed);
        let before = world.committed();
        kill(&mut world, slot, cause == Cause::Silent, FOR_GOOD);
        let strikes = strikes(slot, &[cause]);
        assert_eq!(recover(&mut world), Costs { strikes, lost_slots: 1, restarts: 3, restores: 0 });
        assert!(world.committed().0 >= before.0 + 8, "the other groups have gone on");
    }
}

#[test]
fn without_a_spare_the_mates_start_again_while_the_dead_rank_does() {
    let mut world = training(Shape { spares_per_domain: 0, ..native(2, 3) }, 0);
    kill(&mut world, "g1r1", false, Duration::from_secs(30));
    assert_eq!(world.run_for(Duration::from_secs(4)), Ok(()));
    let trace = world.take_trace();
    assert_eq!(trace.iter().filter(|it| it.to_string().contains("starts over")).count(), 2);
    let strikes = strikes("g1r1", &[Cause::Closed]);
    assert_eq!(recover(&mut world), Costs { strikes, ..Costs::default() });
}

/// Its mates wait for it in their pass, which they have long been told to give up.
#[test]
fn a_frozen_rank_that_no_spare_can_replace_costs_no_process() {
    for groups in [1, 2] {
        let mut world = training(Shape { spares_per_domain: 0, ..native(groups, 3) }, 0);
        let frozen_for = Duration::from_secs(if groups == 1 { 10 } else { 400 });
        world.inflict(Fault::Pause(holder(&world, "g0r1")), frozen_for);
        assert_eq!(world.run_for(frozen_for), Ok(()));
        let costs = recover(&mut world);
        assert!(costs.strikes.iter().all(|it| it.0 == "g0r1"), "{costs:?}");
        assert_eq!(Costs { strikes: Vec::new(), ..costs }, Costs::default());
    }
}

#[test]
fn the_rank_that_hangs_is_replaced_and_becomes_a_spare_with_a_new_process() {
    for slot in ["g1r0", "g1r2"] {
        let mut world = training(native(3, 3), 0);
        world.inflict(Fault::Hang { node: holder(&world, slot), is_deaf: true }, FOR_GOOD);
        let strikes = strikes(slot, &[Cause::Late]);
        assert_eq!(recover(&mut world), Costs { strikes, lost_slots: 1, restarts: 3, restores: 0 });
    }
}

#[test]
fn a_slow_rank_makes_way_for_a_spare_even_if_only_one_group_is_left_meanwhile() {
    let mut shape = native(2, 2);
    shape.spec.timeouts.late_min = Duration::from_secs(10);
    let mut world = training(shape, 0);
    world.inflict(Fault::Slow(holder(&world, "g1r1"), 3), FOR_GOOD);
    let strikes = strikes("g1r1", &[Cause::Slow]);
    assert_eq!(recover(&mut world), Costs { strikes, lost_slots: 1, restarts: 2, restores: 0 });
}

/// A save would be asked for at once if the sums on the mates' disks counted as lost.
#[test]
fn the_disks_of_hosts_that_start_over_count_as_absent() {
    let mut shape = native(3, 3);
    shape.spec.checkpoint_every_steps = 1000;
    let mut world = training(shape, 0);
    let [node, other] = ["g0r0", "g0r2"].map(|it| holder(&world, it));
    world.inflict(Fault::DeadPath { node, to: vec![other] }, Duration::from_secs(22));
    let has_saved = |it: &World| it.run_state().unwrap().replay_start() > Step(8);
    assert_eq!(recover(&mut world).restarts, 3);
    assert!(!has_saved(&world));
    // A machine that is lost gets no such time.
    kill(&mut world, "g0r1", true, FOR_GOOD);
    assert_eq!(world.run_until(Duration::from_secs(5), has_saved), Ok(true));
}

#[test]
fn a_group_whose_ranks_all_wait_starts_again_and_nobody_loses_a_slot() {
    let mut world = training(native(3, 3), 0);
    let [node, other] = ["g1r0", "g1r2"].map(|it| holder(&world, it));
    world.inflict(Fault::DeadPath { node, to: vec![other] }, Duration::from_secs(22));
    let costs = recover(&mut world);
    assert!(matches!(costs.strikes[..], [(_, Cause::Stuck)]), "{costs:?}");
    assert_eq!(Costs { strikes: Vec::new(), ..costs }, Costs { restarts: 3, ..Costs::default() });
}

/// The third group is starting over when the other two lose different ranks.
#[test]
fn the_holders_of_the_last_copies_stay_until_they_have_handed_them_on() {
    let mut world = training(Shape { spares_per_domain: 2, ..native(3, 2) }, 0);
    kill(&mut world, "g2r0", false, FOR_GOOD);
    assert_eq!(world.run_for(Duration::from_secs(2)), Ok(()));
    kill(&mut world, "g0r0", false, FOR_GOOD);
    kill(&mut world, "g1r1", false, FOR_GOOD);
    let costs = recover(&mut world);
    assert_eq!((costs.strikes.len(), costs.restarts, costs.restores), (3, 3, 0), "{costs:?}");
}

#[test]
fn with_no_group_to_hand_the_state_to_the_run_restores_and_replays() {
    for (groups, slots) in [(1, &["g0r1"][..]), (2, &["g0r0", "g1r1"]), (2, &["g0r1", "g1r1"])] {
        let mut world = training(native(groups, 2), 0);
        for slot in slots {
            kill(&mut world, slot, false, Duration::from_secs(3));
        }
        let costs = recover(&mut world);
        assert_eq!((costs.restarts, costs.restores), (slots.len(), 1), "{costs:?}");
        assert!(costs.strikes.iter().all(|it| slots.contains(&it.0.as_str())), "{costs:?}");
    }
}

#[test]
fn a_drain_restarts_the_mates_and_strikes_nobody() {
    let mut world = training(native(3, 3), 0);
    let host = world.name(holder(&world, "g1r1")).into();
    world.command(Command::Drain { host });
    let costs = recover(&mut world);
    assert_eq!(Costs { lost_slots: 0, ..costs }, Costs { restarts: 2, ..Costs::default() });
}

/// A run whose second group has lost a rank, and whose other ranks have just ended.
fn restarting(seed: u64) -> World {
    let shape =
        Shape { restart_time: Duration::from_secs(6), spares_per_domain: 3, ..native(3, 3) };
    let mut world = training(shape, seed);
    kill(&mut world, "g1r0", false, FOR_GOOD);
    assert_eq!(world.run_for(Duration::from_secs(2)), Ok(()));
    world
}

#[test]
fn a_new_leader_keeps_the_slots_of_hosts_that_are_starting_over() {
    let mut world = restarting(0);
    let node = world.leader().unwrap();
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, FOR_GOOD);
    assert_eq!(recover(&mut world).lost_slots, 1);
}

#[test]
fn a_mate_that_dies_in_its_restart_keeps_its_slot_only_for_about_as_long_as_the_others_take() {
    let mut world = restarting(0);
    let node = kill(&mut world, "g1r1", true, FOR_GOOD);
    let is_replaced = |it: &World| participants(it) == 3 && holder(it, "g1r1") != node;
    assert_eq!(world.run_until(Duration::from_secs(35), is_replaced), Ok(true));
}

#[test]
fn a_gpu_that_stays_hung_through_the_restart_loses_its_slot_and_no_other_does() {
    for slot in ["g1r0", "g1r2"] {
        let mut world = training(native(3, 3), 0);
        let node = holder(&world, slot);
        world.inflict(Fault::HangInCollective(node), FOR_GOOD);
        assert_eq!(recover(&mut world).lost_slots, 1);
        assert_ne!(holder(&world, slot), node);
    }
}

/// No other process has started over, so only its own start shows how long that takes.
#[test]
fn the_only_mate_that_dies_in_its_restart_keeps_its_slot_for_a_few_times_its_last_start() {
    let shape =
        Shape { restart_time: Duration::from_secs(2), spares_per_domain: 3, ..native(3, 2) };
    let mut world = training(shape, 0);
    kill(&mut world, "g1r0", false, FOR_GOOD);
    assert_eq!(world.run_for(Duration::from_secs(2)), Ok(()));
    let node = kill(&mut world, "g1r1", true, FOR_GOOD);
    let is_replaced = |it: &World| participants(it) == 3 && holder(it, "g1r1") != node;
    assert_eq!(world.run_until(Duration::from_secs(25), is_replaced), Ok(true));
}

#[test]
fn a_start_that_takes_over_a_minute_costs_no_mate_its_slot() {
    let shape =
        Shape { restart_time: Duration::from_secs(70), spares_per_domain: 3, ..native(3, 3) };
    let mut world = training(shape, 0);
    kill(&mut world, "g1r0", false, FOR_GOOD);
    assert_eq!(recover(&mut world).lost_slots, 1);
}

#[test]
fn a_gpu_that_hangs_in_a_new_process_s_set_up_loses_its_slot_and_no_other_does() {
    for slot in ["g1r0", "g1r2"] {
        let mut world = restarting(0);
        let node = holder(&world, slot);
        let process = |it: &World| {
            let assignments = it.run_state().unwrap().assignments();
            let mate = it.name(holder(it, "g1r2"));
            assignments.hosts().find(|it| it.1.name == mate).unwrap().1.peer
        };
        let former = process(&world);
        assert_eq!(world.run_until(LIMIT, |it| process(it) != former), Ok(true));
        world.inflict(Fault::HangInCollective(node), FOR_GOOD);
        let costs = recover(&mut world);
        assert_eq!((costs.strikes.len(), costs.lost_slots), (1, 2), "{costs:?}");
        assert_ne!(holder(&world, slot), node);
    }
}

/// It is the only spare when the next rank fails, and its new process hangs before it has a model.
#[test]
fn a_host_that_brings_its_hang_back_loses_the_slot_again() {
    let shape = Shape { spares_per_domain: 1, warm_time: Duration::from_secs(3), ..native(2, 2) };
    let mut world = training(shape, 0);
    let node = holder(&world, "g1r0");
    world.inflict(Fault::Hang { node, is_deaf: true }, FOR_GOOD);
    recover(&mut world);
    kill(&mut world, "g1r0", false, Duration::from_secs(10));
    assert_eq!(world.run_for(Duration::from_secs(8)), Ok(()));
    assert_eq!(holder(&world, "g1r0"), node);
    let is_replaced = |it: &World| participants(it) == 2;
    assert_eq!(world.run_until(Duration::from_secs(60), is_replaced), Ok(true));
}
