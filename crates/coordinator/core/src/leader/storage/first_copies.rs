//! How keepers are getting on with the sums of lanes whose own disks have all failed.

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{Generation, HostId, Now, Rank, SumFile, SumReport};

use crate::leader::View;

/// An aborted copy is taken to have left the link once nothing of it has arrived for this long.
const LINK_CLEAR_AFTER: Duration = Duration::from_secs(8);

#[derive(Debug, Default)]
pub(super) struct FirstCopies {
    /// The copies that are not synced yet, and when each last made progress.
    under_way: BTreeMap<(HostId, SumFile), Now>,
    /// Until then, the round's copies may be queued behind those of an aborted round.
    link_busy_until: Now,
    /// The latest keeper that has synced a stripe of each lane.
    taken: BTreeMap<Rank, (HostId, Generation)>,
    refused: BTreeMap<HostId, Generation>,
}

impl FirstCopies {
    pub fn on_report(&mut self, view: View, host: HostId, report: &SumReport) {
        match *report {
            SumReport::Writing(file) if is_first_copy(view, host, file) => {
                self.under_way.retain(|&(_, it), _| is_in_flight(view, it));
                if is_in_flight(view, file) {
                    self.under_way.insert((host, file), view.now);
                } else {
                    self.link_busy_until = view.now + LINK_CLEAR_AFTER;
                }
            }
            SumReport::Written { file, .. } if is_first_copy(view, host, file) => {
                self.under_way.remove(&(host, file));
                self.taken.insert(file.rank, (host, file.generation));
            }
            SumReport::NotWritten(step, _) => {
                self.under_way.retain(|&(keeper, file), _| (keeper, file.step) != (host, step));
                self.refused.insert(host, view.run_state.generation());
            }
            _ => {}
        }
    }

    /// The live keepers that owe a copy of the round in flight, each with its latest progress.
    pub fn owing(&self, view: View) -> impl Iterator<Item = (HostId, Now)> {
        self.under_way.iter().filter_map(move |(&(host, file), &at)| {
            (is_in_flight(view, file) && view.is_alive(host)).then_some((host, at))
        })
    }

    /// Whether a copy may yet arrive. Its blocks leave only when the sum is whole, as it was at `voted_at`.
    pub fn is_awaited(&self, view: View, voted_at: Now, patience: Duration) -> bool {
        view.now < self.link_busy_until
            || self.owing(view).any(|(_, at)| view.now < at.max(voted_at) + patience)
    }

    /// A keeper that has taken a stripe of the lane in this generation or the last, and refused none.
    pub fn proven_keeper(&self, view: View, rank: Rank) -> Option<HostId> {
        let &(host, generation) = self.taken.get(&rank)?;
        let is_recent = generation.0 + 1 >= view.run_state.generation().0;
        (is_recent && self.refused.get(&host) != Some(&generation)).then_some(host)
    }
}

/// Whether the host has the file as a keeper, for a step that has no other disk for it.
pub(super) fn is_first_copy(view: View, host: HostId, file: SumFile) -> bool {
    let run_state = view.run_state;
    let rank = || run_state.assignments().host(host).slot().map(|it| it.rank);
    run_state.stored_sums().failed_disks().covers(file.rank, run_state.participants())
        && !view.is_paused()
        && run_state.awaits_own_sum()
        && run_state.sought_sum().is_none()
        && file.step == run_state.position().next()
        && !(view.participates(host) && rank() == Some(file.rank))
}

fn is_in_flight(view: View, file: SumFile) -> bool {
    (file.step, file.generation) == (view.run_state.position().next(), view.run_state.generation())
}
