//! One file of a stored sum.
//!
//! A file is a row of equal slots, one for each block of the stripe. A slot holds the block's
//! length and checksum, and then its bytes. The checksum also covers the file's name and the
//! block's number, so a slot that was never written, or that belongs elsewhere, reads as damaged.
//! A finished file ends with the count of its blocks, the size of the largest, the total of their
//! checksums, and a mark. Earlier releases wrote only the mark, which is enough to serve a file.

use std::{
    collections::{BTreeMap, VecDeque},
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::Path,
};

use bytes::{Buf, Bytes};
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};
use spareline_protocol::{Chunk, StoredBlock, SumFile};

use crate::{direct::Run, shard_store::stamp::Stamp};

const HEADER_BYTES: usize = 8;
/// Follows the last block of a finished file.
const END_MARK: [u8; 8] = *b"finished";
pub const TRAILER_BYTES: usize = 12 + END_MARK.len();
/// No block is as large as this. The bound is for sizes that come from a peer.
const BLOCK_BYTES_MAX: u32 = 1 << 20;
/// A longer write is no faster, and its memory would leave the processor's cache.
const RUN_BYTES_MAX: u64 = 2 << 20;
/// A file with this many unsynced bytes is synced when the disk has nothing else to do. The sync that
/// a commit waits for then has little left to write.
const EARLY_SYNC_BYTES: usize = 8 << 20;

/// Work for an idle disk, the most urgent first. Each is short, so that it delays no task for long.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Chore {
    Sync,
    WriteRun,
    TakeBlock,
}

/// A file that is being written.
pub struct OpenFile {
    name: SumFile,
    file: File,
    block_bytes_max: u32,
    /// The latest slots, which the file does not have yet.
    run: Run,
    /// Where the last block ends, which may be before its slot does.
    end: u64,
    /// By block. A block that is written again replaces its checksum.
    checksums: BTreeMap<u32, u32>,
    /// See [`SumDiskTask::WriteIfIdle`](spareline_protocol::SumDiskTask::WriteIfIdle).
    put_off: VecDeque<(u32, Bytes)>,
    unsynced_bytes: usize,
    is_name_synced: bool,
}

impl OpenFile {
    /// For a `file` that is empty.
    pub fn new(file: File, name: SumFile, blocks: u32, block_bytes_max: u32) -> io::Result<Self> {
        let size_bytes = size_bytes(blocks, block_bytes_max);
        // Blocks come in any order, which would otherwise scatter them over the disk.
        let _ = fallocate(&file, FallocateFlags::KEEP_SIZE, 0, size_bytes);
        let run = Run::with_room(size_bytes.min(RUN_BYTES_MAX) as usize)?;
        let checksums = BTreeMap::new();
        Ok(Self {
            name,
            file,
            block_bytes_max,
            run,
            end: 0,
            checksums,
            put_off: VecDeque::new(),
            unsynced_bytes: 0,
            is_name_synced: false,
        })
    }

    pub fn write(&mut self, block: u32, bytes: &[u8]) -> io::Result<()> {
        // A bucket that was sent again often has the bytes that were written early.
        if self.checksums.get(&block).is_some_and(|&it| it == checksum(self.name, block, bytes)) {
            return Ok(());
        }
        let offset = offset(self.name, self.block_bytes_max, block);
        let slot =
            self.run.extend(&self.file, offset, slot_bytes(self.block_bytes_max) as usize)?;
        let (header, room) = slot.split_at_mut(HEADER_BYTES);
        let (copy, padding) = room.split_at_mut_checked(bytes.len()).ok_or_else(damaged)?;
        copy.copy_from_slice(bytes);
        padding.fill(0);
        // The trainer may be writing to an early block again, so only the copy can be relied on.
        let checksum = checksum(self.name, block, copy);
        header.copy_from_slice([bytes.len() as u32, checksum].map(u32::to_le_bytes).as_flattened());
        self.end = self.end.max(offset + (HEADER_BYTES + bytes.len()) as u64);
        self.checksums.insert(block, checksum);
        self.unsynced_bytes += bytes.len();
        Ok(())
    }

    pub fn write_if_absent(&mut self, block: u32, bytes: &[u8]) -> io::Result<()> {
        if self.checksums.contains_key(&block) { Ok(()) } else { self.write(block, bytes) }
    }

    pub fn put_off(&mut self, block: u32, bytes: Bytes) {
        self.put_off.push_back((block, bytes));
    }

    /// The most urgent of what an idle disk could do for this file.
    pub fn chore(&self) -> Option<Chore> {
        if !self.is_name_synced || self.unsynced_bytes >= EARLY_SYNC_BYTES {
            Some(Chore::Sync)
        } else if self.run.is_worth_writing() {
            Some(Chore::WriteRun)
        } else {
            (!self.put_off.is_empty()).then_some(Chore::TakeBlock)
        }
    }

    pub fn do_chore(&mut self, chore: Chore, folder: &Path) -> io::Result<()> {
        match chore {
            Chore::Sync => self.sync(folder),
            Chore::WriteRun => self.run.write(&self.file),
            // An early version must never replace the final one.
            Chore::TakeBlock => match self.put_off.pop_front() {
                Some((block, bytes)) => self.write_if_absent(block, &bytes),
                None => Ok(()),
            },
        }
    }

    fn sync(&mut self, folder: &Path) -> io::Result<()> {
        self.run.write(&self.file)?;
        if std::mem::take(&mut self.unsynced_bytes) > 0 {
            self.file.sync_data()?;
        }
        if !std::mem::replace(&mut self.is_name_synced, true) {
            File::open(folder)?.sync_all()?;
        }
        Ok(())
    }

    /// Makes the file durable, and returns the total of its blocks' checksums.
    pub fn finish(mut self, folder: &Path) -> io::Result<u32> {
        self.run.write(&self.file)?;
        let checksum = self.checksums.values().fold(0u32, |sum, it| sum.wrapping_add(*it));
        let fields = [self.checksums.len() as u32, self.block_bytes_max, checksum];
        let trailer = [fields.map(u32::to_le_bytes).as_flattened(), &END_MARK].concat();
        self.file.write_all_at(&trailer, self.end)?;
        self.file.set_len(self.end + trailer.len() as u64)?;
        self.unsynced_bytes += trailer.len();
        self.sync(folder)?;
        Stamp::backdate(&self.file);
        drop_pages(&self.file);
        Ok(checksum)
    }
}

/// The total of the checksums, if the file has every block that it was finished with.
/// `pace` is told the size of each block that has been read.
pub fn verify(file: &File, name: SumFile, pace: impl Fn(usize)) -> io::Result<u32> {
    let [count, block_bytes_max, expected] = trailer(file)?;
    let (Chunk { index, of }, mut total) = (name.stripe, 0u32);
    for block in (index..u32::MAX).step_by(of as usize).take(count as usize) {
        let block = read_block(file, name, block_bytes_max, block)?;
        total = total.wrapping_add(block.checksum);
        pace(block.bytes.len());
    }
    if total != expected {
        return Err(damaged());
    }
    Ok(total)
}

/// Like [`verify`], but from the disk itself. A file that has only the mark can be served, and passes.
pub fn scrub(path: &Path, name: SumFile, pace: impl Fn(usize)) -> io::Result<()> {
    if !is_finished(path)? {
        return Err(damaged());
    }
    let file = File::open(path)?;
    let Some(body_bytes) = file.metadata()?.len().checked_sub(TRAILER_BYTES as u64) else {
        return Ok(());
    };
    let [count, block_bytes_max, _] = trailer(&file)?;
    if block_bytes_max > BLOCK_BYTES_MAX
        || body_bytes.div_ceil(slot_bytes(block_bytes_max)) != u64::from(count)
    {
        return Ok(());
    }
    drop_pages(&file);
    let outcome = verify(&file, name, pace);
    drop_pages(&file);
    outcome.map(drop)
}

/// A sum is hardly ever read, so its pages should not push others out of the cache.
fn drop_pages(file: &File) {
    let _ = fadvise(file, 0, None, Advice::DontNeed);
}

fn trailer(file: &File) -> io::Result<[u32; 3]> {
    let trailer = last_bytes::<TRAILER_BYTES>(file)?;
    let mut fields = &trailer[..];
    Ok([(); 3].map(|()| fields.get_u32_le()))
}

/// Without the trailer.
pub fn size_bytes(blocks: u32, block_bytes_max: u32) -> u64 {
    u64::from(blocks) * slot_bytes(block_bytes_max.min(BLOCK_BYTES_MAX))
}

pub fn read_block(
    file: &File,
    name: SumFile,
    block_bytes_max: u32,
    block: u32,
) -> io::Result<StoredBlock> {
    let (mut header, offset) = ([0; HEADER_BYTES], offset(name, block_bytes_max, block));
    file.read_exact_at(&mut header, offset)?;
    let mut header = &header[..];
    let (size_bytes, logged) = (header.get_u32_le(), header.get_u32_le());
    if size_bytes > block_bytes_max.min(BLOCK_BYTES_MAX) {
        return Err(damaged());
    }
    let mut bytes = vec![0; size_bytes as usize];
    file.read_exact_at(&mut bytes, offset + HEADER_BYTES as u64)?;
    let checksum = checksum(name, block, &bytes);
    let block = StoredBlock { block, checksum, bytes: Bytes::from(bytes) };
    if checksum == logged { Ok(block) } else { Err(damaged()) }
}

fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a block is damaged")
}

pub fn is_finished(path: &Path) -> io::Result<bool> {
    Ok(last_bytes(&File::open(path)?)? == END_MARK)
}

fn last_bytes<const N: usize>(file: &File) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    file.read_exact_at(&mut bytes, file.metadata()?.len().saturating_sub(N as u64))?;
    Ok(bytes)
}

fn slot_bytes(block_bytes_max: u32) -> u64 {
    HEADER_BYTES as u64 + u64::from(block_bytes_max)
}

fn offset(file: SumFile, block_bytes_max: u32, block: u32) -> u64 {
    u64::from(block / file.stripe.of).saturating_mul(slot_bytes(block_bytes_max))
}

fn checksum(file: SumFile, block: u32, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    let tags = [file.step.0, file.generation.0, file.rank.0.into(), block.into()];
    hasher.update(tags.map(u64::to_le_bytes).as_flattened());
    hasher.update(bytes);
    hasher.finalize()
}
