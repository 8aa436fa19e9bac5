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
    /// Those that have not answered.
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

    /// Pings those that have not answered, and are not themselves `in_question`.
    pub fn ask(&mut self, now: Now, in_question: &[Incarnation], out: &mut Vec<Effect>) {
        self.peers.retain(|peer| !in_question.contains(&peer.incarnation));
        for &peer in &self.peers {
            self.asked_at.get_or_insert(now);
            out.push(Effect::ToPeer { peer, message: PeerMessage::Ping, payload: Bytes::new() });
        }
    }

    pub fn on_heard(&mut self, from: Incarnation) {
        if self.asked_at.is_some() {
            self.has_answer |= self.peers.extract_if(.., |it| it.incarnation == from).count() > 0;
        }
    }

    pub fn reception(&self, now: Now, reply_time: Duration) -> Reception {
        let is_overdue = self.asked_at.is_some_and(|at| now >= at + reply_time);
        match (self.has_answer, is_overdue && !self.peers.is_empty()) {
            (true, false) => Reception::Good,
            (false, false) => Reception::Unknown,
            (true, true) => Reception::Patchy,
            (false, true) => Reception::None,
        }
    }
}

/// All but one of a ring, beginning after that one.
fn after<T>(ring: &[T], own: usize) -> impl Iterator<Item = &T> {
    ring.iter().skip(own + 1).chain(ring.iter().take(own))
}
