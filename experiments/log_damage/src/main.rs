//! Compares three ways to commit to redb. `journal/a-damaged-log.md` has the results.
//!
//!     cargo run --release -- FOLDER_ON_THE_DISK_TO_MEASURE

use std::{fs, panic, path::Path, time::Instant};

use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};

const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
const WRITES: u64 = 20;
/// redb's header and its two commit slots. Every bit of these is flipped in turn.
const HEADER_BYTES: usize = 320;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Commit {
    OnePhase,
    TwoPhase,
    /// A one-phase commit, followed by an empty one.
    Twice,
}

fn append(database: &Database, how: Commit, index: u64) {
    let mut transaction = database.begin_write().unwrap();
    transaction.set_two_phase_commit(how == Commit::TwoPhase);
    transaction.open_table(ENTRIES).unwrap().insert(index, &[index as u8; 200][..]).unwrap();
    transaction.commit().unwrap();
    if how == Commit::Twice {
        database.begin_write().unwrap().commit().unwrap();
    }
}

fn last_index(path: &Path, checks_integrity: bool) -> Result<u64, redb::Error> {
    let database = Database::builder().set_check_integrity_on_open(checks_integrity).open(path)?;
    let table = database.begin_read()?.open_table(ENTRIES)?;
    let mut last = 0;
    for row in table.iter()? {
        last = row?.0.value();
    }
    Ok(last)
}

/// Flips bits in the file that a killed process leaves, or in that of a clean shutdown.
fn flip(how: Commit, is_killed: bool, checks_integrity: bool) {
    let path = Path::new("/dev/shm").join(format!("log-damage-{}", std::process::id()));
    let database = Database::create(&path).unwrap();
    (1..=WRITES).for_each(|index| append(&database, how, index));
    let killed = fs::read(&path).unwrap();
    drop(database);
    let sound = if is_killed { killed } else { fs::read(&path).unwrap() };

    let header = (0..HEADER_BYTES).flat_map(|at| (0..8).map(move |bit| (at, bit)));
    let pages = (HEADER_BYTES..sound.len()).filter(|&at| sound[at] != 0).step_by(17);
    let (mut whole, mut reported, mut older) = (0, 0, 0);
    for (at, bit) in header.chain(pages.map(|at| (at, at % 8))) {
        let mut bytes = sound.clone();
        bytes[at] ^= 1 << bit;
        fs::write(&path, bytes).unwrap();
        match panic::catch_unwind(|| last_index(&path, checks_integrity)) {
            Ok(Ok(WRITES)) => whole += 1,
            Ok(Ok(_)) => older += 1,
            _ => reported += 1,
        }
    }
    fs::remove_file(path).unwrap();
    println!(
        "{how:?} killed={is_killed} integrity_check={checks_integrity}: \
         {whole} opened at the last write, {reported} reported, {older} opened as another log"
    );
}

/// The designs take turns, so that all of them meet the same load on the disk.
fn time(folder: &Path, designs: [Commit; 3]) {
    let path = |how| folder.join(format!("{how:?}.redb"));
    let mut runs = designs.map(|how| (how, Database::create(path(how)).unwrap(), Vec::new()));
    for index in 0..2000 {
        for (how, database, times) in &mut runs {
            let began = Instant::now();
            append(database, *how, index);
            times.push(began.elapsed());
        }
    }
    for (how, _, mut times) in runs {
        times.sort();
        let (median, p99) = (times[times.len() / 2], times[times.len() * 99 / 100]);
        println!("{how:?}: a write takes {median:.0?} at the median, and {p99:.0?} at p99");
        fs::remove_file(path(how)).unwrap();
    }
}

fn main() {
    let folder = std::env::args().nth(1).expect("pass a folder on the disk to measure");
    let designs = [Commit::OnePhase, Commit::TwoPhase, Commit::Twice];
    time(Path::new(&folder), designs);
    panic::set_hook(Box::new(|_| {}));
    for how in designs {
        for (is_killed, checks_integrity) in [(true, false), (true, true), (false, true)] {
            flip(how, is_killed, checks_integrity);
        }
    }
}
