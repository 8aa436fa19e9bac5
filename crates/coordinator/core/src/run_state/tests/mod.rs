mod assigned_slots;
mod catalog;
mod commands;
mod epilogue;
mod epochs;
mod faults;
mod machine_blocks;
mod phases;
mod plan;
mod steps;
mod stored_sums;
mod zones;

use spareline_protocol::{
    Digest, GroupId, HostId, Identity, Incarnation, Peer, PlacementHint, Rank, Slot,
};

use super::*;
use crate::placement::Move;

fn set(groups: &[u32]) -> GroupSet {
    groups.iter().copied().map(GroupId).collect()
}

fn identity(host: u32, incarnation: u64) -> Identity {
    let address = ([127, 0, 0, 1], 1).into();
    Identity {
        name: format!("h{host}"),
        domain: "d".into(),
        machine: format!("m{host}"),
        zone: String::new(),
        machine_hosts: 1,
        run_name: None,
        peer: Peer { incarnation: Incarnation(incarnation), address, trainer_port: 0 },
        placement_hint: PlacementHint::Any,
        last_step: None,
    }
}

fn append(run_state: &mut RunState, entry: Entry) -> Vec<Change> {
    run_state.apply(LogId { term: 1, index: run_state.log_id().index + 1 }, entry)
}

fn reconfigure(run_state: &mut RunState, groups: &[u32]) {
    let membership = Membership { participants: set(groups), ..Membership::default() };
    append(run_state, Entry::Reconfigure { generation: run_state.generation(), membership });
}

/// A commit of the round now in flight, from a state with this digest.
fn commit(run_state: &RunState, digest: u64) -> Entry {
    let vote_result = VoteResult {
        generation: run_state.generation(),
        step: run_state.position().next(),
        digests: vec![Digest(digest)],
        norm_squared: 0.0,
        loss: None,
        batch_norms: None,
        fingerprint: Digest(0),
        later_steps: 0,
        passes: Vec::new(),
        transfer: Default::default(),
        written_sums: Vec::new(),
        evaluated: Default::default(),
        timings: Timings::default(),
    };
    Entry::Commit {
        vote_result,
        membership: Membership {
            participants: run_state.participants().clone(),
            ..Membership::default()
        },
    }
}

fn step(run_state: &mut RunState, digest: u64) -> Vec<Change> {
    let entry = commit(run_state, digest);
    append(run_state, entry)
}

/// Three groups of one host, all training, with a quorum of two.
fn training() -> RunState {
    let spec = RunSpec { groups: 3, min_groups: 2, ..RunSpec::default() };
    let mut run_state = RunState::new(RunId(1), spec, LogId::default());
    let hosts = (0..3).map(|host| identity(host, host.into())).collect();
    append(&mut run_state, Entry::Join { hosts, model: None });
    let assignment = |n| Move { host: HostId(n), slot: Slot { group: GroupId(n), rank: Rank(0) } };
    let membership =
        Membership { moves: (0..3).map(assignment).collect(), ..Membership::default() };
    append(&mut run_state, Entry::Reconfigure { generation: Generation(0), membership });
    reconfigure(&mut run_state, &[0, 1, 2]);
    run_state
}

#[test]
fn a_fence_that_reaches_the_log_first_voids_the_commit() {
    let mut run_state = training();
    let late = commit(&run_state, 0);
    reconfigure(&mut run_state, &[0, 1]);
    assert!(append(&mut run_state, late).is_empty());
    assert_eq!(run_state.committed(), Step(0));
}

#[test]
fn a_commit_proposed_by_two_leaders_counts_once() {
    let mut run_state = training();
    let entry = commit(&run_state, 0);
    append(&mut run_state, entry.clone());
    assert!(append(&mut run_state, entry).is_empty());
    assert_eq!(run_state.committed(), Step(1));
}

#[test]
fn nothing_commits_below_quorum() {
    let mut run_state = training();
    reconfigure(&mut run_state, &[2]);
    assert_eq!(run_state.participants(), &set(&[]));
    assert!(step(&mut run_state, 0).is_empty());
}

#[test]
fn a_restarted_host_takes_its_group_out() {
    let mut run_state = training();
    append(&mut run_state, Entry::Join { hosts: vec![identity(1, 99)], model: None });
    assert_eq!(run_state.participants(), &set(&[0, 2]));
    assert_eq!(run_state.assignments().by_incarnation(Incarnation(1)), None);
}

#[test]
fn a_replay_uses_the_logged_groups_and_commits_nothing() {
    let mut run_state = training();
    step(&mut run_state, 10);
    reconfigure(&mut run_state, &[0, 2]);
    step(&mut run_state, 11);
    append(&mut run_state, Entry::Restore { step: Step(0) });
    reconfigure(&mut run_state, &[0, 1]);

    assert_eq!(run_state.round().groups, set(&[0, 1, 2]));
    assert!(step(&mut run_state, 666).is_empty(), "a wrong digest is not replayed");
    assert!(matches!(step(&mut run_state, 10)[..], [Change::Replayed { step: Step(1) }]));
    assert!(matches!(step(&mut run_state, 11)[..], [Change::Replayed { step: Step(2) }]));

    let batches: Vec<_> = run_state.round().parts().map(|(part, _)| part.batch).collect();
    assert_eq!(batches, [2, 1], "the group that sat out goes on with its next batch");
    assert!(matches!(step(&mut run_state, 12)[..], [Change::Committed { step: Step(3), .. }]));
}
