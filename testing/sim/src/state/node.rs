//! The identifier of a simulated machine.

/// A machine. The hosts come first, then the coordinators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Node(pub(crate) usize);
