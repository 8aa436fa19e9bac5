use spareline_protocol::Step;

use super::rig::Rig;
use crate::checkpointing::Choice;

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

/// Step 10 is in a store that takes eight seconds for each shard, and a command has asked to read it.
fn reading_back() -> Rig {
    let mut rig = Rig::new(2, 1);
    rig.spec.store_mbit = 1;
    rig.run_to(10);
    rig.paused = true;
    rig.wait(60);
    rig.ask(|manager, _, cluster| manager.confirm_store(cluster));
    rig.wait(1);
    assert!(rig.checkpoint_manager.is_confirming());
    rig
}

#[test]
fn a_read_that_waits_for_the_stores_bandwidth_is_progress_and_one_that_hangs_is_not() {
    let mut rig = reading_back();
    rig.stuck = vec![0, 1];
    rig.wait(5);
    assert_eq!(rig.checkpoint_manager.progressed_at(), rig.now);
    rig.wait(15);
    assert!(rig.now.saturating_sub(rig.checkpoint_manager.progressed_at()).as_secs() >= 10);
}

#[test]
fn a_rewind_does_not_wait_for_a_read_of_its_checkpoint() {
    let downloads_after = |is_read: bool| {
        let mut rig = reading_back();
        rig.wait(if is_read { 0 } else { 60 });
        rig.shard_stores.iter_mut().for_each(|it| it.shards.clear());
        rig.tick();
        let began = rig.now;
        while rig.ask(|it, now, cluster| it.check_target(now, cluster, Step(10)))
            == Choice::Undecided
        {
            rig.tick();
        }
        assert!(!rig.downloads.is_empty());
        rig.now.saturating_sub(began).as_secs()
    };
    assert_eq!(downloads_after(true), downloads_after(false));
}
