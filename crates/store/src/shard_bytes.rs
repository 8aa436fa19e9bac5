//! Bringing the parts of a shard together in memory, and verifying them on the way.

use std::io;

use bytes::Bytes;
use futures_util::{Stream, TryStreamExt};
use spareline_protocol::Shard;

use crate::blocking::blocking;

/// Appends the batches to the `buffer`. Gives `None` if they are not the shard's bytes.
pub(crate) async fn gather<E>(
    shard: &Shard,
    mut buffer: Vec<u8>,
    batches: impl Stream<Item = Result<Vec<Bytes>, E>>,
) -> Result<Option<Bytes>, E> {
    let (mut batches, mut hasher) = (std::pin::pin!(batches), Box::new(blake3::Hasher::new()));
    let mut batch = batches.try_next().await?;
    while let Some(parts) = batch {
        // Fresh pages and hashing cost more than the socket does, so they go to another thread.
        let appending = blocking(move || {
            for part in parts {
                hasher.update(&part);
                buffer.extend_from_slice(&part);
            }
            (buffer, hasher)
        });
        let (appended, next) = tokio::join!(appending, batches.try_next());
        ((buffer, hasher), batch) = (appended, next?);
    }
    Ok((hasher.finalize() == shard.checksum).then(|| buffer.into()))
}

/// Allocates a buffer for a shard. The size comes from outside, so failing to allocate is an error
/// and not an abort.
pub(crate) fn buffer_for(shard: &Shard) -> io::Result<Vec<u8>> {
    let mut buffer = Vec::new();
    buffer.try_reserve_exact(usize::try_from(shard.size_bytes).unwrap_or(usize::MAX))?;
    Ok(buffer)
}
