//! Hosts that reach the leader through a lead: what the leader is spared, and that it misses nothing.

use std::time::Duration;

use spareline_coordinator_core::run_state::{Cause, Change};
use spareline_protocol::{Step, StoredSumsMode};
use spareline_sim::{Detail, Disk, Fault, Node, Shape, World};

use crate::staging::{FOR_GOOD, at_step, holder};

const STEP: Duration = Duration::from_secs(1);
const LONG: Duration = Duration::from_secs(40);

fn with_leads(groups: u32, ranks: u32) -> Shape {
    let mut shape = Shape::plain(groups, ranks);
    (shape.spec.relays, shape.spec.checkpoint_every_steps) = (Some(true), 0);
    Shape { has_collectives: true, compute_time: STEP, ..shape }
}

#[track_caller]
fn assert_comes(world: &mut World, within: Duration, is_done: impl FnMut(&World) -> bool) {
    let verdict = world.run_until(within, is_done);
    let trace =
        |world: &mut World| Vec::from_iter(world.take_trace().iter().map(|it| it.to_string()));
    assert_eq!(verdict, Ok(true), "{:#?}", trace(world));
}

#[track_caller]
fn assert_commits(world: &mut World, steps: u32, delay_max: Duration) {
    let goal = Step(world.committed().0 + u64::from(steps));
    assert_comes(world, STEP * steps + delay_max, |world| world.committed() >= goal);
}

fn is_whole(world: &World) -> bool {
    world.run_state().is_some_and(|it| it.participants().len() == it.spec().groups as usize)
}

/// The hosts that the log has blamed since the last call.
fn blamed(world: &mut World) -> Vec<(String, Cause)> {
    let changes = world.take_changes();
    let name = |host| world.run_state().unwrap().assignments().host(host).name.clone();
    let blame = |change| match change {
        Change::Fault { fault, .. } => Some((name(fault.host), fault.cause)),
        _ => None,
    };
    changes.into_iter().filter_map(blame).collect()
}

fn cut(from: Vec<Node>, to: Vec<Node>) -> Fault {
    Fault::Cut { from, to, is_one_way: true, severs: false }
}

#[test]
fn twice_the_ranks_send_the_leader_no_more_messages() {
    let messages = |ranks| {
        let mut world = World::new(with_leads(8, ranks), 0, Detail::Messages);
        assert_commits(&mut world, 6, LONG);
        world.take_trace();
        assert_commits(&mut world, 4, STEP);
        let to_leader = format!("{} <- Up(", world.name(world.leader().unwrap()));
        world.take_trace().iter().filter(|it| it.text.contains(&to_leader)).count()
    };
    // Each lead sends its heartbeat and its report ten times a second, and its section's votes.
    let [few, many] = [4, 8].map(messages);
    assert!(few > 0 && many <= few + few / 20 && many <= 8 * 4 * 25, "{few} and {many}");
}

#[test]
fn a_covered_host_that_stops_is_the_only_one_blamed() {
    type Row = (fn(Node) -> Fault, Cause);
    let rows: [Row; 3] = [
        (|node| Fault::Crash { node, disk: Disk::Kept, loses_power: false }, Cause::Closed),
        (Fault::Pause, Cause::Silent),
        // Its update is slowed too, and must not use up the second that the pass is allowed.
        (|node| Fault::Slow(node, 5), Cause::Late),
    ];
    for ((fault, cause), rank) in rows.into_iter().flat_map(|row| [2, 4, 7].map(|it| (row, it))) {
        let mut world = at_step(with_leads(8, 8), rank, 8);
        let node = holder(&world, &format!("g1r{rank}"));
        world.inflict(fault(node), FOR_GOOD);
        assert_commits(&mut world, 1, STEP);
        assert_eq!(blamed(&mut world)[..1], [(world.name(node).to_string(), cause)]);
        assert_comes(&mut world, LONG, is_whole);
        assert!(blamed(&mut world).iter().all(|it| it.0 == world.name(node)));
    }
}

#[test]
fn the_loss_of_a_lead_delays_the_other_groups_by_under_a_second() {
    let rows: [fn(&World, Node) -> Fault; 6] = [
        |_, node| Fault::Crash { node, disk: Disk::Kept, loses_power: false },
        |_, node| Fault::Crash { node, disk: Disk::Kept, loses_power: true },
        |_, node| Fault::Pause(node),
        |world, node| cut(vec![node], world.coordinator_nodes().collect()),
        |world, node| cut(vec![node], world.nodes().filter(|&it| it != node).collect()),
        |world, node| cut(world.nodes().filter(|&it| it != node).collect(), vec![node]),
    ];
    for (seed, fault) in (0..).zip(rows) {
        // Each group has two sections.
        let mut world = at_step(with_leads(4, 6), seed, 8);
        let (lead, leader) = (holder(&world, "g1r3"), world.leader());
        world.inflict(fault(&world, lead), LONG);
        assert_commits(&mut world, 1, STEP);
        assert_comes(&mut world, LONG / 2, |it| is_whole(it) && holder(it, "g1r3") != lead);
        // It comes back to a section that has another lead, with all that it knew of the members.
        world.take_changes();
        assert_commits(&mut world, 40, STEP * 5);
        assert!(blamed(&mut world).is_empty() && is_whole(&world) && world.leader() == leader);
    }
}

/// No host votes after such a pass, and the review needs the passes that the leads have kept.
#[test]
fn a_failed_pass_is_reviewed_without_delay() {
    let mut world = at_step(with_leads(4, 4), 0, 8);
    let node = holder(&world, "g1r2");
    world.inflict(Fault::Nan(node), FOR_GOOD);
    assert_commits(&mut world, 2, STEP * 5 / 2);
    assert_eq!(blamed(&mut world)[0].0, world.name(node));
}

#[test]
fn the_members_of_a_lead_that_hears_nothing_keep_their_slots() {
    for seed in 0..3 {
        let mut world = at_step(Shape { spares_per_domain: 4, ..with_leads(4, 4) }, seed, 4);
        world.run_for(STEP / 3 * seed as u32).unwrap();
        let members = |world: &World| ["g1r1", "g1r2", "g1r3"].map(|it| holder(world, it));
        let (lead, before) = (holder(&world, "g1r0"), members(&world));
        world.inflict(cut(world.nodes().filter(|&it| it != lead).collect(), vec![lead]), LONG);
        assert_comes(&mut world, LONG / 2, |it| is_whole(it) && holder(it, "g1r0") != lead);
        assert_eq!(members(&world), before, "{:?}", blamed(&mut world));
    }
}

/// That section's link then needs a digest for the spare, which is not that of every voter's rank.
#[test]
fn a_spare_that_has_got_a_slot_costs_the_section_that_it_is_still_in_nothing() {
    for seed in 0..3 {
        let mut world = at_step(with_leads(4, 4), seed, 4);
        let (node, lead) = (holder(&world, "g1r3"), holder(&world, "g1r0"));
        let spares = world.host_nodes().filter(|&it| world.name(it).ends_with("h4")).collect();
        world.inflict(cut(spares, world.coordinator_nodes().chain([lead]).collect()), STEP * 2);
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, FOR_GOOD);
        let goal = Step(world.committed().0 + 2);
        world.run_for(STEP * 3 / 2).unwrap();
        assert!(world.committed().next() == goal && holder(&world, "g1r3") != node);
        assert_eq!(blamed(&mut world), [(world.name(node).to_string(), Cause::Closed)]);
        assert_comes(&mut world, STEP * 3 / 2, |it| it.committed() == goal);
        // The cut that keeps the spare where it is also keeps it from its group.
        let blamed = blamed(&mut world);
        assert!(blamed.iter().all(|it| *it == ("d1h4".into(), Cause::Unreachable)), "{blamed:?}");
    }
}

#[test]
fn a_section_votes_again_if_its_leader_has_stopped_before_the_commit() {
    let mut world = at_step(with_leads(4, 4), 0, 4);
    world.run_for(STEP * 9 / 10).unwrap();
    world.inflict(Fault::Pause(world.leader().unwrap()), FOR_GOOD);
    assert_commits(&mut world, 1, STEP);
    assert_eq!(blamed(&mut world), []);
}

#[test]
fn in_an_ordinary_step_the_leader_gets_no_request_of_a_member() {
    let mut world = World::new(with_leads(6, 6), 0, Detail::Messages);
    assert_commits(&mut world, 6, LONG);
    world.take_trace();
    assert_commits(&mut world, 4, STEP);
    let to_leader = format!("{} <- Up(", world.name(world.leader().unwrap()));
    let trace = world.take_trace();
    let count = |what| -> usize {
        trace
            .iter()
            .filter(|it| it.text.contains(&to_leader))
            .map(|it| it.text.matches(what).count())
            .sum()
    };
    assert_eq!([" Vote(", "SectionVote("].map(count), [0, 6 * 4]);
    // Each lane has one stripe, so the leads have two copies of their own, and keep one.
    assert!(count("Sums(Written") <= 3 * 4 && count("SectionSums(") > 0);
}

/// A lead that repeated the votes that it has would be ahead of its members' reports of their disks.
#[test]
fn a_new_leader_commits_no_step_before_it_has_heard_of_its_sum() {
    for seed in 0..3 {
        let mut shape = Shape { latency: STEP / 50, ..with_leads(4, 4) };
        shape.spec.stored_sums = StoredSumsMode::Sync;
        let mut world = at_step(shape, seed, 4);
        world.run_for(STEP).unwrap();
        world.inflict(Fault::Pause(world.leader().unwrap()), FOR_GOOD);
        assert_commits(&mut world, 1, STEP * 2);
        assert!(world.run_state().unwrap().stored_sums().get(Step(5)).is_some(), "seed {seed}");
    }
}

/// The members cannot reach the leader by themselves before the step has waited too long for them.
#[test]
fn a_lead_that_stops_receiving_gets_no_member_blamed() {
    for tenths in 0..10 {
        let mut shape = Shape { has_collectives: true, ..Shape::plain(4, 4) };
        shape.spec.relays = Some(true);
        let mut world = at_step(shape, 0, 4);
        assert_eq!(world.run_for(STEP / 10 * tenths), Ok(()));
        let lead = holder(&world, "g1r0");
        let from = world.nodes().filter(|&it| it != lead).collect();
        world.inflict(
            Fault::Cut { from, to: vec![lead], is_one_way: true, severs: false },
            FOR_GOOD,
        );
        assert_commits(&mut world, 5, STEP * 5);
        let blames_member =
            |it: &Change| matches!(it, Change::Fault { slot: Some(slot), .. } if slot.rank.0 > 0);
        assert!(!world.take_changes().iter().any(blames_member), "{tenths}");
    }
}
