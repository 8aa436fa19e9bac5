//! Streams a shard from a holder or the store to this disk, or from this disk to the store.
//!
//! A shard can be as large as a gradient, and a host cannot spare that much memory. So it moves one
//! part at a time, and is hashed on the way.

use std::{io, net::SocketAddr, ops::Range, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::TryStreamExt;
use parking_lot::Mutex;
use spareline_protocol::{Shard, Source};
use tokio::runtime::Handle;

use super::{
    ShardStore,
    disk::{Arrival, CheckMode},
    partial::Partial,
};
use crate::{
    RateLimit, Store, StoreError,
    blocking::{blocking, run_on},
    direct::Via,
    transfer::{Incoming, from_holders},
};

impl ShardStore {
    /// Makes a durable copy of a shard, from the first holder that has a sound one.
    pub(super) async fn copy_in(&self, source: &Source) -> io::Result<()> {
        let holders: Vec<_> = source.holders.iter().map(|peer| peer.address).collect();
        let attempt = |holder, idle_timeout| self.receive(source.shard, holder, idle_timeout);
        // Trouble with this disk is no reason to try the next holder.
        let partial = from_holders(&holders, attempt).await?;
        self.persist_shard(source.shard, partial, Arrival::Copied).await
    }

    /// The outer error is the holder's, the inner one this disk's.
    async fn receive(
        &self,
        shard: Shard,
        holder: SocketAddr,
        idle_timeout: Duration,
    ) -> io::Result<io::Result<Partial>> {
        let mut incoming =
            Incoming::open(&self.0.config.network, shard, holder, idle_timeout).await?;
        let shard_store = self.clone();
        let mut partial = blocking(move || shard_store.create_partial()).await;
        let mut frames = incoming.frames().await?;
        while let Ok(unfinished) = partial {
            if frames.is_empty() {
                let is_sound = unfinished.checksum() == shard.checksum;
                return if is_sound { Ok(Ok(unfinished)) } else { Err(incoming.report_damage()) };
            }
            let writing = blocking(move || unfinished.append(&frames));
            let (written, next) = tokio::join!(writing, incoming.frames());
            (partial, frames) = (written, next?);
        }
        Ok(partial)
    }

    /// Writes a shard's parts as they come from the store. The outer error is the store's, the inner one this
    /// disk's, which is used only on the `host`'s runtime.
    pub(super) async fn download_to_disk(
        &self,
        store: &Store,
        shard: &Shard,
        rate_limit: &RateLimit,
        host: &Handle,
    ) -> Result<io::Result<Partial>, StoreError> {
        let (run, shard_store) = (self.0.config.run, self.clone());
        let mut parts = pin!(store.unchecked_parts(run, shard, rate_limit).await?);
        let mut partial = run_on(host, blocking(move || shard_store.create_partial())).await;
        let mut next = None;
        while let Ok(unfinished) = partial {
            let blocks: Vec<Bytes> = next.unwrap_or_default();
            let writing = run_on(host, blocking(move || unfinished.append(&blocks)));
            let (written, fetched) = tokio::join!(writing, parts.try_next());
            (partial, next) = (written, fetched?);
            if next.is_none() {
                break;
            }
        }
        if let Ok(whole) = &partial {
            Store::end_read(run, shard, whole.checksum(), rate_limit).await?;
        }
        Ok(partial)
    }

    /// Reads the next range of a shard. The last range is returned only if the whole file's
    /// checksum is right.
    pub(super) async fn read_out(
        &self,
        shard: Shard,
        range: Range<u64>,
        hasher: Arc<Mutex<blake3::Hasher>>,
    ) -> io::Result<Bytes> {
        let is_last = range.end == shard.size_bytes;
        let hash = move |bytes: Bytes| {
            let mut hasher = hasher.lock();
            hasher.update(&bytes);
            if is_last && hasher.finalize() != shard.checksum {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "the shard is damaged"));
            }
            Ok(bytes)
        };
        if let Some(bytes) = self.in_memory(&shard) {
            return hash(bytes.slice(range.start as usize..range.end as usize));
        }
        let read = self.read_range(shard, range, Via::Cache, hash).await.flatten();
        if read.is_err() {
            self.check(shard, CheckMode::Now).await;
        }
        read
    }
}
