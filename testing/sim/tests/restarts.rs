//! A restart is not an operator's word: who may make a run go on that is held or has ended.

use std::time::Duration;

use crate::staging::{FOR_GOOD, at_step, holder};
use spareline_coordinator_core::run_state::Phase;
use spareline_protocol::{
    Command, Digest, Ending, HostJob, Script, ScriptActivity, ScriptError, Step, StoredSumsMode,
    Trait,
};
use spareline_sim::{Determinism, Disk, Fault, Node, Shape, World};

const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn job(age_s: u64, code: u64, arguments: u64) -> HostJob {
    let modules = [("__main__".into(), Digest(code))].into();
    let traits = [(Trait::Arguments, Digest(arguments))].into();
    HostJob { age: secs(age_s), script: Script { modules, traits } }
}

fn restart(world: &mut World, node: Node) {
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, secs(1));
}

fn restart_coordinators(world: &mut World) {
    world.coordinator_nodes().for_each(|node| restart(world, node));
    assert_eq!(world.run_for(secs(10)), Ok(()));
}

/// Starts all hosts again, and returns whether a step then commits.
fn trains_with(world: &mut World, job: &HostJob) -> bool {
    let before = world.committed();
    for node in world.host_nodes() {
        world.set_job(node, job.clone());
        restart(world, node);
    }
    world.run_until(secs(40), |world| world.committed() > before).unwrap()
}

/// A run whose hosts have the script of `job(0, 1, 1)`.
fn training(mut shape: Shape) -> World {
    shape.spec.min_groups = 1;
    let mut world = at_step(shape, 0, 1);
    assert!(trains_with(&mut world, &job(0, 1, 1)));
    assert_eq!(world.run_for(secs(3)), Ok(()));
    world
}

fn phase(world: &World) -> Phase {
    world.run_state().unwrap().phase()
}

#[track_caller]
fn until_ended(world: &mut World) {
    assert_eq!(world.run_until(secs(60), |it| matches!(phase(it), Phase::Ended(_))), Ok(true));
    assert_eq!(world.run_for(secs(2)), Ok(()));
}

fn command(world: &mut World, command: Command) {
    world.command(command);
    assert_eq!(world.run_for(secs(2)), Ok(()));
}

fn finished(shape: Shape) -> World {
    let mut world = training(shape);
    world.host_nodes().for_each(|node| world.inflict(Fault::StopInScript(node), secs(0)));
    until_ended(&mut world);
    assert_eq!(phase(&world), Phase::Ended(Ending::Finished(world.committed())));
    world
}

fn halted() -> World {
    let mut world = training(Shape::plain(2, 1));
    refuse_script(&mut world);
    until_ended(&mut world);
    world
}

fn refuse_script(world: &mut World) {
    world.expect_halt();
    world.command(Command::ScriptFailed(ScriptError {
        origin: "refusal".into(),
        message: "a variable has changed\n\nhint: save it".into(),
        may_be_machine: false,
        during: ScriptActivity::Refused,
        block: None,
        host: "h0".into(),
        machine: "m0".into(),
    }));
}

#[test]
fn only_a_job_that_is_younger_than_a_stop_undoes_it() {
    for restarts_coordinators in [false, true] {
        let mut world = training(Shape::plain(2, 1));
        command(&mut world, Command::Stop);
        until_ended(&mut world);
        assert_eq!(world.run_for(secs(30)), Ok(()));
        if restarts_coordinators {
            restart_coordinators(&mut world);
        }
        assert!(!trains_with(&mut world, &job(60, 1, 1)));
        assert!(matches!(phase(&world), Phase::Ended(_)));
        // This job is older than the restarted coordinators, too.
        assert!(trains_with(&mut world, &job(60, 1, 1)));
    }
}

#[test]
fn a_second_stop_also_counts_for_a_job_that_is_still_starting() {
    let mut world = training(Shape::plain(2, 1));
    command(&mut world, Command::Stop);
    assert_eq!(world.run_for(secs(60)), Ok(()));
    command(&mut world, Command::Stop);
    assert!(!trains_with(&mut world, &job(20, 1, 1)));
}

#[test]
fn where_everything_is_restarted_only_an_operator_undoes_an_operators_stop() {
    let mut shape = Shape::plain(2, 1);
    shape.spec.new_hosts_resume = false;
    let mut world = training(shape);
    world.host_nodes().for_each(|node| world.inflict(Fault::Terminate(node), secs(0)));
    until_ended(&mut world);
    assert!(trains_with(&mut world, &job(0, 1, 1)));
    for word in [Command::Resume, Command::NewJob] {
        command(&mut world, Command::Stop);
        until_ended(&mut world);
        restart_coordinators(&mut world);
        assert!(!trains_with(&mut world, &job(0, 2, 2)));
        command(&mut world, word);
        assert!(trains_with(&mut world, &job(0, 1, 1)));
    }
}

#[test]
fn a_hold_outlasts_a_stop_and_a_new_job() {
    for is_operators_stop in [false, true] {
        let mut world = training(Shape::plain(2, 1));
        command(&mut world, Command::Hold { after: None });
        if is_operators_stop {
            world.command(Command::Stop);
        } else {
            world.host_nodes().for_each(|node| world.inflict(Fault::Terminate(node), secs(0)));
        }
        until_ended(&mut world);
        restart_coordinators(&mut world);
        command(&mut world, Command::NewJob);
        assert!(!trains_with(&mut world, &job(0, 2, 2)));
        assert_eq!(phase(&world), Phase::Held);
        let before = world.committed();
        world.command(Command::Resume);
        assert_eq!(world.run_until(secs(10), |world| world.committed() > before), Ok(true));
    }
}

#[test]
fn an_announced_job_takes_back_a_stop_that_was_cut_short() {
    let mut world = training(Shape::plain(2, 1));
    world.host_nodes().for_each(|node| world.inflict(Fault::Pause(node), secs(1)));
    world.command(Command::StopNow);
    assert_eq!(world.run_until(secs(1), |world| phase(world) == Phase::Stopping), Ok(true));
    world.command(Command::NewJob);
    assert!(trains_with(&mut world, &job(0, 1, 1)));
}

/// The next job's hosts come at once, or only after the leader has given up on the save.
#[test]
fn a_job_that_is_killed_in_its_last_save_does_not_stop_the_next() {
    for start_up_s in [0, 60] {
        let mut world = training(Shape::plain(2, 1));
        world.host_nodes().for_each(|node| world.inflict(Fault::Terminate(node), secs(0)));
        assert_eq!(world.run_until(secs(9), |world| phase(world) == Phase::Stopping), Ok(true));
        let before = world.committed();
        for node in world.host_nodes() {
            world.set_job(node, job(start_up_s, 1, 1));
            let kill = Fault::Crash { node, disk: Disk::Kept, loses_power: false };
            world.inflict(kill, secs(start_up_s + 1));
        }
        assert_eq!(world.run_until(secs(99), |world| world.committed().0 > before.0 + 1), Ok(true));
    }
}

#[test]
fn a_finish_and_a_halt_last_until_the_script_changes_or_an_operator_resumes() {
    for is_halt in [true, false] {
        for next in [job(0, 2, 1), job(0, 1, 2), job(0, 1, 1)] {
            let mut world = if is_halt { halted() } else { finished(Shape::plain(2, 1)) };
            assert!(!trains_with(&mut world, &job(3600, 2, 2)), "that job is an old one");
            restart_coordinators(&mut world);
            command(&mut world, Command::NewJob);
            assert!(!trains_with(&mut world, &job(0, 1, 1)));
            if next == job(0, 1, 1) || is_halt && next == job(0, 1, 2) {
                assert!(!trains_with(&mut world, &next));
                command(&mut world, Command::Resume);
            }
            assert!(trains_with(&mut world, &next));
        }
    }
}

#[test]
fn no_change_of_the_script_ends_a_halt_for_a_replay_that_differs() {
    let mut shape = Shape { determinism: Determinism::Changed, ..Shape::plain(2, 1) };
    shape.spec.stored_sums = StoredSumsMode::Off;
    let mut world = at_step(shape, 0, 1);
    world.expect_halt();
    world.host_nodes().for_each(|node| world.set_job(node, job(0, 1, 1)));
    assert_eq!(world.run_for(secs(3)), Ok(()));
    assert!(!trains_with(&mut world, &job(0, 1, 1)));
    assert!(matches!(phase(&world), Phase::Ended(Ending::Failed(_))));
    assert!(!trains_with(&mut world, &job(0, 2, 2)));
    assert_eq!(world.counts().halts, 1);
}

#[test]
fn a_refusal_halts_a_run_that_is_held_or_stopped_in_the_same_step() {
    for word in [Command::Hold { after: None }, Command::Stop] {
        let mut world = training(Shape::plain(2, 1));
        command(&mut world, word);
        refuse_script(&mut world);
        assert_eq!(world.run_for(secs(9)), Ok(()));
        assert!(matches!(phase(&world), Phase::Ended(Ending::Failed(_))));
        assert!(!trains_with(&mut world, &job(0, 1, 1)));
    }
}

#[test]
fn other_files_of_settings_reopen_a_finished_run_only_for_more_steps() {
    let (last_step, needs_group) = (Some(Step(1000)), Some(Default::default()));
    let mut world = finished(Shape { last_step, needs_group, ..Shape::plain(2, 1) });
    for (last, trains) in [(1000, false), (1001, true)] {
        let mut next = job(0, 1, 1);
        next.script.traits.insert((Trait::Files, Digest(last)));
        world.set_last_step(Some(Step(last)));
        assert_eq!(trains_with(&mut world, &next), trains);
    }
}

#[test]
fn a_finished_run_goes_on_with_more_steps() {
    for needs_group in [None, Some(Default::default())] {
        let last_step = Some(Step(1000));
        let mut world = finished(Shape { last_step, needs_group, ..Shape::plain(2, 1) });
        for (last, trains) in [(1000, false), (999, false), (1001, true)] {
            world.set_last_step(Some(Step(last)));
            command(&mut world, Command::NewJob);
            assert_eq!(trains_with(&mut world, &job(0, 1, 1)), trains);
        }
    }
}

#[test]
fn a_job_without_a_last_step_does_not_end_at_that_of_the_killed_one() {
    for needs_group in [None, Some(Default::default())] {
        let shape = Shape { last_step: Some(Step(20)), needs_group, ..Shape::plain(2, 1) };
        let mut world = at_step(shape, 0, 3);
        world.set_last_step(None);
        world.nodes().for_each(|node| restart(&mut world, node));
        assert_eq!(world.run_until(secs(90), |world| world.committed() > Step(20)), Ok(true));
    }
}

#[test]
fn a_host_with_an_edited_script_is_refused_while_others_have_the_old_one() {
    let mut world = training(Shape::plain(2, 1));
    let node = holder(&world, "g0r0");
    world.set_job(node, job(0, 2, 1));
    restart(&mut world, node);
    let refusal = world.run_for(secs(30)).unwrap_err();
    assert!(refusal.what.contains("module `__main__` is not the same"), "{refusal}");
}

#[test]
fn a_host_that_was_away_while_an_edited_script_took_over_must_restart() {
    let mut world = training(Shape::plain(2, 1));
    let away = holder(&world, "g0r0");
    world.inflict(Fault::Pause(away), FOR_GOOD);
    let before = world.committed();
    for node in world.host_nodes().filter(|&node| node != away) {
        world.set_job(node, job(0, 2, 1));
        restart(&mut world, node);
    }
    assert_eq!(world.run_until(secs(90), |world| world.committed().0 > before.0 + 2), Ok(true));
    world.heal();
    let refusal = world.run_for(secs(30)).unwrap_err();
    assert!(refusal.what.contains("gone on with an edited script"), "{refusal}");
}
