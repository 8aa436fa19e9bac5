//! The lines that tell the terminal how the run is doing.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use spareline_coordinator::status::{HostStatus, State, Status};
use spareline_protocol::GroupId;

const PROGRESS_EVERY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Progress {
    reported_at: Option<Instant>,
    /// The hosts that each group last trained with. A host that fails soon loses its slot.
    members: BTreeMap<GroupId, Vec<String>>,
    /// What was last said about each group that is out.
    reasons: BTreeMap<GroupId, String>,
}

impl Progress {
    /// What to print, now that the status has changed from `before`.
    pub fn lines(&mut self, before: &Status, status: &Status, now: Instant) -> Vec<String> {
        let mut lines = Vec::new();
        let has_changed = (status.state, &status.roster) != (before.state, &before.roster);
        let is_due = self.reported_at.is_none_or(|at| now - at > PROGRESS_EVERY);
        if has_changed || status.step > before.step && is_due {
            lines.push(progress_line(status));
            self.reported_at = Some(now);
        }
        // Only the leader knows the hosts' conditions, and at the end every group is out.
        if status.current
            && matches!(status.state, State::Training | State::Reduced | State::Paused)
        {
            lines.extend((0..status.groups).filter_map(|g| self.news_of(GroupId(g), status)));
        }
        lines
    }

    fn news_of(&mut self, group: GroupId, status: &Status) -> Option<String> {
        let is_member = |host: &&HostStatus| host.slot.is_some_and(|slot| slot.group == group);
        if status.roster.contains(&group) {
            let names = status.hosts.iter().filter(is_member).map(|host| host.name.clone());
            self.members.insert(group, names.collect());
            return self.reasons.remove(&group).map(|_| format!("{group} is back"));
        }
        let former = self.members.get(&group).map_or(&[][..], Vec::as_slice);
        let hosts = status.hosts.iter().filter(|h| is_member(h) || former.contains(&h.name));
        let faults: Vec<_> = hosts
            .filter_map(|host| Some(format!("{}: {}", host.name, host.fault.as_ref()?)))
            .collect();
        let reason = faults.join("; ");
        if reason.is_empty() || self.reasons.get(&group) == Some(&reason) {
            return None;
        }
        let line = format!("{group} is out ({reason})");
        self.reasons.insert(group, reason);
        Some(line)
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
    use spareline_protocol::Step;

    use super::*;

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
