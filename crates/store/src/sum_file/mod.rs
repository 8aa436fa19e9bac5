//! One file of a stored sum.
//!
//! `format` says what a file holds, and `writer` fills one. `unindexed` reads the files of earlier releases.

mod format;
mod unindexed;
mod writer;

use std::{fs::File, io, path::Path};

use spareline_protocol::{StoredBlock, SumFile};

use self::format::{Index, drop_pages};
#[cfg(test)]
pub use self::unindexed::encode as encode_unindexed;
pub use self::{
    format::Slots,
    format::checksum,
    writer::{OpenFile, erase_footer},
};

/// The serial of a finished file, which is zero if an earlier release has written it.
pub fn serial(path: &Path, name: SumFile) -> io::Result<u64> {
    let file = File::open(path)?;
    match Index::read(&file, name)? {
        Some(index) => Ok(index.serial),
        None => unindexed::check_finished(&file, name).map(|()| 0),
    }
}

/// The total of the checksums, if the file has every block that it was finished with.
pub fn verify(file: &File, name: SumFile) -> io::Result<u32> {
    match Index::read(file, name)? {
        Some(index) => index.verify(file, name, |_| ()),
        None => unindexed::verify(file, name, |_| ()),
    }
}

/// Like [`verify`], but from the disk itself. `pace` is told the size of each block that has been read.
pub fn scrub(path: &Path, name: SumFile, pace: impl Fn(usize)) -> io::Result<()> {
    let file = File::open(path)?;
    drop_pages(&file);
    let outcome = match Index::read(&file, name)? {
        Some(index) => index.verify(&file, name, pace).map(drop),
        None => unindexed::scrub(&file, name, pace),
    };
    drop_pages(&file);
    outcome
}

pub fn read_blocks(
    path: &Path,
    name: SumFile,
    block_bytes_max: u32,
    blocks: &[u32],
) -> io::Result<Vec<StoredBlock>> {
    let file = File::open(path)?;
    let index = Index::read(&file, name)?;
    let read = |&block| match &index {
        Some(index) => index.read_block(&file, name, block),
        None => unindexed::read_block(&file, name, block_bytes_max, block),
    };
    blocks.iter().map(read).collect()
}
