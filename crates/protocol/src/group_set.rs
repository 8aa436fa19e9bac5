use std::fmt;

use serde::{Deserialize, Serialize};

use crate::GroupId;

/// A set of groups that iterates in ascending order, the order in which gradients are added.
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupSet {
    /// One bit for each group. The last word is never zero, so equal sets have equal words.
    words: Vec<u64>,
}

impl GroupSet {
    /// Whether the group is in the set.
    pub fn contains(&self, group: GroupId) -> bool {
        self.words.get(group.index() / 64).is_some_and(|word| word >> (group.0 % 64) & 1 == 1)
    }

    /// Adds a group, unless it is in the set already.
    pub fn insert(&mut self, group: GroupId) {
        let word = group.index() / 64;
        if self.words.len() <= word {
            self.words.resize(word + 1, 0);
        }
        self.words[word] |= 1 << (group.0 % 64);
    }

    /// Removes a group, if it is in the set.
    pub fn remove(&mut self, group: GroupId) {
        if let Some(word) = self.words.get_mut(group.index() / 64) {
            *word &= !(1 << (group.0 % 64));
        }
        while self.words.last() == Some(&0) {
            self.words.pop();
        }
    }

    /// The number of groups in the set.
    pub fn len(&self) -> usize {
        self.words.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// Whether the set has no groups.
    pub fn is_empty(&self) -> bool {
        self.words.iter().all(|&word| word == 0)
    }

    /// The groups in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = GroupId> + Clone + '_ {
        self.words.iter().zip(0u32..).flat_map(|(&word, nth)| {
            let without_lowest = |&rest: &u64| Some(rest & rest.wrapping_sub(1));
            std::iter::successors(Some(word), without_lowest)
                .take_while(|&rest| rest != 0)
                .map(move |rest| GroupId(nth * 64 + rest.trailing_zeros()))
        })
    }

    /// The groups of this set that are not in `other`.
    #[must_use]
    pub fn without(&self, other: &Self) -> Self {
        self.iter().filter(|&group| !other.contains(group)).collect()
    }
}

impl Extend<GroupId> for GroupSet {
    fn extend<I: IntoIterator<Item = GroupId>>(&mut self, groups: I) {
        groups.into_iter().for_each(|group| self.insert(group));
    }
}

impl FromIterator<GroupId> for GroupSet {
    fn from_iter<I: IntoIterator<Item = GroupId>>(groups: I) -> Self {
        let mut set = Self::default();
        set.extend(groups);
        set
    }
}

impl fmt::Debug for GroupSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn iterates_in_ascending_order_across_words() {
        let set: GroupSet = [479, 0, 64, 63].map(GroupId).into_iter().collect();
        assert_eq!(set.iter().map(|group| group.0).collect::<Vec<_>>(), [0, 63, 64, 479]);
    }

    #[test]
    fn equality_ignores_how_a_set_came_about() {
        let mut set: GroupSet = [1, 200].map(GroupId).into_iter().collect();
        set.remove(GroupId(200));
        assert_eq!(set, [GroupId(1)].into_iter().collect());
    }
}
