//! What becomes of a round that has every vote, but a stripe of whose sum no disk has taken.
//!
//! A host with a GPU has only its own stripe in host memory, so no other can write it afterwards. The
//! exchange is redone instead, and the new round gives the stripes to the disks that have not failed.
//! If that does not help, a step that can be computed again exactly commits. Any other is retried until
//! it is stored, and a checkpoint meanwhile frees the older sums.

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{
    Digest, FailedDisks, Generation, HostId, Now, Slot, Step, SumFile, SumReport, Timeouts,
};

use super::{
    first_copies::{FirstCopies, is_first_copy},
    sum_writes::SumWrites,
};
use crate::{leader::View, run_state::Entry};

const RETRY_GAP_MIN: Duration = Duration::from_secs(1);
const RETRY_GAP_MAX: Duration = Duration::from_secs(8);
/// A retry aborts the files that are being written, so a disk that is only slow needs longer gaps.
const RETRY_GAP_MAX_WHILE_WRITING: Duration = Duration::from_secs(300);
/// While commits go on, a disk loses its stripe only once it has failed for this long.
pub(super) const FAILURE_LASTS_AFTER: Duration = Duration::from_secs(10);
/// While commits go on, stripes move at most this often, since the groups connect again for each move.
const MOVE_GAP: Duration = Duration::from_secs(60);

/// What a round that could commit does about its sum.
pub(crate) enum SumVerdict {
    Commit,
    /// The next step's stripes avoid these disks.
    CommitAndMove(FailedDisks),
    Wait,
    Redo(Box<Entry>),
}

/// A step whose sum a round has failed to store.
#[derive(Clone, Copy, Debug)]
struct Unstored {
    step: Step,
    since: Now,
    /// The latest such round, and when it is redone.
    generation: Generation,
    retry_at: Now,
    /// When that round had every vote, and how long it waits for a keeper that makes no progress.
    voted_at: Now,
    patience: Duration,
}

/// A disk that has refused its latest file, or is late with it.
#[derive(Clone, Copy, Debug)]
struct Failure {
    step: Step,
    is_refusal: bool,
    /// When it last refused one, unless it has kept up since.
    refused_at: Option<Now>,
    since: Now,
}

#[derive(Debug, Default)]
pub(crate) struct DiskFailures {
    failing: BTreeMap<HostId, Failure>,
    /// When each of these disks was first and last late with a file. It has finished none since.
    idle: BTreeMap<HostId, (Now, Now)>,
    unstored: Option<Unstored>,
    next_move_at: Now,
    pub(super) first_copies: FirstCopies,
}

impl DiskFailures {
    pub fn on_report(&mut self, view: View, host: HostId, report: &SumReport) {
        let now = view.now;
        self.first_copies.on_report(view, host, report);
        match *report {
            SumReport::Writing(file) if !is_first_copy(view, host, file) => {
                self.idle.entry(host).or_insert((now, now)).1 = now;
            }
            SumReport::NotWritten(..) => _ = self.idle.entry(host).and_modify(|it| it.1 = now),
            SumReport::Written { .. } => _ = self.idle.remove(&host),
            _ => {}
        }
        match *report {
            SumReport::Writing(file) if is_first_copy(view, host, file) => {}
            SumReport::NotWritten(step, _) | SumReport::Writing(SumFile { step, .. }) => {
                let former = self.failing.get(&host);
                let since = former.map_or(now, |it| it.since);
                let is_refusal = matches!(report, SumReport::NotWritten(..));
                let refused_at = is_refusal.then_some(now).or(former.and_then(|it| it.refused_at));
                self.failing.insert(host, Failure { step, is_refusal, refused_at, since });
            }
            SumReport::Written { file, .. }
                if self.failing.get(&host).is_some_and(|it| it.step <= file.step) =>
            {
                self.failing.remove(&host);
            }
            _ => {}
        }
    }

    pub fn has_failed_for(&self, now: Now, host: HostId, time: Duration) -> bool {
        self.failing.get(&host).is_some_and(|it| now >= it.since + time)
    }

    /// The hosts whose disks seem to hang.
    pub fn hung(&self) -> impl Iterator<Item = HostId> {
        let has_lasted = |&(first, last): &(Now, Now)| last >= first + FAILURE_LASTS_AFTER;
        self.idle.iter().filter(move |it| has_lasted(it.1)).map(|it| *it.0)
    }

    /// Whether the round in flight waits for its retry, or for a disk to make that needless.
    pub fn delays_commit(&self, view: View, writes: &SumWrites) -> bool {
        let round = (view.run_state.position().next(), view.run_state.generation());
        let is_early = |it: Unstored| {
            view.now < it.retry_at || self.first_copies.is_awaited(view, it.voted_at, it.patience)
        };
        self.unstored.is_some_and(|it| (it.step, it.generation) == round && is_early(it))
            && !writes.is_stored(view.run_state)
    }

    /// Call this once no disk is waited for. `digests` are those of the state before the step.
    pub fn judge(
        &mut self,
        view: View,
        writes: &SumWrites,
        is_repeatable: bool,
        digests: &[Digest],
    ) -> SumVerdict {
        let View { now, run_state, .. } = view;
        if !run_state.awaits_own_sum() {
            return SumVerdict::Commit;
        }
        let (step, generation) = (run_state.position().next(), run_state.generation());
        let logged = run_state.stored_sums().failed_disks();
        let redo = |failed, state_to_save| {
            SumVerdict::Redo(Box::new(Entry::MoveStripes { generation, failed, state_to_save }))
        };
        if writes.is_stored(run_state) {
            // A disk that has run up a debt has cost more than a move does.
            let slow =
                Vec::from_iter(writes.debts.overdrawn(view).filter_map(|it| slot_of(view, it)));
            let is_due =
                now >= self.next_move_at && !(self.failing.is_empty() && logged.is_empty());
            if !is_due && slow.iter().all(|&it| logged.contains(it)) {
                return SumVerdict::Commit;
            }
            // A slow disk takes some files and refuses others.
            let failed = self.failed_disks(view, |slot, it| match logged.contains(slot) {
                true => {
                    it.is_refusal || it.refused_at.is_some_and(|at| now < at + FAILURE_LASTS_AFTER)
                }
                false => it.is_refusal && now >= it.since + FAILURE_LASTS_AFTER,
            });
            let kept = logged.slots().filter(|_| !is_due);
            let relapsed = writes.debts.relapsed(view).filter(|_| is_due);
            let failed =
                FailedDisks::from_iter(failed.slots().chain(kept).chain(slow).chain(relapsed));
            if failed == *logged || run_state.transfer().is_some() || !view.is_on_time() {
                return SumVerdict::Commit;
            }
            self.next_move_at = now + MOVE_GAP;
            return SumVerdict::CommitAndMove(failed);
        }

        self.next_move_at = now + MOVE_GAP;
        let failed = self.failed_disks(view, |_, _| true);
        // A step that may commit without its sum does not queue it again on the same slow disks.
        let is_worth_it = |rank| {
            !is_repeatable
                || view.budget().affords_passes(Duration::ZERO)
                    && !(failed.covers(rank, run_state.participants())
                        && writes.is_being_written(run_state))
        };
        if failed.slots().any(|it| !logged.contains(it) && is_worth_it(it.rank)) {
            return redo(failed, None);
        }
        let earlier = self.unstored.filter(|it| it.step == step);
        // No disk helps if hosts keep getting different sums. The next vote shows which is at fault.
        if is_repeatable || writes.has_conflict(run_state) && run_state.stored_sums().lacks_disk() {
            return SumVerdict::Commit;
        }
        if let Some(earlier) = earlier.filter(|it| it.generation == generation) {
            // These keepers hang, or are so slow that they need longer next time.
            for (host, _) in self.first_copies.owing(view) {
                let late = Failure { step, is_refusal: false, refused_at: None, since: now };
                self.failing.entry(host).or_insert(late);
                let patience = (earlier.patience * 2).min(RETRY_GAP_MAX_WHILE_WRITING);
                self.unstored = Some(Unstored { patience, ..earlier });
            }
            return redo(failed, Some(digests.to_vec()));
        }
        let since = earlier.map_or(now, |it| it.since);
        let gap_max = match writes.is_being_written(run_state) {
            true => RETRY_GAP_MAX_WHILE_WRITING,
            false => RETRY_GAP_MAX,
        };
        let retry_at = now + now.saturating_sub(since).clamp(RETRY_GAP_MIN, gap_max);
        let patience = earlier.map_or(Timeouts::FIRST_COPY_WAIT, |it| it.patience);
        self.unstored =
            Some(Unstored { step, since, generation, retry_at, voted_at: now, patience });
        SumVerdict::Wait
    }

    /// The participants whose disks have a failure that `counts`.
    fn failed_disks(&self, view: View, counts: impl Fn(Slot, Failure) -> bool) -> FailedDisks {
        let slots = self.failing.iter().filter_map(|(&host, &failure)| {
            slot_of(view, host).filter(|&slot| counts(slot, failure))
        });
        slots.collect()
    }
}

/// `None` unless the host participates.
fn slot_of(view: View, host: HostId) -> Option<Slot> {
    view.run_state.assignments().host(host).slot().filter(|_| view.participates(host))
}
