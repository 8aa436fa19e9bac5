//! What the checker must be told about a run, because the record does not say it.

use std::{fs, path::Path};

use serde::{Deserialize, Serialize};

use crate::error::Error;

/// The description of a run. It is kept beside the record, as `run.json`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Run {
    pub name: String,
    pub groups: u32,
    pub ranks: u32,
    pub min_groups: u32,
    /// Every step must have a batch of every group, whichever groups computed it.
    pub is_batch_constant: bool,
    /// `None` for a real model, which cannot be replayed: hosts must then agree with each other.
    pub workload: Option<Workload>,
    /// `None` if there is no ideal step to measure goodput against.
    pub pace: Option<Pace>,
    pub expect: Expect,
    /// When the first process was started, in Unix seconds.
    pub launched_t: Option<f64>,
    /// When the run ended, in Unix seconds. `None` means with its last commit.
    pub ended_t: Option<f64>,
    /// Some histories were lost with their machines, so a missing event proves nothing.
    pub partial: bool,
    /// The drill itself emptied every coordinator's disk, so `steps.jsonl` is rightly empty.
    pub is_log_erased: bool,
    /// The number of a storm's faults that were skipped for lack of a target.
    pub skipped_draws: u64,
    /// What went wrong with the drill itself, such as a fault whose moment never came.
    /// Each of these fails the run.
    pub failures: Vec<String>,
    /// Remarks for the report's reader.
    pub notes: Vec<String>,
}

/// The inputs of the simulated workload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Workload {
    pub seed: u32,
    pub parameters: u64,
}

/// The inputs of the ideal step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Pace {
    pub compute_ms: f64,
    pub jitter: f64,
    /// The cap on what one host sends; 0 means none.
    pub link_mbit: f64,
}

/// What a scenario demands beyond the promises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Expect {
    /// The longest stall that is allowed.
    pub longest_stall_s: Option<f64>,
    /// The lowest goodput that is allowed.
    pub goodput: Option<f64>,
    /// The most steps by which the newest complete checkpoint may lag.
    pub checkpoint_age: Option<u64>,
    /// The exact number of restores.
    pub restores: Option<u64>,
    /// The exact number of groups in the last step.
    pub groups_at_end: Option<u32>,
    /// Exactly, in batches.
    pub skipped: Option<u64>,
}

/// Bounds that keep a mistyped description from exhausting memory.
const GROUPS_MAX: u32 = 1 << 16;
const RANKS_MAX: u32 = 1 << 16;

impl Run {
    /// The description saved in `dir`, if there is one.
    pub fn load(dir: &Path) -> Result<Option<Run>, Error> {
        let path = dir.join("run.json");
        let Some(bytes) = crate::record::read_optional(&path)? else { return Ok(None) };
        serde_json::from_slice(&bytes).map(Some).map_err(|source| Error::Malformed { path, source })
    }

    /// Saves the description in `dir`, so that the record can be audited again later.
    pub fn save(&self, dir: &Path) -> Result<(), Error> {
        let path = dir.join("run.json");
        let json = serde_json::to_string_pretty(self).expect("a description is plain data");
        fs::write(&path, json + "\n").map_err(|source| Error::Write { path, source })
    }

    pub(crate) fn validate(&self) -> Result<(), Error> {
        let parameters = self.workload.map(|workload| workload.parameters);
        let cause = if !(1..=GROUPS_MAX).contains(&self.groups) {
            format!("groups is {}, not between 1 and {GROUPS_MAX}", self.groups)
        } else if !(1..=RANKS_MAX).contains(&self.ranks) {
            format!("ranks is {}, not between 1 and {RANKS_MAX}", self.ranks)
        } else if !(1..=GROUPS_MAX).contains(&self.min_groups) {
            // A resize may have added to the groups that the run began with.
            format!("min_groups is {}, not between 1 and {GROUPS_MAX}", self.min_groups)
        } else if parameters.is_some_and(|count| !(1..=1 << 32).contains(&count)) {
            "parameters is not between 1 and 2^32".to_owned()
        } else {
            return Ok(());
        };
        Err(Error::Description { cause })
    }

    /// The shortest that a step could take, in seconds. It is a limit, not a measurement.
    pub fn ideal_step_s(&self) -> Option<f64> {
        let pace = self.pace?;
        let (groups, ranks) = (f64::from(self.groups), f64::from(self.ranks));
        let hosts = groups * ranks;
        let compute_s = pace.compute_ms / 1e3 * (1.0 + pace.jitter * hosts / (hosts + 1.0));
        let exchange_s = match self.workload {
            Some(workload) if pace.link_mbit > 0.0 => {
                let gradient_bits = workload.parameters as f64 / ranks * 32.0;
                2.0 * (groups - 1.0) / groups * gradient_bits / (pace.link_mbit * 1e6)
            }
            _ => 0.0,
        };
        Some(compute_s + exchange_s)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ideal_step_adds_the_slowest_host_and_the_capped_exchange() {
        let run = Run {
            groups: 2,
            ranks: 2,
            workload: Some(Workload { seed: 0, parameters: 1_000_000 }),
            pace: Some(Pace { compute_ms: 200.0, jitter: 0.05, link_mbit: 160.0 }),
            ..Run::default()
        };
        assert!((run.ideal_step_s().unwrap() - (0.208 + 0.1)).abs() < 1e-12);
    }
}
