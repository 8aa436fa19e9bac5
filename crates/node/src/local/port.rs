//! Ports for the coordinators of a cluster on one machine.

use std::{
    fs, io,
    net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket},
};

const LOWEST: u16 = 10_000;
const ATTEMPTS_MAX: usize = 1000;

/// A TCP port that stays free while its coordinator is dead.
///
/// It lies below the kernel's ephemeral range. Binding the UDP port of the same number keeps other
/// reservations, in this process or another, from taking it.
pub struct Port {
    address: SocketAddr,
    _reservation: UdpSocket,
}

impl Port {
    /// Reserves any free port on loopback.
    pub fn reserve() -> io::Result<Self> {
        let range =
            fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
        let ephemeral = range.split_whitespace().next().and_then(|low| low.parse().ok());
        let end = ephemeral.filter(|&low| low > LOWEST + 1000).unwrap_or(32_768);
        let attempt = |_| Self::at((Ipv4Addr::LOCALHOST, rand::random_range(LOWEST..end)).into());
        let port = (0..ATTEMPTS_MAX).find_map(attempt);
        port.ok_or_else(|| io::Error::other("cannot find a free port on 127.0.0.1"))
    }

    /// Reserves the given port, if it is free.
    pub fn at(address: SocketAddr) -> Option<Self> {
        let _reservation = UdpSocket::bind(address).ok()?;
        TcpListener::bind(address).ok().map(|_| Self { address, _reservation })
    }

    /// The address to listen on.
    pub fn address(&self) -> SocketAddr {
        self.address
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reserved_port_can_be_listened_on_but_not_reserved_again() {
        let port = Port::reserve().unwrap();
        assert!(Port::at(port.address()).is_none());
        TcpListener::bind(port.address()).unwrap();
    }
}
