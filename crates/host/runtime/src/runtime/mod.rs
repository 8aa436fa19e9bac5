//! The network thread: it waits for events, and gives them to the [`Driver`].

mod context;
mod diagnostics;
mod driver;
mod inbound;
mod log_id_file;
mod other_runs;
mod parts;
mod peers;
mod records;
mod routes;
mod trainer;

use std::{
    collections::VecDeque,
    net::SocketAddr,
    pin::pin,
    sync::{Arc, Mutex, MutexGuard, OnceLock},
    time::Duration,
};

use spareline_host_core::{Config, Event, Host as Machine};
use spareline_net::{Listener, Network, Purpose, Role, Security};
use spareline_node::{Folder, History, Hooks};
use spareline_protocol::{Identity, Incarnation, Model, Peer, Refusal};
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::mpsc::{self, UnboundedReceiver, UnboundedSender},
    time::{Instant, sleep_until, timeout},
};

pub(crate) use self::context::Local;
use self::{
    context::{Context, Input},
    driver::{Driver, Shortcut},
    inbound::Inbound,
    log_id_file::LogIdFile,
    peers::Peers,
    routes::Routes,
    trainer::Trainer,
};
use crate::{
    error::no_resources, options::Options, progress::Progress, snapshotter::Snapshotter,
    task_queue::TaskQueue,
};

/// While this many inputs wait, the connections are not read.
const INBOX_MAX: usize = 64;
/// How long a host that is dropped tries to send its remaining messages.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct Setup {
    pub options: Options,
    pub model: Model,
    pub snapshotter: Arc<dyn Snapshotter>,
    pub task_queue: Arc<TaskQueue>,
    pub progress: Progress,
    pub local: UnboundedSender<Local>,
    pub local_inbox: UnboundedReceiver<Local>,
}

/// What the trainer's handle needs of a runtime that has started.
pub(crate) struct RuntimeHandle {
    pub peer: Peer,
    pub hooks: Hooks,
    pub network: Network,
    pub shortcut: Shortcut,
}

pub(crate) struct Runtime {
    driver: Arc<Mutex<Driver>>,
    inbox: mpsc::Receiver<Input>,
    local_inbox: UnboundedReceiver<Local>,
    listener: Listener,
}

impl Runtime {
    pub async fn start(setup: Setup) -> Result<Self, Refusal> {
        let Setup { options, model, snapshotter, task_queue, progress, local, local_inbox } = setup;
        let began = Instant::now();
        let credentials = options.credentials.as_deref();
        let security = Security::from_flags(credentials, Role::Host, options.insecure_network)?;
        let network = Network::new(&options.name, security);
        let (incarnation, run) = (Incarnation(rand::random()), Arc::new(OnceLock::new()));
        let (listen, advertised) = options.addresses()?;
        let listener = network.listen(
            listen,
            Role::Host,
            inbound::check_greeting(incarnation, run.clone()),
        )?;
        let address = SocketAddr::new(advertised, listener.local_address().port());
        let peer = Peer { incarnation, address, trainer_port: options.trainer_port };

        let folder = Folder::open(&options.dir, spareline_node::Owner::Host)?;
        let history =
            History::open(options.history.as_deref())?.with_thread().map_err(no_resources)?;
        if options.leave_on_sigterm {
            leave_on_sigterm(local.clone()).map_err(no_resources)?;
        }
        let hooks = Hooks::connect(options.hooks.as_deref(), &options.name, Some(peer)).await?;
        network.set_hooks(&hooks);
        let log_id_file = LogIdFile::open(folder.path(), hooks.clone())?;

        let Options {
            name,
            domain,
            zone,
            machine,
            machine_hosts,
            run_name,
            placement_hint,
            last_step,
            coordinators,
            mut job,
            diagnostics,
            ..
        } = options;
        tracing::info!(name, domain, %address, "looking for the leader");
        let machine_hosts = machine_hosts.map_or(1, u32::from);
        let arrival = Purpose::arrival(&domain, &machine, machine_hosts);
        let identity = Identity {
            name,
            domain,
            zone,
            machine,
            machine_hosts,
            run_name,
            peer,
            placement_hint,
            last_step,
        };
        let (inputs, inbox) = mpsc::channel(INBOX_MAX);
        let context =
            Context { network, hooks, diagnostics, peer, run, shard_store: Arc::default(), inputs };
        job.age = spareline_node::launcher_age().unwrap_or(job.age + began.elapsed());
        let driver = Driver {
            machine: Machine::new(Config {
                identity,
                model,
                job,
                start_up: spareline_node::process_age(),
                remembered: log_id_file.remembered(),
                exchange: options.exchange,
            }),
            started: Instant::now(),
            pending: VecDeque::new(),
            routes: Routes::new(
                context.clone(),
                coordinators,
                arrival,
                log_id_file.remembered().map(|(run, _)| run),
            ),
            peers: Peers::new(context.clone(), options.lane_threads),
            inbound: Inbound::new(context.clone()),
            trainer: Trainer::new(task_queue.clone(), progress, snapshotter, local.clone()),
            context,
            local,
            task_queue,
            history,
            log_id_file,
            folder,
            sum_store: None,
            log_index: 0,
        };
        Ok(Self { driver: Arc::new(Mutex::new(driver)), inbox, local_inbox, listener })
    }

    pub fn handle(&self) -> RuntimeHandle {
        let Context { peer, hooks, network, .. } = lock(&self.driver).context.clone();
        RuntimeHandle { peer, hooks, network, shortcut: Shortcut::new(&self.driver) }
    }

    pub async fn run(mut self) {
        let driver = || lock(&self.driver);
        driver().handle(Event::Wake);
        let mut alarm = pin!(sleep_until(driver().wake_at()));
        loop {
            let wake_at = driver().wake_at();
            if alarm.deadline() != wake_at || alarm.is_elapsed() {
                alarm.as_mut().reset(wake_at);
            }
            tokio::select! {
                Some(local) = self.local_inbox.recv() => match local {
                    Local::Event(event) => driver().handle(event),
                    Local::Inspected => driver().trainer.inspected(),
                    Local::Shutdown => break,
                },
                Some(input) = self.inbox.recv() => driver().take(input),
                connection = self.listener.accept() => driver().admit(connection),
                () = &mut alarm => {
                    driver().peers.close_idle();
                    driver().handle(Event::Wake);
                }
            }
            driver().serve_inspections();
        }
        // The trainer's handle is being dropped, so nobody takes the shortcut any more.
        let Some(Ok(driver)) = Arc::into_inner(self.driver).map(Mutex::into_inner) else { return };
        let flush = async {
            driver.routes.flushed().await;
            driver.inbound.flushed().await;
        };
        // A peer that misses those messages still sees the socket close.
        let _ = timeout(FLUSH_TIMEOUT, flush).await;
    }
}

fn lock(driver: &Mutex<Driver>) -> MutexGuard<'_, Driver> {
    driver.lock().expect("a state machine that has panicked on another thread must not go on")
}

/// A second SIGTERM changes nothing: a scheduler signals both the host and its launcher, which passes
/// the signal on.
fn leave_on_sigterm(local: UnboundedSender<Local>) -> std::io::Result<()> {
    let mut sigterm = signal(SignalKind::terminate())?;
    tokio::spawn(async move {
        sigterm.recv().await;
        tracing::info!("asked to stop: handing over to a spare first");
        let _ = local.send(Local::Event(Event::Leave));
    });
    Ok(())
}
