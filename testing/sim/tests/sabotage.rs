//! The checks can fail: each safeguard is removed in turn, and the simulator must notice.

use rayon::prelude::*;
use spareline_coordinator_core::sabotage::Safeguard;
use spareline_host_core::sabotage::{with_old_votes_counted, without_generation_check};
use spareline_sim::{Detail, Rule, simulate};

const SEEDS_MAX: u32 = 5000;

fn assert_caught(safeguard: Safeguard, rule: Rule) {
    let run = |seed: u32| match safeguard {
        Safeguard::GenerationCheck => {
            without_generation_check(|| simulate(u64::from(seed), Detail::Nothing))
        }
        _ => simulate(u64::from(seed), Detail::Nothing),
    };
    let sabotaged = |seed| safeguard.without(|| run(seed)).0.err();
    let failures = (0..SEEDS_MAX).into_par_iter().by_uniform_blocks(32).filter_map(sabotaged);
    let failure = failures.find_first(|it| it.breach.rule == rule).expect("no seed noticed");
    println!("without {safeguard:?}, {failure}");
    assert!(simulate(failure.seed, Detail::Nothing).0.is_ok(), "the seed fails anyway");
}

#[test]
fn without_the_generation_check_a_stale_round_is_counted() {
    assert_caught(Safeguard::GenerationCheck, Rule::Fence);
}

#[test]
fn without_the_wait_for_the_commit_hosts_run_ahead_of_the_log() {
    assert_caught(Safeguard::WaitForCommit, Rule::Log);
}

#[test]
fn without_the_second_copy_a_checkpoint_hangs_on_one_disk() {
    assert_caught(Safeguard::SecondCopy, Rule::Checkpoint);
}

#[test]
fn without_the_rejoin_gate_a_step_commits_twice() {
    assert_caught(Safeguard::RejoinGate, Rule::Commit);
}

#[test]
fn without_the_order_of_commands_a_late_one_undoes_a_confirmed_one() {
    assert_caught(Safeguard::CommandOrder, Rule::Confirmed);
}

#[test]
fn without_the_comparison_of_bits_a_committed_step_gets_other_weights() {
    assert_caught(Safeguard::ExactReplay, Rule::Log);
}

#[test]
fn without_the_wait_for_holders_a_rollback_gives_up_steps_that_could_be_had() {
    assert_caught(Safeguard::WaitForHolders, Rule::Rollback);
}

#[test]
fn without_its_bounds_a_rollback_passes_what_was_confirmed() {
    assert_caught(Safeguard::RollbackBounds, Rule::Rollback);
}

#[test]
fn a_lead_that_counts_an_old_vote_commits_a_step_without_a_rank() {
    let sabotaged =
        |seed| with_old_votes_counted(|| simulate(u64::from(seed), Detail::Nothing)).0.err();
    let failures = (0..SEEDS_MAX).into_par_iter().by_uniform_blocks(32).filter_map(sabotaged);
    let failure = failures.find_first(|it| it.breach.rule == Rule::Fence).expect("no seed noticed");
    println!("with old votes counted, {failure}");
    assert!(simulate(failure.seed, Detail::Nothing).0.is_ok(), "the seed fails anyway");
}
