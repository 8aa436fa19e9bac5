//! Ranks that must share a machine, in simulated time.

use std::time::Duration;

use crate::staging::{FOR_GOOD, at_step, holder};
use spareline_coordinator_core::run_state::Change;
use spareline_sim::{Disk, Fault, Node, Shape, World};

/// Groups of four. Each is a domain, with two machines of two hosts and a spare machine.
fn paired(groups: u32, min_groups: u32, seed: u64) -> World {
    let mut shape = Shape::plain(groups, 4);
    (shape.spec.min_groups, shape.machine_size, shape.spares_per_domain) = (min_groups, 2, 2);
    at_step(shape, seed, 12)
}

#[derive(Debug, Default, PartialEq)]
struct Cost {
    /// How often the step in flight was redone without some group.
    evictions: usize,
    moves: usize,
    restores: usize,
}

/// Runs for a minute, after which every group must be at work.
fn watch(world: &mut World, groups: usize) -> Cost {
    assert_eq!(world.run_for(Duration::from_secs(60)), Ok(()));
    let (mut cost, mut at_work) = (Cost::default(), 0);
    for change in world.take_changes() {
        match change {
            Change::Participants { left, .. } => cost.evictions += usize::from(!left.is_empty()),
            Change::Assigned { slot: Some(_), .. } => cost.moves += 1,
            Change::Restore { .. } => cost.restores += 1,
            Change::Committed { groups, .. } => at_work = groups.len(),
            _ => {}
        }
    }
    assert_eq!(at_work, groups);
    cost
}

fn kill(world: &mut World, nodes: impl IntoIterator<Item = Node>, loses_power: bool) {
    for node in nodes {
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power }, FOR_GOOD);
    }
}

#[test]
fn the_death_of_a_host_a_machine_or_a_domain_is_one_eviction() {
    for (seed, (hosts, moves)) in (0..).zip([(1, 2), (2, 2), (6, 4)].repeat(4)) {
        let mut world = paired(4, 2, seed);
        assert_eq!(world.run_for(Duration::from_millis(seed * 83)), Ok(()));
        let victims: Vec<_> = world.host_nodes().take(hosts).collect();
        kill(&mut world, victims, seed >= 3);
        assert_eq!(watch(&mut world, 4), Cost { evictions: 1, moves, restores: 0 }, "{seed}");
    }
}

#[test]
fn a_domain_that_has_lent_a_machine_still_dies_in_one_eviction() {
    for seed in 0..20 {
        let mut world = paired(4, 2, seed);
        let nodes: Vec<_> = world.host_nodes().collect();
        kill(&mut world, [nodes[0], nodes[4]], false);
        watch(&mut world, 4);
        let lent = holder(&world, "g0r0");
        let domain = nodes.chunks(6).find(|it| it.contains(&lent)).unwrap();
        assert_eq!(world.run_for(Duration::from_millis(seed * 53)), Ok(()));
        kill(&mut world, domain.iter().copied(), true);
        assert_eq!(watch(&mut world, 3).evictions, 1, "{seed}");
    }
}

#[test]
fn a_block_moves_although_its_survivor_has_the_last_copy() {
    let mut world = paired(2, 1, 0);
    let victims = [holder(&world, "g0r0"), holder(&world, "g1r1")];
    kill(&mut world, victims, false);
    assert_eq!(watch(&mut world, 2).restores, 0);
}

#[test]
fn a_drain_moves_the_block_without_costing_its_group_a_step() {
    let mut world = paired(2, 2, 0);
    world.inflict(Fault::Drain(holder(&world, "g1r2")), FOR_GOOD);
    assert_eq!(watch(&mut world, 2), Cost { evictions: 0, moves: 2, restores: 0 });
}

#[test]
fn a_slow_machine_is_swapped_as_a_block() {
    for min_groups in [1, 4] {
        let mut world = paired(4, min_groups, 0);
        let slow = world.machine_of(holder(&world, "g1r2"));
        slow.iter().for_each(|&node| world.inflict(Fault::Slow(node, 2), FOR_GOOD));
        assert_eq!(watch(&mut world, 4).moves, 2);
        assert!(!slow.contains(&holder(&world, "g1r3")));
    }
}
