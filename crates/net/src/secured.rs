//! TLS connections, which last only as long as the peer has a certificate that is accepted.
//!
//! A rotation must close the connections of a leaked key. To close all that were opened with the
//! old set would evict every group. So whenever its files change, the side that has dialled makes a
//! second handshake, in which both name a secret of the first connection. From then on, the
//! certificates of that *renewal* count for the first connection.

use std::{
    io::{self, IoSlice},
    net::SocketAddr,
    os::fd::{AsRawFd, BorrowedFd, RawFd},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use parking_lot::Mutex;
use rustls::{ConnectionCommon, ServerConfig};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf},
    net::TcpStream,
    sync::watch,
    time::{sleep, timeout},
};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tokio_util::task::AbortOnDropHandle;

use crate::{Credentials, Role, tcp, tls};

/// The time for a renewal. It is longer than a peer takes to read the same change of the files.
const GRACE: Duration = Duration::from_secs(12);
const RENEW_RETRY_MIN: Duration = Duration::from_millis(100);

/// A connection whose peer has shown one of the run's certificates.
pub struct Secured {
    stream: Box<TlsStream<TcpStream>>,
    lease: Arc<Lease>,
    _watch: AbortOnDropHandle<()>,
}

struct Lease {
    credentials: Credentials,
    session: Arc<tls::Session>,
    /// The peer's address, if this side has dialled.
    dialled: Option<SocketAddr>,
    /// `None` once the socket is closed.
    socket: Mutex<Option<RawFd>>,
}

impl Credentials {
    /// Takes a caller of the status page, who may have any role but a host's.
    pub async fn accept_reader(&self, socket: TcpStream) -> io::Result<Secured> {
        self.accept_with(socket, |it| it.http.clone()).await
    }

    pub(crate) async fn accept(&self, socket: TcpStream) -> io::Result<Secured> {
        self.accept_with(socket, |it| it.server.clone()).await
    }

    async fn accept_with(
        &self,
        socket: TcpStream,
        config: fn(&tls::Configs) -> Arc<ServerConfig>,
    ) -> io::Result<Secured> {
        let mut configs = self.tls();
        let acceptor = TlsAcceptor::from(config(&configs.borrow_and_update()));
        let mut stream = Box::pin(acceptor.accept(socket)).await?;
        let session = session_of(stream.get_ref().1)?;
        if stream.get_ref().1.alpn_protocol() != Some(tls::RENEWAL) {
            self.accepted().insert(session.question, session.clone());
            return Ok(self.lease(stream.into(), session, None, configs));
        }
        let mut question = tls::Secret::default();
        stream.read_exact(&mut question).await?;
        let first = self.accepted().get(&question).filter(|it| it.role == session.role).cloned();
        if let Some(first) = first {
            first.renew(&session);
            stream.write_all(&first.answer).await?;
            stream.shutdown().await?;
        }
        Err(io::Error::other("the caller has only come to renew another connection"))
    }

    /// Anybody may answer at an address, so the handshake stays off the caller's thread.
    pub(crate) async fn connect(&self, socket: TcpStream, role: Role) -> io::Result<Secured> {
        let (this, address, socket) = (self.clone(), socket.peer_addr()?, socket.into_std()?);
        let handshake = self.thread().spawn(async move {
            let (mut configs, socket) = (this.tls(), TcpStream::from_std(socket)?);
            let connector = TlsConnector::from(configs.borrow_and_update().client.clone());
            let stream = connector.connect(tls::server_name(role), socket).await?;
            let session = session_of(stream.get_ref().1)?;
            io::Result::Ok(this.lease(stream.into(), session, Some(address), configs))
        });
        AbortOnDropHandle::new(handshake).await??.adopt()
    }

    fn lease(
        &self,
        stream: TlsStream<TcpStream>,
        session: Arc<tls::Session>,
        dialled: Option<SocketAddr>,
        configs: watch::Receiver<tls::Configs>,
    ) -> Secured {
        let socket = Mutex::new(Some(stream.get_ref().0.as_raw_fd()));
        let lease = Arc::new(Lease { credentials: self.clone(), session, dialled, socket });
        let watch = self.thread().spawn(lease.clone().watch(configs));
        Secured { stream: Box::new(stream), lease, _watch: AbortOnDropHandle::new(watch) }
    }
}

fn session_of<T>(connection: &ConnectionCommon<T>) -> io::Result<Arc<tls::Session>> {
    tls::Session::of(connection).map(Arc::new).ok_or_else(|| io::ErrorKind::PermissionDenied.into())
}

impl Lease {
    async fn watch(self: Arc<Self>, mut configs: watch::Receiver<tls::Configs>) {
        let mut changed = configs.changed().await;
        while changed.is_ok() {
            let now = configs.borrow_and_update().clone();
            let expire = async {
                sleep(GRACE).await;
                if !now.accepts(&self.session) {
                    self.close();
                }
            };
            changed = tokio::select! {
                _ = Box::pin(async { tokio::join!(self.renew(), expire) }) => configs.changed().await,
                changed = configs.changed() => changed,
            };
        }
    }

    async fn renew(&self) {
        let Some(address) = self.dialled else { return };
        let mut pause = RENEW_RETRY_MIN;
        while !matches!(timeout(GRACE, self.try_to_renew(address)).await, Ok(Ok(()))) {
            sleep(pause).await;
            pause = GRACE.min(pause + RENEW_RETRY_MIN);
        }
    }

    async fn try_to_renew(&self, address: SocketAddr) -> io::Result<()> {
        let connector = TlsConnector::from(self.credentials.tls().borrow().renewal.clone());
        let socket = tcp::socket_for(address)?.connect(address).await?;
        let mut stream = connector.connect(tls::server_name(self.session.role), socket).await?;
        stream.write_all(&self.session.question).await?;
        stream.flush().await?;
        let mut answer = tls::Secret::default();
        stream.read_exact(&mut answer).await?;
        if answer != self.session.answer {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        session_of(stream.get_ref().1).map(|it| self.session.renew(&it))
    }

    /// This also ends a connection that nobody reads or writes.
    fn close(&self) {
        if let Some(socket) = &*self.socket.lock() {
            tracing::warn!(role = %self.session.role, "closed a connection of the old credentials");
            // SAFETY: the socket is neither closed nor replaced while the lock is held.
            let socket = unsafe { BorrowedFd::borrow_raw(*socket) };
            let _ = rustix::net::shutdown(socket, rustix::net::Shutdown::Both);
        }
    }
}

impl Secured {
    pub(crate) fn peer_role(&self) -> Role {
        self.lease.session.role
    }

    pub(crate) fn peer_machine(&self) -> Option<String> {
        self.lease.session.machine().filter(|_| self.peer_role() == Role::Host)
    }

    /// See [`tcp::adopt`].
    pub(crate) fn adopt(mut self) -> io::Result<Self> {
        let (mut known, socket) = (self.lease.socket.lock(), self.stream.get_mut().0);
        tcp::adopt(socket)?;
        *known = Some(socket.as_raw_fd());
        drop(known);
        Ok(self)
    }

    fn stream(self: Pin<&mut Self>) -> Pin<&mut TlsStream<TcpStream>> {
        Pin::new(&mut self.get_mut().stream)
    }
}

impl Drop for Secured {
    fn drop(&mut self) {
        *self.lease.socket.lock() = None;
        self.lease.credentials.accepted().remove(&self.lease.session.question);
    }
}

impl AsyncRead for Secured {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.stream().poll_read(context, buffer)
    }
}

impl AsyncWrite for Secured {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.stream().poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.stream().poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream().poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream().poll_shutdown(context)
    }
}
