//! The key-value store at which PyTorch's processes meet, closed to strangers.
//!
//! PyTorch's own server admits everybody, and its client believes whoever answers. So a host serves
//! the `TCPStore` protocol itself, and its clients reach a store through a [`Tunnel`]:
//!
//! ```text
//! TCPStore client ── this process only ──▶ tunnel ── as `Security` says ──▶ server
//! ```

mod requests;
mod table;

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, copy, sink},
    net::{TcpListener, TcpStream},
    sync::mpsc,
    task::JoinSet,
    time::timeout,
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use self::{requests::Stream, table::Table};
use crate::{
    Ends, IoThreads, Role, Security,
    gate::{Gate, HANDSHAKE_TIMEOUT},
};

/// A host's part in the stores of its run. It has a thread of its own.
#[derive(Clone)]
pub struct Rendezvous {
    security: Security,
    thread: Arc<IoThreads>,
}

/// A store, which is served until this is dropped.
pub struct ServedStore {
    _task: AbortOnDropHandle<io::Result<()>>,
}

/// A port on loopback that leads to one store. It stays open while this lives or a client is
/// connected, because PyTorch clones a client by connecting again.
pub struct Tunnel {
    /// The port.
    pub port: u16,
    _user: mpsc::Sender<()>,
    traffic: Arc<Traffic>,
}

/// What a tunnel shares with the tasks that serve its clients.
struct Traffic {
    answered_at: Mutex<Instant>,
    cut: CancellationToken,
}

impl Tunnel {
    /// The time since the store last answered a client, or since the tunnel was opened.
    pub fn quiet_for(&self) -> Duration {
        self.traffic.answered_at.lock().elapsed()
    }

    /// Makes every request through this tunnel fail, also one that waits for a key.
    pub fn cut(&self) {
        self.traffic.cut.cancel();
    }
}

impl Rendezvous {
    /// Starts the thread.
    pub fn new(security: Security) -> Self {
        Self { security, thread: Arc::new(IoThreads::named("spareline-meet", 1)) }
    }

    /// Serves an empty store to the hosts that call at `socket`.
    pub fn serve(&self, socket: std::net::TcpListener) -> io::Result<ServedStore> {
        socket.set_nonblocking(true)?;
        let this = self.clone();
        let task = self.thread.spawn(async move {
            let mut gate =
                Gate::new(TcpListener::from_std(socket)?, move |it| this.clone().admit(it));
            let (table, mut clients) = (Arc::<Table>::default(), JoinSet::new());
            loop {
                clients.spawn(requests::serve(gate.accept().await, table.clone()));
                while clients.try_join_next().is_some() {}
            }
        });
        Ok(ServedStore { _task: AbortOnDropHandle::new(task) })
    }

    /// Opens a way for this process to the store at `address`.
    pub fn tunnel(&self, address: SocketAddr) -> io::Result<Tunnel> {
        let socket = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        socket.set_nonblocking(true)?;
        let (port, (user, mut users)) = (socket.local_addr()?.port(), mpsc::channel(1));
        let answered_at = Mutex::new(Instant::now());
        let traffic = Arc::new(Traffic { answered_at, cut: CancellationToken::new() });
        let (this, any_user, shared) = (self.clone(), user.downgrade(), traffic.clone());
        self.thread.spawn(async move {
            let mut gate = Gate::new(TcpListener::from_std(socket)?, |client| async {
                let is_own = Ends::of(&client)?.are_in_this_process()?;
                is_own.then_some(client).ok_or_else(|| io::ErrorKind::PermissionDenied.into())
            });
            loop {
                let client = tokio::select! {
                    client = gate.accept() => client,
                    _ = users.recv() => return io::Result::Ok(()),
                };
                let user = any_user.upgrade();
                tokio::spawn(this.clone().attend(client, address, shared.clone(), user));
            }
        });
        Ok(Tunnel { port, _user: user, traffic })
    }

    async fn admit(self, socket: TcpStream) -> io::Result<Box<dyn Stream>> {
        socket.set_nodelay(true)?;
        self.security.check_user(Ends::of(&socket)?).map_err(io::Error::other)?;
        let Some(credentials) = self.security.credentials() else { return Ok(Box::new(socket)) };
        let stream = credentials.accept(socket).await?;
        match stream.peer_role() {
            Role::Host => Ok(Box::new(stream)),
            _ => Err(io::ErrorKind::PermissionDenied.into()),
        }
    }

    async fn attend(
        self,
        mut client: TcpStream,
        address: SocketAddr,
        traffic: Arc<Traffic>,
        _user: Option<mpsc::Sender<()>>,
    ) -> io::Result<u64> {
        let forward = self.forward(&mut client, address, &traffic);
        if let Some(Err(error)) = traffic.cut.run_until_cancelled(forward).await {
            tracing::debug!(%error, %address, "lost a store");
        }
        // Closing would not do, because a forked worker of a loader may have the socket too.
        client.shutdown().await?;
        // No stranger may get the tunnel's port while this client can still be cloned.
        copy(&mut client, &mut sink()).await
    }

    async fn forward(
        &self,
        client: &mut TcpStream,
        address: SocketAddr,
        traffic: &Traffic,
    ) -> io::Result<()> {
        let (store, ends) = timeout(HANDSHAKE_TIMEOUT, self.dial(address)).await??;
        client.set_nodelay(true)?;
        let ((mut requests, mut to_client), (answers, mut to_store)) =
            (client.split(), tokio::io::split(store));
        let answer = async {
            // A socket has no owner until it is accepted. Meanwhile the client sends only a ping.
            let mut answers = BufReader::new(answers);
            answers.fill_buf().await?;
            self.security.check_user(ends).map_err(io::Error::other)?;
            while let answer @ [_, ..] = answers.fill_buf().await? {
                *traffic.answered_at.lock() = Instant::now();
                let written = to_client.write(answer).await?;
                answers.consume(written);
            }
            Ok(0)
        };
        tokio::select! {
            ended = copy(&mut requests, &mut to_store) => ended,
            ended = answer => ended,
        }?;
        to_store.shutdown().await
    }

    async fn dial(&self, address: SocketAddr) -> io::Result<(Box<dyn Stream>, Ends)> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let ends = Ends::of(&socket)?;
        Ok(match self.security.credentials() {
            Some(credentials) => (Box::new(credentials.connect(socket, Role::Host).await?), ends),
            None => (Box::new(socket), ends),
        })
    }
}
