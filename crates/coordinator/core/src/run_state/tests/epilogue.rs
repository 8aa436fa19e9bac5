use spareline_protocol::EpilogueNews::{self, Done, Failed, Redo};

use super::*;

const RETRY: EpilogueNews = Redo { is_retry: true };

fn stop(run_state: &mut RunState) {
    // The last end has dismissed it.
    let moves = vec![Move { host: HostId(1), slot: "g1r0".parse().unwrap() }];
    if run_state.run_end().is_redone && run_state.ending().is_none() {
        let membership = Membership { moves, ..Membership::default() };
        append(run_state, Entry::Reconfigure { generation: run_state.generation(), membership });
    }
    append(run_state, Entry::Stop { main_group: Some(GroupId(1)), with_result: set(&[1, 2]) });
}

/// Its script has stopped it early, and `h1` is to save the model.
fn finished() -> RunState {
    let mut run_state = training();
    step(&mut run_state, 0);
    append(&mut run_state, Entry::Finish(Step(1)));
    stop(&mut run_state);
    run_state
}

fn tell(run_state: &mut RunState, news: EpilogueNews) {
    append(run_state, Entry::Epilogue { end: run_state.run_end().id, news });
}

fn failed(group: u32, has_raised: bool) -> EpilogueNews {
    Failed { group: GroupId(group), why: "why".into(), has_raised }
}

#[test]
fn only_the_main_group_finishes_the_epilogue_but_any_can_leave_an_exception() {
    let mut run_state = finished();
    assert!(run_state.run_end().is_behind("h0") && !run_state.run_end().is_behind("h2"));
    tell(&mut run_state, Done(vec!["h2".into()]));
    assert!(run_state.run_end().is_pending());
    tell(&mut run_state, Done(vec!["h1".into()]));
    tell(&mut run_state, failed(0, false));
    assert!(!run_state.run_end().is_pending() && run_state.run_end().trouble().is_none());
    tell(&mut run_state, failed(2, true));
    assert!(run_state.run_end().trouble().is_some());
}

#[test]
fn a_killed_epilogue_is_retried_twice_and_no_step_commits_meanwhile() {
    let mut run_state = finished();
    for is_retried in [true, true, false] {
        tell(&mut run_state, failed(1, false));
        tell(&mut run_state, RETRY);
        assert_eq!(run_state.phase() == Phase::Stopping, is_retried);
        stop(&mut run_state);
    }
}

#[test]
fn launchers_retry_neither_an_exception_nor_against_a_stop() {
    for has_raised in [true, false] {
        let mut run_state = finished();
        if !has_raised {
            append(&mut run_state, Entry::Hold { after: Step(1), then_stop: true });
        }
        tell(&mut run_state, failed(1, has_raised));
        tell(&mut run_state, RETRY);
        assert!(run_state.ending().is_some());
        tell(&mut run_state, Redo { is_retry: false });
        assert_eq!(run_state.phase(), Phase::Stopping);
    }
}

#[test]
fn news_of_an_earlier_end_changes_nothing() {
    let mut run_state = finished();
    let end = run_state.run_end().id;
    tell(&mut run_state, failed(1, false));
    tell(&mut run_state, RETRY);
    stop(&mut run_state);
    let before = run_state.run_end().clone();
    for news in [Done(vec!["h1".into()]), failed(1, true), Redo { is_retry: false }] {
        append(&mut run_state, Entry::Epilogue { end, news });
    }
    assert_eq!(*run_state.run_end(), before);
}

#[test]
fn a_run_that_an_operator_has_stopped_has_no_epilogue() {
    let mut run_state = training();
    step(&mut run_state, 0);
    stop(&mut run_state);
    assert!(!run_state.run_end().is_finished && !run_state.run_end().is_pending());
    tell(&mut run_state, Redo { is_retry: false });
    assert!(run_state.ending().is_some());
}

#[test]
fn an_epilogue_that_has_succeeded_is_due_again_only_if_somebody_asks() {
    let new_script = Entry::Script { script: Default::default(), is_of_new_job: true };
    let cases = [(None, false), (Some(Entry::Resume), true), (Some(new_script), true)];
    for (request, is_due) in cases {
        let mut run_state = training();
        step(&mut run_state, 0);
        let digests = run_state.spec().ranks().map(|_| Digest(1)).collect();
        append(&mut run_state, Entry::LogDigests { step: Step(1), digests });
        append(&mut run_state, Entry::Finish(Step(1)));
        stop(&mut run_state);
        tell(&mut run_state, Done(vec!["h1".into()]));
        for _ in 0..2 {
            append(&mut run_state, Entry::Reopen);
            request.iter().for_each(|it| _ = append(&mut run_state, it.clone()));
            stop(&mut run_state);
            assert_eq!(!run_state.final_state().unwrap().digests.is_empty(), is_due);
            assert_eq!(run_state.run_end().id, run_state.log_id().index);
        }
    }
}
