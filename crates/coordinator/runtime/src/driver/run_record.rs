//! Keeps the run's record in the store up to date with the log's rewinds and divergences, and
//! marks there how far the log has come.
//!
//! `export` and `--from-store` learn from that record which checkpoints to pass over. Hosts write
//! it too, since coordinators may not see the store. But a run that has stopped has no hosts.

use std::time::Duration;

use spareline_coordinator_core::{machine::Event, run_state::RecordState};
use spareline_protocol::RunRecord;
use tokio::time::Instant;

use super::{Driver, Instance};

const RETRY_AFTER: Duration = Duration::from_secs(1);
const MARK_EVERY: Duration = Duration::from_secs(5);

impl Driver {
    /// Has the store show the latest commit, so that it vetoes a log which lacks that. A mere look
    /// at a run that has ended leaves its backups valid.
    pub(super) fn mark_progress(&mut self) {
        let Ok(Instance { coordinator, .. }) = &self.instance else { return };
        let leading = coordinator.leader().and(coordinator.run_state());
        if self.marked_at.is_none_or(|at| at.elapsed() >= MARK_EVERY)
            && let Some(run_state) = leading.filter(|it| it.ending().is_none())
            && let Some(stored) = self.startup.stored.iter().find(|it| it.id == run_state.run())
            && let replica = coordinator.replica().status()
            // An entry of an earlier term may be in a clone's log too.
            && replica.commit.term == replica.term
            && !stored.log_ids.contains(&replica.commit)
            && let Some(store) = &self.startup.store
        {
            store.mark(stored, (replica.commit, run_state.committed()));
            self.marked_at = Some(Instant::now());
        }
    }

    /// Has the record written if this coordinator leads, and the store's lacks a revision or has one
    /// that `accept-loss` gave up. Once a read shows the right record, the log is told.
    pub(super) async fn update_run_record(&mut self) {
        let Ok(instance) = &self.instance else { return };
        let leading = instance.coordinator.leader().and(instance.coordinator.run_state());
        let (Some(run_state), Some(store)) = (leading, &self.startup.store) else { return };
        let stored = self.startup.stored.iter().find(|it| it.id == run_state.run());
        let (rewinds, divergences) =
            (run_state.steps().rewinds(), run_state.catalog().divergences());
        let has_all = |it: &RunRecord| {
            (&it.rewinds, it.positions.len()) == (rewinds, rewinds.0.len())
                && it.divergences == divergences
        };
        let is_right = stored.map(|it| it.record.as_ref().is_some_and(has_all));
        let is_outdated = run_state.catalog().record() == RecordState::Outdated;
        let task = (is_right, run_state.catalog().record_revision());
        let is_repeated = |(last, at)| last == task && Instant::now() < at + RETRY_AFTER;
        if !is_outdated && is_right != Some(false) || self.record_task.is_some_and(is_repeated) {
            return;
        }
        self.record_task = Some((task, Instant::now()));
        if is_right == Some(true) {
            self.feed(Event::Recorded { revision: task.1 }).await;
        } else {
            // This entry is of the leader's own term, and so later than any that was given up.
            let log_id = instance.coordinator.replica().status().commit;
            store.amend(run_state.record(log_id));
        }
    }
}
