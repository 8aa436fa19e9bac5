//! The roles that certificates name.

use std::fmt;

/// What a process is allowed to do in a run. Each role has its own certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A member of the Raft cluster.
    Coordinator,
    /// A process that trains.
    Host,
    /// A person or a program that uses the admin API.
    Operator,
    /// Whoever may only read the status page and the metrics.
    Monitor,
}

impl Role {
    /// Every role.
    pub const ALL: [Self; 4] = [Self::Coordinator, Self::Host, Self::Operator, Self::Monitor];

    /// The DNS name in this role's certificate. It names the role, not a machine.
    pub(crate) fn certified_name(self) -> String {
        format!("{self}.spareline")
    }

    /// The name of the file that holds this role's certificate and key.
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
            Self::Monitor => "monitor",
        })
    }
}
