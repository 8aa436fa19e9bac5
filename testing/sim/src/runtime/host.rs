//! A model of a host's runtime: it feeds events to the real state machine, and carries out its
//! effects.

use std::time::Duration;

use spareline_host_core::{Config, Effect, Event, Host, MemberId, Route, TieNews};
use spareline_protocol::{Chunk, Identity, Incarnation, LogId, Model, Now, Peer, Up};

use crate::{
    record::verdict::Rule,
    state::{
        connection::{ConnectionId, Packet, Purpose, Side},
        event::{BackgroundWork, Local, SimEvent},
        node::Node,
        trainer::ScriptResult,
    },
    time::ms,
    world::World,
};

const REDIAL_PEER_AFTER: Duration = ms(50);

impl World {
    /// A simulated host's port is its node number.
    pub(crate) fn node_of(peer: Peer) -> Node {
        Node(peer.address.port().into())
    }

    fn peer_of(&self, node: Node) -> Peer {
        let incarnation = Incarnation(self.process(node).life.unwrap_or_default());
        Peer { incarnation, address: ([127, 0, 0, 1], node.0 as u16).into(), trainer_port: 0 }
    }

    pub(crate) fn is_running(&self, peer: Peer) -> bool {
        self.process(Self::node_of(peer)).life == Some(peer.incarnation.0)
    }

    /// The zone that a host names.
    pub fn zone_of(&self, node: Node) -> String {
        let site = self.hosts[node.0].domain.checked_rem(self.shape.sites);
        site.map(|it| format!("site{it}")).unwrap_or_default()
    }

    pub(crate) fn start_host(&mut self, node: Node) {
        let (peer, foreign, zone) =
            (self.peer_of(node), self.foreign_folder(node), self.zone_of(node));
        let host = &mut self.hosts[node.0];
        host.is_stray = foreign.is_some();
        if std::mem::take(&mut host.is_handed_back) {
            (host.disk, host.backup) = Default::default();
        }
        let identity = Identity {
            name: host.name.clone(),
            domain: format!("d{}", if self.shape.names_one_domain { 0 } else { host.domain }),
            machine: format!("d{}m{}", host.domain, host.chassis),
            zone,
            machine_hosts: self.shape.machine_size,
            run_name: None,
            peer,
            placement_hint: host.placement_hint,
            last_step: self.shape.last_step.filter(|_| self.shape.needs_group.is_none()),
        };
        let model = match self.shape.needs_group {
            Some(_) => Model::default(),
            None => Model { parameters: self.shape.parameters, facts: Vec::new() },
        };
        host.machine = Some(Host::new(Config {
            identity,
            model,
            job: host.job.clone(),
            start_up: Some(self.shape.restart_time),
            remembered: foreign.or(host.disk.remembered),
            exchange: (!self.shape.own_exchange).then_some(spareline_all_reduce::over_tcp),
        }));
        if self.shape.has_native_groups {
            self.tell_host(node, Event::Ties(TieNews::Wanted));
        }
        self.tell_host(node, Event::Wake);
    }

    /// Returns when it wants to be woken next.
    pub(crate) fn wake_host(&mut self, node: Node) -> Option<Now> {
        self.tell_host(node, Event::Wake);
        self.hosts[node.0].machine.as_ref().map(Host::wake_at)
    }

    pub(crate) fn finish_background_work(&mut self, node: Node, background_work: BackgroundWork) {
        match background_work {
            BackgroundWork::Task(number) => self.go_on_with_task(node, number),
            BackgroundWork::FollowUp => self.go_on_with_follow_up(node),
            BackgroundWork::Hook => self.go_on_with_hook(node),
            BackgroundWork::Snapshot(id, chunk) => {
                let snapshot = self.take_snapshot(node, chunk);
                let (whole, is_copied) = (Chunk { index: 0, of: 1 }, snapshot.is_some());
                if let Some(snapshot) = snapshot {
                    self.tell_host(node, Event::Snapshot(id, whole, snapshot.bytes));
                }
                self.tell_host(node, Event::Saved(id, is_copied));
            }
            BackgroundWork::Save(id, shard) => self.save(node, id, shard),
            BackgroundWork::ShardStore(work) => self.keep(node, *work),
            BackgroundWork::SumTask(task) => self.on_sum_task_due(node, *task),
            BackgroundWork::SumSynced(file) => self.on_sum_synced(node, file),
            BackgroundWork::Event(event) => self.tell_host(node, *event),
        }
    }

    pub(crate) fn on_connected(&mut self, node: Node, id: ConnectionId) {
        if let Purpose::Route(route) = self.connections[id.0].purpose {
            self.tell_host(node, Event::RouteOpened(route));
        }
    }

    pub(crate) fn host_receives(&mut self, node: Node, side: Side, packet: Packet) {
        let (connection, member) = (&self.connections[side.id.0], MemberId(side.id.0 as u64));
        let (purpose, was_established) = (connection.purpose, connection.is_established);
        let event = match (packet, purpose) {
            (Packet::Peer(peer, message, payload), _) => Event::FromPeer { peer, message, payload },
            (Packet::Sending(peer), _) => Event::PeerSending(peer),
            (Packet::Up(up), _) => Event::FromMember(member, up),
            (Packet::Down(down), Purpose::Route(route)) => Event::Down(route, down),
            (_, Purpose::Route(route)) if side.has_dialled => {
                let (least, most) = if was_established { (10, 30) } else { (100, 700) };
                let pause = self.rng.between(ms(least), ms(most));
                let id = self.dial(node, purpose, pause);
                self.hosts[node.0].dialled.insert(purpose, Some(id));
                if !was_established {
                    return;
                }
                Event::RouteClosed(route)
            }
            (_, Purpose::Route(_)) => Event::MemberClosed(member),
            (_, Purpose::Lane { to, .. }) if side.has_dialled => {
                self.hosts[node.0].dialled.insert(purpose, None);
                Event::PeerLost(to.incarnation)
            }
            (_, Purpose::Lane { .. }) => return,
        };
        self.tell_host(node, event);
    }

    pub(crate) fn tell_host(&mut self, node: Node, event: Event) {
        if !matches!(event, Event::Wake) {
            self.trace_message(node, "<-", &event);
        }
        let now = self.reading(node);
        let Some(machine) = &mut self.hosts[node.0].machine else { return };
        let effects = machine.handle(now, event);
        machine
            .check_invariants()
            .unwrap_or_else(|rule| panic!("a host must keep this rule: {rule}"));
        let wake_at = machine.wake_at();
        self.set_alarm(node, wake_at);
        for effect in effects {
            self.carry_out(node, effect);
        }
    }

    fn carry_out(&mut self, node: Node, effect: Effect) {
        match effect {
            Effect::Dial { coordinators, relay, .. } => self.keep_routes(node, coordinators, relay),
            Effect::Voted(vote) => self.check_vote(node, &vote),
            Effect::Up(route, up) => self.send_up(node, route, up),
            Effect::ToMembers(members, down) => {
                for MemberId(id) in members {
                    self.send(ConnectionId(id as usize).listener(), Packet::Down(down.clone()));
                }
            }
            Effect::CloseMember(MemberId(id)) => self.close(ConnectionId(id as usize).listener()),
            // The simulated trainer sends nothing before its task, which has the rest of this too.
            Effect::Roster(roster) => self.hosts[node.0].trainer.stripe = roster.stripe,
            Effect::Connect(peers) => {
                for to in peers {
                    self.link(node, Purpose::Lane { to, is_bulk: false });
                }
            }
            Effect::ToPeer { peer, message, payload } => {
                let id = self.link(node, Purpose::Lane { to: peer, is_bulk: message.is_bulk() });
                self.send(id.dialler(), Packet::Peer(self.peer_of(node), message, payload));
            }
            Effect::Abandon => {
                for id in Vec::from_iter(self.hosts[node.0].dialled.values().flatten().copied()) {
                    self.abandon(id);
                }
            }
            Effect::Task(task) => self.begin_task(node, task),
            Effect::Cancel => self.cancel_task(node),
            Effect::Snapshot(id, chunk) => {
                self.begin_snapshot(node, BackgroundWork::Snapshot(id, chunk))
            }
            Effect::Save(id, shard, _) => {
                self.begin_snapshot(node, BackgroundWork::Save(id, shard))
            }
            // A trainer's early blocks may be wrong, and this one is.
            Effect::WantReducedBlocks(round, blocks) => {
                if let Some((block, range)) = blocks.first() {
                    let guess = Event::ReducedBlock(round, *block, vec![0x55; range.len()].into());
                    let work = Local::Host(BackgroundWork::Event(Box::new(guess)));
                    self.after(self.shape.compute_time / 2, node, work);
                }
            }
            Effect::SumDisk(task) => self.queue_sum_task(node, task),
            Effect::Fetch(source) => self.begin_fetch(node, source),
            Effect::StorageTask(storage_task) => self.do_storage_task(node, storage_task),
            Effect::Joined(..) if self.hosts[node.0].is_stray => {
                self.breach(Rule::Fence, format!("{} is let in from another run", self.name(node)));
            }
            Effect::Joined(run, _) => {
                let disk = &mut self.hosts[node.0].disk;
                disk.synced = Some(*disk.remembered.get_or_insert((run, LogId::default())));
                self.start_shard_store(node);
                self.start_sum_store(node);
            }
            Effect::Remember { log_id, sync } => {
                let disk = &mut self.hosts[node.0].disk;
                // The sync runs in the background. The model lets it finish only when the next one
                // begins.
                if sync {
                    disk.synced = disk.remembered;
                }
                disk.remembered = disk.remembered.map(|(run, _)| (run, log_id));
            }
            Effect::Record(log_id, record) => self.check_record(node, log_id, &record),
            Effect::FinalState { is_main_group, .. } => self.give_result(node, is_main_group),
            Effect::End(ending) => {
                self.check_ending(node, &ending);
                let delay = self.rng.between(ms(1), ms(300));
                self.after(delay, node, Local::Exit);
            }
            Effect::ShowStacks => {}
            Effect::Abort => {
                if !self.is_hung(node, true) {
                    self.breach(Rule::OneGroup, format!("{} is killed as hung", self.name(node)));
                }
                self.after(ms(1), node, Local::Exit);
                self.event_queue.add(self.now + ms(1000), SimEvent::Start(node));
            }
            Effect::StartOver(reason) => {
                self.trace_summary(|world| format!("{} starts over: {reason}", world.name(node)));
                self.after(Duration::ZERO, node, Local::Exit);
                self.event_queue.add(self.now + self.shape.restart_time, SimEvent::Start(node));
            }
            Effect::SumSettled(step) => {
                self.check_script_waited(node, spareline_protocol::Step(step))
            }
            Effect::Turn(step, turn) => self.on_turn(node, step, turn),
            Effect::FinishNoted(step) => self.note_returned_stop(step),
            Effect::Coordinators(_) | Effect::Evaluation(..) | Effect::Exchanging(_) => {}
        }
    }

    fn give_result(&mut self, node: Node, is_main_group: bool) {
        let is_right = self.check_result(node);
        self.script_results.push(ScriptResult { node, is_main_group, is_right });
    }

    /// Every script that has gone on after its loop.
    pub fn script_results(&self) -> &[ScriptResult] {
        &self.script_results
    }

    fn send_up(&mut self, node: Node, route: Route, up: Up) {
        if let Some(&Some(id)) = self.hosts[node.0].dialled.get(&Purpose::Route(route))
            && self.connections[id.0].is_established
        {
            self.send(id.dialler(), Packet::Up(up));
        }
    }

    fn link(&mut self, node: Node, purpose: Purpose) -> ConnectionId {
        let delay = match self.hosts[node.0].dialled.get(&purpose) {
            Some(&Some(id)) => return id,
            Some(None) => REDIAL_PEER_AFTER,
            None => Duration::ZERO,
        };
        let id = self.dial(node, purpose, delay);
        self.hosts[node.0].dialled.insert(purpose, Some(id));
        id
    }

    fn keep_routes(&mut self, node: Node, coordinators: bool, relay: Option<Peer>) {
        let direct = (0..self.coordinators.len()).filter(|_| coordinators).map(Route::Coordinator);
        let wanted: Vec<_> = direct.chain(relay.map(Route::Relay)).map(Purpose::Route).collect();
        let unwanted = self.hosts[node.0].dialled.extract_if(.., |purpose, _| {
            matches!(purpose, Purpose::Route(_)) && !wanted.contains(purpose)
        });
        for id in Vec::from_iter(unwanted.filter_map(|(_, id)| id)) {
            self.close(id.dialler());
        }
        for purpose in wanted {
            self.link(node, purpose);
        }
    }
}
