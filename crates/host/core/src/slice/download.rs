//! Fetches the blocks of one sum from the peers that have it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use spareline_protocol::{Incarnation, Now, Peer, PeerMessage};

use super::fetcher::{Fetcher, PeerRequest, best_tier};
use crate::{blocks::Blocks, io::Effect, view::RecoverySources};

/// After this many silent retries the host gives up on a sum, and resyncs from other peers.
pub const RETRIES_MAX: u32 = 8;

/// All the blocks of one sum that one source has been asked for.
#[derive(Debug)]
struct BlockRequest {
    source: Incarnation,
    blocks: Vec<u32>,
}

impl PeerRequest for BlockRequest {
    fn source(&self) -> Incarnation {
        self.source
    }
}

/// A sum that is being fetched from peers.
#[derive(Debug)]
pub struct Download {
    layout: Blocks,
    blocks: Vec<Option<Bytes>>,
    missing: usize,
    /// Blocks that have come before the commit, with their checksums. See `guesses`.
    guesses: BTreeMap<u32, (u32, Bytes)>,
    requests: Fetcher<Incarnation, BlockRequest>,
    /// Sources that have said that they do not have this sum. They are never asked again.
    refused: BTreeSet<Incarnation>,
}

impl Download {
    pub fn new(layout: Blocks, avoided: impl IntoIterator<Item = Incarnation>) -> Self {
        let (missing, mut requests) = (layout.count(), Fetcher::new());
        requests.avoid(avoided);
        let (guesses, refused) = Default::default();
        Self { layout, blocks: vec![None; missing], missing, guesses, requests, refused }
    }

    /// All blocks, once all have come.
    pub fn finish(&mut self) -> Option<Vec<Bytes>> {
        (self.missing == 0).then(|| self.blocks.drain(..).flatten().collect())
    }

    /// Spreads the blocks that nobody has been asked for over the best sources. Returns false if
    /// no source is left to ask.
    pub fn request(
        &mut self,
        now: Now,
        message: impl Fn(Vec<u32>) -> PeerMessage,
        sources: &RecoverySources,
        out: &mut Vec<Effect>,
    ) -> bool {
        let mut is_wanted: Vec<bool> = self.blocks.iter().map(Option::is_none).collect();
        for &block in self.requests.pending().flat_map(|(request, _)| &request.blocks) {
            is_wanted[block as usize] = false;
        }
        let wanted: Vec<u32> =
            (0..).zip(is_wanted).filter_map(|(it, is)| is.then_some(it)).collect();
        if wanted.is_empty() {
            return true;
        }
        let Some(sources) = self.choose(sources) else { return false };
        for nth in 0..sources.len().min(wanted.len()) {
            let peer = sources[self.layout.source(nth, sources.len())];
            let blocks: Vec<_> = wanted.iter().copied().skip(nth).step_by(sources.len()).collect();
            let request = BlockRequest { source: peer.incarnation, blocks: Vec::new() };
            self.requests.start(now, peer.incarnation, request).blocks.extend(&blocks);
            out.push(Effect::message(peer, message(blocks)));
        }
        true
    }

    /// Sources that have timed out are asked again only if there are no others, and not forever.
    fn choose(&mut self, sources: &RecoverySources) -> Option<Vec<Peer>> {
        let may_have = |source| !self.refused.contains(&source);
        if let Some(prompt) = best_tier(sources, |it| may_have(it) && !self.requests.avoids(it)) {
            return Some(prompt);
        }
        self.requests.count_failure();
        best_tier(sources, may_have).filter(|_| self.requests.failures() <= RETRIES_MAX)
    }

    /// A block counts if its source was asked, even if that request has timed out since.
    pub fn on_block(&mut self, source: Incarnation, block: usize, payload: Bytes) {
        if (self.requests.get(&source).is_some() || self.requests.avoids(source))
            && self.is_missing(block)
            && self.layout.range(block).len() == payload.len()
        {
            self.blocks[block] = Some(payload);
            self.missing -= 1;
            self.requests.reset_failures();
        }
    }

    pub fn on_guess(&mut self, block: u32, payload: Bytes) {
        if self.is_missing(block as usize)
            && self.layout.range(block as usize).len() == payload.len()
        {
            self.guesses.insert(block, (crc32fast::hash(&payload), payload));
        }
    }

    /// Takes the guesses that have the committed blocks' checksums. Returns false if the source must be
    /// asked again.
    pub fn on_checksums(&mut self, source: Incarnation, blocks: &[(u32, u32)]) -> bool {
        for &(block, checksum) in blocks {
            if let Some((_, guess)) = self.guesses.remove(&block).filter(|it| it.0 == checksum) {
                self.on_block(source, block as usize, guess);
            }
        }
        let has_all = !blocks.iter().any(|&(block, _)| self.is_missing(block as usize));
        has_all || !self.requests.remove(&source)
    }

    pub fn on_heard(&mut self, now: Now, source: Incarnation) {
        self.requests.on_heard(now, source);
    }

    /// No answer was due until now.
    pub fn on_committed(&mut self, now: Now) {
        let sources = Vec::from_iter(self.requests.pending().map(|(request, _)| request.source));
        sources.into_iter().for_each(|source| self.on_heard(now, source));
    }

    pub fn on_refused(&mut self, source: Incarnation) {
        self.requests.remove(&source);
        self.refused.insert(source);
    }

    fn is_missing(&self, block: usize) -> bool {
        self.blocks.get(block).is_some_and(Option::is_none)
    }

    /// Gives up on the sources that still owe blocks and that `is_lost` selects. Returns them.
    pub fn give_up(&mut self, is_lost: impl Fn(Incarnation, Now) -> bool) -> Vec<Incarnation> {
        let is_missing = |&block: &u32| self.blocks[block as usize].is_none();
        self.requests
            .give_up(|it, since| it.blocks.iter().any(is_missing) && is_lost(it.source, since))
    }

    /// The sources that have sent none of the blocks that they were asked for.
    pub fn silent_sources(&self) -> impl Iterator<Item = Incarnation> {
        let is_missing = move |&block: &u32| self.blocks[block as usize].is_none();
        let requests = self.requests.pending().map(|(request, _)| request);
        requests.filter(move |it| it.blocks.iter().all(is_missing)).map(|request| request.source)
    }
}
