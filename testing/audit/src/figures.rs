//! The figures of a run, and a scenario's expectations of them.

use serde::Serialize;

use crate::{
    checks::Evidence,
    log::Log,
    record::Kind,
    run::{Expect, Run},
    timeline::Timeline,
};

#[derive(Clone, Debug, Serialize)]
pub struct Figures {
    /// The fraction of the ideal throughput that was reached. It is 0 if a promise broke, and
    /// `None` without an ideal step, a second commit or clocks that agree.
    pub goodput: Option<f64>,
    /// The longest gap between commits, or from the last to the end, less the median gap.
    pub longest_stall_s: f64,
    pub restores: u64,
    /// The distinct batches that were skipped.
    pub skipped: u64,
    pub checkpoint_age: CheckpointAge,
    /// The last step in the log.
    pub steps: u64,
    pub groups_at_end: u32,
    /// From the first commit to the end of the run.
    pub duration_s: f64,
    pub ideal_step_s: Option<f64>,
    pub median_gap_s: f64,
    /// The time from launch to the first commit.
    pub first_commit_s: Option<f64>,
    /// Stale or fenced contributions and votes that were refused.
    pub rejected: u64,
    pub resyncs: u64,
    pub resync_bytes: u64,
}

/// How many steps the newest checkpoint of each tier lagged behind, at its worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct CheckpointAge {
    /// Complete checkpoints, on two hosts' disks.
    pub disks: u64,
    /// `None` if no checkpoint reached the durable store.
    pub store: Option<u64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Expectation {
    pub name: &'static str,
    /// `at most`, `at least` or `exactly`.
    pub relation: &'static str,
    pub expected: f64,
    pub actual: f64,
    pub met: bool,
}

impl Figures {
    pub(crate) fn new(
        &Evidence { run, record, log, timeline, .. }: &Evidence,
        sound: bool,
    ) -> Self {
        let commits = &timeline.commits;
        let kinds = || record.events().map(|(_, event)| &event.kind);
        let transfers = kinds().filter_map(|kind| match kind {
            Kind::Resynced { bytes, .. } if *bytes > 0 => Some(*bytes),
            _ => None,
        });
        let transfers: Vec<u64> = transfers.collect();
        let store_age = commits.iter().map(|commit| commit.store_age).max();
        Figures {
            goodput: goodput(run, log, timeline).map(|goodput| if sound { goodput } else { 0.0 }),
            longest_stall_s: (0..commits.len())
                .map(|gap| timeline.stall_s(gap))
                .fold(0.0, f64::max),
            restores: log.restores.len() as u64,
            skipped: log.skipped.len() as u64,
            checkpoint_age: CheckpointAge {
                disks: commits.iter().map(|commit| commit.disk_age).max().unwrap_or(0),
                store: store_age.filter(|_| !log.durable.is_empty()),
            },
            steps: log.head(),
            groups_at_end: log
                .commits
                .values()
                .next_back()
                .map_or(0, |last| last.groups.len() as u32),
            duration_s: timeline.duration_s(),
            ideal_step_s: run.ideal_step_s(),
            median_gap_s: timeline.median_gap_s,
            first_commit_s: run.launched_t.zip(commits.first()).map(|(t, first)| first.t - t),
            rejected: kinds().filter(|kind| matches!(kind, Kind::Rejected {})).count() as u64,
            resyncs: transfers.len() as u64,
            resync_bytes: transfers.into_iter().fold(0, u64::saturating_add),
        }
    }

    pub(crate) fn against(&self, expect: &Expect) -> Vec<Expectation> {
        type Relation = (&'static str, fn(&f64, &f64) -> bool);
        const AT_MOST: Relation = ("at most", f64::le);
        const AT_LEAST: Relation = ("at least", f64::ge);
        const EXACTLY: Relation = ("exactly", f64::eq);
        let count = |count: Option<u64>| count.map(|count| count as f64);
        let age = self.checkpoint_age.disks as f64;
        let groups = expect.groups_at_end.map(f64::from);
        let rows = [
            ("goodput", AT_LEAST, expect.goodput, self.goodput.unwrap_or(0.0)),
            ("longest_stall_s", AT_MOST, expect.longest_stall_s, self.longest_stall_s),
            ("checkpoint_age", AT_MOST, count(expect.checkpoint_age), age),
            ("restores", EXACTLY, count(expect.restores), self.restores as f64),
            ("skipped", EXACTLY, count(expect.skipped), self.skipped as f64),
            ("groups_at_end", EXACTLY, groups, f64::from(self.groups_at_end)),
        ];
        let checked = rows.into_iter().filter_map(|(name, (relation, holds), expected, actual)| {
            let expected = expected?;
            Some(Expectation { name, relation, expected, actual, met: holds(&actual, &expected) })
        });
        checked.collect()
    }
}

fn goodput(run: &Run, log: &Log, timeline: &Timeline) -> Option<f64> {
    let earning = timeline.commits.iter().filter(|commit| commit.step >= 2);
    let earning = earning.filter(|commit| !log.is_rolled_back(commit.step));
    let group_steps: usize = earning.map(|commit| commit.groups.len()).sum();
    let earned_s = group_steps as f64 * run.ideal_step_s()?;
    let spent_s = f64::from(run.groups) * timeline.duration_s();
    (spent_s > 0.0 && !timeline.has_skew).then(|| earned_s / spent_s)
}
