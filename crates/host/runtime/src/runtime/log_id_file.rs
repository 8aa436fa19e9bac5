//! The file in which a host keeps its run and the ID of the latest log entry that it acted on.
//!
//! Hosts show these IDs to coordinators, so that a coordinator whose disk has gone back in time
//! notices. The record is far smaller than a sector and is overwritten in place, so a step pays for
//! one `pwrite` and never waits for an `fsync`.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Buf;
use spareline_node::Hooks;
use spareline_protocol::{LogId, Refusal, RunId};
use tokio::sync::Notify;
use tokio_util::task::AbortOnDropHandle;

const FILE_NAME: &str = "log_id";
const RECORD_BYTES: usize = 32;

pub(super) struct LogIdFile {
    file: Arc<File>,
    hooks: Hooks,
    remembered: Option<(RunId, LogId)>,
    failing: bool,
    sync_wanted: Arc<Notify>,
    _syncer: AbortOnDropHandle<()>,
}

impl LogIdFile {
    pub fn open(dir: &Path, hooks: Hooks) -> Result<Self, Refusal> {
        let path = dir.join(FILE_NAME);
        let opened =
            File::options().read(true).write(true).create(true).truncate(false).open(&path);
        let file = Arc::new(opened.map_err(|error| {
            let cause = format!("cannot open {}: {error}", path.display());
            Refusal::new(cause, "pass a folder that this user may write to as --dir")
        })?);
        let mut record = [0; RECORD_BYTES];
        let remembered = file.read_exact_at(&mut record, 0).ok().and_then(|()| {
            decode(record).or_else(|| {
                tracing::warn!(path = %path.display(), "ignoring a damaged file");
                None
            })
        });
        let sync_wanted = Arc::new(Notify::new());
        let syncer = AbortOnDropHandle::new(tokio::spawn(keep_synced(
            file.clone(),
            dir.into(),
            sync_wanted.clone(),
        )));
        Ok(Self { file, hooks, remembered, failing: false, sync_wanted, _syncer: syncer })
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

    /// A failed write is only logged, because a host with a bad disk can still train.
    fn write(&mut self, run: RunId, log_id: LogId, sync: bool) {
        self.remembered = Some((run, log_id));
        let written =
            self.hooks.check_disk().and_then(|()| self.file.write_all_at(&encode(run, log_id), 0));
        match &written {
            Ok(()) if sync => self.sync_wanted.notify_one(),
            Err(error) if !self.failing => {
                tracing::warn!(%error, "cannot write to the data folder")
            }
            _ => {}
        }
        self.failing = written.is_err();
    }
}

/// Runs one sync at a time. Each sync covers all the writes before it.
async fn keep_synced(file: Arc<File>, dir: PathBuf, wanted: Arc<Notify>) {
    let mut unsynced_dir = Some(dir);
    loop {
        wanted.notified().await;
        let (file, dir) = (file.clone(), unsynced_dir.take());
        let sync = move || -> io::Result<()> {
            file.sync_data()?;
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
