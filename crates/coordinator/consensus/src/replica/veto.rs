//! What protects the log when more disks have gone bad than the gate allows for.
//!
//! Hosts, the store and other replicas know of entries that were committed. A log that lacks one of
//! them does not campaign, gets no vote, and stops leading. Such evidence can only forbid: nothing
//! here lets a replica through the gate. While few enough disks are bad, the best log has every
//! commit, and a veto changes nothing.
//!
//! Only an operator can overrule a veto, with [`Replica::accept_loss`].

use std::time::Duration;

use raft::StateRole;
use rand::RngExt;
use spareline_protocol::{Incarnation, LogId};

use super::{GateState, Replica, start_raft};
use crate::{
    CommitEvidence, Declined, Gated, HardState, Image, Output, Provenance, Snapshot, Write,
    image::COUNTER_MAX, summary::LogSummary,
};

/// Hosts can hear of a commit before a follower does. Evidence is reported as missing only after
/// this long, when the replicas' reports would show the entry.
const EVIDENCE_SETTLES: Duration = Duration::from_secs(1);
const EVIDENCE_MAX: usize = 256;
/// How many blocks of terms an accepted loss skips, to get past the terms of the unreachable logs.
/// If a lost log is further ahead than that, it pauses the run again when it reappears.
const BLOCKS_GIVEN_UP: u64 = 1_000;

impl Replica {
    /// Records proof that an entry was committed. Evidence from another run is ignored.
    pub fn note_evidence(&mut self, evidence: CommitEvidence) {
        let key = (evidence.run, evidence.log_id.term);
        let is_new = self.vetoes.get(&key).is_none_or(|(known, _)| known.log_id < evidence.log_id);
        if !is_new || !self.is_open(&evidence) {
            return;
        }
        self.vetoes.insert(key, (evidence, self.clock.now));
        if self.vetoes.len() > EVIDENCE_MAX {
            self.vetoes.pop_first();
        }
        if self.node.raft.state != StateRole::Follower && self.is_vetoed() {
            self.step_down(self.term());
        }
    }

    /// Stops leading, so that the next election has a higher term than one which the replicas have
    /// forgotten. The terms just after that one may have been used too, so it skips a block.
    pub fn skip_past_term(&mut self, forgotten: u64) {
        if (self.term()..u64::MAX / 2).contains(&forgotten) {
            self.skip_terms(forgotten, 1);
        }
    }

    /// Whether this replica's log has the entry, and so everything that came before it.
    pub fn holds(&self, log_id: LogId) -> bool {
        if log_id.index >= self.node.raft.raft_log.first_index() {
            return log_id.index <= self.last().index && self.log_id_at(log_id.index) == log_id;
        }
        match self.node.snap() {
            Some(arriving) => LogSummary::of_snapshot(&Snapshot::from_raft(arriving)),
            None => LogSummary::of_snapshot(&self.image().snapshot),
        }
        .holds(log_id)
    }

    /// The operator's override: go on from the best log among a majority, and give up whatever was
    /// committed beyond it. Every replica that is waiting needs this call.
    pub fn accept_loss(&mut self) -> Result<(), Declined> {
        if !self.gated().is_some_and(|why| why.can_be_overridden()) {
            return Err(Declined::NothingToAccept);
        }
        let terms = self.known_commits().into_iter().map(|evidence| evidence.log_id.term);
        self.provenance.run = self.presumed_run();
        self.skip_terms(terms.fold(self.term(), u64::max).min(COUNTER_MAX / 2), BLOCKS_GIVEN_UP);
        self.provenance.waived_before = self.term();
        self.is_loss_accepted = true;
        Ok(())
    }

    /// See [`Provenance::waived_before`].
    pub fn waived_before(&self) -> u64 {
        self.provenance.waived_before
    }

    /// The commits that a log must hold to get our vote. Other replicas are told of them too.
    pub(super) fn known_commits(&self) -> Vec<CommitEvidence> {
        let source = "a coordinator".into();
        let own = self.run().map(|run| CommitEvidence { run, log_id: self.commit(), source });
        let told = self.vetoes.values().map(|(evidence, _)| evidence.clone());
        told.chain(own).filter(|evidence| self.is_binding(evidence)).collect()
    }

    /// Whether our own log lacks a commit that we were told of.
    pub(super) fn is_vetoed(&self) -> bool {
        let mut told = self.vetoes.values().map(|(evidence, _)| evidence);
        told.any(|evidence| self.is_binding(evidence) && !self.holds(evidence.log_id))
    }

    /// The commit that keeps the run paused, if a majority answers and its best log lacks one.
    pub(super) fn missing_commit(&self) -> Option<Gated> {
        let is_led = self.gate == GateState::Trusted && self.leader().is_some();
        if is_led || !self.answer_counts(|_| true).has_majority(self.config.replicas) {
            return None;
        }
        let (best, own) = (self.best_log(), LogSummary::of(self.image()));
        let log = self.answers().map(|report| &report.log).find(|log| log.last() == best);
        let has_settled = |evidence: &CommitEvidence| {
            let told = self.vetoes.get(&(evidence.run, evidence.log_id.term));
            told.is_none_or(|(_, since)| self.clock.since(*since) >= EVIDENCE_SETTLES)
        };
        let missing = self.known_commits().into_iter().filter(has_settled);
        let missing = missing.filter(|evidence| !log.unwrap_or(&own).holds(evidence.log_id));
        let CommitEvidence { log_id, source, .. } =
            missing.max_by_key(|evidence| evidence.log_id)?;
        Some(Gated::EntriesMissing { committed: log_id, shown_by: source, best })
    }

    /// Drops the evidence that our own commits cover, saves what keeps the run paused, and acts on
    /// an accepted loss.
    pub(super) fn review_vetoes(&mut self) {
        let mut vetoes = std::mem::take(&mut self.vetoes);
        vetoes.retain(|_, (evidence, _)| self.is_open(evidence));
        self.vetoes = vetoes;
        if !self.is_vetoed() {
            self.provenance.missing = None;
        } else if let Some(Gated::EntriesMissing { committed, .. }) = self.missing_commit() {
            self.provenance.missing.get_or_insert(committed);
        }

        let (commit, waived_before) = (self.commit(), self.provenance.waived_before);
        if commit.term >= waived_before {
            self.is_loss_accepted = false;
            return;
        }
        let went_on_without =
            |log: &LogSummary| log.last().term >= waived_before && !log.holds(commit);
        if self.gate != GateState::Superseded
            && self.answers().any(|report| went_on_without(&report.log))
        {
            self.set_log_aside();
        }
    }

    fn is_binding(&self, evidence: &CommitEvidence) -> bool {
        Some(evidence.run) == self.presumed_run()
            && evidence.log_id.term >= self.provenance.waived_before
    }

    /// Whether the evidence may still matter. A replica with an empty disk keeps all evidence,
    /// because it does not know its run yet.
    fn is_open(&self, evidence: &CommitEvidence) -> bool {
        let log_id = evidence.log_id;
        let is_covered = || log_id.index <= self.commit().index && self.holds(log_id);
        self.run().is_none() || self.is_binding(evidence) && !is_covered()
    }

    /// Gives up a log that an operator chose to go on without, and starts again with an empty one.
    fn set_log_aside(&mut self) {
        self.provenance = Provenance { is_complete: false, ..self.provenance };
        let state =
            HardState { term: self.term(), provenance: self.provenance, ..HardState::default() };
        let write = Write::set_aside(state);
        let mut image = Image::default();
        image.apply(&write);
        self.outputs.extend([Output::Persist(write), Output::Reset]);
        self.node = start_raft(&self.config, image);
        self.incarnation = Incarnation(self.rng.random());
        self.gate = GateState::START;
        self.forked_in = None;
        self.begin_query_round();
    }
}
