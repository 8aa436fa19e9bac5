//! Checks that the run gave up committed steps only where it had to, and only as far as it may.
//!
//! The record shows neither pins, nor saves that an operator was told of, nor the end of a script.
//! `testing/promises` checks those bounds.

use std::collections::{BTreeMap, BTreeSet};

use super::check::{Check, Evidence, NO_FAULTS, PARTIAL};
use crate::{
    log::{Log, Rollback, Seen},
    record::{Fault, Kind, Record, Step},
};

/// The default of `sum_holder_s`, which is the shortest wait for a host that may come back.
const WAIT_MIN_S: f64 = 120.0;

pub fn bounded(&Evidence { record, log, .. }: &Evidence) -> Check {
    let mut check = Check::new("a rollback ends a restore, and passes nothing that it must keep");
    for (&step, &Rollback { to, seen }) in &log.rollbacks {
        let head = step.saturating_sub(1);
        let restore = log.restores.iter().rfind(|it| it.head == head && it.seen.precedes(seen));
        let is_reached = restore.is_some_and(|it| log.descends_from(to, it.step));
        check.require(is_reached && log.descends_from(head, to), || {
            format!("step {step} rolls back to step {to}, which no restore was replaying")
        });
        let listed = record.steps.iter().flatten().find(|logged| logged.step == step);
        check.require(listed.is_none_or(|logged| logged.rolled_back_to == Some(to)), || {
            format!("step {step} rolls back to step {to}, but steps.jsonl does not say so")
        });
        if is_ordered(record, log, step) {
            continue;
        }
        for lost in abandoned(log, step) {
            if log.durable.get(&lost).is_some_and(|at| at.precedes(seen)) {
                check.breach(format!("step {step} rolls back past {lost}, which is in the store"));
            }
            if log.rewinds.contains_key(&lost) && !log.rollbacks.contains_key(&lost) {
                check.breach(format!("step {step} rolls back past the rewind of step {lost}"));
            }
        }
        let complete = log.checkpoints.iter().find(|(_, (at, _))| at.precedes(seen));
        if let Some((saved, _)) = complete.filter(|_| log.origin_of(to) == 0) {
            check.breach(format!("step {step} rolls back to step 0, after checkpoint {saved}"));
        }
    }
    check
}

pub fn needed(&Evidence { run, record, log, .. }: &Evidence) -> Check {
    let mut check = Check::new("a rollback gives up only steps that the faults put out of reach");
    for (&step, rollback) in &log.rollbacks {
        let Some(faults) = &record.faults else { return check.skip(NO_FAULTS) };
        if run.partial {
            return check.skip(PARTIAL);
        }
        if is_ordered(record, log, step) {
            continue;
        }
        let remains = Remains { record, log, faults, ranks: run.ranks, rollback: rollback.seen };
        let lost: Vec<_> = abandoned(log, step).filter(|&it| log.origin_of(it) == it).collect();
        let is_wrong = |fault: &Fault| fault.action == "miscompute" && fault.t < rollback.seen.t;
        let why_not = match lost.first() {
            None => Some("it abandons no update".to_owned()),
            Some(_) if remains.had_the_state(step - 1) => Some("hosts had the state".to_owned()),
            Some(&first) if remains.had_the_sum(first) => {
                Some(format!("hosts had the sum of step {first}"))
            }
            Some(_) if run.workload.is_some() && !faults.iter().any(is_wrong) => {
                Some("the workload is exact".to_owned())
            }
            Some(_) => None,
        };
        check.require(why_not.is_none(), || {
            format!("step {step} rolls back, though {}", why_not.unwrap_or_default())
        });
    }
    check
}

/// The steps that led from the target of the rollback at `step` to the state that it gave up.
fn abandoned<'a>(log: &'a Log, step: Step) -> impl Iterator<Item = Step> + 'a {
    let to = log.rollbacks[&step].to;
    let earlier = log.commits.range(..step).map(|(&it, _)| it);
    earlier.filter(move |&it| it > to && log.descends_from(step - 1, it))
}

/// Whether an operator has asked for a rollback since the step before this one.
fn is_ordered(record: &Record, log: &Log, step: Step) -> bool {
    let since = log.commits.get(&step.saturating_sub(1)).and_then(|commit| commit.seen);
    let orders = record.events().filter(|(_, it)| matches!(it.kind, Kind::RollBackOrdered {}));
    orders.map(|(_, order)| Seen::of(order)).any(|order| {
        since.is_none_or(|since| since.precedes(order))
            && !log.rollbacks[&step].seen.precedes(order)
    })
}

/// What the hosts still had at a rollback, or would have brought back within the shortest wait.
struct Remains<'a> {
    record: &'a Record,
    log: &'a Log<'a>,
    faults: &'a [Fault],
    ranks: u32,
    rollback: Seen,
}

impl Remains<'_> {
    fn faults_since(&self, host: &str, since_t: f64) -> impl Iterator<Item = &Fault> {
        let faults = self.faults.iter().filter(move |fault| fault.struck(host));
        faults.filter(move |fault| fault.overlaps(since_t, self.rollback.t))
    }

    fn was_given_up(&self, fault: &Fault) -> bool {
        let t = self.rollback.t;
        fault.action == "drain" || (fault.overlaps(t, t) && fault.t + WAIT_MIN_S <= t)
    }

    fn had_the_state(&self, step: Step) -> bool {
        let is_a_lapse = |fault: &Fault| {
            let lasted_s = fault.undone_t.unwrap_or(f64::MAX).min(self.rollback.t) - fault.t;
            matches!(fault.action.as_str(), "pause" | "isolate") && lasted_s < WAIT_MIN_S
        };
        let ranks = self.record.events().filter_map(|(host, event)| {
            let held = event.kind.holding().filter(|held| held.step == step)?;
            self.faults_since(host, event.t).all(is_a_lapse).then_some(held.slot.rank)
        });
        ranks.collect::<BTreeSet<_>>().len() == self.ranks as usize
    }

    fn had_the_sum(&self, step: Step) -> bool {
        // Hosts keep the sums since the second newest checkpoint.
        let complete = self.log.checkpoints.iter().filter(|(_, it)| it.0.precedes(self.rollback));
        let is_retired = complete.filter(|(saved, _)| **saved >= step).count() >= 2;
        let Some(commit) = self.log.commits.get(&step).and_then(|commit| commit.seen) else {
            return false;
        };
        // A round that was redone may have left files too.
        let breaks = self.record.events().filter(|(_, event)| {
            matches!(event.kind, Kind::Fenced { .. } | Kind::Restore { .. })
                && Seen::of(event).precedes(commit)
        });
        let round_index = breaks.filter_map(|(_, event)| event.index.0).max();

        let mut kept = BTreeMap::<_, BTreeSet<_>>::new();
        for (host, event) in self.record.events() {
            let Kind::StoredSum { step: of, rank, stripe, stripes } = event.kind else { continue };
            let loses = |it: &Fault| it.destroys() || (it.hides() && self.was_given_up(it));
            // What a kill or a flipped bit leaves of a file depends on when it struck.
            let mut faults = self.faults_since(host, event.t).filter(|it| it.t >= event.t);
            if of == step && event.index.0 >= round_index && !faults.any(loses) {
                kept.entry((rank, stripes)).or_default().insert(stripe);
            }
        }
        let whole = kept.iter().filter(|((_, stripes), kept)| kept.len() == *stripes as usize);
        let ranks: BTreeSet<_> = whole.map(|((rank, _), _)| rank).collect();
        !is_retired && ranks.len() == self.ranks as usize
    }
}
