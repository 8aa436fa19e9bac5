use spareline_protocol::Refusal;

use super::*;

fn hold(ledger: &mut Ledger, after: u64, then_stop: bool) {
    append(ledger, Entry::Hold { after: Step(after), then_stop });
}

#[test]
fn a_run_trains_pauses_loads_and_replays() {
    let fresh = Ledger::new(RunId(1), RunSpec::default(), Mark::default());
    assert_eq!(
        (fresh.phase(), fresh.is_gathering(), fresh.is_loading()),
        (Phase::Starting, true, true)
    );
    let mut ledger = training(false);
    assert_eq!((ledger.phase(), ledger.is_gathering()), (Phase::Training, false));
    (0..2).for_each(|digest| drop(step(&mut ledger, digest)));
    reshape(&mut ledger, &[]);
    assert_eq!((ledger.phase(), ledger.is_loading()), (Phase::BelowQuorum, false));

    assert!(append(&mut ledger, Entry::Restore { step: Step(3) }).is_empty());
    let epoch = ledger.epoch();
    append(&mut ledger, Entry::Restore { step: Step(1) });
    assert_eq!(ledger.phase(), Phase::Loading(Step(1)));
    assert_eq!((ledger.restore(), ledger.restored_from()), (RestoreId(1), Step(1)));
    assert_eq!((ledger.epoch().0, ledger.round().groups), (epoch.0 + 1, set(&[])));
    append(&mut ledger, Entry::Loaded);
    assert_eq!(ledger.phase(), Phase::BelowQuorum);
    reshape(&mut ledger, &[0, 1]);
    assert_eq!(ledger.phase(), Phase::Replaying);
    assert!(Phase::Replaying.is_working() && !Phase::BelowQuorum.is_working());
}

#[test]
fn a_hold_takes_effect_at_its_step_but_not_during_a_replay() {
    let mut ledger = training(false);
    hold(&mut ledger, 1, false);
    assert_eq!(ledger.hold(), Some(Hold { after: Step(1), then_stop: false }));
    assert_eq!(ledger.phase(), Phase::Training);
    step(&mut ledger, 0);
    assert_eq!((ledger.phase(), ledger.roster()), (Phase::Held, &set(&[])));
    hold(&mut ledger, 0, true);
    assert_eq!(ledger.phase(), Phase::Stopping);
    append(&mut ledger, Entry::Restore { step: Step(0) });
    assert!(!ledger.is_held());
}

#[test]
fn the_last_step_of_the_script_stops_the_run_until_it_is_resumed() {
    let mut ledger = training(false);
    let hosts = vec![Identity { last_step: Some(Step(1)), ..identity(3, 3) }];
    append(&mut ledger, Entry::Join { hosts, model: None });
    step(&mut ledger, 0);
    assert_eq!((ledger.phase(), ledger.last_step()), (Phase::Stopping, Some(Step(1))));
    let ending = Ending::Stopped(Step(1));
    append(&mut ledger, Entry::End(ending.clone()));
    assert_eq!((ledger.phase(), ledger.ending()), (Phase::Ended(ending.clone()), Some(&ending)));
    assert!(ledger.seating().hosts().all(|(_, host)| host.role == Role::Dismissed));

    append(&mut ledger, Entry::Resume);
    assert_eq!((ledger.phase(), ledger.farewell()), (Phase::Starting, Some(&ending)));
    append(&mut ledger, Entry::Restore { step: Step(1) });
    assert_eq!(ledger.phase(), Phase::Loading(Step(1)));
}

#[test]
fn a_finish_outlasts_a_restore_and_is_not_repeated_after_a_resume() {
    let mut ledger = training(false);
    (0..2).for_each(|digest| drop(step(&mut ledger, digest)));
    assert!(ledger.accepts_stop(Step(2)));
    append(&mut ledger, Entry::Finish(Step(2)));
    assert_eq!((ledger.phase(), ledger.roster()), (Phase::Stopping, &set(&[])));

    append(&mut ledger, Entry::Restore { step: Step(1) });
    reshape(&mut ledger, &[0, 1]);
    step(&mut ledger, 1);
    assert_eq!(ledger.phase(), Phase::Stopping);

    // An operator's stop comes first, so the scripts have not seen their loops end.
    append(&mut ledger, Entry::End(Ending::Stopped(Step(2))));
    append(&mut ledger, Entry::Resume);
    assert_eq!(ledger.phase(), Phase::Stopping);

    append(&mut ledger, Entry::End(Ending::Finished(Step(2))));
    append(&mut ledger, Entry::Resume);
    assert_eq!([2, 3].map(|step| ledger.accepts_stop(Step(step))), [false, true]);
    assert!(!ledger.is_held());
}

#[test]
fn only_the_last_replayed_step_may_ask_to_stop() {
    let mut ledger = training(false);
    (0..2).for_each(|digest| drop(step(&mut ledger, digest)));
    append(&mut ledger, Entry::Restore { step: Step(0) });
    reshape(&mut ledger, &[0, 1]);
    step(&mut ledger, 0);
    assert!(!ledger.accepts_stop(Step(2)));
    step(&mut ledger, 1);
    assert_eq!([1, 2].map(|step| ledger.accepts_stop(Step(step))), [false, true]);
}

#[test]
fn a_run_that_has_halted_takes_no_roster() {
    let mut ledger = training(false);
    append(&mut ledger, Entry::End(Ending::Failed(Refusal::new("cause", "hint"))));
    reshape(&mut ledger, &[0, 1, 2]);
    assert_eq!(ledger.roster(), &set(&[]));
}

#[test]
fn the_first_model_stands_and_an_amendment_changes_the_spec() {
    let mut ledger = training(false);
    for parameters in [5, 6] {
        let model = Some(Model { parameters, facts: Vec::new() });
        append(&mut ledger, Entry::Join { hosts: Vec::new(), model });
    }
    append(&mut ledger, Entry::Amend(RunSpec { checkpoint_every_steps: 7, ..RunSpec::default() }));
    assert_eq!(ledger.model().map(|model| model.parameters), Some(5));
    assert_eq!((ledger.spec().checkpoint_every_steps, ledger.spec().groups), (7, 3));
    assert_eq!(ledger.run(), RunId(1));
}
