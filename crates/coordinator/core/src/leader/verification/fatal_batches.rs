//! Batches that end their process or hang it, so that no other group can be asked to check them.
//!
//! A device-side assert does that, and so does any exception in a `for` loop or a sharded model.
//! The group's next hosts would die of the same batch for ever. So it is skipped once no machine
//! has taken part in all of its failures. One rank can hand garbage to another, so the ranks that
//! survive count too, and spares take their slots after the second failure.
//!
//! If no spare can settle it, the group trades slots with one that has been training. That puts the
//! batch on other machines, and before processes that lack nothing. Somebody must be left with
//! the state and with older processes: a third group, or the group's own new hosts once they have
//! passed a trial on the other's batch. If nothing settles it and nothing commits, the run halts.
//!
//! A crash or a hang names no batch. It counts for the one that the host had yet to finish when its
//! group was fenced. A pass hangs if it is still running `load_batch_s` after that, or if a further
//! try at a late batch has had that long. A pass that is merely late counts for nothing here.
//!
//! If the global batch does not shrink, a stand-in tries the batch at once, and its failure counts too.
//!
//! **An outage ends processes just as well.** So the batch must fail again after some other has worked,
//! as a *control*, since its first failure. A commit shows that. Without one, the other groups make their
//! passes again. A run of one group has only the warm-up pass of a new process.
//!
//! A kill skips nothing. But the run halts if kills keep following a batch that its step must have.
//!
//! A new leader starts with no reports.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use spareline_protocol::{
    Blocker, Ending, GlobalBatch, GroupId, GroupSet, HostId, HostPhase, Incarnation, Now, Refusal,
    RefusalKind, RestoreId, ScriptActivity, ScriptError, Step,
};

use crate::{
    leader::{
        View,
        faults::detector::{Severity, Suspicion},
    },
    placement::Move,
    run_state::{Cause, Change, Entry, Evidence, Fault, Membership, Phase, Review, Role, RunState},
};

/// So many teams of a run's only group must crash or hang on a batch, and so many must be killed on one.
const TEAMS_TO_RULE_OUT_CHANCE: usize = 3;
/// The run halts once so many teams in a row have failed in vain, over this many times `step_retry_s`.
/// In that time an outage may end, or another machine may come.
const VAIN_TRIES_MAX: u32 = 4;
pub(super) const PATIENCE: u32 = 5;
const HOSTS_NAMED_MAX: usize = 8;

#[derive(Default)]
pub(crate) struct FatalBatches {
    /// With whom each host last trained. When a report comes, spares may have the slots already.
    teams: BTreeMap<HostId, Arc<Team>>,
    /// The batches that have ended a process, by group and number.
    fatal: BTreeMap<(GroupId, u64), Fatal>,
    /// The hosts that were fenced in their own passes, with their batches, until they train again.
    fenced: BTreeMap<HostId, (GroupId, u64)>,
    /// The hosts that have died since they last trained. That may be known before they are fenced.
    crashed: BTreeMap<HostId, Failure>,
    /// The log's index at which each host's present process joined, if this leader has seen that.
    joined_at: BTreeMap<HostId, u64>,
    /// The batches that are to be withheld, with their takers.
    to_withhold: BTreeMap<(GroupId, u64), GroupSet>,
    /// The processes that each group has last got in a trade.
    traded: BTreeMap<GroupId, Vec<Incarnation>>,
    /// The whole batches that each group was last given, unless it only ever has its own.
    given: BTreeMap<GroupId, Vec<(GroupId, u64)>>,
}

/// How a batch has failed.
#[derive(Clone, PartialEq)]
enum Failure {
    /// With its origin.
    Exception(String),
    /// A device-side assert shows in whichever call comes next, so it has no origin.
    Assert,
    Crash,
    Hang,
    Kill,
}

/// The hosts of a group, from when it enters the participants until one of them leaves.
#[derive(Clone)]
struct Team {
    group: GroupId,
    hosts: Vec<HostId>,
    /// Where they were then. A host may have come back on another machine by the time of a report.
    machines: BTreeSet<u32>,
    first_batch: u64,
    /// Whether these processes had trained as another group, or have passed a trial.
    has_trained: bool,
    /// The last committed step when it began.
    since: Step,
    /// The log's index then.
    began_at: u64,
}

struct Fatal {
    failure: Failure,
    /// The team of the first report, and the last committed step at the time. A process may take
    /// longer to exit than its successor takes to fail.
    first: (Arc<Team>, Step),
    /// The log's index at that time, and the try at the step.
    reported_at: u64,
    first_try: (RestoreId, u32),
    /// The log's index when a pass of a later try was seen to have worked.
    control_at: Option<u64>,
    /// The groups that have failed on it, and its own.
    groups: GroupSet,
    /// The latest teams that have failed, the newest last.
    latest: Vec<Arc<Team>>,
    /// The hosts and the machines that were in every team that has failed.
    hosts: BTreeSet<HostId>,
    machines: BTreeSet<u32>,
    /// Whether another team has failed too, and an outage of all groups does not explain that.
    recurs: bool,
    /// Whether it is not merely that new processes lack something.
    is_the_batchs: bool,
    vain: VainTries,
}

/// The failures in a row that have cleared no machine, and between which nothing has committed.
#[derive(Default)]
struct VainTries {
    after: Step,
    count: u32,
    /// When the first was judged.
    since: Option<Now>,
    is_news: bool,
}

impl Fatal {
    /// The groups that may try this batch of the `owner` next. Those that have failed go on, unless only
    /// another can rule out their machine.
    fn takers(&self, run_state: &RunState, owner: GroupId) -> GroupSet {
        let all = run_state.spec().group_ids();
        if self.groups.len() == 1 {
            return all.collect();
        }
        let is_clear = |&group: &GroupId| {
            let mut hosts = run_state.assignments().members(group).iter().flatten();
            hosts.all(|&it| !self.suspects(run_state, it))
        };
        let clear = GroupSet::from_iter(all.filter(is_clear));
        let needs_other = self.recurs && clear.iter().any(|it| it != owner);
        if needs_other { clear.iter().chain([owner]).collect() } else { self.groups.clone() }
    }

    /// Whether this host, or its machine, has taken part in every failure.
    fn suspects(&self, run_state: &RunState, host: HostId) -> bool {
        match is_one_machine(run_state) {
            true => self.hosts.contains(&host),
            false => self.machines.contains(&run_state.assignments().host(host).machine.0),
        }
    }
}

impl FatalBatches {
    pub fn new(run_state: &RunState) -> Self {
        let mut batches = Self::default();
        batches.note_teams(run_state, run_state.participants());
        batches
    }

    pub fn on_applied(&mut self, run_state: &RunState, changes: &[Change]) {
        let mut changed = GroupSet::default();
        for change in changes {
            match *change {
                Change::Participants { ref entered, .. } => changed.extend(entered.iter()),
                Change::Assigned { host, .. } => {
                    changed.extend(run_state.assignments().host(host).slot().map(|it| it.group));
                }
                Change::Committed { .. } => {
                    self.fatal.retain(|&(group, batch), _| batch >= run_state.next_batch(group));
                }
                Change::Joined(host) => _ = self.joined_at.insert(host, run_state.log_id().index),
                // The data or the script may have been repaired.
                Change::Resumed | Change::Reopened | Change::ScriptEdited => self.fatal.clear(),
                _ => {}
            }
        }
        self.note_teams(run_state, &changed);
    }

    fn note_teams(&mut self, run_state: &RunState, groups: &GroupSet) {
        let has_others = run_state.are_batches_fixed() || !run_state.made_up().is_empty();
        if has_others && run_state.position() == run_state.committed() {
            let are_whole = !run_state.has_pieces();
            for group in run_state.participants().iter() {
                let parts = run_state.parts_of(group).filter(|_| are_whole);
                self.given.insert(group, parts.map(|it| run_state.batch_in(it)).collect());
            }
        } else if !has_others {
            self.given.retain(|&group, _| !run_state.participants().contains(group));
        }
        for group in groups.iter().filter(|&it| run_state.participants().contains(it)) {
            let assignments = run_state.assignments();
            let hosts = Vec::from_iter(assignments.members(group).iter().flatten().copied());
            let machines = hosts.iter().map(|&it| assignments.host(it).machine.0).collect();
            let (first_batch, since) = (run_state.next_batch(group), run_state.committed());
            let has_trained = self.traded.get(&group) == Some(&processes(run_state, group));
            let began_at = run_state.log_id().index;
            let team = Arc::new(Team {
                group,
                hosts,
                machines,
                first_batch,
                has_trained,
                since,
                began_at,
            });
            for &host in &team.hosts {
                self.teams.insert(host, team.clone());
                self.fenced.remove(&host);
                self.crashed.remove(&host);
            }
        }
    }

    pub fn note(&mut self, run_state: &RunState, error: &ScriptError) {
        let Some(host) = run_state.assignments().named(&error.host) else { return };
        match error.during {
            ScriptActivity::Crashed => self.note_death(run_state, host, None, Failure::Crash),
            ScriptActivity::CrashedOn(group, batch) => {
                self.note_death(run_state, host, Some((group, batch)), Failure::Crash);
            }
            ScriptActivity::Killed(name) => self.note_death(run_state, host, name, Failure::Kill),
            // Any other group would seek to the same sample.
            ScriptActivity::Stream { group, is_caught: false }
                if group.0 < run_state.spec().groups =>
            {
                self.to_withhold
                    .insert((group, run_state.next_batch(group)), GroupSet::from_iter([group]));
            }
            ScriptActivity::Pass { group, batch, is_caught: false } => {
                let Some(batch) = batch_named(run_state, (group, batch)) else { return };
                // Without a line there was no exception, as when a handler of SIGTERM exits.
                if error.message.contains("device-side assert") {
                    self.count(run_state, host, batch, Failure::Assert);
                } else if error.origin.contains(':') {
                    let failure = Failure::Exception(error.origin.clone());
                    self.count(run_state, host, batch, failure);
                }
            }
            _ => {}
        }
    }

    fn note_death(
        &mut self,
        run_state: &RunState,
        host: HostId,
        name: Option<(GroupId, u64)>,
        failure: Failure,
    ) {
        if let Some(batch) = name.and_then(|it| batch_named(run_state, it)) {
            self.count(run_state, host, batch, failure);
        } else if name.is_none() {
            self.crashed.insert(host, failure.clone());
            self.count_fenced(run_state, host, failure);
        }
    }

    /// Whether the host was fenced in a pass, and is not known to have been killed.
    pub fn may_have_died_of_batch(&self, view: View, host: HostId) -> bool {
        // A stand-in's last report may be from before that pass.
        let stands_in = view.run_state.stand_ins().iter().any(|it| Some(it.by) == view.group(host));
        (stands_in || self.fenced.contains_key(&host))
            && self.crashed.get(&host) != Some(&Failure::Kill)
    }

    /// Call this before the faults are applied.
    pub fn note_faults(&mut self, view: View, faults: &[Fault]) {
        let run_state = view.run_state;
        let activity = |host| view.session(host).report.activity;
        // A pass that waits for another group may crash or hang for a fault of that one.
        let is_in_own_pass = |&host: &HostId| {
            view.participates(host)
                && !view.is_on_trial(host)
                && run_state.position() == run_state.committed()
                && !view.has_gradient(host)
                && activity(host).phase != HostPhase::UserCode
                && activity(host).waits_for != Some(Blocker::Peers)
        };
        for fault @ &Fault { host, cause, .. } in faults {
            let Some(group) = view.group(host) else { continue };
            // Which rank is late may be a guess. But the mates of a dead rank may abort because of it.
            let is_late = matches!(cause, Cause::Late | Cause::Stuck | Cause::Hung);
            let hosts = view.members(group).filter(|&it| is_late || it == host);
            let is_open = |&of: &_| view.passes(host).is_none_or(|it| it.own_outcome(of).is_none());
            let of = run_state.parts_of(group).find(is_open).unwrap_or(group);
            let batch = run_state.batch_in(of);
            self.fenced.extend(hosts.filter(is_in_own_pass).map(|it| (it, batch)));
            if let Some(failure) = self.crashed.get(&host).cloned() {
                self.count_fenced(run_state, host, failure);
            }
            let has_hung = matches!(fault.evidence, Evidence::Overdue { observed, .. }
                if observed > view.hang_limit(host));
            if fault.is_late_pass() && has_hung && !run_state.late_batches().passes(of).is_empty() {
                self.count_fenced(run_state, host, Failure::Hang);
                // These hosts have had all the time that a pass gets, so others get the next try.
                let fatal = self.fatal.get_mut(&batch).filter(|it| it.failure == Failure::Hang);
                fatal.into_iter().for_each(|it| it.recurs = true);
            }
        }
    }

    /// Call this before hung processes are killed.
    pub fn note_hangs(&mut self, view: View) {
        let hangs = |&host: &HostId| {
            let activity = view.session(host).report.activity;
            let is_in_stream =
                activity.phase == HostPhase::LoadBatch && view.run_state.reads_a_stream();
            view.hangs_in_a_pass(host) && activity.waits_for.is_none() && !is_in_stream
        };
        for host in Vec::from_iter(self.fenced.keys().copied().filter(hangs)) {
            self.count_fenced(view.run_state, host, Failure::Hang);
            self.fenced.remove(&host);
        }
    }

    fn count_fenced(&mut self, run_state: &RunState, host: HostId, failure: Failure) {
        if let Some(&batch) = self.fenced.get(&host) {
            self.count(run_state, host, batch, failure);
        }
    }

    fn count(&mut self, run_state: &RunState, host: HostId, of: (GroupId, u64), failure: Failure) {
        let (group, batch) = of;
        if failure == Failure::Kill && !run_state.are_batches_fixed() {
            return;
        }
        // A failure in a check or a trial says nothing against a batch that its own group computes.
        let was_given = |by| self.given.get(&by).map_or(by == group, |it| it.contains(&of));
        let is_own = |it: &&Arc<Team>| was_given(it.group) && part_with(run_state, of).is_some();
        let Some(team) = self.teams.get(&host).filter(is_own) else { return };
        // The other ranks may raise something else when one has gone.
        let is_assert = failure == Failure::Assert;
        let stands =
            |it: &Fatal| it.failure == failure || !is_assert && it.failure != Failure::Kill;
        let earlier = self.fatal.remove(&of);
        // A stand-in has just got through a batch of its own.
        let is_stand_in = self.given.get(&team.group).is_some_and(|it| it.first() != Some(&of));
        let is_the_batchs =
            is_assert || is_stand_in || team.has_trained || team.first_batch < batch;
        let new = Fatal {
            failure: failure.clone(),
            first: (team.clone(), run_state.committed()),
            reported_at: run_state.log_id().index,
            first_try: this_try(run_state),
            control_at: None,
            groups: GroupSet::from_iter([group]),
            latest: Vec::new(),
            hosts: team.hosts.iter().copied().collect(),
            machines: team.machines.clone(),
            recurs: false,
            is_the_batchs,
            vain: VainTries::default(),
        };
        let fatal = self.fatal.entry(of).or_insert(earlier.filter(stands).unwrap_or(new));
        if fatal.failure != failure || fatal.latest.iter().any(|it| Arc::ptr_eq(it, team)) {
            return;
        }
        let suspects = fatal.hosts.len() + fatal.machines.len();
        fatal.hosts.retain(|it| team.hosts.contains(it));
        fatal.machines.retain(|it| team.machines.contains(it));
        let after = run_state.committed();
        if fatal.vain.after != after || fatal.hosts.len() + fatal.machines.len() < suspects {
            fatal.vain = VainTries { after, ..VainTries::default() };
        }
        (fatal.vain.count, fatal.vain.is_news) = (fatal.vain.count + 1, true);
        fatal.is_the_batchs |= is_the_batchs;
        if fatal.latest.len() == TEAMS_TO_RULE_OUT_CHANCE {
            fatal.latest.remove(0);
        }
        fatal.latest.push(team.clone());
        fatal.groups.insert(team.group);
        let is_no_outage = team.since > fatal.first.1
            || fatal.control_at.is_some_and(|at| team.began_at > at)
            || is_stand_in && team.began_at > fatal.reported_at;
        let is_no_chance = fatal.latest.len() == TEAMS_TO_RULE_OUT_CHANCE;
        let has_warmed_up = run_state.spec().groups == 1
            && team.hosts.iter().any(|it| self.joined_at.get(it) > Some(&fatal.reported_at));
        fatal.recurs |= !Arc::ptr_eq(&fatal.first.0, team)
            && match failure {
                Failure::Assert => true,
                Failure::Exception(_) => is_no_outage,
                Failure::Crash | Failure::Hang => is_no_outage || is_no_chance && has_warmed_up,
                Failure::Kill => false,
            };
        if failure != Failure::Hang && (failure != Failure::Kill || is_no_chance) {
            self.to_withhold.insert(of, fatal.takers(run_state, group));
        }
    }

    /// Logs a batch that is to be withheld, in a run whose groups may stand in for each other.
    pub fn withhold(&mut self, run_state: &RunState) -> Option<Entry> {
        let (batch @ (of, _), takers) = self.to_withhold.pop_first()?;
        let spec = run_state.spec();
        let is_needed = spec.groups > 1
            && (spec.global_batch != GlobalBatch::Elastic || run_state.counts_epochs())
            && part_with(run_state, batch).is_some()
            && run_state.withheld().all(|it| it != (of, &takers));
        is_needed.then_some(Entry::Withhold { of, takers })
    }

    /// Has the other groups make their passes again, if a batch fails twice and nothing can commit.
    pub fn ask_for_controls(&self, view: View) -> Option<Entry> {
        let run_state = view.run_state;
        let lacks_control = |(&batch, it): (_, &Fatal)| {
            !it.recurs
                && it.latest.len() > 1
                && it.failure != Failure::Kill
                && (it.first.1, it.first_try) == (run_state.position(), this_try(run_state))
                && part_with(run_state, batch).is_some()
        };
        // A pass that is called off may get its host evicted.
        let is_computing = |host| {
            view.is_alive(host)
                && !self.fenced.contains_key(&host)
                && view.activity(host).phase == HostPhase::Compute
                && !view.has_gradient(host)
        };
        let is_due = self.fatal.iter().any(lacks_control)
            && run_state.phase() == Phase::BelowQuorum
            && !run_state
                .last_participants()
                .iter()
                .flat_map(|it| view.members(it))
                .any(is_computing);
        let (generation, review) = (run_state.generation(), Review::Again);
        is_due.then(|| Entry::Review { generation, review, membership: Membership::of(run_state) })
    }

    pub fn note_controls(&mut self, view: View) {
        let run_state = view.run_state;
        let has_worked = |host| {
            view.passes(host).is_some_and(|it| it.own.iter().any(|it| it.1.summary().is_some()))
        };
        for fatal in self.fatal.values_mut().filter(|it| it.control_at.is_none()) {
            let is_control = fatal.first.1 == run_state.position()
                && fatal.first_try != this_try(run_state)
                && run_state.spec().group_ids().any(|it| view.is_every_rank(it, has_worked));
            fatal.control_at = is_control.then_some(run_state.log_id().index);
        }
    }

    /// The groups whose next batches have failed again and again.
    pub fn groups(&self, run_state: &RunState) -> GroupSet {
        let open = self.fatal.iter().filter(|&(&batch, it)| it.recurs && is_next(run_state, batch));
        open.map(|(&(group, _), _)| group).collect()
    }

    /// Halts a run that a batch or a machine keeps from committing, if nothing can tell which it is.
    pub fn halt(&mut self, now: Now, run_state: &RunState) -> Option<Entry> {
        let (patience, proven) = (
            run_state.spec().timeouts.step_retry * PATIENCE,
            GroupSet::from_iter(self.proven(run_state)),
        );
        let (batch, fatal) = self.fatal.iter_mut().find_map(|(&batch, fatal)| {
            let vain = &mut fatal.vain;
            let is_due = std::mem::take(&mut vain.is_news)
                && now > *vain.since.get_or_insert(now) + patience
                && vain.count >= VAIN_TRIES_MAX
                && vain.after == run_state.committed()
                // A stream's reader may be what runs out of memory, and a stream halts no run.
                && !(fatal.failure == Failure::Kill && run_state.reads_a_stream());
            (is_due && !proven.contains(part_with(run_state, batch)?)).then_some((batch, fatal))
        })?;
        let (group, batch) = run_state.name_in_script(batch);
        let hosts = fatal.latest.last()?.hosts.iter().take(HOSTS_NAMED_MAX);
        let names = Vec::from_iter(hosts.map(|&it| &*run_state.assignments().host(it).name));
        let cause = format!(
            "batch {} of {group} has ended its process {} times in a row at step {}, last in the group \
             of {}",
            batch,
            fatal.vain.count,
            run_state.committed().next(),
            names.join(", ")
        );
        let hint = "it was not skipped, because a machine or the script may be the cause, and no other \
            host could rule that out. The hosts' logs have the errors. Repair the sample, or replace the \
            machine or add a spare on another one. Then run `spareline resume`";
        Some(Entry::End(Ending::Failed(Refusal::new(cause, hint).of_kind(RefusalKind::BadData))))
    }

    /// Notes who passes a trial with this entry. If it settles the checks, a trade may take its place,
    /// because those processes would next die of their own batch.
    pub fn after_trials(&mut self, view: View, entry: Entry) -> Entry {
        let Entry::Review { generation, review, membership } = &entry else { return entry };
        let on_trial = view.run_state.reviews().on_trial.iter();
        let passed = GroupSet::from_iter(on_trial.filter(|&it| membership.tried.contains(it)));
        for group in passed.iter() {
            let Some(team) = view.members(group).find_map(|it| self.teams.get(&it)) else {
                continue;
            };
            let team = Arc::new(Team { has_trained: true, ..Team::clone(team) });
            self.teams.extend(view.members(group).map(|host| (host, team.clone())));
        }
        let is_settled = matches!(review, Review::Close { .. })
            && membership.participants == *view.run_state.participants();
        match (is_settled && !passed.is_empty()).then(|| self.trade_with(view, &passed)).flatten() {
            Some(membership) => Entry::Reconfigure { generation: *generation, membership },
            None => entry,
        }
    }

    /// The parts whose batches are to be skipped.
    pub fn proven(&self, run_state: &RunState) -> impl Iterator<Item = GroupId> {
        let has_no_suspect = |it: &Fatal| {
            if is_one_machine(run_state) { it.hosts.is_empty() } else { it.machines.is_empty() }
        };
        self.recurring(run_state).filter(move |(_, it)| has_no_suspect(it)).map(|(group, _)| group)
    }

    /// Has spares take the slots of hosts that could still be the cause. This blames nobody. A slot
    /// changes hands once for each failure, because the spare may be of the same machine.
    pub fn wants_spares(&self, run_state: &RunState) -> impl Iterator<Item = Suspicion> {
        let hosts = self.recurring(run_state).flat_map(move |(part, fatal)| {
            let team = fatal.latest.last().filter(|it| it.group == part).into_iter();
            let members =
                team.flat_map(|it| it.hosts.iter().zip(run_state.assignments().members(it.group)));
            let stayed = members.filter(|&(&then, &now)| now == Some(then)).map(|it| it.0);
            stayed.filter(move |&&host| fatal.suspects(run_state, host))
        });
        hosts.map(|&host| Suspicion {
            fault: Fault::new(host, Cause::Hung),
            severity: Severity::Failed,
        })
    }

    /// Has a group whose batch no spare can settle trade slots with one that has been training.
    ///
    /// The batch may end those processes too. So a third group must stay as it is, with the state and
    /// with older processes to compare the new ones with.
    pub fn trade(&mut self, view: View) -> Option<Membership> {
        self.trade_with(view, &GroupSet::default())
    }

    /// A group that has just `passed` its trial needs no third, since its own processes are as good.
    fn trade_with(&mut self, view: View, passed: &GroupSet) -> Option<Membership> {
        let at_risk = self.groups(view.run_state);
        let (run_state, assignments) = (view.run_state, view.run_state.assignments());
        let is_quiet = matches!(run_state.phase(), Phase::Training | Phase::BelowQuorum)
            && run_state.position() == run_state.committed()
            && (run_state.reviews().checks.is_empty() || !passed.is_empty())
            && run_state.reviews().deferred.is_empty()
            && assignments.replacements().is_empty();
        let is_staying = |host| view.is_alive(host) && !view.is_unwanted(host);
        // Such a host would keep the other group out too.
        let is_computing = |host| view.session(host).report.activity.phase == HostPhase::Compute;
        let is_older = |host| {
            is_staying(host)
                && view.has_copy(host)
                && assignments.host(host).blamed.is_none()
                && !assignments.host(host).trust.is_untried
        };
        let (group, other) = self.fatal.iter().find_map(|(&batch @ (group, _), fatal)| {
            let has_passed = passed.contains(group);
            let is_open = is_quiet
                && at_risk.contains(group)
                && is_next(run_state, batch)
                && (has_passed || passed.is_empty() && !run_state.participants().contains(group))
                && view.is_every_rank(group, is_staying)
                && (has_passed || !view.members(group).any(is_computing))
                && self.traded.get(&group) != Some(&processes(run_state, group));
            // A run at its quorum pauses for the trade, and must not wait for a resync too.
            let is_short = || {
                run_state.participants().len() > view.quorum()
                    || view.is_every_rank(group, |it| view.is_able(it))
            };
            let is_other = |host| !fatal.suspects(run_state, host);
            let is_spare = |host| assignments.host(host).role == Role::Spare && is_staying(host);
            let may_settle = || {
                view.members(group).all(is_other)
                    || assignments.hosts().any(|(host, _)| is_spare(host) && is_other(host))
            };
            if !is_open
                || !(has_passed || is_short())
                || (fatal.is_the_batchs || has_passed) && may_settle()
            {
                return None;
            }
            let groups = run_state.spec().group_ids().filter(|&it| !at_risk.contains(it));
            let older = Vec::from_iter(groups.filter(|&it| view.is_every_rank(it, is_older)));
            // The last of them is the least likely to be the main group.
            let other = older.iter().rfind(|&&it| view.members(it).all(is_other))?;
            (older.len() > 1 || has_passed || run_state.needs_withheld_batch())
                .then_some((group, *other))
        })?;
        self.traded.insert(group, processes(run_state, other));
        let mut membership = Membership::of(run_state);
        membership.participants.remove(other);
        if passed.contains(group) {
            membership.participants.remove(group);
            membership.tried.extend([group, other]);
        }
        for (from, to) in [(other, group), (group, other)] {
            let moves = view.members(from).zip(run_state.spec().members(to));
            membership.moves.extend(moves.map(|(host, slot)| Move { host, slot }));
        }
        Some(membership)
    }

    fn recurring(&self, run_state: &RunState) -> impl Iterator<Item = (GroupId, &Fatal)> {
        let recurring = self.fatal.iter().filter(|(_, it)| it.recurs && it.is_the_batchs);
        recurring.filter_map(|(&batch, fatal)| Some((part_with(run_state, batch)?, fatal)))
    }
}

fn this_try(run_state: &RunState) -> (RestoreId, u32) {
    (run_state.restore(), run_state.reviews().retry)
}

fn processes(run_state: &RunState, group: GroupId) -> Vec<Incarnation> {
    let assignments = run_state.assignments();
    let hosts = assignments.members(group).iter().flatten();
    hosts.map(|&it| assignments.host(it).peer.incarnation).collect()
}

fn is_next(run_state: &RunState, (group, batch): (GroupId, u64)) -> bool {
    group.0 < run_state.spec().groups && run_state.next_batch(group) == batch
}

/// The part of the step in flight that has this batch, or would have it if its group were present.
fn part_with(run_state: &RunState, batch: (GroupId, u64)) -> Option<GroupId> {
    let mut parts = run_state.made_up().iter().map(|it| it.part).chain([batch.0]);
    parts.find(|&it| batch.0.0 < run_state.spec().groups && run_state.batch_in(it) == batch)
}

/// The batch that a script calls so, if the step after the last committed one may have it.
fn batch_named(run_state: &RunState, name: (GroupId, u64)) -> Option<(GroupId, u64)> {
    let parts =
        (run_state.position() == run_state.committed()).then(|| run_state.possible_parts())?;
    parts.iter().map(|it| run_state.batch_in(it)).find(|&it| run_state.name_in_script(it) == name)
}

/// In a run on one machine, another host is as far away as the work can go.
fn is_one_machine(run_state: &RunState) -> bool {
    run_state.assignments().machine_count() <= 1
}

#[cfg(test)]
mod tests {
    use spareline_protocol::{LogId, Rank, Slot};

    use super::*;
    use crate::{
        leader::{
            Leader, LinkId,
            testing::{Cluster, NOW, identity, ms},
        },
        placement::Move,
        run_state::{Entry, Membership},
    };

    const GROUP: GroupId = GroupId(7);
    const ASSERT: &str = "AcceleratorError: CUDA error: device-side assert triggered";

    /// Has these hosts train as the group, which begins with h21, h22 and h23.
    fn train_with(run_state: &mut RunState, batches: &mut FatalBatches, hosts: [u32; 3]) {
        let to = |(host, rank)| Move { host, slot: Slot { group: GROUP, rank: Rank(rank) } };
        let mut moves = Vec::from_iter(hosts.map(HostId).into_iter().zip(0..).map(to));
        moves.retain(|to| run_state.assignments().holder(to.slot) != Some(to.host));
        let participants = run_state.spec().group_ids().collect();
        let membership = Membership { participants, moves, ..Membership::default() };
        let entry = Entry::Reconfigure { generation: run_state.generation(), membership };
        let log_id = LogId { term: 1, index: run_state.log_id().index + 1 };
        let changes = run_state.apply(log_id, entry);
        batches.on_applied(run_state, &changes);
    }

    /// The second team has a host of m23 again, so that machine may have caused both failures.
    #[test]
    fn a_machine_stays_suspect_although_its_host_has_moved_before_the_report() {
        let mut cluster = Cluster::new();
        let mut hosts = Vec::from_iter((24..27).map(identity));
        hosts[2].machine = "m23".into();
        cluster.append(Entry::Join { hosts, model: None });
        let mut batches = FatalBatches::new(&cluster.run_state);
        let batch = (GROUP, cluster.run_state.next_batch(GROUP));
        let mut moved = identity(23);
        (moved.machine, moved.peer) = ("m27".into(), identity(27).peer);
        cluster.append(Entry::Join { hosts: vec![moved], model: None });
        let during = ScriptActivity::Pass { group: GROUP, batch: batch.1, is_caught: false };
        batches.note(&cluster.run_state, &error(21, ASSERT, during));
        train_with(&mut cluster.run_state, &mut batches, [24, 25, 26]);
        batches.note(&cluster.run_state, &error(24, ASSERT, during));
        assert_eq!(batches.proven(&cluster.run_state).count(), 0);
        assert_eq!(batches.wants_spares(&cluster.run_state).count(), 1);
    }

    #[test]
    #[rustfmt::skip]
    fn a_crash_or_a_hang_counts_only_in_the_hosts_own_pass() {
        // Whether rank 0 hangs, has its gradient and waits for others, and the teams after the first.
        type Row = (&'static str, bool, bool, Option<Blocker>, &'static [[u32; 3]], bool);
        const OTHERS: &[[u32; 3]] = &[[24, 25, 26], [27, 28, 29]];
        let rows: &[Row] = &[
            ("two crashes", false, false, None, &[[24, 25, 26]], true),
            ("crashes in the exchange", false, true, None, OTHERS, false),
            ("crashes behind another group", false, false, Some(Blocker::Peers), OTHERS, false),
            ("crashes beside one mate", false, false, None, &[[24, 25, 23], [27, 28, 23]], false),
            ("one host crashes in three teams", false, false, None, &[[21, 25, 26], [21, 28, 29]], false),
            ("one host hangs in three teams", true, false, None, &[[21, 25, 26], [21, 28, 29]], false),
            ("one hang", true, false, None, &[], false),
            ("two hangs", true, false, None, &[[24, 25, 26]], true),
            ("three slow passes", true, false, None, OTHERS, false),
            ("hangs in a collective", true, false, Some(Blocker::Collective), OTHERS, false),
            ("hangs beside one mate", true, false, None, &[[24, 25, 23], [27, 28, 23]], false),
        ];
        for &(name, hangs, has_gradient, waits_for, later, is_proven) in rows {
            for is_reported_first in [false, true] {
                let mut cluster = Cluster::new();
                cluster.append(Entry::Join { hosts: (24..30).map(identity).collect(), model: None });
                cluster.leader = Leader::new(NOW, 1, &cluster.run_state, 0);
                let mut batches = FatalBatches::new(&cluster.run_state);
                cluster.commit();
                for &team in [[21, 22, 23]].iter().chain(later) {
                    train_with(&mut cluster.run_state, &mut batches, team);
                    cluster.doing("g7r0", HostPhase::Compute, 100).waits_for = waits_for;
                    let step = cluster.run_state.position().next();
                    cluster.session("g7r0").report.computed = has_gradient.then_some(step);
                    let fault = Fault::new(HostId(team[0]), if hangs { Cause::Late } else { Cause::Closed });
                    for is_report in [is_reported_first, !is_reported_first] {
                        if !is_report {
                            batches.note_faults(cluster.leader.view(NOW, &cluster.run_state), &[fault]);
                            cluster.evict(&[GROUP.0], None);
                        } else if !hangs {
                            batches.note(&cluster.run_state, &error(team[0], "", ScriptActivity::Crashed));
                        }
                    }
                    let session = cluster.session("g7r0");
                    (session.link, session.heard_at) = (Some(LinkId(0)), NOW);
                    let seconds = if name == "three slow passes" { 200 } else { 301 };
                    session.report.activity.cancelled_for = hangs.then_some(ms(seconds * 1000));
                    batches.note_hangs(cluster.leader.view(NOW, &cluster.run_state));
                    cluster.commit();
                }
                assert_eq!(batches.proven(&cluster.run_state).count() == 1, is_proven, "{name}");
            }
        }
    }

    /// Only new processes on h21, h22 and h23 fail at first.
    #[test]
    fn a_trade_of_slots_shows_whether_it_is_the_batch_or_the_machine() {
        for is_the_batch in [true, false] {
            let mut cluster = Cluster::new();
            let mut batches = FatalBatches::new(&cluster.run_state);
            let fail = |cluster: &mut Cluster, batches: &mut FatalBatches, group: GroupId, host| {
                cluster.evict(&[group.0], None);
                let batch = cluster.run_state.next_batch(group);
                let during = ScriptActivity::Pass { group, batch, is_caught: false };
                batches.note(&cluster.run_state, &error(host, "KeyError", during));
                cluster.commit();
            };
            let trade = |cluster: &mut Cluster, batches: &mut FatalBatches| {
                for session in cluster.leader.shared.hosts.sessions_mut() {
                    session.report.holding.as_mut().unwrap().reach = cluster.run_state.position();
                }
                batches.trade(cluster.leader.view(NOW, &cluster.run_state))
            };
            fail(&mut cluster, &mut batches, GROUP, 21);
            assert!(trade(&mut cluster, &mut batches).is_none());
            train_with(&mut cluster.run_state, &mut batches, [21, 22, 23]);
            fail(&mut cluster, &mut batches, GROUP, 21);
            let membership = trade(&mut cluster, &mut batches).unwrap();
            cluster.append(Entry::Reconfigure {
                generation: cluster.run_state.generation(),
                membership,
            });
            assert_eq!(["g6r0", "g7r0"].map(|it| cluster.host(it).0), [21, 18]);
            assert!(trade(&mut cluster, &mut batches).is_none());
            train_with(&mut cluster.run_state, &mut batches, [18, 19, 20]);
            let (group, host) = if is_the_batch { (GROUP, 18) } else { (GroupId(6), 21) };
            fail(&mut cluster, &mut batches, group, host);
            assert_eq!(batches.proven(&cluster.run_state).count(), usize::from(is_the_batch));
        }
    }

    /// Groups 6 and 7 each have a fatal batch, and only groups 4 and 5 have older processes with the
    /// state. Those that have been traded count as untried, so they cannot be the third group.
    #[test]
    fn two_trades_do_not_risk_the_last_two_copies() {
        let mut cluster = Cluster::new();
        let mut batches = FatalBatches::new(&cluster.run_state);
        for _ in 0..2 {
            train_with(&mut cluster.run_state, &mut batches, [21, 22, 23]);
            cluster.evict(&[6, 7], None);
            for (group, host) in [(GroupId(6), 18), (GROUP, 21)] {
                let batch = cluster.run_state.next_batch(group);
                let during = ScriptActivity::Pass { group, batch, is_caught: false };
                batches.note(&cluster.run_state, &error(host, "KeyError", during));
            }
            cluster.commit();
        }
        for slot in ["g6r0", "g7r0"] {
            cluster.evict(&[], Some((slot, Cause::Late)));
        }
        for (host, session) in cluster.leader.shared.hosts.sessions_mut().iter_mut().enumerate() {
            let holding = session.report.holding.as_mut().unwrap();
            (holding.step, holding.reach) =
                (cluster.run_state.position(), cluster.run_state.position());
            session.report.holding.take_if(|_| host < 12);
        }
        let membership = batches.trade(cluster.leader.view(NOW, &cluster.run_state)).unwrap();
        cluster
            .append(Entry::Reconfigure { generation: cluster.run_state.generation(), membership });
        assert!(batches.trade(cluster.leader.view(NOW, &cluster.run_state)).is_none());
    }

    #[test]
    fn hosts_that_die_of_another_groups_batch_do_not_get_it_skipped() {
        let mut cluster = Cluster::new();
        cluster.append(Entry::Join { hosts: (24..27).map(identity).collect(), model: None });
        let mut batches = FatalBatches::new(&cluster.run_state);
        for team in [[21, 22, 23], [24, 25, 26]] {
            train_with(&mut cluster.run_state, &mut batches, team);
            let (group, batch) = (GroupId(0), cluster.run_state.next_batch(GroupId(0)));
            let during = ScriptActivity::Pass { group, batch, is_caught: false };
            batches.note(&cluster.run_state, &error(team[0], ASSERT, during));
        }
        assert_eq!(batches.proven(&cluster.run_state).count(), 0);
    }

    /// Nothing commits, so nothing shows that any batch would work.
    #[test]
    fn crashes_and_kills_without_a_control_skip_nothing_and_halt_the_run() {
        for is_kill in [false, true] {
            let mut cluster = Cluster::new();
            cluster.append(Entry::Join { hosts: (24..30).map(identity).collect(), model: None });
            cluster.append(Entry::CountsEpochs(true));
            cluster.append(Entry::LastStep(cluster.run_state.committed().next().next()));
            cluster.commit();
            let (run_state, mut halts) = (&mut cluster.run_state, Vec::new());
            let (mut batches, batch) = (FatalBatches::new(run_state), run_state.next_batch(GROUP));
            let during = match is_kill {
                true => ScriptActivity::Killed(Some((GROUP, batch))),
                false => ScriptActivity::CrashedOn(GROUP, batch),
            };
            for (nth, first) in (0..).zip([21, 24, 27, 21, 24]) {
                train_with(run_state, &mut batches, [first, first + 1, first + 2]);
                batches.note(run_state, &error(first, "", during));
                assert_eq!(batches.proven(run_state).count(), 0);
                halts.push(batches.halt(NOW + ms(nth * 120_000), run_state).is_some());
            }
            assert_eq!(halts, [false, false, false, false, true]);
        }
    }

    fn error(host: u32, message: &str, during: ScriptActivity) -> ScriptError {
        ScriptError {
            origin: "train_step:7".into(),
            message: message.into(),
            may_be_machine: true,
            during,
            block: None,
            host: format!("h{host}"),
            machine: String::new(),
        }
    }

    #[test]
    #[rustfmt::skip]
    fn a_batch_is_skipped_only_if_no_machine_and_no_outage_explains_its_failures() {
        // Each team is followed by the host that reports. h27 is on the machine of h21.
        type Row = (&'static str, &'static str, bool, bool, &'static [([u32; 3], u32)], bool, &'static [u32]);
        let rows: &[Row] = &[
            ("other machines", ASSERT, false, false, &[([24, 25, 26], 24)], true, &[]),
            ("a late report of the first failure", ASSERT, true, true, &[([24, 25, 26], 22)], false, &[]),
            ("a mate that has stayed", ASSERT, true, true, &[([24, 25, 23], 24)], false, &[23]),
            ("until it has gone too", ASSERT, true, true, &[([24, 25, 23], 24), ([21, 25, 26], 21)], true, &[]),
            ("another host of the machine", ASSERT, true, true, &[([27, 25, 26], 27)], false, &[27]),
            ("an exception", "KeyError", true, true, &[([24, 25, 26], 24)], true, &[]),
            ("an outage", "OSError", true, false, &[([24, 25, 26], 24)], false, &[]),
            ("only new processes raise", "NameError", false, true, &[([24, 25, 26], 24)], false, &[]),
        ];
        for &(name, message, has_trained, commits, later, is_proven, suspects) in rows {
            let mut cluster = Cluster::new();
            let mut hosts = Vec::from_iter((24..28).map(identity));
            hosts[3].machine = "m21".into();
            cluster.append(Entry::Join { hosts, model: None });
            let mut batches = FatalBatches::new(&cluster.run_state);
            if has_trained {
                cluster.commit();
            }
            for &(team, host) in [([21, 22, 23], 21)].iter().chain(later) {
                train_with(&mut cluster.run_state, &mut batches, team);
                cluster.evict(&[GROUP.0], None);
                let batch = cluster.run_state.next_batch(GROUP);
                let during = ScriptActivity::Pass { group: GROUP, batch, is_caught: false };
                batches.note(&cluster.run_state, &error(host, message, during));
                if commits {
                    cluster.commit();
                }
            }
            let found = Vec::from_iter(batches.wants_spares(&cluster.run_state).map(|it| it.fault.host.0));
            assert_eq!((batches.proven(&cluster.run_state).count() == 1, &found[..]), (is_proven, suspects), "{name}");
        }
    }
}
