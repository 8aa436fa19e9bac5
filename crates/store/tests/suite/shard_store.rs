use std::{
    fs,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use bytes::Bytes;
use spareline_net::{Network, Role, Security};
use spareline_node::{History, Hooks};
use spareline_protocol::{
    Digest, Incarnation, Inventory, Job, JobId, Origin, Outcome, Peer, SaveBudget, Shard, Source,
    Step, StorageTask,
};
use spareline_store::{
    ShardStore, ShardStoreEvent, Store,
    shard_store::{Config, ShardWriter},
    snapshot::{BLOCK_BYTES, Label, Sink},
};
use tempfile::tempdir;
use tokio::{sync::mpsc, time::timeout};

use crate::{RUN, manifest, shard};

/// A shard store with a port, as a host has it.
pub struct Host {
    pub shard_store: ShardStore,
    peer: Peer,
    dir: PathBuf,
    events: mpsc::UnboundedReceiver<ShardStoreEvent>,
    job_ids: u64,
    in_store: Vec<Step>,
    store: Option<String>,
}

impl Host {
    pub fn start(dir: &Path, store: Option<&Path>) -> Self {
        let network = Network::new("host", Security::Loopback);
        let listening = network.listen(([127, 0, 0, 1], 0).into(), Role::Host, |_| Ok(()));
        let mut listener = listening.unwrap();
        let address = listener.local_address();
        let config = Config {
            run: RUN,
            dir: dir.to_owned(),
            network,
            history: History::open(Some(&dir.join("history.jsonl"))).unwrap(),
            hooks: Hooks::default(),
        };
        let (sender, events) = mpsc::unbounded_channel();
        let shard_store = ShardStore::start(config, move |event| drop(sender.send(event)));
        let server = shard_store.clone();
        tokio::spawn(async move {
            loop {
                let (server, connection) = (server.clone(), listener.accept().await);
                tokio::spawn(async move { server.serve(connection).await });
            }
        });
        let peer = Peer { incarnation: Incarnation(0), address, trainer_port: 0 };
        Self {
            shard_store,
            peer,
            dir: dir.to_owned(),
            events,
            job_ids: 0,
            store: store.map(|store| store.display().to_string()),
            in_store: Vec::new(),
        }
    }

    async fn next(&mut self) -> ShardStoreEvent {
        timeout(Duration::from_secs(60), self.events.recv()).await.expect("no news").unwrap()
    }

    pub async fn until(&mut self, holds: impl Fn(&Inventory) -> bool) -> Inventory {
        loop {
            match self.next().await {
                ShardStoreEvent::Inventory(inventory) if holds(&inventory) => return inventory,
                _ => {}
            }
        }
    }

    fn store(&self, Shard { id, start, stop, digest, .. }: Shard, bytes: &[u8]) {
        let mut shard_writer = self
            .shard_store
            .shard_writer(id, SaveBudget { room_bytes: usize::MAX, time: Duration::ZERO });
        fill(&mut shard_writer, bytes);
        shard_writer.finish(Label { start, stop, digest });
    }

    pub async fn save(&mut self, step: u64, size_bytes: usize) -> (Shard, Bytes) {
        let (shard, snapshot) = shard(step, size_bytes);
        self.store(shard, &snapshot.bytes);
        self.until(|inventory| inventory.shards.contains(&shard)).await;
        (shard, snapshot.bytes)
    }

    async fn run(&mut self, job: Job) -> Outcome {
        self.job_ids += 1;
        let job_id = JobId { term: 0, serial: self.job_ids };
        self.shard_store.storage_task(StorageTask::Jobs {
            is_upload_late: false,
            jobs: vec![(job_id, job)],
            in_store: self.in_store.clone(),
            store: self.store.clone(),
        });
        let is_over = |job: &(_, Option<_>)| job.0 == job_id && job.1.is_some();
        self.until(|inventory| inventory.jobs.iter().any(is_over)).await.jobs.remove(0).1.unwrap()
    }

    async fn fetch(&mut self, shard: Shard, holders: &[Peer]) -> Option<Bytes> {
        self.shard_store.fetch(Source { shard, holders: holders.to_vec() });
        loop {
            if let ShardStoreEvent::Fetched(_, bytes) = self.next().await {
                return bytes;
            }
        }
    }

    pub fn files(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.dir.join("shards").join(RUN.to_string()));
        entries.into_iter().flatten().map(|entry| entry.unwrap().path()).collect()
    }

    fn corrupt(&self) {
        let path = &self.files()[0];
        let mut bytes = fs::read(path).unwrap();
        bytes[17] ^= 1;
        fs::write(path, bytes).unwrap();
    }
}

fn fill(shard_writer: &mut ShardWriter, bytes: &[u8]) {
    bytes
        .chunks(BLOCK_BYTES)
        .for_each(|block| assert!(shard_writer.append(block).unwrap() == block));
}

/// On this runtime the disk gets nothing until the test awaits, as if it were stuck.
#[tokio::test]
async fn a_stuck_disk_holds_up_no_snapshot_and_a_newer_one_takes_the_memory_of_the_last() {
    let dir = tempdir().unwrap();
    let mut host = Host::start(dir.path(), None);
    let save_budget = SaveBudget { room_bytes: 2 * BLOCK_BYTES, time: Duration::from_millis(10) };
    let [_, newer] = [5, 6].map(|step| {
        let (shard @ Shard { id, start, stop, digest, .. }, snapshot) = shard(step, 9_000_001);
        let mut shard_writer = host.shard_store.shard_writer(id, save_budget);
        fill(&mut shard_writer, &snapshot.bytes);
        shard_writer.finish(Label { start, stop, digest });
        shard
    });
    assert_eq!(host.until(|inventory| !inventory.shards.is_empty()).await.shards, [newer]);
    assert_eq!(host.files().len(), 1);
}

#[tokio::test]
async fn a_snapshot_with_time_to_spare_keeps_pace_with_the_disk() {
    let dirs = [(); 2].map(|()| tempdir().unwrap());
    let [mut a, mut b] = dirs.each_ref().map(|dir| Host::start(dir.path(), None));
    let (shard @ Shard { id, start, stop, digest, .. }, snapshot) = shard(5, 40_000_001);
    let mut shard_writer = a
        .shard_store
        .shard_writer(id, SaveBudget { room_bytes: 1 << 20, time: Duration::from_secs(600) });
    let bytes = snapshot.bytes.clone();
    let filled = tokio::task::spawn_blocking(move || {
        fill(&mut shard_writer, &bytes);
        shard_writer
    });
    let shard_writer = filled.await.unwrap();
    assert!(fs::metadata(&a.files()[0]).unwrap().len() > 36_000_000);
    shard_writer.finish(Label { start, stop, digest });
    a.until(|inventory| inventory.shards == [shard]).await;

    assert_eq!(b.run(Job::Copy(Source { shard, holders: vec![a.peer] })).await, Outcome::Done);
    assert!(b.fetch(shard, &[]).await == Some(snapshot.bytes));
}

#[tokio::test]
async fn an_unfinished_shard_is_not_listed() {
    let dir = tempdir().unwrap();
    let mut host = Host::start(dir.path(), None);
    let (torn, snapshot) = shard(5, 1000);
    let save_budget = SaveBudget { room_bytes: usize::MAX, time: Duration::ZERO };
    fill(&mut host.shard_store.shard_writer(torn.id, save_budget), &snapshot.bytes);
    let (whole, _) = host.save(6, 1000).await;
    host.shard_store.storage_task(StorageTask::SendInventory);
    assert_eq!(host.until(|_| true).await.shards, [whole]);
}

#[tokio::test]
async fn a_shard_is_copied_and_a_damaged_holder_is_passed_over() {
    let dirs = [(); 3].map(|()| tempdir().unwrap());
    let [mut a, mut b, mut c] = dirs.each_ref().map(|dir| Host::start(dir.path(), None));
    let (shard, bytes) = a.save(5, 9_000_001).await;
    assert_eq!(b.run(Job::Copy(Source { shard, holders: vec![a.peer] })).await, Outcome::Done);

    a.corrupt();
    assert_eq!(c.fetch(shard, &[a.peer, b.peer]).await, Some(bytes.clone()));
    assert_eq!(a.until(|inventory| inventory.damaged.len() == 1).await.shards, []);
    assert_eq!(b.fetch(shard, &[]).await, Some(bytes));
    assert_eq!(c.fetch(shard, &[a.peer]).await, None);
}

#[tokio::test]
async fn a_disk_may_have_more_shards_for_as_long_as_it_cannot_be_listed() {
    let dir = tempdir().unwrap();
    let shards = dir.path().join("shards");
    std::os::unix::fs::symlink(&shards, &shards).unwrap();
    let mut host = Host::start(dir.path(), None);
    assert!(host.until(|_| true).await.may_have_more);
    fs::remove_file(shards).unwrap();
    host.until(|inventory| !inventory.may_have_more).await;

    let (shard, _) = host.save(5, 1000).await;
    host.corrupt();
    host.shard_store.fetch(Source { shard, holders: Vec::new() });
    assert!(!host.until(|inventory| inventory.damaged.len() == 1).await.may_have_more);
}

#[tokio::test]
async fn a_load_beside_the_first_reading_vouches_only_for_a_sound_shard() {
    let dirs = [(); 2].map(|()| tempdir().unwrap());
    let mut first = Host::start(dirs[0].path(), None);
    let (sound, bytes) = first.save(5, 25_000_001).await;
    let (damaged, _) = first.save(6, 25_000_001).await;
    let folder = dirs[1].path().join("shards").join(RUN.to_string());
    fs::create_dir_all(&folder).unwrap();
    for path in first.files() {
        let mut content = fs::read(&path).unwrap();
        content[25_000_000] ^= u8::from(content != bytes);
        fs::write(folder.join(path.file_name().unwrap()), content).unwrap();
    }

    let mut restarted = Host::start(dirs[1].path(), None);
    // Until the folder has been listed, there is nothing to load.
    let loaded = loop {
        assert_eq!(restarted.fetch(damaged, &[]).await, None);
        if let Some(loaded) = restarted.fetch(sound, &[]).await {
            break loaded;
        }
    };
    assert!(loaded == bytes);
    restarted.shard_store.storage_task(StorageTask::SendInventory);
    assert_eq!(restarted.until(|_| true).await.shards, [sound]);
}

#[tokio::test]
async fn a_silent_holder_is_passed_over() {
    let dirs = [(); 2].map(|()| tempdir().unwrap());
    let [mut a, mut b] = dirs.each_ref().map(|dir| Host::start(dir.path(), None));
    let (shard, bytes) = a.save(5, 1000).await;
    let paused = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let paused = Peer { address: paused.local_addr().unwrap(), ..a.peer };
    assert_eq!(b.fetch(shard, &[paused, a.peer]).await, Some(bytes));
}

#[tokio::test]
async fn the_scrub_finds_damage_that_nobody_reads() {
    let dir = tempdir().unwrap();
    let mut host = Host::start(dir.path(), None);
    host.save(5, 1000).await;
    host.corrupt();
    assert_eq!(host.until(|inventory| inventory.damaged.len() == 1).await.shards, []);
}

#[tokio::test]
async fn the_scrub_does_not_read_a_shard_that_nothing_has_written_to() {
    use rustix::fs::inotify::{CreateFlags, WatchFlags, add_watch, init};

    let dir = tempdir().unwrap();
    let mut host = Host::start(dir.path(), None);
    host.save(5, 1000).await;
    let older = host.files().remove(0);
    host.save(6, 1000).await;
    let newer = host.files().into_iter().find(|it| *it != older).unwrap();
    let reads = init(CreateFlags::NONBLOCK).unwrap();
    add_watch(&reads, newer, WatchFlags::ACCESS).unwrap();
    // The scrub comes to the older one last.
    fs::write(older, [0; 1000]).unwrap();
    host.until(|inventory| inventory.damaged.len() == 1).await;
    assert_eq!(rustix::io::read(&reads, &mut [0; 256]), Err(rustix::io::Errno::AGAIN));
}

#[tokio::test]
async fn a_shard_that_was_read_wrongly_stays_and_counts_again_once_it_is_right() {
    let dir = tempdir().unwrap();
    let mut host = Host::start(dir.path(), None);
    let (shard, _) = host.save(5, 1000).await;
    host.corrupt();
    host.until(|inventory| inventory.shards.is_empty()).await;
    assert_eq!(host.run(Job::Verify(Step(5))).await, Outcome::Done);
    // The same bit is flipped back.
    host.corrupt();
    host.until(|inventory| inventory.shards == [shard]).await;

    host.corrupt();
    host.until(|inventory| inventory.shards.is_empty()).await;
    host.shard_store.storage_task(StorageTask::Remove(vec![shard]));
    host.until(|inventory| inventory.damaged.is_empty()).await;
    host.save(6, 1000).await;
    assert_eq!(host.files().len(), 1);
}

#[tokio::test]
async fn a_save_of_another_state_under_the_same_id_replaces_no_file() {
    let dir = tempdir().unwrap();
    let mut host = Host::start(dir.path(), None);
    let (first, bytes) = host.save(5, 1000).await;
    let other = Shard { digest: Digest(first.digest.0 ^ 1), ..first };
    host.store(other, &bytes);
    host.until(|inventory| inventory.shards.contains(&other)).await;
    assert_eq!(host.fetch(first, &[]).await, Some(bytes.clone()));
    // The inventory names the file of the latest save, even if the disk had it already.
    host.store(first, &bytes);
    host.until(|inventory| inventory.saved == [first]).await;

    let mut restarted = Host::start(dir.path(), None);
    assert_eq!(restarted.until(|_| true).await.shards.len(), 2);
}

#[tokio::test]
async fn a_disk_that_takes_no_writes_is_reported_until_it_does() {
    let dir = tempdir().unwrap();
    fs::write(dir.path().join("shards"), "in the way").unwrap();
    let mut host = Host::start(dir.path(), None);
    let (shard, snapshot) = shard(5, 1000);
    host.store(shard, &snapshot.bytes);
    assert_eq!(host.until(|inventory| inventory.disk_trouble.is_some()).await.shards, []);
    fs::remove_file(dir.path().join("shards")).unwrap();
    host.until(|inventory| inventory.disk_trouble.is_none()).await;
    assert_eq!(host.files(), [] as [PathBuf; 0]);
}

#[tokio::test]
async fn a_shard_goes_through_the_store_to_an_empty_disk() {
    let dirs = [(); 3].map(|()| tempdir().unwrap());
    let store = dirs[2].path().join("not yet there");
    fs::create_dir(dirs[2].path().join("lost+found")).unwrap();
    let [mut a, mut b] = [0, 1].map(|nth| Host::start(dirs[nth].path(), Some(&store)));
    let (shard, bytes) = a.save(5, 1000).await;
    let (publish, bytes_per_s) = (publish(shard), 0);

    // A host never makes the store's folder, not even for the first checkpoint.
    assert!(matches!(a.run(Job::Upload { shard, bytes_per_s }).await, Outcome::StoreFailed(_)));
    fs::create_dir(&store).unwrap();
    // Nor does it take a folder without the run's record for the store.
    assert!(matches!(a.run(Job::Upload { shard, bytes_per_s }).await, Outcome::StoreFailed(_)));
    assert!(matches!(a.run(record(false)).await, Outcome::StoreFailed(_)));
    assert_eq!(a.run(record(true)).await, Outcome::Done);
    assert!(matches!(b.run(publish.clone()).await, Outcome::Missing(_)));
    assert!(matches!(b.run(Job::Download { shard, bytes_per_s }).await, Outcome::Missing(_)));
    assert_eq!(a.run(Job::Upload { shard, bytes_per_s }).await, Outcome::Done);
    assert_eq!(b.run(publish).await, Outcome::Done);
    assert_eq!(b.run(Job::Download { shard, bytes_per_s }).await, Outcome::Done);
    assert_eq!(b.fetch(shard, &[]).await, Some(bytes));
}

#[tokio::test]
async fn a_job_that_is_no_longer_listed_stops() {
    let [dir, store] = [(); 2].map(|()| tempdir().unwrap());
    let mut host = Host::start(dir.path(), Some(store.path()));
    let (shard, _) = host.save(5, 9_000_000).await;
    assert_eq!(host.run(record(true)).await, Outcome::Done);
    let upload = Job::Upload { shard, bytes_per_s: 18_000_000 };
    host.shard_store.storage_task(StorageTask::Jobs {
        is_upload_late: false,
        jobs: vec![(JobId::default(), upload)],
        in_store: Vec::new(),
        store: host.store.clone(),
    });
    assert_eq!(host.run(Job::Verify(Step(5))).await, Outcome::Done);
    tokio::time::sleep(Duration::from_secs(1)).await;
    let store = Store::open(store.path().to_str().unwrap()).unwrap();
    assert!(!store.has(RUN, &shard).await.unwrap());
}

fn record(is_new_store: bool) -> Job {
    Job::Record { record: Box::new(crate::record()), is_new_store }
}

fn publish(shard: Shard) -> Job {
    Job::Publish { manifest: Box::new(manifest(shard)), retired: Vec::new(), loss: None }
}

/// Saves a step and puts it in the store, as the log then says.
async fn make_durable(host: &mut Host, step: u64) -> (Shard, Bytes) {
    let (shard, bytes) = host.save(step, 600_000).await;
    assert_eq!(host.run(record(true)).await, Outcome::Done);
    assert_eq!(host.run(Job::Upload { shard, bytes_per_s: 0 }).await, Outcome::Done);
    assert_eq!(host.run(publish(shard)).await, Outcome::Done);
    host.in_store.push(shard.id.step);
    (shard, bytes)
}

#[tokio::test]
async fn an_absent_store_is_neither_called_damaged_nor_written_to() {
    let [dir, mounts] = [(); 2].map(|()| tempdir().unwrap());
    let [store, away] = ["store", "away"].map(|name| mounts.path().join(name));
    fs::create_dir(&store).unwrap();
    let mut host = Host::start(dir.path(), Some(&store));
    let ((old, _), (new, _)) = (make_durable(&mut host, 5).await, host.save(6, 1000).await);
    let download = Job::Download { shard: old, bytes_per_s: 0 };
    fs::rename(&store, &away).unwrap();
    // First the folder is missing, and then it is an empty mount point.
    for _ in 0..2 {
        for job in [download.clone(), Job::Upload { shard: new, bytes_per_s: 0 }, publish(new)] {
            assert!(matches!(host.run(job).await, Outcome::StoreFailed(_)));
        }
        assert_eq!(fs::read_dir(&store).into_iter().flatten().count(), 0);
        fs::create_dir_all(&store).unwrap();
    }
    fs::rename(&away, &store).unwrap();
    assert_eq!(host.run(download).await, Outcome::Done);
}

#[tokio::test]
async fn a_damaged_object_is_replaced_when_its_step_is_uploaded_again() {
    let [dir, store] = [(); 2].map(|()| tempdir().unwrap());
    let mut host = Host::start(dir.path(), Some(store.path()));
    let (shard, bytes) = make_durable(&mut host, 5).await;
    let folder = store.path().join(format!("{RUN}/step-000000000005"));
    let object = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).max().unwrap();
    fs::write(object, vec![0; bytes.len()]).unwrap();
    let download = Job::Download { shard, bytes_per_s: 0 };
    assert!(matches!(host.run(download.clone()).await, Outcome::Damaged(_)));
    assert_eq!(host.run(Job::Upload { shard, bytes_per_s: 0 }).await, Outcome::Done);
    assert_eq!(host.run(download).await, Outcome::Done);
}

#[tokio::test]
async fn a_download_that_the_disk_refuses_is_served_from_memory() {
    let [first, second, third, store] = [(); 4].map(|()| tempdir().unwrap());
    fs::write(second.path().join("shards"), "in the way").unwrap();
    let [mut writer, mut full, mut reader] =
        [&first, &second, &third].map(|dir| Host::start(dir.path(), Some(store.path())));
    let (shard, bytes) = make_durable(&mut writer, 5).await;
    assert_eq!(full.run(Job::Download { shard, bytes_per_s: 0 }).await, Outcome::Done);
    assert_eq!(full.fetch(shard, &[]).await, Some(bytes.clone()));
    assert_eq!(reader.fetch(shard, &[full.peer]).await, Some(bytes));
    full.shard_store.storage_task(StorageTask::SendInventory);
    assert_eq!(full.until(|inventory| inventory.in_memory == [shard]).await.shards, []);
    full.shard_store.storage_task(StorageTask::FreeMemory);
    full.until(|inventory| inventory.in_memory.is_empty()).await;
}

#[tokio::test]
async fn a_snapshot_that_stays_in_memory_reaches_another_disk_and_the_store() {
    let [first, second, store] = [(); 3].map(|()| tempdir().unwrap());
    fs::write(first.path().join("shards"), "in the way").unwrap();
    let [mut full, mut other] =
        [&first, &second].map(|it| Host::start(it.path(), Some(store.path())));
    make_durable(&mut other, 5).await;
    let (shard, snapshot) = shard(6, 3 * BLOCK_BYTES + 5);
    full.shard_store.storage_task(StorageTask::SaveToMemory(shard.id));
    full.store(shard, &snapshot.bytes);
    let inventory = full.until(|it| it.saved == [shard]).await;
    assert_eq!((inventory.in_memory, inventory.shards), (vec![shard], vec![]));

    assert_eq!(full.run(Job::Upload { shard, bytes_per_s: 0 }).await, Outcome::Done);
    assert_eq!(
        other.run(Job::Copy(Source { shard, holders: vec![full.peer] })).await,
        Outcome::Done
    );
    assert_eq!(other.run(Job::Download { shard, bytes_per_s: 0 }).await, Outcome::Done);
    full.shard_store.storage_task(StorageTask::FreeMemory);
    assert_eq!(full.until(|it| it.in_memory.is_empty()).await.saved, []);
}

#[tokio::test]
async fn a_shard_that_is_set_aside_outlives_a_new_save_of_its_step() {
    let dir = tempdir().unwrap();
    let mut host = Host::start(dir.path(), None);
    let (shard, bytes) = host.save(5, 1000).await;
    let path = host.files().remove(0);
    let aside = path.with_file_name("set-aside").join(path.file_name().unwrap());
    host.shard_store.storage_task(StorageTask::SetAside(vec![shard]));
    host.save(5, 2000).await;
    assert_eq!(fs::read(aside).unwrap(), bytes);
}

#[tokio::test]
async fn a_host_finds_an_origin_only_while_it_is_whole() {
    let [first, second, store] = [(); 3].map(|()| tempdir().unwrap());
    make_durable(&mut Host::start(first.path(), Some(store.path())), 5).await;
    let mut host = Host::start(second.path(), None);
    let origin = Origin::weights(store.path().display().to_string(), RUN, Step(5));
    assert_eq!(host.run(Job::FindOrigin(origin.clone())).await, Outcome::Done);
    let folder = store.path().join(format!("{RUN}/step-000000000005"));
    let object = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).max().unwrap();
    fs::remove_file(object).unwrap();
    assert!(matches!(host.run(Job::FindOrigin(origin)).await, Outcome::Missing(_)));
}

/// A named pipe, whose readers hang until this is dropped.
struct HungFile(PathBuf);

impl Drop for HungFile {
    fn drop(&mut self) {
        let _writer = fs::File::options().read(true).write(true).open(&self.0);
        let _ = fs::remove_file(&self.0);
    }
}

#[test]
fn a_store_that_hangs_takes_no_thread_of_the_local_disk() {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_all().max_blocking_threads(1).build().unwrap().block_on(async {
        let [dir, store] = [(); 2].map(|()| tempdir().unwrap());
        let hung = HungFile(store.path().join(format!("{RUN}/step-000000000005/manifest.json")));
        fs::create_dir_all(hung.0.parent().unwrap()).unwrap();
        assert!(std::process::Command::new("mkfifo").arg(&hung.0).status().unwrap().success());
        let mut host = Host::start(dir.path(), None);
        let origin = Origin::weights(store.path().display().to_string(), RUN, Step(5));
        let jobs = vec![(JobId::default(), Job::FindOrigin(origin))];
        host.shard_store.storage_task(StorageTask::Jobs {
            is_upload_late: false,
            jobs,
            in_store: vec![],
            store: None,
        });
        let saves = async {
            for step in 1..=5 {
                host.save(step, 1000).await;
            }
        };
        timeout(Duration::from_secs(60), saves).await.expect("the saves wait for the store");
    });
}

/// The start of an upload in parts blocks its thread for as long as the folder takes to answer.
#[tokio::test]
async fn an_upload_begins_without_the_hosts_own_thread() {
    let [dir, store] = [(); 2].map(|()| tempdir().unwrap());
    let mut host = Host::start(dir.path(), Some(store.path()));
    let (shard, _) = host.save(5, 3_000_000).await;
    assert_eq!(host.run(record(true)).await, Outcome::Done);
    let jobs = vec![(JobId::default(), Job::Upload { shard, bytes_per_s: 0 })];
    host.shard_store.storage_task(StorageTask::Jobs {
        is_upload_late: false,
        jobs,
        in_store: vec![],
        store: host.store,
    });
    // Tasks run in the order of their creation, so the job has been handed on after this one.
    tokio::spawn(async {}).await.unwrap();
    let (folder, began) = (store.path().join(format!("{RUN}/step-000000000005")), Instant::now());
    while !folder.exists() {
        assert!(began.elapsed() < Duration::from_secs(60), "the upload waits for this thread");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[tokio::test]
async fn shards_that_cannot_be_listed_at_the_start_are_found_later() {
    let [before, dir] = [(); 2].map(|()| tempdir().unwrap());
    let (shard, _) = Host::start(before.path(), None).save(5, 1000).await;
    let shards = dir.path().join("shards");
    fs::write(&shards, "").unwrap();
    let mut host = Host::start(dir.path(), None);
    assert!(host.until(|_| true).await.shards.is_empty());
    let link = dir.path().join("link");
    std::os::unix::fs::symlink(before.path().join("shards"), &link).unwrap();
    fs::rename(link, shards).unwrap();
    host.until(|inventory| inventory.shards.contains(&shard)).await;
}

#[tokio::test]
async fn a_long_upload_reports_its_progress() {
    let (dir, store) = (tempdir().unwrap(), tempdir().unwrap());
    let opened = Store::open(store.path().to_str().unwrap()).unwrap();
    opened.write_record(&crate::record()).await.unwrap();
    let mut host = Host::start(dir.path(), Some(store.path()));
    let (shard, _) = host.save(5, 16 << 20).await;
    let jobs = vec![(JobId { term: 1, serial: 1 }, Job::Upload { shard, bytes_per_s: 1 << 20 })];
    let store = host.store.clone();
    host.shard_store.storage_task(StorageTask::Jobs {
        is_upload_late: false,
        jobs,
        in_store: Vec::new(),
        store,
    });
    let inventory = host.until(|it| !it.uploaded_bytes.is_empty()).await;
    assert!(inventory.uploaded_bytes[0].1 < shard.size_bytes && inventory.jobs[0].1.is_none());
}
