use spareline_protocol::{Command, IssuedCommand, PlanChange, RefusalKind};

use super::*;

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
    let mut run_state = training(false);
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
    let mut run_state = training(false);
    let resume = issue(&run_state, Command::Resume);
    append(&mut run_state, Entry::End(Ending::Stopped(Step(0))));
    assert_eq!(log(&mut run_state, &resume, Entry::Resume), Some(RefusalKind::Overtaken));
    assert!(run_state.ending().is_some());
}

#[test]
fn a_copy_that_is_older_than_the_commands_that_are_kept_changes_nothing() {
    let mut run_state = training(false);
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
