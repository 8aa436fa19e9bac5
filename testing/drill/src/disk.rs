//! Faults on disk: folders that come back empty or old, and shards that go bad.

use std::{
    collections::VecDeque,
    fs, io,
    path::{Path, PathBuf},
    time::Duration,
};

use serde::Deserialize;
use tempfile::TempDir;
use walkdir::{DirEntry, WalkDir};

use crate::record::Record;

/// What takes the place of a killed node's data folder when it restarts.
///
/// It is the folder `data` in here. If there is none, the disk is empty.
pub struct Replacement(TempDir);

impl Replacement {
    pub fn empty(record: &Record) -> io::Result<Self> {
        record.scratch().map(Self)
    }

    pub fn is_empty(&self) -> bool {
        !self.0.path().join("data").exists()
    }

    pub fn put_in_place(self, data: &Path) -> io::Result<()> {
        or_gone(fs::rename(data, self.0.path().join("discarded")))?;
        or_gone(fs::rename(self.0.path().join("data"), data))?;
        // Deleting gigabytes must not hold up the restart.
        tokio::task::spawn_blocking(move || drop(self));
        Ok(())
    }
}

/// Copies of the data folders that one `disk = "old"` fault may strike, oldest first.
///
/// Times count from the first commit.
#[derive(Default)]
pub struct Backups(VecDeque<(Duration, TempDir)>);

impl Backups {
    pub fn latest(&self) -> Option<Duration> {
        self.0.back().map(|&(taken, _)| taken)
    }

    /// Copies the nodes' folders, and drops the copies that a kill from now on cannot need.
    pub fn take<'a>(
        &mut self,
        record: &Record,
        nodes: impl Iterator<Item = &'a str>,
        now: Duration,
        age: Duration,
    ) -> io::Result<()> {
        let copies = record.scratch()?;
        for node in nodes {
            copy_live_folder(&record.data(node), &copies.path().join(node))?;
        }
        self.0.push_back((now, copies));
        while self.0.get(1).is_some_and(|&(taken, _)| taken + age <= now) {
            self.0.pop_front();
        }
        Ok(())
    }

    /// The node's folder as it was at `then` or shortly before; failing that, the oldest copy.
    pub fn as_of(&self, record: &Record, node: &str, then: Duration) -> io::Result<Replacement> {
        let replacement = Replacement::empty(record)?;
        if let Some((_, copies)) = self.0.iter().rfind(|(at, _)| *at <= then).or(self.0.front()) {
            or_gone(fs::rename(copies.path().join(node), replacement.0.path().join("data")))?;
        }
        Ok(replacement)
    }
}

/// Copies a folder as it was at one instant, although its node goes on writing.
///
/// Two readings that agree show a state that the folder really had, as a crash could have left
/// it. Stopping the node instead would be a fault that the scenario did not ask for.
fn copy_live_folder(from: &Path, to: &Path) -> io::Result<()> {
    const READINGS_MAX: usize = 50;
    let mut files = read_folder(from)?;
    for _ in 1..READINGS_MAX {
        let earlier = std::mem::replace(&mut files, read_folder(from)?);
        if earlier == files {
            break;
        }
    }
    for (path, bytes) in files {
        let copy = to.join(path.strip_prefix(from).expect("it was found in that folder"));
        copy.parent().map(fs::create_dir_all).transpose()?;
        match bytes {
            Some(bytes) => fs::write(&copy, bytes)?,
            None => or_gone(fs::hard_link(&path, &copy))?,
        }
    }
    Ok(())
}

/// Each file with its bytes. Shards and stored sums are large, and do not change once they are
/// complete, so their bytes are left out.
fn read_folder(dir: &Path) -> io::Result<Vec<(PathBuf, Option<Vec<u8>>)>> {
    let read = |path: PathBuf| {
        let is_large = path.to_string_lossy().contains(".safetensors")
            || path.extension().is_some_and(|extension| extension == "sum");
        let bytes = if is_large { None } else { Some(or_gone(fs::read(&path))?) };
        Ok((path, bytes))
    };
    files_under(dir).into_iter().map(read).collect()
}

/// The files at any depth, in order. Whatever vanishes meanwhile is skipped.
pub fn files_under(dir: &Path) -> Vec<PathBuf> {
    let entries = WalkDir::new(dir).sort_by_file_name().into_iter().flatten();
    entries.filter(|entry| entry.file_type().is_file()).map(DirEntry::into_path).collect()
}

fn or_gone<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        other => other,
    }
}

/// The newest shard on a host's disk, going by the `stored` events of its history.
pub fn newest_shard(record: &Record, host: &str) -> Option<PathBuf> {
    #[derive(Deserialize)]
    struct Stored {
        step: u64,
        path: PathBuf,
    }
    let history = fs::read_to_string(record.history(host)).ok()?;
    let stored = history.lines().filter_map(|line| serde_json::from_str::<Stored>(line).ok());
    stored
        .filter(|shard| shard.path.exists())
        .max_by_key(|shard| shard.step)
        .map(|shard| shard.path)
}

/// Changes a few bytes in the file's second half, where its tensors are.
pub fn corrupt(record: &Record, path: &Path, draw: u64) -> io::Result<()> {
    let mut bytes = or_gone(fs::read(path))?;
    let half = bytes.len() / 2;
    let Some(offset) = (draw as usize).checked_rem(half) else { return Ok(()) };
    bytes[half + offset..].iter_mut().take(8).for_each(|byte| *byte = byte.wrapping_add(0x55));
    // Write a new file, because a backup may share this one's inode.
    let scratch = record.scratch()?;
    fs::write(scratch.path().join("shard"), bytes)?;
    or_gone(fs::rename(scratch.path().join("shard"), path))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_old_disk_has_the_files_of_that_time_undamaged() {
        let temp = tempfile::tempdir().unwrap();
        let record = Record::create(temp.path()).unwrap();
        let (data, seconds) = (record.data("h"), Duration::from_secs);
        let (log_id, shard) = (data.join("log_id"), data.join("shards/1.safetensors"));
        fs::create_dir_all(data.join("shards")).unwrap();
        fs::write(&shard, [0; 64]).unwrap();

        let mut backups = Backups::default();
        for now in 0..10 {
            fs::write(&log_id, now.to_string()).unwrap();
            backups.take(&record, ["h"].into_iter(), seconds(now), seconds(3)).unwrap();
        }
        assert_eq!(backups.0.len(), 4);
        corrupt(&record, &shard, 5).unwrap();
        assert_ne!(fs::read(&shard).unwrap(), [0; 64]);

        backups.as_of(&record, "h", seconds(7)).unwrap().put_in_place(&data).unwrap();
        assert_eq!(fs::read_to_string(&log_id).unwrap(), "7");
        assert_eq!(fs::read(&shard).unwrap(), [0; 64]);

        Replacement::empty(&record).unwrap().put_in_place(&data).unwrap();
        assert!(!data.exists());
    }
}
