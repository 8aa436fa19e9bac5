//! The roles that certificates name.

use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Coordinator,
    Host,
    Operator,
}

impl Role {
    pub const ALL: [Self; 3] = [Self::Coordinator, Self::Host, Self::Operator];

    /// Certificates name a role where they would usually name a machine.
    pub(crate) fn certified_name(self) -> String {
        format!("{self}.spareline")
    }

    pub fn file_name(self) -> String {
        format!("{self}.pem")
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Coordinator => "coordinator",
            Self::Host => "host",
            Self::Operator => "operator",
        })
    }
}
