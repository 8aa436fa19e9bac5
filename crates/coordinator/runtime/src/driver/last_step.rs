//! The last step of a drill's run, for a coordinator that takes over after it.
//!
//! The leader that commits that step holds the run, but may lose the lead before the log has the
//! hold. The hosts have gone on by then, so its successor could commit their next step at once.

use spareline_protocol::{LogId, Step};

pub(super) struct LastStep {
    /// The entries up to this one were on the disk already, and may be from before the time was up.
    known_index: u64,
    step: Option<Step>,
    was_leading: bool,
}

impl LastStep {
    pub fn new(known_index: u64) -> Self {
        Self { known_index, step: None, was_leading: false }
    }

    /// This coordinator has applied a commit after the drill's time was up.
    pub fn note_late_commit(&mut self, log_id: LogId, step: Step) {
        if log_id.index > self.known_index {
            self.step = Some(step);
        }
    }

    /// Call this after each event. Returns the step to hold after, if the event has made this
    /// coordinator the leader of a run that lacks its hold.
    pub fn observe(&mut self, is_leading: bool, has_hold: bool) -> Option<Step> {
        let was_leading = std::mem::replace(&mut self.was_leading, is_leading);
        self.step.filter(|_| is_leading && !was_leading && !has_hold)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_late_commit(known_index: u64) -> LastStep {
        let mut last = LastStep::new(known_index);
        last.note_late_commit(LogId { term: 1, index: 222 }, Step(146));
        last
    }

    #[test]
    fn each_new_leader_asks_once_for_a_hold_that_the_log_lacks() {
        let mut last = after_late_commit(0);
        for _ in 0..2 {
            assert_eq!(last.observe(false, false), None);
            assert_eq!(last.observe(true, false), Some(Step(146)));
            assert_eq!(last.observe(true, false), None);
        }
    }

    #[test]
    fn a_logged_hold_stays_and_a_commit_from_the_disk_ends_no_run() {
        assert_eq!(after_late_commit(0).observe(true, true), None);
        assert_eq!(after_late_commit(222).observe(true, false), None);
    }
}
