//! The drill's end of the hooks: it keeps each node's switches, and takes the nodes' calls.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use spareline_node::{
    Moment, Switches,
    hooks::{Call, encode},
};
use spareline_protocol::{Incarnation, Peer};
use tempfile::TempDir;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{UnixListener, UnixStream},
    sync::{mpsc, oneshot, watch},
    task::JoinSet,
};

use crate::layout::{Layout, NodeId};

/// `sockaddr_un` holds 108 bytes on Linux and 104 elsewhere, with the final NUL.
const SOCKET_PATH_BYTES_MAX: usize = 103;
const CALL_BYTES_MAX: u64 = 4096;

pub enum Incoming {
    /// A new process of the node has received its switches. A host says where it listens.
    Hello(NodeId, Option<Peer>),
    Reached(Reached),
}

/// A node has reached a moment, and is blocked until this is dropped.
pub struct Reached {
    pub node: NodeId,
    pub moment: Moment,
    pub recovery_source: Option<Incarnation>,
    _release: oneshot::Sender<()>,
}

pub struct HookServer {
    path: PathBuf,
    _elsewhere: Option<TempDir>,
    exchange: Arc<Exchange>,
    incoming: mpsc::Receiver<Incoming>,
    _server: JoinSet<()>,
}

/// What the connections share.
struct Exchange {
    layout: Arc<Layout>,
    switches: Vec<watch::Sender<Switches>>,
    incoming: mpsc::Sender<Incoming>,
}

impl HookServer {
    /// Listens in `dir`, or in a temporary folder if that path is too long for a socket.
    pub fn listen(dir: &Path, layout: Arc<Layout>) -> io::Result<Self> {
        let (mut path, mut _elsewhere) = (dir.join("hooks"), None);
        if path.as_os_str().len() > SOCKET_PATH_BYTES_MAX {
            // Not `TMPDIR`, which may be the very reason that `dir` is so long.
            let short = tempfile::Builder::new().prefix("spareline-").tempdir_in("/tmp")?;
            path = _elsewhere.insert(short).path().join("hooks");
        }
        let listener = UnixListener::bind(&path)?;
        let switches = layout.nodes().map(|_| watch::Sender::default()).collect();
        let (sender, incoming) = mpsc::channel(1024);
        let exchange = Arc::new(Exchange { layout, switches, incoming: sender });
        let mut _server = JoinSet::new();
        _server.spawn(Arc::clone(&exchange).accept(listener));
        Ok(Self { path, _elsewhere, exchange, incoming, _server })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Sets a node's switches, for its current process and later ones. The version is filled in
    /// here.
    pub fn set(&self, node: NodeId, switches: Switches) {
        self.exchange.switches[node.0].send_if_modified(|current| {
            let switches = Switches { version: current.version, ..switches };
            let differs = switches != *current;
            if differs {
                *current = Switches { version: current.version + 1, ..switches };
            }
            differs
        });
    }

    pub async fn next(&mut self) -> Incoming {
        self.incoming.recv().await.expect("the hook server itself holds a sender")
    }
}

impl Exchange {
    async fn accept(self: Arc<Self>, listener: UnixListener) {
        let mut connections = JoinSet::new();
        loop {
            match listener.accept().await {
                Ok((stream, _)) => drop(connections.spawn(Arc::clone(&self).serve(stream))),
                // Out of descriptors, until some of the calls in progress are answered.
                Err(_) => tokio::time::sleep(Duration::from_millis(5)).await,
            }
            while connections.try_join_next().is_some() {}
        }
    }

    /// Ends with `None` when the node dies, which is nothing unusual here.
    async fn serve(self: Arc<Self>, mut stream: UnixStream) -> Option<()> {
        let mut line = String::new();
        BufReader::new((&mut stream).take(CALL_BYTES_MAX)).read_line(&mut line).await.ok()?;
        match serde_json::from_str(&line).ok()? {
            Call::Hello { name, peer } => {
                let node = self.layout.named(&name)?;
                self.incoming.send(Incoming::Hello(node, peer)).await.ok()?;
                self.keep_current(node, stream).await
            }
            Call::Reached { name, moment, recovery_source } => {
                let node = self.layout.named(&name)?;
                let (_release, released) = oneshot::channel();
                let reached = Reached { node, moment, recovery_source, _release };
                self.incoming.send(Incoming::Reached(reached)).await.ok()?;
                let _dropped = released.await;
                let answer = encode(&*self.switches[node.0].borrow());
                stream.write_all(&answer).await.ok()
            }
        }
    }

    async fn keep_current(&self, node: NodeId, mut stream: UnixStream) -> Option<()> {
        let mut switches = self.switches[node.0].subscribe();
        loop {
            let line = encode(&*switches.borrow_and_update());
            stream.write_all(&line).await.ok()?;
            tokio::select! {
                changed = switches.changed() => changed.ok()?,
                _closed = stream.read_u8() => return None,
            }
        }
    }
}
