//! Answering other shard stores, and operators.

use std::io;

use bytes::Bytes;
use spareline_net::{Connection, FrameWriter};
use spareline_protocol::Shard;
use tokio::time::timeout;

use super::{ShardStore, disk::CheckMode};
use crate::{
    direct::Via,
    transfer::{Answer, IDLE_TIMEOUT, Request},
};

/// Frames are small, so that the reader sees progress on a slow link and does not time out.
const FRAME_BYTES: usize = 256 << 10;

impl ShardStore {
    /// Serves a connection whose purpose is `Shards`, to its end.
    pub async fn serve(&self, mut connection: Connection) {
        match self.answer(&mut connection).await {
            Ok(()) => connection.writer.close().await,
            Err(error) => tracing::debug!(peer = connection.peer_name, %error, "shard not served"),
        }
    }

    async fn answer(&self, connection: &mut Connection) -> io::Result<()> {
        let writer = &mut connection.writer;
        match timeout(IDLE_TIMEOUT, connection.reader.recv()).await?? {
            Request::Send(shard) if self.has(&shard) => self.send(shard, writer).await,
            Request::Send(shard) if let Some(bytes) = self.in_memory(&shard) => {
                send_frames(bytes, writer).await
            }
            Request::Check(shard) if self.check(shard, CheckMode::Now).await => {
                writer.send(&Answer::Sound).await
            }
            Request::Send(_) | Request::Check(_) => writer.send(&Answer::Missing).await,
        }
    }

    async fn send(&self, shard: Shard, writer: &mut FrameWriter) -> io::Result<()> {
        let mut offset = 0;
        while offset < shard.size_bytes {
            let Ok(part) = self.read_part(shard, offset, Via::Cache, |part| part).await else {
                self.check(shard, CheckMode::Now).await;
                return writer.send(&Answer::Missing).await;
            };
            offset += part.len() as u64;
            send_frames(part, writer).await?;
        }
        Ok(())
    }
}

async fn send_frames(mut bytes: Bytes, writer: &mut FrameWriter) -> io::Result<()> {
    while !bytes.is_empty() {
        let frame = bytes.split_to(bytes.len().min(FRAME_BYTES));
        timeout(IDLE_TIMEOUT, writer.send_with_payload(&Answer::Bytes, frame)).await??;
    }
    Ok(())
}
