//! A dead path between GPUs delays a step by under 30 s, whatever the steps before it were like.

use std::time::Duration;

use crate::staging::{FOR_GOOD, at_step, holder};
use spareline_coordinator_core::run_state::Change;
use spareline_protocol::GroupId;
use spareline_sim::{Fault, Flaw, Shape, World};

const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn on_gpus(groups: u32) -> Shape {
    Shape { own_exchange: true, ..Shape::plain(groups, 1) }
}

#[track_caller]
fn commit_within(world: &mut World, limit: Duration) {
    let before = world.committed();
    assert_eq!(world.run_until(limit, |world| world.committed() > before), Ok(true));
}

fn kill_nic(world: &mut World, lasting: Duration) {
    let node = holder(world, "g1r0");
    let to = world.host_nodes().filter(|&it| it != node).collect();
    world.inflict(Fault::DeadPath { node, to }, lasting);
}

#[test]
fn a_dead_path_costs_under_30_s_after_steps_with_checks() {
    let shape = Shape { spares_per_domain: 0, compute_time: secs(19), ..on_gpus(2) };
    let mut world = at_step(shape, 0, 0);
    // This is the batch of step 2, which is the first step that the leader times.
    world.inflict(Fault::BadBatch(GroupId(0), Flaw::Outlier), Duration::ZERO);
    (0..2).for_each(|_| commit_within(&mut world, FOR_GOOD));
    let (node, to) = (holder(&world, "g1r0"), vec![holder(&world, "g0r0")]);
    world.inflict(Fault::DeadPath { node, to }, FOR_GOOD);
    commit_within(&mut world, secs(30 + 20));
}

#[test]
fn steps_that_have_stalled_do_not_lengthen_the_next_stall() {
    for stalls_s in [&[3, 3, 3, 10, 10, 10, 10, 25, 25, 25][..], &[3, 10, 17, 24], &[3; 12]] {
        let mut shape = on_gpus(4);
        shape.spec.min_groups = 4;
        let mut world = at_step(shape, 0, 1);
        for &lasting_s in stalls_s {
            kill_nic(&mut world, secs(lasting_s));
            commit_within(&mut world, FOR_GOOD);
        }
        kill_nic(&mut world, FOR_GOOD);
        commit_within(&mut world, secs(30 + 1));
    }
}

/// Each step has a dead path that heals, which looks like a portion on a slow link.
#[test]
fn an_exchange_that_stands_still_in_every_step_gets_longer() {
    let mut world = at_step(on_gpus(3), 0, 1);
    for nth in 0..14 {
        world.take_changes();
        kill_nic(&mut world, secs(3 + 3 * u64::from(nth >= 10)));
        commit_within(&mut world, FOR_GOOD);
        assert!(!world.take_changes().iter().any(|it| matches!(it, Change::Participants { .. })));
    }
}

/// On the model of a GPU, a communicator gets 2 s to start and 3 s to move, and a probe takes 15 s.
#[test]
fn a_dead_path_among_48_groups_costs_under_30_s_after_a_step_with_a_check() {
    let shape = Shape { compute_time: secs(5), probe_time: secs(2 + 3 + 15), ..on_gpus(48) };
    let mut world = at_step(shape, 0, 0);
    world.inflict(Fault::BadBatch(GroupId(0), Flaw::Outlier), Duration::ZERO);
    (0..2).for_each(|_| commit_within(&mut world, FOR_GOOD));
    kill_nic(&mut world, FOR_GOOD);
    commit_within(&mut world, secs(30 + 5));
}

/// After a standstill, the probe begins when a new communicator has started and has had 5 s to connect.
#[test]
fn a_dead_path_on_which_a_connect_hangs_costs_under_30_s_among_48_groups() {
    let shape = Shape { own_exchange: true, probe_time: secs(2 + 5 + 15), ..Shape::plain(48, 1) };
    let mut world = at_step(shape, 0, 3);
    let (node, to) = (holder(&world, "g46r0"), vec![holder(&world, "g47r0")]);
    world.inflict(Fault::DeadPath { node, to }, FOR_GOOD);
    // The next communicator takes 2 s to start too, which this simulation leaves out.
    commit_within(&mut world, secs(30 - 2));
}

/// The round of a check exchanges nothing.
#[test]
fn a_check_does_not_make_the_leader_forget_how_long_exchanges_stand_still() {
    let mut world = at_step(on_gpus(3), 0, 1);
    for nth in 0..12 {
        if nth == 9 {
            world.inflict(Fault::BadBatch(GroupId(0), Flaw::Outlier), Duration::ZERO);
        }
        kill_nic(&mut world, secs(4));
        commit_within(&mut world, FOR_GOOD);
    }
    world.take_changes();
    kill_nic(&mut world, secs(7));
    commit_within(&mut world, FOR_GOOD);
    assert!(!world.take_changes().iter().any(|it| matches!(it, Change::Participants { .. })));
}

#[test]
fn waits_for_a_disk_or_a_check_in_every_step_do_not_lengthen_the_next_stall() {
    for (pass_s, sync_s, sample_share) in [(8, 15, 0.0), (20, 0, 1.0)] {
        let (compute_time, sum_sync_time) = (secs(pass_s), secs(sync_s));
        let mut shape = Shape { compute_time, sum_sync_time, probe_time: secs(15), ..on_gpus(4) };
        shape.spec.checks.sample_share = sample_share;
        let mut world = at_step(shape, 0, 12);
        let usual = world.run_state().unwrap().step_time();
        kill_nic(&mut world, FOR_GOOD);
        commit_within(&mut world, usual + secs(30));
    }
}
