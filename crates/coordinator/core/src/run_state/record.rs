//! What the store must know of the log, beyond the manifests.

use spareline_protocol::{DataPosition, LogId, RunProgress, RunRecord, Step};

use super::RunState;

impl RunState {
    /// The run's record, as of the entry `log_id`.
    pub fn record(&self, log_id: LogId) -> RunRecord {
        let rewinds = self.steps.rewinds().clone();
        RunRecord {
            positions: rewinds.0.iter().map(|it| self.data_position(it.step)).collect(),
            rewinds,
            divergences: self.catalog.divergences().to_vec(),
            log_id: Some(log_id),
            ..RunRecord::new(self.run(), &self.spec)
        }
    }

    /// What the manifest of this step's checkpoint says, or will say. `None` without a checkpoint.
    pub fn progress(&self, step: Step) -> Option<RunProgress> {
        self.catalog.get(step).map(|_| RunProgress {
            updates: self.updates_after(step),
            seed: self.spec.seed,
            data: self.data_position(step),
        })
    }

    fn data_position(&self, step: Step) -> DataPosition {
        if let Some(rollback) = self.steps.rollbacks().find(|it| it.step == step) {
            return self.data_position(rollback.to);
        }
        let reached = self.batches_after(step);
        let undealt = self.undealt_batches(step, &reached);
        let used_batches = self.used_batches(step, &reached);
        let next_batches = if undealt.is_empty() { reached } else { undealt };
        DataPosition { next_batches, used_batches }
    }
}
