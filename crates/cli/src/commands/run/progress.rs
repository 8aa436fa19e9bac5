//! The lines that tell the terminal how the run is doing.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use spareline_coordinator::status::{State, Status};
use spareline_protocol::{GroupId, Step};

use crate::machine::without_numbers;

const PROGRESS_EVERY: Duration = Duration::from_secs(2);
const STUCK_LINE_EVERY: Duration = Duration::from_secs(10);
/// An election or a start is over by then.
const LEADERLESS_AFTER: Duration = Duration::from_secs(10);
/// A step is stuck once it has taken this much longer than three ordinary ones.
const STUCK_AFTER_S: f64 = 8.0;

#[derive(Default)]
pub struct Progress {
    /// When the last progress line was printed, and its step.
    reported: Option<(Instant, Step)>,
    /// The warnings and the hint of the latest status, without their figures.
    trouble: BTreeSet<String>,
    /// The number of the latest eviction seen, or `None` until the leader has been heard.
    last_eviction: Option<u64>,
    /// The groups that were reported as out, and not yet as back.
    absent: BTreeSet<GroupId>,
    /// How many batches had been skipped, or `None` until the leader has been heard.
    skipped: Option<u64>,
    /// Since when no leader has answered.
    leaderless_since: Option<Instant>,
}

impl Progress {
    /// What to print, now that the status has changed from `before`.
    pub fn lines(&mut self, before: &Status, status: &Status, now: Instant) -> Vec<String> {
        let mut lines = Vec::new();
        let has_changed = (status.state, &status.participants, is_stuck(status))
            != (before.state, &before.participants, is_stuck(before));
        let is_due = self.reported.is_none_or(|(at, step)| {
            status.step > step && now - at > PROGRESS_EVERY
                || is_stuck(status) && now - at > STUCK_LINE_EVERY
        });
        if has_changed || is_due {
            lines.push(progress_line(status));
            self.reported = Some((now, status.step));
        }
        if status.current {
            self.report_evictions(status, &mut lines);
            self.report_trouble(status, &mut lines);
            let (total, latest) = (status.skipped.total, &status.skipped.latest);
            let new = total.saturating_sub(self.skipped.replace(total).unwrap_or(total));
            let news = &latest[latest.len().saturating_sub(new as usize)..];
            lines.extend(news.iter().map(|it| format!("skipped {it}")));
            self.leaderless_since = None;
        } else if now >= *self.leaderless_since.get_or_insert(now) + LEADERLESS_AFTER
            && status.state == State::Paused
        {
            let hint = status.hint.iter().map(|text| format!("hint: {text}"));
            let cause = format!("warning: {}", status.summary);
            self.report_new([cause].into_iter().chain(hint).collect(), &mut lines);
        }
        lines
    }

    fn report_trouble(&mut self, status: &Status, lines: &mut Vec<String>) {
        let warnings = status.warnings.iter().map(|text| format!("warning: {text}"));
        // The other hints are about hosts, which this command starts, or are in its last words.
        let hint = status.hint.iter().filter(|_| status.state == State::Paused);
        let hint = hint.filter(|_| status.host_counts.vacant_slots == 0);
        self.report_new(warnings.chain(hint.map(|text| format!("hint: {text}"))).collect(), lines);
    }

    fn report_new(&mut self, trouble: Vec<String>, lines: &mut Vec<String>) {
        let known = trouble.iter().map(|text| without_numbers(text)).collect();
        let known = std::mem::replace(&mut self.trouble, known);
        lines.extend(trouble.into_iter().filter(|text| !known.contains(&without_numbers(text))));
    }

    fn report_evictions(&mut self, status: &Status, lines: &mut Vec<String>) {
        // A resumed run's status lists its old evictions too, which are not reported again.
        let latest = status.evictions.last().map_or(0, |eviction| eviction.number);
        let seen = self.last_eviction.replace(latest).unwrap_or(latest);
        for eviction in status.evictions.iter().filter(|eviction| eviction.number > seen) {
            if let Some(slot) = eviction.slot {
                self.absent.insert(slot.group);
                lines.push(format!(
                    "{} is out ({}: {})",
                    slot.group, eviction.host, eviction.reason
                ));
            }
        }
        let back = self.absent.extract_if(.., |group| status.participants.contains(group));
        lines.extend(back.map(|group| format!("{group} is back")));
    }
}

/// Whether the run should be training, and the step in flight shows no sign of finishing.
fn is_stuck(status: &Status) -> bool {
    // A skip begins the count of retries anew.
    let has_skipped = status.skipped.latest.last().is_some_and(|it| it.step > status.step);
    let slack_s = if has_skipped { 1.0 } else { STUCK_AFTER_S };
    let is_overdue = status.is_overdue(slack_s);
    matches!(status.state, State::Training | State::Reduced) && (status.retries > 0 || is_overdue)
}

/// Whether a stop must go on without the step in flight. An evaluation may outlast the grace period too.
pub fn holds_up_a_stop(status: &Status) -> bool {
    is_stuck(&Status { evaluated_s: 0.0, ..status.clone() })
}

fn progress_line(status: &Status) -> String {
    let step = match status.last_step {
        Some(last) => format!("step {}/{}", status.step.0, last.0),
        None => format!("step {}", status.step.0),
    };
    if is_stuck(status) {
        let waited = status.since_commit_s.map(|it| format!(" for {}", rounded(it)));
        return format!("{step}  no step has committed{}", waited.unwrap_or_default());
    }
    let is_training = matches!(status.state, State::Training | State::Reduced);
    let step_s = status.step_s.filter(|&seconds| is_training && seconds > 0.0);
    let steps_left = status.last_step.map(|last| last.0.saturating_sub(status.step.0));
    let fields = [
        Some(step),
        (status.updates > status.step.0).then(|| format!("update {}", status.updates)),
        status.loss.map(|loss| format!("loss {loss:.4}")),
        step_s.map(|seconds| match seconds {
            ..1.0 => format!("{:.1} steps/s", 1.0 / seconds),
            _ => format!("{seconds:.2} s/step"),
        }),
        step_s
            .zip(steps_left)
            .map(|(each, steps)| format!("{} left", rounded(each * steps as f64))),
        Some(status.summary.clone()),
    ];
    fields.into_iter().flatten().collect::<Vec<_>>().join("  ")
}

/// A duration in its two largest units.
fn rounded(seconds: f64) -> String {
    match seconds.ceil() as u64 {
        s @ ..60 => format!("{s}s"),
        s @ ..3600 => format!("{}m {:02}s", s / 60, s % 60),
        s @ ..86_400 => format!("{}h {:02}m", s / 3600, s / 60 % 60),
        s => format!("{}d {:02}h", s / 86_400, s / 3600 % 24),
    }
}

#[cfg(test)]
mod tests {
    use spareline_coordinator::status::Eviction;
    use spareline_protocol::Step;

    use super::*;

    #[test]
    fn an_eviction_is_reported_once_even_if_its_group_is_already_back() {
        let (mut progress, mut lines) = (Progress::default(), Vec::new());
        let mut status = Status { participants: vec![GroupId(1)], ..Status::default() };
        for number in [1, 2] {
            let (slot, host, reason) =
                ("g1r0".parse().ok(), "h1".into(), format!("reason {number}"));
            status.evictions.push(Eviction {
                number,
                after_step: Step(0),
                t: None,
                slot,
                host,
                reason,
            });
            progress.report_evictions(&status, &mut lines);
            progress.report_evictions(&status, &mut lines);
        }
        assert_eq!(lines, ["g1 is out (h1: reason 2)", "g1 is back"]);
    }

    #[test]
    fn a_stuck_run_shows_its_true_step_its_trouble_and_no_pace() {
        let (mut progress, start) = (Progress::default(), Instant::now());
        let (state, step_s) = (State::Training, Some(0.01));
        let early = Status { current: true, state, step: Step(8), step_s, ..Status::default() };
        let stuck = |retries| Status {
            step: Step(19),
            retries,
            since_commit_s: Some(retries.into()),
            warnings: vec![format!("in retry {retries}")],
            ..early.clone()
        };
        progress.lines(&Status::default(), &early, start);
        let mut at = |second: u32, before: &Status| {
            progress.lines(before, &stuck(second), start + Duration::from_secs(second.into()))
        };
        assert_eq!(at(1, &early), ["step 19  no step has committed for 1s", "warning: in retry 1"]);
        assert!(at(5, &stuck(1)).is_empty());
        assert_eq!(at(12, &stuck(5)), ["step 19  no step has committed for 12s"]);
    }

    #[test]
    fn a_line_has_the_step_the_loss_the_pace_and_the_time_left() {
        let status = Status {
            state: State::Training,
            summary: "3 of 3 groups".into(),
            step: Step(200),
            last_step: Some(Step(1000)),
            loss: Some(2.5),
            step_s: Some(5.0),
            ..Status::default()
        };
        let expected = "step 200/1000  loss 2.5000  5.00 s/step  1h 06m left  3 of 3 groups";
        assert_eq!(progress_line(&status), expected);
    }

    #[test]
    fn a_lasting_wait_of_the_coordinators_is_reported_once_with_its_hint() {
        let (mut progress, start) = (Progress::default(), Instant::now());
        let (summary, hint) = ("the log lacks a commit".into(), Some("accept-loss".into()));
        let gated = Status { state: State::Paused, summary, hint, ..Status::default() };
        let mut at = |second| progress.lines(&gated, &gated, start + Duration::from_secs(second));
        at(0);
        assert!(at(2).is_empty());
        assert_eq!(at(10), ["warning: the log lacks a commit", "hint: accept-loss"]);
        assert!(at(30).is_empty());
    }
}
