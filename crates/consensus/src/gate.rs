//! The rejoin gate: when a replica that cannot trust its disk may take part again.
//!
//! An earlier life may have voted in terms, and acknowledged entries, that the disk does not show.
//! So a replica first asks the others. Their answers give it a term, in and before which it never
//! votes, and a [`Floor`], a log at least as good as any that it may have vouched for. From then on
//! it follows a leader, but votes as if it held the floor. Once it does hold it, it is trusted.
//!
//! The answers suffice in one of three cases:
//!
//! 1. A majority of trusted replicas answered. One of them was in every quorum that we were in.
//! 2. Every replica answered, every log is empty, and no host has seen an entry: a first start.
//! 3. A majority answered, counting ourselves and others as doubtful, and enough hosts testify
//!    that they acted on nothing beyond the best of these logs. While a replica is absent, an
//!    empty disk does not count. If every replica answered, and
//!    there are several, only a majority of bad disks can hide a commit, and fewer hosts will do.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use spareline_protocol::Mark;

use crate::{Gated, ReplicaId, Testimony, outline::Outline};

/// The time that hosts get to reconnect before their silence is taken for an answer.
const WAIT_FOR_HOSTS: Duration = Duration::from_millis(500);
/// The same, when those that are silent could have trained on their own.
const WAIT_FOR_MISSING_GROUPS: Duration = Duration::from_secs(3);
/// The time that a replica gets to answer before the rest go on without it.
const WAIT_FOR_REPLICAS: Duration = Duration::from_secs(1);

/// What one replica knows, as told to one that is gated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub trusted: bool,
    pub term: u64,
    pub commit: Mark,
    pub log: Outline,
    pub testimony: Testimony,
    pub loss_accepted: bool,
}

/// The least that a log must hold before its owner may lead, or get a gated replica's vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Floor {
    pub last: Mark,
    pub committed: Mark,
}

impl Floor {
    pub fn is_met_by(&self, log: &Outline) -> bool {
        log.last() >= self.last && log.holds(self.committed)
    }
}

/// The answers that a gated replica has at one moment.
pub(crate) struct Survey<'a> {
    pub own: &'a Report,
    pub others: Vec<&'a Report>,
    pub absent: Vec<ReplicaId>,
    /// What absent replicas said was committed, before they fell silent.
    pub remembered: Vec<Mark>,
    pub majority: usize,
}

impl Survey<'_> {
    pub fn judge(&self) -> Result<Floor, Gated> {
        let floor = self.floor();
        if self.is_vouched_for() && !self.is_on_a_lost_branch(&floor) {
            return Ok(floor);
        }
        let blank = self.is_blank();
        if blank && !self.absent.is_empty() && !self.loss_accepted() {
            return Err(Gated::FirstStart { absent: self.absent.clone() });
        }
        if self.present().count() < self.majority {
            return Err(Gated::NoMajority { absent: self.absent.clone() });
        }
        if self.loss_accepted() {
            return Ok(floor);
        }
        if let Some(committed) = self.missing_entry().filter(|_| !self.is_vouched_for()) {
            return Err(Gated::EntriesMissing { committed, best: floor.last });
        }
        // An empty disk is known to have lost something. An absent replica may have the only other
        // copy, and no witness can rule out a commit that it had yet to hear of.
        if !self.absent.is_empty() && !self.has_majority_of_logs() {
            return Err(Gated::TooFewLogs { absent: self.absent.clone() });
        }
        let is_safe = blank || self.has_enough_witnesses() || self.can_trust_disks();
        if is_safe { Ok(floor) } else { Err(Gated::TooFewWitnesses) }
    }

    /// How long a good verdict must stand, so that whoever knows better has time to say so.
    pub fn grace(&self) -> Duration {
        match (self.absent.is_empty(), self.is_vouched_for()) {
            (true, true) => Duration::ZERO,
            (true, false) if !self.has_enough_witnesses() && self.can_trust_disks() => {
                WAIT_FOR_MISSING_GROUPS
            }
            (true, false) => WAIT_FOR_HOSTS,
            (false, _) => WAIT_FOR_REPLICAS,
        }
    }

    /// Whether some term may have been used that no answer shows: by a replica that is absent, or
    /// by all of them, before their disks were rolled back or wiped together.
    pub fn needs_fresh_term(&self) -> bool {
        !self.absent.is_empty() || !self.is_vouched_for() || self.loss_accepted()
    }

    /// Whether what was committed here cannot be in one log with the floor. That takes a commit
    /// that was lost, unheard by any host or by an operator's leave, and whose disk came back.
    pub fn is_on_a_lost_branch(&self, floor: &Floor) -> bool {
        !self
            .present()
            .any(|report| report.log.holds(floor.committed) && report.log.holds(self.own.commit))
    }

    pub fn witnessed(&self) -> Mark {
        self.present().map(|report| report.testimony.highest).max().unwrap_or_default()
    }

    fn present(&self) -> impl Iterator<Item = &Report> {
        self.others.iter().copied().chain([self.own])
    }

    fn is_vouched_for(&self) -> bool {
        self.others.iter().filter(|report| report.trusted).count() >= self.majority
    }

    fn is_blank(&self) -> bool {
        self.present().all(|report| report.log.last() == Mark::default())
    }

    fn loss_accepted(&self) -> bool {
        self.present().any(|report| report.loss_accepted)
    }

    /// The best log is usually the one with the highest last entry. But a leader that was elected
    /// with a vote since forgotten can have a higher one, and lack what was committed without it.
    fn floor(&self) -> Floor {
        let witnessed = self.witnessed();
        let mut logs: Vec<&Report> = self.present().collect();
        if logs.iter().any(|report| !report.log.contradicts(witnessed)) {
            logs.retain(|report| !report.log.contradicts(witnessed));
        }
        let known = logs.iter().map(|report| report.commit).chain([witnessed]);
        let committed = known
            .filter(|mark| logs.iter().any(|report| report.log.holds(*mark)))
            .max()
            .unwrap_or_default();
        logs.retain(|report| report.log.holds(committed));
        let last = logs.iter().map(|report| report.log.last()).max().unwrap_or_default();
        Floor { last, committed }
    }

    fn missing_entry(&self) -> Option<Mark> {
        let committed = self.remembered.iter().copied().chain([self.witnessed()]);
        committed.filter(|mark| !self.present().any(|report| report.log.holds(*mark))).max()
    }

    /// Our own witnesses spoke after our start, so their word is fresh. But an old ledger may know
    /// too few seats to count them by, so the replica with the newest one must be satisfied too.
    fn has_enough_witnesses(&self) -> bool {
        let newest = self.present().map(|report| report.commit).max();
        self.own.testimony.enough
            && self.present().any(|report| Some(report.commit) == newest && report.testimony.enough)
    }

    fn can_trust_disks(&self) -> bool {
        self.absent.is_empty()
            && self.majority > 1
            && self.has_majority_of_logs()
            && self.own.testimony.can_train
    }

    fn has_majority_of_logs(&self) -> bool {
        let logs = self.present().filter(|report| report.log.last() != Mark::default());
        logs.count() >= self.majority
    }
}
