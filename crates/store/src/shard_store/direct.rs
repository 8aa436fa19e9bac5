//! A restore reads large shards that nobody else needs straight from the disk, past the page cache.
//!
//! Reading through the cache would fault in fresh memory twice for each byte. If the system has no
//! direct I/O, this falls back to buffered reads. Writes always go through the cache:
//! `journal/what-a-save-costs.md` says why.

use std::{fs::File, io, ops::Range, os::unix::fs::FileExt};

use bytes::{Buf, Bytes, BytesMut};
use spareline_protocol::Shard;

/// A smaller file is always read through the cache, where it costs little and may already be.
const FILE_BYTES_MIN: u64 = 16 << 20;
/// What a direct transfer's address, offset and length must be multiples of, on nearly any disk.
const ALIGNMENT: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Via {
    /// For a shard that was just written, or that others will want too.
    Cache,
    Disk,
}

impl Via {
    /// How a restore first reads a shard. If the slice has more than two chunks, hosts without a
    /// copy will fetch this one, so it is cached to avoid a second disk read.
    pub fn first_reading(shard: &Shard) -> Self {
        if shard.id.chunk.of > 2 { Self::Cache } else { Self::Disk }
    }
}

/// Reads a range of a file of `size_bytes`.
pub(super) fn read(file: &File, size_bytes: u64, range: Range<u64>, via: Via) -> io::Result<Bytes> {
    let is_direct = via == Via::Disk && bypass_cache(file, size_bytes);
    let alignment = if is_direct { ALIGNMENT } else { 1 };
    let first = range.start - range.start % alignment as u64;
    let wanted = (range.start - first) as usize..(range.end - first) as usize;
    let mut buffer = aligned(wanted.end, alignment)?;
    fill(file, &mut buffer, first, wanted.end)?;
    Ok(buffer.freeze().slice(wanted))
}

/// Memory that a whole file can be read into by [`fill`], in parts of whole mebibytes.
pub(super) fn buffer_for_file(file: &File, size_bytes: u64, via: Via) -> io::Result<BytesMut> {
    let alignment = if via == Via::Disk && bypass_cache(file, size_bytes) { ALIGNMENT } else { 1 };
    aligned(usize::try_from(size_bytes).map_err(io::Error::other)?, alignment)
}

fn aligned(size_bytes: usize, alignment: usize) -> io::Result<BytesMut> {
    let room_bytes = size_bytes.next_multiple_of(alignment);
    let buffer = bytemuck::try_zeroed_vec::<u8>(room_bytes + alignment);
    let mut buffer = BytesMut::from(Bytes::from(buffer.map_err(|()| io::ErrorKind::OutOfMemory)?));
    buffer.advance(buffer.as_ptr().addr().wrapping_neg() % alignment);
    buffer.truncate(room_bytes);
    Ok(buffer)
}

/// Reads at least `wanted_bytes` from `offset` on. A direct read may need more room than that.
pub(super) fn fill(
    file: &File,
    buffer: &mut [u8],
    offset: u64,
    wanted_bytes: usize,
) -> io::Result<()> {
    let mut filled = 0;
    while filled < wanted_bytes {
        let rest = &mut buffer[filled..];
        match transfer(file, || file.read_at(rest, offset + filled as u64))? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            count => filled += count,
        }
    }
    Ok(())
}

/// Returns whether the file's transfers are now direct.
fn bypass_cache(file: &File, size_bytes: u64) -> bool {
    size_bytes >= FILE_BYTES_MIN && set_direct(file, true).is_ok()
}

/// Runs one read. Some file systems accept `O_DIRECT` and then fail the read, so it is retried
/// without.
fn transfer(file: &File, mut attempt: impl FnMut() -> io::Result<usize>) -> io::Result<usize> {
    loop {
        return match attempt() {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                set_direct(file, false).and_then(|()| attempt())
            }
            outcome => outcome,
        };
    }
}

fn set_direct(file: &File, is_direct: bool) -> io::Result<()> {
    use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};

    let mut flags = fcntl_getfl(file)?;
    flags.set(OFlags::DIRECT, is_direct);
    Ok(fcntl_setfl(file, flags)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_of_any_size_read_back_from_any_offset() {
        let large = FILE_BYTES_MIN as usize;
        for size in [0, 1, large - 1, large, large + 1, large + ALIGNMENT] {
            let bytes: Vec<_> = (0..size).map(|i| (i % 251) as u8).collect();
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, &bytes).unwrap();

            let read = |range| read(file.as_file(), size as u64, range, Via::Disk);
            for Range { start, end } in [0..size, size / 3..size / 2, size / 2..size] {
                assert!(read(start as u64..end as u64).unwrap() == bytes[start..end], "{size}");
            }
            let error = read(0..size as u64 + 1).unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::UnexpectedEof);
        }
    }
}
