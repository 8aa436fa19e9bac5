//! The settings of stub hosts.

use std::{net::SocketAddr, time::Duration};

use spareline_protocol::PlacementHint;

use super::{pipe::Neighbours, stats::SharedStats};

/// What tells one stub host from another.
pub struct HostConfig {
    pub name: String,
    pub machine: String,
    pub machine_hosts: u32,
    pub domain: String,
    pub placement_hint: PlacementHint,
    pub listen: SocketAddr,
    /// How long until it starts, which also sets the phase of its heartbeats.
    pub delay: Duration,
}

/// What the stub hosts of one process share.
#[derive(Clone)]
pub struct PoolConfig {
    pub coordinators: Vec<String>,
    pub compute: Duration,
    /// How long a member waits between reading a commit and acting on it. Hosts share a thread, so
    /// its work would otherwise delay a thousand others in reading their sockets.
    pub commit_delay: Duration,
    pub stats: SharedStats,
    /// If set, only relays connect to the other coordinators.
    pub leader: Option<usize>,
    /// If set, a host whose relay is in the same process reaches it without a socket.
    pub neighbours: Option<Neighbours>,
}
