//! Checks what the nodes do against the promises. The checker replays the log by itself to know the
//! right state.

mod blocks;
mod checkpoints;
mod conduct;
mod ledger;
mod log;
mod owed;
mod plan;
mod restores;
mod rollbacks;
mod steps;
mod store;
mod sums;

use spareline_coordinator_core::run_state::{CatalogChange, Change};
use spareline_protocol::{Ending, LogId, RefusalKind, Step};

pub use self::checkpoints::are_apart;
use crate::{
    record::{
        ledger::{Confirmed, Promise},
        verdict::{Breach, Counts, Rule},
    },
    state::{fault::Fault, node::Node},
    time::Time,
    world::World,
};

/// How many steps after its own a sum is still looked for among the listed ones.
const LATE_SUMS_MAX: u64 = 4;

fn is_arithmetic(fault: &Fault) -> bool {
    matches!(
        fault,
        Fault::Nan(_)
            | Fault::Miscompute(_)
            | Fault::MiscomputeAlike(_)
            | Fault::Scale(..)
            | Fault::Noisy(_)
            | Fault::Erratic(_)
            | Fault::Drifting(_)
            | Fault::Parting(_)
            | Fault::Wobbling(_)
    )
}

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
        // The spread is judged only at commits, and a fault may have come and gone between two.
        self.checker.crowded = None;
        for node in fault.victims() {
            self.processes[node.0].calm_since = self.now;
            if fault.disturbs_coordinator() {
                self.processes[node.0].disturbed_at = Some(self.now);
            }
        }
        match *fault {
            Fault::StoreDown | Fault::StoreAbsent => {
                self.checker.store_troubled_at = Some(self.now)
            }
            Fault::Flip(_) | Fault::Flaky(_) => self.checker.steps_since_loss = 0,
            _ if is_arithmetic(fault) => {
                self.checker.arithmetic_faults += 1;
                self.checker.steps_since_arithmetic_fault = 0;
            }
            _ => {}
        }
    }

    pub(crate) fn check_election(&mut self, node: Node) {
        self.trace_summary(|_| "a new leader takes office".into());
        self.trace_event(|world| format!("{} leads", world.name(node)));
        self.checker.counts.elections += 1;
        self.checker.elected_at = self.now;
        self.checker.moments += 1;
    }

    /// Every coordinator reports every change, and repeats some after a restart. Most checks look
    /// only at the first report.
    pub(crate) fn check_change(&mut self, by: Node, log_id: LogId, change: &Change) {
        self.check_entry(by, log_id, change);
        if let Change::Committed { step, groups, .. } = change
            && self.checker.log.is_current(log_id)
        {
            self.check_commit(by, log_id, *step, groups);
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
        // A decision is judged by what its leader could know when it proposed the entry.
        let proposal = self.checker.log.proposals.get(&log_id);
        self.checker.latest_proposer = proposal.map(|it| it.by);
        let decided_at = proposal.map_or(Time::ZERO, |it| it.at);
        self.checker.orders.close_lost_before(decided_at);
        self.note_lack_of_disk(by);
        match *change {
            Change::Committed { step, .. } | Change::Replayed { step } => {
                self.check_ancestor(step);
                if matches!(change, Change::Committed { .. }) {
                    let rollbacks = &mut self.checker.rollbacks;
                    (rollbacks.is_ordered, rollbacks.blocked_at) = (false, None);
                }
                self.checker.steps_since_arithmetic_fault += 1;
                self.check_spread();
                self.check_round(by, log_id, step);
                self.check_listing(by, log_id);
                self.note_stored_sums(by, log_id, Step(step.0.saturating_sub(LATE_SUMS_MAX)));
                match change {
                    Change::Committed { .. } => {
                        self.check_sums_at_commit(by, step);
                        self.check_sum_is_stored(by, step.previous());
                        self.check_nothing_is_owed(step.previous());
                    }
                    _ => self.check_replayed(step, decided_at),
                }
            }
            Change::Participants { generation, ref participants, ref left, .. } => {
                self.checker.has_ended &= participants.is_empty();
                (self.checker.generation, self.checker.participants) =
                    (generation, participants.clone());
                self.check_participants(log_id, left);
            }
            Change::Debt { step, how } => self.check_settlement(log_id, step, how),
            Change::Dismissed(host) => self.check_dismissal(by, host, decided_at),
            Change::Reviewed { .. } => self.checker.reviewed_by = log_id,
            Change::Fault { fault, slot, .. } => self.check_blame(by, fault, slot),
            Change::Restore { id, step } => {
                self.check_ancestor(step);
                self.checker.stops_outdated_until =
                    self.checker.stops_outdated_until.max(self.committed().previous());
                if log_id != self.checker.rewound_by {
                    self.check_restore(step, decided_at);
                }
                self.note_stored_sums(by, log_id, step);
                self.checker.restored_at = decided_at;
                (self.checker.restore, self.checker.position) =
                    (id, self.checker.replay.resumes_at(step));
            }
            Change::SkippedAbandonedSteps { id, step } => {
                self.checker.counts.abandoned_skips += 1;
                (self.checker.restore, self.checker.position) = (id, step);
            }
            Change::Plan(event) => self.check_plan_event(log_id, event, decided_at),
            Change::Impasse(_) => drop(self.checker.rollbacks.blocked_at.get_or_insert(decided_at)),
            Change::RollbackOrdered => self.checker.rollbacks.is_ordered = true,
            Change::Catalog(CatalogChange::Complete { step, ref shards }) => {
                self.check_holders(by, log_id, shards);
                let is_stopping = self.may_be_last_save(by, shards, decided_at);
                self.check_checkpoint(log_id, step, shards, is_stopping);
            }
            Change::Catalog(CatalogChange::Durable { step }) => self.check_durable(step),
            Change::Assigned { host, .. } | Change::Replacement { host, .. } => {
                self.checker.last_mentioned = self.named(&self.host_name(by, host));
            }
            Change::Ended(ref ending) => {
                if ending.is_clean() {
                    self.check_sum_was_awaited(by, self.committed(), "the run ends");
                }
                self.check_end(ending)
            }
            Change::Resumed => (self.checker.is_halted, self.checker.finished_at) = (false, None),
            Change::Reopened if self.checker.is_halted && !self.checker.log.was_over_budget() => {
                self.breach(Rule::Restart, "a halted run goes on by itself".into());
            }
            _ => {}
        }
        self.note_lack_of_room(by);
        if matches!(change, Change::Assigned { .. } | Change::Participants { .. }) {
            self.check_blocks(by);
        }
        self.checker.add_bookmark(log_id);
    }

    fn check_end(&mut self, ending: &Ending) {
        match ending {
            Ending::Finished(last) => self.check_finish(*last),
            // The comparison of new processes sees a changed script even if every sum is loaded.
            Ending::Failed(refusal) if self.is_change_seen(&refusal.cause) => {
                self.checker.counts.halts += 1;
                (self.checker.is_halted, self.checker.has_halted_for_data) = (true, true);
            }
            Ending::Failed(refusal) if refusal.kind == RefusalKind::BadData => {
                self.checker.counts.halts += u64::from(self.checker.expects_halt);
                self.check_halt_for_data(&refusal.cause);
            }
            Ending::Failed(_) if self.checker.expects_halt => self.checker.counts.halts += 1,
            Ending::Failed(refusal)
                if matches!(refusal.kind, RefusalKind::Halted | RefusalKind::BadScript) =>
            {
                self.checker.counts.halts += 1;
                self.checker.is_halted = true;
                self.check_halted_replay(&refusal.cause);
            }
            _ => {}
        }
        // A stop whose store lacks the step fails, and confirms nothing.
        let is_kept =
            |it: &&Confirmed| self.shape.spec.store.is_none() || it.in_store != Promise::None;
        let saved = self.checker.ledger.ancestors().next().filter(is_kept).map(|it| it.step);
        if ending.is_clean() && saved == Some(self.committed())
            || matches!(ending, Ending::Finished(_))
        {
            self.checker.rollbacks.confirmed = self.committed();
        }
        self.checker.has_ended = true;
        self.checker.stops.insert(self.committed());
        self.checker.dismissed.extend(self.processes.iter().map(|process| process.life));
    }
}
