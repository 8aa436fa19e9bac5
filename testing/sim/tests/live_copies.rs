//! What a save or a stop confirms is on live disks, whatever the log has once listed.

use spareline_coordinator_core::run_state::Tier;
use spareline_protocol::{Command, PlanChange, Step};
use spareline_sim::{Determinism, Disk, Fault, Shape, World};

use crate::{
    rollbacks::{MINUTE, NEVER, SECOND, black_out, give, rollbacks, run, trains, wipe},
    staging::{at_step, holder},
};

/// Groups of one host, held and saved after step 5.
fn held_and_saved(mut shape: Shape) -> World {
    (shape.spares_per_domain, shape.spec.min_groups) = (0, 1);
    let mut world = at_step(shape, 1, 1);
    for command in [Command::Hold { after: Some(Step(5)) }, Command::Save] {
        give(&mut world, command);
        world.run_for(SECOND * 20).unwrap();
    }
    world
}

fn lose_holders(world: &mut World, count: usize) {
    let holders = run(world).catalog().get(Step(5)).unwrap().shards[0].holders.clone();
    for &host in &holders[..count] {
        let node = world.holder(run(world).assignments().host(host).slot().unwrap()).unwrap();
        world.inflict(Fault::Crash { node, disk: Disk::Empty, loses_power: true }, NEVER);
    }
}

fn has_ended(world: &World) -> bool {
    world.run_state().is_some_and(|it| it.ending().is_some())
}

/// What the stop has to complain of.
fn stop(world: &mut World) -> Option<String> {
    world.command(Command::Stop);
    assert_eq!(world.run_until(MINUTE * 5, has_ended), Ok(true));
    shortfall(world)
}

fn shortfall(world: &World) -> Option<String> {
    let status = world.status().unwrap();
    status.checkpoints.shortfall(status.step)
}

#[test]
fn a_checkpoint_that_has_lost_its_holders_confirms_no_save_and_no_stop() {
    let mut world = held_and_saved(Shape::plain(3, 1));
    lose_holders(&mut world, 2);
    world.run_for(SECOND * 20).unwrap();
    give(&mut world, Command::Save);
    assert!(world.status().unwrap().checkpoints.fragile.contains(&Step(5)));
    assert!(stop(&mut world).unwrap().contains("no longer on two hosts"));

    let node = world.leader().unwrap();
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, SECOND);
    world.run_for(SECOND * 20).unwrap();
    assert!(shortfall(&world).is_some() && world.status().unwrap().durable_step < Step(5));
    give(&mut world, Command::Resume);
    assert!(stop(&mut world).is_some());
}

#[test]
fn a_stop_waits_until_a_lost_copy_is_made_again() {
    let mut world = held_and_saved(Shape::plain(3, 1));
    world.host_nodes().for_each(|node| world.inflict(Fault::DiskFull(node), SECOND * 30));
    lose_holders(&mut world, 1);
    world.run_for(SECOND * 5).unwrap();
    world.command(Command::Stop);
    assert_eq!(world.run_until(SECOND * 20, has_ended), Ok(false));
    assert_eq!(stop(&mut world), None);
}

#[test]
fn the_disks_of_a_cleanly_stopped_run_count_while_it_waits_for_its_hosts() {
    let mut world = held_and_saved(Shape::plain(3, 1));
    assert_eq!(stop(&mut world), None);
    for node in world.host_nodes() {
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, NEVER);
    }
    give(&mut world, Command::Resume);
    give(&mut world, Command::Save);
    assert_eq!(world.status().unwrap().checkpoints.fragile, []);
    assert_eq!(stop(&mut world), None);
}

#[test]
fn a_host_whose_sigterm_came_first_still_counts_at_the_end_of_its_job() {
    let mut world = held_and_saved(Shape::plain(2, 1));
    for node in world.host_nodes() {
        world.run_for(SECOND * 15).unwrap();
        world.inflict(Fault::Terminate(node), NEVER);
    }
    assert_eq!(world.run_until(SECOND * 15, has_ended), Ok(true));
    assert_eq!(shortfall(&world), None);
}

#[test]
fn a_new_leader_counts_that_host_too() {
    let mut world = held_and_saved(Shape::plain(2, 1));
    for host in world.host_nodes() {
        world.run_for(SECOND * 15).unwrap();
        let node = world.leader().unwrap();
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, SECOND);
        world.run_for(SECOND * 15).unwrap();
        world.inflict(Fault::Terminate(host), NEVER);
    }
    assert_eq!(world.run_until(SECOND * 15, has_ended), Ok(true));
    assert_eq!(shortfall(&world), None);
}

#[test]
fn a_pin_that_an_outage_has_left_in_doubt_is_found_again_without_its_disks() {
    let mut shape = Shape::plain(3, 1);
    shape.spec.store = Some("store".into());
    let mut world = held_and_saved(shape);
    let pin = Command::Plan(PlanChange::Pin(Step(5)));
    for command in [pin, Command::Hold { after: Some(Step(7)) }, Command::Save] {
        give(&mut world, command);
        world.run_for(SECOND * 20).unwrap();
    }
    world.inflict(Fault::StoreDown, MINUTE * 3);
    assert!(stop(&mut world).is_some());
    world.run_for(MINUTE).unwrap();
    give(&mut world, Command::Resume);
    wipe(&mut world);
    assert!(trains(&mut world, 3, MINUTE));
    assert_eq!(stop(&mut world), None);
}

fn with_store(groups: u32) -> Shape {
    let mut shape = Shape { spares_per_domain: 0, ..Shape::plain(groups, 1) };
    (shape.spec.min_groups, shape.spec.checkpoint_every_steps) = (1, 10);
    shape.spec.store = Some("store".into());
    shape
}

fn is_store_recent(world: &World) -> bool {
    run(world).catalog().newest_in(Tier::Store).is_some_and(|it| it.0 + 30 > world.committed().0)
}

#[test]
fn a_lone_group_that_is_cut_off_saves_through_the_store_and_outlives_its_disk() {
    for severs in [true, false] {
        let mut world = at_step(Shape { determinism: Determinism::Never, ..with_store(2) }, 1, 3);
        let [lone, other] = ["g0r0", "g1r0"].map(|slot| holder(&world, slot));
        world.inflict(Fault::Crash { node: other, disk: Disk::Kept, loses_power: false }, SECOND);
        let cut = Fault::Cut { from: vec![other], to: vec![lone], is_one_way: false, severs };
        world.inflict(cut, NEVER);
        world.run_for(MINUTE * 2).unwrap();
        assert_eq!(world.run_until(MINUTE * 4, is_store_recent), Ok(true));
        let reached = world.committed().0;
        world.inflict(Fault::Crash { node: lone, disk: Disk::Empty, loses_power: true }, NEVER);
        assert!(trains(&mut world, 3, MINUTE * 20));
        assert!(rollbacks(&world).iter().all(|&(_, to)| to + 30 > reached));
    }
}

#[test]
fn a_lone_worker_saves_through_the_store_and_piles_up_nothing_while_that_is_down() {
    let mut world = at_step(with_store(1), 1, 3);
    world.inflict(Fault::StoreDown, MINUTE * 4);
    world.run_for(MINUTE * 4).unwrap();
    assert_eq!(run(&world).catalog().iter().count(), 1);
    assert_eq!(world.run_until(MINUTE, is_store_recent), Ok(true));
    assert_eq!(stop(&mut world), None);
    assert_eq!(stop(&mut at_step(with_store(1), 1, 3)), None);
}

#[test]
#[should_panic(expected = "9c8-core-3")]
fn a_lone_group_on_a_narrow_link_loses_no_step_with_its_machine() {
    let mut shape =
        Shape { ballast_bytes: 1_100_000, determinism: Determinism::Never, ..Shape::plain(1, 1) };
    shape.spec.link_mbit = 2;
    let mut world = at_step(shape, 1, 5);
    world.inflict(
        Fault::Crash { node: holder(&world, "g0r0"), disk: Disk::Empty, loses_power: true },
        SECOND,
    );
    assert!(trains(&mut world, 2, MINUTE * 20));
    assert!(rollbacks(&world).iter().all(|&(_, to)| to >= 3), "9c8-core-3");
}

#[test]
fn a_stop_waits_for_hosts_that_start_without_a_launcher() {
    let mut world = at_step(with_store(2), 1, 3);
    black_out(&mut world, |_| (Disk::Kept, SECOND * 20));
    world.run_for(SECOND * 5).unwrap();
    assert_eq!(stop(&mut world), None);
}

#[test]
#[should_panic(expected = "9c8-K70")]
fn a_lone_worker_without_a_store_does_not_train_on_for_ever_unsaved() {
    let mut shape = with_store(1);
    shape.spec.store = None;
    let mut world = at_step(shape, 1, 3);
    world.run_for(MINUTE * 5).unwrap();
    assert!(!trains(&mut world, 3, MINUTE), "9c8-K70");
}

#[test]
fn a_cut_off_group_without_a_store_waits_for_its_overdue_checkpoint() {
    for (severs, is_stopped) in [(true, false), (false, false), (true, true)] {
        let mut shape = Shape { compute_time: SECOND * 2, ..with_store(2) };
        shape.spec.store = None;
        (shape.spec.timeouts.boot_wait, shape.spec.timeouts.final_save) = (MINUTE, SECOND * 10);
        let mut world = at_step(shape, 1, 3);
        let [lone, other] = ["g0r0", "g1r0"].map(|slot| holder(&world, slot));
        world.inflict(Fault::Crash { node: other, disk: Disk::Kept, loses_power: false }, SECOND);
        let cut = Fault::Cut { from: vec![other], to: vec![lone], is_one_way: false, severs };
        world.inflict(cut, NEVER);
        world.run_for(MINUTE * 2).unwrap();
        assert!(!trains(&mut world, 1, MINUTE * 2), "{severs}");
        assert!(world.status().unwrap().warnings.iter().any(|it| it.contains("long overdue")));
        assert_eq!(world.status().unwrap().state.to_string(), "paused");
        if is_stopped {
            assert!(stop(&mut world).is_some());
        } else {
            world.heal();
            assert!(trains(&mut world, 3, MINUTE * 5), "{severs}");
            assert_eq!(world.status().unwrap().restores, 0);
        }
    }
}

#[test]
#[should_panic(expected = "9c8-ledger-4")]
fn a_new_leader_goes_on_waiting_for_an_overdue_checkpoint() {
    let mut shape = Shape { compute_time: SECOND * 2, ..with_store(2) };
    shape.spec.store = None;
    (shape.spec.timeouts.boot_wait, shape.spec.timeouts.final_save) = (MINUTE, SECOND * 10);
    let mut world = at_step(shape, 1, 3);
    let [lone, other] = ["g0r0", "g1r0"].map(|slot| holder(&world, slot));
    world.inflict(Fault::Crash { node: other, disk: Disk::Kept, loses_power: false }, SECOND);
    let cut = Fault::Cut { from: vec![other], to: vec![lone], is_one_way: false, severs: true };
    world.inflict(cut, NEVER);
    world.run_for(MINUTE * 2).unwrap();
    assert!(!trains(&mut world, 1, SECOND * 10));
    let node = world.leader().unwrap();
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, SECOND);
    assert!(!trains(&mut world, 3, MINUTE), "9c8-ledger-4");
}

#[test]
fn a_job_that_is_signalled_does_not_outstay_its_notice_to_read_the_store() {
    let mut shape = with_store(2);
    (shape.link_bytes_per_s, shape.ballast_bytes) = (Some(256 << 10), 3 << 20);
    (shape.spec.checkpoint_every_steps, shape.spec.timeouts.notice) = (0, SECOND * 8);
    let mut world = at_step(shape, 1, 1);
    for command in [Command::Hold { after: None }, Command::Save] {
        give(&mut world, command);
        world.run_for(MINUTE).unwrap();
    }
    assert_eq!(world.run_until(MINUTE * 5, |it| shortfall(it).is_none()), Ok(true));
    world.host_nodes().for_each(|node| world.inflict(Fault::Terminate(node), NEVER));
    assert_eq!(world.run_until(SECOND * 8, has_ended), Ok(true));
    assert_eq!(shortfall(&world), None);
}
