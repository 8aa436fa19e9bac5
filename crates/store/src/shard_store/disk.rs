//! The shard store's files: writing them durably, reading them back, and noticing when they go bad.

use std::{
    fs::{self, File},
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use spareline_node::{Event, Moment, write_atomically};
use spareline_protocol::{ReadFailure, RunId, Shard, ShardId};
use tokio::time::{Instant, sleep};

use super::{ShardStore, name, partial::Partial, stamp::Stamp};
use crate::{
    blocking::blocking,
    direct::{self, Via},
};

/// The most that one reader reads before it releases the lock. The allocator would map a larger
/// buffer afresh each time.
const READ_BYTES_MAX: u64 = 1 << 20;
const SCRUB_BYTES_PER_S: f64 = 32e6;
const SCRUB_INTERVAL: Duration = Duration::from_millis(1500);
/// Reading shards without a pause takes 2% of a core from the training, so a sound one whose stamp has
/// not changed is read only this often.
const READ_AGAIN_AFTER: Duration = Duration::from_secs(600);
/// The folder for shards that the log does not know. The shard store never looks into it.
const SET_ASIDE: &str = "set-aside";
const TEST_WRITE_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Arrival {
    Saved,
    Copied,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CheckMode {
    Now,
    /// The check at start-up. It skips a shard that a load has verified in the meantime.
    Start,
    Scrub,
}

/// Whether the folder of a host that is not running has a sound copy of the shard.
pub async fn check_local(dir: &Path, run: RunId, shard: &Shard) -> bool {
    let (path, checksum) = (name::folder_in(dir, run).join(name::file_name(shard)), shard.checksum);
    let hash =
        move || io::Result::Ok(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize());
    blocking(hash).await.is_ok_and(|hash| hash == checksum)
}

impl ShardStore {
    pub(super) fn path_of(&self, shard: &Shard) -> PathBuf {
        self.0.folder.join(name::file_name(shard))
    }

    /// Runs `work` on the blocking pool while holding the lock. If the caller is cancelled, the
    /// work still finishes and holds the lock until then.
    async fn run_locked<T: Send + 'static>(
        &self,
        turn: &Arc<tokio::sync::Mutex<()>>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let (shard_store, turn) = (self.clone(), turn.clone().lock_owned().await);
        blocking(move || {
            let _turn = turn;
            work(&shard_store)
        })
        .await
    }

    /// Makes a file durable as this shard, and adds it to the inventory. An error means that the
    /// local disk failed.
    pub(super) async fn persist_shard(
        &self,
        shard: Shard,
        partial: io::Result<Partial>,
        arrival: Arrival,
    ) -> io::Result<()> {
        self.run_locked(&self.0.writing, move |shard_store| {
            let persist = || {
                let partial = partial?;
                shard_store.0.config.hooks.check_disk()?;
                // A file that is renamed but not synced is in no inventory, so nothing else removes it.
                partial.persist(&shard_store.path_of(&shard)).inspect_err(|_| {
                    if !shard_store.0.state.lock().damaged.contains(&shard) {
                        shard_store.unlink(&shard);
                    }
                })
            };
            persist().inspect_err(|error| shard_store.report_trouble(shard.id, error))?;
            shard_store.note_sound(shard, Stamp::of(&shard_store.path_of(&shard)));
            shard_store.record_stored(&shard);
            if arrival == Arrival::Saved {
                shard_store.0.config.hooks.reach(Moment::Checkpoint);
            }
            shard_store.change(|state| {
                state.disk_trouble = None;
                state.damaged.remove(&shard);
                state.shards.insert(shard);
                if arrival == Arrival::Saved {
                    state.saved.insert(shard.id, shard);
                }
            });
            Ok(())
        })
        .await
    }

    pub(super) fn report_trouble(&self, id: ShardId, error: &io::Error) {
        tracing::warn!(?id, %error, "cannot write a checkpoint shard");
        self.change(|state| state.disk_trouble = Some(error.to_string()));
    }

    fn record_stored(&self, shard: &Shard) {
        let Shard { id: ShardId { step, .. }, start, stop, .. } = *shard;
        let event = Event::Stored { step, start, stop, path: &self.path_of(shard) };
        self.0.config.history.record(self.0.log_index.load(Relaxed), event);
    }

    /// Removes shards from the inventory at once, and calls `dispose` on their files in the
    /// background.
    pub(super) fn unlist(&self, mut removed: Vec<Shard>, dispose: fn(&Self, &Shard)) {
        self.change(|state| {
            removed.retain(|shard| state.shards.remove(shard) || state.damaged.remove(shard));
            state.saved.retain(|_, shard| !removed.contains(shard));
        });
        let shard_store = self.clone();
        let dispose_all =
            move |shard_store: &Self| removed.iter().for_each(|shard| dispose(shard_store, shard));
        tokio::spawn(
            async move { shard_store.run_locked(&shard_store.0.writing, dispose_all).await },
        );
    }

    /// The caller holds the `writing` lock. A shard that was written again in the meantime is kept.
    pub(super) fn set_aside(&self, shard: &Shard) {
        if self.has(shard) {
            return;
        }
        let folder = self.0.folder.join(SET_ASIDE);
        let moved = spareline_node::remake_folder(&folder).and_then(|_| {
            spareline_node::durable::rename(
                &self.path_of(shard),
                &folder.join(name::file_name(shard)),
            )
        });
        match moved {
            Ok(()) => {
                tracing::warn!(id = ?shard.id, to = %folder.display(), "set aside a shard that the log does not know")
            }
            Err(error) => tracing::warn!(id = ?shard.id, %error, "cannot set a shard aside"),
        }
    }

    /// The caller holds the `writing` lock. A shard that was written again in the meantime is kept.
    pub(super) fn unlink(&self, shard: &Shard) {
        if !self.has(shard)
            && let Err(error) = fs::remove_file(self.path_of(shard))
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(id = ?shard.id, %error, "cannot remove a checkpoint shard");
        }
    }

    /// Up to [`READ_BYTES_MAX`] from `offset` on, given to `then` on the reading thread.
    pub(super) async fn read_part<T: Send + 'static>(
        &self,
        shard: Shard,
        offset: u64,
        via: Via,
        then: impl FnOnce(Bytes) -> T + Send + 'static,
    ) -> io::Result<T> {
        self.read_range(shard, offset..shard.size_bytes.min(offset + READ_BYTES_MAX), via, then)
            .await
    }

    pub(super) async fn read_range<T: Send + 'static>(
        &self,
        shard: Shard,
        range: Range<u64>,
        via: Via,
        then: impl FnOnce(Bytes) -> T + Send + 'static,
    ) -> io::Result<T> {
        self.run_locked(&self.0.reading, move |shard_store| {
            direct::read(&shard_store.open(&shard)?, shard.size_bytes, range, via).map(then)
        })
        .await
    }

    pub(super) fn open(&self, shard: &Shard) -> io::Result<File> {
        let file = File::open(self.path_of(shard))?;
        if file.metadata()?.len() != shard.size_bytes {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "its size has changed"));
        }
        Ok(file)
    }

    async fn read_back(&self, shard: Shard, mode: CheckMode) -> io::Result<()> {
        let via = match mode {
            CheckMode::Start => Via::first_reading(&shard),
            CheckMode::Scrub => Via::DiskOnly,
            CheckMode::Now => Via::Cache,
        };
        let mut hasher = Box::new(blake3::Hasher::new());
        while hasher.count() < shard.size_bytes {
            if mode == CheckMode::Start && self.0.loaded.lock().await.contains(&shard) {
                return Ok(());
            }
            let offset = hasher.count();
            let hash = move |bytes: Bytes| {
                hasher.update(&bytes);
                hasher
            };
            hasher = self.read_part(shard, offset, via, hash).await?;
            if mode == CheckMode::Scrub {
                let read_bytes = (hasher.count() - offset) as f64;
                sleep(Duration::from_secs_f64(read_bytes / SCRUB_BYTES_PER_S)).await;
            }
        }
        if hasher.finalize() == shard.checksum {
            return Ok(());
        }
        Err(io::Error::new(io::ErrorKind::InvalidData, "its checksum is wrong"))
    }

    /// Every shard that has a file on this disk, sound or damaged, newest first.
    pub(super) fn files(&self) -> Vec<Shard> {
        let state = self.0.state.lock();
        state.shards.iter().rev().chain(state.damaged.iter().rev()).copied().collect()
    }

    /// Reads a shard back, and lists it as sound or as damaged. Returns whether it is sound.
    ///
    /// A damaged file is kept. The error may pass, as when a tool is still copying the file back or
    /// its permissions are wrong, and this may be the last copy.
    pub(super) async fn check(&self, shard: Shard, mode: CheckMode) -> bool {
        let was_damaged = self.0.state.lock().damaged.contains(&shard);
        if !was_damaged && !self.has(&shard) {
            return false;
        }
        // The leader may have had the shard removed during the read. It is then in neither list.
        let read = self.read_back(shard, mode).await;
        let is_unread =
            read.as_ref().is_err_and(|it| ReadFailure::from(it) == ReadFailure::Unknown);
        let is_news = self.note_unread(shard, is_unread);
        match read {
            Ok(()) if was_damaged => {
                self.record_stored(&shard);
                self.change(|state| state.shards.extend(state.damaged.take(&shard)));
            }
            Err(error) if is_damage(&error) && !was_damaged && self.has(&shard) => {
                self.record_damaged(&shard, &error);
                self.change(|state| state.damaged.extend(state.shards.take(&shard)));
            }
            Err(_) if was_damaged && is_news => self.change(|_| {}),
            _ => {}
        }
        self.has(&shard)
    }

    /// Returns whether the read before had ended otherwise.
    fn note_unread(&self, shard: Shard, is_unread: bool) -> bool {
        let state = &mut *self.0.state.lock();
        state.unread.retain(|it| state.damaged.contains(it) || state.shards.contains(it));
        if is_unread { state.unread.insert(shard) } else { state.unread.remove(&shard) }
    }

    fn record_damaged(&self, shard: &Shard, error: &io::Error) {
        tracing::warn!(path = %self.path_of(shard).display(), %error, "a shard is damaged");
        let ShardId { step, rank, .. } = shard.id;
        let fields = serde_json::json!({"step": step, "rank": rank, "why": error.to_string()});
        self.0.config.history.note(self.0.log_index.load(Relaxed), "damaged", fields);
    }

    pub(super) async fn watch_disk(self) {
        let mut is_listed = self.verify_existing().await;
        if let Err(error) = &is_listed {
            tracing::warn!(%error, "cannot list the checkpoint shards on this disk");
        }
        loop {
            sleep(SCRUB_INTERVAL).await;
            if is_listed.is_err() {
                is_listed = self.list_existing().await;
            }
            if self.0.state.lock().disk_trouble.is_some() {
                self.run_locked(&self.0.writing, Self::try_writing).await;
            }
            self.scrub().await;
        }
    }

    async fn scrub(&self) {
        for shard in self.files() {
            let path = self.path_of(&shard);
            let stamp = blocking(move || Stamp::of(&path)).await;
            let known = self.0.state.lock().stamps.get(&shard).copied();
            let is_fresh =
                |(known, at): (_, Instant)| Some(known) == stamp && at.elapsed() < READ_AGAIN_AFTER;
            if !(self.has(&shard) && known.is_some_and(is_fresh))
                && self.check(shard, CheckMode::Scrub).await
            {
                self.note_sound(shard, stamp);
            }
        }
    }

    fn note_sound(&self, shard: Shard, stamp: Option<Stamp>) {
        let state = &mut *self.0.state.lock();
        state.stamps.retain(|it, _| state.shards.contains(it));
        state.stamps.extend(stamp.map(|stamp| (shard, (stamp, Instant::now()))));
    }

    /// Clears the disk error if a test write succeeds. The leader gives no work to a host with a
    /// full disk, so no other write would.
    fn try_writing(&self) {
        let path = self.0.folder.join("test.partial");
        let write = |()| write_atomically(&path, &vec![0; TEST_WRITE_BYTES]);
        if self.prepare_folder().and_then(write).is_ok() {
            let _ = fs::remove_file(path);
            self.change(|state| state.disk_trouble = None);
        }
    }

    async fn verify_existing(&self) -> io::Result<()> {
        let began = Instant::now();
        let listed = self.list_existing().await;
        let trusted_until = Some(Instant::now() + began.elapsed());
        self.change(|state| {
            (state.has_verified_existing, state.trusted_until) = (true, trusted_until)
        });
        listed
    }

    /// Adds the files that an earlier process has left to the inventory, and reads them back.
    async fn list_existing(&self) -> io::Result<()> {
        let found = self.run_locked(&self.0.writing, |shard_store| {
            drop(shard_store.remove_partials_once());
            let mut found = scan(&shard_store.0.folder)?;
            shard_store.change(|state| {
                state.is_listed = true;
                found.retain(|shard| !state.damaged.contains(shard) && state.shards.insert(*shard));
            });
            io::Result::Ok(found)
        });
        for shard in found.await? {
            // The previous process may have died between the rename and its line in the history.
            if self.check(shard, CheckMode::Start).await {
                self.record_stored(&shard);
            }
        }
        Ok(())
    }
}

/// Lists the shards in a folder. Other files are left alone.
fn scan(folder: &Path) -> io::Result<Vec<Shard>> {
    let mut shards = Vec::new();
    if !folder.try_exists()? {
        return Ok(shards);
    }
    for entry in fs::read_dir(folder)? {
        shards.extend(entry?.file_name().to_str().and_then(name::parse));
    }
    // The previous process may have died between a rename and the sync of its folder.
    File::open(folder)?.sync_all()?;
    Ok(shards)
}

/// Whether a read error shows that the file is damaged. Running out of memory or descriptors does
/// not, and must not cost the shard its place as a copy.
fn is_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, IsADirectory, NotFound, PermissionDenied, UnexpectedEof};
    const EIO: i32 = 5;
    matches!(error.kind(), InvalidData | IsADirectory | NotFound | PermissionDenied | UnexpectedEof)
        || error.raw_os_error() == Some(EIO)
}
