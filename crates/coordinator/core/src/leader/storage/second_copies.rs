//! How long commits wait for a disk that is a step behind.
//!
//! A commit needs only one copy of each stripe. But a disk holds at most two unsynced files, so one that is
//! never waited for would skip files after each hiccup, and those steps would not be durable. So a commit
//! waits for the last step's other copies, for up to `sum_write_s` from the start of its step.
//!
//! One disk must not set the pace in that way. The time for which a few disks alone hold up commits is their
//! *debt*. A disk whose debt exceeds `sum_write_s` is no longer waited for, and loses its stripe.

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{Generation, HostId, Now, Step};

use crate::leader::View;

/// A debt shrinks by the time that passes, divided by this. So noise never adds up to the limit.
const FORGIVENESS_DIVISOR: u32 = 10;
/// If more than one disk in this many is behind, the disks are slow alike, and no other would do better.
const FEW_DIVISOR: usize = 4;

#[derive(Debug, Default)]
pub(super) struct DiskDebts {
    /// When each host's debt will have been forgiven.
    cleared_at: BTreeMap<HostId, Now>,
    /// The few hosts that alone have held up this round since that time.
    open: Option<((Step, Generation), Now, Vec<HostId>)>,
    /// Each host's share of those waits, since the last commit.
    pub waits: BTreeMap<HostId, Duration>,
}

impl DiskDebts {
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

    pub fn is_overdrawn(&self, view: View, host: HostId) -> bool {
        let limit = view.timeouts().sum_write * FORGIVENESS_DIVISOR;
        self.cleared_at.get(&host).is_some_and(|&at| at > view.now + limit)
    }

    pub fn overdrawn(&self, view: View) -> impl Iterator<Item = HostId> {
        self.cleared_at.keys().copied().filter(move |&host| self.is_overdrawn(view, host))
    }
}

/// The most disks that can be behind and still count as slower than the rest.
pub(super) fn few(view: View) -> usize {
    let run_state = view.run_state;
    (run_state.participants().len() * run_state.spec().hosts_per_group as usize / FEW_DIVISOR)
        .max(1)
}
