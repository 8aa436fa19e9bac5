//! A shard's file while it is written, be it this host's own, a second copy or a download.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

use parking_lot::MutexGuard;
use tempfile::NamedTempFile;
use tokio::runtime::Handle;

use super::{ShardStore, stamp::Stamp};

/// A file that is removed when it is dropped, unless it has become a shard.
pub(super) struct Partial {
    /// `None` once the file has become a shard.
    file: Option<NamedTempFile>,
    hasher: blake3::Hasher,
}

impl ShardStore {
    /// Removes the half-written files of the previous process. Only the first call does, which
    /// comes before this process creates any.
    pub(super) fn remove_partials_once(&self) -> MutexGuard<'_, bool> {
        let mut has_removed_partials = self.0.has_removed_partials.lock();
        if !std::mem::replace(&mut *has_removed_partials, true) {
            let paths = fs::read_dir(&self.0.folder).into_iter().flatten().flatten();
            for path in paths.map(|entry| entry.path()) {
                if path.extension().is_some_and(|extension| extension == "partial") {
                    let _ = fs::remove_file(path);
                }
            }
        }
        has_removed_partials
    }

    pub(super) fn prepare_folder(&self) -> io::Result<()> {
        self.0.config.hooks.check_disk()?;
        // No other thread may find the folder there before it is durable.
        let _alone = self.remove_partials_once();
        if !self.0.folder.exists() {
            spareline_node::remake_folder(&self.0.folder)?;
        }
        spareline_node::durable::sync_path(&self.0.folder)
    }

    pub(super) fn create_partial(&self) -> io::Result<Partial> {
        self.prepare_folder()?;
        // Only this user can read it, even if another has put a folder of theirs at this path.
        let file = Some(NamedTempFile::with_suffix_in(".partial", &self.0.folder)?);
        Ok(Partial { file, hasher: blake3::Hasher::new() })
    }
}

impl Partial {
    pub fn append(mut self, blocks: &[impl AsRef<[u8]>]) -> io::Result<Self> {
        let file = self.file.as_mut().expect("it is not a shard yet");
        for block in blocks {
            self.hasher.update(block.as_ref());
            file.write_all(block.as_ref())?;
        }
        Ok(self)
    }

    pub fn size_bytes(&self) -> u64 {
        self.hasher.count()
    }

    pub fn checksum(&self) -> [u8; 32] {
        self.hasher.finalize().into()
    }

    /// When this returns, the file is at `path` and survives a power cut.
    pub fn persist(mut self, path: &Path) -> io::Result<()> {
        let file = self.file.take().expect("it is not a shard yet");
        Stamp::backdate(file.as_file());
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(path.parent().expect("a shard is in a folder"))?.sync_all()
    }
}

impl Drop for Partial {
    /// Removes the file on the blocking pool, because that is slow and the network thread may be
    /// the caller.
    fn drop(&mut self) {
        if let (Some(file), Ok(runtime)) = (self.file.take(), Handle::try_current()) {
            runtime.spawn_blocking(move || drop(file));
        }
    }
}
