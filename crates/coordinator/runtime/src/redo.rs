//! Lets a write to the replicated log be acknowledged after one sync.
//!
//! The database needs two syncs for a write, or damage could undo that write in silence. So a write first
//! goes into the *redo file*, twice over and with one sync, and another thread then puts it into the
//! database. The next start repeats the writes that the database lacks.
//!
//! The database notes that the file is in use, from before its first record until a clean close. So a start
//! notices if the file has been deleted or emptied.
//!
//! The file is a ring of pages. It is overwritten only where the database has caught up.
//! `journal/one-sync-for-a-commit.md` has the other options.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::mpsc,
    thread::{self, JoinHandle},
};

use serde::{Deserialize, Serialize};
use spareline_consensus::Write;
use spareline_node::write_atomically;

pub const FILE: &str = "log.redo";
const FILE_BYTES: usize = 1 << 20;
/// A record begins on a page and shares none, so that a torn write damages no earlier one.
const PAGE_BYTES: usize = 4096;
/// The database takes a larger write faster than the ring and then the database would.
const RECORD_BYTES_MAX: usize = FILE_BYTES / 8;

/// Which write a record has, or which was the database's last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// Each start draws another. A database that is restored from a backup, and written to again, must
    /// not take the records of its former future.
    series: u64,
    number: u64,
    /// Whether later writes may be only in the file.
    needs_file: bool,
}

impl Position {
    fn of_new_series() -> Self {
        Self { series: rand::random(), number: 0, needs_file: false }
    }

    fn next(self) -> Self {
        Self { number: self.number.wrapping_add(1), ..self }
    }

    fn at_rest(self) -> Self {
        Self { needs_file: false, ..self }
    }
}

/// What the database lacks.
pub struct Missing {
    /// The writes that follow the database's last.
    pub writes: Vec<Write>,
    /// The database's position once it has them.
    pub last: Position,
    /// Whether the file is gone or cut short, so that there may have been more.
    pub may_be_more: bool,
}

/// What a database lacks whose position is `last`. `None` if it was closed cleanly.
pub fn missing(folder: &Path, mut last: Position) -> io::Result<Option<Missing>> {
    if !last.needs_file {
        return Ok(None);
    }
    let bytes = match fs::read(folder.join(FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        bytes => bytes?,
    };
    let pages = (0..bytes.len()).step_by(PAGE_BYTES);
    let mut records = BTreeMap::from_iter(pages.filter_map(|at| decode(&bytes[at..])));
    let mut writes = Vec::new();
    while let Some(write) = records.remove(&last.next()) {
        writes.push(write);
        last = last.next();
    }
    Ok(Some(Missing { writes, last: last.at_rest(), may_be_more: bytes.len() < FILE_BYTES }))
}

/// A record is the BLAKE3 of its body, the length of that, and the body. It fills whole pages.
fn encode(position: Position, write: &Write) -> Vec<u8> {
    let body = postcard::to_stdvec(&(position, write)).expect("a write has a known length");
    let length = (body.len() as u64).to_le_bytes();
    let mut record = [blake3::hash(&body).as_bytes(), &length[..], &body].concat();
    record.resize(record.len().next_multiple_of(PAGE_BYTES), 0);
    record
}

fn decode(record: &[u8]) -> Option<(Position, Write)> {
    let (checksum, rest) = record.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let body = rest.get(..usize::try_from(u64::from_le_bytes(*length)).ok()?)?;
    (blake3::hash(body) == *checksum).then(|| postcard::from_bytes(body).ok())?
}

/// Puts writes into the database in one transaction, with the position of the last, and makes that durable.
pub trait Apply: Fn(&[Write], Position) -> Result<(), redb::Error> + Send + 'static {}
impl<T: Fn(&[Write], Position) -> Result<(), redb::Error> + Send + 'static> Apply for T {}

/// A write for the database, and who waits until that has it.
struct Job(Option<(Position, Write)>, Option<mpsc::Sender<()>>);

type Thread = JoinHandle<Result<(), redb::Error>>;

pub struct Redo {
    path: PathBuf,
    /// It is made before the database notes that it is in use.
    file: Option<File>,
    offset: usize,
    /// That of the latest write. The first of a series goes straight to the database.
    position: Position,
    /// `None` once the database has failed.
    thread: Option<(mpsc::Sender<Job>, Thread)>,
}

impl Redo {
    /// The database must have all writes that the file has.
    pub fn start(folder: &Path, apply: impl Apply) -> io::Result<Self> {
        let (jobs, queue) = mpsc::channel::<Job>();
        let work = move || {
            let mut applied = None;
            while let Ok(first) = queue.recv() {
                let jobs = [first].into_iter().chain(queue.try_iter());
                let (writes, waiters): (Vec<_>, Vec<_>) = jobs.map(|it| (it.0, it.1)).unzip();
                let (positions, writes): (Vec<_>, Vec<_>) = writes.into_iter().flatten().unzip();
                positions.last().map_or(Ok(()), |&last| apply(&writes, last))?;
                applied = positions.last().copied().or(applied);
                waiters.into_iter().flatten().for_each(|waiter| _ = waiter.send(()));
            }
            applied.filter(|it| it.needs_file).map_or(Ok(()), |it| apply(&[], it.at_rest()))
        };
        let thread = Some((jobs, thread::Builder::new().name("spareline-log".into()).spawn(work)?));
        let position = Position::of_new_series();
        Ok(Self { path: folder.join(FILE), file: None, offset: 0, position, thread })
    }

    /// Returns once the write is durable.
    pub fn persist(&mut self, write: Write) -> Result<(), redb::Error> {
        self.position = self.position.next();
        let is_for_ring = self.position.needs_file && write.snapshot.is_none();
        let record = is_for_ring.then(|| encode(self.position, &write));
        let fitting = record.filter(|it| it.len() <= RECORD_BYTES_MAX);
        let Some(record) = fitting else {
            if write.snapshot.is_none() {
                self.file()?;
                self.position.needs_file = true;
            }
            return self.wait_for(Some((self.position, write)));
        };
        // The second copy keeps damage from undoing the write, if this process dies just after it.
        let copies = record.repeat(2);
        if self.offset + copies.len() > FILE_BYTES {
            self.flush()?;
            self.offset = 0;
        }
        let offset = self.offset as u64;
        let file = self.file()?;
        file.write_all_at(&copies, offset)?;
        file.sync_data()?;
        self.offset += copies.len();
        match self.send(Job(Some((self.position, write)), None)) {
            true => Ok(()),
            false => Err(self.failure()),
        }
    }

    fn file(&mut self) -> io::Result<&File> {
        Ok(match &mut self.file {
            Some(file) => file,
            unopened => unopened.insert(open(&self.path)?),
        })
    }

    /// Waits until the database has every write.
    pub fn flush(&mut self) -> Result<(), redb::Error> {
        self.wait_for(None)
    }

    /// Flushes. No later write will be repeated on a copy of the database as it is now.
    pub fn begin_series(&mut self) -> Result<(), redb::Error> {
        self.position = Position::of_new_series();
        self.flush()
    }

    fn wait_for(&mut self, write: Option<(Position, Write)>) -> Result<(), redb::Error> {
        let (waiter, is_done) = mpsc::channel();
        match self.send(Job(write, Some(waiter))) && is_done.recv().is_ok() {
            true => Ok(()),
            false => Err(self.failure()),
        }
    }

    fn send(&self, job: Job) -> bool {
        self.thread.as_ref().is_some_and(|(jobs, _)| jobs.send(job).is_ok())
    }

    /// Why the thread has ended.
    fn failure(&mut self) -> redb::Error {
        let outcome = self.thread.take().map(|(_, thread)| thread.join());
        let outcome = outcome.map(|it| it.unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        outcome.and_then(Result::err).unwrap_or(redb::Error::PreviousIo)
    }
}

/// The database cannot be opened again while the thread has it.
impl Drop for Redo {
    fn drop(&mut self) {
        if let Some((jobs, thread)) = self.thread.take() {
            drop(jobs);
            // The next start repeats what has failed.
            let _ = thread.join();
        }
    }
}

/// The file is filled once, so that a sync has no metadata to record. It is always a new one, because an
/// old one may have a second name in a backup.
fn open(path: &Path) -> io::Result<File> {
    write_atomically(path, &vec![0; FILE_BYTES])?;
    File::options().write(true).open(path)
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Mutex};

    use spareline_consensus::LogEntry;
    use spareline_protocol::LogId;

    use super::*;

    fn append(index: u64, size_bytes: usize) -> Write {
        let entry = LogEntry { log_id: LogId { term: 1, index }, data: vec![7; size_bytes] };
        Write { entries: vec![entry], ..Write::default() }
    }

    fn writes_after(folder: &Path, last: Position) -> Vec<Write> {
        missing(folder, last).unwrap().unwrap().writes
    }

    /// A database that stands still while its lock is held.
    type Database = Arc<Mutex<(Vec<Write>, Option<Position>)>>;

    fn start(folder: &Path) -> (Redo, Database) {
        let database = Database::default();
        let shared = database.clone();
        let redo = Redo::start(folder, move |writes: &[Write], last| {
            let mut database = shared.lock().unwrap();
            database.0.extend_from_slice(writes);
            database.1 = Some(last);
            Ok(())
        });
        (redo.unwrap(), database)
    }

    #[test]
    fn writes_that_the_database_lacks_are_found_again_whichever_page_is_damaged() {
        let temp = tempfile::tempdir().unwrap();
        let ((mut redo, database), path) = (start(temp.path()), temp.path().join(FILE));
        let writes = [append(1, 10), append(2, 10), append(3, 5000), append(4, 10)];
        redo.persist(writes[0].clone()).unwrap();
        let stuck = database.lock().unwrap();
        writes[1..].iter().for_each(|it| redo.persist(it.clone()).unwrap());
        let sound = fs::read(&path).unwrap();
        for page in 0..9 {
            let mut bytes = sound.clone();
            bytes[page * PAGE_BYTES + 50] ^= 1;
            fs::write(&path, bytes).unwrap();
            assert!(writes_after(temp.path(), stuck.1.unwrap()) == writes[1..], "{page}");
        }
        let of_another_start =
            Position { series: !redo.position.series, number: 1, needs_file: true };
        assert!(writes_after(temp.path(), of_another_start).is_empty());
    }

    #[test]
    fn the_database_and_the_file_together_always_have_every_write() {
        let temp = tempfile::tempdir().unwrap();
        let ((mut redo, database), mut all) = (start(temp.path()), Vec::new());
        for index in 1..=60 {
            all.push(append(index, if index % 25 == 0 { RECORD_BYTES_MAX } else { 40_000 }));
            redo.persist(all[all.len() - 1].clone()).unwrap();
            let (written, last) = database.lock().unwrap().clone();
            assert!([written, writes_after(temp.path(), last.unwrap())].concat() == all);
        }
    }

    #[test]
    fn a_record_is_not_overwritten_before_the_database_has_it() {
        let temp = tempfile::tempdir().unwrap();
        let (fail, has_to_fail) = mpsc::channel::<()>();
        let mut redo = Redo::start(temp.path(), move |_: &[Write], last| match last.number == 1 {
            true => Ok(()),
            false => has_to_fail.recv().map_err(|_| redb::Error::PreviousIo),
        })
        .unwrap();
        redo.persist(append(1, 10)).unwrap();
        let (first, fitting) = (redo.position, (FILE_BYTES / PAGE_BYTES / 2) as u64);
        (2..2 + fitting).for_each(|index| redo.persist(append(index, 10)).unwrap());
        drop(fail);
        assert!(redo.persist(append(2 + fitting, 10)).is_err());
        assert_eq!(writes_after(temp.path(), first).len() as u64, fitting);
    }
}
