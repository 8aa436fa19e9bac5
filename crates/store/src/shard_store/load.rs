//! Bringing a whole shard into memory, for a restore.
//!
//! A shard store that has just started is verifying its shards. A load verifies the same bytes, so
//! it goes first, and the check at start-up then skips that shard.

use std::{io, sync::Arc};

use bytes::{Bytes, BytesMut};
use futures_util::{StreamExt, stream};
use spareline_protocol::{Shard, Source};

use super::{ShardStore, ShardStoreEvent, disk::CheckMode};
use crate::{
    blocking::blocking,
    direct::{self, Via},
    fetch_remote,
};

/// A blocking thread is released after this many bytes, because other hosts fetch from this disk
/// too.
const PART_BYTES: usize = 8 << 20;
/// One part's pages are faulted in while the disk fills another's, and a third is hashed.
const PARTS_IN_FLIGHT: usize = 3;

impl ShardStore {
    /// Gets a shard's bytes, from this disk if it can. Answers with [`ShardStoreEvent::Fetched`].
    pub fn fetch(&self, source: Source) {
        let shard_store = self.clone();
        tokio::spawn(async move {
            let _turn = shard_store.0.fetches.acquire().await;
            let Source { shard, holders } = source;
            let holders: Vec<_> = holders.iter().map(|peer| peer.address).collect();
            let fetched = match shard_store.load(shard).await {
                Some(bytes) => Ok(bytes),
                None => fetch_remote(&shard_store.0.config.network, &shard, &holders).await,
            };
            let id = shard.id;
            let bytes = fetched
                .inspect_err(|error| tracing::warn!(?id, %error, "cannot fetch a shard"))
                .ok();
            (shard_store.0.on_event)(ShardStoreEvent::Fetched(id, bytes));
        });
    }

    /// The verified bytes, if this host has them.
    async fn load(&self, shard: Shard) -> Option<Bytes> {
        if !self.has(&shard) {
            return self.in_memory(&shard);
        }
        // One shard at a time, so that the trainer can install it while the next is read.
        let mut loaded = self.0.loaded.lock().await;
        let bytes = self.read_whole(shard).await.ok().flatten();
        if bytes.is_some() && !self.0.state.lock().has_verified_existing {
            loaded.insert(shard);
        }
        drop(loaded);
        if bytes.is_none() {
            self.check(shard, CheckMode::Now).await;
        }
        bytes
    }

    async fn read_whole(&self, shard: Shard) -> io::Result<Option<Bytes>> {
        let shard_store = self.clone();
        let file = Arc::new(blocking(move || shard_store.open(&shard)).await?);
        let mut buffer =
            direct::buffer_for_file(&file, shard.size_bytes, Via::first_reading(&shard))?;
        let mut whole = buffer.split_to(0);
        let reads = (0..shard.size_bytes).step_by(PART_BYTES).map(move |offset| {
            let (file, mut part) = (file.clone(), buffer.split_to(buffer.len().min(PART_BYTES)));
            let wanted_bytes = (shard.size_bytes - offset).min(part.len() as u64) as usize;
            blocking(move || {
                direct::fill(&file, &mut part, offset, wanted_bytes)?;
                part.truncate(wanted_bytes);
                io::Result::Ok(part)
            })
        });
        let mut parts = stream::iter(reads).buffered(PARTS_IN_FLIGHT);
        let mut hasher = Box::new(blake3::Hasher::new());
        while let Some(part) = parts.next().await {
            let part: BytesMut = part?;
            (hasher, whole) = blocking(move || {
                hasher.update(&part);
                // The parts are neighbours, so nothing is copied.
                whole.unsplit(part);
                (hasher, whole)
            })
            .await;
        }
        Ok((hasher.finalize() == shard.checksum).then(|| whole.freeze()))
    }
}
