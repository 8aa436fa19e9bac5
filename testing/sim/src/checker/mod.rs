//! Checks what the nodes do against the promises. The checker replays the log by itself to know the
//! right state.

mod checkpoints;
mod conduct;
mod log;
mod plan;
mod steps;
mod store;

use spareline_coordinator_core::run_state::{CatalogChange, Change};
use spareline_protocol::{Ending, LogId, Step};

pub use self::checkpoints::are_apart;
use crate::{
    record::verdict::{Breach, Counts, Rule},
    state::{fault::Fault, node::Node},
    world::World,
};

impl World {
    pub(crate) fn breach(&mut self, rule: Rule, what: String) {
        self.checker.breach.get_or_insert(Breach { rule, at: self.now, what });
    }

    pub(crate) fn verdict(&self) -> Result<(), Breach> {
        self.checker.breach.clone().map_or(Ok(()), Err)
    }

    /// The last step that any coordinator has seen committed.
    pub fn committed(&self) -> Step {
        self.checker.committed()
    }

    /// What has happened so far.
    pub fn counts(&self) -> &Counts {
        &self.checker.counts
    }

    /// To be called when a fault begins, and when it ends.
    pub(crate) fn check_fault(&mut self, fault: &Fault) {
        self.checker.troubled_at = Some(self.now);
        fault.victims().into_iter().for_each(|node| self.processes[node.0].calm_since = self.now);
        match *fault {
            Fault::StoreDown | Fault::StoreAbsent => {
                self.checker.store_troubled_at = Some(self.now)
            }
            Fault::Flip(_) | Fault::Flaky(_) => self.checker.steps_since_loss = 0,
            Fault::Nan(_) | Fault::Miscompute(_) => self.checker.arithmetic_faults += 1,
            _ => {}
        }
    }

    pub(crate) fn check_election(&mut self, node: Node) {
        self.trace_summary(|_| "a new leader takes office".into());
        self.trace_event(|world| format!("{} leads", world.name(node)));
        self.checker.elected_at = self.now;
        self.checker.counts.elections += 1;
        self.checker.moments += 1;
    }

    /// Every coordinator reports every change, and repeats some after a restart. Most checks look
    /// only at the first report.
    pub(crate) fn check_change(&mut self, by: Node, log_id: LogId, change: &Change) {
        self.check_entry(by, log_id, change);
        if let Change::Committed { step, groups, .. } = change
            && self.checker.log.is_current(log_id)
        {
            self.check_commit(log_id, *step, groups);
        }
        if let Change::Skipped(skipped) = *change
            && self.checker.log.is_current(log_id)
        {
            self.check_skip(log_id, skipped);
        }
        if self.checker.latest != (log_id, self.process(by).life) {
            return;
        }
        self.trace_change(by, change);
        self.checker.moments += 1;
        match *change {
            Change::Committed { step, .. } | Change::Replayed { step } => {
                self.check_ancestor(step);
                self.check_spread();
                self.check_round(by, log_id, step);
                self.check_catalog(by);
                self.check_pins(by);
            }
            Change::Participants { ref left, .. } => self.check_participants(log_id, left),
            Change::Reviewed { .. } => self.checker.reviewed_by = log_id,
            Change::Fault { fault, .. } => self.check_blame(by, fault),
            Change::Restore { id, step } => {
                self.check_ancestor(step);
                self.checker.stops_outdated_until =
                    self.checker.stops_outdated_until.max(self.committed().previous());
                if log_id != self.checker.rewound_by {
                    self.check_restore(step);
                }
                (self.checker.restore, self.checker.position) =
                    (id, self.checker.replay.resumes_at(step));
            }
            Change::SkippedAbandonedSteps { id, step } => {
                self.checker.counts.abandoned_skips += 1;
                (self.checker.restore, self.checker.position) = (id, step);
            }
            Change::Plan(event) => self.check_plan_event(log_id, event),
            Change::Catalog(CatalogChange::Complete { step, ref shards }) => {
                self.check_holders(by, log_id, shards);
                self.check_checkpoint(
                    log_id,
                    step,
                    shards.iter().map(|placed| placed.shard).collect(),
                );
            }
            Change::Catalog(CatalogChange::Durable { step }) => self.check_durable(step),
            Change::Assigned { host, .. } | Change::Replacement { host, .. } => {
                self.checker.last_mentioned = self.named(&self.host_name(by, host));
            }
            Change::Ended(Ending::Finished(last)) => self.check_finish(last),
            Change::Diverged { step } => {
                self.breach(Rule::Log, format!("the replay of step {step} diverged"));
            }
            _ => {}
        }
        self.checker.add_bookmark(log_id);
    }
}
