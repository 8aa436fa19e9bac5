//! One object that is foreign or cannot be read neither disappears from view nor disables the store.

use std::{
    ffi::OsStr,
    fs,
    os::unix::{ffi::OsStrExt, fs::symlink},
    path::{Path, PathBuf},
};

use spareline_protocol::{LogId, Manifest, RunRecord, Step};
use spareline_store::{RateLimit, RunIndex, Store, StoreError};
use tempfile::{TempDir, tempdir};

use crate::{RUN, durable::ranges_of, manifest, record, shard};

fn manifest_of(step: u64) -> Manifest {
    manifest(shard(step, 1000).0)
}

/// A store with the steps 1 to 3, and the run's folder.
async fn store() -> (TempDir, Store, PathBuf) {
    let dir = tempdir().unwrap();
    let store = Store::open(dir.path().to_str().unwrap()).unwrap();
    store.write_record(&record()).await.unwrap();
    for (shard, snapshot) in [1, 2, 3].map(|step| shard(step, 1000)) {
        store
            .upload(RUN, &shard, ranges_of(snapshot.bytes), &RateLimit::unlimited())
            .await
            .unwrap();
        store.publish(&manifest(shard), &[], None).await.unwrap();
    }
    let folder = dir.path().join(RUN.to_string());
    (dir, store, folder)
}

/// The folder above still lists the name, but every look at it fails.
fn make_unreadable(path: &Path) {
    fs::rename(path, path.with_extension("away")).unwrap();
    symlink(path, path).unwrap();
}

#[tokio::test]
async fn a_checkpoint_that_cannot_be_read_is_listed_and_may_be_unknown_to_the_log() {
    let (_dir, store, folder) = store().await;
    make_unreadable(&folder.join("step-000000000003"));
    assert_eq!(store.steps(RUN).await.unwrap(), [1, 2, 3].map(Step));
    store.check_present(RUN, &[Step(2), Step(3)]).await.unwrap();
    let mut index = RunIndex::default();
    let read = index.read_all_after(&store, RUN, Step(2)).await;
    assert!(matches!(read, Err(StoreError::Unavailable(_))));
    let run = index.read_all_after(&store, RUN, Step(3)).await.unwrap().unwrap();
    assert_eq!(run.log_ids, [1, 2].map(|step| manifest_of(step).log_id).into());
}

#[tokio::test]
async fn a_shard_or_a_record_that_cannot_be_read_is_not_taken_for_missing() {
    let (_dir, store, folder) = store().await;
    let files = fs::read_dir(folder.join("step-000000000003")).unwrap();
    let mut paths = files.map(|it| it.unwrap().path());
    make_unreadable(&paths.find(|it| !it.ends_with("manifest.json")).unwrap());
    assert!(matches!(store.check_shards(&manifest_of(3)).await, Err(StoreError::Unavailable(_))));

    let log_id = LogId { term: 7, index: 90 };
    store.write_record(&RunRecord { log_id: Some(log_id), ..record() }).await.unwrap();
    make_unreadable(&folder.join("term-7-index-90.run.json"));
    assert!(matches!(store.record(RUN).await, Err(StoreError::Unavailable(_))));
    let run = RunIndex::default().read(&store, RUN).await.unwrap().unwrap();
    assert!(run.log_ids.contains(&log_id));
}

#[tokio::test]
async fn a_scrub_finds_a_flipped_bit_in_a_shard_or_in_its_manifest() {
    let (_dir, store, folder) = store().await;
    let scrub = async || store.scrub(RUN, &shard(3, 1000).0, &RateLimit::unlimited()).await;
    for entry in fs::read_dir(folder.join("step-000000000003")).unwrap() {
        let path = entry.unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        for is_damaged in [true, false] {
            bytes[100] ^= 1;
            fs::write(&path, &bytes).unwrap();
            let damage = scrub().await.err().map(|it| matches!(it, StoreError::Damaged(_)));
            assert_eq!(damage, is_damaged.then_some(true));
        }
    }
}

#[tokio::test]
async fn a_sweep_keeps_what_it_cannot_read_and_goes_on() {
    let (_dir, store, folder) = store().await;
    make_unreadable(&folder.join("step-000000000001/manifest.json"));
    store.sweep(RUN, &[Step(3)], &[1, 2].map(|step| manifest_of(step).id())).await.unwrap();
    assert_eq!(store.steps(RUN).await.unwrap(), [1, 3].map(Step));
}

#[tokio::test]
async fn a_sweep_goes_on_after_a_checkpoint_that_it_cannot_delete() {
    let (_dir, store, folder) = store().await;
    // Not even root can unlink a folder.
    let path = folder.join("step-000000000001/manifest.json");
    fs::remove_file(&path).unwrap();
    fs::create_dir(&path).unwrap();
    let retired = [1, 2].map(|step| manifest_of(step).id());
    assert!(store.sweep(RUN, &[Step(2), Step(3)], &retired[..1]).await.is_err());
    store.sweep(RUN, &[Step(3)], &retired).await.unwrap();
    assert_eq!(store.steps(RUN).await.unwrap(), [1, 3].map(Step));
}

#[tokio::test]
async fn foreign_names_and_links_are_passed_over() {
    let (_dir, store, folder) = store().await;
    for at in ["", "step-000000000001", "step-000000000003"].map(|it| folder.join(it)) {
        fs::write(at.join(OsStr::from_bytes(b"r\xe9sum\xe9.txt")), "").unwrap();
        fs::write(at.join("Icon\r"), "").unwrap();
        symlink("..", at.join("up")).unwrap();
    }
    let run = RunIndex::default().read(&store, RUN).await.unwrap().unwrap();
    assert_eq!((run.step, run.record), (Some(Step(3)), Some(record())));
    store.confirm(&manifest_of(3)).await.unwrap();
    store.sweep(RUN, &[Step(2), Step(3)], &[manifest_of(1).id()]).await.unwrap();
    assert_eq!(store.steps(RUN).await.unwrap(), [2, 3].map(Step));
}

#[tokio::test]
async fn unreadable_manifests_are_an_outage_only_if_the_record_is_unreadable_too() {
    let (_dir, store, folder) = store().await;
    let listed = [1, 2, 3].map(Step);
    for step in [3, 2, 1] {
        make_unreadable(&folder.join(format!("step-{step:012}/manifest.json")));
        store.check_present(RUN, &listed).await.unwrap();
    }
    make_unreadable(&folder.join("run.json"));
    assert!(matches!(store.check_present(RUN, &listed).await, Err(StoreError::Unavailable(_))));
}
