//! Drains that the quorum keeps waiting, and drains of hosts whose disks are needed.

use std::time::Duration;

use spareline_coordinator_core::run_state::{Change, HostRecord, Role, Tier};
use spareline_protocol::{Command, GroupId, NeedsGroup, PlanChange, Step, StoredSumsMode};
use spareline_sim::{Detail, Determinism, Disk, Fault, Node, Script, Shape, World};

use crate::staging;

const LIMIT: Duration = Duration::from_secs(200);
const SECOND: Duration = Duration::from_secs(1);
const FOR_GOOD: Duration = Duration::from_secs(3600);

#[test]
fn the_hosts_of_a_lane_do_not_all_leave_on_each_others_word() {
    assert_eq!(dismissals_in_a_hold(|host| Command::ForceOut { host }), 1);
}

#[test]
fn a_hold_lets_no_drained_host_go_that_the_quorum_needs() {
    assert_eq!(dismissals_in_a_hold(|host| Command::Drain { host }), 0);
}

/// How many of a lane's two hosts leave a run that needs both, if each is sent away by `command`.
fn dismissals_in_a_hold(command: fn(String) -> Command) -> usize {
    let mut shape = Shape::plain(2, 2);
    (shape.spec.min_groups, shape.spares_per_domain) = (2, 0);
    let mut world = World::new(shape, 1, Detail::Log);
    let limit = Duration::from_secs(60);
    assert_eq!(world.run_until(limit, |world| world.committed() >= Step(3)), Ok(true));
    for slot in ["g0r0", "g1r0"] {
        let host = world.name(world.holder(slot.parse().unwrap()).unwrap()).into();
        world.command(command(host));
    }
    // Out of the participants, either may go. The other then has the last copy.
    world.command(Command::Hold { after: Some(Step(8)) });
    assert_eq!(world.run_for(Duration::from_secs(10)), Ok(()));
    let log = world.take_changes();
    log.iter().filter(|change| matches!(change, Change::Dismissed(_))).count()
}

#[test]
fn a_lone_group_that_waits_for_its_replacement_on_a_narrow_link_redoes_no_round() {
    for mbit in 4..=8 {
        let mut shape = Shape::plain(1, 1);
        (shape.ballast_bytes, shape.chunks_max) = (1_100_000, 24);
        (shape.link_bytes_per_s, shape.spec.link_mbit) = (Some(mbit * 125_000), mbit);
        (shape.spec.checkpoint_every_steps, shape.spec.store) = (1, Some("store".into()));
        shape.parameters = 1 << 30;
        let mut world = World::new(shape, 0, Detail::Log);
        let limit = Duration::from_secs(300);
        assert_eq!(world.run_until(limit, |world| world.committed() >= Step(3)), Ok(true));
        world.take_changes();
        let slot = "g0r0".parse().unwrap();
        let drained = world.holder(slot).unwrap();
        world.command(Command::Drain { host: world.name(drained).into() });
        assert_eq!(world.run_until(limit, |world| world.holder(slot) != Some(drained)), Ok(true));
        let log = world.take_changes();
        let generations = log.iter().filter(|change| matches!(change, Change::Participants { .. }));
        assert!(generations.count() <= 1, "only the handover may begin a generation: {log:#?}");
    }
}

/// The replacement's state takes 77 s to arrive, and it lags for all of that time.
#[test]
fn a_lone_group_does_not_hold_back_one_step_for_the_whole_of_a_slow_resync() {
    let mut shape = Shape { ballast_bytes: 3_200_000, chunks_max: 1, ..Shape::plain(1, 1) };
    (shape.link_bytes_per_s, shape.spec.link_mbit) = (Some(125_000), 1);
    let mut world = World::new(shape, 0, Detail::Nothing);
    let limit = Duration::from_secs(25);
    assert_eq!(world.run_until(limit, |world| world.committed() == Step(3)), Ok(true));
    let drained = world.holder("g0r0".parse().unwrap()).unwrap();
    world.command(Command::Drain { host: world.name(drained).into() });
    for step in (4..10).map(Step) {
        assert_eq!(world.run_until(limit, |world| world.committed() == step), Ok(true));
    }
}

/// The drained host's vote was its section's, and it loses its slot before it reports again.
#[test]
fn a_drained_host_behind_a_lead_stays_until_its_successor_has_the_last_sum() {
    for seed in 0..8 {
        let mut shape =
            Shape { ballast_bytes: 1_100_000, own_exchange: true, ..Shape::plain(1, 4) };
        (shape.link_bytes_per_s, shape.parameters) = (Some(20_000_000), 1 << 30);
        // The successor's resync ends at various times before the commit that gives it the slot.
        (shape.compute_time, shape.chunk_time) = (SECOND * 3 / 10, SECOND / 100 * seed as u32);
        (shape.spec.relays, shape.spec.stored_sums) = (Some(true), StoredSumsMode::Off);
        shape.spec.timeouts.heartbeat_min = SECOND * 7 / 10;
        let mut world = staging::at_step(shape, seed, 6);
        let drained = staging::holder(&world, "g0r2");
        world.command(Command::Drain { host: world.name(drained).into() });
        train(&mut world, 12);
        assert_ne!(staging::holder(&world, "g0r2"), drained);
        let log = world.take_changes();
        assert!(log.iter().any(|it| matches!(it, Change::Dismissed(_))));
        assert!(!log.iter().any(|it| matches!(it, Change::Fault { .. } | Change::Restore { .. })));
    }
}

fn train(world: &mut World, steps: u64) {
    let last = Step(world.committed().0 + steps);
    assert_eq!(world.run_until(LIMIT, |world| world.committed() >= last), Ok(true));
}

/// Four groups without a store, whose kernels are not deterministic. It has pinned a checkpoint,
/// whose step is returned, and has trained on since.
fn pinned(spares_per_domain: u32) -> (World, Step) {
    pinned_with(spares_per_domain, StoredSumsMode::Auto)
}

fn pinned_with(spares_per_domain: u32, stored_sums: StoredSumsMode) -> (World, Step) {
    let mut shape =
        Shape { determinism: Determinism::Never, spares_per_domain, ..Shape::plain(4, 1) };
    (shape.spec.checkpoint_every_steps, shape.spec.min_groups) = (1000, 1);
    shape.spec.stored_sums = stored_sums;
    let mut world = World::new(shape, 1, Detail::Log);
    train(&mut world, 3);
    world.command(Command::Save);
    train(&mut world, 4);
    let step = world.run_state().unwrap().replay_start();
    world.command(Command::Plan(PlanChange::Pin(step)));
    train(&mut world, 3);
    (world, step)
}

fn node_named(world: &World, name: &str) -> Node {
    world.host_nodes().find(|&node| world.name(node) == name).unwrap()
}

/// The hosts that the catalog lists for the checkpoint's only shard.
fn shard_holders(world: &World, step: Step) -> Vec<Node> {
    let run_state = world.run_state().unwrap();
    let holders = run_state.catalog().get(step).unwrap().shards[0].holders.iter();
    holders.map(|&host| node_named(world, &run_state.assignments().host(host).name)).collect()
}

/// The hosts that store the sums.
fn sum_holders(world: &World) -> Vec<Node> {
    ["g1r0", "g2r0"].map(|slot| world.holder(slot.parse().unwrap()).unwrap()).into()
}

/// Takes each of these machines away for good, at the moment at which it is dismissed.
fn take_when_dismissed(world: &mut World, nodes: &[Node]) {
    let mut left = nodes.to_vec();
    let is_dismissed = |world: &World, node| {
        let assignments = world.run_state().unwrap().assignments();
        assignments.host(assignments.named(world.name(node)).unwrap()).role == Role::Dismissed
    };
    while !left.is_empty() {
        let has_one = world.run_until(LIMIT, |it| left.iter().any(|&node| is_dismissed(it, node)));
        assert_eq!(has_one, Ok(true));
        for node in left.extract_if(.., |node| is_dismissed(world, *node)).collect::<Vec<_>>() {
            world.inflict(Fault::Crash { node, disk: Disk::Empty, loses_power: true }, FOR_GOOD);
        }
    }
}

/// Cuts the power of the remaining hosts, and returns the step that the run has then restored.
fn black_out_and_resume(world: &mut World, gone: &[Node]) -> Step {
    for node in world.host_nodes().filter(|node| !gone.contains(node)) {
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, SECOND);
    }
    train(world, 2);
    world.run_state().unwrap().restored_from()
}

#[test]
fn both_holders_of_a_pinned_shard_can_leave_at_once() {
    for leave in [Fault::Drain, Fault::Terminate] {
        for spares_per_domain in [0, 1] {
            let (mut world, step) = pinned(spares_per_domain);
            let gone = shard_holders(&world, step);
            gone.iter().for_each(|&node| world.inflict(leave(node), Duration::ZERO));
            take_when_dismissed(&mut world, &gone);
            let holders = shard_holders(&world, step);
            assert!(holders.len() == 2 && holders.iter().all(|node| !gone.contains(node)));
            world.command(Command::Plan(PlanChange::Rewind { to: step }));
            train(&mut world, 3);
            assert_eq!(world.run_state().unwrap().restored_from(), step);
        }
    }
}

#[test]
fn the_holders_of_the_stored_sums_leave_only_after_a_save() {
    let (mut world, step) = pinned(0);
    let gone = sum_holders(&world);
    gone.iter().for_each(|&node| world.inflict(Fault::Drain(node), Duration::ZERO));
    take_when_dismissed(&mut world, &gone);
    assert!(black_out_and_resume(&mut world, &gone) > step);
}

#[test]
fn a_replay_from_the_second_newest_checkpoint_has_its_sums_after_a_drain() {
    let (mut world, _) = pinned(0);
    let gone = sum_holders(&world);
    gone.iter().for_each(|&node| world.inflict(Fault::Drain(node), Duration::ZERO));
    take_when_dismissed(&mut world, &gone);
    let run_state = world.run_state().unwrap();
    assert!(run_state.fallback_replay_start() >= Step(10), "they have stored ten sums");
}

#[test]
fn holders_of_stored_sums_that_a_new_leader_has_never_heard_leave_only_after_a_save() {
    let (mut world, step) = pinned(1);
    let (gone, leader) = (sum_holders(&world), world.leader().unwrap());
    for node in [gone[0], gone[1], leader] {
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, FOR_GOOD);
    }
    assert_eq!(world.run_until(LIMIT, |it| it.leader().is_some_and(|it| it != leader)), Ok(true));
    world.run_for(SECOND / 10).unwrap();
    gone.iter().for_each(|&node| world.command(Command::Drain { host: world.name(node).into() }));
    let is_dismissal = |change: &Change| matches!(change, Change::Dismissed(_));
    while !world.take_changes().iter().any(is_dismissal) {
        assert!(world.committed() < Step(50));
        world.run_for(SECOND / 100).unwrap();
    }
    assert!(world.run_state().unwrap().replay_start() > step);
}

#[test]
fn a_save_follows_the_death_of_both_holders_of_a_stripe() {
    let (mut world, step) = pinned(1);
    let gone = sum_holders(&world);
    for &node in &gone {
        world.inflict(Fault::Crash { node, disk: Disk::Empty, loses_power: false }, FOR_GOOD);
    }
    train(&mut world, 5);
    assert!(black_out_and_resume(&mut world, &gone) > step);
}

#[test]
fn the_last_copy_of_a_shard_leaves_only_by_force_or_after_a_sigterm() {
    use StoredSumsMode::{Auto, Trailing};
    for (mode, is_forced) in [(Auto, false), (Auto, true), (Trailing, false), (Trailing, true)] {
        let (mut world, step) = pinned_with(0, mode);
        let leavers = shard_holders(&world, step);
        world.host_nodes().for_each(|node| world.inflict(Fault::DiskFull(node), FOR_GOOD));
        leavers.iter().for_each(|&node| world.inflict(Fault::Drain(node), Duration::ZERO));
        world.take_changes();
        match mode {
            Trailing => train(&mut world, 30),
            _ => world.run_for(LIMIT).unwrap(),
        }
        let log = world.take_changes();
        assert!(log.iter().filter(|it| matches!(it, Change::Dismissed(_))).count() < 2);
        for &node in &leavers {
            match is_forced {
                true => world.command(Command::ForceOut { host: world.name(node).into() }),
                false => world.inflict(Fault::Terminate(node), Duration::ZERO),
            }
        }
        take_when_dismissed(&mut world, &leavers);
    }
}

#[test]
fn a_disk_that_is_needed_stays_for_most_of_the_notice_after_a_sigterm() {
    let mut shape = Shape { determinism: Determinism::Never, ..Shape::plain(4, 1) };
    (shape.spec.checkpoint_every_steps, shape.spec.min_groups) = (1000, 1);
    (shape.spec.stored_sums, shape.spec.timeouts.notice) = (StoredSumsMode::Trailing, SECOND * 120);
    let mut world = World::new(shape, 1, Detail::Log);
    train(&mut world, 3);
    world.command(Command::Save);
    train(&mut world, 4);
    let leavers = shard_holders(&world, world.run_state().unwrap().replay_start());
    world.host_nodes().for_each(|node| world.inflict(Fault::DiskFull(node), FOR_GOOD));
    leavers.iter().for_each(|&node| world.inflict(Fault::Terminate(node), Duration::ZERO));
    let mut dismissed_after = |seconds| {
        world.run_for(SECOND * seconds).unwrap();
        let hosts = world.run_state().unwrap().assignments().hosts();
        hosts.filter(|(_, it)| it.role == Role::Dismissed).count()
    };
    assert!(dismissed_after(110) < 2);
    assert_eq!(dismissed_after(9), 2);
}

/// Two hosts that had had a SIGTERM were once dismissed in the pause before a restore, which then
/// went back to step 0 for want of their shards.
#[test]
fn leaving_hosts_stay_for_a_restore_that_needs_their_shards() {
    let mut shape = Shape { spares_per_domain: 0, ..Shape::plain(2, 2) };
    (shape.spec.min_groups, shape.spec.checkpoint_every_steps) = (2, 5);
    let mut world = World::new(shape, 1, Detail::Log);
    train(&mut world, 7);
    let leavers = shard_holders(&world, Step(5));
    leavers.iter().for_each(|&node| world.inflict(Fault::Drain(node), Duration::ZERO));
    train(&mut world, 1);
    for node in world.host_nodes() {
        if leavers.contains(&node) {
            world.inflict(Fault::Flip(node), Duration::ZERO);
        } else {
            world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, SECOND);
        }
    }
    train(&mut world, 2);
    assert_eq!(world.run_state().unwrap().restored_from(), Step(5));
}

#[test]
fn a_drain_still_gets_its_save_after_a_restore_has_saved_an_earlier_step() {
    let mut shape = Shape { spares_per_domain: 0, ..Shape::plain(2, 2) };
    shape.spec.min_groups = 1;
    let mut world = World::new(shape, 1, Detail::Log);
    train(&mut world, 8);
    let [leaver, lane @ ..] =
        ["g1r0", "g0r1", "g1r1"].map(|slot| world.holder(slot.parse().unwrap()).unwrap());
    let limit = Duration::from_secs(60);
    world.host_nodes().for_each(|node| world.inflict(Fault::DiskFull(node), limit));
    world.command(Command::Drain { host: world.name(leaver).into() });
    train(&mut world, 3);
    for node in lane {
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, limit);
    }
    world.heal();
    let is_loading = |world: &World| world.run_state().is_some_and(|it| it.is_loading());
    assert_eq!(world.run_until(limit, is_loading), Ok(true));
    world.command(Command::Save);
    train(&mut world, 10);
    let log = world.take_changes();
    assert!(log.iter().any(|change| matches!(change, Change::Dismissed(_))), "{log:#?}");
}

/// The writer of rank 1 is leaving too, and only the drained standby can take its second copy.
#[test]
fn a_drain_ends_although_every_new_checkpoint_would_need_the_host() {
    let mut shape = Shape { spares_per_domain: 0, ballast_bytes: 3_200_000, ..Shape::plain(2, 2) };
    (shape.link_bytes_per_s, shape.spec.link_mbit) = (Some(4_125_000), 33);
    (shape.spec.min_groups, shape.spec.checkpoint_every_steps) = (1, 1);
    (shape.spec.stored_sums, shape.spec.borrow_spares) = (StoredSumsMode::Off, false);
    (shape.compute_time, shape.spec.store) = (SECOND * 2, Some("store".into()));
    let mut world = World::new(shape, 1, Detail::Log);
    train(&mut world, 1);
    for slot in ["g1r1", "g0r0"] {
        let host = world.name(world.holder(slot.parse().unwrap()).unwrap()).into();
        world.command(Command::Drain { host });
    }
    train(&mut world, 30);
    assert!(world.take_changes().iter().any(|change| matches!(change, Change::Dismissed(_))));
}

#[test]
fn a_rewind_reaches_its_target_on_the_disks_of_hosts_that_are_forced_out() {
    let mut shape = Shape { spares_per_domain: 0, ..Shape::plain(2, 1) };
    (shape.spec.checkpoint_every_steps, shape.spec.pin_checkpoint_every_steps) = (5, 5);
    shape.spec.min_groups = 2;
    let mut world = staging::at_step(shape, 0, 14);
    let to = world.run_state().unwrap().catalog().newest_in(Tier::Disks).unwrap();
    for node in world.host_nodes() {
        world.command(Command::ForceOut { host: world.name(node).into() });
    }
    world.run_for(Duration::from_secs(1)).unwrap();
    world.command(Command::Plan(PlanChange::Rewind { to }));
    world.run_for(Duration::from_secs(10)).unwrap();
    // New machines take the places of those that have left.
    for node in world.host_nodes() {
        let has_left = |it: &HostRecord| it.name == world.name(node) && it.role == Role::Dismissed;
        if world.run_state().unwrap().assignments().hosts().any(|(_, it)| has_left(it)) {
            world.inflict(
                Fault::Crash { node, disk: Disk::Empty, loses_power: true },
                Duration::from_secs(1),
            );
        }
    }
    let goal = Step(world.committed().0 + 3);
    assert_eq!(world.run_until(FOR_GOOD, |world| world.committed() >= goal), Ok(true));
    assert_eq!(world.counts().replayed_steps, 0);
}

#[test]
fn a_last_copy_moves_to_a_draining_host_that_the_quorum_keeps() {
    for (seed, damaged) in (0..20).zip(["g0r0", "g1r0"].into_iter().cycle()) {
        // With long steps, the damage is found while the drains wait for a checkpoint.
        let mut shape =
            Shape { compute_time: SECOND * 10, spares_per_domain: 0, ..Shape::plain(2, 1) };
        (shape.spec.checkpoint_every_steps, shape.spec.min_groups) = (5, 1);
        let mut world = staging::at_step(shape, seed, 8);
        let step = world.run_state().unwrap().catalog().newest_in(Tier::Disks).unwrap();
        world.inflict(Fault::Rot(staging::holder(&world, damaged)), Duration::from_secs(1));
        world.command(Command::Plan(PlanChange::Pin(step)));
        for node in world.host_nodes() {
            world.command(Command::Drain { host: world.name(node).into() });
        }
        let has_left = |world: &World| {
            world.run_state().unwrap().assignments().hosts().any(|it| it.1.role == Role::Dismissed)
        };
        assert!(world.run_until(Duration::from_secs(300), has_left).unwrap());
    }
}

/// Nobody starts over after a plain crash, so there is no reason to hold the drained host back.
#[test]
fn a_drained_host_of_a_sharded_model_fills_in_at_once_for_one_that_has_crashed() {
    let mut shape = Shape { needs_group: Some(NeedsGroup::ToCompute), ..Shape::plain(2, 2) };
    (shape.spec.min_groups, shape.spec.checkpoint_every_steps) = (2, 1000);
    let mut world = staging::at_step(shape, 0, 3);
    world.host_nodes().for_each(|node| world.inflict(Fault::DiskFull(node), FOR_GOOD));
    let drained = staging::holder(&world, "g1r0");
    world.command(Command::Drain { host: world.name(drained).into() });
    train(&mut world, 10);
    let workers = ["g0r0", "g0r1", "g1r0", "g1r1"].map(|slot| staging::holder(&world, slot));
    assert!(!workers.contains(&drained));
    let spares = world.host_nodes().filter(|it| *it != drained && !workers.contains(it));
    for node in Vec::from_iter(spares.chain([workers[2]])) {
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, FOR_GOOD);
    }
    let next = Step(world.committed().0 + 2);
    assert_eq!(world.run_until(SECOND * 30, |world| world.committed() >= next), Ok(true));
    assert_eq!(staging::holder(&world, "g1r0"), drained);
}

/// The quorum keeps the hosts that want to leave. The checker demands that copies do not stay in one rank.
#[test]
fn a_damaged_copy_is_made_again_on_a_leaving_host_if_no_other_is_far_enough() {
    let mut shape = Shape { spares_per_domain: 0, parameters: 1 << 30, ..Shape::plain(2, 2) };
    shape.spec.min_groups = 2;
    let mut world = staging::at_step(shape, 0, 3);
    world.command(Command::Save);
    assert_eq!(world.run_for(SECOND * 5), Ok(()));
    let [damaged, others @ ..] = ["g0r0", "g0r1", "g1r1"].map(|slot| staging::holder(&world, slot));
    for node in others.into_iter().chain([damaged]) {
        world.inflict(Fault::Terminate(node), Duration::ZERO);
    }
    assert_eq!(world.run_for(SECOND * 5), Ok(()));
    (0..20).for_each(|_| world.inflict(Fault::Rot(damaged), Duration::ZERO));
    assert_eq!(world.run_for(SECOND * 60), Ok(()));
    assert_eq!(world.run_state().unwrap().participants().len(), 2);
    assert_eq!(world.crowded_shard(), None);
}

/// A spare may be ready in time, too late or not at all. The scheduler kills what is left after 30 s.
#[test]
fn a_quarter_of_the_groups_leaves_on_30_s_of_notice_and_no_step_is_redone() {
    let secs = Duration::from_secs;
    for (spares_per_domain, warm_s, pass_s) in [(2, 1, 1), (2, 90, 1), (2, 90, 12), (0, 1, 4)] {
        let (warm_time, compute_time) = (secs(warm_s), secs(pass_s));
        let shape = Shape { spares_per_domain, warm_time, compute_time, ..Shape::plain(8, 2) };
        let mut world = crate::staging::at_step(shape, 0, 3);
        let is_whole = |it: &World| it.run_state().unwrap().contributors().len() == 8;
        assert_eq!(world.run_until(secs(600), is_whole), Ok(true));
        world.take_changes();
        let nodes = ["g0r0", "g0r1", "g5r0", "g5r1"].map(|it| crate::staging::holder(&world, it));
        nodes.iter().for_each(|&node| world.inflict(Fault::Terminate(node), secs(600)));
        assert_eq!(world.run_for(secs(30)), Ok(()));
        for node in nodes {
            world.inflict(Fault::Crash { node, disk: Disk::Empty, loses_power: false }, secs(600));
        }
        let step = world.committed();
        assert_eq!(world.run_until(secs(60), |it| it.committed().0 > step.0 + 2), Ok(true));
        let fault = world.take_changes().into_iter().find(|it| matches!(it, Change::Fault { .. }));
        assert!(fault.is_none(), "{spares_per_domain}, {warm_s} s, {pass_s} s: {fault:?}");
    }
}

#[test]
fn a_host_that_is_drained_in_a_long_pass_is_not_killed_as_hung() {
    for nth in 0..5 {
        let mut shape = Shape::plain(3, 1);
        (shape.spec.min_groups, shape.spec.stored_sums) = (1, StoredSumsMode::Off);
        let mut world = staging::at_step(shape, nth, 6);
        let node = staging::holder(&world, "g1r0");
        world.lengthen(GroupId(1), 1, SECOND * 15);
        assert_eq!(world.run_for(SECOND * 8), Ok(()));
        world.inflict(Fault::Drain(node), Duration::ZERO);
        assert_eq!(world.run_for(SECOND * 6), Ok(()));
        assert!(world.take_changes().iter().any(|it| matches!(it, Change::Dismissed(_))));
    }
}

/// An evaluation is no failure, so it leaves the step its time to check the replacement.
#[test]
fn an_evaluation_before_a_replacements_first_step_does_not_keep_its_group_out() {
    for step in [2, 3] {
        let script = Script {
            every: 4,
            follow_up_time: SECOND * 9,
            is_declared: true,
            has_barrier: true,
            is_in_hook: false,
        };
        let mut shape = Shape {
            script: Some(script),
            own_exchange: true,
            compute_time: SECOND * 18,
            ..Shape::plain(3, 1)
        };
        shape.spec.min_groups = 1;
        let mut world = staging::at_step(shape, 0, step);
        world.inflict(Fault::Drain(staging::holder(&world, "g1r0")), Duration::ZERO);
        assert_eq!(world.run_until(LIMIT, |it| it.committed() >= Step(6)), Ok(true));
        let lacks_one =
            |it: &Change| matches!(it, Change::Committed { groups, .. } if groups.len() < 3);
        assert!(!world.take_changes().iter().any(lacks_one), "{step}");
    }
}
