use spareline_protocol::Refusal;

use super::*;

fn hold(run_state: &mut RunState, after: u64, then_stop: bool) {
    append(run_state, Entry::Hold { after: Step(after), then_stop });
}

#[test]
fn a_run_trains_pauses_loads_and_replays() {
    let fresh = RunState::new(RunId(1), RunSpec::default(), LogId::default());
    assert_eq!(
        (fresh.phase(), fresh.is_starting_up(), fresh.is_loading()),
        (Phase::Starting, true, true)
    );
    let mut run_state = training();
    assert_eq!((run_state.phase(), run_state.is_starting_up()), (Phase::Training, false));
    (0..2).for_each(|digest| drop(step(&mut run_state, digest)));
    reconfigure(&mut run_state, &[]);
    assert_eq!((run_state.phase(), run_state.is_loading()), (Phase::BelowQuorum, false));

    assert!(append(&mut run_state, Entry::Restore { step: Step(3) }).is_empty());
    let generation = run_state.generation();
    append(&mut run_state, Entry::Restore { step: Step(1) });
    assert_eq!(run_state.phase(), Phase::Loading(Step(1)));
    assert_eq!((run_state.restore(), run_state.restored_from()), (RestoreId(1), Step(1)));
    assert_eq!((run_state.generation().0, run_state.round().groups), (generation.0 + 1, set(&[])));
    append(&mut run_state, Entry::Loaded);
    assert_eq!(run_state.phase(), Phase::BelowQuorum);
    reconfigure(&mut run_state, &[0, 1]);
    assert_eq!(run_state.phase(), Phase::Replaying);
    assert!(Phase::Replaying.is_working() && !Phase::BelowQuorum.is_working());
}

#[test]
fn a_hold_takes_effect_at_its_step_but_not_during_a_replay() {
    let mut run_state = training();
    hold(&mut run_state, 1, false);
    assert_eq!(run_state.hold(), Some(Hold { after: Step(1), then_stop: false }));
    assert_eq!(run_state.phase(), Phase::Training);
    step(&mut run_state, 0);
    assert_eq!((run_state.phase(), run_state.participants()), (Phase::Held, &set(&[])));
    hold(&mut run_state, 0, true);
    assert_eq!(run_state.phase(), Phase::Stopping);
    append(&mut run_state, Entry::Restore { step: Step(0) });
    assert!(!run_state.is_held());
}

#[test]
fn the_last_step_of_the_script_stops_the_run_until_it_is_resumed() {
    let mut run_state = training();
    let hosts = vec![Identity { last_step: Some(Step(1)), ..identity(3, 3) }];
    append(&mut run_state, Entry::Join { hosts, model: None });
    step(&mut run_state, 0);
    assert_eq!((run_state.phase(), run_state.last_step()), (Phase::Stopping, Some(Step(1))));
    let ending = Ending::Stopped(Step(1));
    append(&mut run_state, Entry::End(ending.clone()));
    assert_eq!(
        (run_state.phase(), run_state.ending()),
        (Phase::Ended(ending.clone()), Some(&ending))
    );
    assert!(run_state.assignments().hosts().all(|(_, host)| host.role == Role::Dismissed));

    append(&mut run_state, Entry::Resume);
    assert_eq!((run_state.phase(), run_state.last_ending()), (Phase::Starting, Some(&ending)));
    append(&mut run_state, Entry::Restore { step: Step(1) });
    assert_eq!(run_state.phase(), Phase::Loading(Step(1)));
}

#[test]
fn a_finish_outlasts_a_restore_and_is_not_repeated_after_a_resume() {
    let mut run_state = training();
    (0..2).for_each(|digest| drop(step(&mut run_state, digest)));
    assert!(run_state.accepts_stop(Step(2)));
    append(&mut run_state, Entry::Finish(Step(2)));
    assert_eq!((run_state.phase(), run_state.participants()), (Phase::Stopping, &set(&[])));

    append(&mut run_state, Entry::Restore { step: Step(1) });
    reconfigure(&mut run_state, &[0, 1]);
    step(&mut run_state, 1);
    assert_eq!(run_state.phase(), Phase::Stopping);

    // An operator's stop comes first, so the scripts have not seen their loops end.
    append(&mut run_state, Entry::End(Ending::Stopped(Step(2))));
    append(&mut run_state, Entry::Resume);
    assert_eq!(run_state.phase(), Phase::Stopping);

    append(&mut run_state, Entry::End(Ending::Finished(Step(2))));
    append(&mut run_state, Entry::Resume);
    assert_eq!([2, 3].map(|step| run_state.accepts_stop(Step(step))), [false, true]);
    assert!(!run_state.is_held());
}

#[test]
fn a_request_to_finish_has_its_way_if_an_operator_stops_the_run_in_that_step() {
    let mut run_state = training();
    step(&mut run_state, 0);
    append(&mut run_state, Entry::FinishAsked(Step(2)));
    assert!(!run_state.is_finish_due());
    step(&mut run_state, 1);
    hold(&mut run_state, 2, true);
    let mut at_last_step = run_state.clone();
    append(&mut run_state, Entry::Stop { main_group: None, with_result: set(&[]) });
    assert_eq!(run_state.ending(), Some(&Ending::Finished(Step(2))));
    assert!(!run_state.is_finish_due() && run_state.has_noted_finish(Step(2)));

    // A job that asks for more steps gets them.
    append(&mut at_last_step, Entry::LastStep(Step(2)));
    append(&mut at_last_step, Entry::Stop { main_group: None, with_result: set(&[]) });
    assert!(!at_last_step.is_finish_due());
}

#[test]
fn only_the_last_replayed_step_may_ask_to_stop() {
    let mut run_state = training();
    (0..2).for_each(|digest| drop(step(&mut run_state, digest)));
    append(&mut run_state, Entry::Restore { step: Step(0) });
    reconfigure(&mut run_state, &[0, 1]);
    step(&mut run_state, 0);
    assert!(!run_state.accepts_stop(Step(2)));
    step(&mut run_state, 1);
    assert_eq!([1, 2].map(|step| run_state.accepts_stop(Step(step))), [false, true]);
}

#[test]
fn a_run_that_has_halted_takes_no_participants() {
    let mut run_state = training();
    append(&mut run_state, Entry::End(Ending::Failed(Refusal::new("cause", "hint"))));
    reconfigure(&mut run_state, &[0, 1, 2]);
    assert_eq!(run_state.participants(), &set(&[]));
}

#[test]
fn the_first_model_stands_and_an_amendment_changes_the_spec() {
    let mut run_state = training();
    for parameters in [5, 6] {
        let model = Some(Model { parameters, facts: Vec::new() });
        append(&mut run_state, Entry::Join { hosts: Vec::new(), model });
    }
    append(
        &mut run_state,
        Entry::Amend(RunSpec { checkpoint_every_steps: 7, ..RunSpec::default() }, <_>::default()),
    );
    assert_eq!(run_state.model().map(|model| model.parameters), Some(5));
    assert_eq!((run_state.spec().checkpoint_every_steps, run_state.spec().groups), (7, 3));
    assert_eq!(run_state.run(), RunId(1));
}
