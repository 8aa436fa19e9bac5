//! Prints the progress of a drill on standard error.

use std::{
    collections::BTreeMap,
    fmt::Display,
    io::{Write, stderr},
    time::{Duration, Instant},
};

use console::{Color, style};
use indicatif::{ProgressBar, ProgressStyle};
use spareline_coordinator::status::{State, Status};
use spareline_protocol::GroupId;

use crate::histories::{Commit, Entry};

/// Without a terminal, the state is printed this often.
const PLAIN_GAP: Duration = Duration::from_secs(5);
/// A shorter pause is an election, and is reported as a change of leader.
const PAUSE_MIN: Duration = Duration::from_millis(1500);
const NAMES_MAX: usize = 6;

#[derive(Clone, Copy)]
pub enum Severity {
    Plain,
    Fault,
    Setback,
    Recovery,
}

pub struct Progress {
    bar: ProgressBar,
    /// From the first commit.
    now: Option<Duration>,
    printed: Instant,
    groups: u32,
    /// The groups that the latest commit lacks, each with the time of the last commit that had it.
    out: BTreeMap<GroupId, f64>,
    latest_t: Option<f64>,
    leader: Option<String>,
    /// When the run was last seen training.
    worked: Instant,
    is_pause_told: bool,
}

impl Progress {
    pub fn new(groups: u32) -> Self {
        let style = ProgressStyle::with_template("{prefix:>8} {bar:24.cyan/blue} {wide_msg}");
        Self {
            bar: ProgressBar::new(1000).with_style(style.expect("the template is fixed")),
            now: None,
            printed: Instant::now(),
            groups,
            out: BTreeMap::new(),
            latest_t: None,
            leader: None,
            worked: Instant::now(),
            is_pause_told: false,
        }
    }

    pub fn set_time(&mut self, now: Option<Duration>) {
        self.now = now;
    }

    pub fn say(&self, severity: Severity, text: impl Display) {
        let text = style(text).for_stderr();
        let text = match severity {
            Severity::Plain => text,
            Severity::Fault => text.fg(Color::Red),
            Severity::Setback => text.fg(Color::Yellow),
            Severity::Recovery => text.fg(Color::Green),
        };
        // If nobody reads this any more, the drill still has its record to write.
        let _ = self.bar.suspend(|| writeln!(stderr(), "{:>8} {text}", self.clock()));
    }

    fn clock(&self) -> String {
        self.now.map(|now| format!("{:.1} s", now.as_secs_f64())).unwrap_or_default()
    }

    pub fn tell(&mut self, entry: &Entry) {
        match entry {
            Entry::Committed(commit) => self.tell_commit(commit),
            Entry::Restore { step, .. } => {
                self.say(
                    Severity::Setback,
                    format!("the run falls back to step {step}, and replays"),
                );
            }
            Entry::Skipped { group, batch, why } => {
                self.say(Severity::Setback, format!("batch {batch} of {group} is skipped: {why}"));
            }
            Entry::Rejected { from, step } => {
                self.say(
                    Severity::Recovery,
                    format!("what {from} sent for step {step} is refused"),
                );
            }
        }
    }

    fn tell_commit(&mut self, Commit { t, step, groups }: &Commit) {
        let before_t = self.latest_t.replace(*t).unwrap_or(*t);
        let back: Vec<_> = self.out.extract_if(.., |group, _| groups.contains(group)).collect();
        let is_newly_out =
            |group: &GroupId| !groups.contains(group) && !self.out.contains_key(group);
        let gone: Vec<_> = (0..self.groups).map(GroupId).filter(is_newly_out).collect();
        self.out.extend(gone.iter().map(|&group| (group, before_t)));

        let strength = format!("{} of {} groups", groups.len(), self.groups);
        if !gone.is_empty() {
            self.say(
                Severity::Setback,
                format!("step {step} commits without {}: {strength}", list(&gone)),
            );
        }
        if let Some(since_t) = back.iter().map(|&(_, since_t)| since_t).reduce(f64::min) {
            let back = list(&back.iter().map(|&(group, _)| group).collect::<Vec<_>>());
            let text =
                format!("step {step} has {back} again, after {:.1} s: {strength}", t - since_t);
            self.say(Severity::Recovery, text);
        }
    }

    fn tell_pause(&mut self, status: &Status, is_at_work: bool) {
        if is_at_work {
            self.worked = Instant::now();
            if std::mem::take(&mut self.is_pause_told) {
                self.say(
                    Severity::Recovery,
                    format!("training goes on after step {}", status.step),
                );
            }
        } else if matches!(status.state, State::Paused | State::Halted)
            && self.worked.elapsed() > PAUSE_MIN
            && !std::mem::replace(&mut self.is_pause_told, true)
        {
            self.say(Severity::Setback, &status.summary);
            self.printed = Instant::now();
        }
    }

    /// Shows the run's state. `done` is the fraction of the drill that has passed.
    pub fn show(&mut self, status: &Status, done: f64) {
        if status.current && self.leader.as_ref() != Some(&status.coordinator) {
            let severity = if self.leader.is_some() { Severity::Recovery } else { Severity::Plain };
            self.say(severity, format!("{} leads", status.coordinator));
            self.leader = Some(status.coordinator.clone());
        }
        let is_at_work = matches!(status.state, State::Training | State::Reduced);
        if self.now.is_some() {
            self.tell_pause(status, is_at_work);
        }

        let line = if is_at_work {
            let loss = status.loss.map(|loss| format!(", loss {loss:.5}")).unwrap_or_default();
            format!(
                "step {}, {} of {} groups{loss}",
                status.step,
                status.participants.len(),
                self.groups
            )
        } else {
            status.summary.clone()
        };
        if !self.bar.is_hidden() {
            self.bar.set_prefix(self.clock());
            self.bar.set_position((done * 1000.0) as u64);
            self.bar.set_message(line);
        } else if self.printed.elapsed() >= PLAIN_GAP {
            self.printed = Instant::now();
            self.say(Severity::Plain, line);
        }
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

fn list(groups: &[GroupId]) -> String {
    if groups.len() > NAMES_MAX {
        return format!("{} groups", groups.len());
    }
    groups.iter().map(GroupId::to_string).collect::<Vec<_>>().join(", ")
}
