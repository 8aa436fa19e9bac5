//! What a host decides: the same for the simulated worker, for PyTorch and in the simulator.
//!
//! Events only update what the host knows (`notices`, `peers`, `answers`). After each, `drive`
//! works out from that knowledge what is to be done. So there is no transition to forget: a
//! host that wakes from a pause, or reconnects, finds its way by the same rules as any other.

mod adder;
mod answers;
mod blocks;
mod bystanders;
mod donor;
mod drive;
mod exchange;
mod io;
mod lag;
mod load;
mod notices;
mod partners;
mod peers;
mod reports;
mod resync;
mod sums;
mod task;
mod uplink;

use std::time::Duration;

use bytes::Bytes;
use spareline_protocol::{
    Digest, Ending, Epoch, GroupId, Incarnation, Inventory, Lane, Mark, Now, Peer, PeerMessage,
    Rank, Report, Request, RestoreId, Round, RunId, RunSpec, Seat, Slot, Source, StateId, Step,
    Trouble, TroubleKind, Vote,
};

pub use self::{blocks::Blocks, donor::Leeway, io::*, task::*};
use self::{
    donor::Donor, exchange::Exchange, lag::Lag, load::Load, partners::Occasion, resync::Resync,
    sums::Sums, uplink::Uplink,
};

/// A host that was asked to stop does not wait longer for a leader to let it go.
const LEAVE_UNASKED_AFTER: Duration = Duration::from_secs(5);

/// What the trainer's memory holds.
#[derive(Debug)]
enum State {
    Nothing,
    Seeded,
    Loading(Load),
    Joining(Box<Resync>),
    /// A whole slice, verified.
    Whole {
        step: Step,
        digest: Digest,
    },
}

/// Gradients are good for one step and one crew. They outlive an abort.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Shift {
    restore: RestoreId,
    step: Step,
    crew_version: u64,
}

#[derive(Debug, Default)]
struct Work {
    shift: Shift,
    asked_at: Now,
    /// The last update waits for a copy, and has done so for this long.
    is_held_up: bool,
    held_up: Duration,
    gradients: Vec<(GroupId, Bytes)>,
    loss: Option<f32>,
    took: Option<Duration>,
}

/// The task that the trainer is doing, as far as its answer needs to know.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Job {
    Prepare(Rank),
    Seed,
    Install,
    Verify,
    WarmAlone(Slot),
    WarmCrew(u64),
    Compute(Shift, GroupId),
    Exchange(Epoch, Step),
    Measure(Epoch, Step),
    Apply(Step),
}

impl Job {
    fn is_preparation(self) -> bool {
        matches!(self, Self::Prepare(_) | Self::WarmAlone(_))
    }
}

#[derive(Debug)]
struct Running {
    job: Job,
    /// The state that the task was given has been dropped since.
    is_void: bool,
    cancelled_at: Option<Now>,
    /// The step that was in flight when the task began, and when that was.
    began: (Step, Now),
}

pub struct Host {
    config: Config,
    uplink: Uplink,
    run: Option<RunId>,
    /// `None` until the first welcome.
    spec: Option<RunSpec>,
    mark: Mark,
    seat: Option<Seat>,
    lane: Lane,
    /// Hosts outside the lane that may have its state or its last sum: those that have just left
    /// it, or those that the leader names.
    lenders: Vec<Peer>,
    connected_for: Option<Occasion>,
    round: Round,
    directions: Option<(RestoreId, Vec<Source>)>,
    inventory: Option<Inventory>,

    /// The slot that the trainer's memory is laid out for.
    prepared: Option<(Slot, Layout)>,
    prepared_in: Duration,
    quickest_compute: Option<Duration>,
    warmed_in: Duration,
    state: State,
    /// Shards on their way into a memory that holds nothing, before the state is `Loading`.
    head_start: Option<Load>,
    /// It has taken its state to another group, and its history does not say so yet.
    has_moved: bool,
    verified_at: Now,
    /// The step that the state has been at since it got the next sum, and when that was.
    update_due: Option<(Step, Now)>,
    sums: Sums,
    donor: Donor,
    lag: Lag,
    running: Option<Running>,
    warm_alone: Option<Slot>,
    warm_crew: Option<u64>,
    warm_at: Now,
    /// The version of the crew that the leader has seen gathered.
    rallied: Option<u64>,

    work: Option<Work>,
    exchange: Option<Exchange>,
    /// The vote on the staged sum, and the slot that it was cast for.
    vote: Option<(Slot, Vote)>,
    /// Frames and requests from peers that heard of a round before this host did.
    early: Vec<(Peer, PeerMessage, Bytes)>,
    early_bytes: usize,
    last_rejected: Option<(Incarnation, Epoch, Step)>,
    is_exchanging: bool,

    trouble: Option<Trouble>,
    progress: u32,
    reported: Report,
    heartbeat_at: Now,
    is_leaving: bool,
    ending: Option<Ending>,
    has_ended: bool,
    out: Vec<Effect>,
}

impl Host {
    pub fn new(config: Config) -> Self {
        let (run, mark) = config.remembered.unzip();
        let mark = mark.unwrap_or_default();
        Self {
            uplink: Uplink::new(config.identity.peer.incarnation),
            config,
            run,
            spec: None,
            mark,
            seat: None,
            lane: Lane::default(),
            lenders: Vec::new(),
            connected_for: None,
            round: Round::default(),
            directions: None,
            inventory: None,
            prepared: None,
            prepared_in: Duration::ZERO,
            quickest_compute: None,
            warmed_in: Duration::ZERO,
            state: State::Nothing,
            head_start: None,
            has_moved: false,
            verified_at: Now::ZERO,
            update_due: None,
            sums: Sums::default(),
            donor: Donor::default(),
            lag: Lag::default(),
            running: None,
            warm_alone: None,
            warm_crew: None,
            warm_at: Now::ZERO,
            rallied: None,
            work: None,
            exchange: None,
            vote: None,
            early: Vec::new(),
            early_bytes: 0,
            last_rejected: None,
            is_exchanging: false,
            trouble: None,
            progress: 0,
            reported: Report::default(),
            heartbeat_at: Now::ZERO,
            is_leaving: false,
            ending: None,
            has_ended: false,
            out: Vec::new(),
        }
    }

    pub fn wake_at(&self) -> Now {
        let resync = match &self.state {
            State::Joining(resync) if self.seat.is_some() && !self.has_ended => resync.due_at(),
            _ => None,
        };
        [self.uplink.flush_at, resync].into_iter().flatten().fold(self.heartbeat_at, Now::min)
    }

    /// The whole state that the host holds, unless a task is changing it.
    pub fn holds(&self) -> Option<(StateId, Digest)> {
        let State::Whole { step, digest } = self.state else { return None };
        let is_changing =
            self.running.as_ref().is_some_and(|running| matches!(running.job, Job::Apply(_)));
        Some((self.state_id(step)?, digest)).filter(|_| !is_changing)
    }

    pub fn handle(&mut self, now: Now, event: Event) -> Vec<Effect> {
        let overslept = now.saturating_sub(self.heartbeat_at);
        if overslept > self.heartbeat() {
            self.heartbeat_at = now;
            self.uplink.excuse(now, overslept);
            self.exchange.iter_mut().for_each(Exchange::excuse);
        }
        match event {
            Event::Wake => {}
            Event::RouteOpened(route) => {
                let testimony = self.testimony();
                self.uplink.on_opened(route, testimony, &mut self.out);
            }
            Event::RouteClosed(route) => self.uplink.on_closed(route),
            Event::Down(route, down) => {
                if let Some(notice) = self.uplink.on_down(now, route, down, &mut self.out) {
                    self.on_notice(now, notice);
                }
            }
            Event::FromMember(member, up) => self.uplink.on_member(now, member, up, &mut self.out),
            Event::MemberClosed(member) => self.uplink.on_member_closed(member, &mut self.out),
            Event::FromPeer { peer, message, payload } => self.on_peer(now, peer, message, payload),
            Event::PeerLost(peer) => self.on_peer_lost(peer),
            Event::Done(done) => self.on_done(now, done),
            Event::Saved(id, is_copied) => self.donor.on_saved(id, is_copied),
            Event::Snapshot(id, snapshot) => self.donor.on_snapshot(id, snapshot, &mut self.out),
            Event::Fetched(id, bytes) => self.on_fetched(now, id, bytes),
            Event::Inventory(inventory) => {
                self.uplink.send(Request::Inventory(Box::new(inventory.clone())), &mut self.out);
                self.inventory = Some(inventory);
            }
            Event::Leave => self.is_leaving = true,
        }
        let is_heartbeat = now >= self.heartbeat_at;
        if is_heartbeat {
            self.on_heartbeat(now);
        }
        self.drive(now);
        self.speak(now, is_heartbeat);
        // After the report, so that the leader hears it before the vote that this sets free.
        self.mind_lag(now, is_heartbeat);
        std::mem::take(&mut self.out)
    }

    fn heartbeat(&self) -> Duration {
        self.spec.as_ref().map_or(Duration::from_millis(100), RunSpec::heartbeat)
    }

    fn on_heartbeat(&mut self, now: Now) {
        self.heartbeat_at = now + self.heartbeat();
        let (testimony, patience) = (self.testimony(), self.uplink.patience);
        self.uplink.on_heartbeat(now, &testimony, &mut self.out);
        self.sums.expire(now, patience);
        if let State::Joining(resync) = &mut self.state {
            resync.expire(now);
        }
        if let Some(exchange) = self.exchange.as_mut().filter(|exchange| !exchange.overflowed) {
            let complaint = exchange.check(now, patience, &mut self.out);
            self.trouble.take_if(|trouble| matches!(trouble.kind, TroubleKind::Unreachable { .. }));
            complaint.into_iter().for_each(|kind| self.complain(kind));
        }
        // Nobody answers an understudy's trouble, so it just tries again.
        self.trouble.take_if(|_| self.seat.as_ref().is_some_and(|seat| seat.since.is_none()));
        let is_alone = self.spec.is_none() || self.uplink.leaderless_for(now) > LEAVE_UNASKED_AFTER;
        if self.is_leaving && is_alone {
            self.ending.get_or_insert(Ending::Relieved);
        }
    }

    fn layout(&self) -> Option<&Layout> {
        self.prepared.as_ref().map(|(_, layout)| layout)
    }

    fn state_id(&self, step: Step) -> Option<StateId> {
        self.prepared.map(|(slot, _)| StateId {
            restore: self.round.restore,
            rank: slot.rank,
            step,
        })
    }

    /// The slot in which the host is to work on the round in flight, if it is.
    fn working_slot(&self) -> Option<Slot> {
        let seat = self.seat.as_ref()?;
        let is_in = seat.since? <= self.round.epoch && self.round.roster.contains(seat.slot.group);
        is_in.then_some(seat.slot)
    }

    fn shift(&self) -> Option<Shift> {
        let crew_version = self.seat.as_ref()?.crew_version;
        Some(Shift { restore: self.round.restore, step: self.round.step, crew_version })
    }

    fn complain(&mut self, kind: TroubleKind) {
        let crew_version = self.seat.as_ref().map_or(0, |seat| seat.crew_version);
        self.trouble = Some(Trouble { epoch: self.round.epoch, crew_version, kind });
    }

    fn record(&mut self, record: Record) {
        self.out.push(Effect::Record(self.mark, record));
    }

    /// Gives up the state and all that came from it. `drive` then finds a way to a new one.
    fn drop_state(&mut self, why: &'static str) {
        if let State::Whole { step, .. } = std::mem::replace(&mut self.state, State::Nothing) {
            self.record(Record::Discarded { step, why });
        }
        (self.work, self.exchange, self.vote, self.has_moved) = (None, None, None, false);
        self.sums.clear();
        self.running.iter_mut().for_each(|running| running.is_void = true);
    }

    /// Gives up a state that has gone bad. The committed sums are still sound, and a follower may
    /// have no other host to ask for them.
    fn drop_state_keeping_sums(&mut self, why: &'static str) {
        let sums = std::mem::take(&mut self.sums);
        self.drop_state(why);
        self.sums = sums.without_gaps();
    }

    fn drop_corrupt_state(&mut self, why: &'static str) {
        self.drop_state_keeping_sums(why);
        self.complain(TroubleKind::Corrupt);
    }
}
