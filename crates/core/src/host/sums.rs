//! The sums of settled steps: those that the host has yet to apply, and the last few that it
//! keeps for others.
//!
//! A host outside the roster *pulls* each sum after its commit. So the exchange never waits for
//! it, it never sees a sum that could still be aborted, and its traffic falls in the time when
//! the roster computes.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use spareline_protocol::{Incarnation, Now, Peer, PeerMessage, Slot, StateId, Step, StepRecord};

use super::{Blocks, Effect, Layout, Sum};

/// Small sums are kept for several steps, so that a short absence needs no resync.
const KEPT_BYTES: usize = 2 << 20;
/// But no more than a capped link sends in two seconds: a follower asks for all of them at once,
/// and the gradients of the next step queue behind them.
const KEPT_BYTES_PER_MBIT: u64 = 250_000;
const BACKLOG_BYTES: usize = 12 << 20;
const STEPS_MAX: usize = 64;
/// Donors that stay silent this often may be dead. The state can still be had from the others.
const RETRIES_MAX: u32 = 8;
const SHUNNED_FOR: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(super) struct Settled {
    pub record: StepRecord,
    pub at: StateId,
    /// The slot in which this host voted for the step, if it did.
    pub voted_as: Option<Slot>,
    cut: Blocks,
    blocks: Vec<Option<Bytes>>,
    missing: usize,
    /// The donors that were asked, each with its blocks and when it was last heard.
    asked: BTreeMap<Incarnation, (Vec<u32>, Now)>,
    lacking: BTreeSet<Incarnation>,
    tardy: BTreeSet<Incarnation>,
    /// How often only tardy donors were left to ask, since a block last came.
    retries: u32,
}

impl Settled {
    pub fn new(record: StepRecord, at: StateId, cut: Blocks, staged: Option<(Slot, Sum)>) -> Self {
        let (voted_as, blocks, missing) = match staged {
            Some((slot, sum)) => (Some(slot), sum.blocks.into_iter().map(Some).collect(), 0),
            None => (None, vec![None; cut.count()], cut.count()),
        };
        let (asked, lacking, tardy) = Default::default();
        Self { record, at, voted_as, cut, blocks, missing, asked, lacking, tardy, retries: 0 }
    }

    pub fn sum(&self) -> Option<Sum> {
        let blocks = || self.blocks.iter().flatten().cloned().collect();
        (self.missing == 0)
            .then(|| Sum { blocks: blocks(), count: self.record.groups.len() as u32 })
    }

    /// Deals the blocks that nobody has been asked for to the best of `donors`. False if none of
    /// them has this sum.
    fn ask(&mut self, now: Now, donors: &[Vec<Peer>], out: &mut Vec<Effect>) -> bool {
        let mut wanted: Vec<bool> = self.blocks.iter().map(Option::is_none).collect();
        self.asked
            .values()
            .flat_map(|(blocks, _)| blocks)
            .for_each(|&block| wanted[block as usize] = false);
        let wanted: Vec<u32> =
            (0..).zip(wanted).filter_map(|(block, is)| is.then_some(block)).collect();
        if wanted.is_empty() {
            return true;
        }
        let able = |tardy: &BTreeSet<_>| {
            let is_able = |peer: &&Peer| {
                !self.lacking.contains(&peer.incarnation) && !tardy.contains(&peer.incarnation)
            };
            let tiers = donors.iter().map(|tier| tier.iter().filter(is_able).copied().collect());
            tiers.into_iter().find(|tier: &Vec<Peer>| !tier.is_empty())
        };
        let prompt = able(&self.tardy);
        let may_retry = self.retries < RETRIES_MAX;
        let retries = self.retries + u32::from(prompt.is_none());
        let Some(able) = prompt.or_else(|| able(&BTreeSet::new()).filter(|_| may_retry)) else {
            return false;
        };
        self.retries = retries;
        for nth in 0..able.len().min(wanted.len()) {
            // Where it can, it asks the block's reducer, with which it is connected already.
            let peer = able[(self.cut.reducer(0) + nth) % able.len()];
            let blocks: Vec<_> = wanted.iter().copied().skip(nth).step_by(able.len()).collect();
            self.asked.entry(peer.incarnation).or_insert((Vec::new(), now)).0.extend(&blocks);
            let message = PeerMessage::WantSum { at: self.at, blocks };
            out.push(Effect::ToPeer { peer, message, payload: Bytes::new() });
        }
        true
    }
}

#[derive(Debug, Default)]
pub(super) struct Sums {
    /// Consecutive steps, oldest first.
    steps: VecDeque<Settled>,
    /// Some blocks may have nobody asked for them.
    has_gaps: bool,
    /// Donors that let a request time out, and when. Each sum would else wait for them again.
    shunned: BTreeMap<Incarnation, Now>,
}

impl Sums {
    /// How many steps a host may lag behind before it gives up and resyncs.
    pub fn backlog_max(layout: &Layout) -> u64 {
        (BACKLOG_BYTES / layout.gradient_bytes().max(1)).clamp(3, STEPS_MAX) as u64
    }

    /// Steps can be so short that a host has fallen too far behind before any request times out.
    /// The donors that have sent nothing of the oldest open sum are then taken for the cause.
    pub fn shun_debtors(&mut self, now: Now) {
        let Some(oldest) = self.steps.iter().find(|settled| settled.missing > 0) else { return };
        let is_missing = |&block: &u32| oldest.blocks[block as usize].is_none();
        let debtors = oldest.asked.iter().filter(|(_, (blocks, _))| blocks.iter().all(is_missing));
        self.shunned.extend(debtors.map(|(&donor, _)| (donor, now)));
    }

    /// Who was slow to answer is remembered: that may be why the sums were not to be had.
    pub fn clear(&mut self) {
        *self = Self { shunned: std::mem::take(&mut self.shunned), ..Self::default() };
    }

    /// The sums up to the first that is incomplete.
    pub fn without_gaps(mut self) -> Self {
        let whole = self.steps.iter().take_while(|settled| settled.missing == 0).count();
        self.steps.truncate(whole);
        Self { has_gaps: false, ..self }
    }

    pub fn push(&mut self, mut settled: Settled) {
        settled.tardy.extend(self.shunned.keys());
        self.has_gaps |= settled.missing > 0;
        self.steps.push_back(settled);
    }

    /// Lets go of the oldest sums up to the step that the state is at.
    pub fn trim(&mut self, applied: Step, layout: &Layout, link_mbit: u64) {
        let kept_bytes = match link_mbit.saturating_mul(KEPT_BYTES_PER_MBIT) {
            0 => KEPT_BYTES,
            bytes => bytes.min(KEPT_BYTES as u64) as usize,
        };
        let kept = (kept_bytes / layout.gradient_bytes().max(1)).clamp(1, STEPS_MAX);
        while self.steps.front().is_some_and(|oldest| {
            oldest.at.step <= applied && (self.steps.len() > kept || oldest.missing > 0)
        }) {
            self.steps.pop_front();
        }
    }

    pub fn get(&self, step: Step) -> Option<&Settled> {
        self.steps.iter().rev().find(|settled| settled.at.step == step)
    }

    fn find(&mut self, at: StateId) -> Option<&mut Settled> {
        self.steps.iter_mut().rev().find(|settled| settled.at == at)
    }

    /// The last step that a state at `step` can be brought to with the sums at hand.
    pub fn reach(&self, step: Step) -> Step {
        let later = self.steps.iter().filter(|settled| settled.at.step > step);
        later.take_while(|settled| settled.missing == 0).last().map_or(step, |last| last.at.step)
    }

    pub fn has_gaps(&self) -> bool {
        self.has_gaps
    }

    /// Asks for what is missing, preferring earlier tiers of `donors`. False if some sum is not
    /// to be had.
    pub fn ask(&mut self, now: Now, donors: &[Vec<Peer>], out: &mut Vec<Effect>) -> bool {
        self.has_gaps = false;
        let mut open = self.steps.iter_mut().filter(|settled| settled.missing > 0);
        open.all(|settled| settled.ask(now, donors, out))
    }

    /// Stops waiting for the donors that `is_lost` picks, given when each was last heard, and
    /// names them.
    pub fn give_up_on(&mut self, is_lost: impl Fn(Incarnation, Now) -> bool) -> Vec<Incarnation> {
        let mut all_lost = Vec::new();
        for settled in self.steps.iter_mut().filter(|settled| settled.missing > 0) {
            let lost = settled.asked.extract_if(.., |&donor, (blocks, heard_at)| {
                blocks.iter().any(|&block| settled.blocks[block as usize].is_none())
                    && is_lost(donor, *heard_at)
            });
            let lost: Vec<_> = lost.map(|(donor, _)| donor).collect();
            self.has_gaps |= !lost.is_empty();
            settled.tardy.extend(&lost);
            all_lost.extend(lost);
        }
        all_lost
    }

    pub fn expire(&mut self, now: Now, patience: Duration) {
        self.shunned.retain(|_, since| now < *since + SHUNNED_FOR);
        let silent = self.give_up_on(|_, heard_at| now > heard_at + patience);
        self.shunned.extend(silent.into_iter().map(|donor| (donor, now)));
    }

    pub fn on_block(
        &mut self,
        now: Now,
        from: Incarnation,
        at: StateId,
        block: usize,
        payload: Bytes,
    ) {
        // A donor works through its requests in order. A block shows that it has not got to the
        // later steps yet, but the answers for earlier ones may have been lost.
        let later = self.steps.iter_mut().filter(|settled| settled.at.step >= at.step);
        later
            .filter_map(|settled| settled.asked.get_mut(&from))
            .for_each(|(_, heard_at)| *heard_at = now);
        if let Some(settled) = self.find(at)
            && (settled.asked.contains_key(&from) || settled.tardy.contains(&from))
            && settled.blocks.get(block).is_some_and(Option::is_none)
            && settled.cut.range(block).len() == payload.len()
        {
            settled.blocks[block] = Some(payload);
            (settled.missing, settled.retries) = (settled.missing - 1, 0);
        }
    }

    pub fn on_refusal(&mut self, from: Incarnation, at: StateId) {
        if let Some(settled) = self.find(at) {
            settled.asked.remove(&from);
            settled.lacking.insert(from);
            self.has_gaps = true;
        }
    }

    pub fn serve(&mut self, peer: Peer, at: StateId, blocks: &[u32], out: &mut Vec<Effect>) {
        let Some(settled) = self.find(at).filter(|settled| settled.missing == 0) else {
            let message = PeerMessage::NoSum { at };
            return out.push(Effect::ToPeer { peer, message, payload: Bytes::new() });
        };
        for &block in blocks.iter().take(settled.blocks.len()) {
            if let Some(Some(payload)) = settled.blocks.get(block as usize).cloned() {
                out.push(Effect::ToPeer { peer, message: PeerMessage::Sum { at, block }, payload });
            }
        }
    }
}
