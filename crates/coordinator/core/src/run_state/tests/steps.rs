use super::*;

#[test]
fn a_membership_from_an_earlier_generation_is_ignored() {
    let mut run_state = training();
    let stale = Entry::Reconfigure {
        generation: run_state.generation(),
        membership: Membership::default(),
    };
    reconfigure(&mut run_state, &[0, 1]);
    assert!(append(&mut run_state, stale).is_empty());
}

#[test]
fn digests_are_logged_for_the_present_step_only() {
    let mut run_state = training();
    step(&mut run_state, 10);
    for (step, digest) in [(1, 11), (2, 12)] {
        append(
            &mut run_state,
            Entry::LogDigests { step: Step(step), digests: vec![Digest(digest)] },
        );
    }
    let digests = [1, 2].map(|step| run_state.steps().digests(Step(step)));
    assert_eq!(digests, [Some(&[Digest(11)][..]), None]);
}

#[test]
fn a_commit_records_its_loss_and_its_time() {
    let mut run_state = training();
    let Entry::Commit { mut vote_result, membership } = commit(&run_state, 0) else {
        unreachable!()
    };
    (vote_result.loss, vote_result.timings.step) = (Some(2.5), Duration::from_secs(3));
    append(&mut run_state, Entry::Commit { vote_result, membership });
    assert_eq!((run_state.loss(), run_state.step_time()), (Some(2.5), Duration::from_secs(3)));
}

#[test]
fn a_long_run_keeps_a_bounded_number_of_records_and_digests() {
    let mut run_state = training();
    (0..10_002).for_each(|digest| drop(step(&mut run_state, digest)));
    let since = |step| -> Vec<_> {
        run_state.records_since((RestoreId(0), Step(step))).iter().map(|it| it.step.0).collect()
    };
    assert_eq!((since(10_000), since(0).len()), (vec![10_001, 10_002], 64));
    assert_eq!([1, 2].map(|step| run_state.steps().digests(Step(step)).is_some()), [false, true]);
}

#[test]
fn a_long_run_knows_how_many_samples_each_step_has_had() {
    let mut run_state = training();
    for nth in 1..=10_010 {
        let mut entry = commit(&run_state, nth);
        let Entry::Commit { vote_result, .. } = &mut entry else { unreachable!() };
        let pass = spareline_protocol::Summary { samples: nth.clamp(2, 4), ..Default::default() };
        vote_result.passes = vec![(GroupId(0), pass)];
        append(&mut run_state, entry);
    }
    assert!(run_state.logged_passes(Step(2)).is_none());
    assert_eq!([2, 3, 5, 10_010].map(|it| run_state.size_of(Step(it)).samples), [2, 3, 4, 4]);
    assert_eq!(run_state.annals().samples, 2 + 2 + 3 + 4 * 10_007);
}

#[test]
fn a_withheld_batch_waits_for_a_taker_and_a_second_group() {
    let mut run_state = training();
    append(&mut run_state, Entry::CountsEpochs(true));
    append(&mut run_state, Entry::LastStep(Step(2)));
    step(&mut run_state, 0);
    append(&mut run_state, Entry::Withhold { of: GroupId(1), takers: set(&[1]) });
    for (groups, trains) in [(&[0, 2][..], false), (&[1], false), (&[0, 1], true)] {
        let membership = Membership { participants: set(groups), ..Membership::default() };
        let generation = run_state.generation();
        append(&mut run_state, Entry::Reconfigure { generation, membership });
        assert_eq!(run_state.phase().is_working(), trains, "{groups:?}");
    }
}
