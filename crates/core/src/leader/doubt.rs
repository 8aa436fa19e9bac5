//! The round that may be committed already, in a log that is out of reach.
//!
//! ```text
//! c0, leader   commits 7 with g0 g1 g2, tells nobody, dies with a host of g0
//! c1           acknowledges 7, dies, and comes back with a disk that ends at 6
//! c2           has not heard of 7; leads
//! ```
//!
//! No host has heard of step 7, so the gate cannot tell this from a sound disk, and must let it
//! pass. If c2 fenced g0, step 7 would be committed with two different sets of groups. But a commit
//! takes every vote, and the voters still hold the sum. So unless a worker shows that it has not
//! voted, c2 commits the round as it is, and fences afterwards.

use spareline_protocol::{HostId, Now, Slot};

use super::{Leader, Presence, View};
use crate::ledger::Ledger;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Doubt {
    /// Some workers have yet to say whether they voted.
    Open,
    /// All that can speak have voted, and some in every lane.
    Stands,
    /// The round cannot have been committed, or a lane has lost its sum.
    Over,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Word {
    Voted,
    NotVoted,
    Due,
    Lost,
}

impl Leader {
    pub(super) fn weigh_doubt(&mut self, now: Now, ledger: &Ledger) -> Doubt {
        let is_live = !ledger.roster().is_empty() && ledger.position() == ledger.committed();
        let doubt = match self.is_in_doubt && is_live {
            true => self.hear_workers(self.sessions.view(now, ledger)),
            false => Doubt::Over,
        };
        self.is_in_doubt = doubt != Doubt::Over;
        doubt
    }

    fn hear_workers(&self, view: View) -> Doubt {
        let mut doubt = Doubt::Stands;
        for rank in view.ledger.spec().ranks() {
            let slots = view.ledger.roster().iter().map(|group| Slot { group, rank });
            let word = |slot| Some(self.word(view, slot, view.ledger.seating().holder(slot)?));
            let words: Vec<_> = slots.filter_map(word).collect();
            if words.contains(&Word::NotVoted) || words.iter().all(|&word| word == Word::Lost) {
                return Doubt::Over;
            } else if words.contains(&Word::Due) {
                doubt = Doubt::Open;
            }
        }
        doubt
    }

    fn word(&self, view: View, slot: Slot, host: HostId) -> Word {
        let name = &view.ledger.seating().host(host).name;
        let is_reborn = || self.lobby.values().any(|applicant| applicant.name() == name);
        // A vote follows the welcome, which a host may fail to hear.
        let is_in_time = view.now < view.session(host).since + view.patience;
        match (view.presence(host), view.holding(host)) {
            _ if self.ballot.has(slot) => Word::Voted,
            (_, Some(held)) if held.reach <= view.ledger.position() => Word::NotVoted,
            (Presence::Alive, Some(_)) if is_in_time => Word::Due,
            (Presence::Awaited, _) if !is_reborn() => Word::Due,
            _ => Word::Lost,
        }
    }
}
