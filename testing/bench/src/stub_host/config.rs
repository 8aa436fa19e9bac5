//! The settings of stub hosts.

use std::{net::SocketAddr, time::Duration};

use spareline_leader_load::Pace;
use spareline_net::Security;
use spareline_protocol::{Identity, Incarnation, Peer, PlacementHint};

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
    /// If set, the host is a lead with these scripted members inside it.
    pub members: Option<(Vec<Identity>, Pace)>,
}

impl HostConfig {
    /// That of a new process.
    pub fn identity(&self) -> Identity {
        let incarnation = Incarnation(rand::random());
        Identity {
            name: self.name.clone(),
            machine: self.machine.clone(),
            zone: String::new(),
            machine_hosts: self.machine_hosts,
            domain: self.domain.clone(),
            run_name: None,
            peer: Peer { incarnation, address: self.listen, trainer_port: 0 },
            placement_hint: self.placement_hint,
            last_step: None,
        }
    }
}

/// What the stub hosts of one process share.
#[derive(Clone)]
pub struct PoolConfig {
    pub coordinators: Vec<String>,
    pub security: Security,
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
