//! Another host, as torch.distributed needs to know it.

use pyo3::prelude::*;
use spareline_protocol as protocol;

/// Where another host's torch.distributed store is.
#[pyclass(frozen, get_all, from_py_object, module = "spareline._native")]
#[derive(Clone)]
pub struct Peer {
    ip: String,
    trainer_port: u16,
    /// Different for every process.
    incarnation: u64,
}

#[pymethods]
impl Peer {
    #[new]
    #[pyo3(signature = (ip, trainer_port, incarnation = 0))]
    fn new(ip: String, trainer_port: u16, incarnation: u64) -> Self {
        Self { ip, trainer_port, incarnation }
    }
}

impl From<protocol::Peer> for Peer {
    fn from(peer: protocol::Peer) -> Self {
        let ip = peer.address.ip().to_string();
        Self { ip, trainer_port: peer.trainer_port, incarnation: peer.incarnation.0 }
    }
}
