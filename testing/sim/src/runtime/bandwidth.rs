//! Hosts' links, where those have a finite rate.
//!
//! A link serves its flows in turn, as TCP shares a link between connections. Each connection to
//! a peer is a flow, and all of the host's checkpoint transfers together are one more. So
//! gradients, resyncs and checkpoints queue behind each other. Control messages take no bandwidth.

use std::{collections::VecDeque, time::Duration};

use spareline_host_core::Event;

use crate::{
    state::{
        connection::Packet,
        event::Local,
        link::{Flow, OnSent},
        node::Node,
    },
    world::World,
};

/// A flow sends at most this much in one turn.
const TURN_BYTES_MAX: u64 = 256 << 10;
/// On a slow link a turn is smaller, as in the real pacer. Otherwise a healthy flow would be mute
/// for seconds. The real turns take a millisecond, which would cost too many events here.
const TURNS_PER_S_MIN: u64 = 20;

impl World {
    /// Returns how many transfers the flow now has waiting.
    pub(crate) fn enqueue(&mut self, node: Node, flow: Flow, bytes: u64, on_sent: OnSent) -> usize {
        let queue = self.hosts[node.0].link.flows.entry(flow).or_default();
        queue.push_back((bytes, on_sent));
        let waiting = queue.len();
        self.transmit(node);
        waiting
    }

    /// Gives the next flow its turn, unless the link is busy or every flow is stalled.
    pub(crate) fn transmit(&mut self, node: Node) {
        let link = &self.hosts[node.0].link;
        let Some(rate) = self.shape.link_bytes_per_s.filter(|_| !link.is_busy) else { return };
        let movable = link.flows.keys().copied().filter(|&flow| match flow {
            Flow::Peer(id) => !self.is_stalled(id),
            Flow::Checkpoints => true,
        });
        let Some(flow) = movable.min_by_key(|&flow| Some(flow) <= link.last_served) else { return };
        let link = &mut self.hosts[node.0].link;
        let Some((left, _)) = link.flows.get_mut(&flow).and_then(VecDeque::front_mut) else {
            return;
        };
        let bytes = TURN_BYTES_MAX.min(rate / TURNS_PER_S_MIN).min(*left);
        (*left, link.last_served, link.is_busy) = (*left - bytes, Some(flow), true);
        link.shown_at.entry(flow).or_insert(self.now);
        self.after(Duration::from_nanos(bytes * 1_000_000_000 / rate), node, Local::Transmitted);
    }

    pub(crate) fn on_transmitted(&mut self, node: Node) {
        let link = &mut self.hosts[node.0].link;
        let sent = link.end_turn();
        let ended = link.last_served.filter(|_| !sent.is_empty());
        link.shown_at.retain(|flow, _| Some(*flow) != ended && link.flows.contains_key(flow));
        if sent.is_empty() {
            self.show_progress(node);
        }
        for each in sent {
            match each {
                OnSent::Packet(id, packet) => self.propagate(id.dialler(), packet),
                OnSent::Checkpoint(work) => self.keep_after(Duration::ZERO, node, work),
            }
        }
        self.transmit(node);
    }

    /// The receiver of a long frame sees its bytes arrive.
    fn show_progress(&mut self, node: Node) {
        let link = &mut self.hosts[node.0].link;
        if let Some(flow) = link.last_served
            && let Some(shown_at) = link.shown_at.get_mut(&flow)
            && self.now >= *shown_at + Event::SENDING_INTERVAL
            && let Some(&(_, OnSent::Packet(id, Packet::Peer(peer, ..)))) =
                link.flows[&flow].front()
        {
            *shown_at = self.now;
            self.propagate(id.dialler(), Packet::Sending(peer));
        }
    }
}
