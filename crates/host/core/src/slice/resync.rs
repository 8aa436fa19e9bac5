//! Copies the model state from the other hosts of the lane while they keep training.
//!
//! The state comes in chunks, and each chunk is tagged with the step at which it was copied. The
//! chunks that the host has installed are all at one step. The host applies each committed sum to
//! its whole memory, including the parts that still hold garbage, and installs a chunk when it has
//! reached that chunk's step. So no source ever has to stop.
//!
//! ```text
//! run      commits 7          commits 8                  commits 9
//! host     asks for A, B      asks for C                 ...
//! arrives          A@7              C@8   B@7
//! host             installs A             installs B, applies 8, installs C
//! ```
//!
//! `A@7` is chunk A as it was after step 7. Step 8 is not applied until B has come, because B was
//! requested at step 7 and would be too old to use after step 8.
//!
//! The host can hold back only a few steps, and on a busy link chunks get little bandwidth. So the
//! window of requests grows while chunks come in good time, and shrinks when they come late. With
//! a fixed window, every chunk would queue behind outdated ones and become outdated itself.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use spareline_protocol::{
    Chunk, Digest, Incarnation, Now, PeerMessage, RunSpec, StateId, Step, Timeouts,
};

use super::{
    fetcher::{Fetcher, PeerRequest, best_tier},
    pieces::{CHUNK_BYTES_MAX, Reassembly, ReceivedChunk},
};
use crate::{io::Effect, task::Layout, view::RecoverySources};

const CHUNK_BYTES_MIN: u64 = 4 << 10;
/// On a capped link, chunks get only the bandwidth that gradients leave. During one step that is
/// enough for this fraction of a gradient.
const CHUNKS_PER_GRADIENT: u64 = 64;
/// With a small gradient the host can hold back many steps, which leaves time for this much.
const BUSY_LINK_CHUNK_BYTES_MIN: u64 = 64 << 10;
/// The limits on chunks that are requested or wait to be installed. They are enough to fill a fast
/// link, and small compared with the state. A larger chunk is fetched alone.
const WINDOW_BYTES: u64 = 64 << 20;
const WINDOW_CHUNKS_MAX: u64 = 64;
/// When every source has failed, the host waits this long and then tries them all again.
const RETRY_AFTER: Duration = Duration::from_millis(200);

/// How the state is cut and paced. It follows from the state's size and the speed of the link.
#[derive(Debug)]
struct Chunking {
    chunks: u32,
    /// The size of an average chunk.
    bytes: u64,
    window_max: usize,
    /// The time that one chunk takes under the run's bandwidth limit for resyncs.
    pace: Duration,
    /// How many chunks cost as much to fetch as one sum.
    chunks_per_sum: u64,
}

impl Chunking {
    fn new(layout: &Layout, spec: &RunSpec) -> Self {
        // A chunk takes at most 20 ms, so even on a slow link it arrives within a part of a step.
        let limits = [spec.link_mbit, spec.resync_mbit].into_iter().filter(|&mbit| mbit > 0);
        let mut bytes =
            limits.min().map_or(CHUNK_BYTES_MAX, |mbit| mbit.saturating_mul(125_000) / 50);
        let gradient_bytes = layout.gradient_bytes() as u64;
        if spec.link_mbit > 0 {
            bytes =
                bytes.min((gradient_bytes / CHUNKS_PER_GRADIENT).max(BUSY_LINK_CHUNK_BYTES_MIN));
        }
        let chunks = layout.state_bytes.div_ceil(bytes.clamp(CHUNK_BYTES_MIN, CHUNK_BYTES_MAX));
        let chunks = chunks.clamp(1, layout.chunks_max.max(1).into());
        let bytes = layout.state_bytes.div_ceil(chunks).max(1);
        // Ranks that update together must fetch the same step, so none may be kept from asking. Their
        // state comes as one chunk, which a delay would not make any slower.
        let mbit = if layout.update_needs_group() { 0 } else { spec.resync_mbit };
        let pace = Duration::from_nanos((bytes * 8_000).checked_div(mbit).unwrap_or(0));
        Self {
            chunks: chunks as u32,
            bytes,
            window_max: (WINDOW_BYTES / bytes).clamp(1, WINDOW_CHUNKS_MAX) as usize,
            pace,
            // The bandwidth limit applies only to chunks, so under a limit a sum is always cheaper.
            chunks_per_sum: if pace.is_zero() { gradient_bytes / bytes } else { 0 },
        }
    }
}

#[derive(Debug)]
struct ChunkRequest {
    source: Incarnation,
    /// The chunk will be from this step or a later one.
    step: Step,
}

impl PeerRequest for ChunkRequest {
    fn source(&self) -> Incarnation {
        self.source
    }
}

/// Every chunk is in one of four places: `wanted`, `requests`, `arrived`, or installed.
#[derive(Debug)]
pub struct Resync {
    chunking: Chunking,
    /// The step of the installed chunks.
    step: Step,
    wanted: VecDeque<u32>,
    requests: Fetcher<u32, ChunkRequest>,
    pieces: Reassembly,
    arrived: BTreeMap<u32, ReceivedChunk>,
    /// This includes the chunks that the trainer is installing.
    installed: u32,
    installed_in_step: u32,
    /// The digest that came with the last installed chunk.
    expected: Digest,
    window: usize,
    /// Rotates the requests over the sources.
    turn: usize,
    /// With fewer chunks than this, fetching them again is cheaper than fetching the next sum.
    restart_below: u64,
    received_bytes: u64,
    /// Who sent the latest piece.
    last_sender: Option<Incarnation>,
    /// A source that has a state, and cannot send it until it hears a leader.
    pub promised_by: Option<Incarnation>,
}

impl Resync {
    /// Hosts of one lane pass different values as `turn`, so that they start at different sources.
    pub fn new(now: Now, step: Step, layout: &Layout, spec: &RunSpec, turn: usize) -> Self {
        let (chunking, mut requests) = (Chunking::new(layout, spec), Fetcher::new());
        requests.wait_until(now + chunking.pace);
        Self {
            step,
            wanted: (0..chunking.chunks).collect(),
            requests,
            pieces: Reassembly::default(),
            arrived: BTreeMap::new(),
            installed: 0,
            installed_in_step: 0,
            expected: Digest::default(),
            // Each step moves a sum over the link, so that much will not come too late.
            window: if spec.link_mbit == 0 {
                (chunking.chunks_per_sum as usize).clamp(1, chunking.window_max)
            } else {
                1
            },
            turn,
            // Unless the link is known to be slow, applying a sum takes as long as fetching it.
            restart_below: chunking.chunks_per_sum * if spec.link_mbit == 0 { 2 } else { 1 },
            received_bytes: 0,
            last_sender: None,
            promised_by: None,
            chunking,
        }
    }

    pub fn step(&self) -> Step {
        self.step
    }

    pub fn has_chunks(&self) -> bool {
        self.installed > 0
    }

    pub fn is_one_chunk(&self) -> bool {
        self.chunking.chunks == 1
    }

    pub fn is_complete(&self) -> bool {
        self.installed == self.chunking.chunks
    }

    /// The digest that the state must have once it is complete.
    pub fn expected_digest(&self) -> Digest {
        self.expected
    }

    pub fn received_bytes(&self) -> u64 {
        self.received_bytes
    }

    pub fn last_source(&self) -> Option<Incarnation> {
        self.last_sender.or(self.promised_by)
    }

    /// Whether a part of the state has come, and the source of more has been heard lately.
    pub fn is_arriving(&self, now: Now) -> bool {
        let is_heard = |(_, since)| now < since + Timeouts::CHUNK_REPLY;
        self.last_sender.is_some() && self.requests.pending().any(is_heard)
    }

    /// An unfinished chunk counts in part, since it may be the whole state.
    pub fn permille(&self) -> u16 {
        let (installed, chunks) = (u64::from(self.installed), u64::from(self.chunking.chunks));
        let unfinished =
            self.pieces.permille().min(((chunks - installed) * 1000).saturating_sub(1));
        ((installed * 1000 + unfinished) / chunks) as u16
    }

    /// What has come of the unfinished chunks, by their own size or by the layout's if that is more.
    pub fn unfinished_bytes(&self) -> u64 {
        self.pieces.bytes().max(self.pieces.permille() * self.chunking.bytes / 1000)
    }

    /// Whether the current step has brought fewer bytes of state than the next sum will take.
    pub fn is_starved(&self) -> bool {
        u64::from(self.installed_in_step) < self.chunking.chunks_per_sum && !self.is_complete()
    }

    pub fn accounts_for_every_chunk(&self) -> bool {
        let on_the_way = self.wanted.len() + self.requests.in_flight() + self.arrived.len();
        on_the_way + self.installed as usize == self.chunking.chunks as usize
    }

    /// When [`Self::request`] has something to do. Chunk 0 is fetched alone, because the updates
    /// of all other chunks depend on it.
    pub fn due_at(&self) -> Option<Now> {
        let window = if self.has_chunks() { self.window } else { 1 };
        let has_room = self.requests.in_flight() + self.arrived.len() < window;
        (has_room && !self.wanted.is_empty()).then_some(self.requests.ready_at())
    }

    pub fn is_due(&self, now: Now) -> bool {
        self.due_at().is_some_and(|at| now >= at)
    }

    /// Requests chunks of the state `at`, which is that of the last committed step.
    pub fn request(
        &mut self,
        now: Now,
        at: StateId,
        sources: &RecoverySources,
        out: &mut Vec<Effect>,
    ) {
        let Some(sources) = best_tier(sources, |source| !self.requests.avoids(source)) else {
            self.requests.stop_avoiding();
            return self.requests.wait_until(now + RETRY_AFTER);
        };
        while self.is_due(now)
            && let Some(index) = self.wanted.pop_front()
        {
            self.turn = self.turn.wrapping_add(1);
            let (peer, pace) = (sources[self.turn % sources.len()], self.chunking.pace);
            self.requests.start(
                now,
                index,
                ChunkRequest { source: peer.incarnation, step: at.step },
            );
            self.requests.wait_until(self.requests.ready_at().max(now.saturating_sub(pace)) + pace);
            let chunk = Chunk { index, of: self.chunking.chunks };
            out.push(Effect::message(peer, PeerMessage::WantState { at, chunk }));
        }
    }

    /// Returns the chunk if this was its last piece. Any piece shows that the source is at work.
    pub fn on_piece(
        &mut self,
        now: Now,
        source: Incarnation,
        piece: Chunk,
        chunk: ReceivedChunk,
    ) -> Option<ReceivedChunk> {
        self.requests.on_heard(now, source);
        self.last_sender = Some(source);
        self.pieces.add(source, piece, chunk)
    }

    /// A chunk has come from `source`, `age` steps after it was copied.
    pub fn adapt_window(&mut self, now: Now, source: Incarnation, age: u64, backlog_max: u64) {
        if age.saturating_mul(4) < backlog_max {
            self.window = self.chunking.window_max.min(self.window + 1);
        } else if age.saturating_mul(2) > backlog_max {
            self.window = (self.window - 1).max(1);
        }
        self.requests.on_heard(now, source);
    }

    pub fn on_heard(&mut self, now: Now, source: Incarnation) {
        self.requests.on_heard(now, source);
    }

    pub fn on_chunk(&mut self, chunk: ReceivedChunk) {
        let which = chunk.which;
        let is_usable = which.of == self.chunking.chunks && chunk.at.step >= self.step;
        if is_usable && (self.requests.remove(&which.index) || self.accept_late(which.index)) {
            self.received_bytes += chunk.bytes.len() as u64;
            self.arrived.insert(which.index, chunk);
            self.requests.reset_failures();
        }
    }

    /// A chunk that comes after its request timed out is still used, if there is room for it.
    fn accept_late(&mut self, index: u32) -> bool {
        let has_room =
            self.arrived.len() < self.chunking.window_max && (index == 0 || self.has_chunks());
        let position =
            self.wanted.iter().take(2 * self.chunking.window_max).position(|&it| it == index);
        position.filter(|_| has_room).and_then(|nth| self.wanted.remove(nth)).is_some()
    }

    pub fn on_connection_lost(&mut self, source: Incarnation) {
        self.pieces.forget(source);
        self.on_source_failed(source);
    }

    /// The source has refused a request, or the connection to it has broken.
    pub fn on_source_failed(&mut self, source: Incarnation) {
        let in_flight = self.requests.in_flight();
        self.give_up(|request| request.source == source);
        // No bytes will come for those requests, so they do not count against the bandwidth limit.
        self.requests
            .wait_less(self.chunking.pace * (in_flight - self.requests.in_flight()) as u32);
    }

    /// A source with one overdue request loses all of its requests. Otherwise the rest would fill
    /// the narrowed window and time out one by one, each after twice the wait of the last.
    pub fn expire(&mut self, now: Now, first_timeout: Duration) {
        let timeout = first_timeout * (1 << self.requests.failures().min(6));
        let overdue = self.requests.pending().filter(|&(_, since)| now > since + timeout);
        let silent: BTreeSet<_> = overdue.map(|(request, _)| request.source).collect();
        if self.give_up(|request| silent.contains(&request.source)) {
            self.requests.count_failure();
            self.narrow_window();
        }
    }

    /// Gives up the requests that hold back the next update, because the backlog of sums is full.
    pub fn stop_waiting(&mut self) {
        let step = self.step;
        if self.give_up(|request| request.step <= step) {
            self.narrow_window();
        }
    }

    /// Returns whether any request was lost.
    fn give_up(&mut self, is_lost: impl Fn(&ChunkRequest) -> bool) -> bool {
        let lost = self.requests.give_up(|request, _| is_lost(request));
        lost.iter().for_each(|&index| self.wanted.push_front(index));
        !lost.is_empty()
    }

    fn narrow_window(&mut self) {
        self.window = self.window.div_ceil(2);
    }

    /// The earliest step that a requested or waiting chunk can be from.
    fn oldest_on_the_way(&self) -> Option<Step> {
        let requested = self.requests.pending().map(|(request, _)| request.step);
        requested.chain(self.arrived.values().map(|chunk| chunk.at.step)).min()
    }

    /// The step to apply next, once no more chunks can come for the current one.
    pub fn next_update(&self) -> Option<Step> {
        let is_settled = self.oldest_on_the_way().is_none_or(|oldest| oldest > self.step);
        (is_settled && self.has_chunks()).then_some(self.step.next())
    }

    /// A late chunk may have arrived during the update. It is too old now, and is fetched again.
    pub fn on_applied(&mut self, step: Step) {
        (self.step, self.installed_in_step) = (step, 0);
        for (index, _) in self.arrived.extract_if(.., |_, chunk| chunk.at.step < step) {
            self.wanted.push_front(index);
        }
    }

    /// Starts over at `committed` if the few installed chunks are not worth the price of a sum.
    /// This happens at most once, or a host that gets little in every step would never finish.
    pub fn restart_if_cheaper(&mut self, committed: Step) {
        if committed > self.step
            && self.has_chunks()
            && u64::from(self.installed) < std::mem::take(&mut self.restart_below)
            && !self.is_complete()
        {
            (self.step, self.installed, self.installed_in_step) = (committed, 0, 0);
            self.wanted = (0..self.chunking.chunks).collect();
            self.requests.remove_all();
            self.arrived.clear();
        }
    }

    /// Until the first chunk is installed there is nothing to update, so steps can be skipped.
    pub fn skip_to(&mut self, committed: Step) {
        if !self.has_chunks() {
            let limit = self.oldest_on_the_way().map_or(committed, |oldest| oldest.min(committed));
            self.step = self.step.max(limit);
        }
    }

    /// The chunks that belong to the current step.
    pub fn take_installable(&mut self) -> Vec<Bytes> {
        let mut due = Vec::new();
        for (_, chunk) in self.arrived.extract_if(.., |_, chunk| chunk.at.step == self.step) {
            self.expected = chunk.digest;
            due.push(chunk.bytes);
        }
        self.installed += due.len() as u32;
        self.installed_in_step += due.len() as u32;
        due
    }
}

#[cfg(test)]
mod tests {
    use spareline_protocol::Peer;

    use super::*;
    use crate::testing::{DIGEST, at, ms, peer, sent};

    /// Requests chunks as of `step`, and returns the requests.
    fn request(resync: &mut Resync, now: Now, step: u64, sources: &[Peer]) -> Vec<(Peer, Chunk)> {
        let mut out = Vec::new();
        resync.request(now, at(step), &[sources.to_vec()], &mut out);
        let wanted = |(peer, message)| match message {
            PeerMessage::WantState { chunk, .. } => (peer, chunk),
            other => panic!("{other:?}"),
        };
        sent(&mut out).into_iter().map(wanted).collect()
    }

    fn answer(resync: &mut Resync, now: Now, step: u64, (source, which): (Peer, Chunk)) {
        let chunk = ReceivedChunk { at: at(step), which, digest: DIGEST, bytes: Bytes::new() };
        resync.adapt_window(now, source.incarnation, 0, 4);
        resync.on_chunk(chunk);
        assert!(resync.accounts_for_every_chunk());
    }

    fn install_first(resync: &mut Resync) {
        let step = resync.step.0;
        let first = request(resync, ms(0), step, &[peer(1)])[0];
        answer(resync, ms(0), step, first);
        assert_eq!(resync.take_installable().len(), 1);
    }

    fn twelve_chunks() -> Resync {
        let (summed_bytes, state_bytes) = (4 << 20, 12 << 20);
        let layout = Layout { summed_bytes, state_bytes, chunks_max: 12, ..Layout::default() };
        Resync::new(ms(0), Step(7), &layout, &RunSpec::default(), 0)
    }

    #[test]
    fn an_update_waits_for_the_chunks_of_the_step_before_it() {
        let mut resync = Resync { window: 1, ..twelve_chunks() };
        install_first(&mut resync);
        let [b, c] = request(&mut resync, ms(0), 7, &[peer(1)])[..] else { panic!() };
        answer(&mut resync, ms(0), 8, c);
        assert_eq!((resync.take_installable().len(), resync.next_update()), (0, None));
        answer(&mut resync, ms(0), 7, b);
        assert_eq!((resync.take_installable().len(), resync.next_update()), (1, Some(Step(8))));
        resync.on_applied(Step(8));
        assert_eq!(resync.take_installable().len(), 1);
    }

    #[test]
    fn more_than_a_sums_worth_is_asked_for_as_soon_as_the_first_chunk_has_come() {
        let mut resync = twelve_chunks();
        install_first(&mut resync);
        assert_eq!(request(&mut resync, ms(0), 7, &[peer(1), peer(2)]).len(), 5);
    }

    #[test]
    fn large_chunks_are_fetched_one_at_a_time() {
        let layout = Layout { state_bytes: 1 << 30, chunks_max: 4, ..Layout::default() };
        let mut resync = Resync::new(ms(0), Step(7), &layout, &RunSpec::default(), 0);
        install_first(&mut resync);
        assert_eq!(request(&mut resync, ms(0), 7, &[peer(1), peer(2)]).len(), 1);
    }

    /// With seven such peers, the leader used to take the host for hung.
    #[test]
    fn a_peer_that_lacks_the_state_does_not_count_against_the_bandwidth_limit() {
        let layout = Layout { state_bytes: 25_000_000, chunks_max: 1, ..Layout::default() };
        let spec = RunSpec { resync_mbit: 100, ..RunSpec::default() };
        let mut resync = Resync::new(ms(0), Step(7), &layout, &spec, 0);
        let sources = [peer(1), peer(2), peer(3)];
        for _ in sources {
            let [(source, _)] = request(&mut resync, ms(2000), 7, &sources)[..] else { panic!() };
            resync.on_source_failed(source.incarnation);
        }
    }

    #[test]
    fn a_source_that_never_answers_costs_one_timeout() {
        let sources = [peer(0), peer(1)];
        let layout = Layout { state_bytes: 12 << 20, chunks_max: 1000, ..Layout::default() };
        let spec = RunSpec { link_mbit: 50, ..RunSpec::default() };
        let mut resync = Resync::new(ms(0), Step(7), &layout, &spec, 1);
        for now in (0..60).map(|heartbeats| ms(100 * heartbeats)) {
            resync.expire(now, ms(3000));
            for _ in 0..if now < ms(1000) { 1 } else { 10 } {
                let requests = request(&mut resync, now, 7, &sources);
                for answered in requests.into_iter().filter(|(source, _)| *source == sources[0]) {
                    answer(&mut resync, now, 7, answered);
                }
                resync.take_installable();
            }
        }
        assert!(resync.is_complete(), "{}", resync.permille());
    }

    #[test]
    fn a_start_smaller_than_a_sum_is_given_up_but_only_once() {
        let mut resync = twelve_chunks();
        install_first(&mut resync);
        resync.restart_if_cheaper(Step(8));
        assert_eq!((resync.has_chunks(), resync.step), (false, Step(8)));
        install_first(&mut resync);
        resync.restart_if_cheaper(Step(9));
        assert_eq!((resync.has_chunks(), resync.step), (true, Step(8)));
    }
}
