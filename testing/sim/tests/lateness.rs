//! How long a quiet cluster waits for one host, in simulated time.

use std::time::Duration;

use spareline_protocol::Step;
use spareline_sim::{Detail, Fault, Node, Shape, World};

const LIMIT: Duration = Duration::from_secs(60);

/// Sixteen groups with steps of 1 s, just after the commit of step 10, and one of their hosts.
fn settled() -> (World, Node) {
    let mut world = World::new(Shape::plain(16, 2), 0, Detail::Summary);
    assert_eq!(world.run_until(LIMIT, |world| world.committed() >= Step(10)), Ok(true));
    let host = world.holder("g5r1".parse().unwrap()).unwrap();
    (world, host)
}

/// Returns how many groups the step has.
#[track_caller]
fn commit_within(world: &mut World, limit_ms: u64) -> usize {
    let limit = Duration::from_millis(limit_ms);
    assert_eq!(world.run_until(limit, |world| world.committed() == Step(11)), Ok(true));
    world.run_state().unwrap().steps().groups(Step(11)).unwrap().len()
}

#[test]
fn a_host_that_says_it_is_late_is_soon_left_out() {
    let (mut world, node) = settled();
    world.inflict(Fault::Hang { node, is_deaf: false }, LIMIT);
    assert_eq!(commit_within(&mut world, 1300), 15);
}

#[test]
fn a_host_that_freezes_for_as_long_is_waited_for() {
    let (mut world, node) = settled();
    assert_eq!(world.run_for(Duration::from_millis(990)), Ok(()));
    world.inflict(Fault::Pause(node), Duration::from_millis(240));
    assert_eq!(commit_within(&mut world, 300), 16);
}
