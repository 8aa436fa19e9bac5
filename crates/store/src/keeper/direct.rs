//! Large shards move between memory and the disk directly, past the page cache.
//!
//! Through the cache, each save would take as much fresh memory as it writes, and give it back
//! when its checkpoint is retired. `journal/what-a-save-costs.md` has what that did to training.
//! Where the system offers no direct transfers, all of this falls back to ordinary ones.

use std::{
    fs::File,
    io::{self, Write},
    ops::Range,
    os::unix::fs::FileExt,
};

use bytes::{Buf, Bytes, BytesMut};

use crate::transfer::Readers;

/// A smaller file costs the cache little, and is read from it without troubling the disk.
const FILE_BYTES_MIN: u64 = 16 << 20;
/// What a direct transfer's address, offset and length must be multiples of, on nearly any disk.
const ALIGNMENT: usize = 4096;
const WRITE_BYTES: usize = 2 << 20;

/// Appends to a file that was empty.
pub(super) struct Appender {
    file: File,
    /// Bytes wait here until they fill it. `None` if writes go through the cache.
    buffer: Option<Aligned>,
    buffered_bytes: usize,
}

impl Appender {
    /// `size_bytes` is what the file will come to.
    pub fn new(file: File, size_bytes: u64) -> Self {
        let is_direct = bypass_cache(&file, size_bytes);
        Self { file, buffer: is_direct.then(|| Aligned::new(WRITE_BYTES)), buffered_bytes: 0 }
    }

    pub fn append(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        let Some(buffer) = self.buffer.as_mut().map(Aligned::as_mut) else {
            return self.file.write_all(bytes);
        };
        while !bytes.is_empty() {
            self.buffered_bytes += io::Read::read(&mut bytes, &mut buffer[self.buffered_bytes..])?;
            if self.buffered_bytes == buffer.len() {
                let mut rest = &*buffer;
                while !rest.is_empty() {
                    match transfer(&self.file, || (&self.file).write(rest))? {
                        0 => return Err(io::ErrorKind::WriteZero.into()),
                        count => rest = &rest[count..],
                    }
                }
                self.buffered_bytes = 0;
            }
        }
        Ok(())
    }

    /// Makes all that was appended durable. A direct write may still be in the disk's own cache.
    pub fn sync(mut self) -> io::Result<()> {
        if let Some(buffer) = &mut self.buffer {
            set_direct(&self.file, false)?;
            self.file.write_all(&buffer.as_mut()[..self.buffered_bytes])?;
        }
        self.file.sync_all()
    }
}

/// Reads a range of a file of `size_bytes`.
pub(super) fn read(
    file: &File,
    size_bytes: u64,
    range: Range<u64>,
    readers: Readers,
) -> io::Result<Bytes> {
    let is_direct = readers == Readers::One && bypass_cache(file, size_bytes);
    let alignment = if is_direct { ALIGNMENT } else { 1 };
    let first = range.start - range.start % alignment as u64;
    let wanted = (range.start - first) as usize..(range.end - first) as usize;
    let mut buffer = Aligned::new(wanted.end.next_multiple_of(alignment));
    fill(file, buffer.as_mut(), first, wanted.end)?;
    Ok(Bytes::from(buffer.room).slice(buffer.range).slice(wanted))
}

/// Memory that a whole file can be read into by [`fill`], in parts of whole mebibytes.
pub(super) fn room_for(file: &File, size_bytes: u64) -> io::Result<BytesMut> {
    let alignment = if bypass_cache(file, size_bytes) { ALIGNMENT } else { 1 };
    let room_bytes =
        usize::try_from(size_bytes).map_err(io::Error::other)?.next_multiple_of(alignment);
    let room = bytemuck::try_zeroed_vec::<u8>(room_bytes + alignment);
    let mut room = BytesMut::from(Bytes::from(room.map_err(|()| io::ErrorKind::OutOfMemory)?));
    room.advance(room.as_ptr().addr().wrapping_neg() % alignment);
    room.truncate(room_bytes);
    Ok(room)
}

/// Reads at least `wanted_bytes` from `offset` on. A direct read may need more room than that.
pub(super) fn fill(
    file: &File,
    room: &mut [u8],
    offset: u64,
    wanted_bytes: usize,
) -> io::Result<()> {
    let mut filled = 0;
    while filled < wanted_bytes {
        let rest = &mut room[filled..];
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

/// Some file systems agree to direct transfers, and then refuse them.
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

#[cfg(target_os = "linux")]
fn set_direct(file: &File, is_direct: bool) -> io::Result<()> {
    use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};

    let mut flags = fcntl_getfl(file)?;
    flags.set(OFlags::DIRECT, is_direct);
    Ok(fcntl_setfl(file, flags)?)
}

#[cfg(not(target_os = "linux"))]
fn set_direct(_: &File, _: bool) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

struct Aligned {
    room: Vec<u8>,
    range: Range<usize>,
}

impl Aligned {
    fn new(size_bytes: usize) -> Self {
        let room = vec![0; size_bytes + ALIGNMENT];
        let start = room.as_ptr().addr().wrapping_neg() % ALIGNMENT;
        Self { room, range: start..start + size_bytes }
    }

    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.room[self.range.clone()]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_of_any_size_read_back_from_any_offset() {
        let large = FILE_BYTES_MIN as usize;
        for size in [0, 1, large - 1, large, large + 1, large + WRITE_BYTES + ALIGNMENT] {
            let bytes: Vec<_> = (0..size).map(|i| (i % 251) as u8).collect();
            let file = tempfile::NamedTempFile::new().unwrap();
            let mut appender = Appender::new(file.reopen().unwrap(), size as u64);
            bytes.chunks(3_000_001).try_for_each(|chunk| appender.append(chunk)).unwrap();
            appender.sync().unwrap();
            assert!(std::fs::read(&file).unwrap() == bytes, "{size}");

            let read = |range| read(file.as_file(), size as u64, range, Readers::One);
            for Range { start, end } in [0..size, size / 3..size / 2, size / 2..size] {
                assert!(read(start as u64..end as u64).unwrap() == bytes[start..end], "{size}");
            }
            let error = read(0..size as u64 + 1).unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::UnexpectedEof);
        }
    }
}
