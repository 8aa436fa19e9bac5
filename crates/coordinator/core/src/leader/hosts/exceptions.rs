//! The few hosts that are not simply at work. A decision that starts from these lists, and not from
//! all hosts, costs no more in a large run than in a small one.

use std::collections::BTreeSet;

use spareline_protocol::HostId;

use super::View;
use crate::run_state::{CordonedBy, Phase};

impl<'a> View<'a> {
    /// Every host that is not [alive](Self::is_alive).
    pub(crate) fn absent_hosts(self) -> impl Iterator<Item = HostId> + use<'a> {
        self.all_speakers()
            .chain(self.behind_silent_leads())
            .filter(move |&host| !self.is_alive(host))
    }

    /// The hosts whose sessions go through no lead.
    pub(crate) fn without_lead(self) -> impl Iterator<Item = HostId> + use<'a> {
        self.all_speakers().filter(move |&host| !self.session(host).relayed)
    }

    /// Whether the host is to hand over its slot, because it is leaving or cordoned.
    pub(crate) fn is_unwanted(&self, host: HostId) -> bool {
        self.is_leaving(host) || self.run_state.assignments().host(host).cordon.is_some()
    }

    /// Whether a cordon keeps the host from getting a slot. No health check keeps a run paused.
    pub(crate) fn is_kept_out(&self, host: HostId) -> bool {
        self.run_state.assignments().host(host).cordon.is_some_and(|by| {
            by == CordonedBy::Operator || !self.is_paused() || self.run_state.phase() == Phase::Held
        })
    }

    /// The hosts that [are leaving](Self::is_leaving), and have not been dismissed yet.
    pub(crate) fn leavers(self) -> BTreeSet<HostId> {
        let drained = self.run_state.assignments().drained().iter().copied();
        let hosts = self.signalled().chain(drained);
        hosts.filter(|&host| self.is_leaving(host) && !self.is_dismissed(host)).collect()
    }
}
