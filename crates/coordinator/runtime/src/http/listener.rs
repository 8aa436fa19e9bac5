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

use axum::{Router, http::StatusCode};
use hyper::{
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use spareline_net::Ends;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    task::JoinHandle,
    time::{sleep, timeout},
};

use super::readers::Readers;

const CONNECTIONS_MAX: usize = 256;
const IDLE_MAX: Duration = Duration::from_secs(20);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

pub async fn serve(socket: TcpListener, readers: Readers, router: Router) {
    // Each connection in order of arrival, and whether it has shown a certificate or made a request.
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
            let are_known: Vec<_> = connections.iter().map(|it| it.1.load(Relaxed)).collect();
            let larger = 2 * are_known.iter().filter(|&&it| it).count() > CONNECTIONS_MAX;
            let oldest = are_known.iter().position(|&it| it == larger).unwrap_or(0);
            connections.remove(oldest).0.abort();
        }
        let is_known = Arc::<AtomicBool>::default();
        let task = tokio::spawn(admit(stream, readers.clone(), router.clone(), is_known.clone()));
        connections.push((task, is_known));
        // Or a flood would push out connections that have had no turn yet.
        tokio::task::yield_now().await;
    }
}

async fn admit(
    stream: TcpStream,
    readers: Readers,
    router: Router,
    is_known: Arc<AtomicBool>,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let router = match readers.refusal(Ends::of(&stream)?) {
        Some(text) => Router::new().fallback((StatusCode::FORBIDDEN, text)),
        None => router,
    };
    match readers {
        Readers::Holders(credentials) => {
            let stream = timeout(IDLE_MAX, credentials.accept_reader(stream)).await??;
            is_known.store(true, Relaxed);
            converse(stream, router, &is_known).await
        }
        Readers::Local(_) | Readers::Anybody => converse(stream, router, &is_known).await,
    }
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    router: Router,
    is_known: &AtomicBool,
) -> io::Result<()> {
    let service = TowerToHyperService::new(router);
    let service = service_fn(|request| {
        is_known.store(true, Relaxed);
        service.call(request)
    });
    http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_MAX)
        .serve_connection(TokioIo::new(stream), service)
        .await
        .map_err(io::Error::other)
}
