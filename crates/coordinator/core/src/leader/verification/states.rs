//! What follows from a vote on the hosts' states.

use spareline_protocol::{Digest, Ending, GroupSet, HostId, Refusal};

use super::replays;
use crate::{
    leader::{
        View,
        faults::{
            detector::cause_of_wrong_state,
            response::{evict, reconfigure},
        },
        hosts::votes::DigestCheck,
    },
    run_state::{Cause, Entry, Evidence, Fault, Membership},
};

/// A step whose update has no majority is replayed. The run halts once a host has failed this often
/// and loses that vote again. By then spares have had their turn.
const LOST_VOTES_MAX: u32 = 4;

/// What follows from the vote on a state from which no step is computed. Returns `None` if every
/// voter has the state that the log has.
pub(crate) fn settle(view: View, vote: DigestCheck) -> Option<Entry> {
    let (run_state, step) = (view.run_state, view.run_state.position());
    match vote {
        DigestCheck::Agreed(digests) if run_state.steps().digests(step) == Some(&digests) => None,
        DigestCheck::Agreed(digests) => Some(Entry::LogDigests { step, digests }),
        DigestCheck::Outvoted(hosts) => Some(outvote(view, hosts)),
        DigestCheck::Diverged(rank) => Some(replays::on_wrong_state(step, rank)),
    }
}

/// Evicts the hosts that have lost a vote. They discard their states once the log has this entry.
pub(crate) fn outvote(view: View, hosts: Vec<(HostId, Digest)>) -> Entry {
    let (step, mut membership) = (view.run_state.position(), Membership::of(view.run_state));
    // In a tie, nothing says whose update differs.
    let losers: GroupSet = hosts.iter().filter_map(|&(host, _)| view.group(host)).collect();
    let has_majority = losers.len() * 2 < view.run_state.participants().len();
    for (host, digest) in hosts {
        let record = view.run_state.assignments().host(host);
        let is_again =
            matches!(record.evidence, Evidence::Outvoted { step: last, .. } if last == step);
        if is_again && record.failure_count >= LOST_VOTES_MAX {
            return Entry::End(Ending::Failed(Refusal::bad_script(
                format!(
                    "the groups' states differ after step {step}, however often it is replayed"
                ),
                "the optimizer, the schedulers and on_step must do the same on every host: look for \
                 clocks, unseeded random numbers and is_main in them, or replace the machines",
            )));
        }
        let evidence = Evidence::Outvoted { step, digest };
        let cause = if has_majority { cause_of_wrong_state(view, host) } else { Cause::Corrupt };
        evict(view, &mut membership, Fault { host, cause, evidence });
    }
    reconfigure(view.run_state, membership)
}
