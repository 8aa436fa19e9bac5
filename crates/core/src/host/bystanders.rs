//! Hosts outside an exchange, who can show which end of a broken link is at fault.
//!
//! In a large roster, the other peers show that. Between the last two groups nothing else does, and
//! keeping the wrong one leaves the run's state on a host that nobody can copy it from.

use std::time::Duration;

use bytes::Bytes;
use spareline_protocol::{GroupId, GroupSet, Incarnation, Lane, Now, Peer, PeerMessage, Slot};

use super::Effect;

const ROSTER_MAX: usize = 3;
const OF_A_KIND_MAX: usize = 2;

#[derive(Debug, Default)]
pub(super) struct Bystanders {
    peers: Vec<Peer>,
    /// The first ping that none of them has answered.
    pinged_at: Option<Now>,
}

impl Bystanders {
    /// A few of the crew, and a few followers of the lane.
    pub fn new(roster: &GroupSet, me: Slot, crew: &[Peer], lane: &Lane) -> Self {
        if roster.len() > ROSTER_MAX {
            return Self::default();
        }
        let mates = crew.iter().enumerate().filter(|&(rank, _)| rank != me.rank.index());
        let mates = mates.map(|(_, &peer)| peer).take(OF_A_KIND_MAX);
        let followers = (0..).zip(&lane.peers).filter(|&(nth, _)| !roster.contains(GroupId(nth)));
        let followers = followers.filter_map(|(_, &peer)| peer).take(OF_A_KIND_MAX);
        Self { peers: mates.chain(followers).collect(), pinged_at: None }
    }

    pub fn ask(&mut self, now: Now, out: &mut Vec<Effect>) {
        for &peer in &self.peers {
            self.pinged_at.get_or_insert(now);
            out.push(Effect::ToPeer { peer, message: PeerMessage::Ping, payload: Bytes::new() });
        }
    }

    pub fn on_heard(&mut self, from: Incarnation) {
        self.pinged_at.take_if(|_| self.peers.iter().any(|peer| peer.incarnation == from));
    }

    pub fn are_silent(&self, now: Now, lasting: Duration) -> bool {
        self.pinged_at.is_some_and(|at| now >= at + lasting)
    }
}
