//! Connections that behave like TCP's: each keeps its order and loses frames only by closing,
//! but stalls for as long as its path is cut. Between connections there is no order at all.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use spareline_host_core::Route;
use spareline_protocol::PeerMessage;

use crate::{
    record::verdict::Rule,
    state::{
        connection::{Connection, ConnectionId, End, Packet, Purpose, Side},
        event::Local,
        link::{Flow, OnSent},
        node::Node,
    },
    time::{ms, secs},
    world::World,
};

const DIAL_TIME_MAX: Duration = secs(3);
/// No fault lasts long enough for this many packets to queue, so a longer queue is a bug in the
/// sender.
const QUEUED_MAX: usize = 50_000;

impl World {
    fn end(&mut self, side: Side) -> &mut End {
        &mut self.connections[side.id.0].ends[usize::from(side.has_dialled)]
    }

    fn node_at(&self, side: Side) -> Node {
        self.connections[side.id.0].ends[usize::from(side.has_dialled)].node
    }

    fn is_closed(&self, side: Side) -> bool {
        self.connections[side.id.0].ends[usize::from(side.has_dialled)].is_closed
    }

    /// The ends of established connections that their processes hold open.
    fn open_sides(&self) -> Vec<Side> {
        let ids = (0..self.connections.len()).filter(|&id| self.connections[id].is_established);
        let sides = ids.map(ConnectionId).flat_map(|id| [id.dialler(), id.listener()]);
        sides.filter(|&side| !self.is_closed(side)).collect()
    }

    /// The hosts to or from which this node has an open connection.
    pub fn peers_of(&self, node: Node) -> BTreeSet<Node> {
        let open = self.connections.iter().filter(|it| it.is_established);
        let pairs = open.filter(|it| !it.ends.iter().any(|end| end.is_closed));
        let pairs = pairs.map(|it| it.ends.each_ref().map(|end| end.node));
        let ends = pairs.filter(|it| it.contains(&node)).flatten();
        ends.filter(|&it| it != node && self.is_host(it)).collect()
    }

    pub(crate) fn latency(&mut self, from: Node, to: Node) -> Duration {
        self.rng.up_to(self.shape.latency + self.lag(from, to))
    }

    /// Opens a connection. Frames may be sent on it at once, and are queued until it is
    /// established.
    pub(crate) fn dial(&mut self, from: Node, purpose: Purpose, delay: Duration) -> ConnectionId {
        let to = match purpose {
            Purpose::Route(Route::Coordinator(index)) => Node(self.hosts.len() + index),
            Purpose::Route(Route::Relay(to)) | Purpose::Lane { to, .. } => Self::node_of(to),
        };
        let end =
            |node| End { node, is_closed: false, coming: VecDeque::new(), is_receiving: false };
        let dial_until = self.now + delay + DIAL_TIME_MAX;
        let is_slow = self.is_host(to) && !self.shape.first_packet_time.is_zero();
        let delay = match is_slow && !self.peers_of(from).contains(&to) {
            true => delay + self.rng.up_to(self.shape.first_packet_time),
            false => delay,
        };
        let id = ConnectionId(self.connections.len());
        let ends = [end(to), end(from)];
        self.connections.push(Connection { purpose, is_established: false, dial_until, ends });
        let delay = delay + self.latency(from, to) * 2;
        self.after(delay, from, Local::Connect(id));
        id
    }

    pub(crate) fn connect(&mut self, id: ConnectionId) {
        if self.is_closed(id.dialler()) {
            return;
        }
        let (from, to) = (self.node_at(id.dialler()), self.node_at(id.listener()));
        let Connection { purpose, dial_until, .. } = self.connections[id.0];
        let is_there = match purpose {
            Purpose::Route(Route::Coordinator(_)) => self.is_up(to),
            Purpose::Route(Route::Relay(to)) | Purpose::Lane { to, .. } => self.is_running(to),
        };
        let answers = self.can_talk(from, to) && !self.process(to).is_off;
        if answers && is_there {
            self.connections[id.0].is_established = true;
            self.expect(id.listener());
            self.transmit(from);
            self.on_connected(from, id);
        } else if answers || self.now > dial_until {
            self.hand_over(id.dialler(), Packet::Close);
        } else {
            let delay = self.rng.between(ms(100), ms(400));
            self.after(delay, from, Local::Connect(id));
        }
    }

    /// Whether the dialler's link can send nothing on this connection for now.
    pub(crate) fn is_stalled(&self, id: ConnectionId) -> bool {
        let (from, to) = (self.node_at(id.dialler()), self.node_at(id.listener()));
        !self.connections[id.0].is_established || self.is_cut(from, to)
    }

    pub(crate) fn send(&mut self, side: Side, packet: Packet) {
        let (from, to) = (self.node_at(side), self.node_at(side.other()));
        let (Packet::Peer(_, message, payload), Some(_)) = (&packet, self.shape.link_bytes_per_s)
        else {
            return self.propagate(side, packet);
        };
        let bytes = match *message {
            PeerMessage::State { chunk, piece, .. } => {
                self.shape.chunk_bytes(chunk) / u64::from(piece.of)
            }
            _ => payload.len() as u64,
        };
        let flow = Flow::Peer(side.id);
        if self.is_closed(side) || bytes == 0 && !self.hosts[from.0].link.has_queued(flow) {
            self.propagate(side, packet);
        } else if self.enqueue(from, flow, bytes, OnSent::Packet(side.id, packet)) > QUEUED_MAX {
            self.breach(Rule::Bounds, format!("{} floods {}", self.name(from), self.name(to)));
        }
    }

    /// Carries a packet that has left its sender's link to the other end.
    pub(crate) fn propagate(&mut self, side: Side, packet: Packet) {
        if self.is_closed(side) || self.is_closed(side.other()) {
            return;
        }
        let (from, to) = (self.node_at(side), self.node_at(side.other()));
        let mut arrival = self.now + self.latency(from, to);
        // The delay is drawn once for each chunk. Its other pieces follow the first.
        if matches!(&packet, Packet::Peer(_, PeerMessage::State { piece, .. }, _) if piece.index == 0)
        {
            arrival += self.rng.up_to(self.shape.chunk_time);
        }
        let coming = &mut self.end(side.other()).coming;
        coming.push_back((arrival, packet));
        if coming.len() > QUEUED_MAX {
            self.breach(Rule::Bounds, format!("{} floods {}", self.name(from), self.name(to)));
        }
        self.expect(side.other());
    }

    /// Puts the arrival of the next packet on the agenda.
    fn expect(&mut self, side: Side) {
        let (now, is_established) = (self.now, self.connections[side.id.0].is_established);
        let end = self.end(side);
        if let Some(&(arrival, _)) = end.coming.front()
            && is_established
            && !std::mem::replace(&mut end.is_receiving, true)
        {
            let node = end.node;
            self.after(arrival.saturating_sub(now), node, Local::Receive(side));
        }
    }

    pub(crate) fn receive(&mut self, side: Side) {
        self.end(side).is_receiving = false;
        let (from, to) = (self.node_at(side.other()), self.node_at(side));
        if !self.is_cut(from, to)
            && let Some((_, packet)) = self.end(side).coming.pop_front()
        {
            self.expect(side);
            self.hand_over(side, packet);
        }
    }

    fn hand_over(&mut self, side: Side, packet: Packet) {
        if matches!(packet, Packet::Close) {
            self.abort(side);
        }
        let node = self.node_at(side);
        if self.is_host(node) {
            self.host_receives(node, side, packet);
        } else {
            self.coordinator_receives(node, side.id, packet);
        }
    }

    /// What has already left the sender's link still arrives.
    pub(crate) fn close(&mut self, side: Side) {
        self.send(side, Packet::Close);
        if side.has_dialled {
            let node = self.node_at(side);
            self.hosts[node.0].link.retain(side.id, |_| false);
        }
        let end = self.end(side);
        (end.is_closed, end.coming) = (true, VecDeque::new());
    }

    /// Closes one end, and drops the packets that it had sent but that have not arrived.
    fn abort(&mut self, side: Side) {
        self.end(side.other()).coming.clear();
        self.close(side);
    }

    /// Forgets the frames of a round that have not left yet.
    pub(crate) fn abandon(&mut self, id: ConnectionId) {
        let left_by = self.now + self.rng.up_to(self.shape.latency);
        let is_of_round = |packet: &Packet| matches!(packet, Packet::Peer(_, message, _) if message.is_of_round());
        let coming = &mut self.end(id.listener()).coming;
        coming.retain(|(arrival, packet)| !is_of_round(packet) || *arrival < left_by);
        let node = self.node_at(id.dialler());
        self.hosts[node.0].link.retain(id, |packet| !is_of_round(packet));
    }

    pub(crate) fn drop_connections(&mut self, node: Node, loses_power: bool) {
        for side in self.open_sides() {
            if self.node_at(side) != node {
                continue;
            }
            if loses_power {
                self.end(side).is_closed = true;
                self.end(side.other()).coming.clear();
                self.arm_time_out(side.other());
            } else if self.rng.chance(0.5) {
                self.abort(side);
            } else {
                self.close(side);
            }
        }
    }

    /// Breaks some of a node's connections, as a firewall that forgets them would.
    pub(crate) fn reset_connections(&mut self, node: Node) {
        for side in self.open_sides() {
            if self.node_at(side) == node && !self.is_closed(side.other()) && self.rng.chance(0.6) {
                for side in [side, side.other()] {
                    let arrival = self.now + self.rng.between(ms(1), ms(300));
                    self.end(side).coming = [(arrival, Packet::Close)].into();
                    self.expect(side);
                }
            }
        }
    }

    /// To be called when paths have been cut or mended.
    pub(crate) fn review_paths(&mut self) {
        self.host_nodes().for_each(|node| self.transmit(node));
        for side in self.open_sides() {
            if self.is_severed(self.node_at(side), self.node_at(side.other())) {
                self.arm_time_out(side);
            }
            // TCP backs off during a cut, so the first packet comes only after a random delay.
            if !self.end(side).is_receiving {
                let retry_at = self.now + self.rng.up_to(ms(300));
                self.end(side).coming.iter_mut().take(1).for_each(|next| next.0 = retry_at);
                self.expect(side);
            }
        }
    }

    fn arm_time_out(&mut self, side: Side) {
        if !self.is_closed(side) {
            let delay = self.rng.between(secs(2), secs(6));
            self.after(delay, self.node_at(side), Local::TimeOut(side));
        }
    }

    pub(crate) fn time_out(&mut self, side: Side) {
        let is_dead = self.is_closed(side.other())
            || self.is_severed(self.node_at(side), self.node_at(side.other()));
        if is_dead && !self.is_closed(side) {
            self.hand_over(side, Packet::Close);
        }
    }
}
