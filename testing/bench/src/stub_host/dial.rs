//! Dials from a stub host's own address. If all dialled from 127.0.0.1, they would run out of
//! ports.

use std::{io, net::IpAddr, time::Duration};

use spareline_net::{Connection, DialError, Network, Purpose};
use tokio::{net::TcpSocket, time::timeout};

const DIAL_MAX: Duration = Duration::from_secs(10);

pub(super) async fn dial(
    network: &Network,
    from: IpAddr,
    address: &str,
    purpose: Purpose,
) -> Result<Connection, DialError> {
    let dialling = async {
        let socket = TcpSocket::new_v4()?;
        choose_port_late(&socket);
        socket.bind((from, 0).into())?;
        let socket = socket.connect(address.parse().map_err(io::Error::other)?).await?;
        network.greet(socket, address, purpose).await
    };
    timeout(DIAL_MAX, Box::pin(dialling)).await.map_err(io::Error::from)?
}

/// Leaves the choice of the port to `connect`. A port that `bind` chooses is unavailable to every
/// other connection on the machine.
#[cfg(target_os = "linux")]
fn choose_port_late(socket: &TcpSocket) {
    use std::os::fd::AsRawFd;

    let on: libc::c_int = 1;
    let (value, size) = ((&raw const on).cast(), size_of_val(&on) as libc::socklen_t);
    // SAFETY: the socket is open, and `value` points to `size` bytes that outlive the call.
    unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::SOL_IP,
            libc::IP_BIND_ADDRESS_NO_PORT,
            value,
            size,
        )
    };
}

#[cfg(not(target_os = "linux"))]
fn choose_port_late(_: &TcpSocket) {}
