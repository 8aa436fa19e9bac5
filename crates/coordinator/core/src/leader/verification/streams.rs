//! The streams that cannot be read up to their groups' next batches.
//!
//! Every later batch lies behind the same sample, and a cache can make an outage look like a bad
//! sample. So nothing is skipped and nothing halts: the group tries again, and an operator is told.
//!
//! A new leader learns of them at the next try.

use std::collections::BTreeMap;

use spareline_protocol::{GroupId, HostPhase, ScriptActivity, ScriptError};

use crate::{
    leader::View,
    run_state::{Evidence, Fault, RunState},
};

/// By group, the batch that it could not reach, and what its stream does instead.
#[derive(Default)]
pub(super) struct StuckStreams(BTreeMap<GroupId, (u64, String)>);

impl StuckStreams {
    pub fn note(&mut self, run_state: &RunState, error: &ScriptError) {
        let ScriptError { during, message, host, .. } = error;
        if let ScriptActivity::Stream { group, is_caught } = *during {
            let what = if is_caught { "keeps raising" } else { "ends its process with" };
            self.insert(run_state, group, format!("{what} `{message}`, last on {host}"));
        }
    }

    /// Call this before the faults are applied.
    pub fn note_faults(&mut self, view: View, faults: &[Fault]) {
        for fault in faults.iter().filter(|_| view.run_state.reads_a_stream()) {
            if let Evidence::Overdue { phase: HostPhase::LoadBatch, .. } = fault.evidence
                && let Some(group) = view.group(fault.host)
            {
                let of = view.run_state.batches_in_hand(group).pop().unwrap_or(group);
                self.insert(view.run_state, view.run_state.batch_in(of).0, "takes too long".into());
            }
        }
    }

    fn insert(&mut self, run_state: &RunState, group: GroupId, what: String) {
        if group.0 < run_state.spec().groups {
            self.0.insert(group, (run_state.next_batch(group), what));
        }
    }

    pub fn warnings(&self, run_state: &RunState) -> impl Iterator<Item = String> {
        let stuck = self.0.iter().filter(|&(&group, &(batch, _))| {
            run_state.ending().is_none() && run_state.next_batch(group) == batch
        });
        stuck.map(|(group, (batch, what))| {
            format!(
                "on the way to its batch {batch}, the stream of {group} {what}. Nothing is skipped, \
                 and it is tried again until the sample or the source is repaired"
            )
        })
    }
}
