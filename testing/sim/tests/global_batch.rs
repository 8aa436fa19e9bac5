//! A global batch that does not shrink. The checker compares every state with that of all batches.

use std::time::Duration;

use crate::staging::{FOR_GOOD, at_step, holder};
use spareline_coordinator_core::run_state::Change;
use spareline_protocol::{
    GlobalBatch::{self, Balanced, Constant},
    GroupId,
};
use spareline_sim::{Disk, Fault, Flaw, Shape, World};

fn start(mode: GlobalBatch, groups: u32) -> World {
    at_step(shape(mode, groups), 0, 6)
}

fn shape(mode: GlobalBatch, groups: u32) -> Shape {
    let mut shape = Shape { spares_per_domain: 0, ..Shape::plain(groups, 2) };
    (shape.has_collectives, shape.own_exchange) = (true, true);
    (shape.spec.global_batch, shape.spec.relays) = (mode, Some(true));
    shape.spec.checks.sample_share = 0.0;
    shape
}

fn kill(world: &mut World, slot: &str) {
    let node = holder(world, slot);
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, FOR_GOOD);
}

/// Whether so many more steps commit within so many seconds. A plain pass takes one.
fn commits(world: &mut World, steps: u64, seconds: f64) -> bool {
    let last = world.committed().0 + steps;
    world.run_until(Duration::from_secs_f64(seconds), |it| it.committed().0 >= last).unwrap()
}

fn faults(world: &mut World) -> usize {
    world.take_changes().iter().filter(|it| matches!(it, Change::Fault { .. })).count()
}

#[test]
fn an_absent_group_costs_a_whole_pass_or_its_share_and_nobody_is_blamed_for_that() {
    // With nine groups, only four of the eight that are left get one of the four micro-batches.
    for (mode, groups, passes) in [(Constant, 5, 2.0), (Balanced, 5, 1.25), (Balanced, 9, 1.25)] {
        let mut world = start(mode, groups);
        kill(&mut world, "g1r1");
        assert!(commits(&mut world, 1, 3.0));
        assert!(commits(&mut world, 20, 20.0 * (passes + 0.06)), "{mode:?}");
        assert_eq!(faults(&mut world), 1);
        assert_eq!(world.run_state().unwrap().unread_batches(), 0);
    }
}

#[test]
fn a_fault_in_mid_step_redoes_only_the_lost_groups_passes() {
    // The last group stands in for g1, or has a piece of its batch.
    for (mode, passes) in [(Constant, 1.0), (Balanced, 1.25)] {
        let mut world = start(mode, 5);
        kill(&mut world, "g1r1");
        assert!(commits(&mut world, 3, 9.0));
        world.run_for(Duration::from_millis(1200)).unwrap();
        kill(&mut world, "g4r1");
        assert!(commits(&mut world, 1, passes + 0.4), "{mode:?}");
    }
}

#[test]
fn the_bad_batch_of_an_absent_group_is_the_only_one_skipped() {
    for (mode, flaw) in [(Constant, Flaw::Raises), (Balanced, Flaw::NotFinite)] {
        let mut world = start(mode, 4);
        kill(&mut world, "g1r1");
        assert!(commits(&mut world, 2, 9.0));
        world.inflict(Fault::BadBatch(GroupId(1), flaw), FOR_GOOD);
        assert!(commits(&mut world, 4, 30.0));
        let skipped = world.run_state().unwrap().steps().skipped().iter();
        assert_eq!(Vec::from_iter(skipped.map(|it| (it.group, it.batch))), [(GroupId(1), 9)]);
        assert_eq!(faults(&mut world), 1);
    }
}

#[test]
fn a_limit_on_norms_keeps_batches_whole() {
    let mut shape = shape(Balanced, 3);
    shape.spec.checks.max_grad_norm = Some(1e9);
    let mut world = at_step(shape, 0, 2);
    kill(&mut world, "g1r1");
    assert!(commits(&mut world, 3, 30.0));
    assert_eq!(world.run_state().unwrap().steps().parts(world.committed()).unwrap().len(), 3);
}

#[test]
fn a_balanced_step_that_has_cost_the_quorum_is_tried_again_with_whole_batches() {
    let mut shape = Shape { spares_per_domain: 0, ..Shape::plain(3, 1) };
    (shape.spec.global_batch, shape.spec.min_groups) = (Balanced, 2);
    let mut world = at_step(shape, 0, 2);
    kill(&mut world, "g2r0");
    assert!(commits(&mut world, 2, 9.0) && world.run_state().unwrap().has_pieces());
    let crash = Fault::Crash { node: holder(&world, "g1r0"), disk: Disk::Kept, loses_power: false };
    world.inflict(crash, Duration::from_secs(1));
    assert!(commits(&mut world, 1, 30.0));
    assert_eq!(world.run_state().unwrap().steps().parts(world.committed()).unwrap().len(), 3);
}

#[test]
fn a_host_that_hangs_again_beside_a_lone_group_costs_under_30_s() {
    let mut shape = Shape { spares_per_domain: 0, ..Shape::plain(3, 1) };
    (shape.spec.global_batch, shape.compute_time) = (Balanced, Duration::from_secs(8));
    let mut world = at_step(shape, 0, 2);
    kill(&mut world, "g2r0");
    assert!(commits(&mut world, 1, 20.0));
    world.run_for(Duration::from_secs(3)).unwrap();
    world.inflict(Fault::Hang { node: holder(&world, "g0r0"), is_deaf: false }, FOR_GOOD);
    assert!((0..3).all(|_| commits(&mut world, 1, 3.0 * 8.0 + 30.0)));
}

#[test]
fn a_batch_that_never_ends_is_skipped_before_it_has_taken_every_group() {
    // Shorter tries cannot tell it from a long batch, so two machines each give it `load_batch`.
    // By default those follow tries of 21 s and 81 s.
    let limits = [(Some(Duration::from_secs(20)), 120.0), (None, 2.0 * 300.0 + 102.0 + 30.0)];
    for (mode, (load_batch, limit_s)) in limits.map(|it| [(Constant, it), (Balanced, it)]).concat()
    {
        let mut shape = shape(mode, 8);
        shape.spec.timeouts.load_batch = load_batch.unwrap_or(shape.spec.timeouts.load_batch);
        let mut world = at_step(shape, 0, 6);
        world.lengthen(GroupId(1), 1, FOR_GOOD);
        assert!(commits(&mut world, 3, limit_s), "{mode:?} {limit_s}");
        let run_state = world.run_state().unwrap();
        assert_eq!(run_state.steps().skipped().len(), 1);
        assert!(run_state.participants().len() >= 5);
    }
}

#[test]
fn two_groups_train_a_long_batch_whose_pass_cannot_be_called_off() {
    for mode in [Constant, Balanced] {
        let mut shape =
            Shape { has_collectives: false, spares_per_domain: 0, ..Shape::plain(2, 1) };
        (shape.spec.global_batch, shape.spec.min_groups) = (mode, 1);
        let mut world = at_step(shape, 0, 10);
        world.lengthen(GroupId(1), 1, Duration::from_secs(25));
        assert!(commits(&mut world, 3, 120.0), "{mode:?}");
        assert!(world.run_state().unwrap().steps().skipped().is_empty(), "{mode:?}");
    }
}

#[test]
fn two_groups_train_a_long_batch_among_short_ones() {
    let mut shape = Shape { has_collectives: false, spares_per_domain: 0, ..Shape::plain(2, 1) };
    (shape.spec.global_batch, shape.spec.min_groups) = (Constant, 1);
    (shape.compute_time, shape.own_exchange) = (Duration::from_millis(100), true);
    let mut world = at_step(shape, 0, 10);
    world.lengthen(GroupId(1), 1, Duration::from_secs(25));
    assert!(commits(&mut world, 3, 40.0));
    assert!(world.run_state().unwrap().steps().skipped().is_empty());
}

#[test]
fn a_host_that_is_late_in_every_step_is_not_excused_in_each() {
    let mut world = start(Constant, 4);
    world.inflict(Fault::Slow(holder(&world, "g1r1"), 2), FOR_GOOD);
    assert!(commits(&mut world, 40, 120.0));
    assert!(faults(&mut world) < 10);
}

#[test]
fn a_hang_adds_under_30_s_to_the_passes_of_a_step_with_a_bad_batch() {
    for (mode, passes) in [(Constant, 6.0), (Balanced, 8.0)] {
        for (flaw, hung) in
            [(Flaw::Raises, "g1r0"), (Flaw::NotFinite, "g1r0"), (Flaw::Raises, "g0r0")]
        {
            let mut shape = Shape { spares_per_domain: 0, ..Shape::plain(3, 1) };
            (shape.spec.global_batch, shape.compute_time) = (mode, Duration::from_secs(20));
            let mut world = at_step(shape, 0, 2);
            world.inflict(Fault::BadBatch(GroupId(1), flaw), FOR_GOOD);
            assert!(commits(&mut world, 1, 21.0));
            world.inflict(Fault::Hang { node: holder(&world, hung), is_deaf: false }, FOR_GOOD);
            assert!(commits(&mut world, 1, passes * 20.0 + 30.0), "{mode:?} {flaw:?} {hung}");
        }
    }
}

#[test]
fn a_long_batch_that_a_stand_in_computes_before_a_check_counts_against_nobody() {
    let mut shape = Shape::plain(3, 1);
    (shape.spec.min_groups, shape.spec.global_batch) = (1, Constant);
    shape.spec.checks.sample_share = 1.0;
    let mut world = at_step(shape, 0, 10);
    world.lengthen(GroupId(1), 1, Duration::from_millis(2300));
    assert_eq!(world.run_for(Duration::from_secs(30)), Ok(()));
    assert_eq!(world.counts().fences, 1);
    let mut hosts = world.run_state().unwrap().assignments().hosts();
    assert!(hosts.all(|(_, it)| it.failure_count == 0));
}

#[test]
fn a_step_of_long_passes_goes_on_without_a_spare_that_fails_its_trial() {
    for mode in [Balanced, Constant] {
        let mut shape = Shape { compute_time: Duration::from_secs(16), ..Shape::plain(3, 1) };
        (shape.spec.global_batch, shape.spec.checks.sample_share) = (mode, 0.0);
        let mut world = at_step(Shape { own_exchange: true, ..shape }, 0, 2);
        kill(&mut world, "g1r0");
        assert_eq!(world.run_for(Duration::from_secs(2)), Ok(()));
        let faulty = holder(&world, "g1r0");
        world.inflict(Fault::Nan(faulty), FOR_GOOD);
        assert!((0..8).all(|_| commits(&mut world, 1, 30.0 + 2.0 * 17.0)), "{mode:?}");
        assert_ne!(holder(&world, "g1r0"), faulty);
    }
}
