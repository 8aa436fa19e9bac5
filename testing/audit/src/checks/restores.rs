//! Checks of the decisions to fall back to a checkpoint.

use super::check::{Check, Evidence, NO_FAULTS};
use crate::{
    log::{Log, Restore, Seen},
    record::{Fault, Holding, Kind, Shard, Step},
};

pub fn complete(&Evidence { log, .. }: &Evidence) -> Check {
    let mut check = Check::new("a restore names a complete checkpoint, or the seed");
    for Restore { id, step, seen, head } in &log.restores {
        if *step <= *head && !log.descends_from(*head, *step) {
            check.breach(format!("restore {id} names step {step}, which a rewind had abandoned"));
        }
        let complete = log.checkpoints.get(step).is_some_and(|(at, _)| !seen.precedes(*at));
        check.require(complete || *step == 0, || {
            format!("restore {id} names step {step}, which had no complete checkpoint")
        });
    }
    check
}

pub fn newest(&Evidence { record, log, .. }: &Evidence) -> Check {
    let mut check = Check::new("a restore names the newest checkpoint that the faults left");
    for restore @ Restore { id, step, .. } in &log.restores {
        let is_owed =
            |saved, at: &Seen| at.precedes(restore.seen) && log.descends_from(restore.head, saved);
        // Retention may have removed older checkpoints, so only each tier's newest must be
        // restorable.
        let on_disks = log.checkpoints.iter().rfind(|(saved, (at, _))| is_owed(**saved, at));
        let on_disks = on_disks.filter(|(newest, _)| *newest > step);
        let in_store = log.durable.iter().rfind(|(saved, at)| is_owed(**saved, at));
        let in_store = in_store.map(|(&newest, _)| newest).filter(|newest| newest > step);
        let faults = match &record.faults {
            Some(faults) => faults.as_slice(),
            None if on_disks.is_some() => {
                check = check.skip(NO_FAULTS);
                continue;
            }
            None => &[],
        };
        let on_disks = on_disks.filter(|(newest, (_, shards))| {
            !shards
                .iter()
                .any(|shard| is_lost(shard, commit_t(log, **newest), restore.seen, faults))
        });
        let store_down = faults.iter().any(|fault| {
            fault.action == "store-down"
                && fault.overlaps(commit_t(log, restore.head), restore.seen.t)
        });
        let usable = on_disks.map(|(&newest, _)| newest).or(in_store.filter(|_| !store_down));
        check.require(usable.is_none(), || {
            let usable = usable.unwrap_or_default();
            format!("restore {id} went back to step {step}, though checkpoint {usable} was intact")
        });
    }
    check
}

fn commit_t(log: &Log, step: Step) -> f64 {
    log.commits.get(&step).and_then(|commit| commit.seen).map_or(0.0, |seen| seen.t)
}

/// Whether every holder of a shard saved after `saved_t` was out of reach or had lost its files.
fn is_lost(shard: &Shard, saved_t: f64, restore: Seen, faults: &[Fault]) -> bool {
    shard.nodes.iter().all(|node| {
        faults.iter().filter(|fault| fault.struck(node)).any(|fault| {
            (fault.hides() && fault.overlaps(restore.t, restore.t))
                || (fault.destroys() && (saved_t..=restore.t).contains(&fault.t))
        })
    })
}

pub fn unmixed(&Evidence { record, log, .. }: &Evidence) -> Check {
    let mut check = Check::new("every coordinator names, and every host loads, the restore's step");
    for (name, event) in record.events() {
        match &event.kind {
            Kind::Restore { id, step } => {
                let id = id.to_string();
                let agrees = log.restores.iter().any(|first| first.id == id && first.step == *step);
                check.require(agrees, || {
                    format!("{name} has step {step} for restore {id}, unlike another")
                });
            }
            Kind::Restored(Holding { step, .. }) => {
                let due = log.restore_at(event).map_or(0, |restore| restore.step);
                // A replay that reaches a rewind continues with the state that it has.
                let is_after_replay =
                    log.rewinds.contains_key(step) && log.descends_from(*step, due);
                check.require(*step == due || is_after_replay, || {
                    format!("{name} loaded step {step} at {}, when {due} was due", event.index)
                });
            }
            _ => {}
        }
    }
    check
}
