//! Keeps track of requests that await an answer, and of where and when to try again.
//!
//! A host fetches three things: chunks of state from peers, committed sums from peers, and shards
//! of a checkpoint. Each of them decides what to ask for, and leaves this bookkeeping to a
//! [`Fetcher`].

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use spareline_protocol::{Incarnation, Now, Peer};

use crate::view::RecoverySources;

/// A request that one peer is to answer.
pub trait PeerRequest {
    fn source(&self) -> Incarnation;
}

#[derive(Debug)]
pub struct Fetcher<Key, Request> {
    /// Each request with the time of its last progress: when it was sent, or its source was heard.
    pending: BTreeMap<Key, (Request, Now)>,
    /// Sources that have failed a request. Others are asked first.
    avoided: BTreeSet<Incarnation>,
    /// The failures since the last useful answer.
    failures: u32,
    /// No request is to be sent before this time.
    ready_at: Now,
}

impl<Key: Ord, Request> Fetcher<Key, Request> {
    pub fn new() -> Self {
        Self {
            pending: BTreeMap::new(),
            avoided: BTreeSet::new(),
            failures: 0,
            ready_at: Now::ZERO,
        }
    }

    pub fn in_flight(&self) -> usize {
        self.pending.len()
    }

    /// The pending requests, each with the time of its last progress.
    pub fn pending(&self) -> impl Iterator<Item = (&Request, Now)> {
        self.pending.values().map(|(request, since)| (request, *since))
    }

    pub fn get(&self, key: &Key) -> Option<&Request> {
        self.pending.get(key).map(|(request, _)| request)
    }

    /// Notes a request that is being sent. If one with this key is pending, returns that one.
    pub fn start(&mut self, now: Now, key: Key, request: Request) -> &mut Request {
        &mut self.pending.entry(key).or_insert((request, now)).0
    }

    /// Forgets a request, and returns whether it was pending.
    pub fn remove(&mut self, key: &Key) -> bool {
        self.pending.remove(key).is_some()
    }

    pub fn remove_all(&mut self) {
        self.pending.clear();
    }

    pub fn failures(&self) -> u32 {
        self.failures
    }

    pub fn count_failure(&mut self) {
        self.failures += 1;
    }

    pub fn reset_failures(&mut self) {
        self.failures = 0;
    }

    pub fn ready_at(&self) -> Now {
        self.ready_at
    }

    pub fn wait_until(&mut self, at: Now) {
        self.ready_at = self.ready_at.max(at);
    }

    pub fn wait_less(&mut self, time: Duration) {
        self.ready_at = self.ready_at.saturating_sub(time);
    }
}

impl<Key: Ord, Request: PeerRequest> Fetcher<Key, Request> {
    /// A source answers its requests in order, so any answer shows that it is working on the rest.
    pub fn on_heard(&mut self, now: Now, source: Incarnation) {
        let its_own = self.pending.values_mut().filter(|(request, _)| request.source() == source);
        its_own.for_each(|(_, since)| *since = now);
    }

    /// Withdraws the requests that `is_lost` selects, given the time of their last progress, and
    /// avoids their sources from now on. Returns their keys, so that they can be sent again.
    pub fn give_up(&mut self, is_lost: impl Fn(&Request, Now) -> bool) -> Vec<Key> {
        let lost = self.pending.extract_if(.., |_, (request, since)| is_lost(request, *since));
        let avoid_source = |(key, (request, _)): (Key, (Request, Now))| {
            self.avoided.insert(request.source());
            key
        };
        lost.map(avoid_source).collect()
    }

    pub fn avoid(&mut self, sources: impl IntoIterator<Item = Incarnation>) {
        self.avoided.extend(sources);
    }

    pub fn avoids(&self, source: Incarnation) -> bool {
        self.avoided.contains(&source)
    }

    pub fn stop_avoiding(&mut self) {
        self.avoided.clear();
    }
}

/// The usable peers of the most preferred tier that has any.
pub fn best_tier(
    sources: &RecoverySources,
    is_usable: impl Fn(Incarnation) -> bool,
) -> Option<Vec<Peer>> {
    let usable =
        |tier: &Vec<Peer>| tier.iter().copied().filter(|it| is_usable(it.incarnation)).collect();
    sources.iter().map(usable).find(|tier: &Vec<Peer>| !tier.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{ms, peer};

    impl PeerRequest for Peer {
        fn source(&self) -> Incarnation {
            self.incarnation
        }
    }

    #[test]
    fn a_source_that_is_heard_keeps_its_requests_and_a_silent_one_is_avoided() {
        let mut fetcher = Fetcher::new();
        for (key, source) in [('a', 1), ('b', 2), ('c', 1)] {
            fetcher.start(ms(0), key, peer(source));
        }
        fetcher.on_heard(ms(500), peer(2).incarnation);
        assert_eq!(fetcher.give_up(|_, since| since < ms(100)), ['a', 'c']);
        assert_eq!(fetcher.in_flight(), 1);

        let sources = [vec![peer(1)], vec![peer(2), peer(3)]];
        assert_eq!(best_tier(&sources, |it| !fetcher.avoids(it)), Some(sources[1].clone()));
        fetcher.stop_avoiding();
        assert_eq!(best_tier(&sources, |it| !fetcher.avoids(it)), Some(sources[0].clone()));
    }
}
