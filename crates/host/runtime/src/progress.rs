//! Lets a trainer say what it is doing within a task, for the leader's failure detector.
//!
//! Each call only updates a counter. The network thread reads the counters when it sends a
//! heartbeat, so the leader hears from a trainer that is blocked too.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use spareline_host_core::{ScriptPhase, TaskProgress};

/// A handle that any thread of the trainer may use at any time.
///
/// When a group is stuck, the leader compares its ranks by these counts and replaces the one that
/// the others are waiting for. A trainer without collectives need not call anything.
#[derive(Clone, Default)]
pub struct Progress(Arc<Mutex<Counters>>);

impl Progress {
    /// Call this once for each collective, send or receive, when it is issued.
    pub fn count_collective(&self) {
        let counters = &mut *self.0.lock();
        counters.collectives = counters.collectives.saturating_add(1);
    }

    /// Call this before blocking on a collective. Waits may nest, and may overlap across threads.
    pub fn begin_wait(&self) {
        self.0.lock().begin_wait(Instant::now());
    }

    /// Call this once for each [`Self::begin_wait`], also if the collective has failed.
    pub fn end_wait(&self) {
        self.0.lock().end_wait(Instant::now());
    }

    /// Sets [`TaskProgress::waits_for_lane`].
    pub fn set_waiting_for_lane(&self, is_waiting: bool) {
        self.0.lock().waits_for_lane = is_waiting;
    }

    /// Sets [`TaskProgress::held_up`].
    pub fn set_held_up(&self, time: Duration) {
        self.0.lock().held_up = time;
    }

    /// Says that the pass has ended, and that the rest of the task is its checks.
    pub fn begin_checks(&self) {
        let counters = &mut *self.0.lock();
        counters.is_checking = true;
        counters.time_checks(Instant::now());
    }

    /// The checks have taken no longer than this. A device may have spent the rest on the pass.
    pub fn limit_checks(&self, time: Duration) {
        self.0.lock().checks_max = Some(time);
    }

    /// Sets [`TaskProgress::connect`].
    pub fn set_connect_time(&self, time: Duration) {
        self.0.lock().connect = Some(time);
    }

    /// Says that the script is busy with work of its own, or with `None` that it no longer is.
    /// That time does not count against the task in flight.
    pub fn set_script_phase(&self, phase: Option<ScriptPhase>) {
        self.0.lock().set_script_phase(Instant::now(), phase);
    }

    /// Counts the coming time as the script's own code, until a phase is set or `longest` has passed.
    /// It does nothing while a phase is set.
    pub fn excuse_script(&self, longest: Duration) {
        self.0.lock().excuse_script(Instant::now(), longest);
    }

    /// Says that the script's own code is making progress, and may next show that after `quiet_for`.
    pub fn note_script_progress(&self, quiet_for: Duration) {
        self.0.lock().note_script_progress(Instant::now() + quiet_for);
    }

    /// Says that the script is seen to be at work, and counts as that for `lasting`.
    pub fn note_work(&self, lasting: Duration) {
        self.0.lock().at_work_until = Some(Instant::now() + lasting);
    }

    /// Sets [`TaskProgress::waits_for_turn`].
    pub fn set_waiting_for_turn(&self, is_waiting: bool) {
        self.0.lock().set_waiting_for_turn(Instant::now(), is_waiting);
    }

    pub(crate) fn on_task_issued(&self) {
        self.0.lock().reset(Instant::now());
    }

    pub(crate) fn sample(&self) -> TaskProgress {
        self.0.lock().sample(Instant::now())
    }
}

#[derive(Default)]
struct Counters {
    collectives: u32,
    /// The number of waits in progress.
    waits: u32,
    blocked: Stopwatch,
    waits_for_lane: bool,
    held_up: Duration,
    /// The script's phase, and from when it counts as silent. It can outlast a task.
    script: Option<(ScriptPhase, Instant)>,
    /// Set if that phase ends by itself.
    excused_until: Option<Instant>,
    user_code: Stopwatch,
    load_batch: Stopwatch,
    wait_for_turn: Stopwatch,
    at_work_until: Option<Instant>,
    is_checking: bool,
    checks: Stopwatch,
    checks_max: Option<Duration>,
    connect: Option<Duration>,
}

impl Counters {
    fn begin_wait(&mut self, now: Instant) {
        self.waits = self.waits.saturating_add(1);
        self.blocked.set_running(now, true);
        self.time_checks(now);
    }

    fn end_wait(&mut self, now: Instant) {
        self.waits = self.waits.saturating_sub(1);
        self.blocked.set_running(now, self.waits > 0);
        self.time_checks(now);
    }

    /// A rank that waits for a slower one in a collective of the checks is not checking.
    fn time_checks(&mut self, now: Instant) {
        self.checks.set_running(now, self.is_checking && self.waits == 0 && self.script.is_none());
    }

    fn set_script_phase(&mut self, now: Instant, phase: Option<ScriptPhase>) {
        self.excused_until = None;
        self.script = phase.map(|phase| (phase, now));
        self.user_code.set_running(now, phase == Some(ScriptPhase::UserCode));
        self.load_batch.set_running(now, phase == Some(ScriptPhase::LoadBatch));
        self.time_checks(now);
    }

    /// A wait inside a declared block is neither the script's time nor silence.
    fn set_waiting_for_turn(&mut self, now: Instant, is_waiting: bool) {
        self.wait_for_turn.set_running(now, is_waiting);
        let is_in_block = matches!(self.script, Some((ScriptPhase::UserCode, _)));
        self.user_code.set_running(now, is_in_block && !is_waiting);
        self.note_script_progress(now);
    }

    fn excuse_script(&mut self, now: Instant, longest: Duration) {
        if self.script.is_none() || self.excused_until.is_some() {
            self.set_script_phase(now, Some(ScriptPhase::UserCode));
            self.excused_until = Some(now + longest);
        }
    }

    fn note_script_progress(&mut self, until: Instant) {
        if let Some((ScriptPhase::UserCode, since)) = &mut self.script {
            *since = until.max(*since);
        }
    }

    fn reset(&mut self, now: Instant) {
        (self.collectives, self.held_up) = (0, Duration::ZERO);
        (self.is_checking, self.checks, self.checks_max, self.connect) = Default::default();
        for stopwatch in
            [&mut self.blocked, &mut self.user_code, &mut self.load_batch, &mut self.wait_for_turn]
        {
            stopwatch.reset(now);
        }
    }

    fn sample(&mut self, now: Instant) -> TaskProgress {
        if let Some(end) = self.excused_until.filter(|&end| end <= now) {
            self.set_script_phase(end, None);
        }
        TaskProgress {
            collectives: self.collectives,
            blocked: self.blocked.read(now),
            is_blocked: self.waits > 0,
            waits_for_lane: self.waits_for_lane,
            held_up: self.held_up,
            script: self.script.map(|(phase, since)| (phase, now.saturating_duration_since(since))),
            user_code: self.user_code.read(now),
            load_batch: self.load_batch.read(now),
            waits_for_turn: self.wait_for_turn.running_since.is_some(),
            wait_for_turn: self.wait_for_turn.read(now),
            checks: self.checks.read(now).min(self.checks_max.unwrap_or(Duration::MAX)),
            connect: self.connect,
            is_at_work: self.at_work_until.is_some_and(|until| now < until),
        }
    }
}

#[derive(Default)]
struct Stopwatch {
    total: Duration,
    running_since: Option<Instant>,
}

impl Stopwatch {
    fn read(&self, now: Instant) -> Duration {
        self.total
            + self
                .running_since
                .map_or(Duration::ZERO, |since| now.saturating_duration_since(since))
    }

    fn set_running(&mut self, now: Instant, is_running: bool) {
        *self = Self { total: self.read(now), running_since: is_running.then_some(now) };
    }

    /// A stopwatch that is running keeps running, from zero.
    fn reset(&mut self, now: Instant) {
        *self = Self { total: Duration::ZERO, running_since: self.running_since.and(Some(now)) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    #[test]
    fn overlapping_waits_count_once() {
        let (mut counters, start) = (Counters::default(), Instant::now());
        counters.begin_wait(start + ms(10));
        counters.begin_wait(start + ms(20));
        counters.end_wait(start + ms(30));
        assert!(counters.sample(start + ms(35)).is_blocked);
        counters.end_wait(start + ms(40));
        let sample = counters.sample(start + ms(99));
        assert_eq!((sample.is_blocked, sample.blocked), (false, ms(30)));
    }

    #[test]
    fn user_code_is_silent_from_its_last_progress_or_the_end_of_its_declared_time() {
        let (mut counters, start) = (Counters::default(), Instant::now());
        counters.set_script_phase(start, Some(ScriptPhase::UserCode));
        counters.note_script_progress(start + ms(500));
        counters.note_script_progress(start + ms(100));
        let silence = |at| counters.sample(start + ms(at)).script.unwrap().1;
        assert_eq!([400, 530].map(silence), [ms(0), ms(30)]);
        assert_eq!(counters.sample(start + ms(530)).script_time(), ms(530));
    }

    #[test]
    fn an_excuse_ends_by_itself_and_leaves_a_declared_phase_alone() {
        let (mut counters, start) = (Counters::default(), Instant::now());
        counters.excuse_script(start, ms(100));
        assert_eq!(counters.sample(start + ms(50)).script, Some((ScriptPhase::UserCode, ms(50))));
        let sample = counters.sample(start + ms(150));
        assert_eq!((sample.script, sample.script_time()), (None, ms(100)));
        counters.set_script_phase(start + ms(200), Some(ScriptPhase::UserCode));
        counters.excuse_script(start + ms(210), ms(0));
        assert_eq!(counters.sample(start + ms(250)).script, Some((ScriptPhase::UserCode, ms(50))));
    }

    #[test]
    fn a_task_is_excused_only_for_the_script_time_since_it_was_issued() {
        let (mut counters, start) = (Counters::default(), Instant::now());
        counters.set_script_phase(start, Some(ScriptPhase::UserCode));
        counters.reset(start + ms(100));
        let sample = counters.sample(start + ms(130));
        assert_eq!(sample.script, Some((ScriptPhase::UserCode, ms(130))));
        assert_eq!(sample.script_time(), ms(30));
    }
}
