//! The steps by which a replica passes the gate, from its start until it votes like any other.
//!
//! 1. It takes no part in Raft, and asks the others until their answers satisfy [`crate::gate`].
//! 2. It moves to a term in the next block, and needs enough answers again in that block. Whoever
//!    has answered can then no longer complete a quorum that the earlier process had a part in.
//!    This step is skipped if every replica has answered and a majority is verified.
//! 3. It gives up its vote in the current term, which the earlier process may have cast.
//! 4. It follows a leader, but votes only for a log as good as the best among the answers: its
//!    floor. Once its own log is that good, it has caught up.
//!
//! Timers decide only how soon a step is taken, never whether it is safe.

use std::{collections::BTreeMap, time::Duration};

use rand::RngExt;
use spareline_protocol::{LogId, RunId};

use super::{
    Replica,
    state::{GateState, QueryRound, Stage},
};
use crate::{
    Gated, InitError, ReplicaId,
    clock::timeout,
    gate::{AnswerCounts, DiskState, TERM_OFFSETS, block_of, later_term},
    message::{Body, GateReport},
    summary::LogSummary,
};

const ASK_EVERY: Duration = Duration::from_millis(100);
/// For this long after a start, missing answers are normal and are not reported to operators.
const QUIET_START: Duration = Duration::from_secs(1);
/// How long a report counts, in multiples of its sender's timeout.
const REPORT_LIFETIME: u32 = 3;
/// The time that hosts get to reconnect and veto an old log, before a replica with that log can
/// lead.
const WAIT_FOR_HOSTS: Duration = Duration::from_millis(500);
/// The time that an absent replica gets to answer, which would save an election.
const WAIT_FOR_REPLICAS: Duration = Duration::from_secs(1);

impl Replica {
    /// Whether [`Replica::init`] would succeed now.
    pub fn may_init(&self, run: RunId) -> Result<(), InitError> {
        let runs = self.recent_reports().filter_map(|(_, report)| report.run);
        match self.run().into_iter().chain(runs).find(|&other| other != run) {
            Some(other) => Err(InitError::OtherRun(other)),
            None if self.run().is_some() || self.absent().is_empty() => Ok(()),
            None => Err(InitError::Waiting { absent: self.absent() }),
        }
    }

    /// Declares that `run` is new, so that an empty log is complete. Every replica needs this call,
    /// with the same id. It may be repeated, and changes nothing once any replica has an entry.
    pub fn init(&mut self, run: RunId) -> Result<(), InitError> {
        self.may_init(run)?;
        if self.run().is_none() && self.best_log() == LogId::default() {
            (self.provenance.run, self.provenance.is_complete) = (Some(run), true);
        }
        Ok(())
    }

    pub(super) fn report(&self, query_round: u64) -> GateReport {
        GateReport {
            query_round,
            run: self.run(),
            disk: self.disk_state(),
            log: LogSummary::of(self.image()),
            commits: self.known_commits(),
        }
    }

    pub(super) fn tick_gate(&mut self) {
        let has_questions = match self.gate {
            GateState::Closed(_) | GateState::CatchingUp { .. } => true,
            GateState::Trusted => self.leader().is_none() || self.is_vetoed(),
            GateState::Superseded => false,
        };
        if has_questions && self.clock.now >= self.timers.ask_at {
            self.ask_all();
        }
    }

    /// Discards the answers so far, and asks again.
    pub(super) fn begin_query_round(&mut self) {
        self.query_round =
            QueryRound { serial: self.query_round.serial + 1, block: block_of(self.term()) };
        self.ask_all();
    }

    fn ask_all(&mut self) {
        self.timers.ask_at = self.clock.now + ASK_EVERY;
        for id in self.peers.keys().copied().collect::<Vec<_>>() {
            self.send(
                id,
                Body::Ask { query_round: self.query_round.serial, commits: self.known_commits() },
            );
        }
    }

    /// Moves through the gate as far as the answers allow. `settle` must have been called first.
    pub(super) fn try_gate(&mut self) {
        if let GateState::Closed(stage) = self.gate {
            if self.query_round.block != block_of(self.term()) {
                self.begin_query_round();
            }
            self.gate = self.advance(stage);
        }
        if let GateState::CatchingUp { floor } = self.gate {
            if self.last() >= floor {
                self.gate = GateState::Trusted;
                self.provenance.is_complete = true;
            } else if self.best_log() < floor {
                // The replica that had the floor's entry is gone. New answers may be enough without
                // it.
                self.gate = GateState::START;
                self.begin_query_round();
            }
        }
    }

    fn advance(&mut self, stage: Stage) -> GateState {
        let replicas = self.config.replicas;
        let counted = self.answer_counts(|report| report.query_round == self.query_round.serial);
        let since = match stage {
            _ if counted.can_keep_term(replicas) => return self.admit(),
            Stage::Confirming if self.is_enough(counted) => return self.admit(),
            Stage::Confirming => return GateState::Closed(stage),
            _ if !self.is_enough(self.answer_counts(|_| true)) => return GateState::START,
            Stage::Asking => self.clock.now,
            Stage::Satisfied { since } => since,
        };
        let wait = if counted.absent(replicas) == 0 { WAIT_FOR_HOSTS } else { WAIT_FOR_REPLICAS };
        if self.clock.since(since) < wait || !self.is_enough(counted) {
            return GateState::Closed(Stage::Satisfied { since });
        }
        self.skip_terms(self.term(), 1);
        self.begin_query_round();
        GateState::Closed(Stage::Confirming)
    }

    /// Moves to a random term, `blocks` after the block of `from`.
    pub(super) fn skip_terms(&mut self, from: u64, blocks: u64) {
        let offset = self.rng.random_range(TERM_OFFSETS);
        self.step_down(later_term(from, blocks, offset));
        self.settle();
    }

    fn admit(&mut self) -> GateState {
        self.provenance.run = self.presumed_run();
        // Recording a vote for ourselves keeps us from voting for anyone else in this term.
        self.node.raft.vote = self.config.me.to_raft();
        self.restart_election_timer();
        GateState::CatchingUp { floor: self.best_log() }
    }

    fn is_enough(&self, answer_counts: AnswerCounts) -> bool {
        let replicas = self.config.replicas;
        answer_counts.is_enough(replicas, self.config.bad_disks_max)
            || self.is_loss_accepted && answer_counts.has_majority(replicas)
    }

    /// What a closed gate is waiting for.
    pub(super) fn why_closed(&self) -> Gated {
        let (replicas, answer_counts, absent) =
            (self.config.replicas, self.answer_counts(|_| true), self.absent());
        let with_replacements =
            absent.iter().fold(answer_counts, |it, _| it.with(DiskState::Incomplete));
        if self.is_enough(answer_counts) || self.clock.now < QUIET_START {
            Gated::Asking
        } else if self.presumed_run().is_none() {
            Gated::NoLog { absent }
        } else if !answer_counts.has_majority(replicas) {
            Gated::NoMajority { absent }
        } else if self.is_enough(with_replacements) {
            Gated::TooFewAnswers { absent }
        } else {
            Gated::TooFewLogs { absent }
        }
    }

    fn disk_state(&self) -> DiskState {
        match self.gate {
            _ if !self.provenance.is_complete => DiskState::Incomplete,
            GateState::Trusted => DiskState::Verified,
            _ => DiskState::Unverified,
        }
    }

    pub(super) fn answer_counts(&self, counts: impl Fn(&GateReport) -> bool) -> AnswerCounts {
        let disks = self.answers().filter(|report| counts(report)).map(|report| report.disk);
        disks.chain([self.disk_state()]).fold(AnswerCounts::default(), AnswerCounts::with)
    }

    /// The last entry of the best log among the answers and our own.
    pub(super) fn best_log(&self) -> LogId {
        self.answers().map(|report| report.log.last()).fold(self.last(), LogId::max)
    }

    /// The recent reports of the replicas that belong to no other run.
    pub(super) fn answers(&self) -> impl Iterator<Item = &GateReport> {
        let ours = self.presumed_run();
        let reports = self.recent_reports().map(|(_, report)| report);
        reports.filter(move |report| report.run.is_none() || report.run == ours)
    }

    fn absent(&self) -> Vec<ReplicaId> {
        let is_absent = |id: &_| self.recent_reports().all(|(other, _)| other != *id);
        self.peers.keys().copied().filter(is_absent).collect()
    }

    fn recent_reports(&self) -> impl Iterator<Item = (ReplicaId, &GateReport)> {
        self.peers.iter().filter_map(|(&id, peer)| {
            let (at, report) = peer.report.as_ref()?;
            (self.clock.since(*at) < REPORT_LIFETIME * timeout(peer.stall)).then_some((id, report))
        })
    }

    /// The run of our disk or, if that is empty, the run that most of the others belong to.
    pub(super) fn presumed_run(&self) -> Option<RunId> {
        self.run().or_else(|| {
            let mut counts = BTreeMap::<RunId, u32>::new();
            for run in self.recent_reports().filter_map(|(_, report)| report.run) {
                *counts.entry(run).or_default() += 1;
            }
            counts.into_iter().max_by_key(|&(_, count)| count).map(|(run, _)| run)
        })
    }
}
