//! Identifiers. Each has a type of its own, so that a step cannot be passed for a generation.

use std::{fmt, net::SocketAddr, str::FromStr};

use serde::{Deserialize, Serialize};

macro_rules! identifier {
    ($(#[$doc:meta])* $name:ident($inner:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(
            Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        #[serde(transparent)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }
    };
}

identifier!(
    /// A training step. Steps count from 1; step 0 is the seeded state.
    Step(u64), "{}"
);
identifier!(
    /// A version of the set of participating groups. Gradients and votes count only in the
    /// generation that they were made for.
    Generation(u64), "{}"
);
identifier!(
    /// A data-parallel replica group, which holds the whole model.
    GroupId(u32), "g{}"
);
identifier!(
    /// A host's number within its group, which decides its slice of the model. The hosts of one
    /// rank, across all groups, are a *lane*.
    Rank(u32), "r{}"
);
identifier!(
    /// A host, numbered in the order in which its name first joined the run.
    HostId(u32), "h{}"
);
identifier!(
    /// A failure domain, numbered in the order in which its name first joined the run.
    DomainId(u32), "d{}"
);
identifier!(
    /// A machine, numbered in the order in which its first host joined the run.
    MachineId(u32), "m{}"
);
identifier!(
    /// Identifies one process of a node. It is drawn at random when the process starts.
    Incarnation(u64), "{:016x}"
);
identifier!(
    /// Identifies a run. It is drawn at random when the log begins, so that two runs with the same
    /// name cannot be confused.
    RunId(u64), "{:016x}"
);
identifier!(
    /// Counts the run's restores from a checkpoint. State from before the latest restore is
    /// invalid.
    RestoreId(u64), "{}"
);
identifier!(
    /// A fingerprint of state. The digests of disjoint pieces add up to the digest of the whole.
    Digest(u64), "{:016x}"
);

impl Step {
    /// The step after this one.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// The step before this one; step 0 is its own predecessor.
    #[must_use]
    pub fn previous(self) -> Self {
        Self(self.0.saturating_sub(1))
    }
}

impl GroupId {
    /// The number as an index into a list.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl Rank {
    /// The number as an index into a list.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl HostId {
    /// The number as an index into a list.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl MachineId {
    /// The number as an index into a list.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl std::iter::Sum for Digest {
    fn sum<I: Iterator<Item = Self>>(digests: I) -> Self {
        Self(digests.fold(0, |sum, digest| sum.wrapping_add(digest.0)))
    }
}

/// One rank of one group, written `g3r1`. At most one host holds a slot.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot {
    /// The group that the slot belongs to.
    pub group: GroupId,
    /// The slot's rank within that group.
    pub rank: Rank,
}

impl fmt::Display for Slot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", self.group, self.rank)
    }
}

impl fmt::Debug for Slot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for Slot {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = || {
            let (group, rank) = text.strip_prefix('g')?.split_once('r')?;
            Some(Self { group: GroupId(group.parse().ok()?), rank: Rank(rank.parse().ok()?) })
        };
        parse().ok_or_else(|| format!("`{text}` is not a slot; write group and rank, as in g3r1"))
    }
}

/// How to reach a host process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Peer {
    /// The process that is expected at the address.
    pub incarnation: Incarnation,
    /// Where the host accepts connections from other hosts.
    pub address: SocketAddr,
    /// A port that the trainer itself listens on at that address, such as a torch.distributed
    /// store's. 0 if it has none.
    pub trainer_port: u16,
}

/// Identifies an entry of the replicated log. Terms are partly random, so two logs that have the
/// same ID also agree on every entry before it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogId {
    /// The Raft term in which the entry was proposed.
    pub term: u64,
    /// The entry's position in the log, from 1.
    pub index: u64,
}

/// Whether a name is fit for a run, a node or a domain. Names end up in paths and URLs.
pub fn is_valid_name(name: &str) -> bool {
    let plain = |c: char| c.is_ascii_alphanumeric() || matches!(c, '-' | '_' | '.');
    (1..=128).contains(&name.len()) && name.chars().all(plain) && !name.starts_with('.')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slot_reads_back_as_written() {
        let slot = Slot { group: GroupId(3), rank: Rank(12) };
        assert_eq!(slot.to_string().parse(), Ok(slot));
        assert!("g3".parse::<Slot>().is_err());
    }

    #[test]
    fn names_cannot_leave_their_folder() {
        assert!(is_valid_name("gpu-17.rack4"));
        for name in ["", "..", "../etc", "a/b", "a\0"] {
            assert!(!is_valid_name(name), "{name:?}");
        }
    }
}
