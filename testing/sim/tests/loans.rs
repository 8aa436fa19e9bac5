//! Groups stay in their domains and sites, and borrowed hosts go home.

use std::{collections::BTreeSet, time::Duration};

use spareline_coordinator_core::run_state::Change;
use spareline_protocol::{NeedsGroup, Step};
use spareline_sim::{Disk, Fault, Shape, World};

use crate::staging::{FOR_GOOD, at_step, holder};

fn domains_of_g0(world: &World) -> usize {
    let hosts = world.status().unwrap().hosts.into_iter();
    let members = hosts.filter(|it| it.slot.is_some_and(|it| it.group.0 == 0));
    BTreeSet::from_iter(members.map(|it| it.domain)).len()
}

/// One GPU's fault can end every process of its NVLink domain.
#[test]
fn a_group_whose_whole_domain_restarts_is_gathered_there_again() {
    for (seed, needs_group) in (0..).zip([None, Some(NeedsGroup::ToBuild)]) {
        let mut shape = Shape { needs_group, ..Shape::plain(4, 4) };
        (shape.spec.min_groups, shape.machine_size, shape.spares_per_domain) = (2, 2, 2);
        let mut world = at_step(shape, seed, 12);
        for node in ["g0r0", "g0r1", "g0r2", "g0r3"].map(|slot| holder(&world, slot)) {
            let crash = Fault::Crash { node, disk: Disk::Kept, loses_power: false };
            world.inflict(crash, Duration::from_secs(20));
        }
        assert_eq!(world.run_for(Duration::from_secs(19)), Ok(()));
        assert_eq!((domains_of_g0(&world), world.status().unwrap().participants.len()), (2, 4));

        world.take_changes();
        assert_eq!(world.run_for(Duration::from_secs(20)), Ok(()));
        assert_eq!((domains_of_g0(&world), world.status().unwrap().participants.len()), (1, 4));
        let changes = world.take_changes();
        let is_a_loss =
            |it: &&Change| matches!(it, Change::Participants { left, .. } if !left.is_empty());
        assert_eq!(changes.iter().filter(is_a_loss).count(), needs_group.is_some().into());
        assert!(!changes.iter().any(|it| matches!(it, Change::Fault { .. })));
    }
}

#[test]
fn a_domain_is_waited_for_if_its_processes_have_died_but_not_if_it_has_lost_power() {
    for (loses_power, needs_group) in
        [(false, None), (false, Some(NeedsGroup::ToBuild)), (true, None)]
    {
        let mut shape = Shape { needs_group, ..Shape::plain(8, 4) };
        (shape.spec.min_groups, shape.machine_size, shape.spares_per_domain) = (2, 2, 2);
        let mut world = at_step(shape, 0, 12);
        for (slot, back_after) in ["g0r0", "g0r1", "g0r2", "g0r3"].into_iter().zip([3, 4, 5, 5]) {
            let crash = Fault::Crash { node: holder(&world, slot), disk: Disk::Kept, loses_power };
            world.inflict(crash, Duration::from_secs(back_after));
        }
        let is_scattered = (0..12).any(|_| {
            assert_eq!(world.run_for(Duration::from_secs(1)), Ok(()));
            domains_of_g0(&world) > 1
        });
        assert_eq!(is_scattered, loses_power);
        assert!(loses_power || world.status().unwrap().participants.len() == 8);
    }
}

#[test]
fn the_loss_of_one_of_three_sites_costs_only_its_groups() {
    for (site, after_ms) in (0..3).zip([100, 990, 1002]) {
        let mut shape = Shape { sites: 3, own_exchange: true, ..Shape::plain(6, 2) };
        (shape.spec.min_groups, shape.spec.checkpoint_every_steps) = (4, 5);
        let mut world = at_step(shape, site as u64, 12);
        let restore = world.run_state().unwrap().restore();
        assert_eq!(world.run_for(Duration::from_millis(after_ms)), Ok(()));
        let is_there = |&it: &_| world.zone_of(it) == format!("site{site}");
        let coordinator = world.coordinator_nodes().nth(site);
        for node in Vec::from_iter(world.host_nodes().filter(is_there).chain(coordinator)) {
            world.inflict(Fault::Crash { node, disk: Disk::Empty, loses_power: true }, FOR_GOOD);
        }
        let goes_on = world.run_until(Duration::from_secs(8), |it| it.committed() >= Step(16));
        assert_eq!(goes_on, Ok(true), "site {site}");
        let run_state = world.run_state().unwrap();
        assert!(run_state.restore() == restore && run_state.participants().len() >= 4);
    }
}
