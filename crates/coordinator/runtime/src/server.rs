//! Starts and stops a coordinator.

use std::{
    collections::BTreeMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    path::PathBuf,
    sync::Arc,
    time::Instant,
};

use spareline_coordinator_core::machine::LinkId;
use spareline_net::{IoThreads, Listener, Network, Purpose, Role, Security};
use spareline_node::{Folder, History, Hooks, StopSignals};
use spareline_protocol::{Refusal, RunSpec, is_valid_name};
use tokio::sync::{mpsc, oneshot};

use crate::{
    admin::{self, end_news::NewsIndex},
    connection_limit::ConnectionLimit,
    driver::Driver,
    http::Page,
    inbox::{INBOX_MAX, Inbox, Input},
    links,
    peers::Peers,
    place,
    store_watch::StoreWatch,
};

/// What a coordinator is started with.
#[derive(Clone, Debug, Default)]
pub struct Config {
    /// This coordinator's name among `coordinators`.
    pub name: String,
    /// Its [zone](spareline_protocol::Zones), or the empty string.
    pub zone: String,
    /// The folder that holds its log.
    pub dir: PathBuf,
    /// The run's settings. Those in the log take precedence once the run has begun.
    pub spec: RunSpec,
    /// The settings in the file that this coordinator was started with. Flags may have given the
    /// run others, but an operator who has that file still means this run.
    pub spec_in_file: Option<RunSpec>,
    /// How many groups the run has now, if that may be more than `spec` says.
    pub resized_groups: Option<u32>,
    /// Where each coordinator is reached, as `host:port` by name. This one is among them.
    pub coordinators: BTreeMap<String, String>,
    /// Where to listen, if not at this coordinator's own address.
    pub listen: Option<SocketAddr>,
    /// Where to serve the status page and the metrics.
    pub http: Option<SocketAddr>,
    /// How connections are authenticated and encrypted.
    pub security: Security,
    /// The file in which to record events for the audit, if any.
    pub history: Option<PathBuf>,
    /// The socket through which a drill injects faults, if any.
    pub hooks: Option<PathBuf>,
}

/// Why a coordinator could not start, or stopped by itself.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Its configuration, its folder or its peers do not let it serve.
    #[error("this coordinator cannot serve")]
    Refused(#[from] Refusal),
    /// The operating system refused a thread or a runtime.
    #[error("cannot start the coordinator's threads")]
    Threads(#[from] io::Error),
    /// The driver panicked.
    #[error("the coordinator stopped on an internal error")]
    Crashed,
}

/// A coordinator that has bound its ports and read its log.
pub struct Server {
    driver: Driver,
    store: StoreWatch,
    inbox: Inbox,
    inputs: mpsc::Receiver<Input>,
    _page: Option<oneshot::Sender<()>>,
    _folder: Folder,
}

impl Server {
    /// The caller's runtime must have one thread, which the driver shares with the sockets' readers.
    pub async fn start(config: Config) -> Result<Self, Error> {
        config.spec.validate_resized(config.resized_groups)?;
        let (inbox, inputs) = mpsc::channel(INBOX_MAX);
        let peers = Arc::new(config.peers()?);
        let network = Network::new(&config.name, config.security.clone());
        network.tell_run(peers.run.clone());
        let listen =
            config.listen.map_or_else(|| resolve(&config.coordinators[&config.name]), Ok)?;
        let folder = Folder::open(&config.dir, spareline_node::Owner::Coordinator(&config.name))?;
        crate::secured::settle(folder.path(), &config.security)?;
        spareline_node::raise_open_files_limit();
        let limit = ConnectionLimit::new(&config.spec, spareline_node::open_files_limit());
        let listener_limit = limit.clone();
        let listener = network.listen(listen, Role::Coordinator, move |it| {
            listener_limit.check(Instant::now(), it.purpose)
        })?;
        let page = config.http.map(|address| Page::bind(address, &network)).transpose()?;
        let history = History::open(config.history.as_deref())?;
        let hooks = Hooks::connect(config.hooks.as_deref(), &config.name, None).await?;
        network.set_hooks(&hooks);
        let writers = Arc::new(links::start_writers(&config.spec));
        let (spec, dir) = (config.spec, folder.path().into());
        let mut driver = Driver::new(
            spec.clone(),
            config.spec_in_file,
            dir,
            peers.clone(),
            history,
            hooks.clone(),
            inbox.clone(),
        )?;
        let labelled = peers.run.get().map(|&run| (run, driver.logged_store()));
        driver.leave_stores(place::settle(folder.path(), spec.store.as_deref(), labelled).await?);
        let store = StoreWatch::start(spec, peers.clone(), hooks, inbox.clone()).await?;

        let http = page.as_ref().map(|page| tracing::field::display(page.address()));
        let page = page.map(|page| page.spawn(inbox.clone(), peers.clone())).transpose()?;
        for peer in peers.others() {
            tokio::spawn(peers.clone().dial(peer, network.clone(), inbox.clone()));
        }
        tokio::spawn(accept(
            listener,
            limit,
            writers,
            peers,
            inbox.clone(),
            driver.end_news.subscribe(),
        ));
        tracing::info!(name = config.name, address = %listen, http, "the coordinator is listening");
        Ok(Self { driver, store, inbox, inputs, _page: page, _folder: folder })
    }

    /// Serves until the process is asked to stop, and may go. A leader hands over before it returns.
    pub async fn run(self, mut signals: StopSignals) -> Result<(), Error> {
        let Self { driver, store, inbox, inputs, .. } = self;
        tokio::spawn(async move {
            while inbox.send(Input::Signal(signals.next().await)).await.is_ok() {}
        });
        Ok(tokio::spawn(driver.run(inputs, store)).await.map_err(|_| Error::Crashed)??)
    }
}

async fn accept(
    mut listener: Listener,
    limit: ConnectionLimit,
    writers: Arc<IoThreads>,
    peers: Arc<Peers>,
    inbox: Inbox,
    news: NewsIndex,
) {
    let verdicts = admin::VerdictNews::default();
    for id in (0..).map(LinkId) {
        let (connection, inbox) = (listener.accept().await, inbox.clone());
        match connection.purpose {
            purpose @ (Purpose::Control | Purpose::Arrival { .. }) => {
                let ticket = limit.admit(Instant::now(), purpose);
                tokio::spawn(links::serve(id, connection, inbox, writers.clone(), ticket));
            }
            Purpose::Raft => drop(tokio::spawn(peers.clone().serve(connection, inbox))),
            Purpose::Admin | Purpose::Launcher => {
                drop(tokio::spawn(admin::serve(connection, inbox, news.clone(), verdicts.clone())));
            }
            // The listener has already refused the purposes that only a host serves.
            _ => {}
        }
    }
}

impl Config {
    fn peers(&self) -> Result<Peers, Refusal> {
        let names: Vec<_> = self.coordinators.keys().map(String::as_str).collect();
        if let Some(name) = names.iter().find(|name| !is_valid_name(name)) {
            let cause = format!("{name:?} cannot be the name of a coordinator");
            return Err(Refusal::new(cause, "use letters, digits, `-`, `_` and `.`"));
        }
        let me = names.iter().position(|name| *name == self.name).ok_or_else(|| {
            let cause = format!("{} is not one of the run's coordinators", self.name);
            Refusal::new(cause, format!("pass one of these as --name: {}", names.join(", ")))
        })?;
        check_bad_disks(&self.spec, names.len())?;
        spareline_protocol::check_zone(&self.zone)?;
        Ok(Peers::new(
            me,
            &self.zone,
            self.spec.name.clone(),
            self.coordinators.clone().into_iter().collect(),
        ))
    }
}

/// Refuses a `bad_coordinator_disks` that so many coordinators cannot tolerate.
pub fn check_bad_disks(spec: &RunSpec, coordinators: usize) -> Result<(), Refusal> {
    let tolerable = spareline_consensus::Config::bad_disks_range(coordinators as u32);
    let Some(wanted) = spec.bad_coordinator_disks.filter(|it| !tolerable.contains(it)) else {
        return Ok(());
    };
    let (least, most) = tolerable.into_inner();
    Err(Refusal::new(
        format!("bad_coordinator_disks is {wanted}, but the run has {coordinators} coordinators"),
        format!("set it between {least} and {most}; five coordinators tolerate two bad disks"),
    ))
}

fn resolve(address: &str) -> Result<SocketAddr, Refusal> {
    let first = address
        .to_socket_addrs()
        .and_then(|mut found| found.next().ok_or_else(|| io::ErrorKind::NotFound.into()));
    first.map_err(|error| {
        let cause = format!("cannot find this coordinator's own address {address}: {error}");
        Refusal::new(cause, "correct it under [coordinators], or pass --listen IP:PORT")
    })
}
