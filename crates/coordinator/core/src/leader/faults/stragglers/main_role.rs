//! Recognizes a delay that belongs to the main group's role, such as a script's logging.
//!
//! The role passes to the next group when the main one is left out, and so does the delay. If the leader took
//! that for another slow machine, it would leave out one group after another.

use std::collections::{BTreeMap, BTreeSet};

use spareline_protocol::{GroupId, HostId, StepPhase};

use super::{
    tallies::Crew,
    verdict::{BACK_OFF_MEMORY_STEPS, Verdict},
};

#[derive(Debug, Default)]
pub(super) struct MainRole {
    /// The main group, and for how many steps it has been that.
    holder: Option<GroupId>,
    tenure: u64,
    /// The latest verdict that the run has acted on, of those whose delay only a main group has had.
    accused: Option<(GroupId, Verdict)>,
    finding: Option<Finding>,
    /// The hosts that have been slow without the role. They show nothing about it.
    slow_anyway: BTreeSet<HostId>,
}

/// A delay that two main groups have had in turn.
#[derive(Debug)]
struct Finding {
    verdicts: [Verdict; 2],
    steps_unseen: u64,
}

impl MainRole {
    /// Counts a step. Returns a group whose cases are to be dropped because they hold the role's delay: one that
    /// has just lost the role, and now and then the main one, where a long case would hide a delay that has grown.
    pub fn note_step(&mut self, main: Option<GroupId>) -> Option<GroupId> {
        let former = std::mem::replace(&mut self.holder, main).filter(|&it| Some(it) != main);
        self.tenure = 1 + if former.is_some() { 0 } else { self.tenure };
        let finding = self.finding.as_mut()?;
        let period = finding.verdicts[1].steps_to_watch();
        finding.steps_unseen += 1;
        self.finding.take_if(|it| it.steps_unseen > BACK_OFF_MEMORY_STEPS.max(period * 2));
        former.or(main.filter(|_| self.tenure.is_multiple_of(period)))
    }

    pub fn note_acted_on(&mut self, group: GroupId, verdict: Verdict) {
        if self.may_explain(group, &verdict) {
            self.accused = Some((group, verdict));
        }
    }

    /// Puts off the verdicts that the role explains. Returns a host that has thereby proved sound.
    pub fn review(
        &mut self,
        verdicts: &mut BTreeMap<Crew, Verdict>,
        was_late: impl Fn(GroupId) -> bool,
    ) -> Option<HostId> {
        let mut cleared = None;
        for (&(group, _), verdict) in verdicts {
            // The first step of a tenure still has the former main group's delay.
            if self.holder != Some(group) && self.tenure > 1 && was_late(group) {
                self.slow_anyway.insert(verdict.host);
                self.accused.take_if(|it| it.1.host == verdict.host);
                self.finding.take_if(|it| it.verdicts.iter().any(|it| it.host == verdict.host));
            }
            if !self.may_explain(group, verdict) {
                continue;
            }
            let is_like = |it: &Verdict| it.phase == verdict.phase && verdict.compare(it).is_eq();
            if let Some((_, first)) = self.accused.take_if(|it| it.0 != group && is_like(&it.1)) {
                cleared = Some(first.host);
                self.finding = Some(Finding { verdicts: [first, *verdict], steps_unseen: 0 });
            }
            if let Some(Finding { verdicts: [_, known], steps_unseen }) = &mut self.finding
                && known.phase == verdict.phase
                && verdict.compare(known).is_le()
            {
                (verdict.is_put_off, *steps_unseen) = (true, 0);
            }
        }
        cleared
    }

    /// Whether the delay is in a phase that runs the script's code, and began after its group got the role.
    fn may_explain(&self, group: GroupId, verdict: &Verdict) -> bool {
        self.holder == Some(group)
            && verdict.steps <= self.tenure
            && !self.slow_anyway.contains(&verdict.host)
            && matches!(verdict.phase, StepPhase::Pass | StepPhase::Update)
    }
}
