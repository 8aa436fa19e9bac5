//! Keeps ranks that update together from giving up on one whose state or sum is still arriving.
//!
//! A trainer waits only for a few seconds for the other ranks of an update. On a slow link their
//! states and sums arrive much further apart than that, and in every attempt.

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{Incarnation, Now, Peer, PeerMessage, Step};

use super::io::Effect;

#[derive(Debug, Default)]
pub struct LateRanks {
    /// When each of the other ranks last said that it is fetching, and the last step that it could apply.
    heard: BTreeMap<Incarnation, (Now, Step)>,
    signalled: Option<Step>,
}

impl LateRanks {
    pub fn on_signal(&mut self, now: Now, from: Incarnation, reach: Option<Step>) {
        match reach {
            Some(reach) => self.heard.insert(from, (now, reach)),
            None => self.heard.remove(&from),
        };
    }

    /// Forgets the ranks that have fallen silent.
    pub fn expire(&mut self, now: Now, timeout: Duration) {
        self.heard.retain(|_, (at, _)| now < *at + timeout);
    }

    pub fn is_any_fetching(&self, step: Step) -> bool {
        self.heard.values().any(|&(_, reach)| reach < step)
    }

    /// A sum that comes within a heartbeat is not worth a message to every rank.
    pub fn signal(
        &mut self,
        reach: Option<Step>,
        is_heartbeat: bool,
        others: impl Iterator<Item = Peer>,
        out: &mut Vec<Effect>,
    ) {
        let may_begin = is_heartbeat || reach == Some(Step(0));
        let reach = reach.filter(|_| may_begin || self.signalled.is_some());
        let former = std::mem::replace(&mut self.signalled, reach);
        if reach != former || reach.is_some() && is_heartbeat {
            out.extend(others.map(|it| Effect::message(it, PeerMessage::Fetching(reach))));
        }
    }
}
