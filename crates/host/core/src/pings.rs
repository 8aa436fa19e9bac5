//! Pings that tell a slow peer from a broken link, and show which end of that link is at fault.
//!
//! A collective cannot say which of its links is broken, and a reduction between two groups has
//! only one link. So a host that has waited unusually long pings the peers that its exchange waits
//! for, and some neighbours. It reports those that do not answer. A slow peer answers, and a host
//! that several peers cannot reach is the likelier culprit.

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{Activity, Blocker, Incarnation, Now, Peer, PeerMessage};

use super::{io::Effect, view::ClusterView};

/// A host pings this many hosts of its lane, and as many of its group.
const NEIGHBOURS: usize = 2;

/// Every `timeout` here is the heartbeat timeout.
#[derive(Debug, Default)]
pub struct Pings {
    watched: BTreeMap<Incarnation, Link>,
    /// For each peer that has sent data in this round, when it began to or last got a pong for that.
    ponged_at: BTreeMap<Incarnation, Now>,
}

#[derive(Clone, Copy, Debug)]
enum Link {
    HeardAt(Now),
    UnansweredSince(Now),
}

impl Pings {
    /// Pings those of these peers that have been quiet, and forgets all others.
    pub fn watch(
        &mut self,
        now: Now,
        timeout: Duration,
        peers: impl IntoIterator<Item = Peer>,
        out: &mut Vec<Effect>,
    ) {
        let earlier = std::mem::take(&mut self.watched);
        for peer in peers {
            let link = match earlier.get(&peer.incarnation) {
                Some(&Link::HeardAt(at)) if now <= at + timeout / 3 => Link::HeardAt(at),
                Some(&Link::UnansweredSince(at)) => Link::UnansweredSince(at),
                Some(Link::HeardAt(_)) | None => Link::UnansweredSince(now),
            };
            let is_new = self.watched.insert(peer.incarnation, link).is_none();
            if is_new && matches!(link, Link::UnansweredSince(_)) {
                out.push(Effect::message(peer, PeerMessage::Ping));
            }
        }
    }

    /// Any frame, or part of one, is a sign of life.
    pub fn on_heard(&mut self, now: Now, from: Incarnation) {
        self.watched.entry(from).and_modify(|link| *link = Link::HeardAt(now));
    }

    /// A peer that keeps sending data gets a pong now and then without asking, because its pings
    /// would have to wait behind that data.
    pub fn on_data(&mut self, now: Now, timeout: Duration, from: Peer, out: &mut Vec<Effect>) {
        let ponged_at = self.ponged_at.entry(from.incarnation).or_insert(now);
        if now > *ponged_at + timeout / 3 {
            *ponged_at = now;
            out.push(Effect::message(from, PeerMessage::Pong));
        }
    }

    pub fn on_new_round(&mut self) {
        self.ponged_at.clear();
    }

    /// The answers to earlier pings may be waiting unread, so those pings prove nothing.
    pub fn on_process_paused(&mut self) {
        self.watched.clear();
    }

    /// The peers that have owed an answer for at least this long, each with the time that it has.
    pub fn unanswered(&self, now: Now, at_least: Duration) -> Vec<(Incarnation, Duration)> {
        let silences = self.watched.iter().filter_map(|(&peer, link)| match *link {
            Link::HeardAt(_) => None,
            Link::UnansweredSince(at) => Some((peer, now.saturating_sub(at))),
        });
        silences.filter(|&(_, silence)| silence >= at_least).collect()
    }
}

/// The neighbours that a host pings. There are none unless it has waited for too long.
pub fn neighbours(view: &ClusterView, activity: &Activity, timeout: Duration) -> Vec<Peer> {
    let in_collective = activity.waits_for == Some(Blocker::Collective);
    let usual = activity.times.get(activity.phase).filter(|_| in_collective).unwrap_or_default();
    let is_overdue = activity.waits_for.is_some() && activity.elapsed > usual + timeout / 2;
    let Some(slot) = view.slot().filter(|_| is_overdue) else { return Vec::new() };
    let in_group = if in_collective { usize::MAX } else { NEIGHBOURS };
    let group = following(view.group_peers(), slot.rank.index()).take(in_group);
    let lane = following(&view.lane().peers, slot.group.index()).flatten().take(NEIGHBOURS);
    let is_one_of_two = view.is_participant() && view.round.participants.len() == 2;
    let spares = view.spares_to_ping.iter().filter(|_| is_one_of_two);
    group.chain(lane).chain(spares).copied().collect()
}

/// The other members of a ring, beginning after the one at `own`.
fn following<T>(ring: &[T], own: usize) -> impl Iterator<Item = &T> {
    ring.iter().skip(own + 1).chain(ring.iter().take(own))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{TIMEOUT, ms, peer, sent, view};

    #[test]
    fn a_host_that_has_waited_long_reports_the_neighbours_that_do_not_answer() {
        let (view, mut pings, mut out) = (view(&[0, 1], 5), Pings::default(), Vec::new());
        let after = |millis| {
            let waits_for = Some(Blocker::Peers);
            let activity = Activity { waits_for, elapsed: ms(millis), ..Activity::default() };
            neighbours(&view, &activity, TIMEOUT)
        };
        pings.watch(ms(400), TIMEOUT, after(400), &mut out);
        assert_eq!(sent(&mut out), []);
        pings.watch(ms(500), TIMEOUT, after(500), &mut out);
        assert_eq!(sent(&mut out), [1, 2].map(|nth| (peer(nth), PeerMessage::Ping)));
        pings.on_heard(ms(510), peer(2).incarnation);
        assert_eq!(pings.unanswered(ms(700), TIMEOUT / 3), []);
        assert_eq!(pings.unanswered(ms(800), TIMEOUT / 3), [(peer(1).incarnation, ms(300))]);
        pings.watch(ms(900), TIMEOUT, after(0), &mut out);
        assert_eq!(pings.unanswered(ms(900), TIMEOUT / 3), []);
    }

    #[test]
    fn a_silent_peer_is_named_until_it_answers() {
        let (mut pings, mut out) = (Pings::default(), Vec::new());
        for now in [0, 300] {
            pings.watch(ms(now), TIMEOUT, [peer(1), peer(1)], &mut out);
            assert_eq!(sent(&mut out), [(peer(1), PeerMessage::Ping)]);
            assert_eq!(pings.unanswered(ms(now), TIMEOUT), []);
        }
        assert_eq!(pings.unanswered(ms(900), TIMEOUT), [(peer(1).incarnation, ms(900))]);
        pings.on_heard(ms(1050), peer(1).incarnation);
        pings.watch(ms(1100), TIMEOUT, [peer(1)], &mut out);
        assert_eq!(sent(&mut out), []);
        assert_eq!(pings.unanswered(ms(1100), Duration::ZERO), []);
    }

    #[test]
    fn only_a_peer_that_sends_for_long_gets_pongs_without_asking() {
        let mut pings = Pings::default();
        let pongs = |pings: &mut Pings, now| {
            let mut out = Vec::new();
            pings.on_data(ms(now), TIMEOUT, peer(1), &mut out);
            sent(&mut out).len()
        };
        assert_eq!([0, 200, 400, 600].map(|now| pongs(&mut pings, now)), [0, 0, 1, 0]);
        pings.on_new_round();
        assert_eq!(pongs(&mut pings, 2000), 0);
    }
}
