//! Fills one file, straight from the trainer's memory and past the page cache.
//!
//! The trainer may be overwriting an early block while the disk reads it. That leaves rubbish in the slot,
//! but the host then writes the block again. A final block keeps the trainer from reusing its memory, so
//! the file holds on to that version until the write has returned.

use std::{
    collections::{BTreeMap, VecDeque},
    fs::File,
    io,
    path::Path,
};

use bytes::Bytes;
use rustix::fs::{FallocateFlags, fallocate};
use spareline_protocol::SumFile;

use super::format::{
    Entry, Index, Slots, UNCOPIED_BYTES_MIN, checksum, damaged, drop_pages, halved,
};
use crate::{
    direct::{self, ALIGNMENT, Run},
    shard_store::stamp::Stamp,
};

/// A longer write is no faster, and would delay the next task.
const RUN_BYTES_MAX: usize = 2 << 20;
/// For blocks that no commit waits for.
const IDLE_RUN_BYTES_MAX: usize = 384 << 10;
/// How many unsynced bytes an idle disk leaves at the end of a file, and at its beginning.
const EARLY_SYNC_BYTES_MIN: usize = 2 << 20;
const EARLY_SYNC_BYTES_MAX: usize = 8 << 20;

/// Work for an idle disk, the most urgent first. Each is short, so that it delays no task for long.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Chore {
    Sync,
    Write,
    WritePutOff,
}

/// A file that is being written.
pub struct OpenFile {
    name: SumFile,
    file: File,
    slots: Slots,
    /// The blocks that the file is to get next, by number.
    due: BTreeMap<u32, Bytes>,
    /// See [`SumDiskTask::WriteIfIdle`](spareline_protocol::SumDiskTask::WriteIfIdle).
    put_off: VecDeque<(u32, Bytes)>,
    /// By block. A block that is written again replaces its entry.
    written: BTreeMap<u32, Entry>,
    unsynced_bytes: usize,
    is_name_synced: bool,
}

impl OpenFile {
    /// For a `file` that is empty, or that has the right size already.
    pub fn new(file: File, name: SumFile, slots: Slots) -> io::Result<Self> {
        if file.metadata()?.len() == 0 {
            // Blocks come in any order, which would otherwise scatter them over the disk.
            let _ = fallocate(&file, FallocateFlags::empty(), 0, slots.file_bytes());
        }
        direct::write_past_cache(&file);
        let (due, put_off, written) = Default::default();
        Ok(Self {
            name,
            file,
            slots,
            due,
            put_off,
            written,
            unsynced_bytes: 0,
            is_name_synced: false,
        })
    }

    pub fn write(&mut self, block: u32, bytes: Bytes) {
        self.due.insert(block, bytes);
    }

    /// An early version that is still due gives way, because it does not keep its memory from being reused.
    pub fn write_if_absent(&mut self, block: u32, bytes: Bytes) {
        if self.due.contains_key(&block) || !self.written.contains_key(&block) {
            self.write(block, bytes);
        }
    }

    pub fn put_off(&mut self, block: u32, bytes: Bytes) {
        self.put_off.push_back((block, bytes));
    }

    /// The most urgent of what an idle disk could do for this file.
    pub fn chore(&self) -> Option<Chore> {
        if !self.is_name_synced || self.is_early_sync_due() {
            Some(Chore::Sync)
        } else if !self.due.is_empty() {
            Some(Chore::Write)
        } else {
            (!self.put_off.is_empty()).then_some(Chore::WritePutOff)
        }
    }

    /// An idle disk syncs, so that the sync that a commit waits for has little left to write. It does
    /// so more often as the file fills, because that last sync must also wait for one in progress.
    fn is_early_sync_due(&self) -> bool {
        let blocks_left = (self.slots.count as usize).saturating_sub(self.written.len());
        let bytes_left = blocks_left * self.slots.block_bytes_max as usize;
        let limit = (bytes_left / 2).clamp(EARLY_SYNC_BYTES_MIN, EARLY_SYNC_BYTES_MAX);
        // A file that has all of its blocks is about to be finished.
        self.unsynced_bytes >= if blocks_left == 0 { EARLY_SYNC_BYTES_MAX } else { limit }
    }

    pub fn do_chore(&mut self, chore: Chore, folder: &Path) -> io::Result<()> {
        if chore == Chore::Sync {
            return self.sync(folder);
        }
        let mut taken_bytes = 0;
        while chore == Chore::WritePutOff
            && taken_bytes < IDLE_RUN_BYTES_MAX
            && let Some((block, bytes)) = self.put_off.pop_front()
        {
            // An early version must never replace the final one.
            if !self.written.contains_key(&block) {
                taken_bytes += bytes.len();
                self.due.entry(block).or_insert(bytes);
            }
        }
        self.take_run()?.write(&self.file)
    }

    /// Makes the file durable, and returns the total of its blocks' checksums.
    pub fn finish(mut self, serial: u64, folder: &Path) -> io::Result<u32> {
        let mut run = self.take_run()?;
        while !self.due.is_empty() {
            run.write(&self.file)?;
            run = self.take_run()?;
        }
        if self.written.len() != self.slots.count as usize {
            return Err(damaged());
        }
        let entries = self.written.values().copied().collect();
        let index = Index { slots: self.slots, serial, entries };
        let bytes = index.encode(self.name);
        run.push_copy(&self.file, self.slots.file_bytes() - bytes.len() as u64, &bytes)?;
        run.write(&self.file)?;
        self.unsynced_bytes += bytes.len();
        self.sync(folder)?;
        Stamp::backdate(&self.file);
        drop_pages(&self.file);
        Ok(index.total())
    }

    /// Takes the first blocks that are due. The caller must write what this returns.
    fn take_run(&mut self) -> io::Result<Run> {
        let (mut run, mut run_bytes) = (Run::default(), 0);
        while run_bytes < RUN_BYTES_MAX
            && let Some((block, bytes)) = self.due.pop_first()
        {
            let slot = self.slots.of(self.name, block)?;
            let offset = self.slots.offset(slot);
            if bytes.len() > self.slots.block_bytes_max as usize {
                return Err(damaged());
            }
            let (checksum, halves) = (checksum(self.name, block, &bytes), halved(&bytes));
            let stored = halves.as_deref().unwrap_or(&bytes);
            let mut skipped_bytes = 0;
            if halves.is_none() && bytes.len() >= UNCOPIED_BYTES_MIN {
                skipped_bytes = (bytes.as_ptr().addr() % ALIGNMENT) as u16;
                run.push(&self.file, offset + u64::from(skipped_bytes), &bytes)?;
            } else {
                run.push_copy(&self.file, offset, stored)?;
            }
            run.pad_to(&self.file, self.slots.offset(slot + 1))?;
            run_bytes += stored.len();
            let (size_bytes, is_halved) = (bytes.len() as u32, halves.is_some());
            self.written.insert(block, Entry { size_bytes, checksum, skipped_bytes, is_halved });
        }
        self.unsynced_bytes += run_bytes;
        Ok(run)
    }

    fn sync(&mut self, folder: &Path) -> io::Result<()> {
        if std::mem::take(&mut self.unsynced_bytes) > 0 {
            self.file.sync_data()?;
        }
        if !std::mem::replace(&mut self.is_name_synced, true) {
            File::open(folder)?.sync_all()?;
        }
        Ok(())
    }
}

/// Keeps a file that is to be reused from looking finished, even to a reader that checks no seal.
pub fn erase_footer(file: &File) -> io::Result<()> {
    let (last_byte, mut run) = (file.metadata()?.len().saturating_sub(1), Run::default());
    direct::write_past_cache(file);
    run.push_copy(file, last_byte, &[0])?;
    run.write(file)
}

#[cfg(test)]
mod tests {
    use spareline_protocol::{Chunk, Generation, Rank, Step};

    use super::*;

    const BLOCK_BYTES: usize = 200_000;
    const NAME: SumFile = SumFile {
        step: Step(7),
        generation: Generation(3),
        rank: Rank(0),
        stripe: Chunk { index: 0, of: 1 },
    };

    /// Fills a file of one block. Returns that block as it reads back, and how much of the slot
    /// it takes.
    fn written(fill: impl FnOnce(&mut OpenFile, &Path)) -> (Bytes, usize) {
        let folder = tempfile::tempdir().unwrap();
        let (path, slots) = (folder.path().join("sum"), Slots::new(1, BLOCK_BYTES as u32));
        let mut open = OpenFile::new(File::create(&path).unwrap(), NAME, slots).unwrap();
        fill(&mut open, folder.path());
        open.finish(1, folder.path()).unwrap();
        let file = File::open(&path).unwrap();
        let block = Index::read(&file, NAME).unwrap().unwrap().read_block(&file, NAME, 0).unwrap();
        let last = std::fs::read(path).unwrap()[..BLOCK_BYTES].iter().rposition(|&it| it != 0);
        (block.bytes, last.unwrap() + 1)
    }

    #[test]
    fn a_block_reads_back_wherever_it_lay_in_memory_and_whatever_was_in_its_slot() {
        let memory = Bytes::from_iter((0..BLOCK_BYTES + 2 * ALIGNMENT).map(|it| (it % 251) as u8));
        let first_page = memory.as_ptr().addr().wrapping_neg() % ALIGNMENT;
        for skipped in [0, 1, 1000, ALIGNMENT - 1] {
            let block = memory.slice(first_page + skipped..).slice(..BLOCK_BYTES);
            let (read, _) = written(|open, folder| {
                open.write(0, vec![9; BLOCK_BYTES].into());
                open.do_chore(Chore::Write, folder).unwrap();
                open.write(0, block.clone());
            });
            assert!(read == block, "{skipped}");
        }
    }

    #[test]
    fn a_sum_that_has_travelled_as_bfloat16_takes_half_the_writes() {
        let mut floats = [0, 0, 1, 2].repeat(BLOCK_BYTES / 4);
        let write = |floats: &[u8]| written(|open, _| open.write(0, floats.to_vec().into()));
        assert!(write(&floats) == (floats.clone().into(), BLOCK_BYTES / 2));
        floats[BLOCK_BYTES - 4] = 1;
        assert!(write(&floats).0 == floats);
    }

    #[test]
    fn the_final_version_of_a_block_keeps_its_memory_until_the_block_is_written() {
        let [early, last] = [(); 2].map(|()| Bytes::from(vec![1; BLOCK_BYTES]));
        written(|open, folder| {
            open.write(0, early.clone());
            open.write_if_absent(0, last.clone());
            assert!(early.is_unique() && !last.is_unique());
            open.do_chore(Chore::Write, folder).unwrap();
            assert!(last.is_unique());
        });
    }
}
