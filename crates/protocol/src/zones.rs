//! Zones: the parts of a network that each lie behind one narrow uplink, such as pods and sites.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{GroupId, GroupSet, Refusal, is_valid_name};

/// Each level of zones adds two collectives to the exchange of every bucket.
const LEVELS_MAX: usize = 4;

/// The zone of each group, as a path such as `west/pod3`. It is empty in a run without zones.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Zones(BTreeMap<String, GroupSet>);

impl Zones {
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
    fn a_zone_is_a_short_path_of_names() {
        assert!(["", "west", "west/pod3"].iter().all(|it| check_zone(it).is_ok()));
        for zone in ["/west", "west/", "a//b", "a b", "a/../b", "a/b/c/d/e"] {
            assert!(check_zone(zone).is_err(), "{zone}");
        }
    }
}
