//! Commands that would cost a checkpoint or the live state, and when they are refused.

use std::time::Duration;

use spareline_protocol::{Command, PlanChange, Step};
use spareline_sim::{Detail, Shape, World};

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
    Command::Plan(PlanChange::Rewind { to: Step(to), earlier_rewinds: 0 })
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
    let expected = ["is being read for another rewind", "asked for again", "Ok"];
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
