//! Which hosts have been told where the shards of the checkpoint that is being restored are.

use std::collections::BTreeMap;

use spareline_protocol::{
    CheckpointCommand, DomainId, HostId, Peer, Rank, RestoreId, Shard, Source, Step,
};

use super::{CheckpointAction, ClusterView, HostView};

/// One call of [`LoadSources::send`] visits hosts and lists shards up to this number in all.
const WORK_MAX: usize = 50_000;

/// The shard locations that have been sent to hosts for the current restore.
#[derive(Default)]
pub struct LoadSources {
    /// The restore and the checkpoint that they are for.
    target: Option<(RestoreId, Step)>,
    /// Each lane's list, with a number that no other list has had.
    lanes: BTreeMap<Rank, (u64, Holders)>,
    last_number: u64,
    /// By host, the number of the list that it has. A host keeps only the latest.
    told: Vec<u64>,
    /// The host with which the next call goes on.
    next: usize,
    /// Whether the last call has stopped short of the last host.
    pub is_unfinished: bool,
}

/// Each shard of a slice, with the hosts to ask for it.
pub type Holders = Vec<(Shard, Vec<(DomainId, Peer)>)>;

impl LoadSources {
    pub fn forget(&mut self, host: HostId) {
        self.told.get_mut(host.index()).into_iter().for_each(|number| *number = 0);
    }

    pub fn set_target(&mut self, restore: RestoreId, step: Step) {
        if self.target.replace((restore, step)) != Some((restore, step)) {
            self.lanes.clear();
        }
    }

    pub fn has_lane(&self, rank: Rank) -> bool {
        self.lanes.contains_key(&rank)
    }

    pub fn set_lane(&mut self, rank: Rank, holders: Holders) {
        if self.lanes.get(&rank).is_none_or(|(_, known)| *known != holders) {
            self.last_number += 1;
            self.lanes.insert(rank, (self.last_number, holders));
        }
    }

    /// Sends the shard locations to the next hosts that need a state and lack the current list.
    pub fn send(&mut self, cluster: &ClusterView, actions: &mut Vec<CheckpointAction>) {
        let Some((restore, _)) = self.target else { return };
        self.told.resize(cluster.hosts.count(), 0);
        // Hosts that share no domain with a holder get one of a few lists.
        let (mut work, mut lists) = (0, BTreeMap::new());
        while self.next < self.told.len() && work < WORK_MAX {
            let host = HostId(self.next as u32);
            let view = cluster.hosts.get(host);
            let slot = view.target_slot().filter(|_| view.alive && view.needs_state);
            if let Some((number, lane)) = slot.and_then(|slot| self.lanes.get(&slot.rank))
                && std::mem::replace(&mut self.told[self.next], *number) != *number
            {
                let is_near = lane.iter().flat_map(|it| &it.1).any(|it| it.0 == view.domain);
                let turns = lane.iter().map(|it| it.1.len()).fold(1, usize::max);
                let turn = view.slot.map_or(0, |slot| slot.group.index() % turns);
                let list = || {
                    work += lane.len();
                    let sources = lane.iter().map(|(shard, holders)| Source {
                        shard: *shard,
                        holders: nearest_first(&view, turn, holders),
                    });
                    (Vec::new(), CheckpointCommand::Load { restore, sources: sources.collect() })
                };
                lists
                    .entry((*number, turn, is_near.then_some(host)))
                    .or_insert_with(list)
                    .0
                    .push(host);
            }
            (self.next, work) = (self.next + 1, work + 1);
        }
        actions
            .extend(lists.into_values().map(|(hosts, it)| CheckpointAction::TellEach(hosts, it)));
        self.is_unfinished = self.next < self.told.len();
        if !self.is_unfinished {
            self.next = 0;
        }
    }
}

/// Orders the holders: the host itself, then its domain, then the rest. Equally near holders are
/// rotated by group, to spread the load.
fn nearest_first(view: &HostView, turn: usize, holders: &[(DomainId, Peer)]) -> Vec<Peer> {
    let mut holders = holders.to_vec();

    let first = turn.checked_rem(holders.len()).unwrap_or(0);
    holders.rotate_left(first);
    holders.sort_by_key(|&(domain, peer)| (peer != view.peer, domain != view.domain));
    holders.into_iter().map(|(_, peer)| peer).collect()
}
