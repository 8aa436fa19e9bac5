//! Builds a [`Status`] from what one coordinator knows.

use spareline_consensus::{Gated, ReplicaRole};
use spareline_coordinator_core::{
    checkpointing::ShardWait,
    leader::View,
    machine::Coordinator,
    run_state::{self, Phase, RecordState, RunState},
};
use spareline_protocol::{Ending, Now, Reduction, Refusal, RunSpec, Step};

use super::{
    Checkpoints, CoordinatorRole, CoordinatorStatus, Detail, RestoreProgress, Skipped, State,
    Status, Stopping, TierStatus, arrivals,
    hosts::{count_hosts, overdue_step},
    machines::{phase_times, rank_machines},
    profile::{Profile, STEPS_ON_PAGE, profile},
};
use crate::timeline::Timeline;

/// A follower that the leader has not heard for this long is reported as unreachable.
const PEER_SILENCE_MS: u64 = 2000;
const GROUPS_NAMED_MAX: usize = 6;
const SKIPS_LISTED_MAX: usize = 8;

/// One of the run's coordinators, as the one that builds the status knows it.
pub struct KnownCoordinator {
    /// Its name.
    pub name: String,
    /// Its latest address.
    pub address: String,
    /// Whether there is a connection to it.
    pub is_connected: bool,
}

/// All that a status is built from.
pub struct StatusBuilder<'a> {
    /// The spec in this coordinator's configuration. Once the log has begun, the log's spec is
    /// shown instead.
    pub spec: &'a RunSpec,
    /// This coordinator's place among `peers`.
    pub me: usize,
    /// The run's coordinators, in the order of their names.
    pub peers: Vec<KnownCoordinator>,
    /// The coordinator and its current time, or the disk error that has stopped it.
    pub coordinator: Result<(&'a Coordinator, Now), &'a str>,
    /// Whether a majority has just confirmed that this coordinator leads.
    pub current: bool,
    /// What shows that this run has begun before, in case no coordinator has a log.
    pub earlier_run: Option<Refusal>,
    /// The timeline of the entries that this coordinator has applied.
    pub timeline: &'a Timeline,
    /// The wall clock.
    pub unix_s: f64,
}

/// The state, its reason, and what to do about it.
type Diagnosis = (State, String, Option<String>);

impl StatusBuilder<'_> {
    /// Builds the status.
    pub fn status(&self, detail: Detail) -> Status {
        let coordinator = self.coordinator.ok().map(|(coordinator, _)| coordinator);
        let replica = coordinator.map(|coordinator| coordinator.replica().status());
        let run_state = coordinator.and_then(Coordinator::run_state);
        let spec = run_state.map_or(self.spec, RunState::spec);
        let name = |peer: usize| self.peers[peer].name.clone();
        let leader = replica.as_ref().and_then(|replica| replica.leader);
        let mut status = Status {
            coordinator: name(self.me),
            current: self.current,
            totals: self.timeline.totals,
            step_s: self.timeline.step_s(),
            since_commit_s: self.timeline.since_commit_s(self.unix_s),
            leader: leader.map(|leader| name(leader.0 as usize)),
            term: replica.as_ref().map_or(0, |replica| replica.term),
            coordinators: self.coordinators(replica.as_ref()),
            ..of_spec(spec)
        };
        let gated = replica.as_ref().and_then(|replica| replica.gated.as_ref());
        status.has_no_log = matches!(gated, Some(Gated::NoLog { absent }) if absent.is_empty());
        if let Some(run_state) = run_state {
            read_run_state(&mut status, run_state);
            count_hosts(&mut status, run_state, self.view(run_state), detail);
            status.evaluated_s =
                self.view(run_state).map_or(0.0, |it| it.evaluated().as_secs_f64());
            status.restore = restore_progress(run_state, self.view(run_state));
            let leader = coordinator.and_then(Coordinator::leader);
            // Launchers ask for the summary all the time.
            if matches!(detail, Detail::Hosts | Detail::Overview(_)) {
                rank_machines(&mut status, run_state, leader);
                status.phases = leader.map(|it| phase_times(it.timings())).unwrap_or_default();
            }
            let profile = |steps| profile(run_state, leader?.timings(), steps);
            status.profile = match detail {
                Detail::Profile(steps) => profile(steps as usize),
                Detail::Overview(_) => {
                    profile(STEPS_ON_PAGE).map(|it| Profile { each_step: Vec::new(), ..it })
                }
                _ => None,
            };
            let arrivals = |count| Some(arrivals::profiles(run_state, leader?.arrivals(), count));
            status.arrivals = match detail {
                Detail::Arrivals(count) => arrivals(count as usize),
                Detail::Overview(_) => arrivals(1),
                _ => None,
            }
            .unwrap_or_default();
            status.checkpoints.is_store_outdated |=
                spec.store.is_some() && leader.is_some_and(|it| it.has_unlogged_loss(run_state));
            status.checkpoints.is_confirming_store =
                leader.is_some_and(|it| it.checkpoint_manager().is_confirming());
            status.checkpoints.is_store_unchecked =
                leader.is_some_and(|it| it.checkpoint_manager().is_store_unchecked());
            status.script_error = leader.and_then(|it| it.recurring_script_error(run_state));
            status.late_owners = run_state.late_owners().collect();
            if let Some((leader, (_, now))) = leader.zip(self.coordinator.ok()) {
                status.end = leader.run_end(now, run_state);
                status.stopping =
                    leader.stop_limits(now, run_state).map(|(limit, standstill)| Stopping {
                        limit_s: limit.as_secs_f64(),
                        standstill_s: standstill.as_secs_f64(),
                        saved_shards: leader.checkpoint_manager().saved_shards(),
                    });
            }
            if let (Some(leader), Ok((_, now))) = (leader, self.coordinator) {
                status.durable_step = leader.durable_step(now, run_state);
                status.stuck_returns = leader.stuck_returns(now, run_state) as u32;
                status.checkpoints.fragile = leader.fragile_checkpoints(run_state);
            }
            status.warnings = self.warnings(&status, run_state);
        }
        (status.state, status.summary, status.hint) = match run_state {
            Some(run_state) if self.current => (self.impasse(run_state))
                .or_else(|| self.shard_wait(run_state))
                .or_else(|| self.checkpoint_wait(run_state))
                .unwrap_or_else(|| of_run(&status, run_state)),
            _ => self.of_coordinators(&status, replica.as_ref()),
        };
        // This may keep only one group out, so it does not decide the state.
        let leader = coordinator.and_then(Coordinator::leader).zip(run_state);
        status.awaits_data |= leader.is_some_and(|(it, run_state)| it.has_stuck_stream(run_state));
        status.is_success = is_success(&status);
        status
    }

    /// The diagnosis of a run whose replay cannot go on exactly.
    fn impasse(&self, run_state: &RunState) -> Option<Diagnosis> {
        let Refusal { cause, hint, .. } = self.coordinator.ok()?.0.leader()?.impasse(run_state)?;
        Some((State::Paused, cause.clone(), Some(hint.clone())))
    }

    /// The diagnosis of a run whose training waits for an overdue checkpoint.
    fn checkpoint_wait(&self, run_state: &RunState) -> Option<Diagnosis> {
        let (coordinator, now) = self.coordinator.ok()?;
        let waits = run_state.phase() == Phase::Training
            && coordinator.leader()?.awaits_overdue_checkpoint(now, run_state);
        waits.then(|| {
            let step = run_state.committed().next();
            let summary = format!("step {step} waits, because a checkpoint is long overdue");
            let hint = "check the hosts' links and disks; the run goes on once a second host has \
                        copied that checkpoint";
            (State::Paused, summary, Some(hint.into()))
        })
    }

    /// The diagnosis of a run whose restore is waiting for the store, or for the run's origin.
    fn shard_wait(&self, run_state: &RunState) -> Option<Diagnosis> {
        let checkpoint_manager = self.coordinator.ok()?.0.leader()?.checkpoint_manager();
        let is_paused =
            matches!(run_state.phase(), Phase::Starting | Phase::BelowQuorum | Phase::Loading(_));
        if let Some(why) = checkpoint_manager.origin_trouble().filter(|_| is_paused) {
            let summary = format!(
                "no checkpoint of this run can be read, and neither can the one that it began from: {why}"
            );
            let hint = "bring back the missing hosts with their folders, the store, or that \
                        checkpoint, and the run goes on by itself";
            return Some((State::Paused, summary, Some(hint.into())));
        }
        let ShardWait { step, fallback, time_left } =
            checkpoint_manager.shard_wait().filter(|_| is_paused)?;
        let limit = time_left.map_or(String::new(), |left| {
            format!("; in {} s the run replays from step {fallback} instead", left.as_secs())
        });
        let hint = "mount or repair the store, and the run goes on by itself; if the store is gone \
                    for good, run `spareline checkpoint forget-store`";
        let summary =
            format!("waiting for the store, to restore the checkpoint of step {step}{limit}");
        Some((State::Paused, summary, Some(hint.into())))
    }

    fn view<'a>(&'a self, run_state: &'a RunState) -> Option<View<'a>> {
        let (coordinator, now) = self.coordinator.ok()?;
        Some(coordinator.leader()?.view(now, run_state))
    }

    fn coordinators(
        &self,
        replica: Option<&spareline_consensus::ReplicaStatus>,
    ) -> Vec<CoordinatorStatus> {
        let role = |nth: usize| {
            let Some(replica) = replica else {
                let is_up = nth != self.me && self.peers[nth].is_connected;
                return if is_up {
                    CoordinatorRole::Follower
                } else {
                    CoordinatorRole::Unreachable
                };
            };
            let peer = replica.peers.iter().find(|peer| peer.id.0 as usize == nth);
            // Only a leader hears from everyone.
            let is_silent = replica.role == ReplicaRole::Leader
                && peer.is_some_and(|peer| peer.silent_ms.is_none_or(|ms| ms > PEER_SILENCE_MS));
            let is_gated = match peer {
                Some(peer) => !peer.trusted && replica.role != ReplicaRole::Follower,
                None => replica.role == ReplicaRole::Gated,
            };
            if nth != self.me && (is_silent || !self.peers[nth].is_connected) {
                CoordinatorRole::Unreachable
            } else if replica.leader.is_some_and(|leader| leader.0 as usize == nth) {
                CoordinatorRole::Leader
            } else if is_gated {
                CoordinatorRole::Gated
            } else {
                CoordinatorRole::Follower
            }
        };
        let status = |(nth, peer): (_, &KnownCoordinator)| CoordinatorStatus {
            name: peer.name.clone(),
            address: peer.address.clone(),
            role: role(nth),
        };
        self.peers.iter().enumerate().map(status).collect()
    }

    /// The diagnosis when this coordinator is not a confirmed leader, and so does not know the
    /// run's state.
    fn of_coordinators(
        &self,
        status: &Status,
        replica: Option<&spareline_consensus::ReplicaStatus>,
    ) -> Diagnosis {
        let me = &status.coordinator;
        let is_new = replica.is_some_and(|replica| replica.last.index == 0);
        let gated = replica.and_then(|replica| replica.gated.as_ref());
        let is_cut_off = |&peer: &usize| peer != self.me && !self.peers[peer].is_connected;
        let cut_off: Vec<_> = (0..self.peers.len()).filter(is_cut_off).collect();
        // Having no leader before the first election does not mean that the majority is lost.
        let is_unbegun = replica.is_some_and(|replica| replica.commit.index <= 1);
        let (summary, hint) = match (self.coordinator, gated, &status.leader) {
            (Err(why), ..) => {
                (format!("{me} {why}"), "free some space; it then rejoins by itself".into())
            }
            (_, Some(Gated::NoLog { absent }), _)
                if self.earlier_run.is_some() || absent.is_empty() =>
            {
                return self.without_log(absent.iter().map(|replica| replica.0 as usize));
            }
            (_, Some(gated), _) => {
                let absent = gated.absent().iter().map(|replica| replica.0 as usize);
                let summary = format!("{me} cannot serve yet: {gated}{}", self.missing(absent));
                (summary, gated.hint().into())
            }
            _ if self.current || (is_unbegun && cut_off.is_empty()) => {
                return (State::Starting, "the log is beginning".into(), None);
            }
            (_, _, Some(leader)) if leader != me => (
                format!("{me} follows {leader}, which gave no answer; the run may be going on"),
                format!("check the network path to {leader}"),
            ),
            _ => (
                format!(
                    "no coordinator has a majority behind it{}",
                    self.missing(cut_off.into_iter())
                ),
                "start or reconnect the missing coordinators; training then resumes by itself"
                    .into(),
            ),
        };
        let is_starting = is_new && matches!(gated, Some(Gated::Asking | Gated::NoLog { .. }));
        (if is_starting { State::Starting } else { State::Paused }, summary, Some(hint))
    }

    /// The diagnosis when no coordinator that answers has a log.
    fn without_log(&self, absent: impl Iterator<Item = usize>) -> Diagnosis {
        let Some(Refusal { cause, hint, .. }) = &self.earlier_run else {
            let hint = "if the run is new, run `spareline init`; if it is not, the coordinators \
                        have lost their folders, and need them back";
            let summary = "no coordinator has a log; waiting for `spareline init`";
            return (State::Starting, summary.into(), Some(hint.into()));
        };
        let summary =
            format!("no coordinator that answers has a log, but {cause}{}", self.missing(absent));
        (State::Paused, summary, Some(hint.clone()))
    }

    /// The end of a sentence that names these coordinators, if there are any.
    fn missing(&self, peers: impl Iterator<Item = usize>) -> String {
        let names: Vec<_> = peers.map(|peer| self.peers[peer].name.as_str()).collect();
        if names.is_empty() { String::new() } else { format!("; missing: {}", names.join(", ")) }
    }

    fn warnings(&self, status: &Status, run_state: &RunState) -> Vec<String> {
        let leader = self.coordinator.ok().and_then(|(coordinator, _)| coordinator.leader());
        let name = |host| run_state.assignments().host(host).name.clone();
        let mut warnings =
            leader.map(|leader| leader.checkpoint_manager().warnings(name)).unwrap_or_default();
        let led = self.coordinator.ok().and_then(|(it, now)| Some((it.leader()?, now)));
        warnings.extend(led.into_iter().flat_map(|(it, now)| it.warnings(now, run_state)));
        for CoordinatorStatus { name, address, role } in &status.coordinators {
            if matches!(role, CoordinatorRole::Gated | CoordinatorRole::Unreachable) && self.current
            {
                warnings.push(format!("coordinator {name} at {address} is {role}"));
            }
        }
        warnings.extend(self.view(run_state).and_then(|view| overdue_step(status, view)));
        warnings.extend(match status.host_counts.hung {
            0 => None,
            1 => Some("1 host hangs; `spareline hosts` says where".into()),
            hung => Some(format!("{hung} hosts hang; `spareline hosts` says where")),
        });
        warnings.extend(data_warnings(status, run_state));
        if status.checkpoints.is_store_outdated {
            warnings.push(Checkpoints::STORE_OUTDATED.into());
        }
        warnings.extend(unseen_warning(run_state));
        warnings.extend(status.script_error.clone());
        let replayed = run_state.catalog().divergences().iter().rfind(|it| !it.is_loss);
        if let Some(step) = replayed.map(|it| it.step) {
            warnings.push(format!("a replay diverged from the logged state at step {step}"));
        }
        if run_state.position() < run_state.committed()
            && run_state.restored_from() == Step(0)
            && run_state.catalog().has_ever_listed()
        {
            let what = "no checkpoint of this log can be read, so the replay has begun at step 0; \
                        if the store has a sound one, a new run with --from-store is quicker";
            warnings.push(what.into());
        }
        if let Some(groups) = run_state.wanted_groups() {
            let min_groups = run_state.spec().min_groups_for(groups);
            warnings.push(format!("the resize to {groups} groups waits for a new step in which {min_groups} of those groups go on training"));
        }
        let mut logged = run_state.spec().unresized();
        if self.spec.reduction == Reduction::Auto {
            logged.reduction = Reduction::Auto;
        }
        if logged.is_min_groups_default {
            logged.min_groups = self.spec.min_groups;
        }
        logged.origin.take_if(|_| self.spec.origin.is_none());
        if *self.spec != logged {
            let me = &status.coordinator;
            warnings.push(format!("{me} was started with another [run] table than the log has"));
        }
        warnings
    }
}

/// The status by a saved log alone, with every host. `coordinator` is the one whose log it is.
pub fn status_at_rest(coordinator: String, run_state: &RunState, timeline: &Timeline) -> Status {
    let (totals, step_s, term) = (timeline.totals, timeline.step_s(), run_state.log_id().term);
    let mut status = Status { coordinator, totals, step_s, term, ..of_spec(run_state.spec()) };
    read_run_state(&mut status, run_state);
    count_hosts(&mut status, run_state, None, Detail::Hosts);
    while let Some(detail) = status.rest() {
        let mut rest = Status::default();
        count_hosts(&mut rest, run_state, None, detail);
        assert!(status.add_rest(&rest), "every host that is counted is listed");
    }
    rank_machines(&mut status, run_state, None);
    (status.state, status.summary, status.hint) = match run_state.phase() {
        Phase::Ended(_) => of_run(&status, run_state),
        _ => {
            let summary = format!("the log ends without a stop, after step {}", status.step);
            let hint = "the run was killed or is still going on, so a few more steps may have \
                        committed; its coordinators know, once they run";
            (State::Paused, summary, Some(hint.into()))
        }
    };
    status.is_success = is_success(&status);
    status
}

fn of_spec(spec: &RunSpec) -> Status {
    Status {
        run: spec.name.clone(),
        groups: spec.groups,
        initial_groups: spec.initial_groups(),
        step_retry_s: spec.timeouts.step_retry.as_secs_f64(),
        user_code_s: spec.timeouts.user_code.as_secs_f64(),
        min_groups: spec.min_groups,
        hosts_per_group: spec.hosts_per_group,
        hosts_per_domain: spec.hosts_per_domain,
        ..Status::default()
    }
}

fn is_success(status: &Status) -> bool {
    status.state == State::Stopped
        && status.checkpoints.shortfall(status.step).is_none()
        && status.script_error.as_ref().or(status.end.trouble()).is_none()
        && !status.end.is_pending()
}

/// A checkpoint that an accepted loss or a move of the store may have cost.
fn unseen_warning(run_state: &RunState) -> Option<String> {
    let mut unseen = run_state.catalog().iter().rev().filter(|it| !it.unseen_in.is_empty());
    unseen.find_map(|it| {
        let step = it.step;
        if Some(it.log_id) < run_state.catalog().latest_loss() {
            return Some(format!(
                "the commits that were given up may have removed checkpoint {step}; \
                 `spareline checkpoint list` shows what has been found since"
            ));
        }
        it.is_incomplete_in_store.then(|| {
            format!("checkpoint {step} was not found since the store has moved; keep the old store")
        })
    })
}

fn data_warnings(status: &Status, run_state: &RunState) -> impl Iterator<Item = String> {
    let Skipped { budget_used, budget, .. } = status.skipped;
    let (step, retries) = (run_state.position().next(), run_state.reviews().back_offs);
    let retrying = (retries > 0 && run_state.ending().is_none()).then(|| {
        let is_disputed = !run_state.reviews().opinions.is_empty();
        let what = match is_disputed {
            _ if status.awaits_data => "the data cannot be loaded",
            true => "groups disagree about a gradient",
            false => "no group has a sound gradient",
        };
        format!("{what} for step {step}, which is in retry {retries}")
    });
    let skipping = (budget_used * 2 > budget).then(|| {
        format!("{budget_used} batches were skipped lately, and the run halts beyond {budget}")
    });
    retrying.into_iter().chain(skipping)
}

/// Fills in what follows from the log alone.
pub fn read_run_state(status: &mut Status, run_state: &RunState) {
    let updates = |step| run_state.updates_after(step);
    let tier = |tier| {
        let step = run_state.catalog().newest_in(tier);
        TierStatus {
            step,
            age_steps: updates(run_state.committed())
                .saturating_sub(updates(step.unwrap_or_default())),
        }
    };
    status.run_id = Some(run_state.run().to_string());
    status.index = run_state.log_id().index;
    (status.step, status.durable_step) = (run_state.committed(), run_state.durable_step());
    status.has_met_impasse = run_state.has_met_impasse();
    status.redone_steps = run_state.steps().rollbacks().map(|it| run_state.redone_by(it)).sum();
    status.generation = run_state.generation();
    status.restores = run_state.restore().0;
    status.participants = run_state.participants().iter().collect();
    status.last_step = run_state.last_step();
    (status.end, status.is_finished) = (run_state.run_end().clone(), run_state.is_finished());
    let is_hold_reached = run_state.hold().is_some_and(|it| it.after <= run_state.committed());
    status.is_suspended = run_state.is_suspended() && !is_hold_reached;
    status.plan_events = run_state.plan_events().to_vec();
    (status.updates, status.wanted_groups) = (updates(status.step), run_state.wanted_groups());
    status.loss = run_state.loss().filter(|loss| loss.is_finite());
    let (skipped, (budget_used, budget)) = (run_state.steps().skipped(), run_state.skip_budget());
    let latest = skipped[skipped.len().saturating_sub(SKIPS_LISTED_MAX)..].to_vec();
    status.skipped = Skipped {
        total: skipped.len() as u64,
        budget_used,
        budget,
        latest,
        unread: run_state.unread_batches(),
    };
    status.retries = run_state.reviews().back_offs;
    status.awaits_data = run_state.reviews().awaits_data && run_state.phase().is_working();
    status.checks = run_state.reviews().counts;
    (status.samples, status.tokens) = (run_state.annals().samples, run_state.annals().tokens);
    status.evictions_by_cause = run_state.annals().faults_by_cause().to_vec();
    status.checkpoints = Checkpoints {
        every_steps: run_state.spec().checkpoint_every_steps,
        pinned: run_state.catalog().iter().filter(|it| it.is_pinned).map(|it| it.step).collect(),
        steps_without_stored_sum: run_state.steps_without_stored_sum(),
        is_store_outdated: run_state.spec().store.is_some()
            && run_state.catalog().record() == RecordState::Outdated,
        fragile: (run_state.ending().map(|_| run_state.catalog().fragile_at_end().to_vec()))
            .unwrap_or_default(),
        is_confirming_store: false,
        is_store_unchecked: false,
        store_location: run_state.spec().store.clone(),
        origin: run_state.spec().origin.clone(),
        pinned_only_on_disks: (run_state.catalog().in_tier(run_state::Tier::Disks))
            .filter(|it| it.is_pinned && !it.is_durable() && run_state.spec().store.is_some())
            // A rollback pins a checkpoint that it could not read, and that may never come back.
            .filter(|it| !(it.is_abandoned && run_state.steps().is_rolled_back(it.step)))
            .map(|it| it.step)
            .collect(),
        disks: tier(run_state::Tier::Disks),
        store: run_state.spec().store.is_some().then(|| tier(run_state::Tier::Store)),
    };
}

fn restore_progress(run_state: &RunState, view: Option<View>) -> Option<RestoreProgress> {
    let is_restoring = run_state.restore().0 > 0
        && matches!(run_state.phase(), Phase::Loading(_) | Phase::Replaying);
    let view = view.filter(|_| is_restoring)?;
    let loaded = |host| match view.holding(host) {
        Some(_) => 1.0,
        None => f32::from(view.session(host).report.received_permille.min(1000)) / 1000.0,
    };
    let assigned = run_state
        .assignments()
        .hosts()
        .filter(|(host, record)| record.slot().is_some() && view.is_alive(*host));
    let (sum, count) =
        assigned.fold((0.0, 0.0), |(sum, count), (host, _)| (sum + loaded(host), count + 1.0));
    Some(RestoreProgress {
        from: run_state.restored_from(),
        at: run_state.position(),
        loaded: sum / f32::max(count, 1.0),
    })
}

fn of_run(status: &Status, run_state: &RunState) -> Diagnosis {
    let Status { step, groups, min_groups, host_counts, .. } = *status;
    let ready = format!(
        "{} of {groups} groups are ready, and {min_groups} {} needed",
        host_counts.ready_groups,
        if min_groups == 1 { "is" } else { "are" }
    );
    // A spare that may take a vacant slot does so within a second or two.
    let block = run_state.hosts_per_block();
    let will_be_filled = run_state.spec().borrow_spares
        && block == 1
        && host_counts.spare >= host_counts.vacant_slots;
    let vacancy_hint = (host_counts.vacant_slots > 0 && !will_be_filled).then(|| {
        let what =
            if host_counts.cordoned > 0 { "start, repair or uncordon" } else { "start or repair" };
        let hint = format!("{what} hosts; slots without one: {}", host_counts.vacant_slots);
        match block {
            1 => hint,
            _ => format!("{hint}. Each {block} ranks need one machine (hosts_per_block)"),
        }
    });
    match run_state.phase() {
        Phase::Starting => (State::Starting, format!("waiting for hosts: {ready}"), vacancy_hint),
        Phase::Loading(_) if status.restores == 0 => (State::Starting, ready, vacancy_hint),
        _ if status.awaits_data => (
            State::Paused,
            format!(
                "step {} waits, because its data cannot be loaded",
                run_state.position().next()
            ),
            Some(
                "bring the data's storage back or repair the stream, and the run goes on by itself"
                    .into(),
            ),
        ),
        Phase::Training if run_state.stored_sums().lacks_disk() => (
            State::Paused,
            format!("step {} waits, because no disk takes its gradient", step.next()),
            Some("free space on the hosts' disks or add a spare, and the run goes on".into()),
        ),
        Phase::Training if status.participants.len() == groups as usize => {
            (State::Training, whole(status, run_state), None)
        }
        Phase::Training => (State::Reduced, reduced(status, run_state), vacancy_hint),
        Phase::BelowQuorum => {
            (State::Paused, format!("below quorum after step {step}: {ready}"), vacancy_hint)
        }
        Phase::Loading(from) => {
            let percent = 100.0 * status.restore.map_or(0.0, |restore| restore.loaded);
            let source = if from == Step(0) {
                "step 0".into()
            } else {
                format!("the checkpoint of step {from}")
            };
            (
                State::Restoring,
                format!("loading {source}, {percent:.0}% done: {ready}"),
                vacancy_hint,
            )
        }
        Phase::Replaying => (
            State::Restoring,
            format!("replaying the log: at step {} of {step}", run_state.position()),
            None,
        ),
        Phase::Held if run_state.is_suspended() => {
            let summary = format!(
                "held after step {step}, because the coordinators are going, or the last workers that \
                 have some rank's state"
            );
            let hint =
                "it goes on once the coordinators have restarted, or other workers have that state";
            (State::Held, summary, Some(hint.into()))
        }
        Phase::Held => {
            let hint = "`spareline resume` lets it go on";
            (State::Held, format!("an operator holds the run after step {step}"), Some(hint.into()))
        }
        Phase::Stopping => (State::Held, format!("saving step {step} in order to stop"), None),
        Phase::Ended(Ending::Failed(why)) => (State::Halted, why.cause, Some(why.hint)),
        Phase::Ended(_) => match status.checkpoints.shortfall(step) {
            None => (
                State::Stopped,
                format!("the run stopped cleanly after step {step}{}", status.skipped.note()),
                None,
            ),
            Some(shortfall) => {
                let hint = "keep the folders of the coordinators and the hosts; repair the cause, \
                            start the hosts again, and stop the run once more";
                (
                    State::Stopped,
                    format!("the run stopped, but {shortfall}{}", status.skipped.note()),
                    Some(hint.into()),
                )
            }
        },
    }
}

fn whole(status: &Status, run_state: &RunState) -> String {
    let (groups, step) = (status.groups, status.step.next());
    match run_state.dealt_groups() {
        dealt if dealt < groups => format!(
            "{dealt} of {groups} groups have a batch in step {step}; the run counts epochs, so \
             the added ones only stand in for others"
        ),
        _ => format!("all {groups} groups are at work on step {step}"),
    }
}

fn reduced(status: &Status, run_state: &RunState) -> String {
    let out =
        run_state.spec().group_ids().filter(|&group| !run_state.participants().contains(group));
    let mut names: Vec<_> = out.map(|group| group.to_string()).collect();
    if names.len() > GROUPS_NAMED_MAX {
        names.truncate(GROUPS_NAMED_MAX);
        names.push("more".into());
    }
    let (training, groups) = (status.participants.len(), status.groups);
    format!("{training} of {groups} groups train on, without {}", names.join(", "))
}

#[cfg(test)]
mod tests {
    use spareline_coordinator_core::run_state::Entry;
    use spareline_protocol::{PlanChange, RunSpec};

    use super::{Status, whole};
    use crate::rig::Rig;

    #[test]
    fn the_summary_says_that_added_groups_have_no_batch() {
        let mut rig = Rig::new(RunSpec { groups: 2, ..RunSpec::default() }, 1.0);
        rig.apply(Entry::CountsEpochs(true));
        rig.steps(1);
        rig.apply(Entry::Plan(PlanChange::Resize(3)));
        rig.steps(1);
        let summary = whole(&Status { groups: 3, ..Status::default() }, &rig.run_state);
        assert!(summary.starts_with("2 of 3 groups have a batch"), "{summary}");
    }
}
