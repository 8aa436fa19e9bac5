//! Staged faults around stored sums, with a trainer that never computes the same gradient twice.
//! Each commit waits for its own sum here. `durable_commits` has the default mode.

use std::time::Duration;

use spareline_coordinator_core::run_state::Change;
use spareline_protocol::{
    Command, Ending, GroupId, PlanChange, Reduction, Refusal, Step, StoredSumsMode,
};
use spareline_sim::{Detail, Determinism, Disk, Fault, Flaw, Node, Shape, World};

const LIMIT: Duration = Duration::from_secs(200);
const SECOND: Duration = Duration::from_secs(1);

fn plain(groups: u32, ranks: u32) -> Shape {
    let mut shape = Shape::plain(groups, ranks);
    shape.spec.stored_sums = StoredSumsMode::Sync;
    shape
}

/// Four groups of two ranks without spares. Two hosts of each lane store its small sum.
fn shape() -> Shape {
    let shape = plain(4, 2);
    Shape { determinism: Determinism::Never, spares_per_domain: 0, ..shape }
}

/// In this mode no other disks take a stripe whose two writers are full.
fn trailing(mut shape: Shape) -> Shape {
    shape.spec.stored_sums = StoredSumsMode::Trailing;
    shape
}

fn trained(shape: Shape, steps: u64) -> World {
    let mut world = World::new(shape, 1, Detail::Log);
    train(&mut world, steps);
    world
}

/// Returns at the moment of the last commit.
fn train(world: &mut World, steps: u64) {
    let until = Step(world.committed().0 + steps);
    assert_eq!(world.run_until(LIMIT, |world| world.committed() >= until), Ok(true));
}

fn time_a_step(world: &mut World) -> Duration {
    let (before, tick) = (world.committed(), SECOND / 10);
    let ticks = (1..2000).find(|_| world.run_until(tick, |it| it.committed() > before).unwrap());
    tick * ticks.unwrap()
}

/// Cuts the power of every host. `fate` gives the disk with which a host returns, and when.
fn black_out(world: &mut World, fate: impl Fn(Node) -> (Disk, Duration)) {
    for node in world.host_nodes() {
        let (disk, away) = fate(node);
        world.inflict(Fault::Crash { node, disk, loses_power: true }, away);
    }
}

/// The hosts of rank 0 that store its sums.
fn writers(world: &World) -> [Node; 2] {
    ["g1r0", "g2r0"].map(|slot| world.holder(slot.parse().unwrap()).unwrap())
}

/// The same, with the host of the other lane that keeps a copy.
fn holders(world: &World) -> [Node; 3] {
    ["g1r0", "g2r0", "g2r1"].map(|slot| world.holder(slot.parse().unwrap()).unwrap())
}

fn restores(world: &mut World) -> usize {
    world.take_changes().iter().filter(|change| matches!(change, Change::Restore { .. })).count()
}

#[test]
fn a_power_loss_right_after_a_commit_costs_no_recomputation() {
    let slow_disk = Shape { sum_sync_time: SECOND / 5, ..shape() };
    for shape in [shape(), Shape { own_exchange: true, ..shape() }, slow_disk] {
        let mut world = trained(shape, 30);
        black_out(&mut world, |_| (Disk::Kept, SECOND));
        // Computing the steps again would take 30 s, and the checker would see other states.
        let has_resumed = world.run_until(SECOND * 8, |world| world.committed() >= Step(32));
        assert_eq!((has_resumed, restores(&mut world)), (Ok(true), 1));
        assert_eq!(world.counts().loaded_steps, 30);
    }
}

#[test]
fn a_step_commits_only_once_a_slow_disk_has_its_sum() {
    for sum_sync_time in [SECOND / 2, SECOND * 3, SECOND * 9] {
        let mut world = trained(Shape { sum_sync_time, ..shape() }, 5);
        black_out(&mut world, |_| (Disk::Kept, SECOND));
        train(&mut world, 2);
        assert_eq!(world.counts().loaded_steps, 5);
    }
}

/// The round before a check commits nothing, so nobody needs its sum.
#[test]
fn the_check_of_a_group_that_returns_goes_on_beside_a_slow_sync() {
    for (pass_s, sync_s) in [(20, 14), (15, 16)] {
        let (compute_time, sum_sync_time) = (SECOND * pass_s, SECOND * sync_s);
        let mut world = trained(Shape { compute_time, sum_sync_time, ..plain(3, 1) }, 3);
        let usual = time_a_step(&mut world);
        let node = world.holder("g1r0".parse().unwrap()).unwrap();
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, LIMIT);
        for _ in 0..5 {
            let took = time_a_step(&mut world);
            assert!(took < usual + SECOND * 30, "{took:?} against {usual:?}");
        }
        let run_state = world.run_state().unwrap();
        assert_eq!((run_state.participants().len(), run_state.steps_without_stored_sum()), (3, 0));
    }
}

/// The disks are still busy with the sum of the round before, which nobody needs any more.
#[test]
fn the_sum_of_a_redone_round_is_waited_for_although_it_queues_on_a_slow_disk() {
    let (compute_time, sum_sync_time) = (SECOND * 8, SECOND * 14);
    let mut world = trained(Shape { compute_time, sum_sync_time, ..plain(4, 1) }, 8);
    assert_eq!(world.run_for(SECOND * 10), Ok(()));
    let node = world.holder("g3r0".parse().unwrap()).unwrap();
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, LIMIT);
    train(&mut world, 1);
    assert!(world.run_state().unwrap().stored_sums().get(world.committed()).is_some());
}

/// The new process's first pass is the longest, so the leader expects too much of the check's.
#[test]
fn the_sum_after_a_short_check_is_waited_for_although_it_queues_on_a_slow_disk() {
    let (compute_time, sum_sync_time) = (SECOND * 8, SECOND * 18);
    let mut world = trained(Shape { compute_time, sum_sync_time, ..plain(3, 1) }, 3);
    let holder = |world: &World| world.holder("g0r0".parse().unwrap()).unwrap();
    let crash = Fault::Crash { node: holder(&world), disk: Disk::Kept, loses_power: false };
    world.inflict(crash, LIMIT);
    train(&mut world, 1);
    world.inflict(Fault::Slow(holder(&world), 2), SECOND * 159 / 10);
    train(&mut world, 1);
    assert!(world.run_state().unwrap().stored_sums().get(world.committed()).is_some());
}

/// A host that starts lists its sums first, which takes a slow disk as long as a sync.
#[test]
fn the_first_sum_is_waited_for_although_it_queues_behind_the_listing_of_a_slow_disk() {
    let shape = Shape { compute_time: SECOND, sum_sync_time: SECOND * 14, ..plain(2, 1) };
    assert_eq!(trained(shape, 3).run_state().unwrap().steps_without_stored_sum(), 0);
}

/// The hosts that also keep a copy have twice the syncs, and so fall behind.
#[test]
fn a_disk_that_has_fallen_behind_stores_the_sum_if_the_other_host_of_its_stripe_dies() {
    for (step, slot) in [(3, "g0r0"), (3, "g0r1"), (4, "g1r0"), (5, "g1r1")] {
        let mut shape = Shape { sum_sync_time: SECOND * 2, ..plain(2, 2) };
        shape.spec.min_groups = 1;
        let mut world = World::new(shape, 0, Detail::Nothing);
        train(&mut world, step);
        let node = world.holder(slot.parse().unwrap()).unwrap();
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, LIMIT);
        for _ in 0..4 {
            train(&mut world, 1);
            let sums = world.run_state().unwrap().stored_sums();
            assert!(sums.get(world.committed()).is_some(), "{slot} after step {step}");
        }
    }
}

#[test]
fn disks_that_hang_hold_up_the_run_once_and_are_warned_of() {
    for (groups, ranks, sum_write_s) in [(4, 2, 1), (1, 1, 1), (1, 2, 1), (2, 1, 3)] {
        let mut shape = Shape { sum_sync_time: SECOND * 10_000, ..plain(groups, ranks) };
        shape.spec.timeouts.sum_write = SECOND * sum_write_s;
        let mut world = trained(shape, 0);
        assert_eq!(world.run_for(SECOND * 15), Ok(()));
        assert!(world.warnings().iter().any(|it| it.contains("waits for the slow disk")));
        assert_eq!(world.run_until(SECOND * 35, |it| it.committed() >= Step(20)), Ok(true));
        assert!(world.warnings().iter().any(|it| it.contains("too slow")));
    }
}

/// One holder is fast, so the other is still writing the previous step's sum when the fast one fails.
#[test]
fn a_commit_waits_for_a_disk_that_is_one_step_behind_if_the_other_is_full() {
    let mut shape = Shape { sum_sync_time: SECOND / 2, compute_time: SECOND / 100, ..shape() };
    shape.spec.min_groups = 4;
    let mut world = trained(shape, 3);
    let [slow, fast] = writers(&world);
    world.inflict(Fault::Slow(slow, 8), LIMIT);
    train(&mut world, 1);
    world.inflict(Fault::DiskFull(fast), LIMIT);
    for _ in 0..3 {
        train(&mut world, 1);
        assert!(world.run_state().unwrap().stored_sums().get(world.committed()).is_some());
    }
}

#[test]
fn a_blackout_at_any_moment_of_a_step_on_slow_disks_changes_no_weights() {
    for (groups, ranks, own_exchange) in [(1, 1, false), (1, 2, true), (4, 2, false)] {
        for delay_ms in (0..4200).step_by(150) {
            let shape = Shape { own_exchange, sum_sync_time: SECOND * 2, ..shape() };
            let Shape { spec, .. } = plain(groups, ranks);
            let mut world = trained(Shape { spec, ..shape }, 2);
            assert_eq!(world.run_for(Duration::from_millis(delay_ms)), Ok(()));
            let committed = world.committed();
            black_out(&mut world, |_| (Disk::Kept, SECOND));
            train(&mut world, 2);
            assert!(world.counts().loaded_steps >= committed.0);
        }
    }
}

#[test]
fn one_holder_is_enough() {
    let mut world = trained(shape(), 5);
    let [full, _] = writers(&world);
    world.inflict(Fault::DiskFull(full), LIMIT);
    train(&mut world, 5);
    black_out(&mut world, |node| (if node == full { Disk::Empty } else { Disk::Kept }, SECOND));
    train(&mut world, 2);
    assert_eq!((restores(&mut world), world.counts().loaded_steps), (1, 10));
}

#[test]
fn the_loss_of_one_lanes_disks_leaves_a_copy_of_each_sum() {
    for (rank, own_exchange) in [(0, false), (1, false), (0, true)] {
        let mut world = trained(Shape { own_exchange, ..shape() }, 10);
        let holder = |group| world.holder(format!("g{group}r{rank}").parse().unwrap()).unwrap();
        let lane = [0, 1, 2, 3].map(holder);
        black_out(&mut world, |node| {
            (if lane.contains(&node) { Disk::Empty } else { Disk::Kept }, SECOND)
        });
        train(&mut world, 2);
        assert_eq!(world.counts().loaded_steps, 10);
    }
}

/// Each domain of the simulator has machines of its own.
#[test]
fn a_lane_on_one_machine_keeps_a_copy_of_each_sum_on_another() {
    for ranks in [1, 2] {
        let mut shape = Shape { determinism: Determinism::Never, ..plain(1, ranks) };
        shape.spares_per_domain = 1;
        let mut world = trained(shape, 10);
        let lost = world.holder("g0r0".parse().unwrap()).unwrap();
        black_out(&mut world, |it| (if it == lost { Disk::Empty } else { Disk::Kept }, SECOND));
        train(&mut world, 2);
        assert_eq!(world.counts().loaded_steps, 10);
    }
}

#[test]
fn a_keeper_that_stops_answering_holds_up_one_step() {
    let mut world = trained(Shape { spares_per_domain: 1, ..plain(1, 1) }, 3);
    let worker = world.holder("g0r0".parse().unwrap()).unwrap();
    let to = world.host_nodes().filter(|&it| it != worker).collect();
    world.inflict(Fault::Cut { from: vec![worker], to, is_one_way: false, severs: false }, LIMIT);
    assert_eq!(world.run_until(SECOND * 23, |it| it.committed() >= Step(23)), Ok(true));
}

#[test]
fn holders_that_return_late_are_waited_for_once_a_recomputed_step_has_differed() {
    let mut world = trained(shape(), 10);
    let late = holders(&world);
    black_out(&mut world, |node| {
        (Disk::Kept, if late.contains(&node) { SECOND * 60 } else { SECOND })
    });
    train(&mut world, 2);
    assert_eq!((restores(&mut world), world.counts().loaded_steps), (1, 10));
}

#[test]
fn the_pass_that_shows_a_last_step_to_differ_does_not_use_up_the_wait_for_its_holders() {
    let mut shape = Shape { compute_time: SECOND * 20, ..shape() };
    shape.spec.timeouts.boot_wait = SECOND * 50;
    let mut world = trained(shape, 1);
    let late = holders(&world);
    black_out(&mut world, |node| (Disk::Kept, SECOND * if late.contains(&node) { 80 } else { 1 }));
    train(&mut world, 1);
    assert_eq!(world.counts().loaded_steps, 1);
}

#[test]
fn a_last_step_that_comes_out_otherwise_waits_for_its_holders_and_is_then_redone() {
    use Determinism::{Always, Never, Until};
    // The kernels, the steps, when the holders return and with what; whether the step is redone.
    for (determinism, steps, late_s, disk, is_redone) in [
        (Never, 1, 60, Disk::Kept, false),
        (Until(Step(2)), 3, 60, Disk::Kept, false),
        (Never, 1, 150, Disk::Kept, true),
        (Never, 1, 1, Disk::Empty, true),
        (Always, 3, 1, Disk::Empty, false),
    ] {
        let mut shape = Shape { determinism, ..shape() };
        shape.spec.timeouts.boot_wait = SECOND * 120;
        let mut world = trained(shape, steps);
        let late = holders(&world);
        black_out(&mut world, |node| match late.contains(&node) {
            true => (disk, SECOND * late_s),
            false => (Disk::Kept, SECOND),
        });
        train(&mut world, 2);
        assert_eq!(world.counts().redone_steps, u64::from(is_redone), "{determinism:?} {late_s}");
        assert_eq!(world.counts().loaded_steps, u64::from(late_s == 60));
        assert_eq!(restores(&mut world), 1);
    }
}

fn halt(world: &World) -> Option<&str> {
    let Ending::Failed(Refusal { cause, .. }) = world.run_state()?.ending()? else { return None };
    Some(cause)
}

#[test]
fn a_stop_does_not_halt_for_a_sum_that_the_next_job_brings() {
    let mut shape = shape();
    shape.spec.min_groups = 1;
    let mut world = trained(shape, 10);
    let late = holders(&world);
    black_out(&mut world, |it| (Disk::Kept, if late.contains(&it) { LIMIT } else { SECOND }));
    let is_restored = |it: &World| it.run_state().is_some_and(|it| it.restore().0 > 0);
    assert_eq!(world.run_until(LIMIT, is_restored), Ok(true));
    world.command(Command::Stop);
    assert_eq!(world.run_for(SECOND * 150), Ok(()));
    assert_eq!(world.run_state().unwrap().ending(), Some(&Ending::Stopped(Step(10))));
    black_out(&mut world, |_| (Disk::Kept, SECOND));
    train(&mut world, 2);
}

fn with_backend_reduction() -> Shape {
    let mut shape = Shape { own_exchange: true, ..shape() };
    (shape.spec.reduction, shape.spec.stored_sums) = (Reduction::Backend, StoredSumsMode::Sync);
    shape
}

#[test]
fn the_backends_all_reduce_waits_for_late_holders() {
    let mut world = trained(with_backend_reduction(), 10);
    let late = holders(&world);
    black_out(&mut world, |node| {
        (Disk::Kept, if late.contains(&node) { SECOND * 60 } else { SECOND })
    });
    train(&mut world, 2);
    assert_eq!((restores(&mut world), world.counts().loaded_steps), (1, 10));
}

#[test]
fn a_save_follows_steps_without_a_stored_sum() {
    let mut shape = trailing(shape());
    shape.spec.checkpoint_every_steps = 1000;
    let mut world = trained(shape, 3);
    for node in writers(&world) {
        world.inflict(Fault::DiskFull(node), SECOND * 4);
    }
    train(&mut world, 4);
    assert!(world.run_state().unwrap().steps_without_stored_sum() > 0);
    train(&mut world, 9);
    assert_eq!(world.run_state().unwrap().steps_without_stored_sum(), 0);
    black_out(&mut world, |_| (Disk::Kept, SECOND));
    train(&mut world, 2);
    assert_eq!(restores(&mut world), 1);
}

#[test]
fn a_replay_waits_for_disks_that_are_slow_to_list_their_sums() {
    let shape = Shape { sum_sync_time: SECOND * 7, compute_time: SECOND * 10, ..shape() };
    let mut world = trained(shape, 3);
    black_out(&mut world, |_| (Disk::Kept, SECOND));
    train(&mut world, 2);
    assert_eq!(world.counts().rollbacks, 0);
}

#[test]
fn a_held_run_whose_recomputed_last_step_differs_waits_for_the_holders() {
    let mut world = trained(shape(), 2);
    let hold = |after| Command::Hold { after: Some(Step(after)) };
    for command in [hold(3), Command::Save, hold(4)] {
        world.command(command);
        assert_eq!(world.run_for(SECOND * 4), Ok(()));
    }
    let late = holders(&world);
    black_out(&mut world, |node| {
        (Disk::Kept, if late.contains(&node) { SECOND * 60 } else { SECOND })
    });
    assert_eq!(world.run_for(SECOND * 70), Ok(()));
    world.command(Command::Resume);
    train(&mut world, 2);
    assert_eq!((restores(&mut world), world.counts().rollbacks), (1, 0));
}

#[track_caller]
fn assert_warns(world: &World, expected: &[&str]) {
    let warnings = world.warnings();
    let is_alike = warnings.iter().zip(expected).all(|(it, part)| it.contains(part));
    assert!(is_alike && warnings.len() == expected.len(), "{warnings:#?}");
}

#[test]
fn the_status_warns_of_sums_that_were_not_written_and_of_those_whose_holders_are_gone() {
    let mut shape = shape();
    shape.spec.min_groups = 1;
    let mut world = trained(trailing(shape.clone()), 3);
    assert_warns(&world, &[]);
    writers(&world).into_iter().for_each(|it| world.inflict(Fault::DiskFull(it), SECOND * 3));
    train(&mut world, 2);
    assert_warns(&world, &["without a stored sum", "cannot store", "cannot store"]);
    train(&mut world, 4);
    assert_warns(&world, &["without a stored sum"]);

    let mut world = trained(shape, 3);
    for node in holders(&world) {
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, SECOND * 10);
    }
    train(&mut world, 5);
    assert_warns(&world, &["no live host has a part of the stored sum of step 3"]);
    train(&mut world, 15);
    assert_warns(&world, &[]);
}

#[test]
fn a_new_leader_logs_the_sums_that_were_reported_to_the_old_one() {
    let mut world = trained(Shape { sum_sync_time: SECOND / 2, ..shape() }, 3);
    for delay_ms in (0..1000).step_by(25) {
        assert_eq!(world.run_for(Duration::from_millis(delay_ms)), Ok(()));
        let node = world.leader().unwrap();
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, SECOND);
        train(&mut world, 4);
    }
    assert_eq!(world.run_state().unwrap().steps_without_stored_sum(), 0);
}

/// A host bounds the reads that are in flight, not those that it has served.
#[test]
fn a_replay_of_over_a_thousand_steps_loads_them_all() {
    let shape = Shape { determinism: Determinism::Never, ..plain(1, 1) };
    let mut world = trained(Shape { compute_time: SECOND / 100, ..shape }, 1100);
    black_out(&mut world, |_| (Disk::Kept, SECOND));
    train(&mut world, 2);
    assert_eq!(world.counts().loaded_steps, 1100);
}

#[test]
fn a_sum_that_is_listed_but_damaged_on_every_disk_is_computed_again() {
    let mut world = trained(Shape { determinism: Determinism::Always, ..shape() }, 3);
    for node in holders(&world).repeat(20) {
        world.inflict(Fault::Rot(node), Duration::ZERO);
    }
    black_out(&mut world, |_| (Disk::Kept, SECOND));
    train(&mut world, 2);
    assert!(world.counts().loaded_steps < 3);
}

/// The lost shards are copied again during the replay, and requests for the sum time out behind them.
#[test]
fn a_sum_is_not_given_up_while_its_holders_are_sending_it() {
    for nth in 0..6 {
        let mut shape = Shape { ballast_bytes: 1_100_000, ..plain(3, 2) };
        (shape.determinism, shape.spares_per_domain) = (Determinism::Never, 0);
        (shape.link_bytes_per_s, shape.spec.link_mbit) = (Some(250_000), 2);
        (shape.compute_time, shape.spec.checkpoint_every_steps) = (SECOND * 18, 2);
        (shape.spec.min_groups, shape.spec.hosts_per_domain) = (3, 1);
        (shape.spec.timeouts.sum_holder, shape.parameters) = (SECOND * 10, 1000);
        let mut world = trained(shape, 4);
        let wiped = world.host_nodes().nth(nth).unwrap();
        black_out(&mut world, |it| (if it == wiped { Disk::Empty } else { Disk::Kept }, SECOND));
        train(&mut world, 1);
        assert_eq!(restores(&mut world), 1);
    }
}

#[test]
fn a_replay_gets_past_an_outlier_that_its_only_checker_cannot_check() {
    let mut shape = Shape { has_collectives: true, spares_per_domain: 0, ..plain(2, 1) };
    (shape.spec.stored_sums, shape.spec.timeouts.step_retry) = (StoredSumsMode::Off, SECOND * 5);
    let mut world = trained(shape, 3);
    let checker = |world: &World| world.holder("g1r0".parse().unwrap()).unwrap();
    let crash = Fault::Crash { node: checker(&world), disk: Disk::Kept, loses_power: false };
    world.inflict(crash, SECOND * 8);
    world.inflict(Fault::BadBatch(GroupId(0), Flaw::Outlier), Duration::ZERO);
    // The limits forget the outlier over a few hundred steps.
    (0..3).for_each(|_| train(&mut world, 120));
    world.inflict(Fault::Nan(checker(&world)), SECOND * 10_000);
    black_out(&mut world, |_| (Disk::Kept, SECOND));
    assert_eq!(world.run_for(SECOND * 60), Ok(()));
    assert_eq!(halt(&world), None);
    assert!(world.counts().replayed_steps > 10);
}

/// A redo would start the read again, and no exchange is at stake.
#[test]
fn a_sum_that_is_slow_to_come_gets_as_long_as_a_few_steps() {
    let mut shape = Shape { compute_time: SECOND * 18, ballast_bytes: 2_200_000, ..shape() };
    (shape.link_bytes_per_s, shape.spec.link_mbit) = (Some(250_000), 2);
    let mut world = trained(shape, 3);
    black_out(&mut world, |_| (Disk::Kept, SECOND));
    let is_replaying = |world: &World| {
        world
            .run_state()
            .is_some_and(|it| it.sum_handling().is_load() && !it.participants().is_empty())
    };
    assert_eq!(world.run_until(LIMIT, is_replaying), Ok(true));
    let generation = world.run_state().unwrap().generation();
    assert_eq!(world.run_for(SECOND * 6), Ok(()));
    assert!(is_replaying(&world) && world.counts().loaded_steps == 0);
    assert_eq!(world.run_state().unwrap().generation(), generation);
}

#[test]
fn a_replay_that_halts_at_its_first_step_uses_the_sum_once_it_is_back() {
    let mut shape = Shape { determinism: Determinism::Changed, ..shape() };
    shape.spec.timeouts.boot_wait = SECOND * 10;
    let mut world = trained(shape, 1);
    let late = holders(&world);
    black_out(&mut world, |node| (Disk::Kept, if late.contains(&node) { LIMIT } else { SECOND }));
    let has_halted = |world: &World| world.run_state().is_some_and(|it| it.ending().is_some());
    assert_eq!(world.run_until(LIMIT / 2, has_halted), Ok(true));
    assert_eq!(world.run_for(SECOND), Ok(()));
    world.heal();
    black_out(&mut world, |_| (Disk::Kept, SECOND));
    world.command(Command::Plan(PlanChange::NewSettings));
    world.command(Command::Resume);
    train(&mut world, 1);
    assert_eq!(world.counts().loaded_steps, 1);
}

fn with_hung_disks(shape: Shape, min_groups: u32, detail: Detail) -> World {
    let mut shape = Shape { sum_sync_time: SECOND * 100_000, ..shape };
    shape.spec.min_groups = min_groups;
    let mut world = World::new(shape, 0, detail);
    train(&mut world, 10);
    world.take_trace();
    world
}

/// A host queues the sum of each round that it does not decline, and the queue holds that memory.
#[test]
fn a_disk_that_hangs_does_not_get_the_sum_of_every_retry() {
    let shape = Shape { spares_per_domain: 0, ..plain(2, 1) };
    let mut world = with_hung_disks(shape, 2, Detail::Messages);
    let generation = |world: &World| world.run_state().unwrap().generation().0;
    let before = generation(&world);
    world.host_nodes().for_each(|node| world.inflict(Fault::Miscompute(node), SECOND * 3600));
    assert_eq!(world.run_for(SECOND * 120), Ok(()));
    let trace = world.take_trace();
    let declined = trace.iter().filter(|it| it.to_string().contains("NotWritten(")).count();
    let (hosts, retries) = (2, generation(&world) - before);
    assert!(retries > 20);
    assert!(declined as u64 >= hosts * (retries - 3));
}

/// The check of a return redoes the round, which must not wait for those disks again.
#[test]
fn a_return_costs_under_30_s_on_disks_that_have_long_hung() {
    let shape = Shape { has_collectives: true, ..plain(4, 2) };
    let mut world = with_hung_disks(shape, 1, Detail::Summary);
    let node = world.holder("g0r0".parse().unwrap()).unwrap();
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, SECOND * 5);
    assert!((0..21).all(|_| time_a_step(&mut world) <= SECOND * 31));
}
