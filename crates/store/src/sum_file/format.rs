//! The format of one file of a stored sum.
//!
//! ```text
//! │ slot │ slot │ ... │ zeros, index, footer │
//! ```
//!
//! A file has one slot of whole pages for each block of the stripe, so its size is known from the start.
//! The index gives each block's checksum and its place in the slot. The footer's seal covers the index and
//! the file's name. A reused file still holds an earlier step, and a power cut may leave any mix of old and
//! new pages. But an old index has the seal of another name, and an old block has another checksum.

use std::{fs::File, io, os::unix::fs::FileExt};

use bytes::{Buf, BufMut, Bytes};
use rustix::fs::{Advice, fadvise};
use spareline_protocol::{StoredBlock, SumFile};

use crate::direct::ALIGNMENT;

/// The last bytes of a finished file, in all releases.
pub const END_MARK: [u8; 8] = *b"finished";
const ENTRY_BYTES: usize = 12;
/// The serial, the count of blocks, the size of the largest, the seal and the mark.
const FOOTER_BYTES: usize = 8 + 4 + 4 + 4 + END_MARK.len();
/// No block is as large as this. The bound is for sizes that come from a peer.
pub const BLOCK_BYTES_MAX: u32 = 1 << 20;
/// A block of this size is written from where it lies in memory, so its slot has a page to spare.
pub const UNCOPIED_BYTES_MIN: usize = 64 << 10;

/// Where things lie in a file.
#[derive(Clone, Copy)]
pub struct Slots {
    pub count: u32,
    pub block_bytes_max: u32,
}

impl Slots {
    pub fn new(count: u32, block_bytes_max: u32) -> Self {
        Self { count, block_bytes_max: block_bytes_max.min(BLOCK_BYTES_MAX) }
    }

    /// The slot of this block, unless the block belongs in another file.
    pub fn of(self, name: SumFile, block: u32) -> io::Result<u32> {
        let (slot, stripe) = (block / name.stripe.of, block % name.stripe.of);
        (stripe == name.stripe.index && slot < self.count).then_some(slot).ok_or_else(damaged)
    }

    /// The index follows the last slot.
    pub fn offset(self, slot: u32) -> u64 {
        let bytes = self.block_bytes_max as usize;
        let spare_page = if bytes >= UNCOPIED_BYTES_MIN { ALIGNMENT } else { 0 };
        u64::from(slot) * (bytes.next_multiple_of(ALIGNMENT) + spare_page) as u64
    }

    pub fn file_bytes(self) -> u64 {
        self.offset(self.count) + self.index_bytes().next_multiple_of(ALIGNMENT as u64)
    }

    /// With the footer.
    fn index_bytes(self) -> u64 {
        u64::from(self.count) * ENTRY_BYTES as u64 + FOOTER_BYTES as u64
    }
}

/// What the index says of one block.
#[derive(Clone, Copy)]
pub struct Entry {
    /// Both are those of the block in the sum, however it is stored.
    pub size_bytes: u32,
    pub checksum: u32,
    /// How far into its slot the block begins.
    pub skipped_bytes: u16,
    /// Whether the slot has only the upper half of each float, since all lower halves are zero. That is
    /// so in a sum that has travelled as bfloat16.
    pub is_halved: bool,
}

pub struct Index {
    pub slots: Slots,
    /// A disk numbers its files as it finishes them.
    pub serial: u64,
    pub entries: Vec<Entry>,
}

impl Index {
    /// The last bytes of the file.
    pub fn encode(&self, name: SumFile) -> Vec<u8> {
        let mut bytes = Vec::new();
        for entry in &self.entries {
            bytes.put_u32_le(entry.size_bytes);
            bytes.put_u32_le(entry.checksum);
            bytes.put_u16_le(entry.skipped_bytes);
            bytes.put_u16_le(entry.is_halved.into());
        }
        bytes.put_u64_le(self.serial);
        bytes.put_u32_le(self.slots.count);
        bytes.put_u32_le(self.slots.block_bytes_max);
        bytes.put_u32_le(seal(name, &bytes));
        bytes.put_slice(&END_MARK);
        bytes
    }

    /// `None` unless the file ends with an index that was sealed under this name.
    pub fn read(file: &File, name: SumFile) -> io::Result<Option<Self>> {
        let file_bytes = file.metadata()?.len();
        if file_bytes < ALIGNMENT as u64 {
            return Ok(None);
        }
        let mut footer = &last_bytes(file, FOOTER_BYTES)?[..];
        let serial = footer.get_u64_le();
        let slots = Slots::new(footer.get_u32_le(), footer.get_u32_le());
        if slots.file_bytes() != file_bytes {
            return Ok(None);
        }
        let bytes = last_bytes(file, slots.index_bytes() as usize)?;
        let mut rest = &bytes[..];
        let entry = |_| Entry {
            size_bytes: rest.get_u32_le(),
            checksum: rest.get_u32_le(),
            skipped_bytes: rest.get_u16_le(),
            is_halved: rest.get_u16_le() != 0,
        };
        let index = Self { slots, serial, entries: (0..slots.count).map(entry).collect() };
        Ok((index.encode(name) == bytes).then_some(index))
    }

    /// The total of the blocks' checksums.
    pub fn total(&self) -> u32 {
        self.entries.iter().fold(0, |total, it| total.wrapping_add(it.checksum))
    }

    pub fn read_block(&self, file: &File, name: SumFile, block: u32) -> io::Result<StoredBlock> {
        let slot = self.slots.of(name, block)?;
        let entry = self.entries[slot as usize];
        let size_bytes = entry.size_bytes.min(self.slots.block_bytes_max) as usize;
        let mut bytes = vec![0; if entry.is_halved { size_bytes / 2 } else { size_bytes }];
        file.read_exact_at(&mut bytes, self.slots.offset(slot) + u64::from(entry.skipped_bytes))?;
        if entry.is_halved {
            let floats = bytes.as_chunks().0.iter().map(|&[low, high]| [0, 0, low, high]);
            bytes = Vec::from_iter(floats).into_flattened();
        }
        checked(name, block, bytes, entry.checksum)
    }

    pub fn verify(&self, file: &File, name: SumFile, pace: impl Fn(usize)) -> io::Result<u32> {
        for block in blocks_of(name, self.slots.count) {
            pace(self.read_block(file, name, block)?.bytes.len());
        }
        Ok(self.total())
    }
}

/// The upper half of each float, if those are all that the block has.
pub fn halved(block: &[u8]) -> Option<Vec<u8>> {
    let (floats, rest) = block.as_chunks::<4>();
    let is_clear = |some: &[[u8; 4]]| {
        some.iter().fold(0, |bits, &it| bits | u32::from_le_bytes(it)) & 0xffff == 0
    };
    let upper_halves =
        floats.iter().map(|&it| ((u32::from_le_bytes(it) >> 16) as u16).to_le_bytes());
    (rest.is_empty() && floats.chunks(256).all(is_clear))
        .then(|| Vec::from_iter(upper_halves).into_flattened())
}

/// A sum is hardly ever read, so its pages should not push others out of the cache.
pub fn drop_pages(file: &File) {
    let _ = fadvise(file, 0, None, Advice::DontNeed);
}

pub fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a block is damaged")
}

pub fn blocks_of(name: SumFile, count: u32) -> impl Iterator<Item = u32> {
    (name.stripe.index..u32::MAX).step_by(name.stripe.of as usize).take(count as usize)
}

pub fn last_bytes(file: &File, count: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; count];
    file.read_exact_at(&mut bytes, file.metadata()?.len().saturating_sub(count as u64))?;
    Ok(bytes)
}

pub fn checked(
    name: SumFile,
    block: u32,
    bytes: Vec<u8>,
    expected: u32,
) -> io::Result<StoredBlock> {
    let checksum = checksum(name, block, &bytes);
    let block = StoredBlock { block, checksum, bytes: Bytes::from(bytes) };
    if checksum == expected { Ok(block) } else { Err(damaged()) }
}

/// It also covers the file's name and the block's number, so a block from elsewhere reads as damaged.
pub fn checksum(file: SumFile, block: u32, bytes: &[u8]) -> u32 {
    let tags = [file.step.0, file.generation.0, file.rank.0.into(), block.into()];
    crc_of([tags.map(u64::to_le_bytes).as_flattened(), bytes])
}

fn seal(SumFile { step, generation, rank, stripe }: SumFile, index: &[u8]) -> u32 {
    let tags = [step.0, generation.0, rank.0.into(), stripe.index.into(), stripe.of.into()];
    crc_of([tags.map(u64::to_le_bytes).as_flattened(), index])
}

fn crc_of(parts: [&[u8]; 2]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    parts.into_iter().for_each(|part| hasher.update(part));
    hasher.finalize()
}
