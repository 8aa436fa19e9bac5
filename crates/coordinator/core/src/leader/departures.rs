//! When a host that training no longer needs may take its disk away.
//!
//! The scheduler finds the leaving hosts whose *state* the run can do without. Such a host is
//! dismissed once no checkpoint needs its shards, and a checkpoint has made its stored sums
//! needless. A machine that must go now goes anyway, and the status says what it took along.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use spareline_protocol::{HostId, Now, Refusal, Step};

use super::{Leader, Presence, View};
use crate::run_state::{RunState, Tier};

/// How long a host that has had a SIGTERM is kept for the sake of its disk. Schedulers usually
/// kill it after 30 s.
const SIGTERM_WAIT_MAX: Duration = Duration::from_secs(10);
const LOSS_SHOWN_FOR: Duration = Duration::from_secs(300);
const WARNINGS_MAX: usize = 8;

/// What the run needs a host's disk for.
#[derive(Clone, Copy, Debug)]
enum DiskUse {
    /// The host has not told this leader what it has.
    Unknown,
    /// It has shards of the checkpoint of this step, which too few other hosts have.
    Shards(Step),
    /// It has stored sums up to this step, which the newest checkpoint does not include.
    Sums(Step),
}

#[derive(Debug, Default)]
pub(super) struct Departures {
    /// The hosts that stay only for their disks, and since when.
    waiting: BTreeMap<HostId, (Now, DiskUse)>,
    /// The hosts that the open proposal dismisses. No save may count on their disks any more.
    pub going: BTreeSet<HostId>,
    /// The hosts that had to go although their disks were needed, and when.
    unfinished: BTreeMap<HostId, (Now, DiskUse)>,
}

impl Departures {
    /// Whether the host stays only because its disk is needed.
    pub fn is_waiting(&self, host: HostId) -> bool {
        self.waiting.contains_key(&host)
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
                DiskUse::Shards(step) => format!("other hosts have its shards of step {step}"),
                DiskUse::Sums(step) => {
                    format!("a checkpoint replaces its stored sums, which go up to step {step}")
                }
            };
            format!("{} stays until {until}; `spareline drain --force` lets it go", name(host))
        });
        let unfinished = self.unfinished.iter().map(|(&host, (_, need))| {
            let what = match need {
                DiskUse::Unknown => "whatever was on its disk".into(),
                DiskUse::Shards(step) => format!("shards of step {step} that were not yet copied"),
                DiskUse::Sums(step) => format!("a copy of the stored sums up to step {step}"),
            };
            format!("{} had to go at once, and took {what}", name(host))
        });
        unfinished.take(WARNINGS_MAX).chain(waiting.take(WARNINGS_MAX)).collect()
    }
}

impl Leader {
    /// Those of `leavers` that may be dismissed now. It asks for a save if the others need one.
    pub(super) fn release_disks(
        &mut self,
        now: Now,
        run_state: &RunState,
        leavers: Vec<HostId>,
    ) -> Vec<HostId> {
        if leavers.is_empty() {
            return leavers;
        }
        let view = self.sessions.view(now, run_state);
        let mut needs = BTreeMap::new();
        for &host in &leavers {
            if view.presence(host) == Presence::Awaited
                || view.is_alive(host) && !self.sum_holders.has_reported(view, host)
            {
                needs.insert(host, DiskUse::Unknown);
            } else if let Some(step) = self.sum_holders.last_needed_on(view, host) {
                needs.insert(host, DiskUse::Sums(step));
                if self.sum_holders.is_new_save(run_state, step) {
                    self.checkpoint_manager.request_save();
                }
            }
        }
        let must_go = |host: &HostId| {
            let has_waited = |(since, _): &(Now, _)| now >= *since + SIGTERM_WAIT_MAX;
            run_state.assignments().host(*host).is_forced_out
                || view.session(*host).report.leaving
                    && self.departures.waiting.get(host).is_some_and(has_waited)
        };
        let forced: BTreeSet<_> = leavers.iter().copied().filter(must_go).collect();
        let free = leavers.iter().filter(|&it| forced.contains(it) || !needs.contains_key(it));
        let free = free.copied().collect();
        let shards =
            self.with_cluster(now, run_state, |it, cluster| it.needed_disks(cluster, &free));
        needs.extend(shards.into_iter().map(|(host, step)| (host, DiskUse::Shards(step))));

        // A host that must go takes a copy along that the others have counted on, so they wait.
        let is_free = |host: &HostId| forced.is_empty() && !needs.contains_key(host);
        let going: Vec<_> =
            leavers.into_iter().filter(|it| forced.contains(it) || is_free(it)).collect();
        for (host, need) in needs {
            if forced.contains(&host) {
                self.departures.unfinished.insert(host, (now, need));
            } else {
                self.departures.waiting.entry(host).or_insert((now, need)).1 = need;
            }
        }
        going
    }
}

/// A run that has ended copies nothing, so it refuses to give up a disk that a checkpoint needs.
pub(super) fn check_drain(run_state: &RunState, host: HostId) -> Result<(), Refusal> {
    let mut at_risk = run_state.catalog().in_tier(Tier::Disks).filter(|checkpoint| {
        !checkpoint.is_durable() && checkpoint.shards.iter().any(|it| it.holders.contains(&host))
    });
    let Some(checkpoint) = at_risk.next_back().filter(|_| run_state.ending().is_some()) else {
        return Ok(());
    };
    let name = &run_state.assignments().host(host).name;
    Err(Refusal::new(
        format!("the run has ended, and the checkpoint of step {} needs {name}", checkpoint.step),
        "keep that host's folder, or resume the run and drain the host then",
    ))
}
