//! One round's all-reduce: a reduce-scatter followed by an all-gather.
//!
//! The gradient is cut into blocks, and each block has one *reducer* among the participants. Every
//! host sends its part of a block to the reducer. The reducer adds the parts in ascending order of
//! group, so the result does not depend on timing, and sends the sum to all other participants.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use spareline_host_core::{AllReduce, Blocks, Effect, Participants};
use spareline_protocol::{Generation, GroupId, Now, PeerMessage, Round, Step};

use crate::adder::Adder;

/// This host's contribution.
#[derive(Debug)]
struct Sent {
    at: Now,
    /// One gradient, or several in a replay that has to stand in for absent groups.
    gradients: Vec<(GroupId, Bytes)>,
}

#[derive(Debug)]
pub struct RoundOverTcp {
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
    /// When the latest part of a summed block came from each participant.
    delivered_at: Vec<Option<Now>>,
    /// The participants whose connection broke, so that frames to them may have been lost.
    to_resend: BTreeSet<usize>,
}

impl RoundOverTcp {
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

impl AllReduce for RoundOverTcp {
    fn sent_at(&self) -> Option<Now> {
        self.sent.as_ref().map(|sent| sent.at)
    }

    fn is_complete(&self) -> bool {
        self.missing == 0 && self.sent.is_some()
    }

    fn has_overflowed(&self) -> bool {
        self.has_overflowed
    }

    fn block(&self, block: usize) -> Option<Bytes> {
        self.sum[block].clone()
    }

    fn sum(&self) -> Option<Vec<Bytes>> {
        self.is_complete().then(|| self.sum.iter().flatten().cloned().collect())
    }

    fn needs_link(&self, now: Now, lull: Duration) -> bool {
        self.missing > 0 && self.sent_at().is_some_and(|at| now < at.max(self.received_at) + lull)
    }

    /// It takes at least two peers to tell a slow peer from a slow network.
    fn straggler(&self) -> Option<(GroupId, Duration)> {
        let delivered = |&(group, host): &(_, usize)| Some((self.delivered_at[host]?, group));
        let mut arrivals: Vec<_> = self.parts.iter().filter_map(delivered).collect();
        arrivals.sort_unstable();
        let &[.., (others_at, _), (last_at, group)] = &arrivals[..] else { return None };
        Some((group, last_at.saturating_sub(others_at.max(self.sent_at()?))))
    }

    fn awaited(&self, hosts: &Participants) -> BTreeSet<usize> {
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

    fn start(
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

    fn receive(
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
                // The lowest group is not late for having the carried blocks to send as well.
                if !self.blocks.is_carried(block) {
                    self.delivered_at[from] = Some(now);
                }
                self.add_part(hosts, from, (block, group), payload, out)
            }
            _ if self.blocks.reducer(block) == from => {
                self.missing -= usize::from(self.sum[block].replace(payload).is_none());
                true
            }
            _ => false,
        }
    }

    fn on_connection_lost(&mut self, host: usize) {
        self.to_resend.insert(host);
    }

    fn resend(&mut self, hosts: &Participants, out: &mut Vec<Effect>) {
        for host in std::mem::take(&mut self.to_resend) {
            self.send_parts(hosts, |reducer| reducer == host, out);
            let reduced =
                (0..self.blocks.count()).filter(|&it| self.blocks.reducer(it) == hosts.me);
            reduced.for_each(|block| self.send_sum(hosts, host, block, out));
        }
    }
}
