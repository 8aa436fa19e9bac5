//! Checks what nodes do against the promises, by a replay of the log that is the judge's own.

mod checkpoints;
mod conduct;
mod log;
mod steps;
mod store;

use spareline_coordinator_core::ledger::{CatalogChange, Change};
use spareline_protocol::{Mark, Step};

use crate::{
    record::verdict::{Breach, Rule},
    state::{fault::Fault, process::Node},
    world::World,
};

impl World {
    pub(crate) fn breach(&mut self, rule: Rule, what: String) {
        if rule.outlasts_a_fork() || !self.judge.log.has_forked() {
            self.judge.breach.get_or_insert(Breach { rule, at: self.now, what });
        }
    }

    pub(crate) fn verdict(&self) -> Result<(), Breach> {
        self.judge.breach.clone().map_or(Ok(()), Err)
    }

    /// The last step that any coordinator has seen committed.
    pub fn committed(&self) -> Step {
        self.judge.committed()
    }

    /// A fault begins or ends.
    pub(crate) fn judge_fault(&mut self, fault: &Fault) {
        self.judge.troubled_at = Some(self.now);
        fault.victims().into_iter().for_each(|node| self.processes[node.0].calm_since = self.now);
        match *fault {
            Fault::StoreDown | Fault::StoreAbsent => self.judge.store_troubled_at = Some(self.now),
            Fault::Flip(_) | Fault::Flaky(_) => self.judge.steps_since_loss = 0,
            Fault::Nan(_) => self.judge.has_seen_nans = true,
            _ => {}
        }
    }

    pub(crate) fn judge_election(&mut self, node: Node) {
        self.trace_story(|_| "a new leader takes office".into());
        self.trace_event(|world| format!("{} leads", world.name(node)));
        self.judge.elected_at = self.now;
        self.judge.counts.elections += 1;
        self.judge.moments += 1;
    }

    /// Every coordinator reports every change, and some again after a restart.
    pub(crate) fn judge_change(&mut self, by: Node, mark: Mark, change: &Change) {
        self.judge_entry(mark, change);
        if let Change::Committed { step, groups, .. } = change
            && self.judge.log.is_replayed(mark)
        {
            self.judge_commit(mark, *step, groups);
        }
        let (life, (latest, first)) = (self.process(by).life, self.judge.latest);
        if mark < latest || mark == latest && life != first {
            return;
        }
        self.judge.latest = (mark, life);
        self.trace_change(by, change);
        if self.judge.log.has_forked() {
            return;
        }
        self.judge.moments += 1;
        match *change {
            Change::Committed { step, .. } | Change::Replayed { step } => {
                self.judge_spread();
                self.judge_round(by, mark, step);
                self.judge_catalog(by);
            }
            Change::Roster { ref left, .. } => self.judge_roster(mark, left),
            Change::Fault { fault, .. } => self.judge_blame(by, fault),
            Change::Restore { id, step } => {
                self.judge_restore(step);
                (self.judge.restore, self.judge.position) = (id, step);
            }
            Change::Catalog(CatalogChange::Complete { step, ref shards }) => {
                self.judge_holders(by, mark, shards);
                self.judge_checkpoint(step, shards.iter().map(|placed| placed.shard).collect());
            }
            Change::Catalog(CatalogChange::Durable { step }) => self.judge_durable(step),
            Change::Seated { host, .. } | Change::Understudy { host, .. } => {
                self.judge.last_mentioned = self.named(&self.host_name(by, host));
            }
            Change::Diverged { step } => {
                self.breach(Rule::Log, format!("the replay of step {step} diverged"));
            }
            _ => {}
        }
    }
}
