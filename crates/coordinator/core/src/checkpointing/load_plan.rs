//! Which hosts have been told where the shards of the checkpoint that is being restored are.

use std::collections::{BTreeMap, BTreeSet};

use spareline_protocol::{CheckpointCommand, HostId, Peer, Rank, RestoreId, Shard, Source, Step};

use super::{CheckpointAction, ClusterView, HostView};

/// What has been said in the present restore.
#[derive(Default)]
pub struct LoadPlan {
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

impl LoadPlan {
    pub fn forget(&mut self, host: HostId) {
        self.lanes.values_mut().for_each(|lane| _ = lane.told.remove(&host));
    }

    pub fn set_target(&mut self, restore: RestoreId, step: Step) {
        if self.target.replace((restore, step)) != Some((restore, step)) {
            self.lanes.clear();
        }
    }

    /// Tells the hosts that need a state what they have not been told.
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
                // A host remembers only its last directions, and may yet return to a former rank.
                let others = self.lanes.iter_mut().filter(|(other, _)| Some(**other) != rank);
                others.for_each(|(_, lane)| _ = lane.told.remove(&host));
            }
        }
    }
}

/// The host itself, then its domain. Equally near holders take turns, to share the load.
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
