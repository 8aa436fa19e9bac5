//! A clean stop must save its last step, also when that is difficult.

use std::time::Duration;

use spareline_coordinator_core::run_state::Tier;
use spareline_protocol::{Command, Ending, PlanChange, Reduction, Step, StoredSumsMode};
use spareline_sim::{Detail, Determinism, Disk, Fault, Node, Shape, World};

use crate::staging;

const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn at_step_3(shape: Shape) -> World {
    let mut world = World::new(shape, 0, Detail::Nothing);
    assert_eq!(world.run_until(secs(60), |world| world.committed() == Step(3)), Ok(true));
    world
}

fn restart(world: &mut World, node: Node) {
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, secs(1));
}

fn has_ended(world: &World) -> bool {
    world.run_state().is_some_and(|run_state| run_state.ending().is_some())
}

fn newest_in(world: &World, tier: Tier) -> Option<Step> {
    world.run_state()?.catalog().newest_in(tier)
}

#[track_caller]
fn assert_stops_saved(world: &mut World, limit: Duration, tier: Tier) {
    assert_eq!(world.run_until(limit, has_ended), Ok(true));
    assert_eq!(world.run_state().unwrap().ending(), Some(&Ending::Stopped(world.committed())));
    assert_eq!(newest_in(world, tier), Some(world.committed()));
}

/// Each shard takes 77 s on the link.
fn with_slow_links(link_mbit: u64) -> Shape {
    let mut shape = Shape { ballast_bytes: 3_200_000, ..Shape::plain(1, 2) };
    (shape.link_bytes_per_s, shape.spec.link_mbit) = (Some(125_000), link_mbit);
    shape.spec.store = Some("store".into());
    shape
}

#[test]
fn every_group_has_a_share_in_the_save_of_a_clean_stop_and_nothing_warns() {
    let mut world = at_step_3(Shape { parameters: 1 << 30, chunks_max: 4, ..Shape::plain(4, 1) });
    world.command(Command::Stop);
    let ended = world.run_until(secs(30), |world| {
        assert_eq!(world.checkpoint_warnings(), [""; 0]);
        has_ended(world)
    });
    assert_eq!(ended, Ok(true));
    let saved = world.run_state().unwrap().catalog().get(world.committed()).unwrap();
    assert_eq!(saved.shards.len(), 4);
}

/// The first host has loaded the checkpoint while the other is still starting.
#[test]
fn a_resume_warns_of_a_missing_copy_only_if_the_run_trains_without_its_holder() {
    for (delay, warns) in [(secs(1) / 2, false), (staging::FOR_GOOD, true)] {
        let mut shape = Shape { spares_per_domain: 0, ..Shape::plain(2, 1) };
        shape.spec.min_groups = 1;
        let mut world = at_step_3(shape);
        world.command(Command::Stop);
        assert_stops_saved(&mut world, secs(30), Tier::Disks);
        for (nth, node) in (0..).zip(world.host_nodes()) {
            let fault = Fault::Crash { node, disk: Disk::Kept, loses_power: false };
            world.inflict(fault, secs(5) + delay * nth);
        }
        assert_eq!(world.run_for(secs(1)), Ok(()));
        world.command(Command::Resume);
        let has_warned = world.run_until(secs(30), |world| {
            world.checkpoint_warnings().iter().any(|it| it.contains("lack a second copy"))
        });
        assert_eq!(has_warned, Ok(warns));
        assert!(world.committed() > world.run_state().unwrap().restored_from());
    }
}

#[test]
fn a_stop_waits_for_a_second_disk() {
    let mut world = at_step_3(Shape::plain(1, 1));
    let drained = world.holder("g0r0".parse().unwrap()).unwrap();
    world.inflict(Fault::Drain(drained), Duration::ZERO);
    assert_eq!(world.run_for(secs(10)), Ok(()));
    world.command(Command::Stop);
    assert_eq!(world.run_until(secs(30), has_ended), Ok(false));
    restart(&mut world, drained);
    assert_stops_saved(&mut world, secs(5), Tier::Disks);
}

#[test]
fn a_stop_saves_again_if_the_checkpoint_that_was_just_loaded_is_damaged() {
    let mut world = at_step_3(Shape::plain(2, 1));
    for command in [Command::Hold { after: None }, Command::Save] {
        world.command(command);
        assert_eq!(world.run_for(secs(3)), Ok(()));
    }
    world.host_nodes().for_each(|node| restart(&mut world, node));
    assert_eq!(world.run_for(secs(10)), Ok(()));
    assert_eq!(world.run_state().unwrap().restored_from(), world.committed());

    world.host_nodes().for_each(|node| world.inflict(Fault::Rot(node), Duration::ZERO));
    assert_eq!(world.run_for(secs(31)), Ok(()));
    world.command(Command::Stop);
    assert_stops_saved(&mut world, secs(10), Tier::Disks);
    assert_eq!(world.run_for(secs(1)), Ok(()));
    let stopped_at = world.committed();
    world.command(Command::Resume);
    world.host_nodes().for_each(|node| restart(&mut world, node));
    assert_eq!(world.run_until(secs(60), |world| world.committed() > stopped_at), Ok(true));
    assert_eq!(world.run_state().unwrap().restored_from(), stopped_at);
}

/// The copies and the uploads together take longer than `final_save_s`.
#[test]
fn a_stop_waits_for_as_long_as_its_copies_and_uploads_make_progress() {
    let mut world = at_step_3(with_slow_links(1));
    world.command(Command::Stop);
    assert_stops_saved(&mut world, secs(300), Tier::Store);
}

#[test]
fn a_transfer_that_has_timed_out_gets_longer_the_next_time() {
    let mut world = at_step_3(with_slow_links(0));
    world.command(Command::Save);
    let is_durable = |world: &World| newest_in(world, Tier::Store).is_some();
    assert_eq!(world.run_until(secs(600), is_durable), Ok(true));
}

#[test]
fn a_stop_saves_although_a_standby_is_slow_to_apply_the_last_step() {
    let mut shape = Shape { spares_per_domain: 0, compute_time: secs(6), ..Shape::plain(3, 1) };
    (shape.spec.min_groups, shape.has_collectives, shape.meeting_time) = (2, true, secs(30));
    let mut world = at_step_3(shape);
    let lagging = world.holder("g2r0".parse().unwrap()).unwrap();
    world.command(Command::Stop);
    // It is evicted, and then forms its process group again before it applies the last step.
    let to = world.coordinator_nodes().collect();
    world
        .inflict(Fault::Cut { from: vec![lagging], to, is_one_way: false, severs: false }, secs(3));
    assert_stops_saved(&mut world, secs(30), Tier::Disks);
}

/// The leaving host still has the state of its rank, but it will never be given that rank again.
#[test]
fn a_host_that_was_replaced_in_the_last_step_can_take_a_copy_of_its_former_rank() {
    let mut world = at_step_3(Shape { parameters: 1 << 30, ..Shape::plain(2, 2) });
    let [leaver, full] = ["g1r0", "g1r1"].map(|it| world.holder(it.parse().unwrap()).unwrap());
    world.inflict(Fault::DiskFull(full), secs(600));
    world.inflict(Fault::Terminate(leaver), Duration::ZERO);
    assert_eq!(world.run_for(secs(3) / 4), Ok(()));
    world.command(Command::Stop);
    assert_stops_saved(&mut world, secs(30), Tier::Disks);
}

/// Sends SIGTERM to the holders of the first groups, this long after the others have died for 40 s.
fn is_taken_for_the_end_of_the_job(groups: u32, signalled: usize, delay_s: u64) -> bool {
    let mut shape = Shape { spares_per_domain: 0, ..Shape::plain(groups, 1) };
    shape.spec.min_groups = 1;
    let mut world = at_step_3(shape);
    let slots = (0..groups).map(|group| format!("g{group}r0").parse().unwrap());
    let holders = Vec::from_iter(slots.map(|slot| world.holder(slot).unwrap()));
    for &node in &holders[signalled..] {
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, secs(40));
    }
    assert_eq!(world.run_for(secs(delay_s)), Ok(()));
    holders[..signalled].iter().for_each(|&node| world.inflict(Fault::Terminate(node), secs(600)));
    let before = world.committed();
    let has_stopped = world.run_until(secs(60), has_ended).unwrap();
    assert!(has_stopped || world.committed().0 > before.0 + 10);
    assert!(newest_in(&world, Tier::Disks) >= Some(before));
    has_stopped
}

#[test]
fn the_death_of_the_others_does_not_make_one_sigterm_the_end_of_the_job() {
    assert!(!is_taken_for_the_end_of_the_job(2, 1, 0));
    assert!(!is_taken_for_the_end_of_the_job(5, 2, 0));
    assert!(is_taken_for_the_end_of_the_job(5, 3, 0));
    assert!(is_taken_for_the_end_of_the_job(5, 2, 30));
}

#[test]
fn a_launcher_speaks_for_a_host_that_dies_before_it_reports_the_signal() {
    for (is_its_machine, stops) in [(true, true), (false, false)] {
        let mut world = at_step_3(with_a_store(2, 1));
        let [first, node] = ["g0r0", "g1r0"].map(|it| staging::holder(&world, it));
        let assignments = world.run_state().unwrap().assignments();
        let record = assignments.host(assignments.named(world.name(node)).unwrap());
        let machine = assignments.machine_names()[record.machine.index()].1;
        let machine = if is_its_machine { machine } else { "another" }.to_owned();
        let hosts = vec![record.name.clone()];
        world.inflict(Fault::Terminate(first), secs(600));
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, secs(600));
        world.command(Command::HostsSignalled { machine, hosts });
        assert_eq!(world.run_until(secs(20), has_ended), Ok(stops));
    }
}

/// The spare that takes over with the last commit must meet its group before it applies that step.
#[test]
fn a_stop_waits_for_the_vote_of_a_host_that_has_just_taken_over() {
    for delay_ms in (0..4000).step_by(500) {
        let mut shape =
            Shape { has_collectives: true, meeting_time: secs(8), ..Shape::plain(2, 2) };
        shape.spares_per_domain = 1;
        let mut world = at_step_3(shape);
        let leaver = world.holder("g0r1".parse().unwrap()).unwrap();
        world.inflict(Fault::Terminate(leaver), secs(600));
        assert_eq!(world.run_for(Duration::from_millis(delay_ms)), Ok(()));
        world.command(Command::Stop);
        assert_stops_saved(&mut world, secs(60), Tier::Disks);
    }
}

#[test]
fn a_stop_retires_the_checkpoints_that_its_own_replaces() {
    for seed in 0..5 {
        let mut shape = Shape::plain(2, 1);
        shape.spec.checkpoint_every_steps = 1;
        let mut world = World::new(shape, seed, Detail::Nothing);
        assert_eq!(world.run_until(secs(60), |world| world.committed() == Step(6)), Ok(true));
        world.command(Command::Stop);
        assert_stops_saved(&mut world, secs(5), Tier::Disks);
        assert_eq!(world.run_state().unwrap().catalog().steps_in(Tier::Disks), [6, 7].map(Step));
    }
}

/// One host's script has called `run.stop()`, and the call has returned.
fn after_a_scripts_stop() -> (World, Node, Step) {
    let mut world = at_step_3(Shape { compute_time: secs(2), ..Shape::plain(3, 1) });
    let caller = world.holder("g0r0".parse().unwrap()).unwrap();
    world.inflict(Fault::StopInScript(caller), Duration::ZERO);
    assert_eq!(world.run_until(secs(10), |world| world.last_step_allowed().is_some()), Ok(true));
    let last = world.last_step_allowed().unwrap();
    (world, caller, last)
}

#[test]
fn no_fault_loses_a_scripts_stop_that_has_returned() {
    let faults: [fn(&mut World, Node); 4] = [
        restart,
        |world, _| restart(world, world.leader().unwrap()),
        |world, _| world.nodes().for_each(|node| restart(world, node)),
        |world, _| world.command(Command::Stop),
    ];
    for fault in faults {
        let (mut world, caller, last) = after_a_scripts_stop();
        assert_eq!(world.run_until(secs(10), |world| world.committed() == last), Ok(true));
        fault(&mut world, caller);
        assert_eq!(world.run_until(secs(120), has_ended), Ok(true));
        assert_eq!(world.run_state().unwrap().ending(), Some(&Ending::Finished(last)));
    }
}

#[test]
fn a_stop_by_signals_saves_although_the_signals_come_apart() {
    for (seed, gap_ms) in (0..).zip([0, 0, 0, 50, 200, 500, 1000, 3000]) {
        let mut shape =
            Shape { spares_per_domain: 0, compute_time: secs(19), ..Shape::plain(1, 4) };
        (shape.link_bytes_per_s, shape.spec.link_mbit) = (Some(250_000), 2);
        shape.ballast_bytes = 3_200_000;
        (shape.spec.checkpoint_every_steps, shape.spec.pin_checkpoint_every_steps) = (5, 5);
        (shape.parameters, shape.chunks_max, shape.spec.relays) = (200_000, 24, Some(true));
        let mut world = World::new(shape, seed, Detail::Summary);
        assert_eq!(world.run_until(secs(3600), |it| it.committed() >= Step(27)), Ok(true));
        world.run_for(secs(5)).unwrap();
        for node in world.host_nodes() {
            world.inflict(Fault::Terminate(node), Duration::ZERO);
            world.run_for(Duration::from_millis(gap_ms)).unwrap();
        }
        assert_eq!(world.run_until(secs(3600), has_ended), Ok(true));
        let saved = world.run_state().unwrap().catalog().newest_in(Tier::Disks);
        assert_eq!(saved, Some(world.committed()));
    }
}

/// With a gap of over half the notice, all other hosts have left when the last group gets its signal.
fn told_to_end_in_turn(groups: u32, ranks: u32, gap: Duration, is_store_down: bool) -> World {
    let compute_time = Duration::from_millis(50);
    let mut shape = Shape { compute_time, spares_per_domain: 0, ..Shape::plain(groups, ranks) };
    (shape.spec.min_groups, shape.spec.store) = (1, Some("store".into()));
    shape.spec.checkpoint_every_steps = 0;
    let mut world = staging::at_step(shape, 0, 3);
    if is_store_down {
        world.inflict(Fault::StoreDown, secs(3600));
    }
    for group in 0..groups {
        let nodes = (0..ranks).map(|rank| staging::holder(&world, &format!("g{group}r{rank}")));
        for node in Vec::from_iter(nodes) {
            world.inflict(Fault::Terminate(node), staging::FOR_GOOD);
        }
        assert_eq!(world.run_for(if group + 1 < groups { gap } else { secs(0) }), Ok(()));
    }
    world
}

#[test]
fn hosts_that_are_told_to_end_in_turn_leave_the_last_step_in_the_store() {
    for (groups, ranks, gap) in [(2, 1, 1), (5, 1, 1), (2, 1, 20), (2, 2, 1), (2, 2, 20)] {
        let mut world = told_to_end_in_turn(groups, ranks, secs(gap), false);
        assert_eq!(world.run_until(secs(20), has_ended), Ok(true), "{groups}x{ranks}");
        let catalog = world.run_state().unwrap().catalog();
        assert_eq!(catalog.newest_in(Tier::Store), Some(world.committed()));
    }
}

#[test]
fn the_last_hosts_only_copy_is_not_called_complete() {
    let mut world = told_to_end_in_turn(2, 1, secs(20), true);
    assert_eq!(world.run_until(secs(300), has_ended), Ok(true));
    let catalog = world.run_state().unwrap().catalog();
    assert!(catalog.get(world.committed()).is_some_and(|it| !it.is_complete()));
    assert!(catalog.newest_in(Tier::Disks) < Some(world.committed()));
}

#[test]
fn a_host_that_has_stayed_after_its_signal_takes_the_second_copy_while_the_store_is_down() {
    let mut world = told_to_end_in_turn(2, 1, secs(1), true);
    assert_eq!(world.run_until(secs(300), has_ended), Ok(true));
    let saved = world.run_state().unwrap().catalog().get(world.committed()).unwrap();
    assert!(saved.is_complete() && !saved.in_store && !saved.is_lone());
}

#[test]
fn a_run_that_ends_before_its_spare_has_started_saves_with_that_spare() {
    let mut shape = Shape::plain(1, 1);
    (shape.compute_time, shape.last_step) = (Duration::from_millis(50), Some(Step(3)));
    (shape.spares_per_domain, shape.spec.store) = (1, Some("store".into()));
    let mut world = World::new(shape, 0, Detail::Summary);
    let spare = world.host_nodes().last().unwrap();
    world.inflict(
        Fault::Crash { node: spare, disk: Disk::Kept, loses_power: true },
        Duration::from_millis(2500),
    );
    let has_ended = |it: &World| it.run_state().is_some_and(|it| it.ending().is_some());
    assert_eq!(world.run_until(Duration::from_secs(300), has_ended), Ok(true));
    let catalog = world.run_state().unwrap().catalog();
    assert!(catalog.iter().any(|it| it.step == Step(3) && it.is_durable()));
}

/// The store is down, steps 2 and 4 are complete, and the last host has saved step 5 by itself.
fn with_a_lone_checkpoint(host_down_s: u64, store_down_s: u64) -> (World, Node) {
    with_a_lone_checkpoint_in(Shape::plain(2, 1), host_down_s, store_down_s)
}

fn with_a_lone_checkpoint_in(shape: Shape, host_down_s: u64, store_down_s: u64) -> (World, Node) {
    let mut shape = Shape { spares_per_domain: 0, ..shape };
    (shape.spec.min_groups, shape.spec.store) = (1, Some("store".into()));
    (shape.spec.checkpoint_every_steps, shape.spec.timeouts.final_save) = (2, secs(20));
    let mut world = staging::at_step(shape, 0, 1);
    world.inflict(Fault::StoreDown, secs(store_down_s));
    world.command(Command::Hold { after: Some(Step(5)) });
    assert_eq!(world.run_for(secs(10)), Ok(()));
    let [node, last] = ["g0r0", "g1r0"].map(|slot| staging::holder(&world, slot));
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, secs(host_down_s));
    assert_eq!(world.run_for(secs(5)), Ok(()));
    world.command(Command::Stop);
    assert_eq!(world.run_until(secs(40), has_ended), Ok(true));
    assert!(world.run_state().unwrap().catalog().get(Step(5)).is_some_and(|it| !it.is_complete()));
    (world, last)
}

#[test]
fn the_last_hosts_only_copy_replaces_no_checkpoint_and_no_sum() {
    let (world, _) = with_a_lone_checkpoint(3600, 3600);
    let run_state = world.run_state().unwrap();
    assert_eq!(run_state.catalog().steps_in(Tier::Disks), [2, 4, 5].map(Step));
    assert_eq!(run_state.fallback_replay_start(), Step(2));
}

/// The checker allows no restore of a checkpoint that was never complete.
#[test]
fn the_last_hosts_only_copy_gets_its_second_before_it_is_restored() {
    for (host_down_s, store_down_s, restored) in [(85, 3600, 5), (3600, 60, 5), (3600, 3600, 4)] {
        let (mut world, last) = with_a_lone_checkpoint(host_down_s, store_down_s);
        world.inflict(Fault::Crash { node: last, disk: Disk::Kept, loses_power: true }, secs(60));
        assert_eq!(world.run_for(secs(59)), Ok(()));
        world.command(Command::Resume);
        assert_eq!(world.run_until(secs(60), |world| world.committed() > Step(5)), Ok(true));
        assert_eq!(world.run_state().unwrap().restored_from(), Step(restored), "{host_down_s}");
    }
}

/// A replay would end in a rollback, so the run waits until a copy can be made.
#[test]
fn a_restore_that_must_wait_for_the_second_copy_goes_on_with_a_host_or_the_store() {
    for (host_down_s, store_down_s) in [(400, 3600), (3600, 400)] {
        let mut shape = Shape::plain(2, 1);
        (shape.spec.stored_sums, shape.determinism) = (StoredSumsMode::Off, Determinism::Never);
        let (mut world, last) = with_a_lone_checkpoint_in(shape, host_down_s, store_down_s);
        world.inflict(Fault::Crash { node: last, disk: Disk::Kept, loses_power: true }, secs(60));
        assert_eq!(world.run_for(secs(59)), Ok(()));
        world.command(Command::Resume);
        assert_eq!(world.run_until(secs(200), |world| world.committed() > Step(5)), Ok(false));
        assert_eq!(world.run_until(secs(400), |world| world.committed() > Step(5)), Ok(true));
        assert_eq!(world.run_state().unwrap().restored_from(), Step(5), "{host_down_s}");
    }
}

/// With no host left the leader reads nothing first, as for `rewind --unverified`.
#[test]
fn the_last_hosts_only_copy_is_no_target_for_a_rewind() {
    let (mut world, last) = with_a_lone_checkpoint(3600, 3600);
    world.inflict(Fault::Crash { node: last, disk: Disk::Kept, loses_power: true }, secs(3600));
    assert_eq!(world.run_for(secs(30)), Ok(()));
    for (to, committed) in [(5, 5), (4, 6)] {
        world.command(Command::Plan(PlanChange::Rewind { to: Step(to) }));
        assert_eq!(world.run_for(secs(5)), Ok(()));
        assert_eq!(world.committed(), Step(committed));
    }
}

/// The other domain has only just died, so the checker still demands that two holders are apart.
#[test]
fn a_leaving_hosts_only_copy_is_not_completed_inside_its_domain() {
    let mut shape = Shape { spares_per_domain: 1, ..Shape::plain(2, 1) };
    (shape.spec.min_groups, shape.spec.store) = (1, Some("store".into()));
    let mut world = at_step_3(shape);
    world.inflict(Fault::StoreDown, secs(3600));
    world.command(Command::Hold { after: None });
    assert_eq!(world.run_for(secs(5)), Ok(()));
    let last = staging::holder(&world, "g1r0");
    let hosts = world.run_state().unwrap().assignments().hosts();
    let domains = Vec::from_iter(hosts.map(|(_, it)| (it.name.clone(), it.domain)));
    let domain =
        |world: &World, node| domains.iter().find(|it| it.0 == world.name(node)).unwrap().1;
    for node in world.host_nodes() {
        if domain(&world, node) != domain(&world, last) {
            world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, secs(3600));
        }
    }
    world.command(Command::Stop);
    let is_listed = |it: &World| it.run_state().unwrap().catalog().get(it.committed()).is_some();
    assert_eq!(world.run_until(secs(20), is_listed), Ok(true));
    world.inflict(Fault::Terminate(last), secs(3600));
    assert_eq!(world.run_until(secs(300), has_ended), Ok(true));
}

fn lose_power(world: &mut World, node: Node, lasting: Duration) {
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, lasting);
}

fn stop(world: &mut World, by_signals: bool) {
    if by_signals {
        world.host_nodes().for_each(|node| world.inflict(Fault::Terminate(node), Duration::ZERO));
    } else {
        world.command(Command::Stop);
    }
}

/// A run that has lost power after step 10, and restores without the holders of some of its sums.
fn without_holders_of_sums(mut shape: Shape, away: Duration) -> World {
    (shape.spares_per_domain, shape.spec.min_groups) = (0, 1);
    let mut world = staging::at_step(shape, 1, 10);
    let holders = ["g1r0", "g2r0", "g2r1"].map(|slot| staging::holder(&world, slot));
    for node in world.host_nodes() {
        lose_power(&mut world, node, if holders.contains(&node) { away } else { secs(1) });
    }
    let has_restored = |it: &World| it.run_state().is_some_and(|it| it.restore().0 > 0);
    assert_eq!(world.run_until(secs(200), has_restored), Ok(true));
    world
}

fn with_synced_sums(determinism: Determinism) -> Shape {
    let mut shape = Shape { determinism, ..Shape::plain(4, 2) };
    shape.spec.stored_sums = StoredSumsMode::Sync;
    shape
}

#[test]
fn a_stop_saves_although_the_holders_of_a_synced_sum_stay_away() {
    for (by_signals, limit_s) in [(false, 400), (true, 120)] {
        let shape = with_synced_sums(Shape::plain(4, 2).determinism);
        let mut world = without_holders_of_sums(shape, staging::FOR_GOOD);
        stop(&mut world, by_signals);
        assert_stops_saved(&mut world, secs(limit_s), Tier::Disks);
    }
}

#[test]
fn a_stop_with_noisy_kernels_saves_if_the_holders_of_a_sum_return_in_time() {
    for by_signals in [false, true] {
        let mut world = without_holders_of_sums(with_synced_sums(Determinism::Never), secs(100));
        stop(&mut world, by_signals);
        assert_stops_saved(&mut world, secs(200), Tier::Disks);
    }
}

/// The wait for the sum began before the stop, so it ends first.
#[test]
fn a_late_stop_does_not_halt_for_a_sum_that_the_next_job_brings() {
    let noisy = Shape { determinism: Determinism::Never, ..Shape::plain(4, 2) };
    let mut backend = Shape { own_exchange: true, ..with_synced_sums(Determinism::Never) };
    backend.spec.reduction = Reduction::Backend;
    for (nth, shape) in [noisy, with_synced_sums(Determinism::Never), backend].iter().enumerate() {
        for by_signals in [false, true] {
            let mut world = without_holders_of_sums(shape.clone(), secs(600));
            assert_eq!(world.run_for(secs(30)), Ok(()));
            stop(&mut world, by_signals);
            assert_eq!(world.run_until(secs(400), has_ended), Ok(true));
            let ending = world.run_state().unwrap().ending();
            assert_eq!(ending, Some(&Ending::Stopped(Step(10))), "{nth} {by_signals}");
            assert!(world.is_store_unchecked() && newest_in(&world, Tier::Disks) < Some(Step(10)));
            world.host_nodes().for_each(|node| lose_power(&mut world, node, secs(600)));
            assert_eq!(world.run_until(secs(800), |it| it.committed() == Step(12)), Ok(true));
        }
    }
}

/// Stops a run whose hosts are down for this long, and whose launcher says that it is starting them.
fn stopped_while_hosts_start(mut world: World, start: Duration, loses_leader: bool) -> World {
    world.host_nodes().for_each(|node| lose_power(&mut world, node, start));
    for second in 0..200 {
        if secs(second) < start {
            world.command(Command::HostsStarting);
        }
        match second {
            2 => world.command(Command::Stop),
            5 if loses_leader => world.leader().into_iter().for_each(|it| restart(&mut world, it)),
            _ => {}
        }
        if world.run_until(secs(1), has_ended).unwrap() {
            break;
        }
    }
    world
}

#[test]
fn a_stop_saves_with_the_hosts_that_are_still_starting() {
    let training = || staging::at_step(Shape { spares_per_domain: 0, ..Shape::plain(2, 1) }, 0, 7);
    let restoring = || without_holders_of_sums(Shape::plain(4, 2), secs(1));
    for (start_s, loses_leader) in [(8, false), (100, true)] {
        for world in [training(), restoring()] {
            let mut world = stopped_while_hosts_start(world, secs(start_s), loses_leader);
            assert_stops_saved(&mut world, secs(1), Tier::Disks);
        }
    }
    for world in [training(), restoring()] {
        assert!(has_ended(&stopped_while_hosts_start(world, staging::FOR_GOOD, false)));
    }
}

/// A checkpoint needs two hosts, and only one has ever joined.
#[test]
fn a_stop_of_a_lone_host_waits_for_the_spare_that_is_still_starting() {
    for start in [secs(40), staging::FOR_GOOD] {
        let mut world = World::new(Shape::plain(1, 1), 0, spareline_sim::Detail::Summary);
        let spare = world.host_nodes().last().unwrap();
        world.inflict(Fault::Pause(spare), start);
        assert_eq!(world.run_until(secs(30), |it| it.committed() >= Step(3)), Ok(true));
        assert_eq!(world.run_state().unwrap().assignments().hosts().len(), 1);
        world.command(Command::HostsStarting);
        world.command(Command::Stop);
        for _ in 0..start.as_secs().min(130) {
            world.command(Command::HostsStarting);
            if world.run_until(secs(1), has_ended).unwrap() {
                break;
            }
        }
        if start == staging::FOR_GOOD {
            assert!(has_ended(&world));
        } else {
            assert_stops_saved(&mut world, secs(10), Tier::Disks);
        }
    }
}

#[test]
fn hosts_that_start_again_during_the_replay_of_a_stop_get_time_for_it() {
    for start in [secs(119), secs(200), staging::FOR_GOOD] {
        let mut shape =
            Shape { compute_time: secs(10), spares_per_domain: 0, ..Shape::plain(1, 2) };
        (shape.spec.checkpoint_every_steps, shape.spec.stored_sums) = (0, StoredSumsMode::Off);
        let mut world = staging::at_step(shape, 0, 8);
        world.host_nodes().for_each(|node| lose_power(&mut world, node, secs(1)));
        let has_restored = |it: &World| it.run_state().unwrap().restore().0 > 0;
        assert_eq!(world.run_until(secs(60), has_restored), Ok(true));
        world.command(Command::Stop);
        assert_eq!(world.run_for(secs(25)), Ok(()));
        world.host_nodes().for_each(|node| lose_power(&mut world, node, start));
        for _ in 0..start.as_secs().min(250) {
            world.command(Command::HostsStarting);
            assert_eq!(world.run_for(secs(1)), Ok(()));
        }
        if start == staging::FOR_GOOD {
            assert!(has_ended(&world));
        } else {
            assert_stops_saved(&mut world, secs(100), Tier::Disks);
        }
    }
}

#[test]
fn a_stop_does_not_wait_for_absent_hosts_if_it_is_hurried_or_does_not_need_them() {
    for is_saved in [false, true] {
        let mut world = at_step_3(Shape::plain(2, 1));
        world.command(Command::Hold { after: None });
        if is_saved {
            assert_eq!(world.run_for(secs(5)), Ok(()));
            world.command(Command::Save);
        }
        assert_eq!(world.run_for(secs(5)), Ok(()));
        world.host_nodes().for_each(|node| lose_power(&mut world, node, staging::FOR_GOOD));
        assert_eq!(world.run_for(secs(2)), Ok(()));
        if is_saved {
            world.command(Command::HostsStarting);
        }
        world.command(if is_saved { Command::Stop } else { Command::StopNow });
        assert_eq!(world.run_until(secs(4), has_ended), Ok(true), "{is_saved}");
    }
}

#[test]
fn a_preemption_does_not_wait_for_hosts_that_nobody_starts() {
    for follows_stop in [false, true] {
        let mut world = at_step_3(Shape::plain(2, 1));
        world.command(Command::Hold { after: None });
        assert_eq!(world.run_for(secs(5)), Ok(()));
        world.host_nodes().for_each(|node| lose_power(&mut world, node, staging::FOR_GOOD));
        if follows_stop {
            world.command(Command::Stop);
        }
        assert_eq!(world.run_for(secs(2)), Ok(()));
        world.command(Command::Preempt);
        assert_eq!(world.run_until(secs(4), has_ended), Ok(true), "{follows_stop}");
    }
}

#[test]
fn a_new_leader_knows_whether_the_stop_is_hurried() {
    for command in [Command::StopNow, Command::Preempt, Command::Stop] {
        let mut world = at_step_3(Shape::plain(2, 1));
        world.command(Command::Hold { after: None });
        assert_eq!(world.run_for(secs(5)), Ok(()));
        world.host_nodes().for_each(|node| lose_power(&mut world, node, staging::FOR_GOOD));
        world.command(command.clone());
        let is_logged = |it: &World| it.run_state().unwrap().hold().unwrap().then_stop;
        assert_eq!(world.run_until(secs(1), is_logged), Ok(true));
        let leader = world.leader().unwrap();
        lose_power(&mut world, leader, staging::FOR_GOOD);
        assert_eq!(world.run_until(secs(30), has_ended), Ok(command != Command::Stop));
    }
}

/// The pause stands for a host that takes longer than a heartbeat timeout to find the new leader.
#[test]
fn a_new_leader_waits_for_the_host_that_could_take_a_second_copy() {
    let mut shape = Shape { spares_per_domain: 0, ..Shape::plain(2, 1) };
    (shape.spec.min_groups, shape.spec.store) = (1, Some("store".into()));
    let mut world = staging::at_step(shape, 0, 3);
    world.command(Command::Hold { after: None });
    assert_eq!(world.run_for(secs(5)), Ok(()));
    let leader = world.leader().unwrap();
    world.inflict(Fault::Pause(staging::holder(&world, "g1r0")), secs(8));
    lose_power(&mut world, leader, staging::FOR_GOOD);
    assert_eq!(world.run_until(secs(5), |it| it.leader().is_some_and(|it| it != leader)), Ok(true));
    world.command(Command::Stop);
    let is_listed = |it: &World| it.run_state().unwrap().catalog().get(it.committed()).is_some();
    assert_eq!(world.run_until(secs(30), is_listed), Ok(true));
    assert!(world.run_state().unwrap().catalog().get(world.committed()).unwrap().is_complete());
}

/// No host can fetch a second copy from it, although all are alive.
#[test]
fn a_lone_group_that_is_cut_off_is_named_and_a_stop_saves_its_state_in_the_store() {
    for (seconds, severs) in [(5, true), (5, false), (130, true), (600, false)] {
        let mut shape = Shape::plain(2, 1);
        (shape.spec.min_groups, shape.spec.checkpoint_every_steps) = (1, 100);
        shape.spec.store = Some("store".into());
        let mut world = at_step_3(shape);
        let [lone, other] = ["g0r0", "g1r0"].map(|slot| staging::holder(&world, slot));
        let from = world.host_nodes().filter(|&node| node != lone).collect();
        restart(&mut world, other);
        let cut = Fault::Cut { from, to: vec![lone], is_one_way: false, severs };
        world.inflict(cut, staging::FOR_GOOD);
        assert_eq!(world.run_for(secs(seconds)), Ok(()));
        let text = format!("{} is cut off", world.name(lone));
        let is_named = |world: &World| world.warnings().iter().any(|it| it.contains(&text));
        assert_eq!(world.run_until(secs(10), is_named), Ok(true));
        world.inflict(Fault::Stop, staging::FOR_GOOD);
        assert_stops_saved(&mut world, secs(300), Tier::Store);
    }
}

/// A host that is still starting dies of the signal, so the job may be ending all the same.
#[test]
fn the_only_host_that_outlives_the_signals_saves_to_the_store() {
    let mut shape = Shape { spares_per_domain: 0, ..Shape::plain(2, 1) };
    (shape.spec.min_groups, shape.spec.checkpoint_every_steps) = (1, 0);
    shape.spec.store = Some("store".into());
    let mut world = at_step_3(shape);
    let [first, second] = ["g0r0", "g1r0"].map(|slot| crate::staging::holder(&world, slot));
    world.inflict(
        Fault::Crash { node: second, disk: Disk::Kept, loses_power: true },
        crate::staging::FOR_GOOD,
    );
    world.inflict(Fault::Terminate(first), crate::staging::FOR_GOOD);
    let newest = |it: &World| it.run_state().unwrap().catalog().newest_in(Tier::Store);
    assert!(world.run_until(secs(60), |it| newest(it) >= Some(Step(3))).unwrap());
}

/// The others stay, but cannot get its state.
#[test]
fn the_store_is_the_second_copy_for_a_signalled_host_that_is_cut_off() {
    let mut shape = Shape::plain(2, 1);
    (shape.spec.min_groups, shape.spec.checkpoint_every_steps) = (1, 2);
    shape.spec.store = Some("store".into());
    let mut world = at_step_3(shape);
    let [lone, other] = ["g0r0", "g1r0"].map(|slot| staging::holder(&world, slot));
    let from = world.host_nodes().filter(|&node| node != lone).collect();
    restart(&mut world, other);
    let cut = Fault::Cut { from, to: vec![lone], is_one_way: false, severs: true };
    world.inflict(cut, staging::FOR_GOOD);
    assert_eq!(world.run_for(secs(10)), Ok(()));
    world.inflict(Fault::Terminate(lone), staging::FOR_GOOD);
    assert_eq!(world.run_for(secs(30)), Ok(()));
    assert_eq!(newest_in(&world, Tier::Store), Some(world.committed()));
    assert_eq!(world.run_for(secs(30)), Ok(()));
}

/// No connection of the first hosts closes, so the leader waits for them before any replay.
#[test]
fn signals_during_the_wait_for_silent_hosts_save_the_last_step() {
    for delay_s in [2, 5, 10, 14] {
        let mut world = at_step_3(with_a_store(2, 1));
        for node in world.host_nodes() {
            world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, secs(1));
        }
        assert_eq!(world.run_for(secs(delay_s)), Ok(()));
        world.host_nodes().for_each(|it| world.inflict(Fault::Terminate(it), staging::FOR_GOOD));
        assert_stops_saved(&mut world, secs(30), Tier::Store);
    }
}

fn with_a_store(groups: u32, ranks: u32) -> Shape {
    let mut shape = Shape { spares_per_domain: 0, ..Shape::plain(groups, ranks) };
    (shape.spec.min_groups, shape.spec.store) = (groups, Some("store".into()));
    shape.spec.checkpoint_every_steps = 100;
    shape
}

#[test]
fn signals_to_every_copy_of_a_rank_hold_and_save_the_run_for_the_notice() {
    let mut world = at_step_3(with_a_store(2, 2));
    for slot in ["g0r0", "g0r1", "g1r0"] {
        world.inflict(Fault::Terminate(staging::holder(&world, slot)), staging::FOR_GOOD);
    }
    assert_eq!(world.run_for(secs(30)), Ok(()));
    let last = world.committed();
    assert_eq!(newest_in(&world, Tier::Store), Some(last));
    world.host_nodes().for_each(|node| restart(&mut world, node));
    assert_eq!(world.run_until(secs(30), |it| it.committed() > last), Ok(true));

    let mut world = at_step_3(with_a_store(1, 2));
    world.inflict(Fault::Terminate(staging::holder(&world, "g0r0")), staging::FOR_GOOD);
    assert_eq!(world.run_until(secs(60), |it| it.committed() > Step(10)), Ok(true));
}

#[test]
fn only_a_stop_with_a_notice_has_a_deadline() {
    for command in [Command::Stop, Command::StopNow, Command::Preempt] {
        let mut world = at_step_3(with_a_store(2, 1));
        world.inflict(Fault::StoreDown, secs(10));
        world.command(command.clone());
        assert_eq!(world.run_for(secs(5)), Ok(()));
        assert_eq!(world.run_state().unwrap().deadline().is_some(), command == Command::Preempt);
        assert_stops_saved(&mut world, secs(30), Tier::Store);
    }
}

#[test]
fn a_preemption_that_has_not_reached_the_store_does_not_bar_the_next_jobs_rollback() {
    let mut shape = with_a_store(2, 1);
    (shape.spec.checkpoint_every_steps, shape.determinism) = (4, Determinism::Never);
    let mut world = staging::at_step(shape, 0, 6);
    assert_eq!(world.run_until(secs(9), |it| newest_in(it, Tier::Store).is_some()), Ok(true));
    world.inflict(Fault::StoreDown, secs(200));
    stop(&mut world, true);
    assert_eq!(world.run_until(secs(150), has_ended), Ok(true));
    let last = world.committed();
    assert!(newest_in(&world, Tier::Store) < Some(last));
    for node in world.host_nodes() {
        world.inflict(Fault::Crash { node, disk: Disk::Empty, loses_power: true }, secs(100));
    }
    assert_eq!(world.run_until(secs(1200), |it| it.committed() > last.next()), Ok(true));
}

#[test]
fn a_preemption_saves_although_no_host_of_a_rank_can_write_to_its_disk() {
    for (groups, ranks) in [(1, 1), (2, 1), (2, 2)] {
        for fault in [Fault::DiskFull, Fault::ShardsHang] {
            let mut shape = Shape { spares_per_domain: 0, ..Shape::plain(groups, ranks) };
            shape.spec.store = Some("store".into());
            let mut world = at_step_3(shape);
            for group in 0..groups {
                let node = staging::holder(&world, &format!("g{group}r0"));
                world.inflict(fault(node), staging::FOR_GOOD);
            }
            world
                .host_nodes()
                .for_each(|it| world.inflict(Fault::Terminate(it), staging::FOR_GOOD));
            assert_stops_saved(&mut world, secs(30), Tier::Store);
        }
    }
}

/// By its size alone, such a shard might take minutes.
#[test]
fn a_preemption_saves_a_large_shard_although_its_disk_hangs() {
    for groups in [1, 2] {
        let plain = Shape::plain(groups, 1);
        let mut shape = Shape { parameters: 1 << 30, spares_per_domain: 0, ..plain };
        shape.spec.store = Some("store".into());
        let mut world = at_step_3(shape);
        for fault in [Fault::ShardsHang, Fault::Terminate] {
            world.host_nodes().for_each(|it| world.inflict(fault(it), staging::FOR_GOOD));
        }
        assert_stops_saved(&mut world, secs(30), Tier::Store);
    }
}

/// The next job may be a clone's, and the original then needs that checkpoint.
#[test]
fn the_store_keeps_the_checkpoint_of_a_stop_until_the_next_stop() {
    let mut shape = Shape::plain(2, 1);
    (shape.spec.store, shape.spec.checkpoint_every_steps) = (Some("store".into()), 5);
    shape.spec.checks.sample_share = 0.0;
    let (mut world, mut stops) = (staging::at_step(shape, 0, 100), Vec::new());
    for _ in 0..2 {
        world.command(Command::Stop);
        assert_stops_saved(&mut world, secs(30), Tier::Store);
        let stop = world.committed();
        stops.push(stop);
        world.host_nodes().for_each(|node| restart(&mut world, node));
        world.command(Command::Resume);
        assert_eq!(world.run_until(secs(120), |it| it.committed().0 > stop.0 + 30), Ok(true));
        assert!(world.has_manifest(stop));
    }
    assert!(!world.has_manifest(stops[0]));
}
