//! How long commits wait for a disk that is a step behind.
//!
//! A commit needs only one copy of each stripe. But a disk holds at most two unsynced files, so one that is
//! never waited for would skip files after each hiccup, and those steps would not be durable. So a commit
//! waits for the last step's other copies, for up to `sum_write_s` from the start of its step.
//!
//! One disk must not set the pace in that way. The time for which a few disks alone hold up commits is their
//! *debt*. A disk whose debt exceeds `sum_write_s` is no longer waited for, and loses its stripe.
//! That takes two other disks of its lane which are as far apart. Without them no step would be durable.
//!
//! A step that is longer than `sum_write_s` waits for no further copy, so there a slow disk runs up no debt. It
//! skips a file now and then instead, and loses its stripe for such a *relapse*.

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{Generation, HostId, Now, Slot, Step, SumReport};

use crate::{leader::View, run_state::Spread};

/// The least number of steps between two saves for sums that never had all of their copies.
pub(super) const STEPS_BETWEEN_SAVES: u64 = 20;
/// A debt shrinks by the time that passes, divided by this. So noise never adds up to the limit.
const FORGIVENESS_DIVISOR: u32 = 10;
/// If more than one disk in this many is behind, the disks are slow alike, and no other would do better.
const FEW_DIVISOR: usize = 4;

/// The latest file that a disk has refused.
#[derive(Clone, Copy, Debug)]
struct Refusal {
    step: Step,
    /// Whether the disk has written a later one.
    has_recovered: bool,
    /// Whether it had recovered from a recent refusal before.
    is_relapse: bool,
}

impl Refusal {
    /// Skipped copies that are closer together than this would have the run save without a pause.
    fn is_recent(self, at: Step) -> bool {
        at.0 <= self.step.0 + STEPS_BETWEEN_SAVES
    }
}

#[derive(Debug, Default)]
pub(super) struct DiskDebts {
    refusals: BTreeMap<HostId, Refusal>,
    /// When each host's debt will have been forgiven.
    cleared_at: BTreeMap<HostId, Now>,
    /// The few hosts that alone have held up this round since that time.
    open: Option<((Step, Generation), Now, Vec<HostId>)>,
    /// Each host's share of those waits, since the last commit.
    pub waits: BTreeMap<HostId, Duration>,
}

impl DiskDebts {
    pub fn on_report(&mut self, host: HostId, report: &SumReport) {
        match (report, self.refusals.get_mut(&host)) {
            (SumReport::Written { file, .. }, Some(it)) => it.has_recovered |= file.step >= it.step,
            (&SumReport::NotWritten(step, _), former) => {
                let is_relapse = former
                    .is_some_and(|it| it.is_recent(step) && (it.has_recovered || it.is_relapse));
                self.refusals.insert(host, Refusal { step, has_recovered: false, is_relapse });
            }
            _ => {}
        }
    }

    /// From now on the commit waits only for the disks of the hosts `behind`, or for none of them.
    pub fn observe(&mut self, view: View, behind: Vec<HostId>) {
        let View { now, run_state, .. } = view;
        let round = (run_state.position(), run_state.generation());
        if let Some((_, since, hosts)) = self.open.take().filter(|it| it.0 == round) {
            self.cleared_at.retain(|_, at| *at > since);
            for &host in &hosts {
                *self.waits.entry(host).or_default() +=
                    now.saturating_sub(since) / hosts.len() as u32;
                *self.cleared_at.entry(host).or_insert(since) +=
                    now.saturating_sub(since) * FORGIVENESS_DIVISOR;
            }
        }
        self.open = (1..=few(view)).contains(&behind.len()).then_some((round, now, behind));
    }

    /// Whether commits no longer wait for the host's disk.
    pub fn is_passed_over(&self, view: View, host: HostId) -> bool {
        let is_overdrawn = self.is_overdrawn(view, host);
        let Some(slot) = view.run_state.assignments().host(host).slot() else {
            return is_overdrawn;
        };
        (is_overdrawn || view.run_state.stored_sums().failed_disks().contains(slot))
            && self.can_be_spared(view, slot)
    }

    /// The hosts whose debts cost them their stripes.
    pub fn overdrawn(&self, view: View) -> impl Iterator<Item = HostId> {
        let debtors = self.cleared_at.keys().copied();
        debtors.filter(move |&it| self.is_overdrawn(view, it) && self.is_passed_over(view, it))
    }

    fn is_overdrawn(&self, view: View, host: HostId) -> bool {
        let limit = view.timeouts().sum_write * FORGIVENESS_DIVISOR;
        self.cleared_at.get(&host).is_some_and(|&at| at > view.now + limit)
    }

    /// The participants that have lately had a relapse, and whose stripes others can take.
    pub fn relapsed(&self, view: View) -> impl Iterator<Item = Slot> {
        let run_state = view.run_state;
        self.refusals.iter().filter_map(move |(&host, it)| {
            let slot = run_state.assignments().host(host).slot()?;
            let counts = it.is_relapse && it.is_recent(run_state.position());
            (counts && view.participates(host) && self.can_be_spared(view, slot)).then_some(slot)
        })
    }

    /// Whether the lane's other sound disks can keep two copies as far apart as the whole lane could.
    fn can_be_spared(&self, view: View, slot: Slot) -> bool {
        let run_state = view.run_state;
        let lane = run_state.participants().iter().map(|group| Slot { group, ..slot });
        let lane = lane.filter_map(|it| Some((it, run_state.assignments().holder(it)?)));
        let is_refusing = |it: &Refusal| !it.has_recovered && it.is_recent(run_state.position());
        let others = lane.clone().filter(|&(other, host)| {
            other != slot
                && !run_state.stored_sums().failed_disks().contains(other)
                && !self.refusals.get(&host).is_some_and(is_refusing)
        });
        let site = |(_, host)| run_state.site(host);
        others.clone().nth(1).is_some() && Spread::of(1, lane.map(site)).is_met_by(others.map(site))
    }
}

/// The most disks that can be behind and still count as slower than the rest.
pub(super) fn few(view: View) -> usize {
    let run_state = view.run_state;
    (run_state.participants().len() * run_state.spec().hosts_per_group as usize / FEW_DIVISOR)
        .max(1)
}
