//! A shard store that is killed at any point of a save or a clean-up comes back with only sound
//! shards.

use std::{
    env, fs,
    io::{BufRead, BufReader},
    path::Path,
    process::{Command, Stdio},
    time::Duration,
};

use spareline_protocol::{Inventory, StorageTask};
use tempfile::tempdir;

use crate::{shard, shard_store::Host};

const DIR_VARIABLE: &str = "SPARELINE_TEST_VICTIM_DIR";
const SHARD_BYTES: usize = 300_000;

/// The first inventory of a new process, after checking that the folder holds nothing else.
fn restart(dir: &Path) -> Inventory {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut host = Host::start(dir, None);
        let inventory = host.until(|_| true).await;
        assert_eq!(host.files().len(), inventory.shards.len() + inventory.damaged.len());
        let history = fs::read_to_string(dir.join("history.jsonl")).unwrap();
        for listed in &inventory.shards {
            assert_eq!(*listed, shard(listed.id.step.0, SHARD_BYTES).0);
            assert!(history.contains(&format!(r#""stored","step":{},"#, listed.id.step)));
        }
        inventory
    })
}

#[test]
fn each_state_that_a_crash_can_leave_is_sorted_out() {
    let dir = tempdir().unwrap();
    let path = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut host = Host::start(dir.path(), None);
        host.save(1, SHARD_BYTES).await;
        host.files().remove(0)
    });
    let (bytes, partial) = (fs::read(&path).unwrap(), path.with_added_extension("partial"));
    let zeroed = vec![0; SHARD_BYTES];
    let phases: [(&str, &Path, &[u8], usize); 6] = [
        ("created", &partial, &[], 0),
        ("half written", &partial, &bytes[..1000], 0),
        ("synced", &partial, &bytes, 0),
        ("renamed, but not yet in the history", &path, &bytes, 1),
        ("cut short by a disk that lies about syncs", &path, &bytes[..1000], 0),
        ("zeroed by the same", &path, &zeroed, 0),
    ];
    for (phase, file, content, sound_count) in phases {
        let _ = fs::remove_file(&path);
        fs::write(dir.path().join("history.jsonl"), "").unwrap();
        fs::write(file, content).unwrap();
        assert_eq!(restart(dir.path()).shards.len(), sound_count, "{phase}");
    }
}

#[test]
fn sigkill_never_costs_a_shard_that_was_reported() {
    for round in 0..40 {
        let dir = tempdir().unwrap();
        let mut victim = Command::new(env::current_exe().unwrap())
            .args(["--exact", "kills::victim", "--ignored", "--nocapture"])
            .env(DIR_VARIABLE, dir.path())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let lines = BufReader::new(victim.stdout.take().unwrap()).lines().map(Result::unwrap);
        let mut reported = lines.filter_map(|line| line.split_once("has ")?.1.parse::<u64>().ok());
        let seen = reported.nth(2).unwrap();
        std::thread::sleep(Duration::from_micros(round * 170));
        victim.kill().unwrap();
        victim.wait().unwrap();
        let last = reported.last().unwrap_or(seen);
        let inventory = restart(dir.path());
        assert!(inventory.shards.iter().any(|shard| shard.id.step.0 == last));
        assert_eq!(inventory.damaged, [], "a kill leaves no torn file under a shard's name");
    }
}

#[tokio::test]
#[ignore = "the process that the test above kills"]
async fn victim() {
    let Some(dir) = env::var_os(DIR_VARIABLE) else { return };
    let mut host = Host::start(dir.as_ref(), None);
    let mut before = None;
    for step in 1.. {
        let (shard, _) = host.save(step, SHARD_BYTES).await;
        println!("has {step}");
        host.shard_store
            .storage_task(StorageTask::Remove(before.replace(shard).into_iter().collect()));
    }
}
