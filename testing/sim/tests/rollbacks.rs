//! Replays that cannot go on exactly: the wait, the rollback and its bounds. The checker follows every
//! state and every batch, so the tests only say what must come of each case.

use std::time::Duration;

use spareline_coordinator_core::run_state::{RunState, Tier};
use spareline_protocol::{Command, Ending, GroupId, PlanChange, Reduction, Step, StoredSumsMode};
use spareline_sim::{Determinism, Disk, Fault, Flaw, Node, Shape, World};

use crate::staging::{at_step, holder};

pub const SECOND: Duration = Duration::from_secs(1);
pub const MINUTE: Duration = Duration::from_secs(60);
pub const NEVER: Duration = Duration::from_secs(1 << 20);

/// Four noisy groups of two ranks, without spares, of which one is a quorum.
pub fn noisy() -> Shape {
    Shape { determinism: Determinism::Never, spares_per_domain: 0, ..Shape::plain(4, 2) }
}

/// The same, with a store.
pub fn with_store() -> Shape {
    let mut shape = noisy();
    shape.spec.store = Some("store".into());
    shape
}

pub fn without_sums(mut shape: Shape) -> Shape {
    shape.spec.stored_sums = StoredSumsMode::Off;
    shape
}

/// Full disks then leave steps without a sum.
fn trailing(mut shape: Shape) -> Shape {
    shape.spec.stored_sums = StoredSumsMode::Trailing;
    shape
}

pub fn run(world: &World) -> &RunState {
    world.run_state().unwrap()
}

/// Each rollback's step and target.
pub fn rollbacks(world: &World) -> Vec<(u64, u64)> {
    run(world).steps().rollbacks().map(|it| (it.step.0, it.to.0)).collect()
}

pub fn black_out(world: &mut World, fate: impl Fn(Node) -> (Disk, Duration)) {
    for node in world.host_nodes() {
        let (disk, away) = fate(node);
        world.inflict(Fault::Crash { node, disk, loses_power: true }, away);
    }
}

pub fn wipe(world: &mut World) {
    black_out(world, |_| (Disk::Empty, SECOND));
}

/// A blackout after which the hosts that have the sums of rank 0 are back only this late.
pub fn black_out_holders(world: &mut World, away: [Duration; 3]) {
    let holders = ["g1r0", "g2r0", "g2r1"].map(|slot| holder(world, slot));
    let away = |node| holders.iter().position(|&it| it == node).map_or(SECOND, |at| away[at]);
    black_out(world, |node| (Disk::Kept, away(node)));
}

/// Whether some more steps commit within the limit.
pub fn trains(world: &mut World, steps: u64, limit: Duration) -> bool {
    let until = Step(world.committed().0 + steps);
    world.run_until(limit, |it| it.committed() >= until).unwrap()
}

pub fn give(world: &mut World, command: Command) {
    world.command(command);
    world.run_for(SECOND / 2).unwrap();
}

pub fn save_at(world: &mut World, step: u64) {
    world.command(Command::Hold { after: Some(Step(step)) });
    assert_eq!(world.run_until(MINUTE, |it| it.committed() == Step(step)), Ok(true));
    for command in [Command::Save, Command::Save, Command::Resume] {
        give(world, command);
    }
}

/// A run that has saved step 10, and has just committed `step`.
pub fn saved_at_10(shape: Shape, step: u64) -> World {
    let mut world = at_step(shape, 1, 1);
    save_at(&mut world, 10);
    assert!(trains(&mut world, step - 10, MINUTE));
    world
}

fn order_rollback(world: &mut World) {
    give(world, Command::Plan(PlanChange::RollBack));
}

fn halt(world: &World) -> &str {
    if let Some(Ending::Failed(why)) = run(world).ending() { &why.cause } else { "" }
}

#[track_caller]
pub fn assert_waits(world: &mut World, time: Duration, parts: &[&str]) {
    assert!(!trains(world, 1, time));
    let said = world.impasse().unwrap_or_default();
    assert!(parts.iter().all(|it| said.contains(it)), "{said}");
}

#[test]
fn a_run_comes_back_from_the_store_alone_and_trains_the_same_batches_again() {
    for reduction in [Reduction::Ordered, Reduction::Backend] {
        let mut shape = Shape { own_exchange: true, ..with_store() };
        shape.spec.reduction = reduction;
        let mut world = saved_at_10(shape, 13);
        wipe(&mut world);
        assert!(trains(&mut world, 4, SECOND * 30));
        assert_eq!((rollbacks(&world), world.counts().redone_steps), (vec![(14, 10)], 3));
        assert_eq!(run(&world).next_batch(GroupId(0)), 13);
        assert_eq!(run(&world).durable_step(), Step(17));
    }
}

#[test]
fn the_backends_sum_is_not_computed_again_even_from_exact_passes() {
    let mut shape = Shape { determinism: Determinism::Always, ..without_sums(with_store()) };
    shape.spec.reduction = Reduction::Backend;
    let mut world = saved_at_10(shape, 13);
    wipe(&mut world);
    assert!(trains(&mut world, 2, SECOND * 30));
    assert_eq!(rollbacks(&world), [(14, 10)]);
}

#[test]
fn a_new_run_uses_the_backends_sum_only_if_it_is_told_to() {
    for (reduction, determinism, uses_backend) in [
        (Reduction::Auto, Determinism::Never, false),
        (Reduction::Auto, Determinism::Always, false),
        (Reduction::Ordered, Determinism::Never, false),
        (Reduction::Backend, Determinism::Always, true),
    ] {
        let mut shape = Shape { own_exchange: true, determinism, ..with_store() };
        (shape.spec.reduction, shape.spec.stored_sums) = (reduction, StoredSumsMode::Auto);
        assert!(shape.spec.validate().is_ok());
        let mut world = saved_at_10(shape, 13);
        black_out(&mut world, |_| (Disk::Kept, SECOND));
        assert!(trains(&mut world, 2, MINUTE));
        assert_eq!(run(&world).round().uses_backend, uses_backend, "{reduction:?}");
    }
}

#[test]
fn a_replay_goes_as_far_as_sums_and_exact_kernels_take_it() {
    let mut world = at_step(trailing(noisy()), 1, 4);
    world.host_nodes().for_each(|node| world.inflict(Fault::DiskFull(node), SECOND * 3));
    assert!(trains(&mut world, 2, MINUTE));
    assert_eq!(run(&world).durable_step(), Step(4));
    black_out(&mut world, |_| (Disk::Kept, SECOND));
    assert!(trains(&mut world, 2, MINUTE));
    assert_eq!((rollbacks(&world), world.counts().loaded_steps), (vec![(7, 4)], 4));

    for (exact_until, expected) in [(12, vec![(14, 12)]), (13, vec![])] {
        let shape = Shape { determinism: Determinism::Until(Step(exact_until)), ..with_store() };
        let mut world = saved_at_10(shape, 13);
        wipe(&mut world);
        assert!(trains(&mut world, 2, MINUTE));
        assert_eq!(rollbacks(&world), expected);
    }
}

#[test]
fn machines_that_boot_minutes_apart_are_named_and_waited_for() {
    let mut world = at_step(noisy(), 1, 10);
    let name = world.name(holder(&world, "g1r0")).to_owned();
    black_out_holders(&mut world, [MINUTE * 14; 3]);
    assert_waits(&mut world, MINUTE * 13, &["step 1 cannot", &name, "rolls back to step 0"]);
    assert!(trains(&mut world, 2, MINUTE * 2));
    assert_eq!((rollbacks(&world), world.counts().loaded_steps), (vec![], 10));
}

#[test]
fn the_status_asks_for_missing_hosts_only_if_some_are() {
    let request = "start the missing hosts";
    let mut world = at_step(noisy(), 1, 10);
    black_out_holders(&mut world, [NEVER; 3]);
    assert_waits(&mut world, MINUTE, &[request]);

    let mut world = saved_at_10(noisy(), 13);
    wipe(&mut world);
    assert_waits(&mut world, MINUTE, &["cannot be replayed exactly"]);
    assert!(!world.impasse().unwrap().contains(request));
}

#[test]
fn a_newer_checkpoint_on_an_absent_machine_is_waited_for_although_no_sum_leads_to_it() {
    let mut world = saved_at_10(without_sums(noisy()), 13);
    let first = run(&world).catalog().get(Step(10)).unwrap().shards[0].holders.clone();
    let names = first.iter().map(|&it| run(&world).assignments().host(it).name.clone());
    let names = Vec::from_iter(names);
    let late =
        Vec::from_iter(world.host_nodes().filter(|&it| names.iter().any(|n| n == world.name(it))));
    black_out(&mut world, |it| (Disk::Kept, if late.contains(&it) { MINUTE * 10 } else { SECOND }));
    assert_waits(&mut world, MINUTE * 9, &[&names[0], &names[1]]);
    assert!(trains(&mut world, 2, MINUTE * 2));
    assert_eq!(rollbacks(&world), [(14, 10)]);
}

/// The log lists two holders of a shard. One that has been replaced in its absence keeps its copy.
#[test]
fn a_new_leader_waits_for_a_copy_that_the_log_no_longer_lists() {
    for (away, to) in [(MINUTE, 20), (MINUTE * 14, 20), (NEVER, 10)] {
        let mut shape = without_sums(with_store());
        shape.spec.checkpoint_every_steps = 10;
        let mut world = at_step(shape, 1, 15);
        world.inflict(Fault::StoreAbsent, SECOND * 25);
        assert!(trains(&mut world, 7, MINUTE));
        give(&mut world, Command::Hold { after: None });
        let listed = |world: &World| {
            let holders = &run(world).catalog().get(Step(20)).unwrap().shards[0].holders;
            let is = |node, host| run(world).assignments().host(host).name == world.name(node);
            Vec::from_iter(world.host_nodes().filter(|&at| holders.iter().any(|&it| is(at, it))))
        };
        let crash = |node, disk| Fault::Crash { node, disk, loses_power: true };
        let former = listed(&world)[0];
        world.inflict(crash(former, Disk::Kept), SECOND * 40 + away);
        assert_eq!(world.run_until(SECOND * 10, |it| !listed(it).contains(&former)), Ok(true));
        let wiped = listed(&world);
        for node in world.host_nodes().filter(|&it| it != former) {
            let disk = if wiped.contains(&node) { Disk::Empty } else { Disk::Kept };
            world.inflict(crash(node, disk), SECOND * 25);
        }
        world.inflict(crash(world.leader().unwrap(), Disk::Kept), SECOND);
        world.run_for(SECOND * 5).unwrap();
        give(&mut world, Command::Resume);
        assert!(trains(&mut world, 2, away.min(MINUTE * 15) + MINUTE * 2));
        assert_eq!(Vec::from_iter(rollbacks(&world).iter().map(|it| it.1)), [to]);
    }
}

#[test]
fn each_holder_that_returns_prolongs_the_wait_up_to_twice_its_length() {
    // When two hosts that have none of the sum return, and when the wait ends.
    for (returns, end) in
        [([NEVER, NEVER], 15), ([MINUTE * 5, NEVER], 20), ([MINUTE * 14, MINUTE * 28], 30)]
    {
        let mut world = at_step(noisy(), 1, 10);
        let late = ["g1r0", "g2r0", "g2r1", "g3r0", "g3r1"].map(|slot| holder(&world, slot));
        let away = [NEVER, NEVER, NEVER, returns[0], returns[1]];
        let away = |node| late.iter().position(|&it| it == node).map_or(SECOND, |at| away[at]);
        black_out(&mut world, |node| (Disk::Kept, away(node)));
        assert!(!trains(&mut world, 1, MINUTE * end - SECOND * 20), "{end}");
        assert!(trains(&mut world, 2, MINUTE), "{end}");
        assert_eq!(rollbacks(&world), [(11, 0)]);
    }
}

/// The spares are the other machines, and join only after the last commit.
#[test]
fn a_job_that_is_requeued_elsewhere_gives_up_its_former_machines_sooner() {
    let mut shape =
        Shape { spares_per_domain: 1, determinism: Determinism::Never, ..Shape::plain(2, 1) };
    shape.spec.store = Some("store".into());
    let mut world = World::new(shape, 1, spareline_sim::Detail::Nothing);
    let [former, others] =
        [0, 1].map(|first| Vec::from_iter(world.host_nodes().skip(first).step_by(2)));
    let crash = |node| Fault::Crash { node, disk: Disk::Kept, loses_power: true };
    others.into_iter().for_each(|node| world.inflict(crash(node), SECOND * 30));
    assert!(trains(&mut world, 1, MINUTE));
    save_at(&mut world, 10);
    assert!(trains(&mut world, 3, MINUTE));
    former.into_iter().for_each(|node| world.inflict(crash(node), NEVER));
    assert!(!trains(&mut world, 1, MINUTE * 2));
    assert!(trains(&mut world, 2, MINUTE));
    assert_eq!(rollbacks(&world), [(14, 10)]);
}

#[test]
fn an_operator_prolongs_the_wait_or_ends_it() {
    let mut world = at_step(noisy(), 1, 10);
    black_out_holders(&mut world, [NEVER; 3]);
    assert_waits(&mut world, MINUTE, &["rolls back"]);
    give(&mut world, Command::Hold { after: None });
    assert_waits(&mut world, MINUTE * 40, &["an operator holds"]);
    world.command(Command::Resume);
    assert!(trains(&mut world, 2, SECOND * 10));

    let mut world = at_step(noisy(), 1, 10);
    black_out_holders(&mut world, [NEVER; 3]);
    assert_waits(&mut world, MINUTE, &["rolls back"]);
    order_rollback(&mut world);
    assert!(trains(&mut world, 2, SECOND * 10));
    assert!(!run(&world).is_rollback_ordered());
}

#[test]
fn a_pause_of_a_whole_lane_rolls_nothing_back() {
    let mut world = saved_at_10(Shape { spares_per_domain: 1, ..without_sums(with_store()) }, 13);
    for group in 0..4 {
        world.inflict(Fault::Pause(holder(&world, &format!("g{group}r0"))), SECOND * 100);
    }
    assert!(trains(&mut world, 3, MINUTE * 3));
    assert_eq!(world.counts().restores, 0);
}

#[test]
fn a_checkpoint_in_an_absent_store_is_waited_for_without_limit() {
    for is_given_up in [false, true] {
        let mut world = saved_at_10(with_store(), 13);
        world.inflict(Fault::StoreAbsent, MINUTE * 45);
        wipe(&mut world);
        assert_waits(&mut world, MINUTE * 40, &["checkpoint 10, which is in the store"]);
        if is_given_up {
            give(&mut world, Command::ForgetStore);
            assert_waits(&mut world, MINUTE, &["every step of the run"]);
            order_rollback(&mut world);
        }
        assert!(trains(&mut world, 2, MINUTE * 6));
        assert_eq!(rollbacks(&world), [(14, if is_given_up { 0 } else { 10 })]);
    }
}

#[test]
fn a_store_that_is_away_is_waited_for_only_if_the_replay_is_not_exact() {
    for (exact_until, waits) in [(0, true), (8, true), (13, false)] {
        for fault in [Fault::StoreAbsent, Fault::StoreDown] {
            let determinism = Determinism::Until(Step(exact_until));
            let mut world = saved_at_10(Shape { determinism, ..without_sums(with_store()) }, 13);
            world.inflict(fault, MINUTE * 10);
            wipe(&mut world);
            assert_eq!(trains(&mut world, 1, SECOND * 590), !waits, "{exact_until}");
            assert!(trains(&mut world, 2, MINUTE * 2));
            assert_eq!(rollbacks(&world), Vec::from_iter(waits.then_some((14, 10))));
        }
    }
}

/// A run at step 13. The store has checkpoint 5, and only the disks have checkpoint 10.
fn with_a_lagging_store() -> World {
    let mut world = at_step(with_store(), 1, 1);
    save_at(&mut world, 5);
    assert_eq!(run(&world).catalog().newest_in(Tier::Store), Some(Step(5)));
    world.inflict(Fault::StoreDown, SECOND * 12);
    save_at(&mut world, 10);
    assert!(trains(&mut world, 3, MINUTE));
    world
}

#[test]
fn a_rollback_passes_no_checkpoint_that_is_pinned_or_confirmed() {
    for (change, why) in [
        (PlanChange::Pin(Step(10)), "checkpoint 10, which is pinned"),
        (PlanChange::ConfirmSave(Step(10)), "step 10, which a save or a stop has confirmed"),
    ] {
        let mut world = with_a_lagging_store();
        give(&mut world, Command::Plan(change));
        wipe(&mut world);
        assert_waits(&mut world, MINUTE * 35, &[why]);
        order_rollback(&mut world);
        assert!(trains(&mut world, 2, MINUTE));
    }
}

#[test]
fn a_rollback_passes_neither_a_stops_checkpoint_nor_a_rewind() {
    for (command, why) in [
        (Command::Stop, "a stop has confirmed"),
        (Command::Plan(PlanChange::Rewind { to: Step(10) }), "the rewind of step 14"),
    ] {
        let mut world = saved_at_10(noisy(), 13);
        let is_rewind = command != Command::Stop;
        world.command(command);
        let is_done = |it: &World| {
            if is_rewind { it.committed() > Step(13) } else { run(it).ending().is_some() }
        };
        assert_eq!(world.run_until(MINUTE, is_done), Ok(true));
        wipe(&mut world);
        world.command(Command::Resume);
        assert_waits(&mut world, MINUTE * 5, &[why]);
    }
}

#[test]
fn the_checkpoint_that_a_rollback_abandons_is_pinned_and_a_rewind_to_it_repeats_no_batch() {
    let mut world = with_a_lagging_store();
    let placed = &run(&world).catalog().get(Step(10)).unwrap().shards[0];
    let names = Vec::from_iter(
        placed.holders.iter().map(|&it| run(&world).assignments().host(it).name.clone()),
    );
    let mut late =
        Vec::from_iter(world.host_nodes().filter(|&it| names.iter().any(|n| n == world.name(it))));
    late.extend(["g1r0", "g2r0", "g2r1"].map(|slot| holder(&world, slot)));
    black_out(&mut world, |it| (Disk::Kept, if late.contains(&it) { MINUTE * 2 } else { SECOND }));
    assert_waits(&mut world, MINUTE, &["rolls back to step 5"]);
    give(&mut world, Command::Hold { after: Some(Step(15)) });
    order_rollback(&mut world);
    world.run_for(MINUTE * 2).unwrap();
    let checkpoint = run(&world).catalog().get(Step(10)).unwrap();
    assert!(checkpoint.is_pinned && checkpoint.is_abandoned && checkpoint.is_durable());

    give(&mut world, Command::Plan(PlanChange::Rewind { to: Step(10) }));
    assert_eq!(run(&world).next_batch(GroupId(0)), 10);
    world.command(Command::Resume);
    assert!(trains(&mut world, 3, MINUTE));
}

#[test]
fn skips_and_resizes_stand() {
    for groups in [None, Some(3)] {
        let mut world = saved_at_10(with_store(), 23);
        world.inflict(Fault::BadBatch(GroupId(1), Flaw::NotFinite), Duration::ZERO);
        assert!(trains(&mut world, 7, MINUTE));
        groups.into_iter().for_each(|it| world.command(Command::Plan(PlanChange::Resize(it))));
        assert!(trains(&mut world, 4, MINUTE));
        wipe(&mut world);
        assert!(trains(&mut world, 35, MINUTE));
        assert_eq!((rollbacks(&world), run(&world).steps().skipped().len()), (vec![(35, 10)], 1));
        assert_eq!(run(&world).spec().groups, groups.unwrap_or(4));
    }
}

#[test]
fn a_scripts_stop_and_its_last_step_keep_their_counts_of_updates() {
    for last_step in [Some(Step(14)), None] {
        let mut world = saved_at_10(Shape { last_step, ..with_store() }, 12);
        if last_step.is_none() {
            world.inflict(Fault::StopInScript(holder(&world, "g0r0")), Duration::ZERO);
        }
        assert_eq!(world.run_until(MINUTE, |it| run(it).is_finished()), Ok(true));
        let updates = world.committed().0;
        wipe(&mut world);
        assert_eq!(world.run_until(MINUTE, |it| run(it).ending().is_some()), Ok(true));
        assert_eq!(rollbacks(&world), [(updates + 1, 10)]);
        assert_eq!(run(&world).final_state().unwrap().finished_after, Some(updates));
    }
}

#[test]
fn a_changed_script_halts_the_run_until_an_operator_orders_the_rollback() {
    let mut world = saved_at_10(Shape { determinism: Determinism::Changed, ..with_store() }, 13);
    wipe(&mut world);
    assert!(!trains(&mut world, 1, MINUTE));
    assert!(halt(&world).contains("replaying step 11 gave other gradients"), "{}", halt(&world));
    order_rollback(&mut world);
    world.command(Command::Resume);
    wipe(&mut world);
    assert!(trains(&mut world, 2, MINUTE));
}

#[test]
fn a_fault_that_comes_back_at_one_update_is_not_rolled_back_for_ever() {
    let mut world = at_step(trailing(noisy()), 1, 3);
    for _ in 0..3 {
        world.host_nodes().for_each(|node| world.inflict(Fault::DiskFull(node), NEVER));
        wipe(&mut world);
        assert!(trains(&mut world, 4, MINUTE));
    }
    wipe(&mut world);
    assert!(!trains(&mut world, 1, MINUTE));
    assert!(halt(&world).contains("keeps losing its state"), "{}", halt(&world));
}

#[test]
fn a_holder_that_comes_back_for_a_moment_is_heard_when_it_comes_to_stay() {
    let mut world = at_step(noisy(), 1, 10);
    let holders = ["g1r0", "g2r0", "g2r1"].map(|slot| holder(&world, slot));
    black_out_holders(&mut world, [MINUTE; 3]);
    assert_waits(&mut world, SECOND * 50, &["rolls back"]);
    assert_eq!(world.run_until(MINUTE, |it| run(it).impasse().is_none()), Ok(true));
    for node in holders {
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, MINUTE * 5);
    }
    assert!(trains(&mut world, 2, MINUTE * 6));
    assert_eq!(rollbacks(&world), []);
}

#[test]
fn a_second_blackout_gets_a_wait_of_its_own() {
    // The first wait is cut short by the blackout, or has ended well in a run that is held.
    for is_held in [false, true] {
        let mut world = at_step(noisy(), 1, 10);
        let holders = ["g1r0", "g2r0", "g2r1"].map(|slot| holder(&world, slot));
        black_out_holders(&mut world, [MINUTE * 2; 3]);
        assert_waits(&mut world, MINUTE, &["rolls back"]);
        if is_held {
            give(&mut world, Command::Hold { after: None });
            world.run_for(MINUTE * 31).unwrap();
            world.command(Command::Resume);
        }
        let dark = if is_held { SECOND } else { MINUTE * 31 };
        if !is_held {
            let crash = |node| Fault::Crash { node, disk: Disk::Kept, loses_power: true };
            let others = Vec::from_iter(world.host_nodes().filter(|it| !holders.contains(it)));
            others.into_iter().for_each(|node| world.inflict(crash(node), dark));
            world.run_for(MINUTE + SECOND).unwrap();
            holders.into_iter().for_each(|node| world.inflict(crash(node), dark + MINUTE * 3));
        } else {
            black_out(&mut world, |it| {
                (Disk::Kept, if holders.contains(&it) { MINUTE * 3 } else { dark })
            });
        }
        assert!(trains(&mut world, 2, dark + MINUTE * 5), "{is_held}");
        assert_eq!(rollbacks(&world), [], "{is_held}");
    }
}

#[test]
fn an_order_that_was_not_needed_gives_up_nothing_that_is_confirmed_later() {
    for confirm in [Command::Stop, Command::Plan(PlanChange::ConfirmSave(Step(10)))] {
        let mut world = at_step(noisy(), 1, 1);
        give(&mut world, Command::Hold { after: Some(Step(10)) });
        assert_eq!(world.run_until(MINUTE, |it| it.committed() == Step(10)), Ok(true));
        black_out(&mut world, |_| (Disk::Kept, SECOND));
        order_rollback(&mut world);
        world.run_for(MINUTE).unwrap();
        for command in [Command::Save, Command::Save, confirm] {
            give(&mut world, command);
        }
        world.run_for(MINUTE).unwrap();
        wipe(&mut world);
        world.command(Command::Resume);
        assert_waits(&mut world, MINUTE * 5, &["a save or a stop has confirmed"]);
    }
}

#[test]
fn an_operator_who_would_end_the_wait_is_told_that_the_script_has_changed() {
    let mut world = at_step(Shape { determinism: Determinism::Changed, ..noisy() }, 1, 10);
    black_out_holders(&mut world, [NEVER; 3]);
    assert_waits(&mut world, MINUTE, &["script or its data has changed", "the run halts"]);
    give(&mut world, Command::Hold { after: None });
    assert_waits(&mut world, MINUTE, &["script or its data has changed", "an operator holds"]);
}

#[test]
fn a_redone_step_is_not_measured_against_the_abandoned_ones() {
    let mut world = saved_at_10(with_store(), 13);
    assert!(run(&world).reviews().baseline.loss.is_some());
    wipe(&mut world);
    assert_eq!(world.run_until(MINUTE, |it| it.committed() > Step(13)), Ok(true));
    let baseline = run(&world).reviews().baseline;
    assert_eq!((baseline.loss, baseline.grad_norm), (None, None));
}

#[test]
fn a_lost_checkpoint_that_a_rollback_has_pinned_holds_up_no_save_drain_or_stop() {
    let mut world = with_a_lagging_store();
    wipe(&mut world);
    assert!(trains(&mut world, 4, MINUTE));
    assert!(run(&world).catalog().get(Step(10)).unwrap().is_pinned);
    let node = holder(&world, "g0r0");
    let host = run(&world).assignments().named(world.name(node)).unwrap();
    world.inflict(Fault::Drain(node), Duration::ZERO);
    let is_gone = |it: &World| run(it).assignments().host(host).slot().is_none();
    assert_eq!(world.run_until(SECOND * 20, is_gone), Ok(true));
    world.command(Command::Stop);
    assert_eq!(world.run_until(SECOND * 20, |it| run(it).ending().is_some()), Ok(true));
    assert_eq!(run(&world).catalog().newest_in(Tier::Store), Some(world.committed()));
}

#[test]
fn two_rollbacks_and_resizes_in_any_order_lose_and_repeat_no_batch() {
    for sizes in [[3, 4], [2, 3], [3, 2], [4, 3]] {
        let mut world = saved_at_10(with_store(), 23);
        world.inflict(Fault::StoreDown, Duration::ZERO);
        for groups in sizes {
            let node = holder(&world, "g0r1");
            world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, SECOND * 4);
            world.inflict(Fault::BadBatch(GroupId(1), Flaw::NotFinite), Duration::ZERO);
            assert!(trains(&mut world, 7, MINUTE));
            world.command(Command::Plan(PlanChange::Resize(groups)));
            assert!(trains(&mut world, 9, MINUTE));
            wipe(&mut world);
            assert!(trains(&mut world, 3, MINUTE));
        }
        assert!(trains(&mut world, 40, MINUTE * 2));
        assert_eq!(rollbacks(&world).len(), 2);
    }
}

#[test]
fn a_new_leader_neither_prolongs_nor_shortens_the_wait_before_a_rollback() {
    let crash = |node| Fault::Crash { node, disk: Disk::Kept, loses_power: true };
    for election_after in [None, Some(30), Some(90)] {
        let mut shape =
            Shape { determinism: Determinism::Never, spares_per_domain: 0, ..Shape::plain(4, 1) };
        (shape.spec.timeouts.boot_wait, shape.spec.timeouts.sum_holder) =
            (SECOND * 100, SECOND * 20);
        let mut world = crate::staging::at_step(shape, 0, 5);
        let lost = ["g1r0", "g2r0", "g3r0"].map(|slot| crate::staging::holder(&world, slot));
        for node in world.host_nodes() {
            world.inflict(crash(node), if lost.contains(&node) { NEVER } else { SECOND });
        }
        let first = election_after.unwrap_or(90);
        assert!(!trains(&mut world, 1, SECOND * first));
        if election_after.is_some() {
            world.inflict(crash(world.leader().unwrap()), SECOND);
        }
        assert!(!trains(&mut world, 1, SECOND * (90 - first)));
        assert!(trains(&mut world, 1, MINUTE), "{election_after:?}");
    }
}
