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
