//! What a scripted host remembers, and what it does on each notice.

use std::{sync::Arc, time::Duration};

use spareline_protocol::*;

use crate::{
    News,
    disk::Disk,
    hashes::{digest, mix},
};

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// What a host must know of its run.
#[derive(Clone, Copy, Default)]
pub struct Pace {
    /// The size of a group.
    pub ranks: u32,
    /// A pass takes this long, and up to a twentieth more.
    pub compute: Duration,
    /// A host that gets a slot builds its model for this long.
    pub warm_up: Duration,
    /// The longest sync of a stripe, or zero if each ends before its host's vote.
    pub sync: Duration,
}

/// Work that a host has begun.
pub enum Timer {
    /// A pass and its exchange.
    Vote(Step),
    /// Getting the state.
    Resynced,
    /// Syncing a stripe of a sum that trails its commit.
    Written(SumFile),
    /// Writing a shard.
    Saved(ShardId),
    /// Moving or removing shards.
    Storage(Box<StorageTask>),
}

/// The time of an event, and what the host does about it.
#[derive(Default)]
pub struct Turn {
    /// The host's clock.
    pub now: Now,
    /// For the leader, in order.
    pub requests: Vec<Request>,
    /// Each is to be passed to [`Script::on_timer`] after its delay.
    pub timers: Vec<(Duration, Timer)>,
}

/// One process of a scripted host.
#[derive(Default)]
pub struct Script {
    /// The slot that it has been told of.
    pub slot: Option<Slot>,
    /// The version of that slot's group.
    pub group_version: u64,
    /// The latest round that it has heard of.
    pub round: Arc<Round>,
    pace: Pace,
    session: u64,
    is_open: bool,
    was_welcomed: bool,
    lane_version: u64,
    ready_for: Option<u64>,
    holds: Option<Step>,
    log_id: LogId,
    computed: Option<Step>,
    began: Now,
    voted_in: Option<Generation>,
    /// The groups whose batches it has computed again in this step.
    checked: Vec<GroupId>,
    has_sent_report: bool,
    loaded: Option<(RestoreId, Step)>,
    disk: Disk,
}

impl Script {
    /// One with an empty disk.
    pub fn new(pace: Pace) -> Self {
        Self { pace, ..Self::default() }
    }

    /// The next process on the same disk.
    pub fn restarted(self) -> Self {
        let inventory = Inventory { shards: self.disk.inventory.shards, ..Inventory::default() };
        Self { disk: Disk { inventory, sums: self.disk.sums }, ..Self::new(self.pace) }
    }

    /// What a host of this name says first on a connection.
    pub fn last_seen(&self, name: String, run: RunId, term: u64) -> LastSeen {
        LastSeen { name, run: self.was_welcomed.then_some(run), log_id: self.log_id, term }
    }

    /// Begins a session.
    pub fn hello(
        &mut self,
        turn: &mut Turn,
        identity: Identity,
        last_seen: LastSeen,
        relayed: bool,
    ) {
        (self.is_open, self.session) = (false, self.session + 1);
        turn.requests.push(Request::Hello(Box::new(Hello {
            identity,
            last_seen,
            model: (!self.was_welcomed)
                .then(|| Model { parameters: 400_000_000_000, facts: vec![] }),
            session: self.session,
            relayed,
            heard: (self.round.restore, Step(self.round.step.0.saturating_sub(1))),
            lane_version: self.lane_version,
            assigned: self.slot.map(|slot| (slot, self.group_version)),
            report: self.report(turn.now),
            leaving_for: <_>::default(),
            start_up: None,
            job: None,
        })));
    }

    /// Call this four times a second.
    pub fn heartbeat(&mut self, turn: &mut Turn) {
        let request = match std::mem::replace(&mut self.has_sent_report, true) {
            true => Request::Heartbeat(self.activity(turn.now).progress()),
            false => Request::Report(self.report(turn.now).into()),
        };
        self.send(turn, request);
    }

    /// Acts on a notice of the present session.
    pub fn hear(&mut self, turn: &mut Turn, news: News) {
        match news {
            News::Welcome(session) if session == self.session => self.on_welcome(turn),
            _ if !self.is_open => {}
            News::Welcome(_) | News::Relay(_) => {}
            News::Assigned(assigned) => {
                if assigned.map(|it| it.0.rank) != self.slot.map(|it| it.rank) {
                    (self.holds, self.began) = (None, turn.now);
                    turn.timers.push((ms(500) + self.pace.warm_up, Timer::Resynced));
                    turn.requests.extend(assigned.map(|it| settings(it.0)));
                }
                (self.slot, self.group_version) =
                    (assigned.map(|it| it.0), assigned.map_or(0, |it| it.1));
                self.has_sent_report = false;
            }
            News::Lane(version) => self.lane_version = version,
            News::Rendezvous(version) => {
                (self.ready_for, self.has_sent_report) = (Some(version), false)
            }
            News::Advance(log_id, round) => {
                self.log_id = log_id;
                self.on_round(turn, round);
            }
            News::Save(id) => turn.timers.push((ms(300), Timer::Saved(id))),
            News::Load(restore, step) => {
                self.loaded = Some((restore, step));
                turn.timers.push((ms(500), Timer::Resynced));
            }
            News::Storage(task) => turn.timers.push((ms(100), Timer::Storage(task))),
        }
    }

    /// Whether the leader has welcomed the present session.
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// Some work is done.
    pub fn on_timer(&mut self, turn: &mut Turn, timer: Timer) {
        match timer {
            Timer::Vote(step) => self.vote(turn, step),
            Timer::Resynced => self.resynced(),
            Timer::Written(file) => {
                self.disk.write_sum(file);
                self.send(turn, written(file));
            }
            Timer::Saved(id) => {
                self.disk.save(id, self.pace.ranks);
                self.send_inventory(turn);
            }
            Timer::Storage(task) => {
                if self.disk.perform(*task) {
                    self.send_inventory(turn);
                }
            }
        }
    }

    fn on_welcome(&mut self, turn: &mut Turn) {
        (self.is_open, self.was_welcomed, self.has_sent_report) = (true, true, false);
        let steps = (1..=2).map(|back| Step(self.round.step.0.saturating_sub(back)));
        for step in steps.filter(|_| self.computed.is_some()) {
            turn.requests.extend(self.disk.sums.iter().filter_map(|it| it.file(step)).map(written));
        }
        self.send_sums(turn);
        turn.requests.extend(self.slot.map(settings));
        self.send_inventory(turn);
        if self.voted_in.take().is_some() {
            self.vote(turn, self.round.step);
        }
    }

    fn on_round(&mut self, turn: &mut Turn, round: Arc<Round>) {
        let worked = self.works();
        let old = std::mem::replace(&mut self.round, round.clone());
        if (old.restore, old.step, old.generation) == (round.restore, round.step, round.generation)
        {
            return;
        }
        (self.has_sent_report, self.voted_in) = (false, None);
        self.holds = self.holds.map(|_| round.step.previous());
        self.checked.retain(|_| old.step == round.step);
        if old.restore != round.restore {
            (self.holds, self.computed) = (None, None);
            self.send_sums(turn);
        }
        if self.slot.is_some() && self.holds.is_none() {
            turn.timers.push((ms(500) + self.pace.warm_up, Timer::Resynced));
        }
        let Some(slot) = self.slot.filter(|_| self.works()) else {
            self.computed.take_if(|it| *it == round.step);
            return;
        };
        let is_checker = round.checks.iter().any(|it| it.1 == slot.group);
        if old.step != round.step || !worked || is_checker {
            self.began = turn.now;
            let jitter = (mix(Self::summary(slot).hash, round.step.0) >> 54) as f64 / 1024.0 * 0.05;
            let compute = if round.sum.is_load() { ms(200) } else { self.pace.compute };
            turn.timers.push((compute.mul_f64(1.0 + jitter), Timer::Vote(round.step)));
        } else if self.computed == Some(round.step) {
            turn.timers.push((ms(100), Timer::Vote(round.step)));
        }
    }

    fn resynced(&mut self) {
        let (round, step) = (&self.round, Step(self.round.step.0.saturating_sub(1)));
        let has_source = !round.participants.is_empty()
            || round.loading && (step.0 == 0 || self.loaded == Some((round.restore, step)));
        if self.slot.is_some() && self.holds.is_none() && has_source {
            (self.holds, self.has_sent_report) = (Some(step), false);
        }
    }

    fn vote(&mut self, turn: &mut Turn, step: Step) {
        let (round, Some(slot)) = (self.round.clone(), self.slot) else { return };
        let generation = round.generation;
        if !self.works() || round.step != step || self.voted_in == Some(generation) {
            return;
        }
        (self.computed, self.voted_in, self.has_sent_report) =
            (Some(step), Some(generation), false);
        self.checked
            .extend(round.checks.iter().filter(|it| it.1 == slot.group).map(|it| it.0.group));
        if !round.checks.is_empty() {
            self.heartbeat(turn);
            self.has_sent_report = false;
        }
        if round.is_only_for_checks {
            return;
        }
        let absent = (0..slot.group.0).filter(|&it| !round.participants.contains(GroupId(it)));
        let has_all = !round.has_standbys;
        let place = slot.group.0 - if has_all { 0 } else { absent.count() as u32 };
        let stripe = Chunk { index: place / 2, of: round.participants.len() as u32 / 2 };
        if round.sum.is_stored() && stripe.index < stripe.of {
            // One host of each pair also keeps the stripe of the rank before it.
            let before = Rank((slot.rank.0 + self.pace.ranks - 1) % self.pace.ranks);
            for rank in [slot.rank, before].into_iter().take(1 + place as usize % 2) {
                let file = SumFile { step, generation, rank, stripe };
                match round.sum {
                    SumHandling::StoreBehind => {
                        turn.timers.push((self.pace.compute / 6, Timer::Written(file)))
                    }
                    SumHandling::StoreFirstCopy if !self.pace.sync.is_zero() => {
                        let luck = mix(mix(step.0, slot.group.0.into()), rank.0.into()) % 500;
                        let own = self.pace.sync * (500 + luck as u32) / 1000;
                        let takes =
                            if rank == slot.rank { own } else { own + self.pace.compute / 6 };
                        turn.timers.push((takes, Timer::Written(file)))
                    }
                    _ => self.on_timer(turn, Timer::Written(file)),
                }
            }
        }
        let vote = Vote {
            generation,
            step,
            digest: digest(slot.rank, step.previous()),
            norm_squared: 1.0,
            summary: self.has_batch(slot).then(|| Self::summary(slot)),
            loss: Some(2.0),
            times: [(StepPhase::Pass, self.pace.compute)].into_iter().collect(),
            waited: None,
            stop_asked_in: None,
            has_transferred: false,
            is_sum_partial: false,
            later_sums: 0,
        };
        self.send(turn, Request::Vote(vote));
    }

    fn send(&self, turn: &mut Turn, request: Request) {
        turn.requests.extend(self.is_open.then_some(request));
    }

    fn send_inventory(&self, turn: &mut Turn) {
        self.send(turn, Request::Inventory(self.disk.inventory.clone().into()));
    }

    fn send_sums(&self, turn: &mut Turn) {
        let (restore, spans) = (self.round.restore, self.disk.sums.clone());
        self.send(turn, Request::Sums(SumReport::Inventory { restore, spans }));
    }

    fn has_batch(&self, slot: Slot) -> bool {
        !self.round.sum.is_load() && self.round.groups.contains(slot.group)
    }

    fn works(&self) -> bool {
        self.slot.is_some_and(|it| self.round.participants.contains(it.group))
    }

    fn activity(&self, now: Now) -> Activity {
        let (phase, waits_for) = match (self.works(), self.computed == Some(self.round.step)) {
            (true, false) => (HostPhase::Compute, None),
            (true, true) => (HostPhase::Idle, Some(Blocker::Leader)),
            (false, _)
                if !self.pace.warm_up.is_zero() && self.slot.is_some() && self.holds.is_none() =>
            {
                (HostPhase::Init, None)
            }
            (false, _) => (HostPhase::Idle, None),
        };
        let (elapsed, mut times) = (now.saturating_sub(self.began), PhaseTimes::default());
        if self.computed.is_some() {
            times.record(HostPhase::Compute, self.pace.compute);
        }
        let (group_version, collectives) = (self.group_version, (elapsed.as_millis() / 20) as u32);
        Activity {
            phase,
            waits_for,
            elapsed,
            times,
            group_version,
            collectives,
            ..Activity::default()
        }
    }

    fn summary(slot: Slot) -> Summary {
        let hash = mix(slot.group.0.into(), slot.rank.0.into());
        Summary { norm_squared: 1.0, sum: 0.5, hash, ..Summary::default() }
    }

    fn report(&self, now: Now) -> Report {
        let holding = self.slot.zip(self.holds).map(|(Slot { rank, .. }, step)| Holding {
            rank,
            step,
            digest: digest(rank, step),
            reach: self.computed.unwrap_or(step).max(step),
            is_applied: true,
        });
        let outcome = |slot: Slot| (slot.group, PassOutcome::Finite(Self::summary(slot)));
        let done = self.slot.filter(|_| self.computed == Some(self.round.step));
        let passes =
            done.filter(|_| !self.round.sum.is_load() || !self.checked.is_empty()).map(|slot| {
                Passes {
                    id: PassId {
                        step: self.round.step,
                        retry: 0,
                        group_version: self.group_version,
                    },
                    own: Vec::from_iter(self.has_batch(slot).then(|| outcome(slot))),
                    checks: self
                        .checked
                        .iter()
                        .map(|&group| outcome(Slot { group, ..slot }))
                        .collect(),
                    ..Passes::default()
                }
            });
        let (restore, ready_for, computed) = (self.round.restore, self.ready_for, self.computed);
        let activity = self.activity(now);
        Report { restore, holding, ready_for, computed, passes, activity, ..Report::default() }
    }
}

fn written(file: SumFile) -> Request {
    Request::Sums(SumReport::Written { file, checksum: 0x8765_4321 })
}

/// About as many as AdamW has.
fn settings(slot: Slot) -> Request {
    let values = ["lr", "betas", "eps", "weight_decay", "amsgrad", "maximize"];
    let values = values.map(|it| (it.to_string(), "0.001".to_string())).into();
    Request::Settings(slot.rank, Box::new(Settings { values, ..Settings::default() }))
}
