//! Keeps ranks that update together from giving up on one whose state is still arriving.
//!
//! A trainer waits only for a few seconds for the other ranks of an update. On a slow link their
//! states arrive much further apart than that, and in every attempt.

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{Incarnation, Now, Peer, PeerMessage};

use super::io::Effect;

#[derive(Debug, Default)]
pub struct LateRanks {
    /// When each of the other ranks last said that it is fetching.
    heard_at: BTreeMap<Incarnation, Now>,
    is_fetching: bool,
}

impl LateRanks {
    pub fn on_signal(&mut self, now: Now, from: Incarnation, is_fetching: bool) {
        match is_fetching {
            true => self.heard_at.insert(from, now),
            false => self.heard_at.remove(&from),
        };
    }

    /// Forgets the ranks that have fallen silent.
    pub fn expire(&mut self, now: Now, timeout: Duration) {
        self.heard_at.retain(|_, at| now < *at + timeout);
    }

    pub fn is_any_fetching(&self) -> bool {
        !self.heard_at.is_empty()
    }

    pub fn signal(
        &mut self,
        is_fetching: bool,
        is_heartbeat: bool,
        others: impl Iterator<Item = Peer>,
        out: &mut Vec<Effect>,
    ) {
        let was_fetching = std::mem::replace(&mut self.is_fetching, is_fetching);
        if is_fetching != was_fetching || is_fetching && is_heartbeat {
            out.extend(others.map(|it| Effect::message(it, PeerMessage::Fetching(is_fetching))));
        }
    }
}
