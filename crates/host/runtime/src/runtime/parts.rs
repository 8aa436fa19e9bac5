//! Passes a snapshot on in parts, while the trainer's state is still being copied.
//!
//! A large chunk then needs only the memory by which the copy runs ahead of the link. And its receiver
//! hears of it at once, and so does not ask for a second copy.

use std::io;

use bytes::Bytes;
use spareline_protocol::Chunk;
use spareline_store::snapshot::{BLOCK_BYTES, Sink};

const PART_BYTES_MIN: usize = 1 << 20;
const PARTS_MAX: usize = 1 << 12;

pub(super) struct Parts<F> {
    send: F,
    size_bytes: usize,
    sent_bytes: usize,
    next: Chunk,
    unsent: Vec<u8>,
}

impl<F: FnMut(Chunk, Bytes)> Parts<F> {
    pub fn new(send: F) -> Self {
        let next = Chunk { index: 0, of: 1 };
        Self { send, size_bytes: 0, sent_bytes: 0, next, unsent: Vec::new() }
    }

    /// Sends the last part, without which the others are of no use.
    pub fn finish(mut self) {
        while self.next.index < self.next.of {
            self.flush();
        }
    }

    fn part_bytes(&self) -> usize {
        self.size_bytes.div_ceil(self.next.of as usize)
    }

    fn flush(&mut self) {
        self.sent_bytes += self.unsent.len();
        (self.send)(self.next, std::mem::take(&mut self.unsent).into());
        self.next.index += 1;
    }
}

impl<F: FnMut(Chunk, Bytes)> Sink for Parts<F> {
    fn reserve(&mut self, size_bytes: usize) -> io::Result<()> {
        self.size_bytes = size_bytes;
        self.next.of = (size_bytes / PART_BYTES_MIN).clamp(1, PARTS_MAX) as u32;
        Ok(())
    }

    fn append(&mut self, block: &[u8]) -> io::Result<&[u8]> {
        let count = self.next.index + 1;
        let is_full = self.sent_bytes + self.unsent.len() >= self.part_bytes() * count as usize;
        if is_full && count < self.next.of {
            self.flush();
        }
        if self.unsent.is_empty() {
            self.unsent.try_reserve_exact(self.size_bytes.min(self.part_bytes() + BLOCK_BYTES))?;
        }
        Sink::append(&mut self.unsent, block)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[test]
    fn all_parts_but_the_last_leave_during_the_copy_and_together_are_the_file() {
        for (size, count) in [(0, 1), (PART_BYTES_MIN + 99, 1), (5 * PART_BYTES_MIN + 7, 5)] {
            let (file, sent) =
                (Vec::from_iter((0..size).map(|it| (it % 251) as u8)), RefCell::new(Vec::new()));
            let mut parts = Parts::new(|part, bytes| sent.borrow_mut().push((part, bytes)));
            parts.reserve(size).unwrap();
            file.chunks(BLOCK_BYTES).for_each(|it| assert!(parts.append(it).unwrap() == it));
            assert_eq!(sent.borrow().len() as u32, count - 1);
            parts.finish();
            let (names, bytes): (Vec<_>, Vec<_>) = sent.into_inner().into_iter().unzip();
            assert!(names.into_iter().eq((0..count).map(|index| Chunk { index, of: count })));
            assert!(bytes.concat() == file);
        }
    }
}
