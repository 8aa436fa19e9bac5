//! The file in which a host keeps its run and the ID of the latest log entry that it acted on.
//!
//! Hosts show these IDs to coordinators, so that a coordinator whose disk has gone back in time
//! notices. The record is far smaller than a sector and is overwritten in place, by a thread that
//! nobody waits for. A kill can thus lose the latest record, as a power cut always could.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Buf;
use spareline_node::{Hooks, WriteThread};
use spareline_protocol::{LogId, Refusal, RunId};
use tokio::sync::Notify;
use tokio_util::task::AbortOnDropHandle;

use crate::error::no_resources;

const FILE_NAME: &str = "log_id";
const RECORD_BYTES: usize = 32;
/// How long a host that ends waits for its last record.
const PATIENCE: Duration = Duration::from_secs(1);

pub(super) struct LogIdFile {
    disk: Arc<Disk>,
    thread: WriteThread,
    remembered: Option<(RunId, LogId)>,
    _syncer: AbortOnDropHandle<()>,
}

struct Disk {
    file: File,
    hooks: Hooks,
    is_failing: AtomicBool,
    sync_wanted: Notify,
}

impl LogIdFile {
    pub fn open(dir: &Path, hooks: Hooks) -> Result<Self, Refusal> {
        let path = dir.join(FILE_NAME);
        let opened =
            File::options().read(true).write(true).create(true).truncate(false).open(&path);
        let file = opened.map_err(|error| {
            let cause = format!("cannot open {}: {error}", path.display());
            Refusal::new(cause, "pass a folder that this user may write to as --dir")
        })?;
        let mut record = [0; RECORD_BYTES];
        let remembered = file.read_exact_at(&mut record, 0).ok().and_then(|()| {
            decode(record).or_else(|| {
                tracing::warn!(path = %path.display(), "ignoring a damaged file");
                None
            })
        });
        let disk =
            Arc::new(Disk { file, hooks, is_failing: false.into(), sync_wanted: Notify::new() });
        let thread = WriteThread::start("spareline-id", PATIENCE).map_err(no_resources)?;
        let syncer = AbortOnDropHandle::new(tokio::spawn(keep_synced(disk.clone(), dir.into())));
        Ok(Self { disk, thread, remembered, _syncer: syncer })
    }

    pub fn remembered(&self) -> Option<(RunId, LogId)> {
        self.remembered
    }

    pub fn join(&mut self, run: RunId) {
        if self.remembered.is_none_or(|(known, _)| known != run) {
            self.write(run, LogId::default(), true);
        }
    }

    pub fn remember(&mut self, log_id: LogId, sync: bool) {
        if let Some((run, _)) = self.remembered {
            self.write(run, log_id, sync);
        }
    }

    fn write(&mut self, run: RunId, log_id: LogId, sync: bool) {
        self.remembered = Some((run, log_id));
        let disk = self.disk.clone();
        self.thread.push(move || disk.write(&encode(run, log_id), sync));
    }
}

impl Disk {
    /// A failed write is only logged, because a host with a bad disk can still train.
    fn write(&self, record: &[u8], sync: bool) {
        let written = self.hooks.check_disk().and_then(|()| self.file.write_all_at(record, 0));
        let was_failing = self.is_failing.swap(written.is_err(), Relaxed);
        match written {
            Ok(()) if sync => self.sync_wanted.notify_one(),
            Err(error) if !was_failing => tracing::warn!(%error, "cannot write to the data folder"),
            _ => {}
        }
    }
}

/// Runs one sync at a time. Each sync covers all the writes before it.
async fn keep_synced(disk: Arc<Disk>, dir: PathBuf) {
    let mut unsynced_dir = Some(dir);
    loop {
        disk.sync_wanted.notified().await;
        let (disk, dir) = (disk.clone(), unsynced_dir.take());
        let sync = move || -> io::Result<()> {
            disk.file.sync_data()?;
            dir.map_or(Ok(()), |dir| File::open(dir)?.sync_all())
        };
        if let Ok(Err(error)) = tokio::task::spawn_blocking(sync).await {
            tracing::warn!(%error, "cannot sync the data folder");
        }
    }
}

fn encode(run: RunId, log_id: LogId) -> [u8; RECORD_BYTES] {
    let fields = [run.0, log_id.term, log_id.index].map(u64::to_le_bytes);
    let checksum = u64::from(crc32fast::hash(fields.as_flattened()));
    let mut record = [0; RECORD_BYTES];
    record[..24].copy_from_slice(fields.as_flattened());
    record[24..].copy_from_slice(&checksum.to_le_bytes());
    record
}

fn decode(record: [u8; RECORD_BYTES]) -> Option<(RunId, LogId)> {
    let mut fields = &record[..];
    let run = RunId(fields.get_u64_le());
    let log_id = LogId { term: fields.get_u64_le(), index: fields.get_u64_le() };
    (encode(run, log_id) == record).then_some((run, log_id))
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOG_ID: LogId = LogId { term: 3, index: 70 };

    #[tokio::test]
    async fn the_log_id_outlives_a_restart_and_a_rejoin() {
        let dir = tempfile::tempdir().unwrap();
        let open = || LogIdFile::open(dir.path(), Hooks::default()).unwrap();
        let mut file = open();
        assert_eq!(file.remembered(), None);
        file.join(RunId(9));
        file.remember(LOG_ID, false);
        drop(file);
        open().join(RunId(9));
        assert_eq!(open().remembered(), Some((RunId(9), LOG_ID)));
    }

    #[test]
    fn a_damaged_record_is_not_believed() {
        assert_eq!(decode([0; RECORD_BYTES]), None);
        for bit in 0..RECORD_BYTES * 8 {
            let mut record = encode(RunId(9), LOG_ID);
            record[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decode(record), None);
        }
    }
}
