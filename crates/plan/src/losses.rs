//! Where throughput goes, in total and over time.

use std::collections::BTreeMap;

use serde::Serialize;

/// A cause of lost throughput.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Loss {
    /// Every step takes longer than plain PyTorch's.
    Overhead,
    /// Every step waits for a block that is outside its domain.
    BorrowedLink,
    /// Steps wait for a machine that stays slow. A rival's swaps of such machines count too.
    SlowMachines,
    /// All groups wait for a host that is late once, or for its group to leave and return.
    Delays,
    /// All groups wait for a host or a leader.
    Stalls,
    /// A group is resyncing.
    Rejoining,
    /// A group lacks a host, and no spare can be used.
    NoSpare,
    /// The global batch does not shrink, and the absent groups' share cannot be divided evenly.
    UnevenShares,
    /// The run has no quorum of groups or of coordinators.
    Paused,
    /// The run is restarting from a checkpoint.
    Restores,
    /// Training is blocked by a save. Only a rival has this loss.
    Saves,
    /// The work since the last save is lost. Only a rival has this loss.
    LostWork,
}

impl Loss {
    /// The cause in words, for a table.
    pub fn describe(self) -> &'static str {
        match self {
            Self::Overhead => "the overhead of every step",
            Self::BorrowedLink => "a borrowed block's slower link",
            Self::SlowMachines => "a slow machine sets the pace",
            Self::Delays => "a host is late once",
            Self::Stalls => "all groups wait for a host or a leader",
            Self::Rejoining => "a group resyncs and rejoins",
            Self::NoSpare => "a group has no spare to use",
            Self::UnevenShares => "groups wait for those with more to do",
            Self::Paused => "the run is paused without a quorum",
            Self::Restores => "the run restarts from a checkpoint",
            Self::Saves => "the run stands still to save",
            Self::LostWork => "work since the last save is lost",
        }
    }
}

/// The means of a quantity over equal parts of the run.
pub(crate) struct Series {
    part_s: f64,
    means: Vec<f64>,
}

impl Series {
    /// Six weeks in parts of four hours.
    const PARTS: usize = 252;

    pub fn new(run_s: f64) -> Self {
        Self { part_s: run_s / Self::PARTS as f64, means: vec![0.0; Self::PARTS] }
    }

    pub fn add(&mut self, from_s: f64, to_s: f64, value: f64) {
        let (from, to) = (from_s / self.part_s, to_s / self.part_s);
        for part in from as usize..(to.ceil() as usize).min(Self::PARTS) {
            let overlap = to.min(part as f64 + 1.0) - from.max(part as f64);
            self.means[part] += value * overlap.max(0.0);
        }
    }

    pub fn into_means(self) -> Vec<f64> {
        self.means
    }
}

/// Adds up lost throughput, as fractions of plain PyTorch's without faults.
pub(crate) struct Meter {
    run_s: f64,
    pub losses: BTreeMap<Loss, f64>,
    pub goodput: Series,
}

impl Meter {
    pub fn new(run_s: f64) -> Self {
        let mut goodput = Series::new(run_s);
        goodput.add(0.0, run_s, 1.0);
        Self { run_s, losses: BTreeMap::new(), goodput }
    }

    /// The fraction that has not been lost.
    pub fn kept(&self) -> f64 {
        (1.0 - self.losses.values().sum::<f64>()).max(0.0)
    }

    /// Records that a fraction of what has been kept so far is lost as well.
    pub fn lose_throughout(&mut self, loss: Loss, fraction: f64) {
        if fraction > 0.0 {
            self.losses.insert(loss, self.kept() * fraction);
        }
        self.goodput.means.iter_mut().for_each(|mean| *mean *= 1.0 - fraction);
    }

    /// Records that a fraction of the throughput was lost between two times.
    pub fn lose(&mut self, loss: Loss, from_s: f64, to_s: f64, fraction: f64) {
        if fraction > 0.0 && to_s > from_s {
            *self.losses.entry(loss).or_default() += fraction * (to_s - from_s) / self.run_s;
            self.goodput.add(from_s, to_s, -fraction);
        }
    }
}
