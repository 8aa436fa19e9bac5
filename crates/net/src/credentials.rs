//! A run's credentials: a folder with `ca.pem`, and for each role a certificate with its key.
//!
//! A machine needs only `ca.pem` and its own role's file. A process follows changes of those two,
//! which apply to its later connections.

use std::{
    error::Error,
    fmt,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

use parking_lot::RwLock;
use rustls::{
    ServerConfig,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};
use spareline_protocol::Refusal;

use crate::{Role, Seal, tls};

pub(crate) const AUTHORITY_FILE: &str = "ca.pem";
const READ_EVERY: Duration = Duration::from_secs(10);

/// One role's credentials, ready for use.
#[derive(Clone)]
pub struct Credentials(Arc<Source>);

struct Source {
    dir: PathBuf,
    role: Role,
    loaded: RwLock<Loaded>,
}

struct Loaded {
    /// Those of `ca.pem` and of the role's file.
    texts: [String; 2],
    tls: tls::Configs,
    seal: Seal,
}

impl Credentials {
    /// Reads a role's credentials from `dir`, and checks that they match the `ca.pem` there.
    pub fn load(dir: &Path, role: Role) -> Result<Self, Refusal> {
        let loaded = RwLock::new(Loaded::new(dir, role, read_texts(dir, role)?)?);
        // A script may change its working folder.
        let dir = std::path::absolute(dir).map_err(|error| unusable(dir, &error))?;
        let source = Arc::new(Source { dir, role, loaded });
        // The folder may be on a shared file system, whose stalls must not delay a connection.
        let followed = Arc::downgrade(&source);
        let thread = thread::Builder::new().name("spareline-keys".into());
        thread.spawn(move || follow(&followed)).map_err(|error| unusable(&source.dir, &error))?;
        Ok(Self(source))
    }

    /// Takes up changed files now, and not within the next ten seconds. After an error the
    /// earlier ones stay in use.
    pub fn reload(&self) -> Result<(), Refusal> {
        let Source { dir, role, loaded } = &*self.0;
        let texts = read_texts(dir, *role)?;
        if texts != loaded.read().texts {
            *loaded.write() = Loaded::new(dir, *role, texts)?;
            tracing::info!("took up changed credentials");
        }
        Ok(())
    }

    /// The TLS configuration of a coordinator's status page. It requires a client certificate of any
    /// role but a host's.
    pub fn http_server_config(&self) -> Arc<ServerConfig> {
        self.tls().http
    }

    pub(crate) fn tls(&self) -> tls::Configs {
        self.0.loaded.read().tls.clone()
    }

    pub(crate) fn seal(&self) -> Seal {
        self.0.loaded.read().seal.clone()
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.0.dir.join(self.0.role.file_name()).display())
    }
}

impl Loaded {
    fn new(dir: &Path, role: Role, texts: [String; 2]) -> Result<Self, Refusal> {
        let [authorities, own] = &texts;
        CertificateDer::from_pem_slice(authorities.as_bytes())
            .map_err(|error| unusable(&dir.join(AUTHORITY_FILE), &error))?;
        let parse = || {
            if tls::role_of(&CertificateDer::from_pem_slice(own.as_bytes())?) != Some(role) {
                return Err(format!("it is not for the role of {role}").into());
            }
            let keys =
                PrivateKeyDer::pem_slice_iter(own.as_bytes()).collect::<Result<Vec<_>, _>>()?;
            let seal = Seal::derive(keys.iter().map(PrivateKeyDer::secret_der));
            Ok::<_, Box<dyn Error>>((tls::configure(authorities, own)?, seal))
        };
        let (tls, seal) = parse().map_err(|error| unusable(&dir.join(role.file_name()), &error))?;
        Ok(Self { texts, tls, seal })
    }
}

fn follow(source: &Weak<Source>) {
    let mut last_error = None;
    loop {
        thread::sleep(READ_EVERY);
        let Some(source) = source.upgrade() else { return };
        let error = Credentials(source).reload().err();
        if let Some(it) = error.as_ref().filter(|_| error != last_error) {
            tracing::warn!(cause = it.cause, "the earlier credentials stay in use");
        }
        last_error = error;
    }
}

fn read_texts(dir: &Path, role: Role) -> Result<[String; 2], Refusal> {
    Ok([read_file(&dir.join(AUTHORITY_FILE))?, read_file(&dir.join(role.file_name()))?])
}

pub(crate) fn read_file(path: &Path) -> Result<String, Refusal> {
    spareline_node::check_path(path)?;
    let bytes = spareline_node::read_checked(path).map_err(|error| unusable(path, &error))?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

fn unusable(path: &Path, why: &dyn fmt::Display) -> Refusal {
    Refusal::new(
        format!("cannot use {} as credentials: {why}", path.display()),
        format!(
            "copy {AUTHORITY_FILE} and the role's file from the folder that `spareline credentials` made"
        ),
    )
}
