//! Notices faults, and evicts groups for them.
//!
//! The `detector` turns the hosts' reports into suspicions, and `response` weighs those against
//! outages and the quorum. An eviction is [`fence`]: a new generation of the same step without the
//! group.

pub(super) mod detector;
pub(super) mod hangs;
mod inquiry;
mod patience;
mod probes;
pub(super) mod response;
mod stragglers;

use spareline_protocol::{HostPhase, Slot};

pub use self::stragglers::Verdict;
use self::{
    detector::{
        Suspicion, blame_hiccups, detect, is_reduction_stalled, least_silence, long_batch,
        own_passes, patience_with_silence, standstill, time_in_exchange,
    },
    inquiry::Inquiry,
    response::{
        Swap, evict, evict_stragglers, quarantine_steps, reconfigure, release_before_kill, respond,
    },
    stragglers::Stragglers,
};
use super::{View, context::Context, hosts::copies::Copies, notify, owed, step_times::Delays};
use crate::run_state::{Change, Entry, Membership, Settlement};

#[derive(Default)]
pub(super) struct Faults {
    stragglers: Stragglers,
    inquiry: Inquiry,
}

impl Faults {
    pub fn detect(&self, view: View) -> Vec<Suspicion> {
        let mut suspicions = detect(view);
        suspicions.extend(self.stragglers.suspicions(view));
        suspicions
    }

    pub fn verdicts(&self) -> impl Iterator<Item = &Verdict> {
        self.stragglers.verdicts()
    }

    /// The suspicions that can be acted on. Leads are asked for what would settle the others.
    pub fn examine(&mut self, cx: &mut Context) -> Vec<Suspicion> {
        let mut suspicions = self.detect(cx.view());
        inquiry::put_off_guesses(cx, &mut suspicions);
        self.inquiry.watch_blamed(cx);
        self.inquiry.ask_for_passes(cx);
        suspicions
    }

    /// Records how long each group has taken over the step that is about to commit.
    pub fn note_step(&mut self, cx: &mut Context) {
        long_batch(cx.view()).into_iter().for_each(|it| cx.hosts.timing.note_long_batch(it));
        let (votes, timing) = cx.hosts.votes_and_timing();
        timing.note_passes(cx.run_state, votes);
    }

    /// Records which hosts the step that has just committed has waited for.
    pub fn note_delays(&mut self, view: View, delays: &Delays) {
        self.stragglers.record(view, delays);
    }

    /// Takes the groups that have been slow or late, or are about to be killed, out of the next step.
    pub fn evict_at_commit(
        &self,
        view: View,
        swap_for: impl Fn(Slot) -> Swap,
        membership: &mut Membership,
    ) {
        release_before_kill(view, membership);
        evict_stragglers(view, &self.stragglers, swap_for, membership);
        for fault in blame_hiccups(view, view.votes(), membership) {
            evict(view, membership, fault);
        }
    }

    /// Forgets what is known of groups, since they may be gone.
    pub fn on_resize(&mut self) {
        self.stragglers = Stragglers::default();
    }

    pub fn on_change(&mut self, cx: &mut Context, change: &Change) {
        let Context { now, run_state, .. } = *cx;
        cx.hosts.timing.changes.on_change(now, run_state, change);
        self.stragglers.on_change(run_state, &mut cx.hosts.timing, change);
        match *change {
            Change::Committed { .. } => cx.hosts.timing.hangs.note_commit(),
            Change::Fault { fault, .. } => {
                let record = run_state.assignments().host(fault.host);
                let failures = if fault.cause.is_wrong_result() {
                    record.trust.caught
                } else {
                    record.failure_count
                };
                let steps = quarantine_steps(fault.cause, failures, run_state.spec().groups);
                cx.hosts.quarantine(now, fault.host, steps);
                cx.hosts.timing.hangs.note_fault(run_state, fault);
                self.inquiry.note_blame(fault.host);
                notify::discard_if_outvoted(cx, fault.host);
            }
            Change::Debt { how: Settlement::HandedOver(_) | Settlement::ToDeputy(_), .. } => {
                let view = cx.view();
                let absent = view.absent_groups().flat_map(|it| view.members(it));
                let blamed = absent.filter(|&it| run_state.assignments().host(it).blamed.is_some());
                Vec::from_iter(blamed).into_iter().for_each(|it| cx.hosts.note_relief(now, it));
            }
            Change::Ended(_) => cx.hosts.timing.hangs = Default::default(),
            _ => {}
        }
    }
}

/// Aborts the round in flight, if it cannot finish or is not worth waiting for.
pub(super) fn fence(cx: &Context, suspicions: &mut Vec<Suspicion>) -> Option<Entry> {
    let run_state = cx.run_state;
    let (view, mut membership) = (cx.view(), Membership::of(run_state));
    respond(view, suspicions, &mut membership);
    // If the only participant is overdue, the ready standby groups are admitted, so that the
    // detector has peers to compare it with. That would call off a stand-in's pass over a long batch.
    let may_be_long = !run_state.stand_ins().is_empty() && !run_state.late_batches().is_empty();
    if membership.faults.is_empty()
        && membership.participants.len() == 1
        && !membership.participants.iter().all(|group| view.has_gradients(group))
        && view.is_long_overdue()
        && !(may_be_long && run_state.position() == run_state.committed())
    {
        membership.participants.extend(view.able_standbys());
    }
    let has_change =
        !membership.faults.is_empty() || membership.participants != *run_state.participants();
    let awaits_disk = cx.hosts.votes().is_complete() && cx.storage.delays_commit(view);
    membership.redo = !has_change && !awaits_disk && !view.is_paced() && is_reduction_stalled(view);
    (has_change || membership.redo).then(|| reconfigure(run_state, membership))
}

/// Records how the round in flight is doing. The detector's limits follow from that.
pub(super) fn observe(cx: &mut Context) {
    let mut silences = std::mem::take(&mut cx.hosts.timing.silences);
    silences.observe(cx.view(), least_silence(cx.view()));
    cx.hosts.timing.silences = silences;
    cx.hosts.timing.patience = patience_with_silence(cx.view());
    let view = cx.view();
    if view.is_paused() && !Copies::of(view).has_every_rank() || view.puts_off_an_update() {
        cx.hosts.timing.lacked_copy_at = cx.now;
    }
    let view = cx.view();
    let progressed_at = view.working_speakers().filter_map(|(_, host)| {
        let activity = view.session(host).report.activity;
        (activity.phase == HostPhase::UserCode)
            .then(|| view.heard_at(host).saturating_sub(activity.elapsed))
    });
    if let Some(at) = progressed_at.max() {
        cx.hosts.timing.note_evaluation(cx.now, at);
    }
    owed::observe(cx);
    // A wait for a disk or for a checker says nothing about exchanges.
    let view = cx.view();
    let is_checking = !cx.run_state.reviews().checks.is_empty()
        && view.working_speakers().any(|(_, it)| view.activity(it).phase == HostPhase::Compute);
    if !view.votes().is_complete() && !is_checking {
        let (still_for, exchange) = (standstill(view), time_in_exchange(view));
        cx.hosts.timing.note_standstill(still_for);
        cx.hosts.timing.note_exchange(exchange);
    }
}

/// Records how long the groups took over their own batches, before a review has them compute others.
pub(super) fn note_review(cx: &mut Context) {
    if cx.hosts.timing.own_passes.is_empty() {
        cx.hosts.timing.own_passes = own_passes(cx.view(), cx.hosts.votes());
    }
}

/// What goes out with the leader's heartbeat.
pub(super) fn on_heartbeat(cx: &mut Context) {
    probes::name_witnesses(cx);
    probes::name_spares_to_ping(cx);
    hangs::restart_hung_hosts(cx);
}
