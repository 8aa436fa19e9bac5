use spareline_protocol::Step;

use super::rig::Rig;

fn stored(rig: &Rig) -> Vec<u64> {
    rig.store.manifests.iter().map(|step| step.0).collect()
}

#[test]
fn a_checkpoint_that_is_damaged_in_the_store_replaces_no_other() {
    for (kept, loses_manifest) in [(2, false), (2, true), (4, false)] {
        let mut rig = Rig::new(2, 2);
        rig.spec.keep_last_checkpoints = kept as u32;
        rig.run_to(10 * kept + 9);
        if loses_manifest {
            rig.store.manifests.remove(&Step(20));
        } else {
            let shard = rig.first_shard(20).shard;
            rig.store.damaged.extend(rig.store.shards.take(&shard));
        }
        rig.run_to(10 * kept + 19);
        assert_eq!(stored(&rig)[0], 10);
        assert!(rig.warnings()[0].starts_with("the store's copy of checkpoint 20 is damaged"));
        rig.run_to(10 * kept + 29);
        assert_eq!(stored(&rig), Vec::from_iter((3..3 + kept).map(|nth| 10 * nth)));
    }
}

#[test]
fn a_store_that_is_never_idle_does_not_grow_without_end() {
    let mut rig = Rig::new(2, 2);
    rig.spec.store_mbit = 8;
    for step in 1..600 {
        rig.run_to(step);
        let mut folders = Vec::from_iter(rig.store.shards.iter().map(|it| it.id.step));
        folders.dedup();
        assert!(folders.len() <= 4, "{folders:?}");
    }
    assert!(rig.durable.len() > 12);
}
