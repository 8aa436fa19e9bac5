//! Allocating and verifying the bytes of a whole shard.

use bytes::Bytes;
use spareline_protocol::Shard;

use crate::blocking::blocking;

/// Whether these are the shard's bytes. Hashes on another thread.
pub(crate) async fn is_sound(shard: &Shard, bytes: &Bytes) -> bool {
    let (checksum, bytes) = (shard.checksum, bytes.clone());
    blocking(move || blake3::hash(&bytes) == checksum).await
}

/// Allocates a buffer for a shard. The size comes from outside, so failing to allocate is an error
/// and not an abort.
pub(crate) fn buffer_for(shard: &Shard) -> std::io::Result<Vec<u8>> {
    let mut buffer = Vec::new();
    buffer.try_reserve_exact(usize::try_from(shard.size_bytes).unwrap_or(usize::MAX))?;
    Ok(buffer)
}
