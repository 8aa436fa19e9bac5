//! What the coordinator and its status ask of the leader. None of it changes anything.

use std::time::Duration;

use spareline_protocol::{Now, Refusal, RunEnd, Step};

use super::{Leader, View, faults::detector, job, recovery::failed_loads, verification::review};
use crate::{
    checkpointing::CheckpointManager,
    run_state::{Phase, RunState, Tier},
};

impl Leader {
    /// The run state and the hosts' sessions at this time on the coordinator's clock.
    pub fn view<'a>(&'a self, now: Now, run_state: &'a RunState) -> View<'a> {
        self.shared.hosts.view(self.shared.clock.without_stalls(now), run_state)
    }

    /// The part of the leader that saves and restores checkpoints.
    pub fn checkpoint_manager(&self) -> &CheckpointManager {
        &self.shared.storage.checkpoints
    }

    /// What this leader has gathered about hosts for operators.
    pub fn observations(&self) -> &super::Observations {
        &self.observations
    }

    /// Where the time of the latest steps went, and which hosts have delayed them.
    pub fn timings(&self) -> &super::StepTimings {
        &self.timings
    }

    /// Where the time of the latest launch and recoveries went.
    pub fn arrivals(&self) -> &super::Arrivals {
        &self.arrivals
    }

    /// The hosts that still have their slots, although their delays have cost more than a swap.
    pub fn verdicts(&self) -> impl Iterator<Item = &super::Verdict> {
        self.faults.verdicts()
    }

    /// What a replay that cannot go on exactly is waiting for, and what an operator can do.
    pub fn impasse(&self, run_state: &RunState) -> Option<&Refusal> {
        self.recovery.impasse(run_state)
    }

    /// Describes an exception that the script keeps raising between steps, as in an evaluation.
    pub fn recurring_script_error(&self, run_state: &RunState) -> Option<String> {
        self.job.recurring_script_error(run_state)
    }

    /// The latest clean end, and what has become of the script's code after its loop.
    pub fn run_end(&self, now: Now, run_state: &RunState) -> RunEnd {
        self.job.run_end(self.view(now, run_state))
    }

    /// Whether the run should be training, and is not. A participant that does not hear the leader
    /// stalls it at once if the quorum needs that host, however long steps take.
    pub(crate) fn is_stalled(&self, run_state: &RunState) -> bool {
        let view = self.shared.view(run_state);
        let is_deaf = |(_, host)| view.is_alive(host) && view.session(host).report.deaf;
        run_state.phase() == Phase::BelowQuorum && run_state.impasse().is_none()
            || view.is_long_overdue()
            || run_state.participants().len() == view.quorum() && view.workers().any(is_deaf)
    }

    /// Whether hosts are still arriving at the start of a run. Those that wait to be admitted hear
    /// no leader, and a change of leader would not help them.
    pub(crate) fn is_receiving(&self, run_state: &RunState) -> bool {
        run_state.is_starting_up() && self.recovery.has_arrivals(self.shared.clock.now())
    }

    /// Whether an operator has accepted a loss that the log does not record yet.
    pub fn has_unlogged_loss(&self, run_state: &RunState) -> bool {
        self.recovery.has_unlogged_loss(run_state)
    }

    /// Whether a live host has had a SIGTERM, or a stop is under way.
    pub fn is_seeing_hosts_off(&self, now: Now, run_state: &RunState) -> bool {
        job::is_seeing_hosts_off(self.view(now, run_state))
    }

    /// Whether coordinators that are about to go should wait for a save.
    pub fn is_saving_for_coordinators(&self, now: Now) -> bool {
        self.job.suspension.is_saving(self.shared.clock.without_stalls(now))
    }

    /// For a stop that is under way, the longest that one leader takes from the signals to the last
    /// save, and the longest that it lets that save stand still.
    pub fn stop_limits(&self, now: Now, run_state: &RunState) -> Option<(Duration, Duration)> {
        job::stop_limits(self.view(now, run_state))
    }

    /// The last step that a restore reaches even after the loss of one more machine, domain or rank.
    /// A run that has ended has no hosts to ask, and goes by its log.
    pub fn durable_step(&self, now: Now, run_state: &RunState) -> Step {
        match run_state.ending() {
            Some(_) => run_state.durable_step_at_end(),
            None => self.shared.storage.durable_step(self.view(now, run_state)),
        }
    }

    /// The newest checkpoints that would not survive the loss of one more machine, domain or rank.
    pub fn fragile_checkpoints(&self, run_state: &RunState) -> Vec<Step> {
        let catalog = run_state.catalog();
        let found = match run_state.ending() {
            Some(_) => catalog.fragile_at_end(),
            None => self.shared.storage.fragile_checkpoints(),
        };
        // An upload may have finished since the last look.
        found.iter().copied().filter(|&it| Some(it) > catalog.newest_in(Tier::Store)).collect()
    }

    /// What an operator should know about stored sums, leaving hosts and checks.
    pub fn warnings(&self, now: Now, run_state: &RunState) -> Vec<String> {
        let view = self.view(now, run_state);
        let mut warnings = Vec::from_iter(self.shared.storage.warnings(view));
        warnings.extend(self.membership.warnings(view));
        warnings.extend(detector::cut_off_warning(view));
        warnings.extend(failed_loads::warning(view));
        warnings.extend(review::warning(run_state));
        warnings.extend(super::verification::withholding::warning(run_state));
        warnings.extend(self.job.warning(run_state));
        warnings.extend(self.verification.stuck_stream(run_state));
        warnings
    }

    /// Whether no step commits until an overdue checkpoint has its second copies.
    pub fn awaits_overdue_checkpoint(&self, now: Now, run_state: &RunState) -> bool {
        self.shared.storage.is_held_by_deadline(self.view(now, run_state))
    }

    /// How many groups are out because their return does not advance.
    pub fn stuck_returns(&self, now: Now, run_state: &RunState) -> usize {
        self.membership.stuck_returns(self.view(now, run_state)).len()
    }

    /// Whether some group's stream cannot be read on. The other groups may be training.
    pub fn has_stuck_stream(&self, run_state: &RunState) -> bool {
        self.verification.stuck_stream(run_state).is_some()
    }

    /// Checks what must hold between any two events. The error is the first rule that does not.
    pub fn check_invariants(&self, run_state: &RunState) -> Result<(), &'static str> {
        fn check(
            rules: impl IntoIterator<Item = (bool, &'static str)>,
        ) -> Result<(), &'static str> {
            rules.into_iter().find(|(holds, _)| !holds).map_or(Ok(()), |(_, rule)| Err(rule))
        }
        check(self.shared.hosts.rules(run_state))?;
        check(self.admission.rules(self.shared.view(run_state)))?;
        let has_participants = !run_state.participants().is_empty();
        check([(
            run_state.phase().is_working() == has_participants,
            "the run has participants exactly while it works",
        )])
    }
}
