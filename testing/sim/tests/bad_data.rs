//! Bad batches, machines that compute wrongly, and loss spikes. Each case is also interrupted at
//! every stage, by a change of leader and by a blackout.

use std::time::Duration;

use spareline_coordinator_core::run_state::{Cause, Change, Evidence, Review, SkipReason};
use spareline_protocol::{Command, Ending, GroupId, PlanChange, RefusalKind, Step, StoredSumsMode};
use spareline_sim::{Detail, Determinism, Disk, Fault, Flaw, Node, Shape, World};

const LIMIT: Duration = Duration::from_secs(120);
const FOR_GOOD: Duration = Duration::from_secs(3600);

/// What a run declares whose hosts are [`Fault::Noisy`]. Two of their results are up to 10.5% apart.
const DECLARED: f64 = 0.12;

fn declaring_noise(mut shape: Shape) -> Shape {
    shape.spec.checks.tolerance = Some(DECLARED);
    shape
}

/// A tenth of that, whatever the kernels.
const NARROW: Option<f64> = Some(0.01);

/// Four groups of two ranks that compute in collectives, with steps of 1 s.
fn shape() -> Shape {
    let mut shape = Shape::plain(4, 2);
    (shape.has_collectives, shape.spec.min_groups, shape.spec.checkpoint_every_steps) =
        (true, 2, 2);
    shape.spec.checks.max_loss = Some(10.0);
    shape
}

fn with_short_retries() -> Shape {
    let mut shape = shape();
    shape.spec.timeouts.step_retry = Duration::from_secs(5);
    shape
}

fn start(shape: Shape) -> World {
    let mut world = World::new(shape, 0, Detail::Summary);
    commit(&mut world, 3);
    world
}

/// Runs until this many more steps have committed, and returns what happened on the way.
#[track_caller]
fn commit(world: &mut World, steps: u64) -> Vec<Change> {
    let goal = Step(world.committed().0 + steps);
    let verdict = world.run_until(LIMIT, |world| world.committed() >= goal);
    let summary: Vec<_> = world.take_trace().iter().map(ToString::to_string).collect();
    assert_eq!(verdict, Ok(true), "{summary:#?}");
    world.take_changes()
}

fn holder(world: &World, slot: &str) -> Node {
    world.holder(slot.parse().unwrap()).unwrap()
}

fn skips(changes: &[Change]) -> Vec<(u32, SkipReason)> {
    let skip = |change: &Change| match change {
        Change::Skipped(it) => Some((it.group.0, it.reason)),
        _ => None,
    };
    changes.iter().filter_map(skip).collect()
}

fn blamed(changes: &[Change]) -> Vec<(String, Cause)> {
    let fault = |change: &Change| match change {
        Change::Fault { fault, slot, .. } => Some(((*slot)?.to_string(), fault.cause)),
        _ => None,
    };
    changes.iter().filter_map(fault).collect()
}

fn short_steps(changes: &[Change]) -> usize {
    let is_short = |it: &&_| matches!(it, Change::Committed { groups, .. } if groups.len() < 4);
    changes.iter().filter(is_short).count()
}

#[test]
fn a_bad_batch_is_skipped_and_costs_no_host() {
    let whole_step = Vec::from_iter((0..4).map(|group| (group, SkipReason::Loss)));
    for (flaw, expected) in [
        (Flaw::NotFinite, vec![(1, SkipReason::NotFinite)]),
        (Flaw::Raises, vec![(1, SkipReason::Raised)]),
        (Flaw::LossSpike, whole_step),
    ] {
        for (own_exchange, min_groups) in [(false, 2), (true, 2), (false, 4), (true, 4)] {
            let mut shape = Shape { own_exchange, ..shape() };
            shape.spec.min_groups = min_groups;
            let mut world = start(shape);
            world.inflict(Fault::BadBatch(GroupId(1), flaw), Duration::ZERO);
            let changes = commit(&mut world, 5);
            assert_eq!((skips(&changes), blamed(&changes)), (expected.clone(), vec![]));
            // The group sits out two steps, and returns by a trial, for which no step waits.
            assert!(short_steps(&changes) <= 3, "{changes:#?}");
            let is_sample =
                |it: &_| matches!(it, Change::Reviewed { review: Review::Sample { .. }, .. });
            assert!(!changes.iter().any(is_sample), "{changes:#?}");
        }
    }
}

#[test]
fn a_spike_in_a_step_that_makes_up_batches_costs_no_other_batch() {
    let mut world = start(Shape { counts_epochs: true, last_step: Some(Step(5)), ..shape() });
    world.inflict(Fault::BadBatch(GroupId(1), Flaw::LossSpike), Duration::ZERO);
    let node = holder(&world, "g1r0");
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, FOR_GOOD);
    assert_eq!(skips(&commit(&mut world, 2)), [(1, SkipReason::Loss)]);
}

#[test]
fn a_machine_that_computes_wrongly_is_replaced_and_its_batch_is_kept() {
    type Inflict = fn(Node) -> Fault;
    let faults: [(Inflict, _, _); _] = [
        (Fault::Nan, Cause::NonFinite, 0.0),
        (Fault::Miscompute, Cause::Miscomputed, 0.0),
        // A wrong sign is no outlier. The checker allows no wrong step, so every one is sampled.
        (Fault::WrongSign, Cause::Miscomputed, 1.0),
    ];
    for (fault, cause, sample_share) in faults {
        let mut shape = shape();
        shape.spec.checks.sample_share = sample_share;
        let mut world = start(shape);
        let node = holder(&world, "g2r1");
        world.inflict(fault(node), FOR_GOOD);
        let changes = commit(&mut world, 8);
        assert_eq!((skips(&changes), blamed(&changes)), (vec![], vec![("g2r1".into(), cause)]));
        assert_ne!(holder(&world, "g2r1"), node);
    }
}

/// A checker that went bad during its check used to confirm an outlier of about the same size.
#[test]
fn two_machines_that_are_wrong_by_similar_factors_do_not_confirm_each_other() {
    for delay_ms in (0..3000).step_by(250) {
        let mut world = start(shape());
        world.inflict(Fault::Miscompute(holder(&world, "g2r0")), FOR_GOOD);
        assert_eq!(world.run_for(Duration::from_millis(delay_ms)), Ok(()));
        world.inflict(Fault::Miscompute(holder(&world, "g0r0")), FOR_GOOD);
        let mut slots = Vec::from_iter(blamed(&commit(&mut world, 6)).into_iter().map(|it| it.0));
        slots.sort();
        assert_eq!(slots, ["g0r0", "g2r0"], "after {delay_ms} ms");
    }
}

#[test]
fn machines_that_are_wrong_alike_do_not_outvote_a_sound_one() {
    for slots in [&["g0r0", "g1r0"][..], &["g0r0", "g2r0", "g3r0"]] {
        let mut world = start(shape());
        for slot in slots {
            world.inflict(Fault::MiscomputeAlike(holder(&world, slot)), FOR_GOOD);
        }
        let mut found = Vec::from_iter(blamed(&commit(&mut world, 6)).into_iter().map(|it| it.0));
        found.sort();
        assert_eq!(found, slots);
    }
}

/// The checker fails the run if a wrong gradient commits.
#[test]
fn machines_that_are_wrong_alike_are_found_although_every_sound_one_has_a_real_outlier() {
    for wrong in [&[0, 1, 2][..], &[1, 2, 3], &[0, 1], &[0, 2], &[3], &[]] {
        let mut world = start(Shape { spares_per_domain: 2, ..with_short_retries() });
        for group in (0..4).filter(|group| !wrong.contains(group)) {
            world.inflict(Fault::BadBatch(GroupId(group), Flaw::Outlier), Duration::ZERO);
        }
        commit(&mut world, 1);
        let slots = Vec::from_iter(wrong.iter().map(|group| format!("g{group}r0")));
        for slot in &slots {
            world.inflict(Fault::MiscomputeAlike(holder(&world, slot)), FOR_GOOD);
        }
        let changes = commit(&mut world, 6);
        let mut found = Vec::from_iter(blamed(&changes).into_iter().map(|it| it.0));
        found.sort();
        assert_eq!((found, skips(&changes).is_empty()), (slots, wrong.is_empty()));
    }
}

/// New batches do not help if the weights are why every gradient is an outlier.
#[test]
fn a_wrong_machine_is_found_although_all_gradients_have_grown_for_good() {
    for fault in [Fault::WrongSign, Fault::Miscompute] {
        let mut world = start(with_short_retries());
        world.inflict(Fault::BadBatch(GroupId(0), Flaw::FirstOfOutliers), Duration::ZERO);
        commit(&mut world, 1);
        world.inflict(fault(holder(&world, "g2r1")), FOR_GOOD);
        let changes = commit(&mut world, 4);
        let expected = vec![("g2r1".into(), Cause::Miscomputed)];
        assert_eq!((skips(&changes), blamed(&changes)), (vec![], expected));
    }
}

/// The only group with an ordinary gradient has an outlier too, which no other can confirm.
#[test]
fn a_replay_by_fewer_groups_gets_past_real_outliers() {
    let mut shape = Shape { spares_per_domain: 0, ..with_short_retries() };
    (shape.spec.groups, shape.spec.checkpoint_every_steps) = (3, 0);
    shape.spec.stored_sums = StoredSumsMode::Off;
    for outliers in [[0, 1], [0, 2], [1, 2]] {
        let mut world = start(shape.clone());
        for group in outliers {
            world.inflict(Fault::BadBatch(GroupId(group), Flaw::Outlier), Duration::ZERO);
        }
        // By then the outliers no longer count as usual.
        (0..20).for_each(|_| drop(commit(&mut world, 60)));
        let lost = ["g2r0", "g2r1"].map(|slot| holder(&world, slot));
        for node in world.host_nodes() {
            let away = if lost.contains(&node) { 10 * FOR_GOOD } else { Duration::from_secs(1) };
            world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, away);
        }
        assert_eq!(world.run_for(LIMIT), Ok(()));
        assert_eq!(world.run_state().unwrap().ending(), None, "{outliers:?}");
        assert!(world.counts().replayed_steps > 10);
    }
}

#[test]
fn a_gradient_that_has_vanished_does_not_commit_unless_another_group_confirms_it() {
    let mut world = start(with_short_retries());
    world.inflict(Fault::BadBatch(GroupId(1), Flaw::VanishesUnchecked), Duration::ZERO);
    let changes = commit(&mut world, 4);
    assert_eq!((skips(&changes), blamed(&changes)), (vec![(1, SkipReason::KeptFailing)], vec![]));
}

/// One group trained alone, so its outlier committed. In the replay, the other has no batch of its own.
#[test]
fn a_group_without_a_batch_confirms_an_outlier_in_a_replay() {
    let mut shape = Shape { spares_per_domain: 0, has_collectives: true, ..Shape::plain(2, 2) };
    (shape.spec.min_groups, shape.spec.stored_sums) = (1, StoredSumsMode::Off);
    let mut world = start(shape);
    let crash = |node| Fault::Crash { node, disk: Disk::Kept, loses_power: false };
    world.inflict(crash(holder(&world, "g1r0")), Duration::from_secs(8));
    world.inflict(Fault::BadBatch(GroupId(0), Flaw::Outlier), Duration::ZERO);
    // The limits forget the outlier over a few hundred steps.
    (0..6).for_each(|_| drop(commit(&mut world, 60)));
    let retries = world.run_state().unwrap().reviews().counts.retries;
    world.host_nodes().for_each(|node| world.inflict(crash(node), Duration::from_secs(1)));
    let has_replayed = |world: &World| {
        world.run_state().is_some_and(|it| it.restore().0 == 1 && it.position() > Step(8))
    };
    assert_eq!(world.run_until(Duration::from_secs(30), has_replayed), Ok(true));
    assert_eq!(world.run_state().unwrap().reviews().counts.retries, retries);
}

#[test]
fn the_log_names_the_steps_that_a_caught_machine_has_worked_on() {
    let mut world = start(shape());
    world.inflict(Fault::Miscompute(holder(&world, "g0r0")), FOR_GOOD);
    let evidence = commit(&mut world, 2).into_iter().find_map(|change| match change {
        Change::Fault { fault, .. } => Some(fault.evidence),
        _ => None,
    });
    let Some(Evidence::Recomputed { unchecked, .. }) = evidence else { panic!("{evidence:?}") };
    assert_eq!(unchecked, Some((Step(1), Step(3))));
}

#[test]
fn machines_that_go_wrong_after_they_have_agreed_with_older_ones_halt_nothing() {
    for slots in [["g2r1"; 3], ["g2r1", "g1r0", "g0r1"]] {
        let mut shape = Shape { spares_per_domain: 4, ..shape() };
        shape.spec.checks.sample_share = 1.0;
        let mut world = start(shape);
        for slot in slots {
            world.inflict(Fault::WrongSign(holder(&world, slot)), FOR_GOOD);
            assert_eq!(blamed(&commit(&mut world, 8)), [(slot.into(), Cause::Miscomputed)]);
        }
    }
}

fn spares(world: &World) -> Vec<Node> {
    let spec = world.run_state().unwrap().spec();
    let slots = spec.group_ids().flat_map(|group| spec.members(group));
    let holders = Vec::from_iter(slots.filter_map(|slot| world.holder(slot)));
    world.host_nodes().filter(|node| !holders.contains(node)).collect()
}

fn kill(world: &mut World, slot: &str) {
    let node = holder(world, slot);
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, FOR_GOOD);
}

fn names_script(world: &World) -> bool {
    let ending = world.run_state().and_then(|it| it.ending());
    matches!(ending, Some(Ending::Failed(why)) if why.hint.contains("the script"))
}

/// Each new host lacks a value outside the run's state. The checker allows no wrong step.
#[test]
fn a_difference_that_follows_the_age_of_the_hosts_halts_the_run_before_it_commits() {
    for (groups, killed) in [(2, 1), (3, 1), (3, 2), (4, 2), (4, 3)] {
        for min_groups in [1, groups] {
            let mut shape = Shape { spares_per_domain: 4, ..all_needed(groups) };
            (shape.spec.min_groups, shape.spec.checks.sample_share) = (min_groups, 0.0);
            let mut world = start(shape);
            let old = holder(&world, "g0r1");
            spares(&world).iter().for_each(|&it| world.inflict(Fault::Scale(it, 1), FOR_GOOD));
            (1..=killed).for_each(|group| kill(&mut world, &format!("g{group}r1")));
            let case = format!("{killed} of {groups} groups, quorum {min_groups}");
            assert_eq!(world.run_until(LIMIT, names_script), Ok(true), "{case}");
            assert!(!caught(&world).contains(&old), "{case}");
        }
    }
}

/// Under FSDP one new rank changes the gradients of its whole group, so no result names a rank.
#[test]
fn new_processes_do_not_outvote_an_older_one_that_has_left_the_dispute() {
    for (min_groups, tries) in [(1, 1), (1, 2), (2, 1), (2, 2)] {
        let mut shape = all_needed(2);
        (shape.spec.min_groups, shape.spec.checks.sample_share) = (min_groups, 0.0);
        let mut world = start(shape);
        spares(&world).iter().for_each(|&it| world.inflict(Fault::Scale(it, 1), FOR_GOOD));
        let renew = |world: &mut World, group: &str| {
            kill(world, &format!("{group}r0"));
            world.inflict(Fault::Scale(holder(world, &format!("{group}r1")), 1), FOR_GOOD);
        };
        renew(&mut world, "g1");
        let has_tried =
            |it: &World| it.run_state().is_some_and(|it| it.reviews().opinions.len() >= 4 * tries);
        assert_eq!(world.run_until(LIMIT, has_tried), Ok(true));
        renew(&mut world, "g0");
        let case = format!("{tries} tries, quorum {min_groups}");
        assert_eq!(world.run_until(LIMIT, names_script), Ok(true), "{case}");
    }
}

#[test]
fn a_new_host_that_differs_alone_is_evicted_before_its_gradient_commits() {
    for groups in [2, 3, 4] {
        let mut shape = Shape { spares_per_domain: 4, ..all_needed(groups) };
        (shape.spec.min_groups, shape.spec.checks.sample_share) = (1, 0.0);
        let mut world = start(shape);
        let mut faulty = Vec::new();
        // A replacement that has passed shows that the script is not the cause of the next case.
        for _ in 0..2 {
            let former = holder(&world, "g1r1");
            kill(&mut world, "g1r1");
            let is_replaced =
                |it: &World| it.holder("g1r1".parse().unwrap()).is_some_and(|it| it != former);
            assert_eq!(world.run_until(LIMIT, is_replaced), Ok(true));
            faulty.push(holder(&world, "g1r1"));
            world.inflict(Fault::Scale(holder(&world, "g1r1"), 1), FOR_GOOD);
            commit(&mut world, 12);
        }
        faulty.sort();
        assert_eq!(caught(&world), faulty, "{groups} groups");
    }
}

/// After `fault`, g1 misses a step, and its process then gives other gradients.
fn is_caught_on_its_return(fault: impl Fn(&World) -> Fault, lasts: Duration) -> bool {
    let mut shape = Shape { spares_per_domain: 0, ..shape() };
    shape.spec.checks.sample_share = 0.0;
    let mut world = start(shape);
    let node = holder(&world, "g1r1");
    world.inflict(fault(&world), lasts);
    let has_missed = |it: &World| {
        let groups = it.run_state().and_then(|it| it.steps().groups(it.committed()));
        groups.is_some_and(|it| !it.contains(GroupId(1)))
    };
    assert_eq!(world.run_until(LIMIT, has_missed), Ok(true));
    world.inflict(Fault::Scale(node, 1), FOR_GOOD);
    world.run_until(LIMIT, |it| it.run_state().is_some() && caught(it) == [node]) == Ok(true)
}

#[test]
fn a_process_that_has_missed_a_step_is_checked_like_a_new_one() {
    let pause = |it: &World| Fault::Pause(holder(it, "g1r1"));
    assert!(is_caught_on_its_return(pause, Duration::from_secs(20)));
}

#[test]
fn a_process_that_has_missed_a_step_for_a_skip_is_checked_like_a_new_one() {
    let bad_batch = |_: &World| Fault::BadBatch(GroupId(1), Flaw::NotFinite);
    assert!(is_caught_on_its_return(bad_batch, Duration::ZERO));
}

/// They have missed steps when they return, but they were wrong before that.
#[test]
fn two_caught_machines_that_keep_returning_halt_nothing() {
    let mut shape = Shape { spares_per_domain: 0, ..Shape::plain(4, 1) };
    shape.spec.min_groups = 2;
    let mut world = start(shape);
    for slot in ["g1r0", "g2r0"] {
        world.inflict(Fault::Miscompute(holder(&world, slot)), FOR_GOOD);
    }
    assert_eq!(world.run_for(LIMIT), Ok(()));
    assert_eq!(world.run_state().unwrap().ending(), None);
}

#[test]
fn a_restore_does_not_spare_a_new_process_its_check() {
    let mut shape = all_needed(3);
    shape.spec.checks.sample_share = 0.0;
    let mut world = start(shape);
    commit(&mut world, 4);
    let to = world.run_state().unwrap().catalog().iter().last().unwrap().step;
    let former = holder(&world, "g1r1");
    kill(&mut world, "g1r1");
    let is_replaced =
        |it: &World| it.holder("g1r1".parse().unwrap()).is_some_and(|it| it != former);
    assert_eq!(world.run_until(LIMIT, is_replaced), Ok(true));
    let node = holder(&world, "g1r1");
    world.inflict(Fault::Scale(node, 1), FOR_GOOD);
    world.command(Command::Plan(PlanChange::Rewind { to }));
    let is_restored = |it: &World| it.run_state().is_some_and(|it| it.restored_from() == to);
    assert_eq!(world.run_until(LIMIT, is_restored), Ok(true));
    commit(&mut world, 4);
    assert_eq!(caught(&world), [node]);
}

#[test]
fn noise_costs_no_new_host() {
    for (groups, seed) in [2, 3, 4].into_iter().flat_map(|it| (0..3).map(move |seed| (it, seed))) {
        let mut world = noisy(groups, seed, 0.0);
        for slot in ["g0r0", "g1r1"] {
            kill(&mut world, slot);
            assert_eq!(skips(&commit(&mut world, 8)), []);
        }
        assert_eq!(caught(&world), [], "{groups} groups, seed {seed}");
    }
}

#[test]
fn a_step_that_a_hang_has_made_late_does_not_wait_for_the_check_of_a_new_host() {
    let pass = Duration::from_secs(20);
    let mut world = start(Shape { compute_time: pass, ..shape() });
    kill(&mut world, "g1r0");
    let has_all = |it: &World| it.run_state().is_some_and(|it| it.participants().len() == 4);
    assert_eq!(world.run_for(pass / 2), Ok(()));
    assert_eq!(world.run_until(LIMIT, has_all), Ok(true));
    world.inflict(Fault::Hang { node: holder(&world, "g2r0"), is_deaf: false }, FOR_GOOD);
    (0..6).for_each(|nth| commit_in_time(&mut world, pass, &format!("step {nth}")));
}

#[test]
fn each_new_host_is_sampled_at_once_and_the_next_sample_comes_that_much_later() {
    let mut shape = Shape { spares_per_domain: 2, ..shape() };
    shape.spec.checks.sample_share = 0.02;
    let mut world = start(shape);
    let samples = |world: &mut World, steps| {
        let is_sample =
            |it: &&_| matches!(it, Change::Reviewed { review: Review::Sample { .. }, .. });
        commit(world, steps).iter().filter(is_sample).count()
    };
    // Without a fault, a sample would be due about every 50 to 75 steps.
    assert_eq!(samples(&mut world, 10), 0);
    // Any other return is a trial, which is no sample.
    let after_drains = ["g2r1", "g1r0"].map(|slot| {
        world.inflict(Fault::Drain(holder(&world, slot)), FOR_GOOD);
        samples(&mut world, 10)
    });
    assert_eq!(after_drains, [1, 1]);
    assert_eq!(samples(&mut world, 60), 0);
    assert_eq!(samples(&mut world, 50), 0);
    assert_eq!(samples(&mut world, 70), 1);
}

#[test]
fn a_sample_keeps_the_communicators_and_a_fault_does_not() {
    let mut shape = Shape { own_exchange: true, ..shape() };
    shape.spec.checks.sample_share = 0.2;
    let mut world = start(shape);
    let before = world.run_state().unwrap().round();
    commit(&mut world, 30);
    let after = world.run_state().unwrap().round();
    assert!(after.generation > before.generation && after.connected_in == before.connected_in);

    let node = holder(&world, "g2r1");
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, FOR_GOOD);
    commit(&mut world, 3);
    assert!(world.run_state().unwrap().round().connected_in > after.generation);
}

#[test]
fn a_caught_machine_that_no_spare_replaces_is_checked_when_it_returns() {
    let mut world = start(Shape { spares_per_domain: 0, ..shape() });
    let node = holder(&world, "g2r1");
    world.inflict(Fault::Miscompute(node), Duration::from_secs(3));
    world.inflict(Fault::WrongSign(node), FOR_GOOD);
    let changes = commit(&mut world, 60);
    let returns = blamed(&changes).len();
    assert!((3..8).contains(&returns), "each quarantine is twice as long: {changes:#?}");
}

#[test]
fn trouble_everywhere_that_passes_within_a_minute_costs_no_batch_and_no_host() {
    for (seconds, delay_ms) in [(1, 0), (3, 990), (20, 500), (55, 0)] {
        let mut world = start(Shape { jitter: 0.1, ..shape() });
        assert_eq!(world.run_for(Duration::from_millis(delay_ms)), Ok(()));
        for node in world.host_nodes() {
            world.inflict(Fault::Nan(node), Duration::from_secs(seconds));
        }
        let changes = commit(&mut world, 6);
        assert_eq!(skips(&changes), []);
        assert!(!changes.iter().any(|it| matches!(it, Change::Assigned { .. })), "{changes:#?}");
    }
}

#[test]
fn trouble_everywhere_that_outlasts_the_retries_costs_no_batch() {
    for seconds in [58, 61, 64, 200] {
        let mut world = start(shape());
        world
            .host_nodes()
            .for_each(|it| world.inflict(Fault::Nan(it), Duration::from_secs(seconds)));
        assert_eq!(world.run_until(FOR_GOOD, |it| it.committed() > Step(5)), Ok(true));
        assert_eq!(skips(&world.take_changes()), []);
    }
}

#[test]
fn trouble_that_lasts_halts_the_run_and_costs_no_batch() {
    let mut shape = shape();
    shape.spec.checks.skip_budget = 0.002;
    let mut world = start(shape);
    world.host_nodes().for_each(|node| world.inflict(Fault::Nan(node), FOR_GOOD));
    let has_halted = |world: &World| world.run_state().is_some_and(|it| it.ending().is_some());
    assert_eq!(world.run_until(FOR_GOOD, has_halted), Ok(true));
    let changes = world.take_changes();
    assert_eq!((skips(&changes).len(), blamed(&changes), world.committed()), (0, vec![], Step(3)));
    let ending = world.run_state().unwrap().ending();
    assert!(matches!(ending, Some(Ending::Failed(why)) if why.kind == RefusalKind::BadData));
}

#[test]
fn a_run_of_one_group_tries_a_failing_batch_on_a_spare() {
    let mut world = start(Shape::plain(1, 2));
    world.inflict(Fault::Nan(holder(&world, "g0r1")), FOR_GOOD);
    assert_eq!(skips(&commit(&mut world, 3)), []);
    world.inflict(Fault::BadBatch(GroupId(0), Flaw::NotFinite), Duration::ZERO);
    assert_eq!(skips(&commit(&mut world, 3)), [(0, SkipReason::KeptFailing)]);
}

#[test]
fn a_faulty_spare_does_not_move_into_a_group_whose_control_has_worked() {
    for (ranks, has_collectives) in [(2, true), (3, false), (3, true)] {
        for slot in ["g0r0", "g0r1"] {
            let mut shape = Shape { has_collectives, ..Shape::plain(1, ranks) };
            shape.spec.timeouts.step_retry = Duration::from_secs(30);
            let mut world = start(shape);
            world.inflict(Fault::Nan(holder(&world, slot)), FOR_GOOD);
            assert_eq!(skips(&commit(&mut world, 3)), []);
            world.inflict(Fault::BadBatch(GroupId(0), Flaw::NotFinite), Duration::ZERO);
            assert_eq!(skips(&commit(&mut world, 3)), [(0, SkipReason::KeptFailing)]);
        }
    }
}

/// The two groups used to take turns, each evicted for failing while it trained alone.
#[test]
fn bad_batches_of_a_lone_group_and_of_the_one_that_returns_are_both_skipped() {
    let mut world = start(Shape { spares_per_domain: 0, ..Shape::plain(2, 2) });
    for group in [0, 1] {
        world.inflict(Fault::BadBatch(GroupId(group), Flaw::NotFinite), Duration::ZERO);
    }
    commit(&mut world, 1);
    world.inflict(Fault::Pause(holder(&world, "g1r0")), Duration::from_secs(12));
    let changes = commit(&mut world, 3);
    assert_eq!(skips(&changes).len(), 2);
    assert!(blamed(&changes).iter().all(|(_, cause)| *cause != Cause::FailedAlone));
}

#[test]
fn a_change_of_leader_or_a_blackout_at_any_stage_changes_no_verdict() {
    type Case = (fn(&mut World), usize);
    let cases: [Case; _] = [
        (|it| it.inflict(Fault::BadBatch(GroupId(1), Flaw::NotFinite), Duration::ZERO), 1),
        (|it| it.inflict(Fault::BadBatch(GroupId(1), Flaw::LossSpike), Duration::ZERO), 4),
        (|it| it.inflict(Fault::Miscompute(holder(it, "g1r0")), FOR_GOOD), 0),
        (|it| it.host_nodes().for_each(|n| it.inflict(Fault::Nan(n), Duration::from_secs(9))), 0),
    ];
    for (inflict, skipped) in cases {
        for (delay_ms, is_blackout) in (0..14).flat_map(|n| [(n * 400, false), (n * 400, true)]) {
            let mut world = start(shape());
            inflict(&mut world);
            assert_eq!(world.run_for(Duration::from_millis(delay_ms)), Ok(()));
            let leader = world.leader();
            for node in world.nodes().filter(|&node| is_blackout || Some(node) == leader) {
                let crash = Fault::Crash { node, disk: Disk::Kept, loses_power: true };
                world.inflict(crash, Duration::from_secs(2));
            }
            commit(&mut world, 8);
            let log = world.run_state().unwrap().steps().skipped();
            assert_eq!(log.len(), skipped, "after {delay_ms} ms: {log:?}");
        }
    }
}

/// Both machines give NaNs, and a drain replaces the one that checked before its next step could
/// show that. The drain comes a little later each time.
#[test]
fn a_batch_is_not_skipped_on_the_word_of_a_machine_that_has_since_been_replaced() {
    for tenths in 0..20 {
        let mut world = start(Shape::plain(2, 1));
        let [checker, other] = ["g0r0", "g1r0"].map(|slot| holder(&world, slot));
        world.inflict(Fault::Nan(other), Duration::from_secs(6));
        assert_eq!(world.run_for(Duration::from_millis(100 * tenths)), Ok(()));
        world.inflict(Fault::Drain(checker), Duration::ZERO);
        let left = Duration::from_millis(1500).saturating_sub(Duration::from_millis(100 * tenths));
        assert_eq!(world.run_for(left), Ok(()));
        world.inflict(Fault::Nan(checker), Duration::from_secs(6));
        assert_eq!(skips(&commit(&mut world, 5)), []);
    }
}

/// The hang comes at any time in the step, and strikes a group that checks or one that has yet to
/// finish its own batch. It may add 30 s to the step.
#[test]
fn a_hang_and_a_bad_batch_in_one_long_step_cost_no_more_than_one_failure_may() {
    let pass = Duration::from_secs(18);
    for (groups, min_groups, hung, delay_s) in
        [(4, 1, "g0r0", 1), (3, 1, "g0r1", 1), (4, 1, "g0r0", 19), (4, 1, "g2r1", 19)]
    {
        // After eight steps the leader has learnt a shorter margin, and evicts during the check.
        for (warm_steps, own_exchange) in [(0, false), (5, true)] {
            let mut shape = Shape { compute_time: pass, own_exchange, ..shape() };
            (shape.spec.groups, shape.spec.min_groups) = (groups, min_groups);
            let mut world = start(shape);
            commit(&mut world, warm_steps);
            world.inflict(Fault::BadBatch(GroupId(1), Flaw::NotFinite), Duration::ZERO);
            commit(&mut world, 1);
            assert_eq!(world.run_for(Duration::from_secs(delay_s)), Ok(()));
            world.inflict(Fault::Hang { node: holder(&world, hung), is_deaf: false }, FOR_GOOD);
            let step = world.committed();
            let verdict =
                world.run_until(pass + Duration::from_secs(30), |it| it.committed() > step);
            assert_eq!(verdict, Ok(true), "{groups} groups, {hung}, {delay_s} s, {warm_steps}");
        }
    }
}

/// The checkers have their own gradients already, and must not have to compute those again.
#[test]
fn a_group_that_fails_while_its_batch_is_checked_costs_the_others_no_further_pass() {
    let pass = Duration::from_secs(18);
    for delay_s in [19, 35] {
        let mut world = start(Shape { compute_time: pass, ..shape() });
        world.inflict(Fault::BadBatch(GroupId(1), Flaw::NotFinite), Duration::ZERO);
        commit(&mut world, 1);
        let (step, delay) = (world.committed(), Duration::from_secs(delay_s));
        assert_eq!(world.run_for(delay), Ok(()));
        let node = holder(&world, "g1r0");
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, FOR_GOOD);
        let rest = pass * 2 + Duration::from_secs(3) - delay;
        assert_eq!(world.run_until(rest, |it| it.committed() > step), Ok(true), "{delay_s} s");
        // The group is checked when it returns from the skip, which takes one pass.
        let goal = Step(world.committed().0 + 5);
        assert_eq!(world.run_until(LIMIT + pass, |it| it.committed() >= goal), Ok(true));
        assert_eq!(skips(&world.take_changes()), [(1, SkipReason::NotFinite)]);
    }
}

#[test]
fn two_groups_that_both_give_nans_try_a_spare_before_a_batch_is_skipped() {
    for min_groups in [1, 2] {
        let mut shape = Shape::plain(2, 2);
        shape.spec.min_groups = min_groups;
        let mut world = start(shape);
        let bad = ["g0r1", "g1r0"].map(|slot| holder(&world, slot));
        bad.iter().for_each(|&node| world.inflict(Fault::Nan(node), FOR_GOOD));
        assert_eq!(skips(&commit(&mut world, 6)), []);
        assert!(["g0r1", "g1r0"].iter().all(|slot| !bad.contains(&holder(&world, slot))));
    }
}

#[test]
fn a_long_step_in_which_a_batch_was_checked_is_not_sampled_too() {
    let mut shape = Shape { compute_time: Duration::from_secs(19), ..Shape::plain(3, 1) };
    (shape.spec.min_groups, shape.spec.checks.sample_share) = (1, 0.28);
    let mut world = World::new(shape, 0, Detail::Log);
    let limit = Duration::from_secs(600);
    assert_eq!(world.run_until(limit, |world| world.committed() == Step(2)), Ok(true));
    world.inflict(Fault::BadBatch(GroupId(0), Flaw::NotFinite), Duration::ZERO);
    world.take_changes();
    assert_eq!(world.run_until(limit, |world| world.committed() == Step(4)), Ok(true));
    let is_sample =
        |it: &Change| matches!(it, Change::Reviewed { review: Review::Sample { .. }, .. });
    assert!(!world.take_changes().iter().any(is_sample));
}

/// Runs until the next commit, which may be 30 s later than that of a step without faults.
#[track_caller]
fn commit_in_time(world: &mut World, pass: Duration, case: &str) {
    let step = world.committed();
    let verdict = world.run_until(pass + Duration::from_secs(30), |it| it.committed() > step);
    let summary: Vec<_> = world.take_trace().iter().map(ToString::to_string).collect();
    assert_eq!(verdict, Ok(true), "{case}: {summary:#?}");
}

/// The one sound group can check only one of the two doubtful batches in a pass.
#[test]
fn a_long_step_with_two_doubtful_batches_leaves_one_for_a_later_step() {
    let pass = Duration::from_secs(20);
    let mut shape = Shape { compute_time: pass, ..shape() };
    (shape.spec.groups, shape.spec.min_groups) = (3, 1);
    let mut world = start(shape);
    world.inflict(Fault::BadBatch(GroupId(0), Flaw::NotFinite), Duration::ZERO);
    commit(&mut world, 1);
    world.inflict(Fault::Nan(holder(&world, "g1r0")), FOR_GOOD);
    (0..10).for_each(|nth| commit_in_time(&mut world, pass, &format!("step {nth}")));
    let changes = world.take_changes();
    assert_eq!(skips(&changes), [(0, SkipReason::NotFinite)]);
    assert_eq!(blamed(&changes), [("g1r0".into(), Cause::NonFinite)]);
}

#[test]
fn a_long_step_whose_only_checker_of_a_batch_hangs_is_in_time() {
    let pass = Duration::from_secs(20);
    for hung in ["g2r0", "g3r1"] {
        let mut shape = Shape { compute_time: pass, ..shape() };
        shape.spec.min_groups = 1;
        let mut world = start(shape);
        for slot in ["g0r0", "g1r0"] {
            world.inflict(Fault::Nan(holder(&world, slot)), FOR_GOOD);
        }
        let is_checking =
            |it: &World| it.run_state().is_some_and(|it| !it.reviews().checks.is_empty());
        assert_eq!(world.run_until(LIMIT, is_checking), Ok(true));
        world.inflict(Fault::Hang { node: holder(&world, hung), is_deaf: false }, FOR_GOOD);
        commit_in_time(&mut world, Duration::ZERO, hung);
    }
}

#[test]
fn a_long_step_in_whose_sampled_check_a_host_hangs_is_in_time() {
    let mut shape = Shape { compute_time: Duration::from_secs(20), ..shape() };
    shape.spec.checks.sample_share = 0.3;
    let mut world = start(shape);
    let is_checking = |it: &World| it.run_state().is_some_and(|it| !it.reviews().checks.is_empty());
    assert_eq!(world.run_until(FOR_GOOD, is_checking), Ok(true));
    world.inflict(Fault::Hang { node: holder(&world, "g1r0"), is_deaf: false }, FOR_GOOD);
    commit_in_time(&mut world, Duration::ZERO, "");
}

/// A wrong sign shows only in a sample, and it takes a third group to tell whose it is.
#[test]
fn a_long_step_puts_off_a_third_opinion_and_the_wrong_host_is_still_caught() {
    let pass = Duration::from_secs(20);
    let mut shape = Shape { compute_time: pass, ..shape() };
    (shape.spec.checks.sample_share, shape.spec.min_groups) = (0.2, 1);
    let mut world = start(shape);
    let is_checking = |it: &World| it.run_state().is_some_and(|it| !it.reviews().checks.is_empty());
    assert_eq!(world.run_until(FOR_GOOD, is_checking), Ok(true));
    world.inflict(Fault::WrongSign(holder(&world, "g2r1")), FOR_GOOD);
    commit_in_time(&mut world, Duration::ZERO, "the sampled step");
    // The checker allows no wrong step, so the host must not work again without a check.
    (0..6).for_each(|nth| commit_in_time(&mut world, pass, &format!("step {nth}")));
    assert_eq!(blamed(&world.take_changes()), [("g2r1".into(), Cause::Miscomputed)]);
}

/// Groups of one rank, after this many steps.
fn with_long_passes(shape: Shape, pass_s: u64, steps: u64) -> World {
    let shape = Shape { compute_time: Duration::from_secs(pass_s), ..shape };
    let mut world = World::new(shape, 0, Detail::Summary);
    assert_eq!(world.run_until(FOR_GOOD, |it| it.committed() >= Step(steps)), Ok(true));
    world
}

#[test]
fn a_bad_batch_costs_under_30_s_beside_a_host_that_owes_a_check() {
    for (slot, group) in [("g2r0", 0), ("g0r0", 2)] {
        for steps in 3..9 {
            let shape = Shape { has_collectives: true, spares_per_domain: 0, ..Shape::plain(3, 1) };
            let mut world = with_long_passes(shape, 16, 2);
            world.inflict(Fault::Nan(holder(&world, slot)), FOR_GOOD);
            (0..steps).for_each(|_| drop(commit(&mut world, 1)));
            world.inflict(Fault::BadBatch(GroupId(group), Flaw::NotFinite), Duration::ZERO);
            let case = format!("{slot}, after {steps} steps");
            (0..12).for_each(|_| commit_in_time(&mut world, Duration::from_secs(17), &case));
            assert_eq!(skips(&world.take_changes()), [(group, SkipReason::NotFinite)], "{case}");
        }
    }
}

/// The checker allows no wrong step.
#[test]
fn a_subtly_wrong_host_costs_under_30_s() {
    for (groups, min_groups) in [(4, 3), (4, 2), (4, 1), (3, 2), (3, 1), (7, 6), (7, 3)] {
        let mut shape = Shape::plain(groups, 1);
        (shape.spec.min_groups, shape.spec.checks.sample_share) = (min_groups, 0.1);
        // A run without faults shows which step has the first sample.
        let mut sound = with_long_passes(shape.clone(), 18, 1);
        let has_sample = |it: &World| it.run_state().unwrap().reviews().sampled_at > Step(0);
        assert_eq!(sound.run_until(FOR_GOOD, has_sample), Ok(true));
        for group in 0..groups {
            let mut world = with_long_passes(shape.clone(), 18, sound.committed().0);
            let node = holder(&world, &format!("g{group}r0"));
            world.inflict(Fault::WrongSign(node), FOR_GOOD);
            let case = format!("g{group} of {groups}, quorum {min_groups}");
            (0..8).for_each(|_| commit_in_time(&mut world, Duration::from_secs(19), &case));
            assert_eq!(caught(&world), [node], "{case}");
        }
    }
}

#[test]
fn a_step_with_no_time_for_any_check_goes_on_without_the_doubtful_group() {
    for is_the_batch in [false, true] {
        let mut world = with_long_passes(Shape::plain(3, 1), 35, 3);
        let node = holder(&world, "g1r0");
        let bad_batch = Fault::BadBatch(GroupId(1), Flaw::NotFinite);
        world.inflict(if is_the_batch { bad_batch } else { Fault::Nan(node) }, FOR_GOOD);
        // A bad batch is the one after that in flight.
        (0..1 + u32::from(is_the_batch))
            .for_each(|_| commit_in_time(&mut world, Duration::from_secs(35), ""));
        let changes = Vec::from_iter((0..6).flat_map(|_| commit(&mut world, 1)));
        assert_eq!(skips(&changes).len(), usize::from(is_the_batch));
        assert_eq!(caught(&world), Vec::from_iter((!is_the_batch).then_some(node)));
    }
}

#[test]
fn a_group_with_long_and_noisy_passes_returns_after_it_was_put_off() {
    let mut world = with_long_passes(declaring_noise(Shape::plain(4, 1)), 20, 3);
    world.host_nodes().for_each(|node| world.inflict(Fault::Noisy(node), FOR_GOOD));
    kill(&mut world, "g1r0");
    assert_eq!(world.run_for(FOR_GOOD / 6), Ok(()));
    world.inflict(Fault::BadBatch(GroupId(1), Flaw::NotFinite), Duration::ZERO);
    world.inflict(Fault::Nan(holder(&world, "g2r0")), Duration::from_secs(45));
    assert_eq!(world.run_for(FOR_GOOD / 4), Ok(()));
    world.take_changes();
    assert_eq!(short_steps(&commit(&mut world, 3)), 0);
}

/// A batch that needs two checks in a row would otherwise be put off whenever its group is back.
#[test]
fn a_long_step_puts_a_doubtful_batch_off_only_once() {
    let mut shape = Shape { compute_time: Duration::from_secs(20), ..with_short_retries() };
    shape.spec.checks.sample_share = 0.0;
    let run = |shape, flaw| {
        let mut world = start(shape);
        world.inflict(Fault::BadBatch(GroupId(1), flaw), Duration::ZERO);
        assert_eq!(world.run_for(FOR_GOOD / 2), Ok(()));
        world
    };
    let changes = run(shape.clone(), Flaw::VanishesUnchecked).take_changes();
    assert_eq!(skips(&changes), [(1, SkipReason::KeptFailing)]);
    assert!(short_steps(&changes) <= 3, "{}", short_steps(&changes));

    shape.spec.checks.skip_budget = 0.0;
    let world = run(shape, Flaw::NotFinite);
    let ending = world.run_state().unwrap().ending();
    assert!(matches!(ending, Some(Ending::Failed(it)) if it.kind == RefusalKind::BadData));
}

/// The hosts that were caught computing wrongly, whether or not they had a slot by then.
fn caught(world: &World) -> Vec<Node> {
    let run_state = world.run_state().unwrap();
    let faults = run_state.faults().iter().filter(|it| it.fault.cause.is_wrong_result());
    let names = Vec::from_iter(faults.map(|it| &*run_state.assignments().host(it.fault.host).name));
    world.host_nodes().filter(|&node| names.contains(&world.name(node))).collect()
}

/// Groups that are all needed, with two spares for each rank.
fn all_needed(groups: u32) -> Shape {
    let mut shape = Shape { spares_per_domain: 2, ..with_short_retries() };
    (shape.spec.groups, shape.spec.min_groups) = (groups, groups);
    shape
}

#[track_caller]
fn assert_halts_at_once(world: &mut World) {
    let step = world.committed();
    let has_halted = |world: &World| world.run_state().is_some_and(|it| it.ending().is_some());
    assert_eq!(world.run_until(LIMIT, has_halted), Ok(true));
    let Some(Ending::Failed(why)) = world.run_state().unwrap().ending() else { panic!() };
    assert!(why.cause.contains("got different gradients"), "{why}");
    assert_eq!((world.committed(), caught(world)), (step, vec![]));
}

/// Here and below, the checker fails the run if a wrong gradient commits.
#[test]
fn a_machine_that_is_wrong_from_the_first_step_is_caught_and_no_other() {
    let cases: [(_, &[_]); _] = [
        (2, &["g0r0"]),
        (2, &["g1r1"]),
        (3, &["g0r0"]),
        (4, &["g0r0", "g1r0"]),
        (4, &["g0r0", "g2r0"]),
    ];
    for (groups, slots) in cases {
        for power in [-14, 14] {
            let mut world = World::new(all_needed(groups), 0, Detail::Summary);
            let has_begun = |it: &World| it.run_state().is_some_and(|it| it.phase().is_working());
            let mut twin = World::new(all_needed(groups), 0, Detail::Nothing);
            assert_eq!(twin.run_until(LIMIT, has_begun), Ok(true));
            let mut faulty = Vec::from_iter(slots.iter().map(|slot| holder(&twin, slot)));
            // The norm is that of the whole group, so a small one needs all of its ranks.
            if power < 0 {
                let mates =
                    slots.iter().flat_map(|it| [0, 1].map(|rank| format!("{}{rank}", &it[..3])));
                faulty = mates.map(|slot| holder(&twin, &slot)).collect();
            }
            faulty.iter().for_each(|&node| world.inflict(Fault::Scale(node, power), FOR_GOOD));
            assert_eq!(skips(&commit(&mut world, 5)), []);
            faulty.sort();
            assert_eq!(caught(&world), faulty, "{groups} groups, {slots:?}, {power}");
        }
    }
}

#[test]
fn a_gross_error_soon_after_a_real_outlier_is_caught() {
    let mut world = start(shape());
    world.inflict(Fault::BadBatch(GroupId(0), Flaw::Outlier), Duration::ZERO);
    commit(&mut world, 5);
    let node = holder(&world, "g1r0");
    world.inflict(Fault::Scale(node, 10), FOR_GOOD);
    commit(&mut world, 4);
    assert_eq!(caught(&world), [node]);
}

#[test]
fn a_spare_shows_which_of_two_groups_is_wrong_whenever_the_leader_changes() {
    for (slot, min_groups) in [("g0r0", 1), ("g1r1", 1), ("g0r1", 2), ("g1r0", 2)] {
        for delay_s in 0..14 {
            let mut shape = all_needed(2);
            (shape.spec.min_groups, shape.spec.checks.sample_share) = (min_groups, 1.0);
            let mut world = start(shape);
            let node = holder(&world, slot);
            world.inflict(Fault::Scale(node, 1), FOR_GOOD);
            assert_eq!(world.run_for(Duration::from_secs(delay_s)), Ok(()));
            let crash =
                Fault::Crash { node: world.leader().unwrap(), disk: Disk::Kept, loses_power: true };
            world.inflict(crash, Duration::from_secs(2));
            assert_eq!(skips(&commit(&mut world, 5)), []);
            assert_eq!(caught(&world), [node], "{slot}, {delay_s} s");
        }
    }
}

#[test]
fn two_groups_that_disagree_halt_without_a_spare_unless_their_noise_is_declared() {
    let mut shape = Shape { spares_per_domain: 0, ..all_needed(2) };
    (shape.spec.min_groups, shape.spec.checks.sample_share) = (1, 1.0);
    let mut world = start(shape.clone());
    world.inflict(Fault::Scale(holder(&world, "g1r0"), 1), FOR_GOOD);
    assert_halts_at_once(&mut world);

    for spares_per_domain in [0, 2] {
        let mut world = start(declaring_noise(Shape { spares_per_domain, ..shape.clone() }));
        world.host_nodes().for_each(|node| world.inflict(Fault::Noisy(node), FOR_GOOD));
        (0..10).for_each(|_| assert_eq!(skips(&commit(&mut world, 10)), []));
        let counts = world.run_state().unwrap().reviews().counts;
        assert!(
            counts.caught == 0 && counts.retries == 0 && counts.recomputed >= 200,
            "{counts:?}"
        );
    }
}

/// The hosts that gave up their slots are spares now, but nothing is left for them to try.
#[test]
fn a_dispute_that_spares_have_not_settled_halts_without_waiting_for_more() {
    let mut shape = all_needed(2);
    (shape.spec.min_groups, shape.spec.checks.sample_share) = (1, 1.0);
    shape.spec.timeouts.step_retry = LIMIT / 6;
    let mut world = start(shape);
    let faulty = [holder(&world, "g1r0")].into_iter().chain(spares(&world));
    for (node, power) in faulty.zip([1, -1, 2, -2, 3, -3, 4, -4, 5]) {
        world.inflict(Fault::Scale(node, power), FOR_GOOD);
    }
    assert_halts_at_once(&mut world);
}

#[test]
fn a_contradicted_gradient_does_not_commit_when_the_group_that_contradicts_it_has_gone() {
    let mut shape = Shape { spares_per_domain: 0, ..all_needed(2) };
    (shape.spec.min_groups, shape.spec.checks.sample_share) = (1, 1.0);
    let mut world = start(shape);
    world.inflict(Fault::Scale(holder(&world, "g0r0"), 1), FOR_GOOD);
    let is_disputed = |it: &World| it.run_state().is_some_and(|it| it.reviews().back_offs > 0);
    assert_eq!(world.run_until(LIMIT, is_disputed), Ok(true));
    let node = holder(&world, "g1r0");
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, FOR_GOOD);
    assert_halts_at_once(&mut world);
}

#[test]
fn a_caught_machine_does_not_end_its_probation_by_disagreeing_with_the_only_other_group() {
    // With one host in each group, the lost group leaves none that could replace the caught one.
    let mut shape = Shape { spares_per_domain: 0, ..Shape::plain(3, 1) };
    shape.spec.min_groups = 1;
    let mut world = start(shape);
    let (faulty, node) = (holder(&world, "g0r0"), holder(&world, "g2r0"));
    world.inflict(Fault::Miscompute(faulty), Duration::from_secs(2));
    world.inflict(Fault::Scale(faulty, 1), FOR_GOOD);
    commit(&mut world, 10);
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, FOR_GOOD);
    (0..3).for_each(|_| drop(commit(&mut world, 30)));
    assert_eq!(caught(&world), [faulty]);
}

#[test]
fn one_machine_that_trips_a_limit_on_spikes_gets_no_batch_skipped() {
    for groups in [2, 4] {
        let mut shape = all_needed(groups);
        shape.spec.checks.grad_norm_spike_factor = Some(2.0);
        let mut world = start(shape);
        let node = holder(&world, "g1r0");
        world.inflict(Fault::Scale(node, 2), FOR_GOOD);
        assert_eq!((skips(&commit(&mut world, 6)), caught(&world)), (vec![], vec![node]));
    }
}

#[test]
fn a_passing_spike_of_a_lone_group_or_a_stand_in_gets_no_batch_skipped() {
    for (groups, slot) in [(2, "g0r0"), (3, "g0r0"), (3, "g1r0")] {
        for delay_ms in [250, 750, 1250, 1750] {
            let mut shape = Shape::plain(groups, 1);
            shape.spec.min_groups = groups - 1;
            shape.spec.checks.grad_norm_spike_factor = Some(2.0);
            if groups == 3 {
                shape.spec.global_batch = spareline_protocol::GlobalBatch::Constant;
            }
            let mut world = start(shape);
            let kept =
                Vec::from_iter((0..groups - 1).map(|it| holder(&world, &format!("g{it}r0"))));
            for node in world.host_nodes().filter(|it| !kept.contains(it)) {
                world
                    .inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, FOR_GOOD);
            }
            commit(&mut world, 5);
            assert_eq!(world.run_for(Duration::from_millis(delay_ms)), Ok(()));
            world.inflict(Fault::Scale(holder(&world, slot), 2), Duration::from_millis(600));
            assert_eq!(skips(&commit(&mut world, 4)), []);
        }
    }
}

/// Each new host lacks a value that the script keeps outside the run's state.
#[test]
fn two_new_hosts_do_not_outvote_the_only_old_one() {
    let mut shape = all_needed(2);
    shape.spec.checks.sample_share = 1.0;
    let mut world = start(shape);
    let old = ["g0r0", "g0r1", "g1r0", "g1r1"].map(|slot| holder(&world, slot));
    for node in world.host_nodes().filter(|node| !old.contains(node)) {
        world.inflict(Fault::Scale(node, 1), FOR_GOOD);
    }
    world.inflict(Fault::Crash { node: old[2], disk: Disk::Kept, loses_power: false }, FOR_GOOD);
    assert_eq!(world.run_for(Duration::from_millis(100)), Ok(()));
    assert_halts_at_once(&mut world);
    let ending = world.run_state().unwrap().ending();
    assert!(matches!(ending, Some(Ending::Failed(why)) if why.hint.contains("the script")));
}

#[test]
fn one_rank_whose_gradient_has_vanished_is_caught_at_once() {
    for groups in [2, 3] {
        let mut world = start(all_needed(groups));
        let node = holder(&world, "g1r0");
        world.inflict(Fault::Scale(node, -14), FOR_GOOD);
        assert_eq!((skips(&commit(&mut world, 4)), caught(&world)), (vec![], vec![node]));
    }
}

/// Every host's passes are very noisy, and the run has declared that.
fn noisy(groups: u32, seed: u64, sample_share: f64) -> World {
    let mut shape = declaring_noise(all_needed(groups));
    shape.spec.checks.sample_share = sample_share;
    let mut world = World::new(shape, seed, Detail::Summary);
    world.host_nodes().for_each(|node| world.inflict(Fault::Noisy(node), FOR_GOOD));
    commit(&mut world, 3);
    world
}

#[test]
fn noise_convicts_nobody_although_two_results_agree_by_chance() {
    for (groups, seed) in [2, 3, 4].into_iter().flat_map(|it| (0..3).map(move |seed| (it, seed))) {
        let mut world = noisy(groups, seed, 1.0);
        (0..10).for_each(|_| assert_eq!(skips(&commit(&mut world, 10)), []));
        assert_eq!(caught(&world), [], "{groups} groups, seed {seed}");
    }
}

#[test]
fn noise_gets_no_real_outlier_skipped() {
    for flaw in [Flaw::Outlier, Flaw::FirstOfOutliers] {
        for (groups, sample_share) in [(2, 0.0), (2, 1.0), (3, 0.0), (4, 0.0)] {
            let mut world = noisy(groups, 0, sample_share);
            world.inflict(Fault::BadBatch(GroupId(0), flaw), Duration::ZERO);
            let skipped = Vec::from_iter((0..5).flat_map(|_| skips(&commit(&mut world, 4))));
            assert_eq!((skipped, caught(&world)), (vec![], vec![]), "{flaw:?}, {groups} groups");
        }
    }
}

/// Both machines make gross errors that change from pass to pass. One gets a single pass right.
fn err_grossly_for_a_while(world: &mut World) {
    let (first, second) = (holder(world, "g0r0"), holder(world, "g1r0"));
    let err_for = |world: &mut World, node, passes: u64| {
        for nth in 1..=passes {
            world.inflict(Fault::Miscompute(node), Duration::from_millis(1500 * nth));
        }
    };
    err_for(world, first, 7);
    err_for(world, second, 1);
    assert_eq!(world.run_for(Duration::from_millis(2500)), Ok(()));
    err_for(world, second, 5);
}

#[test]
fn noise_does_not_explain_outliers_of_a_batch_that_has_had_an_ordinary_gradient() {
    for determinism in [Determinism::Always, Determinism::Never] {
        let mut world = start(Shape { spares_per_domain: 0, determinism, ..all_needed(2) });
        err_grossly_for_a_while(&mut world);
        commit(&mut world, 3);
    }
}

/// Their results stay in the dispute.
#[test]
fn gross_errors_that_have_passed_do_not_hold_up_a_run_with_noisy_kernels() {
    for seed in 0..40 {
        let mut shape = declaring_noise(Shape { spares_per_domain: 0, ..all_needed(2) });
        shape.spec.timeouts.step_retry = Duration::from_secs(60);
        let mut world = World::new(shape, seed, Detail::Summary);
        commit(&mut world, 3);
        world.host_nodes().for_each(|node| world.inflict(Fault::Noisy(node), FOR_GOOD));
        err_grossly_for_a_while(&mut world);
        let (goal, limit) = (world.committed().next(), Duration::from_secs(40));
        assert_eq!(world.run_until(limit, |it| it.committed() >= goal), Ok(true), "seed {seed}");
        assert_eq!(skips(&commit(&mut world, 2)), []);
    }
}

#[test]
fn one_machine_whose_loss_is_wrong_gets_no_batch_skipped() {
    for groups in [2, 4] {
        let mut world = start(all_needed(groups));
        world.inflict(Fault::WrongLoss(holder(&world, "g1r0")), FOR_GOOD);
        assert_eq!(skips(&commit(&mut world, 6)), []);
        world.inflict(Fault::BadBatch(GroupId(0), Flaw::LossSpike), Duration::ZERO);
        assert_eq!(skips(&commit(&mut world, 3)).len(), groups as usize);
    }
}

/// Every pass advances a value outside the run's state, so each host differs from itself.
#[test]
fn passes_that_drift_or_differ_widely_are_not_taken_for_noise() {
    type Inflict = fn(Node) -> Fault;
    let faults: [(_, Inflict); _] = [("drift", Fault::Drifting), ("size", Fault::Erratic)];
    for (name, fault) in faults {
        for (groups, spares_per_domain) in [(2, 0), (2, 2), (3, 2), (4, 0), (6, 2)] {
            let mut shape = Shape { spares_per_domain, ..Shape::plain(groups, 1) };
            (shape.spec.min_groups, shape.spec.checks.sample_share) = (1, 1.0);
            shape.spec.checks.tolerance = NARROW;
            let mut world = start(shape);
            world.host_nodes().for_each(|node| world.inflict(fault(node), FOR_GOOD));
            let (step, case) = (world.committed(), format!("{name}, {groups} groups"));
            assert_eq!(world.run_until(LIMIT, names_script), Ok(true), "{case}");
            assert_eq!((world.committed(), caught(&world)), (step, vec![]), "{case}");
        }
    }
}

/// Runs until this group is among the participants, or no longer is.
#[track_caller]
fn until_takes_part(world: &mut World, group: u32, takes_part: bool) {
    let has = |it: &World| it.run_state().map(|it| it.participants().contains(GroupId(group)));
    assert_eq!(world.run_until(FOR_GOOD, |it| has(it) == Some(takes_part)), Ok(true));
}

/// The group that returns is new, or was caught before. The checker allows no wrong step.
#[test]
fn a_bad_batch_of_the_only_trusted_group_spares_the_other_no_check() {
    for (pass_s, was_caught) in [(1, false), (1, true), (30, false), (30, true)] {
        let mut shape = Shape { spares_per_domain: 0, ..Shape::plain(2, 1) };
        (shape.spec.min_groups, shape.spec.checks.sample_share) = (1, 0.0);
        let leave = |shape| {
            let mut world = with_long_passes(shape, pass_s, 3);
            let node = holder(&world, "g1r0");
            let fault = if was_caught { Fault::Nan(node) } else { Fault::Pause(node) };
            world.inflict(fault, Duration::from_secs(10 + pass_s * 4));
            until_takes_part(&mut world, 1, false);
            assert_eq!(world.run_for(Duration::from_secs(9 + pass_s * 3)), Ok(()));
            until_takes_part(&mut world, 1, false);
            world.inflict(Fault::Scale(node, 1), FOR_GOOD);
            world
        };
        // A twin shows with which step the group returns.
        let (mut world, mut twin) = (leave(shape.clone()), leave(shape));
        until_takes_part(&mut twin, 1, true);
        let before = twin.committed().previous();
        assert_eq!(world.run_until(FOR_GOOD, |it| it.committed() >= before), Ok(true));
        world.inflict(Fault::BadBatch(GroupId(0), Flaw::NotFinite), Duration::ZERO);
        assert_eq!(world.run_for(LIMIT * 5), Ok(()), "{pass_s} s, caught: {was_caught}");
    }
}

/// The new processes in the middle of the ring confirm each other, and all others are in doubt.
#[test]
fn a_long_step_does_not_go_on_with_new_processes_alone() {
    let mut shape = Shape { spares_per_domain: 0, ..Shape::plain(4, 1) };
    (shape.spec.min_groups, shape.spec.checks.sample_share) = (1, 0.0);
    let mut world = with_long_passes(shape, 20, 3);
    let nodes = ["g1r0", "g2r0", "g3r0"].map(|slot| holder(&world, slot));
    nodes.iter().for_each(|&node| world.inflict(Fault::Pause(node), Duration::from_secs(70)));
    commit(&mut world, 1);
    nodes.iter().for_each(|&node| world.inflict(Fault::Scale(node, 1), FOR_GOOD));
    assert_eq!(world.run_until(FOR_GOOD, names_script), Ok(true));
}

/// Spares replace two faulty hosts, which come back when those spares or the third group fail.
#[test]
fn two_caught_machines_that_return_as_spares_halt_nothing_and_cost_no_batch() {
    let firsts: [fn(Node) -> Fault; _] =
        [Fault::Miscompute, Fault::WrongSign, |it| Fault::Scale(it, 1)];
    let losses = [[0, 1], [1, 0], [0, 2], [2, 1]];
    for (nth, first) in firsts.into_iter().enumerate() {
        for (lost, gap_s) in losses.into_iter().flat_map(|it| [0, 2, 5].map(|gap| (it, gap))) {
            let mut shape = Shape::plain(3, 1);
            (shape.spec.min_groups, shape.spec.checks.sample_share) = (3, 1.0);
            let mut world = start(shape);
            let faulty = ["g0r0", "g1r0"].map(|slot| holder(&world, slot));
            for fault in [first(faulty[0]), Fault::Scale(faulty[1], 1)] {
                world.inflict(fault, FOR_GOOD);
                commit(&mut world, 6);
            }
            for group in lost {
                let node = holder(&world, &format!("g{group}r0"));
                let crash = Fault::Crash { node, disk: Disk::Kept, loses_power: false };
                world.inflict(crash, Duration::from_secs(40));
                assert_eq!(world.run_for(Duration::from_secs(gap_s)), Ok(()));
            }
            let case = format!("fault {nth}, {lost:?}, {gap_s} s");
            assert_eq!(world.run_for(LIMIT), Ok(()), "{case}");
            assert_eq!(world.run_state().unwrap().ending(), None, "{case}");
            assert_eq!(skips(&commit(&mut world, 3)), [], "{case}");
            assert!(caught(&world).iter().all(|it| faulty.contains(it)), "{case}");
        }
    }
}

/// The `tolerance` that the run's halt advises.
fn advised_tolerance(world: &World) -> Option<f64> {
    let Ending::Failed(why) = world.run_state()?.ending()? else { return None };
    why.hint.split_once("checks.tolerance: ")?.1.split_once(' ')?.0.parse().ok()
}

/// Two of three results often agree by chance, which can look just like one faulty machine.
#[test]
fn undeclared_noise_halts_the_run_names_its_size_and_seldom_costs_a_host() {
    for (groups, seeds) in [(2, 12), (3, 12), (6, 60)] {
        let costs_a_host = |&seed: &u64| {
            let mut shape = Shape { spares_per_domain: 2, jitter: 0.1, ..Shape::plain(groups, 1) };
            (shape.spec.min_groups, shape.spec.checks.sample_share) = (1, 1.0);
            shape.spec.checks.tolerance = NARROW;
            let mut world = World::new(shape, seed, Detail::Summary);
            commit(&mut world, 3);
            world.host_nodes().for_each(|node| world.inflict(Fault::Noisy(node), FOR_GOOD));
            assert_eq!(world.run_until(LIMIT, names_script), Ok(true), "seed {seed}");
            let advised = advised_tolerance(&world).unwrap();
            assert!(0.01 < advised && advised <= DECLARED, "{advised}");
            assert_eq!(skips(&world.take_changes()), []);
            !caught(&world).is_empty()
        };
        assert!((0..seeds).filter(costs_a_host).count() as u64 * 12 < seeds, "{groups} groups");
    }
}

#[test]
fn undeclared_noise_gets_no_real_outlier_skipped() {
    for (groups, seed) in [2, 3, 4].into_iter().flat_map(|it| (0..5).map(move |seed| (it, seed))) {
        let mut shape = all_needed(groups);
        (shape.spec.checks.sample_share, shape.spec.checks.tolerance) = (0.0, NARROW);
        let mut world = World::new(shape, seed, Detail::Summary);
        commit(&mut world, 3);
        world.host_nodes().for_each(|node| world.inflict(Fault::Noisy(node), FOR_GOOD));
        world.inflict(Fault::BadBatch(GroupId(0), Flaw::FirstOfOutliers), Duration::ZERO);
        assert_eq!(world.run_until(LIMIT, names_script), Ok(true), "{groups} groups, seed {seed}");
        assert_eq!(skips(&world.take_changes()), []);
    }
}

/// Hosts that are not deterministic report the noise of a sharded mixture of experts in bfloat16.
#[test]
fn the_noise_of_real_kernels_costs_no_retry_under_the_default_tolerance() {
    for (groups, ranks) in [(2, 1), (3, 4), (2, 8)] {
        let mut world = always_checked(groups, ranks, 0, None);
        (0..5).for_each(|_| assert_eq!(blamed(&commit(&mut world, 20)), []));
        let counts = world.run_state().unwrap().reviews().counts;
        assert!(counts.retries == 0 && counts.recomputed >= 200, "{counts:?}");
    }
}

/// The spare and the sound group differ by noise, so they are never very close.
#[test]
fn a_spare_settles_a_dispute_between_groups_with_noisy_kernels() {
    for seed in 0..10 {
        let mut shape = Shape { has_collectives: true, spares_per_domain: 2, ..Shape::plain(2, 4) };
        (shape.spec.min_groups, shape.spec.checks.sample_share) = (2, 1.0);
        shape.determinism = Determinism::Never;
        let mut world = World::new(declaring_noise(shape), seed, Detail::Summary);
        commit(&mut world, 3);
        world.host_nodes().for_each(|node| world.inflict(Fault::Noisy(node), FOR_GOOD));
        commit(&mut world, 3);
        let node = holder(&world, "g1r0");
        world.inflict(Fault::Scale(node, -2), FOR_GOOD);
        (0..2).for_each(|_| commit_in_time(&mut world, Duration::from_secs(45), ""));
        assert!(caught(&world).contains(&node), "seed {seed}");
    }
}

/// It dies at any time after its check, also while other groups give a third opinion.
#[test]
fn new_processes_do_not_outlast_the_only_older_one_that_has_contradicted_them() {
    for (groups, delay_ms) in [(3, 300), (3, 900), (4, 300), (4, 1500), (5, 300)] {
        let mut shape = Shape { spares_per_domain: 0, ..Shape::plain(groups, 1) };
        (shape.spec.min_groups, shape.spec.checks.sample_share) = (1, 0.0);
        let mut world = start(shape);
        let nodes = Vec::from_iter((1..groups).map(|it| holder(&world, &format!("g{it}r0"))));
        nodes.iter().for_each(|&node| world.inflict(Fault::Pause(node), Duration::from_secs(10)));
        commit(&mut world, 1);
        nodes.iter().for_each(|&node| world.inflict(Fault::Scale(node, 1), FOR_GOOD));
        let is_checking = |it: &World| !it.run_state().unwrap().reviews().checks.is_empty();
        assert_eq!(world.run_until(LIMIT, is_checking), Ok(true));
        assert_eq!(world.run_for(Duration::from_millis(1000 + delay_ms)), Ok(()));
        kill(&mut world, "g0r0");
        assert_eq!(world.run_until(LIMIT, names_script), Ok(true), "{groups}, {delay_ms} ms");
    }
}

/// A schedule of the script's own makes one batch's gradient larger, and another's smaller.
#[test]
fn a_drift_whose_direction_depends_on_the_batch_is_not_taken_for_noise() {
    for groups in [2, 3, 4] {
        let mut shape = Shape::plain(groups, 1);
        (shape.spec.min_groups, shape.spec.checks.sample_share) = (1, 1.0);
        shape.spec.checks.tolerance = Some(0.001);
        let mut world = start(shape);
        world.host_nodes().for_each(|node| world.inflict(Fault::Parting(node), FOR_GOOD));
        assert_halts_at_once(&mut world);
        assert!(names_script(&world), "{groups} groups");
    }
}

/// Two results often agree by chance, and such a step commits. None does after a dispute.
#[test]
fn hosts_with_exact_kernels_have_no_noise_whenever_the_leader_changes() {
    for (groups, seed) in [2, 3, 4, 6].into_iter().flat_map(|it| (0..8).map(move |n| (it, n))) {
        let mut shape = Shape { jitter: 0.1, ..Shape::plain(groups, 1) };
        (shape.spec.min_groups, shape.spec.checks.sample_share) = (1, 1.0);
        let mut world = World::new(shape, seed, Detail::Summary);
        commit(&mut world, 3);
        world.host_nodes().for_each(|node| world.inflict(Fault::Wobbling(node), FOR_GOOD));
        let is_disputed = |it: &World| it.run_state().is_some_and(|it| it.reviews().back_offs > 0);
        assert_eq!(world.run_until(LIMIT, is_disputed), Ok(true));
        let (step, node) = (world.committed(), world.leader().unwrap());
        assert_eq!(world.run_for(Duration::from_secs(seed * 2)), Ok(()));
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, LIMIT / 60);
        let verdict = world.run_until(LIMIT, names_script);
        assert_eq!((verdict, world.committed()), (Ok(true), step), "{groups} groups, seed {seed}");
    }
}

/// The checker allows no wrong step, and no other state after a replay.
#[test]
fn gross_errors_that_vary_on_every_host_do_not_commit() {
    let cases = [(2, false), (3, false), (2, true), (3, true)];
    let kernels: [fn(Node) -> Fault; _] = [Fault::Wobbling, Fault::Noisy];
    for ((groups, is_replay), vary) in kernels.into_iter().flat_map(|it| cases.map(|c| (c, it))) {
        let mut shape = Shape { spares_per_domain: 0, ..Shape::plain(groups, 1) };
        (shape.spec.min_groups, shape.spec.checkpoint_every_steps) = (groups, 0);
        (shape.spec.stored_sums, shape.spec.checks.tolerance) = (StoredSumsMode::Off, NARROW);
        let mut world = start(shape);
        for node in world.host_nodes() {
            if is_replay {
                let crash = Fault::Crash { node, disk: Disk::Kept, loses_power: true };
                world.inflict(crash, Duration::from_secs(1));
            }
            world.inflict(Fault::Miscompute(node), Duration::from_secs(40));
            world.inflict(vary(node), Duration::from_secs(40));
        }
        let case = format!("{groups} groups, replay: {is_replay}");
        assert_eq!(skips(&commit(&mut world, 3)), [], "{case}");
    }
}

#[test]
fn two_hosts_with_exact_kernels_that_err_for_a_while_halt_nothing_and_excuse_nobody() {
    for seconds in [2, 4, 6] {
        let mut shape = Shape { spares_per_domain: 2, ..Shape::plain(2, 1) };
        (shape.spec.min_groups, shape.spec.checks.sample_share) = (2, 1.0);
        let mut world = start(shape);
        let lasts = Duration::from_secs(seconds);
        world.host_nodes().for_each(|node| world.inflict(Fault::Wobbling(node), lasts));
        commit(&mut world, 1);
        assert_eq!(world.run_for(lasts), Ok(()));
        let node = holder(&world, "g1r0");
        world.inflict(Fault::Scale(node, 1), FOR_GOOD);
        commit(&mut world, 2);
        assert!(caught(&world).contains(&node), "{seconds} s");
    }
}

/// Both machines are wrong by one factor, and one of them gets a single pass right.
#[test]
fn outliers_that_agree_do_not_commit_if_their_batch_has_had_an_ordinary_gradient() {
    for min_groups in [1, 2] {
        let mut shape = Shape { spares_per_domain: 0, ..Shape::plain(2, 1) };
        shape.spec.min_groups = min_groups;
        let mut world = start(shape);
        let (first, second) = (holder(&world, "g0r0"), holder(&world, "g1r0"));
        world.inflict(Fault::MiscomputeAlike(first), Duration::from_secs(20));
        world.inflict(Fault::MiscomputeAlike(second), Duration::from_millis(1500));
        assert_eq!(world.run_for(Duration::from_millis(2500)), Ok(()));
        world.inflict(Fault::MiscomputeAlike(second), Duration::from_secs(15));
        assert_eq!(skips(&commit(&mut world, 3)), []);
    }
}

/// The other groups return as new processes, and are wrong alike. The checker allows no wrong step.
#[test]
fn new_processes_do_not_outvote_an_older_one_on_a_real_outlier() {
    for groups in [3, 4, 5] {
        let mut shape = Shape { spares_per_domain: 0, ..Shape::plain(groups, 1) };
        (shape.spec.min_groups, shape.spec.checks.sample_share) = (1, 0.0);
        let leave = |shape| {
            let mut world = with_long_passes(shape, 5, 3);
            for group in 1..groups {
                let node = holder(&world, &format!("g{group}r0"));
                world.inflict(Fault::Pause(node), Duration::from_secs(32));
                world.inflict(Fault::Scale(node, 1), FOR_GOOD);
            }
            commit(&mut world, 1);
            world
        };
        // A twin shows with which step the groups return.
        let (mut world, mut twin) = (leave(shape.clone()), leave(shape));
        until_takes_part(&mut twin, 1, true);
        let before = twin.committed().previous();
        assert_eq!(world.run_until(FOR_GOOD, |it| it.committed() >= before), Ok(true));
        world.inflict(Fault::BadBatch(GroupId(0), Flaw::Outlier), Duration::ZERO);
        assert_eq!(world.run_until(LIMIT, names_script), Ok(true), "{groups} groups");
    }
}

/// A run whose processes have all ended two steps or more after its newest checkpoint.
fn blacked_out(groups: u32, seed: u64, fault: Option<fn(Node) -> Fault>) -> World {
    blacked_out_with(all_needed(groups), 1e-6, seed, fault)
}

fn blacked_out_with(
    mut shape: Shape,
    sample_share: f64,
    seed: u64,
    fault: Option<fn(Node) -> Fault>,
) -> World {
    (shape.spec.stored_sums, shape.spec.checkpoint_every_steps) = (StoredSumsMode::Sync, 0);
    (shape.spec.checks.sample_share, shape.own_exchange) = (sample_share, seed % 2 == 1);
    let mut world = World::new(shape, seed, Detail::Summary);
    if let Some(fault) = fault {
        world.host_nodes().for_each(|node| world.inflict(fault(node), FOR_GOOD));
    }
    commit(&mut world, 3);
    assert_eq!(world.run_for(Duration::from_millis(300)), Ok(()));
    restart(&mut world, |_, _| true);
    world
}

fn restart(world: &mut World, is_hit: impl Fn(&World, Node) -> bool) {
    for node in Vec::from_iter(world.nodes().filter(|&node| is_hit(world, node))) {
        let crash = Fault::Crash { node, disk: Disk::Kept, loses_power: true };
        world.inflict(crash, Duration::from_secs(2));
    }
}

fn until_repeating(world: &mut World) {
    let is_repeating = |it: &World| it.run_state().is_some_and(|it| it.is_repeating_passes());
    assert_eq!(world.run_until(LIMIT, is_repeating), Ok(true));
}

#[test]
fn processes_that_all_differ_from_the_log_halt_the_run_whatever_interrupts_their_check() {
    type Hit = fn(&World, Node) -> bool;
    let hits: [Hit; _] = [
        |_, _| false,
        |_, _| true,
        |it, node| it.leader() == Some(node),
        |it, node| holder(it, "g0r1") == node,
    ];
    for (groups, delay_ms) in [1, 2, 3].into_iter().flat_map(|it| [(it, 0), (it, 1100), (it, 4000)])
    {
        for (nth, hit) in hits.into_iter().enumerate() {
            let mut world = blacked_out(groups, nth as u64, None);
            world.host_nodes().for_each(|node| world.inflict(Fault::Scale(node, 1), FOR_GOOD));
            until_repeating(&mut world);
            assert_eq!(world.run_for(Duration::from_millis(delay_ms)), Ok(()));
            restart(&mut world, hit);
            let case = format!("{groups} groups, hit {nth} after {delay_ms} ms");
            assert_eq!(world.run_until(LIMIT, names_script), Ok(true), "{case}");
            assert_eq!((world.committed(), caught(&world)), (Step(3), vec![]), "{case}");
        }
    }
}

#[test]
fn a_machine_that_alone_differs_from_the_log_is_evicted_before_its_gradient_commits() {
    for groups in [2, 3] {
        let mut world = blacked_out(groups, 0, None);
        until_repeating(&mut world);
        let node = holder(&world, "g1r0");
        world.inflict(Fault::Scale(node, 1), FOR_GOOD);
        commit(&mut world, 3);
        assert_eq!(caught(&world), [node], "{groups} groups");
    }
}

#[test]
fn noise_slow_passes_and_a_hang_in_the_comparison_with_the_log_halt_nothing() {
    for (groups, seed) in [1, 2, 3].into_iter().flat_map(|it| (0..6).map(move |seed| (it, seed))) {
        let shape = declaring_noise(all_needed(groups));
        let mut world = blacked_out_with(shape, 1e-6, seed, Some(Fault::Noisy));
        until_repeating(&mut world);
        match seed % 3 {
            0 => world.host_nodes().for_each(|it| world.inflict(Fault::Slow(it, 5), FOR_GOOD)),
            1 => {
                let node = holder(&world, "g0r0");
                world.inflict(Fault::Hang { node, is_deaf: false }, FOR_GOOD)
            }
            _ => {}
        }
        assert_eq!(skips(&commit(&mut world, 1)), []);
        assert_eq!(caught(&world), [], "{groups} groups, seed {seed}");
    }
}

#[test]
fn a_run_that_has_halted_for_differing_from_the_log_goes_on_with_new_settings() {
    let mut world = blacked_out(2, 0, None);
    let lasts = Duration::from_secs(60);
    world.host_nodes().for_each(|node| world.inflict(Fault::Scale(node, 1), lasts));
    assert_eq!(world.run_until(lasts, names_script), Ok(true));
    world.command(Command::Plan(PlanChange::NewSettings));
    assert_eq!(world.run_for(lasts), Ok(()));
    assert_eq!(world.run_state().unwrap().reviews().last_passes, None);
}

#[test]
fn processes_are_compared_with_the_log_whatever_their_kernels_and_samples() {
    for groups in [1, 2, 3] {
        let inexact = Shape { determinism: Determinism::Never, ..all_needed(groups) };
        let worlds = [
            blacked_out_with(inexact, 1e-6, 0, None),
            blacked_out_with(all_needed(groups), 0.0, 0, None),
            blacked_out_with(declaring_noise(all_needed(groups)), 1e-6, 0, Some(Fault::Noisy)),
        ];
        for mut world in worlds {
            world.host_nodes().for_each(|node| world.inflict(Fault::Scale(node, 1), FOR_GOOD));
            assert_eq!(world.run_until(LIMIT, names_script), Ok(true), "{groups} groups");
            assert_eq!((world.committed(), caught(&world)), (Step(3), vec![]));
            assert!(advised_tolerance(&world).is_some_and(|it| (0.44..0.57).contains(&it)));
        }
    }
}

#[test]
fn passes_may_differ_from_the_log_by_as_much_as_the_run_has_declared() {
    for groups in [1, 2, 3] {
        let mut shape = all_needed(groups);
        shape.spec.checks.tolerance = Some(0.51);
        let mut world = blacked_out_with(shape, 1e-6, 0, None);
        // The checker allows no scaled gradient in a new step.
        let is_replayed = |it: &World| {
            it.run_state().is_some_and(|it| it.restore().0 > 0 && it.position() == Step(3))
        };
        world.host_nodes().for_each(|node| world.inflict(Fault::Scale(node, 1), FOR_GOOD));
        assert_eq!(world.run_until(LIMIT, is_replayed), Ok(true), "{groups} groups");
    }
}

/// It trains nothing more, and its machines may have only seconds left.
#[test]
fn a_stop_saves_although_the_new_processes_differ_from_the_log() {
    for groups in [1, 2] {
        let mut world = blacked_out(groups, 0, None);
        world.host_nodes().for_each(|node| world.inflict(Fault::Scale(node, 1), FOR_GOOD));
        until_repeating(&mut world);
        world.command(Command::Stop);
        let ending = |it: &World| it.run_state().and_then(|it| it.ending().cloned());
        assert_eq!(world.run_until(LIMIT, |it| ending(it).is_some()), Ok(true));
        assert_eq!(ending(&world), Some(Ending::Stopped(Step(3))), "{groups} groups");
    }
}

#[derive(Clone, Copy, Debug)]
enum Stopper {
    Operator,
    Script,
    Scheduler,
}

const STOPPERS: [Stopper; 3] = [Stopper::Operator, Stopper::Script, Stopper::Scheduler];

/// A run that was stopped in the middle of a pass, and has no step to replay.
fn stopped(mut shape: Shape, sample_share: f64, by: Stopper) -> World {
    (shape.spec.checks.sample_share, shape.own_exchange) = (sample_share, shape.spec.groups != 2);
    let mut world = start(shape);
    assert_eq!(world.run_for(Duration::from_millis(300)), Ok(()));
    let (hosts, now) = (world.host_nodes(), Duration::ZERO);
    match by {
        Stopper::Operator => world.command(Command::Stop),
        Stopper::Script => hosts.for_each(|it| world.inflict(Fault::StopInScript(it), now)),
        Stopper::Scheduler => hosts.for_each(|it| world.inflict(Fault::Terminate(it), now)),
    }
    let has_ended = |it: &World| it.run_state().is_some_and(|it| it.ending().is_some());
    assert_eq!(world.run_until(Duration::from_secs(5), has_ended), Ok(true), "{by:?}");
    let run_state = world.run_state().unwrap();
    assert_eq!(run_state.replay_start(), run_state.committed(), "{by:?}");
    world
}

fn start_next_job(world: &mut World) {
    world.command(Command::Resume);
    restart(world, |world, node| world.host_nodes().any(|it| it == node));
}

#[test]
fn processes_that_all_differ_from_those_before_a_stop_halt_the_run() {
    type Hit = fn(&World, Node) -> bool;
    let hits: [Hit; _] = [
        |_, _| false,
        |_, _| true,
        |it, node| it.leader() == Some(node),
        |it, node| holder(it, "g0r1") == node,
    ];
    for (groups, by) in [1, 2, 3].into_iter().flat_map(|it| STOPPERS.map(|by| (it, by))) {
        for (nth, hit) in hits.into_iter().enumerate() {
            let mut world = stopped(all_needed(groups), 1e-6, by);
            let (step, case) = (world.committed(), format!("{groups} groups, {by:?}, hit {nth}"));
            world.host_nodes().for_each(|node| world.inflict(Fault::Scale(node, 1), FOR_GOOD));
            start_next_job(&mut world);
            let is_retried = |it: &World| it.run_state().is_some_and(|it| it.reviews().retry > 1);
            assert_eq!(world.run_until(LIMIT, is_retried), Ok(true), "{case}");
            restart(&mut world, hit);
            assert_eq!(world.run_until(LIMIT, names_script), Ok(true), "{case}");
            assert_eq!((world.committed(), caught(&world)), (step, vec![]), "{case}");
        }
    }
}

#[test]
fn processes_that_agree_with_those_before_a_stop_compute_nothing_twice() {
    for (groups, by) in [1, 3].into_iter().flat_map(|it| STOPPERS.map(|by| (it, by))) {
        let mut world = stopped(all_needed(groups), 1e-6, by);
        let before = world.run_state().unwrap().reviews().clone();
        assert!(!before.next_passes.is_empty(), "{by:?}");
        start_next_job(&mut world);
        commit(&mut world, 2);
        assert_eq!(world.run_state().unwrap().reviews().counts, before.counts, "{by:?}");
    }
}

#[test]
fn a_machine_that_alone_differs_after_a_stop_is_evicted_before_its_gradient_commits() {
    for groups in [2, 3] {
        let mut world = stopped(all_needed(groups), 1e-6, Stopper::Operator);
        start_next_job(&mut world);
        let is_at_work = |it: &World| it.run_state().is_some_and(|it| it.phase().is_working());
        assert_eq!(world.run_until(LIMIT, is_at_work), Ok(true));
        let node = holder(&world, "g1r0");
        world.inflict(Fault::Scale(node, 1), FOR_GOOD);
        commit(&mut world, 3);
        assert_eq!(caught(&world), [node], "{groups} groups");
    }
}

#[test]
fn processes_are_compared_with_those_before_a_stop_whatever_their_kernels_and_samples() {
    let inexact = Shape { determinism: Determinism::Never, ..all_needed(2) };
    for (shape, share) in [(inexact, 1e-6), (all_needed(2), 0.0)] {
        let mut world = stopped(shape, share, Stopper::Operator);
        world.host_nodes().for_each(|node| world.inflict(Fault::Scale(node, 1), FOR_GOOD));
        start_next_job(&mut world);
        assert_eq!(world.run_until(LIMIT, names_script), Ok(true));
        assert_eq!(world.committed(), Step(4));
    }
}

#[test]
fn a_stop_commits_the_step_in_flight_and_waits_for_a_long_pass_only_after_its_save() {
    let mut shape = Shape { compute_time: Duration::from_secs(15), ..all_needed(2) };
    shape.spec.checkpoint_every_steps = 0;
    let mut world = start(shape);
    world.command(Command::Stop);
    commit(&mut world, 1);
    let is_saved = |it: &World| it.run_state().is_some_and(|it| it.replay_start() == Step(4));
    assert_eq!(world.run_until(Duration::from_secs(2), is_saved), Ok(true));
    let ending = |it: &World| it.run_state().and_then(|it| it.ending().cloned());
    assert_eq!(world.run_until(LIMIT, |it| ending(it).is_some()), Ok(true));
    assert_eq!(ending(&world), Some(Ending::Stopped(Step(4))));
    assert_ne!(world.run_state().unwrap().reviews().next_passes, []);
}

#[test]
fn a_stop_keeps_the_logged_passes_while_new_processes_differ_from_them() {
    let mut world = stopped(all_needed(2), 1e-6, Stopper::Operator);
    world.host_nodes().for_each(|node| world.inflict(Fault::Scale(node, 1), FOR_GOOD));
    start_next_job(&mut world);
    let is_retried = |it: &World| it.run_state().is_some_and(|it| it.reviews().retry > 1);
    assert_eq!(world.run_until(LIMIT, is_retried), Ok(true));
    world.command(Command::Stop);
    let ending = |it: &World| it.run_state().and_then(|it| it.ending().cloned());
    assert_eq!(world.run_until(LIMIT, |it| ending(it).is_some()), Ok(true));
    assert_eq!(ending(&world), Some(Ending::Stopped(Step(4))));
    start_next_job(&mut world);
    assert_eq!(world.run_until(LIMIT, names_script), Ok(true));
}

/// As when the body of a `for` loop opens a file that was deleted after its step.
#[test]
fn a_comparison_with_the_log_that_keeps_ending_its_processes_is_given_up() {
    for groups in [1, 2] {
        let mut world = blacked_out(groups, 0, None);
        for _ in 0..3 {
            until_repeating(&mut world);
            restart(&mut world, |world, node| world.host_nodes().any(|it| it == node));
            assert_eq!(world.run_for(Duration::from_secs(1)), Ok(()));
        }
        let is_over = |it: &World| {
            it.committed() > Step(3) || it.run_state().is_some_and(|it| it.is_repeating_passes())
        };
        assert_eq!(world.run_until(LIMIT, is_over), Ok(true));
        assert_eq!(world.committed(), Step(4), "{groups} groups");
    }
}

/// The second old group has ended its pass, and dies once the first one's successor has the state.
#[test]
fn processes_that_have_replaced_all_older_ones_without_a_restore_are_compared_with_the_log() {
    let mut shape = all_needed(2);
    shape.spec.checks.sample_share = 1e-6;
    let mut world = start(shape);
    spares(&world).iter().for_each(|&it| world.inflict(Fault::Scale(it, 1), FOR_GOOD));
    world.inflict(Fault::Slow(holder(&world, "g0r0"), 5), FOR_GOOD);
    assert_eq!(world.run_for(Duration::from_millis(1500)), Ok(()));
    for slot in ["g0r0", "g1r0"] {
        let node = holder(&world, slot);
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, FOR_GOOD);
        for is_working in [false, true] {
            let is_so = |it: &World| it.run_state().unwrap().phase().is_working() == is_working;
            assert_eq!(world.run_until(LIMIT, is_so), Ok(true));
        }
    }
    assert_eq!(world.run_until(LIMIT, names_script), Ok(true));
    assert_eq!((world.committed(), world.run_state().unwrap().restore().0), (Step(3), 0));
}

/// One machine then goes on with gradients that are doubled this often.
fn assert_noise_explains_no_scale(ranks: u32, doublings: [i32; 2], tolerance: f64) {
    for (doublings, seed) in doublings.into_iter().flat_map(|it| (0..20).map(move |n| (it, n))) {
        let mut shape =
            Shape { has_collectives: true, spares_per_domain: 0, ..Shape::plain(2, ranks) };
        shape.spec.min_groups = 2;
        shape.spec.checks.tolerance = Some(tolerance);
        let mut world = World::new(shape, seed, Detail::Summary);
        commit(&mut world, 3);
        world.host_nodes().for_each(|node| world.inflict(Fault::Noisy(node), FOR_GOOD));
        let second = holder(&world, "g1r0");
        err_grossly_for_a_while(&mut world);
        world.inflict(Fault::Scale(second, doublings), FOR_GOOD);
        assert_eq!(world.run_for(Duration::from_secs(50)), Ok(()), "{doublings}, seed {seed}");
    }
}

#[test]
fn noise_of_a_tenth_does_not_explain_a_gradient_that_is_several_times_too_large() {
    [0.01, DECLARED].into_iter().for_each(|it| assert_noise_explains_no_scale(1, [2, 3], it));
}

/// The norm of the whole gradient hardly shows that.
#[test]
fn noise_of_a_tenth_does_not_explain_a_rank_that_is_several_times_too_small() {
    [0.01, DECLARED].into_iter().for_each(|it| assert_noise_explains_no_scale(2, [-2, -3], it));
}

/// A run that checks every step, and has no spare.
fn always_checked(groups: u32, ranks: u32, seed: u64, tolerance: Option<f64>) -> World {
    let mut shape =
        Shape { has_collectives: true, spares_per_domain: 0, ..Shape::plain(groups, ranks) };
    (shape.spec.min_groups, shape.spec.checks.sample_share) = (2, 1.0);
    (shape.determinism, shape.spec.checks.tolerance) = (Determinism::Never, tolerance);
    let mut world = World::new(shape, seed, Detail::Summary);
    commit(&mut world, 3);
    world
}

/// The same, with every host as noisy as the run has declared.
fn always_checked_and_noisy(groups: u32, ranks: u32, seed: u64) -> World {
    let mut world = always_checked(groups, ranks, seed, Some(DECLARED));
    world.host_nodes().for_each(|node| world.inflict(Fault::Noisy(node), FOR_GOOD));
    world
}

#[test]
fn declared_noise_does_not_excuse_a_rank_that_a_majority_shows_to_be_far_too_small() {
    let ended = Duration::from_secs(15);
    for (seed, lasts) in (0..10).flat_map(|seed| [(seed, ended), (seed, FOR_GOOD)]) {
        let mut world = always_checked(3, 6, seed, Some(DECLARED));
        world.host_nodes().for_each(|node| world.inflict(Fault::Noisy(node), lasts));
        assert_eq!(world.run_for(ended), Ok(()));
        let node = holder(&world, "g1r0");
        world.inflict(Fault::Scale(node, -2), FOR_GOOD);
        commit(&mut world, 3);
        assert!(caught(&world).contains(&node), "seed {seed}");
    }
}

#[test]
fn a_noisy_run_goes_on_after_one_rank_has_been_far_too_small_for_a_moment() {
    for seed in 0..8 {
        let mut world = always_checked_and_noisy(2, 2, seed);
        // The slip falls on another pass in each seed.
        assert_eq!(world.run_for(Duration::from_secs(20 + seed)), Ok(()));
        world.inflict(Fault::Scale(holder(&world, "g1r0"), -2), Duration::from_secs(2));
        let step = world.committed().next();
        let verdict = world.run_until(LIMIT * 5, |it| it.committed() > step);
        assert_eq!(verdict, Ok(true), "seed {seed}");
    }
}

/// Each group has one rank that is several times too small for a moment, and later one stays so.
#[test]
fn slips_of_two_groups_halt_nothing_and_excuse_nothing() {
    for (seed, doublings) in [(0, -2), (1, -2), (0, -1), (1, -1)] {
        let mut world = always_checked_and_noisy(2, 4, seed);
        let nodes = ["g1r0", "g0r1"].map(|slot| holder(&world, slot));
        assert_eq!(world.run_for(Duration::from_secs(12 + seed)), Ok(()));
        for node in nodes {
            world.inflict(Fault::Scale(node, doublings), Duration::from_secs(6));
        }
        assert_eq!(world.run_for(Duration::from_secs(30)), Ok(()), "seed {seed}");
        commit(&mut world, 1);
        world.inflict(Fault::Scale(nodes[0], -2), FOR_GOOD);
        assert_eq!(world.run_for(Duration::from_secs(15)), Ok(()), "seed {seed}");
    }
}

/// The checker allows no wrong step.
#[test]
fn a_slip_of_the_sound_machine_does_not_excuse_a_lasting_error_of_another_size() {
    for seed in 0..3 {
        let mut world = always_checked_and_noisy(2, 4, seed);
        let [sound, faulty] = ["g0r0", "g1r0"].map(|slot| holder(&world, slot));
        assert_eq!(world.run_for(Duration::from_secs(12 + seed)), Ok(()));
        world.inflict(Fault::Scale(faulty, -2), FOR_GOOD);
        assert_eq!(world.run_for(Duration::from_secs(14)), Ok(()));
        world.inflict(Fault::Scale(sound, 1), Duration::from_secs(8));
        assert_eq!(world.run_for(Duration::from_secs(25)), Ok(()), "seed {seed}");
    }
}

#[test]
fn a_faint_rank_may_vary_widely_but_excuses_no_other() {
    for groups in [2, 3] {
        let mut world = always_checked(groups, 4, 0, None);
        for group in 0..groups {
            world.inflict(Fault::Faint(holder(&world, &format!("g{group}r0"))), FOR_GOOD);
        }
        assert_eq!(blamed(&commit(&mut world, 10)), []);
        world.inflict(Fault::Scale(holder(&world, "g1r1"), -2), FOR_GOOD);
        assert_eq!(world.run_for(Duration::from_secs(15)), Ok(()), "{groups} groups");
    }
}

/// Noise that is well within the default tolerance is often beyond the narrow one for outliers.
#[test]
fn real_outliers_beside_the_noise_of_real_kernels_cost_no_host_and_no_retry() {
    for seed in 0..3 {
        let shape = Shape { determinism: Determinism::Never, ..Shape::plain(16, 1) };
        let mut world = World::new(shape, seed, Detail::Summary);
        commit(&mut world, 10);
        world.inflict(Fault::BadBatch(GroupId(0), Flaw::FirstOfOutliers), Duration::ZERO);
        let changes = commit(&mut world, 15);
        assert_eq!((blamed(&changes), skips(&changes)), (vec![], vec![]));
        assert_eq!(world.run_state().unwrap().reviews().counts.retries, 0);
    }
}
