//! Which stripes of the latest sums are on the disks, and who must wait for the others.
//!
//! A commit waits for its own step's sum, or, if that trails, for the sum of the step before. So do a
//! script that is about to evaluate, and the end of the run. Each waits `sum_write_s` for two copies of
//! every stripe, and [`Timeouts::FIRST_COPY_WAIT`] more for a disk that is still writing the only one.
//! `failed_disks` goes on from there.
//!
//! By default a commit waits only for the first copy of each stripe, whichever disk is faster, and
//! `second_copies` has the rule for the others. Hosts then vote while their disks are at work, so a vote says
//! nothing of a sync. Only reports of written files count.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    time::Duration,
};

use spareline_protocol::{
    Chunk, Generation, HostId, Now, Step, SumFile, SumHandling, SumReport, Timeouts,
};

use super::{
    second_copies::{DiskDebts, few},
    stripes::Stripes,
};
use crate::{
    leader::View,
    run_state::{RunState, TrailingSum, WrittenSum},
};

type RoundId = (Step, Generation);

/// A file that a host has reported as overdue.
#[derive(Clone, Copy, Debug)]
struct LateFile {
    file: SumFile,
    awaited_until: Now,
    /// Whether the host's disk has synced any file since.
    has_progressed: bool,
}

#[derive(Debug, Default)]
pub(crate) struct SumWrites {
    /// The rounds whose sums the log does not list yet, and that of the last step.
    written: BTreeMap<RoundId, Stripes>,
    /// A host has up to two of a step, which are the halves of its stripe.
    writing: BTreeMap<(HostId, Step, Chunk), LateFile>,
    /// See [`SumReport::Keeping`].
    keeping: BTreeMap<HostId, SumFile>,
    pub(super) debts: DiskDebts,
    /// The sum that trails, and when this leader first saw it do so.
    trailing_since: Option<(RoundId, Now)>,
    /// The hosts whose scripts wait for the sum of a step.
    scripts: BTreeMap<HostId, Step>,
}

impl SumWrites {
    pub fn on_report(&mut self, view: View, host: HostId, report: &SumReport) {
        let run_state = view.run_state;
        self.debts.on_report(host, report);
        match *report {
            SumReport::Written { file, checksum } => {
                let of_host = files_of(host, Step(0), Step(u64::MAX));
                let is_done = |_: &_, it: &mut LateFile| {
                    it.has_progressed = true;
                    it.file == file
                };
                if !self.writing.is_empty() {
                    self.writing.extract_if(of_host, is_done).count();
                }
                if self.keeping.get(&host) == Some(&file) {
                    self.keeping.remove(&host);
                }
                let is_stripe =
                    file.stripe.index < file.stripe.of && file.stripe.of <= run_state.groups_max();
                let is_followed = self.written.contains_key(&round_of(file))
                    || is_unlogged(run_state, round_of(file));
                if !is_stripe || !is_followed {
                    return;
                }
                let stripes = self
                    .written
                    .entry(round_of(file))
                    .or_insert_with(|| Stripes::new(run_state.spec().hosts_per_group));
                // After a restore, slots say nothing of who wrote what, and a lane may be gone.
                let failed = run_state.stored_sums().failed_disks();
                let is_of_lane = run_state.sought_sum() == Some(round_of(file))
                    || failed.covers(file.rank, run_state.participants())
                    || run_state
                        .assignments()
                        .host(host)
                        .slot()
                        .map(|it| it.rank)
                        .or_else(|| run_state.former_rank(host))
                        == Some(file.rank);
                stripes.note(host, file, checksum, is_of_lane);
            }
            SumReport::Writing(file) => {
                // A disk that hangs gets one wait, and not another for the next step. The sync of an
                // aborted round's file is not reported, so such a file shows no hang.
                let before = files_of(host, file.step.previous(), file.step.previous());
                let hung = self.writing.range(before).map(|it| it.1).find(|it| {
                    !it.has_progressed
                        && run_state.recent_record(it.file.step, it.file.generation).is_some()
                });
                // The step has had its wait for the disks that this one replaces, and can do without a sum.
                let is_out_of_time = !run_state.is_noisy()
                    && run_state.stored_sums().failed_disks().has_rank(file.rank)
                    && !view.budget().affords(Timeouts::FIRST_COPY_WAIT);
                let key = (host, file.step, file.stripe);
                let awaited_until = match (hung, self.writing.get(&key)) {
                    (Some(it), _) => it.awaited_until,
                    _ if is_out_of_time => view.now + view.timeouts().sum_write,
                    // The disk has only now got to this file, which gets as long as any other.
                    (_, Some(it)) if it.file == file => {
                        view.now + view.timeouts().sum_write + first_copy_wait(view)
                    }
                    _ => view.now + first_copy_wait(view),
                };
                let late = LateFile { file, awaited_until, has_progressed: false };
                let is_aborted = |_: &_, it: &mut LateFile| it.file.generation != file.generation;
                self.writing.extract_if(files_of(host, file.step, file.step), is_aborted).count();
                self.writing.insert(key, late);
            }
            SumReport::Keeping(file) => drop(self.keeping.insert(host, file)),
            SumReport::NotWritten(step, _) => {
                self.writing.extract_if(files_of(host, step, step), |_, _| true).count();
                self.keeping.extract_if(host..=host, |_, it| it.step == step).count();
            }
            SumReport::Inventory { .. } | SumReport::Unreadable { .. } | SumReport::Failing(_) => {}
        }
    }

    /// To be called after each step, and at each poll.
    pub fn observe(&mut self, view: View) {
        let trailing = view.run_state.stored_sums().trailing().map(TrailingSum::round);
        if trailing != self.trailing_since.map(|it| it.0) {
            self.trailing_since = trailing.map(|round| (round, view.now));
        }
        self.writing.retain(|&(_, step, _), _| step.next() >= view.run_state.committed());
        self.keeping.retain(|_, file| file.step >= view.run_state.committed());
    }

    /// The sum that trails, if at that time a host may be writing it that has not had to say so.
    fn fresh(&self, view: View, at: Now) -> Option<TrailingSum> {
        let trailing = view.run_state.stored_sums().trailing()?;
        let since = self.trailing_since.filter(|it| it.0 == trailing.round());
        (at < since.map_or(view.now, |it| it.1) + reported_within(view)).then_some(trailing)
    }

    /// Whether every stripe of the sum has two copies, or one if a single group has made it.
    fn is_safe(&self, sum: TrailingSum) -> bool {
        self.written
            .get(&sum.round())
            .is_some_and(|it| (sum.participants < 2 || !it.has_single_copy()) && it.is_whole())
    }

    /// A host that is still writing a stripe of this round, and would be waited for at that time.
    fn awaited_writer(&self, view: View, round: RoundId, at: Now) -> Option<HostId> {
        let wants_second = self.fresh(view, at).is_some_and(|it| it.round() == round);
        let has_enough = |file| {
            let copies = self.written.get(&round).and_then(|it| it.get(file));
            copies.is_some_and(|it| it.is_confirmed && (it.has_second || !wants_second))
        };
        self.writing.iter().find_map(|(&(host, ..), &LateFile { file, awaited_until, .. })| {
            let is_due = round_of(file) == round
                && (at < awaited_until || wants_second)
                && !has_enough(file);
            // A participant that dies holds the commit until its eviction, for this may be a blackout.
            (is_due && (view.is_alive(host) || view.participates(host))).then_some(host)
        })
    }

    fn awaited_for_trailing(&self, view: View, at: Now) -> Option<HostId> {
        self.awaited_writer(view, view.run_state.stored_sums().trailing()?.round(), at)
    }

    /// The hosts that still owe a further copy of the last step's sum, and would be waited for at that time.
    /// A host comes once for each file that it owes, and so up to three times.
    fn behind(&self, view: View, at: Now) -> impl Iterator<Item = HostId> {
        let run_state = view.run_state;
        let is_early = at < view.timing().step_began_at + view.timeouts().sum_write;
        let own = self.writing.iter().map(|(&(host, ..), late)| (host, late.file));
        let all = own.chain(self.keeping.iter().map(|(&host, &file)| (host, file)));
        all.take_while(move |_| is_early).filter_map(move |(host, file)| {
            let is_owed = file.step == run_state.position() && view.is_alive(host);
            (is_owed && !self.debts.is_passed_over(view, host)).then_some(host)
        })
    }

    /// Whether a lane lacks a first copy, which a host may be writing that has not had to say so yet. In a
    /// lane with a failed disk, the hosts say so before they vote.
    fn awaits_unnamed_writers(&self, view: View) -> bool {
        let run_state = view.run_state;
        let stripes = self.written.get(&in_flight(run_state));
        let is_whole = |rank| stripes.is_some_and(|it| it.is_lane_whole(rank));
        let named = run_state.stored_sums().failed_disks().ranks().filter(|&it| !is_whole(it));
        run_state.sum_handling() == SumHandling::StoreFirstCopy
            && view.now < view.votes().completed_at.unwrap_or(view.now) + reported_within(view)
            && stripes.map_or(0, Stripes::whole_lanes) + named.count()
                < run_state.spec().hosts_per_group as usize
    }

    /// Whether every stripe of the round in flight is on a disk.
    pub fn is_stored(&self, run_state: &RunState) -> bool {
        self.written.get(&in_flight(run_state)).is_some_and(Stripes::is_whole)
    }

    /// Whether two hosts have stored different sums for the round in flight.
    pub fn has_conflict(&self, run_state: &RunState) -> bool {
        self.written.get(&in_flight(run_state)).is_some_and(|it| it.has_conflict)
    }

    /// Whether a disk is still at work on an overdue file of the round in flight.
    pub fn is_being_written(&self, run_state: &RunState) -> bool {
        self.writing.values().any(|it| round_of(it.file) == in_flight(run_state))
    }

    /// A disk that the commit would still wait for at that time.
    pub fn awaited_disk(&self, view: View, at: Now) -> Option<HostId> {
        let round = in_flight(view.run_state);
        match view.run_state.sum_handling() {
            SumHandling::StoreBehind => self.awaited_for_trailing(view, at),
            SumHandling::StoreFirstCopy => {
                self.awaited_writer(view, round, at).or_else(|| self.behind(view, at).next())
            }
            SumHandling::Store if view.run_state.sought_sum().is_none() => {
                self.awaited_for_trailing(view, at).or(self.awaited_writer(view, round, at))
            }
            _ => self.awaited_writer(view, round, at),
        }
    }

    /// Whether the commit would still wait for any disk at that time.
    /// A sync that is not overdue may end at any moment, so its end is not guessed.
    pub fn awaits_disks(&self, view: View, at: Now) -> bool {
        self.awaits_unnamed_writers(view) || self.awaited_disk(view, at).is_some()
    }

    /// Charges the disks that are behind, while the commit waits for nothing else of its sum. Call this
    /// whenever that may have changed.
    pub fn observe_wait(&mut self, view: View) {
        let is_only_wait = view.run_state.sum_handling() == SumHandling::StoreFirstCopy
            && view.votes().is_complete()
            && self.is_stored(view.run_state);
        let most = if is_only_wait { few(view) + 1 } else { 0 };
        let behind = BTreeSet::from_iter(self.behind(view, view.now).take(3 * most));
        self.debts.observe(view, Vec::from_iter(behind));
    }

    /// For how long each of a few disks has held up the step that has just committed.
    pub fn take_disk_waits(&mut self) -> Vec<(HostId, Duration)> {
        Vec::from_iter(std::mem::take(&mut self.debts.waits))
    }

    /// Whether the round in flight must not commit yet, although every participant has voted.
    pub fn delays_commit(&self, view: View) -> bool {
        // A vote shows that its host has reported the step before. Those that have left do not vote.
        let is_unreported = |it: TrailingSum| {
            it.step == view.run_state.position()
                && it.generation != view.run_state.generation()
                && self.written.get(&it.round()).is_none_or(|it| !it.is_whole())
        };
        self.awaits_disks(view, view.now) || self.fresh(view, view.now).is_some_and(is_unreported)
    }

    /// The committed step whose sum the log does not list, while it may yet come to.
    pub fn pending(&self, view: View) -> Option<Step> {
        let trailing = view.run_state.stored_sums().trailing()?;
        (self.fresh(view, view.now).is_some()
            || self.awaited_for_trailing(view, view.now).is_some()
            || self.written.get(&trailing.round()).is_some_and(Stripes::is_whole))
        .then_some(trailing.step)
    }

    /// The sums of the steps up to `until` that are wholly written, and that the log does not list.
    pub fn unlogged(&mut self, run_state: &RunState, until: Step) -> Vec<WrittenSum> {
        self.written
            .retain(|&round, _| round.0 == run_state.position() || is_unlogged(run_state, round));
        let is_due = |round: RoundId| round.0 <= until && is_unlogged(run_state, round);
        let whole = self.written.iter().filter(|it| is_due(*it.0)).filter_map(
            |(&(step, generation), stripes)| {
                let lanes = stripes.lanes()?;
                Some(WrittenSum { step, generation, lanes })
            },
        );
        whole.collect()
    }

    /// Those that get an entry of their own. While steps are short and nobody waits, the next commit
    /// lists the sum that trails, at no cost.
    pub fn due_for_log(&mut self, view: View) -> Vec<WrittenSum> {
        let (run_state, is_wanted) = (view.run_state, view.is_paused() || !self.scripts.is_empty());
        let is_put_off = run_state.sought_sum().is_none()
            && self.fresh(view, view.now).is_some_and(|it| !(is_wanted && self.is_safe(it)));
        let last = run_state.committed();
        let mut sums = self.unlogged(run_state, if is_put_off { last.previous() } else { last });
        sums.retain(|it| (it.step, it.generation) != in_flight(run_state));
        sums
    }

    pub fn on_script_waiting(&mut self, host: HostId, step: Step) {
        self.scripts.insert(host, step);
    }

    /// The scripts whose wait is over, each with the step that it has asked about.
    pub fn take_settled(&mut self, view: View) -> Vec<(HostId, Step)> {
        let pending = self.scripts.first_key_value().and_then(|_| self.pending(view));
        self.scripts.extract_if(.., |_, step| Some(*step) != pending).collect()
    }
}

/// Disks that would miss the deadline in every step get their usual time on top, which is no delay. A step that
/// needs a second round has spent that time already.
fn first_copy_wait(view: View) -> Duration {
    let timing = view.timing();
    let usual = timing.syncs.smallest().min(timing.step.get());
    let is_due = usual > Timeouts::FIRST_COPY_WAIT && timing.round_began_at == timing.step_began_at;
    Timeouts::FIRST_COPY_WAIT + usual * u32::from(is_due)
}

/// A host that is still writing this long after it had the sum has said so.
fn reported_within(view: View) -> Duration {
    view.timeouts().sum_write + view.run_state.spec().heartbeat() * 2
}

/// The keys of a host's late files, from the step `first` to the step `last`.
fn files_of(host: HostId, first: Step, last: Step) -> RangeInclusive<(HostId, Step, Chunk)> {
    let [least, greatest] = [0, u32::MAX].map(|it| Chunk { index: it, of: it });
    (host, first, least)..=(host, last, greatest)
}

fn in_flight(run_state: &RunState) -> RoundId {
    (run_state.position().next(), run_state.generation())
}

fn round_of(file: SumFile) -> RoundId {
    (file.step, file.generation)
}

/// Whether the round is in flight or has lately been settled, and the log lists no sum for it.
fn is_unlogged(run_state: &RunState, round @ (step, generation): RoundId) -> bool {
    let sums = run_state.stored_sums();
    round == in_flight(run_state)
        || sums.trailing().is_some_and(|it| it.round() == round)
        || sums.get(step).is_none()
            && step > sums.retired()
            && run_state.recent_record(step, generation).is_some()
}

#[cfg(test)]
mod tests {
    use spareline_protocol::{Chunk, Rank, StoredSumsMode};

    use super::*;
    use crate::{
        leader::testing::{Cluster, NOW},
        run_state::Entry,
    };

    /// Whether the step in flight is logged as stored, if ranks 1 and 2 have written it and there are
    /// these reports on rank 0: by whom, which of one stripe, and with which checksum.
    fn is_stored(reports: &[(&str, u32, u32)]) -> bool {
        let (cluster, mut tracker) = (Cluster::new(), SumWrites::default());
        let (step, generation) = (Step(2), cluster.run_state.generation());
        let others = [(1, ("g0r1", 0, 0)), (2, ("g0r2", 0, 0))];
        for (rank, (slot, index, checksum)) in reports.iter().map(|&it| (0, it)).chain(others) {
            let file =
                SumFile { step, generation, rank: Rank(rank), stripe: Chunk { index, of: 1 } };
            let view = cluster.leader.view(NOW, &cluster.run_state);
            tracker.on_report(view, cluster.host(slot), &SumReport::Written { file, checksum });
        }
        !tracker.unlogged(&cluster.run_state, step).is_empty()
    }

    #[test]
    fn a_sum_is_logged_only_on_the_word_of_its_own_lane_and_if_its_writers_agree() {
        assert!(is_stored(&[("g0r0", 0, 7), ("g1r0", 0, 7)]));
        assert!(!is_stored(&[("g0r0", 0, 7), ("g1r0", 0, 8)]));
        assert!(!is_stored(&[("g0r1", 0, 7)]));
        assert!(!is_stored(&[("g0r0", 1, 7)]));
    }

    /// A host does not report the sync of an aborted round's file, so its silence shows no hang.
    #[test]
    fn a_disk_gets_a_new_wait_if_its_last_file_was_that_of_an_aborted_round() {
        for is_aborted in [false, true] {
            let (mut cluster, mut tracker) = (Cluster::new(), SumWrites::default());
            let mut spec = cluster.run_state.spec().clone();
            spec.stored_sums = StoredSumsMode::Sync;
            cluster.append(Entry::Amend(spec, <_>::default()));
            cluster.commit();
            let mut is_awaited = |cluster: &Cluster, now| {
                let (run_state, stripe) = (&cluster.run_state, Chunk { index: 0, of: 1 });
                let (step, generation) = (run_state.position().next(), run_state.generation());
                let file = SumFile { step, generation, rank: Rank(0), stripe };
                let view = cluster.leader.view(now, run_state);
                tracker.on_report(view, cluster.host("g0r0"), &SumReport::Writing(file));
                tracker.delays_commit(view)
            };
            assert!(is_awaited(&cluster, NOW));
            if is_aborted {
                cluster.evict(&[7], None);
            }
            cluster.commit();
            assert_eq!(is_awaited(&cluster, NOW + Timeouts::FIRST_COPY_WAIT), is_aborted);
        }
    }
}
