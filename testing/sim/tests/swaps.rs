//! The rule of cost: when the leader waits for a slow machine, swaps it, or leaves its group out.

use std::time::Duration;

use spareline_coordinator_core::run_state::{Change, Evidence};
use spareline_protocol::{GroupId, NeedsGroup, Step, StepPhase, StoredSumsMode};
use spareline_sim::{Disk, Fault, Shape, World};

use crate::staging::{FOR_GOOD, at_step, holder};

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Groups of one host with steps of 1 s, whose communicators take this long to connect.
fn cluster(groups: u32, spares_per_domain: u32, connect_ms: u64) -> World {
    let (connect_time, own_exchange) = (ms(connect_ms), true);
    let mut shape =
        Shape { connect_time, own_exchange, spares_per_domain, ..Shape::plain(groups, 1) };
    (shape.spec.min_groups, shape.spec.checks.sample_share, shape.jitter) = (1, 0.0, 0.02);
    let mut world = at_step(shape, 0, 12);
    world.take_changes();
    world
}

#[derive(Debug, Default, PartialEq)]
struct Outcome {
    /// The phase of each verdict, and whether a spare took over.
    verdicts: Vec<(StepPhase, bool)>,
    other_faults: usize,
    /// How often the groups had to connect again, and how often some had left by then.
    changes: usize,
    departures: usize,
    cleared: usize,
}

fn train(world: &mut World, steps: u64) -> Outcome {
    let (until, mut outcome) = (Step(world.committed().0 + steps), Outcome::default());
    assert_eq!(world.run_until(FOR_GOOD, |it| it.committed() >= until), Ok(true));
    for change in world.take_changes() {
        match change {
            Change::Fault { fault, .. } => match fault.evidence {
                Evidence::Delayed { phase, has_successor, .. } => {
                    outcome.verdicts.push((phase, has_successor))
                }
                _ => outcome.other_faults += 1,
            },
            Change::Participants { left, .. } => {
                outcome.changes += 1;
                outcome.departures += usize::from(!left.is_empty());
            }
            Change::Cleared(_) => outcome.cleared += 1,
            _ => {}
        }
    }
    outcome
}

fn one_swap(phase: StepPhase) -> Outcome {
    Outcome { verdicts: vec![(phase, true)], changes: 1, ..Outcome::default() }
}

/// The batches that the run commits in this time.
fn batches_in(world: &mut World, seconds: u64) -> usize {
    world.take_changes();
    assert_eq!(world.run_for(Duration::from_secs(seconds)), Ok(()));
    let batches = |it| if let Change::Committed { groups, .. } = it { groups.len() } else { 0 };
    world.take_changes().into_iter().map(batches).sum()
}

/// A machine's delay in each step, and the steps within which it must be gone.
type Pattern = (fn(u64) -> Duration, u64);

#[test]
fn a_slow_machine_is_swapped_in_one_change_whatever_its_phase_and_pattern() {
    let patterns: [Pattern; 4] = [
        (|_| ms(70), 45),
        (|_| ms(400), 8),
        (|step| ms(300) * u32::from(step % 10 < 3), 30),
        (|step| ms(900) * u32::from(step % 20 == 0), 105),
    ];
    for phase in [StepPhase::Load, StepPhase::Pass, StepPhase::Update] {
        for (groups, (delay, steps)) in [2, 4, 8, 16].into_iter().zip(patterns) {
            let mut world = cluster(groups, 1, 500);
            let node = holder(&world, "g1r0");
            world.delay(node, phase, delay);
            assert_eq!(train(&mut world, steps), one_swap(phase), "{groups} groups");
            assert_ne!(holder(&world, "g1r0"), node);
            assert_eq!(train(&mut world, 30), Outcome::default());
        }
    }
}

/// A small sum is stored by only two hosts of the lane, and the others wait for no disk.
#[test]
fn a_slow_disk_is_swapped_but_not_one_that_only_has_more_to_write() {
    let mut shape = Shape { sum_sync_time: ms(100), own_exchange: true, ..Shape::plain(5, 1) };
    (shape.spec.min_groups, shape.spec.stored_sums) = (2, StoredSumsMode::Sync);
    shape.spec.checks.sample_share = 0.0;
    let mut world = at_step(shape, 0, 12);
    world.take_changes();
    assert_eq!(train(&mut world, 100), Outcome::default());

    let disks = world.timings().unwrap().steps().back().unwrap().longest;
    let node = world.holder(disks[StepPhase::Disk as usize].unwrap().1).unwrap();
    world.expect_blame(node);
    world.slow_sum_disk(node, 6);
    assert_eq!(train(&mut world, 30).verdicts, [(StepPhase::Disk, true)]);
}

#[test]
fn two_machines_that_are_equally_slow_are_both_swapped() {
    let mut world = cluster(8, 1, 100);
    let nodes = ["g1r0", "g5r0"].map(|it| holder(&world, it));
    nodes.into_iter().for_each(|it| world.delay(it, StepPhase::Pass, |_| ms(200)));
    let outcome = train(&mut world, 30);
    assert_eq!((outcome.verdicts.len(), outcome.departures, outcome.cleared), (2, 0, 0));
    assert!(["g1r0", "g5r0"].iter().all(|it| !nodes.contains(&holder(&world, it))));
}

#[test]
fn a_swap_waits_until_the_delay_has_cost_as_much() {
    let mut world = cluster(8, 1, 3000);
    world.delay(holder(&world, "g1r0"), StepPhase::Pass, |_| ms(200));
    assert_eq!(train(&mut world, 14), Outcome::default());
    assert_eq!(train(&mut world, 10), one_swap(StepPhase::Pass));
}

#[test]
fn a_late_group_is_waited_for_until_that_has_cost_as_much_as_its_eviction() {
    for (connect_ms, evictions) in [(0, 1), (1000, 0)] {
        let mut world = cluster(16, 1, connect_ms);
        world.delay(holder(&world, "g1r0"), StepPhase::Pass, |step| {
            ms(1500) * u32::from(step == 15)
        });
        assert_eq!(train(&mut world, 10).departures, evictions);
    }
}

#[test]
fn a_slow_connect_shortens_the_wait_so_that_a_hang_costs_under_30_s() {
    let mut shape = Shape { own_exchange: true, connect_time: ms(12_000), ..Shape::plain(4, 1) };
    (shape.compute_time, shape.spec.timeouts.reduce) = (ms(20_000), ms(15_000));
    (shape.spec.min_groups, shape.spec.checks.sample_share) = (2, 0.0);
    let mut world = at_step(shape, 0, 8);
    let step = world.committed();
    world.inflict(Fault::Hang { node: holder(&world, "g1r0"), is_deaf: true }, FOR_GOOD);
    assert_eq!(world.run_until(ms(50_000), |it| it.committed() > step), Ok(true));
}

#[test]
fn without_a_spare_a_group_is_left_out_only_if_the_run_is_faster_so() {
    let mut world = cluster(8, 0, 300);
    world.delay(holder(&world, "g1r0"), StepPhase::Pass, |_| ms(100));
    assert_eq!(train(&mut world, 100), Outcome::default());

    world.delay(holder(&world, "g1r0"), StepPhase::Pass, |_| ms(600));
    assert_eq!(train(&mut world, 10).verdicts, [(StepPhase::Pass, false)]);
    // All eight would commit 2,950 batches, and the seven alone 4,080.
    let batches = batches_in(&mut world, 600);
    assert!(batches > 3700, "{batches}");

    world.delay(holder(&world, "g1r0"), StepPhase::Pass, |_| ms(0));
    train(&mut world, 700);
    assert_eq!(world.run_state().unwrap().contributors().len(), 8);
}

#[test]
fn a_delay_that_moves_on_before_a_change_would_pay_is_waited_for() {
    let mut world = cluster(8, 0, 3000);
    for group in (0..8).cycle().take(16) {
        let node = holder(&world, &format!("g{group}r0"));
        world.delay(node, StepPhase::Pass, |_| ms(500));
        assert_eq!(train(&mut world, 10), Outcome::default());
        world.delay(node, StepPhase::Pass, |_| ms(0));
    }
}

#[test]
fn a_verdict_is_taken_back_if_the_delay_follows_the_data() {
    let mut world = cluster(4, 1, 100);
    (1..400).for_each(|ahead| world.lengthen(GroupId(1), ahead, ms(250)));
    world.host_nodes().for_each(|it| world.expect_blame(it));
    let first = train(&mut world, 20);
    assert_eq!((first.verdicts.len(), first.cleared), (1, 1));
    // Each further try waits four times as long.
    let later = train(&mut world, 350);
    assert_eq!((later.verdicts.len(), later.cleared, later.departures), (2, 2, 0));
    assert!(world.run_state().unwrap().assignments().hosts().all(|it| it.1.failure_count == 0));
}

/// A script logs on its main group, and that role passes to the next group if this one is left out.
#[test]
fn a_delay_that_follows_the_main_group_does_not_take_out_one_group_after_another() {
    let patterns: [fn(u64) -> Duration; 2] =
        [|_| ms(300), |step| ms(700) * u32::from(step % 3 == 0)];
    for logging in patterns {
        let mut world = cluster(8, 0, 100);
        let mut train_and_log = |steps| {
            let (mut fewest, mut changes) = (8, 0);
            for _ in 0..steps {
                let groups = world.run_state().unwrap().contributors().clone();
                let main = holder(&world, &format!("{}r0", groups.iter().next().unwrap()));
                world.host_nodes().for_each(|it| world.delay(it, StepPhase::Pass, |_| ms(0)));
                world.delay(main, StepPhase::Pass, logging);
                changes += train(&mut world, 1).changes;
                fewest = fewest.min(groups.len());
            }
            (fewest, changes)
        };
        assert!(train_and_log(200).0 >= 7);
        assert_eq!(train_and_log(250), (8, 0));

        // The role excuses no larger delay.
        world.delay(holder(&world, "g0r0"), StepPhase::Pass, |_| ms(700));
        assert_eq!(train(&mut world, 120).verdicts.first(), Some(&(StepPhase::Pass, false)));
    }
}

#[test]
fn two_slow_machines_are_left_out_although_each_is_the_main_one_in_turn() {
    let mut world = cluster(8, 0, 100);
    for slot in ["g0r0", "g1r0"] {
        world.delay(holder(&world, slot), StepPhase::Pass, |_| ms(800));
    }
    train(&mut world, 100);
    // All eight would commit 1,300 batches, and the six alone 1,750.
    let batches = batches_in(&mut world, 300);
    assert!(batches > 1550, "{batches}");
}

/// Every successor is then slower than the first host was.
#[test]
fn the_tries_also_thin_out_if_the_data_has_grown_since_the_first() {
    let mut world = cluster(4, 1, 100);
    let extra = |ahead| ms(if ahead < 15 { 100 } else { 300 });
    (1..500).for_each(|ahead| world.lengthen(GroupId(1), ahead, extra(ahead)));
    world.host_nodes().for_each(|it| world.expect_blame(it));
    let [first, later] = [200, 200].map(|steps| train(&mut world, steps).verdicts.len());
    assert!(first > 1 && later <= 1, "{first} swaps, and then {later}");
}

#[test]
fn a_swap_out_of_the_domain_and_the_way_home_do_not_take_turns_for_ever() {
    for needs_group in [None, Some(NeedsGroup::ToBuild)] {
        let mut shape = Shape { needs_group, own_exchange: true, ..Shape::plain(4, 2) };
        (shape.spec.min_groups, shape.spares_per_domain) = (2, 1);
        let mut world = at_step(shape, 0, 12);
        // This uses up the domain's spare.
        let node = holder(&world, "g0r0");
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, FOR_GOOD);
        train(&mut world, 20);
        (1..600).for_each(|ahead| world.lengthen(GroupId(0), ahead, ms(250)));
        world.host_nodes().for_each(|it| world.expect_blame(it));
        let outcome = train(&mut world, 400);
        assert!(outcome.cleared > 0 && outcome.verdicts.len() <= 5, "{outcome:?}");
    }
}

#[test]
fn a_spare_that_is_slower_still_goes_back() {
    let mut world = cluster(4, 1, 100);
    let first = holder(&world, "g1r0");
    let holders = [0, 1, 2, 3].map(|it| holder(&world, &format!("g{it}r0")));
    for spare in world.host_nodes().filter(|it| !holders.contains(it)) {
        world.delay(spare, StepPhase::Pass, |_| ms(300));
    }
    world.delay(first, StepPhase::Pass, |_| ms(100));
    assert_eq!(world.run_until(FOR_GOOD, |it| holder(it, "g1r0") != first), Ok(true));
    let is_back = |it: &World| holder(it, "g1r0") == first;
    assert_eq!(world.run_until(ms(60_000), is_back), Ok(true));
}

#[test]
fn a_slow_rank_of_a_sharded_group_is_swapped_behind_a_lead() {
    for needs_group in [None, Some(NeedsGroup::ToBuild)] {
        let mut shape =
            Shape { has_collectives: true, own_exchange: true, needs_group, ..Shape::plain(3, 4) };
        (shape.spec.min_groups, shape.spec.relays) = (2, Some(true));
        let mut world = at_step(shape, 0, 12);
        let node = holder(&world, "g1r2");
        world.delay(node, StepPhase::Pass, |_| ms(100));
        assert_eq!(train(&mut world, 40).verdicts, [(StepPhase::Pass, true)]);
        assert_ne!(holder(&world, "g1r2"), node);
    }
}

#[test]
fn a_spare_from_another_domain_is_taken_only_for_twice_the_delay() {
    let [near, distant] = [false, true].map(|is_distant| {
        let mut shape = Shape { own_exchange: true, ..Shape::plain(4, 2) };
        (shape.spec.min_groups, shape.spec.timeouts.swap_min) = (2, ms(3000));
        let mut world = at_step(shape, 0, 12);
        let node = holder(&world, if is_distant { "g1r0" } else { "g2r0" });
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, FOR_GOOD);
        train(&mut world, 10);
        world.delay(holder(&world, "g1r1"), StepPhase::Pass, |_| ms(200));
        (1..60).find(|_| !train(&mut world, 1).verdicts.is_empty()).unwrap()
    });
    assert!(near < 22 && (30..40).contains(&distant), "{near} and {distant} steps");
}

/// A sharded model's ranks run their warm-up pass together, once the spare has the slot.
fn with_meetings(meeting_time: Duration) -> World {
    let mut shape =
        Shape { meeting_time, has_collectives: true, own_exchange: true, ..Shape::plain(4, 2) };
    (shape.spec.min_groups, shape.spec.checks.sample_share) = (2, 0.0);
    let mut world = at_step(shape, 0, 12);
    world.delay(holder(&world, "g1r1"), StepPhase::Pass, |_| ms(100));
    world
}

#[test]
fn the_first_swap_has_the_groups_warm_up_in_its_price() {
    let mut world = with_meetings(ms(1300));
    assert_eq!(train(&mut world, 16), Outcome::default());
    assert_eq!(train(&mut world, 12), one_swap(StepPhase::Pass));
}

#[test]
fn no_step_waits_for_a_warm_up_that_takes_longer_than_a_late_group_may() {
    let mut world = with_meetings(ms(5000));
    let slow = holder(&world, "g1r1");
    for _ in 0..50 {
        let step = world.committed();
        assert_eq!(world.run_until(ms(3000), |it| it.committed() > step), Ok(true));
    }
    assert_ne!(holder(&world, "g1r1"), slow);
    assert_eq!(world.run_state().unwrap().contributors().len(), 4);
}

#[test]
fn a_drain_keeps_its_group_in_every_step_although_the_meeting_is_long() {
    let mut world = with_meetings(ms(2500));
    let drained = holder(&world, "g2r1");
    world.inflict(Fault::Drain(drained), Duration::ZERO);
    for _ in 0..8 {
        let step = world.committed();
        assert_eq!(world.run_until(ms(5000), |it| it.committed() > step), Ok(true));
        assert_eq!(world.run_state().unwrap().contributors().len(), 4);
    }
    assert_ne!(holder(&world, "g2r1"), drained);
}
