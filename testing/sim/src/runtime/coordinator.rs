//! A model of a coordinator's runtime: it feeds events to the real state machine, and carries out
//! its effects in order.

use std::time::Duration;

use spareline_consensus::{self as consensus, CommitEvidence, Replica, ReplicaId};
use spareline_coordinator_core::machine::{
    Config, Coordinator, Effect, Event, LinkId, ReplicaMessage, Snapshotter,
};
use spareline_protocol::{LogId, Now, Up};

use crate::{
    shape::RUN,
    state::{
        connection::{ConnectionId, Packet},
        coordinator::CoordinatorNode,
        event::Local,
        node::Node,
    },
    time::{ms, secs},
    world::World,
};

/// The wall clock when the world began.
const FIRST_UNIX_MS: u64 = 1_800_000_000_000;
const WALL_CLOCK_ERROR_MAX: Duration = secs(24 * 3600);
const READ_STORE_EVERY: Duration = secs(2);

impl World {
    pub(crate) fn coordinator_mut(&mut self, node: Node) -> &mut CoordinatorNode {
        &mut self.coordinators[node.0 - self.hosts.len()]
    }

    pub(crate) fn start_coordinator(&mut self, node: Node) {
        let (me, count) = (node.0 - self.hosts.len(), self.coordinators.len());
        let mut replica =
            consensus::Config::new(ReplicaId(me as u32), count as u32, self.rng.any());
        replica.bad_disks_max = self.shape.bad_disks_max() as u32;
        #[cfg(feature = "sabotage")]
        {
            replica.without_gate =
                spareline_coordinator_core::sabotage::Safeguard::RejoinGate.is_removed();
        }
        // Operators edit the configuration between restarts, which the leader then amends.
        let mut spec = self.shape.spec.clone();
        if matches!(spec.checkpoint_every_steps, 3 | 5) {
            spec.checkpoint_every_steps = self.rng.pick(&[3, 5]);
        }
        if self.checker.changes_plan && self.checker.log.has_begun() {
            // A group that trained alone could commit a wrong gradient, which the checker allows
            // nowhere.
            let least = if self.checker.arithmetic_faults > 0 { spec.min_groups.min(2) } else { 1 };
            spec.min_groups = self.rng.within(least..=spec.min_groups);
            self.checker.has_lowered_quorum = true;
        }
        let wall_clock = self.now + self.wall_clock_dice.between(ms(1), WALL_CLOCK_ERROR_MAX);
        let known_ending = self.coordinator_mut(node).known_ending;
        let config = Config {
            spec,
            addresses: (0..count).map(|index| format!("c{index}")).collect(),
            known_ending: known_ending.map(|(log_id, at)| (log_id, self.now - at)),
            started_unix_ms: FIRST_UNIX_MS + wall_clock.as_millis() as u64,
        };
        let snapshotter = Snapshotter::new(self.shape.snapshot_every_entries);
        let coordinator = self.coordinator_mut(node);
        coordinator.snapshotter = Some(snapshotter);
        let replica = Replica::new(replica, coordinator.disk.clone());
        coordinator.machine = Some(Coordinator::new(config, replica));
        self.after(Duration::ZERO, node, Local::ReadStore);
        self.set_alarm(node, Now::ZERO);
    }

    pub(crate) fn read_store(&mut self, node: Node) {
        if self.shape.spec.store.is_none() || !self.shape.coordinators_see_store {
            return;
        }
        let is_readable = !self.is_store_down() && !self.is_store_absent();
        let log_ids = self.checker.store.manifests.values().copied().filter(|_| is_readable);
        for log_id in Vec::from_iter(log_ids) {
            self.check_proof(node, log_id);
            let evidence = CommitEvidence { run: RUN, log_id, source: "the store".into() };
            self.tell_coordinator(node, Event::CommitEvidence(evidence));
        }
        self.after(READ_STORE_EVERY, node, Local::ReadStore);
    }

    /// Returns when it wants to be woken next.
    pub(crate) fn wake_coordinator(&mut self, node: Node) -> Option<Now> {
        self.tell_coordinator(node, Event::Wake);
        // The operator repeats `spareline init` until the log has begun, and never afterwards.
        if self.coordinators.iter().all(|coordinator| coordinator.persisted == LogId::default()) {
            self.tell_coordinator(node, Event::Init(RUN));
        }
        let coordinator = self.coordinator_mut(node);
        let machine = coordinator.machine.as_ref()?;
        let (is_gated, wake_at) = (machine.replica().gated().is_some(), machine.wake_at());
        coordinator.bad_disk.take_if(|_| !is_gated);
        coordinator.has_caught_up_once |= !is_gated;
        Some(wake_at)
    }

    pub(crate) fn coordinator_receives(&mut self, node: Node, id: ConnectionId, packet: Packet) {
        if let Packet::Up(up) = &packet {
            self.check_last_seen_entries(node, up);
        }
        let (links, link) = (&mut self.coordinator_mut(node).links, LinkId(id.0 as u64));
        let event = if let Packet::Up(up) = packet {
            if matches!(up, Up::LastSeen(_)) {
                links.insert(id);
            }
            Event::Up(link, up)
        } else {
            links.remove(&id);
            Event::LinkClosed(link)
        };
        self.tell_coordinator(node, event);
    }

    pub(crate) fn tell_coordinator(&mut self, node: Node, event: Event) {
        if !matches!(event, Event::Wake) {
            self.trace_message(node, "<-", &event);
        }
        let (now, time) = (self.reading(node), self.now);
        let coordinator = self.coordinator_mut(node);
        let Some(machine) = &mut coordinator.machine else { return };
        let was_leading = machine.leader().is_some();
        let effects = machine.handle(now, event);
        let ended_by = machine.run_state().and_then(|it| it.ended_by());
        if ended_by > coordinator.known_ending.map(|(log_id, _)| log_id) {
            coordinator.known_ending = ended_by.map(|log_id| (log_id, time));
        }
        if let Some((leader, run_state)) = machine.leader().zip(machine.run_state()) {
            leader
                .check_invariants(run_state)
                .unwrap_or_else(|rule| panic!("a leader must keep this rule: {rule}"));
        }
        let (wake_at, is_leading) = (machine.wake_at(), machine.leader().is_some());
        for effect in &effects {
            if let (Effect::Persist(write), true) = (effect, is_leading) {
                self.check_proposals(node, write);
            }
        }
        self.monitor(node, &effects);
        self.coordinator_mut(node).effects.extend(effects);
        if is_leading && !was_leading {
            self.check_election(node);
        }
        self.set_alarm(node, wake_at);
        self.carry_out_effects(node);
    }

    pub(crate) fn on_synced(&mut self, node: Node) {
        let coordinator = self.coordinator_mut(node);
        if let Some(Effect::Persist(write)) = coordinator.effects.pop_front() {
            let before = coordinator.disk.last();
            coordinator.write(write.clone());
            self.check_write(node, before, &write);
        }
        self.processes[node.0].is_syncing = false;
        self.carry_out_effects(node);
        if !self.process(node).is_syncing {
            self.catch_up(node);
        }
    }

    fn carry_out_effects(&mut self, node: Node) {
        while let Some(effect) = self.coordinator_mut(node).effects.pop_front() {
            match effect {
                Effect::Persist(_) => {
                    self.coordinator_mut(node).effects.push_front(effect);
                    self.processes[node.0].is_syncing = true;
                    let delay = self.rng.up_to(self.shape.sync_time * self.slowdown(node));
                    self.coordinator_mut(node)
                        .machine
                        .iter_mut()
                        .for_each(|it| it.note_sync(delay));
                    return self.after(delay, node, Local::Synced);
                }
                Effect::Applied(applied) => {
                    let snapshotter = self.coordinator_mut(node).snapshotter.as_mut();
                    if let Some((log_id, data)) = snapshotter.and_then(|it| it.follow(applied)) {
                        // Long enough for elections and other snapshots to come between.
                        let (delay, event) =
                            (ms(log_id.index * 97 % 700), Event::Snapshot(log_id, data));
                        self.after(delay, node, Local::Coordinator(Box::new(event)));
                    }
                }
                Effect::ToReplica(to, message) => self.send_to_replica(node, to, message),
                Effect::Down(LinkId(id), down) => {
                    self.send(ConnectionId(id as usize).listener(), Packet::Down(down));
                }
                Effect::Each(links, notice) => {
                    for (LinkId(id), hosts) in links {
                        let down = spareline_protocol::Down::Each(hosts, notice.clone());
                        self.send(ConnectionId(id as usize).listener(), Packet::Down(down));
                    }
                }
                Effect::Broadcast(down) => {
                    for id in Vec::from_iter(self.coordinator_mut(node).links.iter().copied()) {
                        self.send(id.listener(), Packet::Down(down.clone()));
                    }
                }
                Effect::Multicast(messages) => {
                    let each = messages
                        .iter()
                        .flat_map(|(down, ids)| ids.iter().map(move |id| (id.0, down)));
                    for (id, down) in std::collections::BTreeMap::from_iter(each) {
                        self.send(ConnectionId(id as usize).listener(), Packet::Down(down.clone()));
                    }
                }
                Effect::Changed { log_id, change, .. } => self.check_change(node, log_id, &change),
                Effect::Rejected { from, step, why, .. } => self.trace_summary(|world| {
                    let from = world.host_name(node, from);
                    format!("the leader rejects the vote of {from} for step {step}: {why}")
                }),
                Effect::Answer(id, answer) => self.on_answer(id, &answer),
            }
        }
    }

    /// The other coordinators see this one's connections close.
    pub(crate) fn hang_up(&mut self, node: Node) {
        for other in self.coordinator_nodes().filter(|&other| other != node) {
            if !self.is_cut(node, other) {
                let (delay, event) =
                    (self.latency(node, other), Event::ReplicaHungUp(node.0 - self.hosts.len()));
                self.after(delay, other, Local::Coordinator(Box::new(event)));
            }
        }
    }

    /// Raft tolerates lost, repeated and reordered messages, so they travel without a connection.
    fn send_to_replica(&mut self, node: Node, to: usize, message: ReplicaMessage) {
        let (from, to) = (node.0 - self.hosts.len(), Node(self.hosts.len() + to));
        let is_noisy = self.is_raft_noisy();
        if self.is_cut(node, to) || is_noisy && self.rng.chance(0.2) {
            return;
        }
        let repeat = (is_noisy && self.rng.chance(0.2)).then(|| message.clone());
        for message in [Some(message), repeat].into_iter().flatten() {
            let mut delay = self.latency(node, to);
            if is_noisy && self.rng.chance(0.3) {
                delay += self.rng.between(ms(1), ms(4000));
            }
            self.after(delay, to, Local::Coordinator(Box::new(Event::FromReplica(from, message))));
        }
    }
}
