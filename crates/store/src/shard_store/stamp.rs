//! Tells from a file's metadata whether anything has written to it, or replaced it.

use std::{
    fs::{self, File},
    os::unix::fs::MetadataExt,
    path::Path,
    time::{Duration, SystemTime},
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Stamp {
    inode: u64,
    size_bytes: u64,
    times: [i64; 4],
}

impl Stamp {
    pub fn of(path: &Path) -> Option<Self> {
        let it = fs::metadata(path).ok()?;
        let times = [it.mtime(), it.mtime_nsec(), it.ctime(), it.ctime_nsec()];
        Some(Self { inode: it.ino(), size_bytes: it.len(), times })
    }

    /// A file system's clock is coarse, so the next write might otherwise leave the same stamp.
    pub fn backdate(file: &File) {
        let _ = file.set_modified(SystemTime::now() - Duration::from_secs(1));
    }
}
