//! Drains that the quorum keeps waiting.

use std::time::Duration;

use spareline_coordinator_core::run_state::Change;
use spareline_protocol::{Command, Step};
use spareline_sim::{Detail, Shape, World};

#[test]
fn the_hosts_of_a_lane_do_not_all_leave_on_each_others_word() {
    let mut shape = Shape::plain(2, 2);
    (shape.spec.min_groups, shape.spares_per_domain) = (2, 0);
    let mut world = World::new(shape, 1, Detail::Log);
    let limit = Duration::from_secs(60);
    assert_eq!(world.run_until(limit, |world| world.committed() >= Step(3)), Ok(true));
    for slot in ["g0r0", "g1r0"] {
        let host = world.name(world.holder(slot.parse().unwrap()).unwrap()).into();
        world.command(Command::Drain { host });
    }
    // Out of the participants, either may go. The other then has the last copy.
    world.command(Command::Hold { after: Some(Step(8)) });
    assert_eq!(world.run_for(Duration::from_secs(10)), Ok(()));
    let log = world.take_changes();
    let dismissals = log.iter().filter(|change| matches!(change, Change::Dismissed(_)));
    assert_eq!(dismissals.count(), 1, "{log:#?}");
}

#[test]
fn a_lone_group_that_waits_for_its_replacement_on_a_narrow_link_redoes_no_round() {
    for mbit in 4..=8 {
        let mut shape = Shape::plain(1, 1);
        (shape.ballast_bytes, shape.chunks_max) = (1_100_000, 24);
        (shape.link_bytes_per_s, shape.spec.link_mbit) = (Some(mbit * 125_000), mbit);
        (shape.spec.checkpoint_every_steps, shape.spec.store) = (1, Some("store".into()));
        shape.parameters = 1 << 30;
        let mut world = World::new(shape, 0, Detail::Log);
        let limit = Duration::from_secs(300);
        assert_eq!(world.run_until(limit, |world| world.committed() >= Step(3)), Ok(true));
        world.take_changes();
        let slot = "g0r0".parse().unwrap();
        let drained = world.holder(slot).unwrap();
        world.command(Command::Drain { host: world.name(drained).into() });
        assert_eq!(world.run_until(limit, |world| world.holder(slot) != Some(drained)), Ok(true));
        let log = world.take_changes();
        let generations = log.iter().filter(|change| matches!(change, Change::Participants { .. }));
        assert!(generations.count() <= 1, "only the handover may begin a generation: {log:#?}");
    }
}

/// The replacement's state takes 77 s to arrive, and it lags for all of that time.
#[test]
fn a_lone_group_does_not_hold_back_one_step_for_the_whole_of_a_slow_resync() {
    let mut shape = Shape { ballast_bytes: 3_200_000, chunks_max: 1, ..Shape::plain(1, 1) };
    (shape.link_bytes_per_s, shape.spec.link_mbit) = (Some(125_000), 1);
    let mut world = World::new(shape, 0, Detail::Nothing);
    let limit = Duration::from_secs(25);
    assert_eq!(world.run_until(limit, |world| world.committed() == Step(3)), Ok(true));
    let drained = world.holder("g0r0".parse().unwrap()).unwrap();
    world.command(Command::Drain { host: world.name(drained).into() });
    for step in (4..10).map(Step) {
        assert_eq!(world.run_until(limit, |world| world.committed() == step), Ok(true));
    }
}
