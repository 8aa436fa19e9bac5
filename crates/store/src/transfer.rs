//! Getting a shard from another host's shard store. One connection serves one shard.

use std::{io, net::SocketAddr, time::Duration};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use spareline_net::{Connection, Network, Purpose};
use spareline_protocol::Shard;
use tokio::time::timeout;

use crate::shard_bytes::{buffer_for, gather};

/// The timeout while another holder is left to try, so that a paused holder does not delay a
/// restore.
const IDLE_TIMEOUT_SHORT: Duration = Duration::from_secs(2);
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// Frames are batched up to this size, so that fewer hand-offs to the blocking pool are needed.
const BATCH_BYTES: u64 = 2 << 20;
/// The slowest rate at which a holder is expected to verify a shard. It sets the timeout.
const CHECK_BYTES_PER_S_MIN: u64 = 8 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    /// Answered by [`Answer::Bytes`] until the whole file is sent.
    Send(Shard),
    /// Read the shard back, and remove it if it is damaged.
    Check(Shard),
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Answer {
    /// With the next bytes as the payload.
    Bytes,
    Sound,
    Missing,
}

/// The verified bytes of a shard, from the first of `holders` that gives them.
pub async fn fetch_remote(
    network: &Network,
    shard: &Shard,
    holders: &[SocketAddr],
) -> io::Result<Bytes> {
    let attempt = |holder, idle_timeout| fetch_from(network, *shard, holder, idle_timeout);
    from_holders(holders, attempt).await
}

/// Tries each holder with a short timeout, and then those that timed out with a long one.
pub(crate) async fn from_holders<T, F: Future<Output = io::Result<T>>>(
    holders: &[SocketAddr],
    attempt: impl Fn(SocketAddr, Duration) -> F,
) -> io::Result<T> {
    let mut last_error = io::Error::other("no host has it");
    let mut candidates = holders.to_vec();
    let passes = [IDLE_TIMEOUT_SHORT, IDLE_TIMEOUT];
    for idle_timeout in passes.into_iter().skip(usize::from(holders.len() == 1)) {
        for holder in std::mem::take(&mut candidates) {
            match attempt(holder, idle_timeout).await {
                Ok(fetched) => return Ok(fetched),
                Err(error) => {
                    candidates.extend((error.kind() == io::ErrorKind::TimedOut).then_some(holder));
                    last_error = io::Error::new(error.kind(), format!("{holder}: {error}"));
                }
            }
        }
    }
    Err(last_error)
}

/// Asks a holder to verify its copy of a shard. Returns whether it has an undamaged one.
pub async fn check_remote(
    network: &Network,
    shard: &Shard,
    holder: SocketAddr,
) -> io::Result<bool> {
    let mut connection = ask(network, holder, Request::Check(*shard)).await?;
    let limit = IDLE_TIMEOUT + Duration::from_secs(shard.size_bytes / CHECK_BYTES_PER_S_MIN);
    Ok(timeout(limit, connection.reader.recv::<Answer>()).await?? == Answer::Sound)
}

async fn ask(network: &Network, holder: SocketAddr, request: Request) -> io::Result<Connection> {
    let dialled = network.dial(&holder.to_string(), Purpose::Shards).await;
    let mut connection = dialled.map_err(io::Error::other)?;
    timeout(IDLE_TIMEOUT, connection.writer.send(&request)).await??;
    Ok(connection)
}

async fn fetch_from(
    network: &Network,
    shard: Shard,
    holder: SocketAddr,
    idle_timeout: Duration,
) -> io::Result<Bytes> {
    let mut incoming = Incoming::open(network, shard, holder, idle_timeout).await?;
    let batches = stream::try_unfold(&mut incoming, |incoming| async move {
        let frames = incoming.frames().await?;
        io::Result::Ok((!frames.is_empty()).then_some((frames, incoming)))
    });
    let bytes = gather(&shard, buffer_for(&shard)?, batches.boxed()).await?;
    bytes.ok_or_else(|| incoming.report_damage())
}

/// A shard on its way from one holder, not yet verified.
pub(crate) struct Incoming {
    network: Network,
    shard: Shard,
    holder: SocketAddr,
    idle_timeout: Duration,
    connection: Connection,
    received_bytes: u64,
}

impl Incoming {
    pub async fn open(
        network: &Network,
        shard: Shard,
        holder: SocketAddr,
        idle_timeout: Duration,
    ) -> io::Result<Self> {
        let connection =
            timeout(idle_timeout, ask(network, holder, Request::Send(shard))).await??;
        Ok(Self {
            network: network.clone(),
            shard,
            holder,
            idle_timeout,
            connection,
            received_bytes: 0,
        })
    }

    async fn frame(&mut self) -> io::Result<Option<Bytes>> {
        if self.received_bytes >= self.shard.size_bytes {
            return Ok(None);
        }
        match timeout(self.idle_timeout, self.connection.reader.recv_with_payload()).await?? {
            (Answer::Bytes, payload) if !payload.is_empty() => {
                self.received_bytes += payload.len() as u64;
                Ok(Some(payload))
            }
            _ => Err(io::Error::other("it has no such shard")),
        }
    }

    /// The next frames, up to about [`BATCH_BYTES`]. The list is empty once the shard is complete.
    pub async fn frames(&mut self) -> io::Result<Vec<Bytes>> {
        let (mut frames, until) = (Vec::new(), self.received_bytes + BATCH_BYTES);
        while self.received_bytes < until
            && let Some(frame) = self.frame().await?
        {
            frames.push(frame);
        }
        Ok(frames)
    }

    /// Asks the holder to verify its copy. It does not hash what it sends, so it would otherwise
    /// keep listing the damaged shard.
    pub fn report_damage(self) -> io::Error {
        let Self { network, shard, holder, .. } = self;
        tokio::spawn(async move { check_remote(&network, &shard, holder).await });
        io::Error::new(io::ErrorKind::InvalidData, "its copy is damaged")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_change_only_with_the_version() {
        spareline_golden::Golden::new("PROTOCOL_VERSION", spareline_protocol::PROTOCOL_VERSION)
            .with::<Request>("request")
            .with::<Answer>("answer")
            .check("golden/transfers.txt");
    }
}
