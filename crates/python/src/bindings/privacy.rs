//! What keeps strangers out of a host's store and its folder.

use std::{
    net::{IpAddr, SocketAddr, TcpListener},
    os::fd::{FromRawFd, RawFd},
    path::PathBuf,
};

use pyo3::prelude::*;
use spareline_net::{self as net, Ends, Role, Security};

use super::failure;

/// See [`net::Rendezvous`].
#[pyclass(frozen, module = "spareline._native")]
pub struct Rendezvous(net::Rendezvous);

/// See [`net::ServedStore`].
#[pyclass(frozen, module = "spareline._native")]
struct ServedStore {
    _store: net::ServedStore,
}

/// See [`net::Tunnel`].
#[pyclass(frozen, module = "spareline._native")]
pub struct Tunnel(net::Tunnel);

#[pymethods]
impl Rendezvous {
    #[new]
    fn new(credentials: Option<PathBuf>, is_insecure: bool) -> PyResult<Self> {
        let security = Security::from_flags(credentials.as_deref(), Role::Host, is_insecure);
        Ok(Self(net::Rendezvous::new(security.map_err(failure)?)))
    }

    fn serve(&self, listener: RawFd) -> PyResult<ServedStore> {
        // SAFETY: the caller has detached the descriptor from its socket.
        Ok(ServedStore { _store: self.0.serve(unsafe { TcpListener::from_raw_fd(listener) })? })
    }

    fn tunnel(&self, ip: &str, port: u16) -> PyResult<Tunnel> {
        Ok(Tunnel(self.0.tunnel((ip.parse::<IpAddr>()?, port).into())?))
    }
}

#[pymethods]
impl Tunnel {
    #[getter]
    fn port(&self) -> u16 {
        self.0.port
    }

    #[getter]
    fn quiet_s(&self) -> f64 {
        self.0.quiet_for().as_secs_f64()
    }

    fn cut(&self) {
        self.0.cut();
    }
}

/// Names a user, other than `users`, who has called from loopback at a `sockaddr` in `addresses`.
#[pyfunction]
pub fn stranger_at(py: Python<'_>, addresses: &[u8], users: Vec<u32>) -> PyResult<Option<String>> {
    let is_listed = |own: SocketAddr| {
        let port = own.port().to_be_bytes();
        let packed = match own.ip() {
            IpAddr::V4(ip) => [&port[..], &ip.octets()].concat(),
            IpAddr::V6(ip) => [&port[..], &[0; 4], &ip.octets()].concat(),
        };
        addresses.windows(packed.len()).any(|it| it == packed)
    };
    py.detach(|| {
        let local = Ends::of_this_process()?.filter(|it| it.peer.ip().is_loopback());
        Ok(local.filter(|it| is_listed(it.own)).find_map(|it| it.stranger(&users)))
    })
}

/// See [`spareline_node::own_folder`].
#[pyfunction]
pub fn own_folder(path: PathBuf) -> PyResult<PathBuf> {
    spareline_node::own_folder(&path).map_err(failure)
}

/// The addresses of the network interfaces that have these names.
#[pyfunction]
pub fn addresses_of(interfaces: Vec<String>) -> PyResult<Vec<IpAddr>> {
    let all = if_addrs::get_if_addrs()?;
    Ok(all.iter().filter(|it| interfaces.contains(&it.name)).map(|it| it.ip()).collect())
}
