//! The hosts that may be given a slot, indexed so that thousands of slots fill in one pass.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;

use spareline_protocol::{DomainId, HostId, Rank};

use super::Spare;

/// A host in the pool. The order is by domain, and within a domain from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Candidate {
    pub domain: DomainId,
    /// Whether the host has a slot in a broken segment, and would lose its state by taking another
    /// rank.
    pub assigned: bool,
    pub failure_count: u32,
    pub holds: Option<Rank>,
    pub host: HostId,
}

impl From<&Spare> for Candidate {
    fn from(&Spare { host, domain, holds, failure_count, .. }: &Spare) -> Self {
        Self { domain, assigned: false, failure_count, holds, host }
    }
}

/// One domain's part of the pool.
struct DomainPool {
    domain: DomainId,
    /// The indices of the domain's candidates. The first one has not been taken yet.
    range: Range<usize>,
    left: usize,
}

/// Ranks a domain as a lender: first by the failure count of its best host, then by how many hosts
/// it has left.
type Offer = (Reverse<u32>, usize, Reverse<usize>);

pub(super) struct Pool {
    candidates: Vec<Candidate>,
    taken: Vec<bool>,
    domain_pools: Vec<DomainPool>,
    holders: BTreeMap<Rank, Vec<usize>>,
    /// Built when the first host is borrowed. An entry may be stale, but never ranks its domain too
    /// low.
    offers: Option<BinaryHeap<Offer>>,
}

impl Pool {
    pub fn new(candidates: impl Iterator<Item = Candidate>) -> Self {
        let mut candidates: Vec<_> = candidates.collect();
        candidates.sort();
        let mut start = 0;
        let to_pool = |same: &[Candidate]| {
            start += same.len();
            DomainPool {
                domain: same[0].domain,
                range: start - same.len()..start,
                left: same.len(),
            }
        };
        let domain_pools = candidates.chunk_by(|a, b| a.domain == b.domain).map(to_pool).collect();
        let mut holders = BTreeMap::<_, Vec<_>>::new();
        for (index, candidate) in candidates.iter().enumerate() {
            if let Some(rank) = candidate.holds {
                holders.entry(rank).or_default().push(index);
            }
        }
        Self {
            taken: vec![false; candidates.len()],
            candidates,
            domain_pools,
            holders,
            offers: None,
        }
    }

    /// How many hosts each domain has left, in the order of the domains.
    pub fn counts_by_domain(&self) -> impl Iterator<Item = (DomainId, usize)> {
        self.domain_pools.iter().map(|domain_pool| (domain_pool.domain, domain_pool.left))
    }

    pub fn left_in(&self, domain: DomainId) -> usize {
        self.domain_pool(domain).map_or(0, |domain_pool| self.domain_pools[domain_pool].left)
    }

    /// The hosts that have not been taken.
    pub fn rest(&self) -> impl Iterator<Item = Candidate> {
        let entries = self.candidates.iter().zip(&self.taken);
        entries.filter(|&(_, &taken)| !taken).map(|(&candidate, _)| candidate)
    }

    /// Takes the best host of one domain.
    pub fn take_from(&mut self, domain: DomainId) -> Option<HostId> {
        let index = self.domain_pools[self.domain_pool(domain)?].range.clone().next()?;
        Some(self.take(index))
    }

    /// Takes the best host that holds a rank's state, from one domain or from any.
    pub fn take_holder(&mut self, rank: Rank, domain: Option<DomainId>) -> Option<HostId> {
        self.take_holder_if(rank, |holder| domain.is_none_or(|domain| holder.domain == domain))
    }

    pub fn take_holder_if(
        &mut self,
        rank: Rank,
        fits: impl Fn(&Candidate) -> bool,
    ) -> Option<HostId> {
        let holders = self.holders.get(&rank)?.iter().copied();
        let fit = holders.filter(|&index| !self.taken[index] && fits(&self.candidates[index]));
        let best = fit.min_by_key(|&index| self.candidates[index].failure_count)?;
        Some(self.take(best))
    }

    /// Takes a host from the domain that ranks highest as a lender.
    pub fn take_borrowed(&mut self) -> Option<(HostId, DomainId)> {
        let mut offers = self.offers.take().unwrap_or_else(|| {
            (0..self.domain_pools.len()).filter_map(|domain_pool| self.offer(domain_pool)).collect()
        });
        let loan = loop {
            let offer @ (_, _, Reverse(domain_pool)) = offers.pop()?;
            let current = self.offer(domain_pool);
            offers.extend(current);
            if current == Some(offer) {
                let DomainPool { domain, ref range, .. } = self.domain_pools[domain_pool];
                break (self.take(range.start), domain);
            }
        };
        self.offers = Some(offers);
        Some(loan)
    }

    fn offer(&self, index: usize) -> Option<Offer> {
        let domain_pool = &self.domain_pools[index];
        let best = self.candidates[domain_pool.range.clone()].first()?;
        Some((Reverse(best.failure_count), domain_pool.left, Reverse(index)))
    }

    fn domain_pool(&self, domain: DomainId) -> Option<usize> {
        self.domain_pools.binary_search_by_key(&domain, |domain_pool| domain_pool.domain).ok()
    }

    fn take(&mut self, index: usize) -> HostId {
        let Candidate { host, domain, .. } = self.candidates[index];
        self.taken[index] = true;
        let domain_pool =
            self.domain_pool(domain).expect("every candidate belongs to a domain's pool");
        let domain_pool = &mut self.domain_pools[domain_pool];
        domain_pool.left -= 1;
        while !domain_pool.range.is_empty() && self.taken[domain_pool.range.start] {
            domain_pool.range.start += 1;
        }
        host
    }
}
