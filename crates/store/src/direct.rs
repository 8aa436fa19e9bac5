//! Direct I/O, for large files that nobody else needs: a restore's shards, and the stored sums.
//!
//! The page cache would take fresh memory and a copy for each byte. If the system has no direct I/O,
//! all goes through the cache. So do the writes of shards: `journal/what-a-save-costs.md` says why.

use std::{
    fs::File,
    io::{self, IoSlice, Seek, SeekFrom, Write},
    ops::Range,
    os::unix::fs::FileExt,
};

use bytes::{Buf, Bytes, BytesMut};
use spareline_protocol::Shard;

/// A smaller file is read through the cache, where it costs little and may already be.
const FILE_BYTES_MIN: u64 = 16 << 20;
/// What a direct transfer's address, offset and length must be multiples of, on nearly any disk.
pub(crate) const ALIGNMENT: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Via {
    /// For a shard that was just written, or that others will want too.
    Cache,
    Disk,
    /// Past the cache even for a small file. The cache keeps what was written while the disk rots.
    DiskOnly,
}

impl Via {
    /// How a restore first reads a shard. If the slice has more than two chunks, hosts without a
    /// copy will fetch this one, so it is cached to avoid a second disk read.
    pub fn first_reading(shard: &Shard) -> Self {
        if shard.id.chunk.of > 2 { Self::Cache } else { Self::Disk }
    }
}

/// Reads a range of a file of `size_bytes`.
pub(crate) fn read(file: &File, size_bytes: u64, range: Range<u64>, via: Via) -> io::Result<Bytes> {
    let is_direct = bypass_cache(file, size_bytes, via);
    let alignment = if is_direct { ALIGNMENT } else { 1 };
    let first = range.start - range.start % alignment as u64;
    let wanted = (range.start - first) as usize..(range.end - first) as usize;
    let mut buffer = aligned(wanted.end, alignment)?;
    fill(file, &mut buffer, first, wanted.end)?;
    Ok(buffer.freeze().slice(wanted))
}

/// Memory that a whole file can be read into by [`fill`], in parts of whole mebibytes.
pub(crate) fn buffer_for_file(file: &File, size_bytes: u64, via: Via) -> io::Result<BytesMut> {
    let alignment = if bypass_cache(file, size_bytes, via) { ALIGNMENT } else { 1 };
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
pub(crate) fn fill(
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

/// Pages that follow one another in a file, gathered for one write. What is pushed shares no page with
/// anything else: the rest of its first and its last page becomes zero.
#[derive(Default)]
pub(crate) struct Run {
    /// Each is whole pages of aligned memory.
    parts: Vec<Bytes>,
    /// In the file.
    range: Range<u64>,
}

impl Run {
    /// Copies only the ends that fill no page. `offset` must lie as far into a page as `bytes` does.
    pub fn push(&mut self, file: &File, offset: u64, bytes: &Bytes) -> io::Result<()> {
        let start = (bytes.as_ptr().addr().wrapping_neg() % ALIGNMENT).min(bytes.len());
        let end = bytes.len() - (bytes.len() - start) % ALIGNMENT;
        self.push_copy(file, offset, &bytes[..start])?;
        self.push_pages(file, offset + start as u64, bytes.slice(start..end))?;
        self.push_copy(file, offset + end as u64, &bytes[end..])
    }

    pub fn push_copy(&mut self, file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if bytes.is_empty() {
            return Ok(());
        }
        let start = (offset % ALIGNMENT as u64) as usize;
        let mut pages = aligned(start + bytes.len(), ALIGNMENT)?;
        pages[start..][..bytes.len()].copy_from_slice(bytes);
        self.push_pages(file, offset - start as u64, pages.freeze())
    }

    /// Writes the run first, unless the pages can join it.
    fn push_pages(&mut self, file: &File, offset: u64, pages: Bytes) -> io::Result<()> {
        if pages.is_empty() {
            return Ok(());
        }
        if offset != self.range.end {
            self.write(file)?;
            self.range = offset..offset;
        }
        self.range.end += pages.len() as u64;
        self.parts.push(pages);
        Ok(())
    }

    /// Adds a page of zeros, if that is all that lies between the run and `offset`.
    pub fn pad_to(&mut self, file: &File, offset: u64) -> io::Result<()> {
        if self.parts.is_empty() || self.range.end + ALIGNMENT as u64 != offset {
            return Ok(());
        }
        self.push_copy(file, self.range.end, &[0])
    }

    /// Empties the run.
    pub fn write(&mut self, mut file: &File) -> io::Result<()> {
        let parts = std::mem::take(&mut self.parts);
        let mut slices = Vec::from_iter(parts.iter().map(|it| IoSlice::new(it)));
        let mut rest = &mut slices[..];
        while !rest.is_empty() {
            file.seek(SeekFrom::Start(self.range.start))?;
            let count = transfer(file, || { file }.write_vectored(rest))?;
            if count == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            self.range.start += count as u64;
            IoSlice::advance_slices(&mut rest, count);
        }
        Ok(())
    }
}

/// From now on only a [`Run`] may write to the file.
pub(crate) fn write_past_cache(file: &File) {
    let _ = set_direct(file, true);
}

/// Returns whether the file's transfers are now direct.
fn bypass_cache(file: &File, size_bytes: u64, via: Via) -> bool {
    (via == Via::DiskOnly || via == Via::Disk && size_bytes >= FILE_BYTES_MIN)
        && set_direct(file, true).is_ok()
}

/// Runs one read or write. Some file systems accept `O_DIRECT` and then fail that, so it is
/// retried without.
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

    proptest::proptest! {
        #![proptest_config(proptest::prelude::ProptestConfig::with_cases(24))]
        #[test]
        fn runs_leave_what_plain_writes_would(
            slot_bytes in 1..300_000usize,
            spans in proptest::collection::vec((0..12usize, 1..9usize), 1..5),
        ) {
            let file = tempfile::NamedTempFile::new().unwrap();
            let (mut run, mut expected) = (Run::default(), Vec::new());
            write_past_cache(file.as_file());
            for (nth, slot) in spans.iter().flat_map(|&(at, count)| at..at + count).enumerate() {
                let bytes: Vec<_> = (0..slot_bytes).map(|i| ((nth + i) % 251) as u8).collect();
                let (bytes, room) = (Bytes::from(bytes), (slot_bytes / ALIGNMENT + 2) * ALIGNMENT);
                let offset = slot * room + bytes.as_ptr().addr() % ALIGNMENT;
                match nth % 2 {
                    0 => run.push(file.as_file(), offset as u64, &bytes)?,
                    _ => run.push_copy(file.as_file(), offset as u64, &bytes)?,
                }
                let pages = slot * room..(offset + slot_bytes).next_multiple_of(ALIGNMENT);
                expected.resize(expected.len().max(pages.end), 0);
                expected[pages].fill(0);
                expected[offset..][..slot_bytes].copy_from_slice(&bytes);
            }
            run.write(file.as_file())?;
            proptest::prop_assert!(std::fs::read(&file)? == expected);
        }
    }

    #[test]
    fn a_scrub_passes_the_cache_even_for_a_small_file() {
        let file = tempfile::tempfile().unwrap();
        let has_direct_io = set_direct(&file, true).is_ok();
        let passes = [Via::Disk, Via::DiskOnly].map(|via| bypass_cache(&file, 1000, via));
        assert_eq!(passes, [false, has_direct_io]);
    }

    #[test]
    fn files_of_any_size_read_back_from_any_offset() {
        let large = FILE_BYTES_MIN as usize;
        for size in [0, 1, large - 1, large, large + 1, large + ALIGNMENT] {
            let bytes: Vec<_> = (0..size).map(|i| (i % 251) as u8).collect();
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, &bytes).unwrap();

            let read = |range| read(file.as_file(), size as u64, range, Via::DiskOnly);
            for Range { start, end } in [0..size, size / 3..size / 2, size / 2..size] {
                assert!(read(start as u64..end as u64).unwrap() == bytes[start..end], "{size}");
            }
            let error = read(0..size as u64 + 1).unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::UnexpectedEof);
        }
    }
}
