//! The phases of a drill: launch, run, hold, and read the outcome. Every wait here has a timeout.

use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use spareline_coordinator::{admin::Init, status::State};
use spareline_node::unix_seconds;
use spareline_protocol::{Command, Step};

use super::Drill;
use crate::progress::Severity;

/// A run whose time is up waits this long for one more commit.
const LAST_COMMIT_WAIT: Duration = Duration::from_secs(30);
/// How long nodes get to start, restore or answer, when nothing is meant to be in their way.
const TIMEOUT: Duration = Duration::from_secs(60);
const TIMEOUT_PER_HOST: Duration = Duration::from_millis(50);

impl Drill {
    pub(super) async fn perform(&mut self) -> anyhow::Result<()> {
        self.launch().await?;
        let last = match (self.scenario.run.seconds, self.scenario.run.steps) {
            (Some(seconds), _) => self.run_for(Duration::from_secs_f64(seconds)).await?,
            (None, steps) => self.run_until(Step(steps.unwrap_or_default())).await?,
        };
        let now = self.now().unwrap_or_default();
        self.director.close(now, &mut self.stage).into_iter().for_each(|it| self.fail(it));
        self.description.skipped_draws = self.director.skipped_draws;
        self.progress
            .say(Severity::Plain, format!("the run ends at step {}", self.histories.step()));

        let status = self.status_poller.view().status.clone();
        if !matches!(status.state, State::Training | State::Reduced | State::Held) {
            let hint = status.hint.map(|hint| format!("; {hint}")).unwrap_or_default();
            self.note(format!("at the end: {}{hint}", status.summary));
        }

        self.sample();
        while !self.sampling.is_empty() {
            self.turn().await?;
        }
        self.read_outcome(last).await
    }

    pub(super) fn share_done(&self) -> f64 {
        match (self.scenario.run.seconds, self.scenario.run.steps) {
            (Some(seconds), _) => self.now().unwrap_or_default().as_secs_f64() / seconds,
            (None, steps) => self.histories.step().0 as f64 / steps.unwrap_or(1) as f64,
        }
    }

    pub(super) fn timeout(&self) -> Duration {
        let (cluster, step) = (&self.scenario.cluster, self.description.ideal_step_s());
        let own_s = cluster.spare_warmup_s + 10.0 * step.unwrap_or_default();
        TIMEOUT + TIMEOUT_PER_HOST * cluster.hosts() as u32 + Duration::from_secs_f64(own_s)
    }

    /// Runs the event loop until `is_done` or the deadline, and returns whether it was done.
    pub(super) async fn turn_until(
        &mut self,
        deadline: Instant,
        mut is_done: impl FnMut(&mut Self) -> bool,
    ) -> anyhow::Result<bool> {
        while !is_done(self) {
            if Instant::now() > deadline {
                return Ok(false);
            }
            self.turn().await?;
        }
        Ok(true)
    }

    fn ask_to_hold(&mut self, after: Step) {
        self.hold = tokio::task::JoinSet::new();
        self.hold
            .spawn(self.status_poller.command_with_retries(Command::Hold { after: Some(after) }));
    }

    /// Whether the leader has answered the hold. It refuses one only if the run is over anyway.
    pub(super) fn is_hold_settled(&mut self) -> bool {
        self.hold.try_join_next();
        self.hold.is_empty()
    }

    /// Begins the run. This happens once: coordinators that later come back empty must wait.
    async fn initialize(&mut self) -> anyhow::Result<()> {
        let (client, init) = (self.status_poller.client().clone(), Init::within(self.timeout()));
        let mut beginning = tokio::task::JoinSet::new();
        beginning.spawn(async move { client.init(init).await });
        loop {
            match beginning.try_join_next() {
                Some(outcome) => return outcome?.map(drop).context("cannot begin the run"),
                None => self.turn().await?,
            }
        }
    }

    async fn launch(&mut self) -> anyhow::Result<()> {
        let layout = std::sync::Arc::clone(&self.stage.layout);
        let (name, cluster) = (&self.scenario.name, &self.scenario.cluster);
        let spares = cluster.domains() * cluster.spares_per_domain;
        let shape = format!("{} groups of {} hosts", cluster.groups, cluster.hosts_per_group);
        let coordinators = cluster.coordinators;
        self.progress.say(
            Severity::Plain,
            format!("{name}: starting {coordinators} coordinators, {shape} and {spares} spares"),
        );
        self.description.launched_t = Some(unix_seconds());
        let deadline = Instant::now() + self.timeout();

        self.stage.launch(layout.coordinators());
        self.initialize().await?;
        if let Some(steps) = self.scenario.run.steps {
            // Log the hold before any host starts, so that a fast run cannot pass that step first.
            self.ask_to_hold(Step(steps));
            self.turn_until(deadline, Self::is_hold_settled).await?;
        }
        self.stage.launch(layout.hosts());
        if !self.turn_until(deadline, |drill| drill.began.is_some()).await? {
            bail!(
                "no step was committed in {} s: {}\n\nhint: the nodes' logs are in {}",
                self.timeout().as_secs(),
                self.status_poller.view().status.summary,
                self.stage.record.path("logs").display(),
            );
        }
        Ok(())
    }

    /// Runs until the first commit after `length`. Returns the step after which the run holds.
    async fn run_for(&mut self, length: Duration) -> anyhow::Result<Step> {
        let time_up = self.began.unwrap_or_else(Instant::now) + length;
        let time_up_t = self.histories.first_t.unwrap_or_default() + length.as_secs_f64();
        self.stage.set_time_up(time_up_t);
        self.turn_until(time_up, |_| false).await?;
        self.tick().await?;

        // The leader holds by itself, but may die before the log has that.
        let has_come = self.histories.latest.as_ref().is_some_and(|commit| commit.t > time_up_t);
        let last = if has_come { self.histories.step() } else { self.histories.step().next() };
        self.ask_to_hold(last);
        let is_over = |drill: &mut Self| drill.is_hold_settled() && drill.histories.step() >= last;
        self.turn_until(time_up + LAST_COMMIT_WAIT, is_over).await?;
        if self.histories.step() < last {
            self.description.ended_t = Some(time_up_t + LAST_COMMIT_WAIT.as_secs_f64());
            self.ask_to_hold(self.histories.step());
        }
        Ok(last.min(self.histories.step()))
    }

    /// Runs until `last` commits, or until it is clear that it never will.
    async fn run_until(&mut self, last: Step) -> anyhow::Result<Step> {
        let mut restore = None;
        while self.histories.step() < last {
            self.turn().await?;
            let now_restoring = self.status_poller.view().status.restore;
            let has_more = self.now().is_some_and(|now| self.director.next_after(now).is_some());
            if std::mem::replace(&mut restore, now_restoring) != now_restoring || has_more {
                self.last_activity = Instant::now();
            }
            if self.last_activity.elapsed() > self.timeout() {
                let (step, why) =
                    (self.histories.step(), self.status_poller.view().status.summary.clone());
                self.fail(format!("the run got to step {step} of {last}, and no further: {why}"));
                self.description.ended_t = Some(unix_seconds());
                self.ask_to_hold(step);
                return Ok(step);
            }
        }
        Ok(last)
    }
}
