//! Checks of the state that hosts claimed to hold.

use std::collections::HashMap;

use super::check::{Check, Evidence};
use crate::{
    log::Log,
    record::{Holding, Record},
    replay::Replay,
    run::Workload,
};

pub fn committed_first(&Evidence { record, log, .. }: &Evidence) -> Check {
    let mut check = Check::new("hosts hold only steps that were already committed");
    for (name, index, &Holding { step, .. }) in record.holdings() {
        check.require(log.had_committed(step, index), || {
            format!("{name} held step {step} at {index}, when the log did not")
        });
    }
    check
}

/// The check of every digest, and that of the final parameters.
pub fn equals_the_replay(&Evidence { run, record, log, .. }: &Evidence) -> (Check, Check) {
    let last = Check::new("the final parameters equal the replay's, bit for bit");
    let Some(workload) = run.workload else {
        return (
            digests_agree(record, log),
            last.skip("only the simulated workload can be replayed"),
        );
    };
    let claimed_bits = record.final_bits.iter().flatten().next().map_or(&[][..], Vec::as_slice);
    let replay = Replay::new(workload, run.ranks, &log.unbroken(), &log.rewinds, claimed_bits);
    (digests_match(record, &replay), final_parameters(last, record, workload, &replay))
}

fn digests_match(record: &Record, replay: &Replay) -> Check {
    let mut check = Check::new("every digest equals the replay's");
    // The first wrong step is the one that explains the rest.
    let mut holdings: Vec<_> = record.holdings().collect();
    holdings.sort_by_key(|(_, _, holding)| holding.step);
    for (name, _, &Holding { step, slot, digest }) in holdings {
        let expected = replay.digest(slot.rank, step);
        check.require(expected == Some(digest), || {
            let expected = expected.map_or("none".to_owned(), |digest| format!("{digest:016x}"));
            format!(
                "{name} ({slot}) has {digest:016x} after step {step}; the replay has {expected}"
            )
        });
    }
    check
}

fn digests_agree(record: &Record, log: &Log) -> Check {
    let mut check = Check::new("the hosts of a rank agree on every digest, replays included");
    let mut firsts = HashMap::new();
    for (name, _, &Holding { step, slot, digest }) in record.holdings() {
        let (first, its) =
            *firsts.entry((slot.rank, log.origin_of(step))).or_insert((name, digest));
        check.require(digest == its, || {
            format!("{name} ({slot}) has {digest:016x} after step {step}; {first} has {its:016x}")
        });
    }
    check
}

fn final_parameters(
    mut check: Check,
    record: &Record,
    Workload { parameters, .. }: Workload,
    replay: &Replay,
) -> Check {
    match &record.final_bits {
        None => return check.skip("the record has no final.safetensors"),
        Some(Err(why)) => check.breach(format!("final.safetensors is unusable: {why}")),
        Some(Ok(bits)) if bits.len() as u64 != parameters => {
            check.breach(format!("there are {} final parameters, not {parameters}", bits.len()));
        }
        Some(Ok(_)) => {
            if let Some(first) = replay.differences.first {
                let count = replay.differences.count;
                check.breach(format!("{count} final parameters differ, the first at {first}"));
            }
            check.examined = parameters;
        }
    }
    check
}
