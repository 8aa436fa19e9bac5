//! Checks of when the run went on and when it paused.
//!
//! These are about time, so they need `faults.jsonl`, and the one clock of a drill's machine.

use std::collections::BTreeSet;

use super::check::{Check, Evidence, NO_FAULTS};
use crate::{record::Fault, timeline::SKEW};

const STALL_MAX_S: f64 = 30.0;

/// How long an entry that a majority stored just before a fault may take to be reported.
const IN_FLIGHT_MAX_S: f64 = 1.0;

pub fn one_group(evidence @ &Evidence { record, log, timeline, .. }: &Evidence) -> Check {
    let mut check = Check::new("a fault in one group stalls the run under 30 s, with no restore");
    let Some(faults) = &record.faults else { return check.skip(NO_FAULTS) };
    if timeline.has_skew {
        return check.skip(SKEW);
    }
    let incidents = evidence.incidents.iter().filter(|incident| incident.groups.len() == 1);
    let gaps: BTreeSet<_> = incidents.flat_map(|incident| incident.onset.clone()).collect();
    for gap in gaps.into_iter().filter(|&gap| must_keep_training(evidence, faults, gap)) {
        let (step, stall_s) = (timeline.commits[gap].step, timeline.stall_s(gap));
        let restored = log.restores.iter().any(|restore| restore.head == step);
        check.require(stall_s < STALL_MAX_S && !restored, || {
            let and = if restored { ", and a restore" } else { "" };
            format!("one group's fault after step {step} cost a stall of {stall_s:.1} s{and}")
        });
    }
    check
}

/// Whether the faults during `gap` hit at most one working group and left both quorums, so that
/// training had to continue.
fn must_keep_training(evidence: &Evidence, faults: &[Fault], gap: usize) -> bool {
    let Evidence { run, record, timeline, incidents, .. } = evidence;
    let (from_t, to_t) = timeline.span(gap);
    let participants = &timeline.commits[gap].groups;
    let open = incidents.iter().zip(faults).filter(|(incident, fault)| {
        let healed = incident.full_strength_s.is_some_and(|after_s| fault.t + after_s < from_t);
        incident.onset.contains(&gap) || (fault.overlaps(from_t, to_t) && !healed)
    });
    let struck = open.flat_map(|(incident, _)| &incident.groups);
    let struck = struck.filter(|group| participants.contains(group)).collect::<BTreeSet<_>>().len();

    // A coordinator that has only just returned may not be allowed to vote yet.
    let recent = |fault: &&Fault| fault.hides() && fault.overlaps(from_t - STALL_MAX_S, to_t);
    let coordinators = record.coordinators();
    let down =
        coordinators.iter().filter(|name| faults.iter().filter(recent).any(|f| f.struck(name)));
    struck <= 1
        && participants.len() - struck >= run.min_groups as usize
        && 2 * down.count() < coordinators.len()
}

pub fn majority(&Evidence { record, timeline, .. }: &Evidence) -> Check {
    let mut check = Check::new("no step commits while most coordinators are dead or paused");
    let Some(faults) = &record.faults else { return check.skip(NO_FAULTS) };
    if timeline.has_skew {
        return check.skip(SKEW);
    }
    let coordinators = record.coordinators();
    let stops = |name| faults.iter().filter(|fault| fault.stops() && fault.struck(name)).collect();
    let stops: Vec<Vec<&Fault>> = coordinators.iter().map(|name| stops(name)).collect();
    for commit in &timeline.commits {
        // A fault is recorded a moment before or after it takes effect, so both ends get slack.
        let throughout = |fault: &&Fault| {
            fault.t < commit.t - IN_FLIGHT_MAX_S
                && fault.undone_t.is_none_or(|undone_t| undone_t > commit.t + IN_FLIGHT_MAX_S)
        };
        let is_down = |faults: &&Vec<&Fault>| {
            // A pause ends with the process, so only those since the last kill count.
            let kills = faults.iter().filter(|fault| fault.action == "kill" && fault.t < commit.t);
            let killed_t = kills.map(|fault| fault.t).fold(f64::MIN, f64::max);
            let holds = |fault: &&&Fault| fault.action == "kill" || fault.t > killed_t;
            faults.iter().filter(holds).any(throughout)
        };
        let down = stops.iter().filter(is_down).count();
        check.require(down == 0 || 2 * down < coordinators.len(), || {
            let (step, of) = (commit.step, coordinators.len());
            format!("step {step} committed with {down} of {of} coordinators stopped")
        });
    }
    check
}
