//! Accepts connections, and limits how many may be in their handshake, and for how long.

use std::{collections::BTreeMap, io, pin::Pin, time::Duration};

use tokio::{
    net::{TcpListener, TcpStream},
    task::{AbortHandle, JoinSet},
    time::{Instant, sleep_until, timeout},
};

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const PENDING_MAX: u64 = 1024;
/// When too many handshakes are pending, those older than this are aborted. Idle connections
/// therefore cannot block the listener, and a burst of real ones do not abort each other.
const PENDING_GRACE: Duration = Duration::from_millis(500);
const ACCEPT_RETRY: Duration = Duration::from_millis(10);

type Handshake<T> = Pin<Box<dyn Future<Output = io::Result<T>> + Send>>;

/// The socket, and the callers that have not passed yet.
pub(crate) struct Gate<T> {
    socket: TcpListener,
    admit: Box<dyn Fn(TcpStream) -> Handshake<T> + Send + Sync>,
    handshakes: JoinSet<(u64, io::Result<T>)>,
    /// The handshakes in progress, in order of arrival.
    pending: BTreeMap<u64, (Instant, AbortHandle)>,
    pending_max: usize,
    arrivals: u64,
    retry_at: Option<Instant>,
}

impl<T: Send + 'static> Gate<T> {
    pub fn new<F>(
        socket: TcpListener,
        admit: impl Fn(TcpStream) -> F + Send + Sync + 'static,
    ) -> Self
    where
        F: Future<Output = io::Result<T>> + Send + 'static,
    {
        // Strangers must leave the node the descriptors for its log, its shards and its peers.
        let share = spareline_node::open_files_limit().map_or(u64::MAX, |limit| limit / 4);
        Self {
            pending_max: share.min(PENDING_MAX) as usize,
            socket,
            admit: Box::new(move |socket| Box::pin(admit(socket))),
            handshakes: JoinSet::new(),
            pending: BTreeMap::new(),
            arrivals: 0,
            retry_at: None,
        }
    }

    pub async fn accept(&mut self) -> T {
        loop {
            // An aborted handshake counts too, because it keeps its socket until it has had a turn.
            if self.handshakes.len() >= self.pending_max && self.retry_at.is_none() {
                self.abort_stale_handshakes();
                self.retry_at = Some(Instant::now() + ACCEPT_RETRY);
            }
            tokio::select! {
                biased;
                Some(finished) = self.handshakes.join_next() => {
                    let Ok((arrival, result)) = finished else { continue };
                    self.pending.remove(&arrival);
                    match result {
                        Ok(connection) => return connection,
                        Err(error) => tracing::debug!(%error, "rejected a connection"),
                    }
                }
                () = async { sleep_until(self.retry_at.unwrap_or_else(Instant::now)).await },
                    if self.retry_at.is_some() => self.retry_at = None,
                accepted = self.socket.accept(), if self.retry_at.is_none() => match accepted {
                    Ok((socket, _)) => self.start_handshake(socket),
                    Err(error) => {
                        // The process is most likely out of descriptors, which pending handshakes
                        // may be holding.
                        tracing::debug!(%error, "cannot accept a connection");
                        self.abort_stale_handshakes();
                        self.retry_at = Some(Instant::now() + ACCEPT_RETRY);
                    }
                },
            }
        }
    }

    fn start_handshake(&mut self, socket: TcpStream) {
        self.arrivals += 1;
        let (handshake, arrival) = ((self.admit)(socket), self.arrivals);
        let task = self.handshakes.spawn(async move {
            let result = timeout(HANDSHAKE_TIMEOUT, handshake).await;
            (arrival, result.unwrap_or_else(|elapsed| Err(elapsed.into())))
        });
        self.pending.insert(arrival, (Instant::now(), task));
    }

    fn abort_stale_handshakes(&mut self) {
        while let Some(oldest) = self.pending.first_entry()
            && oldest.get().0.elapsed() >= PENDING_GRACE
        {
            oldest.remove().1.abort();
        }
    }
}
