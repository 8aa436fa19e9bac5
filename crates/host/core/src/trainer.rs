//! The task that the trainer is working on. The trainer does one task at a time.

use std::time::Duration;

use spareline_protocol::{Generation, GroupId, Now, PassId, Rank, Slot, Step};

use super::{
    io::Effect,
    task::{Done, Purpose, Task},
};

/// What the host remembers of a [`Task`], in order to make sense of the answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Job {
    Prepare(Rank),
    Seed,
    Install,
    Verify,
    WarmUp(Slot),
    /// Forming the process group for this version of the group.
    Rendezvous(u64),
    /// Computing the gradient of this group's batch.
    Compute(PassId, GroupId, Purpose),
    /// What follows this step, in this handover of it.
    Repeat(Step, u32),
    Exchange(Generation, Step),
    Gather(Generation, Step),
    Apply(Step),
    /// The tasks of the transfer that uses the communicator of this generation.
    Connect(Generation),
    Send(Generation),
    Receive(Generation),
}

impl Job {
    pub fn changes_state(self) -> bool {
        matches!(
            self,
            Self::Prepare(_) | Self::Seed | Self::Install | Self::Apply(_) | Self::Receive(_)
        )
    }
}

/// A task for the trainer, together with what the host remembers of it.
pub type Order = (Job, Task);

/// Whether the host still wants the result of a task. The trainer must answer in every case.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Wanted,
    /// The model state that the task works on has been discarded.
    Stale,
    /// The trainer was told at this time to give the task up.
    Cancelled(Now),
}

#[derive(Clone, Copy, Debug)]
pub struct InFlight {
    pub job: Job,
    pub status: Status,
    pub started_at: Now,
    /// The step that the run was working on when the task started.
    started_during: Step,
}

#[derive(Debug, Default)]
pub struct Trainer {
    in_flight: Option<InFlight>,
    fastest_pass: Option<Duration>,
}

impl Trainer {
    pub fn in_flight(&self) -> Option<InFlight> {
        self.in_flight
    }

    pub fn job(&self) -> Option<Job> {
        self.in_flight.map(|task| task.job)
    }

    pub fn fastest_pass(&self) -> Option<Duration> {
        self.fastest_pass
    }

    pub fn is_idle(&self) -> bool {
        self.in_flight.is_none()
    }

    /// The step that the trainer is applying to the model state, if it is.
    pub fn applying(&self) -> Option<Step> {
        if let Some(Job::Apply(step)) = self.job() { Some(step) } else { None }
    }

    pub fn is_computing(&self) -> bool {
        self.cancellable().is_some_and(|task| matches!(task.job, Job::Compute(..)))
    }

    /// The task in flight, unless it has been cancelled already.
    pub fn cancellable(&self) -> Option<InFlight> {
        self.in_flight.filter(|task| !matches!(task.status, Status::Cancelled(_)))
    }

    pub fn start(&mut self, now: Now, step: Step, (job, task): Order, out: &mut Vec<Effect>) {
        assert!(self.is_idle(), "the trainer does one task at a time");
        let status = Status::Wanted;
        self.in_flight = Some(InFlight { job, status, started_at: now, started_during: step });
        out.push(Effect::Task(task));
    }

    pub fn cancel(&mut self, now: Now, out: &mut Vec<Effect>) {
        if let Some(task) = &mut self.in_flight {
            task.status = Status::Cancelled(now);
            out.push(Effect::Cancel);
        }
    }

    pub fn on_state_discarded(&mut self) {
        if let Some(task @ InFlight { status: Status::Wanted, .. }) = &mut self.in_flight {
            task.status = Status::Stale;
        }
    }

    /// Makes the trainer idle, and returns the task that `done` answers.
    pub fn finish(&mut self, now: Now, done: &Done) -> Option<InFlight> {
        let task = self.in_flight.take()?;
        if matches!(done, Done::Computed { .. }) && task.status == Status::Wanted {
            let took = now.saturating_sub(task.started_at);
            self.fastest_pass = Some(self.fastest_pass.unwrap_or(took).min(took));
        }
        Some(task)
    }

    /// Whether the trainer has spent longer than `timeout` on a task that is of no more use.
    pub fn is_stuck(&self, now: Now, current: Step, timeout: Duration) -> bool {
        let Some(InFlight { job, status, started_at, started_during }) = self.in_flight else {
            return false;
        };
        let useless_since = match (job, status) {
            (_, Status::Cancelled(at)) => at,
            // An update cannot be cancelled. It is useless if its state has been discarded, or if
            // it outlasts a whole step of the other groups, because it can then never catch up.
            (Job::Apply(_), Status::Stale) => started_at,
            (Job::Apply(_), Status::Wanted) if current > started_during.next() => started_at,
            _ => return false,
        };
        now > useless_since + timeout
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{TIMEOUT, ms};

    fn busy_with(job: Job) -> Trainer {
        let mut trainer = Trainer::default();
        trainer.start(ms(0), Step(5), (job, Task::Digest), &mut Vec::new());
        trainer
    }

    #[test]
    fn a_trainer_that_ignores_a_cancellation_is_stuck() {
        let mut trainer = busy_with(Job::Rendezvous(1));
        assert!(!trainer.is_stuck(ms(5000), Step(9), TIMEOUT));
        trainer.cancel(ms(5000), &mut Vec::new());
        trainer.on_state_discarded();
        assert_eq!(
            [5900, 5901].map(|now| trainer.is_stuck(ms(now), Step(5), TIMEOUT)),
            [false, true]
        );
    }

    #[test]
    fn an_update_is_stuck_once_it_cannot_catch_up() {
        let mut trainer = busy_with(Job::Apply(Step(4)));
        assert_eq!(
            [6, 7].map(|step| trainer.is_stuck(ms(1000), Step(step), TIMEOUT)),
            [false, true]
        );
        trainer.on_state_discarded();
        assert!(trainer.is_stuck(ms(1000), Step(5), TIMEOUT));
    }
}
