//! The spare policies that a projection compares.

use serde::Serialize;

/// Which spares may replace a failed host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Policy {
    /// A whole block of spares in any domain, as with `borrow_spares = true`.
    Borrow,
    /// A domain's own spares, and repacking of broken groups, as with `borrow_spares = false`.
    Repack,
    /// A domain's own spares and no repacking. For comparison only: a run cannot choose it.
    OwnDomain,
}

impl Policy {
    /// Every policy, in the order of a projection's outcomes.
    pub const ALL: [Self; 3] = [Self::Borrow, Self::Repack, Self::OwnDomain];

    /// The policy in words, for a table's heading.
    pub fn describe(self) -> &'static str {
        match self {
            Self::Borrow => "any domain's blocks",
            Self::Repack => "own spares, repacked",
            Self::OwnDomain => "own spares only",
        }
    }
}
