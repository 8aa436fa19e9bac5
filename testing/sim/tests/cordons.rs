//! Finding bad machines, and keeping them out.

use std::time::Duration;

use spareline_coordinator_core::run_state::{Change, Phase};
use spareline_protocol::{Command, CordonChange, NeedsGroup};
use spareline_sim::{Disk, Fault, Node, Shape, World};

use crate::staging::{FOR_GOOD, at_step, holder};

const MINUTE: Duration = Duration::from_secs(60);
const SECOND: Duration = Duration::from_secs(1);

/// Four groups of four. Each is a domain, with two machines of two hosts and a spare machine.
fn paired() -> Shape {
    let mut shape = Shape::plain(4, 4);
    (shape.spec.min_groups, shape.machine_size, shape.spares_per_domain) = (2, 2, 2);
    shape
}

fn tell(world: &mut World, name: &str, change: CordonChange) {
    world.command(Command::Cordon { name: name.into(), change });
}

fn cordon(world: &mut World, name: &str) {
    tell(world, name, CordonChange::Set(String::new()));
}

fn fail_check(world: &mut World, machine: &str) {
    tell(world, machine, CordonChange::CheckFailed("Xid 79".into()));
}

fn crash(world: &mut World, node: Node, lasting: Duration) {
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, lasting);
}

fn run(world: &mut World, time: Duration) -> Vec<Change> {
    assert_eq!(world.run_for(time), Ok(()));
    world.take_changes()
}

/// How many hosts are cordoned, how many of those hold a slot, and how many groups train.
fn counts(world: &World) -> (usize, usize, usize) {
    let status = world.status().unwrap();
    let cordoned = status.hosts.iter().filter(|it| it.is_cordoned);
    (
        cordoned.clone().count(),
        cordoned.filter(|it| it.slot.is_some()).count(),
        status.participants.len(),
    )
}

fn is_a_loss(change: &Change) -> bool {
    matches!(change, Change::Participants { left, .. } if !left.is_empty())
}

#[test]
fn a_cordoned_host_machine_or_domain_hands_over_without_a_fault_and_stays_out_after_a_blackout() {
    for needs_group in [None, Some(NeedsGroup::ToBuild)] {
        for (seed, (name, hosts)) in (0..).zip([(None, 1), (Some("d1m0"), 2), (Some("d1"), 6)]) {
            let mut world = at_step(Shape { needs_group, ..paired() }, seed, 12);
            let name = name.unwrap_or(world.name(holder(&world, "g1r1"))).to_owned();
            cordon(&mut world, &name);
            let changes = run(&mut world, MINUTE);
            assert_eq!(counts(&world), (hosts, 0, 4), "{name}");
            assert!(!changes.iter().any(|it| matches!(it, Change::Fault { .. })));
            let absences = changes.iter().filter(|it| is_a_loss(it)).count();
            assert_eq!(absences, needs_group.is_some().into(), "{name}");

            world.nodes().for_each(|node| crash(&mut world, node, SECOND));
            run(&mut world, MINUTE * 3);
            assert_eq!(counts(&world), (hosts, 0, 4), "{name}");
        }
    }
}

#[test]
fn a_cordoned_host_works_on_while_no_spare_can_take_over() {
    let mut world = at_step(Shape { spares_per_domain: 0, ..Shape::plain(3, 1) }, 0, 5);
    cordon(&mut world, "d1");
    assert!(!run(&mut world, MINUTE).iter().any(is_a_loss));
    assert!(world.warnings().iter().any(|it| it.contains("is cordoned, but works until")));
}

#[test]
fn a_pause_overrides_a_health_check_but_not_an_operator() {
    for is_operator in [false, true] {
        let mut shape = Shape::plain(2, 1);
        shape.spec.min_groups = 2;
        let mut world = at_step(shape, 0, 5);
        let spares = Vec::from_iter(
            world.status().unwrap().hosts.into_iter().filter(|it| it.slot.is_none()),
        );
        cordon(&mut world, &spares[0].name);
        (if is_operator { cordon } else { fail_check })(&mut world, &spares[1].machine);
        run(&mut world, SECOND);
        let victim = holder(&world, "g0r0");
        crash(&mut world, victim, FOR_GOOD);
        run(&mut world, MINUTE);
        assert_eq!(world.run_state().unwrap().phase() == Phase::BelowQuorum, is_operator);
        tell(&mut world, &spares[1].machine, CordonChange::Lift);
        run(&mut world, MINUTE);
        assert_eq!(counts(&world), (1, 0, 2));
    }
}

#[test]
fn a_health_check_that_fails_everywhere_leaves_the_run_its_groups_and_its_spares() {
    let mut world = at_step(paired(), 0, 12);
    let machines = Vec::from_iter((0..12).map(|nth| format!("d{}m{}", nth % 4, nth / 4)));
    for machine in &machines {
        fail_check(&mut world, machine);
        assert!(!run(&mut world, SECOND * 5).iter().any(is_a_loss));
    }
    assert!(world.warnings().iter().any(|it| it.contains("so many machines that it is ignored")));
    let victim = holder(&world, "g3r3");
    crash(&mut world, victim, FOR_GOOD);
    run(&mut world, MINUTE);
    assert_eq!(counts(&world), (0, 0, 4));

    // Once the check has been mended, the one machine that still fails counts again.
    machines[1..].iter().for_each(|it| tell(&mut world, it, CordonChange::CheckPassed(SECOND)));
    run(&mut world, MINUTE);
    assert_eq!(counts(&world), (2, 0, 4));
}

#[test]
fn a_name_that_is_mistyped_or_not_the_cordoned_one_is_refused() {
    let mut world = at_step(paired(), 0, 3);
    cordon(&mut world, "d1");
    run(&mut world, SECOND);
    cordon(&mut world, "d9");
    tell(&mut world, "d1m0", CordonChange::Lift);
    let changes = run(&mut world, SECOND);
    assert_eq!(changes.iter().filter(|it| matches!(it, Change::Refused(_))).count(), 2);
}

#[test]
fn a_host_that_sets_the_pace_heads_the_ranking_and_leaves_it_when_it_recovers() {
    let mut shape = Shape { spares_per_domain: 0, ..paired() };
    shape.spec.min_groups = 4;
    let mut world = at_step(shape, 0, 12);
    let slow = holder(&world, "g2r1");
    world.inflict(Fault::Slow(slow, 2), MINUTE);
    run(&mut world, MINUTE / 2);
    let worst =
        |world: &World| world.status().unwrap().suspects.into_iter().find(|it| it.lateness > 0.2);
    assert_eq!(worst(&world).unwrap().worst_host.unwrap(), world.name(slow));
    run(&mut world, MINUTE * 2);
    assert_eq!(worst(&world), None);
}

#[test]
fn a_host_that_was_evicted_as_slow_heads_the_ranking_although_it_is_late_no_more() {
    let mut world = at_step(Shape::plain(4, 1), 0, 12);
    let (hung, slow) = (holder(&world, "g0r0"), holder(&world, "g3r0"));
    world.inflict(Fault::Hang { node: hung, is_deaf: true }, MINUTE);
    run(&mut world, MINUTE * 2);
    world.inflict(Fault::Slow(slow, 6), FOR_GOOD);
    run(&mut world, MINUTE * 2);
    let suspects = world.status().unwrap().suspects;
    assert_eq!(suspects[0].lateness, 0.0);
    assert_eq!(suspects[0].worst_host.clone().unwrap(), world.name(slow));
}

#[test]
fn a_host_that_hangs_does_not_count_as_a_spare() {
    let mut world = at_step(Shape::plain(3, 1), 0, 12);
    world.inflict(Fault::Hang { node: holder(&world, "g1r0"), is_deaf: true }, MINUTE);
    for (hung, spares) in [(1, 2), (0, 3)] {
        run(&mut world, SECOND * 45);
        let counts = world.status().unwrap().host_counts;
        assert_eq!((counts.hung, counts.spare), (hung, spares));
    }
}

#[test]
fn machines_that_are_gone_do_not_discredit_the_health_check() {
    let mut world = at_step(Shape::plain(4, 1), 0, 5);
    for slot in ["g0r0", "g1r0", "g2r0"] {
        let node = holder(&world, slot);
        let mut hosts = world.status().unwrap().hosts.into_iter();
        let name = hosts.find(|it| it.name == world.name(node)).unwrap().machine;
        fail_check(&mut world, &name);
        run(&mut world, MINUTE);
        crash(&mut world, node, FOR_GOOD);
        run(&mut world, MINUTE);
    }
    assert_eq!(counts(&world), (3, 0, 4));
}

#[test]
fn a_cordoned_host_hands_over_in_a_held_run() {
    for needs_group in [None, Some(NeedsGroup::ToBuild)] {
        let mut world = at_step(Shape { needs_group, ..paired() }, 0, 5);
        world.command(Command::Hold { after: None });
        run(&mut world, MINUTE);
        cordon(&mut world, "d1m0");
        run(&mut world, MINUTE);
        assert_eq!(counts(&world), (2, 0, 0));
        world.command(Command::Resume);
        assert!(!run(&mut world, MINUTE).iter().any(|it| matches!(it, Change::Restore { .. })));
        assert_eq!(counts(&world), (2, 0, 4));
    }
}

#[test]
fn one_launchers_passes_do_not_lift_a_cordon_while_anothers_check_fails() {
    let mut world = at_step(paired(), 0, 5);
    fail_check(&mut world, "d1m0");
    for cordoned in [2, 0] {
        run(&mut world, MINUTE);
        tell(&mut world, "d1m0", CordonChange::CheckPassed(MINUTE * 2));
        run(&mut world, SECOND * 5);
        assert_eq!(counts(&world).0, cordoned);
    }
}

#[test]
fn a_new_leader_lifts_a_cordon_only_for_checks_that_it_has_been_there_for() {
    let mut world = at_step(paired(), 0, 5);
    fail_check(&mut world, "d1m0");
    run(&mut world, MINUTE);
    let leader = world.leader().unwrap();
    crash(&mut world, leader, SECOND);
    for cordoned in [2, 0] {
        run(&mut world, MINUTE);
        tell(&mut world, "d1m0", CordonChange::CheckPassed(MINUTE * 2));
        run(&mut world, SECOND * 5);
        assert_eq!(counts(&world).0, cordoned);
    }
}
