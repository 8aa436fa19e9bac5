//! The batches whose passes have missed a deadline.
//!
//! One late pass does not show whether its machine is slow or its batch is long. So a host's first
//! lateness is put down to the batch, and counts against the host only once it has followed it:
//!
//! - Its group returns by a trial on another group's batch, under the usual deadline. A slow or hung
//!   host is late with that one too.
//! - The late batch then gets `late_max_s`. If it is done in the usual time, it was not the cause.
//! - Each late pass that comes to an end gets the next try more time, until the batch is trained.
//!
//! A batch whose passes hang is left to the leader's `fatal_batches`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use spareline_protocol::{GroupId, GroupSet, HostId, HostPhase};

use crate::run_state::{Cause, Evidence, Fault};

/// By the group whose next batch it is, the hosts that have been late with it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LateBatches(BTreeMap<GroupId, Vec<LatePass>>);

/// A host's first lateness with a batch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LatePass {
    /// The host, and the deadline that it has missed.
    pub fault: Fault,
    /// How many faults have been counted against the host since.
    pub later_faults: u32,
    /// The latest deadline that the host's present process has missed with the batch.
    #[serde(default)]
    pub latest: Option<Evidence>,
}

impl LateBatches {
    /// The groups whose next batches have been late.
    pub fn groups(&self) -> GroupSet {
        self.0.keys().copied().collect()
    }

    /// Whether no batch has been late.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The late passes over this group's next batch.
    pub fn passes(&self, of: GroupId) -> &[LatePass] {
        self.0.get(&of).map_or(&[], Vec::as_slice)
    }

    /// Whether the host has been late with a batch that is yet to be used.
    pub fn has_been_late(&self, host: HostId) -> bool {
        self.0.values().flatten().any(|it| it.fault.host == host)
    }

    /// Takes in a fault of a host of `group`, which was working on these groups' batches. Returns
    /// whether it is put down to them. A host that has been late already is excused only for its own.
    pub(crate) fn excuse(
        &mut self,
        fault: Fault,
        group: Option<GroupId>,
        batches: &[GroupId],
    ) -> bool {
        let is_new = |of| self.passes(of).iter().all(|it| it.fault.host != fault.host);
        let is_own = group.is_some_and(|it| batches == [it] && is_new(it));
        let is_excused = fault.is_late_pass()
            && !batches.is_empty()
            && (is_own || !self.has_been_late(fault.host));
        if is_excused {
            for &of in batches {
                self.0.entry(of).or_default().push(LatePass {
                    fault,
                    later_faults: 0,
                    latest: None,
                });
            }
        } else {
            let passes = self.0.values_mut().flatten().filter(|it| it.fault.host == fault.host);
            passes.for_each(|it| it.later_faults += 1);
        }
        if fault.is_late_pass() {
            let passes = self.0.iter_mut().filter(|it| batches.contains(it.0)).flat_map(|it| it.1);
            for pass in passes.filter(|it| it.fault.host == fault.host) {
                pass.latest = Some(fault.evidence);
            }
        }
        is_excused
    }

    /// A pass that went with its process might never have ended.
    pub(crate) fn note_new_process(&mut self, host: HostId) {
        let passes = self.0.values_mut().flatten().filter(|it| it.fault.host == host);
        passes.for_each(|it| it.latest = None);
    }

    /// The passes over those of these groups' batches that have been late more than once.
    pub(crate) fn of_long_batches(&self, groups: &GroupSet) -> impl Iterator<Item = &LatePass> {
        let is_repeated = |it: &LatePass| it.latest.is_some_and(|last| last != it.fault.evidence);
        let long = self.0.iter().filter(move |it| {
            groups.contains(*it.0) && (it.1.len() > 1 || it.1.iter().any(is_repeated))
        });
        long.flat_map(|it| it.1)
    }

    /// Forgets the batches of the groups that pass the test, and returns their passes.
    pub(crate) fn settle(&mut self, is_over: impl Fn(GroupId) -> bool) -> Vec<LatePass> {
        self.0.extract_if(.., |&group, _| is_over(group)).flat_map(|it| it.1).collect()
    }
}

impl Fault {
    /// Whether a pass has missed its deadline, and nothing says yet that it would never have ended.
    pub fn is_late_pass(&self) -> bool {
        matches!(self.cause, Cause::Late | Cause::Stuck)
            && matches!(self.evidence, Evidence::Overdue { phase: HostPhase::Compute, .. })
    }
}
