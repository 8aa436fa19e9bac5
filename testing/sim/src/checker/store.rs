//! The promises about checkpoints in the object store.

use spareline_coordinator_core::run_state::Tier;
use spareline_protocol::{Job, Step};

use crate::{record::verdict::Rule, state::node::Node, world::World};

impl World {
    /// A host's shard store has done a job, which may have published a manifest or swept some.
    pub(crate) fn check_store_job(&mut self, node: Node, job: &Job) {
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
            record.manifests.entry(manifest.step).or_insert(manifest.log_id);
        }
        if let Some((step, _)) = lost.filter(|_| !log.is_loss_accepted) {
            let what =
                format!("checkpoint {step}, which the log has lost, is swept from the store");
            self.breach(Rule::Erased, what);
        }
    }

    pub(super) fn check_durable(&mut self, step: Step) {
        if !self.store.manifests.contains(&step) && !self.checker.store.deleted.contains(&step) {
            self.breach(
                Rule::Checkpoint,
                format!("checkpoint {step} is durable without a manifest"),
            );
        }
        let mut shards = self.checker.checkpoints.get(&step).into_iter().flatten();
        let is_whole = shards.all(|shard| self.store.shards.contains(shard));
        self.checker.store.durable = is_whole.then_some(step);
    }

    /// A store that cannot be read for a while has lost nothing, so the log must keep listing it.
    pub(super) fn check_catalog(&mut self, by: Node) {
        let listed =
            self.run_state_of(by).and_then(|run_state| run_state.catalog().newest_in(Tier::Store));
        if let Some(step) =
            self.checker.store.durable.filter(|&step| {
                Some(step) > listed && self.checker.replay.ancestors().contains(&step)
            })
        {
            let what = format!("checkpoint {step} is retired, though the store has all of it");
            self.breach(Rule::Checkpoint, what);
        }
    }
}
