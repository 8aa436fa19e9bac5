//! Files that a process appends to. Unlike a pipe, a file never makes a host wait for its launcher.

use std::{
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    os::fd::{AsRawFd, OwnedFd},
    path::{Path, PathBuf},
};

use rustix::fs::{FallocateFlags, MemfdFlags, fallocate, memfd_create};

const READ_BYTES_MAX: u64 = 4 << 20;
const TAIL_BYTES: u64 = 16 << 10;

/// A file, and how far it has been read.
pub struct Log {
    pub path: PathBuf,
    /// Where the latest process began to write.
    start: u64,
    read: u64,
    /// The file itself, if it is on no disk.
    memory: Option<OwnedFd>,
}

impl Log {
    /// What the file holds already is never read.
    pub fn new(path: PathBuf) -> Self {
        let start = path.metadata().map_or(0, |it| it.len());
        Self { path, start, read: start, memory: None }
    }

    /// A file that a full disk cannot affect. It keeps only what has not been read.
    pub fn in_memory(name: &str) -> io::Result<Self> {
        let file = memfd_create(name, MemfdFlags::CLOEXEC)?;
        let path = Path::new("/proc/self").canonicalize()?.join(format!("fd/{}", file.as_raw_fd()));
        Ok(Self { path, start: 0, read: 0, memory: Some(file) })
    }

    pub fn open_for_process(&mut self) -> io::Result<File> {
        spareline_node::claim_file(&self.path)?;
        let file = File::options().append(true).open(&self.path)?;
        self.start = file.metadata()?.len();
        Ok(file)
    }

    /// The lines that have not been read yet. A last line without an end is left for later, unless
    /// its writer has ended.
    pub fn new_lines(&mut self, has_writer_ended: bool) -> Vec<String> {
        // The file may have been rotated.
        self.read = self.read.min(self.path.metadata().map_or(0, |it| it.len()));
        let bytes = read(&self.path, self.read, READ_BYTES_MAX).unwrap_or_default();
        // A progress bar ends its line with a carriage return.
        let whole = bytes.iter().rposition(|byte| b"\r\n".contains(byte)).map(|last| last + 1);
        let is_all = has_writer_ended || whole.is_none() && bytes.len() as u64 == READ_BYTES_MAX;
        let end = if is_all { bytes.len() } else { whole.unwrap_or(0) };
        self.read += end as u64;
        if let Some(file) = self.memory.as_ref().filter(|_| end > 0) {
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            let _ = fallocate(file, flags, 0, self.read);
        }
        let text = String::from_utf8_lossy(&bytes[..end]);
        let lines = text.split_inclusive(['\r', '\n']).filter(|line| *line != "\r");
        lines.map(|line| line.trim_end_matches(['\r', '\n']).into()).collect()
    }

    /// The end of what the latest process has written.
    pub fn tail(&self) -> String {
        tail(&self.path, self.start)
    }
}

/// The end of a file, but nothing before `start`. A file that cannot be read is empty.
fn tail(path: &Path, start: u64) -> String {
    let length = path.metadata().map_or(0, |it| it.len());
    let bytes = read(path, length.saturating_sub(TAIL_BYTES).max(start), TAIL_BYTES);
    String::from_utf8_lossy(&bytes.unwrap_or_default()).into_owned()
}

fn read(path: &Path, start: u64, bytes_max: u64) -> io::Result<Vec<u8>> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    file.seek(SeekFrom::Start(start))?;
    file.take(bytes_max).read_to_end(&mut bytes).map(|_| bytes)
}
