use std::{
    fs::{self, File},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use bytes::Bytes;
use spareline_node::{History, Hooks};
use spareline_protocol::{Chunk, Generation, Incarnation, Peer, Rank, Step, StoredBlock, SumFile};

use super::{name::file_name, queue::EXIT_WAIT, *};
use crate::sum_file;

/// With its answers, and apart from those the scrub's reports, which may come at any time.
struct Rig(SumStore, mpsc::Receiver<SumDiskEvent>, mpsc::Receiver<SumDiskEvent>);

fn file(step: u64) -> SumFile {
    let stripe = Chunk { index: 1, of: 2 };
    SumFile { step: Step(step), generation: Generation(3), rank: Rank(0), stripe }
}

fn config(folder: PathBuf) -> Config {
    let shard_folder = folder.with_extension("shards");
    Config { folder, shard_folder, history: History::default(), hooks: Hooks::default() }
}

impl Rig {
    fn new(folder: PathBuf) -> Self {
        let ((answer, answers), (report, reports)) = (mpsc::channel(), mpsc::channel());
        let store = SumStore::start(config(folder), move |event| match event {
            SumDiskEvent::Lost(_) | SumDiskEvent::Failing(_) => drop(report.send(event)),
            _ => drop(answer.send(event)),
        });
        Self(store.unwrap(), answers, reports)
    }

    /// Also returns the files that the store has found.
    fn start(folder: &Path) -> (Self, Vec<SumFile>) {
        let rig = Self::new(folder.join("sums/run"));
        let SumDiskEvent::Listed(files) = rig.answer() else { panic!("no listing") };
        (rig, files)
    }

    fn answer(&self) -> SumDiskEvent {
        self.1.recv().unwrap()
    }

    /// Writes the blocks 1 and 3, and returns their checksum unless the store refuses.
    fn write(&mut self, file: SumFile, checkpoint_bytes: u64) -> Option<u32> {
        self.write_blocks(file, checkpoint_bytes, &[(1, "guess"), (3, "three"), (1, "one")])
    }

    fn write_blocks(
        &mut self,
        file: SumFile,
        checkpoint_bytes: u64,
        blocks: &[(u32, &'static str)],
    ) -> Option<u32> {
        let create = SumDiskTask::Create {
            file,
            block_count: 2,
            own_blocks: vec![(1, 0..3), (3, 3..8)],
            block_bytes_max: 5,
            checkpoint_bytes,
            is_vital: false,
        };
        let write = |&(block, bytes)| SumDiskTask::Write { file, block, bytes: Bytes::from(bytes) };
        let tasks = [create].into_iter().chain(blocks.iter().map(write));
        for task in tasks.chain([SumDiskTask::Finish(file)]) {
            self.0.submit(0, task).unwrap();
        }
        let SumDiskEvent::Written { checksum, .. } = self.1.recv().unwrap() else {
            return None;
        };
        Some(checksum)
    }

    fn read(&mut self, file: SumFile) -> Option<Vec<StoredBlock>> {
        let address = ([127, 0, 0, 1], 1).into();
        let reader = Peer { incarnation: Incarnation(1), address, trainer_port: 0 };
        let task = SumDiskTask::Read { file, block_bytes_max: 5, blocks: vec![1, 3], reader };
        self.0.submit(0, task).unwrap();
        let SumDiskEvent::Read { blocks, .. } = self.answer() else { panic!("no answer") };
        blocks.ok()
    }
}

#[test]
fn a_block_for_an_idle_disk_is_written_early_and_never_replaces_the_final_one() {
    let temp = tempfile::tempdir().unwrap();
    let ((mut rig, _), file) = (Rig::start(temp.path()), file(7));
    let (block_bytes_max, [last, guess]) =
        (400_000, [1, 2].map(|it| Bytes::from(vec![it; 400_000])));
    let (own_blocks, checkpoint_bytes, is_vital) = (Vec::new(), 0, false);
    let mut submit = |task| rig.0.submit(0, task).unwrap();
    submit(SumDiskTask::Create {
        file,
        block_count: 2,
        own_blocks,
        block_bytes_max,
        checkpoint_bytes,
        is_vital,
    });
    submit(SumDiskTask::Write { file, block: 1, bytes: last.clone() });
    for block in [1, 3] {
        submit(SumDiskTask::WriteIfIdle { file, block, bytes: guess.clone() });
    }
    let path = temp.path().join("sums/run").join(file_name(file));
    let block =
        |it| sum_file::read_blocks(&path, file, block_bytes_max, &[it]).unwrap().remove(0).bytes;
    let deadline = Instant::now() + Duration::from_secs(60);
    while fs::read(&path).unwrap_or_default().iter().filter(|&&it| it == 2).count() < 400_000 {
        assert!(Instant::now() < deadline, "the idle disk has not written the block");
        std::thread::sleep(Duration::from_millis(1));
    }
    submit(SumDiskTask::Write { file, block: 3, bytes: last.clone() });
    submit(SumDiskTask::Finish(file));
    assert!(matches!(rig.answer(), SumDiskEvent::Written { .. }));
    assert!([1, 3].map(block) == [last.clone(), last]);
}

#[test]
fn sums_outlive_their_process_until_they_are_retired() {
    let temp = tempfile::tempdir().unwrap();
    let (mut rig, _) = Rig::start(temp.path());
    let checksums = [7, 8].map(|step| rig.write(file(step), 0).unwrap());

    let (mut rig, found) = Rig::start(temp.path());
    assert_eq!(found, [file(7), file(8)]);
    rig.0.submit(0, SumDiskTask::Retire(Step(7))).unwrap();
    assert!(rig.read(file(7)).is_none());
    let [one, three] = &rig.read(file(8)).unwrap()[..] else { panic!("two blocks") };
    assert_eq!((&one.bytes[..], &three.bytes[..]), (&b"one"[..], &b"three"[..]));
    assert_eq!(one.checksum.wrapping_add(three.checksum), checksums[1]);
}

#[test]
fn a_first_sum_does_not_hold_up_its_host() {
    let is_prompt = |_| {
        let temp = tempfile::tempdir().unwrap();
        let (Rig(mut store, _answers, _reports), _) = Rig::start(temp.path());
        let create = SumDiskTask::Create {
            file: file(7),
            block_count: 1,
            own_blocks: Vec::new(),
            block_bytes_max: 5,
            checkpoint_bytes: 0,
            is_vital: false,
        };
        let began_at = Instant::now();
        store.submit(0, create).unwrap();
        began_at.elapsed() < EXIT_WAIT
    };
    // A busy machine may delay one try, but a wait for the thread delays all.
    assert!((0..5).any(is_prompt));
}

#[test]
fn a_file_that_its_process_has_not_finished_is_not_listed() {
    let temp = tempfile::tempdir().unwrap();
    let ((mut rig, _), file) = (Rig::start(temp.path()), file(7));
    let blocks = vec![(1, 0..3), (3, 3..8)];
    for task in [
        SumDiskTask::Create {
            file,
            block_count: 2,
            own_blocks: blocks,
            block_bytes_max: 5,
            checkpoint_bytes: 0,
            is_vital: false,
        },
        SumDiskTask::Write { file, block: 3, bytes: Bytes::from("three") },
    ] {
        rig.0.submit(0, task).unwrap();
    }
    assert!(rig.read(file).is_none());
    assert_eq!(Rig::start(temp.path()).1, []);
}

#[test]
fn a_disk_that_hangs_keeps_no_block_of_a_removed_file_in_memory() {
    let (temp, (send, events)) = (tempfile::tempdir().unwrap(), mpsc::sync_channel(0));
    let folder = temp.path().to_owned();
    let config = config(folder);
    // The thread is stuck in its listing until that event is taken.
    let mut store = SumStore::start(config, move |event| drop(send.send(event))).unwrap();
    let blocks = [7, 8].map(|step| {
        let (file, bytes, own_blocks) = (file(step), Bytes::from(vec![0; 5]), Vec::new());
        for task in [
            SumDiskTask::Create {
                file,
                block_count: 1,
                own_blocks,
                block_bytes_max: 5,
                checkpoint_bytes: 0,
                is_vital: false,
            },
            SumDiskTask::Write { file, block: 1, bytes: bytes.clone() },
            SumDiskTask::Finish(file),
        ] {
            store.submit(0, task).unwrap();
        }
        bytes
    });
    store.submit(0, SumDiskTask::Remove(file(7))).unwrap();
    assert_eq!(blocks.map(|it| it.is_unique()), [true, false]);
    let after_listing = events.iter().nth(1);
    assert!(matches!(after_listing, Some(SumDiskEvent::Written { file: it, .. }) if it == file(8)));
}

#[test]
fn a_changed_cut_or_renamed_file_is_not_served() {
    let temp = tempfile::tempdir().unwrap();
    let (mut rig, _) = Rig::start(temp.path());
    rig.write(file(7), 0).unwrap();
    let path = |step| temp.path().join("sums/run").join(file_name(file(step)));
    let sound = fs::read(path(7)).unwrap();
    fs::write(path(8), &sound).unwrap();
    assert!(rig.read(file(8)).is_none());
    // Each of the two blocks has a page.
    let cut = &sound[..4096 + 4];
    let changed = [cut, b"?", &sound[cut.len() + 1..]].concat();
    for damaged in [&changed[..], cut, &vec![0; sound.len()]] {
        fs::write(path(7), damaged).unwrap();
        assert!(rig.read(file(7)).is_none());
    }
}

#[test]
fn a_later_process_finds_the_checksum_of_a_whole_file_and_removes_a_torn_one() {
    let temp = tempfile::tempdir().unwrap();
    let (mut rig, _) = Rig::start(temp.path());
    let [whole, _] = [7, 8].map(|step| rig.write(file(step), 0));
    let torn = temp.path().join("sums/run").join(file_name(file(8)));
    File::options().write(true).open(&torn).unwrap().write_all_at(&[0; 12], 0).unwrap();
    let (mut later, _) = Rig::start(temp.path());
    let found = [7, 8].map(|step| {
        later.0.submit(0, SumDiskTask::Check(file(step))).unwrap();
        match later.answer() {
            SumDiskEvent::Written { checksum, .. } => Some(checksum),
            _ => None,
        }
    });
    assert!(whole.is_some() && found == [whole, None] && !torn.exists());
}

#[test]
fn files_that_are_removed_or_damaged_are_reported_as_lost_and_no_others() {
    let temp = tempfile::tempdir().unwrap();
    let path = |step| temp.path().join("sums/run").join(file_name(file(step)));
    let edit = |step, change: fn(&mut Vec<u8>)| {
        let mut bytes = fs::read(path(step)).unwrap();
        change(&mut bytes);
        fs::write(path(step), bytes).unwrap();
    };
    let (mut rig, _) = Rig::start(temp.path());
    assert!((1..=4).all(|step| rig.write(file(step), 0).is_some()));
    drop(rig);
    fs::write(path(2), sum_file::encode_unindexed(file(2), [b"one", b"three"], true)).unwrap();
    edit(3, |it| it[1] ^= 1);

    let (mut rig, _) = Rig::start(temp.path());
    rig.0.submit(0, SumDiskTask::Retire(Step(1))).unwrap();
    assert!((5..=9).all(|step| rig.write(file(step), 0).is_some()));
    let mut lost = Vec::new();
    while_failing(&path(6), || {
        fs::remove_file(path(7)).unwrap();
        edit(8, |it| it.truncate(30));
        edit(9, |it| it[1] ^= 1);
        while !lost.contains(&file(9)) || !lost.contains(&file(3)) {
            let event = rig.2.recv_timeout(Duration::from_secs(60));
            match event {
                Ok(SumDiskEvent::Lost(files)) => lost.extend(files),
                Ok(SumDiskEvent::Failing(Some(Step(6)))) => {}
                _ => panic!("only {lost:?}"),
            }
        }
    });
    lost.sort();
    assert_eq!(lost, [3, 7, 8, 9].map(file));
}

#[test]
fn a_file_that_keeps_failing_is_reported_until_it_can_be_read() {
    let temp = tempfile::tempdir().unwrap();
    let (mut rig, _) = Rig::start(temp.path());
    assert!((1..=3).all(|step| rig.write(file(step), 0).is_some()));
    let next = || rig.2.recv_timeout(Duration::from_secs(60));
    let (path, other) =
        (temp.path().join("sums/run").join(file_name(file(2))), temp.path().join("loop"));
    std::os::unix::fs::symlink(&path, &other).unwrap();
    for expected in [Some(Step(2)), None] {
        let (cwd, flags) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
        rustix::fs::renameat_with(cwd, &other, cwd, &path, flags).unwrap();
        assert!(matches!(next(), Ok(SumDiskEvent::Failing(until)) if until == expected));
    }
}

/// Makes every use of the path fail, with an error that says nothing of what is there.
fn while_failing<T>(path: &Path, work: impl FnOnce() -> T) -> T {
    let away = path.with_extension("away");
    fs::rename(path, &away).unwrap();
    std::os::unix::fs::symlink(path, path).unwrap();
    let result = work();
    let (cwd, flags) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
    rustix::fs::renameat_with(cwd, &away, cwd, path, flags).unwrap();
    result
}

#[test]
fn a_file_that_cannot_be_read_for_a_while_is_listed_and_kept() {
    let temp = tempfile::tempdir().unwrap();
    Rig::start(temp.path()).0.write(file(7), 0).unwrap();
    let mut rig = while_failing(&temp.path().join("sums/run").join(file_name(file(7))), || {
        let (mut rig, found) = Rig::start(temp.path());
        assert_eq!(found, [file(7)]);
        rig.0.submit(0, SumDiskTask::Check(file(7))).unwrap();
        assert!(matches!(rig.answer(), SumDiskEvent::Failed { .. }));
        rig
    });
    assert!(rig.read(file(7)).is_some());
}

#[test]
fn a_listing_that_fails_is_repeated_and_does_not_pass_for_an_empty_disk() {
    let temp = tempfile::tempdir().unwrap();
    Rig::start(temp.path()).0.write(file(7), 0).unwrap();
    let folder = temp.path().join("sums/run");
    let rig = while_failing(&folder.clone(), || {
        let mut rig = Rig::new(folder);
        assert_eq!(rig.write(file(8), 0), None);
        rig
    });
    let event = rig.1.recv_timeout(Duration::from_secs(60));
    assert!(matches!(event, Ok(SumDiskEvent::Listed(files)) if files == [file(7)]));
}

#[test]
fn the_files_of_earlier_releases_are_listed_checked_and_served() {
    let temp = tempfile::tempdir().unwrap();
    let checksum = Rig::start(temp.path()).0.write(file(7), 0).unwrap();
    for (step, has_only_mark) in [(7, false), (8, true)] {
        let bytes = sum_file::encode_unindexed(file(step), [b"one", b"three"], has_only_mark);
        fs::write(temp.path().join("sums/run").join(file_name(file(step))), bytes).unwrap();
    }
    let (mut rig, found) = Rig::start(temp.path());
    assert_eq!(found, [file(7), file(8)]);
    assert!(found.iter().all(|&it| rig.read(it).unwrap()[1].bytes == "three"));
    rig.0.submit(0, SumDiskTask::Check(file(7))).unwrap();
    assert!(matches!(rig.answer(), SumDiskEvent::Written { checksum: it, .. } if it == checksum));
}

#[test]
fn a_retired_file_is_reused_unless_it_has_another_name_or_the_disk_is_tight() {
    let temp = tempfile::tempdir().unwrap();
    let ((mut rig, _), folder) = (Rig::start(temp.path()), temp.path().join("sums/run"));
    let path = |step| folder.join(file_name(file(step)));
    let count = || fs::read_dir(&folder).unwrap().count();
    assert!((1..=5).all(|step| rig.write(file(step), 0).is_some()));
    // While a file is open, no other gets its inode.
    let former = [1, 2, 3, 4, 5].map(|step| File::open(path(step)).unwrap());
    let inodes = former.each_ref().map(|it| it.metadata().unwrap().ino());
    let is_reused = |step| inodes.contains(&path(step).metadata().unwrap().ino());
    let (backup, kept) = (temp.path().join("backup"), fs::read(path(2)).unwrap());
    fs::hard_link(path(2), &backup).unwrap();
    rig.0.submit(0, SumDiskTask::Retire(Step(4))).unwrap();
    assert!((6..=7).all(|step| rig.write(file(step), 0).is_some()));
    assert_eq!([6, 7].map(is_reused), [true, false]);
    assert!(fs::read(backup).unwrap() == kept && rig.read(file(5)).is_some());
    assert_eq!(count(), 5);
    assert_eq!((rig.write(file(8), u64::MAX / 2), count()), (None, 3));
}

#[test]
fn spares_leave_a_disk_that_has_become_tight_although_no_step_follows() {
    let temp = tempfile::tempdir().unwrap();
    let folder = temp.path().join("sums/run");
    let mut disk = Disk::new(config(folder.clone()), drop);
    (1..=3).for_each(|step| disk.create(file(step), 2, 5, 0, false).unwrap());
    disk.retire(Step(3));
    let count = || fs::read_dir(&folder).unwrap().count();
    assert_eq!(count(), 3);
    // The next checkpoint no longer fits, as if another program had filled the disk.
    disk.last_request.as_mut().unwrap().checkpoint_bytes = u64::MAX / 2;
    let (_tasks, queue) = mpsc::channel();
    std::thread::spawn(move || disk.next_task(&queue).map(drop));
    let give_up_at = Instant::now() + Duration::from_secs(60);
    while count() > 0 {
        assert!(Instant::now() < give_up_at, "the spares stay");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// The disk has kept any subset of the pages that were written to a reused file.
#[test]
fn a_power_cut_leaves_no_reused_file_that_passes_for_whole_unless_it_is() {
    let temp = tempfile::tempdir().unwrap();
    let (mut rig, _) = Rig::start(temp.path());
    let path = |step| temp.path().join("sums/run").join(file_name(file(step)));
    let mut write = |step, blocks: [&'static str; 2]| {
        rig.write_blocks(file(step), 0, &[(1, blocks[0]), (3, blocks[1])]).unwrap();
        fs::read(path(step)).unwrap()
    };
    let [old, _, new] = [write(9, ["a", "b"]), write(8, ["c", "d"]), write(7, ["e", "f"])];
    drop(rig);
    fs::remove_file(path(9)).unwrap();
    let pages = new.len() / 4096;
    for kept in 0..1usize << pages {
        let page = |nth: usize| &[&old, &new][kept >> nth & 1][nth * 4096..][..4096];
        fs::write(path(7), Vec::from_iter((0..pages).map(page)).concat()).unwrap();
        let is_whole = kept + 1 == 1 << pages;
        let (mut rig, found) = Rig::start(temp.path());
        assert_eq!(found, [file(7), file(8)][usize::from(!is_whole)..], "{kept:b}");
        assert_eq!(rig.read(file(7)).is_some(), is_whole, "{kept:b}");
    }
}

#[test]
fn sums_leave_the_reserved_space_alone() {
    let temp = tempfile::tempdir().unwrap();
    let (mut rig, _) = Rig::start(temp.path());
    assert_eq!(rig.write(file(7), u64::MAX / 2), None);
    assert!(rig.write(file(8), 0).is_some());
    assert_eq!(Rig::start(temp.path()).1, [file(8)]);
}
