use spareline_protocol::{Command, IssuedCommand, PlanChange, RefusalKind};

use super::{plan::save, *};

fn issue(run_state: &RunState, command: Command) -> IssuedCommand {
    IssuedCommand { command, seen: run_state.log_id() }
}

/// Logs the command as this entry, and returns the kind of its refusal, if any.
fn log(run_state: &mut RunState, issued: &IssuedCommand, entry: Entry) -> Option<RefusalKind> {
    let entry = Entry::Command { issued: issued.clone(), decision: Ok(Box::new(entry)) };
    Change::answer(&append(run_state, entry)).err().map(|it| it.kind)
}

#[test]
fn commands_that_wait_together_get_through_unless_they_contradict_each_other() {
    let mut run_state = training();
    step(&mut run_state, 0);
    let drain = |host| (Command::Drain { host: format!("h{host}") }, Entry::Drain(HostId(host)));
    let resize = (Command::Plan(PlanChange::Resize(4)), Entry::Plan(PlanChange::Resize(4)));
    let stop = (Command::Stop, run_state.hold_entry(None, true));
    let all = [drain(0), drain(1), resize, stop.clone(), stop, (Command::Resume, Entry::Resume)];
    let all = all.map(|(command, entry)| (issue(&run_state, command), entry));
    let answers = all.map(|(issued, entry)| log(&mut run_state, &issued, entry));
    assert_eq!(answers, [None, None, None, None, None, Some(RefusalKind::Overtaken)]);
    assert!(run_state.hold().is_some());
}

#[test]
fn a_late_resume_does_not_undo_an_ending_that_its_sender_had_not_seen() {
    let mut run_state = training();
    let resume = issue(&run_state, Command::Resume);
    append(&mut run_state, Entry::End(Ending::Stopped(Step(0))));
    assert_eq!(log(&mut run_state, &resume, Entry::Resume), Some(RefusalKind::Overtaken));
    assert!(run_state.ending().is_some());
}

#[test]
fn a_late_command_does_not_discard_what_a_later_one_has_kept() {
    let (rewind, pin) = (PlanChange::Rewind { to: Step(1) }, PlanChange::Pin(Step(1)));
    for (earlier, later, entry) in [
        (Command::Plan(rewind), Command::Stop, Entry::Hold { after: Step(2), then_stop: true }),
        (Command::ForgetStore, Command::Plan(pin), Entry::Plan(pin)),
    ] {
        let mut run_state = training();
        step(&mut run_state, 0);
        save(&mut run_state);
        let (earlier, later) = (issue(&run_state, earlier), issue(&run_state, later));
        assert_eq!(log(&mut run_state, &later, entry), None);
        let answer = run_state.settled_answer(&earlier).map(|it| it.map_err(|why| why.kind));
        assert_eq!(answer, Some(Err(RefusalKind::Overtaken)), "{earlier:?}");
    }
}

#[test]
fn a_rewind_is_made_once_and_not_after_another_that_its_sender_had_not_seen() {
    let mut run_state = training();
    for _ in 0..2 {
        step(&mut run_state, 0);
        save(&mut run_state);
    }
    let copies = [1, 1, 2].map(|to| PlanChange::Rewind { to: Step(to) });
    let copies = copies.map(|it| (issue(&run_state, Command::Plan(it)), Entry::Plan(it)));
    let answers = copies.map(|(issued, entry)| log(&mut run_state, &issued, entry));
    assert_eq!(answers, [None, None, Some(RefusalKind::Overtaken)]);
    assert_eq!(run_state.steps().rewinds().0.len(), 1);
}

#[test]
fn a_copy_that_is_older_than_the_commands_that_are_kept_changes_nothing() {
    let mut run_state = training();
    let (stop, entry) = (issue(&run_state, Command::Stop), run_state.hold_entry(None, true));
    assert_eq!(log(&mut run_state, &stop, entry.clone()), None);
    let resume = issue(&run_state, Command::Resume);
    assert_eq!(log(&mut run_state, &resume, Entry::Resume), None);
    for _ in 0..answered::COMMANDS_KEPT_MAX {
        let other = issue(&run_state, Command::ForgetStore);
        log(&mut run_state, &other, Entry::ForgetStore);
    }
    assert_eq!(log(&mut run_state, &stop, entry), Some(RefusalKind::Unavailable));
    assert_eq!(run_state.hold(), None);
}
