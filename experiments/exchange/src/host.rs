//! A host: a process of one thread, which answers each order on stdin with a line on stdout.

use std::{
    collections::{HashMap, HashSet},
    io::stdin,
    net::SocketAddr,
    os::fd::AsFd,
    time::Duration,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use spareline_net::{Connection, Introduction, Listener, Network, Outbox, Purpose, Role, Security};
use spareline_protocol::{Incarnation, Peer, PeerMessage, RunId};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    net::unix::pipe,
    sync::mpsc,
};

use crate::{
    design::Plan,
    gradient,
    round::Round,
    wire::{Alarm, Wire, cpu_time, now},
};

const ARRIVALS_MAX: usize = 1024;
/// TCP's handshake and the greeting are a round trip each.
const DIAL_DELAYS: u32 = 4;

#[derive(Serialize, Deserialize)]
pub enum Order {
    /// Every group's address.
    Meet(Vec<SocketAddr>),
    Prepare(Plan),
    /// The gradient is ready at this time. Answered with the time at which the sum was whole.
    Start(Duration),
    /// Answered with a [`Usage`]. Hashing waits for this order, so as not to slow other hosts.
    Check,
}

#[derive(Serialize, Deserialize)]
pub struct Usage {
    pub digest: String,
    pub cpu: Duration,
    /// Outgoing connections that the round used, and how many of them were new.
    pub connections: usize,
    pub dialled: usize,
}

type Arrival = (Duration, PeerMessage, Bytes);

struct Host {
    group: u32,
    network: Network,
    addresses: Vec<SocketAddr>,
    outboxes: HashMap<u32, Outbox>,
    gradient: Bytes,
    wire: Wire,
    round: Option<Round>,
    start_at: Option<Duration>,
    owes_time: bool,
    cpu_before: Duration,
    outboxes_before: usize,
    used: HashSet<u32>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(group: u32) -> Result<()> {
    let network = Network::new(format!("g{group}"), Security::Loopback);
    let listener = network.listen(([127, 0, 0, 1], 0).into(), Role::Host, |_| Ok(()))?;
    answer(&listener.local_address())?;
    let (sender, mut arrivals) = mpsc::channel(ARRIVALS_MAX);
    tokio::spawn(accept(listener, sender));
    let orders = pipe::Receiver::from_owned_fd(stdin().as_fd().try_clone_to_owned()?)?;
    let mut orders = BufReader::new(orders).lines();
    let (mut host, mut alarm) = (Host::new(group, network), Alarm::new()?);
    loop {
        let wake_at = host.wire.due_at().into_iter().chain(host.start_at).min();
        tokio::select! {
            line = orders.next_line() => match line? {
                Some(line) => host.obey(serde_json::from_str(&line)?)?,
                None => return Ok(()),
            },
            Some((read_at, message, payload)) = arrivals.recv() => {
                host.wire.push(read_at, message, payload);
            }
            rung = alarm.until(wake_at) => rung?,
        }
        host.advance()?;
    }
}

fn answer(value: &impl Serialize) -> Result<()> {
    println!("{}", serde_json::to_string(value)?);
    Ok(())
}

async fn accept(mut listener: Listener, arrivals: mpsc::Sender<Arrival>) {
    loop {
        let (mut connection, arrivals) = (listener.accept().await, arrivals.clone());
        tokio::spawn(async move {
            while let Ok((message, payload)) = connection.reader.recv_with_payload().await
                && arrivals.send((now(), message, payload)).await.is_ok()
            {}
        });
    }
}

impl Host {
    fn new(group: u32, network: Network) -> Self {
        Self {
            group,
            network,
            addresses: Vec::new(),
            outboxes: HashMap::new(),
            gradient: Bytes::new(),
            wire: Wire::default(),
            round: None,
            start_at: None,
            owes_time: false,
            cpu_before: Duration::ZERO,
            outboxes_before: 0,
            used: HashSet::new(),
        }
    }

    fn obey(&mut self, order: Order) -> Result<()> {
        match order {
            Order::Meet(addresses) => {
                self.addresses = addresses;
                answer(&())
            }
            Order::Prepare(plan) => {
                if self.gradient.len() != plan.bytes {
                    self.gradient = gradient::of_group(self.group, plan.bytes);
                }
                self.network.set_link_mbit(plan.link_mbit);
                self.wire.link_mbit = plan.link_mbit;
                self.wire.delay = Duration::from_micros(plan.delay_us);
                self.round = Some(Round::new(plan, self.group, self.gradient.clone()));
                self.used.clear();
                self.outboxes_before = self.outboxes.len();
                answer(&())
            }
            Order::Start(at) => {
                (self.start_at, self.owes_time, self.cpu_before) = (Some(at), true, cpu_time());
                Ok(())
            }
            Order::Check => answer(&Usage {
                cpu: cpu_time() - self.cpu_before,
                digest: self.round.take().context("no round to check")?.digest(),
                connections: self.used.len(),
                dialled: self.outboxes.len() - self.outboxes_before,
            }),
        }
    }

    fn advance(&mut self) -> Result<()> {
        let Some(round) = &mut self.round else { return Ok(()) };
        if self.start_at.take_if(|at| *at <= now()).is_some() {
            round.start();
        }
        while let Some((message, payload)) = self.wire.pop() {
            round.receive(&message, payload);
        }
        if round.is_complete() && std::mem::take(&mut self.owes_time) {
            answer(&now())?;
        }
        for (group, frame) in std::mem::take(&mut round.out) {
            if !self.outboxes.contains_key(&group) {
                self.outboxes.insert(group, self.dial(group));
            }
            self.used.insert(group);
            self.outboxes[&group].send(frame)?;
        }
        Ok(())
    }

    /// As in the product, a connection carries frames one way, and is dialled at the first.
    fn dial(&self, group: u32) -> Outbox {
        let address = self.addresses[self.group as usize];
        let from = Peer { incarnation: Incarnation::default(), address, trainer_port: 0 };
        let call = Introduction { run: RunId::default(), from, to: Incarnation::default() };
        let (network, to) = (self.network.clone(), self.addresses[group as usize].to_string());
        let (outbox, backlog) = Outbox::new(usize::MAX);
        let handshake = self.wire.delay * DIAL_DELAYS;
        tokio::spawn(async move {
            if !handshake.is_zero() {
                tokio::time::sleep(handshake).await;
            }
            // Hundreds of thousands of dials at once can time out. The product dials again too.
            let Connection { writer, .. } = loop {
                match network.dial(&to, Purpose::Lane(call)).await {
                    Ok(connection) => break connection,
                    Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
                }
            };
            if let Err(error) = backlog.write_to(writer).await {
                eprintln!("{} lost {to}: {error}", network.name());
                std::process::exit(1);
            }
        });
        outbox
    }
}
