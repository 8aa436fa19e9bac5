//! Tells a slow peer from a broken link, by pinging the peers that an exchange waits for.
//!
//! A slow peer answers pings, and is the leader's business. If a peer does not answer, the host
//! reports it as unreachable. The host then also pings a few third parties, whose answers show
//! which end of the link is at fault. That matters most between the last two groups: if the leader
//! kept the wrong one, the only copy of the state would be on a host that nobody can reach.

use std::time::Duration;

use spareline_protocol::{Incarnation, Now, Peer, PeerMessage, Reception, Slot, TroubleKind};

use super::participants::Participants;
use crate::host::{io::Effect, view::ClusterView};

/// This many third parties come from the host's group, and as many from its lane.
const THIRD_PARTIES_OF_A_KIND: usize = 2;

#[derive(Clone, Copy, Debug, Default)]
struct Link {
    heard_at: Option<Now>,
    /// When this host last sent the peer a sign of life.
    ponged_at: Option<Now>,
    /// The first ping that the peer has not answered.
    pinged_at: Option<Now>,
}

#[derive(Debug)]
pub struct LinkMonitor {
    /// One link for each participant.
    links: Vec<Link>,
    third_parties: ThirdParties,
}

impl LinkMonitor {
    pub fn new(view: &ClusterView, me: Slot, hosts: &Participants) -> Self {
        Self {
            links: vec![Link::default(); hosts.count()],
            third_parties: ThirdParties::new(view, me),
        }
    }

    /// Any frame is a sign of life. A peer that keeps sending gets a pong now and then without
    /// asking, because its pings would have to wait behind its own data.
    pub fn on_heard(
        &mut self,
        now: Now,
        hosts: &Participants,
        from: Incarnation,
        timeout: Duration,
        out: &mut Vec<Effect>,
    ) {
        self.third_parties.on_heard(from);
        let Some(index) = hosts.index_of(from) else { return };
        let link = &mut self.links[index];
        (link.heard_at, link.pinged_at) = (Some(now), None);
        if now > *link.ponged_at.get_or_insert(now) + timeout / 3 {
            link.ponged_at = Some(now);
            out.push(Effect::message(hosts.peer(index), PeerMessage::Pong));
        }
    }

    /// The answers to earlier pings may be waiting unread, so those pings prove nothing.
    pub fn on_process_paused(&mut self) {
        self.links.iter_mut().for_each(|link| link.pinged_at = None);
    }

    /// Pings those of the `awaited` participants that have been quiet, and names the ones that
    /// have not answered within `timeout`.
    pub fn probe(
        &mut self,
        now: Now,
        hosts: &Participants,
        awaited: impl IntoIterator<Item = usize>,
        timeout: Duration,
        out: &mut Vec<Effect>,
    ) -> Option<TroubleKind> {
        let mut peers = Vec::new();
        for index in awaited {
            let (link, peer) = (&mut self.links[index], hosts.peer(index));
            if link.heard_at.is_none_or(|heard_at| now > heard_at + timeout / 3) {
                out.push(Effect::message(peer, PeerMessage::Ping));
                if now >= *link.pinged_at.get_or_insert(now) + timeout {
                    peers.push(peer.incarnation);
                }
            }
        }
        let is_late =
            |&it: &usize| self.links[it].pinged_at.is_some_and(|at| now >= at + timeout / 3);
        let late = (0..hosts.count()).filter(is_late).map(|index| hosts.peer(index).incarnation);
        let late: Vec<_> = late.collect();
        if !late.is_empty() {
            self.third_parties.ping(now, &late, out);
        }
        let reception = self.third_parties.reception(now, timeout / 2);
        (!peers.is_empty()).then_some(TroubleKind::Unreachable { peers, reception })
    }
}

#[derive(Debug)]
struct ThirdParties {
    unanswered: Vec<Peer>,
    pinged_at: Option<Now>,
    has_answer: bool,
}

impl ThirdParties {
    fn new(view: &ClusterView, me: Slot) -> Self {
        let group = after(view.group_peers(), me.rank.index()).take(THIRD_PARTIES_OF_A_KIND);
        let lane = after(&view.lane().peers, me.group.index()).flatten();
        let unanswered = group.chain(lane.take(THIRD_PARTIES_OF_A_KIND)).copied().collect();
        Self { unanswered, pinged_at: None, has_answer: false }
    }

    /// A peer that is itself among the `suspects` is no third party.
    fn ping(&mut self, now: Now, suspects: &[Incarnation], out: &mut Vec<Effect>) {
        self.unanswered.retain(|peer| !suspects.contains(&peer.incarnation));
        for &peer in &self.unanswered {
            self.pinged_at.get_or_insert(now);
            out.push(Effect::message(peer, PeerMessage::Ping));
        }
    }

    fn on_heard(&mut self, from: Incarnation) {
        if self.pinged_at.is_some() {
            let answered = self.unanswered.extract_if(.., |peer| peer.incarnation == from);
            self.has_answer |= answered.count() > 0;
        }
    }

    fn reception(&self, now: Now, timeout: Duration) -> Reception {
        let is_overdue = self.pinged_at.is_some_and(|at| now >= at + timeout);
        match (self.has_answer, is_overdue && !self.unanswered.is_empty()) {
            (true, false) => Reception::Good,
            (false, false) => Reception::Unknown,
            (true, true) => Reception::Patchy,
            (false, true) => Reception::None,
        }
    }
}

/// The other elements of a ring, starting after the one at `own`.
fn after<T>(ring: &[T], own: usize) -> impl Iterator<Item = &T> {
    ring.iter().skip(own + 1).chain(ring.iter().take(own))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::host::testing::{SLOT, TIMEOUT, ms, peer, view};

    #[test]
    fn a_silent_peer_is_named_along_with_what_third_parties_show() {
        let (view, mut out) = (view(&[0, 1], 5), Vec::new());
        let hosts = Participants::new(&view, SLOT.group).unwrap();
        let mut monitor = LinkMonitor::new(&view, SLOT, &hosts);
        for now in [0, 300] {
            assert_eq!(monitor.probe(ms(now), &hosts, [1], TIMEOUT, &mut out), None);
        }
        let named = |reception| {
            Some(TroubleKind::Unreachable { peers: vec![peer(1).incarnation], reception })
        };
        assert_eq!(monitor.probe(ms(900), &hosts, [1], TIMEOUT, &mut out), named(Reception::None));
        monitor.on_heard(ms(950), &hosts, peer(2).incarnation, TIMEOUT, &mut out);
        assert_eq!(monitor.probe(ms(1000), &hosts, [1], TIMEOUT, &mut out), named(Reception::Good));
        monitor.on_heard(ms(1050), &hosts, peer(1).incarnation, TIMEOUT, &mut out);
        assert_eq!(monitor.probe(ms(1100), &hosts, [1], TIMEOUT, &mut out), None);
    }
}
