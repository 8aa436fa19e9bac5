//! What differs in a resize if the run reads a stream.
//!
//! A stream has no batch by position. Its hosts deal its shards out anew, and work out the place of each
//! from how many batches every group has used between the resizes. So after a resize the batches are
//! other ones, although they are made of the same samples.

use spareline_protocol::{GlobalBatch, Refusal, Step, StreamShards};

use super::RunState;

impl RunState {
    /// See [`spareline_protocol::Settings::stream_shards`].
    pub fn stream_shards(&self) -> Option<StreamShards> {
        self.plan.stream_shards
    }

    pub(super) fn note_stream_shards(&mut self, shards: Option<StreamShards>) {
        self.plan.stream_shards = shards;
        let wanted = self.plan.wanted_groups;
        self.plan.wanted_groups = wanted.filter(|&it| self.check_stream_resize(it).is_ok());
    }

    /// See [`spareline_protocol::Round::stream_resizes`].
    pub(super) fn stream_resizes(&self, step: Step) -> Vec<Vec<u64>> {
        if self.reads_a_stream() { self.plan.resizes.history(step) } else { Vec::new() }
    }

    /// The highest number that any group's reader has for its next batch. At each resize, all count on
    /// from the furthest.
    pub(super) fn furthest_batch_of_stream(&self) -> u64 {
        let reached = self.batches_after(self.committed());
        let used = self.plan.resizes.used(self.committed().next(), &reached);
        let deals = if used.is_empty() { vec![reached] } else { used };
        deals.iter().filter_map(|it| it.iter().max()).sum()
    }

    pub(super) fn check_stream_resize(&self, groups: u32) -> Result<(), Refusal> {
        if !self.reads_a_stream() || groups == self.spec.groups {
            return Ok(());
        }
        let Some(shards) = self.plan.stream_shards else {
            return Err(Refusal::new(
                format!("what is left of the run's stream cannot be dealt to {groups} groups"),
                "that needs spareline.Stream(build), with loaders that resume exactly from their \
                 state_dict, in a run that counts steps and not epochs",
            ));
        };
        let initial = self.spec.initial_groups();
        let (most, pieces) =
            (shards.groups.unwrap_or(initial), shards.pieces.saturating_mul(initial));
        if groups > most {
            return Err(Refusal::new(
                format!("the run's stream has shards for {most} groups, and not for {groups}"),
                "a run that may have to grow must begin with more, as in Stream(build, shards=N)",
            ));
        } else if self.spec.global_batch == GlobalBatch::Balanced && groups > pieces {
            return Err(Refusal::new(
                format!("the global batch can be shared out among {pieces} groups at most"),
                "ask for fewer groups",
            ));
        }
        Ok(())
    }

    /// The samples in a checkpoint that a rollback has abandoned may now be dealt in other batches, so
    /// no batches could be passed over in their place.
    pub(super) fn check_stream_rewind(&self, to: Step) -> Result<(), Refusal> {
        let is_given_back = self.steps.rollbacks().any(|it| it.to < to && to < it.step);
        if is_given_back && self.reads_a_stream() && self.plan.resizes.last_dealt_after() > to {
            return Err(Refusal::new(
                format!(
                    "a rollback has given back the batches of checkpoint {to}, and a resize has \
                     dealt the stream anew since, so they would be trained on twice"
                ),
                "start a new run from it with --from-store and --from-step",
            ));
        }
        Ok(())
    }

    /// Call this before an operator's rewind, whose own step then passes over the target's batches.
    ///
    /// To mark them as spent is not enough. A resize drops the marks, and a rollback to the rewind gives
    /// back all that later steps have passed over.
    pub(super) fn move_stream_past(&mut self, target: Step) {
        if self.plan.stream_shards.is_none() {
            return;
        }
        let last = self.committed();
        let [wanted, reached] = [target, last].map(|it| self.batches_after(it));
        for group in self.dealt_ids() {
            let [before, now] = [last, last.next()].map(|it| self.steps.skips_until(it, group));
            for _ in reached[group.index()] + now - before..wanted[group.index()] {
                self.steps.pass_over(group);
            }
        }
    }

    /// Their positions are now those of other samples. A bad sample comes up again, and is judged anew.
    pub(super) fn forget_spent_batches_of_stream(&mut self) {
        if self.reads_a_stream() {
            self.plan.spent_batches.clear();
        }
    }
}
