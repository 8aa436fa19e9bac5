//! Keeps the files of retired steps, so that later steps can be written over them.
//!
//! The sync of a new file must also record which blocks of the disk the file has got, and so waits for
//! the file system's journal. A file that is only overwritten needs none of that. A host therefore
//! goes round the same files, as round a ring. Each has the name of its step, or else is a *spare*.

use std::{
    collections::VecDeque,
    fs::{self, DirEntry, File},
    io,
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use rustix::{fs::OFlags, process::geteuid};

use crate::sum_file;

const SPARE_PREFIX: &str = "spare-";

pub struct Ring {
    folder: PathBuf,
    /// The path and the size of each spare, oldest first.
    spares: VecDeque<(PathBuf, u64)>,
    size_bytes: u64,
    names_used: u64,
    /// How many files were asked for since steps were last retired. As many may be needed again.
    demand: usize,
}

impl Ring {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, spares: VecDeque::new(), size_bytes: 0, names_used: 0, demand: 0 }
    }

    /// For an entry of the folder, before the first spare is made.
    pub fn remove_if_left_over(entry: &DirEntry) {
        if entry.file_name().to_str().is_some_and(|it| it.starts_with(SPARE_PREFIX)) {
            remove(&entry.path());
        }
    }

    /// That of all spares.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Takes files that no replay needs any more, each with its size. Removes those beyond the demand.
    pub fn take_retired(&mut self, files: Vec<(PathBuf, u64)>) {
        let demand = std::mem::take(&mut self.demand);
        self.shrink_to(demand.saturating_sub(files.len()));
        for (path, size_bytes) in files {
            self.names_used += 1;
            let spare = self.folder.join(format!("{SPARE_PREFIX}{}", self.names_used));
            if self.spares.len() < demand && fs::rename(&path, &spare).is_ok() {
                self.spares.push_back((spare, size_bytes));
                self.size_bytes += size_bytes;
            } else {
                remove(&path);
            }
        }
    }

    /// Moves a spare of this size to `path`. If there is none, the caller makes a new file, and
    /// a spare of another size makes way for that.
    pub fn reuse(&mut self, size_bytes: u64, path: &Path) -> Option<File> {
        self.demand += 1;
        let nth = self.spares.iter().position(|it| it.1 == size_bytes).unwrap_or(0);
        let spare = self.take(nth)?;
        open_as(&spare, size_bytes, path).inspect_err(|_| remove(&spare)).ok()
    }

    /// Gives all space back, until files are asked for again. Returns whether there was a spare.
    pub fn clear(&mut self) -> bool {
        let had_spare = !self.spares.is_empty();
        self.demand = 0;
        self.shrink_to(0);
        had_spare
    }

    fn shrink_to(&mut self, count: usize) {
        while self.spares.len() > count
            && let Some(spare) = self.take(0)
        {
            remove(&spare);
        }
    }

    fn take(&mut self, nth: usize) -> Option<PathBuf> {
        let (spare, size_bytes) = self.spares.remove(nth)?;
        self.size_bytes -= size_bytes;
        Some(spare)
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        self.clear();
    }
}

/// A file with a second name may be part of a backup, and another user's may be a trap.
fn open_as(spare: &Path, size_bytes: u64, path: &Path) -> io::Result<File> {
    let flags = OFlags::NOFOLLOW.bits().cast_signed();
    let file = File::options().write(true).custom_flags(flags).open(spare)?;
    let found = file.metadata()?;
    if (found.len(), found.nlink(), found.uid()) != (size_bytes, 1, geteuid().as_raw()) {
        return Err(io::ErrorKind::InvalidInput.into());
    }
    sum_file::erase_footer(&file)?;
    fs::rename(spare, path)?;
    Ok(file)
}

pub fn remove(path: &Path) {
    if let Err(error) = fs::remove_file(path) {
        tracing::warn!(path = %path.display(), %error, "cannot remove a stored sum");
    }
}
