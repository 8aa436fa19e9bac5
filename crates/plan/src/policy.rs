//! The spare policies that a projection compares.

use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Policy {
    /// `borrow_spares = true`.
    Borrow,
    /// `borrow_spares = false`.
    Repack,
    /// A domain's own spares and no repacking. For comparison only: a run cannot choose it.
    OwnDomain,
}

impl Policy {
    pub const ALL: [Self; 3] = [Self::Borrow, Self::Repack, Self::OwnDomain];

    pub fn describe(self) -> &'static str {
        match self {
            Self::Borrow => "any domain's spares",
            Self::Repack => "own spares, repacked",
            Self::OwnDomain => "own spares only",
        }
    }
}
