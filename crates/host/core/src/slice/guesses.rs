//! Sends the sum of the round in flight to a standby, while the exchange is still making it.
//!
//! The commit that admits a standby is of a step whose sum it lacks. If it fetched that only then, it
//! would begin its pass late by the time of the download, and every group would wait for it.
//!
//! ```text
//! participant   pass, exchange ──┬───┬───┬── vote │ ──┬─► update, pass
//!                                ▼   ▼   ▼        │   ▼ the blocks that differ, and the others' checksums
//! standby       WantNextSum      guesses          │       update, pass
//!                                               commit
//! ```
//!
//! A block that leaves before the commit is only a *guess*: the exchange may send its bucket again, and
//! the round may be aborted. The standby uses it only if it has the checksum of the committed block.

use std::collections::BTreeMap;

use bytes::Bytes;
use spareline_protocol::{Generation, Incarnation, Peer, PeerMessage, StateId, Step};

use super::sums::Sums;
use crate::{blocks::Blocks, io::Effect, task::Layout, view::ClusterView};

/// What one standby has asked for.
#[derive(Debug)]
struct Request {
    peer: Peer,
    at: StateId,
    /// The first block is last.
    unsent: Vec<u32>,
    /// Each guess, with its checksum.
    sent: Vec<(u32, u32)>,
}

impl Request {
    fn send(&mut self, block: u32, payload: Bytes, out: &mut Vec<Effect>) {
        self.sent.push((block, crc32fast::hash(&payload)));
        let message = PeerMessage::Guess { at: self.at, block };
        out.push(Effect::ToPeer { peer: self.peer, message, payload });
    }

    /// A standby whose round was aborted asks anew by itself.
    fn finish(self, view: &ClusterView, round: Generation, sums: &Sums, out: &mut Vec<Effect>) {
        let Self { peer, at, unsent, sent } = self;
        let is_redone = sums.get(at.step).is_some_and(|it| it.record.generation != round);
        if at.restore == view.round.restore && at.step <= view.last_committed() && !is_redone {
            sums.confirm(peer, at, &unsent, &sent, out);
        }
    }

    fn offer(&mut self, block: u32, bytes: &Bytes, out: &mut Vec<Effect>) {
        if let Ok(nth) = self.unsent.binary_search_by(|other| block.cmp(other)) {
            self.unsent.remove(nth);
            self.send(block, bytes.clone(), out);
        }
    }
}

/// A participant's end of it.
#[derive(Debug, Default)]
pub struct Guesses {
    round: (Generation, Step),
    requests: BTreeMap<Incarnation, Request>,
    /// This host's share of what its trainer has reduced so far, if it has asked the trainer for that.
    reduced: Option<BTreeMap<u32, Bytes>>,
    /// The latest step in which a peer has asked for the state or for a sum.
    followed_in: Option<Step>,
}

impl Guesses {
    /// Such a peer may ask for the next sum when much of that has been reduced already.
    pub fn note_follower(&mut self, view: &ClusterView) {
        self.followed_in = Some(view.round.step);
    }

    /// Takes a request for the sum of this `round`, which is the current one or has ended.
    pub fn on_request(
        &mut self,
        view: &ClusterView,
        sums: &Sums,
        peer: Peer,
        (generation, at, mut unsent): (Generation, StateId, Vec<u32>),
        out: &mut Vec<Effect>,
    ) {
        self.note_follower(view);
        self.end_round(view, sums, out);
        unsent.sort_unstable_by(|a, b| b.cmp(a));
        unsent.dedup();
        let mut request = Request { peer, at, unsent, sent: Vec::new() };
        if (generation, at.step) != self.round {
            request.finish(view, generation, sums, out);
        } else if self.requests.len() < 2 * view.lane().peers.len() {
            self.reduced.iter().flatten().for_each(|(&block, it)| request.offer(block, it, out));
            self.requests.insert(peer.incarnation, request);
        } else {
            out.push(Effect::message(peer, PeerMessage::NoSum { at }));
        }
    }

    pub fn on_reduced(
        &mut self,
        round: (Generation, Step),
        block: u32,
        bytes: Bytes,
        out: &mut Vec<Effect>,
    ) {
        if let Some(reduced) = self.reduced.as_mut().filter(|_| round == self.round) {
            self.requests.values_mut().for_each(|request| request.offer(block, &bytes, out));
            reduced.insert(block, bytes);
        }
    }

    /// Has a trainer with its own exchange show the blocks that a standby would ask this host for.
    pub fn watch_trainer(&mut self, view: &ClusterView, layout: &Layout, out: &mut Vec<Effect>) {
        if self.reduced.is_none()
            && view.round.has_standbys
            && self.followed_in.is_some_and(|step| step.next() >= view.round.step)
            && let Some(blocks) = blocks_of_next_sum(view, layout)
            && let Some(place) = view.participants().position(|peer| peer == view.me())
        {
            let hosts = view.round.participants.len();
            let own = (0..blocks.count()).filter(|&block| blocks.source(block, hosts) == place);
            let own = own.map(|block| (block as u32, blocks.range(block)));
            out.push(Effect::WantReducedBlocks(self.round, own.collect()));
            self.reduced = Some(BTreeMap::new());
        }
    }

    /// Completes the answers if the round has ended. Otherwise sends the blocks that have become `ready`.
    pub fn advance(
        &mut self,
        view: &ClusterView,
        sums: &Sums,
        ready: impl Fn(usize) -> Option<Bytes>,
        out: &mut Vec<Effect>,
    ) {
        self.end_round(view, sums, out);
        for request in self.requests.values_mut() {
            while let Some(&block) = request.unsent.last()
                && let Some(bytes) = ready(block as usize)
            {
                request.unsent.pop();
                request.send(block, bytes, out);
            }
        }
    }

    fn end_round(&mut self, view: &ClusterView, sums: &Sums, out: &mut Vec<Effect>) {
        let round = (view.round.generation, view.round.step);
        let former = std::mem::replace(&mut self.round, round);
        if former != round {
            self.reduced = None;
            for request in std::mem::take(&mut self.requests).into_values() {
                request.finish(view, former.0, sums, out);
            }
        }
    }
}

/// How the sum of the round in flight is cut, if an exchange makes it. A lone group waits for its
/// standbys in any case.
pub fn blocks_of_next_sum(view: &ClusterView, layout: &Layout) -> Option<Blocks> {
    let (round, rank) = (&view.round, view.slot()?.rank);
    let is_exchanged = round.participants.len() > 1 && !round.sum.is_load();
    view.blocks(layout, rank, round.participants.len()).filter(|_| is_exchanged)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        task::Sum,
        testing::{at, commit, layout, ms, peer, sent, view},
    };

    const RIGHT: Bytes = Bytes::from_static(b"good");
    const WRONG: Bytes = Bytes::from_static(b"evil");

    /// A standby, and the participant that it has asked for the one block of step 5.
    struct Pair {
        standby: Sums,
        source: (Guesses, Sums),
        /// What the participant has sent, and the standby has yet to get.
        frames: Vec<Effect>,
    }

    impl Pair {
        fn after_guess(guess: Option<Bytes>) -> Self {
            let (view, mut frames) = (view(&[1, 2], 5), Vec::new());
            let (mut standby, mut source) = <(Sums, (Guesses, Sums))>::default();
            standby.ask_for_next(ms(0), &view, Self::blocks(), &mut frames);
            let Some(Effect::ToPeer { message, .. }) = frames.pop() else { panic!("no request") };
            let PeerMessage::WantNextSum { generation, at, blocks } = message else { panic!() };
            source.0.on_request(&view, &source.1, peer(0), (generation, at, blocks), &mut frames);
            source.0.advance(&view, &source.1, |_| guess.clone(), &mut frames);
            Self { standby, source, frames }
        }

        fn blocks() -> Blocks {
            Blocks::new(&layout(), 2, 0)
        }

        fn source_hears_commit(&mut self) {
            let (guesses, sums) = &mut self.source;
            sums.push_staged(commit(&[1, 2], 5), at(5), None, Sum::whole(vec![RIGHT], 2));
            guesses.advance(&view(&[1, 2], 6), sums, |_| None, &mut self.frames);
        }

        fn standby_hears_commit(&mut self) {
            self.standby.push_missed(ms(0), commit(&[1, 2], 5), at(5), Self::blocks());
        }

        /// Returns how many bytes of payload that took.
        fn deliver(&mut self) -> usize {
            let (standby, from) = (&mut self.standby, peer(1).incarnation);
            let deliver = |frame| {
                let Effect::ToPeer { message, payload, .. } = frame else { panic!("{frame:?}") };
                match message {
                    PeerMessage::Guess { at, block } => {
                        standby.on_guess(at, block, payload.clone())
                    }
                    PeerMessage::Sum { at, block } => {
                        standby.on_block(ms(0), from, at, block as usize, payload.clone())
                    }
                    PeerMessage::Checksums { at, blocks } => {
                        standby.on_checksums(from, at, &blocks)
                    }
                    other => panic!("{other:?}"),
                }
                payload.len()
            };
            self.frames.drain(..).map(deliver).sum()
        }

        fn sum(&self) -> Option<Vec<Bytes>> {
            Some(self.standby.get(Step(5))?.sum()?.blocks)
        }

        fn asks_again(&mut self) -> bool {
            let mut out = Vec::new();
            assert!(self.standby.request(ms(0), &[vec![peer(1), peer(2)]], &mut out));
            !out.is_empty()
        }
    }

    #[test]
    fn only_what_was_not_guessed_right_is_sent_after_the_commit() {
        for (guess, bytes) in [(Some(RIGHT), 0), (Some(WRONG), 4), (None, 4)] {
            for is_standby_first in [false, true] {
                let mut pair = Pair::after_guess(guess.clone());
                pair.deliver();
                if is_standby_first {
                    pair.standby_hears_commit();
                    assert_eq!((pair.sum(), pair.asks_again()), (None, false));
                }
                pair.source_hears_commit();
                assert_eq!(pair.deliver(), bytes);
                if !is_standby_first {
                    assert_eq!(pair.standby.reach(Step(4)), Step(4));
                    pair.standby_hears_commit();
                }
                assert_eq!(pair.sum(), Some(vec![RIGHT]));
            }
        }
    }

    #[test]
    fn a_guess_that_was_lost_or_has_changed_is_asked_for_again() {
        for held in [None, Some(WRONG)] {
            let mut pair = Pair::after_guess(Some(RIGHT));
            pair.frames.clear();
            held.into_iter().for_each(|it| pair.standby.on_guess(at(5), 0, it));
            pair.standby_hears_commit();
            pair.source_hears_commit();
            pair.deliver();
            assert_eq!((pair.sum(), pair.asks_again()), (None, true));
        }
    }

    #[test]
    fn the_guess_of_a_source_that_dies_before_it_confirms_is_asked_for_again() {
        for dies_before_commit in [false, true] {
            let mut pair = Pair::after_guess(Some(WRONG));
            pair.deliver();
            if !dies_before_commit {
                pair.standby_hears_commit();
                assert!(!pair.asks_again());
            }
            pair.standby.on_connection_lost(peer(1).incarnation);
            if dies_before_commit {
                pair.standby_hears_commit();
            }
            assert!(pair.standby.needs_requests());
            assert_eq!((pair.sum(), pair.asks_again()), (None, true));
            pair.standby.on_block(ms(0), peer(2).incarnation, at(5), 0, RIGHT);
            assert_eq!(pair.sum(), Some(vec![RIGHT]));
        }
    }

    #[test]
    fn what_a_trainer_reduces_is_kept_for_a_standby_only_once_one_has_been_heard_of() {
        let (mut guesses, mut view, mut out) = (Guesses::default(), view(&[0, 1], 5), Vec::new());
        let (sums, generation) = (Sums::default(), view.round.generation);
        view.round.has_standbys = true;
        guesses.advance(&view, &sums, |_| None, &mut out);
        guesses.watch_trainer(&view, &layout(), &mut out);
        assert!(out.is_empty());

        guesses.note_follower(&view);
        guesses.watch_trainer(&view, &layout(), &mut out);
        let Some(Effect::WantReducedBlocks(round, blocks)) = out.pop() else { panic!("{out:?}") };
        assert_eq!(blocks, [(0, 0..4)]);
        guesses.on_reduced(round, 0, RIGHT, &mut out);
        guesses.on_request(&view, &sums, peer(2), (generation, at(5), vec![0]), &mut out);
        assert_eq!(sent(&mut out), [(peer(2), PeerMessage::Guess { at: at(5), block: 0 })]);
    }

    #[test]
    fn the_guesses_of_an_aborted_round_are_never_used() {
        let (mut pair, mut redone) = (Pair::after_guess(Some(WRONG)), commit(&[1, 2], 5));
        pair.deliver();
        redone.generation.0 += 1;
        pair.standby.push_missed(ms(0), redone, at(5), Pair::blocks());
        assert_eq!((pair.sum(), pair.asks_again()), (None, true));
    }
}
