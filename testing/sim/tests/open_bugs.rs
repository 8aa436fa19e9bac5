//! Bugs that are still open, staged so that they do not depend on how a seed is dealt.
//!
//! Each test demands the right behaviour, and is expected to fail with its bug's id. A test that
//! fails in any other way could not be set up. The fix moves it to the file of its subject.

mod staging;

use std::time::Duration;

use spareline_coordinator_core::run_state::Change;
use spareline_protocol::{GroupId, NeedsGroup};
use spareline_sim::{Detail, Disk, Fault, Flaw, Node, Rule, Shape, World};
use staging::{FOR_GOOD, at_step, holder};

const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

fn crash(node: Node, disk: Disk) -> Fault {
    Fault::Crash { node, disk, loses_power: true }
}

#[track_caller]
fn commits_within(world: &mut World, limit: Duration) -> bool {
    let before = world.committed();
    world.run_until(limit, |world| world.committed() > before).unwrap()
}

/// Whether the next step is at most 30 s late.
#[track_caller]
fn is_in_time(world: &mut World, step_time: Duration) -> bool {
    commits_within(world, secs(30) + step_time)
}

#[track_caller]
fn train(world: &mut World, steps: u64) {
    (0..steps).for_each(|_| assert!(commits_within(world, FOR_GOOD)));
}

fn has_restored(world: &mut World) -> bool {
    world.take_changes().iter().any(|it| matches!(it, Change::Restore { .. }))
}

fn without_spares(groups: u32, ranks: u32) -> Shape {
    Shape { spares_per_domain: 0, ..Shape::plain(groups, ranks) }
}

/// Links on which a host's state takes about half a minute.
fn with_slow_links(mut shape: Shape, mbit: u64, ballast_bytes: usize) -> Shape {
    (shape.link_bytes_per_s, shape.spec.link_mbit) = (Some(mbit * 125_000), mbit);
    Shape { ballast_bytes, compute_time: secs(19), parameters: 1 << 30, ..shape }
}

#[test]
#[should_panic(expected = "known-18")]
fn ranks_that_update_together_return_over_slow_links() {
    for seed in 0..12 {
        let mut shape = with_slow_links(Shape::plain(2, 3), 1, 1_100_000);
        (shape.has_collectives, shape.needs_group) = (true, Some(NeedsGroup::ToUpdate));
        (shape.own_exchange, shape.jitter, shape.latency) = (true, 0.05, ms(24));
        (shape.spec.checkpoint_every_steps, shape.spec.store) = (1, Some("store".into()));
        let mut world = at_step(shape, seed, 2);
        let from = vec![holder(&world, "g0r0")];
        let to = vec![holder(&world, "g0r2")];
        world.inflict(Fault::Cut { from, to, is_one_way: false, severs: false }, FOR_GOOD);
        let has = |groups| {
            move |world: &World| {
                let steps = world.run_state().unwrap().steps();
                steps.groups(world.committed()).is_some_and(|it| it.len() == groups)
            }
        };
        assert_eq!(world.run_until(FOR_GOOD, has(1)), Ok(true));
        assert!(world.run_until(secs(3000), has(2)).unwrap(), "known-18");
    }
}

#[test]
#[should_panic(expected = "known-20")]
fn a_dead_path_costs_under_30_s_after_steps_with_checks() {
    let shape = Shape { own_exchange: true, compute_time: secs(19), ..without_spares(2, 1) };
    let mut world = at_step(shape, 0, 0);
    // This is the batch of step 2, which is the first step that the leader times.
    world.inflict(Fault::BadBatch(GroupId(0), Flaw::Outlier), Duration::ZERO);
    train(&mut world, 2);
    let (node, to) = (holder(&world, "g1r0"), vec![holder(&world, "g0r0")]);
    world.inflict(Fault::DeadPath { node, to }, FOR_GOOD);
    assert!(is_in_time(&mut world, secs(20)), "known-20");
}

#[test]
#[should_panic(expected = "known-22")]
fn a_resync_that_ends_just_before_a_restore_prevents_it() {
    let kill = |node| Fault::Crash { node, disk: Disk::Kept, loses_power: false };
    for (seed, after_ms) in (0..5000).zip((200..2200).step_by(4).cycle()) {
        let shape = Shape { latency: ms(25), chunk_time: secs(1), ..Shape::plain(2, 1) };
        let mut world = at_step(Shape { chunks_max: 1, coordinators: 1, ..shape }, seed, 8);
        let [first, source] = ["g0r0", "g1r0"].map(|slot| holder(&world, slot));
        world.inflict(kill(first), FOR_GOOD);
        world.run_for(ms(after_ms)).unwrap();
        world.inflict(kill(source), ms(10));
        let breach = world.run_for(secs(2)).err().map(|it| it.rule);
        assert_ne!(breach, Some(Rule::NeedlessRestore), "known-22");
    }
}

#[test]
#[should_panic(expected = "known-23")]
fn steps_that_have_stalled_do_not_lengthen_the_next_stall() {
    let mut shape = Shape { own_exchange: true, ..Shape::plain(4, 1) };
    shape.spec.min_groups = 4;
    let mut world = at_step(shape, 0, 1);
    let cut_off = |world: &mut World, lasting| {
        let node = holder(world, "g1r0");
        let to = world.host_nodes().filter(|&it| it != node).collect();
        world.inflict(Fault::DeadPath { node, to }, lasting);
    };
    for lasting_s in [3, 3, 3, 10, 10, 10, 10, 25, 25, 25] {
        cut_off(&mut world, secs(lasting_s));
        train(&mut world, 1);
    }
    cut_off(&mut world, FOR_GOOD);
    assert!(is_in_time(&mut world, secs(1)), "known-23");
}

#[test]
#[should_panic(expected = "known-25")]
fn the_models_padding_makes_no_group_look_slow() {
    let mut shape = Shape { ballast_bytes: 1_100_000, floats: 270, ..Shape::plain(9, 1) };
    (shape.link_bytes_per_s, shape.spec.link_mbit) = (Some(3_750_000), 30);
    (shape.spec.checkpoint_every_steps, shape.spec.min_groups) = (1, 2);
    (shape.jitter, shape.latency, shape.has_collectives) = (0.05, ms(21), true);
    for seed in 0..5 {
        let breach = World::new(shape.clone(), seed, Detail::Nothing).run_for(secs(120)).err();
        assert_ne!(breach.map(|it| it.rule), Some(Rule::NeedlessBlame), "known-25");
    }
}

#[test]
#[should_panic(expected = "checks-a1")]
fn the_return_of_a_group_with_passes_of_35_s_costs_under_30_s() {
    let mut world = at_step(Shape { compute_time: secs(35), ..Shape::plain(3, 1) }, 0, 3);
    world.inflict(crash(holder(&world, "g1r0"), Disk::Kept), FOR_GOOD);
    assert!(is_in_time(&mut world, secs(36)));
    assert!((0..5).all(|_| is_in_time(&mut world, secs(36))), "checks-a1");
}

#[test]
#[should_panic(expected = "known-46")]
fn a_new_leader_waits_for_a_live_host_that_is_slow_to_reconnect() {
    for late_ms in (1000..12_000).step_by(500) {
        let mut world = at_step(Shape { coordinators: 1, ..Shape::plain(2, 1) }, 0, 5);
        let [dead, late] = ["g0r0", "g1r0"].map(|slot| holder(&world, slot));
        let from: Vec<_> = world.coordinator_nodes().collect();
        world.inflict(crash(dead, Disk::Kept), ms(500));
        world.inflict(crash(from[0], Disk::Kept), ms(500));
        let cut = Fault::Cut { from, to: vec![late], is_one_way: false, severs: true };
        world.inflict(cut, ms(late_ms));
        train(&mut world, 2);
        assert!(!has_restored(&mut world), "known-46");
    }
}

#[test]
#[should_panic(expected = "known-50")]
fn healthy_hosts_on_narrow_links_are_not_blamed() {
    let mut shape = with_slow_links(Shape::plain(4, 1), 2, 1_100_000);
    shape.spec.link_mbit = 0;
    let mut world = World::new(shape, 0, Detail::Log);
    let breach = world.run_for(secs(600)).err().map(|it| it.rule);
    let is_blamed = world.take_changes().iter().any(|it| matches!(it, Change::Fault { .. }));
    assert!(!is_blamed && breach != Some(Rule::NeedlessBlame), "known-50");
}
