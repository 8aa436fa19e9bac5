//! How long steps, commits, syncs, uploads and resyncs have taken while this coordinator led.

use std::collections::BTreeMap;

use prometheus_client::{
    metrics::histogram::{Histogram, exponential_buckets},
    registry::Registry,
};
use spareline_coordinator_core::run_state::{CatalogChange, Change, RunState};
use spareline_protocol::{GroupId, Step};

/// Clones share the histograms.
#[derive(Clone, Debug)]
pub struct Durations {
    step: Histogram,
    commit: Histogram,
    log_sync: Histogram,
    upload: Histogram,
    resync: Histogram,
    committed_t: Option<f64>,
    /// The checkpoints that are on their way to the store.
    completed_t: BTreeMap<Step, f64>,
    /// When each group last got a new process that does not train yet.
    refilled_t: BTreeMap<GroupId, f64>,
}

impl Default for Durations {
    fn default() -> Self {
        let from = |least_s| Histogram::new(exponential_buckets(least_s, 2.0, 14));
        Self {
            step: from(0.05),
            commit: from(0.001),
            log_sync: from(0.000_25),
            upload: from(0.5),
            resync: from(0.25),
            committed_t: None,
            completed_t: BTreeMap::new(),
            refilled_t: BTreeMap::new(),
        }
    }
}

impl Durations {
    /// Takes a change that this coordinator proposed at `t`, and has applied at `now_t`.
    pub fn observe(&mut self, run_state: &RunState, t: f64, now_t: f64, change: &Change) {
        let since = |histogram: &Histogram, began_t: Option<f64>| {
            began_t.into_iter().for_each(|began_t| histogram.observe((t - began_t).max(0.0)));
        };
        match change {
            Change::Committed { .. } => {
                self.commit.observe((now_t - t).max(0.0));
                since(&self.step, self.committed_t.replace(t));
            }
            Change::Catalog(CatalogChange::Complete { step, .. }) => {
                self.completed_t.retain(|&it, _| run_state.catalog().get(it).is_some());
                self.completed_t.entry(*step).or_insert(t);
            }
            Change::Catalog(CatalogChange::Durable { step }) => {
                since(&self.upload, self.completed_t.remove(step))
            }
            Change::Replacement { slot, .. } => drop(self.refilled_t.insert(slot.group, t)),
            Change::Joined(host) | Change::Assigned { host, .. } if !run_state.is_loading() => {
                let Some(slot) = run_state.assignments().host(*host).slot() else { return };
                match run_state.participants().contains(slot.group) {
                    true => since(&self.resync, self.refilled_t.remove(&slot.group)),
                    false => drop(self.refilled_t.insert(slot.group, t)),
                }
            }
            Change::Participants { participants, entered, .. } => {
                entered.iter().for_each(|it| since(&self.resync, self.refilled_t.remove(&it)));
                self.committed_t.take_if(|_| participants.is_empty());
            }
            Change::Restore { .. } | Change::Ended(_) => self.interrupt(),
            _ => {}
        }
    }

    /// Forgets what has begun, because its end may go unseen.
    pub fn interrupt(&mut self) {
        (self.committed_t, self.completed_t, self.refilled_t) = Default::default();
    }

    /// The coordinator has written to its log.
    pub fn note_log_sync(&self, seconds: f64) {
        self.log_sync.observe(seconds);
    }

    pub(crate) fn register(&self, registry: &mut Registry) {
        for (name, help, histogram) in [
            ("step_seconds", "From one commit to the next", &self.step),
            ("commit_seconds", "From proposing a commit until a majority has it", &self.commit),
            ("log_sync_seconds", "A write to this coordinator's log", &self.log_sync),
            ("upload_seconds", "From a complete checkpoint until the store has it", &self.upload),
            (
                "resync_seconds",
                "From choosing a group's last new host until that trains",
                &self.resync,
            ),
        ] {
            registry.register(name, help, histogram.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use spareline_coordinator_core::run_state::Cause;
    use spareline_protocol::RunSpec;

    use crate::{rig::Rig, timeline::TimelineSnapshot};

    #[test]
    fn a_resync_lasts_from_the_spare_s_assignment_to_its_group_s_return() {
        let mut rig = Rig::new(RunSpec { groups: 3, ..RunSpec::default() }, 2.0);
        rig.steps(2);
        rig.fail("g1r0", Cause::Closed, 0.0);
        rig.steps(1);
        rig.assign_spare("g1r0", 0);
        rig.steps(3);
        rig.admit(&[1]);
        let snapshot = TimelineSnapshot { durations: rig.durations, ..Default::default() };
        let text =
            crate::metrics::render(&Default::default(), &snapshot).replace(r#"{run=""}"#, "");
        for line in ["resync_seconds_count 1\n", "resync_seconds_sum 6", "step_seconds_count 5\n"] {
            assert!(text.contains(line), "{text}");
        }
    }
}
