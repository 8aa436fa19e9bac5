//! Keeps the hosts of each lane told of each other, and of where their stored sums are.
//!
//! Every host of a lane gets the same list, so each is made and encoded once. A lane is visited only if it
//! has changed, or if one of its hosts is new.

use spareline_protocol::{HostId, LaneChange, Notice, Rank, Slot};

use super::context::Context;

/// More would keep a large run's leader from its heartbeats.
const HOSTS_PER_WAKE_MAX: usize = 8192;

/// Whether lanes wait for [`tell_some`]. In a pause they may change with every host that arrives.
pub(super) fn are_held_back(cx: &Context) -> bool {
    cx.view().is_paused() && (cx.run_state.is_loading() || are_many(cx))
}

/// Whether one wake cannot send all lanes.
pub(super) fn are_many(cx: &Context) -> bool {
    cx.run_state.spec().slot_count() > HOSTS_PER_WAKE_MAX
}

fn lanes_per_wake(cx: &Context) -> usize {
    HOSTS_PER_WAKE_MAX / cx.run_state.spec().groups as usize + 1
}

/// Call this for a host whose slot or session may be new.
pub(super) fn note_host(cx: &mut Context, host: HostId) {
    let assignments = cx.run_state.assignments();
    match assignments.host(host).role.target_slot() {
        None => cx.hosts.told(host).lane = 0,
        Some(Slot { rank, .. }) if cx.hosts[host].told.lane != assignments.lane_version(rank) => {
            cx.hosts.sent_lanes[rank.index()].is_owed = true
        }
        Some(_) => {}
    }
}

pub(super) fn tell_all(cx: &mut Context) {
    cx.run_state.spec().ranks().for_each(|rank| _ = tell(cx, rank));
}

/// Sends one batch of the lanes that were held back, and returns whether all have been sent.
pub(super) fn tell_some(cx: &mut Context) -> bool {
    let batch = lanes_per_wake(cx);
    cx.run_state.spec().ranks().filter(|&rank| tell(cx, rank)).take(batch).count() < batch
}

/// Sends a lane to those of its hosts that lack it. Returns whether any could.
fn tell(cx: &mut Context, rank: Rank) -> bool {
    let (assignments, sent) = (cx.run_state.assignments(), &mut cx.hosts.sent_lanes[rank.index()]);
    let version = assignments.lane_version(rank);
    if sent.lane.version != version {
        let lane = assignments.lane(rank);
        sent.is_owed = true;
        (sent.change, sent.lane) = (LaneChange::between(&sent.lane, &lane), lane);
    }
    if !std::mem::take(&mut sent.is_owed) {
        return false;
    }
    let (change, mut behind, mut others) = (sent.change.clone(), Vec::new(), Vec::new());
    let replacements = assignments.replacements().iter().filter(|(slot, _)| slot.rank == rank);
    for host in assignments.lane_hosts(rank).chain(replacements.map(|(_, &host)| host)) {
        match std::mem::replace(&mut cx.hosts.told(host).lane, version) {
            told if told == version => {}
            told if change.as_ref().is_some_and(|it| it.from == told) => behind.push(host),
            _ => others.push(host),
        }
    }
    if let Some(change) = change {
        cx.tell_each(behind, Notice::LaneChange(change));
    }
    cx.tell_each(others, Notice::Lane(cx.hosts.sent_lanes[rank.index()].lane.clone()));
    true
}

/// During a replay, keeps the participants told of where their lanes' stored sums are.
pub(super) fn tell_sum_sources(cx: &mut Context) {
    let (run_state, mut left) = (cx.run_state, lanes_per_wake(cx));
    for rank in
        run_state.spec().ranks().take_while(|_| run_state.position() < run_state.committed())
    {
        let version = cx.storage.sums.version(rank);
        let sent = (version, run_state.generation());
        if cx.hosts.sent_lanes[rank.index()].sum_sources.replace(sent) == Some(sent) {
            continue;
        }
        let holder = |group| run_state.assignments().holder(Slot { group, rank });
        let mut hosts = Vec::from_iter(run_state.participants().iter().filter_map(holder));
        hosts.retain(|&it| {
            cx.hosts.told(it).sum_sources.replace((rank, version)) != Some((rank, version))
        });
        if !hosts.is_empty() {
            cx.tell_each(hosts, cx.storage.sums.sources(rank));
        }
        left -= 1;
        if left == 0 {
            // The hosts that have not been told yet must not make the leader give up the sum.
            cx.storage.sums.reset_wait();
            return cx.clock.wake_by(cx.clock.time());
        }
    }
}
