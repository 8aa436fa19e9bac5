//! A replica's way through the gate. The rules are in [`crate::gate`].

use std::{ops::Range, time::Duration};

use rand::RngExt;
use spareline_protocol::{Incarnation, Now};

use super::{Replica, start_raft};
use crate::{
    Gated, Image, Output, Write,
    clock::patience,
    gate::{Floor, Report, Survey},
    image::COUNTER_MAX,
    message::Body,
    outline::Outline,
};

const ASK_EVERY: Duration = Duration::from_millis(100);
/// Until then, missing answers are nothing to tell an operator about.
const QUIET_START: Duration = Duration::from_secs(1);
/// In multiples of the patience due to its sender.
const REPORT_LIFETIME: u32 = 3;

/// How far the term leaps past those that may have been used and forgotten. Two leaders of one
/// term would write different entries under one mark. The leap is random because an earlier life
/// may have made it too.
const TERM_LEAP: Range<u64> = 1_000..1_000_000;

/// Whether some replica passed the gate between these terms without the word of all the others.
/// An entry that no host has heard of may then be missing from the log.
pub fn has_leapt(from_term: u64, to_term: u64) -> bool {
    to_term.saturating_sub(from_term) >= TERM_LEAP.start
}

#[derive(Debug)]
pub(super) enum Standing {
    /// Takes no part in Raft.
    Closed {
        why: Gated,
        stage: Stage,
    },
    /// Follows a leader, and votes only for a log that meets the floor.
    CatchingUp {
        floor: Floor,
        term: u64,
    },
    Trusted,
    /// Silent for good.
    Superseded,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Stage {
    Asking,
    /// The answers have sufficed since then.
    Satisfied {
        since: Now,
    },
    /// Every answer must be given again in this term. Until a replica has entered it, it can still
    /// complete a quorum with a vote or an acknowledgement from our earlier life.
    Leapt {
        term: u64,
    },
}

impl Standing {
    pub const START: Self = Self::Closed { why: Gated::Asking, stage: Stage::Asking };
}

impl Replica {
    pub(super) fn report(&self) -> Report {
        Report {
            trusted: matches!(self.standing, Standing::Trusted),
            term: self.term(),
            commit: self.commit(),
            log: Outline::of(self.image()),
            testimony: self.testimony,
            loss_accepted: self.loss_accepted,
        }
    }

    pub(super) fn tick_gate(&mut self) {
        let curious = match self.standing {
            Standing::Closed { .. } | Standing::CatchingUp { .. } => true,
            Standing::Trusted => self.is_forked(),
            Standing::Superseded => false,
        };
        if curious && self.clock.now >= self.timers.ask_at {
            self.ask_all();
        }
    }

    fn ask_all(&mut self) {
        self.timers.ask_at = self.clock.now + ASK_EVERY;
        for id in self.peers.keys().copied().collect::<Vec<_>>() {
            self.send(id, Body::Ask);
        }
    }

    /// Moves on as far as the evidence allows. Raft must have been settled.
    pub(super) fn try_gate(&mut self) {
        if self.is_outvoted() {
            self.start_over();
            self.standing = Standing::START;
        }
        if let Standing::Closed { stage, .. } = self.standing {
            self.standing = self.survey(stage);
        }
        if let Standing::CatchingUp { floor, term } = self.standing {
            let own = self.report();
            // A commit in a later term settles what became of the floor's entries.
            if own.commit.term > term || floor.is_met_by(&own.log) {
                self.standing = Standing::Trusted;
            } else if !self.gather(&own).others.iter().any(|peer| floor.is_met_by(&peer.log)) {
                // Whoever held the floor is gone. A new survey may find a way without it.
                self.standing = Standing::START;
            }
        }
        if self.leader().is_some() && self.commit().term == self.term() {
            self.loss_accepted = false;
        }
    }

    fn survey(&mut self, stage: Stage) -> Standing {
        let own = self.report();
        let survey = self.gather(&own);
        let asking = |stage| Standing::Closed { why: Gated::Asking, stage };
        let floor = match survey.judge() {
            Ok(floor) => floor,
            Err(why) => {
                let why = if self.clock.now < QUIET_START { Gated::Asking } else { why };
                let stage = if let Stage::Leapt { .. } = stage { stage } else { Stage::Asking };
                return Standing::Closed { why, stage };
            }
        };
        let since = match stage {
            Stage::Asking => self.clock.now,
            Stage::Satisfied { since } => since,
            Stage::Leapt { term } if survey.others.iter().any(|peer| peer.term < term) => {
                return asking(stage);
            }
            Stage::Leapt { .. } => return self.admit(floor),
        };
        if self.clock.since(since) < survey.grace() {
            asking(Stage::Satisfied { since })
        } else if survey.is_on_a_lost_branch(&floor) {
            self.start_over();
            Standing::START
        } else if survey.needs_fresh_term() {
            asking(self.leap(survey.witnessed().term))
        } else {
            self.admit(floor)
        }
    }

    fn leap(&mut self, witnessed_term: u64) -> Stage {
        let highest = self.term().max(witnessed_term.min(COUNTER_MAX / 2));
        let term = highest + self.rng.random_range(TERM_LEAP);
        self.stand_down(term);
        self.settle();
        self.ask_all();
        Stage::Leapt { term }
    }

    fn admit(&mut self, floor: Floor) -> Standing {
        // An earlier life may have voted in this term. A vote for ourselves spends it.
        self.node.raft.vote = self.config.me.to_raft();
        self.restart_election_timer();
        self.settle();
        Standing::CatchingUp { floor, term: self.term() }
    }

    fn gather<'a>(&'a self, own: &'a Report) -> Survey<'a> {
        let mut survey = Survey {
            own,
            others: Vec::new(),
            absent: Vec::new(),
            remembered: Vec::new(),
            majority: self.config.majority(),
        };
        for (&id, peer) in &self.peers {
            let lifetime = REPORT_LIFETIME * patience(peer.stall);
            match &peer.report {
                Some((at, report)) if self.clock.since(*at) < lifetime => {
                    survey.others.push(report)
                }
                stale => {
                    survey.absent.push(id);
                    survey.remembered.extend(stale.iter().map(|(_, report)| report.commit));
                }
            }
        }
        survey
    }

    /// Whether a majority has taken entries from the leader that contradicts us.
    fn is_outvoted(&self) -> bool {
        let reports = self.peers.values().filter_map(|peer| peer.report.as_ref());
        let following = reports.filter(|(_, report)| report.log.last().term == self.term());
        self.is_forked()
            && !matches!(self.standing, Standing::Superseded)
            && following.count() >= self.config.majority()
    }

    /// Gives up a log that the majority went on without, and begins a new life with an empty one.
    fn start_over(&mut self) {
        let erase = Write::erase(self.term());
        let mut image = Image::default();
        image.apply(&erase);
        self.outputs.extend([Output::Persist(erase), Output::Reset]);
        self.node = start_raft(&self.config, image);
        self.life = Incarnation(self.rng.random());
        self.peers.values_mut().for_each(|peer| peer.report = None);
        self.forked_in = None;
    }
}
