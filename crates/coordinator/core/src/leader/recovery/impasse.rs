//! How a replay leaves an [`Impasse`]: with the sum, with a newer checkpoint, or by a rollback.
//!
//! The run first waits for the machines that may bring one of the two. A pause loses no commit, and
//! after a blackout machines boot minutes apart. The newer checkpoint is `restores`' to take.

use spareline_protocol::{Ending, HostId, Now, Refusal, Step};

use super::{
    impasse_wait::{ImpasseWait, Sources, names},
    pause::{Pause, has_every_rank_survived},
    restores::Restores,
    starting_hosts::StartingHosts,
};
use crate::{
    leader::{
        View,
        context::Context,
        hosts::votes::DigestCheck,
        verification::{Verification, last_vote, replays, states::settle},
    },
    run_state::{Entry, Impasse, RunState},
};

impl ImpasseWait {
    pub fn propose(
        &mut self,
        cx: &mut Context,
        pause: &Pause,
        restores: &Restores,
        starting_hosts: &mut StartingHosts,
        verification: &mut Verification,
    ) -> Option<Entry> {
        let Context { now, run_state, .. } = *cx;
        self.shown = None;
        if self.has_begun() && !last_vote::has_voters(cx.view()) {
            *self = Default::default();
        }
        if run_state.may_order_be_needless() && has_every_rank_survived(cx.view()) {
            return Some(Entry::StateSurvived);
        }
        let impasse @ Impasse { step, .. } = run_state.impasse()?;
        let sources = sources(cx, step);
        let view = cx.view();
        let (since, timeouts) = (self.observe(view, step, &sources), view.timeouts());
        if run_state.is_rollback_ordered() {
            return roll_back(cx, restores, verification);
        }
        if self.take_retry(now) {
            return Some(Entry::RetrySum(step));
        }
        let mut end = self.end(view, since, &sources);
        // A new host may bring an earlier one's disk, and a checkpoint may be on its way.
        if pause.has_arrivals(now) {
            end = end.max(since + timeouts.sum_holder);
        }
        if cx.storage.sums.writes.pending(view) == Some(step) {
            end = end.max(since + timeouts.sum_holder);
        }
        if restores.may_choose_again() {
            end = end.max(since + timeouts.boot_wait * 2);
        }
        #[cfg(feature = "sabotage")]
        if crate::sabotage::Safeguard::WaitForHolders.is_removed() {
            end = now;
        }
        // A stop rolls nothing back, because the next job may bring what this one lacks.
        if view.is_asked_to_stop() {
            let is_over =
                now >= end.min(since + timeouts.sum_holder) && !starting_hosts.are_awaited(view);
            return is_over.then(|| Entry::End(Ending::Stopped(run_state.committed())));
        }
        // A hold that was given while a step was in flight names that step.
        let is_held = run_state.hold().is_some_and(|it| it.after <= run_state.committed().next());
        let bound = run_state.rollback_bound();
        if now < end || is_held || bound.is_some() {
            self.shown = Some(describe(view, impasse, &sources, bound, (!is_held).then_some(end)));
            return self.unlogged(view).map(Entry::Waited);
        }
        halt(run_state, impasse).or_else(|| roll_back(cx, restores, verification))
    }
}

fn sources(cx: &mut Context, step: Step) -> Sources {
    let run_state = cx.run_state;
    let (of_shards, has_store) = cx.with_cluster(|it, cluster| {
        (it.possible_holders(cluster), it.may_store_have_more(cluster))
    });
    let (view, sums) = (cx.view(), &cx.storage.sums);
    let may_have_sum = run_state.stored_sums().get(step).is_some()
        || run_state.sought_sum().is_some_and(|(sought, _)| sought == step);
    // The log does not show which spares have kept copies.
    let may_hold = |&host: &HostId| {
        let had_left = view.is_dismissed(host) && !run_state.may_have_worked_in(host, step);
        !had_left && (of_shards.contains(&host) || may_have_sum && !sums.has_reported(view, host))
    };
    let mut hosts = Vec::from_iter(run_state.assignments().hosts().map(|it| it.0).filter(may_hold));
    // The status names the likeliest first.
    hosts.sort_by_key(|&host| !run_state.may_have_worked_in(host, step));
    Sources { hosts, is_sum_listed: sums.is_at_hand(view, step), has_store }
}

/// The rollback, once every lane has the logged state.
fn roll_back(
    cx: &mut Context,
    restores: &Restores,
    verification: &mut Verification,
) -> Option<Entry> {
    let run_state = cx.run_state;
    if restores.pending_rewind().is_some() {
        return None;
    }
    match verification.last_vote(cx)? {
        DigestCheck::Agreed(digests) if run_state.is_position_verified() => {
            Some(Entry::RollBack { to: run_state.position(), digests })
        }
        DigestCheck::Agreed(_) => {
            Some(replays::wrong_replay(run_state.position(), "an unchecked state"))
        }
        vote => settle(cx.view(), vote),
    }
}

/// A rollback must hide neither a change of the script nor a fault that keeps coming back.
fn halt(run_state: &RunState, Impasse { step, has_changed }: Impasse) -> Option<Entry> {
    let (cause, hint) = if has_changed {
        (
            format!(
                "replaying step {step} gave other gradients than it was committed with, by more \
                 than `tolerance`"
            ),
            "probably the script or its data has changed, or it keeps a value outside the run's \
             state. Put that right and run `spareline resume`. If the change is meant, run",
        )
    } else if run_state.is_rollback_loop() {
        (
            format!(
                "the run keeps losing its state at the update of step {}, however often it is \
                 rolled back",
                run_state.committed()
            ),
            "the hosts' logs show what ends them there. Put that right, and run",
        )
    } else {
        return None;
    };
    let hint = format!(
        "{hint} `spareline roll-back` and `spareline resume`, or `spareline run --roll-back`"
    );
    Some(Entry::End(Ending::Failed(Refusal::halted(cause, hint))))
}

/// `end` is `None` while an operator holds the run.
fn describe(
    view: View,
    impasse: Impasse,
    sources: &Sources,
    bound: Option<String>,
    end: Option<Now>,
) -> Refusal {
    let (run_state, hosts) = (view.run_state, &sources.hosts);
    let (absent, hint) = match hosts[..] {
        _ if sources.is_sum_listed => (
            "; live hosts list its stored sum, but have not delivered it".into(),
            "look in the hosts' logs for errors of their disks and links",
        ),
        [] if sources.has_store => (
            "; waiting for the store, which may have a newer checkpoint".into(),
            "check that the hosts can read the store",
        ),
        [] => (
            String::new(),
            "no absent host is known to have that step, so check that each host has its folder",
        ),
        _ => (
            format!("; waiting for {}", names(view, hosts)),
            match hosts.iter().all(|&it| view.is_alive(it)) {
                true => "check that those hosts can read their disks",
                false => "start the missing hosts with their folders",
            },
        ),
    };
    let to = run_state.position();
    let (outlook, hint) = match (bound, end) {
        (Some(bound), _) => (
            format!("a rollback to step {to} would give up {bound}"),
            format!(
                "{hint}, or mount the store, and the run goes on by itself. If the data is gone for \
                 good, run `spareline roll-back`, or begin a new run with --from-store"
            ),
        ),
        (None, None) => (
            "an operator holds the run".into(),
            format!(
                "{hint}; `spareline resume` lets the wait run out, and `spareline roll-back` ends it"
            ),
        ),
        (None, Some(end)) if halt(run_state, impasse).is_some() => (
            format!("in {} s the run halts", end.saturating_sub(view.now).as_secs()),
            format!("{hint}; `spareline roll-back` goes on regardless"),
        ),
        (None, Some(end)) => (
            format!(
                "in {} s the run rolls back to step {to}",
                end.saturating_sub(view.now).as_secs()
            ),
            format!(
                "{hint}; `spareline roll-back` ends the wait, and `spareline hold` prolongs it"
            ),
        ),
    };
    // An order to roll back overrides the halt, so the operator must know of the change before.
    let change = match impasse.has_changed {
        true => ", and its gradients show that the script or its data has changed",
        false => "",
    };
    let step = impasse.step;
    Refusal::new(format!("step {step} cannot be replayed exactly{change}{absent}; {outlook}"), hint)
}
