//! Pads a gradient of a few words to several megabytes, without the cost of filling them.

use std::cell::RefCell;

use bytes::Bytes;

/// Larger than any gradient with its ballast.
const BUFFER_BYTES: usize = 5 << 20;
/// Larger than any gradient without its ballast.
pub const WORDS_BYTES_MAX: usize = 4096;

thread_local! {
    /// Only the start of a buffer is ever written, so the rest is reused without being cleared.
    static IDLE: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

struct Borrowed(Vec<u8>);

impl AsRef<[u8]> for Borrowed {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Borrowed {
    fn drop(&mut self) {
        IDLE.with_borrow_mut(|idle| idle.push(std::mem::take(&mut self.0)));
    }
}

pub fn pack(words: &[u32], ballast_bytes: usize) -> Bytes {
    let bytes: Vec<u8> = words.iter().flat_map(|word| word.to_le_bytes()).collect();
    if ballast_bytes == 0 {
        return bytes.into();
    }
    let mut buffer = IDLE.with_borrow_mut(Vec::pop).unwrap_or_else(|| vec![0; BUFFER_BYTES]);
    buffer[..WORDS_BYTES_MAX].fill(0);
    buffer[..WORDS_BYTES_MAX][..bytes.len()].copy_from_slice(&bytes);
    Bytes::from_owner(Borrowed(buffer)).slice(..bytes.len() + ballast_bytes)
}
