//! A damaged log file opens as the same log or as an empty one, and never as another.
//!
//! An older log would be the dangerous outcome, because its coordinator would vote with it.

#![no_main]

use std::{fs, panic, sync::LazyLock};

use spareline_consensus::{HardState, Image, LogEntry, Write};
use spareline_coordinator::Disk;
use spareline_node::Hooks;
use spareline_protocol::LogId;

const FILE: &str = "log.redb";

/// The file as a power cut would leave it, and the log in it.
static SOUND: LazyLock<(Vec<u8>, Image)> = LazyLock::new(|| {
    let folder = tempfile::tempdir().unwrap();
    let (mut disk, mut saved) = Disk::open(folder.path(), &Hooks::default()).unwrap();
    for index in 1..=9 {
        let write = Write {
            state: HardState { term: 1, commit: index - 1, ..HardState::default() },
            entries: vec![LogEntry { log_id: LogId { term: 1, index }, data: vec![7; 900] }],
            ..Write::default()
        };
        saved.image.apply(&write);
        disk.persist(write).unwrap();
    }
    disk.flush().unwrap();
    (fs::read(folder.path().join(FILE)).unwrap(), saved.image)
});

libfuzzer_sys::fuzz_target!(
    // `Disk::open` catches the database's panics, which libFuzzer's hook would turn into crashes.
    init: drop(panic::take_hook()),
    |damage: Vec<(u32, u8)>| {
        let (mut bytes, sound) = SOUND.clone();
        // Most of the file is unused.
        let used: Vec<usize> = (0..bytes.len()).filter(|&at| bytes[at] != 0).collect();
        for (place, mask) in damage {
            let at = used[place as usize / 8 % used.len()] + place as usize % 8;
            bytes.get_mut(at).into_iter().for_each(|byte| *byte ^= mask);
        }
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join(FILE), bytes).unwrap();
        if let Ok((_, saved)) = Disk::open(folder.path(), &Hooks::default()) {
            assert!(saved.image == sound || saved.image == Image::default());
        }
    }
);
