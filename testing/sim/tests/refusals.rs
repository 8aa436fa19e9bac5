//! Commands that would cost a checkpoint or the live state, or undo a later command, and when they
//! are refused.

use std::time::Duration;

use spareline_protocol::{Command, IssuedCommand, PlanChange, Step};
use spareline_sim::{Detail, Disk, Fault, Shape, World};

/// A run at step 12, with checkpoints 5 and 10 on its disks.
fn trained() -> World {
    let mut shape = Shape::plain(2, 1);
    shape.spec.checkpoint_every_steps = 5;
    let mut world = World::new(shape, 0, Detail::Events);
    assert_eq!(
        world.run_until(Duration::from_secs(60), |world| world.committed() == Step(12)),
        Ok(true)
    );
    world
}

fn stop(world: &mut World) {
    world.command(Command::Stop);
    assert_eq!(world.run_for(Duration::from_secs(5)), Ok(()));
    assert!(world.run_state().unwrap().ending().is_some());
}

fn rewind(to: u64) -> Command {
    Command::Plan(PlanChange::Rewind { to: Step(to) })
}

/// Gives the commands at once, and checks their answers in the order in which they come.
#[track_caller]
fn assert_answers<const N: usize>(world: &mut World, commands: [Command; N], expected: [&str; N]) {
    world.take_trace();
    commands.into_iter().for_each(|command| world.command(command));
    assert_eq!(world.run_for(Duration::from_secs(1)), Ok(()));
    let lines = world.take_trace().into_iter().map(|line| line.text);
    let answers: Vec<_> = lines.filter(|it| it.starts_with("answer")).collect();
    let is_alike = answers.iter().zip(expected).all(|(it, part)| it.contains(part));
    assert!(is_alike && answers.len() == N, "{answers:#?}");
}

#[test]
fn one_rewind_is_verified_at_a_time_and_only_its_latest_request_waits() {
    let expected = ["asked for again", "is being read for another rewind", "Ok"];
    assert_answers(&mut trained(), [rewind(5), rewind(10), rewind(5)], expected);
}

#[test]
fn a_run_that_has_stopped_can_be_rewound_without_any_host() {
    let mut world = trained();
    stop(&mut world);
    assert_answers(&mut world, [rewind(10)], ["Ok"]);
}

#[test]
fn a_run_that_has_stopped_keeps_the_hosts_that_have_its_checkpoints() {
    let mut world = trained();
    let host = world.name(world.holder("g0r0".parse().unwrap()).unwrap()).into();
    stop(&mut world);
    assert_answers(&mut world, [Command::Drain { host }], ["needs its disk"]);
}

fn give(world: &mut World, command: Command) {
    world.command(command);
    assert_eq!(world.run_for(Duration::from_secs(1)), Ok(()));
}

/// Delivers the copy to another leader, and returns its answer.
fn answer_after_a_change_of_leader(world: &mut World, copy: IssuedCommand) -> String {
    let node = world.leader().unwrap();
    let crash = Fault::Crash { node, disk: Disk::Kept, loses_power: true };
    world.inflict(crash, Duration::from_secs(1));
    assert_eq!(world.run_for(Duration::from_secs(5)), Ok(()));
    let answer = format!("{:?}", world.run_state().unwrap().settled_answer(&copy));
    world.deliver_stray(copy);
    assert_eq!(world.run_for(Duration::from_secs(2)), Ok(()));
    answer
}

#[test]
fn a_late_or_repeated_command_does_not_undo_a_later_one() {
    let plan = Command::Plan;
    let hold = Command::Hold { after: None };
    let pairs = [
        (plan(PlanChange::Unpin(Step(10))), plan(PlanChange::Pin(Step(10)))),
        (plan(PlanChange::Resize(1)), plan(PlanChange::Resize(2))),
        (Command::Resume, hold.clone()),
        (hold, Command::Resume),
        (Command::Stop, Command::Resume),
        (rewind(10), Command::Resume),
        (rewind(10), Command::Hold { after: Some(Step(1000)) }),
    ];
    let outcome = |world: &World| {
        let run = world.run_state().unwrap();
        let size = run.wanted_groups().unwrap_or(run.spec().groups);
        let is_pinned = run.catalog().get(Step(10)).is_some_and(|it| it.is_pinned);
        (is_pinned, size, run.hold(), run.steps().rewinds().clone())
    };
    for (earlier, later) in pairs {
        for was_delivered in [false, true] {
            let mut world = trained();
            // The later command then changes nothing, unless the earlier one has arrived.
            give(&mut world, plan(PlanChange::Pin(Step(10))));
            give(&mut world, later.clone());
            let copy = world.issue(earlier.clone());
            if was_delivered {
                world.deliver(copy.clone());
                assert_eq!(
                    world.run_until(Duration::from_secs(5), |it| {
                        it.run_state().unwrap().settled_answer(&copy).is_some()
                    }),
                    Ok(true)
                );
            }
            give(&mut world, later.clone());
            let wanted = outcome(&world);
            let answer = answer_after_a_change_of_leader(&mut world, copy);
            assert!(answer.contains(if was_delivered { "Ok" } else { "Overtaken" }), "{answer}");
            assert_eq!(outcome(&world), wanted, "{earlier:?} after {later:?}");
        }
    }
}

#[test]
fn a_command_that_was_refused_does_not_take_effect_later() {
    let mut world = trained();
    let copy = world.issue(Command::Plan(PlanChange::Pin(Step(15))));
    world.deliver(copy.clone());
    let is_saved = |it: &World| it.run_state().unwrap().catalog().get(Step(15)).is_some();
    assert_eq!(world.run_until(Duration::from_secs(60), is_saved), Ok(true));
    give(&mut world, Command::Hold { after: None });
    assert!(answer_after_a_change_of_leader(&mut world, copy).contains("has no checkpoint"));
    assert!(!world.run_state().unwrap().catalog().get(Step(15)).unwrap().is_pinned);
}
