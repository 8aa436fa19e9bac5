//! Collects the votes of a lead's section, so that the section votes once.
//!
//! Single votes go on to the leader only if some ranks do not speak through this lead, if the others
//! keep them waiting, or if the leader asks for them. The leader then adds them up in the same way.

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{Ballot, Generation, Incarnation, Now, Request, Round, Slot, Step, Vote};

/// After this long the leader gets the votes so far. So it learns who has not voted, and can add those of
/// a rank that has left for another route without a word.
const HOLD_MAX: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub struct BallotBox {
    first: Slot,
    group_version: u64,
    /// Each process of the section, with its place in it.
    voters: BTreeMap<Incarnation, usize>,
    /// The latest round that any of them has voted in.
    round: (Generation, Step),
    ballot: Ballot,
    /// How many of them spoke through this lead when that round's first vote came.
    expected: usize,
    /// The votes that have not gone on singly, and when the first of them came.
    held: Vec<(Incarnation, Vote)>,
    held_since: Now,
    is_sent: bool,
    /// The round whose single votes the leader has asked for.
    wanted: Option<(Generation, Step)>,
}

impl BallotBox {
    /// For the section that has these hosts, from the slot `first` on.
    pub fn new(
        first: Slot,
        group_version: u64,
        hosts: impl IntoIterator<Item = Incarnation>,
    ) -> Self {
        Self {
            first,
            group_version,
            voters: hosts.into_iter().zip(0..).collect(),
            round: Default::default(),
            ballot: Ballot::default(),
            expected: 0,
            held: Vec::new(),
            held_since: Now::ZERO,
            is_sent: false,
            wanted: None,
        }
    }

    /// Returns false for a vote that is not the section's to count: a stranger's, or one of an old round.
    pub fn take(
        &mut self,
        now: Now,
        (host, vote): (Incarnation, Vote),
        members: impl Iterator<Item = Incarnation>,
    ) -> bool {
        let round = (vote.generation, vote.step);
        let Some(&nth) = self.voters.get(&host).filter(|_| round >= self.round) else {
            return false;
        };
        if round > self.round {
            let ballot = Ballot::default();
            #[cfg(feature = "sabotage")]
            let ballot =
                crate::sabotage::old_votes(&self.ballot, self.voters.len(), vote).unwrap_or(ballot);
            (self.round, self.is_sent, self.ballot) = (round, false, ballot);
            self.expected = members.filter(|it| self.voters.contains_key(it)).count();
            self.held.clear();
        }
        if self.held.is_empty() {
            self.held_since = now;
        }
        self.held.push((host, vote));
        self.ballot.record(nth, vote);
        true
    }

    /// Takes the votes that were held under the lead's last assignment, since nobody casts them again.
    pub fn take_over(&mut self, former: Self) {
        self.wanted = former.wanted;
        for vote in former.held {
            self.take(former.held_since, vote, former.voters.keys().copied());
        }
    }

    pub fn on_wanted(&mut self, round: (Generation, Step)) {
        self.wanted = Some(round);
    }

    /// The leader of a new session must hear of a rank's stored sums before its vote. So no earlier vote
    /// counts, and each rank votes again once it has been welcomed.
    pub fn on_new_session(&mut self) {
        (self.round, self.ballot) = Default::default();
        self.held.clear();
    }

    /// Whether votes of this round have gone on to the leader, and none is waiting for the others.
    pub fn has_voted_in(&self, round: &Round) -> bool {
        self.round >= (round.generation, round.step) && self.wake_at().is_none()
    }

    pub fn wake_at(&self) -> Option<Now> {
        (!self.is_sent && !self.held.is_empty()).then(|| self.held_since + HOLD_MAX)
    }

    /// What the lead `me` is to send now. `known` is the latest round that it has heard of.
    pub fn poll(
        &mut self,
        now: Now,
        me: Incarnation,
        known: &Round,
    ) -> Vec<(Incarnation, Request)> {
        if self.round < (known.generation, known.step) {
            self.is_sent = true;
            self.held.clear();
        }
        let sum = || self.ballot.sum(self.first, self.voters.len(), self.group_version);
        let section = (!self.is_sent).then(sum).flatten().map(|mut section| {
            self.is_sent = true;
            let is_first = known.participants.iter().next() == Some(self.first.group);
            section.lanes.retain(|_| is_first || known.generation != self.round.0);
            (me, Request::SectionVote(Box::new(section)))
        });
        let is_due = self.wanted == Some(self.round)
            || !self.is_sent && self.ballot.count() >= self.expected
            || self.wake_at().is_some_and(|at| now >= at);
        let singles = if is_due { std::mem::take(&mut self.held) } else { Vec::new() };
        singles.into_iter().map(|(host, it)| (host, Request::Vote(it))).chain(section).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{ms, peer, round, vote};

    /// Has these hosts vote in these generations, and returns after each vote what the lead sends.
    fn sent(it: &mut BallotBox, members: u64, votes: &[(u64, u64)]) -> Vec<(usize, usize)> {
        let cast = |&(host, generation): &(u64, u64)| {
            it.take(ms(0), (Incarnation(host), vote(generation, 5)), (0..members).map(Incarnation));
            poll(it, 0)
        };
        votes.iter().map(cast).collect()
    }

    /// How many single votes go out, and how many of the section.
    fn poll(it: &mut BallotBox, now: u64) -> (usize, usize) {
        let sent = it.poll(ms(now), Incarnation(0), &round(&[0, 1], 5));
        let singles = sent.iter().filter(|it| matches!(it.1, Request::Vote(_))).count();
        (singles, sent.len() - singles)
    }

    fn ballot_box() -> BallotBox {
        BallotBox::new("g0r0".parse().unwrap(), 1, [0, 1, 2].map(|it| peer(it).incarnation))
    }

    #[test]
    fn a_section_votes_once_and_only_with_every_rank_in_one_generation() {
        let mut it = ballot_box();
        let early = [(0, 1), (1, 1), (2, 2), (1, 1), (3, 2), (0, 2), (0, 2)];
        assert_eq!(sent(&mut it, 4, &early), [(0, 0); 7]);
        assert_eq!(sent(&mut it, 4, &[(1, 2), (1, 2)]), [(0, 1), (0, 0)]);
        it.on_new_session();
        assert_eq!(sent(&mut it, 4, &[(0, 2), (1, 2), (2, 2)]), [(0, 0), (0, 0), (0, 1)]);
        it.on_wanted((Generation(2), Step(5)));
        assert_eq!(poll(&mut it, 9000), (3, 0));
    }

    #[test]
    fn votes_go_on_singly_if_a_rank_is_elsewhere_or_keeps_the_others_waiting() {
        assert_eq!(sent(&mut ballot_box(), 2, &[(0, 1), (1, 1)]), [(0, 0), (2, 0)]);
        let mut it = ballot_box();
        assert_eq!(sent(&mut it, 3, &[(0, 1), (1, 1)]), [(0, 0); 2]);
        assert_eq!((it.wake_at(), poll(&mut it, 500)), (Some(HOLD_MAX), (2, 0)));
    }
}
