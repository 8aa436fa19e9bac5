//! Machines that compute wrongly where no other group would notice: alone, in a replay, or between
//! two samples. The checker allows no wrong step.

use std::time::Duration;

use crate::staging::{FOR_GOOD, at_step, holder};
use spareline_coordinator_core::run_state::{Cause, Change, Review};
use spareline_protocol::{Command, CordonChange, GroupId, Step, StoredSumsMode};
use spareline_sim::{Disk, Fault, Flaw, Node, Shape, World};

const SECOND: Duration = Duration::from_secs(1);

fn shape(groups: u32, ranks: u32, spares_per_domain: u32) -> Shape {
    let mut shape = Shape { spares_per_domain, ..Shape::plain(groups, ranks) };
    (shape.spec.min_groups, shape.spec.checks.sample_share) = (1, 0.0);
    shape
}

fn crash(node: Node) -> Fault {
    Fault::Crash { node, disk: Disk::Kept, loses_power: true }
}

#[track_caller]
fn train(world: &mut World, steps: u64) -> Vec<Change> {
    let goal = Step(world.committed().0 + steps);
    let verdict = world.run_until(SECOND * (60 + 2 * steps as u32), |it| it.committed() >= goal);
    let trace = Vec::from_iter(world.take_trace().iter().take(80).map(ToString::to_string));
    assert_eq!(verdict, Ok(true), "{trace:#?}");
    assert_eq!(world.run_state().unwrap().steps().rollbacks().count(), 0);
    world.take_changes()
}

fn caught(world: &World) -> Vec<String> {
    let run_state = world.run_state().unwrap();
    let faults = run_state.faults().iter().filter(|it| it.fault.cause == Cause::Miscomputed);
    let mut names =
        Vec::from_iter(faults.map(|it| run_state.assignments().host(it.fault.host).name.clone()));
    names.dedup();
    names
}

#[test]
fn a_lone_group_computes_its_outlier_again() {
    for groups in [1, 2] {
        let mut world = at_step(shape(groups, 1, 0), 0, 5);
        if groups == 2 {
            world.inflict(crash(holder(&world, "g1r0")), FOR_GOOD);
            train(&mut world, 3);
        }
        world.inflict(Fault::Miscompute(holder(&world, "g0r0")), SECOND * 3 / 2);
        train(&mut world, 5);
        assert!(world.run_state().unwrap().reviews().counts.retries > 0);
    }
}

#[test]
fn spares_catch_a_lone_group_that_stays_wrong() {
    for (ranks, own_exchange) in [(1, false), (1, true), (2, true)] {
        let mut world = at_step(Shape { own_exchange, ..shape(1, ranks, ranks) }, 0, 5);
        let faulty = holder(&world, "g0r0");
        world.inflict(Fault::Miscompute(faulty), FOR_GOOD);
        train(&mut world, 5);
        assert_eq!(caught(&world), [world.name(faulty)]);
    }
}

#[test]
fn a_lone_groups_real_outliers_commit_and_only_the_first_takes_a_spare() {
    for spares in [0, 1] {
        let mut world = at_step(shape(1, 1, spares), 0, 5);
        let mut holders = vec![holder(&world, "g0r0")];
        for _ in 0..3 {
            world.inflict(Fault::BadBatch(GroupId(0), Flaw::Outlier), Duration::ZERO);
            assert!(!train(&mut world, 5).iter().any(|it| matches!(it, Change::Skipped(_))));
            holders.push(holder(&world, "g0r0"));
        }
        holders.dedup();
        assert_eq!((holders.len(), caught(&world)), (1 + spares as usize, vec![]));
    }
}

fn assert_outlier_is_in_time(world: &mut World, group: u32) {
    world.inflict(Fault::BadBatch(GroupId(group), Flaw::Outlier), Duration::ZERO);
    let (goal, retries) = (Step(world.committed().0 + 3), |it: &World| {
        it.run_state().unwrap().reviews().counts.retries
    });
    let before = retries(world);
    assert_eq!(world.run_until(SECOND * 30, |it| it.committed() >= goal), Ok(true));
    assert!(retries(world) > before);
}

#[test]
fn a_lone_groups_outlier_does_not_wait_for_spares_that_cannot_take_its_slots() {
    let mut in_blocks = Shape { machine_size: 2, ..shape(2, 2, 1) };
    in_blocks.spec.hosts_per_block = Some(2);
    let mut in_domains = shape(2, 2, 1);
    in_domains.spec.borrow_spares = false;
    for shape in [in_blocks, in_domains] {
        let mut world = at_step(shape, 0, 5);
        ["g1r0", "g1r1"].map(|it| holder(&world, it)).into_iter().for_each(|it| {
            world.inflict(crash(it), FOR_GOOD);
        });
        train(&mut world, 3);
        assert_outlier_is_in_time(&mut world, 0);
    }

    let mut world = at_step(shape(1, 1, 1), 0, 5);
    let spare = world.status().unwrap().hosts.into_iter().find(|it| it.slot.is_none()).unwrap();
    world.command(Command::Cordon { name: spare.name, change: CordonChange::Set(String::new()) });
    assert_outlier_is_in_time(&mut world, 0);
}

#[test]
fn a_lone_groups_outlier_does_not_wait_for_a_group_whose_passes_keep_failing() {
    let mut world = at_step(Shape { own_exchange: true, ..shape(2, 2, 0) }, 0, 5);
    world.inflict(Fault::Nan(holder(&world, "g0r1")), FOR_GOOD);
    train(&mut world, 2);
    assert_outlier_is_in_time(&mut world, 1);
}

#[test]
fn a_lone_groups_outlier_does_not_wait_for_a_group_whose_links_stay_broken() {
    let mut world = at_step(Shape { own_exchange: true, ..shape(2, 2, 0) }, 0, 5);
    let node = holder(&world, "g0r1");
    let to = world.host_nodes().filter(|&it| it != node).collect();
    world.inflict(Fault::DeadPath { node, to }, FOR_GOOD);
    train(&mut world, 2);
    assert_outlier_is_in_time(&mut world, 1);
}

#[test]
fn a_lone_groups_outlier_waits_for_a_group_that_catches_up_after_its_second_cut() {
    let (ballast_bytes, link_bytes_per_s) = (1_000_000, Some(200_000));
    let shape = Shape { own_exchange: true, ballast_bytes, link_bytes_per_s, ..shape(2, 2, 0) };
    let mut world = at_step(shape, 0, 5);
    let (node, faulty) = (holder(&world, "g0r0"), holder(&world, "g1r0"));
    let groups = |it: &World| it.run_state().unwrap().participants().len();
    for _ in 0..2 {
        assert_eq!(world.run_until(SECOND * 200, |it| groups(it) == 2), Ok(true));
        let (from, to) = (vec![node], world.host_nodes().filter(|&it| it != node).collect());
        world.inflict(Fault::Cut { from, to, is_one_way: false, severs: true }, SECOND * 20);
        assert_eq!((world.run_for(SECOND * 20), groups(&world)), (Ok(()), 1));
    }
    world.inflict(Fault::Miscompute(faulty), FOR_GOOD);
    assert_eq!(world.run_until(SECOND * 90, |it| !caught(it).is_empty()), Ok(true));
    assert_eq!(caught(&world), [world.name(faulty)]);
}

#[test]
fn a_caught_machine_that_is_left_alone_does_not_confirm_itself() {
    let mut world = at_step(shape(2, 1, 0), 0, 5);
    let (faulty, sound) = (holder(&world, "g0r0"), holder(&world, "g1r0"));
    world.inflict(Fault::Miscompute(faulty), FOR_GOOD);
    train(&mut world, 5);
    world.inflict(crash(sound), SECOND * 30);
    train(&mut world, 5);
    assert_eq!(caught(&world), [world.name(faulty)]);
}

fn black_out(world: &mut World) {
    world.host_nodes().for_each(|node| world.inflict(crash(node), SECOND));
}

#[test]
fn one_faulty_machine_does_not_halt_a_replay() {
    let faults: [fn(Node) -> Fault; _] = [|it| Fault::Scale(it, 1), Fault::WrongSign];
    for (groups, spares, fault) in [(4, 0, 0), (2, 0, 0), (1, 1, 0), (4, 0, 1), (2, 0, 1)] {
        let mut shape = shape(groups, 1, spares);
        shape.spec.stored_sums = StoredSumsMode::Off;
        let mut world = at_step(shape, 0, 5);
        let faulty = holder(&world, "g0r0");
        black_out(&mut world);
        world.inflict(faults[fault](faulty), FOR_GOOD);
        train(&mut world, 1);
        assert_eq!(caught(&world), [world.name(faulty)], "{groups} groups, fault {fault}");
    }
}

#[test]
fn a_passing_fault_does_not_halt_a_lone_groups_replay() {
    let mut shape = shape(1, 4, 0);
    (shape.spec.stored_sums, shape.spec.relays) = (StoredSumsMode::Off, Some(true));
    let mut world = at_step(shape, 0, 9);
    black_out(&mut world);
    let is_at_3 = |it: &World| it.run_state().is_some_and(|it| it.position() == Step(3));
    assert_eq!(world.run_until(FOR_GOOD, is_at_3), Ok(true));
    world.inflict(Fault::Scale(holder(&world, "g0r0"), 1), SECOND * 2);
    train(&mut world, 1);
}

/// All checkpoints are lost, and the log has dropped the digests of the first steps.
#[test]
fn a_replay_from_far_back_applies_no_step_on_the_hosts_word() {
    let mut shape = shape(3, 1, 0);
    shape.spec.checkpoint_every_steps = 5;
    let mut world = at_step(shape, 0, 40);
    for node in world.host_nodes() {
        world.inflict(Fault::Crash { node, disk: Disk::Empty, loses_power: true }, SECOND);
    }
    let is_at_3 = |it: &World| it.run_state().is_some_and(|it| it.position() == Step(3));
    assert_eq!(world.run_until(FOR_GOOD, is_at_3), Ok(true));
    assert!(world.run_state().unwrap().logged_passes(Step(6)).is_none());
    let faulty = holder(&world, "g0r0");
    world.inflict(Fault::Scale(faulty, 1), FOR_GOOD);
    assert_eq!(world.run_for(SECOND * 60), Ok(()));
    train(&mut world, 1);
    assert_eq!(caught(&world), [world.name(faulty)]);
}

#[test]
fn a_slow_sampled_step_puts_the_next_sample_off_by_at_most_2000_steps() {
    let mut shape = Shape { compute_time: SECOND / 10, ..shape(2, 1, 0) };
    (shape.spec.checks, shape.spec.min_groups) = (Default::default(), 2);
    let mut world = at_step(shape, 0, 5);
    let is_sampling = |it: &World| it.run_state().unwrap().reviews().sampled_at > Step(0);
    assert_eq!(world.run_until(FOR_GOOD, is_sampling), Ok(true));
    assert!((500..=1000).contains(&world.committed().0));
    world.inflict(Fault::Hang { node: holder(&world, "g0r0"), is_deaf: false }, SECOND * 3);
    train(&mut world, 5);
    let is_sample = |it: &_| matches!(it, Change::Reviewed { review: Review::Sample { .. }, .. });
    assert!(train(&mut world, 2000).iter().any(is_sample));
}

#[test]
fn a_catch_pins_a_checkpoint_from_before_the_last_check_that_the_host_passed() {
    for (store, samples_before) in [(None, 1), (Some("store".into()), 0), (Some("store".into()), 2)]
    {
        let mut shape = Shape { compute_time: SECOND / 10, ..shape(3, 1, 1) };
        (shape.spec.checks.sample_share, shape.spec.store) = (0.005, store);
        (shape.spec.checkpoint_every_steps, shape.spec.keep_last_checkpoints) = (20, 2);
        let mut world = at_step(shape, 0, 110);
        let sampled_at = |it: &World| it.run_state().unwrap().reviews().sampled_at;
        for _ in 0..samples_before {
            let before = sampled_at(&world);
            assert_eq!(world.run_until(FOR_GOOD, |it| sampled_at(it) > before), Ok(true));
            train(&mut world, 2);
        }
        let clean = Step(sampled_at(&world).0.max(100) / 20 * 20);

        // The checker allows no wrong step, so the fault begins with the sample that catches it.
        let (before, faulty) = (sampled_at(&world), holder(&world, "g1r0"));
        assert_eq!(world.run_until(FOR_GOOD, |it| sampled_at(it) > before), Ok(true));
        world.inflict(Fault::Scale(faulty, 1), SECOND);
        train(&mut world, 300);
        assert_eq!(caught(&world), [world.name(faulty)]);
        let catalog = world.run_state().unwrap().catalog();
        let pinned = Vec::from_iter(catalog.iter().filter(|it| it.is_pinned).map(|it| it.step));
        assert!(pinned == [clean] || pinned == [Step(clean.0 - 20)], "{pinned:?}, {clean}");
        assert!(catalog.iter().count() <= 5);
    }
}
