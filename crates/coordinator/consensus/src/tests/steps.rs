//! One real replica, whose peers the test plays message by message.
//!
//! The model shows which steps of the gate are needed. These tests show that the replica takes
//! them. Random faults seldom show that, because one safeguard usually covers for another.

use std::{collections::BTreeSet, time::Duration};

use spareline_protocol::{Incarnation, LogId, Now, RunId};

use super::world::RUN;
use crate::{
    CommitEvidence, Config, Gated, HardState, Image, LogEntry, Message, Output, Provenance,
    Replica, ReplicaId, ReplicaRole, Snapshot, TICK,
    gate::{DiskState, block_of, later_term},
    message::Ticket,
    message::{Body, GateReport, Rpc},
    summary::LogSummary,
};

/// Replica 0 of five has just restarted, with three entries of term 1, and has met the others.
struct Script {
    replica: Replica,
    disk: Image,
    now: Now,
    incarnations: [u64; 5],
    tickets: [Option<Ticket>; 5],
    /// The number in its latest question.
    query_round: u64,
    sent: Vec<Body>,
}

fn log(entries: u64) -> Image {
    let entry = |index| LogEntry { log_id: LogId { term: 1, index }, data: Vec::new() };
    let provenance = Provenance { run: Some(RUN), is_complete: true, ..Provenance::default() };
    let state = HardState { term: 1, vote: None, commit: 1, provenance };
    Image { state, entries: (1..=entries).map(entry).collect(), ..Image::default() }
}

fn evidence(term: u64, index: u64) -> CommitEvidence {
    CommitEvidence { run: RUN, log_id: LogId { term, index }, source: "a host".into() }
}

impl Script {
    fn new(seed: u64) -> Self {
        let mut script = Self {
            replica: Replica::new(Config::new(ReplicaId(0), 5, seed), log(3)),
            disk: log(3),
            now: Now::ZERO,
            incarnations: [0; 5],
            tickets: [None; 5],
            query_round: 0,
            sent: Vec::new(),
        };
        (1..5).for_each(|peer| script.restart(peer));
        script
    }

    /// It has passed the gate, where the best log had this many entries.
    fn admitted(best: u64) -> Self {
        let mut script = Self::new(0);
        script.answer(&[1, 2, 3, 4], script.query_round, best);
        script
    }

    /// It has moved to a fresh term without replica 4, and has no answers in that term yet.
    fn confirming(seed: u64) -> Self {
        let mut script = Self::new(seed);
        while script.term() == 1 {
            assert!(script.now < Duration::from_millis(1_200));
            script.answer(&[1, 2, 3], script.query_round, 3);
            script.tick();
        }
        assert!(script.now >= Duration::from_secs(1), "replica 4 gets a second to answer");
        script
    }

    fn term(&self) -> u64 {
        self.replica.status().term
    }

    fn tick(&mut self) {
        self.now += TICK;
        self.replica.tick(self.now);
        self.drain();
    }

    fn drain(&mut self) {
        for output in self.replica.drain() {
            match output {
                Output::Persist(write) => self.disk.apply(&write),
                Output::Send { to, message } => {
                    self.tickets[to.0 as usize] = Some(message.ticket);
                    if let Body::Ask { query_round, .. } = message.body {
                        self.query_round = query_round;
                    }
                    self.sent.push(message.body);
                }
                _ => {}
            }
        }
    }

    fn send_as(&mut self, peer: usize, body: Body, edit: impl FnOnce(&mut Message)) {
        let mut message = Message {
            ticket: Ticket { incarnation: Incarnation(self.incarnations[peer]), serial: 0 },
            echo: self.tickets[peer],
            run: Some(RUN),
            term: self.term(),
            waived_before: 0,
            trusted: true,
            stall: Duration::ZERO,
            body,
        };
        edit(&mut message);
        self.replica.receive(self.now, ReplicaId(peer as u32), message);
        self.drain();
    }

    fn send(&mut self, peer: usize, body: Body) {
        self.send_as(peer, body, |_| {});
    }

    fn restart(&mut self, peer: usize) {
        self.incarnations[peer] += 1;
        self.send_as(peer, Body::Challenge, |message| message.echo = None);
        self.send(peer, Body::Challenge);
    }

    fn answer(&mut self, peers: &[usize], query_round: u64, entries: u64) {
        peers.iter().for_each(|&peer| self.answer_with(peer, query_round, &log(entries)));
    }

    fn answer_with(&mut self, peer: usize, query_round: u64, image: &Image) {
        let (disk, log) = (DiskState::Verified, LogSummary::of(image));
        let report = GateReport { query_round, run: Some(RUN), disk, log, commits: Vec::new() };
        self.send(peer, Body::GateReport(report));
    }

    fn votes_for(&mut self, entries: u64, term: u64) -> bool {
        self.sent.clear();
        let rpc = Rpc::RequestVote { pre_vote: false, log: LogSummary::of(&log(entries)) };
        self.send_as(1, Body::Raft { term, rpc }, |message| message.term = term);
        let granted = Body::Raft { term, rpc: Rpc::Vote { pre_vote: false, granted: true } };
        self.sent.contains(&granted)
    }
}

#[test]
fn with_a_replica_absent_every_answer_is_given_again_in_a_fresh_term() {
    let mut script = Script::confirming(0);
    assert_eq!(block_of(script.disk.state.term), 1);
    script.answer(&[1, 2, 3], script.query_round - 1, 3);
    script.answer(&[1, 2], script.query_round, 3);
    assert_eq!(script.replica.gated(), Some(Gated::Asking));
    script.answer(&[3], script.query_round, 3);
    assert_eq!(script.replica.gated(), None);
}

#[test]
fn the_fresh_term_is_random_within_the_next_block() {
    let terms: BTreeSet<_> = (0..20).map(|seed| Script::confirming(seed).term()).collect();
    assert_eq!(terms.len(), 20);
    assert!(terms.into_iter().all(|term| block_of(term) == 1));
}

#[test]
fn a_late_message_from_an_earlier_process_cannot_displace_a_later_one() {
    let mut script = Script::admitted(3);
    let issued_before = script.tickets[1];
    script.restart(1);
    script.send_as(1, Body::Challenge, |it| {
        (it.ticket.incarnation, it.echo, it.term) = (Incarnation(99), issued_before, 9);
    });
    assert_eq!(script.term(), 1);
}

#[test]
fn a_leader_with_another_entry_at_our_last_commit_is_not_followed() {
    let mut script = Script::admitted(3);
    let rpc = Rpc::Append { before: LogId { term: 2, index: 1 }, entries: Vec::new(), commit: 1 };
    script.send_as(1, Body::Raft { term: 2, rpc }, |message| message.term = 2);
    assert_eq!(script.replica.gated(), Some(Gated::Forked));
}

#[test]
fn a_late_snapshot_of_our_own_log_is_no_fork() {
    let mut script = Script::admitted(3);
    script.send(1, Body::Raft { term: 1, rpc: Rpc::Heartbeat { commit: 3 } });
    let snapshot = Snapshot { log_id: LogId { term: 1, index: 2 }, ..Snapshot::default() };
    script.send(1, Body::Raft { term: 1, rpc: Rpc::InstallSnapshot(snapshot) });
    assert_eq!(script.replica.gated(), None);
}

#[test]
fn the_term_moves_on_only_with_current_answers() {
    let mut script = Script::new(0);
    for _ in 0..200 {
        script.answer(&[1, 2, 3], script.query_round - 1, 3);
        script.tick();
    }
    assert_eq!(script.term(), 1);
}

#[test]
fn the_wait_for_vetoes_begins_when_enough_replicas_answer() {
    let mut script = Script::new(0);
    (0..200).for_each(|_| script.tick());
    script.answer(&[1, 2, 3], script.query_round, 3);
    assert_eq!(script.term(), 1);
}

#[test]
fn the_answers_so_far_are_discarded_when_a_peer_restarts_or_the_term_enters_another_block() {
    for has_restarted in [false, true] {
        let mut script = Script::confirming(0);
        script.answer(&[1, 2], script.query_round, 3);
        if has_restarted {
            script.restart(3);
        } else {
            script.send_as(3, Body::Challenge, |it| it.term = later_term(it.term, 1, 0));
        }
        script.answer(&[3], script.query_round, 3);
        assert_eq!(script.replica.gated(), Some(Gated::Asking));
        script.answer(&[1, 2], script.query_round, 3);
        assert_eq!(script.replica.gated(), None);
    }
}

#[test]
fn a_restarted_replica_votes_only_in_a_later_term_and_for_a_log_that_meets_its_floor() {
    let mut script = Script::admitted(5);
    assert!(!script.votes_for(5, 1));
    assert!(!script.votes_for(4, 2));
    assert!(script.votes_for(5, 2));
}

#[test]
fn a_log_that_lacks_a_known_commit_gets_no_vote() {
    let mut script = Script::admitted(3);
    [4, 5, 4].into_iter().for_each(|index| script.replica.note_evidence(evidence(1, index)));
    assert!(!script.votes_for(4, 2));
    assert!(script.votes_for(5, 2));
}

#[test]
fn only_a_replica_that_has_caught_up_and_is_not_vetoed_takes_over() {
    for (best, committed, role) in
        [(3, 3, ReplicaRole::Candidate), (5, 3, ReplicaRole::Gated), (3, 4, ReplicaRole::Follower)]
    {
        let mut script = Script::admitted(best);
        script.replica.note_evidence(evidence(1, committed));
        script.send(1, Body::Raft { term: 1, rpc: Rpc::TimeoutNow });
        let term = if role == ReplicaRole::Candidate { 2 } else { 1 };
        assert_eq!((script.replica.status().role, script.term()), (role, term));
    }
}

#[test]
fn messages_of_another_run_or_with_impossible_numbers_change_nothing() {
    let mut script = Script::admitted(3);
    script.send_as(1, Body::Challenge, |it| (it.run, it.term) = (Some(RunId(2)), 9));
    script.send_as(1, Body::Challenge, |it| it.term = u64::MAX);
    script.send(1, Body::Raft { term: 1, rpc: Rpc::Heartbeat { commit: 4 } });
    assert_eq!((script.term(), script.replica.status().commit.index), (1, 1));
}

#[test]
fn evidence_is_bounded_and_is_dropped_once_it_is_committed_here() {
    let told = |script: &mut Script| {
        script.send(1, Body::Ask { query_round: 0, commits: Vec::new() });
        let Some(Body::GateReport(report)) = script.sent.pop() else { panic!("it always answers") };
        report.commits.len() - 1
    };
    let mut script = Script::admitted(3);
    script.replica.note_evidence(evidence(1, 3));
    assert_eq!(told(&mut script), 1);
    script.send(1, Body::Raft { term: 1, rpc: Rpc::Heartbeat { commit: 3 } });
    assert_eq!(told(&mut script), 0);
    (2..1_000).for_each(|term| script.replica.note_evidence(evidence(term, 9)));
    assert_eq!(told(&mut script), 256);
}

#[test]
fn a_loss_can_be_accepted_only_where_a_majority_lacks_the_commit_and_nobody_leads() {
    let mut script = Script::admitted(3);
    script.replica.note_evidence(evidence(later_term(0, 5_000, 0), 9));
    let settle = |script: &mut Script, peers: &[usize]| {
        (0..80).for_each(|_| script.tick());
        script.answer(peers, script.query_round, 3);
    };
    settle(&mut script, &[1]);
    assert!(script.replica.accept_loss().is_err());
    settle(&mut script, &[1, 2]);
    assert!(matches!(script.replica.gated(), Some(Gated::EntriesMissing { .. })));
    script.send(1, Body::Raft { term: 1, rpc: Rpc::Heartbeat { commit: 1 } });
    assert!(script.replica.accept_loss().is_err());
    settle(&mut script, &[1, 2]);
    script.replica.accept_loss().unwrap();
    settle(&mut script, &[1, 2]);
    assert_eq!(script.replica.gated(), None);
}

#[test]
fn a_log_that_was_set_aside_leaves_an_incomplete_disk_of_the_same_run() {
    let mut script = Script::admitted(3);
    script.send_as(1, Body::Challenge, |it| (it.term, it.waived_before) = (9, 9));
    let mut other_branch = log(1);
    other_branch.entries[0].log_id.term = 9;
    script.answer_with(1, script.query_round, &other_branch);
    let provenance = Provenance { run: Some(RUN), waived_before: 9, ..Provenance::default() };
    assert_eq!((script.disk.last().index, script.disk.state.provenance), (0, provenance));
}
