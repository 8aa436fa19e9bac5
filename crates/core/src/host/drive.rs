//! What a host does next, given all that it knows.

use std::time::Duration;

use spareline_protocol::{Now, Part, Step, TroubleKind};

use super::{
    Crew, Effect, Host, Job, Leeway, Running, State, StepRole, Task, Work, load::Load,
    resync::Resync,
};

/// While no step checks the state, it is checked this often: joiners and checkpoints copy it.
const VERIFY_IDLE_AFTER: Duration = Duration::from_secs(3);
/// However small the gradient, a save may keep this much in memory.
const SAVE_ROOM_BYTES_MIN: usize = 16 << 20;

impl Host {
    pub(super) fn drive(&mut self, now: Now) {
        if self.has_ended {
            return;
        }
        self.record_move();
        self.review_work(now);
        self.fetch_shards(now);
        self.gather(now);
        self.update_due = match self.state {
            State::Whole { step, .. } if self.sums.reach(step) > step => {
                self.update_due.filter(|&(due, _)| due == step).or(Some((step, now)))
            }
            _ => None,
        };
        self.exchange_gradients(now);
        if let Some((at, _)) = self.holds() {
            self.donor.save(at, self.leeway(now), &mut self.out);
        }
        if self.running.is_none()
            && let Some((job, task)) = self.next_task(now)
        {
            let began = (self.round.step, now);
            self.running = Some(Running { job, is_void: false, cancelled_at: None, began });
            self.out.push(Effect::Task(task));
        }
        self.connect_ahead();
        // A joiner's request never gets in the way of an update that is ready.
        match (&self.state, self.holds()) {
            (_, Some((at, digest))) if self.sums.reach(at.step) == at.step => {
                self.donor.give(at, digest, &mut self.out);
            }
            (State::Whole { .. }, _) => {}
            _ => self.donor.refuse_all(&mut self.out),
        }
        self.end(now);
    }

    /// Of the four gradients that a host has memory for, the exchange needs three. A save may use
    /// the first half of the computation to keep to the fourth, and needs the rest to finish.
    fn leeway(&self, now: Now) -> Leeway {
        let gradient_bytes = self.layout().map_or(0, |layout| layout.gradient_bytes());
        let spent = self.work.as_ref().map(|work| now.saturating_sub(work.asked_at));
        let half = self.quickest_compute.unwrap_or_default() / 2;
        Leeway {
            room_bytes: gradient_bytes.max(SAVE_ROOM_BYTES_MIN),
            time: half.saturating_sub(spent.unwrap_or_default()),
        }
    }

    /// Keeps the gradients that are still of use, and calls off a task that is not.
    fn review_work(&mut self, now: Now) {
        let (shift, is_working) = (self.shift(), self.working_slot().is_some());
        let is_paused = self.round.roster.is_empty();
        self.work.take_if(|work| Some(work.shift) != shift || !(is_working || is_paused));
        if let Some(shift) = shift.filter(|_| is_working && self.work.is_none()) {
            self.work = Some(Work { shift, asked_at: now, ..Work::default() });
        }
        if let (Some(work), State::Whole { step, .. }) = (&mut self.work, &self.state) {
            let is_held_up = self.donor.is_copying() && step.next() < work.shift.step;
            if std::mem::replace(&mut work.is_held_up, is_held_up) {
                work.held_up = now.saturating_sub(work.asked_at);
            }
        }
        // It lost its state and got it back before the leader noticed, but not its part in the round.
        let is_left_out = is_working && self.exchange.is_none() && self.holds().is_some();
        if is_left_out && self.trouble.is_none() {
            self.complain(TroubleKind::Failed);
        }
        // A pass may wait out a whole pause for a mate that never began it, and keep the check off.
        let must_verify = self.donor.is_doubted && self.is_verify_due(now);
        let Some(running) = self.running.as_mut().filter(|running| running.cancelled_at.is_none())
        else {
            return;
        };
        let is_wanted = match running.job {
            Job::Compute(of, _) => {
                !running.is_void
                    && !must_verify
                    && self.work.as_ref().is_some_and(|work| work.shift == of)
            }
            Job::Exchange(epoch, step) | Job::Measure(epoch, step) => self
                .exchange
                .as_ref()
                .is_some_and(|exchange| (exchange.epoch, exchange.step) == (epoch, step)),
            // Forming a process group may outlast the state. The host then resyncs, and stays warm.
            Job::WarmCrew(version) => shift.is_some_and(|shift| shift.crew_version == version),
            _ => true,
        };
        if !is_wanted {
            running.cancelled_at = Some(now);
            self.out.push(Effect::Cancel);
        }
    }

    /// Asks for whatever the state lacks: shares or sums.
    fn gather(&mut self, now: Now) {
        let head = self.round.step.previous();
        let (Some((slot, layout)), Some(spec), Some(at)) =
            (self.prepared, &self.spec, self.state_id(head))
        else {
            return;
        };
        // Hosts of one lane start at different donors.
        let turn = slot.group.index();
        let has_heard_of_round = self.round.step > Step(0);
        if matches!(self.state, State::Nothing) && self.seat.is_some() && has_heard_of_round {
            if !self.round.loading {
                self.state = State::Joining(Box::new(Resync::new(now, head, &layout, spec, turn)));
            } else if head > Step(0) {
                self.state =
                    State::Loading(self.head_start.take().unwrap_or_else(|| Load::new(at)));
            }
        }
        let is_due = |resync: &Resync| resync.due_at().is_some_and(|at| now >= at);
        let needs_donors =
            self.sums.has_gaps() || matches!(&self.state, State::Joining(resync) if is_due(resync));
        let donors = if needs_donors { self.donors() } else { Default::default() };
        match &mut self.state {
            State::Joining(resync) => {
                if resync.is_blank() {
                    resync.skip_to(head);
                }
                if is_due(resync) && self.seat.is_some() {
                    resync.ask(now, at, &donors, &mut self.out);
                }
                self.sums.trim(resync.step, &layout, spec.link_mbit);
            }
            State::Whole { step, .. } => self.sums.trim(*step, &layout, spec.link_mbit),
            State::Nothing | State::Seeded | State::Loading(_) => {}
        }
        if self.sums.has_gaps() && !self.sums.ask(now, &donors, &mut self.out) {
            // It has put nothing into the round yet, and may resync before it is fenced.
            let exchange = self.exchange.take();
            self.drop_state("no peer has the steps that it missed");
            self.exchange = exchange;
        }
    }

    /// The parts that the round wants from this host.
    fn own_parts(&self) -> impl Iterator<Item = Part> {
        let me = self.working_slot().map(|slot| slot.group);
        self.round.parts().filter(move |&(_, by)| Some(by) == me).map(|(part, _)| part)
    }

    /// Whether the host is in the roster with the right state, and has nothing against going on.
    fn can_work(&self) -> bool {
        let is_blocked = (self.trouble.as_ref())
            .is_some_and(|trouble| !matches!(trouble.kind, TroubleKind::Unreachable { .. }));
        self.exchange.is_some()
            && self.vote.is_none()
            && !is_blocked
            && matches!(self.state, State::Whole { step, .. } if step.next() == self.round.step)
    }

    fn missing_part(&self) -> Option<Part> {
        let work = self.work.as_ref()?;
        self.own_parts().find(|part| work.gradients.iter().all(|(group, _)| *group != part.group))
    }

    fn own_gradients(&self) -> Vec<(spareline_protocol::GroupId, bytes::Bytes)> {
        let gradients = self.work.iter().flat_map(|work| &work.gradients);
        let find = |part: Part| gradients.clone().find(|(group, _)| *group == part.group).cloned();
        self.own_parts().filter_map(find).collect()
    }

    fn exchange_gradients(&mut self, now: Now) {
        let layout = self.layout().copied().unwrap_or_default();
        let is_unsent = self.exchange.as_ref().is_some_and(|exchange| exchange.sent_at.is_none());
        let is_computing =
            matches!(self.running, Some(Running { job: Job::Compute(..), cancelled_at: None, .. }));
        if is_unsent && !is_computing && self.can_work() && self.missing_part().is_none() {
            let own = self.own_gradients();
            if let Some(work) = &mut self.work {
                work.took.get_or_insert(now.saturating_sub(work.asked_at));
            }
            if let Some(exchange) = self.exchange.as_mut().filter(|_| !layout.own_exchange) {
                exchange.contribute(now, own, &mut self.out);
                if exchange.overflowed {
                    self.complain(TroubleKind::Overflow);
                }
            }
        }
        let exchange = self.exchange.as_ref();
        let is_complete = exchange.is_some_and(|exchange| exchange.is_complete());
        let is_exchanging = exchange.is_some_and(|it| it.is_flowing(now, self.heartbeat() * 2));
        if std::mem::replace(&mut self.is_exchanging, is_exchanging) != is_exchanging {
            self.out.push(Effect::Exchanging(is_exchanging));
        }
        if is_complete && !layout.measures_sum && self.can_work() && !self.waits_for_laggards() {
            self.cast_vote(0.0);
        }
    }

    /// In order of urgency: the state, then being warm, then the round.
    fn next_task(&mut self, now: Now) -> Option<(Job, Task)> {
        if let Some(seat) = self.seat.as_ref().filter(|_| self.prepared.is_none()) {
            let task = Task::Prepare { slot: seat.slot, spec: Box::new(self.spec.clone()?) };
            let is_free = self.trouble.is_none() && !self.donor.is_copying();
            return is_free.then_some((Job::Prepare(seat.slot.rank), task));
        }
        if let Some(task) = self.state_task(now) {
            return Some(task);
        }
        if self.ending.is_some() {
            return None;
        }
        self.warm_task().or_else(|| self.round_task(now))
    }

    fn is_verify_due(&self, now: Now) -> bool {
        let is_idle = self.round.roster.is_empty() && now > self.verified_at + VERIFY_IDLE_AFTER;
        is_idle && self.holds().is_some() && self.ending.is_none()
    }

    fn state_task(&mut self, now: Now) -> Option<(Job, Task)> {
        let verify = Some((Job::Verify, Task::Digest));
        // This only reads. Joiners that fail on a corrupt state would else keep it from running.
        if self.is_verify_due(now) {
            return verify;
        }
        if self.donor.is_copying() {
            return None;
        }
        let is_loaded = matches!(&self.state, State::Loading(load) if load.expected(self.sources(load.of)).is_some());
        let install =
            |shares: Vec<_>| (!shares.is_empty()).then_some((Job::Install, Task::Install(shares)));
        match &mut self.state {
            State::Nothing => {
                let is_seeding = self.round.loading && self.round.step == Step(1);
                (is_seeding && self.seat.is_some() && self.trouble.is_none())
                    .then_some((Job::Seed, Task::Seed))
            }
            State::Seeded => verify,
            State::Loading(_) if is_loaded => verify,
            State::Loading(load) => install(load.take_installable()),
            State::Joining(resync) if resync.is_complete() => verify,
            State::Joining(resync) => {
                let next =
                    (resync.may_advance() && !resync.is_blank()).then_some(resync.step.next());
                let mut shares = resync.take_installable();
                // The first share of a live copy ends a head start.
                self.head_start.take_if(|_| !resync.is_blank());
                shares.extend(self.head_start.iter_mut().flat_map(Load::take_installable));
                install(shares).or_else(|| self.apply_task(next?, false))
            }
            &mut State::Whole { step, digest } => {
                let rank = self.prepared?.0.rank;
                let logged =
                    self.sums.get(step.next()).map(|next| next.record.digests.get(rank.index()));
                if logged.is_some_and(|logged| logged != Some(&digest)) {
                    self.drop_corrupt_state("the log has another digest for it");
                    return None;
                }
                self.apply_task(step.next(), true)
            }
        }
    }

    fn apply_task(&self, step: Step, whole: bool) -> Option<(Job, Task)> {
        let settled = self.sums.get(step)?;
        let (sum, norm_squared) = (settled.sum()?, settled.record.norm_squared);
        let role = match settled.voted_as.map(|slot| slot.group) {
            Some(own) if settled.record.roster.iter().next() == Some(own) => {
                StepRole::FirstParticipant
            }
            Some(own) if settled.record.roster.contains(own) => StepRole::Participant,
            _ => StepRole::Standby,
        };
        Some((Job::Apply(step), Task::Apply { step, sum, norm_squared, whole, role }))
    }

    fn crew(&self) -> Option<Crew> {
        let seat = self.seat.as_ref()?;
        Some(Crew { slot: seat.slot, version: seat.crew_version, peers: seat.crew.clone() })
    }

    fn warm_task(&mut self) -> Option<(Job, Task)> {
        let seat = self.seat.as_ref().filter(|_| self.trouble.is_none())?;
        let (slot, version) = (seat.slot, seat.crew_version);
        if self.warm_alone != Some(slot) {
            return Some((
                Job::WarmAlone(slot),
                Task::Warm(Crew { slot, version, peers: Vec::new() }),
            ));
        }
        if seat.since.is_none() {
            self.warm_crew = Some(version);
            return None;
        }
        // An understudy's warmth was its own. With its crew it must warm up again, which the
        // version that the handover brings takes care of.
        let is_due = self.rallied == Some(version)
            && self.warm_crew != Some(version)
            && matches!(self.state, State::Whole { .. });
        is_due.then(|| self.crew()).flatten().map(|crew| (Job::WarmCrew(version), Task::Warm(crew)))
    }

    fn round_task(&mut self, now: Now) -> Option<(Job, Task)> {
        // A fenced host is told of its crew's new version before it hears of the new round.
        let is_warm = self.warm_crew == Some(self.shift()?.crew_version) && now >= self.warm_at;
        if !self.can_work() || !is_warm {
            return None;
        }
        let (exchange, layout) = (self.exchange.as_ref()?, self.layout()?);
        let (epoch, step) = (exchange.epoch, exchange.step);
        if exchange.is_complete() {
            let sum =
                exchange.sum().filter(|_| layout.measures_sum && !self.waits_for_laggards())?;
            Some((Job::Measure(epoch, step), Task::Measure(sum)))
        } else if exchange.sent_at.is_some() {
            None
        } else if let Some(part) = self.missing_part() {
            Some((
                Job::Compute(self.shift()?, part.group),
                Task::Compute { step, part, crew: self.crew()? },
            ))
        } else {
            let is_due = layout.own_exchange && self.exchange.as_mut()?.delegate(now);
            is_due.then(|| {
                let (round, lane) = (self.round.clone(), self.lane.peers.clone());
                let task = Task::Exchange { round, lane, parts: self.own_gradients() };
                (Job::Exchange(epoch, step), task)
            })
        }
    }

    /// A host first applies the steps that it holds, so that its script ends with the last state.
    fn end(&mut self, now: Now) {
        let has_steps_left =
            matches!(self.state, State::Whole { step, .. } if self.sums.reach(step) > step);
        if let Some(ending) = self.ending.clone().filter(|_| !has_steps_left || self.is_stuck(now))
        {
            self.has_ended = true;
            self.out.push(Effect::End(ending));
        }
    }
}
