//! Times the phases of a step from the exchange on. [`Gradients`](super::gradients::Gradients) times those before.
//!
//! It only reads the host's clock when something happens anyway, so the trainer pays nothing for it.

use std::time::Duration;

use spareline_protocol::{Generation, Now, Step, StepPhase, StepTimes};

#[derive(Debug, Default)]
pub struct Stopwatch {
    round: (Generation, Step),
    /// When the host heard of this step, and of the one before.
    began_at: Now,
    previous_began_at: Now,
    /// The phase that is being timed, and since when.
    running: Option<(StepPhase, Now)>,
    /// The round's own times, and what its vote says of the previous step.
    times: StepTimes,
    /// The phases after the vote, which go with the next. Its `committed_at` is set from the vote on.
    later: StepTimes,
    /// When the host came to have the sum of this step, and that of the one before.
    exchanged_at: [Option<Now>; 2],
    connect: Duration,
    is_held: bool,
}

impl Stopwatch {
    /// From now on the host is in this phase of this round.
    pub fn observe(&mut self, now: Now, round: (Generation, Step), phase: Option<StepPhase>) {
        match std::mem::replace(&mut self.running, phase.map(|it| (it, now))) {
            Some((StepPhase::Commit, since)) => {
                self.later.add(StepPhase::Commit, now.saturating_sub(since))
            }
            Some((phase, since)) => self.times.add(phase, now.saturating_sub(since)),
            None => {}
        }
        let (generation, step) = std::mem::replace(&mut self.round, round);
        if step != round.1 {
            let has_voted = step.next() == round.1 && self.later.committed_at.is_some();
            self.later.committed_at = Some(now.saturating_sub(self.began_at).into());
            self.times =
                Some(std::mem::take(&mut self.later)).filter(|_| has_voted).unwrap_or_default();
            self.exchanged_at = [None, self.exchanged_at[0].filter(|_| has_voted)];
            self.previous_began_at = std::mem::replace(&mut self.began_at, now);
        } else if generation != round.0 {
            for phase in [StepPhase::Exchange, StepPhase::Disk, StepPhase::Standby] {
                self.times.set(phase, Duration::ZERO);
            }
            (self.later, self.exchanged_at[0]) = Default::default();
        }
        if std::mem::take(&mut self.is_held) {
            self.began_at = now;
        }
        if phase > Some(StepPhase::Exchange) {
            self.exchanged_at[0].get_or_insert(now);
        }
    }

    /// The host takes no part in the round, as in a pause. Its step begins only when it does.
    pub fn hold(&mut self) {
        self.is_held = true;
    }

    /// The disk has synced this host's own part of that step's sum.
    pub fn on_synced(&mut self, now: Now, step: Step) {
        let (times, began_at, exchanged_at) = match self.round.1 {
            it if it == step => (&mut self.later, self.began_at, self.exchanged_at[0]),
            it if it == step.next() => {
                (&mut self.times, self.previous_began_at, self.exchanged_at[1])
            }
            _ => return,
        };
        if let Some(exchanged_at) = exchanged_at {
            times.set(StepPhase::Sync, now.saturating_sub(exchanged_at));
            times.synced_at = Some(now.saturating_sub(began_at).into());
        }
    }

    pub fn on_connected(&mut self, took: Duration) {
        self.connect = took;
    }

    /// The times for the vote that the host casts now. `gradients` has those before the exchange.
    pub fn on_vote(
        &mut self,
        now: Now,
        round: (Generation, Step),
        gradients: StepTimes,
    ) -> StepTimes {
        self.observe(now, round, Some(StepPhase::Commit));
        let (mut times, elapsed) = (self.times, now.saturating_sub(self.began_at));
        self.later.committed_at = Some(elapsed.into());
        StepPhase::ALL.into_iter().for_each(|it| times.add(it, gradients.get(it)));
        times.set(StepPhase::Redo, elapsed.saturating_sub(times.until_end_of(StepPhase::Standby)));
        times.set(StepPhase::Connect, self.connect);
        times
    }
}

#[cfg(test)]
mod tests {
    use spareline_protocol::{Milestone, StepPhase::*};

    use super::*;
    use crate::testing::ms;

    #[test]
    fn an_aborted_exchange_is_a_redo_and_the_wait_for_a_commit_goes_with_the_next_vote() {
        let (mut it, pass) = (Stopwatch::default(), StepTimes::from_iter([(Pass, ms(100))]));
        let [first, again, next] =
            [(1, 5), (2, 5), (2, 6)].map(|it| (Generation(it.0), Step(it.1)));
        it.observe(ms(1000), first, None);
        it.observe(ms(1100), first, Some(Exchange));
        it.observe(ms(1500), again, Some(Exchange));
        it.observe(ms(1520), again, Some(Disk));
        let times = it.on_vote(ms(1521), again, pass);
        assert_eq!([Redo, Exchange, Disk, Commit].map(|it| times.get(it)), [400, 20, 1, 0].map(ms));
        assert_eq!(times.reached(Milestone::Committed), None);

        it.observe(ms(1530), next, None);
        it.on_synced(ms(1560), Step(5));
        let times = it.on_vote(ms(1630), next, pass);
        assert_eq!([Redo, Exchange, Commit, Sync].map(|it| times.get(it)), [0, 0, 9, 40].map(ms));
        let ends = [Milestone::Synced, Milestone::Committed].map(|it| times.reached(it));
        assert_eq!(ends, [Some(ms(560)), Some(ms(530))]);
    }
}
