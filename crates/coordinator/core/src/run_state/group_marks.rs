//! What the records of one group's hosts add up to. Every commit asks this of every group.

use std::sync::OnceLock;

use spareline_protocol::GroupId;

/// Each field sums up one in the hosts' records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct GroupMarks {
    pub has_untried: bool,
    pub has_tried: bool,
    pub has_caught: bool,
    pub failed_evaluations_max: Option<u32>,
}

/// Each group's marks are worked out when they are first needed after a change.
#[derive(Clone, Debug, Default)]
pub(super) struct KnownMarks(OnceLock<Vec<OnceLock<GroupMarks>>>);

impl KnownMarks {
    pub fn get(
        &self,
        group: GroupId,
        groups: usize,
        add_up: impl Fn() -> GroupMarks,
    ) -> GroupMarks {
        let marks = *self.0.get_or_init(|| vec![OnceLock::new(); groups])[group.index()]
            .get_or_init(&add_up);
        debug_assert_eq!(marks, add_up(), "each change of a record drops its group's marks");
        marks
    }

    pub fn forget(&mut self, group: GroupId) {
        self.0.get_mut().into_iter().for_each(|it| _ = it[group.index()].take());
    }
}
