use std::{
    fs,
    future::{Ready, ready},
    ops::Range,
    os::unix::fs::{PermissionsExt, chown, lchown, symlink},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use bytes::Bytes;
use spareline_protocol::{LogId, Manifest, Origin, RunRecord, Step};
use spareline_store::{RateLimit, RunIndex, Store, StoreError, read_origin};
use tempfile::tempdir;

use crate::{RUN, manifest, record, shard};

/// What the checkpoint manager relies on, of either kind of store.
pub async fn exercise(store: &Store) {
    let rate_limit = RateLimit::unlimited();
    assert!(matches!(store.check_present(RUN, &[]).await, Err(StoreError::Unavailable(_))));
    store.write_record(&crate::record()).await.unwrap();
    store.check_present(RUN, &[]).await.unwrap();
    let record_at =
        |term, index| RunRecord { log_id: Some(LogId { term, index }), ..crate::record() };
    for record in [record_at(10, 10), record_at(10, 9), record_at(9, 50), crate::record()] {
        store.write_record(&record).await.unwrap();
        assert_eq!(store.record(RUN).await.unwrap(), Some(record_at(10, 10)));
    }
    // Step 3 goes in parts. Steps 2 and 5 get no manifest.
    for (step, size_bytes) in [(1, 1000), (2, 1000), (3, 17_000_001), (4, 1000), (5, 1000)] {
        let (shard, snapshot) = shard(step, size_bytes);
        assert!(matches!(
            store.publish(&manifest(shard), &[], None).await,
            Err(StoreError::Missing(_))
        ));
        store.upload(RUN, &shard, ranges_of(snapshot.bytes.clone()), &rate_limit).await.unwrap();
        assert!(store.download(RUN, &shard, &rate_limit).await.unwrap() == snapshot.bytes);
        if ![2, 5].contains(&step) {
            store.publish(&manifest(shard), &[], None).await.unwrap();
            assert_eq!(store.manifest(RUN, Step(step)).await.unwrap(), manifest(shard));
        }
    }
    assert_eq!(store.runs().await.unwrap(), [RUN]);
    assert!(matches!(store.manifest(RUN, Step(2)).await, Err(StoreError::Missing(_))));

    assert!(store.check_present(RUN, &[Step(1), Step(9)]).await.is_ok());
    assert!(store.check_present(RUN, &[Step(2)]).await.is_ok(), "step 3 is newer");
    assert!(matches!(store.check_present(RUN, &[Step(5)]).await, Err(StoreError::Unavailable(_))));

    let retired = [manifest(shard(1, 1000).0).id()];
    store.sweep(RUN, &[Step(5)], &retired).await.unwrap();
    assert_eq!(store.steps(RUN).await.unwrap().len(), 5, "a torn step replaces nothing");

    // A log that has lost its end has another step 1, and has never heard of step 3.
    let (other, snapshot) = shard(1, 2000);
    let other_manifest = Manifest { saved_in_term: 2, ..manifest(other) };
    store.upload(RUN, &other, ranges_of(snapshot.bytes), &rate_limit).await.unwrap();
    assert!(matches!(
        store.publish(&other_manifest, &[], None).await,
        Err(StoreError::Occupied(_))
    ));
    store.sweep(RUN, &[Step(4)], &[other_manifest.id()]).await.unwrap();
    assert_eq!(store.steps(RUN).await.unwrap(), [1, 3, 4, 5].map(Step));
    assert_eq!(store.manifest(RUN, Step(1)).await.unwrap().id(), retired[0]);

    store.publish(&other_manifest, &retired, None).await.unwrap();
    store.sweep(RUN, &[Step(3), Step(4)], &[other_manifest.id()]).await.unwrap();
    assert_eq!(store.steps(RUN).await.unwrap(), [3, 4, 5].map(Step));

    // After an accepted loss the run saves step 2 again, and later retires that checkpoint.
    let (first, snapshot) = shard(2, 1000);
    store.upload(RUN, &first, ranges_of(snapshot.bytes), &rate_limit).await.unwrap();
    let (lost, (again, snapshot)) = (manifest(first), shard(2, 2000));
    store.publish(&lost, &[], None).await.unwrap();
    let saved = Manifest { saved_in_term: 9, ..manifest(again) };
    store.upload(RUN, &again, ranges_of(snapshot.bytes), &rate_limit).await.unwrap();
    let after_the_loss = store.publish(&saved, &[], Some(LogId::default())).await;
    assert!(matches!(after_the_loss, Err(StoreError::Occupied(_))));
    store.publish(&saved, &[], Some(LogId { term: 9, index: 0 })).await.unwrap();
    assert_eq!(store.manifest(RUN, Step(2)).await.unwrap(), saved);
    for _ in 0..2 {
        store.sweep(RUN, &[Step(3), Step(4)], &[saved.id()]).await.unwrap();
        assert!(store.check_shards(&lost).await.is_ok() && !store.has(RUN, &again).await.unwrap());
    }

    // The weights after a divergence take the place of a checkpoint of the same term.
    let (divergence, log_id) = (LogId { term: 9, index: 1 }, LogId { term: 9, index: 2 });
    let (old, new) = (saved.clone(), Manifest { log_id, shards: lost.shards.clone(), ..saved });
    store.upload(RUN, &again, ranges_of(shard(2, 2000).1.bytes), &rate_limit).await.unwrap();
    store.publish(&old, &[], None).await.unwrap();
    store.publish(&new, &[], Some(divergence)).await.unwrap();
    assert!(matches!(store.publish(&old, &[], None).await, Err(StoreError::Occupied(_))));
    store.sweep(RUN, &[Step(3), Step(4)], &[new.id()]).await.unwrap();
    assert!(store.check_shards(&old).await.is_ok());

    let (sound, _) = shard(4, 1000);
    let short = spareline_protocol::Shard { size_bytes: 500, ..sound };
    store.upload(RUN, &short, ranges_of(shard(4, 1000).1.bytes), &rate_limit).await.unwrap();
    assert!(matches!(store.download(RUN, &sound, &rate_limit).await, Err(StoreError::Missing(_))));
    store.upload(RUN, &sound, ranges_of(shard(9, 1000).1.bytes), &rate_limit).await.unwrap();
    assert!(matches!(store.download(RUN, &sound, &rate_limit).await, Err(StoreError::Damaged(_))));
}

#[test]
fn a_folder_is_a_store_and_a_run_can_start_from_it() {
    let dir = tempdir().unwrap();
    let location = dir.path().display().to_string();
    let killed_upload = dir.path().join(format!("{RUN}/step-000000000002/r0.safetensors#1"));
    fs::create_dir_all(killed_upload.parent().unwrap()).unwrap();
    fs::write(&killed_upload, "half").unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(exercise(&Store::open(&location).unwrap()));
    assert!(!killed_upload.exists());

    let origin = |step| Origin::weights(location.clone(), RUN, Step(step));
    let mut sizes = Vec::new();
    let each = |_: &_, bytes: bytes::Bytes| {
        sizes.push(bytes.len());
        Ok(())
    };
    read_origin(&origin(3), |_| true, each).unwrap();
    assert_eq!(sizes, [17_000_001]);
    assert!(read_origin(&origin(4), |_| true, |_, _| Ok(())).is_err());
}

#[tokio::test]
async fn a_transfer_is_never_faster_than_its_pace() {
    let dir = tempdir().unwrap();
    let store = Store::open(dir.path().to_str().unwrap()).unwrap();
    fs::create_dir(dir.path().join(RUN.to_string())).unwrap();
    let ((shard, snapshot), began) = (shard(1, 20_000_000), Instant::now());
    store.upload(RUN, &shard, ranges_of(snapshot.bytes), &RateLimit::at(40_000_000)).await.unwrap();
    store.download(RUN, &shard, &RateLimit::at(40_000_000)).await.unwrap();
    assert!(began.elapsed() >= Duration::from_secs(1));
}

#[test]
fn a_location_that_is_no_store_is_refused() {
    for location in ["ftp://bucket", "s3://", "s3:///prefix", "/no/such/folder", ""] {
        assert!(Store::open(location).is_err(), "{location}");
    }
}

pub fn ranges_of(bytes: Bytes) -> impl Fn(Range<u64>) -> Ready<Result<Bytes, StoreError>> {
    move |range| ready(Ok(bytes.slice(range.start as usize..range.end as usize)))
}

fn folder(path: PathBuf, mode: u32) -> PathBuf {
    fs::create_dir_all(&path).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
    path
}

fn open(folder: &Path) -> Store {
    Store::open(folder.to_str().unwrap()).unwrap()
}

async fn save_step_1(store: &Store) -> Result<(), StoreError> {
    let (shard, snapshot) = shard(1, 1000);
    store.write_record(&crate::record()).await?;
    store.upload(RUN, &shard, ranges_of(snapshot.bytes), &RateLimit::unlimited()).await?;
    store.publish(&manifest(shard), &[], None).await
}

#[test]
fn nobody_opens_a_store_that_another_user_has_made_again() {
    let temp = tempdir().unwrap();
    let public = folder(temp.path().join("public"), 0o1777);
    let [theirs, ours] = ["theirs", "ours"].map(|it| folder(public.join(it), 0o755));
    folder(theirs.join("inner"), 0o700);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(save_step_1(&open(&theirs))).unwrap();
    symlink(&theirs, temp.path().join("our-link")).unwrap();
    symlink(&ours, public.join("their-link")).unwrap();
    if [theirs, public.join("their-link")].iter().any(|it| lchown(it, Some(4242), None).is_err()) {
        return;
    }
    let names = ["theirs", "theirs/inner", "ours/../theirs/.", "their-link", "../our-link"];
    for path in names.map(|it| public.join(it).display().to_string()) {
        for store in [format!("file://{path}"), path] {
            for opened in [Store::open(&store), Store::open_for_new_run(&store)] {
                assert!(opened.err().unwrap().cause.contains("uid 4242"), "{store}");
            }
            let origin = Origin::weights(store, RUN, Step(1));
            let read = read_origin(&origin, |_| true, |_, _| Ok(()));
            assert!(format!("{:#}", read.unwrap_err()).contains("uid 4242"));
        }
    }
}

/// A cleaner removes the store just after it has passed, and a stranger takes its name.
#[tokio::test]
async fn an_open_store_never_reaches_the_folder_that_has_taken_its_name() {
    let temp = tempdir().unwrap();
    let public = folder(temp.path().join("public"), 0o1777);
    let [name, theirs] = ["store", "theirs"].map(|it| folder(public.join(it), 0o755));
    save_step_1(&open(&theirs)).await.unwrap();
    let store = open(&name);
    fs::remove_dir(&name).unwrap();
    fs::rename(&theirs, &name).unwrap();
    assert!(store.manifest(RUN, Step(1)).await.is_err());
    assert!(!store.is_published(RUN, Step(1)).await.unwrap());
    let why = save_step_1(&store).await.unwrap_err().to_string();
    assert!(!why.contains("/proc"), "{why}");
}

/// An open folder would keep its volume from being unmounted.
#[tokio::test]
async fn a_store_below_a_public_folder_is_let_go_by_its_last_user() {
    let temp = tempdir().unwrap();
    let public = folder(temp.path().canonicalize().unwrap().join("public"), 0o1777);
    let name = folder(public.join("store"), 0o700);
    let is_held = || {
        let mut descriptors = fs::read_dir("/proc/self/fd").unwrap().flatten();
        descriptors.any(|it| it.path().read_link().is_ok_and(|it| it.starts_with(&name)))
    };
    let (first, second) = (open(&name), open(&name));
    drop(first);
    save_step_1(&second).await.unwrap();
    assert!(is_held());
    drop(second);
    assert!(!is_held());
    open(&name).manifest(RUN, Step(1)).await.unwrap();
}

#[tokio::test]
async fn a_store_that_all_may_write_to_is_refused_and_its_remedy_loses_nothing() {
    for mode in [0o1777, 0o777, 0o733] {
        let temp = tempdir().unwrap();
        let old = folder(temp.path().join("store"), 0o700);
        save_step_1(&open(&old)).await.unwrap();
        let refusal = Store::open(folder(old.clone(), mode).to_str().unwrap()).err().unwrap();
        assert!(refusal.cause.contains("every user can") && refusal.hint.contains("mkdir -m 700"));
        fs::set_permissions(temp.path(), fs::Permissions::from_mode(0o700)).unwrap();
        let new = folder(old.join("mine"), 0o700);
        fs::rename(old.join(RUN.to_string()), new.join(RUN.to_string())).unwrap();
        open(&new).check_present(RUN, &[Step(1)]).await.unwrap();
    }
}

#[tokio::test]
async fn a_runs_folder_is_no_more_open_than_its_store() {
    let mode = |path: PathBuf| path.metadata().unwrap().permissions().mode() & 0o777;
    for store_mode in [0o750, 0o2775] {
        let dir = tempdir().unwrap();
        let store = open(&folder(dir.path().into(), store_mode));
        store.write_record(&crate::record()).await.unwrap();
        fs::create_dir(dir.path().join("plain")).unwrap();
        let run = dir.path().join(RUN.to_string());
        assert_eq!(mode(run.clone()), mode(dir.path().join("plain")) & store_mode);
        folder(run, 0o777);
        assert!(store.record(RUN).await.unwrap_err().to_string().contains("every user can"));
    }
}

/// A refusal says to copy the contents of a store, and the new one may be open to all.
#[tokio::test]
async fn a_run_of_a_private_store_is_private_wherever_it_is_copied() {
    let dir = tempdir().unwrap();
    fs::set_permissions(dir.path(), fs::Permissions::from_mode(0o700)).unwrap();
    let store = Store::open(dir.path().to_str().unwrap()).unwrap();
    store.write_record(&crate::record()).await.unwrap();
    let folder = dir.path().join(RUN.to_string()).metadata().unwrap();
    assert_eq!(folder.permissions().mode() & 0o777, 0o700);
}

/// The volume has been unmounted just after a host has found the store present.
#[tokio::test]
async fn an_upload_leaves_a_bare_mount_point_empty() {
    let dir = tempdir().unwrap();
    let store = Store::open(dir.path().to_str().unwrap()).unwrap();
    let (shard, snapshot) = shard(1, 1000);
    let sent = store.upload(RUN, &shard, ranges_of(snapshot.bytes), &RateLimit::unlimited()).await;
    assert!(matches!(sent, Err(StoreError::Unavailable(why)) if why.contains("is it mounted?")));
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
}

/// The folder is replaced at each of the points at which an upload waits.
#[tokio::test]
async fn no_shard_goes_to_a_folder_that_is_replaced_during_its_upload() {
    for (size_bytes, waits) in (1..5).flat_map(|waits| [(1000, waits), (3 << 20, waits)]) {
        let public = tempdir().unwrap();
        fs::set_permissions(public.path(), fs::Permissions::from_mode(0o1777)).unwrap();
        let [folder, theirs, old] = ["store", "theirs", "old"].map(|it| public.path().join(it));
        for store in [&folder, &theirs] {
            fs::create_dir_all(store.join(RUN.to_string())).unwrap();
        }
        if chown(&theirs, Some(4242), None).is_err() {
            return;
        }
        let store = Store::open(folder.to_str().unwrap()).unwrap();
        let ((shard, snapshot), unlimited) = (shard(1, size_bytes), RateLimit::unlimited());
        let mut upload = Box::pin(store.upload(RUN, &shard, ranges_of(snapshot.bytes), &unlimited));
        let mut polls = 0..;
        let _ = std::future::poll_fn(|context| {
            if polls.next() == Some(waits) {
                fs::rename(&folder, &old).unwrap();
                fs::rename(&theirs, &folder).unwrap();
            }
            upload.as_mut().poll(context)
        })
        .await;
        let steps = folder.join(RUN.to_string()).read_dir().unwrap().count();
        assert!(theirs.exists() || steps == 0, "{size_bytes} {waits}");
    }
}

#[tokio::test]
async fn a_later_manifest_does_not_hide_the_log_id_of_a_lost_one() {
    let dir = tempdir().unwrap();
    let store = Store::open(dir.path().to_str().unwrap()).unwrap();
    fs::create_dir(dir.path().join(RUN.to_string())).unwrap();
    // The log went back from the first log ID, and went on in a new term while the store was
    // absent.
    let log_ids = [LogId { term: 1, index: 90 }, LogId { term: 2, index: 40 }];
    for (step, log_id) in [50, 20].into_iter().zip(log_ids) {
        let (shard, snapshot) = shard(step, 1000);
        store
            .upload(RUN, &shard, ranges_of(snapshot.bytes), &RateLimit::unlimited())
            .await
            .unwrap();
        store.publish(&Manifest { log_id, ..manifest(shard) }, &[], None).await.unwrap();
    }
    let run = RunIndex::default().read(&store, RUN).await.unwrap().unwrap();
    assert_eq!((run.step, run.log_ids), (Some(Step(20)), log_ids.into()));
}

/// A host may be paused between any two of its requests, so no read can make its write safe.
#[tokio::test]
async fn a_write_that_lands_after_that_of_a_later_record_changes_nothing() {
    let [late, dir] = [(); 2].map(|()| tempdir().unwrap());
    let record_at = |index| RunRecord { log_id: Some(LogId { term: 1, index }), ..crate::record() };
    let store = Store::open(dir.path().to_str().unwrap()).unwrap();
    store.write_record(&record_at(20)).await.unwrap();
    Store::open(late.path().to_str().unwrap()).unwrap().write_record(&record_at(9)).await.unwrap();
    for file in fs::read_dir(late.path().join(RUN.to_string())).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), dir.path().join(RUN.to_string()).join(file.file_name())).unwrap();
    }
    assert_eq!(store.record(RUN).await.unwrap(), Some(record_at(20)));
}

#[tokio::test]
async fn every_change_of_one_bit_in_a_record_is_caught_and_an_old_record_is_read() {
    let dir = tempdir().unwrap();
    let store = Store::open(dir.path().to_str().unwrap()).unwrap();
    store.write_record(&crate::record()).await.unwrap();
    let path = dir.path().join(format!("{RUN}/run.json"));
    let sound = fs::read(&path).unwrap();
    for bit in 0..sound.len() * 8 {
        let mut bytes = sound.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        fs::write(&path, bytes).unwrap();
        assert!(matches!(store.record(RUN).await, Err(StoreError::Damaged(_))), "{bit}");
    }
    fs::write(&path, serde_json::to_vec(&crate::record()).unwrap()).unwrap();
    assert_eq!(store.record(RUN).await.unwrap(), Some(crate::record()));
}

/// The stranger has taken the run's name while the store was open to all, and it is closed now.
#[tokio::test]
async fn what_a_stranger_has_left_in_a_store_gets_no_request_and_gives_no_evidence() {
    for mode in [0o700, 0o1775] {
        let temp = tempdir().unwrap();
        let store = open(&folder(temp.path().into(), mode));
        save_step_1(&store).await.unwrap();
        if chown(temp.path().join(RUN.to_string()), Some(4242), None).is_err() {
            return;
        }
        let (shard, snapshot) = shard(2, 1000);
        for done in [
            store.check_present(RUN, &[]).await,
            store.write_record(&crate::record()).await,
            store.upload(RUN, &shard, ranges_of(snapshot.bytes), &RateLimit::unlimited()).await,
            store.manifest(RUN, Step(1)).await.map(drop),
            store.record(RUN).await.map(drop),
            RunIndex::default().read(&store, RUN).await.map(drop),
        ] {
            assert!(matches!(done, Err(StoreError::Unavailable(why)) if why.contains("uid 4242")));
        }
        let origin = Origin::weights(temp.path().display().to_string(), RUN, Step(1));
        let read = std::thread::spawn(move || read_origin(&origin, |_| true, |_, _| Ok(())));
        assert!(format!("{:#}", read.join().unwrap().unwrap_err()).contains("uid 4242"));
        assert!(store.is_foreign(RUN).await.unwrap());
        assert_eq!(temp.path().join(RUN.to_string()).read_dir().unwrap().count(), 2);
    }
}

#[tokio::test]
async fn torn_uploads_are_cleared_without_a_newer_checkpoint_and_nothing_else_is() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(dir.path().to_str().unwrap()).unwrap();
    store.write_record(&crate::record()).await.unwrap();
    let shards = [1, 2, 3, 4].map(|step| shard(step, 100));
    for (shard, snapshot) in &shards {
        store
            .upload(RUN, shard, ranges_of(snapshot.bytes.clone()), &RateLimit::unlimited())
            .await
            .unwrap();
    }
    for nth in [0, 2] {
        store.publish(&manifest(shards[nth].0), &[], None).await.unwrap();
    }
    let staged = dir.path().join(format!("{RUN}/step-000000000002/r1.0-of-1.0.safetensors#1"));
    std::fs::write(&staged, "half").unwrap();

    store.clear_torn(RUN, Step(1), Step(4)).await.unwrap();
    for (shard, _) in &shards {
        assert_eq!(store.has(RUN, shard).await.unwrap(), shard.id.step != Step(2));
    }
    assert!(!staged.exists());
}

#[tokio::test]
async fn a_look_reads_a_shard_that_was_overwritten_after_its_upload_whatever_its_time_says() {
    let dir = tempdir().unwrap();
    let store = Store::open(&dir.path().display().to_string()).unwrap();
    store.write_record(&record()).await.unwrap();
    let (shard, snapshot) = shard(3, 1000);
    let ranges = ranges_of(snapshot.bytes.clone());
    store.upload(RUN, &shard, ranges, &RateLimit::unlimited()).await.unwrap();
    let folder = dir.path().join(format!("{RUN}/step-000000000003"));
    let path = fs::read_dir(folder).unwrap().next().unwrap().unwrap().path();
    let uploaded_at = path.metadata().unwrap().modified().unwrap();
    store.publish(&manifest(shard), &[], None).await.unwrap();
    // A file system's clock may tick only every 10 ms.
    tokio::time::sleep(Duration::from_millis(20)).await;
    for (bytes, is_sound) in [(&[7; 1000][..], false), (&snapshot.bytes, true)] {
        fs::write(&path, bytes).unwrap();
        fs::File::open(&path).unwrap().set_modified(uploaded_at).unwrap();
        let found = store.confirm(&manifest(shard)).await;
        assert!(matches!((found, is_sound), (Ok(()), true) | (Err(StoreError::Damaged(_)), false)));
    }
}
