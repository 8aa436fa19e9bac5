//! Gets the stored sum of a replayed step from the hosts that have its stripes.
//!
//! Each holder checks the blocks that it reads against their checksums. The loader then checks that
//! those add up to the checksum in the log, so a file of any other round is never applied.
//!
//! If the trainer has a faster network than the host, each participant fetches only a share, usually from its
//! own disk, and the trainers *gather* the shares. That is tried once in each round. If it does not give the
//! logged checksum, every participant fetches the rest of that sum by itself.
//!
//! The next step's sum is fetched ahead, on the guess that the same generation has stored it.

use std::time::Duration;

use bytes::Bytes;
use spareline_protocol::{
    Incarnation, Now, Peer, Rank, RestoreId, Step, StoredBlock, SumFile, SumHandling, SumReport,
    SumSource,
};

use super::download::{Download, Holders, Request};
use crate::{
    task::{Layout, SumShare},
    view::ClusterView,
};

/// So much of the next sum, or one participant's share of it, keeps a link busy while a step commits.
const AHEAD_BYTES_MIN: usize = 32 << 20;

/// One lane's sum. A host may be given another rank in the middle of a step.
type SumId = (RestoreId, Step, Rank);

#[derive(Debug)]
struct Load {
    id: SumId,
    logged_checksum: u32,
    download: Download,
    sum: Option<Vec<Bytes>>,
}

#[derive(Debug, Default)]
pub struct Loader {
    /// Whether the trainer has a network of its own.
    pub has_own_exchange: bool,
    holders: Holders,
    /// The sum of the step in flight. It outlives an aborted round.
    current: Option<Load>,
    /// What had come of that sum when the leader had the step computed instead. If that gives other
    /// bits, the load goes on from here, or a slow holder would never get to the end.
    interrupted: Option<Load>,
    ahead: Option<Download>,
    /// The participants of a round whose trainers gather. Otherwise it is empty.
    gatherers: Vec<Peer>,
    /// The others wait for this host in the round's gather, even if it has the sum already.
    is_gather_due: bool,
}

impl Loader {
    pub fn set_sources(&mut self, view: &ClusterView, sources: Vec<SumSource>) {
        self.holders.sources = sources;
        self.share_out(view);
    }

    /// `layout` is given if the host takes part in the round.
    pub(super) fn begin_round(&mut self, view: &ClusterView, layout: Option<&Layout>) {
        let (round, ahead) = (&view.round, self.ahead.take());
        let begun = self.current.take().or(self.interrupted.take());
        let begun = begun.filter(|it| (it.id.0, it.id.1) == (round.restore, round.step));
        (self.gatherers, self.is_gather_due) = (Vec::new(), false);
        let (SumHandling::Load(sum), Some(layout), Some(slot)) =
            (&round.sum, layout, view.active_slot())
        else {
            self.interrupted = begun;
            return self.interrupted.iter_mut().for_each(|it| it.download.interrupt());
        };
        let blocks = view.blocks(layout, slot.rank, sum.participants as usize);
        let Some((blocks, lane)) = blocks.zip(sum.lanes.get(slot.rank.index())) else { return };
        let (id, mut ahead) = ((round.restore, round.step, slot.rank), ahead);
        let mut download_of = |step| {
            let files = || sum.files(step, slot.rank);
            let fetched = ahead.take_if(|it| it.layout == blocks && it.files().eq(files()));
            fetched.unwrap_or_else(|| Download::new(blocks, files()))
        };
        self.current = begun.filter(|it| it.id == id).or_else(|| {
            let mut download = download_of(round.step);
            download.retry_at = Now::ZERO;
            Some(Load { id, logged_checksum: lane.checksum, download, sum: None })
        });
        self.ahead = Some(download_of(round.step.next()));
        // A round with checks has passes, for which nobody should wait inside a collective.
        let has_gather = round.checks.is_empty() && !view.has_one_participant();
        if self.has_own_exchange && layout.wants_transfer && has_gather {
            (self.gatherers, self.is_gather_due) = (view.participants().collect(), true);
        }
        self.share_out(view);
    }

    fn share_out(&mut self, view: &ClusterView) {
        if let Some(load) = &mut self.current {
            let gatherers = if self.is_gather_due { &self.gatherers[..] } else { &[] };
            load.download.share_among(gatherers, view.me(), &self.holders);
        }
        if let Some(ahead) = &mut self.ahead {
            ahead.share_among(&self.gatherers, view.me(), &self.holders);
        }
    }

    fn downloads(&mut self) -> impl Iterator<Item = &mut Download> {
        let current = self.current.iter_mut().filter(|it| it.sum.is_none());
        current.map(|it| &mut it.download).chain(&mut self.ahead)
    }

    pub(super) fn sum(&self) -> Option<&[Bytes]> {
        self.current.as_ref().filter(|_| !self.is_gather_due)?.sum.as_deref()
    }

    /// What this host brings to the round's gather, once it is ready for that.
    pub fn share(&self) -> Option<SumShare> {
        let is_ready = |it: &&Load| it.sum.is_some() || it.download.has_share();
        let load = self.current.as_ref().filter(|_| self.is_gather_due).filter(is_ready)?;
        let layout = load.download.layout;
        Some(SumShare {
            file: load.download.files().next()?,
            ranges: (0..layout.count()).map(|it| layout.range(it)).collect(),
            logged_checksum: load.logged_checksum,
            blocks: load.download.share(load.sum.as_deref()),
        })
    }

    /// The round's gather has given a sum with the logged checksum, or has not.
    pub fn on_gathered(&mut self, view: &ClusterView, sum: Option<Bytes>) {
        self.is_gather_due = false;
        match (&mut self.current, sum) {
            (Some(load), Some(sum)) => load.sum = Some(load.download.layout.cut(&sum)),
            _ => self.share_out(view),
        }
    }

    /// Completes the sum if all blocks are here, and returns the requests that are due.
    pub(super) fn requests(
        &mut self,
        now: Now,
        view: &ClusterView,
        reports: &mut Vec<SumReport>,
    ) -> Vec<(Peer, Request)> {
        let (mut requests, holders) = (Vec::new(), &self.holders);
        let Some(Load { logged_checksum, download, sum, .. }) = &mut self.current else {
            return requests;
        };
        let (missing, retry_at) = (download.missing, now + view.heartbeat() * 2);
        if sum.is_none() && missing == 0 {
            *sum = download.take_sum(*logged_checksum);
        }
        if sum.is_none()
            && (missing == 0 || download.request(now, view, holders, usize::MAX, &mut requests))
        {
            if missing == 0 {
                download.start_over();
            }
            download.retry_at = retry_at;
            let before = download.reported_missing.unwrap_or(missing);
            download.reported_missing = Some(before.min(missing));
            let has_progressed = missing < before;
            reports.push(SumReport::Unreadable { step: view.round.step, has_progressed });
        }
        if let Some(ahead) = &mut self.ahead
            && (sum.is_some() || !download.has_unrequested())
        {
            let share_bytes = ahead.layout.bytes() / view.round.participants.len().max(1);
            if ahead.request(now, view, holders, AHEAD_BYTES_MIN.max(share_bytes), &mut requests) {
                ahead.retry_at = Duration::MAX;
            }
        }
        requests
    }

    pub fn on_block(&mut self, now: Now, from: Incarnation, file: SumFile, block: StoredBlock) {
        self.on_heard(now, from);
        self.downloads().for_each(|it| it.on_block(from, file, &block));
    }

    pub fn on_heard(&mut self, now: Now, from: Incarnation) {
        self.downloads().for_each(|it| it.on_heard(now, from));
    }

    pub fn on_refused(&mut self, from: Incarnation, file: SumFile) {
        self.downloads().for_each(|it| it.on_refused(from, file));
    }

    pub fn on_connection_lost(&mut self, peer: Incarnation) {
        self.give_up(|holder, _| holder == peer);
    }

    /// Gives up on the holders that have been silent for `timeout`.
    pub fn expire(&mut self, now: Now, timeout: Duration) {
        self.give_up(|_, heard_at| now > heard_at + timeout);
    }

    fn give_up(&mut self, is_lost: impl Fn(Incarnation, Now) -> bool) {
        if self.current.is_none() {
            return;
        }
        let mut slow = std::mem::take(&mut self.holders.slow);
        self.downloads().for_each(|it| it.give_up(&is_lost, &mut slow));
        slow.retain(|&slow| self.holders.sources.iter().any(|it| it.holder.incarnation == slow));
        self.holders.slow = slow;
    }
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
        let sources = [1, 2].map(|it| SumSource { holder: peer(it), spans: spans.clone() });
        loader.set_sources(&view, sources.into());
        loader.begin_round(&view, Some(&layout()));
        (loader, view)
    }

    fn asked(loader: &mut Loader, view: &ClusterView, now: u64) -> (Vec<Peer>, Vec<SumReport>) {
        let mut reports = Vec::new();
        let requests = loader.requests(ms(now), view, &mut reports);
        let requests = requests.into_iter().filter(|(_, (file, ..))| file.step == Step(5));
        (requests.map(|(holder, _)| holder).collect(), reports)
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
        assert_eq!(loader.current.map(|it| it.logged_checksum), Some(8));
    }

    #[test]
    fn the_next_sum_is_fetched_ahead_and_counts_only_with_its_logged_checksum() {
        for (logged, is_used) in [(8, true), (9, false)] {
            let (mut loader, mut view) = loading();
            let requests = loader.requests(ms(0), &view, &mut Vec::new());
            assert_eq!(Vec::from_iter(requests.iter().map(|it| it.1.0)), [5, 6].map(sum_file));
            let block = StoredBlock { block: 0, checksum: 8, bytes: float(2.0) };
            loader.on_block(ms(0), peer(1).incarnation, sum_file(6), block);
            assert_eq!(loader.sum(), None);

            view.round.step = Step(6);
            let SumHandling::Load(sum) = &mut view.round.sum else { panic!("it loads") };
            sum.lanes[0].checksum = logged;
            loader.begin_round(&view, Some(&layout()));
            loader.requests(ms(0), &view, &mut Vec::new());
            assert_eq!(loader.sum(), is_used.then_some(&[float(2.0)][..]));
        }
    }

    #[test]
    fn a_host_fetches_what_a_gather_has_not_brought_and_joins_the_gather_of_each_round() {
        let (mut loader, view) = loading();
        let layout = Layout { wants_transfer: true, ..layout() };
        let begin = |loader: &mut Loader| {
            loader.has_own_exchange = true;
            loader.begin_round(&view, Some(&layout));
        };
        let spans = vec![SumSpan { first: sum_file(1), last: Step(9) }];
        let other = view.participants().find(|&it| it != view.me()).unwrap();
        loader.set_sources(&view, vec![SumSource { holder: other, spans }]);
        loader.current = None;
        begin(&mut loader);
        assert_eq!(asked(&mut loader, &view, 0).0, []);
        assert_eq!(loader.share().unwrap().blocks, []);
        loader.on_gathered(&view, None);
        assert_eq!(asked(&mut loader, &view, 0).0, [other]);
        send(&mut loader, other.incarnation.0, 7);
        asked(&mut loader, &view, 0);
        assert!(loader.sum().is_some() && loader.share().is_none());

        begin(&mut loader);
        assert!(loader.sum().is_none() && loader.share().is_some());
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
