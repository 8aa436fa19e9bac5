//! Checks that only hosts with the current state took part in a step.

use std::collections::HashMap;

use super::check::{Check, Evidence, PARTIAL};
use crate::{
    log::Restore,
    record::{Holding, Index, Kind, Record, Slot, Step},
    replay,
};

pub fn consecutive(&Evidence { run, record, .. }: &Evidence) -> Check {
    let mut check = Check::new("a host applies steps in order, and none before it has resynced");
    let is_empty = |rank| {
        let workload = run.workload.filter(|_| rank < run.ranks);
        workload.is_some_and(|workload| replay::slice(workload, run.ranks, rank).is_empty())
    };
    for history in &record.histories {
        let (name, mut held) = (&history.name, None::<Holding>);
        for event in &history.events {
            let before = || match held {
                Some(Holding { step, slot, .. }) => format!("it held step {step} as {slot}"),
                None => "it held no state".to_owned(),
            };
            match event.kind {
                Kind::Applied { holding: Holding { step, slot, .. }, .. } => check.require(
                    held.is_some_and(|h| h.slot == slot && h.step.checked_add(1) == Some(step)),
                    || format!("{name} applied step {step} as {slot}, but {}", before()),
                ),
                Kind::Resynced { holding: Holding { step, slot, .. }, bytes: 0 } => check.require(
                    held.is_some_and(|held| held.slot.rank == slot.rank && held.step == step)
                        || is_empty(slot.rank),
                    || {
                        format!(
                            "{name} fetched no bytes for step {step} as {slot}, but {}",
                            before()
                        )
                    },
                ),
                Kind::Discarded {} => held = None,
                _ => {}
            }
            held = event.kind.holding().copied().or(held);
        }
    }
    check
}

pub fn were_current(&Evidence { run, record, log, .. }: &Evidence) -> Check {
    let mut check = Check::new("every slot of a step's groups held the step before it");
    if run.partial {
        return check.skip(PARTIAL);
    }
    let claims = claims(record);
    for (&step, commit) in log.commits.range(1..) {
        let slots = |&group| (0..run.ranks).map(move |rank| Slot { group, rank });
        for slot in commit.groups.iter().flat_map(slots) {
            let in_time = |index: &Index| !commit.index().is_before(*index);
            let held = claims.get(&(slot, step - 1)).is_some_and(|at| at.iter().any(in_time));
            check.require(held, || {
                format!("step {step} counts on {slot}, where no host held step {} yet", step - 1)
            });
        }
    }
    check
}

pub fn contributions(&Evidence { run, record, log, .. }: &Evidence) -> Check {
    let mut check =
        Check::new("one host contributes for each slot that the log lists, and no other");
    let claims = claims(record);
    let mut contributors = HashMap::new();
    for history in &record.histories {
        let (name, mut restore) = (history.name.as_str(), None::<&Restore>);
        for event in &history.events {
            let Kind::Applied { holding: Holding { step, slot, .. }, contributed } = event.kind
            else {
                // A host's state descends from the restore in force when it last loaded one,
                // even if it has heard of a later restore while applying a step.
                if event.kind.holding().is_some() {
                    restore = log.restore_at(event);
                }
                continue;
            };
            let replay = restore.filter(|restore| step <= restore.head).map(|restore| &restore.id);
            let listed = log.commits.get(&step).is_some_and(|commit| commit.lists(slot.group));
            if !contributed {
                // A replacement applies the steps of a slot for which another host still
                // contributes.
                let rivals = claims.get(&(slot, step.saturating_sub(1))).map_or(0, Vec::len) > 1;
                let is_owed = listed && !log.has_no_part(step, slot.group);
                check.require(!is_owed || replay.is_some() || rivals || run.partial, || {
                    format!("step {step} lists {slot}, but {name}, its only host, added nothing")
                });
            } else if !listed && replay.is_none() {
                // Only a replay gives the work of listed groups to other groups.
                check.breach(format!("{name} contributed to step {step} as {slot}, unlisted"));
            } else {
                let first = *contributors.entry((replay, step, slot)).or_insert(name);
                check.require(first == name, || {
                    format!("both {first} and {name} contributed to step {step} as {slot}")
                });
            }
        }
    }
    check
}

/// The indices at which hosts came to hold each step in each slot.
fn claims(record: &Record) -> HashMap<(Slot, Step), Vec<Index>> {
    let mut claims: HashMap<_, Vec<_>> = HashMap::new();
    for (_, index, holding) in record.holdings() {
        claims.entry((holding.slot, holding.step)).or_default().push(index);
    }
    claims
}
