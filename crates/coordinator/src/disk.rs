//! The replicated log on disk: one redb file, and one sync for each write.

use std::{fs, io, panic::catch_unwind, path::Path};

use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, TableError};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use spareline_consensus::{Image, Write};
use spareline_node::{Hooks, write_atomically};
use spareline_protocol::{Refusal, RunId, RunSpec};

/// Goes up with every change to what the log holds, be it here, in an entry or in the ledger.
const FORMAT_VERSION: u32 = 1;

const FILE: &str = "log.redb";
const DAMAGED_FILE: &str = "log.redb.damaged";
const ROOM_FILE: &str = "room";
const ROOM_BYTES: usize = 1 << 20;
/// The log is read once, at the start.
const CACHE_BYTES: usize = 8 << 20;

const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
/// Each has a table of its own, or every write would copy the page that holds the snapshot.
const STATE: Single = TableDefinition::new("state");
const SNAPSHOT: Single = TableDefinition::new("snapshot");
const LABEL: Single = TableDefinition::new("label");
const FORMAT: Single = TableDefinition::new("format");
type Single = TableDefinition<'static, (), &'static [u8]>;

/// Says which run a log belongs to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Label {
    pub run: RunId,
    pub spec: RunSpec,
    pub coordinators: Vec<String>,
}

pub struct Disk {
    database: Database,
    hooks: Hooks,
}

#[derive(Debug, Default, PartialEq)]
pub struct Contents {
    pub image: Image,
    /// Missing until the run's first entry has committed.
    pub label: Option<Label>,
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// A sound log that this version would misread. It must not be taken for a damaged one.
    #[error(transparent)]
    OtherFormat(Refusal),
    /// This may pass, as when the disk is full.
    #[error(transparent)]
    Disk(redb::Error),
}

impl<E: Into<redb::Error>> From<E> for OpenError {
    fn from(error: E) -> Self {
        Self::Disk(error.into())
    }
}

impl Disk {
    /// Reads and checks the whole log. A damaged one is moved aside and counts as an empty disk,
    /// which the gate knows how to deal with.
    pub fn open(folder: &Path, hooks: &Hooks) -> Result<(Self, Contents), OpenError> {
        hooks.check_disk()?;
        let path = folder.join(FILE);
        let loaded =
            catch_unwind(|| load(&path)).unwrap_or_else(|_| Err(damaged("unreadable").into()));
        let (database, contents) = match loaded {
            Err(OpenError::Disk(error)) if is_damage(&error) => {
                let aside = folder.join(DAMAGED_FILE);
                tracing::warn!(%error, moved_to = %aside.display(), "the log is damaged; starting with none");
                fs::rename(&path, aside)?;
                load(&path)?
            }
            loaded => loaded?,
        };
        // A new file's name must survive a power cut too.
        fs::File::open(folder)?.sync_all()?;
        Ok((Self { database, hooks: hooks.clone() }, contents))
    }

    /// Whether there is room to go on. A write to the log proves nothing, as it may reuse pages.
    pub fn check_room(folder: &Path, hooks: &Hooks) -> io::Result<()> {
        hooks.check_disk()?;
        let path = folder.join(ROOM_FILE);
        write_atomically(&path, &vec![1; ROOM_BYTES])?;
        fs::remove_file(path)
    }

    /// Returns once the write is durable. After an error, the disk must be opened again.
    pub fn persist(&self, write: &Write) -> Result<(), redb::Error> {
        self.hooks.check_disk()?;
        let transaction = self.database.begin_write()?;
        transaction.open_table(STATE)?.insert((), &*encode(&write.state))?;
        let mut entries = transaction.open_table(ENTRIES)?;
        if let Some(snapshot) = &write.snapshot {
            transaction.open_table(SNAPSHOT)?.insert((), &*encode(snapshot))?;
            entries.retain_in(..=snapshot.mark.index, |_, _| false)?;
        }
        if let Some(from) = write.truncate_from {
            entries.retain_in(from.., |_, _| false)?;
        }
        for entry in &write.entries {
            entries.insert(entry.mark.index, &*encode(entry))?;
        }
        drop(entries);
        Ok(transaction.commit()?)
    }

    pub fn label(&self, label: &Label) -> Result<(), redb::Error> {
        self.hooks.check_disk()?;
        write_single(&self.database, LABEL, label)
    }
}

impl Label {
    /// Refuses to go on with this log under another run's configuration.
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
                format!("groups = {}", spec.groups),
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
        Ok(())
    }
}

fn load(path: &Path) -> Result<(Database, Contents), OpenError> {
    let mut builder = Database::builder();
    let database =
        builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true).create(path)?;
    let format = read_single::<u32>(&database.begin_read()?, FORMAT)?;
    match format {
        Some(FORMAT_VERSION) => {}
        Some(other) => return Err(OpenError::OtherFormat(other_format(path, other))),
        None => write_single(&database, FORMAT, &FORMAT_VERSION)?,
    }
    let transaction = database.begin_read()?;
    let mut image = Image {
        state: read_single(&transaction, STATE)?.unwrap_or_default(),
        snapshot: read_single(&transaction, SNAPSHOT)?.unwrap_or_default(),
        entries: Vec::new(),
    };
    match transaction.open_table(ENTRIES) {
        Err(TableError::TableDoesNotExist(_)) => {}
        table => {
            for row in table?.iter()? {
                image.entries.push(decode(row?.1.value())?);
            }
        }
    }
    if !image.is_well_formed() {
        return Err(damaged("its entries do not form a log").into());
    }
    let label = read_single(&transaction, LABEL)?;
    drop(transaction);
    Ok((database, Contents { image, label }))
}

fn other_format(path: &Path, format: u32) -> Refusal {
    Refusal::new(
        format!(
            "{} has format {format}, but this Spareline reads format {FORMAT_VERSION}",
            path.display()
        ),
        "use the version of Spareline that wrote it, or start a new run with --from-store",
    )
}

fn write_single(
    database: &Database,
    table: Single,
    value: &impl Serialize,
) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    transaction.open_table(table)?.insert((), &*encode(value))?;
    Ok(transaction.commit()?)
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

/// An error of the system's says nothing about the file, which must then stay where it is.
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
    use proptest::prelude::*;
    use spareline_consensus::{Entry, HardState, Snapshot};
    use spareline_protocol::Mark;

    use super::*;

    /// Appends, truncates and compacts. Returns the image after each write.
    fn fill(folder: &Path) -> Vec<Image> {
        let entry =
            |term, index| Entry { mark: Mark { term, index }, data: vec![index as u8; 900] };
        let state = |term, commit| HardState { term, vote: None, commit };
        let snapshot = Snapshot {
            mark: Mark { term: 1, index: 4 },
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
        let (disk, Contents { mut image, .. }) = Disk::open(folder, &Hooks::default()).unwrap();
        let mut images = vec![image.clone()];
        for write in writes {
            disk.persist(&write).unwrap();
            image.apply(&write);
            images.push(image.clone());
        }
        images
    }

    fn reopen(folder: &Path) -> Image {
        Disk::open(folder, &Hooks::default()).unwrap().1.image
    }

    #[test]
    fn what_was_written_is_read_back() {
        let temp = tempfile::tempdir().unwrap();
        assert_eq!(fill(temp.path()).pop(), Some(reopen(temp.path())));
    }

    #[test]
    fn a_file_that_is_no_log_is_kept_aside() {
        let temp = tempfile::tempdir().unwrap();
        fs::write(temp.path().join(FILE), [0xab; 5000]).unwrap();
        assert_eq!(reopen(temp.path()), Image::default());
        assert_eq!(fs::read(temp.path().join(DAMAGED_FILE)).unwrap(), [0xab; 5000]);
    }

    #[test]
    fn a_log_of_another_format_is_refused_and_left_in_place() {
        let temp = tempfile::tempdir().unwrap();
        let last = fill(temp.path()).pop();
        let stamp = |format: u32| {
            write_single(&Database::open(temp.path().join(FILE)).unwrap(), FORMAT, &format)
                .unwrap();
        };
        stamp(FORMAT_VERSION + 1);
        let opened = Disk::open(temp.path(), &Hooks::default());
        assert!(matches!(opened, Err(OpenError::OtherFormat(_))));
        stamp(FORMAT_VERSION);
        assert_eq!(last, Some(reopen(temp.path())));
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(128))]

        #[test]
        fn a_damaged_log_reads_as_an_earlier_one(at: prop::sample::Index, bit in 0..8u8, cut: bool) {
            let temp = tempfile::tempdir().unwrap();
            let images = fill(temp.path());
            let path = temp.path().join(FILE);
            let mut bytes = fs::read(&path).unwrap();
            let used: Vec<_> = (0..bytes.len()).filter(|&n| bytes[n] != 0).collect();
            let at = *at.get(&used);
            bytes[at] ^= 1u8 << bit;
            bytes.truncate(if cut { at } else { usize::MAX });
            fs::write(&path, bytes).unwrap();
            prop_assert!(images.contains(&reopen(temp.path())));
        }
    }
}
