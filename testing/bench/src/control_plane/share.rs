//! Which hosts a pool starts, and with which settings.

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr},
    ops::Range,
    path::PathBuf,
    time::Duration,
};

use serde::{Deserialize, Serialize};

use super::shape::{self, HOSTS_PER_MACHINE, Shape};
use crate::stub_host::HostConfig;

/// Below the ephemeral range. Thousands of listeners inside it would use it up.
const FIRST_PORT: u32 = 3_000;
/// On loopback, this many hosts share an address.
const HOSTS_PER_ADDRESS: u32 = 72;

/// The hosts that a pool is to start.
#[derive(Serialize, Deserialize)]
pub struct Share {
    pub shape: Shape,
    pub hosts: Range<u32>,
    /// The first host of the first pool on the same machine.
    pub first_on_machine: u32,
    pub compute: Duration,
    /// The machines start at random within this time.
    pub start_within: Duration,
    pub coordinators: Vec<String>,
    pub uses_channels: bool,
    pub leader: Option<usize>,
    pub credentials: Option<PathBuf>,
    /// If set, this says which hosts to start, and `hosts` does not.
    pub sections: Option<Sections>,
}

/// The size of a section, and the pool's place among all.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Sections {
    pub ranks: u32,
    pub pool: usize,
    pub pools: usize,
}

pub(super) fn config_of(host: u32, share: &Share, ip: IpAddr) -> HostConfig {
    // If all hosts dialled from one address, they would run out of ports.
    let (ip, nth) = if ip.is_loopback() {
        let first = Ipv4Addr::new(127, 64, 0, 1).to_bits();
        (Ipv4Addr::from_bits(first + host / HOSTS_PER_ADDRESS).into(), host % HOSTS_PER_ADDRESS)
    } else {
        (ip, host - share.first_on_machine)
    };
    let machine = shape::machine_of(host).start;
    let turn = f64::from(machine.wrapping_mul(0x9e37_79b9)) / f64::from(u32::MAX);
    HostConfig {
        name: shape::host_name(host),
        machine: format!("m{machine}"),
        machine_hosts: HOSTS_PER_MACHINE,
        domain: format!("d{}", shape::domain_of(host).start),
        placement_hint: share.shape.placement_hint(host),
        listen: SocketAddr::new(ip, (FIRST_PORT + nth) as u16),
        members: None,
        delay: share.start_within.mul_f64(turn) + Duration::from_millis(rand::random_range(0..250)),
    }
}
