//! Fetches the blocks of one stored sum, each stripe from one host at a time.
//!
//! A host reads a stripe from its own disk if it can, and otherwise asks its *relay*: the neighbour in the
//! `trees` that is nearer to the stripe's reader. It turns to the other disks only if that fails.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use spareline_protocol::{Incarnation, Now, Peer, PeerMessage, StoredBlock, SumFile, SumSource};

use crate::{blocks::Blocks, trees::Trees, view::ClusterView};

/// The most blocks that one holder owes this host of one stripe at a time.
pub const WINDOW_BLOCKS: usize = 32;

/// Whom a download may ask.
#[derive(Debug, Default)]
pub struct Holders {
    /// Where the leader says that the files of this host's lane are.
    pub sources: Vec<SumSource>,
    /// Holders that have let a request time out in this replay. Others are asked first.
    pub slow: BTreeSet<Incarnation>,
    pub trees: Trees,
    /// Relays that have let a request time out. They are passed over until they are heard again.
    pub silent: BTreeSet<Incarnation>,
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

    /// The participant that reads this stripe for the others: one that has it on its own disk, if any has. There is
    /// none until the leader has named a holder, which it may do only after it has announced the round.
    fn reader(&self, file: SumFile) -> Option<Peer> {
        let (mut holders, turn) = (self.of(file, 0), file.stripe.index as usize);
        let participants = holders.first().map(|_| &self.trees.hosts)?;
        holders.retain(|it| participants.contains(it));
        let choices = if holders.is_empty() { participants } else { &holders };
        choices.get(turn.checked_rem(choices.len())?).copied()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Supplier {
    Holder(Peer),
    Relay(Peer),
}

impl Supplier {
    fn peer(self) -> Peer {
        let (Self::Holder(peer) | Self::Relay(peer)) = self;
        peer
    }
}

#[derive(Debug, Default)]
struct Stripe {
    /// The blocks that nobody has been asked for, in descending order.
    unrequested: Vec<u32>,
    relay: Option<Peer>,
    /// Who is being asked, and when that host was last heard.
    asked: Option<(Supplier, Now)>,
    /// The blocks that it owes.
    requested: BTreeSet<u32>,
    /// Whether those are asked for again, so that the wait for them goes on.
    is_redialling: bool,
    /// Those that have failed since the host last started over with this stripe.
    failed: Vec<Supplier>,
    /// Whether every holder had failed at the last look.
    is_unreadable: bool,
    /// Whether another participant reads it for a gather.
    is_left_to_peer: bool,
}

impl Stripe {
    fn give_up_supplier(&mut self) {
        self.failed.extend(self.asked.take().map(|(supplier, _)| supplier));
        self.unrequested.extend(std::mem::take(&mut self.requested).into_iter().rev());
    }

    fn awaits_relay(&self) -> bool {
        matches!(self.asked, Some((Supplier::Relay(_), _))) && !self.requested.is_empty()
    }

    fn is_asking(&self, host: Incarnation) -> bool {
        self.asked.is_some_and(|(supplier, _)| supplier.peer().incarnation == host)
    }

    /// The best that has not failed. Nobody is asked for a file that the leader knows to be missing.
    fn next_supplier(
        &self,
        file: SumFile,
        view: &ClusterView,
        holders: &Holders,
    ) -> Option<Supplier> {
        let mut disks = holders.of(file, view.slot().map_or(0, |slot| slot.group.index()));
        disks.sort_by_key(|it| (*it != view.me(), holders.slow.contains(&it.incarnation)));
        let (own, others) = disks.split_at(usize::from(*disks.first()? == view.me()));
        let [own, others] = [own, others].map(|it| it.iter().copied().map(Supplier::Holder));
        let relay = self.relay.filter(|it| !holders.silent.contains(&it.incarnation));
        own.chain(relay.map(Supplier::Relay)).chain(others).find(|it| !self.failed.contains(it))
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
            stripe.give_up_supplier();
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
            stripe.give_up_supplier();
            stripe.failed.clear();
        }
    }

    /// The whole sum, if all blocks are here and add up to this checksum.
    pub fn sum(&self, logged: u32) -> Option<Vec<Bytes>> {
        let checksums = self.blocks.iter().flatten().map(|it| it.checksum);
        let is_whole = self.missing == 0 && checksums.fold(0, u32::wrapping_add) == logged;
        is_whole.then(|| self.blocks.iter().flatten().map(|it| it.bytes.clone()).collect())
    }

    pub fn block(&self, number: u32) -> Option<&StoredBlock> {
        self.blocks.get(number as usize)?.as_ref()
    }

    /// Whether this file is a part of the sum, and whether anybody is left to ask for it.
    pub fn is_readable(&self, file: SumFile) -> Option<bool> {
        self.stripes.get(&file).map(|it| !it.is_unreadable)
    }

    /// Finds each stripe's relay. For a gather, a stripe that has one is left to its reader.
    pub fn route(&mut self, holders: &Holders, is_gathered: bool) {
        for (&file, stripe) in &mut self.stripes {
            let relay = holders.reader(file).and_then(|it| holders.trees.relay(file, it));
            // Two hosts that kept their relays of different trees could wait for each other.
            if matches!(stripe.asked, Some((Supplier::Relay(it), _)) if Some(it) != relay) {
                stripe.give_up_supplier();
                stripe.failed.pop();
            }
            (stripe.relay, stripe.is_left_to_peer) = (relay, is_gathered && relay.is_some());
        }
    }

    pub fn awaits_relay(&self) -> bool {
        self.stripes.values().any(Stripe::awaits_relay)
    }

    /// The holders that have let a request time out, and have a stripe which is still incomplete.
    pub fn silent_holders(&self, holders: &Holders) -> Vec<Peer> {
        let is_open = |it: &Stripe| !(it.unrequested.is_empty() && it.requested.is_empty());
        let has_failed = |it: &Stripe| it.is_unreadable || !it.failed.is_empty();
        let files = self.stripes.iter().filter(|(_, it)| is_open(it) && has_failed(it));
        let all = files.flat_map(|(&file, _)| holders.of(file, 0));
        all.filter(|it| holders.slow.contains(&it.incarnation)).collect()
    }

    /// Whether this host's share of a gather is here, or lacks only stripes whose holders have failed.
    pub fn has_share(&self) -> bool {
        let is_whole = |it: &Stripe| it.unrequested.is_empty() && it.requested.is_empty();
        self.stripes.values().all(|it| it.is_left_to_peer || it.is_unreadable || is_whole(it))
    }

    /// Whether the leader has named no holder of some stripe that this host is to fetch.
    pub fn lacks_holder(&self, holders: &Holders) -> bool {
        let is_open =
            |it: &Stripe| !it.is_left_to_peer && !it.unrequested.is_empty() && it.asked.is_none();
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
        requests: &mut Vec<(Peer, PeerMessage)>,
    ) -> bool {
        let is_due = |it: &Stripe| {
            !it.is_left_to_peer
                && !it.unrequested.is_empty()
                && it.requested.len() <= WINDOW_BLOCKS / 2
        };
        if now < self.retry_at || !self.stripes.values().any(is_due) {
            return false;
        }
        let block_bytes = self.block_bytes_max;
        let unrequested: usize = self.stripes.values().map(|it| it.unrequested.len()).sum();
        let mut room =
            (bytes_max / block_bytes.max(1)).saturating_sub(self.blocks.len() - unrequested);
        let mut is_unreadable = false;
        for (&file, stripe) in self.stripes.iter_mut().filter(|(_, it)| is_due(it)) {
            if room == 0 {
                break;
            }
            if stripe.asked.is_none() {
                stripe.asked = stripe.next_supplier(file, view, holders).map(|it| (it, now));
            }
            stripe.is_unreadable = stripe.asked.is_none() && !stripe.failed.is_empty();
            let Some((supplier, heard_at)) = &mut stripe.asked else {
                // If the leader has named no holder at all, it knows that the file is missing.
                is_unreadable |= stripe.is_unreadable;
                stripe.failed.clear();
                continue;
            };
            if !std::mem::take(&mut stripe.is_redialling) && stripe.requested.is_empty() {
                *heard_at = now;
            }
            let count = room.min(WINDOW_BLOCKS - stripe.requested.len());
            let blocks =
                Vec::from_iter(std::iter::from_fn(|| stripe.unrequested.pop()).take(count));
            room -= blocks.len();
            stripe.requested.extend(&blocks);
            let block_bytes_max = block_bytes as u32;
            requests.push(match *supplier {
                Supplier::Holder(it) => {
                    (it, PeerMessage::WantStoredBlocks { file, block_bytes_max, blocks })
                }
                Supplier::Relay(it) => (it, PeerMessage::WantRelayedBlocks { file, blocks }),
            });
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

    /// A host answers in order, so any data from it shows that it is at work on all of its stripes. Without
    /// data it names the files, since the request for another may have been lost.
    pub fn on_heard(&mut self, now: Now, from: Incarnation, files: Option<&[SumFile]>) {
        for (file, stripe) in self.stripes.iter_mut().filter(|(_, it)| it.is_asking(from)) {
            if files.is_none_or(|it| it.binary_search(file).is_ok()) {
                stripe.asked.iter_mut().for_each(|(_, at)| *at = now);
            }
        }
    }

    pub fn on_refused(&mut self, from: Incarnation, file: SumFile) {
        let stripe = self.stripes.get_mut(&file).filter(|it| it.is_asking(from));
        stripe.into_iter().for_each(Stripe::give_up_supplier);
    }

    /// A dial may time out while many begin at once, so a relay is asked again.
    pub fn on_connection_lost(&mut self, peer: Incarnation) {
        for stripe in self.stripes.values_mut().filter(|it| it.is_asking(peer) && it.awaits_relay())
        {
            stripe.unrequested.extend(std::mem::take(&mut stripe.requested).into_iter().rev());
            stripe.is_redialling = true;
        }
    }

    /// Gives up on the hosts that owe blocks and are lost, given when each was last heard and whether it
    /// is a relay.
    pub fn give_up(
        &mut self,
        is_lost: impl Fn(Incarnation, Now, bool) -> bool,
        holders: &mut Holders,
    ) {
        for stripe in self.stripes.values_mut().filter(|it| !it.requested.is_empty()) {
            let Some((supplier, heard_at)) = stripe.asked else { continue };
            let (host, is_relay) =
                (supplier.peer().incarnation, matches!(supplier, Supplier::Relay(_)));
            if is_lost(host, heard_at, is_relay) {
                if is_relay { &mut holders.silent } else { &mut holders.slow }.insert(host);
                stripe.give_up_supplier();
            }
        }
    }
}
