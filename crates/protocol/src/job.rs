//! What tells a job that somebody has started from a process that was merely restarted.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::Digest;

/// The job that a host's process belongs to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostJob {
    /// How long ago the host's launcher started, or else its own process. It is a duration, so
    /// that no two machines need agree on the time.
    pub age: Duration,
    /// What the host runs.
    pub script: Script,
}

/// The identity of a training script. It is empty for a trainer that has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Script {
    /// The digest of the source of each of its own modules, by name.
    pub modules: BTreeMap<String, Digest>,
    /// The digest of its arguments. A run may have several, because they can differ among hosts.
    pub arguments: BTreeSet<Digest>,
}

impl Script {
    /// A module that both have, with different sources. Hosts need not import the same modules.
    pub fn edited_module(&self, other: &Self) -> Option<&str> {
        let differs = |(name, own): &(&String, &Digest)| {
            other.modules.get(*name).is_some_and(|theirs| theirs != *own)
        };
        self.modules.iter().find(differs).map(|(name, _)| name.as_str())
    }

    /// Whether this has other code or arguments than `known`. Nothing differs from an unknown script.
    pub fn is_changed_from(&self, known: &Self) -> bool {
        self.edited_module(known).is_some()
            || !known.arguments.is_empty() && !self.arguments.is_subset(&known.arguments)
    }

    /// Whether this has every module and argument of `other`.
    pub fn includes(&self, other: &Self) -> bool {
        other.arguments.is_subset(&self.arguments)
            && other.modules.iter().all(|(name, digest)| self.modules.get(name) == Some(digest))
    }

    /// Takes in the modules and arguments of `other`.
    pub fn merge(&mut self, other: Self) {
        self.modules.extend(other.modules);
        self.arguments.extend(other.arguments);
    }
}
