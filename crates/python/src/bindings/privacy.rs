//! What keeps strangers out of a host's store and its folder.

use std::{net::IpAddr, path::PathBuf};

use pyo3::prelude::*;
use spareline_net::{Role, Security};

use super::failure;

/// See [`spareline_net::Seal`].
#[pyclass(frozen, module = "spareline._native")]
pub struct Seal {
    /// Its seal follows a rotation of the credentials.
    security: Security,
    /// Whether it is from credentials. Anybody can make one that is not.
    #[pyo3(get)]
    is_secret: bool,
}

#[pymethods]
impl Seal {
    #[new]
    fn new(credentials: Option<PathBuf>) -> PyResult<Self> {
        let security = Security::from_flags(credentials.as_deref(), Role::Host, false);
        Ok(Self { security: security.map_err(failure)?, is_secret: credentials.is_some() })
    }

    fn close(&self, py: Python<'_>, place: &str, content: &[u8]) -> Vec<u8> {
        py.detach(|| self.security.seal().close(place, content))
    }

    fn open(&self, py: Python<'_>, place: &str, sealed: &[u8]) -> Option<Vec<u8>> {
        py.detach(|| self.security.seal().open(place, sealed))
    }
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
