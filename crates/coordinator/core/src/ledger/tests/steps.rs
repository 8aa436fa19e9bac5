use super::*;

#[test]
fn a_lineup_from_an_earlier_epoch_is_ignored() {
    let mut ledger = training(false);
    let stale = Entry::Reshape { epoch: ledger.epoch(), lineup: Lineup::default() };
    reshape(&mut ledger, &[0, 1]);
    assert!(append(&mut ledger, stale).is_empty());
}

#[test]
fn a_seal_logs_the_digests_of_the_present_step_only() {
    let mut ledger = training(false);
    step(&mut ledger, 10);
    for (step, digest) in [(1, 11), (2, 12)] {
        append(&mut ledger, Entry::Seal { step: Step(step), digests: vec![Digest(digest)] });
    }
    let digests = [1, 2].map(|step| ledger.steps().digests(Step(step)));
    assert_eq!(digests, [Some(&[Digest(11)][..]), None]);
}

#[test]
fn a_commit_records_its_loss_and_its_time() {
    let mut ledger = training(false);
    let Entry::Commit { mut tally, lineup } = commit(&ledger, 0) else { unreachable!() };
    (tally.loss, tally.step_time) = (Some(2.5), Duration::from_secs(3));
    append(&mut ledger, Entry::Commit { tally, lineup });
    assert_eq!((ledger.loss(), ledger.step_time()), (Some(2.5), Duration::from_secs(3)));
}

#[test]
fn a_long_run_keeps_a_bounded_number_of_records_and_digests() {
    let mut ledger = training(false);
    (0..10_002).for_each(|digest| drop(step(&mut ledger, digest)));
    let since = |step| -> Vec<_> {
        ledger.records_since((RestoreId(0), Step(step))).iter().map(|it| it.step.0).collect()
    };
    assert_eq!((since(10_000), since(0).len()), (vec![10_001, 10_002], 64));
    assert_eq!([1, 2].map(|step| ledger.steps().digests(Step(step)).is_some()), [false, true]);
}
