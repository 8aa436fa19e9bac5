//! A frame for many receivers, copied into the kernel once.
//!
//! A `write` copies its bytes into fresh pages for each socket, which is most of what a reducer
//! pays for sending a sum to its lane. `sendfile` only lends the socket pages that exist already.
//! They never change, so they stay right for as long as any socket holds them.

use std::{
    fs::File,
    io::{self, Write},
    sync::Arc,
};

use rustix::fs::{MemfdFlags, memfd_create, sendfile};
use tokio::{
    io::Interest,
    net::TcpStream,
    sync::{OwnedSemaphorePermit, Semaphore},
};

/// Copying a smaller frame is faster than creating a file for it.
const FRAME_BYTES_MIN: usize = 32 << 10;
/// Each file takes a descriptor and a second copy of its frame. Beyond this many, frames are sent
/// with ordinary writes.
const FILES_MAX: usize = 32;

/// A frame's bytes, in a file that has no name and no disk.
#[derive(Debug)]
pub(crate) struct Pages {
    file: File,
    _permit: OwnedSemaphorePermit,
}

/// Bounds the [`Pages`] of one node.
pub(crate) struct PagesBudget(Arc<Semaphore>);

impl PagesBudget {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(FILES_MAX)))
    }

    /// Copies a frame into a file. Returns `None` if the frame is too small or no file can be had.
    pub fn copy(&self, head: &[u8], payload: &[u8]) -> Option<Pages> {
        if head.len() + payload.len() < FRAME_BYTES_MIN {
            return None;
        }
        let _permit = self.0.clone().try_acquire_owned().ok()?;
        let mut file = File::from(memfd_create("spareline-frame", MemfdFlags::CLOEXEC).ok()?);
        file.write_all(head).and_then(|()| file.write_all(payload)).ok()?;
        Some(Pages { file, _permit })
    }
}

impl Pages {
    /// Sends up to `count` bytes from `offset` on, and returns how many that were.
    pub async fn send(&self, socket: &TcpStream, offset: usize, count: usize) -> io::Result<usize> {
        let send = || Ok(sendfile(socket, &self.file, Some(&mut (offset as u64)), count)?);
        socket.async_io(Interest::WRITABLE, send).await
    }
}
