//! Silence and errors are no evidence of a loss. Whoever may have a step gets all of `boot_wait_s`.

use spareline_coordinator_core::run_state::Tier;
use spareline_protocol::{Command, PlanChange, Step};
use spareline_sim::{Determinism, Disk, Fault, Shape, World};

use crate::{
    rollbacks::{
        MINUTE, NEVER, SECOND, assert_waits, black_out, black_out_holders, give, noisy, rollbacks,
        run, saved_at_10, trains, wipe, with_store, without_sums,
    },
    staging::{at_step, holder},
};

#[test]
fn a_sum_whose_reads_fail_is_read_again_for_the_whole_wait() {
    for (lasting, expected) in
        [(SECOND * 10, vec![]), (MINUTE * 14, vec![]), (NEVER, vec![(11, 0)])]
    {
        let mut world = at_step(noisy(), 1, 10);
        black_out(&mut world, |_| (Disk::Kept, SECOND));
        world.host_nodes().for_each(|node| world.inflict(Fault::ReadErrors(node), lasting));
        assert!(!trains(&mut world, 1, lasting.min(SECOND * 880)));
        assert!(trains(&mut world, 2, MINUTE));
        assert_eq!(rollbacks(&world), expected);
    }
}

#[test]
fn new_leaders_neither_prolong_nor_shorten_the_wait_for_a_failing_disk_or_store() {
    let elect = |world: &mut World| {
        let node = world.leader().unwrap();
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, SECOND);
    };
    for is_store in [false, true] {
        let mut shape = with_store();
        shape.spec.checkpoint_every_steps = 10;
        let mut world = at_step(shape, 1, 19);
        if is_store {
            assert_eq!(world.run_until(MINUTE, |it| it.has_manifest(Step(20))), Ok(true));
            black_out(&mut world, |_| (Disk::Kept, SECOND));
            elect(&mut world);
            world.inflict(Fault::StoreDown, NEVER);
        } else {
            black_out(&mut world, |_| (Disk::Kept, SECOND));
        }
        world.host_nodes().for_each(|node| world.inflict(Fault::ReadErrors(node), NEVER));
        for _ in 0..2 {
            assert!(!trains(&mut world, 1, MINUTE * 5));
            elect(&mut world);
        }
        assert!(!trains(&mut world, 1, SECOND * 280));
        assert!(trains(&mut world, 1, MINUTE * 3), "{is_store} {:?}", world.impasse());
    }
}

#[test]
fn a_held_run_goes_on_reading_a_sum_after_the_wait() {
    let mut world = at_step(noisy(), 1, 10);
    black_out(&mut world, |_| (Disk::Kept, SECOND));
    world.host_nodes().for_each(|node| world.inflict(Fault::ReadErrors(node), MINUTE * 20));
    let says_why = |it: &World| it.impasse().is_some_and(|it| it.contains("have not delivered"));
    assert_eq!(world.run_until(MINUTE, says_why), Ok(true));
    give(&mut world, Command::Hold { after: None });
    assert!(!trains(&mut world, 1, MINUTE * 21));
    world.command(Command::Resume);
    assert!(trains(&mut world, 2, MINUTE));
    assert_eq!(rollbacks(&world), []);
}

#[test]
fn a_spare_that_has_kept_the_sums_gets_as_long_to_boot_as_a_worker() {
    let shape =
        Shape { determinism: Determinism::Never, spares_per_domain: 2, ..Shape::plain(1, 1) };
    let mut world = at_step(shape, 1, 10);
    give(&mut world, Command::Hold { after: None });
    world.run_for(SECOND * 5).unwrap();
    let worker = holder(&world, "g0r0");
    black_out(&mut world, |it| {
        if it == worker { (Disk::Empty, SECOND) } else { (Disk::Kept, MINUTE * 14) }
    });
    world.command(Command::Resume);
    assert!(trains(&mut world, 2, MINUTE * 15));
    assert_eq!(rollbacks(&world), []);
}

#[test]
fn paused_hosts_with_the_only_state_get_as_long_too() {
    for (lasting, expected) in [(MINUTE * 14, vec![]), (NEVER, vec![(14, 10)])] {
        let mut world =
            saved_at_10(Shape { spares_per_domain: 1, ..without_sums(with_store()) }, 13);
        for group in 0..4 {
            world.inflict(Fault::Pause(holder(&world, &format!("g{group}r0"))), lasting);
        }
        assert_waits(&mut world, MINUTE * 13, &["may only be paused"]);
        assert!(trains(&mut world, 3, MINUTE * 3));
        assert_eq!(rollbacks(&world), expected);
    }
}

#[test]
fn a_hold_from_just_before_a_blackout_prolongs_the_wait() {
    let mut world = at_step(noisy(), 1, 10);
    give(&mut world, Command::Hold { after: None });
    assert_eq!((world.committed(), run(&world).hold().unwrap().after), (Step(10), Step(11)));
    black_out_holders(&mut world, [NEVER; 3]);
    assert_waits(&mut world, MINUTE * 20, &["an operator holds"]);
}

#[test]
fn a_checkpoint_whose_upload_the_log_has_missed_is_found_in_the_store() {
    for outage in [None, Some(Fault::StoreDown), Some(Fault::StoreAbsent)] {
        let mut shape = with_store();
        shape.spec.checkpoint_every_steps = 10;
        let mut world = at_step(shape, 1, 19);
        assert_eq!(world.run_until(MINUTE, |it| it.has_manifest(Step(20))), Ok(true));
        assert_eq!(run(&world).catalog().newest_in(Tier::Store), Some(Step(10)));
        wipe(&mut world);
        let node = world.leader().unwrap();
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, SECOND);
        outage.into_iter().for_each(|fault| world.inflict(fault, MINUTE * 14));
        assert!(trains(&mut world, 2, MINUTE * 15));
        assert_eq!(rollbacks(&world), [(22, 20)]);
    }
}

#[test]
fn an_order_to_roll_back_that_was_not_needed_does_not_cut_the_next_wait_short() {
    let mut world = at_step(noisy(), 1, 9);
    give(&mut world, Command::Hold { after: None });
    world.run_for(MINUTE).unwrap();
    black_out(&mut world, |_| (Disk::Kept, SECOND));
    give(&mut world, Command::Plan(PlanChange::RollBack));
    assert!(run(&world).is_rollback_ordered());
    world.run_for(MINUTE).unwrap();
    black_out_holders(&mut world, [MINUTE * 5; 3]);
    world.command(Command::Resume);
    assert!(trains(&mut world, 2, MINUTE * 6));
    assert_eq!(rollbacks(&world), []);
}

#[test]
fn an_order_to_roll_back_lapses_if_the_hosts_wake_with_their_state() {
    let mut world = at_step(noisy(), 1, 9);
    world.host_nodes().for_each(|node| world.inflict(Fault::Pause(node), SECOND * 10));
    world.run_for(SECOND * 8).unwrap();
    give(&mut world, Command::Plan(PlanChange::RollBack));
    let after = Some(world.committed());
    give(&mut world, Command::Hold { after });
    assert!(run(&world).is_rollback_ordered());
    assert!(!trains(&mut world, 1, MINUTE));
    black_out_holders(&mut world, [MINUTE * 5; 3]);
    world.command(Command::Resume);
    assert!(trains(&mut world, 2, MINUTE * 6));
    assert_eq!(rollbacks(&world), []);
}

#[test]
fn an_order_to_roll_back_does_not_cover_a_checkpoint_that_is_pinned_after_it() {
    let mut world = saved_at_10(noisy(), 13);
    black_out(&mut world, |_| (Disk::Empty, SECOND * 10));
    world.run_for(SECOND * 7).unwrap();
    give(&mut world, Command::Plan(PlanChange::RollBack));
    give(&mut world, Command::Plan(PlanChange::Pin(Step(10))));
    assert_waits(&mut world, MINUTE * 20, &["checkpoint 10, which is pinned"]);
}
