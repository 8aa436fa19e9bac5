//! The protocol, one scenario at a time. After a change, read the diff with `cargo insta review`.
//!
//! Below each `----` comes what the log brought about, in its order; then, marked `*` and sorted,
//! what the nodes did of their own. Steps take a second, and faults strike in the middle of one.

use std::{fmt::Write, time::Duration};

use spareline_protocol::{Command, Step};
use spareline_sim::{Detail, Disk, Fault, Node, Shape, World};

const MID_STEP: Duration = Duration::from_millis(500);
const UNTIL_HEALED: Duration = Duration::from_secs(3600);

struct Transcript {
    world: World,
    text: String,
}

impl Transcript {
    /// Begins in the middle of step 3.
    fn start(shape: Shape) -> Self {
        let (groups, ranks) = (shape.spec.groups, shape.spec.hosts_per_group);
        let mut transcript =
            Self { world: World::new(shape, 0, Detail::Summary), text: String::new() };
        transcript.run_to(2);
        transcript.text = format!("start groups={groups} ranks={ranks} committed=2\n");
        transcript
    }

    fn holder(&self, slot: &str) -> Node {
        self.world.holder(slot.parse().unwrap()).unwrap()
    }

    fn inflict(&mut self, fault: Fault) {
        self.inflict_for(fault, UNTIL_HEALED);
    }

    fn inflict_for(&mut self, fault: Fault, lasting: Duration) {
        writeln!(self.text, "{}", self.world.describe(&fault)).unwrap();
        self.world.inflict(fault, lasting);
    }

    fn kill(&mut self, node: Node) {
        self.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false });
    }

    fn command(&mut self, command: Command) {
        writeln!(self.text, "{command:?}").unwrap();
        self.world.command(command);
    }

    fn heal(&mut self) {
        self.text += "heal\n";
        self.world.heal();
    }

    fn run_to(&mut self, step: u64) {
        let limit = Duration::from_secs(60);
        assert_eq!(self.world.run_until(limit, |world| world.committed() >= Step(step)), Ok(true));
        assert_eq!(self.world.run_for(MID_STEP), Ok(()));
        let lines = self.world.take_trace().into_iter();
        let (log, mut rest): (Vec<_>, _) = lines.partition(|line| line.detail == Detail::Log);
        rest.sort_by(|a, b| a.text.cmp(&b.text));
        self.text += "----\n";
        self.text.extend(log.iter().map(|line| format!("{}\n", line.text)));
        self.text.extend(rest.iter().map(|line| format!("* {}\n", line.text)));
        self.text += "\n";
    }
}

fn without_spares(groups: u32, ranks: u32) -> Shape {
    Shape { spares_per_domain: 0, ..Shape::plain(groups, ranks) }
}

#[test]
fn a_zombie_cannot_contribute_to_a_redone_step() {
    let mut t = Transcript::start(without_spares(3, 1));
    let zombie = t.holder("g2r0");
    let coordinators = t.world.coordinator_nodes().collect();
    t.inflict(Fault::Pause(zombie));
    t.run_to(4);
    // It wakes before it can hear that it was fenced, and sends its gradient for step 3.
    t.heal();
    t.inflict(Fault::Cut { from: coordinators, to: vec![zombie], is_one_way: true, severs: false });
    t.run_to(5);
    t.heal();
    t.run_to(7);
    insta::assert_snapshot!(t.text);
}

#[test]
fn a_spare_takes_over_from_a_dead_host() {
    let mut t = Transcript::start(Shape::plain(3, 2));
    t.kill(t.holder("g1r1"));
    t.run_to(5);
    t.heal();
    t.run_to(6);
    insta::assert_snapshot!(t.text);
}

#[test]
fn a_drain_redoes_no_step() {
    let mut t = Transcript::start(Shape::plain(2, 2));
    t.command(Command::Drain { host: t.world.name(t.holder("g1r0")).into() });
    t.run_to(5);
    insta::assert_snapshot!(t.text);
}

#[test]
fn a_lost_lane_is_restored_and_replayed() {
    let mut t = Transcript::start(without_spares(2, 2));
    t.command(Command::Save);
    t.run_to(5);
    t.kill(t.holder("g0r0"));
    t.run_to(6);
    // The last copy of rank 0 dies, and one group must redo what two did.
    let crash = Fault::Crash { node: t.holder("g1r0"), disk: Disk::Kept, loses_power: false };
    t.inflict_for(crash, Duration::from_millis(100));
    t.run_to(7);
    insta::assert_snapshot!(t.text);
}

#[test]
fn a_new_leader_finishes_the_step_in_flight() {
    let mut t = Transcript::start(Shape::plain(2, 2));
    // Which coordinator leads is chance, so the transcript does not name it.
    t.text += "the leader dies\n";
    let node = t.world.leader().unwrap();
    t.world.inflict(Fault::Crash { node, disk: Disk::Empty, loses_power: true }, UNTIL_HEALED);
    t.run_to(4);
    t.heal();
    t.run_to(6);
    insta::assert_snapshot!(t.text);
}

#[test]
fn a_broken_link_costs_one_group() {
    let mut t = Transcript::start(without_spares(3, 1));
    let (from, to) = (vec![t.holder("g2r0")], vec![t.holder("g0r0"), t.holder("g1r0")]);
    t.inflict(Fault::Cut { from, to, is_one_way: false, severs: false });
    t.run_to(4);
    t.heal();
    t.run_to(7);
    insta::assert_snapshot!(t.text);
}
