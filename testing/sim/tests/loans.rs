//! Borrowed hosts go home.

use std::{collections::BTreeSet, time::Duration};

use spareline_coordinator_core::run_state::Change;
use spareline_protocol::NeedsGroup;
use spareline_sim::{Disk, Fault, Shape, World};

use crate::staging::{at_step, holder};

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
