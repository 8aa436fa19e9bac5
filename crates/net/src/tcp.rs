//! Socket options. TCP's defaults suit the internet, but a step waits for the slowest of thousands
//! of connections.

use std::{
    io,
    net::SocketAddr,
    os::fd::{AsFd, AsRawFd},
    time::Duration,
};

use libc::c_int;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpSocket, TcpStream, lookup_host};

const KEEPALIVE_IDLE: Duration = Duration::from_secs(5);
/// A connection breaks when the peer's *kernel* stays silent this long. A paused process keeps its
/// connections, unless so much is sent to it that they stay full.
const UNACKNOWLEDGED_MAX: Duration = Duration::from_secs(8);
/// By default one lost packet holds up a step for 200 ms, and two in a row look like a dead host.
/// This is still above the 40 ms for which a peer delays an acknowledgement.
const RETRANSMIT_MIN_US: c_int = 50_000;
/// Without a limit to the backoff, hosts come back from a partition seconds apart.
const RETRANSMIT_MAX_MS: c_int = 1000;
const TCP_RTO_MAX_MS: c_int = 44;
const TCP_RTO_MIN_US: c_int = 45;

/// A socket with the options that must be set before its handshake. Those that a listener
/// accepts inherit them.
pub(crate) fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    hasten_retransmission(&socket);
    Ok(socket)
}

/// Connects to the first address of `host:port` that answers.
pub(crate) async fn connect(address: &str) -> io::Result<TcpStream> {
    let mut failure = io::Error::new(io::ErrorKind::NotFound, "the name has no address");
    for address in lookup_host(address).await? {
        match async { socket_for(address)?.connect(address).await }.await {
            Ok(stream) => return Ok(stream),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

pub(crate) fn tune(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let socket = SockRef::from(socket);
    let probes = TcpKeepalive::new().with_time(KEEPALIVE_IDLE);
    socket.set_tcp_keepalive(&probes.with_interval(Duration::from_secs(1)))?;
    socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_MAX))
}

/// Makes the calling thread's runtime the one that watches this socket.
pub(crate) fn adopt(socket: &mut TcpStream) -> io::Result<()> {
    *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    Ok(())
}

/// Kernels before 6.15 refuse these options, and keep their defaults.
fn hasten_retransmission(socket: &impl AsRawFd) {
    for (option, value) in
        [(TCP_RTO_MIN_US, RETRANSMIT_MIN_US), (TCP_RTO_MAX_MS, RETRANSMIT_MAX_MS)]
    {
        let (pointer, size) = ((&raw const value).cast(), size_of::<c_int>() as _);
        // SAFETY: the kernel only reads `size` bytes at `pointer`, which is all of `value`.
        unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, option, pointer, size) };
    }
}
