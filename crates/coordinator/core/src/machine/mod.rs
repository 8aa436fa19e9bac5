//! One coordinator as a state machine: a Raft replica, the run state that results from its log and,
//! while it leads, the [`Leader`].

#[cfg(test)]
mod clock_tests;
mod ending_age;
mod io;
mod links;
mod replicated;
mod slow_disk;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, time::Duration};

use spareline_consensus::{CommitEvidence, Output, Replica, ReplicaId};
use spareline_protocol::{
    Down, Generation, Hello, Incarnation, LastSeen, LogId, Notice, Now, Refusal, RefusalKind,
    Request, RunId, Step, Timeouts, Up, VerdictAnswer, VerdictRequest,
};

use self::{ending_age::EndingAge, links::HostLinks, slow_disk::SlowDisk};
pub use self::{
    io::*,
    replicated::{Applied, ReplicatedState, Snapshotter, StampedEntry, logged_store},
};
use crate::{
    leader::{Action, Leader, Room},
    run_state::{CatalogEntry, Entry, Phase, ProcessStart, RunState},
};

/// How often a follower tells the leader about the hosts that hear no leader.
const LEADERLESS_CHECK_GAP: Duration = Duration::from_millis(100);
/// A leader without a majority steps down well within this time.
const DEPOSED_WITHIN: Duration = Duration::from_secs(3);

struct Leadership {
    term: u64,
    since: Now,
    /// When the hosts were last told of this leader.
    announced_at: Now,
    /// When a host first said that it has heard of a higher term.
    outranked_at: Option<Now>,
    /// `None` until the entry that begins or amends the run has been applied.
    leader: Option<Leader>,
}

/// Every decision of one coordinator. A runtime passes [`Event`]s to [`Self::handle`], and carries
/// out the [`Effect`]s that it returns.
pub struct Coordinator {
    config: Config,
    former_stores: BTreeMap<String, String>,
    replica: Replica,
    state: ReplicatedState,
    /// The end of the log when this process first caught up with it. Later entries were logged
    /// while the process ran. This orders its start against the log without any wall clock.
    started_after_index: Option<u64>,
    /// That of the process's first coordinator, if a disk error has ended that one.
    earlier_start: Option<ProcessStart>,
    ending_age: EndingAge,
    deadline_age: EndingAge,
    /// The run's step and generation, and when this coordinator learned of them.
    round_seen: (Option<(Step, Generation)>, Now),
    /// When it learned of that step.
    step_seen_at: Now,
    leadership: Option<Leadership>,
    links: HostLinks,
    leaderless_check_at: Now,
    /// The step and the term in which it last handed over for the sake of a few hosts.
    gave_way_in: Option<(Step, u64)>,
    slow_disk: SlowDisk,
    room: Room,
    effects: Vec<Effect>,
}

impl Coordinator {
    /// A coordinator that has applied nothing yet. The first [`Event::Wake`] applies the replica's
    /// committed entries.
    pub fn new(config: Config, replica: Replica) -> Self {
        Self {
            ending_age: EndingAge::new(config.known_ending),
            deadline_age: EndingAge::new(config.known_ending),
            round_seen: Default::default(),
            step_seen_at: Now::ZERO,
            config,
            former_stores: BTreeMap::new(),
            replica,
            state: ReplicatedState::default(),
            started_after_index: None,
            earlier_start: None,
            leadership: None,
            links: HostLinks::default(),
            leaderless_check_at: Now::ZERO,
            gave_way_in: None,
            slow_disk: SlowDisk::default(),
            room: Room::default(),
            effects: Vec::new(),
        }
    }

    /// Says that `now` is zero only this long after the coordinator was made.
    pub fn put_off_start(&mut self, by: Duration) {
        (self.ending_age.start_delay, self.deadline_age.start_delay) = (by, by);
    }

    /// This coordinator's Raft replica.
    pub fn replica(&self) -> &Replica {
        &self.replica
    }

    /// The result of applying every entry that the replica has emitted.
    pub fn state(&self) -> &ReplicatedState {
        &self.state
    }

    /// The run state, or `None` until the log's first entry has been applied.
    pub fn run_state(&self) -> Option<&RunState> {
        self.state.run_state.as_ref()
    }

    /// The leader's state, if this coordinator leads.
    pub fn leader(&self) -> Option<&Leader> {
        self.leadership.as_ref()?.leader.as_ref()
    }

    /// `None` unless this coordinator leads.
    pub fn share_checks(&mut self, request: VerdictRequest) -> Option<VerdictAnswer> {
        self.leading().map(|(leader, _)| leader.on_verdicts(request))
    }

    /// When the runtime must next pass [`Event::Wake`].
    pub fn wake_at(&self) -> Now {
        let own = self.replica.wake_at().min(self.leaderless_check_at);
        self.leader().map_or(own, |leader| own.min(leader.wake_at()))
    }

    /// Whether a round's last vote has come, so that all hosts wait for the next [`Event::Wake`].
    pub fn has_last_vote(&self) -> bool {
        self.leader().is_some_and(Leader::has_last_vote)
    }

    /// Call this after each [`Effect::Persist`], with the time that it has taken.
    pub fn note_sync(&mut self, took: Duration) {
        self.slow_disk.note_sync(took, self.leadership.is_some());
    }

    /// Takes one event, and returns the effects to carry out, in order.
    pub fn handle(&mut self, now: Now, event: Event) -> Vec<Effect> {
        if let Some((leader, _)) = self.leading() {
            leader.note_time(now);
        }
        let had_run = self.replica.run().is_some();
        match event {
            Event::Wake => self.wake(now),
            Event::Up(link, up) => self.on_up(now, link, up),
            Event::LinkClosed(link) => {
                let name = self.links.forget(now, link);
                if let Some((leader, run_state)) = self.leading() {
                    leader.on_closed(run_state, link, None);
                    name.into_iter().for_each(|name| leader.on_hung_up(run_state, &name));
                }
            }
            Event::FromReplica(from, ReplicaMessage::Consensus(message)) => {
                self.replica.receive(now, ReplicaId(from as u32), message);
            }
            Event::FromReplica(from, ReplicaMessage::Leaderless(count)) => {
                self.on_leaderless(now, from, count)
            }
            Event::FromReplica(from, ReplicaMessage::SlowDisk { sync, links }) => {
                if self.slow_disk.is_faster_than(sync) && self.links.count() >= links {
                    self.effects.push(Effect::ToReplica(from, ReplicaMessage::FasterDisk));
                }
            }
            Event::FromReplica(from, ReplicaMessage::FasterDisk) => {
                if self.is_training() && self.slow_disk.on_answer(from, self.config.addresses.len())
                {
                    _ = self.replica.hand_over(Some(ReplicaId(from as u32)));
                }
            }
            Event::ReplicaHungUp(peer) => self.replica.on_hang_up(now, ReplicaId(peer as u32)),
            Event::Command(id, command) => match self.leading() {
                Some((leader, run_state)) => leader.on_command(run_state, id, command),
                None => self.effects.push(Effect::Answer(id, Err(not_leading()))),
            },
            Event::Addresses(addresses) => {
                self.config.addresses = addresses;
                self.effects.extend(self.greeting().map(Effect::Broadcast));
            }
            Event::CommitEvidence(evidence) => self.replica.note_evidence(evidence),
            Event::Recorded { revision } => {
                self.propose(now, Entry::Catalog(CatalogEntry::Recorded { revision }))
            }
            // The runtime has asked the replica beforehand whether it would decline these.
            Event::Init(run) => _ = self.replica.init(run),
            Event::HandOver => _ = self.replica.hand_over(None),
            Event::MajorityLeaving => {
                if let Some((leader, run_state)) = self.leading() {
                    leader.on_majority_leaving(run_state);
                }
            }
            Event::AcceptLoss => _ = self.replica.accept_loss(),
            // The log may have been set aside while the snapshot was made.
            Event::Snapshot(log_id, data) if self.replica.holds(log_id) => {
                self.replica.compact(log_id.index, data)
            }
            Event::Snapshot(..) => {}
        }
        self.settle(now);
        // Hosts that met it without a run dial it again now, and not when it first leads.
        if !had_run {
            self.effects.extend(self.greeting().map(Effect::Broadcast));
        }
        std::mem::take(&mut self.effects)
    }

    fn leading(&mut self) -> Option<(&mut Leader, &RunState)> {
        Some((self.leadership.as_mut()?.leader.as_mut()?, self.state.run_state.as_ref()?))
    }

    fn announcement(&self) -> Option<Down> {
        let leadership =
            self.leadership.as_ref().filter(|leadership| leadership.leader.is_some())?;
        Some(Down::NewLeader { term: leadership.term, coordinators: self.config.addresses.clone() })
    }

    /// What tells a host where the coordinators are.
    fn greeting(&self) -> Option<Down> {
        let addresses = || Down::Coordinators(self.config.addresses.clone());
        self.announcement().or_else(|| self.replica.run().map(|_| addresses()))
    }

    fn wake(&mut self, now: Now) {
        // A replica that has just started must first emit the committed entries on its disk.
        self.settle(now);
        if now >= self.leaderless_check_at {
            self.leaderless_check_at = now + LEADERLESS_CHECK_GAP;
            self.links.expire(now);
            if let (None, Some(run_state)) = (&self.leadership, &self.state.run_state) {
                self.room.grow(run_state.assignments().hosts().len());
            }
            let leaderless = self.links.leaderless_count(now);
            self.links.note_leader(self.replica.leader());
            if leaderless > 0
                && let Some(leader) = self.replica.leader()
                && leader != self.replica.status().me
            {
                self.effects.push(Effect::ToReplica(
                    leader.0 as usize,
                    ReplicaMessage::Leaderless(leaderless),
                ));
            }
        }
        if self.is_training()
            && let Some(sync) = self.slow_disk.take_question()
        {
            let question = ReplicaMessage::SlowDisk { sync, links: self.links.count() };
            let followers = self.replica.status().peers.into_iter().map(|it| it.id.0 as usize);
            self.effects.extend(followers.map(|it| Effect::ToReplica(it, question.clone())));
        }
        if now >= self.replica.wake_at() {
            self.replica.tick(now);
            self.settle(now);
        }
        let link_count = self.links.count();
        if let Some((leader, run_state)) = self.leading()
            && now >= leader.wake_at()
        {
            leader.wake(run_state, link_count);
        }
    }

    /// Whether this coordinator leads a run that commits new steps. A start, a replay or a stop is not
    /// worth interrupting for a slow disk.
    fn is_training(&self) -> bool {
        let run_state = self.run_state().filter(|_| self.leader().is_some());
        run_state.is_some_and(|it| it.phase() == Phase::Training)
    }

    fn on_up(&mut self, now: Now, link: LinkId, up: Up) {
        match up {
            Up::LastSeen(last_seen) => {
                self.note_last_seen(now, &last_seen);
                self.note_term(now, last_seen.term);
                if self.links.hear(now, link, last_seen.name) {
                    self.effects.extend(self.greeting().map(|it| Effect::Down(link, it)));
                }
            }
            Up::Leaderless(lasts) => self.links.note_leaderless(now, link, lasts),
            Up::Requests(requests) => {
                for (from, request) in requests {
                    if let Request::Hello(hello) = &request {
                        // A host behind a relay sends no `Up::LastSeen` of its own, so its hello is
                        // checked instead.
                        self.note_last_seen(now, &hello.last_seen);
                        if self.has_lost_state(hello) {
                            let refusal = Notice::Refused(lost_state(hello));
                            self.effects.push(Effect::Down(link, Down::To(from, refusal)));
                            continue;
                        }
                    }
                    if let Request::Inventory(inventory) = &request {
                        self.note_store_log_ids(now, from, &inventory.store_log_ids);
                    }
                    let began_after = self.ending_before_job(now, link, &request);
                    let Some((leader, run_state)) = self.leading() else { return };
                    leader.on_request(run_state, link, from, request);
                    began_after.into_iter().for_each(|ending| leader.on_new_job(from, ending));
                }
                if let Some((leader, run_state)) = self.leading() {
                    leader.after_requests(run_state);
                }
            }
            Up::Section(report) => {
                if let Some((leader, run_state)) = self.leading() {
                    leader.on_section(run_state, link, report);
                }
            }
            Up::Gone(host) => {
                if let Some((leader, run_state)) = self.leading() {
                    leader.on_closed(run_state, link, Some(host));
                }
            }
        }
    }

    /// The run's ending, if this is a hello whose job has started after it.
    fn ending_before_job(&self, now: Now, link: LinkId, request: &Request) -> Option<LogId> {
        let Request::Hello(hello) = request else { return None };
        // The hello may have been on its way for any length of time, so the job's age counts from
        // when this leader asked for it.
        let opened_at = self.links.opened_at(link).unwrap_or(now);
        let asked_at = opened_at.max(self.leadership.as_ref()?.announced_at);
        self.ending_age.if_older_than(hello.job.as_ref()?.age, asked_at)
    }

    /// If the host knows of a commit that our log lacks, this coordinator has stopped leading by
    /// the time this returns, so that it never welcomes the host to a shorter log.
    fn note_last_seen(&mut self, now: Now, last_seen: &LastSeen) {
        let LastSeen { ref name, run: Some(run), log_id, .. } = *last_seen else { return };
        self.note_commit(now, run, log_id, || format!("host {name}"));
    }

    /// An inventory does not name its run, so it counts only if it comes from a process that this
    /// run has admitted.
    fn note_store_log_ids(&mut self, now: Now, from: Incarnation, log_ids: &[LogId]) {
        let run_state = self
            .run_state()
            .filter(|run_state| run_state.assignments().by_incarnation(from).is_some());
        let Some(run) = run_state.map(RunState::run) else { return };
        for &log_id in log_ids {
            self.note_commit(now, run, log_id, || "the store".into());
        }
    }

    /// A leader that keeps its majority has no successor. A higher term was then lost with the
    /// coordinators' disks, and hosts that remember it follow nobody until an election passes it.
    fn note_term(&mut self, now: Now, term: u64) {
        if let Some(leadership) = self.leadership.as_mut().filter(|it| it.term < term)
            && now > *leadership.outranked_at.get_or_insert(now) + DEPOSED_WITHIN
        {
            self.replica.skip_past_term(term);
        }
    }

    fn note_commit(
        &mut self,
        now: Now,
        run: RunId,
        log_id: LogId,
        source: impl FnOnce() -> String,
    ) {
        if !self.replica.holds(log_id) {
            self.replica.note_evidence(CommitEvidence { run, log_id, source: source() });
            self.settle(now);
        }
    }

    /// Whether the host's process has acted on entries that an operator has since given up. A hello
    /// with a model comes from a new process, which has no state that could be wrong.
    fn has_lost_state(&self, hello: &Hello) -> bool {
        self.leader().is_some()
            && hello.model.is_none()
            && hello.last_seen.run == self.replica.run()
            && !self.replica.holds(hello.last_seen.log_id)
    }

    /// Hands over to a follower if many hosts reach that follower but hear no leader. A leader that
    /// is cut off from the hosts, but not from its followers, would otherwise evict healthy groups.
    fn on_leaderless(&mut self, now: Now, follower: usize, count: u32) {
        let grace = Timeouts::HANDOVER * self.links.handover_backoff();
        let is_settled =
            self.leadership.as_ref().is_some_and(|leadership| now > leadership.since + grace);
        let is_receiving =
            self.leading().is_some_and(|(leader, run_state)| leader.is_receiving(run_state));
        let is_stalled =
            self.leading().is_some_and(|(leader, run_state)| leader.is_stalled(run_state));
        let is_many = count as usize * 4 > self.links.count() && (count > 1 || is_stalled);
        if is_settled && !is_receiving && (is_many || is_stalled && self.take_turn_in_stall()) {
            let _ = self.replica.hand_over(Some(ReplicaId(follower as u32)));
        }
    }

    /// A few hosts justify a change of leader only if the run is stalled. If no coordinator reaches
    /// them all, some leader must last long enough to replace them. So each gives way once in a step.
    fn take_turn_in_stall(&mut self) -> bool {
        let term = self.leadership.as_ref().map(|it| it.term);
        let Some(now) = self.run_state().map(RunState::position).zip(term) else { return false };
        self.gave_way_in.take_if(|(step, _)| *step != now.0);
        *self.gave_way_in.get_or_insert(now) == now
    }

    /// Processes the leader's actions and the replica's outputs until neither has any left. Each
    /// can cause more of the other.
    fn settle(&mut self, now: Now) {
        loop {
            self.act(now);
            let outputs = self.replica.drain();
            if self.started_after_index.is_none() && self.replica.gated().is_none() {
                self.started_after_index = Some(self.replica.status().last.index);
            }
            if outputs.is_empty() {
                let round = self.run_state().map(|it| (it.position(), it.generation()));
                if round.map(|it| it.0) != self.round_seen.0.map(|it| it.0) {
                    self.step_seen_at = now;
                }
                if round != self.round_seen.0 {
                    self.round_seen = (round, now);
                }
                let ended_by = self.run_state().and_then(RunState::ended_by);
                let deadline = self.run_state().and_then(RunState::deadline).map(|it| it.0);
                self.deadline_age.note(now, deadline, self.started_after_index);
                return self.ending_age.note(now, ended_by, self.started_after_index);
            }
            for output in outputs {
                self.on_output(now, output);
                self.act(now);
            }
        }
    }

    fn act(&mut self, now: Now) {
        let Some((leader, run_state)) = self.leading() else { return };
        let log_id = run_state.log_id();
        for action in leader.take_actions() {
            let effect = match action {
                Action::Propose(entry) => {
                    self.propose(now, *entry);
                    continue;
                }
                Action::Send(link, down) => Effect::Down(link, down),
                Action::Each(links, notice) => Effect::Each(links, notice),
                Action::Multicast(down, links) => Effect::Multicast(vec![(down, links)]),
                Action::Broadcast(down) => Effect::Broadcast(down),
                Action::Announce(it) => Effect::Multicast(it.divide(self.links.ids())),
                Action::Rejected { from, step, why } => {
                    Effect::Rejected { log_id, from, step, why }
                }
                Action::Answer(id, answer) => Effect::Answer(id, answer),
            };
            self.effects.push(effect);
        }
    }

    fn propose(&mut self, now: Now, entry: Entry) {
        let unix_ms = self.unix_ms(now);
        let data =
            postcard::to_stdvec(&StampedEntry { unix_ms, entry }).expect("entries always encode");
        // If the replica declines, it has stopped leading, and `Output::Following` comes next.
        let _ = self.replica.propose(data);
    }

    fn on_output(&mut self, now: Now, output: Output) {
        match output {
            Output::Persist(write) => self.effects.push(Effect::Persist(write)),
            Output::Send { to, message } => {
                self.effects
                    .push(Effect::ToReplica(to.0 as usize, ReplicaMessage::Consensus(message)));
            }
            Output::Committed { log_id, data } => {
                self.apply(now, log_id, &data);
                self.effects.push(Effect::Applied(Applied::Entry(log_id, data)));
            }
            Output::Snapshot { data, .. } => {
                self.state = ReplicatedState::decode(&data);
                self.effects.push(Effect::Applied(Applied::Snapshot(data)));
            }
            Output::Reset => {
                self.state = ReplicatedState::default();
                self.effects.push(Effect::Applied(Applied::Reset));
            }
            Output::Leading { term } => {
                self.leadership = Some(Leadership {
                    term,
                    since: now,
                    announced_at: now,
                    outranked_at: None,
                    leader: None,
                });
                match self.opening_entry() {
                    Some(entry) => self.propose(now, entry),
                    None => self.start_leading(now),
                }
            }
            Output::Following => {
                let leader = self.leadership.take().and_then(|leadership| leadership.leader);
                let open = leader.into_iter().flat_map(Leader::resign);
                self.effects.extend(open.map(|id| Effect::Answer(id, Err(not_leading()))));
            }
        }
    }

    /// The entry that must be applied before this coordinator acts as the leader, if there is one.
    fn opening_entry(&self) -> Option<Entry> {
        let run = self.replica.run().expect("a replica passes the gate only with a run");
        let spec = self.config.spec.clone();
        let Some(run_state) = &self.state.run_state else {
            return Some(Entry::Begin { run, spec });
        };
        // Only a process that started no earlier than the one that last set the spec may amend it. Any
        // other has an older configuration.
        let newer = self.process_start().filter(|&it| it >= self.state.specified_by);
        let logged = run_state.spec();
        let mut wanted = if newer.is_some() { spec.clone() } else { logged.clone() };
        // A copy of a run must not act as the leader while its log names the original's store.
        wanted.store =
            logged.store.as_ref().map(|it| self.former_stores.get(it).unwrap_or(it).clone());
        (wanted.store != logged.store || logged.amended(&wanted) != *logged)
            .then_some(Entry::Amend(wanted, newer.unwrap_or(self.state.specified_by)))
    }

    /// If the log names one of the `former` stores when this coordinator is elected, has it take the
    /// store that that one maps to. Call this before the first event.
    pub fn leave_stores(&mut self, former: BTreeMap<String, String>) {
        self.former_stores = former;
    }

    /// When this process started, once it has caught up with the log.
    pub fn process_start(&self) -> Option<ProcessStart> {
        let own = self.started_after_index.map(|after_index| ProcessStart { after_index });
        self.earlier_start.or(own)
    }

    /// Takes over the start of an earlier coordinator of this process, whose configuration this one has.
    pub fn inherit_start(&mut self, start: Option<ProcessStart>) {
        self.earlier_start = start;
    }

    fn start_leading(&mut self, now: Now) {
        if let (Some(leadership), Some(run_state)) = (&mut self.leadership, &self.state.run_state) {
            leadership.announced_at = now;
            let leader = leadership.leader.insert(Leader::with_room(
                now,
                leadership.term,
                run_state,
                self.replica.waived_before(),
                std::mem::take(&mut self.room),
            ));
            self.links.hung_up().for_each(|name| leader.on_hung_up(run_state, name));
            if let (Some((step, _)), seen_at) = self.round_seen
                && step == run_state.position()
            {
                leader.inherit_round(
                    now.saturating_sub(seen_at),
                    now.saturating_sub(self.step_seen_at),
                );
            }
            if let Some((_, age)) = self.deadline_age.at(now) {
                leader.inherit_deadline(run_state, age);
            }
            self.effects.extend(self.announcement().map(Effect::Broadcast));
        }
    }

    /// The stamp that an entry gets if it is proposed at this time.
    pub fn unix_ms(&self, now: Now) -> u64 {
        self.config.started_unix_ms + now.as_millis() as u64
    }

    fn apply(&mut self, now: Now, log_id: LogId, data: &[u8]) {
        let StampedEntry { unix_ms, entry } = StampedEntry::decode(data);
        let is_opening = matches!(entry, Entry::Amend(..)) || self.state.run_state.is_none();
        let is_catalog_entry = matches!(entry, Entry::Catalog(_));
        let changes = self.state.apply(log_id, StampedEntry { unix_ms, entry });
        if let Some((leader, run_state)) = self.leading().filter(|_| !is_catalog_entry) {
            leader.on_applied(run_state, &changes);
        }
        self.effects.extend(changes.into_iter().map(|change| Effect::Changed {
            log_id,
            unix_ms,
            change,
        }));
        if is_opening {
            self.start_leading(now);
        }
    }
}

/// The refusal that tells a client to ask another coordinator.
fn not_leading() -> Refusal {
    Refusal::new("this coordinator is not the leader", "try again in a moment")
        .of_kind(RefusalKind::NotLeader)
}

fn lost_state(hello: &Hello) -> Refusal {
    Refusal::new(
        format!("host {} holds state from steps that `accept-loss` gave up", hello.identity.name),
        "start the host again; it then gets the state that the log has",
    )
    .of_kind(RefusalKind::LogBehind)
}
