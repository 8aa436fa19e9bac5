//! Tells a slow peer from a broken link, by pinging the peers that an exchange waits for.
//!
//! A slow peer answers pings, and is the leader's business. If a peer does not answer, the host
//! reports it as unreachable. The host's `probe` shows which end of the link is at fault.

use std::time::Duration;

use spareline_protocol::{Incarnation, Now, PeerMessage, TroubleKind};

use super::participants::Participants;
use crate::io::Effect;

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
}

impl LinkMonitor {
    pub fn new(hosts: &Participants) -> Self {
        Self { links: vec![Link::default(); hosts.count()] }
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
        (!peers.is_empty()).then_some(TroubleKind::Unreachable { peers })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{SLOT, TIMEOUT, ms, peer, view};

    #[test]
    fn a_silent_peer_is_named_until_it_answers() {
        let (view, mut out) = (view(&[0, 1], 5), Vec::new());
        let hosts = Participants::new(&view, SLOT.group).unwrap();
        let mut monitor = LinkMonitor::new(&hosts);
        for now in [0, 300] {
            assert_eq!(monitor.probe(ms(now), &hosts, [1], TIMEOUT, &mut out), None);
        }
        let named = TroubleKind::Unreachable { peers: vec![peer(1).incarnation] };
        assert_eq!(monitor.probe(ms(900), &hosts, [1], TIMEOUT, &mut out), Some(named));
        monitor.on_heard(ms(1050), &hosts, peer(1).incarnation, TIMEOUT, &mut out);
        assert_eq!(monitor.probe(ms(1100), &hosts, [1], TIMEOUT, &mut out), None);
    }
}
