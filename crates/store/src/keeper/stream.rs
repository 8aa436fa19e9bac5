//! Shards that only pass through: from a holder to this disk, and from this disk to the store.
//!
//! A shard can be as large as a gradient, and a host has memory for its own snapshot alone. So
//! these move a part at a time, and are hashed on the way.

use std::{
    fs::{File, Permissions},
    io::{self, Write},
    net::SocketAddr,
    ops::Range,
    os::unix::fs::PermissionsExt,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use spareline_protocol::{Shard, Source};
use tempfile::NamedTempFile;

use super::{
    Keeper,
    disk::{Arrival, Haste},
};
use crate::{
    blocking,
    transfer::{Incoming, from_holders},
};

/// Frames are gathered up to this size, so that few of them cost a trip to another thread.
const WRITE_BYTES: usize = 1 << 20;

/// A file that is removed when it is dropped, unless it has become a shard.
struct Partial {
    file: NamedTempFile,
    hasher: blake3::Hasher,
}

impl Keeper {
    /// Makes a durable copy of a shard, from the first holder that has a sound one.
    pub(super) async fn copy_in(&self, source: &Source) -> io::Result<()> {
        let holders: Vec<_> = source.holders.iter().map(|peer| peer.address).collect();
        let attempt = |holder, silence_max| self.receive(source.shard, holder, silence_max);
        // Trouble with this disk is no reason to try the next holder.
        let partial = from_holders(&holders, attempt).await?;
        self.write_with(source.shard, Arrival::Copied, move |keeper, path| {
            let Partial { file, .. } = partial?;
            keeper.prepare_folder()?;
            file.as_file().sync_all()?;
            file.persist(path)?;
            File::open(&keeper.0.folder)?.sync_all()
        })
        .await
    }

    /// The outer error is the holder's, the inner one this disk's.
    async fn receive(
        &self,
        shard: Shard,
        holder: SocketAddr,
        silence_max: Duration,
    ) -> io::Result<io::Result<Partial>> {
        let mut incoming =
            Incoming::open(&self.0.config.network, shard, holder, silence_max).await?;
        let keeper = self.clone();
        let mut partial = blocking(move || keeper.create_partial()).await;
        while let Ok(unfinished) = partial {
            let frames = incoming.frames(WRITE_BYTES).await?;
            if frames.is_empty() {
                let is_sound = unfinished.hasher.finalize() == shard.checksum;
                return if is_sound { Ok(Ok(unfinished)) } else { Err(incoming.denounce()) };
            }
            partial = blocking(move || unfinished.append(&frames)).await;
        }
        Ok(partial)
    }

    fn create_partial(&self) -> io::Result<Partial> {
        self.prepare_folder()?;
        let mut builder = tempfile::Builder::new();
        // As for any other file, the umask decides.
        builder.suffix(".partial").permissions(Permissions::from_mode(0o666));
        Ok(Partial { file: builder.tempfile_in(&self.0.folder)?, hasher: blake3::Hasher::new() })
    }

    /// Reads the next range of a shard. The last one comes only if the whole file is sound.
    pub(super) async fn read_out(
        &self,
        shard: Shard,
        range: Range<u64>,
        hasher: Arc<Mutex<blake3::Hasher>>,
    ) -> io::Result<Bytes> {
        let is_last = range.end == shard.size_bytes;
        let hash = move |bytes: Vec<u8>| {
            let mut hasher = hasher.lock();
            hasher.update(&bytes);
            if is_last && hasher.finalize() != shard.checksum {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "the shard is damaged"));
            }
            Ok(Bytes::from(bytes))
        };
        let read = self.read_range(shard, range, hash).await.flatten();
        if read.is_err() {
            self.check(shard, Haste::Now).await;
        }
        read
    }
}

impl Partial {
    fn append(mut self, frames: &[Bytes]) -> io::Result<Self> {
        for frame in frames {
            self.hasher.update(frame);
            self.file.write_all(frame)?;
        }
        Ok(self)
    }
}
