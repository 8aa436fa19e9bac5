//! What a run with tens of thousands of hosts costs the leader.

use std::collections::BTreeMap;

use spareline_protocol::{MachineId, Step};

use super::rig::Rig;

/// A run on machines of eight that has a checkpoint of step 10 on its disks.
fn saved(groups: u32, ranks: u32) -> Rig {
    let mut rig = Rig::new(groups, ranks);
    (0..).zip(&mut rig.hosts).for_each(|(nth, host)| host.machine = MachineId(nth / 8));
    (rig.position, rig.committed) = (Step(9), Step(9));
    rig.run_to(12);
    while rig.complete.is_empty() && rig.now.as_secs() < 5 {
        rig.tick();
    }
    assert_eq!(rig.complete, [10]);
    rig
}

#[test]
fn a_large_run_saves_few_shards_on_all_its_disks_and_the_leader_does_not_hold_up_the_store() {
    let mut rig = saved(48, 512);
    let shards = rig.catalog.get(Step(10)).unwrap().shards.clone();
    assert_eq!(shards.len(), 8192);
    let mut files = BTreeMap::<_, u32>::new();
    for host in shards.iter().flat_map(|it| &it.holders) {
        *files.entry(rig.hosts[host.index()].machine).or_default() += 1;
    }
    // The mean is 5.3. The last few copies may find no host of their lap that is far enough away.
    assert_eq!(files.len(), 3072);
    assert!(files.values().filter(|&&count| count > 6).count() < 10);

    rig.wait(3);
    assert_eq!(rig.durable, [10]);

    rig.restart(0..48 * 512, false);
    assert!(matches!(rig.choose(10), Some((10, ..=3))));
}

#[test]
fn a_pass_without_work_does_not_visit_every_host() {
    let mut rig = Rig::new(48, 512);
    rig.run_to(2);
    assert!(rig.hosts_visited < 48 * 512 / 4, "{}", rig.hosts_visited);
}

#[test]
fn every_host_of_a_large_restore_is_told_of_its_shards_but_not_all_at_once() {
    let mut rig = saved(32, 512);
    (rig.loading, rig.position, rig.paused) = (Some(Step(10)), Step(10), true);
    (rig.restore.0, rig.actions_max) = (1, 0);
    rig.hosts.iter_mut().for_each(|view| view.needs_state = true);
    (0..10).for_each(|_| rig.tick());
    assert_eq!(rig.sources.len(), 32 * 512);
    assert!(rig.sources.values().flatten().all(|source| rig.can_fetch(source)));
    assert!(rig.actions_max < 8192, "{}", rig.actions_max);
}
