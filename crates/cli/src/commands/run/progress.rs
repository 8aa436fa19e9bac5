//! The lines that tell the terminal how the run is doing.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use spareline_coordinator::status::{State, Status};
use spareline_protocol::GroupId;

const PROGRESS_EVERY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Progress {
    reported_at: Option<Instant>,
    /// The number of the latest eviction seen, or `None` until the leader has been heard.
    last_eviction: Option<u64>,
    /// The groups that were reported as out, and not yet as back.
    absent: BTreeSet<GroupId>,
    /// How many batches had been skipped, or `None` until the leader has been heard.
    skipped: Option<u64>,
}

impl Progress {
    /// What to print, now that the status has changed from `before`.
    pub fn lines(&mut self, before: &Status, status: &Status, now: Instant) -> Vec<String> {
        let mut lines = Vec::new();
        let has_changed =
            (status.state, &status.participants) != (before.state, &before.participants);
        let is_due = self.reported_at.is_none_or(|at| now - at > PROGRESS_EVERY);
        if has_changed || status.step > before.step && is_due {
            lines.push(progress_line(status));
            self.reported_at = Some(now);
        }
        if status.current {
            self.report_evictions(status, &mut lines);
            let (total, latest) = (status.skipped.total, &status.skipped.latest);
            let new = total.saturating_sub(self.skipped.replace(total).unwrap_or(total));
            let news = &latest[latest.len().saturating_sub(new as usize)..];
            lines.extend(news.iter().map(|it| format!("skipped {it}")));
        }
        lines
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

fn progress_line(status: &Status) -> String {
    let step = match status.last_step {
        Some(last) => format!("step {}/{}", status.step.0, last.0),
        None => format!("step {}", status.step.0),
    };
    let is_training = matches!(status.state, State::Training | State::Reduced);
    let step_s = status.step_s.filter(|&seconds| is_training && seconds > 0.0);
    let steps_left = status.last_step.map(|last| last.0.saturating_sub(status.step.0));
    let fields = [
        Some(step),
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
            status.evictions.push(Eviction { number, after_step: Step(0), slot, host, reason });
            progress.report_evictions(&status, &mut lines);
            progress.report_evictions(&status, &mut lines);
        }
        assert_eq!(lines, ["g1 is out (h1: reason 2)", "g1 is back"]);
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
}
