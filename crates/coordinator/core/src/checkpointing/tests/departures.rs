//! Which leaving hosts a checkpoint still needs.

use spareline_protocol::{HostId, Step};

use super::rig::Rig;

fn needed(rig: &mut Rig, leavers: &[HostId]) -> Vec<HostId> {
    let leavers = leavers.iter().copied().collect();
    let needed = rig.ask(|manager, _, cluster| manager.needed_disks(cluster, &leavers));
    needed.into_iter().map(|(host, _)| host).collect()
}

#[test]
fn the_holders_of_a_checkpoint_that_is_about_to_be_listed_stay() {
    let mut rig = Rig::new(4, 3);
    rig.loses_proposals = true;
    rig.run_to(15);
    rig.hosts[0].leaving = true;
    assert_eq!(needed(&mut rig, &[HostId(0)]), [HostId(0)]);
}

#[test]
fn if_nobody_can_take_a_copy_one_holder_stays_unless_the_store_has_the_checkpoint() {
    for (store, staying) in [(None, 1), (Some("store".into()), 0)] {
        let mut rig = Rig::new(2, 1);
        rig.spec.store = store;
        rig.run_to(19);
        rig.hosts.iter_mut().for_each(|view| view.leaving = true);
        rig.wait(1);
        assert_eq!(needed(&mut rig, &[HostId(0), HostId(1)]).len(), staying);
    }
}

#[test]
fn a_holder_goes_once_the_log_lists_the_only_host_that_could_take_its_shard() {
    let mut rig = Rig::new(3, 1);
    (rig.spec.store, rig.parameters) = (None, 1000);
    rig.run_to(15);
    let holders = rig.first_shard(10).holders;
    holders.iter().for_each(|host| rig.hosts[host.index()].leaving = true);
    assert_eq!(needed(&mut rig, &holders), holders);
    rig.wait(1);
    assert_eq!(needed(&mut rig, &holders), []);
    let listed = &rig.catalog.get(Step(10)).unwrap().shards[0].holders;
    assert!(listed.len() == 2 && listed.iter().any(|host| !holders.contains(host)));
}

#[test]
fn a_listed_holder_that_is_away_is_not_replaced_by_a_single_one_that_is_leaving() {
    let mut rig = Rig::new(3, 1);
    (rig.spec.store, rig.parameters) = (None, 1000);
    rig.run_to(15);
    let listed = rig.first_shard(10);
    let third = (0..3).find(|&it| !listed.holders.contains(&HostId(it as u32))).unwrap();
    rig.shard_stores[third].shards.insert(listed.shard);
    rig.hosts[third].leaving = true;
    rig.kill(listed.holders.iter().map(|it| it.index()));
    rig.wait(1);
    assert_eq!(rig.first_shard(10), listed);
}
