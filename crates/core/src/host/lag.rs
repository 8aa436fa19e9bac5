//! The one case in which the roster waits for a follower.
//!
//! A step of two or more groups moves a gradient over every link, so it takes longer than a
//! follower needs to fetch the sum. A lone group has no exchange. If it computes faster than its
//! link sends, followers fall further behind with every step, and no group can ever rejoin.
//!
//! So a follower of a lone group says when it lags, and the lone host then holds back its vote.
//! That word expires unless it is repeated, and it is repeated only while data flows. A follower
//! that dies, stalls or is cut off thus costs one short wait.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use spareline_protocol::{Incarnation, Now, Peer, PeerMessage};

use super::{Effect, Host, State};

#[derive(Debug, Default)]
pub(super) struct Lag {
    /// Since when this host has lagged, or when it was last sent a sum or a share.
    fed_at: Option<Now>,
    /// Who has been told that this host lags.
    told: Option<Peer>,
    /// The peers that lag, and when each last said so.
    laggards: BTreeMap<Incarnation, Now>,
}

impl Lag {
    pub fn on_fed(&mut self, now: Now) {
        self.fed_at = self.fed_at.and(Some(now));
    }

    pub fn on_word(&mut self, now: Now, from: Incarnation, is_lagging: bool) {
        if is_lagging {
            self.laggards.insert(from, now);
        } else {
            self.forget(from);
        }
    }

    pub fn forget(&mut self, peer: Incarnation) {
        self.laggards.remove(&peer);
    }

    /// Tells `outpaced_by` that this host lags, or tells whoever was told that it no longer does.
    fn speak(
        &mut self,
        now: Now,
        outpaced_by: Option<Peer>,
        lifetime: Duration,
        repeat: bool,
        out: &mut Vec<Effect>,
    ) {
        self.laggards.retain(|_, said_at| now < *said_at + lifetime);
        self.fed_at = outpaced_by.map(|_| self.fed_at.unwrap_or(now));
        let listener = outpaced_by.filter(|_| self.fed_at.is_some_and(|at| now < at + lifetime));
        let former = std::mem::replace(&mut self.told, listener);
        let mut say = |peer, is_lagging| {
            let message = PeerMessage::Lagging(is_lagging);
            out.push(Effect::ToPeer { peer, message, payload: Bytes::new() });
        };
        former.filter(|_| former != listener).into_iter().for_each(|peer| say(peer, false));
        listener
            .filter(|_| repeat || former != listener)
            .into_iter()
            .for_each(|peer| say(peer, true));
    }
}

impl Host {
    pub(super) fn mind_lag(&mut self, now: Now, is_heartbeat: bool) {
        let head = self.round.step.previous();
        let lags = match &self.state {
            // It can be readmitted only if it has applied the last step when the next commits.
            State::Whole { step, .. } => *step < head,
            // A lone group that went on sooner would fill its link with sums, and leave no room for shares.
            State::Joining(resync) => resync.step < head || resync.is_short_of_shares(),
            State::Nothing | State::Seeded | State::Loading(_) => false,
        };
        let outpaced_by = self.lone_worker().filter(|_| lags && self.working_slot().is_none());
        self.lag.speak(now, outpaced_by, self.uplink.patience / 2, is_heartbeat, &mut self.out);
    }

    pub(super) fn waits_for_laggards(&self) -> bool {
        !self.lag.laggards.is_empty() && self.round.roster.len() == 1
    }

    fn lone_worker(&self) -> Option<Peer> {
        let group = self.round.roster.iter().next().filter(|_| self.round.roster.len() == 1)?;
        *self.lane.peers.get(group.index()).filter(|_| self.seat.is_some())?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIFETIME: Duration = Duration::from_millis(350);

    fn peer() -> Peer {
        Peer { incarnation: Incarnation(1), address: ([127, 0, 0, 1], 1).into(), trainer_port: 0 }
    }

    /// What the host says at a heartbeat.
    fn words(lag: &mut Lag, ms: u64, outpaced_by: Option<Peer>) -> Vec<bool> {
        let mut out = Vec::new();
        lag.speak(Now::from_millis(ms), outpaced_by, LIFETIME, true, &mut out);
        let word = |effect| match effect {
            Effect::ToPeer { message: PeerMessage::Lagging(word), .. } => word,
            other => panic!("{other:?}"),
        };
        out.into_iter().map(word).collect()
    }

    #[test]
    fn a_follower_asks_for_patience_only_while_data_flows() {
        let mut lag = Lag::default();
        assert_eq!(words(&mut lag, 0, Some(peer())), [true]);
        lag.on_fed(Now::from_millis(300));
        assert_eq!(words(&mut lag, 600, Some(peer())), [true]);
        assert_eq!(words(&mut lag, 700, Some(peer())), [false]);
        assert!(words(&mut lag, 800, Some(peer())).is_empty());
        lag.on_fed(Now::from_millis(850));
        assert_eq!(words(&mut lag, 900, Some(peer())), [true]);
        assert_eq!(words(&mut lag, 950, None), [false]);
    }

    #[test]
    fn a_laggard_that_falls_silent_is_not_waited_for() {
        let mut lag = Lag::default();
        lag.on_word(Now::ZERO, peer().incarnation, true);
        words(&mut lag, 300, None);
        assert_eq!(lag.laggards.len(), 1);
        words(&mut lag, 400, None);
        assert!(lag.laggards.is_empty());
    }
}
