//! A host without gradients, a folder or threads, so that thousands fit into one process.
//!
//! Its decisions are those of the real [`Host`], and its connections are real ones. Only the
//! trainer and the disk are stand-ins.

mod config;
mod connections;
mod crowd;
mod dial;
mod disk;
mod pipe;
mod stats;
pub mod trainer;
pub mod wired_crowd;

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use spareline_host_core::{Config, Done, Effect, Event, Host, MemberId};
use spareline_net::{Listener, Network, Purpose, Role};
use spareline_protocol::{Model, PeerMessage, Refusal, SumDiskEvent};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep_until},
};
use tokio_util::task::AbortOnDropHandle;

pub use self::{
    config::{HostConfig, PoolConfig},
    stats::{SharedStats, Stats, StepTimes},
};
use self::{
    connections::Connections,
    crowd::{Crowd, TICK},
    disk::Disk,
    trainer::Trainer,
};

const INBOX_MAX: usize = 64;
/// Scripted members are numbered from here on.
const FIRST_SCRIPTED: u64 = 1 << 32;
/// So many that each host of a lane saves a shard of every checkpoint.
const PARAMETERS: u64 = 400_000_000_000;

/// A stub host that runs. Dropping this kills it.
pub struct Running {
    _task: AbortOnDropHandle<()>,
    has_power: Arc<AtomicBool>,
}

impl Running {
    /// The host falls silent, and its connections stay open.
    pub fn cut_power(&self) {
        self.has_power.store(false, Ordering::Relaxed);
    }
}

struct StubHost {
    host: Host,
    started: Instant,
    pending: VecDeque<Event>,
    connections: Connections,
    trainer: Trainer,
    disk: Disk,
    has_power: Arc<AtomicBool>,
    /// The answer to the running task, and when it is due.
    answer: Option<(Instant, Done)>,
    stats: SharedStats,
    delay: Duration,
    uses_channels: bool,
    /// The scripted members, and when they act next.
    crowd: Option<(Crowd, Instant)>,
}

pub fn start(host_config: HostConfig, pool_config: &PoolConfig) -> Result<Running, Refusal> {
    let (mut identity, HostConfig { listen, delay, members, .. }) =
        (host_config.identity(), host_config);
    let network = Network::new(&identity.name, pool_config.security.clone());
    let listener = network.listen(listen, Role::Host, |_| Ok(()))?;
    identity.peer.address = listener.local_address();
    let (peer, arrival) = (
        identity.peer,
        match members {
            // The rest of its domain will never dial.
            Some(_) => Purpose::Control,
            None => Purpose::arrival(&identity.domain, &identity.machine, identity.machine_hosts),
        },
    );
    let (inputs, inbox) = mpsc::channel(INBOX_MAX);
    let has_power = Arc::new(AtomicBool::new(true));
    let stub_host = StubHost {
        host: Host::new(Config {
            start_up: None,
            identity,
            model: Model { parameters: PARAMETERS, facts: Vec::new() },
            remembered: None,
            job: Default::default(),
            exchange: None,
        }),
        started: Instant::now(),
        pending: VecDeque::new(),
        connections: Connections::new(network, peer, arrival, pool_config.clone(), inputs),
        trainer: Trainer::new(pool_config.compute),
        disk: Disk::default(),
        has_power: has_power.clone(),
        answer: None,
        stats: pool_config.stats.clone(),
        delay,
        uses_channels: pool_config.neighbours.is_some() || members.is_some(),
        crowd: members.map(|(it, pace)| (Crowd::new(it, pace, pool_config), Instant::now())),
    };
    Ok(Running {
        _task: AbortOnDropHandle::new(tokio::spawn(stub_host.run(listener, inbox))),
        has_power,
    })
}

impl StubHost {
    async fn run(mut self, mut listener: Listener, mut inbox: mpsc::Receiver<pipe::Input>) {
        tokio::time::sleep(self.delay).await;
        let mut alarm = std::pin::pin!(sleep_until(self.started));
        loop {
            let event = tokio::select! {
                biased;
                Some(input) = inbox.recv() => self.connections.hear(input),
                () = &mut alarm => {
                    let answer = self.answer.take_if(|(due, _)| *due <= Instant::now());
                    Some(answer.map_or(Event::Wake, |(_, done)| Event::Done(done)))
                }
                connection = listener.accept() => {
                    self.connections.admit(connection);
                    None
                }
            };
            if !self.has_power.load(Ordering::Relaxed) {
                return std::future::pending().await;
            }
            self.pending.extend(event);
            if let Some((crowd, due)) = self.crowd.as_mut().filter(|it| it.1 <= Instant::now()) {
                *due = Instant::now().max(*due + TICK);
                let event =
                    |(nth, up)| Event::FromMember(MemberId(FIRST_SCRIPTED + nth as u64), up);
                self.pending.extend(crowd.poll(self.started.elapsed()).into_iter().map(event));
            }
            while let Some(event) = self.pending.pop_front() {
                for effect in self.host.handle(self.started.elapsed(), event) {
                    self.carry_out(effect);
                }
            }
            let wake_at = self.started + self.host.wake_at();
            let wake_at = self.answer.as_ref().map_or(wake_at, |(due, _)| wake_at.min(*due));
            let wake_at = self.crowd.as_ref().map_or(wake_at, |(_, due)| wake_at.min(*due));
            if alarm.deadline() != wake_at || alarm.is_elapsed() {
                alarm.as_mut().reset(wake_at);
            }
        }
    }

    fn carry_out(&mut self, effect: Effect) {
        match effect {
            Effect::Dial { coordinators, relay, is_direct } => {
                self.connections.keep(coordinators, relay, is_direct)
            }
            Effect::Voted(vote) => self.stats.lock().note_vote(vote.step),
            Effect::Up(route, up) => self.connections.send_up(route, &up),
            Effect::ToMembers(members, down) => {
                self.connections.send_down(&members, &down);
                if let Some((crowd, _)) = &mut self.crowd {
                    let scripted = members
                        .iter()
                        .filter_map(|it| Some(it.0.checked_sub(FIRST_SCRIPTED)? as usize));
                    crowd.hear(self.started.elapsed(), scripted.collect(), down);
                }
            }
            Effect::CloseMember(member) => self.connections.close_member(member),
            // Hosts that wait ping four others, which would take eight sockets for each.
            Effect::ToPeer { peer, message: PeerMessage::Ping, payload } if self.uses_channels => {
                let message = PeerMessage::Pong;
                self.pending.push_back(Event::FromPeer { peer, message, payload });
            }
            // A scripted host has no listener, so its part as a keeper is played here.
            Effect::ToPeer { peer, message: PeerMessage::KeepStripe { file, .. }, payload }
                if self.crowd.is_some() =>
            {
                let message = PeerMessage::DoneKeeping(file);
                self.pending.push_back(Event::FromPeer { peer, message, payload });
            }
            Effect::ToPeer { .. } if self.crowd.is_some() => {}
            Effect::ToPeer { peer, message, payload } => {
                self.connections.send_across(peer, &message, payload);
            }
            Effect::Joined(run, _) => {
                self.connections.run = run;
                let listed = Event::SumDisk(SumDiskEvent::Listed(Vec::new()));
                self.pending.extend([self.disk.inventory(), listed]);
            }
            Effect::Task(task) => match self.trainer.perform(task) {
                (Duration::ZERO, done) => self.pending.push_back(Event::Done(done)),
                (takes, done) => self.answer = Some((Instant::now() + takes, done)),
            },
            Effect::Cancel => {
                self.pending.extend(self.answer.take().map(|_| Event::Done(Done::Failed)));
            }
            Effect::Snapshot(id, _) => {
                let (whole, bytes) =
                    (spareline_protocol::Chunk { index: 0, of: 1 }, self.trainer.snapshot().bytes);
                self.pending.extend([Event::Snapshot(id, whole, bytes), Event::Saved(id, true)]);
            }
            Effect::Save(id, shard, _) => {
                self.disk.save(shard, self.trainer.snapshot().digest);
                self.pending.extend([Event::Saved(id, true), self.disk.inventory()]);
            }
            Effect::StorageTask(task) => {
                self.disk.perform(task);
                self.pending.push_back(self.disk.inventory());
            }
            Effect::SumDisk(task) => self.pending.extend(disk::store_sum(&task)),
            Effect::Record(_, record) => self.stats.lock().note_record(&record),
            // A stub host has no files and no gradients, and lives until it is dropped.
            _ => {}
        }
    }
}
