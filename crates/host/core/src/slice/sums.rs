//! The summed gradients of committed steps: those that the host has yet to apply, and the last
//! few, which it keeps for peers.
//!
//! A participant has each sum from its own exchange. A standby fetches the sum from its peers after
//! the commit. So the exchange never waits for a standby, and its traffic falls into the time in
//! which the participants compute. Only the last sum before its admission comes earlier: see `guesses`.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use spareline_protocol::{
    Generation, Incarnation, Now, Peer, PeerMessage, Slot, StateId, Step, StepRecord,
};

use super::download::Download;
use crate::{
    blocks::Blocks,
    io::Effect,
    task::{Layout, StepRole, Sum},
    view::{ClusterView, RecoverySources},
};

/// Small sums are kept for several steps, so that a peer needs no resync after a short absence.
const KEPT_BYTES: usize = 2 << 20;
/// On a capped link, no more is kept than the link sends in two seconds. A standby asks for all
/// missed sums at once, and the gradients of the next step would queue behind them.
const KEPT_BYTES_PER_MBIT: u64 = 250_000;
/// The limit on sums that wait to be applied.
const BACKLOG_BYTES: usize = 12 << 20;
const STEPS_MAX: usize = 64;

#[derive(Debug)]
enum Content {
    Complete(Sum),
    Fetching(Box<Download>),
}

/// A committed step.
#[derive(Debug)]
pub struct Committed {
    /// Of its digests, only that of this host's rank is kept.
    pub record: StepRecord,
    /// The state that this step leads to.
    at: StateId,
    /// The slot in which this host voted for the step, if it did.
    pub voted_as: Option<Slot>,
    content: Content,
}

impl Committed {
    /// The sum, once the host has all of it. It shares its bytes with `self`.
    pub fn sum(&self) -> Option<Sum> {
        self.complete().cloned()
    }

    /// A host that has been moved since its vote is not the main one in its new `slot`, or it would
    /// evaluate beside the ranks of another group.
    pub fn role(&self, slot: Option<Slot>) -> StepRole {
        let is_main =
            |own| self.record.main_group == Some(own) && slot.is_none_or(|it| it.group == own);
        let participants = &self.record.participants;
        match self.voted_as.map(|slot| slot.group) {
            Some(own) if self.record.is_loaded => StepRole::Loader { is_first: is_main(own) },
            Some(own) if is_main(own) => StepRole::FirstParticipant,
            Some(own) if participants.contains(own) => StepRole::Participant,
            _ => StepRole::Standby,
        }
    }

    fn complete(&self) -> Option<&Sum> {
        if let Content::Complete(sum) = &self.content { Some(sum) } else { None }
    }

    fn is_complete(&self) -> bool {
        self.complete().is_some()
    }

    fn download(&mut self) -> Option<&mut Download> {
        if let Content::Fetching(download) = &mut self.content { Some(download) } else { None }
    }

    fn complete_if_fetched(&mut self) {
        if let Some(blocks) = self.download().and_then(Download::finish) {
            self.content = Content::Complete(Sum::whole(blocks, self.record.groups.len() as u32));
        }
    }
}

#[derive(Debug, Default)]
pub struct Sums {
    /// Oldest first.
    steps: VecDeque<Committed>,
    /// The sum of a round that has not committed yet.
    next: Option<(Generation, StateId, Download)>,
    /// Some missing block may have no request out for it.
    needs_requests: bool,
    /// Sources that let a request time out, and when. Otherwise every sum would wait for them.
    slow_sources: BTreeMap<Incarnation, Now>,
}

impl Sums {
    /// How many steps a host may fall behind, unless a large chunk is the reason. See `pace`.
    pub fn backlog_max(layout: &Layout) -> u64 {
        (BACKLOG_BYTES / layout.gradient_bytes().max(1)).clamp(3, STEPS_MAX) as u64
    }

    pub fn get(&self, step: Step) -> Option<&Committed> {
        self.steps.iter().rev().find(|committed| committed.at.step == step)
    }

    /// The last step that a state at `step` can be brought to with the sums at hand.
    pub fn reach(&self, step: Step) -> Step {
        let later = self.steps.iter().filter(|committed| committed.at.step > step);
        later.take_while(|committed| committed.is_complete()).last().map_or(step, |it| it.at.step)
    }

    /// The last step whose stored sum the host has voted for. One commit may bring many such steps.
    pub fn last_loaded(&self) -> Step {
        let loaded = self.steps.iter().rfind(|it| it.record.is_loaded && it.voted_as.is_some());
        loaded.map_or(Step(0), |it| it.at.step)
    }

    /// Whether the steps after `step` follow it without a hole, so that they can be applied in turn.
    pub fn are_consecutive_after(&self, step: Step) -> bool {
        let later = self.steps.iter().map(|it| it.at.step).filter(|&later| later > step);
        later.zip(step.0 + 1..).all(|(later, expected)| later.0 == expected)
    }

    pub fn needs_requests(&self) -> bool {
        self.needs_requests
    }

    /// Adds a step whose sum the host has from its own exchange, or else from a transfer.
    pub fn push_staged(
        &mut self,
        record: StepRecord,
        at: StateId,
        voted_as: Option<Slot>,
        sum: Sum,
    ) {
        let content = Content::Complete(sum);
        self.steps.push_back(Committed { record, at, voted_as, content });
    }

    /// Adds a step whose sum the host must fetch.
    pub fn push_missed(&mut self, now: Now, record: StepRecord, at: StateId, layout: Blocks) {
        let begun = self.next.take().filter(|it| (it.0, it.1) == (record.generation, at));
        let mut download = begun.map_or_else(|| self.new_download(layout), |it| it.2);
        download.on_committed(now);
        let content = Content::Fetching(Box::new(download));
        let mut committed = Committed { record, at, voted_as: None, content };
        committed.complete_if_fetched();
        self.needs_requests |= !committed.is_complete();
        self.steps.push_back(committed);
    }

    /// Asks the participants for the sum of the round in flight, once in each round.
    pub fn ask_for_next(
        &mut self,
        now: Now,
        view: &ClusterView,
        layout: Blocks,
        out: &mut Vec<Effect>,
    ) {
        let (None, Some(slot)) = (&self.next, view.slot()) else { return };
        let (generation, at) = (view.round.generation, view.state_id(slot.rank, view.round.step));
        let mut download = self.new_download(layout);
        let message = |blocks| PeerMessage::WantNextSum { generation, at, blocks };
        download.request(now, message, &view.recovery_sources()[..2], out);
        self.next = Some((generation, at, download));
    }

    pub fn on_new_round(&mut self) {
        self.next = None;
    }

    fn new_download(&self, layout: Blocks) -> Download {
        Download::new(layout, self.slow_sources.keys().copied())
    }

    /// Drops the oldest sums, but none that a state at `applied` still needs.
    pub fn trim(&mut self, applied: Step, layout: &Layout, link_mbit: u64) {
        let kept_bytes = match link_mbit.saturating_mul(KEPT_BYTES_PER_MBIT) {
            0 => KEPT_BYTES,
            bytes => bytes.min(KEPT_BYTES as u64) as usize,
        };
        let kept = (kept_bytes / layout.gradient_bytes().max(1)).clamp(1, STEPS_MAX);
        // A resync can skip past a sum that is still being fetched. If the host went on fetching
        // that sum, it would discard a current state when no peer had the sum any more.
        self.steps.retain(|committed| committed.at.step > applied || committed.is_complete());
        while self.steps.len() > kept && self.steps[0].at.step <= applied {
            self.steps.pop_front();
        }
    }

    /// Drops all sums. The slow sources are remembered, because they may be why the host gave up.
    pub fn clear(&mut self) {
        self.steps.clear();
        self.next = None;
        self.needs_requests = false;
    }

    /// Drops the first incomplete sum and all later ones.
    pub fn stop_fetching(&mut self) {
        let complete = self.steps.iter().take_while(|committed| committed.is_complete()).count();
        self.steps.truncate(complete);
        self.next = None;
        self.needs_requests = false;
    }

    /// Steps can be so short that the host falls too far behind before any request times out. It
    /// then blames the sources that have sent nothing of the oldest incomplete sum.
    pub fn avoid_silent_sources(&mut self, now: Now) {
        if let Some(oldest) = self.steps.iter_mut().find_map(Committed::download) {
            self.slow_sources.extend(oldest.silent_sources().map(|source| (source, now)));
        }
    }

    /// Requests the missing blocks. Returns false if some sum cannot be had from any source.
    pub fn request(&mut self, now: Now, sources: &RecoverySources, out: &mut Vec<Effect>) -> bool {
        self.needs_requests = false;
        self.steps.iter_mut().all(|committed| {
            let at = committed.at;
            let message = |blocks| PeerMessage::WantSum { at, blocks };
            committed.download().is_none_or(|download| download.request(now, message, sources, out))
        })
    }

    pub fn on_block(
        &mut self,
        now: Now,
        source: Incarnation,
        at: StateId,
        block: usize,
        payload: Bytes,
    ) {
        // The block shows that the source is alive and has not reached the later steps yet. It says
        // nothing about earlier steps, whose answers may have been lost.
        let later = self.steps.iter_mut().filter(|committed| committed.at.step >= at.step);
        later.filter_map(Committed::download).for_each(|it| it.on_heard(now, source));
        if let Some(download) = self.download(at) {
            download.on_block(source, block, payload);
        }
        self.find(at).into_iter().for_each(Committed::complete_if_fetched);
    }

    pub fn on_guess(&mut self, at: StateId, block: u32, payload: Bytes) {
        if let Some(download) = self.download(at) {
            download.on_guess(block, payload);
        }
    }

    pub fn on_checksums(&mut self, source: Incarnation, at: StateId, blocks: &[(u32, u32)]) {
        self.needs_requests |= self.download(at).is_some_and(|it| !it.on_checksums(source, blocks));
        self.find(at).into_iter().for_each(Committed::complete_if_fetched);
    }

    pub fn on_refused(&mut self, source: Incarnation, at: StateId) {
        if let Some(download) = self.download(at) {
            download.on_refused(source);
            self.needs_requests = true;
        }
    }

    pub fn on_connection_lost(&mut self, peer: Incarnation) {
        self.give_up(|source, _| source == peer);
        if let Some((.., next)) = &mut self.next {
            next.give_up(|source, _| source == peer);
        }
    }

    /// A source that is silent for `timeout` is avoided for `backoff`, for later sums too.
    pub fn expire(&mut self, now: Now, timeout: Duration, backoff: Duration) {
        self.slow_sources.retain(|_, since| now < *since + backoff);
        let silent = self.give_up(|_, since| now > since + timeout);
        self.slow_sources.extend(silent.into_iter().map(|source| (source, now)));
    }

    pub fn on_heard(&mut self, now: Now, source: Incarnation) {
        let downloads = self.steps.iter_mut().filter_map(Committed::download);
        downloads.for_each(|download| download.on_heard(now, source));
    }

    fn give_up(&mut self, is_lost: impl Fn(Incarnation, Now) -> bool) -> Vec<Incarnation> {
        let downloads = self.steps.iter_mut().filter_map(Committed::download);
        let lost: Vec<_> = downloads.flat_map(|download| download.give_up(&is_lost)).collect();
        self.needs_requests |= !lost.is_empty();
        lost
    }

    /// Answers a peer's request for blocks of a committed sum.
    pub fn serve(&self, peer: Peer, at: StateId, wanted: &[u32], out: &mut Vec<Effect>) {
        let Some(blocks) = self.blocks(at) else {
            return out.push(Effect::message(peer, PeerMessage::NoSum { at }));
        };
        for &block in wanted.iter().take(blocks.len()) {
            if let Some(payload) = blocks.get(block as usize).cloned() {
                out.push(Effect::ToPeer { peer, message: PeerMessage::Sum { at, block }, payload });
            }
        }
    }

    /// Completes the answer to a request that came before the commit. Each of the `guesses` has the
    /// checksum with which it was sent.
    pub fn confirm(
        &self,
        peer: Peer,
        at: StateId,
        unsent: &[u32],
        guesses: &[(u32, u32)],
        out: &mut Vec<Effect>,
    ) {
        let checksum = |block| self.blocks(at)?.get(block as usize).map(|it| crc32fast::hash(it));
        let (blocks, wrong): (Vec<_>, Vec<_>) =
            guesses.iter().partition(|&&(block, sent)| checksum(block) == Some(sent));
        let wanted = unsent.iter().copied().chain(wrong.into_iter().map(|(block, _)| block));
        self.serve(peer, at, &Vec::from_iter(wanted), out);
        if !blocks.is_empty() {
            out.push(Effect::message(peer, PeerMessage::Checksums { at, blocks }));
        }
    }

    /// Those of a committed sum that the host has whole.
    fn blocks(&self, at: StateId) -> Option<&[Bytes]> {
        let sum = self.steps.iter().rev().find(|committed| committed.at == at)?.complete()?;
        (!sum.is_partial).then_some(&sum.blocks)
    }

    /// A peer may have heard of the commit before this host has.
    fn download(&mut self, at: StateId) -> Option<&mut Download> {
        match &mut self.next {
            Some((_, next, download)) if *next == at => Some(download),
            _ => self.steps.iter_mut().rev().find(|it| it.at == at)?.download(),
        }
    }

    fn find(&mut self, at: StateId) -> Option<&mut Committed> {
        self.steps.iter_mut().rev().find(|committed| committed.at == at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::slice::download::RETRIES_MAX;
    use crate::testing::{TIMEOUT, at, commit, layout, ms, peer, sent};

    fn miss(sums: &mut Sums, step: u64) {
        sums.push_missed(ms(0), commit(&[1, 2], step), at(step), Blocks::new(&layout(), 2, 0));
    }

    /// The peers that get a request, or `None` if the host gives up.
    fn asked(sums: &mut Sums, now: Now) -> Option<Vec<Peer>> {
        let mut out = Vec::new();
        let has_sources = sums.request(now, &[vec![peer(1)], vec![peer(2)]], &mut out);
        has_sources.then(|| sent(&mut out).into_iter().map(|(peer, _)| peer).collect())
    }

    #[test]
    fn a_sum_is_given_up_once_every_source_has_refused() {
        let mut sums = Sums::default();
        miss(&mut sums, 5);
        for source in [peer(1), peer(2)] {
            assert_eq!(asked(&mut sums, ms(0)), Some(vec![source]));
            sums.on_refused(source.incarnation, at(5));
        }
        assert_eq!(asked(&mut sums, ms(0)), None);
    }

    #[test]
    fn a_source_that_timed_out_is_avoided_for_the_next_sum_but_its_late_answer_counts() {
        let mut sums = Sums::default();
        miss(&mut sums, 5);
        asked(&mut sums, ms(0));
        sums.expire(ms(1000), TIMEOUT, ms(10_000));
        miss(&mut sums, 6);
        assert_eq!(asked(&mut sums, ms(1000)), Some(vec![peer(2), peer(2)]));
        sums.on_block(ms(1100), peer(1).incarnation, at(5), 0, Bytes::from_static(&[0; 4]));
        assert_eq!(sums.reach(Step(4)), Step(5));
    }

    #[test]
    fn a_sum_that_the_state_has_passed_is_no_longer_fetched() {
        let mut sums = Sums::default();
        miss(&mut sums, 5);
        asked(&mut sums, ms(0));
        sums.on_block(ms(0), peer(1).incarnation, at(5), 0, Bytes::from_static(&[0; 4]));
        miss(&mut sums, 6);
        sums.trim(Step(6), &layout(), 0);
        assert_eq!(asked(&mut sums, ms(0)), Some(vec![]));
        assert!(sums.get(Step(5)).is_some());
    }

    #[test]
    fn a_sum_that_is_mostly_on_the_device_is_applied_but_given_to_no_peer() {
        let (mut sums, mut out) = (Sums::default(), Vec::new());
        let sum = Sum { is_partial: true, ..Sum::whole(vec![Bytes::from_static(&[0; 4])], 2) };
        sums.push_staged(commit(&[0, 1], 5), at(5), None, sum);
        assert_eq!(sums.reach(Step(4)), Step(5));
        sums.serve(peer(2), at(5), &[0], &mut out);
        assert!(matches!(sent(&mut out)[..], [(_, PeerMessage::NoSum { .. })]));
    }

    #[test]
    fn silent_sources_are_not_retried_forever() {
        let mut sums = Sums::default();
        miss(&mut sums, 5);
        let retry = |&second: &u64| {
            sums.expire(ms(1000 * second), TIMEOUT, ms(10_000));
            asked(&mut sums, ms(1000 * second)).is_some()
        };
        assert_eq!((0..100).take_while(retry).count(), 2 + RETRIES_MAX as usize);
    }
}
