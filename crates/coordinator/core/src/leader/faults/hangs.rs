//! Hangs that stop the whole run, because no quorum of other groups can go on.
//!
//! With no peer to compare with, a hang looks like work that is slow for once, such as a compilation.
//! So each step is taken only if the one before has not helped:
//!
//! 1. The detector gives the host up, and the run pauses. The host keeps its process and its state.
//!    It goes on if it finishes after all, and a spare may fetch the state and take over.
//! 2. If the pause lasts, the host's process is ended. That may cost a restore.
//! 3. Each further try gets more time, so that work which is only slow gets done in the end.
//! 4. The run halts if the same step hangs every time.
//!
//! A new leader begins with the shortest limits, which costs further tries at worst.

use std::time::Duration;

use spareline_protocol::{Activity, Ending, HostId, HostPhase, Notice, Refusal};

use super::detector::time_alone;
use crate::{
    leader::{View, context::Context},
    run_state::{Entry, Phase, Role},
};

const TRIES_MAX: u32 = 4;
const STEPS_OF_A_HANG: u32 = 10;
/// Each try gets this many times as long as the one before.
const RETRY_FACTOR: u32 = 4;
/// For this long after a hang, every step gets the time of a second try. Slow work tends to recur.
const MEMORY: Duration = Duration::from_secs(24 * 3600);

impl View<'_> {
    /// What this try gets of a time after which the first would be given up.
    pub(crate) fn after_hangs(&self, time: Duration) -> Duration {
        let hangs = &self.timing().hangs;
        let is_recent = hangs.retried_at.is_some_and(|at| self.now < at + MEMORY);
        time * RETRY_FACTOR.pow(hangs.retries.max(is_recent.into()).min(TRIES_MAX - 1))
    }

    /// A script that is at work is only slow, so it gets the time of an evaluation if that is more.
    /// To give it up could cost a save that it is writing, or a restore.
    pub(crate) fn unless_at_work(&self, activity: Activity, limit: Duration) -> Duration {
        if activity.is_at_work { limit.max(self.timeouts().user_code) } else { limit }
    }

    /// A pass that takes longer than this hangs. Any other is only long.
    pub(crate) fn hang_limit(&self, host: HostId) -> Duration {
        let limit = self.timeouts().load_batch.max(self.timing().step.get() * STEPS_OF_A_HANG);
        self.unless_at_work(self.session(host).report.activity, limit)
    }

    /// Whether it is still in a pass that was called off long ago. One that compiles would have ended.
    pub(crate) fn hangs_in_a_pass(&self, host: HostId) -> bool {
        let activity = self.session(host).report.activity;
        matches!(activity.phase, HostPhase::Compute | HostPhase::LoadBatch)
            && activity.cancelled_for.is_some_and(|it| it > self.hang_limit(host))
            && self.is_alive(host)
    }

    /// Whether a paused run has waited long enough for a host that it has given up.
    fn must_restart(&self, host: HostId) -> bool {
        let (timeouts, activity) = (self.timeouts(), self.session(host).report.activity);
        let is_blamed = self.run_state.assignments().host(host).blamed.is_some();
        let wait = match activity.phase {
            // The script has declared this, so it may still be saving something.
            HostPhase::UserCode => timeouts.user_code,
            // A restore has made its work useless.
            HostPhase::Update if self.holding(host).is_none() => timeouts.outage,
            _ => self.after_hangs(timeouts.no_peers) * RETRY_FACTOR,
        };
        let is_stuck = match activity.phase {
            HostPhase::Update | HostPhase::Checksum | HostPhase::UserCode => true,
            HostPhase::Compute => activity.cancelled_for.is_some(),
            _ => time_alone(*self, activity).is_some_and(|limit| activity.elapsed > limit),
        };
        is_blamed
            && is_stuck
            && self.is_alive(host)
            && activity.elapsed > self.unless_at_work(activity, wait)
            && self.now > self.timing().round_began_at + wait
    }
}

/// Ends the processes that hang in a run which cannot go on without them, and those left behind that
/// still hang in a pass. A batch that hangs every host would otherwise use those up.
pub(super) fn restart_hung_hosts(cx: &mut Context) {
    let run_state = cx.run_state;
    let view = cx.view();
    let waits = view.is_paused() && !matches!(run_state.phase(), Phase::Held | Phase::Ended(_));

    let is_spare = |host| run_state.assignments().host(host).role == Role::Spare;
    // A load may be a stream's long way to its position, which a new process would begin again.
    let is_left_out = |host| {
        !view.is_paused()
            && !view.participates(host)
            && !view.may_wait_for_a_mate(host)
            && view.session(host).report.activity.phase == HostPhase::Compute
    };
    // Its trainer would never get to exit, and would keep its machine from being drained. A pass
    // that is only late gets the time to end that it would have had in its slot.
    let may_end = |host| {
        let Activity { phase, cancelled_for, .. } = view.session(host).report.activity;
        phase == HostPhase::Compute && cancelled_for <= Some(view.timeouts().late_max)
    };
    let is_drained = |host| {
        view.is_dismissed(host) && view.is_leaving(host) && view.is_alive(host) && !may_end(host)
    };
    let hung = view.all_speakers().filter(|&it| {
        waits && view.must_restart(it)
            || view.hangs_in_a_pass(it) && (is_spare(it) || is_left_out(it))
            || run_state.ending().is_none() && is_drained(it) && view.is_hung(it)
    });

    // Only its end gets a rank out of a native collective with a lost mate, but its script is sound.
    let notice = |host| match view.is_dismissed(host) && view.may_wait_for_a_mate(host) {
        true => Notice::StartOver("it has left its group, and cannot leave a collective".into()),
        false => Notice::Hung,
    };
    for (host, notice) in Vec::from_iter(hung.map(|it| (it, notice(it)))) {
        cx.tell(host, notice);
    }
}

/// Halts a run whose last try at a step has hung too.
pub(crate) fn halt(view: View) -> Option<Entry> {
    let hangs = &view.timing().hangs;
    (hangs.is_open && hangs.retries + 1 >= TRIES_MAX).then(|| {
            let step = view.run_state.committed();
            Entry::End(Ending::Failed(Refusal::bad_script(
                format!("the run has hung {TRIES_MAX} times after step {step}, with more time for each try"),
                "`spareline status` lists the hosts that were given up, and what they were doing. Fix \
                 the cause, or raise timeouts.no_peers_s and timeouts.outage_s if a pass or an update \
                 really takes that long. Then run `spareline resume`",
            )))
        })
}
