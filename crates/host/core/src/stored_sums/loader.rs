//! Gets the stored sum of a replayed step from the hosts that have its stripes, or that pass those on.
//!
//! Each holder checks the blocks that it reads against their checksums. The loader then checks that
//! those add up to the checksum in the log, so a file of any other round is never applied.
//!
//! If the trainer has a faster network than the host, each participant fetches only a share, usually from its
//! own disk, and the trainers *gather* the shares. That is tried once in each generation. If it does not give the
//! logged checksum, the rest of that sum comes over the hosts' own connections.
//!
//! The sums of later steps are fetched ahead, and small ones are gathered ahead too. The host's vote says how
//! many it has, and the commit may then replay those steps as well.

use std::time::Duration;

use bytes::Bytes;
use spareline_protocol::{
    Generation, Incarnation, Now, Peer, PeerMessage, Rank, RestoreId, Step, StoredBlock, StoredSum,
    SumFile, SumHandling, SumReport, SumSource, Timeouts,
};

use super::download::{Download, Holders};
use crate::{
    task::{Layout, SumShare},
    trees::Trees,
    view::ClusterView,
};

/// The later sums that a host holds whole take no more than this, beside which a round of the log is short.
/// Of one further sum it fetches as much, or else its share of a gather.
const AHEAD_BYTES: usize = 64 << 20;

/// One lane's sum. A host may be given another rank in the middle of a step.
type SumId = (RestoreId, Step, Rank);

#[derive(Debug)]
struct Load {
    id: SumId,
    logged_checksum: u32,
    download: Download,
    sum: Option<Vec<Bytes>>,
    /// The others wait for this host in each generation's gather, even if it has the sum already.
    gathered_in: Option<Generation>,
}

impl Load {
    fn new(view: &ClusterView, layout: &Layout, id: SumId, sum: &StoredSum) -> Option<Self> {
        let (_, step, rank) = id;
        let blocks = view.blocks(layout, rank, sum.participants as usize)?;
        let download = Download::new(blocks, sum.files(step, rank));
        let logged_checksum = sum.lanes.get(rank.index())?.checksum;
        Some(Self { id, logged_checksum, download, sum: None, gathered_in: None })
    }

    fn has_share(&self) -> bool {
        self.sum.is_some() || self.download.has_share()
    }

    /// Nothing waits for a later sum that cannot be had. The leader hears of that in the step's own round.
    fn is_put_off(&self, holders: &Holders) -> bool {
        self.download.retry_at == Duration::MAX || self.download.lacks_holder(holders)
    }
}

#[derive(Debug, Default)]
pub struct Loader {
    /// Whether the trainer has a network of its own.
    pub has_own_exchange: bool,
    holders: Holders,
    /// The sum of the step in flight, and those of the next steps. They outlive an aborted round.
    loads: Vec<Load>,
    /// How many of them are fetched whole. All hosts of a lane have the same number.
    whole_count: usize,
    /// What had come of the first when the leader had the step computed instead. If that gives other
    /// bits, the load goes on from here, or a slow holder would never get to the end.
    interrupted: Option<Load>,
    generation: Generation,
    /// Whether the trainers gather in this round.
    has_gather: bool,
}

impl Loader {
    pub fn set_sources(&mut self, sources: Vec<SumSource>) {
        self.holders.sources = sources;
        self.route();
    }

    /// `layout` is given if the host takes part in the round.
    pub(super) fn begin_round(&mut self, view: &ClusterView, layout: Option<&Layout>) {
        let (round, mut begun) = (&view.round, std::mem::take(&mut self.loads));
        begun.extend(self.interrupted.take());
        (self.generation, self.has_gather) = (round.generation, false);
        let (SumHandling::Load(first), Some(layout), Some(slot)) =
            (&round.sum, layout, view.active_slot())
        else {
            self.holders.silent.clear();
            let is_of_round = |it: &Load| (it.id.0, it.id.1) == (round.restore, round.step);
            self.interrupted = begun.into_iter().find(is_of_round);
            return self.interrupted.iter_mut().for_each(|it| it.download.interrupt());
        };
        self.whole_count = 1 + AHEAD_BYTES / layout.gradient_bytes().max(1);
        let sums = (round.step.0..).map(Step).zip([first].into_iter().chain(&round.later_sums));
        self.loads.extend(sums.take(self.whole_count + 1).map_while(|(step, sum)| {
            let id = (round.restore, step, slot.rank);
            let kept = begun.iter().position(|it| it.id == id).map(|it| begun.swap_remove(it));
            kept.or_else(|| Load::new(view, layout, id, sum))
        }));
        if let Some(first) =
            self.loads.first_mut().filter(|it| it.download.retry_at == Duration::MAX)
        {
            first.download.retry_at = Now::ZERO;
        }
        // A round with checks has passes, for which nobody should wait inside a collective.
        let has_gather = round.checks.is_empty() && !view.has_one_participant();
        self.has_gather = self.has_own_exchange && layout.wants_transfer && has_gather;
        self.holders.trees = Trees::among(view, round.participants.iter());
        self.route();
    }

    fn route(&mut self) {
        for load in &mut self.loads {
            let is_over = load.gathered_in == Some(self.generation);
            load.download.route(&self.holders, self.has_gather && !is_over);
        }
    }

    fn load_of(&self, file: SumFile) -> Option<&Load> {
        self.loads.iter().find(|it| it.download.is_readable(file).is_some())
    }

    pub(super) fn download_of(&self, file: SumFile) -> Option<&Download> {
        self.load_of(file).map(|it| &it.download)
    }

    /// Whether further blocks of this file may come soon, or `None` if the host is not loading it.
    pub(super) fn expects(&self, file: SumFile) -> Option<bool> {
        let Load { download, sum, .. } = self.load_of(file)?;
        Some(sum.is_none() && download.retry_at != Duration::MAX && download.is_readable(file)?)
    }

    /// Whether the round's sum waits for a relay. That is no stall, since the wait has a limit of its own.
    pub fn awaits_relay(&self) -> bool {
        self.loads.first().is_some_and(|it| it.sum.is_none() && it.download.awaits_relay())
    }

    /// Whom to ping, once a holder of the round's sum has not answered. A host that is cut off from its lane
    /// must be evicted, or the sum would be given up. Only peers that it has dealt with count, because the
    /// first packet to any other may take seconds.
    pub fn suspects(&self, view: &ClusterView) -> Vec<Peer> {
        let open = self.loads.first().filter(|it| it.sum.is_none());
        let mut peers = open.map_or(Vec::new(), |it| it.download.silent_holders(&self.holders));
        peers.retain(|&it| it != view.me());
        if !peers.is_empty() {
            peers.extend(self.holders.trees.neighbours());
        }
        peers
    }

    fn downloads(&mut self) -> impl Iterator<Item = &mut Download> {
        self.loads.iter_mut().filter(|it| it.sum.is_none()).map(|it| &mut it.download)
    }

    /// The place of the sum that the trainers gather next. All of a round's gathers come before its votes.
    fn next_gather(&self) -> Option<usize> {
        let count = if self.has_gather { self.whole_count } else { 0 };
        self.loads.iter().take(count).position(|it| it.gathered_in != Some(self.generation))
    }

    /// The sum of the step in flight.
    pub(super) fn sum(&self) -> Option<&[Bytes]> {
        self.loads.first().filter(|_| self.next_gather().is_none())?.sum.as_deref()
    }

    /// See [`spareline_protocol::Vote::later_sums`].
    pub fn later_sums(&self) -> u8 {
        let later = self.loads.iter().take(self.whole_count).skip(1);
        later.take_while(|it| it.sum.is_some()).count().try_into().unwrap_or(u8::MAX)
    }

    /// A sum that has come with its logged checksum.
    pub fn sum_of(&self, id: SumId) -> Option<&[Bytes]> {
        self.loads.iter().find(|it| it.id == id)?.sum.as_deref()
    }

    /// What this host brings to the next gather, once it is ready for that.
    pub fn share(&self) -> Option<SumShare> {
        let nth = self.next_gather()?;
        let is_ready = |it: &&Load| it.has_share() || nth > 0 && it.is_put_off(&self.holders);
        let load = self.loads.get(nth).filter(is_ready)?;
        let layout = load.download.layout;
        Some(SumShare {
            file: load.download.files().next()?,
            ranges: (0..layout.count()).map(|it| layout.range(it)).collect(),
            logged_checksum: load.logged_checksum,
            blocks: load.download.share(load.sum.as_deref()),
        })
    }

    /// That gather has given a sum with the logged checksum, or has not.
    pub fn on_gathered(&mut self, sum: Option<Bytes>) {
        let Some(load) = self.next_gather().map(|nth| &mut self.loads[nth]) else { return };
        load.gathered_in = Some(self.generation);
        match sum {
            Some(sum) => load.sum = Some(load.download.layout.cut(&sum)),
            None => self.route(),
        }
    }

    /// Completes each sum of which all blocks are here, and returns the requests that are due.
    pub(super) fn requests(
        &mut self,
        now: Now,
        view: &ClusterView,
        reports: &mut Vec<SumReport>,
    ) -> Vec<(Peer, PeerMessage)> {
        for load in self.loads.iter_mut().filter(|it| it.sum.is_none() && it.download.missing == 0)
        {
            load.sum = load.download.sum(load.logged_checksum);
        }
        let (mut requests, holders) = (Vec::new(), &self.holders);
        let Some(Load { download, sum, .. }) = self.loads.first_mut() else { return requests };
        let (missing, retry_at) = (download.missing, now + view.heartbeat() * 2);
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
        self.request_ahead(now, view, &mut requests);
        requests
    }

    /// Two sums on their way keep a link busy. More would only make all else queue behind them.
    fn request_ahead(
        &mut self,
        now: Now,
        view: &ClusterView,
        requests: &mut Vec<(Peer, PeerMessage)>,
    ) {
        let (holders, mut is_one_coming) = (&self.holders, false);
        for (nth, load) in self.loads.iter_mut().enumerate().filter(|(_, it)| !it.has_share()) {
            if nth > 0 {
                let share_bytes =
                    load.download.layout.bytes() / view.round.participants.len().max(1);
                let bytes_max =
                    if nth < self.whole_count { usize::MAX } else { AHEAD_BYTES.max(share_bytes) };
                if load.download.request(now, view, holders, bytes_max, requests) {
                    load.download.retry_at = Duration::MAX;
                }
                if load.is_put_off(holders) {
                    continue;
                }
            }
            if std::mem::replace(&mut is_one_coming, true) || load.download.has_unrequested() {
                return;
            }
        }
    }

    pub(super) fn on_block(
        &mut self,
        now: Now,
        from: Incarnation,
        file: SumFile,
        block: StoredBlock,
    ) {
        self.holders.silent.remove(&from);
        self.on_heard(now, from);
        self.downloads().for_each(|it| it.on_block(from, file, &block));
    }

    pub fn on_heard(&mut self, now: Now, from: Incarnation) {
        self.downloads().for_each(|it| it.on_heard(now, from, None));
    }

    /// A relay is still waiting for these files, which are in ascending order.
    pub fn on_promised(&mut self, now: Now, from: Incarnation, files: &[SumFile]) {
        self.holders.silent.remove(&from);
        self.downloads().for_each(|it| it.on_heard(now, from, Some(files)));
    }

    pub fn on_refused(&mut self, from: Incarnation, file: SumFile) {
        self.downloads().for_each(|it| it.on_refused(from, file));
    }

    pub fn on_connection_lost(&mut self, peer: Incarnation) {
        self.downloads().for_each(|it| it.on_connection_lost(peer));
        self.give_up(|host, _, _| host == peer);
    }

    /// Gives up on the holders that have been silent for `timeout`. A relay also gets the time for two
    /// dials, because all hosts first dial theirs at the same moment. The leader evicts one that is gone.
    pub(super) fn expire(&mut self, now: Now, timeout: Duration) {
        let limit = |is_relay| timeout + Timeouts::CHUNK_REPLY * 2 * u32::from(is_relay);
        self.give_up(|_, heard_at, is_relay| now > heard_at + limit(is_relay));
    }

    fn give_up(&mut self, is_lost: impl Fn(Incarnation, Now, bool) -> bool) {
        for load in self.loads.iter_mut().filter(|it| it.sum.is_none()) {
            load.download.give_up(&is_lost, &mut self.holders);
        }
        let Holders { slow, sources, .. } = &mut self.holders;
        slow.retain(|&slow| sources.iter().any(|it| it.holder.incarnation == slow));
    }
}

#[cfg(test)]
mod tests {
    use spareline_protocol::{GroupId, StoredLane, SumSpan};

    use super::*;
    use crate::testing::{TIMEOUT, assignment, float, layout, ms, peer, sum_file, view};

    const STUCK: SumReport = SumReport::Unreadable { step: Step(5), has_progressed: false };

    /// A host that replays step 5, whose only block has the checksum 7 and is on hosts 1 and 2. It is alone, and so has no relay.
    fn loading() -> (Loader, ClusterView) {
        loading_among(&[0])
    }

    fn loading_among(groups: &[u32]) -> (Loader, ClusterView) {
        let (mut loader, mut view) = (Loader::default(), view(groups, 5));
        let lanes = vec![StoredLane { stripes: 1, checksum: 7 }];
        view.round.sum =
            SumHandling::Load(StoredSum { generation: Generation(1), participants: 2, lanes });
        let spans = vec![SumSpan { first: sum_file(1), last: Step(9) }];
        let sources = [1, 2].map(|it| SumSource { holder: peer(it), spans: spans.clone() });
        loader.set_sources(sources.into());
        loader.begin_round(&view, Some(&layout()));
        (loader, view)
    }

    fn asked(loader: &mut Loader, view: &ClusterView, now: u64) -> (Vec<Peer>, Vec<SumReport>) {
        let mut reports = Vec::new();
        let requests = loader.requests(ms(now), view, &mut reports);
        let requests = requests.into_iter().filter(|(_, request)| step_of(request) == 5);
        (requests.map(|(holder, _)| holder).collect(), reports)
    }

    fn step_of(request: &PeerMessage) -> u64 {
        let (PeerMessage::WantStoredBlocks { file, .. }
        | PeerMessage::WantRelayedBlocks { file, .. }) = request
        else {
            panic!("it is a request")
        };
        file.step.0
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
    fn a_relay_is_waited_for_while_it_names_the_file_and_nobody_is_pinged_before_a_holder_is_silent()
     {
        let (mut loader, view) = loading_among(&[0, 1]);
        let relayed = PeerMessage::WantRelayedBlocks { file: sum_file(5), blocks: vec![0] };
        for now in [0, 2500] {
            assert_eq!(
                loader.requests(ms(now), &view, &mut Vec::new()),
                [(peer(1), relayed.clone())]
            );
            loader.on_connection_lost(peer(1).incarnation);
        }
        asked(&mut loader, &view, 2500);
        for (now, step, is_awaited) in [(9000, 5, true), (18_000, 6, false)] {
            loader.on_promised(ms(now), peer(1).incarnation, &[sum_file(step)]);
            loader.expire(ms(now), TIMEOUT);
            assert_eq!(loader.awaits_relay(), is_awaited);
        }
        assert_eq!(
            (asked(&mut loader, &view, 18_000).0, loader.suspects(&view)),
            (vec![peer(1)], vec![])
        );
        loader.expire(ms(19_000), TIMEOUT);
        assert!(loader.suspects(&view).contains(&peer(1)));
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
        assert_eq!(loader.loads[0].logged_checksum, 8);
    }

    /// The round also lists steps 6 to 10, each with the checksum 8. Nobody has step 10.
    fn loading_ahead(layout: &Layout) -> (Loader, ClusterView) {
        let (mut loader, mut view) = loading_among(&[0, 1]);
        let lanes = vec![StoredLane { stripes: 1, checksum: 8 }];
        view.round.later_sums =
            vec![StoredSum { generation: Generation(1), participants: 2, lanes }; 5];
        loader.has_own_exchange = true;
        loader.begin_round(&view, Some(layout));
        (loader, view)
    }

    #[test]
    fn later_sums_are_fetched_two_at_a_time_and_count_only_with_their_logged_checksums() {
        let (mut loader, view) = loading_ahead(&layout());
        let asked = |loader: &mut Loader| {
            let requests = loader.requests(ms(0), &view, &mut Vec::new());
            Vec::from_iter(requests.iter().map(|it| step_of(&it.1)))
        };
        assert_eq!(asked(&mut loader), [5, 6]);
        for (step, checksum, next, later_sums) in [(6, 8, 7, 1), (7, 9, 8, 1), (8, 8, 9, 1)] {
            let block = StoredBlock { block: 0, checksum, bytes: float(2.0) };
            loader.on_block(ms(0), peer(1).incarnation, sum_file(step), block);
            assert_eq!((asked(&mut loader), loader.later_sums()), (vec![next], later_sums));
        }
        assert_eq!(loader.sum(), None);
    }

    #[test]
    fn each_sum_is_gathered_once_and_a_later_one_that_nobody_has_holds_up_no_vote() {
        let layout = Layout { wants_transfer: true, ..layout() };
        let (mut loader, mut view) = loading_ahead(&layout);
        for step in 5..=10 {
            assert_eq!(loader.sum(), None);
            assert_eq!(loader.share().unwrap().file, sum_file(step));
            loader.on_gathered((step < 10).then(|| float(1.0)));
        }
        assert_eq!((loader.sum().is_some(), loader.later_sums()), (true, 4));

        view.round.step = Step(6);
        view.round.sum = SumHandling::Load(view.round.later_sums.remove(0));
        loader.begin_round(&view, Some(&layout));
        assert!(loader.sum().is_some() && loader.share().is_none());
    }

    #[test]
    fn a_host_fetches_what_a_gather_has_not_brought_and_joins_the_gather_of_each_generation() {
        let (mut loader, mut view) = loading_among(&[0, 1]);
        let layout = Layout { wants_transfer: true, ..layout() };
        let begin = |loader: &mut Loader, view: &ClusterView| {
            loader.has_own_exchange = true;
            loader.begin_round(view, Some(&layout));
        };
        let spans = vec![SumSpan { first: sum_file(1), last: Step(9) }];
        let other = view.participants().find(|&it| it != view.me()).unwrap();
        loader.set_sources(vec![SumSource { holder: other, spans }]);
        loader.loads.clear();
        begin(&mut loader, &view);
        assert_eq!(asked(&mut loader, &view, 0).0, []);
        assert_eq!(loader.share().unwrap().blocks, []);
        loader.on_gathered(None);
        assert_eq!(asked(&mut loader, &view, 0).0, [other]);
        send(&mut loader, other.incarnation.0, 7);
        asked(&mut loader, &view, 0);
        assert!(loader.sum().is_some() && loader.share().is_none());

        view.round.generation = Generation(2);
        begin(&mut loader, &view);
        assert!(loader.sum().is_none() && loader.share().is_some());
    }

    #[test]
    fn no_host_joins_a_gather_before_it_knows_who_reads() {
        let (mut loader, mut view) = loading_among(&[0, 1]);
        view.round.zones = [(GroupId(0), "b"), (GroupId(1), "a")].into_iter().collect();
        loader.has_own_exchange = true;
        loader.set_sources(Vec::new());
        loader.begin_round(&view, Some(&Layout { wants_transfer: true, ..layout() }));
        assert!(loader.share().is_none());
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
