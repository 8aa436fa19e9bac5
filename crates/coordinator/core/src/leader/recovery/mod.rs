//! How a paused run goes on.
//!
//! `pause` says whether enough groups are ready, or the state is lost. `restores` then goes back to a
//! checkpoint, and `impasse` takes over if the replay cannot go on exactly. One group's return to a run
//! that is training is not here, but in `membership`.

pub(super) mod failed_loads;
mod impasse;
mod impasse_wait;
mod pause;
mod restores;
mod starting_hosts;

use spareline_protocol::{GroupSet, HostId, Now, Refusal, Step};

pub(super) use self::restores::PendingRewind;
use self::{
    impasse_wait::ImpasseWait, pause::Pause, restores::Restores, starting_hosts::StartingHosts,
};
use super::{
    View,
    action::CommandId,
    context::Context,
    faults::response::reconfigure,
    lanes,
    verification::{Verification, states::settle},
};
use crate::run_state::{Change, Entry, FailedUpdate, Membership, Phase, RunState};

pub(super) struct Recovery {
    pause: Pause,
    owes_lanes: bool,
    restores: Restores,
    impasse_wait: ImpasseWait,
    starting_hosts: StartingHosts,
    /// A host's report that is not in the log yet.
    failed_update: Option<FailedUpdate>,
    /// The term in which an operator last accepted a loss of commits, or 0.
    waived_before: u64,
}

/// The entries.
impl Recovery {
    /// Whether an operator has accepted a loss that the log does not record yet.
    pub fn has_unlogged_loss(&self, run_state: &RunState) -> bool {
        run_state.catalog().latest_loss().map_or(0, |it| it.term) < self.waived_before
    }

    pub fn log_failed_update(&mut self, run_state: &RunState) -> Option<Entry> {
        self.failed_update.take().filter(|it| run_state.is_new_failure(it)).map(Entry::UpdateFailed)
    }

    pub fn restore(&mut self, cx: &mut Context) -> Option<Entry> {
        self.restores.propose(cx, &self.pause)
    }

    /// Ends a pause: by a way out of an impasse, or with the groups that are ready.
    pub fn end_pause(
        &mut self,
        cx: &mut Context,
        verification: &mut Verification,
    ) -> Option<Entry> {
        let Self { pause, restores, impasse_wait, starting_hosts, .. } = self;
        impasse_wait
            .propose(cx, pause, restores, starting_hosts, verification)
            .or_else(|| self.unpause(cx, verification))
    }

    /// Sends the next batch of the lanes that the end of a pause waits for. Returns whether more are left.
    pub fn is_telling_lanes(&mut self, cx: &mut Context) -> bool {
        self.owes_lanes = self.owes_lanes && !lanes::tell_some(cx);
        if self.owes_lanes {
            cx.clock.wake_now();
        }
        self.owes_lanes
    }

    /// Starts a generation in a run that has no participants, once enough groups are ready.
    fn unpause(&mut self, cx: &mut Context, verification: &mut Verification) -> Option<Entry> {
        let run_state = cx.run_state;
        if !matches!(run_state.phase(), Phase::Starting | Phase::BelowQuorum | Phase::Loading(_))
            || run_state.must_retry_replay()
            || run_state.impasse().is_some()
            || self.restores.may_choose_again()
            // The run may be at a script's last step already.
            || !cx.hosts.built.last_steps.is_empty()
        {
            return None;
        }
        if run_state.is_before_abandoned_steps() {
            // A host that has not applied the step yet would lose its state.
            let vote = verification.last_vote(cx)?;
            let is_logged = run_state.steps().digests(run_state.position()).is_some();
            let objection = settle(cx.view(), vote)
                .filter(|entry| is_logged || !matches!(entry, Entry::LogDigests { .. }));
            return Some(objection.unwrap_or(Entry::SkipAbandonedSteps(run_state.position())));
        }
        let view = cx.view();
        let participants =
            self.pause.participants(view).filter(|it| verification.allows(view, it))?;
        // A leader that has stopped hearing the hosts pauses the run, and would then resume it with
        // whichever group it heard last. So each host must have reported since the pause began.
        let is_heard = |host| view.heard_at(host) >= view.timing().round_began_at;
        if !participants.iter().all(|group| view.members(group).all(is_heard)) {
            return None;
        }
        self.owes_lanes = true;
        if self.is_telling_lanes(cx) {
            return None;
        }

        let trials = verification.trials_after_pause(cx.view(), &participants);
        Some(reconfigure(run_state, Membership { participants, trials, ..Membership::default() }))
    }

    /// Takes an operator's rewind, and returns its entry if the target need not be verified first.
    pub fn on_rewind(
        &mut self,
        cx: &mut Context,
        rewind: PendingRewind,
    ) -> Result<Option<Entry>, Refusal> {
        self.restores.on_rewind(cx, rewind)
    }

    /// Returns the pending rewind, or its refusal, once its target has been read.
    pub fn verified_rewind(&mut self, cx: &mut Context) -> Option<(CommandId, Entry)> {
        self.restores.verified_rewind(cx)
    }
}

/// What it is told.
impl Recovery {
    pub fn new(now: Now, run_state: &RunState, waived_before: u64) -> Self {
        Self {
            pause: Pause::new(now, run_state),
            owes_lanes: false,
            restores: Restores::default(),
            impasse_wait: ImpasseWait::default(),
            starting_hosts: StartingHosts::new(now, run_state),
            failed_update: None,
            waived_before,
        }
    }

    /// Records how a paused run is doing. Call this before asking for a restore or the end of a pause.
    pub fn observe(&mut self, view: View) {
        self.pause.observe(view);
    }

    /// Call this for each message of a host, before its session has it.
    pub fn note_message(&mut self, view: View, host: HostId) {
        if view.silent_for(host) > view.heartbeat_timeout && view.is_paused() {
            self.pause.note_return(view.now);
        }
    }

    pub fn note_failed_update(&mut self, view: View, host: HostId, step: Step, why: &str) {
        let why = format!("{} raised `{why}`", view.run_state.assignments().host(host).name);
        self.failed_update =
            Some(FailedUpdate { restore: view.session(host).report.restore, step, why });
    }

    pub fn note_starting_hosts(&mut self, now: Now, run_state: &RunState) {
        self.starting_hosts.note(now, run_state);
    }

    /// No stop has been asked for, so the next gets a wait of its own for starting hosts.
    pub fn note_no_stop(&mut self) {
        self.starting_hosts.reset_wait();
    }

    pub fn on_change(&mut self, now: Now, run_state: &RunState, change: &Change) {
        match change {
            Change::Committed { .. } => self.impasse_wait = ImpasseWait::default(),
            Change::Joined(_) => self.pause.note_arrival(now),
            Change::Ended(_) => {
                (self.pause, self.impasse_wait) =
                    (Pause::new(now, run_state), ImpasseWait::default())
            }
            _ => {}
        }
    }
}

/// What others ask of it. [`Pause`] and [`StartingHosts`] explain these.
impl Recovery {
    pub fn has_arrivals(&self, now: Now) -> bool {
        self.pause.has_arrivals(now)
    }

    pub fn is_starting_up(&self, view: View) -> bool {
        self.pause.is_starting_up(view)
    }

    pub fn expects_returns(&self, now: Now) -> bool {
        self.pause.expects_returns(now)
    }

    pub fn participants(&self, view: View) -> Option<GroupSet> {
        self.pause.participants(view)
    }

    pub fn awaits_starting_hosts(&mut self, view: View) -> bool {
        self.starting_hosts.are_awaited(view)
    }

    pub fn pending_rewind(&self) -> Option<CommandId> {
        self.restores.pending_rewind()
    }

    pub fn impasse(&self, run_state: &RunState) -> Option<&Refusal> {
        let silence =
            self.restores.silence.as_ref().filter(|_| run_state.phase() == Phase::BelowQuorum);
        run_state.impasse().and(self.impasse_wait.shown.as_ref()).or(silence)
    }
}
