//! Checkpoint shards, on a host's disk and in the object store.
//!
//! - The [`ShardStore`] is part of every host. It does what the leader's checkpoint manager tells it.
//! - A [`Store`] is the durable tier: a shared folder or an S3 bucket.
//! - A trainer writes a shard with [`snapshot`].
//! - [`pieces`] reads a shard, and an [`Export`] joins shards into one plain file.
//! - [`read_origin`] gives a trainer the checkpoint that its run starts from.
//!
//! `docs/CHECKPOINTS.md` describes the files.

mod durable;
mod export;
mod origin;
mod piece;
pub mod shard_store;
pub mod snapshot;
mod transfer;

use bytes::Bytes;
use spareline_protocol::Shard;

pub use crate::{
    durable::{Pace, RunIndex, Store, StoreError, StoredRun},
    export::{Contents, Export},
    origin::read_origin,
    piece::{PIECES_KEY, Piece, pieces},
    shard_store::{ShardStore, ShardStoreEvent},
    transfer::{check_remote, fetch_remote},
};

/// Whether these are the shard's bytes. Hashes on another thread.
async fn is_sound(shard: &Shard, bytes: &Bytes) -> bool {
    let (checksum, bytes) = (shard.checksum, bytes.clone());
    blocking(move || blake3::hash(&bytes) == checksum).await
}

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and is about to drop the caller too.
        Err(_) => std::future::pending().await,
    }
}

/// Room for a shard, without trusting a size that came from outside to fit in memory.
fn buffer_for(shard: &Shard) -> std::io::Result<Vec<u8>> {
    let mut buffer = Vec::new();
    buffer.try_reserve_exact(usize::try_from(shard.size_bytes).unwrap_or(usize::MAX))?;
    Ok(buffer)
}
