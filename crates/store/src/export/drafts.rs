//! The temporary folder of an export. The next export removes one that a killed process has left.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::Path,
};

use tempfile::{Builder, TempDir};

const LOCK: &str = "lock";

pub(super) struct Drafts {
    /// It is closed first, because NFS removes no folder that has an open file.
    _lock: File,
    folder: TempDir,
}

impl Drafts {
    pub fn create_in(parent: &Path) -> io::Result<Self> {
        // A shared file system may keep each machine's locks to itself.
        let machine = blake3::hash(rustix::system::uname().nodename().to_bytes()).to_hex();
        let prefix = format!("unfinished-export-{}-", &machine[..8]);
        let folder = Builder::new().prefix(&prefix).tempdir_in(parent)?;
        let lock = File::create(folder.path().join("new-lock"))?;
        // No other export may find the file before it is locked, or where locks do not work.
        if lock.try_lock().is_ok() {
            fs::rename(folder.path().join("new-lock"), folder.path().join(LOCK))?;
        }
        let owner = lock.metadata()?.uid();
        for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
            let is_left = entry.file_name().to_string_lossy().starts_with(&prefix)
                && entry.path() != folder.path()
                && entry.metadata().is_ok_and(|it| it.is_dir() && it.uid() == owner)
                && (File::options().write(true).open(entry.path().join(LOCK)))
                    .is_ok_and(|it| it.try_lock().is_ok());
            if is_left && let Err(error) = fs::remove_dir_all(entry.path()) {
                tracing::warn!("cannot remove {}: {error}", entry.path().display());
            }
        }
        Ok(Self { _lock: lock, folder })
    }

    pub fn path(&self) -> &Path {
        self.folder.path()
    }
}
