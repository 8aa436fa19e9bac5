//! The `[[fault]]` and `[[storm]]` tables.

use std::{fmt, time::Duration};

use serde::{Deserialize, Serialize};
use spareline_node::Moment;

use super::target::{Target, one_or_more};

/// A fault, or a storm of them. The two share all keys but those that say when.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: Option<f64>,
    pub from_s: Option<f64>,
    pub to_s: Option<f64>,
    pub mean_gap_s: Option<f64>,
    pub skew: Option<f64>,
    pub when: Option<Moment>,
    #[serde(rename = "do")]
    pub action: Action,
    #[serde(default, rename = "target", deserialize_with = "one_or_more")]
    pub targets: Vec<Target>,
    pub for_s: Option<f64>,
    pub disk: Option<Disk>,
    pub disk_age_s: Option<f64>,
    pub factor: Option<f64>,
    /// The other side of an `isolate`. Empty: everything else.
    #[serde(default, deserialize_with = "one_or_more")]
    pub from: Vec<Target>,
    pub one_way: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Action {
    Kill,
    Pause,
    Hang,
    Isolate,
    Slow,
    Flip,
    Nan,
    Miscompute,
    BadBatch,
    Corrupt,
    DiskFull,
    Drain,
    StoreDown,
}

/// What a killed node finds on its disk when it restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Disk {
    #[default]
    Kept,
    Empty,
    Old,
}

impl Action {
    pub fn can_strike_coordinators(self) -> bool {
        matches!(self, Self::Kill | Self::Pause | Self::Isolate | Self::DiskFull | Self::StoreDown)
    }

    pub fn can_be_undone(self) -> bool {
        !matches!(self, Self::Flip | Self::BadBatch | Self::Corrupt)
    }
}

impl Fault {
    const DISK_AGE_DEFAULT_S: f64 = 10.0;

    /// For `disk = "old"`, how far back the disk goes from the kill.
    pub fn disk_age(&self) -> Option<Duration> {
        let age_s = self.disk_age_s.unwrap_or(Self::DISK_AGE_DEFAULT_S);
        (self.disk == Some(Disk::Old)).then(|| Duration::from_secs_f64(age_s))
    }

    pub fn is_storm(&self) -> bool {
        self.at_s.is_none()
    }

    /// The moment to wait for. A resync can be over in a millisecond, so a single fault that
    /// targets one waits for it even without `when`. A storm's fault is skipped if there is none at
    /// its time.
    pub fn moment(&self) -> Option<Moment> {
        let needs_resync = self.targets.iter().any(|target| target.is_in_a_resync());
        self.when.or((needs_resync && !self.is_storm()).then_some(Moment::Resync))
    }

    /// The targets as the scenario names them.
    pub fn target_words(&self) -> String {
        self.targets.iter().map(Target::to_string).collect::<Vec<_>>().join(", ")
    }
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(format!("{} {}", self.action, self.target_words()).trim_end())
    }
}
