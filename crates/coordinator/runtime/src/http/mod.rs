//! The status page, the metrics and the probes. They only read, on a thread of their own.

mod listener;
mod readers;

use std::{
    io,
    net::{IpAddr, SocketAddr, TcpListener},
    sync::Arc,
    thread,
    time::Duration,
};

use axum::{
    Json, Router,
    extract::{Path, Request, State},
    http::{StatusCode, header, uri::Authority},
    middleware::map_request,
    response::IntoResponse,
    routing::get,
};
use spareline_monitor::{metrics, timeline::TimelineSnapshot};
use spareline_net::Network;
use spareline_protocol::{GroupId, Refusal};
use tokio::{
    sync::{Mutex, oneshot},
    time::timeout,
};

use self::readers::Readers;
use crate::{
    admin::{
        self, Client,
        messages::{Addressee, AdminRequest, Reply},
    },
    inbox::{Inbox, Input},
    peers::Peers,
    status::{Detail, Status},
};

/// A driver that takes longer than this to answer is stuck, most likely on its disk.
const DRIVER_TIMEOUT: Duration = Duration::from_secs(3);
const LEADER_TIMEOUT: Duration = Duration::from_secs(1);

const SCRIPT: &str = "text/javascript";
const FILES: [(&str, &str, &str); 9] = [
    ("/", "text/html; charset=utf-8", include_str!("../../page/index.html")),
    ("/style.css", "text/css", include_str!("../../page/style.css")),
    ("/main.js", SCRIPT, include_str!("../../page/main.js")),
    ("/chart.js", SCRIPT, include_str!("../../page/chart.js")),
    ("/dom.js", SCRIPT, include_str!("../../page/dom.js")),
    ("/incidents.js", SCRIPT, include_str!("../../page/incidents.js")),
    ("/machines.js", SCRIPT, include_str!("../../page/machines.js")),
    ("/map.js", SCRIPT, include_str!("../../page/map.js")),
    ("/profile.js", SCRIPT, include_str!("../../page/profile.js")),
];

type HttpResult<T> = Result<T, (StatusCode, String)>;

/// A bound port that is not served yet.
pub struct Page {
    socket: TcpListener,
    address: SocketAddr,
    network: Network,
    readers: Readers,
}

struct Backend {
    inbox: Inbox,
    peers: Arc<Peers>,
    network: Network,
    /// The client for the other coordinators, with the addresses that it was made for.
    client: Mutex<(Vec<String>, Client)>,
}

impl Page {
    pub fn bind(address: SocketAddr, network: &Network) -> Result<Self, Refusal> {
        network.security().check_listen(address)?;
        let (readers, network) = (Readers::of(network.security())?, network.clone());
        let bind = || {
            let socket = TcpListener::bind(address)?;
            socket.set_nonblocking(true)?;
            io::Result::Ok(Self { address: socket.local_addr()?, socket, network, readers })
        };
        bind().map_err(|error| {
            let cause = format!("cannot serve the status page on {address}: {error}");
            Refusal::new(cause, "pass a free port of this machine as --http")
        })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Serves until the result is dropped.
    pub fn spawn(self, inbox: Inbox, peers: Arc<Peers>) -> io::Result<oneshot::Sender<()>> {
        let Self { socket, network, address, readers } = self;
        let client = Mutex::new((Vec::new(), Client::new(Vec::new(), network.clone())));
        let mut router = routes(Backend { inbox, peers, network, client });
        if !matches!(readers, Readers::Holders(_)) && address.ip().is_loopback() {
            router = router.layer(map_request(refuse_other_sites));
        }
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let socket = {
            let _inside = runtime.enter();
            tokio::net::TcpListener::from_std(socket)?
        };
        let (keep_serving, dropped) = oneshot::channel();
        runtime.spawn(listener::serve(socket, readers, router));
        thread::Builder::new().name("page".into()).spawn(move || runtime.block_on(dropped))?;
        Ok(keep_serving)
    }
}

fn routes(backend: Backend) -> Router {
    files()
        .route("/status", get(status))
        .route("/overview", get(overview))
        .route("/overview/{group}", get(overview))
        .route("/timeline", get(timeline))
        .route("/metrics", get(metrics))
        .route("/healthz", get(healthz))
        .route("/readyz", get(readyz))
        .with_state(Arc::new(backend))
}

fn files<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, kind, text)| {
        let headers = [
            (header::CONTENT_TYPE, kind),
            (header::CACHE_CONTROL, "no-cache"),
            (header::CONTENT_SECURITY_POLICY, "default-src 'self'; img-src data:"),
        ];
        router.route(path, get(async move || (headers, text)))
    })
}

/// A web site can point its own name at loopback, and a browser then lets it read the page.
async fn refuse_other_sites(request: Request) -> HttpResult<Request> {
    let is_local = |authority: Authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name.eq_ignore_ascii_case("localhost") || name.parse::<IpAddr>().is_ok()
    };
    match request.headers().get(header::HOST) {
        Some(host) if !Authority::try_from(host.as_bytes()).is_ok_and(is_local) => Err((
            StatusCode::MISDIRECTED_REQUEST,
            "without credentials, ask for this page as localhost or by its IP address\n".into(),
        )),
        _ => Ok(request),
    }
}

async fn status(State(backend): State<Arc<Backend>>) -> HttpResult<Json<Status>> {
    let mut status = backend.best_status(Detail::Hosts).await?;
    while let Some(rest) = status.rest() {
        status.add_rest(&*backend.status(rest).await?).then_some(()).ok_or_else(stuck)?;
    }
    Ok(Json(status))
}

async fn overview(
    State(backend): State<Arc<Backend>>,
    group: Option<Path<u32>>,
) -> HttpResult<Json<Status>> {
    backend.best_status(Detail::Overview(group.map(|it| GroupId(it.0)))).await.map(Json)
}

async fn timeline(State(backend): State<Arc<Backend>>) -> HttpResult<Json<TimelineSnapshot>> {
    backend.snapshot().await.map(Json)
}

async fn metrics(State(backend): State<Arc<Backend>>) -> HttpResult<impl IntoResponse> {
    let text = metrics::render(
        &*backend.status(Detail::Overview(None)).await?,
        &backend.snapshot().await?,
    );
    Ok(([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], text))
}

/// Whether the process works. A paused run is no reason to restart it.
async fn healthz(State(backend): State<Arc<Backend>>) -> HttpResult<&'static str> {
    backend.snapshot().await.map(|_| "ok\n")
}

/// Whether this coordinator counts towards a majority, so that another may be restarted.
async fn readyz(State(backend): State<Arc<Backend>>) -> HttpResult<&'static str> {
    let status = backend.status(Detail::Summary).await?;
    let unready = || (StatusCode::SERVICE_UNAVAILABLE, format!("{}\n", status.summary));
    status.is_from_a_voter().then_some("ok\n").ok_or_else(unready)
}

impl Backend {
    async fn status(&self, detail: Detail) -> HttpResult<Arc<Status>> {
        let asking = admin::ask(&self.inbox, Addressee::default(), AdminRequest::Status(detail));
        match timeout(DRIVER_TIMEOUT, asking).await {
            Ok(Some(Reply::Status(status))) => Ok(status),
            Ok(Some(Reply::Refused(why))) => Err((StatusCode::INTERNAL_SERVER_ERROR, why.cause)),
            _ => Err(stuck()),
        }
    }

    /// Only the leader hears the hosts, so a follower shows the leader's status if it can get it.
    async fn best_status(&self, detail: Detail) -> HttpResult<Status> {
        let own = self.status(detail).await?;
        let leaders = if own.current { None } else { self.leaders_status(detail).await };
        Ok(leaders.unwrap_or_else(|| Arc::unwrap_or_clone(own)))
    }

    async fn snapshot(&self) -> HttpResult<TimelineSnapshot> {
        let (asker, snapshot) = oneshot::channel();
        let asking = async {
            self.inbox.send(Input::TimelineSnapshot(asker)).await.ok()?;
            snapshot.await.ok()
        };
        timeout(DRIVER_TIMEOUT, asking).await.ok().flatten().ok_or_else(stuck)
    }

    async fn leaders_status(&self, detail: Detail) -> Option<Status> {
        let mut addresses = self.peers.addresses();
        addresses.remove(self.peers.me);
        let mut kept = self.client.lock().await;
        if kept.0 != addresses {
            let client = Client::new(addresses.clone(), self.network.clone());
            *kept = (addresses, client.with_timeout(LEADER_TIMEOUT));
        }
        let client = kept.1.clone();
        drop(kept);
        client.status(detail).await.ok().filter(|status| status.current)
    }
}

fn stuck() -> (StatusCode, String) {
    (StatusCode::SERVICE_UNAVAILABLE, "the coordinator does not respond; check its disk\n".into())
}

#[cfg(test)]
mod browser_tests;
