//! What a host hands to its own disk, and what it gets back. None of it crosses the network.

use std::{io, ops::Range, time::Duration};

use bytes::Bytes;

use crate::{Digest, Peer, Step, SumFile};

/// An immutable copy of one chunk of the state.
#[derive(Clone, Debug)]
pub struct Snapshot {
    /// A safetensors file that says by itself where its tensors belong.
    pub bytes: Bytes,
    /// The first parameter in it, as an index into the whole model.
    pub start: u64,
    /// One past the last.
    pub stop: u64,
    /// The checksum of the copy, not of the live state.
    pub digest: Digest,
}

/// Work on the files that hold this host's stripes of the stored sums.
#[derive(Clone, Debug)]
pub enum SumDiskTask {
    /// Open a new file.
    Create {
        /// Its name.
        file: SumFile,
        /// How many blocks it will have.
        block_count: u32,
        /// Those blocks, each with its range in the sum. Empty if they come from another host.
        own_blocks: Vec<(u32, Range<usize>)>,
        /// The size of the sum's largest block.
        block_bytes_max: u32,
        /// How much of the disk one checkpoint takes. The task fails if it leaves too little for those.
        checkpoint_bytes: u64,
        /// Whether the run stands still if no disk takes the file.
        is_vital: bool,
    },
    /// Write a block into an open file. It replaces an earlier version of that block.
    Write {
        /// The open file.
        file: SumFile,
        /// The block's index in the sum.
        block: u32,
        /// Its contents.
        bytes: Bytes,
    },
    /// Write a block, unless the file has a version of it already, which is known to be the same.
    WriteIfAbsent {
        /// The open file.
        file: SumFile,
        /// The block's index in the sum.
        block: u32,
        /// Its contents.
        bytes: Bytes,
    },
    /// Write an early version of a block once the disk has nothing else to do, unless the file has that
    /// block by then. Another write of the block must follow, since this may never happen.
    WriteIfIdle {
        /// The open file.
        file: SumFile,
        /// The block's index in the sum.
        block: u32,
        /// Its contents.
        bytes: Bytes,
    },
    /// The open file has all of its blocks. Gives `Written` or `Failed`.
    Finish(SumFile),
    /// Read a finished file, which a crash may have torn, and sync it. Gives `Written` or `Failed`.
    Check(SumFile),
    /// Remove one file.
    Remove(SumFile),
    /// Remove the files of all steps up to this one.
    Retire(Step),
    /// Read blocks, and check their checksums. Gives `Read`.
    Read {
        /// The file that has them.
        file: SumFile,
        /// As when the file was created.
        block_bytes_max: u32,
        /// Their indices in the sum.
        blocks: Vec<u32>,
        /// The host that wants them.
        reader: Peer,
    },
}

/// What the disk says about the files of the stored sums.
#[derive(Clone, Debug)]
pub enum SumDiskEvent {
    /// The files that earlier processes have left. No file is written before this has come.
    Listed(Vec<SumFile>),
    /// The whole file is synced, and would now survive a loss of power.
    Written {
        /// The file that was open.
        file: SumFile,
        /// The sum of the checksums of its blocks.
        checksum: u32,
    },
    /// The file could not be written or checked. It has been removed, unless it may be intact.
    Failed {
        /// The file that was open.
        file: SumFile,
        /// The operating system's error.
        why: String,
    },
    /// These files were listed or written, and have since been removed or damaged by something else.
    Lost(Vec<SumFile>),
    /// See [`SumReport::Failing`](crate::SumReport::Failing).
    Failing(Option<Step>),
    /// The answer to [`SumDiskTask::Read`].
    Read {
        /// As in the task.
        file: SumFile,
        /// As in the task.
        reader: Peer,
        /// All that were asked for, or why there are none.
        blocks: Result<Vec<StoredBlock>, ReadFailure>,
    },
}

/// What a read that has failed shows about its file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadFailure {
    /// The disk has answered that there is no such file.
    Absent,
    /// The disk has given bytes, and they are wrong or too few.
    Damaged,
    /// Nothing. The file may be intact, so it is kept, read again and waited for.
    Unknown,
}

impl From<&io::Error> for ReadFailure {
    fn from(error: &io::Error) -> Self {
        use io::ErrorKind::{InvalidData, IsADirectory, NotADirectory, NotFound, UnexpectedEof};
        match error.kind() {
            NotFound | NotADirectory | IsADirectory => Self::Absent,
            InvalidData | UnexpectedEof => Self::Damaged,
            _ => Self::Unknown,
        }
    }
}

/// A block of a stored sum, whose bytes match its checksum.
#[derive(Clone, Debug)]
pub struct StoredBlock {
    /// Its index in the sum.
    pub block: u32,
    /// The checksum that was stored with it.
    pub checksum: u32,
    /// Its contents.
    pub bytes: Bytes,
}

/// The memory and the time that a save may use without slowing training down.
#[derive(Clone, Copy, Debug)]
pub struct SaveBudget {
    /// This much of the snapshot may wait in memory for the disk.
    pub room_bytes: usize,
    /// For this long the snapshot waits when that memory is full. After that it takes more.
    pub time: Duration,
}
