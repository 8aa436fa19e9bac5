//! Checks of the step log itself.

use std::collections::{BTreeMap, BTreeSet};

use super::check::{Check, Evidence};
use crate::{
    log::sorted,
    record::{Kind, Step},
};

pub fn once(&Evidence { record, .. }: &Evidence) -> Check {
    let mut check = Check::new("all accounts of a step name the same groups and log index");
    let mut accounts = BTreeMap::new();
    for (name, event) in record.events() {
        let Kind::Committed { step, groups, .. } = &event.kind else { continue };
        let (index, groups) = (event.index, sorted(groups));
        let (first, its_index, its_groups) =
            accounts.entry(step).or_insert_with(|| (name, index, groups.clone()));
        let moved = index.is_before(*its_index) || its_index.is_before(index);
        check.require(groups == *its_groups && !moved, || {
            format!(
                "step {step} has groups {its_groups:?} at {its_index} on {first}, \
                 but {groups:?} at {index} on {name}"
            )
        });
    }
    check
}

pub fn logged(&Evidence { run, record, log, .. }: &Evidence) -> Check {
    let mut check = Check::new("the final log holds exactly the steps that were committed");
    let Some(steps) = &record.steps else { return check.skip("the record has no steps.jsonl") };
    if run.is_log_erased && steps.is_empty() {
        return check.skip("the faults emptied every coordinator's disk");
    }
    let mut listed = BTreeSet::new();
    for logged in steps {
        let (step, commit) = (logged.step, &log.commits[&logged.step]);
        if !listed.insert(step) {
            check.breach(format!("steps.jsonl has step {step} twice"));
        } else if commit.seen.is_none() && !run.partial {
            check.breach(format!("steps.jsonl has step {step}, which no coordinator committed"));
        } else {
            let (was, is) = (log.groups_with_batches(step).unwrap_or_default(), &logged.groups);
            check.require(sorted(is) == was, || {
                format!("step {step} committed with groups {was:?}, but steps.jsonl has {is:?}")
            });
        }
    }
    for step in log.commits.keys().filter(|step| !listed.contains(step)) {
        check.breach(format!("step {step} was committed, but steps.jsonl lacks it"));
    }
    check
}

pub fn batches(&Evidence { record, log, .. }: &Evidence) -> Check {
    let mut check =
        Check::new("groups use their batches in order, but for those logged as skipped");
    let Some(steps) = &record.steps else { return check.skip("the record has no steps.jsonl") };
    for (logged, batches) in steps.iter().zip(log.unbroken()) {
        let (step, index) = (logged.step, log.commits[&logged.step].index());
        let due: Vec<_> = batches.iter().map(|&(_, batch)| batch).collect();
        let is_after_a_skip = log.skipped.values().any(|seen| seen.index.is_before(index));
        let may_omit = !is_after_a_skip && log.rollbacks.range(..step).next().is_none();
        let is_right = logged.batches.as_ref().map_or(may_omit || due.is_empty(), |it| *it == due);
        check.require(is_right, || {
            format!("steps.jsonl has batches {:?} for step {step}, not {due:?}", logged.batches)
        });
    }
    check
}

pub fn quorum(&Evidence { run, log, .. }: &Evidence) -> Check {
    let mut check = Check::new("every step has at least min_groups of the run's groups");
    for (&step, commit) in log.commits.iter().filter(|(step, _)| !log.rewinds.contains_key(step)) {
        let groups = &commit.groups;
        let of = log.resizes.range(..=step).next_back().map_or(run.groups, |(_, &groups)| groups);
        let first = log.min_groups.values().next().map_or(run.min_groups, |&(before, _)| before);
        let min = log.min_groups.range(..=step).next_back().map_or(first, |(_, &(_, min))| min);
        let real = groups.is_sorted_by(|a, b| a < b) && groups.last() < Some(&of);
        check.require(real && groups.len() >= min as usize, || {
            format!("step {step} has groups {groups:?}, and needs {min} distinct ones below {of}")
        });
    }
    check
}

pub fn gapless(&Evidence { log, .. }: &Evidence) -> Check {
    let mut check = Check::new("steps count from 1 without a gap, in the order of the log");
    let (mut last_step, mut last_index): (Step, _) = Default::default();
    for (&step, commit) in &log.commits {
        let index = commit.index();
        let follows = step.checked_sub(1) == Some(last_step) && !index.is_before(last_index);
        check.require(follows, || {
            format!("step {step} at {index} follows step {last_step} at {last_index}")
        });
        (last_step, last_index) = (step, index);
    }
    check
}
