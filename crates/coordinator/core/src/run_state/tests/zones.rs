use spareline_protocol::{GlobalBatch, Zones};

use super::*;

fn zones(names: [&str; 3]) -> Zones {
    (0..).map(GroupId).zip(names).collect()
}

/// New processes in these zones take the slots, as when a job is started on other machines.
fn move_to(run_state: &mut RunState, zones: [&str; 3]) {
    reconfigure(run_state, &[]);
    let first = run_state.log_id().index * 3;
    let host =
        |(n, zone): (u32, &str)| Identity { zone: zone.into(), ..identity(n, first + n as u64) };
    append(run_state, Entry::Join { hosts: (0..).zip(zones).map(host).collect(), model: None });
    let assignment = |n| Move { host: HostId(n), slot: Slot { group: GroupId(n), rank: Rank(0) } };
    let membership =
        Membership { moves: (0..3).map(assignment).collect(), ..Membership::default() };
    append(run_state, Entry::Reconfigure { generation: run_state.generation(), membership });
    reconfigure(run_state, &[0, 1, 2]);
}

#[test]
fn zones_follow_the_machines_and_a_replay_adds_as_its_step_did() {
    let mut run_state = training();
    let (before, after) = (["a", "b", "a"], ["b", "b", "c"]);
    for names in [before, after] {
        move_to(&mut run_state, names);
        assert_eq!(
            (run_state.round().zones, run_state.round().earlier_zones),
            (zones(names), None)
        );
        (0..2).for_each(|_| drop(step(&mut run_state, 0)));
    }
    append(&mut run_state, Entry::Restore { step: Step(0) });
    move_to(&mut run_state, ["d", "d", "e"]);
    for earlier in [Some(before), Some(before), None, None] {
        let round = run_state.round();
        assert_eq!((round.zones, round.earlier_zones), (zones(after), earlier.map(zones)));
        step(&mut run_state, 0);
    }
    assert_eq!((run_state.position(), run_state.committed()), (Step(4), Step(4)));
}

#[test]
fn a_run_that_began_without_zones_keeps_its_order_of_addition() {
    let mut run_state = training();
    step(&mut run_state, 0);
    move_to(&mut run_state, ["a", "b", "a"]);
    assert_eq!(run_state.round().zones, Zones::default());
}

#[test]
fn a_constant_batch_adds_in_one_order_wherever_its_groups_are() {
    let mut run_state = training();
    run_state.spec.global_batch = GlobalBatch::Constant;
    for names in [["a", "b", "a"], ["b", "b", "c"]] {
        move_to(&mut run_state, names);
        assert_eq!(run_state.round().zones, Zones::default());
        step(&mut run_state, 0);
    }
}

#[test]
fn a_constant_batch_adds_blocks_of_consecutive_batches_first_wherever_their_groups_are() {
    let mut run_state = training();
    (run_state.spec.global_batch, run_state.spec.groups_per_zone) = (GlobalBatch::Constant, 2);
    let [first, second] = [0, 1].map(Zones::team_name);
    for names in [["a", "a", "b"], ["c", "b", "b"]] {
        move_to(&mut run_state, names);
        assert_eq!(run_state.round().zones, zones([&first, &first, &second]));
        step(&mut run_state, 0);
    }
}

#[test]
fn a_constant_batch_of_an_earlier_release_keeps_the_zones_of_its_first_step() {
    let mut run_state = training();
    move_to(&mut run_state, ["a", "b", "a"]);
    step(&mut run_state, 0);
    (run_state.spec.global_batch, run_state.has_teams) = (GlobalBatch::Constant, false);
    move_to(&mut run_state, ["b", "b", "c"]);
    assert_eq!(run_state.round().zones, zones(["a", "b", "a"]));
}

#[test]
fn a_large_run_adds_in_teams_unless_it_began_before_there_were_any() {
    for (has_teams, team) in [(true, "#3"), (false, "")] {
        let spec = RunSpec { groups: 48, ..training().spec };
        let mut run_state =
            RunState { has_teams, ..RunState::new(RunId(1), spec, LogId::default()) };
        run_state.participants = set(&[0]);
        run_state.update_zones();
        assert_eq!(run_state.zones.latest().of(GroupId(47)), team);
    }
}
