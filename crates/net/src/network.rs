//! A node's access to the network, and the dialling side of a connection.

use std::{
    io,
    net::SocketAddr,
    path::Path,
    sync::{Arc, OnceLock},
    time::Duration,
};

use rustls::CertificateError;
use spareline_node::Hooks;
use spareline_protocol::{Refusal, RunId};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    time::timeout,
};

use crate::{
    Credentials, Ends, Frame, FrameReader, FrameWriter, Greeting, Purpose, Role,
    gate::HANDSHAKE_TIMEOUT,
    greeting::{Answer, HANDSHAKE_LIMITS},
    isolation::PartitionFilter,
    pacer::{Pacer, Priority},
    pages::PagesBudget,
    tcp,
    writer::Sink,
};

/// Connecting is given up and retried soon, because the kernel's own retries back off and would
/// notice a healed network seconds late.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(2500);

/// Who may talk to a node.
#[derive(Clone, Debug, Default)]
pub enum Security {
    /// Its own user and root, on this machine.
    #[default]
    Loopback,
    /// Anyone who can reach it.
    Insecure,
    /// Holders of the run's credentials, over TLS.
    Credentials(Credentials),
}

impl Security {
    /// What the flags `--credentials` and `--insecure-network` ask for.
    pub fn from_flags(dir: Option<&Path>, role: Role, insecure: bool) -> Result<Self, Refusal> {
        Ok(match dir {
            Some(dir) => Self::Credentials(Credentials::load(dir, role)?),
            None if insecure => Self::Insecure,
            None => Self::Loopback,
        })
    }

    /// Refuses an address that other machines can reach, unless the node has credentials or
    /// `--insecure-network` was passed.
    pub fn check_listen(&self, address: SocketAddr) -> Result<(), Refusal> {
        if matches!(self, Self::Loopback) && !address.ip().is_loopback() {
            return Err(Refusal::new(
                format!(
                    "{address} can be reached from other machines, and there are no credentials"
                ),
                "make some with `spareline credentials DIR` and pass --credentials DIR; \
                 or, on a network where you trust everyone, pass --insecure-network",
            ));
        }
        Ok(())
    }

    /// Without credentials, refuses a peer that belongs to another user.
    pub(crate) fn check_user(&self, ends: Ends) -> Result<(), Refusal> {
        let stranger = matches!(self, Self::Loopback).then(|| ends.stranger(&[])).flatten();
        stranger.map_or(Ok(()), |who| {
            Err(Refusal::new(
                format!("a node without credentials talks only to its own user, and not to {who}"),
                "run all nodes and commands as one user, or give the run --credentials",
            ))
        })
    }

    /// The node's credentials, if it uses TLS.
    pub fn credentials(&self) -> Option<&Credentials> {
        match self {
            Self::Credentials(credentials) => Some(credentials),
            Self::Loopback | Self::Insecure => None,
        }
    }
}

/// A connection whose greeting was accepted. Its socket closes when both halves are dropped.
pub struct Connection {
    /// The name of the node at the other end.
    pub peer_name: String,
    /// The run of the node that was dialled, if it has [told](Network::tell_run) one.
    pub peer_run: Option<RunId>,
    /// The machine of the host that has called, if its credentials are for that one alone.
    pub peer_machine: Option<String>,
    /// What the connection is for, as the greeting said.
    pub purpose: Purpose,
    /// The receiving half.
    pub reader: FrameReader,
    /// The sending half.
    pub writer: FrameWriter,
}

/// Why a connection could not be opened.
#[derive(Debug, thiserror::Error)]
pub enum DialError {
    /// Nobody answered. A retry may succeed.
    #[error(transparent)]
    Unreachable(#[from] io::Error),
    /// The node at the address is not the expected one, or is not ready. A retry may succeed.
    #[error(transparent)]
    Refused(Refusal),
    /// The node is busy, and has told the caller to come back after this time.
    #[error("the node is busy, and this one's turn comes in {0:.1?}")]
    Busy(Duration),
    /// The versions or the credentials do not match. A retry fails until an operator fixes that.
    #[error(transparent)]
    Incompatible(Refusal),
}

/// One node's view of the network. Clones share the link and its cap.
#[derive(Clone)]
pub struct Network(Arc<Shared>);

struct Shared {
    name: String,
    security: Security,
    pacer: Arc<Pacer>,
    hooks: OnceLock<Hooks>,
    run: OnceLock<Arc<OnceLock<RunId>>>,
    pages: PagesBudget,
}

impl Network {
    /// Creates the network of the node with this name. Its link has no cap at first.
    pub fn new(name: impl Into<String>, security: Security) -> Self {
        let (pacer, hooks) = (Arc::new(Pacer::new()), OnceLock::new());
        Self(Arc::new(Shared {
            name: name.into(),
            security,
            pacer,
            hooks,
            run: OnceLock::new(),
            pages: PagesBudget::new(),
        }))
    }

    /// The name that this node gives in its greetings.
    pub fn name(&self) -> &str {
        &self.0.name
    }

    /// Tells each caller this run, from when it is known.
    pub fn tell_run(&self, run: Arc<OnceLock<RunId>>) {
        let _ = self.0.run.set(run);
    }

    pub(crate) fn run(&self) -> Option<RunId> {
        self.0.run.get()?.get().copied()
    }

    /// Who may talk to this node.
    pub fn security(&self) -> &Security {
        &self.0.security
    }

    /// Caps the total rate at which this node sends, in Mbit/s. 0 removes the cap.
    pub fn set_link_mbit(&self, mbit: u64) {
        self.0.pacer.set_mbit(mbit);
    }

    /// Says whether gradients are being exchanged. While they are, bulk traffic is throttled.
    pub fn set_exchanging(&self, is_exchanging: bool) {
        self.0.pacer.set_exchanging(is_exchanging);
    }

    /// Says that the trainer is exchanging gradients over sockets of its own.
    pub fn note_reduced_bucket(&self) {
        self.0.pacer.note_reduced_bucket();
    }

    /// Sets whether uploads share the link with gradients as equals, and no longer yield to them.
    pub fn set_upload_late(&self, is_late: bool) {
        self.0.pacer.set_upload_late(is_late);
    }

    /// Waits until the link allows this many bytes of an upload to the store, which bypass this crate.
    pub async fn admit_upload(&self, mut bytes: usize) {
        while bytes > 0 {
            bytes -= self.0.pacer.admit(Priority::Upload, bytes).await;
        }
    }

    /// Makes a large frame cheaper to send to many peers, by sharing its pages between their
    /// sockets. It has no effect under TLS, which encrypts separately for each peer.
    #[must_use]
    pub fn prepare_broadcast(&self, frame: Frame) -> Frame {
        match self.0.security.credentials() {
            Some(_) => frame,
            None => Frame {
                pages: self.0.pages.copy(&frame.head, &frame.payload).map(Arc::new),
                ..frame
            },
        }
    }

    /// Subjects later connections to a drill's partitions. Only the first call counts.
    pub fn set_hooks(&self, hooks: &Hooks) {
        self.0.hooks.get_or_init(|| hooks.clone());
    }

    /// Connects to `host:port` and sends the greeting. It times out after 10 seconds.
    pub async fn dial(&self, address: &str, purpose: Purpose) -> Result<Connection, DialError> {
        // Boxed, or every long-lived task that dials would carry the handshake's state for good.
        let dialling = Box::pin(self.dial_without_timeout(address, purpose));
        timeout(HANDSHAKE_TIMEOUT, dialling).await.map_err(io::Error::from)?
    }

    async fn dial_without_timeout(
        &self,
        address: &str,
        purpose: Purpose,
    ) -> Result<Connection, DialError> {
        PartitionFilter { hooks: self.hooks(), peer: String::new() }.until_can_send().await;
        let socket =
            timeout(CONNECT_TIMEOUT, tcp::connect(address)).await.map_err(io::Error::from)??;
        self.greet(socket, address, purpose).await
    }

    /// The second half of [`Self::dial`], for a socket that the caller has connected to `address`.
    /// It has no timeout.
    pub async fn greet(
        &self,
        socket: TcpStream,
        address: &str,
        purpose: Purpose,
    ) -> Result<Connection, DialError> {
        if socket.local_addr()? == socket.peer_addr()? {
            // Dialling a free local port for long enough connects a socket to itself.
            return Err(io::Error::from(io::ErrorKind::ConnectionRefused).into());
        }
        tcp::tune(&socket)?;
        let ends = Ends::of(&socket)?;
        let explain = |error| explain_tls(error, address, purpose);
        let (mut reader, mut writer) = match self.0.security.credentials() {
            None => self.plain_halves(socket),
            Some(credentials) => {
                let secured = credentials.connect(socket, purpose.served_by()).await;
                self.tls_halves(secured.map_err(explain)?)
            }
        };
        writer.send_frames(vec![Greeting { name: self.0.name.clone(), purpose }.encode()]).await?;
        let at = |refusal: Refusal| Refusal {
            cause: format!("{address} refused: {}", refusal.cause),
            ..refusal
        };
        let (peer_name, peer_run) = match reader.recv().await.map_err(explain)? {
            Answer::Welcome { name, run } => (name, run),
            Answer::Refused(refusal) => return Err(DialError::Refused(at(refusal))),
            Answer::Busy(wait) => return Err(DialError::Busy(wait)),
            Answer::Incompatible(refusal) => return Err(DialError::Incompatible(at(refusal))),
        };
        // Another user may have taken a node's port. But root may steer anybody's run.
        if !(purpose.admits(Role::Operator) && rustix::process::geteuid().is_root()) {
            self.0.security.check_user(ends).map_err(|it| DialError::Refused(at(it)))?;
        }
        Ok(Connection { peer_name, peer_run, peer_machine: None, purpose, reader, writer }
            .establish(self.hooks())
            .await)
    }

    pub(crate) fn hooks(&self) -> Hooks {
        self.0.hooks.get().cloned().unwrap_or_default()
    }

    pub(crate) fn plain_halves(&self, socket: TcpStream) -> (FrameReader, FrameWriter) {
        let (source, sink) = socket.into_split();
        self.halves(source, Sink::Plain(sink))
    }

    pub(crate) fn tls_halves(
        &self,
        stream: impl AsyncRead + AsyncWrite + Send + Sync + 'static,
    ) -> (FrameReader, FrameWriter) {
        let (source, sink) = tokio::io::split(stream);
        self.halves(source, Sink::Other(Box::new(sink)))
    }

    fn halves(
        &self,
        source: impl AsyncRead + Send + Sync + Unpin + 'static,
        sink: Sink,
    ) -> (FrameReader, FrameWriter) {
        (
            FrameReader::new(source, HANDSHAKE_LIMITS, PartitionFilter::default()),
            FrameWriter::new(sink, self.0.pacer.clone(), PartitionFilter::default()),
        )
    }
}

impl Connection {
    /// Applies the frame limits, the priority and the partition filter that the greeting implies.
    pub(crate) async fn establish(mut self, hooks: Hooks) -> Self {
        self.reader.limits = self.purpose.limits();
        self.writer.priority = self.purpose.priority();
        self.reader.filter = PartitionFilter { hooks, peer: self.peer_name.clone() };
        self.writer.filter = self.reader.filter.clone();
        self.writer.filter.until_can_send().await;
        self
    }
}

fn explain_tls(error: io::Error, address: &str, purpose: Purpose) -> DialError {
    use CertificateError::{NotValidForName, NotValidForNameContext};
    match error.get_ref().and_then(|inner| inner.downcast_ref::<rustls::Error>()) {
        None => DialError::Unreachable(error),
        Some(rustls::Error::InvalidCertificate(
            NotValidForName | NotValidForNameContext { .. },
        )) => {
            let cause = format!("the node at {address} is not a {}", purpose.served_by());
            DialError::Refused(Refusal::new(cause, "check the address"))
        }
        Some(rustls::Error::InvalidMessage(_)) => DialError::Incompatible(Refusal::new(
            format!("the node at {address} runs without credentials"),
            "pass --credentials to every node of the run, or to none",
        )),
        Some(error) => DialError::Incompatible(Refusal::new(
            format!("the node at {address} has other credentials ({error})"),
            "give every node a copy of the same set, from one `spareline credentials`",
        )),
    }
}
