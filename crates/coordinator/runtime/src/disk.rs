//! The replicated log on disk: one redb file, which the redo file may be a few writes ahead of.

use std::{
    fs, io,
    panic::{AssertUnwindSafe, catch_unwind},
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    thread,
    time::Instant,
};

use redb::{
    Database, ReadableDatabase, ReadableTable, ReadableTableMetadata, StorageBackend,
    TableDefinition, TableError, backends::InMemoryBackend,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use spareline_consensus::{Image, Snapshot, Write};
use spareline_node::{Hooks, write_atomically};
use spareline_protocol::{LogId, Refusal, RunId, RunSpec};

use crate::redo::{self, Missing, Position, Redo};

/// The version of the file's format. Raise it with every change to the encoding of this file, of an
/// entry or of the run state.
const FORMAT_VERSION: u32 = 46;

pub const FILE: &str = "log.redb";
const ROOM_FILE: &str = "room";
const ROOM_BYTES: usize = 1 << 20;
/// The cache can be small, because the log is read only once, at the start.
const CACHE_BYTES: usize = 8 << 20;

/// A write to the log may have to wait for one part of a snapshot.
const PART_BYTES: usize = 1000 << 10;
/// Each write removes this many of the entries that the snapshot includes, and one for each that it adds.
const REMOVALS_PER_WRITE: usize = 16;

/// By index. It may begin with entries that the snapshot includes.
const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
/// The data of the snapshot and of the next one, by the term and index of its last entry, and in order.
const PARTS: TableDefinition<(u64, u64, u64), &[u8]> = TableDefinition::new("snapshot's parts");
const STATE: Single = TableDefinition::new("state");
/// The snapshot without its data.
const SNAPSHOT: Single = TableDefinition::new("snapshot");
const LABEL: Single = TableDefinition::new("label");
/// That of the last write that the file has.
const POSITION: Single = TableDefinition::new("position");
const FORMAT: Single = TableDefinition::new("format");
type Single = TableDefinition<'static, (), &'static [u8]>;

/// Says which run a log belongs to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunLabel {
    pub run: RunId,
    pub spec: RunSpec,
    pub coordinators: Vec<String>,
}

pub struct Disk {
    database: Arc<Database>,
    redo: Redo,
    folder: PathBuf,
    hooks: Hooks,
}

/// Writes a snapshot from another thread, before the log is compacted. It does not keep the file open.
pub struct SnapshotWriter(Weak<Database>);

impl SnapshotWriter {
    /// Spares [`Disk::persist`] the writing of this data. The log stays as it is.
    pub fn write_ahead(&self, log_id: LogId, data: &[u8]) -> Result<(), redb::Error> {
        for (key, part) in parts_of(log_id, data) {
            let began = Instant::now();
            let Some(database) = self.0.upgrade() else { break };
            let transaction = database.begin_write()?;
            transaction.open_table(PARTS)?.insert(key, part)?;
            transaction.commit()?;
            drop(database);
            // The file has one writer at a time, and its lock is not fair.
            thread::sleep(began.elapsed());
        }
        Ok(())
    }
}

fn parts_of(
    LogId { term, index }: LogId,
    data: &[u8],
) -> impl ExactSizeIterator<Item = ((u64, u64, u64), &[u8])> {
    data.chunks(PART_BYTES).enumerate().map(move |(nth, part)| ((term, index, nth as u64), part))
}

/// `last` is the position of the last of these writes.
fn apply(database: &Database, writes: &[Write], last: Position) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    writes.iter().try_for_each(|write| apply_one(&transaction, write))?;
    transaction.open_table(POSITION)?.insert((), &*encode(&last))?;
    commit(database, transaction)
}

fn apply_one(transaction: &redb::WriteTransaction, write: &Write) -> Result<(), redb::Error> {
    transaction.open_table(STATE)?.insert((), &*encode(&write.state))?;
    let mut entries = transaction.open_table(ENTRIES)?;
    if let Some(snapshot) = &write.snapshot {
        write_snapshot(transaction, snapshot)?;
    }
    if let Some(row) = transaction.open_table(SNAPSHOT)?.get(())? {
        let included = decode::<Snapshot>(row.value())?.log_id.index;
        let first = entries.first()?.map_or(0, |(index, _)| index.value());
        let last = first + (REMOVALS_PER_WRITE + write.entries.len()) as u64;
        entries.retain_in(..=included.min(last), |_, _| false)?;
    }
    if let Some(from) = write.truncate_from {
        entries.retain_in(from.., |_, _| false)?;
    }
    for entry in &write.entries {
        entries.insert(entry.log_id.index, &*encode(entry))?;
    }
    Ok(())
}

/// Repeats the writes that only the redo file has. If that file is lost, the log is marked as incomplete,
/// so that the gate counts the disk as known to be bad until it has caught up.
fn catch_up(database: &Database, folder: &Path) -> Result<(), redb::Error> {
    let Some(last) = read_single(&database.begin_read()?, POSITION)? else { return Ok(()) };
    let Some(Missing { mut writes, last, may_be_more }) = redo::missing(folder, last)? else {
        return Ok(());
    };
    if may_be_more {
        tracing::warn!("{} is missing or cut short, so the log may lack its end", redo::FILE);
        let saved = read_single(&database.begin_read()?, STATE)?.unwrap_or_default();
        let mut state = writes.last().map_or(saved, |it| it.state);
        state.provenance.is_complete = false;
        writes.push(Write { state, ..Write::default() });
    }
    apply(database, &writes, last)
}

fn write_snapshot(
    transaction: &redb::WriteTransaction,
    snapshot: &Snapshot,
) -> Result<(), redb::Error> {
    let &Snapshot { log_id: log_id @ LogId { term, index }, ref data, ref term_ends } = snapshot;
    let without_data = Snapshot { log_id, data: Vec::new(), term_ends: term_ends.clone() };
    transaction.open_table(SNAPSHOT)?.insert((), &*encode(&without_data))?;
    let (mut table, parts) = (transaction.open_table(PARTS)?, parts_of(log_id, data));
    table.retain_in(..(term, index, 0), |_, _| false)?;
    table.retain_in((term, index, parts.len() as u64).., |_, _| false)?;
    // An entry's ID fixes the log up to it, and so the bytes of the parts that are there.
    if table.len()? < parts.len() as u64 {
        for (key, part) in parts {
            table.insert(key, part)?;
        }
    }
    Ok(())
}

fn read_snapshot(transaction: &redb::ReadTransaction) -> Result<Snapshot, redb::Error> {
    let Some(mut snapshot) = read_single::<Snapshot>(transaction, SNAPSHOT)? else {
        return Ok(Snapshot::default());
    };
    let LogId { term, index } = snapshot.log_id;
    for row in transaction.open_table(PARTS)?.range((term, index, 0)..=(term, index, u64::MAX))? {
        snapshot.data.extend(row?.1.value());
    }
    Ok(snapshot)
}

#[derive(Debug, Default, PartialEq)]
pub struct SavedLog {
    pub image: Image,
    /// `None` until the run's first entry has committed.
    pub label: Option<RunLabel>,
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// An intact log in another format. It must not be treated as damaged.
    #[error(transparent)]
    OtherFormat(Refusal),
    /// The disk failed. This may be temporary, as when it is full.
    #[error(transparent)]
    Disk(redb::Error),
}

impl<E: Into<redb::Error>> From<E> for OpenError {
    fn from(error: E) -> Self {
        Self::Disk(error.into())
    }
}

impl Disk {
    /// Reads and checks the whole log. A damaged one is moved aside. The disk is then empty, so
    /// the gate counts it as known to be bad until it has caught up.
    pub fn open(folder: &Path, hooks: &Hooks) -> Result<(Self, SavedLog), OpenError> {
        hooks.check_disk()?;
        let path = folder.join(FILE);
        let loaded =
            catch_unwind(|| load(folder)).unwrap_or_else(|_| Err(damaged("unreadable").into()));
        let (database, contents) = match loaded {
            Err(OpenError::Disk(error)) if is_damage(&error) => {
                let aside = unused_name(folder, "damaged");
                tracing::warn!(%error, moved_to = %aside.display(), "the log is damaged; starting with none");
                spareline_node::durable::rename(&path, &aside)?;
                load(folder)?
            }
            loaded => loaded?,
        };
        // A new file's name must survive a power cut too.
        spareline_node::durable::sync_folder(folder)?;
        spareline_node::durable::sync_path(folder)?;
        let database = Arc::new(database);
        let shared = database.clone();
        let redo = Redo::start(folder, move |writes: &[Write], last| apply(&shared, writes, last))?;
        Ok((Self { database, redo, folder: folder.into(), hooks: hooks.clone() }, contents))
    }

    /// Checks that the disk has free space. A successful write to the log would not show that,
    /// because it may reuse pages.
    pub fn check_room(folder: &Path, hooks: &Hooks) -> io::Result<()> {
        hooks.check_disk()?;
        let path = folder.join(ROOM_FILE);
        write_atomically(&path, &vec![1; ROOM_BYTES])?;
        fs::remove_file(path)
    }

    /// Returns once the write is durable. After an error, the disk must be opened again.
    pub fn persist(&mut self, write: Write) -> Result<(), redb::Error> {
        self.hooks.check_disk()?;
        if write.set_aside {
            // An operator may put the copy back, and the next start must then not repeat this write.
            self.redo.begin_series()?;
            let aside = self.folder.join(format!("{FILE}.before-term-{}", write.state.term));
            tracing::warn!(copied_to = %aside.display(), "the run went on without the last entries of this log");
            write_atomically(&aside, &fs::read(self.folder.join(FILE))?)?;
        }
        self.redo.persist(write)
    }

    /// Waits until the redb file alone has the whole log.
    #[cfg(fuzzing)]
    pub fn flush(&mut self) -> Result<(), redb::Error> {
        self.redo.flush()
    }

    pub fn snapshot_writer(&self) -> SnapshotWriter {
        SnapshotWriter(Arc::downgrade(&self.database))
    }

    pub fn label(&self, label: &RunLabel) -> Result<(), redb::Error> {
        self.hooks.check_disk()?;
        write_single(&self.database, LABEL, label)
    }
}

impl RunLabel {
    /// Refuses to go on with this log under another run's configuration.
    ///
    /// A replacement labels its disk while it catches up, which may be after a resize. The
    /// configuration keeps the number of groups that the run began with, so that one is compared.
    pub fn check(
        &self,
        spec: &RunSpec,
        coordinators: &[String],
        dir: &Path,
    ) -> Result<(), Refusal> {
        let keys = |spec: &RunSpec, coordinators: &[String]| {
            [
                format!("name = {:?}", spec.name),
                format!("seed = {}", spec.seed),
                format!("groups = {}", spec.initial_groups()),
                format!("hosts_per_group = {}", spec.hosts_per_group),
                format!("hosts_per_domain = {}", spec.hosts_per_domain),
                format!("the coordinators {}", coordinators.join(", ")),
            ]
        };
        let pairs = keys(&self.spec, &self.coordinators).into_iter().zip(keys(spec, coordinators));
        if let Some((logged, given)) = pairs.into_iter().find(|(logged, given)| logged != given) {
            return Err(Refusal::new(
                format!("{} holds another run: it has {logged}, not {given}", dir.display()),
                "pass a new folder as --dir to begin a new run, or that run's configuration to resume it",
            ));
        }
        if self.spec.origin.is_none() && spec.origin.is_some() {
            return Err(Refusal::new(
                format!("{} holds a run that did not start from a checkpoint", dir.display()),
                "pass a new folder as --dir to start from one, or leave out --from-store to resume that run",
            ));
        }
        Ok(())
    }
}

fn load(folder: &Path) -> Result<(Database, SavedLog), OpenError> {
    let (path, mut builder) = (&folder.join(FILE), Database::builder());
    let database =
        builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true).create(path)?;
    let format = read_single::<u32>(&database.begin_read()?, FORMAT)?;
    match format {
        Some(FORMAT_VERSION) => {}
        Some(other) => return Err(OpenError::OtherFormat(other_format(path, other))),
        None => write_single(&database, FORMAT, &FORMAT_VERSION)?,
    }
    catch_up(&database, folder)?;
    let saved = read_log(&database.begin_read()?)?;
    Ok((database, saved))
}

fn read_log(transaction: &redb::ReadTransaction) -> Result<SavedLog, redb::Error> {
    let mut image = Image {
        state: read_single(transaction, STATE)?.unwrap_or_default(),
        snapshot: read_snapshot(transaction)?,
        entries: Vec::new(),
    };
    match transaction.open_table(ENTRIES) {
        Err(TableError::TableDoesNotExist(_)) => {}
        table => {
            for row in table?.range(image.snapshot.log_id.index.saturating_add(1)..)? {
                image.entries.push(decode(row?.1.value())?);
            }
        }
    }
    if !image.is_well_formed() {
        return Err(damaged("its entries do not form a log"));
    }
    Ok(SavedLog { image, label: read_single(transaction, LABEL)? })
}

/// Refuses a log of another format, and changes nothing. Any other trouble is left to [`Disk::open`].
pub fn check_format(folder: &Path) -> Result<(), Refusal> {
    match peek_single(folder, FORMAT) {
        Some(format) if format != FORMAT_VERSION => Err(other_format(&folder.join(FILE), format)),
        _ => Ok(()),
    }
}

/// Whether the folder has the log of a run that began from a checkpoint. It changes nothing.
pub fn has_logged_origin(folder: &Path) -> bool {
    peek_single(folder, LABEL).is_some_and(|label: RunLabel| label.spec.origin.is_some())
}

/// The whole log, if it can be read. It changes nothing.
pub fn peek_log(folder: &Path) -> Option<SavedLog> {
    peek(folder, Database::builder().set_check_integrity_on_open(true), |copy| {
        catch_up(copy, folder)?;
        read_log(&copy.begin_read()?)
    })
}

fn peek_single<T: DeserializeOwned>(folder: &Path, table: Single) -> Option<T> {
    peek(folder, &Database::builder(), |copy| read_single(&copy.begin_read()?, table))?
}

/// Reads from the log, if it can. Opening a file would repair it, so this opens a copy in memory.
fn peek<T>(
    folder: &Path,
    builder: &redb::Builder,
    read: impl Fn(&Database) -> Result<T, redb::Error>,
) -> Option<T> {
    let read = || -> Result<_, redb::Error> {
        let (bytes, copy) = (fs::read(folder.join(FILE))?, InMemoryBackend::new());
        copy.set_len(bytes.len() as u64)?;
        copy.write(0, &bytes)?;
        read(&builder.create_with_backend(copy)?)
    };
    catch_unwind(AssertUnwindSafe(read)).ok()?.ok()
}

fn other_format(path: &Path, format: u32) -> Refusal {
    Refusal::new(
        format!(
            "{} has format {format}, but this Spareline reads format {FORMAT_VERSION}",
            path.display()
        ),
        "start the release that wrote it, stop the run, and end that coordinator with SIGTERM; \
         docs/RUNBOOK.md describes an upgrade",
    )
}

fn write_single(
    database: &Database,
    table: Single,
    value: &impl Serialize,
) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    transaction.open_table(table)?.insert((), &*encode(value))?;
    commit(database, transaction)
}

/// Commits, and then commits an empty transaction.
///
/// redb treats damage to its latest commit as a torn write, and silently opens the commit before
/// it. After the empty commit, both hold the same log. Damage then either loses nothing, or affects
/// both and is reported. `journal/a-damaged-log.md` compares this with redb's two-phase commit.
fn commit(database: &Database, transaction: redb::WriteTransaction) -> Result<(), redb::Error> {
    transaction.commit()?;
    Ok(database.begin_write()?.commit()?)
}

/// A name for a log that is set aside, which overwrites no earlier one.
pub fn unused_name(folder: &Path, why: &str) -> PathBuf {
    let numbered = (2..).map(|nth| format!("{FILE}.{why}.{nth}"));
    let mut names = [format!("{FILE}.{why}")].into_iter().chain(numbered);
    names.find_map(|name| Some(folder.join(name)).filter(|path| !path.exists())).expect("endless")
}

fn read_single<T: DeserializeOwned>(
    transaction: &redb::ReadTransaction,
    table: Single,
) -> Result<Option<T>, redb::Error> {
    match transaction.open_table(table) {
        Err(TableError::TableDoesNotExist(_)) => Ok(None),
        table => table?.get(())?.map(|bytes| decode(bytes.value())).transpose(),
    }
}

/// Whether the error shows that the file is damaged. An operating system error does not, and the
/// file must then stay where it is.
fn is_damage(error: &redb::Error) -> bool {
    match error {
        redb::Error::Io(error) => {
            matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
        }
        redb::Error::DatabaseAlreadyOpen | redb::Error::PreviousIo => false,
        _ => true,
    }
}

fn damaged(why: impl ToString) -> redb::Error {
    redb::Error::Corrupted(why.to_string())
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("records have known lengths")
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, redb::Error> {
    postcard::from_bytes(bytes).map_err(damaged)
}

#[cfg(test)]
mod tests {
    use spareline_consensus::{HardState, LogEntry};

    use super::*;

    /// Appends, truncates and compacts. Returns the disk, still open, and what it holds.
    fn fill(folder: &Path) -> (Disk, Image) {
        let entry =
            |term, index| LogEntry { log_id: LogId { term, index }, data: vec![index as u8; 900] };
        let state = |term, commit| HardState { term, commit, ..HardState::default() };
        let snapshot = Snapshot {
            log_id: LogId { term: 1, index: 4 },
            data: vec![7; 9000],
            ..Snapshot::default()
        };
        let writes = [
            Write {
                state: state(1, 0),
                entries: (1..=9).map(|n| entry(1, n)).collect(),
                ..Write::default()
            },
            Write {
                state: state(2, 5),
                truncate_from: Some(7),
                entries: vec![entry(2, 7)],
                ..Write::default()
            },
            Write { state: state(2, 7), snapshot: Some(snapshot), ..Write::default() },
        ];
        let (mut disk, SavedLog { mut image, .. }) = Disk::open(folder, &Hooks::default()).unwrap();
        for write in writes {
            image.apply(&write);
            disk.persist(write).unwrap();
        }
        (disk, image)
    }

    fn reopen(folder: &Path) -> Image {
        Disk::open(folder, &Hooks::default()).unwrap().1.image
    }

    #[test]
    fn what_was_written_is_read_back() {
        let temp = tempfile::tempdir().unwrap();
        let image = fill(temp.path()).1;
        assert_eq!(reopen(temp.path()), image);
    }

    #[test]
    fn a_start_repeats_the_writes_that_only_the_redo_file_has() {
        let [temp, crashed] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (mut disk, mut image) = fill(temp.path());
        let copy = |name| fs::copy(temp.path().join(name), crashed.path().join(name)).unwrap();
        copy(FILE);
        for (truncate_from, index) in [(None, 8), (None, 9), (Some(9), 9)] {
            let entry = LogEntry { log_id: LogId { term: 2, index }, data: encode(&truncate_from) };
            let write = Write {
                state: image.state,
                truncate_from,
                entries: vec![entry],
                ..Write::default()
            };
            image.apply(&write);
            disk.persist(write).unwrap();
        }
        copy(redo::FILE);
        assert_eq!(peek_log(crashed.path()).unwrap().image, image);
        assert_eq!(reopen(crashed.path()), image);
        fs::remove_file(crashed.path().join(redo::FILE)).unwrap();
        assert_eq!(reopen(crashed.path()), image);

        // The redo file is nothing without its log.
        copy(redo::FILE);
        fs::remove_file(crashed.path().join(FILE)).unwrap();
        assert_eq!(reopen(crashed.path()), Image::default());
    }

    #[test]
    fn a_log_is_incomplete_without_its_redo_file_unless_it_was_closed() {
        let [temp, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (mut disk, Image { mut state, .. }) = fill(temp.path());
        state.provenance.is_complete = true;
        disk.persist(Write { state, ..Write::default() }).unwrap();
        disk.redo.flush().unwrap();
        let is_complete_with = |redo: Option<&[u8]>| {
            fs::copy(temp.path().join(FILE), copy.path().join(FILE)).unwrap();
            redo.inspect(|it| fs::write(copy.path().join(redo::FILE), it).unwrap());
            let [first, second] = [(); 2].map(|()| reopen(copy.path()));
            assert!(first == second && !first.entries.is_empty());
            first.state.provenance.is_complete
        };
        let whole = fs::read(temp.path().join(redo::FILE)).unwrap();
        let outcomes = [None, Some(&whole[..]), Some(&whole[..4096]), Some(&[])];
        assert_eq!(outcomes.map(is_complete_with), [false, true, false, false]);
        drop(disk);
        assert!(is_complete_with(Some(&[])));
    }

    #[test]
    fn a_log_that_was_set_aside_can_be_put_back() {
        let temp = tempfile::tempdir().unwrap();
        let (mut disk, image) = fill(temp.path());
        let (state, truncate_from) = (HardState { commit: 6, ..image.state }, Some(7));
        disk.persist(Write { set_aside: true, state, truncate_from, ..Write::default() }).unwrap();
        drop(disk);
        fs::copy(temp.path().join("log.redb.before-term-2"), temp.path().join(FILE)).unwrap();
        assert_eq!(reopen(temp.path()), image);
    }

    #[test]
    fn a_snapshot_counts_only_with_its_compaction_however_much_of_it_was_written_ahead() {
        let log_id = |index| LogId { term: 2, index };
        let data = Vec::from_iter((0..PART_BYTES * 5 / 2).map(|nth| (nth % 251) as u8));
        for ahead in [0, PART_BYTES, data.len()] {
            let temp = tempfile::tempdir().unwrap();
            let (mut disk, mut image) = fill(temp.path());
            let state = HardState { commit: 100, ..image.state };
            let entry = |index| LogEntry { log_id: log_id(index), data: vec![1] };
            let append =
                Write { state, entries: (8..=100).map(entry).collect(), ..Write::default() };
            disk.persist(append.clone()).unwrap();
            image.apply(&append);
            disk.snapshot_writer().write_ahead(log_id(90), &data[..ahead]).unwrap();
            disk.snapshot_writer().write_ahead(log_id(95), b"never used").unwrap();
            drop(disk);
            assert_eq!(reopen(temp.path()), image);

            let snapshot =
                Snapshot { log_id: log_id(90), data: data.clone(), ..Snapshot::default() };
            for snapshot in [Some(snapshot), None, None, None, None, None] {
                let write = Write { state, snapshot, ..Write::default() };
                Disk::open(temp.path(), &Hooks::default())
                    .unwrap()
                    .0
                    .persist(write.clone())
                    .unwrap();
                image.apply(&write);
                assert!(reopen(temp.path()) == image);
            }
            let database = Database::open(temp.path().join(FILE)).unwrap();
            let rows = database.begin_read().unwrap();
            assert_eq!(rows.open_table(PARTS).unwrap().len().unwrap(), 3);
            assert_eq!(rows.open_table(ENTRIES).unwrap().len().unwrap(), 10);
        }
    }

    #[test]
    fn every_damaged_log_is_kept() {
        let temp = tempfile::tempdir().unwrap();
        let damaged = [("log.redb.damaged", [0xab; 5000]), ("log.redb.damaged.2", [0xcd; 5000])];
        for (_, bytes) in damaged {
            fs::write(temp.path().join(FILE), bytes).unwrap();
            assert_eq!(reopen(temp.path()), Image::default());
        }
        for (name, bytes) in damaged {
            assert_eq!(fs::read(temp.path().join(name)).unwrap(), bytes);
        }
    }

    #[test]
    fn a_log_of_another_format_is_refused_and_left_in_place() {
        let temp = tempfile::tempdir().unwrap();
        let last = fill(temp.path()).1;
        let stamp = |format: u32| {
            write_single(&Database::open(temp.path().join(FILE)).unwrap(), FORMAT, &format)
                .unwrap();
        };
        stamp(FORMAT_VERSION + 1);
        let opened = Disk::open(temp.path(), &Hooks::default());
        assert!(matches!(opened, Err(OpenError::OtherFormat(_))));
        stamp(FORMAT_VERSION);
        assert_eq!(last, reopen(temp.path()));
    }

    /// Damages every kind of byte: redb's flags, header and commit slots, and then each page in
    /// use, at its start and throughout its contents. It also cuts the file short.
    #[test]
    fn a_damaged_log_is_read_whole_or_set_aside_but_never_as_an_older_one() {
        const FLAGS_AT: usize = 9;
        const HEADER_BYTES: usize = 320;
        const PAGE_BYTES: usize = 4096;

        // Thousands of syncs would take long on a real disk.
        let temp = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        let (path, aside) = (temp.path().join(FILE), temp.path().join("log.redb.damaged"));
        let (disk, image) = fill(temp.path());
        let after_a_crash = fs::read(&path).unwrap();
        drop(disk);
        // The redo file must make up for nothing.
        fs::write(temp.path().join(redo::FILE), vec![0; 1 << 20]).unwrap();
        for sound in [after_a_crash, fs::read(&path).unwrap()] {
            let is_sampled = |at: usize| at % PAGE_BYTES < 8 || at.is_multiple_of(251);
            let in_use = (HEADER_BYTES..sound.len()).filter(|&at| sound[at] != 0 && is_sampled(at));
            let flips = (0..HEADER_BYTES).chain(in_use).map(|at| (at, at % 8));
            let flipped = flips.chain((0..8).map(|bit| (FLAGS_AT, bit))).map(|(at, bit)| {
                let mut bytes = sound.clone();
                bytes[at] ^= 1 << bit;
                (format!("bit {bit} of byte {at} flipped"), bytes)
            });
            let cuts = (1..sound.len()).step_by(sound.len() / 20);
            let cut = cuts.map(|at| (format!("cut at byte {at}"), sound[..at].to_vec()));
            for (damage, bytes) in flipped.chain(cut) {
                fs::write(&path, bytes).unwrap();
                let read = reopen(temp.path());
                let was_set_aside = fs::remove_file(&aside).is_ok();
                let expected = if was_set_aside { &Image::default() } else { &image };
                assert!(read == *expected, "with {damage}, the log opened as another one");
            }
        }
    }

    #[test]
    fn golden_bytes_change_only_with_the_version() {
        use spareline_coordinator_core::machine::{ReplicatedState, StampedEntry};

        spareline_golden::Golden::new("FORMAT_VERSION", FORMAT_VERSION)
            .with::<RunLabel>("label")
            .with::<HardState>("raft's state")
            .with::<LogEntry>("raft's entry")
            .with::<Snapshot>("raft's snapshot")
            .with::<(Position, Write)>("a record of the redo file")
            .with::<StampedEntry>("an entry's data")
            .with::<ReplicatedState>("a snapshot's data")
            .check("golden/log.txt");
    }
}
