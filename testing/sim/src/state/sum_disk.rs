//! The files of the stored sums on a simulated disk.

use std::collections::BTreeMap;

use spareline_protocol::SumFile;

/// A block without the zeros at its end. With those, one long run could fill the machine's memory.
#[derive(Clone)]
pub struct TrimmedBlock {
    pub start: Vec<u8>,
    pub size_bytes: usize,
    pub checksum: u32,
}

#[derive(Clone, Default)]
pub struct SumFileContent {
    /// The blocks that would pass their checksums.
    pub blocks: BTreeMap<u32, TrimmedBlock>,
    /// The checksums as they were written. The real store keeps them in memory, where no rot reaches.
    pub checksums: BTreeMap<u32, u32>,
    /// How many blocks it is to have.
    pub block_count: usize,
    pub is_finished: bool,
    /// It was finished, and has lost no block since.
    pub is_whole: bool,
    pub is_synced: bool,
}

#[derive(Clone, Default)]
pub struct SumDisk {
    pub files: BTreeMap<SumFile, SumFileContent>,
}

impl SumDisk {
    /// A file that was not synced keeps its name, and loses its last block.
    pub fn lose_power(&mut self) {
        for content in self.files.values_mut().filter(|content| !content.is_synced) {
            content.is_whole &= content.blocks.pop_last().is_none();
        }
    }
}
