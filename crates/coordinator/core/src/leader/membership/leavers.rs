//! The leaving hosts whose disks are needed, and what the status says of them.

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{Blocker, HostId, HostPhase, Now, Slot, Step};

use crate::{
    leader::View,
    run_state::{HostRecord, RunState},
};

const LOSS_SHOWN_FOR: Duration = Duration::from_secs(300);
const WARNINGS_MAX: usize = 8;
/// A replacement that is blocked in its set-up for this long has found no record to repeat it from.
const RECORD_WAIT_MAX: Duration = Duration::from_secs(5);

/// What the run needs a host's disk for.
#[derive(Clone, Copy, Debug)]
pub(crate) enum DiskUse {
    /// The host has not told this leader what it has.
    Unknown,
    /// It has shards of the checkpoint of this step, which too few other hosts have.
    Shards(Step),
    /// It has shards of the checkpoint of this step, which hosts are loading.
    Load(Step),
    /// It has stored sums up to this step, which the newest checkpoint does not include.
    Sums(Step),
    /// It has the last copy of a sum that a replay needs if the newest checkpoint is lost.
    FallbackSums,
}

#[derive(Debug, Default)]
pub(crate) struct Leavers {
    /// The hosts that stay only for their disks, and since when.
    pub waiting: BTreeMap<HostId, (Now, DiskUse)>,

    /// The hosts that had to go although their disks were needed, and when.
    pub unfinished: BTreeMap<HostId, (Now, DiskUse)>,
}

impl Leavers {
    pub fn wait(&mut self, now: Now, host: HostId, need: DiskUse) {
        self.waiting.entry(host).or_insert((now, need)).1 = need;
    }

    /// Whether the host stays only because its disk is needed. A restart cancels a drain before the
    /// list is next pruned.
    pub fn is_waiting(&self, view: View, host: HostId) -> bool {
        self.waiting.contains_key(&host) && view.is_leaving(host)
    }

    /// Forgets the hosts that have left, or that no longer want to.
    pub fn prune(&mut self, view: View) {
        self.waiting.retain(|&host, _| view.is_leaving(host) && !view.is_dismissed(host));
        self.unfinished.retain(|_, (at, _)| view.now < *at + LOSS_SHOWN_FOR);
    }

    /// What an operator should know, one sentence each.
    pub fn warnings(&self, run_state: &RunState) -> Vec<String> {
        let name = |host| &run_state.assignments().host(host).name;
        let waiting = self.waiting.iter().map(|(&host, (_, need))| {
            let until = match need {
                DiskUse::Unknown => "it has said what is on its disk".into(),
                DiskUse::Load(step) => {
                    return format!("{} stays until the run has loaded step {step}", name(host));
                }
                DiskUse::Shards(step) => format!("other hosts have its shards of step {step}"),
                DiskUse::Sums(step) => {
                    format!("a checkpoint replaces its stored sums, which go up to step {step}")
                }
                DiskUse::FallbackSums => {
                    "a second checkpoint replaces its stored sums, which needs another step".into()
                }
            };
            format!("{} stays until {until}; `spareline drain --force` lets it go", name(host))
        });
        let unfinished = self.unfinished.iter().map(|(&host, (_, need))| {
            let what = match need {
                DiskUse::Unknown => "whatever was on its disk".into(),
                DiskUse::Shards(step) | DiskUse::Load(step) => {
                    format!("shards of step {step} that were not yet copied")
                }
                DiskUse::Sums(step) => format!("a copy of the stored sums up to step {step}"),
                DiskUse::FallbackSums => "stored sums from before the newest checkpoint".into(),
            };
            format!("{} had to go at once, and took {what}", name(host))
        });
        unfinished.take(WARNINGS_MAX).chain(waiting.take(WARNINGS_MAX)).collect()
    }
}

/// Whether a quorum of groups has only live hosts that want to stay.
pub(crate) fn has_quorum_of_stayers(view: View) -> bool {
    let (spec, assignments) = (view.run_state.spec(), view.run_state.assignments());
    let stays = |host| view.is_alive(host) && !view.is_leaving(host);
    let is_whole =
        |&group: &_| spec.members(group).all(|it| assignments.holder(it).is_some_and(stays));
    spec.group_ids().filter(is_whole).count() >= view.quorum()
}

/// The slot of a leaving host whose successor cannot prepare while that group trains.
pub(crate) fn stuck_handover(view: View) -> Option<Slot> {
    let assignments = view.run_state.assignments();
    let is_stuck = |&(&slot, &host): &(&Slot, &HostId)| {
        let activity = view.activity(host);
        assignments.holder(slot).is_some_and(|it| view.is_unwanted(it))
            && view.run_state.participants().contains(slot.group)
            && (activity.phase, activity.waits_for) == (HostPhase::Init, Some(Blocker::Collective))
            && activity.blocked > RECORD_WAIT_MAX
    };
    assignments.replacements().iter().find(is_stuck).map(|(&slot, _)| slot)
}

/// The only group cannot be taken out for a successor, because no other has the state.
pub(crate) fn lone_group_warning(view: View) -> Option<String> {
    let slot = stuck_handover(view).filter(|_| view.run_state.spec().groups == 1)?;
    let assignments = view.run_state.assignments();
    Some(format!(
        "no spare can take over from {} while the only group trains; run `spareline stop --wait` \
         and start the job without that host",
        assignments.host(assignments.holder(slot)?).name
    ))
}

/// Names the drained hosts that keep their slots because the run cannot train without them.
pub(crate) fn quorum_warnings(view: View) -> Vec<String> {
    let assignments = view.run_state.assignments();
    let is_unreplaced = |slot| !assignments.replacements().contains_key(&slot);
    let drained = assignments.drained().iter().map(|&host| assignments.host(host));
    let drained = drained.filter(|it| it.slot().is_some_and(is_unreplaced));
    let warning = |it: &HostRecord| {
        format!("{} stays because the quorum needs its group; start another host", it.name)
    };
    let warnings: Vec<_> = drained.take(WARNINGS_MAX).map(warning).collect();
    if warnings.is_empty() || has_quorum_of_stayers(view) { Vec::new() } else { warnings }
}
