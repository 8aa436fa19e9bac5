//! First an event updates what the host knows.

use std::cmp::Ordering;

use bytes::Bytes;
use spareline_protocol::{
    Assignment, CheckpointCommand, Ending, Incarnation, LogId, Notice, Now, PassOutcome, Peer,
    PeerMessage, Rank, Request, Round, ShortCommit, StepRecord, StoredBlock, SumDiskEvent,
    Timeouts, TroubleKind,
};

use super::Host;
use crate::{
    io::{Effect, Event, Record},
    pings::neighbours,
    slice::{Discard, ReceivedChunk, ShardLocations, Slice},
    step::Stage,
    task::{Done, Layout, Purpose, Sum},
    trainer::{InFlight, Job, Status},
};

impl Host {
    pub(super) fn on_event(&mut self, now: Now, event: Event) {
        let out = &mut self.out;
        match event {
            Event::Wake => {}
            Event::RouteOpened(route) => {
                let last_seen = self.last_seen();
                self.control.on_route_opened(route, last_seen, &mut self.out);
            }
            Event::RouteClosed(route) => self.control.on_route_closed(route),
            Event::Down(route, down) => {
                if let Some(notice) = self.control.receive(now, route, down, out) {
                    self.on_notice(now, notice);
                }
            }
            Event::FromMember(member, up) => self.control.on_member(now, member, up, out),
            Event::MemberClosed(member) => self.control.on_member_closed(member, out),
            Event::FromPeer { peer, message, payload } => {
                self.pings.on_heard(now, peer.incarnation);
                if !payload.is_empty() {
                    self.pings.on_data(now, self.control.heartbeat_timeout(), peer, out);
                }
                self.on_frame(now, peer, message, payload);
            }
            Event::PeerSending(peer) => {
                self.pings.on_heard(now, peer.incarnation);
                self.pings.on_data(now, self.control.heartbeat_timeout(), peer, out);
                self.activity.on_data_arriving(now);
                self.backpressure.on_data_received(now);
                self.slice.on_heard(now, peer.incarnation);
                self.stored_sums.loader.on_heard(now, peer.incarnation);
            }
            Event::PeerLost(peer) => self.on_connection_lost(peer),
            Event::Progress(progress) => self.activity.on_task_progress(now, progress),
            Event::Done(done) => self.on_done(now, done),
            Event::Saved(id, is_copied) => self.snapshots.on_copied(id, is_copied, out),
            Event::Snapshot(id, part, bytes) => {
                let state_bytes = self.slice.layout().map_or(0, |layout| layout.state_bytes);
                let link_mbit = self.view.spec().map_or(0, |spec| spec.link_mbit);
                self.snapshots.on_part(id, (part, bytes), state_bytes, link_mbit, out);
            }
            Event::Fetched(id, bytes) => self.slice.on_shard(now, id, bytes),
            Event::Inventory(inventory) => {
                // The shards to load may be queued behind copies that the leader has asked for.
                let had = self.reporter.inventory.as_ref().map_or(0, |it| it.shards.len());
                if self.view.round.loading && inventory.shards.len() > had {
                    self.activity.on_data_received(now);
                }
                self.control.send(Request::Inventory(Box::new(inventory.clone())), out);
                self.reporter.inventory = Some(inventory);
            }
            Event::EarlyBlock(file, block, bytes) => {
                self.stored_sums.writer.write_early(file, block, bytes, out)
            }
            Event::ReducedBlock(round, block, bytes) => {
                self.slice.guesses.on_reduced(round, block, bytes, out)
            }
            Event::SumDisk(event) => {
                if let SumDiskEvent::Written { file, .. } = event
                    && self.view.active_slot().is_some_and(|it| it.rank == file.rank)
                    && file.generation == self.view.round.generation
                {
                    self.step.stopwatch.on_synced(now, file.step);
                }
                self.stored_sums.on_disk_event(now, &self.view, event, out)
            }
            Event::Leave => self.lifecycle.request_leave(now),
            Event::Diagnosis(it) => self.control.send(Request::Diagnosis(it), out),
            Event::UpdateFailed(step, why) => {
                self.control.send(Request::UpdateFailed(step, why), out)
            }
            Event::Finish(step) => {
                self.reporter.finish_asked_in = Some(step);
                self.control.send(Request::Finish(step), out)
            }
            Event::AwaitSum(ticket) => {
                let (wait, is_in_run) =
                    (&mut self.stored_sums.script_wait, self.lifecycle.is_running());
                if let Some(request) = wait.on_asked(ticket, &self.view, is_in_run, out) {
                    self.control.send(request, out);
                }
            }
            Event::Evaluation(request) => {
                self.follow_ups.on_evaluating(request.id);
                self.control.send(Request::Evaluation(request), out)
            }
            Event::HasScript { takes_from_late_owner, has_hook } => {
                self.follow_ups.on_script(takes_from_late_owner);
                self.hooks.on_script(has_hook);
            }
            Event::LostHook(step) => {
                self.hooks.on_lost(step);
                self.reporter.has_urgent_news = true;
            }
            Event::LeftHook { step, is_main } => {
                self.hooks.on_left(&self.view, step, is_main, out);
                // A host that has lost its slot may exit before its next heartbeat.
                self.reporter.has_urgent_news |= is_main && !self.view.is_participant();
            }
            Event::FollowedUp { step, is_urgent } => {
                self.follow_ups.on_finished(step, self.trainer.job());
                self.reporter.has_urgent_news |= is_urgent;
            }
            Event::Restart => self.reporter.is_restarting = true,
            Event::StartOver(reason) => self.start_over(now, reason),
            Event::Ties(news) => {
                self.mates.on_news(news, self.view.group_peers());
                self.reporter.has_urgent_news = true;
            }
            Event::Settings(rank, settings) => {
                let request = self.reporter.settings.insert(Request::Settings(rank, settings));
                self.control.send(request.clone(), out);
            }
        }
    }

    fn on_notice(&mut self, now: Now, notice: Notice) {
        match notice {
            Notice::Welcome {
                run,
                spec,
                settings,
                log_id,
                has_distinct_seeds,
                first_batch_size,
                start_step,
                ..
            } => {
                self.view.has_distinct_seeds = has_distinct_seeds;
                self.view.first_batch_size = first_batch_size;
                self.view.start_step = start_step;
                self.view.join(run, spec, settings, &mut self.out);
                // This goes backwards only if an operator has accepted the loss of log entries.
                self.view.log_id = log_id;
                // A new leader knows nothing of what the host told the previous one.
                self.stored_sums.on_welcome();
                self.report_sums();
                let inventory =
                    self.reporter.inventory.clone().map(Box::new).map(Request::Inventory);
                for request in [self.reporter.settings.clone(), inventory].into_iter().flatten() {
                    self.control.send(request, &mut self.out);
                }
                if let Some(vote) = self.step.vote() {
                    self.control.vote(now, vote, &mut self.out);
                }
                self.reporter.on_welcome();
            }
            Notice::Advance { log_id, records, first_rank, round } => {
                self.on_advance(now, log_id, records, first_rank, *round)
            }
            Notice::Committed(commit) => self.on_committed(now, *commit),
            Notice::Assignment(assignment) => self.on_assigned(assignment),
            Notice::Lane(lane) => self.view.set_lane(lane),
            Notice::LaneChange(change) => match change.apply(self.view.lane()) {
                Some(lane) => self.view.set_lane(lane),
                None => self.control.restart_session(),
            },
            Notice::StateSources(sources) => self.view.outside_sources = sources,
            Notice::Relay(relay) => self.control.assign_relay(relay),
            Notice::Rendezvous { group_version: version } => self.rendezvous.on_called(version),
            Notice::Resync { group_version } => self.transfers.on_declined(group_version),
            Notice::AwaitTransfer { group_version } => self.transfers.on_recalled(group_version),
            Notice::Discard { step, digest } => {
                if self.slice.verified().is_some_and(|it| (it.step, it.digest) == (step, digest)) {
                    self.discard(Discard::Outvoted);
                }
            }
            Notice::CheckpointCommand(CheckpointCommand::Save(shard)) => {
                self.snapshots.on_save_requested(shard)
            }
            Notice::CheckpointCommand(CheckpointCommand::Load { restore, sources }) => {
                self.slice.shard_locations = ShardLocations::new(restore, sources);
            }
            Notice::CheckpointCommand(CheckpointCommand::StorageTask(task)) => {
                self.out.push(Effect::StorageTask(task))
            }
            Notice::Refused(refusal) => self.lifecycle.finish(Ending::Failed(refusal)),
            Notice::End(ending, final_state) => {
                self.lifecycle.final_state = final_state;
                self.lifecycle.finish(ending);
            }
            Notice::SumSources(sources) => self.stored_sums.loader.set_sources(sources),
            Notice::SumKeeper(keeper) => self.stored_sums.sender.named_keeper = keeper,
            Notice::SumSettled(step) => {
                self.stored_sums.script_wait.on_settled(step, &mut self.out)
            }
            Notice::Evaluation(id, answer) => {
                self.follow_ups.on_evaluation_answer(id, &answer);
                self.out.push(Effect::Evaluation(id, answer))
            }
            Notice::Witness(witness) => self.view.witness = witness,
            Notice::SparesToPing(spares) => self.view.spares_to_ping = spares,
            Notice::FinishNoted(step) => {
                let noted = self.reporter.finish_asked_in.take_if(|it| *it == step);
                self.out.extend(noted.map(Effect::FinishNoted));
            }

            Notice::Hung => self.out.push(Effect::Abort),
            Notice::ShowStacks => self.out.push(Effect::ShowStacks),
            Notice::StartOver(reason) => self.start_over(now, reason),
            Notice::Unheard => {}
        }
    }

    /// The process stays until the leader can have heard that its slot is to be kept, and so can the
    /// hosts that it relays for.
    fn start_over(&mut self, now: Now, reason: String) {
        (self.reporter.is_restarting, self.reporter.has_urgent_news) = (true, true);
        self.lifecycle.start_over(now + self.view.heartbeat(), reason);
    }

    fn on_assigned(&mut self, assignment: Option<Assignment>) {
        self.view.assign(assignment);
        self.reporter.on_assigned(&self.view);
        self.mates.on_assigned(self.view.group_peers());
        self.rendezvous.on_assigned(self.view.slot());
        self.control.on_assigned(&self.view);
        if let Some(Err(reason)) = self.view.slot().map(|slot| self.slice.on_assigned(slot)) {
            self.discard(reason);
        }
        self.slice.record_move(&self.view, self.step.vote().is_some(), &mut self.out);
    }

    /// The round in flight has committed, with the digest that this host voted with.
    fn on_committed(&mut self, now: Now, commit: ShortCommit) {
        let (log_id, rank) = (commit.log_id, self.view.slot().map_or(Rank(0), |it| it.rank));
        let digests = Vec::from_iter(self.step.vote().map(|it| it.digest));
        match commit.expand(&self.view.round, digests) {
            Some((record, round)) => self.on_advance(now, log_id, vec![record], rank, round),
            None => self.control.restart_session(),
        }
    }

    /// The log has advanced by these commits, and `round` is now in flight.
    fn on_advance(
        &mut self,
        now: Now,
        log_id: LogId,
        commits: Vec<StepRecord>,
        first_rank: Rank,
        round: Round,
    ) {
        self.view.log_id = log_id;
        let sync = self.view.slot().is_some_and(|slot| slot.rank.0 == 0);
        self.out.push(Effect::Remember { log_id, sync });
        let is_renumbered = self.slice.is_renumbered_by(&self.view, &round);
        if round.restore != self.view.round.restore && !is_renumbered {
            self.discard(Discard::Restored);
        }
        self.slice.shard_locations.on_round(&round);
        let former = std::mem::replace(&mut self.view.round, round);
        if (former.generation, former.step) == (self.view.round.generation, self.view.round.step) {
            return;
        }

        // Finish the former round. Either it is among the commits, or it has been aborted.
        let mut committed = former.step.previous();
        if is_renumbered {
            self.slice.renumber(&self.view, &mut self.out);
            committed = self.view.last_committed();
        }
        let mut voted_as = None;
        for commit in commits {
            if commit.step == committed.next() && commit.restore == former.restore {
                committed = commit.step;
                let staged = self.step.take_committed(&commit).or_else(|| {
                    let slot = voted_as.filter(|_| commit.generation == former.generation)?;
                    Some((slot, self.later_sum(slot.rank, &commit)?))
                });
                voted_as = staged.as_ref().map(|it| it.0);
                self.hooks.on_commit(&self.view, &commit, voted_as);
                let transferred = self.transfers.take_committed(&self.view, &commit);
                if let Err(reason) =
                    self.slice.on_commit(now, &self.view, commit, first_rank, staged, transferred)
                {
                    self.discard(reason);
                }
            }
        }
        self.step.abort_round(&mut self.out);
        // A round that loads its sum needs no gradient, so the host has counted as having one.
        if former.sum.is_load() {
            self.step.drop_gradients();
        }
        self.activity.on_round_ended(now);

        // Begin the new one.
        self.reporter.on_new_round();
        self.pings.on_new_round();
        self.backpressure.on_new_round(&former, &self.view.round);
        let has_missed_commits = committed != self.view.last_committed();
        let is_applying = self.trainer.applying().is_some();
        if let Err(reason) =
            self.slice.on_new_round(now, &self.view, has_missed_commits, is_applying)
        {
            self.discard(reason);
        }
        for peer in self.view.fenced_since(&former.participants) {
            self.on_connection_lost(peer.incarnation);
        }
        // A dismissed host is not told that its slot is another's, and hears of rounds until it exits.
        let layout = self.slice.layout().filter(|_| self.lifecycle.is_running());
        self.stored_sums.begin_round(now, &self.view, &former, layout, &mut self.out);
        for (peer, message, payload) in self.step.begin_round(&self.view, self.slice.layout()) {
            self.on_frame(now, peer, message, payload);
        }
    }

    /// The sum of a step that a replay has committed along with the one that the host voted for.
    fn later_sum(&self, rank: Rank, commit: &StepRecord) -> Option<Sum> {
        let loaded = self.stored_sums.loader.sum_of((commit.restore, commit.step, rank))?;
        let blocks = self.view.blocks(self.slice.layout()?, rank, commit.participants.len())?;
        commit.is_loaded.then(|| Sum::whole(blocks.recut(loaded), commit.groups.len() as u32))
    }

    /// A message from another host of the lane.
    fn on_frame(&mut self, now: Now, peer: Peer, message: PeerMessage, payload: Bytes) {
        let (from, view, out) = (peer.incarnation, &self.view, &mut self.out);
        let (round, layout) = (&view.round, self.slice.layout());
        match message {
            PeerMessage::Part { generation, step, .. }
            | PeerMessage::Summed { generation, step, .. } => {
                #[cfg(feature = "sabotage")]
                let generation = crate::sabotage::generation_of(generation, round.generation);
                match (generation, step).cmp(&(round.generation, round.step)) {
                    // This is what keeps the gradient of a fenced group out of every later sum.
                    Ordering::Less => self.step.reject(view, peer, (generation, step), out),
                    Ordering::Greater => self.step.defer(layout, peer, message, payload),
                    Ordering::Equal if self.step.stage().is_none() => {}
                    Ordering::Equal => {
                        self.activity.on_data_received(now);
                        if let Err(trouble) =
                            self.step.receive(now, view, peer, &message, payload, out)
                        {
                            self.reporter.raise(view, trouble);
                        }
                    }
                }
            }
            // The peer has heard of a commit that this host has yet to hear of.
            PeerMessage::WantSum { at, .. }
                if (at.restore, at.step) >= (round.restore, round.step) =>
            {
                self.step.defer(layout, peer, message, payload);
            }
            PeerMessage::WantNextSum { generation, at, .. }
                if (generation, at.step) > (round.generation, round.step) =>
            {
                self.step.defer(layout, peer, message, payload);
            }
            PeerMessage::WantSum { at, blocks } => {
                self.slice.guesses.note_follower(view);
                self.slice.sums.serve(peer, at, &blocks, out);
            }
            PeerMessage::WantNextSum { generation, at, blocks } => {
                let Slice { guesses, sums, .. } = &mut self.slice;
                guesses.on_request(view, sums, peer, (generation, at, blocks), out);
            }
            PeerMessage::Guess { at, block } => {
                self.activity.on_data_received(now);
                self.slice.sums.on_heard(now, from);
                self.slice.sums.on_guess(at, block, payload);
            }
            PeerMessage::Checksums { at, blocks } => {
                self.slice.sums.on_checksums(from, at, &blocks)
            }
            PeerMessage::Sum { at, block } => {
                self.activity.on_data_received(now);
                self.backpressure.on_data_received(now);
                // A host that wakes from a pause answers old requests, and stored blocks queue behind.
                self.stored_sums.loader.on_heard(now, from);
                self.slice.on_sum(now, from, at, block, payload);
            }
            PeerMessage::NoSum { at } => self.slice.sums.on_refused(from, at),
            PeerMessage::WantState { at, chunk: which } => {
                self.slice.guesses.note_follower(view);
                self.snapshots.on_request(peer, at, which, out)
            }
            PeerMessage::State { at, chunk: which, piece, digest } => {
                self.activity.on_data_received(now);
                self.backpressure.on_data_received(now);
                let chunk = ReceivedChunk { at, which, digest, bytes: payload };
                self.slice.on_chunk(now, view, from, (piece, chunk), self.trainer.applying());
            }
            PeerMessage::NoState { .. } => self.slice.on_chunk_refused(from),
            PeerMessage::StateLater => self.slice.on_chunk_promised(from),
            PeerMessage::WantStoredBlocks { file, block_bytes_max, blocks } => {
                self.stored_sums.serve(now, view, peer, (file, block_bytes_max, blocks), out);
            }
            PeerMessage::StoredBlock { file, block, checksum } => {
                self.activity.on_data_received(now);
                let block = StoredBlock { block, checksum, bytes: payload };
                self.stored_sums.on_block(now, from, (file, block), out);
            }
            PeerMessage::WantRelayedBlocks { file, blocks } => {
                self.stored_sums.relay((peer, file, blocks), out)
            }
            PeerMessage::StoredBlocksLater(files) => {
                self.stored_sums.loader.on_promised(now, from, &files)
            }
            PeerMessage::NoStoredBlocks(file) => self.stored_sums.loader.on_refused(from, file),
            PeerMessage::KeepStripe { file, block_count, block_bytes_max, checkpoint_bytes } => {
                let sizes = (block_count, block_bytes_max, checkpoint_bytes);
                self.stored_sums.on_stripe(view, peer, file, sizes, out);
            }
            PeerMessage::KeepBlock { file, block } => {
                self.stored_sums.keeper.on_block(now, file, block, payload, out)
            }
            PeerMessage::DoneKeeping(file) => self.stored_sums.sender.on_answer(file),
            PeerMessage::Lagging(reach) => self.backpressure.on_signal(now, from, reach),
            PeerMessage::Ping => out.push(Effect::message(peer, PeerMessage::Pong)),
            PeerMessage::Pong => {}
            PeerMessage::HookFinished(step) => self.hooks.on_finished(view, step),
            PeerMessage::Fetching(reach) => {
                if view.group_peers().contains(&peer) {
                    self.late_ranks.on_signal(now, from, reach);
                }
                if self.awaits_late_rank() {
                    self.activity.on_data_received(now);
                }
            }
            // Ranks that start again at different times would miss each other in every attempt.
            PeerMessage::OutOfStep => {
                let is_standby = !view.is_paused() && !view.is_participant();
                if is_standby && !round.loading && view.group_peers().contains(&peer) {
                    self.slice.sums.avoid_silent_sources(now);
                    if !self.slice.is_fetching_latest(view) {
                        self.discard(Discard::OutOfStep);
                    }
                }
            }
        }
    }

    fn on_connection_lost(&mut self, peer: Incarnation) {
        self.step.on_connection_lost(peer);
        self.slice.on_connection_lost(peer);
        self.stored_sums.loader.on_connection_lost(peer);
        self.stored_sums.sender.on_connection_lost(peer);
        self.backpressure.forget(peer);
    }

    /// The trainer has answered its task.
    fn on_done(&mut self, now: Now, done: Done) {
        let Some(task) = self.trainer.finish(now, &done) else { return };
        let is_cancelled = matches!(task.status, Status::Cancelled(_));
        let took = self.activity.task_time(now);
        let progress = self.activity.on_task_finished(
            now,
            !is_cancelled
                && !matches!(done, Done::Failed | Done::Raised | Done::SourceDown | Done::Deferred),
        );
        self.step.charge(task.job, took, &progress);
        if let Err(reason) = self.on_answer(now, task, done) {
            self.discard(reason);
        }
    }

    fn on_answer(&mut self, now: Now, task: InFlight, done: Done) -> Result<(), Discard> {
        let (view, out) = (&self.view, &mut self.out);
        match (task.job, done) {
            // These results do not depend on the model state, so they count even if it is gone.
            (Job::Prepare(rank), Done::Prepared(layout)) => {
                self.slice.on_allocated(view, rank, layout)
            }
            (Job::WarmUp(slot), Done::Rendezvous { after }) => {
                self.rendezvous.on_warmed_up(slot, now + after)
            }
            (Job::Rendezvous(version), Done::Rendezvous { after }) => {
                self.rendezvous.on_joined(version, now + after);
            }
            // The ranks of a sharded model run collectives while they build it.
            (Job::Prepare(_), Done::Unreachable(peers)) => {
                self.reporter.raise(view, TroubleKind::GroupUnreachable { peers })
            }
            // A rendezvous cannot be repeated under its version. The leader will issue a new one.
            (Job::Rendezvous(version), done) if view.group_version() == Some(version) => {
                let trouble = match done {
                    Done::Unreachable(peers) => TroubleKind::GroupUnreachable { peers },
                    _ => TroubleKind::Failed,
                };
                self.reporter.raise(view, trouble);
            }
            // All ranks start again together. That holds even if this one has given up its state
            // during the wait, because what it has fetched since is as old as the wait was long.
            (Job::Apply(_), Done::OutOfStep) => {
                let me = self.config.identity.peer;
                let others = view.group_peers().iter().filter(|&&peer| peer != me);
                out.extend(others.map(|&peer| Effect::message(peer, PeerMessage::OutOfStep)));
                if !self.slice.is_fetching_latest(view) {
                    return Err(Discard::OutOfStep);
                }
            }
            (Job::Send(name), done) => self.transfers.on_sent(name, matches!(done, Done::Sent)),
            (Job::Connect(name), Done::Connected) => self.transfers.on_connected(name),
            (Job::Receive(_), Done::Received { digest, expected, state_bytes, sum })
                if task.status == Status::Wanted && digest == expected =>
            {
                self.snapshots.on_state_verified();
                self.slice.on_transferred(now, view, (digest, state_bytes), out);
                self.transfers.on_received(view, sum);
            }
            (Job::Connect(name) | Job::Receive(name), _) => self.transfers.on_failed(name),
            // The pass was cancelled for a checksum just as it ended. The other ranks have kept theirs,
            // and would never join its collectives again, so the whole group must start over.
            (Job::Compute(pass, ..), Done::Computed { .. })
                if matches!(task.status, Status::Cancelled(_))
                    && self.step.pass() == Some(pass)
                    && view.group_peers().len() > 1 =>
            {
                self.reporter.raise(view, TroubleKind::Failed)
            }
            // The script asks only once, so this counts even for a pass that was called off.
            (Job::Compute(pass, ..), Done::Deferred) => {
                self.follow_ups.await_owner_of(pass.step.previous());
                self.reporter.has_urgent_news = true;
            }
            (Job::Repeat(step, handover), Done::Repeated) => {
                self.follow_ups.on_repeated(step, handover)
            }
            _ if task.status != Status::Wanted => {}

            (Job::Seed, Done::Changed) => self.slice.on_seeded(view),
            (Job::Seed, Done::Continued(missed)) => {
                self.reporter.missed_earlier = missed;
                self.slice.on_seeded(view)
            }
            (Job::Install, Done::Changed) => {}
            (Job::Verify, Done::Digest(digest)) => {
                self.snapshots.on_state_verified();
                self.slice.on_digest(now, view, digest, out)?;
                self.reporter.failed_loads = None;
            }
            (Job::Apply(step), Done::Applied { before, after }) => {
                self.slice.on_applied(now, view, step, (before, after), out)?;
                if self.slice.verified().is_some() {
                    self.snapshots.on_state_verified();
                }
            }
            (Job::Seed | Job::Install | Job::Verify | Job::Apply(_), _) => {
                return Err(Discard::TrainerFailed);
            }

            (
                Job::Compute(_, group, purpose),
                Done::Computed { gradient, summary, digest, loss, stop_asked_in, is_last_batch },
            ) => {
                if !self.slice.has_digest(digest) {
                    return Err(Discard::CorruptAfterCompute);
                }
                self.step.on_outcome(group, purpose, summary.into());
                loss.into_iter().for_each(|loss| self.step.on_loss(group, loss));
                if purpose == Purpose::Train && summary.is_finite() {
                    let fits = |it: &Layout| {
                        self.config.exchange.is_none() || it.gradient_bytes() == gradient.len()
                    };
                    assert!(self.slice.layout().is_some_and(fits), "a gradient fits its layout");
                    self.step.on_computed(group, gradient, loss, stop_asked_in);
                }
                if purpose == Purpose::Train {
                    self.step.on_place_in_stream(group, stop_asked_in, is_last_batch);
                }
            }
            (Job::Compute(_, group, purpose), Done::Raised) => {
                self.step.on_outcome(group, purpose, PassOutcome::Raised)
            }
            (Job::Compute(_, group, purpose), Done::SourceDown) => {
                self.step.on_source_down(group, purpose)
            }
            (Job::Gather(..), Done::Gathered(sum)) => {
                self.stored_sums.loader.on_gathered(Some(sum))
            }
            (Job::Gather(..), _) => self.stored_sums.loader.on_gathered(None),
            (Job::Exchange(..), Done::Exchanged(reduced)) => self.step.on_exchanged(Ok(reduced)),
            (Job::Exchange(..), Done::Overflowed) => {
                self.reporter.raise(view, TroubleKind::Overflow)
            }
            (Job::Exchange(..), Done::Unreachable(peers)) => self.step.on_exchanged(Err(peers)),
            // A peer or a link has failed. The next heartbeat finds out which, and reports it.
            (Job::Exchange(..), _) => self.step.on_exchanged(Err(Vec::new())),
            _ => self.reporter.raise(view, TroubleKind::Failed),
        }
        Ok(())
    }

    pub(super) fn on_heartbeat(&mut self, now: Now) {
        let (last_seen, timeout) = (self.last_seen(), self.control.heartbeat_timeout());
        let (activity, view, out) = (self.current_activity(now), &self.view, &mut self.out);
        match self.step.stage() {
            Some(Stage::Reducing) => self.backpressure.count_as_exchange(view.heartbeat()),
            // The other groups may still be receiving from this host.
            Some(Stage::Voted) if !self.stored_sums.is_syncing() => {
                self.backpressure.count_as_exchange(view.heartbeat())
            }
            Some(Stage::Reduced) => {
                self.backpressure.expire(view, activity.elapsed, self.lifecycle.wants_to_leave())
            }
            _ => {}
        }
        self.next_heartbeat = now + view.heartbeat();
        self.control.on_heartbeat(now, &last_seen, out);
        self.slice.expire(now, timeout);
        self.late_ranks.expire(now, timeout);
        self.stored_sums.on_heartbeat(now, timeout, out);
        let mut awaited = self.step.check_exchange(now, view, timeout, out);
        if self.step.stage() == Some(Stage::Reducing) {
            awaited.extend(self.stored_sums.loader.suspects(view));
            if self.stored_sums.loader.awaits_relay() {
                self.activity.on_data_received(now);
            }
        }
        let watched = awaited.iter().copied().chain(neighbours(view, &activity, timeout));
        self.pings.watch(now, timeout, watched, out);
        if self.step.stage().is_some() {
            let silent = self.pings.unanswered(now, timeout).into_iter().map(|(peer, _)| peer);
            let silent = silent.filter(|&peer| awaited.iter().any(|it| it.incarnation == peer));
            self.reporter.set_link_trouble(view, self.step.link_trouble(silent.collect()));
        }
        self.reporter.on_heartbeat(view);
        if let Some(step) = self.reporter.finish_asked_in {
            self.control.send(Request::Finish(step), out);
        }
        if view.spec().is_none() || self.control.leader_silent_for(now) > Timeouts::LEAVE {
            self.lifecycle.on_leader_missing();
        }
    }

    /// If a whole heartbeat has been missed, this process was not running. The others must not be
    /// blamed for their silence during that time.
    pub(super) fn detect_process_pause(&mut self, now: Now) {
        let pause = now.saturating_sub(self.next_heartbeat);
        if pause > self.view.heartbeat() {
            self.next_heartbeat = now;
            self.control.on_process_paused(now, pause);
            self.pings.on_process_paused();
            self.activity.on_process_paused(now, pause);
        }
    }

    /// Gives up the model state and all that was computed from it. [`Self::advance`] then finds
    /// the way to a new state.
    pub(super) fn discard(&mut self, reason: Discard) {
        if reason == Discard::BadCopy
            && self.view.round.loading
            && let Some(rank) = self.slice.rank()
        {
            let (step, why) = (self.view.last_committed(), reason.why());
            self.view.record(Record::Discarded { step, why }, &mut self.out);
            self.reporter.on_failed_load(&self.view, rank);
        }
        self.slice.discard(&self.view, reason, &mut self.out);
        self.trainer.on_state_discarded();
        // A participant that lacks a sum has contributed nothing to the round yet. It keeps its
        // place, because it may finish a resync before the leader fences it.
        self.step.on_state_discarded(reason == Discard::SumUnavailable);
        if let Some(trouble) = reason.trouble() {
            self.backpressure.give_up(&self.view);
            self.reporter.raise(&self.view, trouble);
        }
    }
}
