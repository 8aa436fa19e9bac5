//! Holds and stops: the last replay, the last vote and the last save, and how long each is waited for.

use std::time::Duration;

use spareline_protocol::{Ending, Now};

use super::{
    last_replay::{LastReplay, time_after_signals},
    notice::{Notice, is_job_ending},
};
use crate::{
    checkpointing::CheckpointManager,
    leader::{
        View,
        context::Context,
        recovery::Recovery,
        verification::{Verification, last_vote, review, states::settle},
    },
    run_state::{Entry, Phase, RunState},
};

/// For this long after a stop has begun, it waits for a pass that the next job can be compared with.
/// An operator's stop waits a step longer. No save waits for that pass, so no deadline shortens this.
const NEXT_PASS_WAIT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Stop {
    stopping_since: Option<Now>,
    last_replay: Option<LastReplay>,
}

impl Stop {
    /// Logs the digests of a held run and, if the run is to stop, saves a checkpoint and ends it.
    pub fn propose(
        &mut self,
        cx: &mut Context,
        notice: &Notice,
        recovery: &mut Recovery,
        verification: &mut Verification,
    ) -> Option<Entry> {
        let Context { now, run_state, .. } = *cx;
        let deadline = cx.storage.checkpoints.stop_deadline();
        // Reading the store's copy back gets half of the notice. The upload that repairs one takes as long.
        if deadline.is_some_and(|it| now > it.halfway()) && run_state.is_held() {
            cx.storage.checkpoints.cut_reads_short();
        }
        let view = cx.view();
        let step = run_state.position();
        let stop = Entry::StopAfter(run_state.committed());
        let is_asked_to_stop = view.is_asked_to_stop();
        if !is_asked_to_stop {
            self.last_replay = None;
            recovery.note_no_stop();
        }
        if run_state.phase() != Phase::Stopping {
            self.stopping_since = None;
        }
        if !run_state.is_held() {
            if !is_asked_to_stop {
                return is_job_ending(view).then_some(stop).or_else(|| hold_sooner(run_state));
            }
            if step < run_state.committed() {
                let lacks_sum = cx.storage.sums.holds_up_replay(view);
                // The time that hosts take to start is no standstill of their replay.
                if let Some(wait) = &mut self.last_replay
                    && recovery.awaits_starting_hosts(view)
                {
                    wait.since = now;
                }
                let is_awaited = !notice.ends_replay(cx)
                    && LastReplay::is_awaited(&mut self.last_replay, view, lacks_sum)
                    || recovery.awaits_starting_hosts(view);
                let may_end = !is_awaited && cx.with_cluster(CheckpointManager::log_fragile);
                return may_end.then(|| Entry::End(Ending::Stopped(run_state.committed())));
            }
            // A paused run will not reach the step that a stop is waiting for, so it stops where it
            // is.
            let is_due = review::is_in_extra_step(run_state) && review::are_passes_under_way(view);
            let is_paused = view.is_paused()
                || run_state.reviews().awaits_data
                || run_state.stored_sums().lacks_disk();
            let is_out_of_time = deadline.is_some_and(|it| {
                view.timing().evaluated() > it.patience(it.began) || now > it.save_by()
            });
            return (is_paused || is_due || is_out_of_time).then_some(stop);
        }
        let vote = verification.last_vote(cx);
        let is_settled = vote.is_some();
        if let Some(entry) = vote.and_then(|it| settle(cx.view(), it)) {
            return Some(entry);
        }
        // The save does not wait for a group that is still in `on_step`, although the run's end does.
        let early_vote =
            deadline.filter(|_| !is_settled).and_then(|it| verification.early_vote(cx.view(), it));
        let may_save = is_settled || early_vote.is_some();
        if let Some(entry) = early_vote.and_then(|it| settle(cx.view(), it)) {
            return Some(entry);
        }
        let (is_saved, is_retired) =
            cx.with_cluster(|it, cluster| (it.is_saved(cluster), it.has_retired_replaced(cluster)));
        let view = cx.view();
        // Nothing is saved until a restore has ended, which it normally does with its first step.
        if run_state.is_loading() && may_save && !is_saved {
            return Some(Entry::Loaded);
        }
        if run_state.phase() != Phase::Stopping {
            return is_job_ending(view).then_some(stop);
        }
        // A script that has reached its last step expects the final state in its model, even if
        // that needs a restore. A stop waits only for a time.
        let is_arriving = run_state.is_starting_up() && recovery.participants(view).is_none();
        if !is_asked_to_stop && (is_arriving || !is_settled) {
            return None;
        }
        // A short run can end before the host that would keep the second copy has started.
        if run_state.assignments().hosts().len() < 2
            && match is_asked_to_stop {
                true => recovery.awaits_starting_hosts(view),
                false => recovery.has_arrivals(now),
            }
        {
            return None;
        }
        cx.storage.checkpoints.request_save();
        let is_new = self.stopping_since.is_none();
        let is_store_settled = cx.with_cluster(|it, cluster| {
            if is_new {
                it.begin_stop(cluster, !run_state.is_job_ending());
            }
            it.has_settled_store(cluster)
        });
        let view = cx.view();
        let since = *self.stopping_since.get_or_insert(now);
        let began = cx.storage.checkpoints.progressed_at().max(since);
        // Nothing is saved without the vote. So it is waited for like the save if it can still be had,
        // and until a host that hangs or is silent has been given up if a restore could follow.
        let may_restore = || view.has_hosts_for_quorum() && view.may_have_ties_for_quorum();
        let timeout = if !is_settled && may_restore() {
            view.timeouts().final_save + view.after_hangs(view.timeouts().outage)
        } else if is_settled || last_vote::has_voters(view) {
            view.timeouts().final_save
        } else {
            view.heartbeat_timeout * 2
        };
        let is_over = is_saved && is_settled && is_retired && is_store_settled
            || now > began + timeout + view.timing().step.get() * 2
                && (is_settled || !recovery.awaits_starting_hosts(view));
        if !is_over || cx.storage.sums.writes.pending(view).is_some() {
            return None;
        }
        // The save has come first, and a process could not exit before its pass is over anyway.
        let steps = if run_state.is_job_ending() { 0 } else { 1 };
        let awaits_pass = now < since + NEXT_PASS_WAIT + view.timing().step.get() * steps
            && review::awaits_next_pass(view);
        review::log_next_passes(view).or_else(|| {
            let may_end = !awaits_pass && cx.with_cluster(CheckpointManager::log_fragile);
            may_end.then(|| last_vote::stop(cx.view()))
        })
    }
}

/// A hold does not wait for the step in flight if no disk takes its sum.
fn hold_sooner(run_state: &RunState) -> Option<Entry> {
    let after = run_state.committed();
    let is_stuck = run_state.hold()?.after == after.next() && run_state.stored_sums().lacks_disk();
    is_stuck.then_some(Entry::Hold { after, then_stop: false })
}

/// Whether a live host has had a SIGTERM, or a stop is under way.
pub fn is_seeing_hosts_off(view: View) -> bool {
    let run_state = view.run_state;
    let is_signalled = |(host, _)| {
        view.is_alive(host) && !view.is_dismissed(host) && view.session(host).report.leaving
    };
    view.is_asked_to_stop() || run_state.assignments().hosts().any(is_signalled)
}

/// For a stop that is under way, the longest that one leader takes from the signals to the last
/// save, and the longest that it lets that save stand still.
pub fn stop_limits(view: View) -> Option<(Duration, Duration)> {
    let run_state = view.run_state;
    let steps = view.timing().step.get() * 2;
    view.is_asked_to_stop()
        .then(|| (time_after_signals(run_state) + steps, view.timeouts().final_save + steps))
}
