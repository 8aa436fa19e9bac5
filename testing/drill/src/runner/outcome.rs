//! Reads the outcome of a run that is over, whatever state its faults have left it in.

use std::time::{Duration, Instant};

use anyhow::bail;
use spareline_coordinator::admin::Span;
use spareline_protocol::{Peer, Rank, Step};

use super::Drill;
use crate::final_state::{self, Parameters};

/// How long reading the outcome is tried before the remaining faults are undone.
const OUTCOME_WAIT: Duration = Duration::from_secs(10);
const OUTCOME_RETRY: Duration = Duration::from_millis(100);

impl Drill {
    /// Writes `steps.jsonl` and `final.safetensors`.
    ///
    /// A scenario may end with every coordinator, or every copy of a slice, dead or paused. Only
    /// then are its remaining faults undone, as there is no other way to read the outcome.
    pub(super) async fn read_outcome(&mut self, last: Step) -> anyhow::Result<()> {
        if self.has_erased_the_log() {
            self.note(
                "the faults emptied every coordinator's disk, so no final log can be read".into(),
            );
            self.description.is_log_erased = true;
            return final_state::write_steps(&self.stage.record, &[]);
        }
        let mut outcome = PartialOutcome::default();
        if !self.gather_for(OUTCOME_WAIT, last, &mut outcome).await? {
            if self.director.has_faults_in_force() {
                self.note("faults were undone after the end, in order to read the outcome".into());
                self.director.undo(&mut self.stage, |_| true)?;
            }
            self.gather_for(self.timeout(), last, &mut outcome).await?;
        }
        let record = self.stage.record.clone();
        outcome.log.map(|log| final_state::write_steps(&record, &log)).transpose()?;
        match outcome.parameters.filter(|parameters| parameters.missing().is_empty()) {
            Some(parameters) => parameters.write(&record)?,
            None => self.fail(format!("the outcome could not be read: {}", outcome.last_error)),
        }
        let latest_t = self.histories.latest.as_ref().map(|commit| commit.t);
        self.description.ended_t = self.description.ended_t.filter(|&t| Some(t) > latest_t);
        Ok(())
    }

    /// Whether the scenario has itself destroyed every copy of the log. The run must then stay
    /// paused.
    fn has_erased_the_log(&self) -> bool {
        self.status_poller.view().status.has_no_log
            && self.stage.layout.coordinators().all(|node| self.stage.was_emptied(node))
    }

    async fn gather_for(
        &mut self,
        wait: Duration,
        last: Step,
        outcome: &mut PartialOutcome,
    ) -> anyhow::Result<bool> {
        let deadline = Instant::now() + wait;
        loop {
            match self.gather(last, outcome).await {
                Ok(()) => return Ok(true),
                Err(last_error) => outcome.last_error = format!("{last_error:#}"),
            }
            self.turn_until(Instant::now() + OUTCOME_RETRY, |_| false).await?;
            if Instant::now() > deadline {
                return Ok(false);
            }
        }
    }

    async fn gather(&mut self, last: Step, outcome: &mut PartialOutcome) -> anyhow::Result<()> {
        // Until the hold is logged, a leader could commit another step without the drill noticing.
        if self.status_poller.view().status.current && !self.is_hold_settled() {
            bail!("the leader has not logged the hold");
        }
        let log = self.status_poller.client().known_log().await?;
        let step = log.last().map_or(Step(0), |span| span.last);
        self.read_histories();
        let is_short = step < last.max(self.histories.step());
        // A short log from the leader is a breach, which the checker must see. From a follower it
        // is only stale.
        outcome.log = Some(log).filter(|_| !is_short || self.status_poller.view().status.current);
        if is_short {
            bail!("the coordinators that answer know the log only up to step {step}");
        }

        self.status_poller.refresh().await;
        let (count, ranks) =
            (self.scenario.model.parameters, self.scenario.cluster.hosts_per_group);
        outcome.parameters.take_if(|parameters| parameters.step != step);
        let parameters =
            outcome.parameters.get_or_insert_with(|| Parameters::new(step, count, ranks));
        for rank in parameters.missing() {
            let mut outcome = Err(anyhow::anyhow!("none is alive"));
            for host in self.holders(rank) {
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

    /// The hosts that may hold a rank's slice, the most trustworthy first.
    ///
    /// A bit that flipped after the last vote has not been checked, so hosts with faults come
    /// later. Hosts without a slot come last, but are included because a halted run releases every
    /// slot.
    fn holders(&self, rank: Rank) -> Vec<Peer> {
        let assigned_slots = self.cluster_view().assigned_slots;
        let participants = self.histories.latest.as_ref().map_or(&[][..], |commit| &commit.groups);
        let rate = |node| {
            let (faults, peer) = self.stage.state_source(node)?;
            let slot = assigned_slots.get(&node);
            let is_out = slot.is_none_or(|slot| !participants.contains(&slot.group));
            let order = (slot.is_none(), faults, is_out);
            slot.is_none_or(|slot| slot.rank == rank).then_some((order, peer))
        };
        let mut hosts: Vec<_> = self.stage.layout.hosts().filter_map(rate).collect();
        hosts.sort();
        hosts.into_iter().map(|(_, peer)| peer).collect()
    }
}

/// The parts of the outcome that have been read so far.
#[derive(Default)]
struct PartialOutcome {
    log: Option<Vec<Span>>,
    parameters: Option<Parameters>,
    /// Why the latest attempt failed.
    last_error: String,
}
