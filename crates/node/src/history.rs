//! A node's history: what it did, one JSON object a line, for the audit. No node ever reads it.
//!
//! The file belongs on the node's own disk. An audit needs a history from its
//! beginning, so one that is full ends with the event `truncated`, and takes no more.

use std::{
    fs::File,
    io::{self, Write},
    os::unix::fs::FileExt,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use serde::{Serialize, Serializer};
use spareline_protocol::{Digest, GroupId, GroupSet, Rank, Refusal, RestoreId, Step};

use crate::{WriteThread, check_path, claim_file, make_folder};

/// The variable with the most MiB that a history may have. 0 turns it off.
pub const HISTORY_LIMIT: &str = "SPARELINE_HISTORY_MIB";
const MIB_MAX_BY_DEFAULT: u32 = 1024;
/// Well below the silence for which a host is evicted.
const PATIENCE: Duration = Duration::from_millis(100);
const END_OF_TRUNCATED: &[u8] = b"\"event\":\"truncated\"}\n";

/// A line of a history. `testing/drill/README.md` says when each is written.
#[derive(Clone, Debug, Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
#[allow(missing_docs, reason = "`testing/drill/README.md` describes the fields")]
pub enum Event<'a> {
    /// A coordinator has applied the log entry that commits a step.
    Committed {
        step: Step,
        #[serde(serialize_with = "as_list")]
        groups: &'a GroupSet,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        batches_of: Vec<GroupId>,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        made_up: Vec<GroupId>,
    },
    /// The checkpoint is complete on the hosts' disks.
    Checkpoint { step: Step, shards: Vec<ShardCopies> },
    /// The checkpoint is whole in the durable store, manifest included.
    Durable { step: Step },
    /// The run falls back to a checkpoint.
    Restore { id: RestoreId, step: Step },
    /// The log records that this batch will never be used.
    Skipped { group: GroupId, batch: u64, step: Step, why: String },
    /// A host has applied a step's update.
    Applied {
        step: Step,
        group: GroupId,
        rank: Rank,
        #[serde(serialize_with = "as_hex")]
        digest: Digest,
        contributed: bool,
    },
    /// A host has received its slice from peers and verified it.
    Resynced {
        step: Step,
        group: GroupId,
        rank: Rank,
        #[serde(serialize_with = "as_hex")]
        digest: Digest,
        bytes: u64,
        /// Whether it came over the trainers' own network, and not in chunks.
        is_transfer: bool,
    },
    /// A host has loaded its slice from a checkpoint, or created the initial state.
    Restored {
        step: Step,
        group: GroupId,
        rank: Rank,
        #[serde(serialize_with = "as_hex")]
        digest: Digest,
    },
    /// The host dropped its state, and must fetch it again.
    Discarded { step: Step, why: &'a str },
    /// A host has a shard durably on its disk.
    Stored { step: Step, start: u64, stop: u64, path: &'a Path },
    /// The host has written one of the `stripes` stripes of its lane's sum.
    StoredSum { step: Step, rank: Rank, stripe: u32, stripes: u32, path: &'a Path },
    /// A stale or fenced contribution or vote was refused.
    Rejected { from: &'a str, step: Step, why: &'a str },
    /// The history has reached its limit, so it lacks what happened next.
    Truncated,
}

/// A shard's parameters, and the names of the hosts that store it.
#[derive(Clone, Debug, Serialize)]
pub struct ShardCopies {
    /// The first parameter in the shard.
    pub start: u64,
    /// One past its last parameter.
    pub stop: u64,
    /// The hosts that store it.
    pub nodes: Vec<String>,
}

/// Appends to a history file. Clones share it. The default one writes nothing.
#[derive(Clone, Debug, Default)]
pub struct History {
    appender: Option<Arc<Appender>>,
    thread: Option<Arc<WriteThread>>,
}

#[derive(Debug)]
struct Appender {
    file: File,
    /// Whether the file may end in half a line, because the previous process was killed or the last
    /// write failed.
    torn: AtomicBool,
    /// How many more bytes it may take.
    room: AtomicU64,
}

#[derive(Serialize)]
struct Line<E> {
    t: f64,
    index: u64,
    #[serde(flatten)]
    event: E,
}

impl History {
    /// Opens the file for appending, creating it and its folder if need be.
    pub fn open(path: Option<&Path>) -> Result<Self, Refusal> {
        let limit = std::env::var(HISTORY_LIMIT).ok().filter(|it| !it.is_empty());
        let mib = limit.map_or(Ok(MIB_MAX_BY_DEFAULT), |it| it.parse()).map_err(|error| {
            let cause = format!("cannot read {HISTORY_LIMIT}: {error}");
            Refusal::new(cause, "give a whole number of MiB, or 0 for no history")
        })?;
        Self::with_limit(path, u64::from(mib) << 20)
    }

    fn with_limit(path: Option<&Path>, bytes_max: u64) -> Result<Self, Refusal> {
        let Some(path) = path.filter(|_| bytes_max > 0) else { return Ok(Self::default()) };
        check_path(path)?;
        path.parent().filter(|it| !it.as_os_str().is_empty()).map(make_folder).transpose()?;
        let appender = Appender::open(path, bytes_max).map_err(|error| {
            Refusal::new(
                format!("cannot append to the history {}: {error}", path.display()),
                "pass a file that this user may write to as --history",
            )
        })?;
        Ok(Self { appender: Some(Arc::new(appender)), thread: None })
    }

    /// With a thread of its own, only [`Self::record`] blocks on a disk that hangs.
    pub fn with_thread(self) -> io::Result<Self> {
        let thread = self.is_kept().then(|| WriteThread::start("spareline-history", PATIENCE));
        Ok(Self { thread: thread.transpose()?.map(Arc::new), ..self })
    }

    /// Whether anything is written, so that a caller can skip building a large event.
    pub fn is_kept(&self) -> bool {
        self.appender.as_ref().is_some_and(|it| it.room.load(Ordering::Relaxed) > 0)
    }

    /// Writes an event that follows from the log entry at `index`.
    ///
    /// When this returns the line is with the kernel, and outlives a SIGKILL. Call it *before*
    /// sending any vote or acknowledgement that depends on the event.
    pub fn record(&self, index: u64, event: Event) {
        self.append(None, index, event);
    }

    /// The same, but the line is sure to be with the kernel only after [`Self::settle`].
    pub fn record_soon(&self, index: u64, event: Event) {
        self.append(self.thread.as_deref(), index, event);
    }

    /// Waits for the lines that are on their way, unless the disk hangs.
    pub fn settle(&self) {
        self.thread.iter().for_each(|it| it.wait());
    }

    /// Writes a line that no promise depends on. `fields` must serialize as a map or a struct.
    pub fn note(&self, index: u64, event: &str, fields: impl Serialize) {
        #[derive(Serialize)]
        struct Note<'a, F> {
            event: &'a str,
            #[serde(flatten)]
            fields: F,
        }
        self.append(self.thread.as_deref(), index, Note { event, fields });
    }

    fn append(&self, thread: Option<&WriteThread>, index: u64, event: impl Serialize) {
        let Some(appender) = self.appender.clone().filter(|_| self.is_kept()) else { return };
        let line = line(index, event);
        let write = move || appender.append(index, line);
        match thread {
            Some(thread) => thread.push(write),
            None => write(),
        }
    }
}

fn line(index: u64, event: impl Serialize) -> serde_json::Result<Vec<u8>> {
    serde_json::to_vec(&Line { t: unix_seconds(), index, event })
}

impl Appender {
    fn append(&self, index: u64, text: serde_json::Result<Vec<u8>>) {
        if self.room.load(Ordering::Relaxed) == 0 {
            return;
        }
        let bytes = self.write(text);
        let take = |room: u64| (room > 0).then(|| room.saturating_sub(bytes));
        let had = self.room.fetch_update(Ordering::Relaxed, Ordering::Relaxed, take);
        if had.is_ok_and(|room| room <= bytes) {
            tracing::warn!("the history is full, and ends here; {HISTORY_LIMIT} sets its limit");
            self.write(line(index, Event::Truncated));
        }
    }

    /// Returns how many bytes it has written.
    fn write(&self, text: serde_json::Result<Vec<u8>>) -> u64 {
        let was_torn = self.torn.swap(false, Ordering::Relaxed);
        let mut line = if was_torn { vec![b'\n'] } else { Vec::new() };
        let written = text.map_err(io::Error::from).and_then(|text| {
            line.extend(text);
            line.push(b'\n');
            (&self.file).write_all(&line)
        });
        // Only the audit reads a history, so a failed write does not stop the run.
        let Err(error) = written else { return line.len() as u64 };
        self.torn.store(true, Ordering::Relaxed);
        if !was_torn {
            tracing::warn!(%error, "the history is losing events");
        }
        0
    }

    fn open(path: &Path, bytes_max: u64) -> io::Result<Self> {
        claim_file(path)?;
        let file = File::options().read(true).append(true).open(path)?;
        let length = file.metadata()?.len();
        let start = length.saturating_sub(END_OF_TRUNCATED.len() as u64);
        let mut end = vec![0; (length - start) as usize];
        file.read_exact_at(&mut end, start)?;
        let torn = end.last().is_some_and(|&it| it != b'\n').into();
        // One that has grown under a higher limit has yet to say that it ends.
        let room = bytes_max.saturating_sub(length).max((end != END_OF_TRUNCATED).into()).into();
        Ok(Self { file, torn, room })
    }
}

/// The wall clock, as the record of a run gives it.
pub fn unix_seconds() -> f64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64()
}

fn as_hex<S: Serializer>(digest: &Digest, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(digest)
}

fn as_list<S: Serializer>(groups: &&GroupSet, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(groups.iter())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn a_history_follows_no_link_that_comes_and_goes() {
        use std::os::unix::fs::{PermissionsExt, lchown, symlink};

        use rustix::fs::{CWD, RenameFlags, renameat_with};

        let public = tempfile::tempdir().unwrap();
        fs::set_permissions(public.path(), fs::Permissions::from_mode(0o1777)).unwrap();
        let [path, link, profile] = ["h0", "link", "profile"].map(|it| public.path().join(it));
        symlink(&profile, &link).unwrap();
        if lchown(&link, Some(4242), None).is_err() {
            return;
        }
        std::thread::scope(|scope| {
            let node = scope.spawn(|| {
                for _ in 0..2000 {
                    if History::open(Some(&path)).is_ok() && !profile.exists() {
                        fs::remove_file(&path).unwrap();
                    }
                }
            });
            while !node.is_finished() {
                if renameat_with(CWD, &link, CWD, &path, RenameFlags::NOREPLACE).is_ok() {
                    fs::rename(&path, &link).unwrap();
                }
            }
        });
        assert!(!profile.exists());
    }

    #[test]
    fn a_history_ends_at_its_limit_and_says_so_once() {
        let temp = tempfile::tempdir().unwrap();
        let path = temp.path().join("h0.jsonl");
        for bytes_max in [0, 1000, 1000] {
            let history = History::with_limit(Some(&path), bytes_max).unwrap();
            (0..100).for_each(|step| history.record(step, Event::Durable { step: Step(step) }));
            assert_eq!(path.exists(), bytes_max > 0);
        }
        let text = fs::read_to_string(&path).unwrap();
        assert!((1000..1200).contains(&text.len()));
        assert_eq!(
            text.lines().position(|it| it.contains("truncated")),
            Some(text.lines().count() - 1)
        );
    }

    #[test]
    fn a_history_that_is_over_a_new_limit_says_that_it_ends() {
        let temp = tempfile::tempdir().unwrap();
        let path = temp.path().join("h0.jsonl");
        for bytes_max in [u64::MAX, 1000, 1000] {
            let history = History::with_limit(Some(&path), bytes_max).unwrap();
            (0..100).for_each(|step| history.record(step, Event::Durable { step: Step(step) }));
        }
        assert_eq!(fs::read_to_string(&path).unwrap().matches("truncated").count(), 1);
    }

    #[test]
    fn events_start_on_a_new_line_after_a_torn_one() {
        let temp = tempfile::tempdir().unwrap();
        let path = temp.path().join("h0.jsonl");
        fs::write(&path, r#"{"t":1.5,"eve"#).unwrap();

        let history = History::open(Some(&path)).unwrap();
        let (step, group, rank) = (Step(3), GroupId(2), Rank(1));
        let groups = &[group].into_iter().collect();
        history.record(9, Event::Committed { step, groups, batches_of: vec![], made_up: vec![] });
        history.record(9, Event::Restored { step, group, rank, digest: Digest(255) });
        history.note(10, "fenced", json!({"group": 2}));

        let without_time = |line| {
            let mut event: Value = serde_json::from_str(line).unwrap();
            assert!(event.as_object_mut().unwrap().remove("t").unwrap().is_f64());
            event
        };
        let text = fs::read_to_string(&path).unwrap();
        assert_eq!(
            text.lines().skip(1).map(without_time).collect::<Vec<_>>(),
            [
                json!({"index": 9, "event": "committed", "step": 3, "groups": [2]}),
                json!({"index": 9, "event": "restored", "step": 3, "group": 2, "rank": 1,
                       "digest": "00000000000000ff"}),
                json!({"index": 10, "event": "fenced", "group": 2}),
            ]
        );
    }
}
