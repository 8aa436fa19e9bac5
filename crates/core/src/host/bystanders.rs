//! Third parties, who can show which end of a broken link is at fault.
//!
//! A host hears from few peers in an exchange, and between the last two groups from one. Keeping
//! the wrong end there leaves the run's state on a host that nobody can copy it from.

use std::time::Duration;

use bytes::Bytes;
use spareline_protocol::{Incarnation, Lane, Now, Peer, PeerMessage, Reception, Slot};

use super::Effect;

const OF_A_KIND_MAX: usize = 2;

#[derive(Debug, Default)]
pub(super) struct Bystanders {
    peers: Vec<Peer>,
    asked_at: Option<Now>,
    has_answer: bool,
}

impl Bystanders {
    /// A few of the crew, and a few of the lane.
    pub fn new(me: Slot, crew: &[Peer], lane: &Lane) -> Self {
        let mates = after(crew, me.rank.index()).take(OF_A_KIND_MAX);
        let others = after(&lane.peers, me.group.index()).flatten().take(OF_A_KIND_MAX);
        Self { peers: mates.chain(others).copied().collect(), ..Self::default() }
    }

    /// Pings them, until one that is not `in_question` has answered.
    pub fn ask(&mut self, now: Now, in_question: &[Incarnation], out: &mut Vec<Effect>) {
        self.peers.retain(|peer| !in_question.contains(&peer.incarnation));
        for &peer in self.peers.iter().filter(|_| !self.has_answer) {
            self.asked_at.get_or_insert(now);
            out.push(Effect::ToPeer { peer, message: PeerMessage::Ping, payload: Bytes::new() });
        }
    }

    pub fn on_heard(&mut self, from: Incarnation) {
        self.has_answer |=
            self.asked_at.is_some() && self.peers.iter().any(|peer| peer.incarnation == from);
    }

    pub fn reception(&self, now: Now, reply_time: Duration) -> Reception {
        match self.asked_at {
            _ if self.has_answer => Reception::Good,
            Some(at) if now >= at + reply_time => Reception::None,
            _ => Reception::Unknown,
        }
    }
}

/// All but one of a ring, beginning after that one.
fn after<T>(ring: &[T], own: usize) -> impl Iterator<Item = &T> {
    ring.iter().skip(own + 1).chain(ring.iter().take(own))
}
