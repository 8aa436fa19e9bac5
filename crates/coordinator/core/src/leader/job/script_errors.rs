//! Decides when an exception is a bug in the training script, which no restart or spare can cure.
//!
//! Launchers report each exception. The run halts at one that has kept coming for `step_retry_s`,
//! unless one faulty machine could explain it. A process that is killed, and a failed health check,
//! are never reported, so no number of those halts a run. Neither do errors of a device, a disk
//! or the source of the data, which only get a warning.
//!
//! It also halts at once when a host that has been training refuses the script. Spares would go on
//! without the change that only that host has seen, and train something else.
//!
//! A new leader starts with no reports, which only delays the halt.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use spareline_protocol::{GroupId, Now, Refusal, ScriptActivity, ScriptError, Step, Timeouts};

use crate::run_state::RunState;

/// Bounds each of the sets below.
const KEPT_MAX: usize = 1024;

/// The exceptions that may still be going on, by their origin and whether a pass raised them.
#[derive(Default)]
pub(crate) struct ScriptErrors(BTreeMap<(String, bool), Series>);

/// Reports of one exception, between which its code does not seem to have worked.
struct Series {
    /// Its `block` is taken away once that has worked.
    latest: ScriptError,
    began: Now,
    latest_at: Now,
    /// The step after which it was last raised.
    step: Step,
    /// The fewest steps that have passed between two reports, also of earlier series, and how long
    /// those took. Its code runs at least that often.
    interval: Option<(u64, Duration)>,
    /// The most steps that have passed between two reports of this series.
    gap: u64,
    hosts: BTreeSet<String>,
    machines: BTreeSet<String>,
    batches: BTreeSet<(GroupId, u64)>,
}

/// The errors of devices and disks since the latest commit.
#[derive(Default)]
pub(crate) struct MachineErrors {
    /// That commit, and the time of the first error.
    first: Option<(Step, Now)>,
    /// The latest error, once they have kept coming for `step_retry_s`.
    lasting: Option<ScriptError>,
}

impl MachineErrors {
    pub fn note(&mut self, now: Now, run_state: &RunState, error: &ScriptError) {
        if error.during == ScriptActivity::Faulted {
            let committed = run_state.committed();
            let first = self.first.filter(|&(step, _)| step == committed);
            let (_, began) = *self.first.insert(first.unwrap_or((committed, now)));
            let has_lasted = now > began + run_state.spec().timeouts.step_retry;
            self.lasting = has_lasted.then(|| error.clone());
        }
    }

    pub fn warning(&self, run_state: &RunState) -> Option<String> {
        let (step, _) = self.first.filter(|&(step, _)| step == run_state.committed())?;
        let ScriptError { message, host, .. } = self.lasting.as_ref()?;
        Some(format!(
            "the run cannot get past step {step}, because the script keeps raising `{message}`, \
             last on {host}; it tries again until that device, disk or source of data is mended, or it \
             is stopped"
        ))
    }
}

impl ScriptErrors {
    /// Takes in a report, and returns the reason to halt the run if there is one now.
    pub fn note(&mut self, now: Now, run_state: &RunState, error: ScriptError) -> Option<Refusal> {
        if self.0.len() == KEPT_MAX {
            self.0.pop_first();
        }
        let (step, batch) = match error.during {
            ScriptActivity::Pass { group, batch, .. } => {
                (run_state.committed(), Some((group, batch)))
            }
            ScriptActivity::After(step) | ScriptActivity::GaveUp(step) => (step, None),
            ScriptActivity::Crashed
            | ScriptActivity::CrashedOn(..)
            | ScriptActivity::Killed(_)
            | ScriptActivity::Faulted
            | ScriptActivity::Stream { .. } => {
                return None;
            }
            ScriptActivity::Refused => {
                let (cause, hint) = error.message.split_once("\n\nhint: ")?;
                return Some(Refusal::bad_script(format!("on {}, {cause}", error.host), hint));
            }
        };
        let key = (error.origin.clone(), batch.is_some());
        let earlier = self.0.remove(&key);
        let interval = earlier.as_ref().and_then(|it| {
            let since = Some(it.until(now, step)).filter(|&(steps, _)| steps > 0);
            since.into_iter().chain(it.interval).min()
        });
        let series = earlier.filter(|it| it.goes_on(now, step, run_state)).unwrap_or(Series {
            latest: error.clone(),
            began: now,
            latest_at: now,
            step,
            interval,
            gap: 0,
            hosts: BTreeSet::new(),
            machines: BTreeSet::new(),
            batches: BTreeSet::new(),
        });
        let series = self.0.entry(key).or_insert(series);
        // A crash is reported once its process has ended, which may be after a later one has.
        series.gap = series.gap.max(step.0.abs_diff(series.step.0));
        (series.interval, series.step) = (interval, series.step.max(step));
        if series.hosts.len().max(series.batches.len()) < KEPT_MAX {
            series.hosts.insert(error.host.clone());
            series.machines.insert(error.machine.clone());
            series.batches.extend(batch);
        }
        (series.latest, series.latest_at) = (error, now);
        (series.has_lasted(now, run_state) && series.is_the_scripts(run_state)).then(|| {
            let hint = "its traceback is in that host's log and in its launcher's output; fix the \
                        script, and start the run again on the same folders";
            Refusal::bad_script(series.describe(), hint)
        })
    }

    /// A block under `run.evaluating()` has worked, so its next exception is not simply a repeat.
    pub fn note_evaluated(&mut self, block: &str) {
        for series in self.0.values_mut() {
            series.latest.block.take_if(|it| it == block);
        }
    }

    /// Whether the script has raised between this step and its next pass.
    pub fn has_any_after(&self, step: Step) -> bool {
        self.0.iter().any(|((_, is_in_pass), it)| !is_in_pass && it.step == step)
    }

    /// Describes an exception between steps that seems not to have passed.
    pub fn recurring(&self, run_state: &RunState) -> Option<String> {
        let committed = run_state.committed();
        let stands = |it: &&Series| {
            // Its code has worked if it was due twice since, and has not raised.
            let recurs = it.gap > 0 && committed.0 <= it.step.0 + 2 * it.gap;
            // Once training has finished, nothing will run that code again.
            let is_last_word =
                it.is_between_steps() && (it.step == committed || it.latest.block.is_some());
            recurs || is_last_word && run_state.is_finished()
        };
        self.0.values().find(stands).map(Series::describe)
    }
}

impl Series {
    fn is_between_steps(&self) -> bool {
        matches!(self.latest.during, ScriptActivity::After(_) | ScriptActivity::GaveUp(_))
    }

    fn until(&self, now: Now, step: Step) -> (u64, Duration) {
        (step.0.saturating_sub(self.step.0), now.saturating_sub(self.latest_at))
    }

    /// Whether a new report, of an exception after `step`, belongs to this series.
    fn goes_on(&self, now: Now, step: Step, run_state: &RunState) -> bool {
        if self.latest.block.is_some() && self.is_between_steps() {
            return true;
        }
        // An evaluation may be in no block, or share one with code that works. But evaluations
        // keep a schedule, of steps or of time, and unrelated outages do not.
        let (steps, time) = self.until(now, step);
        let is_on_schedule = match self.interval {
            None => step.0.is_multiple_of(steps),
            Some(interval) => steps == interval.0 || time.abs_diff(interval.1) < time / 10,
        };
        let is_soon = now <= self.latest_at + run_state.spec().timeouts.step_retry / 2;
        match self.latest.during {
            ScriptActivity::Pass { .. } => step <= self.step,
            _ => step <= self.step || is_on_schedule || is_soon,
        }
    }

    fn has_lasted(&self, now: Now, run_state: &RunState) -> bool {
        let due = self.began + run_state.spec().timeouts.step_retry;
        match self.latest.during {
            ScriptActivity::Pass { is_caught: true, .. } => {
                self.batches.len() > self.groups() && now >= due + Timeouts::NEXT_BATCHES_GRACE
            }
            _ => now > due,
        }
    }

    fn is_the_scripts(&self, run_state: &RunState) -> bool {
        if matches!(self.latest.during, ScriptActivity::GaveUp(_)) {
            return false;
        }
        // In a run on one machine, another host is as far away as the work can go.
        let mut domains = run_state.assignments().hosts().map(|(_, host)| host.domain);
        let is_one_domain = domains.next().is_none_or(|first| domains.all(|it| it == first));
        let places = if is_one_domain { &self.hosts } else { &self.machines };
        let is_on_every_group =
            self.batches.is_empty() || self.groups() >= run_state.spec().min_groups as usize;
        !self.latest.may_be_machine || places.len() > 1 && is_on_every_group
    }

    fn groups(&self) -> usize {
        BTreeSet::from_iter(self.batches.iter().map(|&(group, _)| group)).len()
    }

    fn describe(&self) -> String {
        let ScriptError { message, host, during, .. } = &self.latest;
        let when = match during {
            ScriptActivity::Pass { .. } => format!("in step {}", self.step.next()),
            _ => format!("after step {}", self.step),
        };
        let verb = if self.began == self.latest_at && self.gap == 0 {
            "has raised"
        } else {
            "keeps raising"
        };
        format!("the script {verb} `{message}`, last on {host} {when}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::leader::testing::Cluster;

    /// The second of a report, its host, and what the script was doing.
    type Report = (u64, u32, ScriptActivity);

    fn pass(group: u32, batch: u64, is_caught: bool) -> ScriptActivity {
        ScriptActivity::Pass { group: GroupId(group), batch, is_caught }
    }

    fn after(step: u64) -> ScriptActivity {
        ScriptActivity::After(Step(step))
    }

    /// Each group of the quorum fails on this batch of its own.
    fn all(second: u64, batch: u64, is_caught: bool) -> Vec<Report> {
        (0..6).map(|group| (second, group, pass(group, batch, is_caught))).collect()
    }

    fn error(host: u32, during: ScriptActivity, may_be_machine: bool) -> ScriptError {
        let (origin, message) = ("train.py:7".into(), "Error: no".into());
        let (host, machine) = (format!("h{host}"), format!("m{host}"));
        ScriptError { origin, message, may_be_machine, during, block: None, host, machine }
    }

    #[test]
    #[rustfmt::skip]
    fn only_a_lasting_error_that_no_machine_explains_halts_the_run() {
        let rows: &[(&str, bool, Vec<Report>, bool)] = &[
            ("a short outage", true, [all(0, 1, false), all(59, 1, false)].concat(), false),
            ("a bug in a for loop", true, [all(0, 1, false), all(61, 1, false)].concat(), true),
            ("bad batches are skipped first", false, [all(0, 1, true), all(99, 1, true)].concat(), false),
            ("the next ones get some time", false, [all(0, 1, true), all(89, 2, true)].concat(), false),
            ("a bug in the loss", true, [all(0, 1, true), all(90, 2, true)].concat(), true),
            ("bad machines in one slot", true, vec![(0, 0, pass(0, 1, false)), (99, 9, pass(0, 1, false))], false),
            ("a short outage in evaluation", false, vec![(0, 0, after(20)), (59, 1, after(40))], false),
            ("a bug in evaluation", true, vec![(0, 0, after(20)), (61, 1, after(40))], true),
            ("two outages a week apart", true, vec![(0, 0, after(100)), (600_000, 1, after(120_100))], false),
            ("or three", false, vec![(0, 0, after(100)), (600_000, 1, after(120_100)), (700_000, 2, after(140_100))], false),
            ("a bug that begins late", true, vec![(0, 0, after(900)), (500, 1, after(1000))], true),
            ("a flaky upload, at equal intervals by chance", true, [700, 2500, 3100, 4000, 4900].map(|step| (step * 5, step as u32, after(step))).into(), false),
            ("a schedule with an offset", true, vec![(0, 0, after(901)), (500, 1, after(1001)), (1200, 0, after(1101))], true),
            ("an evaluation every hour", true, vec![(0, 0, after(713)), (3600, 1, after(1431)), (7260, 0, after(2140))], true),
            ("a bug in every step's logging", true, (0..8).map(|n| (n * 10, n as u32, after(50 + n * n))).collect(), true),
            ("one machine fails after its steps", true, vec![(0, 0, after(20)), (61, 0, after(40))], false),
            ("but none raises a KeyError", false, vec![(0, 0, after(20)), (61, 0, after(40))], true),
        ];
        for (name, may_be_machine, reports, halts) in rows {
            let (run_state, mut errors) = (Cluster::new().run_state, ScriptErrors::default());
            let has_halted = reports.iter().any(|&(second, host, during)| {
                let error = error(host, during, *may_be_machine);
                errors.note(Now::from_secs(second), &run_state, error).is_some()
            });
            assert_eq!(has_halted, *halts, "{name}");
        }
    }

    #[test]
    fn an_evaluation_that_fails_twice_in_a_row_halts_the_run_whatever_its_schedule() {
        for (worked, halts) in [("train.py:9", false), ("train.py:20", true)] {
            let (run_state, mut errors) = (Cluster::new().run_state, ScriptErrors::default());
            let block = Some("train.py:9".to_owned());
            let at =
                |host, step| ScriptError { block: block.clone(), ..error(host, after(step), true) };
            assert_eq!(errors.note(Now::ZERO, &run_state, at(0, 713)), None);
            errors.note_evaluated(worked);
            assert_eq!(errors.note(Now::from_secs(3600), &run_state, at(1, 1431)).is_some(), halts);
        }
    }

    #[test]
    fn an_error_recurs_also_if_its_reports_arrive_out_of_order() {
        let (run_state, mut errors) = (Cluster::new().run_state, ScriptErrors::default());
        errors.note(Now::ZERO, &run_state, error(1, after(20), false));
        errors.note(Now::ZERO, &run_state, error(0, after(10), false));
        assert!(errors.recurring(&run_state).is_some());
    }

    #[test]
    fn one_exception_stands_if_training_finishes_before_its_code_has_worked() {
        for (step, block, stands) in [(1, None, true), (0, Some("a"), true), (0, Some("b"), false)]
        {
            let (mut cluster, mut errors) = (Cluster::new(), ScriptErrors::default());
            let error =
                ScriptError { block: block.map(Into::into), ..error(0, after(step), false) };
            errors.note(Now::ZERO, &cluster.run_state, error);
            errors.note_evaluated("b");
            assert_eq!(errors.recurring(&cluster.run_state), None);
            cluster.append(crate::run_state::Entry::LastStep(Step(1)));
            assert_eq!(errors.recurring(&cluster.run_state).is_some(), stands);
        }
    }

    #[test]
    fn a_machines_error_is_named_once_it_has_lasted_and_until_a_step_commits() {
        let (mut cluster, mut errors) = (Cluster::new(), MachineErrors::default());
        let error = error(0, ScriptActivity::Faulted, true);
        for (second, is_named) in [(0, false), (1, false), (999, true)] {
            errors.note(Now::from_secs(second), &cluster.run_state, &error);
            assert_eq!(errors.warning(&cluster.run_state).is_some(), is_named);
        }
        cluster.commit();
        assert_eq!(errors.warning(&cluster.run_state), None);
        errors.note(Now::from_secs(1000), &cluster.run_state, &error);
        assert_eq!(errors.warning(&cluster.run_state), None);
    }

    #[test]
    fn an_error_is_forgotten_once_the_run_has_got_past_it() {
        let (mut cluster, mut errors) = (Cluster::new(), ScriptErrors::default());
        for during in [pass(0, 1, false), after(0), after(1)] {
            errors.note(Now::ZERO, &cluster.run_state, error(0, during, false));
        }
        assert!(errors.recurring(&cluster.run_state).is_some());
        (0..3).for_each(|_| cluster.commit());
        assert_eq!(errors.recurring(&cluster.run_state), None);
        for during in [pass(0, 4, false), after(4)] {
            let error = error(1, during, false);
            assert_eq!(errors.note(Now::from_secs(99), &cluster.run_state, error), None);
        }
    }
}
