//! Records the run state's changes in the history file, in the process's log output and on the
//! timeline.

use serde_json::json;
use spareline_coordinator_core::run_state::{
    CatalogChange, Cause, Change, PlacedShard, Review, RunState, Settlement, SkippedBatch,
};
use spareline_monitor::{
    durations::Durations,
    timeline::{Timeline, TimelineSnapshot},
};
use spareline_node::{Event, History, ShardCopies};
use spareline_protocol::{Ending, HostId, LogId, PlanEvent, Step};
use tracing::{debug, error, info, warn};

use crate::{contain::contain, saved_totals::SavedTotals};

pub struct Recorder {
    pub timeline: Timeline,
    pub durations: Durations,
    history: History,
    /// Entries up to this index were applied before the restart, so they are not logged again.
    known_index: u64,
    /// What an earlier process has counted, and the last entry that the timeline has counted since.
    inherited: SavedTotals,
    counted_until: LogId,
    is_store_failing: bool,
}

impl Recorder {
    pub fn new(history: History) -> Self {
        Self {
            timeline: Timeline::default(),
            durations: Durations::default(),
            history,
            known_index: 0,
            inherited: SavedTotals::default(),
            counted_until: LogId::default(),
            is_store_failing: false,
        }
    }

    /// Call this before the log is applied again from its snapshot.
    pub fn begin(&mut self, known_index: u64, inherited: SavedTotals) {
        (self.timeline, self.known_index) = (Timeline::default(), known_index);
        (self.inherited, self.counted_until) = (inherited, inherited.log_id);
        self.timeline.totals = inherited.totals;
    }

    pub fn record(&mut self, run_state: &RunState, log_id: LogId, unix_ms: u64, change: &Change) {
        if self.history.is_kept() {
            let _ = contain("history", || {
                write_history(&self.history, run_state, log_id.index, change)
            });
        }
        if log_id.index > self.known_index {
            let _ = contain("log output", || log(run_state, change));
        }
        let t = unix_ms as f64 / 1000.0;
        self.with_timeline(|timeline| timeline.observe(run_state, log_id.term, t, change));
        self.counted_until = self.counted_until.max(log_id);
        if log_id <= self.inherited.log_id {
            self.timeline.totals = self.inherited.totals;
        }
    }

    pub fn totals(&self) -> SavedTotals {
        SavedTotals { log_id: self.counted_until, totals: self.timeline.totals }
    }

    /// The timeline until `t`.
    pub fn snapshot(&mut self, t: f64, evaluated_s: f64) -> TimelineSnapshot {
        let durations = self.durations.clone();
        TimelineSnapshot {
            durations,
            ..self.with_timeline(|timeline| timeline.snapshot(t, evaluated_s))
        }
    }

    /// A timeline that has panicked begins anew, as it does after a restart.
    fn with_timeline<T: Default>(&mut self, work: impl FnOnce(&mut Timeline) -> T) -> T {
        contain("timeline", || work(&mut self.timeline)).unwrap_or_else(|_| {
            self.timeline = Timeline::default();
            T::default()
        })
    }

    /// Logs when the store begins to fail, and when it works again.
    pub fn note_store(&mut self, trouble: Option<&str>) {
        match (std::mem::replace(&mut self.is_store_failing, trouble.is_some()), trouble) {
            (false, Some(why)) => {
                warn!(why, "the store is failing; uploads and restores wait for it")
            }
            (true, None) => info!("the store works again"),
            _ => {}
        }
    }

    pub fn reject(&self, log_id: LogId, from: &str, step: Step, why: &str) {
        self.history.record(log_id.index, Event::Rejected { from, step, why });
        debug!(host = from, step = step.0, why, "refused a vote");
    }
}

/// Names the store among the nodes of a shard. No host can have this name.
const STORE: &str = "(store)";

fn name(run_state: &RunState, host: HostId) -> &str {
    &run_state.assignments().host(host).name
}

fn write_history(history: &History, run_state: &RunState, index: u64, change: &Change) {
    let copies = |placed: &PlacedShard| {
        let hosts = placed.holders.iter().map(|&holder| name(run_state, holder));
        let nodes = hosts.chain(placed.is_lone().then_some(STORE)).map(str::to_owned).collect();
        ShardCopies { start: placed.shard.start, stop: placed.shard.stop, nodes }
    };
    let event = match change {
        Change::Committed { step, groups, .. } => {
            let batches_of = run_state.steps().groups(*step).filter(|&it| it != groups);
            let batches_of = batches_of.into_iter().flat_map(|it| it.iter()).collect();
            let made_up = run_state.steps().made_up(*step).iter().map(|it| it.of).collect();
            Event::Committed { step: *step, groups, batches_of, made_up }
        }
        Change::Catalog(CatalogChange::Complete { step, shards }) => {
            if shards.iter().any(PlacedShard::is_lone) {
                return;
            }
            Event::Checkpoint { step: *step, shards: shards.iter().map(copies).collect() }
        }
        Change::Catalog(CatalogChange::Durable { step }) => {
            if let Some(it) = run_state.catalog().get(*step).filter(|it| it.has_lone_shard()) {
                let shards = it.shards.iter().map(copies).collect();
                history.record(index, Event::Checkpoint { step: *step, shards });
            }
            Event::Durable { step: *step }
        }
        Change::Restore { id, step } => Event::Restore { id: *id, step: *step },
        &Change::Skipped(skipped @ SkippedBatch { step, reason, .. }) => {
            let (group, batch) = skipped.as_counted();
            Event::Skipped { group, batch, step, why: reason.to_string() }
        }
        Change::Fault { fault, fenced: Some(group), .. } => {
            let (host, why) = (name(run_state, fault.host), fault.reason());
            return history.note(
                index,
                "fenced",
                json!({"groups": [group], "host": host, "why": why}),
            );
        }
        Change::Plan(PlanEvent { step, kind }) => {
            let mut fields = json!(kind);
            fields["step"] = json!(step);
            return history.note(index, "plan", fields);
        }
        Change::RollbackOrdered => return history.note(index, "roll_back_ordered", json!({})),
        _ => return,
    };
    history.record(index, event);
}

fn log(run_state: &RunState, change: &Change) {
    let name = |host: &HostId| name(run_state, *host);
    // Joins before the first step are logged at debug level, because a large run has thousands.
    let has_begun = run_state.committed() > Step(0);
    match change {
        Change::Began => info!(run = run_state.spec().name, id = %run_state.run(), "the run began"),
        Change::Joined(host) if has_begun => info!(host = name(host), "a host joined"),
        Change::Assigned { host, slot: Some(slot) } if has_begun => {
            info!(host = name(host), %slot, "a host took a slot");
        }
        Change::Joined(_) | Change::Assigned { .. } => debug!(?change),
        Change::Replacement { host, slot } => {
            info!(host = name(host), %slot, "a spare is preparing to take over a slot")
        }
        Change::Cleared(host) => {
            info!(
                host = name(host),
                "a slow host's successor is no faster, so the host is cleared"
            );
        }
        Change::Dismissed(host) => info!(host = name(host), "a drained host left"),
        Change::Fault { fault, slot, fenced } => {
            let (slot, why) = (slot.map(tracing::field::display), fault.reason());
            // The list of names is long, and faults of other kinds can come by the thousand.
            let machine = (fault.cause == Cause::Slow).then(|| {
                let assignments = run_state.assignments();
                assignments.machine_names()[assignments.host(fault.host).machine.index()].1
            });
            warn!(
                host = name(&fault.host),
                machine,
                slot,
                why,
                fenced = fenced.is_some(),
                "a host failed"
            );
        }
        Change::Outage { groups } => {
            warn!(?groups, "too many groups fell silent at once, so no host is blamed");
        }
        Change::Participants { generation, participants, .. } if participants.is_empty() => {
            info!(generation = generation.0, "training paused")
        }
        Change::Participants { generation, participants, left, entered } => {
            info!(
                generation = generation.0,
                groups = participants.len(),
                ?left,
                ?entered,
                "a new generation began"
            );
        }
        Change::Idle(_) => {}
        Change::Committed { step, groups, loss, .. } => {
            debug!(step = step.0, groups = groups.len(), loss, "committed")
        }
        Change::Replayed { step } => debug!(step = step.0, "replayed"),
        Change::Impasse(it) => {
            warn!(
                step = it.step.0,
                "a step has no stored sum at hand, and cannot be computed exactly"
            )
        }
        Change::RollbackOrdered => info!("an operator has ordered a rollback"),
        Change::Restore { id, step } => {
            warn!(id = id.0, step = step.0, "restoring from a checkpoint")
        }
        Change::Catalog(CatalogChange::Complete { step, shards })
            if shards.iter().any(PlacedShard::is_lone) =>
        {
            warn!(step = step.0, "no host can take a checkpoint's second copy, so the store will")
        }
        Change::Catalog(CatalogChange::Complete { step, .. }) => {
            info!(step = step.0, "a checkpoint is complete")
        }
        Change::Catalog(CatalogChange::Durable { step }) => {
            info!(step = step.0, "a checkpoint is in the store")
        }
        Change::Ended(Ending::Failed(why)) => {
            error!(cause = why.cause, hint = why.hint, "the run halted")
        }
        Change::Ended(_) => info!(step = run_state.committed().0, "the run stopped"),
        Change::Reviewed { step, review: Review::Check(checks) } => {
            info!(step = step.0, ?checks, "other groups are recomputing doubtful batches")
        }
        Change::Reviewed { step, review: Review::Retry } => {
            warn!(step = step.0, "no group has a sound result, so the step is retried")
        }
        Change::Reviewed { step, review: Review::AwaitData } => {
            warn!(step = step.0, "the data cannot be loaded, so the step is retried")
        }
        Change::Reviewed { step, review: Review::Dispute(_) } => {
            warn!(step = step.0, "groups disagree about a gradient, so the step is retried")
        }
        Change::Reviewed { step, review } => debug!(step = step.0, ?review),
        Change::Skipped(skipped) => warn!("skipped {skipped}"),
        Change::TransferBegun(to) => info!(?to, "returning groups connect for a state transfer"),
        Change::TransferCancelled(to) => info!(?to, "a state transfer was given up"),
        Change::Debt { step, how: Settlement::HandedOver(to) } => {
            info!(
                "{to} repeats what follows step {step}, which its main group may not have finished"
            )
        }
        Change::Debt { step, how: Settlement::ToDeputy(to) } => {
            info!("{to} takes over on_step of step {step}, which its main group has not finished")
        }
        Change::Debt { step, how: Settlement::Hook(spareline_protocol::Hook::Released) } => {
            warn!("the job is ending, so no group waits any longer for on_step of step {step}")
        }
        Change::Debt { step, how: Settlement::Hook(spareline_protocol::Hook::Lost) } => {
            warn!(
                "no group has finished on_step of step {step}; unless a late one does, the job fails"
            )
        }
        Change::Debt { step, how: Settlement::GivenUp } => {
            warn!("what follows step {step} is given up, since three groups were lost in it")
        }
        Change::Debt { .. } => {}
        Change::Resumed => info!("the run resumed"),
        Change::Reopened => info!("a new job has taken up the run"),
        Change::ScriptEdited => info!("the run goes on with an edited script"),
        Change::Plan(event) => info!("{event}"),
        Change::Refused(why) => warn!(cause = why.cause, "a command was refused"),
        Change::SkippedAbandonedSteps { step, .. } => {
            info!(step = step.0, "the run skipped the abandoned steps")
        }
    }
}

#[cfg(test)]
mod tests {
    use spareline_monitor::rig::Rig;
    use spareline_protocol::RunSpec;

    use super::*;

    #[test]
    fn a_restart_counts_no_entry_twice_and_forgets_none_from_before_the_snapshot() {
        let rig = Rig::new(RunSpec::default(), 1.0);
        let record = |recorder: &mut Recorder, steps: std::ops::RangeInclusive<u64>| {
            for step in steps {
                let change = Change::Committed {
                    step: Step(step),
                    groups: [spareline_protocol::GroupId(0)].into_iter().collect(),
                    group_count: 2,
                    batches: 1,
                    loss: None,
                    evaluated: Default::default(),
                };
                recorder.record(
                    &rig.run_state,
                    LogId { term: 1, index: step },
                    step * 1000,
                    &change,
                );
            }
        };
        let [mut first, mut second] = [(); 2].map(|()| Recorder::new(History::open(None).unwrap()));
        record(&mut first, 1..=12);
        second.begin(15, first.totals());
        record(&mut first, 13..=20);
        record(&mut second, 10..=20);
        assert_eq!(second.totals().totals, first.totals().totals);
        assert_eq!(first.totals().totals.lost_to.absent_groups, 9.5);
    }

    #[test]
    fn a_change_that_makes_the_observers_panic_does_not_end_the_coordinator() {
        let mut rig = Rig::new(RunSpec::default(), 1.0);
        rig.steps(3);
        let folder = tempfile::tempdir().unwrap();
        let history = History::open(Some(&folder.path().join("history"))).unwrap();
        let mut recorder = Recorder { timeline: rig.timeline, ..Recorder::new(history) };
        assert!(recorder.snapshot(rig.t, 0.0).totals.batches > 0);

        let unknown_host = Change::Joined(HostId(u32::MAX));
        recorder.record(&rig.run_state, rig.run_state.log_id(), 0, &unknown_host);
        assert_eq!(recorder.snapshot(rig.t, 0.0).totals.batches, 0);
    }
}
