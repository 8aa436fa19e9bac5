//! Pings that show the leader which end of a broken link is at fault.
//!
//! A collective cannot say which of its links is broken, and a reduction between two groups has
//! only one link. So a host that has waited unusually long pings some peers, and reports those that
//! do not answer. A host that several peers cannot reach is the likelier culprit.

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{Activity, Blocker, Incarnation, Now, PeerMessage};

use super::{io::Effect, view::ClusterView};

/// A host pings this many hosts of its lane, and as many of its group.
const NEIGHBOURS: usize = 2;

#[derive(Debug, Default)]
pub struct Probe {
    /// For each peer that owes an answer, when it was first pinged.
    pinged_at: BTreeMap<Incarnation, Now>,
    next_pings_at: Now,
}

impl Probe {
    /// Pings the host's neighbours while it has waited for too long. `timeout` is the heartbeat
    /// timeout.
    pub fn on_heartbeat(
        &mut self,
        now: Now,
        timeout: Duration,
        activity: &Activity,
        view: &ClusterView,
        out: &mut Vec<Effect>,
    ) {
        let in_collective = activity.waits_for == Some(Blocker::Collective);
        let usual =
            activity.times.get(activity.phase).filter(|_| in_collective).unwrap_or_default();
        let is_overdue = activity.waits_for.is_some() && activity.elapsed > usual + timeout / 2;
        let Some(slot) = view.slot().filter(|_| is_overdue) else {
            return self.reset();
        };
        if now < self.next_pings_at {
            return;
        }
        self.next_pings_at = now + timeout / 3;
        let in_group = if in_collective { usize::MAX } else { NEIGHBOURS };
        let group = following(view.group_peers(), slot.rank.index()).take(in_group);
        let lane = following(&view.lane().peers, slot.group.index()).flatten().take(NEIGHBOURS);
        let earlier = std::mem::take(&mut self.pinged_at);
        for &peer in group.chain(lane) {
            let since = earlier.get(&peer.incarnation).copied().unwrap_or(now);
            self.pinged_at.insert(peer.incarnation, since);
            out.push(Effect::message(peer, PeerMessage::Ping));
        }
    }

    pub fn on_heard(&mut self, from: Incarnation) {
        self.pinged_at.remove(&from);
    }

    /// Forgets the pings so far, as when the process was paused and could not hear the answers.
    pub fn reset(&mut self) {
        self.pinged_at.clear();
    }

    /// The peers whose answer is overdue, and by how long.
    pub fn unanswered(&self, now: Now, timeout: Duration) -> Vec<(Incarnation, Duration)> {
        let silences = self.pinged_at.iter().map(|(&peer, &at)| (peer, now.saturating_sub(at)));
        silences.filter(|&(_, silence)| silence >= timeout / 3).collect()
    }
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
        let (view, mut probe, mut out) = (view(&[0, 1], 5), Probe::default(), Vec::new());
        let waited = |millis| Activity {
            waits_for: Some(Blocker::Peers),
            elapsed: ms(millis),
            ..Activity::default()
        };
        probe.on_heartbeat(ms(400), TIMEOUT, &waited(400), &view, &mut out);
        assert_eq!(sent(&mut out), []);
        probe.on_heartbeat(ms(500), TIMEOUT, &waited(500), &view, &mut out);
        assert_eq!(sent(&mut out), [1, 2].map(|nth| (peer(nth), PeerMessage::Ping)));
        probe.on_heard(peer(2).incarnation);
        assert_eq!(probe.unanswered(ms(700), TIMEOUT), []);
        assert_eq!(probe.unanswered(ms(800), TIMEOUT), [(peer(1).incarnation, ms(300))]);
        probe.on_heartbeat(ms(900), TIMEOUT, &waited(0), &view, &mut out);
        assert_eq!(probe.unanswered(ms(900), TIMEOUT), []);
    }
}
