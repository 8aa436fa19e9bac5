//! Decides when checkpoints stop waiting for a domain or a machine that is away.

use super::{CheckpointManager, ClusterView, HostView};
use crate::run_state::{CatalogEntry, Site, Spread};

impl CheckpointManager {
    /// Logs which hosts are gone, whenever that changes how far apart copies can be.
    pub(super) fn note_gone_hosts(&mut self, cluster: &ClusterView) {
        let limit = cluster.timeouts().absence_in_stop();
        let logged = |view: HostView| view.logged_site(cluster.catalog);
        let is_gone = |view: HostView| {
            // The run has replaced a host that has no slot, or never needed it.
            let limit = if view.slot.is_some() { limit } else { limit / 2 };
            !view.alive && !view.dismissed && (view.absent_for >= limit || logged(view).is_gone)
        };
        if cluster.catalog.gone().is_empty() && !cluster.unusual().any(|(_, view)| is_gone(view)) {
            return;
        }
        let (ranks, hosts) =
            (cluster.spec.hosts_per_group, || cluster.hosts().map(|(_, view)| view));
        let found = hosts().map(|view| Site { is_gone: is_gone(view), ..logged(view) });
        let is_back = |view: HostView| view.alive && logged(view).is_gone;
        if (Spread::of(ranks, found) != Spread::of(ranks, hosts().map(logged))
            || !cluster.catalog.gone().is_empty() && hosts().any(is_back))
            && !self.proposals.is_noting_gone()
        {
            let gone = hosts().filter(|&view| is_gone(view)).map(|view| view.peer.incarnation);
            self.proposals.add(CatalogEntry::Gone(gone.collect()));
        }
    }
}
