//! Which hosts have the stored sums that a replay from the newest checkpoint would need.
//!
//! Sums are never copied. When their holders leave or die, a new checkpoint makes them needless.

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{HostId, Now, Peer, Step, SumFile, SumReport, SumSpan};

use super::{Presence, View};
use crate::run_state::RunState;

/// A search for lost sums visits every stripe, so it is not made at every poll.
const SEARCH_GAP: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct SumHolders {
    /// Each host's files, and the process that has listed its disk.
    disks: BTreeMap<HostId, (Option<Peer>, Vec<SumSpan>)>,
    /// For a leaving host that has never reported to this leader, the last step that it can have.
    unheard_until: BTreeMap<HostId, Step>,
    /// The latest step of which no live host has some stripe, at the last search.
    lost: Option<Step>,
    next_search_at: Now,
}

impl SumHolders {
    pub fn on_report(&mut self, view: View, host: HostId, report: &SumReport) {
        let (listed_by, spans) = self.disks.entry(host).or_default();
        match *report {
            SumReport::Inventory { spans: ref listed, .. } => {
                *listed_by = Some(view.run_state.assignments().host(host).peer);
                spans.clone_from(listed);
            }
            SumReport::Written { file, .. } => {
                let before = SumFile { step: file.step.previous(), ..file };
                match spans.iter_mut().rfind(|span| span.file(before.step) == Some(before)) {
                    Some(span) => span.last = span.last.max(file.step),
                    None => {
                        spans.retain(|span| span.last > view.run_state.stored_sums().retired());
                        spans.push(SumSpan { first: file, last: file.step });
                    }
                }
            }
            SumReport::NotWritten(_) | SumReport::Unreadable(_) => {}
        }
    }

    /// Whether the host's present process has listed its disk.
    pub fn has_reported(&self, view: View, host: HostId) -> bool {
        let peer = view.run_state.assignments().host(host).peer;
        self.disks.get(&host).is_some_and(|(listed_by, _)| *listed_by == Some(peer))
    }

    /// The latest step after the newest checkpoint of which the host has a stripe, or may have one.
    pub fn last_needed_on(&mut self, view: View, host: HostId) -> Option<Step> {
        let (run_state, saved) = (view.run_state, view.run_state.replay_start());
        if self.disks.get(&host).is_none_or(|(listed_by, _)| listed_by.is_none()) {
            let until = *self.unheard_until.entry(host).or_insert(run_state.committed());
            let steps = run_state.stored_sums().after(saved).map(|(step, _)| step);
            return steps.take_while(|&step| step <= until).last();
        }
        let last_of = |span: &SumSpan| {
            let generation = span.first.generation;
            // A sum that has just committed may not be listed yet.
            let has_committed = |&step: &Step| {
                run_state.stored_sums().get(step).is_some_and(|it| it.generation == generation)
                    || run_state.recent_record(step, generation).is_some()
            };
            let (first, last) = (span.first.step.max(saved.next()), span.last);
            (first.0..=last.min(run_state.committed()).0).rev().map(Step).find(has_committed)
        };
        self.disks.get(&host)?.1.iter().filter_map(last_of).max()
    }

    /// A step that a checkpoint should include, because every holder of one of its stripes is gone.
    pub fn step_to_save(&mut self, view: View) -> Option<Step> {
        if view.now < self.next_search_at {
            return None;
        }
        self.next_search_at = view.now + SEARCH_GAP;
        self.lost = self.last_lost(view);
        self.lost.filter(|_| view.run_state.spec().checkpoint_every_steps > 0)
    }

    pub fn warning(&self, run_state: &RunState) -> Option<String> {
        let step = self.lost.filter(|&step| step > run_state.replay_start())?;
        Some(format!(
            "no live host has a part of the stored sum of step {step}; until the next checkpoint, \
             a restore needs those hosts back, or deterministic kernels"
        ))
    }

    fn last_lost(&self, view: View) -> Option<Step> {
        let run_state = view.run_state;
        let hosts = || run_state.assignments().hosts().map(|(host, _)| host);
        let is_unknown = |host| match view.presence(host) {
            Presence::Alive => !self.has_reported(view, host),
            presence => presence == Presence::Awaited,
        };
        // A replay finds out by itself, and says so.
        if run_state.position() < run_state.committed()
            || run_state.is_starting_up()
            || hosts().any(is_unknown)
        {
            return None;
        }
        let stripe_of = |file: SumFile| SumFile { step: Step(0), ..file };
        let mut at_hand = BTreeMap::<_, Vec<_>>::new();
        let live = self.disks.iter().filter(|(host, _)| view.is_alive(**host));
        for span in live.filter(|(host, _)| !view.is_dismissed(**host)).flat_map(|it| &it.1.1) {
            at_hand.entry(stripe_of(span.first)).or_default().push(span);
        }
        // Consecutive steps of one generation have the same stripes, and are checked together.
        let needed: Vec<_> = run_state.stored_sums().after(run_state.replay_start()).collect();
        let alike = needed
            .chunk_by(|(a, of_a), (b, of_b)| a.next() == *b && of_a.generation == of_b.generation);
        alike.rev().find_map(|steps| {
            let ((first, sum), (last, _)) = (steps[0], steps[steps.len() - 1]);
            let files = run_state.spec().ranks().flat_map(|rank| sum.files(first, rank));
            let spans = |file| at_hand.get(&stripe_of(file)).map_or(&[][..], Vec::as_slice);
            files.filter_map(|file| last_gap(spans(file), first, last)).max()
        })
    }
}

/// The latest of the steps from `first` to `last` that none of `spans` has.
fn last_gap(spans: &[&SumSpan], first: Step, mut last: Step) -> Option<Step> {
    while let Some(span) = spans.iter().find(|span| span.file(last).is_some()) {
        if span.first.step <= first {
            return None;
        }
        last = span.first.step.previous();
    }
    Some(last)
}
