//! Zones: the parts of a network that each lie behind one narrow uplink, such as pods and sites.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{GroupId, GroupSet, Refusal, is_valid_name};

/// Each level of zones adds two collectives to the exchange of every bucket.
const LEVELS_MAX: usize = 4;

/// The most groups in a team.
const TEAM_GROUPS_MAX: usize = 16;
/// The most teams that add up in one stage. Each gives a host about two more partners.
const TEAMS_MAX: usize = 8;
/// Begins the name of a team. No zone that a machine names can have it.
const TEAM_MARK: char = '#';

/// The zone of each group, as a path such as `west/pod3`. It is empty in a small run without zones.
///
/// A large zone is cut into *teams* of consecutive groups, as in `west/pod3/#1`. A team adds up
/// first, as any inner zone does, so that no host needs a connection to hundreds of others.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Zones(BTreeMap<String, GroupSet>);

impl Zones {
    /// From the zones that the groups have named, in ascending order of group.
    pub fn in_teams<'a>(named: impl IntoIterator<Item = (GroupId, &'a str)>) -> Self {
        let mut by_name = BTreeMap::<_, Vec<_>>::new();
        named.into_iter().for_each(|(group, zone)| by_name.entry(zone).or_default().push(group));
        // Several zones have two stages already, and a third is worth its latency only later.
        let whole_max = TEAM_GROUPS_MAX * by_name.len().min(2);
        let mut zones = Self::default();
        for (zone, groups) in by_name {
            zones.insert_teams(zone, &groups, whole_max);
        }
        zones
    }

    /// Halves and quarters keep teams inside zones of consecutive groups that the log does not know.
    fn insert_teams(&mut self, zone: &str, groups: &[GroupId], whole_max: usize) {
        if groups.len() <= whole_max {
            if !zone.is_empty() {
                self.0.insert(zone.to_owned(), groups.iter().copied().collect());
            }
            return;
        }
        let halvings = groups.len().div_ceil(TEAM_GROUPS_MAX).next_power_of_two().ilog2();
        let count = 1 << halvings.div_ceil(halvings.div_ceil(TEAMS_MAX.ilog2()));
        for nth in 0..count {
            let team = &groups[groups.len() * nth / count..groups.len() * (nth + 1) / count];
            let separator = if zone.is_empty() { "" } else { "/" };
            self.insert_teams(&format!("{zone}{separator}{TEAM_MARK}{nth}"), team, TEAM_GROUPS_MAX);
        }
    }

    /// The name of an outermost team. Such names sort as their numbers do.
    pub fn team_name(number: u32) -> String {
        format!("{TEAM_MARK}{number:07}")
    }

    /// The group's zone without its team.
    pub fn named_by(&self, group: GroupId) -> &str {
        self.of(group).split(TEAM_MARK).next().unwrap_or_default().trim_end_matches('/')
    }

    /// Whether any group has named a zone.
    pub fn has_names(&self) -> bool {
        self.0.keys().any(|it| !it.starts_with(TEAM_MARK))
    }

    /// The group's zone. Groups that have named none share the zone with the empty name.
    pub fn of(&self, group: GroupId) -> &str {
        self.0.iter().find(|(_, groups)| groups.contains(group)).map_or("", |(zone, _)| zone)
    }

    /// These groups zone by zone, and in ascending order within each zone. A lane's ranks have
    /// this order, so that a ring crosses each uplink only once in each direction.
    pub fn sorted(&self, groups: impl IntoIterator<Item = GroupId>) -> Vec<GroupId> {
        let mut groups = Vec::from_iter(groups);
        groups.sort_by_cached_key(|&group| (Vec::from_iter(self.of(group).split('/')), group));
        groups
    }
}

impl<'a> FromIterator<(GroupId, &'a str)> for Zones {
    fn from_iter<I: IntoIterator<Item = (GroupId, &'a str)>>(groups: I) -> Self {
        let mut zones = BTreeMap::<_, GroupSet>::new();
        for (group, zone) in groups.into_iter().filter(|(_, zone)| !zone.is_empty()) {
            zones.entry(zone.to_owned()).or_default().insert(group);
        }
        Self(zones)
    }
}

/// The first name of a zone's path, such as its site.
pub fn outermost_zone(zone: &str) -> &str {
    zone.split('/').next().unwrap_or_default()
}

/// Refuses what is neither empty nor a path of names.
pub fn check_zone(zone: &str) -> Result<(), Refusal> {
    let names = || zone.split('/');
    if zone.is_empty() || names().all(is_valid_name) && names().count() <= LEVELS_MAX {
        return Ok(());
    }
    let hint = format!(
        "give up to {LEVELS_MAX} names of letters, digits, `-`, `_` and `.`, as in `west/pod3`"
    );
    Err(Refusal::new(format!("{zone:?} cannot be a zone"), hint))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pods_of_a_site_are_neighbours_whatever_other_sites_are_called() {
        let names = ["a/2", "a-b/1", "a", "a/1", "", "a/2"];
        let zones = Zones::from_iter((0..).map(GroupId).zip(names));
        assert_eq!(zones.sorted((0..6).map(GroupId)), [4, 2, 3, 0, 5, 1].map(GroupId));
    }

    #[test]
    fn only_large_zones_are_cut_into_teams() {
        let zones = |groups, name: fn(u32) -> &'static str| {
            Zones::in_teams((0..groups).map(|it| (GroupId(it), name(it))))
        };
        assert_eq!(zones(16, |_| ""), Zones::default());
        assert_eq!([7, 8].map(GroupId).map(|it| zones(17, |_| "").of(it).to_owned()), ["#0", "#1"]);
        assert_eq!(zones(480, |_| "").of(GroupId(479)), "#7/#3");
        assert!(!zones(480, |_| "").has_names());
        let sites = zones(65, |it| ["a", "b"][it as usize % 2]);
        assert_eq!([sites.of(GroupId(64)), sites.of(GroupId(63))], ["a/#3", "b"]);
        assert_eq!(sites.named_by(GroupId(64)), "a");
    }

    #[test]
    fn a_zone_is_a_short_path_of_names() {
        assert!(["", "west", "west/pod3"].iter().all(|it| check_zone(it).is_ok()));
        for zone in ["/west", "west/", "a//b", "a b", "a/../b", "a/b/c/d/e"] {
            assert!(check_zone(zone).is_err(), "{zone}");
        }
    }
}
