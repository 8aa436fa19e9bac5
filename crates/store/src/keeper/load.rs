//! Bringing a whole shard into memory, for a restore.

use std::{
    fs::File,
    io::{self, Read},
};

use bytes::Bytes;
use spareline_protocol::{Shard, Source};

use super::{
    Keeper, KeeperEvent,
    disk::{Haste, READ_BYTES_MAX},
};
use crate::{blocking, buffer_for, fetch_remote};

/// This much is hashed while the processor's cache still has it, and the disk reads ahead.
const CACHED_BYTES: u64 = 512 << 10;

/// A file on its way into memory.
struct Reading {
    file: io::Take<File>,
    bytes: Vec<u8>,
    hasher: blake3::Hasher,
}

impl Keeper {
    /// Gets a shard's bytes, from this disk if it can. Answers with [`KeeperEvent::Fetched`].
    pub fn fetch(&self, source: Source) {
        let keeper = self.clone();
        tokio::spawn(async move {
            let _turn = keeper.0.fetches.acquire().await;
            let Source { shard, holders } = source;
            let holders: Vec<_> = holders.iter().map(|peer| peer.address).collect();
            let fetched = match keeper.load(shard).await {
                Some(bytes) => Ok(bytes),
                None => fetch_remote(&keeper.0.config.network, &shard, &holders).await,
            };
            let id = shard.id;
            let bytes = fetched.inspect_err(|error| tracing::warn!(?id, %error, "no shard")).ok();
            (keeper.0.on_event)(KeeperEvent::Fetched(id, bytes));
        });
    }

    /// The verified bytes, if this disk has them.
    async fn load(&self, shard: Shard) -> Option<Bytes> {
        if !self.has(&shard) {
            return None;
        }
        let bytes = self.read_whole(shard).await.ok().flatten();
        if bytes.is_none() {
            self.check(shard, Haste::Now).await;
        }
        bytes
    }

    /// The run stands still for this, so it does not wait for the reading turn. It gives up its
    /// thread after each part, since other hosts are loading from this disk too.
    async fn read_whole(&self, shard: Shard) -> io::Result<Option<Bytes>> {
        let path = self.path_of(&shard);
        let file = blocking(move || File::open(path)).await?.take(shard.size_bytes);
        let (bytes, hasher) = (buffer_for(&shard)?, blake3::Hasher::new());
        let mut reading = Box::new(Reading { file, bytes, hasher });
        for _ in 0..shard.size_bytes.div_ceil(READ_BYTES_MAX) {
            reading = blocking(move || reading.advance().map(|()| reading)).await?;
        }
        Ok((reading.hasher.finalize() == shard.checksum).then(|| reading.bytes.into()))
    }
}

impl Reading {
    fn advance(&mut self) -> io::Result<()> {
        for _ in 0..READ_BYTES_MAX / CACHED_BYTES {
            let start = self.bytes.len();
            (&mut self.file).take(CACHED_BYTES).read_to_end(&mut self.bytes)?;
            self.hasher.update(&self.bytes[start..]);
        }
        Ok(())
    }
}
