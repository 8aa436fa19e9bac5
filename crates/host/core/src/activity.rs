//! Keeps the clock behind the [`Activity`] that the host reports to the leader's failure detector.

use std::time::Duration;

use spareline_protocol::{Activity, Blocker, HostPhase, Now, PhaseTimes};

use super::{
    task::{ScriptPhase, TaskProgress},
    trainer::{InFlight, Job, Status},
};

/// A deputy may take this many times as long as the main group over the rest of its hook.
const AFTER_TURN_FACTOR: u32 = 3;

/// What the host does while its trainer is idle, and whom it waits for.
pub type Waiting = (HostPhase, Option<Blocker>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Doing {
    Task(Job),
    Waiting(Waiting),
}

#[derive(Debug)]
pub struct ActivityTracker {
    doing: Doing,
    began_at: Now,
    /// When the phase began, or when data last came that the host was waiting for.
    progressed_at: Now,
    /// How much of its time the task had spent in the script by then.
    script_time_before: Duration,
    /// How long a resync had waited for data before the latest update. A rank without parameters
    /// can apply every step although it reaches no peer, so an update does not end that wait.
    starved_for: Duration,
    /// What the trainer last said about its current task.
    progress: TaskProgress,
    /// What it last said about a task that has collectives.
    collectives: (u32, Duration),
    times: PhaseTimes,
}

impl ActivityTracker {
    pub fn new() -> Self {
        Self {
            doing: Doing::Waiting((HostPhase::Idle, None)),
            began_at: Now::ZERO,
            progressed_at: Now::ZERO,
            script_time_before: Duration::ZERO,
            starved_for: Duration::ZERO,
            progress: TaskProgress::default(),
            collectives: (0, Duration::ZERO),
            times: PhaseTimes::default(),
        }
    }

    /// The host is waiting. Nothing changes if it was waiting in the same way before.
    pub fn set_waiting(&mut self, now: Now, waiting: Waiting) {
        if self.doing != Doing::Waiting(waiting) {
            self.begin(now, Doing::Waiting(waiting));
        }
        if waiting.0 != HostPhase::Resync {
            self.starved_for = Duration::ZERO;
        }
    }

    pub fn on_task_started(&mut self, now: Now, job: Job) {
        self.starved_for = match (self.doing, job) {
            (Doing::Waiting((HostPhase::Resync, _)), Job::Apply(_)) => self.elapsed(now),
            (_, Job::Apply(_)) => self.starved_for,
            _ => Duration::ZERO,
        };
        self.begin(now, Doing::Task(job));
        let script = self.progress.script;
        self.on_task_progress(now, TaskProgress { script, ..TaskProgress::default() });
    }

    fn begin(&mut self, now: Now, doing: Doing) {
        if let Doing::Waiting((phase, _)) = std::mem::replace(&mut self.doing, doing)
            && phase != HostPhase::Idle
        {
            self.times.record(phase, now.saturating_sub(self.began_at));
        }
        (self.began_at, self.progressed_at, self.script_time_before) = (now, now, Duration::ZERO);
    }

    pub fn on_task_progress(&mut self, now: Now, progress: TaskProgress) {
        let restarts_clock = match self.doing {
            // An exchange on a slow link may take long, and so may making many connections. They are
            // stalled only when no collective ends. A sender counts them only while it connects.
            Doing::Task(
                Job::Exchange(..) | Job::Gather(..) | Job::Rendezvous(_) | Job::Send(_),
            ) => progress.collectives > self.progress.collectives,
            // A pass that another group has held up must get the time to finish.
            Doing::Task(Job::Compute(..)) => {
                progress.waits_for_lane != self.progress.waits_for_lane
            }
            _ => false,
        };
        if restarts_clock {
            (self.progressed_at, self.script_time_before) = (now, progress.script_time());
        }
        self.progress = progress;
        if let Doing::Task(
            Job::Prepare(_) | Job::WarmUp(_) | Job::Rendezvous(_) | Job::Compute(..),
        ) = self.doing
        {
            self.collectives = (progress.collectives, progress.blocked);
        }
    }

    /// For how long the script's hook has waited for its turn, if it still does.
    pub fn wait_for_turn(&self) -> Option<Duration> {
        self.progress.waits_for_turn.then_some(self.progress.wait_for_turn)
    }

    /// The part of a deputy's update that does not make it late. The main group may have spent the wait on
    /// work that every group does, which the deputy could begin only afterwards.
    pub fn time_after_turn(&self, longest: Duration) -> Duration {
        let is_updating = matches!(self.doing, Doing::Task(Job::Apply(_)));
        let time = (self.progress.wait_for_turn * AFTER_TURN_FACTOR).min(longest);
        time * u32::from(is_updating && self.progress.script.is_none())
    }

    /// How long the trainer has had its task.
    pub fn task_time(&self, now: Now) -> Duration {
        now.saturating_sub(self.began_at)
    }

    /// Returns what the trainer last said about the task. Only a task that `has_succeeded` shows
    /// how long its phase takes.
    pub fn on_task_finished(&mut self, now: Now, has_succeeded: bool) -> TaskProgress {
        if let (Doing::Task(job), true) = (self.doing, has_succeeded) {
            // The time of a pass is the limit for its peers, who may have been held up as well.
            if let Job::Compute(..) | Job::Rendezvous(_) = job {
                (self.progressed_at, self.script_time_before) = (self.began_at, Duration::ZERO);
            }
            self.times.record(phase_of(job), self.elapsed(now));
            let TaskProgress { user_code, load_batch, .. } = self.progress;
            for (phase, took) in
                [(HostPhase::UserCode, user_code), (HostPhase::LoadBatch, load_batch)]
            {
                if !took.is_zero() {
                    self.times.record(phase, took);
                }
            }
        }
        self.begin(now, Doing::Waiting((HostPhase::Idle, None)));
        self.progress
    }

    /// An exchange that is aborted does not show how long an exchange takes.
    pub fn on_round_ended(&mut self, now: Now) {
        if let Doing::Waiting((HostPhase::Reduce, _)) = self.doing {
            self.doing = Doing::Waiting((HostPhase::Idle, None));
            (self.began_at, self.progressed_at) = (now, now);
        }
    }

    /// Data that arrives is no sign that a task is getting anywhere, so it counts only between tasks.
    pub fn on_data_received(&mut self, now: Now) {
        self.starved_for = Duration::ZERO;
        if let Doing::Waiting(_) = self.doing {
            self.progressed_at = now;
        }
    }

    /// A part of a frame has come. It may be of any kind, so only a wait for data counts it.
    pub fn on_data_arriving(&mut self, now: Now) {
        if let Doing::Waiting((HostPhase::Reduce | HostPhase::Resync, _)) = self.doing {
            self.on_data_received(now);
        }
    }

    /// This process did not run for `pause`, so that time does not count towards the phase.
    pub fn on_process_paused(&mut self, now: Now, pause: Duration) {
        self.began_at = now.min(self.began_at + pause);
        self.progressed_at = now.min(self.progressed_at + pause);
    }

    /// The time since the last progress. A task is not charged for the script's own code.
    fn elapsed(&self, now: Now) -> Duration {
        let elapsed = now.saturating_sub(self.progressed_at);
        match self.doing {
            Doing::Task(_) => {
                (elapsed + self.script_time_before).saturating_sub(self.progress.script_time())
            }
            Doing::Waiting(_) => elapsed + self.starved_for,
        }
    }

    pub fn report(&self, now: Now, task: Option<InFlight>, group_version: u64) -> Activity {
        let own_time = self.elapsed(now);
        let (phase, elapsed, waits_for) = match (self.progress.script, self.doing) {
            // A deputy waits for the main group, so it is never the one that is late.
            _ if self.progress.waits_for_turn => (HostPhase::Update, Duration::ZERO, None),
            (Some((ScriptPhase::UserCode, elapsed)), _) => (HostPhase::UserCode, elapsed, None),
            (Some((ScriptPhase::LoadBatch, elapsed)), _) => (HostPhase::LoadBatch, elapsed, None),
            (None, Doing::Waiting((phase, blocker))) => (phase, own_time, blocker),
            (None, Doing::Task(Job::Exchange(..) | Job::Gather(..))) => {
                (HostPhase::Reduce, own_time, Some(Blocker::Peers))
            }
            (None, Doing::Task(Job::Compute(..))) if self.progress.waits_for_lane => {
                (HostPhase::Compute, own_time, Some(Blocker::Peers))
            }
            (None, Doing::Task(job)) => {
                (phase_of(job), own_time, self.progress.is_blocked.then_some(Blocker::Collective))
            }
        };
        // The trainer cannot notice a cancellation while the script's own code runs.
        let cancelled_for = task.and_then(|task| match task.status {
            Status::Cancelled(at) => Some(now.saturating_sub(at).min(own_time)),
            Status::Wanted | Status::Stale => None,
        });
        let ((collectives, blocked), times) = (self.collectives, self.times);
        Activity {
            phase,
            elapsed,
            waits_for,
            cancelled_for,
            is_at_work: self.progress.is_at_work,
            collectives,
            blocked,
            group_version,
            times,
        }
    }
}

fn phase_of(job: Job) -> HostPhase {
    match job {
        Job::Prepare(_) | Job::WarmUp(_) => HostPhase::Init,
        Job::Seed | Job::Install => HostPhase::Resync,
        Job::Verify => HostPhase::Checksum,
        Job::Rendezvous(_) => HostPhase::Rendezvous,
        Job::Apply(_) => HostPhase::Update,
        Job::Compute(..) => HostPhase::Compute,
        Job::Repeat(..) => HostPhase::UserCode,
        Job::Exchange(..) | Job::Gather(..) => HostPhase::Reduce,
        Job::Connect(_) | Job::Send(_) | Job::Receive(_) => HostPhase::Transfer,
    }
}

#[cfg(test)]
mod tests {
    use spareline_protocol::{Generation, GroupId, PassId, Step};

    use super::*;
    use crate::{task::Purpose, testing::ms};

    fn seen(tracker: &ActivityTracker, now: u64) -> (HostPhase, Duration, Option<Blocker>) {
        let activity = tracker.report(ms(now), None, 0);
        (activity.phase, activity.elapsed, activity.waits_for)
    }

    #[test]
    fn data_restarts_the_clock_of_a_wait_but_not_that_of_a_task() {
        let (mut tracker, peers) = (ActivityTracker::new(), Some(Blocker::Peers));
        tracker.set_waiting(ms(0), (HostPhase::Resync, peers));
        tracker.on_data_received(ms(300));
        tracker.set_waiting(ms(300), (HostPhase::Resync, peers));
        assert_eq!(seen(&tracker, 400), (HostPhase::Resync, ms(100), peers));
        tracker.on_task_started(ms(400), Job::Apply(Step(5)));
        tracker.on_data_received(ms(800));
        assert_eq!(seen(&tracker, 900), (HostPhase::Update, ms(500), None));
    }

    #[test]
    fn an_update_for_which_no_data_came_is_no_progress_of_a_resync() {
        let (mut tracker, peers) = (ActivityTracker::new(), Some(Blocker::Peers));
        for at in [0, 1000] {
            tracker.set_waiting(ms(at), (HostPhase::Resync, peers));
            tracker.on_task_started(ms(at + 900), Job::Apply(Step(5)));
            tracker.on_task_finished(ms(at + 1000), true);
        }
        tracker.set_waiting(ms(2000), (HostPhase::Resync, peers));
        assert_eq!(seen(&tracker, 2100), (HostPhase::Resync, ms(1900), peers));
        tracker.on_data_received(ms(2100));
        assert_eq!(seen(&tracker, 2200), (HostPhase::Resync, ms(100), peers));
    }

    #[test]
    fn a_task_is_not_charged_for_the_script_or_for_a_pause_of_the_process() {
        let mut tracker = ActivityTracker::new();
        tracker.on_task_started(ms(0), Job::Apply(Step(5)));
        let evaluated = TaskProgress { user_code: ms(9000), ..TaskProgress::default() };
        let script = Some((ScriptPhase::UserCode, ms(9000)));
        tracker.on_task_progress(ms(0), TaskProgress { script, ..evaluated });
        assert_eq!(seen(&tracker, 9000), (HostPhase::UserCode, ms(9000), None));

        tracker.on_task_progress(ms(0), evaluated);
        tracker.on_process_paused(ms(11_000), ms(2000));
        assert_eq!(seen(&tracker, 11_040), (HostPhase::Update, ms(40), None));
        tracker.on_task_finished(ms(11_050), true);
        assert_eq!(tracker.times.get(HostPhase::Update), Some(ms(50)));
    }

    #[test]
    fn the_count_of_collectives_outlasts_its_task() {
        let mut tracker = ActivityTracker::new();
        tracker.on_task_started(ms(0), Job::Rendezvous(1));
        tracker.on_task_progress(
            ms(0),
            TaskProgress { collectives: 3, is_blocked: true, ..Default::default() },
        );
        assert_eq!(seen(&tracker, 10), (HostPhase::Rendezvous, ms(10), Some(Blocker::Collective)));
        tracker.on_task_finished(ms(20), false);
        tracker.on_task_started(ms(20), Job::Verify);
        let activity = tracker.report(ms(30), None, 0);
        assert_eq!((activity.collectives, activity.waits_for), (3, None));
        assert_eq!(activity.times.get(HostPhase::Rendezvous), None);
    }

    #[test]
    fn a_pass_that_waited_for_its_lane_is_timed_anew_but_recorded_whole() {
        let mut tracker = ActivityTracker::new();
        tracker.on_task_started(ms(0), Job::Compute(PassId::default(), GroupId(0), Purpose::Train));
        let loaded = TaskProgress { load_batch: ms(9000), ..TaskProgress::default() };
        tracker.on_task_progress(ms(9500), TaskProgress { waits_for_lane: true, ..loaded });
        assert_eq!(seen(&tracker, 13_500), (HostPhase::Compute, ms(4000), Some(Blocker::Peers)));
        tracker.on_task_progress(ms(14_000), loaded);
        assert_eq!(seen(&tracker, 14_100), (HostPhase::Compute, ms(100), None));
        tracker.on_task_finished(ms(14_200), true);
        assert_eq!(tracker.times.get(HostPhase::Compute), Some(ms(5200)));
    }

    #[test]
    fn an_exchange_is_timed_from_its_latest_collective() {
        let mut tracker = ActivityTracker::new();
        tracker.on_task_started(ms(0), Job::Exchange(Generation(1), Step(5)));
        for now in [3000, 5000] {
            tracker.on_task_progress(
                ms(now),
                TaskProgress { collectives: 7, ..TaskProgress::default() },
            );
        }
        assert_eq!(tracker.report(ms(5000), None, 0).elapsed, ms(2000));
    }
}
