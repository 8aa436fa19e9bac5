//! A simulated trainer. Its tasks take time, and some are collectives that wait for other trainers.

use std::{ops::Range, time::Duration};

use spareline_host_core::{Done, Event, Purpose, Reduced, StepRole, Task, TaskProgress};
use spareline_protocol::{
    Chunk, Digest, Incarnation, Part, Peer, Piece, Round, Settings, Snapshot, Step, Summary,
};

use crate::{
    model::Slice,
    record::verdict::Rule,
    runtime::buffer::pack,
    state::{
        event::{BackgroundWork, Local},
        fault::{Fault, Flaw},
        host::HostNode,
        node::Node,
        trainer::Stop,
        trainer::{Running, Trainer},
    },
    time::{ms, secs},
    world::World,
};

/// A task that is blocked checks this often whether it can finish.
const POLL: Duration = ms(100);
/// A trainer aborts the collectives of a group that has changed once they stand still for this
/// long.
const STANDSTILL: Duration = ms(500);
/// As in the Python package.
const GATHER_WAIT: Duration = secs(24);

fn changes_state(task: &Task) -> bool {
    matches!(
        task,
        Task::Prepare { .. }
            | Task::Seed
            | Task::Install(_)
            | Task::Apply { .. }
            | Task::Receive(_)
    )
}

/// Whether two hosts' tasks are the same collective call.
pub(super) fn is_same_call(one: &Task, other: &Task) -> bool {
    match (one, other) {
        (Task::Rendezvous(a), Task::Rendezvous(b)) => {
            (a.version, &a.peers) == (b.version, &b.peers)
        }
        (
            Task::Compute { step, part, members, .. },
            Task::Compute { step: s, part: p, members: c, .. },
        ) => (step, part, members.version) == (s, p, c.version),
        (Task::Exchange { roster: a, .. }, Task::Exchange { roster: b, .. }) => {
            // Only these fields may change during a round.
            let Round { next_generation, has_standbys, is_awaited, transfer, owed, .. } =
                a.round.clone();
            a.round
                == Round {
                    next_generation,
                    has_standbys,
                    is_awaited,
                    transfer,
                    owed,
                    ..b.round.clone()
                }
        }
        (
            Task::Send { roster: a, .. } | Task::Receive(a),
            Task::Send { roster: b, .. } | Task::Receive(b),
        ) => a.round.next_generation == b.round.next_generation,
        (Task::Repeat { step: a, members: m, .. }, Task::Repeat { step: b, members: n, .. }) => {
            (a, m.version) == (b, n.version)
        }
        (Task::Gather { roster: a, .. }, Task::Gather { roster: b, .. }) => {
            (a.round.generation, a.round.step) == (b.round.generation, b.round.step)
        }
        (Task::Apply { step: a, .. }, Task::Apply { step: b, .. }) => a == b,
        _ => false,
    }
}

/// One host aborts at the very end of a transfer. If that is a sender, its kernel may still deliver
/// garbage, and no digest covers the sum.
fn abort_last_collective(results: &mut [Done], index: usize) {
    if matches!(std::mem::replace(&mut results[index], Done::Failed), Done::Sent) {
        for done in results {
            if let Done::Received { sum, .. } = done {
                *sum = vec![0x3f; sum.len()].into();
            }
        }
    }
}

/// A trainer with a device leaves garbage wherever the host has said that it will not read.
fn copied_to_host(words: &[u32], stripe: Option<&[Range<usize>]>) -> Vec<u32> {
    let is_read = |at: usize| {
        stripe.is_none_or(|ranges| ranges.iter().any(|it| it.start < at + 4 && at < it.end))
    };
    (0..).zip(words).map(|(nth, &word)| if is_read(4 * nth) { word } else { 0x3f3f_3f3f }).collect()
}

impl World {
    pub(super) fn begin_task(&mut self, node: Node, task: Task) {
        self.trace_message(node, "->", &task);
        self.check_task(node, &task);
        let is_deferred = self.awaits_owner(node, &task);
        let shape = &self.shape;
        let takes = match &task {
            _ if is_deferred => Duration::ZERO,
            Task::Compute { .. } | Task::Repeat { .. } => {
                let pace = 1.0 + shape.jitter * self.rng.fraction();
                shape.compute_time.mul_f64(pace * super::data::size_of(&task))
            }
            Task::Rendezvous(members) if !members.peers.is_empty() => {
                shape.meeting_time + self.rng.up_to(shape.warm_time / 20)
            }
            Task::Prepare { .. } | Task::Rendezvous(_) => self.rng.up_to(shape.warm_time),
            Task::Exchange { .. } | Task::Gather { .. } => self.rng.up_to(shape.latency * 2),
            Task::Connect(_) => self.rng.up_to(shape.warm_time / 5),
            Task::Send { .. } => shape.chunk_time,
            _ => self.rng.up_to(shape.compute_time / 25),
        };
        let extra = self.extra_time(&task);
        let takes = (takes + extra) * self.slowdown(node) + self.delay_task(node, &task);
        if !extra.is_zero() {
            self.checker.long_pass_until = self.checker.long_pass_until.max(Some(self.now + takes));
        }
        let trainer = &mut self.hosts[node.0].trainer;
        let overlaps =
            trainer.running.is_some() || changes_state(&task) && trainer.snapshots_open > 0;
        let is_aborted = matches!(&task, Task::Exchange { roster, .. }
            if Some(roster.round.generation) == trainer.aborted_lane);
        if let Task::Receive(_) = task {
            // A transfer that fails leaves a part of the state overwritten.
            trainer.slice = Slice::garbage(&self.shape, trainer.slice.rank());
        }
        let done_at = self.now + takes;
        trainer.running = Some(Running {
            task,
            done_at,
            is_cancelled: false,
            is_inside: false,
            is_deferred,
            is_repeated: false,
            blocked_since: None,
            probed_for: Duration::ZERO,
        });
        (trainer.task_began_at, trainer.user_code) = (self.now, Duration::ZERO);
        trainer.tasks_begun += 1;
        if overlaps {
            self.breach(
                Rule::Trainer,
                format!("{} gives a task to a busy trainer", self.name(node)),
            );
        }
        if is_aborted && !self.checker.log.was_over_budget() {
            self.breach(Rule::Trainer, format!("{} uses an aborted communicator", self.name(node)));
        }
        self.enter_native_pass(node);
        self.look_again(takes, node);
    }

    pub(super) fn look_again(&mut self, delay: Duration, node: Node) {
        self.after(
            delay,
            node,
            Local::Host(BackgroundWork::Task(self.hosts[node.0].trainer.tasks_begun)),
        );
    }

    pub(super) fn cancel_task(&mut self, node: Node) {
        if let Some(running) = &mut self.hosts[node.0].trainer.running
            && !running.is_inside
        {
            running.is_cancelled = true;
            let delay = self.rng.up_to(ms(30));
            self.look_again(delay, node);
        }
    }

    /// A task that began slowly does not stay slow once the fault has ended.
    pub(crate) fn speed_up(&mut self, node: Node) {
        let takes = self.shape.compute_time;
        if let Some(running) = &mut self.hosts[node.0].trainer.running
            && running.done_at > self.now + takes
        {
            running.done_at = self.now + takes;
            self.look_again(takes, node);
        }
    }

    /// The hosts that must all have entered this collective before any of them can leave it.
    fn collective_peers(&self, task: &Task) -> Vec<Peer> {
        match task {
            Task::Rendezvous(members)
            | Task::Compute { members, .. }
            | Task::Repeat { members, .. }
                if self.shape.has_collectives =>
            {
                members.peers.clone()
            }
            Task::Exchange { roster, .. } | Task::Gather { roster, .. } => roster
                .round
                .participants
                .iter()
                .filter_map(|group| roster.lane[group.index()])
                .collect(),
            Task::Send { roster, .. } | Task::Receive(roster) => {
                let receivers = roster.round.transfer.iter().flat_map(|it| it.to.iter());
                let groups = roster.round.participants.iter().chain(receivers);
                groups.filter_map(|group| roster.lane[group.index()]).collect()
            }
            _ => Vec::new(),
        }
    }

    pub(super) fn go_on_with_task(&mut self, node: Node, number: u64) {
        let trainer = &self.hosts[node.0].trainer;
        let Some(running) = trainer.running.as_ref().filter(|_| trainer.tasks_begun == number)
        else {
            return;
        };
        if trainer.follow_up.is_some() || trainer.hook.is_some() {
            return; // Its end looks at the task again.
        }
        // The script's work has put the task off, and a later look is due.
        if self.shape.script.is_some() && self.now < running.done_at && !running.is_cancelled {
            return;
        }
        if running.is_deferred || running.is_repeated {
            let done = if running.is_deferred { Done::Deferred } else { Done::Repeated };
            return self.answer(node, done);
        }
        let is_computing = matches!(running.task, Task::Compute { .. });
        if self.is_hung(node, is_computing && !running.is_cancelled) {
            if self.shape.has_collectives && self.has(|it| *it == Fault::HangInCollective(node)) {
                self.report_collective(node, true);
            }
            return self.look_again(POLL, node);
        }
        // Only a collective lets a real pass notice that it has been called off.
        let is_long = !self.extra_time(&running.task).is_zero();
        if is_long && !self.shape.has_collectives && self.now < running.done_at {
            return;
        }
        // A real trainer ends its process with an error.
        if matches!(running.task, Task::Seed) && self.is_origin_cleared {
            self.trace_event(|world| format!("{} cannot read the origin", world.name(node)));
            self.checker.troubled_at = Some(self.now);
            return self.exit(node);
        }
        if matches!(running.task, Task::Apply { .. }) && self.shape.update_needs_group() {
            return self.go_on_with_group_update(node);
        }
        if matches!(running.task, Task::Prepare { .. }) && self.awaits_new_processes(node) {
            self.tie_if_all_are_new(node);
            self.report_collective(node, true);
            return self.look_again(POLL, node);
        }
        let collective_peers = self.collective_peers(&running.task);
        let is_broken = collective_peers.iter().any(|&peer| !self.is_running(peer));
        let is_gather = matches!(running.task, Task::Gather { .. });
        let may_raise = is_broken && !running.is_inside;
        let is_linked = |a: &Peer| {
            collective_peers.iter().all(|&b| self.can_talk(Self::node_of(*a), Self::node_of(b)))
        };
        let has_met = !is_broken
            && collective_peers.iter().all(|&peer| self.is_in_call(peer, node))
            && collective_peers.iter().all(is_linked);
        if running.is_cancelled || may_raise && self.rng.chance(0.3) || self.gives_up(node) {
            self.answer(node, Done::Failed);
        } else if is_gather && (!has_met || self.has_dead_path(&collective_peers)) {
            self.wait_in_gather(node);
        } else if !has_met {
            self.report_collective(node, true);
            self.look_again(POLL, node);
        } else if self.has_dead_path(&collective_peers) {
            self.wait_on_dead_path(node, &collective_peers);
        } else if collective_peers.is_empty() {
            let done = self.perform(node, &[]);
            self.answer(node, done);
        } else {
            self.finish_together(collective_peers);
        }
    }

    /// The wait counts as progress, until the trainer gives that communicator's gathers up.
    fn wait_in_gather(&mut self, node: Node) {
        let trainer = &mut self.hosts[node.0].trainer;
        let Some(Running { task: Task::Gather { roster, .. }, probed_for, .. }) =
            &mut trainer.running
        else {
            return;
        };
        *probed_for += POLL;
        let lane = Some(roster.round.connected_in);
        if *probed_for >= GATHER_WAIT || trainer.gather_given_up == lane {
            trainer.gather_given_up = lane;
            return self.answer(node, Done::Failed);
        }
        self.report_collective(node, true);
        self.look_again(POLL, node);
    }

    fn unreachable_from(&self, node: Node, peers: &[Peer]) -> Vec<Incarnation> {
        let dead = peers.iter().filter(|&&peer| self.is_path_dead(node, Self::node_of(peer)));
        dead.map(|peer| peer.incarnation).collect()
    }

    fn has_dead_path(&self, peers: &[Peer]) -> bool {
        peers.iter().any(|&peer| !self.unreachable_from(Self::node_of(peer), peers).is_empty())
    }

    /// What a host's probe finds. Each of only two hosts also tries to reach its witness.
    fn probe(&self, node: Node, peers: &[Peer]) -> Vec<Incarnation> {
        let witness = self.hosts[node.0].machine.as_ref().and_then(|it| it.witness());
        let witness = witness.filter(|&it| peers.len() == 2 && self.is_running(it));
        [self.unreachable_from(node, peers), self.unreachable_from(node, witness.as_slice())]
            .concat()
    }

    /// A pass stays stuck, and all its ranks look alike. In a rendezvous, and in the first exchange
    /// of a communicator, they probe their paths. That counts as progress, and those with the most
    /// dead paths report them.
    fn wait_on_dead_path(&mut self, node: Node, peers: &[Peer]) {
        let count = |&peer: &Peer| self.probe(Self::node_of(peer), peers).len();
        let (ours, most) = (self.probe(node, peers), peers.iter().map(count).max());
        let trainer = &mut self.hosts[node.0].trainer;
        let Some(running) = &mut trainer.running else { return };
        let is_probing = match &running.task {
            Task::Exchange { roster, .. } => {
                trainer.working_lane != Some(roster.round.connected_in)
            }
            task => matches!(task, Task::Rendezvous(_)),
        };
        if is_probing && running.probed_for < self.shape.probe_time {
            running.probed_for += POLL;
        }
        if running.probed_for >= self.shape.probe_time && Some(ours.len()) == most {
            self.answer(node, Done::Unreachable(ours));
        } else {
            self.report_collective(node, true);
            self.look_again(POLL, node);
        }
    }

    fn finish_together(&mut self, collective_peers: Vec<Peer>) {
        let nodes: Vec<_> = collective_peers.into_iter().map(Self::node_of).collect();
        for &node in &nodes {
            self.report_collective(node, false);
            let trainer = &mut self.hosts[node.0].trainer;
            if let Some(Running { task: Task::Exchange { roster, .. }, .. }) = &trainer.running {
                trainer.working_lane = Some(roster.round.connected_in);
            }
        }
        let mut results: Vec<_> = nodes.iter().map(|&node| self.perform(node, &nodes)).collect();
        if results.iter().any(|done| matches!(done, Done::Sent))
            && self.rng.chance(self.shape.transfer_abort_chance)
        {
            abort_last_collective(&mut results, self.rng.index(nodes.len()));
        }
        nodes.into_iter().zip(results).for_each(|(node, done)| self.answer(node, done));
    }

    /// An update that is a collective, as in the Python package. A participant waits for its group
    /// until that breaks up, and a standby for one pass at first. Each gives up its state otherwise.
    fn go_on_with_group_update(&mut self, node: Node) {
        let HostNode { trainer, machine, .. } = &self.hosts[node.0];
        let Some(Running { task: Task::Apply { step, whole, role, .. }, done_at, .. }) =
            trainer.running
        else {
            return;
        };
        let version_of = |trainer: &Trainer| trainer.members.as_ref().map(|it| it.version);
        let collective_peers = trainer.members.as_ref().map_or(Vec::new(), |it| it.peers.clone());
        let trainers =
            || collective_peers.iter().map(|&peer| &self.hosts[Self::node_of(peer).0].trainer);
        let is_broken = collective_peers.is_empty()
            || collective_peers.iter().any(|&peer| !self.is_running(peer))
            || trainers().any(|other| version_of(other) != version_of(trainer));
        let is_outdated =
            machine.as_ref().and_then(|it| Some(it.group()?.version)) != version_of(trainer);
        let is_linked = |a: &Peer| {
            collective_peers.iter().all(|&b| self.can_talk(Self::node_of(*a), Self::node_of(b)))
        };
        let is_standby = role == StepRole::Standby;
        let is_apart = trainers()
            .any(|other| other.given_up == step || other.applying().is_some_and(|it| it != step));

        let pass = self.shape.compute_time.max(ms(300));
        let patience = (pass * (1 << trainer.updates_missed.min(5))).min(pass + secs(5));

        // The ranks wait for each other over TCP. Once all are there, only an abort ends the wait.
        let have_met = !is_broken
            && collective_peers.iter().all(|peer| self.is_in_call(*peer, node) && is_linked(peer));
        let is_missed = !have_met && self.now > done_at + patience;

        if !whole || is_standby && (is_outdated || is_apart || is_missed) {
            // The ranks that are waiting share one verdict, whichever steps they wait at.
            if is_standby && !is_outdated {
                for &peer in &collective_peers {
                    let other = &mut self.hosts[Self::node_of(peer).0].trainer;
                    other.given_up = other.applying().unwrap_or(other.given_up);
                }
            }
            let trainer = &mut self.hosts[node.0].trainer;
            (trainer.given_up, trainer.updates_missed) = (step, trainer.updates_missed + 1);
            self.answer(node, Done::OutOfStep);
        } else if have_met && !self.has_dead_path(&collective_peers) {
            if !is_standby {
                let nodes = collective_peers.iter().map(|&peer| Self::node_of(peer));
                nodes.for_each(|node| self.hosts[node.0].trainer.updates_missed = 0);
            }
            self.finish_together(collective_peers);
        } else if is_broken || is_outdated && self.now > done_at + STANDSTILL {
            // An update that is broken off may have changed some of the state, which is then lost.
            (self.hosts[node.0].trainer.members, self.checker.steps_since_loss) = (None, 0);
            self.answer(node, Done::OutOfStep);
        } else {
            self.report_collective(node, true);
            self.look_again(POLL / 10, node);
        }
    }

    /// Tells the host about the one collective with which the simulated trainer ends a task.
    fn report_collective(&mut self, node: Node, is_blocked: bool) {
        let user_code = self.hosts[node.0].trainer.user_code;
        let running = self.hosts[node.0].trainer.running.as_mut();
        if let Some(running) = running.filter(|it| {
            !matches!(it.task, Task::Exchange { .. } | Task::Send { .. } | Task::Receive(_))
                || !it.probed_for.is_zero()
        }) {
            let blocked = self.now - *running.blocked_since.get_or_insert(self.now);
            let event = Event::Progress(TaskProgress {
                collectives: 1 + running.probed_for.div_duration_f32(POLL) as u32,
                blocked,
                is_blocked,
                user_code,
                ..TaskProgress::default()
            });
            self.after(Duration::ZERO, node, Local::Host(BackgroundWork::Event(Box::new(event))));
        }
    }

    fn is_in_call(&self, peer: Peer, with: Node) -> bool {
        let node = Self::node_of(peer);
        let [theirs, ours] = [node, with].map(|node| self.hosts[node.0].trainer.running.as_ref());
        theirs.zip(ours).is_some_and(|(theirs, ours)| {
            is_same_call(&theirs.task, &ours.task)
                && theirs.done_at <= self.now
                && !theirs.is_cancelled
                && !(theirs.is_deferred || theirs.is_repeated)
                && self.hosts[node.0].trainer.follow_up.is_none()
                && !self.is_hung(node, matches!(theirs.task, Task::Compute { .. }))
        })
    }

    fn answer(&mut self, node: Node, done: Done) {
        if let Some(done) = self.begin_hook(node, done) {
            self.answer_after_hook(node, done);
        }
    }

    pub(super) fn answer_after_hook(&mut self, node: Node, done: Done) {
        if let Some(running) = &mut self.hosts[node.0].trainer.running {
            match (&running.task, &done) {
                (
                    &Task::Apply { step, role: StepRole::FirstParticipant, .. },
                    Done::Applied { .. },
                ) => self.begin_follow_up(node, step),
                // The pass of a repeat is over, and the answer comes after the script's work.
                (&Task::Repeat { step, .. }, Done::Repeated) if !running.is_repeated => {
                    running.is_repeated = true;
                    self.name_unfinished_hook(node, step);
                    self.begin_follow_up(node, step);
                    return;
                }
                _ => {}
            }
        }
        let trainer = &mut self.hosts[node.0].trainer;
        if let (Some(Task::Send { roster, .. } | Task::Receive(roster)), Done::Failed) =
            (trainer.running.take().map(|it| it.task), &done)
        {
            trainer.aborted_lane = Some(roster.round.next_generation);
        }
        self.after(
            Duration::ZERO,
            node,
            Local::Host(BackgroundWork::Event(Box::new(Event::Done(done)))),
        );
    }

    fn perform(&mut self, node: Node, collective_peers: &[Node]) -> Done {
        let running = self.hosts[node.0].trainer.running.as_ref();
        let Some(task) = running.map(|running| running.task.clone()) else { return Done::Failed };
        let (shape, trainer) = (&self.shape, &mut self.hosts[node.0].trainer);
        let slice = &mut trainer.slice;
        if let Task::Prepare { .. }
        | Task::Seed
        | Task::Install(_)
        | Task::Receive(_)
        | Task::Apply { .. } = task
        {
            trainer.unread_flip = None;
        }
        match task {
            Task::Prepare { slot, earlier_settings, .. } => {
                *slice = Slice::garbage(shape, slot.rank);
                trainer.settings_until = earlier_settings.iter().map(|(last, _)| *last).collect();
                let values = vec![("version".into(), earlier_settings.len().to_string())];
                let counts_epochs = shape.counts_epochs;
                let settings = Box::new(Settings { values, counts_epochs, ..Settings::default() });
                let (layout, event) =
                    (shape.layout(slot.rank), Event::Settings(slot.rank, settings));
                self.after(
                    Duration::ZERO,
                    node,
                    Local::Host(BackgroundWork::Event(Box::new(event))),
                );
                if let Some(script) = self.shape.script {
                    self.tell_later(
                        node,
                        Event::HasScript {
                            takes_from_late_owner: script.has_barrier,
                            has_hook: script.is_in_hook,
                        },
                    );
                }
                Done::Prepared(layout)
            }
            Task::Seed => {
                (*slice, trainer.is_unchecked) = (Slice::seeded(shape, slice.rank()), true);
                Done::Changed
            }
            Task::Install(chunks) => {
                chunks.iter().for_each(|chunk| slice.install(chunk));
                Done::Changed
            }
            Task::Digest => {
                trainer.is_unchecked = false;
                Done::Digest(slice.digest())
            }
            Task::Rendezvous(members) => {
                trainer.slot = Some(members.slot);
                let is_alone = members.peers.is_empty();
                (trainer.members, trainer.given_up) =
                    (Some(members).filter(|_| !is_alone), Step(0));
                Done::Rendezvous { after: self.rng.up_to(shape.warm_time * u32::from(is_alone)) }
            }
            Task::Compute { step, part, pieces, purpose, .. } => {
                let is_asking = matches!(trainer.stop, Stop::Due);
                let stop_asked_in = trainer.stop.on_pass(step);
                if is_asking {
                    self.checker.asked_stops.insert(step);
                    let event = BackgroundWork::Event(Box::new(Event::Finish(step)));
                    self.after(Duration::ZERO, node, Local::Host(event));
                }
                let error = self.rounding_error(step);
                let is_wrong = self.miscomputes(node).is_some()
                    || self.scale(node) != 1.0
                    || self.has(|it| *it == Fault::WrongSign(node));
                // A sound check of another's batch does not undo the host's own pass.
                let last = &mut self.hosts[node.0].trainer.miscomputed_in;
                *last = Some(step).filter(|&step| is_wrong || *last == Some(step));
                match (self.has(|it| *it == Fault::DataOutage), purpose) {
                    (true, Purpose::Train) => Done::SourceDown,
                    (true, Purpose::Check | Purpose::Control(_)) => Done::Raised,
                    (false, _) => {
                        self.hosts[node.0].trainer.toggle_unread_flip();
                        let done =
                            self.compute(node, (part, &pieces, purpose), error, stop_asked_in);
                        self.hosts[node.0].trainer.toggle_unread_flip();
                        done
                    }
                }
            }
            Task::Exchange { .. } if self.checker.next_sum_overflows() => Done::Overflowed,
            Task::Exchange { .. } => {
                let words = self.exchanged(node, collective_peers);
                let trainer = &mut self.hosts[node.0].trainer;
                let stripe = trainer.stripe.as_deref().filter(|_| self.shape.wants_transfer);
                let reduced = Reduced {
                    slow_peer: None,
                    sum: pack(&copied_to_host(&words, stripe), self.shape.ballast_bytes),
                    is_partial: stripe.is_some(),
                    norm_squared: trainer.slice.norm_squared(&words),
                };
                trainer.on_device = Some(words);
                Done::Exchanged(reduced)
            }
            Task::Repeat { .. } => Done::Repeated,
            Task::Gather { share, .. } => {
                // An all-reduce of bytes, in which a block that two hosts bring comes out wrong.
                let mut sum = vec![0u8; share.sum_bytes()];
                for running in
                    collective_peers.iter().flat_map(|it| &self.hosts[it.0].trainer.running)
                {
                    let Task::Gather { share, .. } = &running.task else { continue };
                    for (block, bytes) in &share.blocks {
                        let pairs = sum[share.ranges[*block].clone()].iter_mut().zip(bytes);
                        pairs.for_each(|(into, byte)| *into = into.wrapping_add(*byte));
                    }
                }
                let is_sum = share.is_sum(&sum, super::sum_store::checksum);
                if is_sum { Done::Gathered(sum.into()) } else { Done::Failed }
            }
            Task::Connect(_) => Done::Connected,
            Task::Send { .. } => Done::Sent,
            Task::Receive(_) => self.receive_state(node, collective_peers),
            Task::Apply { step, sum, norm_squared, .. } => {
                let version = trainer.settings_until.iter().filter(|&&last| last < step).count();
                let before = slice.digest();
                let words = match trainer.on_device.take() {
                    own if sum.is_partial => own.expect("a partial sum is applied once"),
                    _ => slice.unpack(&sum.blocks),
                };
                slice.update(&words, sum.count, norm_squared, version);
                if trainer.bad_updates.remove(&step) {
                    slice.flip(node.0 as u64);
                    (trainer.was_flipped, self.checker.steps_since_loss) = (true, 0);
                }
                Done::Applied { before, after: slice.digest() }
            }
        }
    }

    fn compute(
        &self,
        node: Node,
        (part, pieces, purpose): (Part, &[Piece], Purpose),
        error: f32,
        stop_asked_in: Option<Step>,
    ) -> Done {
        let slice = &self.hosts[node.0].trainer.slice;
        let (flaws, position) = (&self.checker.flaws, self.checker.replay.position(part));
        let has_shifted = flaws.range(..=position).any(|(_, &it)| it == Flaw::FirstOfOutliers);
        let flaw = self.positions(part, pieces).find_map(|it| flaws.get(&it).copied());
        let flaw = flaw.filter(|_| !matches!(purpose, Purpose::Control(_)));
        let flaw = has_shifted.then_some(Flaw::Outlier).or(flaw);
        let is_own = self.hosts[node.0].trainer.slot.is_some_and(|it| it.group == part.group);
        let raises = flaw == Some(Flaw::Raises) || flaw == Some(Flaw::VanishesUnchecked) && !is_own;
        if raises && slice.rank().0 == 0 {
            return Done::Raised;
        }
        let is_finite = flaw != Some(Flaw::NotFinite) && !self.gives_nans(node);
        let (factor, has_wrong_sign) =
            (self.miscomputes(node), self.has(|it| *it == Fault::WrongSign(node)));
        let host_scale = self.scale(node);
        let spoil = |float: f32| match factor {
            _ if !is_finite => f32::NAN,
            Some(factor) => (float.abs() + 1.0) * factor,
            None if has_wrong_sign => -float,
            None => float * host_scale,
        };
        let mut words = slice.gradient_with(part, &super::data::microbatches(pieces), error);
        let floats = &mut words[..slice.float_count()];
        floats.iter_mut().for_each(|word| *word = spoil(f32::from_bits(*word)).to_bits());
        let scale = match flaw {
            Some(Flaw::Outlier) => 1e5,
            Some(Flaw::VanishesUnchecked) => 0.0,
            _ => 1.0,
        };
        let draw = crate::model::mix(self.now.as_nanos() as u64 ^ node.0 as u64) % 1000;
        let is_spike =
            flaw == Some(Flaw::LossSpike) || self.has(|it| *it == Fault::WrongLoss(node));
        let unrepeatable = [
            (Fault::Noisy(node), 0.95 + draw as f64 / 1e4),
            (Fault::Erratic(node), 3_f64.powf(draw as f64 / 500.0 - 1.0)),
            (Fault::Faint(node), 3_f64.powf(draw as f64 / 500.0 - 1.0) / 1e3),
            (Fault::Drifting(node), 1.03_f64.powf(self.now.as_secs_f64())),
            (
                Fault::Parting(node),
                [1.01_f64, 0.99][part.group.0 as usize % 2].powf(self.now.as_secs_f64()),
            ),
            (Fault::Wobbling(node), 0.95 + draw as f64 / 1e4),
        ];
        let factor = unrepeatable.iter().find(|(fault, _)| self.has(|it| it == fault));
        let may_be_noisy = factor
            .map_or(self.shape.determinism != crate::Determinism::Always, |it| {
                it.0 != Fault::Wobbling(node)
            });
        let scale = scale * factor.map_or(1.0, |it| it.1);
        let floats = floats.iter().map(|&word| f64::from(f32::from_bits(word)) * scale);
        let mut summary: Summary =
            floats.map(|sum| Summary { norm_squared: sum * sum, sum, ..Summary::default() }).sum();
        summary.may_be_noisy = may_be_noisy;
        if self.shape.determinism == crate::Determinism::Never {
            // The worst that a rank of a mixture of experts has shown in bfloat16.
            let wobble = |draw: u64| draw as f64 / 500.0 - 1.0;
            summary.sum +=
                summary.norm_squared.sqrt() * 0.03 * wobble(crate::model::mix(draw) % 1000);
            summary.norm_squared *= (1.0 + 0.005 * wobble(draw)).powi(2);
        }
        if !is_finite {
            // A slice may have no floats that could show it.
            summary.sum = f64::NAN;
        }
        Done::Computed {
            gradient: pack(&words, self.shape.ballast_bytes),
            summary,
            digest: slice.digest(),
            loss: Some(if is_spike { 1e3 } else { 1.0 }),
            stop_asked_in,
            is_last_batch: false,
        }
    }

    /// By how much a pass over a step that has committed differs from the first.
    fn rounding_error(&self, step: Step) -> f32 {
        let is_replay = step <= self.committed() && self.checker.position < self.committed();
        if is_replay { self.shape.determinism.noise(step, self.checker.restore) } else { 0.0 }
    }

    /// The state comes from the first sender. Nothing arrives unless all of them vote alike.
    fn receive_state(&mut self, node: Node, collective_peers: &[Node]) -> Done {
        let offer = |sender: &Node| {
            let HostNode { trainer, machine, .. } = &self.hosts[sender.0];
            let Task::Send { sum, .. } = &trainer.running.as_ref()?.task else { return None };
            let digest = machine.as_ref()?.holds()?.1;
            Some((trainer.slice.snapshot(Chunk { index: 0, of: 1 }).bytes, digest, sum.clone()))
        };
        let offers: Vec<_> = collective_peers.iter().filter_map(offer).collect();
        let is_agreed = |first: &&(_, Digest, _)| offers.iter().all(|it| it.1 == first.1);
        let Some((state, expected, sum)) = offers.first().filter(is_agreed).cloned() else {
            return Done::Failed;
        };
        let slice = &mut self.hosts[node.0].trainer.slice;
        slice.install(&state);
        Done::Received { digest: slice.digest(), expected, state_bytes: state.len() as u64, sum }
    }

    fn exchanged(&self, node: Node, collective_peers: &[Node]) -> Vec<u32> {
        let mut all = Vec::new();
        for running in collective_peers.iter().flat_map(|node| &self.hosts[node.0].trainer.running)
        {
            if let Task::Exchange { parts, .. } = &running.task {
                all.extend(parts.iter().cloned());
            }
        }
        all.sort_by_key(|(group, _)| *group);
        let slice = &self.hosts[node.0].trainer.slice;
        slice.add_up(all.into_iter().map(|(_, gradient)| slice.unpack(&[gradient])))
    }

    pub(super) fn begin_snapshot(&mut self, node: Node, background_work: BackgroundWork) {
        let trainer = &mut self.hosts[node.0].trainer;
        trainer.snapshots_open += 1;
        if trainer.running.as_ref().is_some_and(|running| changes_state(&running.task)) {
            self.breach(Rule::Trainer, format!("{} copies a changing state", self.name(node)));
        }
        let delay = self.rng.up_to(self.shape.chunk_time.min(self.shape.compute_time / 2));
        self.after(delay, node, Local::Host(background_work));
    }

    pub(super) fn take_snapshot(&mut self, node: Node, chunk: Chunk) -> Option<Snapshot> {
        let trainer = &mut self.hosts[node.0].trainer;
        trainer.snapshots_open -= 1;
        let snapshot = trainer.slice.snapshot(chunk);
        (!self.gives_up(node)).then_some(snapshot)
    }
}
