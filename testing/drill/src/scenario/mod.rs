//! Scenario files: a cluster, a simulated model, and the faults to inflict on them.
//!
//! `docs/DRILLS.md` describes the format.

mod check;
mod fault;
mod target;

pub use fault::{Action, Disk, Fault};
use serde::Deserialize;
use spareline_audit::Expect;
use spareline_protocol::{
    CheckPolicy, GlobalBatch, RunSpec, StoredSumsMode, Timeouts, is_valid_name,
};
pub use target::Target;

/// A scenario that has been checked: it can start, and each of its faults makes sense.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    #[serde(default)]
    pub name: String,
    #[serde(default)]
    pub seed: u64,
    pub(crate) cluster: Cluster,
    pub(crate) model: Model,
    pub(crate) step: StepTime,
    #[serde(default)]
    pub(crate) checkpoint: Checkpoint,
    pub(crate) run: Length,
    #[serde(default, rename = "fault")]
    pub(crate) faults: Vec<Fault>,
    #[serde(default, rename = "storm")]
    pub(crate) storms: Vec<Fault>,
    #[serde(default)]
    pub(crate) expect: Expect,
    #[serde(default)]
    checks: CheckPolicy,
    #[serde(default)]
    timeouts: Timeouts,
    /// The file as it was written, for the record.
    #[serde(skip)]
    pub(crate) text: String,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cluster {
    #[serde(default = "three")]
    pub coordinators: u32,
    pub groups: u32,
    pub hosts_per_group: u32,
    pub hosts_per_domain: u32,
    /// Each domain's hosts, spares last, are on machines of this many.
    pub hosts_per_machine: Option<u32>,
    #[serde(default)]
    pub spares_per_domain: u32,
    pub borrow_spares: Option<bool>,
    #[serde(default)]
    pub spare_warmup_s: f64,
    pub min_groups: u32,
    #[serde(default)]
    pub global_batch: GlobalBatch,
    #[serde(default, deserialize_with = "whole_mbit")]
    pub link_mbit: u64,
    #[serde(default, deserialize_with = "whole_mbit")]
    pub resync_mbit: u64,
    #[serde(default, deserialize_with = "whole_mbit")]
    pub store_mbit: u64,
    /// Whether the run makes credentials and uses them on every connection.
    #[serde(default)]
    pub tls: bool,
    pub relays: Option<bool>,
    /// The durable tier. Unset: a folder in the record.
    pub store: Option<String>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Model {
    pub parameters: u64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StepTime {
    pub compute_ms: f64,
    #[serde(default)]
    pub jitter: f64,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Checkpoint {
    pub every_steps: Option<u64>,
    #[serde(default)]
    pub stored_sums: StoredSumsMode,
}

/// Exactly one of the two is set.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Length {
    pub seconds: Option<f64>,
    pub steps: Option<u64>,
}

/// Caps are kept in whole Mbit/s. Rounding down keeps within the one that was asked for.
fn whole_mbit<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    match f64::deserialize(deserializer)? {
        mbit @ (0.0 | 1.0..) => Ok(mbit as u64),
        _ => Err(serde::de::Error::custom("a cap is 1 Mbit/s or more, or 0 for none")),
    }
}

fn three() -> u32 {
    3
}

impl Cluster {
    pub fn domains(&self) -> u32 {
        self.groups * (self.hosts_per_group / self.hosts_per_domain)
    }

    /// Active hosts and spares.
    pub fn hosts(&self) -> u64 {
        let each = u64::from(self.hosts_per_domain) + u64::from(self.spares_per_domain);
        u64::from(self.domains()) * each
    }
}

impl Scenario {
    /// What the coordinators are told. The store is the scenario's own, if it names one.
    pub(crate) fn spec(&self) -> RunSpec {
        let (cluster, default) = (&self.cluster, RunSpec::default());
        let spec = RunSpec {
            // A scenario's name is a title, but a run's ends up in paths.
            name: if is_valid_name(&self.name) { self.name.clone() } else { "drill".into() },
            seed: self.seed,
            groups: cluster.groups,
            hosts_per_group: cluster.hosts_per_group,
            hosts_per_domain: cluster.hosts_per_domain,
            hosts_per_block: cluster.hosts_per_machine,
            min_groups: cluster.min_groups,
            global_batch: cluster.global_batch,
            borrow_spares: cluster.borrow_spares.unwrap_or(default.borrow_spares),
            parameters: Some(self.model.parameters),
            stored_sums: self.checkpoint.stored_sums,
            checkpoint_every_steps: (self.checkpoint.every_steps)
                .unwrap_or(default.checkpoint_every_steps),
            store: cluster.store.clone(),
            link_mbit: cluster.link_mbit,
            resync_mbit: cluster.resync_mbit,
            store_mbit: cluster.store_mbit,
            checks: self.checks,
            timeouts: self.timeouts,
            ..default
        };
        // Relays spare the leader's network, which hosts on one machine do not use.
        RunSpec { relays: cluster.relays.or(Some(spec.is_large())), ..spec }
    }

    /// What the checker is told, before anything has happened.
    pub(crate) fn description(&self) -> spareline_audit::Run {
        let StepTime { compute_ms, jitter } = self.step;
        let link_mbit = self.cluster.link_mbit as f64;
        // The workload's arithmetic is on u32, and wraps.
        let (seed, parameters) = (self.seed as u32, self.model.parameters);
        spareline_audit::Run {
            name: self.name.clone(),
            groups: self.cluster.groups,
            ranks: self.cluster.hosts_per_group,
            min_groups: self.cluster.min_groups,
            is_batch_constant: self.cluster.global_batch != GlobalBatch::Elastic,
            workload: Some(spareline_audit::Workload { seed, parameters }),
            pace: Some(spareline_audit::Pace { compute_ms, jitter, link_mbit }),
            expect: self.expect,
            ..Default::default()
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::path::Path;

    use proptest::prelude::*;
    use spareline_protocol::Refusal;

    use super::*;

    /// Four groups of four hosts in domains of two, each with a spare.
    const BASE: &str = "\
[cluster]
groups = 4
hosts_per_group = 4
hosts_per_domain = 2
spares_per_domain = 1
min_groups = 2
[model]
parameters = 1000
[step]
compute_ms = 10
[run]
seconds = 1000
";

    pub fn with(faults: &str) -> Scenario {
        Scenario::parse(&format!("{BASE}{faults}"), "test.toml").unwrap()
    }

    #[test]
    fn every_bundled_scenario_is_sound() {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
        let entries = walkdir::WalkDir::new(folder).into_iter().map(Result::unwrap);
        for entry in entries.filter(|entry| entry.file_type().is_file()) {
            Scenario::read(entry.path()).unwrap();
        }
    }

    fn is_parsed_or_refused(text: &str) -> bool {
        Scenario::parse(text, "fuzz.toml").map_or_else(|error| error.is::<Refusal>(), |_| true)
    }

    proptest! {
        #[test]
        fn garbage_is_refused(text in "\\PC{0,200}") {
            prop_assert!(is_parsed_or_refused(&text));
        }

        #[test]
        fn odd_values_are_taken_or_refused(
            changes in prop::collection::vec((any::<prop::sample::Index>(), prop::sample::select(&[
                "0", "-1", "1", "0.5", "4294967295", "9223372036854775807", "1e300", "1e-300",
                "nan", "inf", "\"\"", "\"g99r99\"", "\"é\"", "[]", "[\"c7\", 1]", "true", "{}",
            ][..])), 1..4),
        ) {
            let valid = include_str!("../../../../scenarios/main.toml");
            let mut lines: Vec<_> = valid.lines().map(str::to_owned).collect();
            for (index, value) in changes {
                let line = index.get_mut(&mut lines);
                if let Some((key, _)) = line.split_once('=') {
                    *line = format!("{key}= {value}");
                }
            }
            prop_assert!(is_parsed_or_refused(&lines.join("\n")));
        }
    }
}
