//! A replica's way through the gate. The rules are in [`crate::gate`].

use std::{ops::Range, time::Duration};

use rand::RngExt;
use spareline_protocol::{Incarnation, Now};

use super::{Replica, start_raft};
use crate::{
    Gated, Image, Output, ReplicaId, Write,
    gate::{Floor, Report, Survey},
    image::COUNTER_MAX,
    message::Body,
    outline::Outline,
};

const ASK_EVERY: Duration = Duration::from_millis(100);
/// Spans of time, in multiples of the replica's patience.
const REPORT_LIFETIME: u32 = 3;
const CATCH_UP_SILENCE_MAX: u32 = 8;

/// How far the term leaps when a replica is absent. It may lead a term that only our earlier life
/// knew of, and two leaders of one term would write different entries under one mark. The leap is
/// random because an earlier life may have made it too.
const TERM_LEAP: Range<u64> = 1_000..1_000_000;

#[derive(Debug)]
pub(super) enum Standing {
    /// Takes no part in Raft.
    Closed {
        since: Now,
        why: Gated,
        /// The term leapt to. Only answers given in it count: until a replica has entered it, it
        /// can still complete a quorum with a vote or an acknowledgement from our earlier life.
        fresh_term: Option<u64>,
    },
    /// Follows a leader, and votes only for a log that meets the floor.
    CatchingUp {
        floor: Floor,
        term: u64,
        led_at: Now,
    },
    Trusted,
    /// Silent for good.
    Superseded,
}

impl Standing {
    pub fn closed(since: Now) -> Self {
        Self::Closed { since, why: Gated::Asking, fresh_term: None }
    }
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
        // The only holder of the floor may have died. A new survey may find a way without it.
        if let Standing::CatchingUp { led_at, .. } = self.standing
            && self.pace.since(led_at) > CATCH_UP_SILENCE_MAX * self.patience()
        {
            self.standing = Standing::closed(self.pace.now);
        }
        let curious = match self.standing {
            Standing::Closed { .. } => true,
            Standing::Superseded => false,
            Standing::CatchingUp { .. } | Standing::Trusted => self.is_forked(),
        };
        if curious && self.pace.now >= self.timers.ask_at {
            self.ask_all();
        }
    }

    fn ask_all(&mut self) {
        self.timers.ask_at = self.pace.now + ASK_EVERY;
        for id in self.peers.keys().copied().collect::<Vec<_>>() {
            self.send(id, Body::Ask);
        }
    }

    /// Moves on as far as the evidence allows. Raft must have been settled.
    pub(super) fn try_gate(&mut self) {
        if self.is_outvoted() {
            self.start_over();
        }
        if let Standing::Closed { since, fresh_term, .. } = self.standing {
            self.survey(since, fresh_term);
        }
        let led = self.leader().is_some();
        if let Standing::CatchingUp { floor, term, ref mut led_at } = self.standing {
            if led {
                *led_at = self.timers.waiting_since.max(*led_at);
            }
            // A commit in a later term settles what became of the floor's entries.
            if self.commit().term > term || floor.is_met_by(&Outline::of(self.image())) {
                self.standing = Standing::Trusted;
            }
        }
        if led && self.commit().term == self.term() {
            self.loss_accepted = false;
        }
    }

    fn survey(&mut self, since: Now, fresh_term: Option<u64>) {
        let own = self.report();
        let survey = self.gather(&own, since, fresh_term.unwrap_or_default());
        let must_leap = fresh_term.is_none() && survey.needs_fresh_term();
        let highest_term = self.term().max(survey.witnessed().term.min(COUNTER_MAX / 2));
        match survey.judge() {
            Err(why) => self.standing = Standing::Closed { since, why, fresh_term },
            Ok(_) if must_leap => {
                let term = highest_term + self.rng.random_range(TERM_LEAP);
                self.stand_down(term);
                self.settle();
                let why = Gated::Asking;
                self.standing = Standing::Closed { since, why, fresh_term: Some(term) };
                self.ask_all();
            }
            Ok(floor) => {
                // An earlier life may have voted in this term. A vote for ourselves spends it.
                self.node.raft.vote = self.config.me.to_raft();
                self.restart_election_timer();
                self.settle();
                let (term, led_at) = (self.term(), self.pace.now);
                self.standing = Standing::CatchingUp { floor, term, led_at };
            }
        }
    }

    fn gather<'a>(&'a self, own: &'a Report, since: Now, term_min: u64) -> Survey<'a> {
        let mut survey = Survey {
            own,
            others: Vec::new(),
            absent: Vec::<ReplicaId>::new(),
            remembered: Vec::new(),
            majority: self.config.majority(),
            waited: self.pace.since(since),
        };
        let lifetime = REPORT_LIFETIME * self.patience();
        for (&id, peer) in &self.peers {
            match &peer.report {
                Some((at, report))
                    if self.pace.since(*at) < lifetime && report.term >= term_min =>
                {
                    survey.others.push(report);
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
        self.standing = Standing::closed(self.pace.now);
    }
}
