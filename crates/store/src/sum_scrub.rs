//! Notices stored sums that are removed, damaged or unreadable, so that they no longer count as copies.
//!
//! It has a thread of its own, because a commit may be waiting for the sum store's.

use std::{
    collections::BTreeMap,
    io,
    path::PathBuf,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use spareline_protocol::{ReadFailure, Step, SumDiskEvent, SumFile};

use crate::{shard_store::stamp::Stamp, sum_file};

/// Each look takes the stamp of every file, so looks are further apart if there are many.
const LOOK_GAP: Duration = Duration::from_millis(1500);
const LOOK_GAP_PER_FILE: Duration = Duration::from_micros(500);
const READ_BYTES_PER_S: f64 = 32e6;
/// A file whose stamp has not changed is read at most this often.
const READ_AGAIN_AFTER: Duration = Duration::from_secs(600);
const FAILING_AFTER_READS: u32 = 3;

/// A finished file, and how it looked when it was last taken to be sound.
#[derive(Clone, PartialEq)]
pub struct Watched {
    path: PathBuf,
    stamp: Option<Stamp>,
    /// When this process has last written it or tried to read it.
    checked_at: Option<Instant>,
    /// How many reads in a row have failed in a way that shows nothing.
    failed_reads: u32,
}

impl Watched {
    pub fn new(path: PathBuf, checked_at: Option<Instant>) -> Self {
        Self { stamp: Stamp::of(&path), path, checked_at, failed_reads: 0 }
    }
}

pub struct Scrub {
    files: Mutex<BTreeMap<SumFile, Watched>>,
    failing_until: Mutex<Option<Step>>,
    report: Box<dyn Fn(SumDiskEvent) + Send + Sync>,
}

impl Scrub {
    pub fn new(report: impl Fn(SumDiskEvent) + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self {
            files: Mutex::default(),
            failing_until: Mutex::default(),
            report: Box::new(report),
        })
    }

    /// Scrubs until it is dropped.
    pub fn start(self: &Arc<Self>) -> io::Result<()> {
        let scrub = Arc::downgrade(self);
        let work = move || {
            while let Some(count) = scrub.upgrade().map(|it| it.look()) {
                thread::sleep(LOOK_GAP.max(LOOK_GAP_PER_FILE * count));
            }
        };
        thread::Builder::new().name("spareline-scrub".into()).spawn(work).map(drop)
    }

    pub fn watch(&self, files: Vec<(SumFile, Watched)>) {
        self.files.lock().extend(files);
    }

    /// To be called before the file is removed or written anew.
    pub fn forget(&self, file: SumFile) {
        self.files.lock().remove(&file);
    }

    /// Reads for about one gap: files that are gone or have changed, and then those unread for longest.
    /// Returns how many files there are.
    fn look(&self) -> u32 {
        let files = self.files.lock().clone();
        let mut due = Vec::from_iter(files.iter().filter_map(|(&name, known)| {
            let now = Watched::new(known.path.clone(), Some(Instant::now()));
            let is_fresh = known.failed_reads == 0
                && known.checked_at.is_some_and(|at| at.elapsed() < READ_AGAIN_AFTER);
            (now.stamp.is_none() || now.stamp != known.stamp || !is_fresh)
                .then_some((name, known, now))
        }));
        due.sort_by_key(|(_, known, now)| {
            let is_news = known.failed_reads < FAILING_AFTER_READS;
            let is_suspect = is_news && (now.stamp.is_none() || known.failed_reads > 0);
            (!is_suspect, now.stamp == known.stamp, known.checked_at)
        });

        let until = Instant::now() + LOOK_GAP;
        let read = due.into_iter().take_while(|_| Instant::now() < until);
        let read =
            Vec::from_iter(read.map(|(name, known, now)| (name, known, failure(name, &now), now)));

        // The report leaves under the lock, so that it cannot follow that of a new file of the same name.
        let (mut current, mut lost) = (self.files.lock(), Vec::new());
        for (name, known, failure, mut now) in read {
            if current.get(&name) == Some(known) {
                match failure {
                    Some(ReadFailure::Unknown) => now.failed_reads = known.failed_reads + 1,
                    Some(_) => lost.push(name),
                    None => {}
                }
                current.insert(name, now);
            }
        }
        if let Some(first) = lost.first() {
            tracing::warn!(step = %first.step, files = lost.len(), "stored sums are gone or damaged");
            lost.iter().for_each(|name| drop(current.remove(name)));
            (self.report)(SumDiskEvent::Lost(lost));
        }
        let failing = current.iter().filter(|it| it.1.failed_reads >= FAILING_AFTER_READS);
        let until = failing.map(|it| it.0.step).max();
        if std::mem::replace(&mut *self.failing_until.lock(), until) != until {
            if let Some(step) = until {
                tracing::warn!(%step, "stored sums cannot be read");
            }
            (self.report)(SumDiskEvent::Failing(until));
        }
        files.len() as u32
    }
}

fn failure(name: SumFile, file: &Watched) -> Option<ReadFailure> {
    let pace = |bytes| thread::sleep(Duration::from_secs_f64(bytes as f64 / READ_BYTES_PER_S));
    sum_file::scrub(&file.path, name, pace).err().map(|it| ReadFailure::from(&it))
}
