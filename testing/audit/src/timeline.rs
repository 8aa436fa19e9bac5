//! The commits of a run in time, which the figures and the charts are drawn from.

use std::collections::BTreeMap;

use crate::{
    log::{Log, Seen},
    record::{Group, Step},
    run::Run,
};

/// A time may lose its last digits on the way through JSON.
const ROUNDING_S: f64 = 1e-4;
/// Clocks that are kept in step differ by less.
const SKEW_MIN_S: f64 = 1.0;
pub const SKEW: &str = "the coordinators' clocks disagree or jumped, so times mean nothing";

/// Gap `n` runs from commit `n` to the next, and the last gap to the end of the run.
#[derive(Clone, Debug, Default)]
pub struct Timeline {
    /// Those up to the end of the run, in order.
    pub commits: Vec<TimedCommit>,
    pub start_t: f64,
    pub end_t: f64,
    pub median_gap_s: f64,
    /// Some commit is dated well before the one that it follows, so no time here can be trusted.
    pub has_skew: bool,
}

#[derive(Clone, Debug)]
pub struct TimedCommit {
    pub step: Step,
    /// When the first coordinator learnt of it.
    pub t: f64,
    pub groups: Vec<Group>,
    /// How many steps the newest complete checkpoint lagged behind this one.
    pub disk_age: u64,
    /// The same for the durable store.
    pub store_age: u64,
}

impl Timeline {
    pub fn new(run: &Run, log: &Log) -> Timeline {
        let on_disks = log.checkpoints.iter().map(|(&step, &(seen, _))| (step, seen)).collect();
        let mut commits: Vec<TimedCommit> = Vec::new();
        let mut has_skew = false;
        for (&step, commit) in &log.commits {
            let Some(seen) = commit.seen else { continue };
            // A new leader's clock may be behind the last one's.
            let t = commits.last().map_or(seen.t, |last| seen.t.max(last.t));
            has_skew |= t > seen.t + SKEW_MIN_S;
            if run.ended_t.is_some_and(|ended_t| t > ended_t + ROUNDING_S) {
                break;
            }
            let (disk_age, store_age) = (age(&on_disks, step, seen), age(&log.durable, step, seen));
            commits.push(TimedCommit {
                step,
                t,
                groups: commit.groups.clone(),
                disk_age,
                store_age,
            });
        }
        let (Some(first), Some(last)) = (commits.first(), commits.last()) else {
            return Timeline::default();
        };
        let gaps_s = commits.windows(2).map(|pair| pair[1].t - pair[0].t).collect();
        Timeline {
            start_t: first.t,
            end_t: run.ended_t.map_or(last.t, |ended_t| ended_t.max(last.t)),
            median_gap_s: median(gaps_s).unwrap_or(0.0),
            commits,
            has_skew,
        }
    }

    pub fn duration_s(&self) -> f64 {
        self.end_t - self.start_t
    }

    /// When a gap begins and ends.
    pub fn span(&self, gap: usize) -> (f64, f64) {
        (self.commits[gap].t, self.commits.get(gap + 1).map_or(self.end_t, |next| next.t))
    }

    pub fn stall_s(&self, gap: usize) -> f64 {
        let (from_t, to_t) = self.span(gap);
        (to_t - from_t - self.median_gap_s).max(0.0)
    }

    /// The position of the first commit after `t`.
    pub fn first_after(&self, t: f64) -> usize {
        self.commits.partition_point(|commit| commit.t <= t)
    }
}

fn age(checkpoints: &BTreeMap<Step, Seen>, step: Step, commit: Seen) -> u64 {
    let newest = checkpoints.range(..=step).rfind(|(_, seen)| seen.precedes(commit));
    step - newest.map_or(0, |(&newest, _)| newest)
}

pub fn median(mut values: Vec<f64>) -> Option<f64> {
    values.sort_by(f64::total_cmp);
    let (low, high) = (values.len().checked_sub(1)? / 2, values.len() / 2);
    Some((values[low] + values[high]) / 2.0)
}
