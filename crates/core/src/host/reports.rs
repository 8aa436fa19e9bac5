//! What a host tells the coordinators about itself.

use spareline_protocol::{Computed, Hello, Holding, Now, Report, Request, Testimony};

use super::{Host, Job, Running, State};

impl Host {
    /// Says hello, reports and flushes, as far as any of them is due.
    pub(super) fn speak(&mut self, now: Now, is_heartbeat: bool) {
        if let Some((session, relayed)) = self.uplink.steer(now, &mut self.out) {
            let hello = Hello {
                identity: self.config.identity.clone(),
                testimony: self.testimony(),
                model: self.spec.is_none().then(|| self.config.model.clone()),
                session,
                relayed,
                heard: (self.round.restore, self.round.step.previous()),
                lane_version: self.lane.version,
                report: self.report(now),
            };
            self.uplink.send(Request::Hello(Box::new(hello)), &mut self.out);
        }
        // The roster's votes say how far it is. The others must not miss their way back in.
        let is_outside = self.working_slot().is_none();
        if self.uplink.is_welcomed()
            && (is_heartbeat || is_outside || self.trouble != self.reported.trouble)
        {
            let (new, old) = (self.report(now), &self.reported);
            if is_heartbeat
                || (new.holding, new.warm_for, &new.trouble)
                    != (old.holding, old.warm_for, &old.trouble)
            {
                self.reported = new.clone();
                self.uplink.send(Request::Report(new), &mut self.out);
            }
        }
        if self.uplink.flush_at.is_some_and(|at| now >= at) {
            self.uplink.flush(&mut self.out);
        }
    }

    pub(super) fn testimony(&self) -> Testimony {
        Testimony { name: self.config.identity.name.clone(), run: self.run, mark: self.mark }
    }

    fn report(&self, now: Now) -> Report {
        let holding = match (&self.state, &self.prepared) {
            (&State::Whole { step, digest }, Some((slot, _))) => {
                let reach = self.vote.map_or(self.sums.reach(step), |(_, vote)| vote.step);
                Some(Holding { rank: slot.rank, step, digest, reach })
            }
            _ => None,
        };
        let (gathered_permille, donor) = match &self.state {
            State::Joining(resync) => (resync.permille(), resync.donor),
            State::Loading(load) => (load.permille(), None),
            _ => (0, None),
        };
        let computed = self
            .work
            .as_ref()
            .and_then(|work| Some(Computed { step: work.shift.step, took: work.took? }));
        Report {
            restore: self.round.restore,
            holding,
            warm_for: self.warm_crew.filter(|_| now >= self.warm_at),
            computed,
            activity: Default::default(),
            gathered_permille,
            donor,
            progress: self.progress,
            preparing: self.running.as_ref().is_some_and(|running| running.job.is_preparation()),
            prepared_in: self.prepared_in,
            update_due_for: now.saturating_sub(self.update_due.map_or(now, |(_, since)| since)),
            held_up: self.work.as_ref().map(|work| work.held_up).unwrap_or_default(),
            warming_for: self.running.as_ref().and_then(|running| match running.job {
                Job::WarmCrew(version) => Some(version),
                _ => None,
            }),
            warmed_in: self.warmed_in,
            stuck: self.is_stuck(now),
            deaf: self.uplink.leaderless_for(now) > self.uplink.patience,
            trouble: self.trouble.clone(),
            unsaved: self.donor.unsaved,
            leaving: self.is_leaving,
        }
    }

    pub(super) fn is_stuck(&self, now: Now) -> bool {
        let Some(Running { job, cancelled_at, began: (step, began_at), is_void }) = &self.running
        else {
            return false;
        };
        // An update is never cancelled, and its host seems current by the sums that it collects.
        // But one that outlasts a whole step of the others can never catch up with them.
        // Nor is one of any use whose state has been dropped.
        let is_lapped =
            matches!(job, Job::Apply { .. }) && (*is_void || self.round.step > step.next());
        cancelled_at
            .or(is_lapped.then_some(*began_at))
            .is_some_and(|at| now > at + self.uplink.patience)
    }
}
