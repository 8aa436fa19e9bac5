//! The listening side of a connection. Until a caller has sent a valid greeting, its memory and
//! time are limited and the node does not see it.
//!
//! A node with credentials accepts its callers on a thread of its own. A connection moves to the
//! node's thread, which has Raft or the heartbeats, only once its certificate has passed.

use std::{io, net::SocketAddr, sync::Arc};

use spareline_protocol::Refusal;
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::mpsc,
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Connection, Denial, Ends, FrameReader, FrameWriter, Greeting, IoThreads, Network, Role,
    gate::Gate, greeting::Answer, tcp, tls,
};

/// Room for a whole cluster that starts at once. The kernel may lower it.
const BACKLOG: u32 = 1 << 15;
/// Ports to try when the ephemeral range is used up. Outgoing connections can share an ephemeral
/// port but a listener cannot, so thousands of hosts on one machine may leave none for a host that
/// restarts.
const SPARE_PORTS: std::ops::RangeInclusive<u16> = 61_000..=u16::MAX;

type GreetingCheck = Box<dyn Fn(&Greeting) -> Result<(), Denial> + Send + Sync>;

/// A listening socket that runs handshakes concurrently, and yields the connections that pass.
pub struct Listener {
    address: SocketAddr,
    source: Source,
}

enum Source {
    Here(Gate<Connection>),
    Apart { passed: mpsc::Receiver<Connection>, _thread: IoThreads },
}

/// What every handshake needs.
struct Acceptor {
    network: Network,
    role: Role,
    check_greeting: GreetingCheck,
    /// The runtime of the node itself.
    home: Handle,
}

impl Network {
    /// Listens as a node of this role. `check_greeting` may refuse a greeting that is otherwise in
    /// order.
    ///
    /// Must be called inside a Tokio runtime.
    pub fn listen(
        &self,
        address: SocketAddr,
        role: Role,
        check_greeting: impl Fn(&Greeting) -> Result<(), Denial> + Send + Sync + 'static,
    ) -> Result<Listener, Refusal> {
        self.security().check_listen(address)?;
        Listener::bind(self.clone(), address, role, Box::new(check_greeting))
    }
}

impl Listener {
    fn bind(
        network: Network,
        address: SocketAddr,
        role: Role,
        check_greeting: GreetingCheck,
    ) -> Result<Self, Refusal> {
        let bind = |address: SocketAddr| {
            let socket = tcp::socket_for(address)?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            io::Result::Ok((socket.local_addr()?, socket.listen(BACKLOG)?))
        };
        let mut bound = bind(address);
        for _ in 0..if address.port() == 0 { SPARE_PORTS.len() } else { 0 } {
            if !bound.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::AddrInUse) {
                break;
            }
            bound = bind(SocketAddr::new(address.ip(), rand::random_range(SPARE_PORTS)));
        }
        let (address, socket) = bound.map_err(|error| {
            let hint = match error.kind() {
                io::ErrorKind::AddrInUse => {
                    "stop the program that has this port, or choose another"
                }
                _ => "choose an address of this machine, with a port above 1023",
            };
            Refusal::new(format!("cannot listen on {address}: {error}"), hint)
        })?;
        let has_credentials = network.security().credentials().is_some();
        let acceptor =
            Arc::new(Acceptor { network, role, check_greeting, home: Handle::current() });
        let admit = move |socket| acceptor.clone().admit(socket);
        if !has_credentials {
            return Ok(Self { address, source: Source::Here(Gate::new(socket, admit)) });
        }
        let (thread, (sender, passed)) = (IoThreads::named("spareline-gate", 1), mpsc::channel(1));
        thread.spawn(async move {
            let mut gate = Gate::new(TcpListener::from_std(socket.into_std()?)?, admit);
            while sender.send(gate.accept().await).await.is_ok() {}
            io::Result::Ok(())
        });
        Ok(Self { address, source: Source::Apart { passed, _thread: thread } })
    }

    /// The address that is bound, with the port that was chosen.
    pub fn local_address(&self) -> SocketAddr {
        self.address
    }

    /// Waits for the next connection whose greeting was accepted. It is cancel-safe and never
    /// fails.
    pub async fn accept(&mut self) -> Connection {
        match &mut self.source {
            Source::Here(gate) => gate.accept().await,
            Source::Apart { passed, .. } => {
                passed.recv().await.expect("the gate runs for as long as its listener lives")
            }
        }
    }
}

impl Acceptor {
    /// Runs the TLS handshake if this node has credentials, and then takes the greeting.
    async fn admit(self: Arc<Self>, socket: TcpStream) -> io::Result<Connection> {
        tcp::tune(&socket)?;
        let (ends, mut first) = (Ends::of(&socket)?, [0]);
        socket.peek(&mut first).await?;
        match (self.network.security().credentials(), first == [tls::HANDSHAKE_RECORD]) {
            (Some(credentials), true) => {
                let stream = credentials.accept(socket).await?;
                let (role, home) = (stream.peer_role(), self.home.clone());
                let greeting = async move {
                    let peer_machine = stream.peer_machine();
                    let halves = self.network.tls_halves(stream.adopt()?);
                    Ok(Connection { peer_machine, ..self.greet(halves, ends, Some(role)).await? })
                };
                AbortOnDropHandle::new(home.spawn(greeting)).await?
            }
            (None, true) => {
                let (mut reader, writer) = self.network.plain_halves(socket);
                // Closing a socket with unread bytes would reset it, and lose the answer.
                let _ = reader.recv::<()>().await;
                let refusal = Refusal::new("the node has no credentials", "pass none either");
                Err(reject(writer, Answer::Incompatible(refusal)).await)
            }
            (_, false) => self.greet(self.network.plain_halves(socket), ends, None).await,
        }
    }

    async fn greet(
        &self,
        (mut reader, writer): (FrameReader, FrameWriter),
        ends: Ends,
        role: Option<Role>,
    ) -> io::Result<Connection> {
        let (version, payload) = reader.recv_with_payload().await?;
        let verdict = (self.network.security().check_user(ends))
            .and_then(|()| Greeting::decode(version, &payload))
            .map_err(Answer::Incompatible)
            .and_then(|greeting| self.authorize(&greeting, role).map(|()| greeting));
        let Greeting { name: peer_name, purpose } = match verdict {
            Ok(greeting) => greeting,
            Err(answer) => return Err(reject(writer, answer).await),
        };
        let connection =
            Connection { peer_name, peer_run: None, peer_machine: None, purpose, reader, writer };
        let mut connection = connection.establish(self.network.hooks()).await;
        connection
            .writer
            .send_urgently(&Answer::Welcome {
                name: self.network.name().into(),
                run: self.network.run(),
            })
            .await?;
        Ok(connection)
    }

    fn authorize(&self, greeting: &Greeting, role: Option<Role>) -> Result<(), Answer> {
        let purpose = greeting.purpose;
        if self.network.security().credentials().is_some() {
            let hint = "pass --credentials with the run's ca.pem and the file for your role";
            let refuse = |cause: String| Answer::Incompatible(Refusal::new(cause, hint));
            let role = role.ok_or_else(|| refuse("the node demands credentials".into()))?;
            if !purpose.admits(role) {
                return Err(refuse(format!("the role of {role} does not allow this request")));
            }
        }
        if purpose.served_by() != self.role {
            let cause = format!("the node is a {}, not a {}", self.role, purpose.served_by());
            return Err(Answer::Refused(Refusal::new(cause, "check the address")));
        }
        (self.check_greeting)(greeting).map_err(|denial| match denial {
            Denial::Refused(refusal) => Answer::Refused(refusal),
            Denial::Busy(wait) => Answer::Busy(wait),
        })
    }
}

async fn reject(mut writer: FrameWriter, answer: Answer) -> io::Error {
    match writer.send(&answer).await {
        Ok(()) => io::Error::new(io::ErrorKind::PermissionDenied, format!("{answer:?}")),
        Err(error) => error,
    }
}
