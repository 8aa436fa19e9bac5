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
    /// What else it is known by. A run may have several of a kind, because hosts can differ in them.
    pub traits: BTreeSet<(Trait, Digest)>,
}

/// What a digest in [`Script::traits`] covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Trait {
    /// The checks that the script skips, the values that it calls harmless, and its modules if
    /// those may differ among hosts.
    Code,
    /// Its arguments. A scheduler may change them, as with a job's id.
    Arguments,
    /// The files of settings that its arguments name. The script itself may write those.
    Files,
    /// How it chooses between proxies and native process groups, if it has any. All live hosts
    /// choose alike, because the two kinds cannot form a group.
    ProcessGroups,
}

impl Script {
    /// A module that both have, with different sources. Hosts need not import the same modules.
    pub fn edited_module(&self, other: &Self) -> Option<&str> {
        let differs = |(name, own): &(&String, &Digest)| {
            other.modules.get(*name).is_some_and(|theirs| theirs != *own)
        };
        self.modules.iter().find(differs).map(|(name, _)| name.as_str())
    }

    /// Whether no host of `known` is like this one in that. Nothing differs from an unknown script.
    pub fn differs_in(&self, kind: Trait, known: &Self) -> bool {
        !known.traits.is_empty() && self.traits.difference(&known.traits).any(|it| it.0 == kind)
    }

    /// Whether both have process groups, and may get different kinds.
    pub fn has_other_process_groups(&self, known: &Self) -> bool {
        let has_any = known.traits.iter().any(|it| it.0 == Trait::ProcessGroups);
        has_any && self.differs_in(Trait::ProcessGroups, known)
    }

    /// Whether this has other code than `known`.
    pub fn has_other_code(&self, known: &Self) -> bool {
        self.edited_module(known).is_some() || self.differs_in(Trait::Code, known)
    }

    /// Whether this has other code or arguments than `known`.
    pub fn is_changed_from(&self, known: &Self) -> bool {
        self.has_other_code(known) || self.differs_in(Trait::Arguments, known)
    }

    /// Whether this has every module and trait of `other`.
    pub fn includes(&self, other: &Self) -> bool {
        other.traits.is_subset(&self.traits)
            && other.modules.iter().all(|(name, digest)| self.modules.get(name) == Some(digest))
    }

    /// Takes in the modules and traits of `other`.
    pub fn merge(&mut self, other: Self) {
        self.modules.extend(other.modules);
        self.traits.extend(other.traits);
    }
}
