//! The built-in all-reduce over TCP: a reduce-scatter followed by an all-gather.
//!
//! The gradient is cut into blocks, and each block has one *reducer* among the participants. Every
//! host sends its part of a block to the reducer. The reducer adds the parts in ascending order of
//! group, so the result does not depend on timing, and sends the sum to all other participants.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use spareline_protocol::{Generation, GroupId, Now, PeerMessage, Round, Step};

use super::{adder::Adder, participants::Participants};
use crate::{blocks::Blocks, io::Effect};

/// This host's contribution.
#[derive(Debug)]
struct Sent {
    at: Now,
    /// One gradient, or several in a replay that has to stand in for absent groups.
    gradients: Vec<(GroupId, Bytes)>,
}

#[derive(Debug)]
pub struct AllReduce {
    generation: Generation,
    step: Step,
    blocks: Blocks,
    /// The groups in the sum in ascending order, each with the index of the host that computes it.
    parts: Vec<(GroupId, usize)>,
    /// Parts from faster peers are accepted before this host has sent its own.
    sent: Option<Sent>,
    /// The blocks that this host reduces, while some of their parts are missing.
    adders: BTreeMap<usize, Adder>,
    sum: Vec<Option<Bytes>>,
    missing: usize,
    has_overflowed: bool,
    /// When the latest frame came from any peer.
    received_at: Now,
    /// When the latest part came from each participant.
    delivered_at: Vec<Option<Now>>,
    /// The participants whose connection broke, so that frames to them may have been lost.
    to_resend: BTreeSet<usize>,
}

impl AllReduce {
    pub fn new(round: &Round, hosts: &Participants, blocks: Blocks) -> Self {
        let parts = round.parts();
        Self {
            generation: round.generation,
            step: round.step,
            blocks,
            parts: parts
                .filter_map(|(it, by)| Some((it.group, hosts.index_of_group(by)?)))
                .collect(),
            sent: None,
            adders: BTreeMap::new(),
            sum: vec![None; blocks.count()],
            missing: blocks.count(),
            has_overflowed: false,
            received_at: Now::ZERO,
            delivered_at: vec![None; hosts.count()],
            to_resend: BTreeSet::new(),
        }
    }

    /// When this host sent its gradient, if it has.
    pub fn sent_at(&self) -> Option<Now> {
        self.sent.as_ref().map(|sent| sent.at)
    }

    /// Whether this host has sent its gradient and holds the whole sum.
    pub fn is_complete(&self) -> bool {
        self.missing == 0 && self.sent.is_some()
    }

    /// Whether a block that this host reduces added up to an infinity. The sum then never completes.
    pub fn has_overflowed(&self) -> bool {
        self.has_overflowed
    }

    /// A block of the sum, as soon as this host has it.
    pub fn block(&self, block: usize) -> Option<Bytes> {
        self.sum[block].clone()
    }

    pub fn sum(&self) -> Option<Vec<Bytes>> {
        self.is_complete().then(|| self.sum.iter().flatten().cloned().collect())
    }

    /// Whether the exchange needs the network link, so that resync traffic must yield. After a
    /// `lull` it is only waiting for a peer, and the resync may be the one that replaces that peer.
    pub fn needs_link(&self, now: Now, lull: Duration) -> bool {
        self.missing > 0 && self.sent_at().is_some_and(|at| now < at.max(self.received_at) + lull)
    }

    /// The group whose parts came last, and how long after everyone else's. It takes at least two
    /// peers to tell a slow peer from a slow network.
    pub fn straggler(&self) -> Option<(GroupId, Duration)> {
        let delivered = |&(group, host): &(_, usize)| Some((self.delivered_at[host]?, group));
        let mut arrivals: Vec<_> = self.parts.iter().filter_map(delivered).collect();
        arrivals.sort_unstable();
        let &[.., (others_at, _), (last_at, group)] = &arrivals[..] else { return None };
        Some((group, last_at.saturating_sub(others_at.max(self.sent_at()?))))
    }

    /// The participants from which this host still needs a part or a summed block.
    pub fn awaited(&self, hosts: &Participants) -> BTreeSet<usize> {
        let mut awaited = BTreeSet::new();
        for block in (0..self.blocks.count()).filter(|&block| self.sum[block].is_none()) {
            awaited.insert(self.blocks.reducer(block));
            if self.blocks.reducer(block) == hosts.me {
                let has = |nth: usize| self.adders.get(&block).is_some_and(|adder| adder.has(nth));
                let missing = (0..self.part_count(block)).filter(|&nth| !has(nth));
                awaited.extend(missing.map(|nth| self.parts[nth].1));
            }
        }
        awaited.remove(&hosts.me);
        awaited
    }

    /// Sends this host's gradients to the reducers.
    pub fn start(
        &mut self,
        now: Now,
        hosts: &Participants,
        gradients: Vec<(GroupId, Bytes)>,
        out: &mut Vec<Effect>,
    ) {
        self.sent = Some(Sent { at: now, gradients });
        self.send_parts(hosts, |_| true, out);
        let local: Vec<_> = self.own_parts(|reducer| reducer == hosts.me).collect();
        for (block, group, payload) in local {
            self.add_part(hosts, hosts.me, (block, group), payload, out);
        }
    }

    /// Takes a frame of this round from the participant `from`. Returns false if that participant
    /// is not supposed to send such a frame.
    pub fn receive(
        &mut self,
        now: Now,
        hosts: &Participants,
        from: usize,
        message: &PeerMessage,
        payload: Bytes,
        out: &mut Vec<Effect>,
    ) -> bool {
        let (&PeerMessage::Part { block, .. } | &PeerMessage::Summed { block, .. }) = message
        else {
            return false;
        };
        let block = block as usize;
        if block >= self.blocks.count() || self.blocks.range(block).len() != payload.len() {
            return false;
        }
        self.received_at = now;
        match *message {
            PeerMessage::Part { group, .. } => {
                self.delivered_at[from] = Some(now);
                self.add_part(hosts, from, (block, group), payload, out)
            }
            _ if self.blocks.reducer(block) == from => {
                self.missing -= usize::from(self.sum[block].replace(payload).is_none());
                true
            }
            _ => false,
        }
    }

    pub fn on_connection_lost(&mut self, host: usize) {
        self.to_resend.insert(host);
    }

    /// Sends everything again to the participants whose connection broke.
    pub fn resend(&mut self, hosts: &Participants, out: &mut Vec<Effect>) {
        for host in std::mem::take(&mut self.to_resend) {
            self.send_parts(hosts, |reducer| reducer == host, out);
            let reduced =
                (0..self.blocks.count()).filter(|&it| self.blocks.reducer(it) == hosts.me);
            reduced.for_each(|block| self.send_sum(hosts, host, block, out));
        }
    }

    fn add_part(
        &mut self,
        hosts: &Participants,
        from: usize,
        (block, group): (usize, GroupId),
        payload: Bytes,
        out: &mut Vec<Effect>,
    ) -> bool {
        let count = self.part_count(block);
        let nth = self.parts[..count].binary_search(&(group, from));
        let Some(nth) = nth.ok().filter(|_| self.blocks.reducer(block) == hosts.me) else {
            return false;
        };
        if self.sum[block].is_some() {
            return true;
        }
        let adder = self.adders.entry(block).or_insert_with(|| Adder::new(count));
        adder.take(nth, payload);
        if adder.is_complete() {
            self.sum[block] = self.adders.remove(&block).and_then(Adder::finish);
            match self.sum[block] {
                Some(_) => self.missing -= 1,
                None => self.has_overflowed = true,
            }
            // Each reducer starts with a different host, so that no host is served last by all.
            hosts.others().for_each(|host| self.send_sum(hosts, host, block, out));
        }
        true
    }

    /// A carried block has only one part, that of the lowest group.
    fn part_count(&self, block: usize) -> usize {
        if self.blocks.is_carried(block) { 1 } else { self.parts.len() }
    }

    /// This host's parts of the blocks whose reducers `to` selects.
    fn own_parts(
        &self,
        to: impl Fn(usize) -> bool,
    ) -> impl Iterator<Item = (usize, GroupId, Bytes)> {
        let gradients = self.sent.as_ref().map_or(&[][..], |sent| &sent.gradients);
        let blocks = (0..self.blocks.count()).filter(move |&block| to(self.blocks.reducer(block)));
        blocks.flat_map(move |block| {
            let counts = move |group| !self.blocks.is_carried(block) || group == self.parts[0].0;
            let counted = gradients.iter().filter(move |(group, _)| counts(*group));
            counted.map(move |(group, it)| (block, *group, it.slice(self.blocks.range(block))))
        })
    }

    fn send_parts(&self, hosts: &Participants, to: impl Fn(usize) -> bool, out: &mut Vec<Effect>) {
        for (block, group, payload) in self.own_parts(|host| host != hosts.me && to(host)) {
            let peer = hosts.peer(self.blocks.reducer(block));
            let (step, block) = (self.step, block as u32);
            let message = PeerMessage::Part { generation: self.generation, step, block, group };
            out.push(Effect::ToPeer { peer, message, payload });
        }
    }

    /// Sends a block of the sum, if this host has it.
    fn send_sum(&self, hosts: &Participants, to: usize, block: usize, out: &mut Vec<Effect>) {
        if let Some(payload) = self.sum[block].clone() {
            let (step, block) = (self.step, block as u32);
            let message = PeerMessage::Summed { generation: self.generation, step, block };
            out.push(Effect::ToPeer { peer: hosts.peer(to), message, payload });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{float, layout, ms, sent, view};

    /// The host of group 0, which reduces the only block, in a round of two groups.
    fn reducer() -> (AllReduce, Participants) {
        let view = view(&[0, 1], 5);
        let hosts = Participants::new(&view, GroupId(0)).unwrap();
        (AllReduce::new(&view.round, &hosts, Blocks::new(&layout(), 2, 0)), hosts)
    }

    fn part(group: u32) -> PeerMessage {
        PeerMessage::Part {
            generation: Generation(1),
            step: Step(5),
            block: 0,
            group: GroupId(group),
        }
    }

    #[test]
    fn a_reducer_adds_the_parts_and_sends_the_sum_again_after_a_lost_connection() {
        let ((mut reducer, hosts), mut out) = (reducer(), Vec::new());
        assert!(!reducer.receive(ms(0), &hosts, 1, &part(0), float(9.0), &mut out));
        assert!(reducer.receive(ms(0), &hosts, 1, &part(1), float(2.0), &mut out));
        assert_eq!(reducer.sum(), None);
        reducer.start(ms(0), &hosts, vec![(GroupId(0), float(1.0))], &mut out);
        assert_eq!(reducer.sum(), Some(vec![float(3.0)]));

        let first = sent(&mut out);
        reducer.on_connection_lost(1);
        reducer.resend(&hosts, &mut out);
        assert_eq!((first.len(), sent(&mut out)), (1, first));
    }

    #[test]
    fn an_exchange_that_only_waits_for_a_peer_frees_the_link() {
        let ((mut reducer, hosts), lull) = (reducer(), ms(200));
        assert!(!reducer.needs_link(ms(0), lull));
        reducer.start(ms(1000), &hosts, vec![(GroupId(0), float(1.0))], &mut Vec::new());
        assert_eq!([1100, 1300].map(|now| reducer.needs_link(ms(now), lull)), [true, false]);
        assert_eq!(reducer.awaited(&hosts), BTreeSet::from([1]));
    }
}
