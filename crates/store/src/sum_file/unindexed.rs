//! Reads the files that earlier releases have written, which have no index.
//!
//! Such a file is a row of equal slots. A slot holds the block's length and checksum, and then its bytes.
//! A finished file ends with the count of its blocks, the size of the largest, the total of their
//! checksums, and the mark. The first release wrote only the mark, which is enough to serve a file.

use std::{fs::File, io, os::unix::fs::FileExt};

use bytes::Buf;
use spareline_protocol::{StoredBlock, SumFile};

use super::format::{BLOCK_BYTES_MAX, END_MARK, blocks_of, checked, damaged, last_bytes};

const HEADER_BYTES: usize = 8;
const TRAILER_BYTES: usize = 12 + END_MARK.len();

/// A file whose index is damaged has the mark too, but does not begin with such a slot.
pub fn check_finished(file: &File, name: SumFile) -> io::Result<()> {
    if last_bytes(file, END_MARK.len())? != END_MARK {
        return Err(damaged());
    }
    if file.metadata()?.len() > TRAILER_BYTES as u64 {
        read_block(file, name, BLOCK_BYTES_MAX, name.stripe.index)?;
    }
    Ok(())
}

/// The total of the checksums, if the file has every block that it was finished with.
pub fn verify(file: &File, name: SumFile, pace: impl Fn(usize)) -> io::Result<u32> {
    check_finished(file, name)?;
    let ([count, block_bytes_max, expected], mut total) = (trailer(file)?, 0u32);
    for block in blocks_of(name, count) {
        let block = read_block(file, name, block_bytes_max, block)?;
        total = total.wrapping_add(block.checksum);
        pace(block.bytes.len());
    }
    if total == expected { Ok(total) } else { Err(damaged()) }
}

/// A file that has only the mark can be served, and passes.
pub fn scrub(file: &File, name: SumFile, pace: impl Fn(usize)) -> io::Result<()> {
    check_finished(file, name)?;
    let Some(body_bytes) = file.metadata()?.len().checked_sub(TRAILER_BYTES as u64) else {
        return Ok(());
    };
    let [count, block_bytes_max, _] = trailer(file)?;
    if block_bytes_max > BLOCK_BYTES_MAX
        || body_bytes.div_ceil(slot_bytes(block_bytes_max)) != u64::from(count)
    {
        return Ok(());
    }
    verify(file, name, pace).map(drop)
}

pub fn read_block(
    file: &File,
    name: SumFile,
    block_bytes_max: u32,
    block: u32,
) -> io::Result<StoredBlock> {
    let offset = u64::from(block / name.stripe.of).saturating_mul(slot_bytes(block_bytes_max));
    let mut header = [0; HEADER_BYTES];
    file.read_exact_at(&mut header, offset)?;
    let mut header = &header[..];
    let (size_bytes, checksum) = (header.get_u32_le(), header.get_u32_le());
    if size_bytes > block_bytes_max.min(BLOCK_BYTES_MAX) {
        return Err(damaged());
    }
    let mut bytes = vec![0; size_bytes as usize];
    file.read_exact_at(&mut bytes, offset + HEADER_BYTES as u64)?;
    checked(name, block, bytes, checksum)
}

fn trailer(file: &File) -> io::Result<[u32; 3]> {
    let mut fields = &last_bytes(file, TRAILER_BYTES)?[..];
    Ok([(); 3].map(|()| fields.get_u32_le()))
}

fn slot_bytes(block_bytes_max: u32) -> u64 {
    HEADER_BYTES as u64 + u64::from(block_bytes_max)
}

/// A file of two blocks, of which the first is at most as long as the second.
#[cfg(test)]
pub fn encode(name: SumFile, blocks: [&[u8]; 2], has_only_mark: bool) -> Vec<u8> {
    let (mut file, mut total, size_max) = (Vec::new(), 0u32, blocks[1].len() as u32);
    for (block, bytes) in blocks_of(name, 2).zip(blocks) {
        let checksum = super::format::checksum(name, block, bytes);
        file.extend([bytes.len() as u32, checksum].map(u32::to_le_bytes).as_flattened());
        file.extend(bytes.iter().chain(&[0].repeat(size_max as usize - bytes.len())));
        total = total.wrapping_add(checksum);
    }
    if !has_only_mark {
        file.extend([2, size_max, total].map(u32::to_le_bytes).as_flattened());
    }
    [file, END_MARK.to_vec()].concat()
}
