//! Who gets the slots when some hosts and machines keep failing.

use std::time::Duration;

use crate::staging::{FOR_GOOD, at_step, holder};
use spareline_coordinator_core::run_state::Change;
use spareline_protocol::NeedsGroup;
use spareline_sim::{Disk, Fault, Node, Shape, World};

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn crash(node: Node) -> Fault {
    Fault::Crash { node, disk: Disk::Kept, loses_power: false }
}

/// Four groups with steps of 0.4 s, and a spare in the domain of each. Several ranks shard the model.
fn shape(ranks: u32) -> Shape {
    let mut shape = Shape { compute_time: ms(400), ..Shape::plain(4, ranks) };
    (shape.spec.min_groups, shape.needs_group) = (2, (ranks > 1).then_some(NeedsGroup::ToCompute));
    shape
}

/// Returns once the run has long recovered.
fn strike(world: &mut World, fault: Fault, lasting: Duration) {
    world.inflict(fault, lasting);
    assert_eq!(world.run_for(ms(20_000)), Ok(()));
    assert_eq!(world.run_state().unwrap().participants().len(), 4);
}

fn batches_left_out(world: &mut World) -> usize {
    let left_out = |change| match change {
        Change::Committed { groups, .. } => 4 - groups.len(),
        _ => 0,
    };
    world.take_changes().into_iter().map(left_out).sum()
}

#[test]
fn a_pause_of_an_unsharded_host_costs_at_most_one_batch_more_than_a_kill() {
    let cost = |fault: fn(Node) -> Fault| {
        let mut world = at_step(shape(1), 0, 12);
        assert_eq!(world.run_for(ms(150)), Ok(()));
        let fault = fault(holder(&world, "g1r0"));
        strike(&mut world, fault, ms(3000));
        batches_left_out(&mut world)
    };
    let (pause, kill) = (cost(Fault::Pause), cost(crash));
    assert!(pause <= kill + 1, "{pause} and {kill}");
}

/// No one of these pauses is long enough to cost a rank its slot.
#[test]
fn a_rank_that_keeps_freezing_makes_way_for_a_spare() {
    let mut world = at_step(shape(2), 0, 12);
    let bad = holder(&world, "g1r1");
    let keeps_slot = [(); 3].map(|()| {
        strike(&mut world, Fault::Pause(bad), ms(1000));
        holder(&world, "g1r1") == bad
    });
    assert_eq!(keeps_slot, [true, true, false]);
}

#[test]
fn a_spare_that_keeps_failing_has_a_slot_only_while_no_better_one_is_idle() {
    for are_others_away in [false, true] {
        let mut world = at_step(shape(1), 0, 12);
        let spares = Vec::from_iter(world.host_nodes().skip(1).step_by(2));
        let (bad, first) = (spares[0], holder(&world, "g0r0"));
        for fault in [crash(bad), Fault::Pause(bad), crash(bad)] {
            strike(&mut world, fault, ms(3000));
        }
        for &spare in spares[1..].iter().filter(|_| are_others_away) {
            world.inflict(crash(spare), ms(30_000));
        }
        strike(&mut world, crash(first), FOR_GOOD);
        assert_eq!(holder(&world, "g0r0") == bad, are_others_away);
        world.take_changes();
        assert_eq!(world.run_for(ms(30_000)), Ok(()));
        assert_ne!(holder(&world, "g0r0"), bad);
        assert!(batches_left_out(&mut world) <= 1, "only a trial may cost a batch");
    }
}

#[test]
fn a_host_keeps_its_slot_if_every_spare_has_failed_nearly_as_often() {
    let mut world = at_step(shape(2), 0, 12);
    let bad = holder(&world, "g1r1");
    for spare in world.host_nodes().skip(2).step_by(3) {
        (0..2).for_each(|_| strike(&mut world, crash(spare), ms(3000)));
    }
    (0..3).for_each(|_| strike(&mut world, Fault::Pause(bad), ms(1000)));
    assert_eq!(holder(&world, "g1r1"), bad);
}

/// Each of its hosts fails only once, as when a pod that restarts gets a new name.
#[test]
fn a_machine_on_which_one_host_after_another_fails_gets_no_further_slot() {
    let mut world = at_step(Shape { spares_per_domain: 3, machine_size: 4, ..shape(1) }, 0, 12);
    let machine = Vec::from_iter(world.host_nodes().take(4));
    let stays_there = [(); 3].map(|()| {
        let fault = crash(holder(&world, "g0r0"));
        strike(&mut world, fault, FOR_GOOD);
        machine.contains(&holder(&world, "g0r0"))
    });
    assert_eq!(stays_there, [true, true, false]);
}
