//! Getting a shard from another host's keeper. One connection serves one shard.

use std::{io, net::SocketAddr, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use spareline_net::{Connection, Network, Purpose};
use spareline_protocol::Shard;
use tokio::time::timeout;

use crate::{buffer_for, is_sound};

/// While another holder is left to try, one that is paused must not hold up a restore.
const SILENCE_BRIEF: Duration = Duration::from_secs(2);
pub(crate) const SILENCE_MAX: Duration = Duration::from_secs(20);
/// The rate at which a keeper is at least expected to read a shard back.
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
    let mut last_error = io::Error::other("no host has it");
    let mut candidates = holders.to_vec();
    let passes = [SILENCE_BRIEF, SILENCE_MAX];
    for silence_max in passes.into_iter().skip(usize::from(holders.len() == 1)) {
        for holder in std::mem::take(&mut candidates) {
            match fetch_from(network, shard, holder, silence_max).await {
                Ok(bytes) => return Ok(bytes),
                Err(error) => {
                    candidates.extend((error.kind() == io::ErrorKind::TimedOut).then_some(holder));
                    last_error = io::Error::new(error.kind(), format!("{holder}: {error}"));
                }
            }
        }
    }
    Err(last_error)
}

/// Has a keeper read its copy back. Returns whether it has a sound one.
pub async fn check_remote(
    network: &Network,
    shard: &Shard,
    holder: SocketAddr,
) -> io::Result<bool> {
    let mut connection = ask(network, holder, Request::Check(*shard)).await?;
    let limit = SILENCE_MAX + Duration::from_secs(shard.size_bytes / CHECK_BYTES_PER_S_MIN);
    Ok(timeout(limit, connection.reader.recv::<Answer>()).await?? == Answer::Sound)
}

async fn ask(network: &Network, holder: SocketAddr, request: Request) -> io::Result<Connection> {
    let dialled = network.dial(&holder.to_string(), Purpose::Shards).await;
    let mut connection = dialled.map_err(io::Error::other)?;
    timeout(SILENCE_MAX, connection.writer.send(&request)).await??;
    Ok(connection)
}

async fn fetch_from(
    network: &Network,
    shard: &Shard,
    holder: SocketAddr,
    silence_max: Duration,
) -> io::Result<Bytes> {
    let mut connection =
        timeout(silence_max, ask(network, holder, Request::Send(*shard))).await??;
    let mut bytes = buffer_for(shard)?;
    while (bytes.len() as u64) < shard.size_bytes {
        match timeout(silence_max, connection.reader.recv_with_payload()).await?? {
            (Answer::Bytes, payload) if !payload.is_empty() => bytes.extend_from_slice(&payload),
            _ => return Err(io::Error::other("it has no such shard")),
        }
    }
    let bytes = Bytes::from(bytes);
    if is_sound(shard, &bytes).await {
        return Ok(bytes);
    }
    // The holder does not hash what it sends. Unless it is told, it goes on listing the shard.
    let (network, shard) = (network.clone(), *shard);
    tokio::spawn(async move { check_remote(&network, &shard, holder).await });
    Err(io::Error::new(io::ErrorKind::InvalidData, "its copy is damaged"))
}
