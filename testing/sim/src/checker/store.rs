//! The promises about checkpoints in the object store.

use spareline_protocol::{Job, Step};

use crate::{
    record::{ledger::Promise, verdict::Rule},
    state::node::Node,
    world::World,
};

impl World {
    /// A host's shard store has done a job, which may have published a manifest or swept some.
    pub(crate) fn check_store_job(&mut self, node: Node, job: &Job, is_done: bool) {
        // As in the real store, a record never replaces a later one.
        if let (Job::Record { record, .. }, true) = (job, is_done)
            && record.log_id >= self.checker.store.log_id
        {
            self.checker.store.log_id = record.log_id;
            self.checker.store.rewinds = record.rewinds.0.len();
            self.checker.store.loss = record.divergences.iter().rfind(|it| it.is_loss).cloned();
        }
        // A run from the store goes on with these batches.
        if let Job::Publish { manifest, .. } = job
            && let Some(due) = self.checker.replay.batches_after(manifest.step)
            && manifest.next_batches().get(..due.len()) != Some(due)
        {
            let (step, batches) = (manifest.step, manifest.next_batches());
            self.breach_promise(format!("the manifest of step {step} goes on with {batches:?}"));
        }
        let (record, log) = (&mut self.checker.store, &self.checker.log);
        let heard = self.hosts[node.0].disk.log_id().unwrap_or_default();
        let is_on_other_branch =
            |log_id| ![log_id, heard].contains(&log.branches.common(log_id, heard));
        let swept = record.manifests.extract_if(.., |step, _| !self.store.manifests.contains(step));
        let lost = swept.filter(|&(_, log_id)| is_on_other_branch(log_id)).last();
        if let Job::Publish { manifest, .. } = job
            && self.store.published.get(&manifest.step) == Some(&manifest.id())
            && self.store.manifests.contains(&manifest.step)
        {
            record.manifests.insert(manifest.step, manifest.log_id);
        }
        if let Some((step, _)) = lost.filter(|_| !log.is_loss_accepted) {
            let what =
                format!("checkpoint {step}, which the log has lost, is swept from the store");
            self.breach(Rule::Erased, what);
        }
    }

    /// Whether the store tells `export` and `--from-store` of every rewind and rollback.
    pub(crate) fn are_rewinds_recorded(&self) -> bool {
        self.shape.spec.store.is_none()
            || self.checker.store.rewinds == self.checker.replay.rewinds().len()
    }

    /// Whether the store marks every checkpoint of another log as given up, and none that this log
    /// has confirmed there.
    pub(crate) fn is_loss_recorded(&self) -> bool {
        let Some(loss) = &self.checker.store.loss else { return false };
        let is_marked_rightly = |step: &Step| {
            let (log_id, id) = (self.store.log_ids[step], self.store.published[step]);
            let is_marked = log_id < loss.log_id && !loss.kept.contains(&id);
            let is_owed =
                self.checker.ledger.get(*step).is_some_and(|it| it.in_store == Promise::Kept);
            if self.checker.log.is_current(log_id) { !(is_marked && is_owed) } else { is_marked }
        };
        self.store.manifests.iter().all(is_marked_rightly)
    }

    pub(super) fn check_durable(&mut self, step: Step) {
        if !self.store.manifests.contains(&step) && !self.checker.store.deleted.contains(&step) {
            self.breach(
                Rule::Checkpoint,
                format!("checkpoint {step} is durable without a manifest"),
            );
        }
        let now = self.now;
        self.write_ledger(|ledger, spec| ledger.confirm_durable(spec, step, now));
    }
}
