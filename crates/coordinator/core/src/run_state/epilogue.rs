//! How the run last stopped, and whether the *epilogue* has finished: the script's code after its
//! loop, which saves the model.
//!
//! The hosts have left the run by then, so their launchers report how they exit. Every launcher
//! takes its exit status from this record. To run the epilogue again, the run is reopened at its
//! last step: hosts restore that step, and the run ends once more, with a new record.

use std::collections::BTreeSet;

use spareline_protocol::{EpilogueNews, GroupId, GroupSet, RunEnd};

use super::{Change, RunState};

/// An epilogue that is killed every time, as for want of memory, must not keep the job alive.
const RETRIES_MAX: u32 = 2;

impl RunState {
    /// The latest clean end.
    pub fn run_end(&self) -> &RunEnd {
        &self.run_end
    }

    /// Whether the script has got all the steps that it wants.
    pub fn is_finished(&self) -> bool {
        self.finishing || self.last_step().is_some_and(|last| self.committed() >= last)
    }

    /// Whether the epilogue has succeeded at this very step, and nobody has asked for it since.
    ///
    /// A sharded model's hosts reopen a finished run in order to learn their number of steps. If
    /// that is as before, they end it again without running the epilogue, and the record stands.
    pub(super) fn has_epilogue_succeeded(&self) -> bool {
        let end = &self.run_end;
        let is_success = !end.is_redone && end.trouble().is_none() && !end.is_pending();
        let is_same_step = self.final_state.as_ref().is_some_and(|it| it.step == self.position);
        is_success && is_same_step && end.is_finished && self.is_finished()
    }

    /// Whether launchers have reopened the run for another try, and its last step can be loaded.
    /// Nothing is left to compute then, so one group is enough.
    pub fn needs_only_epilogue(&self) -> bool {
        self.run_end.is_retried()
            && self.is_finished()
            && self.catalog.restorable().any(|it| it.step == self.committed())
    }

    /// Begins the record of a clean end. Call this while the hosts still have their slots.
    pub(super) fn note_end(&mut self, main_group: Option<GroupId>, with_result: &GroupSet) {
        let is_finished = self.is_finished();
        let (mut behind, mut awaited) = (BTreeSet::new(), BTreeSet::new());
        for (_, host) in self.assignments.hosts() {
            match host.slot().map(|slot| slot.group) {
                Some(group) if is_finished && Some(group) == main_group => {
                    awaited.insert(host.name.clone())
                }
                Some(group) if with_result.contains(group) => false,
                _ => behind.insert(host.name.clone()),
            };
        }
        self.run_end = RunEnd {
            id: self.log_id.index,
            is_finished,
            behind: (!with_result.is_empty()).then_some(behind),
            main_group,
            awaited,
            retries: if self.run_end.is_redone { self.run_end.retries } else { 0 },
            ..RunEnd::default()
        };
        if is_finished && main_group.is_none() {
            self.fail_epilogue("no whole group had the final weights".into(), false);
        }
    }

    pub(super) fn note_epilogue(&mut self, end: u64, news: EpilogueNews, out: &mut Vec<Change>) {
        if !self.is_epilogue_news(end, &news) {
            return;
        }
        let record = &mut self.run_end;
        match news {
            EpilogueNews::Running(_) => {}
            EpilogueNews::Done(hosts) => hosts.iter().for_each(|it| _ = record.awaited.remove(it)),
            EpilogueNews::Failed { group, why, has_raised } => {
                record.broken.insert(group);
                let is_main = record.main_group == Some(group);
                if is_main && record.is_finished {
                    self.fail_epilogue(why, has_raised);
                } else if is_main || has_raised {
                    let error = format!("the code after the loop has not finished: {why}");
                    record.error.get_or_insert(error);
                }
            }
            EpilogueNews::Raised(why) => record.error = Some(why),
            EpilogueNews::Redo { is_retry } => {
                record.retries = if is_retry { record.retries + 1 } else { 0 };
                // The last step and a script's request to stop both stand, so no step can commit.
                (record.is_redone, self.ending) = (true, None);
                self.announce_job();
                out.push(Change::Resumed);
            }
        }
    }

    /// Whether the log has yet to take this in.
    pub fn is_epilogue_news(&self, end: u64, news: &EpilogueNews) -> bool {
        let record = &self.run_end;
        let is_news = match news {
            EpilogueNews::Running(_) => false,
            EpilogueNews::Raised(_) => record.error.is_none(),
            EpilogueNews::Done(hosts) => hosts.iter().any(|it| record.awaited.contains(it)),
            // The other ranks of a group fail for the first one's sake.
            EpilogueNews::Failed { group, .. } => {
                let is_done = record.is_finished && !record.is_pending();
                !record.broken.contains(group)
                    && group.0 < self.groups_max()
                    && !(is_done && record.main_group == Some(*group))
            }
            EpilogueNews::Redo { is_retry } => self.may_redo() && (record.may_retry || !is_retry),
        };
        is_news && record.id == end && !record.is_redone
    }

    /// Whether the run still stands where it finished. It may have been resumed, or rewound.
    fn may_redo(&self) -> bool {
        let has_stopped = self.ending.as_ref().is_some_and(|it| it.is_clean());
        has_stopped && self.run_end.is_finished && self.is_finished()
    }

    fn fail_epilogue(&mut self, why: String, has_raised: bool) {
        // An operator or a scheduler that has asked for the end does not want new processes.
        let is_wanted = !self.endings.is_stop_wanted;
        self.run_end.may_retry = is_wanted && !has_raised && self.run_end.retries < RETRIES_MAX;
        self.run_end.failure = Some(why);
    }
}
