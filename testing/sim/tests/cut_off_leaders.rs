//! A leader that reaches its followers, but not all of the hosts.

use std::time::Duration;

use crate::staging::{FOR_GOOD, at_step, holder};
use spareline_coordinator_core::run_state::Change;
use spareline_protocol::Step;
use spareline_sim::{Fault, Node, Shape};

fn cut(from: Node, to: Vec<Node>) -> Fault {
    Fault::Cut { from: vec![from], to, is_one_way: false, severs: false }
}

#[test]
fn a_leader_gives_way_if_the_few_hosts_that_it_lacks_stall_the_run() {
    for (ranks, min_groups, slots) in
        [(4, 2, "g0r1 g1r1"), (4, 1, "g0r1 g1r1"), (16, 1, "g0r1 g1r1"), (4, 2, "g0r1")]
    {
        let mut shape = Shape { spares_per_domain: 0, ..Shape::plain(2, ranks) };
        shape.spec.min_groups = min_groups;
        let mut world = at_step(shape, 0, 5);
        let hosts = slots.split(' ').map(|it| holder(&world, it)).collect();
        world.inflict(cut(world.leader().unwrap(), hosts), FOR_GOOD);
        let goes_on = world.run_until(Duration::from_secs(30), |it| it.committed() > Step(15));
        assert_eq!(goes_on, Ok(true), "{ranks} {min_groups} {slots}");
        assert!(!world.take_changes().iter().any(|it| matches!(it, Change::Restore { .. })));
    }
}

#[test]
fn some_leader_lasts_if_none_reaches_all_hosts() {
    let mut shape = Shape::plain(2, 4);
    shape.spec.min_groups = 2;
    let mut world = at_step(shape, 0, 5);
    for (coordinator, slot) in world.coordinator_nodes().zip(["g0r1", "g1r2", "g0r3"]) {
        world.inflict(cut(coordinator, vec![holder(&world, slot)]), FOR_GOOD);
    }
    assert_eq!(world.run_until(Duration::from_secs(30), |it| it.committed() > Step(7)), Ok(true));
}
