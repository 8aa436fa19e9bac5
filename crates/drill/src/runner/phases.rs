//! The course of a drill: launch, run, hold, harvest. Every wait here has an end.

use std::time::{Duration, Instant};

use anyhow::bail;
use spareline_coordinator::admin::Span;
use spareline_node::unix_seconds;
use spareline_protocol::{Command, Step};

use super::Drill;
use crate::{
    harvest::{self, Parameters},
    progress::Tone,
};

/// A run whose time is up waits this long for one more commit.
const LAST_COMMIT_WAIT: Duration = Duration::from_secs(30);
/// How long nodes get to start, restore or answer, when nothing is meant to be in their way.
const PATIENCE: Duration = Duration::from_secs(60);
const PATIENCE_PER_HOST: Duration = Duration::from_millis(50);
/// How long the harvest is tried with the faults that are still in force.
const HARVEST_WAIT: Duration = Duration::from_secs(10);
const HARVEST_RETRY: Duration = Duration::from_millis(100);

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
        self.progress.say(Tone::Plain, format!("the run ends at step {}", self.chronicle.step()));

        self.sample();
        while !self.sampling.is_empty() {
            self.turn().await?;
        }
        self.harvest(last).await
    }

    pub(super) fn share_done(&self) -> f64 {
        match (self.scenario.run.seconds, self.scenario.run.steps) {
            (Some(seconds), _) => self.now().unwrap_or_default().as_secs_f64() / seconds,
            (None, steps) => self.chronicle.step().0 as f64 / steps.unwrap_or(1) as f64,
        }
    }

    fn patience(&self) -> Duration {
        let (cluster, step) = (&self.scenario.cluster, self.description.ideal_step_s());
        let own_s = cluster.spare_warmup_s + 10.0 * step.unwrap_or_default();
        PATIENCE + PATIENCE_PER_HOST * cluster.hosts() as u32 + Duration::from_secs_f64(own_s)
    }

    /// Turns the event loop until `is_done` or the deadline, and says whether it was the former.
    async fn turn_until(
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
        self.hold.spawn(self.lookout.insist(Command::Hold { after: Some(after) }));
    }

    /// Whether the leader has answered the hold. It refuses one only if the run is over anyway.
    fn is_hold_settled(&mut self) -> bool {
        self.hold.try_join_next();
        self.hold.is_empty()
    }

    async fn launch(&mut self) -> anyhow::Result<()> {
        let layout = std::sync::Arc::clone(&self.stage.layout);
        let (name, cluster) = (&self.scenario.name, &self.scenario.cluster);
        let spares = cluster.domains() * cluster.spares_per_domain;
        let shape = format!("{} groups of {} hosts", cluster.groups, cluster.hosts_per_group);
        let coordinators = cluster.coordinators;
        self.progress.say(
            Tone::Plain,
            format!("{name}: starting {coordinators} coordinators, {shape} and {spares} spares"),
        );
        self.description.launched_t = Some(unix_seconds());
        let deadline = Instant::now() + self.patience();

        self.stage.launch(layout.coordinators());
        if let Some(steps) = self.scenario.run.steps {
            // In the log before there is any host, so that no run can be too quick for it.
            self.ask_to_hold(Step(steps));
            self.turn_until(deadline, Self::is_hold_settled).await?;
        }
        self.stage.launch(layout.hosts());
        if !self.turn_until(deadline, |drill| drill.began.is_some()).await? {
            bail!(
                "no step was committed in {} s: {}\n\nhint: the nodes' logs are in {}",
                self.patience().as_secs(),
                self.lookout.view().status.summary,
                self.stage.record.path("logs").display(),
            );
        }
        Ok(())
    }

    /// Runs until the first commit after `length`. Returns the step after which the run holds.
    async fn run_for(&mut self, length: Duration) -> anyhow::Result<Step> {
        let time_up = self.began.unwrap_or_else(Instant::now) + length;
        let time_up_t = self.chronicle.first_t.unwrap_or_default() + length.as_secs_f64();
        self.turn_until(time_up, |_| false).await?;
        self.tick().await?;

        let has_come = self.chronicle.latest.as_ref().is_some_and(|commit| commit.t > time_up_t);
        let last = if has_come { self.chronicle.step() } else { self.chronicle.step().next() };
        self.ask_to_hold(last);
        let is_over = |drill: &mut Self| drill.is_hold_settled() && drill.chronicle.step() >= last;
        self.turn_until(time_up + LAST_COMMIT_WAIT, is_over).await?;
        if self.chronicle.step() < last {
            self.description.ended_t = Some(time_up_t + LAST_COMMIT_WAIT.as_secs_f64());
            self.ask_to_hold(self.chronicle.step());
        }
        Ok(last.min(self.chronicle.step()))
    }

    /// Runs until `last` commits, or until it is clear that it never will.
    async fn run_until(&mut self, last: Step) -> anyhow::Result<Step> {
        let mut restore = None;
        while self.chronicle.step() < last {
            self.turn().await?;
            let now_restoring = self.lookout.view().status.restore;
            let has_more = self.now().is_some_and(|now| self.director.next_after(now).is_some());
            if std::mem::replace(&mut restore, now_restoring) != now_restoring || has_more {
                self.stirred = Instant::now();
            }
            if self.stirred.elapsed() > self.patience() {
                let (step, why) =
                    (self.chronicle.step(), self.lookout.view().status.summary.clone());
                self.fail(format!("the run got to step {step} of {last}, and no further: {why}"));
                self.description.ended_t = Some(unix_seconds());
                self.ask_to_hold(step);
                return Ok(step);
            }
        }
        Ok(last)
    }

    /// Writes `steps.jsonl` and `final.safetensors`.
    ///
    /// A scenario may end with every coordinator, or every copy of a slice, dead or paused. Only
    /// then are its remaining faults undone, as there is no other way to read the outcome.
    async fn harvest(&mut self, last: Step) -> anyhow::Result<()> {
        let mut crop = Crop::default();
        if !self.gather_for(HARVEST_WAIT, last, &mut crop).await? {
            if self.director.has_faults_in_force() {
                self.note("faults were undone after the end, in order to read the outcome".into());
                self.director.undo(&mut self.stage, |_| true)?;
            }
            self.gather_for(self.patience(), last, &mut crop).await?;
        }
        let record = self.stage.record.clone();
        crop.log.map(|log| harvest::write_steps(&record, &log)).transpose()?;
        match crop.parameters.filter(|parameters| parameters.missing().is_empty()) {
            Some(parameters) => parameters.write(&record)?,
            None => self.fail(format!("the outcome could not be read: {}", crop.obstacle)),
        }
        let latest_t = self.chronicle.latest.as_ref().map(|commit| commit.t);
        self.description.ended_t = self.description.ended_t.filter(|&t| Some(t) > latest_t);
        Ok(())
    }

    async fn gather_for(
        &mut self,
        wait: Duration,
        last: Step,
        crop: &mut Crop,
    ) -> anyhow::Result<bool> {
        let deadline = Instant::now() + wait;
        loop {
            match self.gather(last, crop).await {
                Ok(()) => return Ok(true),
                Err(obstacle) => crop.obstacle = format!("{obstacle:#}"),
            }
            self.turn_until(Instant::now() + HARVEST_RETRY, |_| false).await?;
            if Instant::now() > deadline {
                return Ok(false);
            }
        }
    }

    async fn gather(&mut self, last: Step, crop: &mut Crop) -> anyhow::Result<()> {
        // Until the hold is logged, a leader could commit a step behind the drill's back.
        if self.lookout.view().status.current && !self.is_hold_settled() {
            bail!("the leader has not logged the hold");
        }
        let log = self.lookout.client().known_log().await?;
        let step = log.last().map_or(Step(0), |span| span.last);
        crop.log = Some(log);
        self.read_chronicle();
        if step < last.max(self.chronicle.step()) {
            bail!("the coordinators that answer know the log only up to step {step}");
        }

        self.lookout.refresh().await;
        let seats = self.scene().seats;
        let (count, ranks) =
            (self.scenario.model.parameters, self.scenario.cluster.hosts_per_group);
        crop.parameters.take_if(|parameters| parameters.step != step);
        let parameters = crop.parameters.get_or_insert_with(|| Parameters::new(step, count, ranks));
        let latest = self.chronicle.latest.as_ref();
        for rank in parameters.missing() {
            // Those with no fault first: no vote has checked a bit flipped after the last one.
            let lane = seats.iter().filter(|(_, slot)| slot.rank == rank);
            let mut hosts: Vec<_> = lane
                .filter_map(|(&node, slot)| {
                    let (faults, peer) = self.stage.witness(node)?;
                    Some((faults, latest.is_none_or(|it| !it.groups.contains(&slot.group)), peer))
                })
                .collect();
            hosts.sort();
            let mut outcome = Err(anyhow::anyhow!("none is alive"));
            for (.., host) in hosts {
                outcome = parameters.gather(&self.network, rank, host).await;
                if outcome.is_ok() {
                    break;
                }
            }
            outcome
                .map_err(|error| error.context(format!("no host gave {rank} at step {step}")))?;
        }
        Ok(())
    }
}

/// What the harvest has brought in so far.
#[derive(Default)]
struct Crop {
    log: Option<Vec<Span>>,
    parameters: Option<Parameters>,
    /// Why the latest attempt failed.
    obstacle: String,
}
