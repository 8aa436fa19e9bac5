//! Gathers the stored sum of a replayed step from the hosts that have its stripes.
//!
//! Each holder checks the blocks that it reads against their checksums. The loader then checks that
//! those add up to the checksum in the log, so a file of any other round is never applied.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use spareline_protocol::{
    Incarnation, Now, Peer, Rank, RestoreId, Step, StoredBlock, SumFile, SumHandling, SumReport,
    SumSource,
};

use crate::{blocks::Blocks, task::Layout, view::ClusterView};

/// The most blocks that one holder owes this host at a time.
pub const WINDOW_BLOCKS: usize = 32;

/// A file, the size of its largest block, and the blocks that are wanted from it.
pub type Request = (SumFile, u32, Vec<u32>);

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
}

impl Stripe {
    fn give_up_holder(&mut self) {
        self.failed.extend(self.holder.take().map(|(peer, _)| peer.incarnation));
        self.unrequested.extend(std::mem::take(&mut self.requested).into_iter().rev());
    }

    fn is_asking(&self, holder: Incarnation) -> bool {
        self.holder.is_some_and(|(peer, _)| peer.incarnation == holder)
    }
}

#[derive(Debug)]
struct Download {
    layout: Blocks,
    logged_checksum: u32,
    stripes: BTreeMap<SumFile, Stripe>,
    blocks: Vec<Option<StoredBlock>>,
    missing: usize,
    /// The fewest blocks that were missing when the host reported the sum as unreadable.
    reported_missing: Option<usize>,
    /// After every holder of a stripe has failed, no request is sent before this time.
    retry_at: Now,
}

impl Download {
    fn start_over(&mut self) {
        self.blocks = vec![None; self.layout.count()];
        self.missing = self.blocks.len();
        for (file, stripe) in &mut self.stripes {
            stripe.give_up_holder();
            let blocks = (file.stripe.index..self.missing as u32).step_by(file.stripe.of as usize);
            stripe.unrequested = blocks.rev().collect();
        }
    }

    fn has_logged_checksum(&self) -> bool {
        let blocks = self.blocks.iter().flatten();
        blocks.fold(0u32, |sum, it| sum.wrapping_add(it.checksum)) == self.logged_checksum
    }
}

#[derive(Debug)]
enum Content {
    Fetching(Download),
    Complete(Vec<Bytes>),
}

/// One lane's sum. A host may be given another rank in the middle of a step.
type SumId = (RestoreId, Step, Rank);

#[derive(Debug, Default)]
pub struct Loader {
    /// Where the leader says that the files of this host's lane are.
    pub sources: Vec<SumSource>,
    /// Holders that have let a request time out in this replay. Others are asked first.
    slow: BTreeSet<Incarnation>,
    /// The sum of the step in flight. It outlives an aborted round.
    current: Option<(SumId, Content)>,
    /// What had come of that sum when the leader had the step computed instead. If that gives other
    /// bits, the load goes on from here, or a slow holder would never get to the end.
    interrupted: Option<(SumId, Content)>,
}

impl Loader {
    /// `layout` is given if the host takes part in the round.
    pub(super) fn begin_round(&mut self, view: &ClusterView, layout: Option<&Layout>) {
        let round = &view.round;
        let begun = self.current.take().or(self.interrupted.take());
        let begun = begun
            .filter(|((restore, step, _), _)| (*restore, *step) == (round.restore, round.step));
        let (SumHandling::Load(sum), Some(layout), Some(slot)) =
            (&round.sum, layout, view.active_slot())
        else {
            self.interrupted = begun;
            // The answers to open requests will be dropped.
            if let Some((_, Content::Fetching(download))) = &mut self.interrupted {
                for stripe in download.stripes.values_mut() {
                    stripe.give_up_holder();
                    stripe.failed.clear();
                }
            }
            return;
        };
        let id = (round.restore, round.step, slot.rank);
        if begun.as_ref().is_some_and(|it| it.0 == id) {
            self.current = begun;
            return;
        }
        let blocks = view.blocks(layout, slot.rank, sum.participants as usize);
        self.current = blocks.zip(sum.lanes.get(slot.rank.index())).map(|(layout, lane)| {
            let files = sum.files(round.step, slot.rank);
            let mut download = Download {
                layout,
                logged_checksum: lane.checksum,
                stripes: files.map(|file| (file, Stripe::default())).collect(),
                blocks: Vec::new(),
                missing: 0,
                reported_missing: None,
                retry_at: Now::ZERO,
            };
            download.start_over();
            (id, Content::Fetching(download))
        });
    }

    fn download(&mut self) -> Option<&mut Download> {
        if let (_, Content::Fetching(it)) = self.current.as_mut()? { Some(it) } else { None }
    }

    pub(super) fn sum(&self) -> Option<&[Bytes]> {
        if let (_, Content::Complete(it)) = self.current.as_ref()? { Some(it) } else { None }
    }

    /// Completes the sum if all blocks are here, or else returns the requests that are due.
    pub(super) fn requests(
        &mut self,
        now: Now,
        view: &ClusterView,
        reports: &mut Vec<SumReport>,
    ) -> Vec<(Peer, Request)> {
        let mut requests = Vec::new();
        let Some((_, content)) = &mut self.current else { return requests };
        let Content::Fetching(download) = content else { return requests };
        let missing = download.missing;
        let mut is_unreadable = missing == 0;
        if download.missing == 0 && download.has_logged_checksum() {
            let blocks = download.blocks.drain(..).flatten().map(|it| it.bytes);
            *content = Content::Complete(blocks.collect());
            return requests;
        } else if download.missing == 0 {
            download.start_over();
        }
        let is_due = now >= download.retry_at && !is_unreadable;
        let turn = view.slot().map_or(0, |slot| slot.group.index());
        for (&file, stripe) in &mut download.stripes {
            if !is_due
                || stripe.unrequested.is_empty()
                || stripe.requested.len() > WINDOW_BLOCKS / 2
            {
                continue;
            }
            if stripe.holder.is_none() {
                let mut holders = holders(&self.sources, file, turn);
                holders.retain(|peer| !stripe.failed.contains(&peer.incarnation));
                holders.sort_by_key(|peer| {
                    (*peer != view.me(), self.slow.contains(&peer.incarnation))
                });
                stripe.holder = holders.first().map(|&peer| (peer, now));
            }
            let Some((holder, _)) = stripe.holder else {
                // If the leader has named no holder at all, it knows that the file is missing.
                is_unreadable |= !std::mem::take(&mut stripe.failed).is_empty();
                continue;
            };
            let wanted = std::iter::from_fn(|| stripe.unrequested.pop());
            let wanted: Vec<_> = wanted.take(WINDOW_BLOCKS - stripe.requested.len()).collect();
            stripe.requested.extend(&wanted);
            requests.push((holder, (file, download.layout.bytes_max() as u32, wanted)));
        }
        if is_unreadable {
            download.retry_at = now + view.heartbeat() * 2;
            let before = download.reported_missing.unwrap_or(missing);
            download.reported_missing = Some(before.min(missing));
            let has_progressed = missing < before;
            reports.push(SumReport::Unreadable { step: view.round.step, has_progressed });
        }
        requests
    }

    /// A block counts even if its request has timed out. On a busy link the answers to the next
    /// request would queue behind it, and come later still.
    pub fn on_block(&mut self, now: Now, from: Incarnation, file: SumFile, it: StoredBlock) {
        self.on_heard(now, from);
        let Some(download) = self.download() else { return };
        let Some(stripe) = download.stripes.get_mut(&file) else { return };
        let block = it.block as usize;
        if download.blocks.get(block).is_none_or(Option::is_some)
            || it.block % file.stripe.of != file.stripe.index
        {
            return;
        }
        if download.layout.range(block).len() != it.bytes.len() {
            return self.on_refused(from, file);
        }
        if !stripe.requested.remove(&it.block) {
            stripe.unrequested.retain(|&other| other != it.block);
        }
        download.blocks[block] = Some(it);
        download.missing -= 1;
    }

    /// A holder answers in order, so any data from it shows that it is at work on all of its stripes.
    pub fn on_heard(&mut self, now: Now, from: Incarnation) {
        let Some(download) = self.download() else { return };
        let holders = download.stripes.values_mut().filter_map(|stripe| stripe.holder.as_mut());
        holders.filter(|(peer, _)| peer.incarnation == from).for_each(|(_, at)| *at = now);
    }

    pub fn on_refused(&mut self, from: Incarnation, file: SumFile) {
        let stripe = self.download().and_then(|download| download.stripes.get_mut(&file));
        stripe.filter(|stripe| stripe.is_asking(from)).into_iter().for_each(Stripe::give_up_holder);
    }

    pub fn on_connection_lost(&mut self, peer: Incarnation) {
        self.give_up(|holder, _| holder == peer);
    }

    /// Gives up on the holders that have been silent for `timeout`.
    pub fn expire(&mut self, now: Now, timeout: Duration) {
        self.give_up(|_, heard_at| now > heard_at + timeout);
    }

    fn give_up(&mut self, is_lost: impl Fn(Incarnation, Now) -> bool) {
        let Some((_, Content::Fetching(download))) = &mut self.current else { return };
        for stripe in download.stripes.values_mut().filter(|it| !it.requested.is_empty()) {
            if let Some((peer, _)) = stripe.holder.filter(|(it, at)| is_lost(it.incarnation, *at)) {
                self.slow.insert(peer.incarnation);
                stripe.give_up_holder();
            }
        }
        self.slow.retain(|&slow| self.sources.iter().any(|it| it.holder.incarnation == slow));
    }
}

/// The hosts that have a file. Hosts with different `turn`s begin with different holders.
fn holders(sources: &[SumSource], file: SumFile, turn: usize) -> Vec<Peer> {
    let has_file = |it: &&SumSource| it.spans.iter().any(|span| span.file(file.step) == Some(file));
    let mut holders: Vec<_> = sources.iter().filter(has_file).map(|it| it.holder).collect();
    let first = turn.checked_rem(holders.len()).unwrap_or(0);
    holders.rotate_left(first);
    holders
}

#[cfg(test)]
mod tests {
    use spareline_protocol::{Generation, StoredLane, StoredSum, SumSpan};

    use super::*;
    use crate::testing::{TIMEOUT, assignment, float, layout, ms, peer, sum_file, view};

    const STUCK: SumReport = SumReport::Unreadable { step: Step(5), has_progressed: false };

    /// A host that replays step 5, whose only block has the checksum 7 and is on hosts 1 and 2.
    fn loading() -> (Loader, ClusterView) {
        let (mut loader, mut view) = (Loader::default(), view(&[0, 1], 5));
        let lanes = vec![StoredLane { stripes: 1, checksum: 7 }];
        view.round.sum =
            SumHandling::Load(StoredSum { generation: Generation(1), participants: 2, lanes });
        let spans = vec![SumSpan { first: sum_file(1), last: Step(9) }];
        loader.sources =
            [1, 2].map(|it| SumSource { holder: peer(it), spans: spans.clone() }).into();
        loader.begin_round(&view, Some(&layout()));
        (loader, view)
    }

    fn asked(loader: &mut Loader, view: &ClusterView, now: u64) -> (Vec<Peer>, Vec<SumReport>) {
        let mut reports = Vec::new();
        let requests = loader.requests(ms(now), view, &mut reports);
        (requests.into_iter().map(|(holder, _)| holder).collect(), reports)
    }

    fn send(loader: &mut Loader, from: u64, checksum: u32) {
        let block = StoredBlock { block: 0, checksum, bytes: float(1.0) };
        loader.on_block(ms(0), peer(from).incarnation, sum_file(5), block);
    }

    #[test]
    fn a_sum_is_unreadable_once_both_holders_have_failed_and_is_then_tried_again() {
        let (mut loader, view) = loading();
        assert_eq!(asked(&mut loader, &view, 0), (vec![peer(1)], vec![]));
        loader.expire(ms(1000), TIMEOUT);
        assert_eq!(asked(&mut loader, &view, 1000), (vec![peer(2)], vec![]));
        loader.on_refused(peer(2).incarnation, sum_file(5));
        assert_eq!(asked(&mut loader, &view, 1000), (vec![], vec![STUCK]));
        assert_eq!(asked(&mut loader, &view, 2000), (vec![peer(2)], vec![]));
    }

    #[test]
    fn a_block_that_comes_after_its_request_has_timed_out_counts() {
        let (mut loader, view) = loading();
        asked(&mut loader, &view, 0);
        loader.expire(ms(1000), TIMEOUT);
        send(&mut loader, 1, 7);
        assert_eq!(asked(&mut loader, &view, 1000), (vec![], vec![]));
        assert_eq!(loader.sum(), Some(&[float(1.0)][..]));
    }

    #[test]
    fn a_holder_is_not_given_up_while_its_answers_to_earlier_requests_arrive() {
        let (mut loader, view) = loading();
        asked(&mut loader, &view, 0);
        loader.on_heard(ms(1000), peer(1).incarnation);
        loader.expire(ms(1000), TIMEOUT);
        assert_eq!(asked(&mut loader, &view, 1000), (vec![], vec![]));
    }

    #[test]
    fn a_load_keeps_its_blocks_while_the_step_is_computed_in_vain() {
        let (mut loader, load) = loading();
        asked(&mut loader, &load, 0);
        send(&mut loader, 1, 7);
        loader.begin_round(&view(&[0, 1], 5), Some(&layout()));
        assert_eq!((asked(&mut loader, &load, 0).0, loader.sum()), (vec![], None));
        loader.begin_round(&load, Some(&layout()));
        assert_eq!(asked(&mut loader, &load, 0), (vec![], vec![]));
        assert_eq!(loader.sum(), Some(&[float(1.0)][..]));
    }

    #[test]
    fn a_host_that_gets_another_rank_loads_that_ranks_sum() {
        let (mut loader, mut load) = loading();
        asked(&mut loader, &load, 0);
        send(&mut loader, 1, 7);
        asked(&mut loader, &load, 0);
        assert!(loader.sum().is_some());
        loader.begin_round(&view(&[], 5), None);

        let mut moved = assignment();
        moved.slot.rank = Rank(1);
        load.assign(Some(moved));
        let SumHandling::Load(sum) = &mut load.round.sum else { panic!("it loads") };
        sum.lanes.push(StoredLane { stripes: 1, checksum: 8 });
        loader.begin_round(&load, Some(&layout()));
        assert_eq!(loader.download().map(|it| it.logged_checksum), Some(8));
    }

    #[test]
    fn sound_blocks_of_another_sum_are_not_applied() {
        let (mut loader, view) = loading();
        asked(&mut loader, &view, 0);
        send(&mut loader, 1, 8);
        assert_eq!(asked(&mut loader, &view, 0).1, [STUCK]);
        assert_eq!((asked(&mut loader, &view, 1000).0, loader.sum()), (vec![peer(2)], None));
        send(&mut loader, 2, 7);
        asked(&mut loader, &view, 1000);
        assert_eq!(loader.sum(), Some(&[float(1.0)][..]));
    }
}
