//! The order in which the parts are asked for the next entry. The first that has one wins.
//!
//! A part that is asked may also answer hosts or start a clock, so the order is part of the protocol.

use spareline_protocol::Ending;

use super::{
    Leader,
    faults::{self, hangs},
    owed,
    recovery::failed_loads,
    step::Parts,
    verification::review,
};
use crate::run_state::{Entry, RunState};

impl Leader {
    pub(super) fn decide(&mut self, run_state: &RunState) -> Option<Entry> {
        let entry = self.most_urgent(run_state)?;
        let cx = &mut self.shared.context(run_state);
        if let Entry::Commit { membership, .. }
        | Entry::Reconfigure { membership, .. }
        | Entry::Review { membership, .. } = &entry
        {
            cx.hosts.keep_votes(cx.now, run_state, &membership.moves);
        }
        match entry {
            Entry::Review { .. } => faults::note_review(cx),
            // A stop ends like this only if it gives up its replay.
            Entry::End(Ending::Stopped(_)) => cx.storage.checkpoints.stop_without_a_look(),
            _ => {}
        }
        Some(entry)
    }

    fn most_urgent(&mut self, run_state: &RunState) -> Option<Entry> {
        self.even_after_an_end(run_state).or_else(|| match run_state.ending() {
            Some(ending) => self.admission.reopen(&mut self.shared.context(run_state), ending),
            None => self
                .before_any_commit(run_state)
                .or_else(|| self.end_round(run_state))
                .or_else(|| self.while_the_round_lasts(run_state))
                .or_else(|| self.observations.propose())
                .or_else(|| self.health_checks.propose(self.shared.context(run_state).view())),
        })
    }

    /// What an operator or a script has said, and the log must have even if the run has ended.
    fn even_after_an_end(&mut self, run_state: &RunState) -> Option<Entry> {
        if self.recovery.has_unlogged_loss(run_state) {
            return Some(Entry::LossAccepted);
        }
        // An operator's stop may end the run during the evaluation that leads to this request.
        self.job.log_finish_request(&mut self.shared.context(run_state))
    }

    /// The reasons to halt, and then the facts that the next commit must not overtake.
    fn before_any_commit(&mut self, run_state: &RunState) -> Option<Entry> {
        let cx = &mut self.shared.context(run_state);
        hangs::halt(cx.view())
            .or_else(|| self.verification.halt(cx.view()))
            .or_else(|| self.recovery.log_failed_update(run_state))
            .or_else(|| self.admission.log_descriptions(cx))
            .or_else(|| owed::decide(cx.view()))
    }

    /// The commit, or what a round needs in its place. A pause has no round, but may have failures.
    fn end_round(&mut self, run_state: &RunState) -> Option<Entry> {
        let Self { shared, step, admission, faults, verification, membership, recovery, .. } = self;
        let cx = &mut shared.context(run_state);
        if admission.rush.is_busy(cx.view()) {
            None
        } else if cx.view().is_paused() {
            failed_loads::halt(cx.view()).or_else(|| review::restart_failed_groups(cx.view()))
        } else {
            step.propose(cx, Parts { faults, verification, membership, recovery })
        }
    }

    /// All that a commit may overtake. This is where the leader scans the hosts.
    fn while_the_round_lasts(&mut self, run_state: &RunState) -> Option<Entry> {
        let Self { shared, admission, faults, verification, recovery, membership, job, .. } = self;
        let cx = &mut shared.context(run_state);
        if admission.rush.takes_decision(cx.view()) {
            let placement =
                admission.take_joined().then(|| membership.place_arrivals(cx.view(), recovery));
            return placement.flatten().or_else(|| admission.propose(cx));
        }
        if recovery.is_telling_lanes(cx) {
            return None;
        }
        recovery.observe(cx.view());
        faults::observe(cx);
        let mut suspicions = faults.examine(cx);
        let mut eviction = faults::fence(cx, &mut suspicions);
        if let Some(Entry::Reconfigure { membership, .. }) = &mut eviction {
            verification.before_eviction(cx.view(), membership);
        }
        eviction
            // What else the round in flight needs.
            .or_else(|| membership.propose_transfer(cx.view()))
            .or_else(|| verification.propose(cx.view()))
            // New hosts, and what is on the disks.
            .or_else(|| admission.propose(cx))
            .or_else(|| {
                cx.storage.propose(cx.hosts.view(cx.now, run_state), recovery.has_arrivals(cx.now))
            })
            // A stop, or else the way back to work: the state, then the slots, then the participants.
            .or_else(|| job.propose(cx, recovery, verification))
            .or_else(|| recovery.restore(cx))
            .or_else(|| verification.trade_hosts(cx.view()))
            .or_else(|| {
                suspicions.extend(verification.wants_spares(cx.view()));
                membership.propose(cx, &suspicions, recovery)
            })
            .or_else(|| recovery.end_pause(cx, verification))
            // Nothing waits for this.
            .or_else(|| review::log_next_passes(cx.view()))
    }
}
