//! A run's credentials: a folder with `ca.pem`, and for each role a certificate with its key.
//!
//! A machine needs only `ca.pem` and its own role's file. A process follows changes of those two.

use std::{
    collections::HashMap,
    error::Error,
    fmt,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock, Weak},
    thread,
    time::Duration,
};

use parking_lot::{Mutex, MutexGuard};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use spareline_protocol::Refusal;
use tokio::sync::watch;

use crate::{IoThreads, Role, tls};

pub(crate) const AUTHORITY_FILE: &str = "ca.pem";
const READ_EVERY: Duration = Duration::from_secs(10);

/// One role's credentials, ready for use.
#[derive(Clone)]
pub struct Credentials(Arc<Source>);

struct Source {
    dir: PathBuf,
    role: Role,
    /// Those of `ca.pem` and of the role's file.
    texts: Mutex<[String; 2]>,
    tls: watch::Sender<tls::Configs>,
    accepted: Mutex<Sessions>,
    thread: OnceLock<IoThreads>,
}

type Sessions = HashMap<tls::Secret, Arc<tls::Session>>;

impl Credentials {
    /// Reads a role's credentials from `dir`, and checks that they match the `ca.pem` there.
    pub fn load(dir: &Path, role: Role) -> Result<Self, Refusal> {
        let texts = read_texts(dir, role)?;
        let tls = watch::Sender::new(configure(dir, role, &texts)?);
        // A script may change its working folder.
        let dir = std::path::absolute(dir).map_err(|error| unusable(dir, &error))?;
        let source = Arc::new(Source {
            dir,
            role,
            texts: Mutex::new(texts),
            tls,
            accepted: Mutex::default(),
            thread: OnceLock::new(),
        });
        // The folder may be on a shared file system, whose stalls must not delay a connection.
        let followed = Arc::downgrade(&source);
        let thread = thread::Builder::new().name("spareline-keys".into());
        thread.spawn(move || follow(&followed)).map_err(|error| unusable(&source.dir, &error))?;
        Ok(Self(source))
    }

    /// Takes up changed files now, and not within the next ten seconds. After an error the
    /// earlier ones stay in use.
    pub fn reload(&self) -> Result<(), Refusal> {
        let Source { dir, role, texts, tls, .. } = &*self.0;
        let mut texts = texts.lock();
        let new = read_texts(dir, *role)?;
        if new != *texts {
            tls.send_replace(configure(dir, *role, &new)?);
            *texts = new;
            tracing::info!("took up changed credentials");
        }
        Ok(())
    }

    pub(crate) fn tls(&self) -> watch::Receiver<tls::Configs> {
        self.0.tls.subscribe()
    }

    /// The open connections that callers may renew, by their question.
    pub(crate) fn accepted(&self) -> MutexGuard<'_, Sessions> {
        self.0.accepted.lock()
    }

    /// Runs the handshakes of the connections that this node dials, and their renewals.
    pub(crate) fn thread(&self) -> &IoThreads {
        self.0.thread.get_or_init(|| IoThreads::named("spareline-dial", 1))
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.0.dir.join(self.0.role.file_name()).display())
    }
}

fn configure(dir: &Path, role: Role, texts: &[String; 2]) -> Result<tls::Configs, Refusal> {
    let [authorities, own] = texts;
    CertificateDer::from_pem_slice(authorities.as_bytes())
        .map_err(|error| unusable(&dir.join(AUTHORITY_FILE), &error))?;
    let parse = || -> Result<_, Box<dyn Error>> {
        if tls::role_of(&CertificateDer::from_pem_slice(own.as_bytes())?) != Some(role) {
            return Err(format!("it is not for the role of {role}").into());
        }
        tls::configure(authorities, own)
    };
    parse().map_err(|error| unusable(&dir.join(role.file_name()), &error))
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
