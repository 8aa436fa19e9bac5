//! The lines of a history.

use std::fmt;

use serde::{Deserialize, Deserializer, de};
use serde_json::Value;

pub type Step = u64;
pub type Group = u32;

/// The place in the replicated log that an event follows from, if the event says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Index(pub Option<u64>);

impl Index {
    /// An unknown index is neither before nor after any other.
    pub fn is_before(self, other: Index) -> bool {
        matches!((self.0, other.0), (Some(this), Some(other)) if this < other)
    }
}

impl fmt::Display for Index {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.0 {
            Some(index) => write!(f, "index {index}"),
            None => f.write_str("an unknown index"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
pub struct Slot {
    pub group: Group,
    pub rank: u32,
}

impl Slot {
    /// Reads a name such as `g3r1`.
    pub fn parse(name: &str) -> Option<Slot> {
        let (group, rank) = name.strip_prefix('g')?.split_once('r')?;
        Some(Slot { group: group.parse().ok()?, rank: rank.parse().ok()? })
    }
}

impl fmt::Display for Slot {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "g{}r{}", self.group, self.rank)
    }
}

/// A host's claim to hold a whole slice of the state after `step`.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Holding {
    pub step: Step,
    #[serde(flatten)]
    pub slot: Slot,
    #[serde(deserialize_with = "hex")]
    pub digest: u64,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Shard {
    pub start: u64,
    pub stop: u64,
    pub nodes: Vec<String>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Event {
    pub t: f64,
    #[serde(default)]
    pub index: Index,
    #[serde(flatten)]
    pub kind: Kind,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Kind {
    Committed {
        step: Step,
        groups: Vec<Group>,
        #[serde(default)]
        batches_of: Vec<Group>,
        #[serde(default)]
        made_up: Vec<Group>,
    },
    Checkpoint {
        step: Step,
        shards: Vec<Shard>,
    },
    Durable {
        step: Step,
    },
    Restore {
        id: Value,
        step: Step,
    },
    /// A change of plan that applies from `step` on.
    Plan {
        step: Step,
        #[serde(default)]
        rewound_to: Option<Step>,
        #[serde(default)]
        rolled_back_to: Option<Step>,
        #[serde(default)]
        resized_to: Option<u32>,
        /// Before and after.
        #[serde(default)]
        min_groups: Option<(u32, u32)>,
    },
    /// An operator has lifted the bounds of the next rollback.
    RollBackOrdered {},
    Skipped {
        group: Group,
        batch: u64,
    },
    Fenced {
        #[serde(default)]
        groups: Vec<Group>,
        #[serde(default)]
        host: Option<String>,
        #[serde(default)]
        why: String,
    },
    Applied {
        #[serde(flatten)]
        holding: Holding,
        contributed: bool,
    },
    Resynced {
        #[serde(flatten)]
        holding: Holding,
        bytes: u64,
    },
    Restored(Holding),
    /// The host holds no state any more, or not yet.
    #[serde(alias = "started")]
    Discarded {},
    Stored {
        step: Step,
        start: u64,
        stop: u64,
    },
    StoredSum {
        step: Step,
        rank: u32,
        stripe: u32,
        stripes: u32,
    },
    Rejected {},
    Truncated {},
    #[serde(other)]
    Other,
}

impl Kind {
    pub fn holding(&self) -> Option<&Holding> {
        match self {
            Kind::Applied { holding, .. }
            | Kind::Resynced { holding, .. }
            | Kind::Restored(holding) => Some(holding),
            _ => None,
        }
    }
}

fn hex<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    u64::from_str_radix(&String::deserialize(deserializer)?, 16).map_err(de::Error::custom)
}
