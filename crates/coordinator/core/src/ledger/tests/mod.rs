mod catalog;
mod faults;
mod phases;
mod seats;
mod steps;

use spareline_protocol::{Digest, GroupId, HostId, Identity, Incarnation, Peer, Rank, Slot, Wish};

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
        run_name: None,
        peer: Peer { incarnation: Incarnation(incarnation), address, trainer_port: 0 },
        wish: Wish::Any,
        last_step: None,
    }
}

fn append(ledger: &mut Ledger, entry: Entry) -> Vec<Change> {
    ledger.apply(Mark { term: 1, index: ledger.mark().index + 1 }, entry)
}

fn reshape(ledger: &mut Ledger, groups: &[u32]) {
    let lineup = Lineup { roster: set(groups), ..Lineup::default() };
    append(ledger, Entry::Reshape { epoch: ledger.epoch(), lineup });
}

/// A commit of the round now in flight, from a state with this digest.
fn commit(ledger: &Ledger, digest: u64) -> Entry {
    let tally = Tally {
        epoch: ledger.epoch(),
        step: ledger.position().next(),
        digests: vec![Digest(digest)],
        norm_squared: 0.0,
        loss: None,
        step_time: Duration::ZERO,
    };
    Entry::Commit { tally, lineup: Lineup { roster: ledger.roster().clone(), ..Lineup::default() } }
}

fn step(ledger: &mut Ledger, digest: u64) -> Vec<Change> {
    let entry = commit(ledger, digest);
    append(ledger, entry)
}

/// Three groups of one host, all training, with a quorum of two.
fn training(accept_divergence: bool) -> Ledger {
    let spec = RunSpec { groups: 3, min_groups: 2, accept_divergence, ..RunSpec::default() };
    let mut ledger = Ledger::new(RunId(1), spec, Mark::default());
    let hosts = (0..3).map(|host| identity(host, host.into())).collect();
    append(&mut ledger, Entry::Join { hosts, model: None });
    let seat = |n| Move { host: HostId(n), slot: Slot { group: GroupId(n), rank: Rank(0) } };
    let lineup = Lineup { moves: (0..3).map(seat).collect(), ..Lineup::default() };
    append(&mut ledger, Entry::Reshape { epoch: Epoch(0), lineup });
    reshape(&mut ledger, &[0, 1, 2]);
    ledger
}

#[test]
fn a_fence_that_reaches_the_log_first_voids_the_commit() {
    let mut ledger = training(false);
    let late = commit(&ledger, 0);
    reshape(&mut ledger, &[0, 1]);
    assert!(append(&mut ledger, late).is_empty());
    assert_eq!(ledger.committed(), Step(0));
}

#[test]
fn a_commit_proposed_by_two_leaders_counts_once() {
    let mut ledger = training(false);
    let entry = commit(&ledger, 0);
    append(&mut ledger, entry.clone());
    assert!(append(&mut ledger, entry).is_empty());
    assert_eq!(ledger.committed(), Step(1));
}

#[test]
fn nothing_commits_below_quorum() {
    let mut ledger = training(false);
    reshape(&mut ledger, &[2]);
    assert_eq!(ledger.roster(), &set(&[]));
    assert!(step(&mut ledger, 0).is_empty());
}

#[test]
fn a_restarted_host_takes_its_group_out() {
    let mut ledger = training(false);
    append(&mut ledger, Entry::Join { hosts: vec![identity(1, 99)], model: None });
    assert_eq!(ledger.roster(), &set(&[0, 2]));
    assert_eq!(ledger.seating().incarnated(Incarnation(1)), None);
}

#[test]
fn a_replay_uses_the_logged_groups_and_commits_nothing() {
    let mut ledger = training(false);
    step(&mut ledger, 10);
    reshape(&mut ledger, &[0, 2]);
    step(&mut ledger, 11);
    append(&mut ledger, Entry::Restore { step: Step(0) });
    reshape(&mut ledger, &[0, 1]);

    assert_eq!(ledger.round().groups, set(&[0, 1, 2]));
    assert!(step(&mut ledger, 666).is_empty(), "a wrong digest is not replayed");
    assert!(matches!(step(&mut ledger, 10)[..], [Change::Replayed { step: Step(1) }]));
    assert!(matches!(step(&mut ledger, 11)[..], [Change::Replayed { step: Step(2) }]));

    let batches: Vec<_> = ledger.round().parts().map(|(part, _)| part.batch).collect();
    assert_eq!(batches, [2, 1], "the group that sat out goes on with its next batch");
    assert!(matches!(step(&mut ledger, 12)[..], [Change::Committed { step: Step(3), .. }]));
}

#[test]
fn an_accepted_divergence_is_recorded() {
    let mut ledger = training(true);
    (10..13).for_each(|digest| drop(step(&mut ledger, digest)));
    append(&mut ledger, Entry::Restore { step: Step(0) });
    reshape(&mut ledger, &[0, 1, 2]);
    [10, 21, 22].into_iter().for_each(|digest| drop(step(&mut ledger, digest)));
    assert_eq!(ledger.diverged(), [Step(1)]);
    assert_eq!(ledger.steps().digests(Step(2)), Some(&[Digest(22)][..]));
}
