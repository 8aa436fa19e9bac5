//! The words that name whom a fault strikes.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Deserializer, de};
use spareline_protocol::{GroupId, Rank, Slot};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// Whichever host holds it at that moment.
    Slot(Slot),
    Group(GroupId),
    Lane(Rank),
    Domain(u32),
    Coordinator(u32),
    Leader,
    Follower,
    AnyHost,
    AnySpare,
    AnyDomain,
    AnyCoordinator,
    Joiner,
    ResyncSource,
    AllHosts,
    AllCoordinators,
    Everything,
}

const WORDS: [(&str, Target); 11] = [
    ("leader", Target::Leader),
    ("follower", Target::Follower),
    ("any-host", Target::AnyHost),
    ("any-spare", Target::AnySpare),
    ("any-domain", Target::AnyDomain),
    ("any-coordinator", Target::AnyCoordinator),
    ("joiner", Target::Joiner),
    ("resync-source", Target::ResyncSource),
    ("all-hosts", Target::AllHosts),
    ("all-coordinators", Target::AllCoordinators),
    ("everything", Target::Everything),
];

impl Target {
    pub fn can_be_host(self) -> bool {
        !matches!(
            self,
            Self::Coordinator(_)
                | Self::Leader
                | Self::Follower
                | Self::AnyCoordinator
                | Self::AllCoordinators
        )
    }

    pub fn can_be_coordinator(self) -> bool {
        self == Self::Everything || !self.can_be_host()
    }

    pub fn is_in_a_resync(self) -> bool {
        matches!(self, Self::Joiner | Self::ResyncSource)
    }
}

impl FromStr for Target {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let number = |prefix| text.strip_prefix(prefix)?.parse().ok();
        let word = WORDS.iter().find(|(word, _)| *word == text).map(|&(_, target)| target);
        word.or_else(|| text.parse().ok().map(Self::Slot))
            .or_else(|| number('g').map(GroupId).map(Self::Group))
            .or_else(|| number('r').map(Rank).map(Self::Lane))
            .or_else(|| number('d').map(Self::Domain))
            .or_else(|| number('c').map(Self::Coordinator))
            .ok_or_else(|| {
                let words = WORDS.map(|(word, _)| word).join("`, `");
                format!(
                    "unknown target `{text}`, expected a name like g3r1, g3, r1, d2 or c0, \
                     or one of `{words}`"
                )
            })
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Slot(slot) => slot.fmt(f),
            Self::Group(group) => group.fmt(f),
            Self::Lane(rank) => rank.fmt(f),
            Self::Domain(number) => write!(f, "d{number}"),
            Self::Coordinator(number) => write!(f, "c{number}"),
            _ => f.write_str(WORDS.iter().find(|(_, it)| it == self).map_or("", |(word, _)| word)),
        }
    }
}

/// Reads one name or a list of them.
pub fn one_or_more<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Target>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "expected a target's name in quotes, or a list of them")]
    enum Names {
        One(String),
        More(Vec<String>),
    }
    let names = match Names::deserialize(deserializer)? {
        Names::One(name) => vec![name],
        Names::More(names) => names,
    };
    if names.is_empty() {
        return Err(de::Error::custom("this list of targets is empty"));
    }
    names.iter().map(|name| name.parse().map_err(de::Error::custom)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn targets_read_back_as_written() {
        for name in WORDS.map(|(word, _)| word).into_iter().chain(["g3r1", "g3", "r1", "d2", "c0"])
        {
            assert_eq!(name.parse::<Target>().unwrap().to_string(), name);
        }
    }
}
