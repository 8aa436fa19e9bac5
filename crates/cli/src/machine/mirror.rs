//! Copies what hosts append to their logs and histories to another file system.
//!
//! That one may be shared, and stall for minutes. A host that wrote to it would miss its heartbeats.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::Duration,
};

use crate::output::STALL_MAX;

const COPY_EVERY: Duration = Duration::from_secs(1);
const BLOCK_BYTES: usize = 1 << 20;

/// One file, and its copy.
pub struct FileCopy {
    source: PathBuf,
    target: File,
    /// How much of the source has been copied. It is kept in a file too, for the next launcher.
    copied: u64,
}

impl FileCopy {
    pub fn new(source: PathBuf, target: &Path) -> io::Result<Self> {
        spareline_node::claim_file(target)?;
        let noted = fs::read_to_string(source.with_added_extension("copied")).unwrap_or_default();
        let target = File::options().append(true).open(target)?;
        Ok(Self { source, target, copied: noted.parse().unwrap_or(0) })
    }

    fn catch_up(&mut self, block: &mut [u8]) -> io::Result<()> {
        let source = File::open(spareline_node::existing_path(&self.source)?)?;
        let length = source.metadata()?.len();
        // The file has been rotated or removed.
        if length < self.copied {
            self.copied = 0;
        }
        let note = self.source.with_added_extension("copied");
        while self.copied < length {
            let count = source.read_at(block, self.copied)?;
            let written @ 1.. = self.target.write(&block[..count])? else { break };
            self.copied += written as u64;
            spareline_node::claim_file(&note)?;
            fs::write(&note, self.copied.to_string())?;
        }
        Ok(())
    }
}

/// Keeps the copies up to date on a thread of its own, and once more when it is dropped.
pub struct Mirror {
    stop: mpsc::Sender<()>,
    ended: mpsc::Receiver<()>,
}

impl Mirror {
    pub fn start(mut copies: Vec<FileCopy>) -> io::Result<Self> {
        let ((stop, stopped), (end, ended)) = (mpsc::channel(), mpsc::channel());
        thread::Builder::new().name("mirror".into()).spawn(move || {
            let (mut block, mut goes_on, mut has_warned) = (vec![0; BLOCK_BYTES], true, false);
            while goes_on {
                goes_on = stopped.recv_timeout(COPY_EVERY) == Err(RecvTimeoutError::Timeout);
                for copy in &mut copies {
                    if let Err(error) = copy.catch_up(&mut block)
                        && error.kind() != io::ErrorKind::NotFound
                        && !std::mem::replace(&mut has_warned, true)
                    {
                        eprintln!(
                            "warning: cannot copy {} to --record: {error}",
                            copy.source.display()
                        );
                    }
                }
            }
            end.send(())
        })?;
        Ok(Self { stop, ended })
    }
}

impl Drop for Mirror {
    fn drop(&mut self) {
        if self.stop.send(()).is_ok() && self.ended.recv_timeout(STALL_MAX).is_err() {
            eprintln!("warning: --record is stalled, so the end of the logs is only under --dir");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_byte_is_copied_once_across_launchers_and_rotations() {
        let temp = tempfile::tempdir().unwrap();
        let [source, target] = ["h0.log", "copy.log"].map(|it| temp.path().join(it));
        fs::write(&target, "an earlier job\n").unwrap();
        for text in ["one\n", "one\ntwo\n", "new\n"] {
            fs::write(&source, text).unwrap();
            let mut copy = FileCopy::new(source.clone(), &target).unwrap();
            copy.catch_up(&mut [0; 3]).unwrap();
        }
        assert_eq!(fs::read_to_string(target).unwrap(), "an earlier job\none\ntwo\nnew\n");
    }
}
