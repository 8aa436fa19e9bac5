//! The last save of a job that is killed 30 s after its signal.

use std::time::Duration;

use spareline_protocol::{DomainId, Job, MachineId, Step};

use super::rig::Rig;

fn preempt(rig: &mut Rig) {
    (rig.paused, rig.stopping) = (true, true);
    rig.ask(|manager, now, cluster| {
        manager.set_stop_deadline(cluster, Some(now + cluster.spec.timeouts.notice));
        manager.request_save();
    });
}

#[test]
fn the_last_step_is_stored_in_time_whichever_disk_has_just_hung() {
    for (groups, parameters) in [(2, 1000), (2, 1 << 30), (3, 1000), (3, 1 << 30)] {
        for hung in 0..groups as usize {
            let mut rig = Rig::new(groups, 1);
            rig.parameters = parameters;
            rig.run_to(5);
            rig.stuck.push(hung);
            preempt(&mut rig);
            rig.wait(30);
            assert_eq!(rig.durable, [5], "{groups} groups, {parameters} parameters, h{hung}");
        }
    }
}

#[test]
fn the_last_step_is_stored_in_time_although_the_first_machines_mount_hangs() {
    for store_mbit in [0, 100] {
        let mut rig = Rig::new(12, 1);
        rig.spec.store_mbit = store_mbit;
        rig.hosts[..8]
            .iter_mut()
            .for_each(|it| (it.machine, it.domain) = (MachineId(0), DomainId(0)));
        rig.run_to(15);
        rig.hung_mounts.extend(0..8);
        preempt(&mut rig);
        rig.wait(30);
        assert_eq!(rig.durable.last(), Some(&15), "{store_mbit} Mbit/s");
        assert!(rig.warnings().iter().any(|it| it.contains("got no answer from the store")));
    }
}

#[test]
fn a_stop_without_a_deadline_does_without_a_hung_second_copy_before_it_gives_up() {
    for hung in 0..3 {
        let mut rig = Rig::new(3, 1);
        (rig.parameters, rig.spec.timeouts.final_save) = (1000, Duration::from_secs(20));
        rig.run_to(5);
        rig.stuck.push(hung);
        (rig.paused, rig.stopping) = (true, true);
        rig.checkpoint_manager.request_save();
        rig.wait(20);
        assert_eq!(rig.complete, [5], "h{hung}");
    }
}

#[test]
fn a_store_that_is_only_narrow_gets_one_second_upload_at_a_time() {
    let mut rig = Rig::new(8, 1);
    rig.narrow_store = Duration::from_secs(1);
    rig.run_to(5);
    preempt(&mut rig);
    while rig.durable.is_empty() {
        rig.tick();
        let jobs = rig.shard_stores.iter().flat_map(|it| it.open_jobs());
        assert!(jobs.filter(|it| matches!(it.1, Job::Upload { .. })).count() <= 9);
    }
    assert_eq!(rig.warnings(), [""; 0]);
}

#[test]
fn a_pin_goes_first_only_if_the_last_step_still_fits() {
    // One upload takes 17 s or 4 s.
    for (store_mbit, order) in [(1, [11, 10]), (4, [10, 11])] {
        let mut rig = Rig::new(2, 1);
        (rig.spec.store_mbit, rig.spec.pin_checkpoint_every_steps) = (store_mbit, 10);
        rig.run_to(11);
        preempt(&mut rig);
        rig.wait(30);
        assert!(rig.store.manifests.contains(&Step(11)));
        rig.wait(30);
        assert_eq!(rig.durable, order);
    }
}

#[test]
fn a_pin_that_is_nearly_stored_is_not_given_up_for_a_last_step_that_cannot_fit() {
    // One upload takes 17 s, and the pin's has had 10 s of that.
    let mut rig = Rig::new(2, 1);
    (rig.spec.store_mbit, rig.spec.pin_checkpoint_every_steps) = (1, 10);
    rig.spec.timeouts.notice = Duration::from_secs(12);
    rig.run_to(11);
    rig.paused = true;
    rig.wait(10);
    preempt(&mut rig);
    rig.wait(12);
    assert_eq!(rig.durable, [10]);
    rig.wait(30);
    assert_eq!(rig.durable, [10, 11]);
}

#[test]
fn the_last_step_is_stored_although_every_group_evaluates_and_one_has_other_weights() {
    for swapped in 0..3 {
        let mut rig = Rig::new(3, 1);
        rig.run_to(5);
        rig.flipped.push(swapped);
        rig.hosts.iter_mut().for_each(|it| it.in_user_code = true);
        preempt(&mut rig);
        rig.wait(5);
        assert_eq!(rig.durable, [5], "h{swapped}");
    }
}

#[test]
fn hosts_that_have_had_the_jobs_signal_write_beside_those_that_have_not() {
    let mut rig = Rig::new(4, 1);
    rig.run_to(5);
    let now = rig.now;
    rig.hosts[..3].iter_mut().for_each(|it| (it.leaving, it.signalled_at) = (true, Some(now)));
    preempt(&mut rig);
    rig.wait(5);
    assert_eq!(rig.catalog.get(Step(5)).unwrap().shards.len(), 4);
}
