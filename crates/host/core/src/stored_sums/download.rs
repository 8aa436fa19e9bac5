//! Fetches the blocks of one stored sum, each stripe from one holder at a time.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use spareline_protocol::{Incarnation, Now, Peer, StoredBlock, SumFile, SumSource};

use crate::{blocks::Blocks, view::ClusterView};

/// The most blocks that one holder owes this host of one stripe at a time.
pub const WINDOW_BLOCKS: usize = 32;

/// A file, the size of its largest block, and the blocks that are wanted from it.
pub type Request = (SumFile, u32, Vec<u32>);

/// Whom a download may ask.
#[derive(Debug, Default)]
pub struct Holders {
    /// Where the leader says that the files of this host's lane are.
    pub sources: Vec<SumSource>,
    /// Holders that have let a request time out in this replay. Others are asked first.
    pub slow: BTreeSet<Incarnation>,
}

impl Holders {
    /// The hosts that have a file. Hosts with different `turn`s begin with different holders.
    pub fn of(&self, file: SumFile, turn: usize) -> Vec<Peer> {
        let has_file = |it: &&SumSource| it.spans.iter().any(|it| it.file(file.step) == Some(file));
        let mut holders = Vec::from_iter(self.sources.iter().filter(has_file).map(|it| it.holder));
        let first = turn.checked_rem(holders.len()).unwrap_or(0);
        holders.rotate_left(first);
        holders
    }

    /// The participant that reads this stripe for a gather: one that has it on its own disk, if any has.
    fn reader(&self, file: SumFile, participants: &[Peer]) -> Option<Peer> {
        let (mut holders, turn) = (self.of(file, 0), file.stripe.index as usize);
        holders.retain(|it| participants.contains(it));
        let choices = if holders.is_empty() { participants } else { &holders };
        choices.get(turn.checked_rem(choices.len())?).copied()
    }
}

#[derive(Debug, Default)]
struct Stripe {
    /// The blocks that nobody has been asked for, in descending order.
    unrequested: Vec<u32>,
    /// The holder that is being asked, and when it was last heard.
    holder: Option<(Peer, Now)>,
    /// The blocks that this holder owes.
    requested: BTreeSet<u32>,
    /// The holders that have failed since the host last started over with this stripe.
    failed: BTreeSet<Incarnation>,
    /// Whether every holder had failed at the last look.
    is_unreadable: bool,
    /// Whether another participant reads it for a gather.
    is_left_to_peer: bool,
}

impl Stripe {
    fn give_up_holder(&mut self) {
        self.failed.extend(self.holder.take().map(|(peer, _)| peer.incarnation));
        self.unrequested.extend(std::mem::take(&mut self.requested).into_iter().rev());
    }
}

#[derive(Debug)]
pub struct Download {
    pub layout: Blocks,
    block_bytes_max: usize,
    stripes: BTreeMap<SumFile, Stripe>,
    blocks: Vec<Option<StoredBlock>>,
    pub missing: usize,
    /// The fewest blocks that were missing when the host reported the sum as unreadable.
    pub reported_missing: Option<usize>,
    /// After every holder of a stripe has failed, no request is sent before this time.
    pub retry_at: Now,
}

impl Download {
    pub fn new(layout: Blocks, files: impl Iterator<Item = SumFile>) -> Self {
        let stripes = files.map(|file| (file, Stripe::default())).collect();
        let mut it = Self {
            layout,
            block_bytes_max: layout.bytes_max(),
            stripes,
            blocks: Vec::new(),
            missing: 0,
            reported_missing: None,
            retry_at: Now::ZERO,
        };
        it.start_over();
        it
    }

    pub fn start_over(&mut self) {
        self.blocks = vec![None; self.layout.count()];
        self.missing = self.blocks.len();
        for (file, stripe) in &mut self.stripes {
            stripe.give_up_holder();
            let blocks = (file.stripe.index..self.missing as u32).step_by(file.stripe.of as usize);
            stripe.unrequested = blocks.rev().collect();
        }
    }

    pub fn files(&self) -> impl Iterator<Item = SumFile> {
        self.stripes.keys().copied()
    }

    /// The answers to open requests will be dropped.
    pub fn interrupt(&mut self) {
        for stripe in self.stripes.values_mut() {
            stripe.give_up_holder();
            stripe.failed.clear();
        }
    }

    /// The whole sum, if all blocks are here and add up to this checksum.
    pub fn take_sum(&mut self, logged: u32) -> Option<Vec<Bytes>> {
        let checksums = self.blocks.iter().flatten().map(|it| it.checksum);
        let is_whole = self.missing == 0 && checksums.fold(0, u32::wrapping_add) == logged;
        is_whole.then(|| self.blocks.drain(..).flatten().map(|it| it.bytes).collect())
    }

    /// Leaves each stripe to the one of these hosts that reads it for a gather. Without any, this host
    /// fetches all stripes.
    pub fn share_among(&mut self, participants: &[Peer], me: Peer, holders: &Holders) {
        for (&file, stripe) in &mut self.stripes {
            stripe.is_left_to_peer = holders.reader(file, participants).is_some_and(|it| it != me);
        }
    }

    /// Whether this host's share of a gather is here, or lacks only stripes whose holders have failed.
    pub fn has_share(&self) -> bool {
        let is_whole = |it: &Stripe| it.unrequested.is_empty() && it.requested.is_empty();
        self.stripes.values().all(|it| it.is_left_to_peer || it.is_unreadable || is_whole(it))
    }

    /// Whether the leader has named no holder of some stripe that this host is to fetch.
    pub fn lacks_holder(&self, holders: &Holders) -> bool {
        let is_open =
            |it: &Stripe| !it.is_left_to_peer && !it.unrequested.is_empty() && it.holder.is_none();
        self.stripes.iter().any(|(&file, it)| is_open(it) && holders.of(file, 0).is_empty())
    }

    /// The blocks of that share, by number. `whole` has the sum if that has been taken.
    pub fn share(&self, whole: Option<&[Bytes]>) -> Vec<(usize, Bytes)> {
        let files = self.stripes.iter().filter(|(_, it)| !it.is_left_to_peer).map(|it| it.0.stripe);
        let numbers =
            files.flat_map(|it| (it.index as usize..self.layout.count()).step_by(it.of as usize));
        let bytes = |block: usize| match whole {
            Some(sum) => Some(sum[block].clone()),
            None => self.blocks[block].as_ref().map(|it| it.bytes.clone()),
        };
        numbers.filter_map(|block| Some((block, bytes(block)?))).collect()
    }

    /// Whether some block that this host needs has yet to be asked for.
    pub fn has_unrequested(&self) -> bool {
        self.stripes.values().any(|it| !it.is_left_to_peer && !it.unrequested.is_empty())
    }

    /// Adds the requests that are due, but none beyond `bytes_max` for the whole sum. Returns whether every
    /// holder of some stripe has failed.
    pub fn request(
        &mut self,
        now: Now,
        view: &ClusterView,
        holders: &Holders,
        bytes_max: usize,
        requests: &mut Vec<(Peer, Request)>,
    ) -> bool {
        let is_due = |it: &Stripe| {
            !it.is_left_to_peer
                && !it.unrequested.is_empty()
                && it.requested.len() <= WINDOW_BLOCKS / 2
        };
        if now < self.retry_at || !self.stripes.values().any(is_due) {
            return false;
        }
        let (turn, block_bytes) =
            (view.slot().map_or(0, |slot| slot.group.index()), self.block_bytes_max);
        let unrequested: usize = self.stripes.values().map(|it| it.unrequested.len()).sum();
        let mut room =
            (bytes_max / block_bytes.max(1)).saturating_sub(self.blocks.len() - unrequested);
        let mut is_unreadable = false;
        for (&file, stripe) in self.stripes.iter_mut().filter(|(_, it)| is_due(it)) {
            if room == 0 {
                break;
            }
            if stripe.holder.is_none() {
                let mut choices = holders.of(file, turn);
                choices.retain(|peer| !stripe.failed.contains(&peer.incarnation));
                choices
                    .sort_by_key(|it| (*it != view.me(), holders.slow.contains(&it.incarnation)));
                stripe.holder = choices.first().map(|&peer| (peer, now));
            }
            stripe.is_unreadable = stripe.holder.is_none() && !stripe.failed.is_empty();
            let Some((holder, heard_at)) = &mut stripe.holder else {
                // If the leader has named no holder at all, it knows that the file is missing.
                is_unreadable |= stripe.is_unreadable;
                stripe.failed.clear();
                continue;
            };
            if stripe.requested.is_empty() {
                *heard_at = now;
            }
            let count = room.min(WINDOW_BLOCKS - stripe.requested.len());
            let wanted =
                Vec::from_iter(std::iter::from_fn(|| stripe.unrequested.pop()).take(count));
            room -= wanted.len();
            stripe.requested.extend(&wanted);
            requests.push((*holder, (file, block_bytes as u32, wanted)));
        }
        is_unreadable
    }

    /// A block counts even if its request has timed out. On a busy link the answers to the next
    /// request would queue behind it, and come later still.
    pub fn on_block(&mut self, from: Incarnation, file: SumFile, it: &StoredBlock) {
        let Some(stripe) = self.stripes.get_mut(&file) else { return };
        let block = it.block as usize;
        if self.blocks.get(block).is_none_or(Option::is_some)
            || it.block % file.stripe.of != file.stripe.index
        {
            return;
        }
        if self.layout.range(block).len() != it.bytes.len() {
            return self.on_refused(from, file);
        }
        if !stripe.requested.remove(&it.block) {
            stripe.unrequested.retain(|&other| other != it.block);
        }
        self.blocks[block] = Some(it.clone());
        self.missing -= 1;
    }

    /// A holder answers in order, so any data from it shows that it is at work on all of its stripes.
    pub fn on_heard(&mut self, now: Now, from: Incarnation) {
        let holders = self.stripes.values_mut().filter_map(|stripe| stripe.holder.as_mut());
        holders.filter(|(peer, _)| peer.incarnation == from).for_each(|(_, at)| *at = now);
    }

    pub fn on_refused(&mut self, from: Incarnation, file: SumFile) {
        let is_asked = |it: &&mut Stripe| it.holder.is_some_and(|it| it.0.incarnation == from);
        self.stripes.get_mut(&file).filter(is_asked).into_iter().for_each(Stripe::give_up_holder);
    }

    /// Gives up on the holders that owe blocks and are lost, given when each was last heard. They go
    /// into `slow`.
    pub fn give_up(
        &mut self,
        is_lost: impl Fn(Incarnation, Now) -> bool,
        slow: &mut BTreeSet<Incarnation>,
    ) {
        for stripe in self.stripes.values_mut().filter(|it| !it.requested.is_empty()) {
            if let Some((peer, _)) = stripe.holder.filter(|(it, at)| is_lost(it.incarnation, *at)) {
                slow.insert(peer.incarnation);
                stripe.give_up_holder();
            }
        }
    }
}
