//! Commands that read a store while its checkpoints come and go.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use spareline_protocol::{Chunk, Digest, LogId, Manifest, Rank, RunId, Shard, ShardId, Step};
use spareline_store::{RateLimit, Store, StoreError};
use tempfile::tempdir;

use crate::command::spareline;

const RUN: RunId = RunId(0xabc);

/// Stores a checkpoint. Returns the paths of its manifest and of its shard.
fn publish(store: &Path, step: u64) -> [PathBuf; 2] {
    let id = ShardId { step: Step(step), rank: Rank(0), chunk: Chunk { index: 0, of: 1 } };
    let shard =
        Shard { id, start: 0, stop: 100, size_bytes: 1, digest: Digest(0), checksum: [0; 32] };
    let manifest = Manifest {
        run: RUN,
        run_name: "test".into(),
        origin: None,
        log_id: LogId { term: 1, index: shard.id.step.0 + 5 },
        step: shard.id.step,
        updates: Some(shard.id.step.0),
        saved_in_term: 1,
        seed: 7,
        groups: 1,
        ranks: 1,
        parameters: 100,
        shards: vec![shard],
        step_log: Vec::new(),
        skipped_batches: Vec::new(),
        undealt_batches: Vec::new(),
        used_batches: Vec::new(),
    };
    let folder = store.join(format!("{RUN}/step-{step:012}"));
    fs::create_dir_all(&folder).unwrap();
    let store = Store::open(store.to_str().unwrap()).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let read = async |_| Ok::<_, StoreError>(vec![0].into());
        store.upload(RUN, &shard, read, &RateLimit::unlimited()).await.unwrap();
        store.publish(&manifest, &[], None).await.unwrap();
    });
    let files = fs::read_dir(&folder).unwrap().map(|it| it.unwrap().path());
    [folder.join("manifest.json"), files.max().unwrap()]
}

/// Makes the `change` after the command has opened one of two files, and before it has opened the other.
/// Those become named pipes, whose opening waits for a writer.
fn interrupt(dir: &Path, line: &str, files: [PathBuf; 2], change: impl FnOnce()) -> (bool, String) {
    let pipes = ["first", "second"].map(|name| dir.join(name));
    assert!(Command::new("mkfifo").args(&pipes).status().unwrap().success());
    for (pipe, file) in pipes.iter().zip(files) {
        let _ = fs::remove_file(&file);
        fs::hard_link(pipe, file).unwrap();
    }
    let command = spareline(dir, line).stdout(Stdio::piped()).spawn().unwrap();
    File::create(&pipes[0]).unwrap();
    change();
    // This does not wait, in case the change has taken the file away before the command got to it.
    let _second = File::options().read(true).write(true).open(&pipes[1]).unwrap();
    let output = command.wait_with_output().unwrap();
    (output.status.success(), String::from_utf8(output.stdout).unwrap())
}

#[test]
fn a_listing_that_retention_overtakes_finds_the_newer_checkpoint() {
    let dir = tempdir().unwrap();
    let [first, second, _, newest] = [1, 2, 3, 4].map(|step| publish(dir.path(), step)[0].clone());
    let replace = || {
        publish(dir.path(), 4711);
        fs::remove_dir_all(newest.parent().unwrap()).unwrap();
    };
    let (_, listed) = interrupt(dir.path(), "checkpoint list --store .", [first, second], replace);
    assert!(listed.contains("4711"), "{listed}");
}

#[test]
fn verify_fails_if_the_store_goes_away_meanwhile() {
    let dir = tempdir().unwrap();
    let shards = [1, 2].map(|step| publish(dir.path(), step)[1].clone());
    let unmount = || fs::rename(dir.path().join(RUN.to_string()), dir.path().join("away")).unwrap();
    let (is_sound, said) = interrupt(dir.path(), "checkpoint verify --store .", shards, unmount);
    assert!(!is_sound && !said.contains("replaced"), "{said}");
}
