use spareline_protocol::StoredLane;

use super::{plan::save, *};

/// Commits a step whose sum has this checksum and this squared norm.
fn stored_step(run_state: &mut RunState, digest: u64, checksum: u32) {
    let mut entry = commit(run_state, digest);
    if let Entry::Commit { vote_result, .. } = &mut entry {
        vote_result.norm_squared = checksum.into();
        vote_result.written_sums.push(written(vote_result.step, vote_result.generation, checksum));
    }
    append(run_state, entry);
}

fn written(step: Step, generation: Generation, checksum: u32) -> WrittenSum {
    WrittenSum { step, generation, lanes: vec![StoredLane { stripes: 1, checksum }] }
}

fn checksum(run_state: &RunState, step: u64) -> Option<u32> {
    run_state.stored_sums().get(Step(step)).map(|sum| sum.lanes[0].checksum)
}

/// A run that has stored three steps, and is about to replay the first.
fn replaying() -> RunState {
    let mut run_state = training();
    (1..=3).for_each(|nth| stored_step(&mut run_state, 9 + u64::from(nth), nth));
    append(&mut run_state, Entry::Restore { step: Step(0) });
    reconfigure(&mut run_state, &[0, 1]);
    run_state
}

#[test]
fn a_loaded_step_has_no_parts_and_gets_its_logged_norm() {
    let mut run_state = replaying();
    assert_eq!(run_state.round().parts().count(), 0);
    step(&mut run_state, 10);
    let record = run_state.recent_record(Step(1), run_state.generation()).unwrap();
    assert_eq!((record.is_loaded, record.norm_squared), (true, 1.0));
}

#[test]
fn an_update_that_keeps_failing_among_the_steps_of_one_commit_halts_the_run() {
    let mut run_state = training();
    (1..=9).for_each(|nth| stored_step(&mut run_state, 0, nth));
    let replay_and_fail = |run_state: &mut RunState| {
        append(run_state, Entry::Restore { step: Step(0) });
        reconfigure(run_state, &[0, 1]);
        let mut entry = commit(run_state, 0);
        if let Entry::Commit { vote_result, .. } = &mut entry {
            vote_result.later_steps = 6;
        }
        append(run_state, entry);
        let (restore, step, why) = (run_state.restore(), Step(4), String::new());
        append(run_state, Entry::UpdateFailed(FailedUpdate { restore, step, why }));
        (run_state.position().0, run_state.ending().is_some())
    };
    assert_eq!(replay_and_fail(&mut run_state), (7, false));
    assert_eq!(replay_and_fail(&mut run_state.clone()), (4, true));

    // A vote shows that some host has got past it.
    step(&mut run_state, 0);
    assert_eq!(replay_and_fail(&mut run_state), (7, false));
}

#[test]
fn a_run_that_no_longer_stores_sums_loads_those_that_it_has() {
    let mut run_state = replaying();
    let mut spec = run_state.spec().clone();
    spec.stored_sums = spareline_protocol::StoredSumsMode::Off;
    append(&mut run_state, Entry::Amend(spec, <_>::default()));
    for digest in 10..13 {
        assert!(run_state.sum_handling().is_load());
        step(&mut run_state, digest);
    }
    assert_eq!(run_state.sum_handling(), SumHandling::Compute);
}

#[test]
fn a_late_sum_is_listed_only_for_the_round_that_committed() {
    let mut run_state = training();
    let aborted = run_state.generation();
    reconfigure(&mut run_state, &[0, 1]);
    step(&mut run_state, 10);
    for (generation, expected) in [(aborted, None), (run_state.generation(), Some(7))] {
        append(&mut run_state, Entry::SumsWritten(vec![written(Step(1), generation, 7)]));
        assert_eq!(checksum(&run_state, 1), expected);
    }
}

#[test]
fn recomputing_keeps_the_listed_sums_and_stores_the_last_one_again() {
    let mut run_state = replaying();
    let plans = [1, 2, 3].map(|nth| {
        append(&mut run_state, Entry::Recompute(Step(nth)));
        let plan = run_state.sum_handling();
        step(&mut run_state, 9 + nth);
        plan
    });
    assert_eq!(plans, [SumHandling::Compute, SumHandling::Compute, SumHandling::Store]);
    assert_eq!([1, 2, 3].map(|step| checksum(&run_state, step)), [Some(1), Some(2), Some(3)]);
}

#[test]
fn sums_stay_for_a_replay_from_the_second_newest_checkpoint() {
    let mut run_state = training();
    for nth in 1..=5 {
        stored_step(&mut run_state, 0, nth);
        if nth % 2 == 0 {
            save(&mut run_state);
        }
    }
    assert_eq!([2, 3, 4].map(|step| checksum(&run_state, step)), [None, Some(3), Some(4)]);
    assert_eq!(run_state.round().sums_retired, Step(2));
}

#[test]
fn a_run_that_goes_on_without_a_checkpoint_keeps_its_sums_and_stores_no_more() {
    let mut run_state = training();
    (1..=10_000).for_each(|nth| stored_step(&mut run_state, nth.into(), nth));
    assert_eq!(run_state.sum_handling(), SumHandling::Compute);
    (10_001..=10_005).for_each(|nth| drop(step(&mut run_state, nth)));
    assert_eq!((checksum(&run_state, 1), run_state.round().sums_retired), (Some(1), Step(0)));

    // The log has dropped the digest of step 1, but later ones depend on its first sum.
    let mut replay = run_state.clone();
    append(&mut replay, Entry::Restore { step: Step(0) });
    reconfigure(&mut replay, &[0, 1]);
    append(&mut replay, Entry::Recompute(Step(1)));
    step(&mut replay, 1);
    assert_eq!(checksum(&replay, 1), Some(1));

    save(&mut run_state);
    step(&mut run_state, 0);
    assert_eq!(run_state.sum_handling(), SumHandling::StoreFirstCopy);
}
