//! Accepts HTTP connections, in bounded number and for a bounded time.
//!
//! `axum::serve` has neither bound, and idle connections here would use up the descriptors that
//! the hosts' connections need.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::Router;
use hyper::{
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    task::JoinHandle,
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;

const CONNECTIONS_MAX: usize = 256;
const IDLE_MAX: Duration = Duration::from_secs(20);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

pub async fn serve(socket: TcpListener, tls: Option<TlsAcceptor>, router: Router) {
    // Each connection in order of arrival, and whether it has made a request.
    let mut connections = Vec::<(JoinHandle<_>, Arc<AtomicBool>)>::new();
    loop {
        let Ok((stream, _)) = socket.accept().await else {
            sleep(ACCEPT_RETRY).await;
            continue;
        };
        connections.retain(|(task, _)| !task.is_finished());
        // The oldest of the larger kind is closed. So idle connections cannot lock out a health
        // probe, and those who cannot pass the handshake cannot close more than their own.
        if connections.len() == CONNECTIONS_MAX {
            let have_asked: Vec<_> = connections.iter().map(|it| it.1.load(Relaxed)).collect();
            let larger = 2 * have_asked.iter().filter(|&&it| it).count() > CONNECTIONS_MAX;
            let oldest = have_asked.iter().position(|&it| it == larger).unwrap_or(0);
            connections.remove(oldest).0.abort();
        }
        let has_asked = Arc::<AtomicBool>::default();
        let task = tokio::spawn(admit(stream, tls.clone(), router.clone(), has_asked.clone()));
        connections.push((task, has_asked));
        // Or a flood would push out connections that have had no turn yet.
        tokio::task::yield_now().await;
    }
}

async fn admit(
    stream: TcpStream,
    tls: Option<TlsAcceptor>,
    router: Router,
    has_asked: Arc<AtomicBool>,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    match tls {
        Some(tls) => {
            converse(timeout(IDLE_MAX, tls.accept(stream)).await??, router, &has_asked).await
        }
        None => converse(stream, router, &has_asked).await,
    }
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    router: Router,
    has_asked: &AtomicBool,
) -> io::Result<()> {
    let service = TowerToHyperService::new(router);
    let service = service_fn(|request| {
        has_asked.store(true, Relaxed);
        service.call(request)
    });
    http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_MAX)
        .serve_connection(TokioIo::new(stream), service)
        .await
        .map_err(io::Error::other)
}
