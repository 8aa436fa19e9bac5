//! How long a cluster waits for a host, a batch or the data, in simulated time.

use std::time::Duration;

use spareline_coordinator_core::run_state::{Cause, Change};
use spareline_protocol::{Command, GroupId, PlanChange, Step};
use spareline_sim::{Detail, Fault, Flaw, Node, Shape, World};

use crate::staging::{FOR_GOOD, at_step, holder};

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

const G1: GroupId = GroupId(1);

fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// Four groups of which two are a quorum, after step 10. With collectives, a pass can be called off.
fn four_groups(has_collectives: bool) -> World {
    four_groups_with(has_collectives, 1)
}

fn four_groups_with(has_collectives: bool, spares_per_domain: u32) -> World {
    let ranks = 1 + u32::from(has_collectives);
    let mut shape = Shape { has_collectives, spares_per_domain, ..Shape::plain(4, ranks) };
    shape.spec.min_groups = 2;
    at_step(shape, 0, 10)
}

#[track_caller]
fn train(world: &mut World, steps: u64) {
    let target = Step(world.committed().0 + steps);
    assert_eq!(world.run_until(secs(600), |it| it.committed() >= target), Ok(true));
}

/// Hangs a host in the middle of a pass, so that nothing can call that off.
fn hang_in_next_pass(world: &mut World, node: Node) {
    train(world, 1);
    assert_eq!(world.run_for(Duration::from_millis(500)), Ok(()));
    world.inflict(Fault::Hang { node, is_deaf: true }, FOR_GOOD);
}

fn causes(changes: &[Change]) -> Vec<Cause> {
    let cause = |it: &Change| match it {
        Change::Fault { fault, .. } => Some(fault.cause),
        _ => None,
    };
    changes.iter().filter_map(cause).collect()
}

fn has_moves(changes: &[Change]) -> bool {
    changes.iter().any(|it| matches!(it, Change::Assigned { .. }))
}

fn failures(world: &World) -> u32 {
    world.run_state().unwrap().assignments().hosts().map(|(_, it)| it.failure_count).sum()
}

/// How many batches the group has had in steps, or skipped.
fn batches(world: &World, group: GroupId) -> u64 {
    world.run_state().unwrap().next_batch(group)
}

/// The longest time between commits over so many steps.
fn longest_gap(world: &mut World, steps: u64) -> Duration {
    let gap = |_| {
        let (step, mut waited) = (world.committed(), Duration::ZERO);
        while world.committed() == step && waited < LIMIT {
            assert_eq!(world.run_for(Duration::from_millis(50)), Ok(()));
            waited += Duration::from_millis(50);
        }
        waited
    };
    (0..steps).map(gap).max().unwrap()
}

#[test]
fn long_batches_are_trained_on_and_leave_no_mark_on_their_host() {
    let kinds = [(false, false), (false, true), (true, true)];
    let rows = kinds.into_iter().flat_map(|kind| [1, 2, 15].map(|extra_s| (kind, extra_s)));
    for ((has_collectives, has_spares), extra_s) in rows {
        let mut world = four_groups_with(has_collectives, has_spares.into());
        // Two come in a row, and the others after the limits have forgotten those.
        for ahead in [1, 2, 20, 40, 60] {
            world.lengthen(G1, ahead, secs(extra_s));
        }
        train(&mut world, 150);
        let changes = world.take_changes();
        assert!(batches(&world, G1) > 80, "{} batches", batches(&world, G1));
        let is_eviction =
            |it: &&Change| matches!(it, Change::Participants { left, .. } if !left.is_empty());
        assert!((1..=5).contains(&changes.iter().filter(is_eviction).count()));
        assert!(causes(&changes).iter().all(|&it| it == Cause::Late));
        // Only a pass that goes on for over two steps, and cannot be called off, costs a slot.
        let gives_way = has_spares && extra_s > 1 && !has_collectives;
        assert_eq!((has_moves(&changes), failures(&world)), (gives_way, 0));
    }
}

#[test]
fn a_spare_soon_takes_over_from_a_pass_that_cannot_be_called_off() {
    for has_collectives in [false, true] {
        let mut world = four_groups(has_collectives);
        let node = holder(&world, "g1r0");
        hang_in_next_pass(&mut world, node);
        let is_replaced = |it: &World| holder(it, "g1r0") != node;
        assert_eq!(world.run_until(secs(3), is_replaced), Ok(true));
        assert!(longest_gap(&mut world, 4) < secs(3));
        assert!(world.run_state().unwrap().contributors().contains(G1));
    }
}

#[test]
fn spares_soon_take_over_from_all_ranks_of_a_group_that_hang_together() {
    let mut shape = Shape { has_collectives: false, ..Shape::plain(4, 2) };
    (shape.spec.min_groups, shape.spec.borrow_spares) = (2, true);
    let mut world = at_step(shape, 0, 10);
    let nodes = ["g1r0", "g1r1"].map(|slot| holder(&world, slot));
    hang_in_next_pass(&mut world, nodes[0]);
    world.inflict(Fault::Hang { node: nodes[1], is_deaf: true }, FOR_GOOD);
    train(&mut world, 6);
    assert!(world.run_state().unwrap().contributors().contains(G1));
}

#[test]
fn a_host_that_gave_way_in_a_long_batch_is_a_spare_as_soon_as_its_pass_ends() {
    let mut world = four_groups(false);
    // The spare of g1's domain is the only one left.
    for spare in [1, 5, 7] {
        world.inflict(Fault::Pause(world.host_nodes().nth(spare).unwrap()), FOR_GOOD);
    }
    let first = holder(&world, "g1r0");
    world.lengthen(G1, 1, secs(10));
    train(&mut world, 12);
    let second = holder(&world, "g1r0");
    assert_ne!(first, second);
    assert_eq!((failures(&world), causes(&world.take_changes())), (0, vec![Cause::Late]));
    world.inflict(Fault::Pause(second), FOR_GOOD);
    assert_eq!(world.run_until(secs(4), |it| holder(it, "g1r0") == first), Ok(true));
}

#[test]
fn a_long_batch_does_not_count_against_a_host_that_has_failed_before() {
    let mut world = four_groups(false);
    let node = holder(&world, "g1r0");
    world.inflict(Fault::Hang { node, is_deaf: false }, secs(2));
    train(&mut world, 30);
    assert_eq!((failures(&world), causes(&world.take_changes())), (1, vec![Cause::Late]));
    for (extra_s, keeps_slot) in [(1, true), (3, false)] {
        world.lengthen(G1, 1, secs(extra_s));
        train(&mut world, 30);
        assert_eq!((failures(&world), causes(&world.take_changes())), (1, vec![Cause::Late]));
        assert_eq!(holder(&world, "g1r0") == node, keeps_slot);
    }
}

#[test]
fn a_new_leader_knows_that_a_batch_has_been_late() {
    let mut world = four_groups(false);
    world.lengthen(G1, 1, secs(5));
    train(&mut world, 3);
    world.inflict(Fault::Pause(world.leader().unwrap()), FOR_GOOD);
    train(&mut world, 30);
    assert_eq!((failures(&world), causes(&world.take_changes())), (0, vec![Cause::Late]));
    assert!(batches(&world, G1) > 25);
}

#[test]
fn a_slow_or_hung_host_is_replaced_without_the_wait_of_a_long_batch() {
    for fault in [|node| Fault::Slow(node, 10), |node| Fault::Hang { node, is_deaf: false }] {
        let mut world = four_groups(true);
        let node = holder(&world, "g1r0");
        world.inflict(fault(node), FOR_GOOD);
        assert!(longest_gap(&mut world, 6) < secs(3));
        assert_ne!(holder(&world, "g1r0"), node);
    }
}

#[test]
fn a_host_that_is_late_twice_with_ordinary_batches_is_replaced() {
    let mut world = four_groups(false);
    let node = holder(&world, "g1r0");
    for is_replaced in [false, true] {
        world.inflict(Fault::Hang { node, is_deaf: false }, secs(2));
        train(&mut world, 20);
        assert_eq!(holder(&world, "g1r0") != node, is_replaced);
    }
}

#[test]
fn a_hang_in_the_second_try_of_a_long_batch_costs_under_30_s() {
    let mut world = four_groups(false);
    world.lengthen(G1, 1, secs(3));
    let has = |world: &World, is_at_work| {
        let run_state = world.run_state().unwrap();
        !run_state.late_batches().is_empty() && run_state.contributors().contains(G1) == is_at_work
    };
    assert_eq!(world.run_until(LIMIT, |it| has(it, false)), Ok(true));
    assert_eq!(world.run_until(LIMIT, |it| has(it, true)), Ok(true));
    assert_eq!(world.run_for(secs(1)), Ok(()));
    world.inflict(Fault::Hang { node: holder(&world, "g1r0"), is_deaf: true }, FOR_GOOD);
    assert!((secs(15)..secs(29)).contains(&longest_gap(&mut world, 40)));
    assert!(batches(&world, G1) > 25, "a spare has trained on it");
}

#[test]
fn a_batch_that_overruns_late_max_is_trained_on_unless_it_hangs() {
    let kinds = [(false, 1), (true, 1), (false, 0)];
    let lengths = [(1, 40, 0), (1, 250, 0), (30, 30, 0), (1, 100_000, 1)];
    for (has_collectives, spares) in kinds {
        // The simulator does not end a process for its batch, so such a pass must be called off.
        for (pass, extra, skips) in lengths.into_iter().filter(|it| has_collectives || it.2 == 0) {
            let mut shape = Shape {
                has_collectives,
                spares_per_domain: spares,
                ..Shape::plain(4, 1 + u32::from(has_collectives))
            };
            (shape.spec.min_groups, shape.compute_time) = (2, secs(pass));
            let mut world = at_step(shape, 0, 10);
            world.lengthen(G1, 1, secs(extra));
            let row = format!("{has_collectives}, {spares}, {pass} s and {extra} s");
            // No step waits for more than one try, which ends with the batch or at `load_batch_s`.
            let gap = secs((pass + extra).min(300) + 2);
            let (mut waited, mut in_all) = (Duration::ZERO, Duration::ZERO);
            while batches(&world, G1) <= 20 {
                let (step, tick) = (world.committed(), Duration::from_millis(50));
                assert_eq!(world.run_for(tick), Ok(()));
                waited = if world.committed() == step { waited + tick } else { Duration::ZERO };
                in_all += tick;
                assert!(waited < gap && in_all < secs(3000), "{row}: {waited:?} of {in_all:?}");
            }
            let run_state = world.run_state().unwrap();
            assert_eq!(run_state.steps().skipped().len(), skips, "{row}");
            assert_eq!((run_state.participants().len(), failures(&world)), (4, 0), "{row}");
        }
    }
}

#[test]
fn a_batch_whose_passes_never_end_stalls_no_step_for_30_s() {
    let mut world = four_groups(false);
    world.lengthen(G1, 1, secs(100_000));
    assert!(longest_gap(&mut world, 200) < secs(30));
}

#[test]
fn late_min_is_a_floor_of_the_margin() {
    let mut shape = Shape::plain(16, 1);
    shape.spec.timeouts.late_min = secs(10);
    let mut world = at_step(shape, 0, 10);
    world.inflict(Fault::Slow(holder(&world, "g1r0"), 10), FOR_GOOD);
    // It misses no deadline. Only five such steps in a row make it a straggler.
    let committed = world.committed().0;
    assert_eq!(world.run_until(FOR_GOOD, |it| it.committed().0 == committed + 4), Ok(true));
    assert_eq!(causes(&world.take_changes()), []);
    train(&mut world, 10);
    assert_eq!(causes(&world.take_changes()), [Cause::Slow]);
}

#[test]
fn batches_of_every_length_make_no_host_a_straggler() {
    let mut shape = Shape::plain(16, 1);
    shape.spec.min_groups = 8;
    let mut world = at_step(shape, 0, 10);
    let mut draw = 1_u64;
    for (ahead, group) in (1..200).flat_map(|ahead| (0..16).map(move |group| (ahead, group))) {
        draw = draw.wrapping_mul(6364136223846793005).wrapping_add(1);
        world.lengthen(GroupId(group), ahead, Duration::from_millis((draw >> 33) % 3000));
    }
    train(&mut world, 140);
    assert!(!has_moves(&world.take_changes()) && failures(&world) == 0);
}

#[test]
fn an_outage_of_the_data_costs_no_batch_and_blames_nobody() {
    for groups in [1, 2, 4] {
        let mut world = at_step(Shape::plain(groups, 1), 0, 10);
        world.inflict(Fault::DataOutage, secs(1800));
        assert_eq!(world.run_for(secs(1799)), Ok(()));
        assert!(world.run_state().unwrap().reviews().awaits_data);
        assert_eq!(causes(&world.take_changes()), []);
        assert_eq!(world.run_until(secs(8), |it| it.committed() > Step(11)), Ok(true));
        let run_state = world.run_state().unwrap();
        assert!(run_state.steps().skipped().is_empty() && !run_state.reviews().awaits_data);
    }
}

#[test]
fn a_bad_batch_is_skipped_after_an_outage() {
    let mut world = at_step(Shape::plain(1, 1), 0, 10);
    world.inflict(Fault::BadBatch(GroupId(0), Flaw::Raises), Duration::ZERO);
    train(&mut world, 1);
    world.inflict(Fault::DataOutage, secs(200));
    assert_eq!(world.run_for(secs(250)), Ok(()));
    assert!(world.run_state().unwrap().steps().skipped().is_empty(), "it gets its own retries");
    train(&mut world, 3);
    assert_eq!(world.run_state().unwrap().steps().skipped().len(), 1);
}

#[test]
fn a_stop_does_not_wait_for_the_data() {
    let mut world = at_step(Shape::plain(2, 1), 0, 10);
    world.inflict(Fault::DataOutage, FOR_GOOD);
    assert_eq!(world.run_for(secs(10)), Ok(()));
    world.command(Command::Stop);
    let has_ended = |it: &World| it.run_state().unwrap().ending().is_some_and(|it| it.is_clean());
    assert_eq!(world.run_until(secs(30), has_ended), Ok(true));
}

#[test]
fn a_check_gets_the_time_that_the_batchs_owner_took() {
    let mut shape = Shape::plain(4, 1);
    (shape.spec.min_groups, shape.spec.checks.sample_share) = (2, 1.0);
    let mut world = at_step(shape, 0, 10);
    // Lateness that several groups share is waited for. Their checkers would be late too.
    for group in [0, 1] {
        world.lengthen(GroupId(group), 1, secs(3));
    }
    train(&mut world, 10);
    assert_eq!(causes(&world.take_changes()), []);
}

/// A host that finds other bad batches beside its own takes that for an outage.
#[test]
fn short_outages_do_not_keep_a_lone_group_from_skipping_a_bad_batch() {
    let mut world = at_step(Shape::plain(1, 1), 0, 10);
    world.inflict(Fault::BadBatch(GroupId(0), Flaw::Raises), Duration::ZERO);
    for _ in 0..10 {
        assert_eq!(world.run_for(secs(25)), Ok(()));
        world.inflict(Fault::DataOutage, secs(6));
    }
    assert_eq!(world.run_state().unwrap().steps().skipped().len(), 1);
}

#[test]
fn spares_do_not_take_turns_at_a_long_batch_that_the_quorum_needs() {
    for ranks in [1, 2] {
        for (pass, extra) in [(1, 40), (12, 12), (30, 30)] {
            let mut shape = Shape { has_collectives: ranks > 1, ..Shape::plain(2, ranks) };
            (shape.spec.min_groups, shape.compute_time) = (2, secs(pass));
            let mut world = at_step(shape, 0, 10);
            world.lengthen(G1, 1, secs(extra));
            let limit = secs(pass + extra) * 7;
            assert_eq!(world.run_until(limit, |it| it.committed() >= Step(13)), Ok(true), "{pass}");
            assert!(world.run_state().unwrap().steps().skipped().is_empty());
        }
    }
}

#[test]
fn a_rewind_blames_no_host_for_a_long_pass_that_cannot_be_called_off() {
    // A spare meets the long batch again while its first host is still at it.
    for (spares_per_domain, expected) in [(0, vec![]), (1, vec![Cause::Late])] {
        let mut shape = Shape { spares_per_domain, ..Shape::plain(4, 1) };
        shape.spec.checkpoint_every_steps = 5;
        let mut world = at_step(shape, 0, 10);
        world.lengthen(G1, 1, secs(10));
        train(&mut world, 1);
        assert_eq!(world.run_for(Duration::from_millis(500)), Ok(()));
        world.command(Command::Plan(PlanChange::Rewind { to: Step(10) }));
        assert_eq!(world.run_for(secs(12)), Ok(()));
        assert!(world.counts().rewinds > 0);
        assert_eq!((failures(&world), causes(&world.take_changes())), (0, expected));
    }
}

/// The others would send their gradients in vain, and then again.
#[test]
fn a_silent_host_is_evicted_when_its_gradient_is_due_and_not_when_the_step_is() {
    let mut shape = Shape { ballast_bytes: 1_100_000, parameters: 1 << 30, ..Shape::plain(4, 1) };
    shape.link_bytes_per_s = Some(2_000_000);
    let mut world = at_step(shape, 0, 10);
    assert_eq!(world.run_for(Duration::from_millis(600)), Ok(()));
    world.inflict(Fault::Pause(holder(&world, "g1r0")), LIMIT);
    assert_eq!(world.run_for(Duration::from_millis(400)), Ok(()));
    assert!(!world.run_state().unwrap().participants().contains(G1));
}

#[test]
fn a_hang_after_long_batches_costs_under_30_s() {
    for batches in [1, 3, 6] {
        let mut world = four_groups(false);
        (1..=batches).for_each(|ahead| world.lengthen(GroupId(ahead as u32 % 2), ahead, secs(18)));
        let next_batch = |it: &World| it.run_state().unwrap().next_batch(G1);
        let after = next_batch(&world) + batches as u64;
        assert_eq!(world.run_until(FOR_GOOD, |it| next_batch(it) > after), Ok(true));
        world.inflict(Fault::Hang { node: holder(&world, "g3r0"), is_deaf: true }, FOR_GOOD);
        for _ in 0..4 {
            let step = world.committed();
            assert_eq!(world.run_until(secs(31), |it| it.committed() > step), Ok(true));
        }
    }
}

#[test]
fn an_outage_of_the_data_during_a_long_batch_counts_against_no_host() {
    for has_collectives in [false, true] {
        for delay_s in 0..7 {
            let mut world = four_groups(has_collectives);
            world.lengthen(G1, 1, secs(6));
            assert_eq!(world.run_for(secs(delay_s)), Ok(()));
            world.inflict(Fault::DataOutage, secs(20));
            assert_eq!(world.run_for(LIMIT), Ok(()));
            let mut hosts = world.run_state().unwrap().assignments().hosts();
            assert!(hosts.all(|(_, it)| it.failure_count == 0), "{has_collectives}, {delay_s} s");
        }
    }
}

#[test]
fn a_run_that_has_had_a_long_batch_waits_for_the_next() {
    let mut world = four_groups(false);
    for nth in 0..6 {
        world.lengthen(GroupId(nth % 4), 1 + 15 * nth as usize, secs(3 + u64::from(nth % 2)));
    }
    assert_eq!(world.run_for(LIMIT * 2), Ok(()));
    assert_eq!(world.run_state().unwrap().faults().len(), 1);
}
