//! The run's timeline for operators: its progress, its incidents, and what they cost.
//!
//! It is built from the run state's changes and from the timestamps that leaders wrote on their
//! entries, so all coordinators show the same timeline for the entries that they have applied. It
//! decides nothing. Only its totals are kept on disk, by the runtime.

mod incident;
mod losses;
mod pace;
mod series;

use std::collections::VecDeque;

pub use incident::{Incident, IncidentPhase, PhaseKind};
pub use losses::Losses;
use pace::Pace;
use serde::{Deserialize, Serialize};
pub use series::{Point, Series};
use spareline_coordinator_core::run_state::{Change, Review, RunState};
use spareline_protocol::{
    Ending, GlobalBatch, GroupId, GroupSet, HostId, PlanEvent, PlanEventKind, Slot, Step,
};

/// How many ended incidents are kept. Each open incident waits for a group, so the number of groups
/// bounds those.
const INCIDENTS_MAX: usize = 200;

const OUTAGE: &str = "Too many hosts were out of reach for a quorum";

/// Follows the changes of the run state.
#[derive(Clone, Debug, Default)]
pub struct Timeline {
    series: Series,
    /// The incident of the step in flight. Only a commit or the end of the run takes it from here.
    stall: Option<Incident>,
    /// The incidents of earlier steps, whose groups are not all back.
    recovering: Vec<Incident>,
    ended: VecDeque<Incident>,
    last_commit: Option<(Step, Point)>,
    /// Whether the run is held or stopped. That time does not count as lost.
    is_idle: bool,
    /// Since when a commit is due. After an end, none is until the new job's groups are at work.
    due_t: Option<f64>,
    /// The host of the previous change, if that was a join. A change of participants right after it
    /// is caused by that host's restart.
    just_joined: Option<HostId>,
    /// Whether the previous change was a rewind, which causes the restore that follows it.
    just_rewound: bool,
    pace: Pace,
    /// As of the last commit or hold. After a restart, the runtime puts the saved ones here.
    pub totals: Totals,
    /// These count only what this process has seen, so the saved totals make no jump in the chart.
    plotted_batches: u64,
    last_incident_id: u64,
    term: u64,
    now_t: f64,
    /// Added to the leaders' timestamps, so that time never runs backwards when a clock is set
    /// back.
    skew_s: f64,
}

/// What has happened since the run began, but for entries that this coordinator has never had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    /// The batches in committed steps.
    pub batches: u64,
    /// The incidents that have begun.
    pub incidents: u64,
    /// The time in which the run should have been training.
    pub watched_s: f64,
    /// How much of that was lost to stalls and absent groups.
    pub lost_s: f64,
    /// What that was lost to.
    pub lost_to: Losses,
}

/// The timeline as the page gets it.
#[derive(Clone, Debug, Default, Serialize)]
pub struct TimelineSnapshot {
    /// When the snapshot was taken, in Unix seconds.
    pub now_t: f64,
    /// The fraction of the watched time that was not lost to stalls and absent groups.
    pub goodput: Option<f64>,
    /// The totals, with a stall that is still going on.
    #[serde(flatten)]
    pub totals: Totals,
    /// The totals as of the last commit or hold. Unlike `totals`, these never go down, which Prometheus
    /// would take for a restart.
    #[serde(skip)]
    pub settled: Totals,
    /// The runtime fills these in, for the metrics.
    #[serde(skip)]
    pub durations: crate::durations::Durations,
    /// The progress over time.
    #[serde(flatten)]
    pub series: Series,
    /// The open incidents and the latest ended ones, oldest first.
    pub incidents: Vec<Incident>,
}

impl Totals {
    /// The fraction of the watched time that was not lost.
    pub fn goodput(&self) -> Option<f64> {
        (self.watched_s > 0.0).then(|| 1.0 - self.lost_s / self.watched_s)
    }
}

impl Timeline {
    /// Takes a change that the leader of `term` logged at `t`, and that `run_state` has applied.
    pub fn observe(&mut self, run_state: &RunState, term: u64, t: f64, change: &Change) {
        self.skew_s = self.skew_s.max(self.now_t - t);
        self.now_t = t + self.skew_s;
        if std::mem::replace(&mut self.term, term) != term {
            self.amend_incident(|incident| incident.add_cause("The leader changed".into()));
        }
        let just_joined = self.just_joined.take();
        let just_rewound = std::mem::take(&mut self.just_rewound);
        match change {
            &Change::Committed { step, ref groups, group_count, batches, loss, evaluated } => {
                // Steps are missing if a Raft snapshot was installed in place of their entries.
                if self.last_commit.is_some_and(|(last, _)| step != last.next()) {
                    self.close_all();
                    self.series = Series::default();
                }
                let (work_s, stall_s) = self.settle_stall(evaluated.as_secs_f64());
                self.adopt_absent(groups, group_count);
                self.account(work_s, stall_s, groups, group_count, run_state.spec().global_batch);
                self.commit(step, groups, batches, loss, stall_s);
            }
            Change::Idle(true) => {
                self.interrupt();
                self.is_idle = true;
            }
            Change::Idle(false) => {
                (self.is_idle, self.due_t) = (false, self.last_commit.and(Some(self.now_t)));
            }
            Change::Fault { fault, slot: Some(slot), fenced } => {
                let name = &run_state.assignments().host(fault.host).name;
                self.fault(
                    *slot,
                    fenced.is_some(),
                    format!("{slot} on {name}: {}", fault.reason()),
                );
            }
            Change::Outage { groups } => self.amend_incident(|incident| {
                incident.groups.extend(groups.iter());
                incident.add_cause("Too many groups fell silent at once to blame any host".into());
            }),
            Change::Assigned { slot: Some(slot), .. } => self.assigned(*slot),
            Change::Joined(host) => {
                self.just_joined = Some(*host);
                run_state.assignments().host(*host).slot().inspect(|&slot| self.assigned(slot));
            }
            Change::Participants { participants, left, .. } => {
                if let Some(host) = just_joined {
                    let cause = format!("{} restarted", run_state.assignments().host(host).name);
                    self.amend_incident(|incident| {
                        incident.groups.extend(left.iter());
                        incident.add_cause(cause);
                    });
                }
                if !participants.is_empty() && !self.is_idle {
                    self.due_t.get_or_insert(self.now_t);
                } else if !run_state.is_loading() && run_state.ending().is_none() {
                    self.pause();
                }
            }
            Change::Plan(event) => self.change_plan(*event),
            Change::Restore { .. } if just_rewound => self.enter(PhaseKind::Loading),
            Change::Restore { step, .. } => {
                let cause = format!("A slice had no live copy: restored from step {step}");
                self.amend_incident(|incident| incident.headline(cause));
                self.enter(PhaseKind::Loading);
            }
            Change::Skipped(skipped) => {
                self.amend_incident(|incident| incident.add_cause(format!("Skipped {skipped}")))
            }
            Change::Reviewed { review: review @ (Review::Retry | Review::AwaitData), .. }
                if run_state.reviews().back_offs == 1 =>
            {
                let cause = match review {
                    Review::AwaitData => "The data could not be loaded, so the run waited for it",
                    _ => "No group had a sound gradient, so the step was retried",
                };
                self.amend_incident(|incident| incident.add_cause(cause.into()))
            }
            Change::Replayed { .. } => self.enter(PhaseKind::Replaying),
            Change::Ended(ending) => {
                if let Ending::Failed(why) = ending {
                    self.amend_incident(|incident| {
                        incident.headline(format!("Halted: {}", why.cause))
                    });
                }
                self.interrupt();
                self.close_all();
            }
            _ => {}
        }
    }

    /// The median time between recent commits.
    pub fn step_s(&self) -> Option<f64> {
        self.pace.step_s()
    }

    /// The time since the last commit or resume, or `None` if no commit is due, as in a held run.
    pub fn since_commit_s(&self, t: f64) -> Option<f64> {
        Some((t + self.skew_s - self.due_t?).max(0.0))
    }

    /// The timeline until `t`, including a stall that is still going on. The step in flight has
    /// waited `evaluated_s` for an evaluation.
    pub fn snapshot(&self, t: f64, evaluated_s: f64) -> TimelineSnapshot {
        let now_t = self.now_t.max(t + self.skew_s);
        let (mut totals, mut stall) = (self.totals, self.stall.clone());
        let (_, stall_s) = self.work_and_stall_s(now_t, evaluated_s);
        totals.watched_s += stall_s;
        totals.lost_s += stall_s;
        totals.lost_to.add_stall(stall.as_ref(), stall_s, now_t);
        if let Some(incident) = &mut stall {
            incident.cost_s += stall_s;
        }
        let earlier = self.ended.iter().chain(&self.recovering).cloned();
        let mut incidents: Vec<_> = earlier.chain(stall).collect();
        incidents.sort_by_key(|incident| incident.id);
        let (settled, series) = (self.totals, self.series.clone());
        TimelineSnapshot {
            now_t,
            goodput: totals.goodput(),
            totals,
            settled,
            durations: Default::default(),
            series,
            incidents,
        }
    }

    /// When the step in flight began, if it counts towards the goodput. A job's first step does not.
    fn watched_t(&self) -> Option<f64> {
        self.last_commit.and(self.due_t)
    }

    /// The time of the step in flight until `t`, but for its evaluation.
    fn work_and_stall_s(&self, t: f64, evaluated_s: f64) -> (f64, f64) {
        let gap_s = t - self.watched_t().unwrap_or(t);
        let took_s = (gap_s - self.pace.added_by(evaluated_s)).max(0.0);
        let stall_s = self.pace.stall_s(took_s, self.stall.is_some());
        (took_s - stall_s, stall_s)
    }

    /// Adds the stall of the step in flight to the totals. Returns the step's work, and that stall.
    fn settle_stall(&mut self, evaluated_s: f64) -> (f64, f64) {
        let (work_s, stall_s) = self.work_and_stall_s(self.now_t, evaluated_s);
        if let Some((_, last)) = self.last_commit.filter(|_| stall_s > 0.0) {
            self.series.push(last, true);
            self.amend_incident(|incident| incident.cost_s += stall_s);
            self.totals.watched_s += stall_s;
            self.totals.lost_s += stall_s;
            self.totals.lost_to.add_stall(self.stall.as_ref(), stall_s, self.now_t);
        }
        (work_s, stall_s)
    }

    /// Stops the clock without a commit. Only a commit tells of an evaluation, so a wait without a
    /// known cause is no stall.
    fn interrupt(&mut self) {
        if self.stall.is_some() {
            self.settle_stall(0.0);
        }
        self.due_t = None;
    }

    fn commit(
        &mut self,
        step: Step,
        groups: &GroupSet,
        batches: u32,
        loss: Option<f32>,
        stall_s: f64,
    ) {
        self.recovering.extend(self.stall.take());
        for incident in &mut self.recovering {
            incident.groups = incident.groups.without(groups);
            // What is left of the step after its stall is ordinary work.
            let has_only_stalled = incident.phases.len() == 1;
            let t = if has_only_stalled { incident.started_t + stall_s } else { self.now_t };
            incident.review(t.min(self.now_t));
        }
        self.retire();
        self.totals.batches += u64::from(batches);
        self.plotted_batches += u64::from(batches);
        let goodput = self.totals.goodput().unwrap_or(1.0);
        let point = Point { t: self.now_t, batches: self.plotted_batches, goodput, loss };
        self.series.push(point, stall_s > 0.0);
        (self.last_commit, self.due_t) = (Some((step, point)), Some(self.now_t));
    }

    /// Charges the groups that are still absent after an outage to that outage's incident, although
    /// no host was blamed.
    fn adopt_absent(&mut self, groups: &GroupSet, group_count: u32) {
        let (Some(stall), earlier) = (&mut self.stall, &self.recovering) else { return };
        if stall.phases.iter().any(|phase| phase.kind == PhaseKind::Paused) {
            let is_orphan = |&group: &GroupId| {
                !groups.contains(group) && !earlier.iter().any(|it| it.groups.contains(group))
            };
            stall.groups.extend((0..group_count).map(GroupId).filter(is_orphan));
        }
    }

    fn account(
        &mut self,
        work_s: f64,
        stall_s: f64,
        groups: &GroupSet,
        group_count: u32,
        mode: GlobalBatch,
    ) {
        let Some(began_t) = self.watched_t() else { return };
        let (all, present) = (f64::from(group_count), groups.len() as f64);
        let absence_s = self.pace.absence_s(work_s, present, all, mode);
        let group_s = absence_s / (all - present).max(1.0);
        for incident in self.open() {
            incident.cost_s += group_s * incident.groups.without(groups).len() as f64;
        }
        self.totals.watched_s += self.now_t - began_t - stall_s;
        self.totals.lost_s += absence_s;
        self.totals.lost_to.absent_groups += absence_s;
        self.pace.note(self.now_t - began_t, present >= all);
    }

    /// Records a fault. If its group is already absent, the fault is added to the incident that
    /// took the group out.
    fn fault(&mut self, slot: Slot, was_training: bool, cause: String) {
        let blame = |incident: &mut Incident| {
            incident.groups.insert(slot.group);
            if incident.vacant.insert(slot) {
                incident.add_cause(cause);
            }
        };
        match self.recovering.iter_mut().find(|incident| incident.groups.contains(slot.group)) {
            Some(incident) => blame(incident),
            None if was_training || self.stall.is_some() => self.amend_incident(blame),
            None => {}
        }
    }

    fn change_plan(&mut self, event: PlanEvent) {
        match event.kind {
            PlanEventKind::RewoundTo(to) | PlanEventKind::RolledBackTo(to) => {
                self.just_rewound = event.kind == PlanEventKind::RewoundTo(to);
                let who = if self.just_rewound {
                    "An operator rewound the run"
                } else {
                    "The run rolled back"
                };
                self.amend_incident(|incident| incident.headline(format!("{who} to step {to}")));
                // A rewind takes a step number without a commit.
                if let Some((step, _)) = &mut self.last_commit {
                    *step = event.step;
                }
            }
            // No incident waits for a group that was removed.
            PlanEventKind::ResizedTo(groups) => {
                for incident in self.open() {
                    incident.groups = incident.groups.iter().filter(|it| it.0 < groups).collect();
                }
                self.recovering.iter_mut().for_each(|incident| incident.review(self.now_t));
                self.retire();
            }
            PlanEventKind::MinGroups(..) | PlanEventKind::SettingsVersion(_) => {}
        }
    }

    fn assigned(&mut self, slot: Slot) {
        if let Some(stall) = &mut self.stall {
            stall.vacant.remove(&slot);
        }
        for incident in &mut self.recovering {
            if incident.vacant.remove(&slot) {
                incident.review(self.now_t);
            }
        }
    }

    fn pause(&mut self) {
        self.amend_incident(|incident| {
            if incident.causes.is_empty() {
                incident.add_cause(OUTAGE.into());
            }
        });
        self.enter(PhaseKind::Paused);
    }

    fn enter(&mut self, kind: PhaseKind) {
        let t = self.now_t;
        self.amend_incident(|incident| incident.enter(kind, t));
    }

    /// Amends the incident of the step in flight, and opens it if there is none.
    fn amend_incident(&mut self, amend: impl FnOnce(&mut Incident)) {
        let Some(((step, _), due_t)) = self.last_commit.zip(self.due_t) else { return };
        let step_s = self.step_s();
        amend(self.stall.get_or_insert_with(|| {
            // A silent host is noticed only after a timeout, so the incident starts when the step
            // was due.
            let started_t = self.now_t.min(due_t + step_s.unwrap_or(0.0));
            self.totals.incidents += 1;
            self.last_incident_id += 1;
            let id = self.last_incident_id;
            let phases = vec![IncidentPhase { kind: PhaseKind::Stalled, started_t }];
            Incident { id, step, started_t, phases, ..Incident::default() }
        }));
    }

    fn open(&mut self) -> impl Iterator<Item = &mut Incident> {
        self.recovering.iter_mut().chain(&mut self.stall)
    }

    fn close_all(&mut self) {
        self.recovering.extend(self.stall.take());
        self.recovering.iter_mut().for_each(|incident| incident.ended_t = Some(self.now_t));
        self.retire();
        self.last_commit = None;
    }

    fn retire(&mut self) {
        self.ended.extend(self.recovering.extract_if(.., |incident| incident.ended_t.is_some()));
        self.ended.drain(..self.ended.len().saturating_sub(INCIDENTS_MAX));
    }
}

#[cfg(test)]
mod tests;
