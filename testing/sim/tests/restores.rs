//! Which checkpoint a run ends up on, when disks, hosts and the store come and go around a restore.

use std::time::Duration;

use crate::staging::{FOR_GOOD, at_step, holder};
use spareline_coordinator_core::run_state::{Change, RunState};
use spareline_protocol::{Command, Origin, PlanChange, RunId, Step, StoredSumsMode};
use spareline_sim::{Disk, Fault, Node, Shape, World};

const SECOND: Duration = Duration::from_secs(1);

/// Two groups of one host, each with a spare, that save every five steps.
fn start(seed: u64, step: u64, amend: impl FnOnce(&mut Shape)) -> World {
    let mut shape = Shape::plain(2, 1);
    (shape.spec.checkpoint_every_steps, shape.spec.min_groups) = (5, 1);
    amend(&mut shape);
    at_step(shape, seed, step)
}

fn assigned(world: &World) -> [Node; 2] {
    ["g0r0", "g1r0"].map(|slot| holder(world, slot))
}

fn crash(world: &mut World, nodes: impl IntoIterator<Item = Node>, disk: Disk, time: Duration) {
    for node in nodes {
        world.inflict(Fault::Crash { node, disk, loses_power: false }, time);
    }
}

fn until(world: &mut World, holds: impl Fn(&RunState) -> bool) {
    assert_eq!(world.run_until(FOR_GOOD, |world| world.run_state().is_some_and(&holds)), Ok(true));
}

fn train(world: &mut World, steps: u64) {
    let last = Step(world.committed().0 + steps);
    until(world, |run| run.committed() >= last);
}

/// The steps that were restored since the last call, and how many were replayed.
fn recovery(world: &mut World) -> (Vec<u64>, usize) {
    let changes = world.take_changes();
    let restores = changes.iter().filter_map(|change| match change {
        Change::Restore { step, .. } => Some(step.0),
        _ => None,
    });
    (restores.collect(), changes.iter().filter(|it| matches!(it, Change::Replayed { .. })).count())
}

fn listed(world: &World) -> Vec<u64> {
    world.run_state().unwrap().catalog().iter().map(|it| it.step.0).collect()
}

fn rewind(world: &mut World, to: u64) {
    world.command(Command::Plan(PlanChange::Rewind { to: Step(to) }));
}

#[test]
fn a_second_outage_brings_back_the_holders_and_no_step_before_their_checkpoint_is_replayed() {
    for seed in 0..5 {
        // Hosts have loaded step 0 long before the holders have verified their shards.
        let mut world = start(seed, 32, |shape| shape.chunk_time = 3 * SECOND);
        let (holders, newest) = (assigned(&world), listed(&world).pop().unwrap());
        crash(&mut world, holders, Disk::Kept, FOR_GOOD);
        until(&mut world, |run| run.restore().0 == 1);
        let others: Vec<_> = world.nodes().filter(|node| !holders.contains(node)).collect();
        crash(&mut world, others, Disk::Kept, FOR_GOOD);
        world.run_for(SECOND).unwrap();
        world.heal();
        train(&mut world, 1);
        assert_eq!(recovery(&mut world), (vec![0, newest], 32 - newest as usize));
    }
}

#[test]
fn a_replay_is_cut_short_when_the_store_comes_back() {
    let mut world = start(0, 42, |shape| {
        (shape.spec.store, shape.spec.checkpoint_every_steps) = (Some("store".into()), 20);
        shape.spec.stored_sums = StoredSumsMode::Off;
    });
    world.inflict(Fault::StoreAbsent, FOR_GOOD);
    let hosts = world.host_nodes();
    crash(&mut world, hosts, Disk::Empty, SECOND);
    until(&mut world, |run| run.position() == Step(3));
    world.heal();
    train(&mut world, 1);
    assert_eq!(recovery(&mut world).0, [0, 40]);
}

/// The quorum needs a second group, whose new host finds the checkpoint gone from the disks.
#[test]
fn a_restore_does_not_wait_for_the_store_once_every_lane_has_loaded() {
    let mut world = start(0, 7, |shape| {
        (shape.spec.store, shape.spec.min_groups) = (Some("store".into()), 2);
    });
    world.inflict(Fault::StoreAbsent, FOR_GOOD);
    let [first, _] = assigned(&world);
    rewind(&mut world, 5);
    until(&mut world, |run| run.restore().0 == 1);
    let others = world.host_nodes().filter(|&node| node != first);
    crash(&mut world, others, Disk::Empty, 2 * SECOND);
    world.run_for(SECOND).unwrap();
    world.inflict(Fault::Rot(first), SECOND);
    let rewound_at = world.committed();
    assert_eq!(world.run_until(20 * SECOND, |world| world.committed() > rewound_at), Ok(true));
    assert_eq!(recovery(&mut world).0, [5]);
}

/// The replay has written checkpoint 5 again on other hosts, and the log does not name those yet.
#[test]
fn a_new_leader_hears_every_returning_host_before_it_gives_up_on_a_checkpoint() {
    let mut world = start(0, 12, |shape| shape.spec.stored_sums = StoredSumsMode::Off);
    let recorded = assigned(&world);
    crash(&mut world, recorded, Disk::Empty, 13 * SECOND);
    until(&mut world, |run| run.position() == Step(5));
    // This is long enough to write the shard. No second copy follows, so the log never names one.
    world.run_for(Duration::from_millis(40)).unwrap();
    world.host_nodes().for_each(|node| world.inflict(Fault::DiskFull(node), 30 * SECOND));
    let (writers, coordinators) = (assigned(&world), world.coordinator_nodes());
    assert!(writers.iter().all(|writer| !recorded.contains(writer)));
    crash(&mut world, writers, Disk::Kept, SECOND / 10);
    until(&mut world, |run| run.restore().0 == 2);
    crash(&mut world, coordinators, Disk::Kept, SECOND);
    crash(&mut world, writers, Disk::Kept, 8 * SECOND);
    train(&mut world, 1);
    assert_eq!(recovery(&mut world).0, [0, 5]);
}

#[test]
fn a_rewind_to_a_checkpoint_that_is_gone_changes_nothing() {
    let mut world = start(0, 7, |_| {});
    world.command(Command::Plan(PlanChange::Pin(Step(5))));
    // Nobody has read the files since, so only the check of the rewind finds the damage.
    for node in world.host_nodes() {
        world.inflict(Fault::Rot(node), SECOND);
    }
    rewind(&mut world, 5);
    train(&mut world, 20);
    assert_eq!(world.run_state().unwrap().plan_events(), []);
    assert_eq!(recovery(&mut world), (vec![], 0));
    assert_eq!(listed(&world), [5, 20, 25]);
}

#[test]
fn a_rewind_into_the_store_is_refused_while_that_is_down_and_works_afterwards() {
    let mut world = start(0, 7, |shape| shape.spec.store = Some("store".into()));
    world.command(Command::Plan(PlanChange::Pin(Step(5))));
    train(&mut world, 20);
    world.inflict(Fault::StoreDown, 2 * SECOND);
    rewind(&mut world, 5);
    train(&mut world, 5);
    assert_eq!(recovery(&mut world), (vec![], 0), "the store was down");
    rewind(&mut world, 5);
    train(&mut world, 5);
    assert_eq!(recovery(&mut world), (vec![5], 0));
}

#[test]
fn the_sums_of_abandoned_steps_are_not_kept_for_a_replay_that_would_skip_them() {
    let mut world = start(0, 7, |shape| shape.spec.checkpoint_every_steps = 0);
    world.command(Command::Save);
    train(&mut world, 20);
    let target = listed(&world)[0];
    rewind(&mut world, target);
    train(&mut world, 5);
    let run_state = world.run_state().unwrap();
    assert_eq!(run_state.stored_sums().retired(), run_state.plan_events()[0].step);
}

#[test]
fn a_dozen_damaged_checkpoints_all_expire_once_two_sound_ones_follow() {
    let mut world = start(0, 1, |shape| shape.spec.checkpoint_every_steps = 0);
    while listed(&world).len() < 12 {
        world.command(Command::Save);
        train(&mut world, 3);
        for node in world.host_nodes() {
            (0..5).for_each(|_| world.inflict(Fault::Rot(node), SECOND));
        }
        train(&mut world, 1);
    }
    train(&mut world, 35);
    for _ in 0..2 {
        world.command(Command::Save);
        train(&mut world, 3);
    }
    assert_eq!(listed(&world).len(), 2);
}

/// Hosts that are told to load an origin which is gone exit before they can verify any shard.
#[test]
fn an_origin_that_is_cleared_during_its_restore_gives_way_to_a_checkpoint() {
    let origin = Origin::weights("origin", RunId(1), Step(9));
    let mut world = start(0, 12, |shape| {
        (shape.spec.origin, shape.chunk_time) = (Some(origin), SECOND / 2);
    });
    let (holders, newest) = (assigned(&world), listed(&world).pop().unwrap());
    crash(&mut world, holders, Disk::Kept, FOR_GOOD);
    until(&mut world, |run| run.restore().0 == 1);
    world.inflict(Fault::OriginCleared, Duration::ZERO);
    world.run_for(SECOND).unwrap();
    world.heal();
    let hosts = world.host_nodes();
    crash(&mut world, hosts, Disk::Kept, SECOND);
    train(&mut world, 1);
    assert_eq!(recovery(&mut world).0.last(), Some(&newest));
}

/// A host downloads for the load while too few are alive for the leader to choose anything.
#[test]
fn one_wrong_read_before_a_quorum_is_back_costs_no_checkpoint() {
    let mut world = start(0, 12, |shape| {
        (shape.spec.store, shape.spec.min_groups) = (Some("store".into()), 2);
    });
    let hosts: Vec<_> = world.host_nodes().collect();
    crash(&mut world, hosts.clone(), Disk::Empty, SECOND);
    until(&mut world, |run| run.restore().0 == 1);
    let coordinators = world.coordinator_nodes();
    crash(&mut world, coordinators.chain([hosts[0]]), Disk::Kept, SECOND);
    crash(&mut world, [hosts[0]], Disk::Empty, SECOND);
    crash(&mut world, hosts[1..].to_vec(), Disk::Empty, 7 * SECOND);
    world.inflict(Fault::BadRead, FOR_GOOD);
    train(&mut world, 1);
    assert_eq!(recovery(&mut world).0, [10]);
}

/// A host that has had a state since it started shows that not every machine has lost power.
#[test]
fn a_new_leader_waits_for_the_last_copy_if_the_other_hosts_have_discarded_theirs() {
    let mut world = start(0, 7, |shape| shape.spares_per_domain = 0);
    world.command(Command::Hold { after: None });
    world.run_for(3 * SECOND).unwrap();
    let ([away, flipped], leader) = (assigned(&world), world.leader());
    let to = world.nodes().filter(|&node| node != away).collect();
    world.inflict(
        Fault::Cut { from: vec![away], to, is_one_way: false, severs: false },
        10 * SECOND,
    );
    crash(&mut world, leader, Disk::Kept, SECOND);
    world.run_for(SECOND / 2).unwrap();
    world.inflict(Fault::Flip(flipped), Duration::ZERO);
    world.run_for(15 * SECOND).unwrap();
    world.command(Command::Resume);
    train(&mut world, 1);
    assert_eq!(recovery(&mut world), (vec![], 0));
}

#[test]
fn a_new_leader_waits_for_the_last_copy_if_another_host_is_resyncing_from_it() {
    let mut world = start(0, 7, |shape| {
        (shape.spares_per_domain, shape.chunks_max, shape.spec.resync_mbit) = (0, 24, 10);
    });
    let [source, restarted] = assigned(&world);
    crash(&mut world, [restarted], Disk::Kept, SECOND);
    world.run_for(4 * SECOND).unwrap();
    let (to, leader) = (world.coordinator_nodes().collect(), world.leader());
    let cut = Fault::Cut { from: vec![source], to, is_one_way: false, severs: false };
    world.inflict(cut, 5 * SECOND);
    crash(&mut world, leader, Disk::Kept, SECOND);
    train(&mut world, 3);
    assert_eq!(recovery(&mut world), (vec![], 0));
}

#[test]
fn a_restore_does_not_go_further_back_while_the_host_that_has_loaded_may_return() {
    let mut world = start(0, 7, |shape| shape.spec.min_groups = 2);
    let [loaded, _] = assigned(&world);
    rewind(&mut world, 5);
    until(&mut world, |run| run.restore().0 == 1);
    let others: Vec<_> = world.host_nodes().filter(|&node| node != loaded).collect();
    crash(&mut world, others, Disk::Empty, 2 * SECOND);
    world.run_for(SECOND).unwrap();
    // That is longer than its shards are waited for, but not as long as its state is.
    let to = world.nodes().filter(|&node| node != loaded).collect();
    let cut = Fault::Cut { from: vec![loaded], to, is_one_way: false, severs: false };
    world.inflict(cut, 14 * SECOND);
    train(&mut world, 1);
    assert_eq!(recovery(&mut world).0, [5]);
}

#[test]
fn a_restore_does_not_wait_for_the_store_if_a_host_that_has_lost_its_slot_has_loaded() {
    let mut world = start(0, 7, |shape| {
        (shape.spec.store, shape.spec.min_groups) = (Some("store".into()), 2);
    });
    world.inflict(Fault::StoreAbsent, FOR_GOOD);
    let [first, _] = assigned(&world);
    rewind(&mut world, 5);
    until(&mut world, |run| run.restore().0 == 1);
    let others: Vec<_> = world.host_nodes().filter(|&node| node != first).collect();
    crash(&mut world, others, Disk::Empty, 6 * SECOND);
    world.run_for(SECOND).unwrap();
    world.inflict(Fault::Rot(first), SECOND);
    // It is away when the others return, and one of them gets its slot.
    world.inflict(Fault::Pause(first), 10 * SECOND);
    world.run_for(9 * SECOND).unwrap();
    assert!(!assigned(&world).contains(&first));
    world.take_changes();
    train(&mut world, 1);
    let changes = world.take_changes();
    let is_harm = |it: &Change| matches!(it, Change::Fault { .. } | Change::Restore { .. });
    assert!(!changes.iter().any(is_harm), "{changes:#?}");
}

/// One group has the first rank's state, and the second rank's is only in a store that is away.
#[test]
fn hosts_are_not_blamed_for_waiting_while_a_restore_lacks_a_shard() {
    let mut shape = Shape { spares_per_domain: 0, ..Shape::plain(2, 2) };
    (shape.spec.store, shape.spec.checkpoint_every_steps) = (Some("store".into()), 5);
    let mut world = at_step(shape, 0, 7);
    let first = holder(&world, "g0r0");
    world.inflict(Fault::StoreAbsent, FOR_GOOD);
    rewind(&mut world, 5);
    until(&mut world, |run| run.restore().0 == 1);
    let others = world.host_nodes().filter(|&node| node != first);
    crash(&mut world, others, Disk::Empty, 2 * SECOND);
    world.run_for(SECOND).unwrap();
    world.inflict(Fault::Rot(first), SECOND);
    world.take_changes();
    world.run_for(40 * SECOND).unwrap();
    world.heal();
    train(&mut world, 1);
    let faults = world.take_changes().into_iter().filter(|it| matches!(it, Change::Fault { .. }));
    let faults = Vec::from_iter(faults);
    assert!(faults.is_empty(), "{faults:?}");
}

fn has_restored(world: &mut World) -> bool {
    world.take_changes().iter().any(|it| matches!(it, Change::Restore { .. }))
}

/// The last source dies at every moment of a resync. Once the state has arrived, it must be used.
#[test]
fn a_resync_that_ends_just_before_a_restore_prevents_it() {
    let ms = Duration::from_millis;
    let seeds = if std::env::var_os("FULL_FAULTS").is_some() { 5000 } else { 1000 };
    for (seed, after_ms) in (0..seeds).zip((200..2200).step_by(4).cycle()) {
        let shape = Shape { latency: ms(25), chunk_time: SECOND, ..Shape::plain(2, 1) };
        let mut world = at_step(Shape { chunks_max: 1, coordinators: 1, ..shape }, seed, 8);
        let [first, source] = assigned(&world);
        crash(&mut world, [first], Disk::Kept, FOR_GOOD);
        world.run_for(ms(after_ms)).unwrap();
        crash(&mut world, [source], Disk::Kept, ms(10));
        assert_eq!(world.run_for(2 * SECOND), Ok(()), "seed {seed}");
    }
}

#[test]
fn a_new_leader_waits_for_a_live_host_that_is_slow_to_reconnect() {
    assert_eq!(first_delay_with_a_restore(1000..4000, World::nodes), None);
}

#[test]
fn a_new_leader_waits_for_a_live_host_that_is_cut_off_from_it() {
    assert_eq!(first_delay_with_a_restore(1000..12_000, World::coordinator_nodes), None);
}

/// This bug is still open.
#[test]
#[should_panic(expected = "known-46")]
fn a_new_leader_waits_for_a_live_host_that_is_cut_off_from_every_node() {
    assert_eq!(first_delay_with_a_restore(4000..12_000, World::nodes), None, "known-46");
}

/// The host that was cut off has promised its state to the restarted one, and then loses power too.
#[test]
fn a_promise_of_state_from_a_host_that_then_dies_delays_no_restore_for_long() {
    let ms = Duration::from_millis;
    for dies_after_ms in (1000..14_000).step_by(1500) {
        let mut world = at_step(Shape { coordinators: 1, ..Shape::plain(2, 1) }, 0, 5);
        let [dead, late] = assigned(&world);
        let from: Vec<_> = world.coordinator_nodes().collect();
        for node in [dead, from[0]] {
            world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, ms(500));
        }
        let cut = Fault::Cut { from, to: vec![late], is_one_way: false, severs: true };
        world.inflict(cut, FOR_GOOD);
        assert_eq!(world.run_for(ms(dies_after_ms)), Ok(()));
        world.inflict(Fault::Crash { node: late, disk: Disk::Kept, loses_power: true }, FOR_GOOD);
        // A silent host is waited for for 15 s from the leader's start, whatever it has promised.
        assert_eq!(world.run_for(ms(18_000 - dies_after_ms)), Ok(()));
        assert!(has_restored(&mut world), "{dies_after_ms}");
    }
}

/// A new leader gives away the slot of a host that it has yet to hear. Then the lane's other copies
/// are lost, perhaps together with that leader.
#[test]
fn a_host_that_lost_its_slot_unheard_is_waited_for_if_it_has_the_last_copy() {
    for loses_leader in [false, true] {
        let mut shape = Shape { coordinators: 1, ..Shape::plain(2, 2) };
        shape.spec.min_groups = 2;
        let mut world = at_step(shape, 0, 5);
        let late = holder(&world, "g1r0");
        let leader: Vec<_> = world.coordinator_nodes().collect();
        crash(&mut world, leader.clone(), Disk::Kept, SECOND / 2);
        let from = world.nodes().filter(|&it| it != late).collect();
        world.inflict(
            Fault::Cut { from, to: vec![late], is_one_way: false, severs: true },
            8 * SECOND,
        );
        let slot = "g1r0".parse().unwrap();
        let is_replaced = |world: &World| world.holder(slot).is_some_and(|it| it != late);
        assert_eq!(world.run_until(4 * SECOND, is_replaced), Ok(true));
        let lane = ["g0r0", "g1r0"].map(|slot| holder(&world, slot));
        crash(&mut world, lane, Disk::Kept, SECOND / 5);
        crash(&mut world, leader.into_iter().filter(|_| loses_leader), Disk::Kept, SECOND / 5);
        train(&mut world, 2);
        assert!(!has_restored(&mut world), "loses_leader: {loses_leader}");
    }
}

/// One host and the leader lose power, and the other host reaches the new leader only later.
fn first_delay_with_a_restore<Nodes: Iterator<Item = Node>>(
    delays_ms: std::ops::Range<u64>,
    cut_from: fn(&World) -> Nodes,
) -> Option<u64> {
    let ms = Duration::from_millis;
    delays_ms.step_by(500).find(|&late_ms| {
        let mut world = at_step(Shape { coordinators: 1, ..Shape::plain(2, 1) }, 0, 5);
        let [dead, late] = assigned(&world);
        let from: Vec<_> = cut_from(&world).filter(|&it| it != late).collect();
        for node in [dead].into_iter().chain(world.coordinator_nodes()) {
            world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, ms(500));
        }
        let cut = Fault::Cut { from, to: vec![late], is_one_way: false, severs: true };
        world.inflict(cut, ms(late_ms));
        train(&mut world, 2);
        has_restored(&mut world)
    })
}
