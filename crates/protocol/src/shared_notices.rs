//! Notices that several hosts share, so that the leader builds and encodes them once.

use serde::Serialize;

use crate::{Down, Incarnation, Notice};

impl Down {
    /// The notices in this message that are for single hosts, each with its host.
    pub fn into_notices(self) -> Vec<(Incarnation, Notice)> {
        match self {
            Self::To(host, notice) => vec![(host, notice)],
            Self::Each(hosts, notice) => {
                let copies = std::iter::repeat_n(notice, hosts.len());
                hosts.into_iter().zip(copies).collect()
            }
            Self::Welcomes(sessions, mut notice) => {
                let welcome = |(to, its_session, its_number)| {
                    if let Notice::Welcome { session, host, .. } = &mut notice {
                        (*session, *host) = (its_session, its_number);
                    }
                    (to, notice.clone())
                };
                sessions.into_iter().map(welcome).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Encodes as a [`Down::Each`] does up to its notice, so that many links can share the bytes of that.
    pub fn head_of_each(hosts: &[Incarnation]) -> impl Serialize {
        (0_u32, hosts)
    }
}
