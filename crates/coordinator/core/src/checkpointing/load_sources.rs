//! Which hosts have been told where the shards of the checkpoint that is being restored are.

use std::collections::{BTreeMap, BTreeSet};

use spareline_protocol::{CheckpointCommand, HostId, Peer, Rank, RestoreId, Shard, Source, Step};

use super::{CheckpointAction, ClusterView, HostView};

/// The shard locations that have been sent to hosts for the current restore.
#[derive(Default)]
pub struct LoadSources {
    /// The restore and the checkpoint that they are for.
    pub target: Option<(RestoreId, Step)>,
    pub lanes: BTreeMap<Rank, LaneSources>,
}

/// Each shard of a slice, with the hosts to ask for it.
pub type Holders = Vec<(Shard, Vec<(HostId, Peer)>)>;

#[derive(Default)]
pub struct LaneSources {
    pub holders: Holders,
    pub told: BTreeSet<HostId>,
}

impl LoadSources {
    pub fn forget(&mut self, host: HostId) {
        self.lanes.values_mut().for_each(|lane| _ = lane.told.remove(&host));
    }

    pub fn set_target(&mut self, restore: RestoreId, step: Step) {
        if self.target.replace((restore, step)) != Some((restore, step)) {
            self.lanes.clear();
        }
    }

    /// Sends the shard locations to each host that needs a state and does not have the current
    /// list.
    pub fn send(
        &mut self,
        restore: RestoreId,
        cluster: &ClusterView,
        actions: &mut Vec<CheckpointAction>,
    ) {
        for (host, view) in cluster.living() {
            let rank = view.target_slot().filter(|_| view.needs_state).map(|slot| slot.rank);
            let Some(lane) = rank.and_then(|rank| self.lanes.get_mut(&rank)) else {
                continue;
            };
            if lane.told.insert(host) {
                let sources = lane.holders.iter().map(|(shard, holders)| Source {
                    shard: *shard,
                    holders: nearest_first(cluster, host, view, holders),
                });
                actions.push(CheckpointAction::Tell(
                    host,
                    CheckpointCommand::Load { restore, sources: sources.collect() },
                ));
                // A host keeps only the latest list, so it must be told again if it returns to a
                // former rank.
                let others = self.lanes.iter_mut().filter(|(other, _)| Some(**other) != rank);
                others.for_each(|(_, lane)| _ = lane.told.remove(&host));
            }
        }
    }
}

/// Orders the holders: the host itself, then its domain, then the rest. Equally near holders are
/// rotated by group, to spread the load.
fn nearest_first(
    cluster: &ClusterView,
    host: HostId,
    view: &HostView,
    holders: &[(HostId, Peer)],
) -> Vec<Peer> {
    let mut holders = holders.to_vec();
    let turn = view.slot.map_or(0, |slot| slot.group.index());
    let first = turn.checked_rem(holders.len()).unwrap_or(0);
    holders.rotate_left(first);
    holders.sort_by_key(|&(holder, _)| {
        (holder != host, cluster.host(holder).is_none_or(|other| other.domain != view.domain))
    });
    holders.into_iter().map(|(_, peer)| peer).collect()
}
