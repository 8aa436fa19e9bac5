//! Which hosts one commit has waited for, in which phase, and for how long.
//!
//! Groups wait for each other twice in a step: in the exchange, for the last gradient, and in the commit, for
//! the last vote. At each point a group is compared with the median group, so that what all share counts
//! against nobody. The first delay is that of the rank whose own work was furthest above its peers', since
//! the others were only blocked. The second is that of the rank which voted last.

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{GroupId, GroupSet, HostId, Rank, Slot, StepPhase, StepTimes};

use super::sections;
use crate::{
    leader::hosts::{timing::median, votes::Votes},
    run_state::RunState,
};

/// How late one host was in one step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Delay {
    /// The host.
    pub host: HostId,
    /// The phase in which it took most beyond its peers.
    pub phase: StepPhase,
    /// The seconds by which its group came after the median group. It is negative for an early one.
    pub late_s: f64,
    /// Its share of the commit's delay. While several groups are late, each bears an equal part of the wait.
    pub cost: Duration,
    /// How much sooner the step would have committed if only this host had been on time.
    pub alone: Duration,
    /// The part of `cost` that another machine in its slot might not have had.
    pub of_machine: Duration,
}

/// The phases whose length depends on a host's machine. The others depend on its role: an evaluation falls
/// to whichever group is first, a snapshot to the hosts that save, and some hosts get the sum before others.
const OF_MACHINE: [StepPhase; 6] = {
    use StepPhase::{Checks, Collectives, Disk, Load, Pass, Update};
    [Update, Load, Pass, Collectives, Checks, Disk]
};

/// So many of the latest groups are compared rank by rank behind their leads.
const LATE_GROUPS_MAX: usize = 8;

/// What one commit has waited for.
pub(crate) struct Delays {
    /// The groups that were compared: those with the most work.
    pub groups: GroupSet,
    /// By how much their work may still have differed.
    pub unevenness: Duration,
    /// From the previous commit to this one.
    pub took: Duration,
    pub delays: Vec<Delay>,
}

impl Delay {
    /// A wait for this host and no other.
    pub(super) fn of(host: HostId, phase: StepPhase, time: Duration) -> Self {
        Self { host, phase, late_s: time.as_secs_f64(), cost: time, alone: time, of_machine: time }
    }
}

/// When a group came to a point of the step, and the rank that it had waited for.
#[derive(Clone, Copy)]
struct Arrival<'a> {
    at: Duration,
    slot: Slot,
    times: &'a StepTimes,
    /// Those of the ranks that it is compared with.
    usual: &'a StepTimes,
}

/// The delays of these groups of a step that has committed, early ones included.
pub(crate) fn find(run_state: &RunState, votes: &Votes, groups: &GroupSet) -> Vec<Delay> {
    use StepPhase::{
        Checks, Collectives, Disk, Exchange, HeldUp, Load, Pass, Script, Snapshot, Standby, Update,
    };
    let slot = |group, rank: Rank| Slot { group, rank };
    let before = [Snapshot, Update, Script, Load, Checks, Collectives, Pass];
    // The stages of a pipeline differ, so each rank is compared with its like in the other groups.
    let mut lanes = BTreeMap::<Rank, Vec<&StepTimes>>::new();
    for (lane, _, times) in groups.iter().flat_map(|group| votes.busy_ranks(group)) {
        lanes.entry(lane).or_default().push(times);
    }
    let usual = lanes.into_iter().map(|(lane, times)| (lane, medians(&times, &before)));
    let usual = BTreeMap::from_iter(usual);
    let gradient = |group: GroupId| {
        let own = |times: &StepTimes| times.total(&StepPhase::OWN).as_micros() as i64;
        let excess = |&(lane, _, times): &_| own(times) - own(&usual[&lane]);
        let (lane, rank, times) = votes.busy_ranks(group).max_by_key(excess)?;
        let ends = votes.busy_ranks(group).map(|(.., it)| it.took().saturating_sub(it.get(HeldUp)));
        Some(Arrival { at: ends.max()?, slot: slot(group, rank), times, usual: &usual[&lane] })
    };
    let mut delays = share_out(run_state, groups.iter().filter_map(gradient).collect(), &before);
    if run_state.spec().uses_relays() {
        look_into_sections(run_state, votes, &mut delays);
    }

    // A slow link delays all groups alike, so only a receiver can name its sender.
    let senders = run_state.spec().ranks().filter_map(|it| votes.laggard(it));
    if let Some((slot, lag)) = senders.max_by_key(|it| it.1)
        && groups.contains(slot.group)
        && let Some(host) = run_state.assignments().holder(slot)
    {
        let of_group = |it: &&Delay| {
            run_state.assignments().host(it.host).slot().map(|it| it.group) == Some(slot.group)
        };
        let explained = delays.iter().find(of_group).map_or(Duration::ZERO, |it| it.alone);
        delays.extend(lag.checked_sub(explained).map(|it| Delay::of(host, Exchange, it)));
    }
    let last_voter = |group| {
        let ranks = votes.sections_of(group).map(|it| &it.times.last_voter);
        Some((group, ranks.max_by_key(|it| it.1.until_end_of(Standby))?))
    };
    let (voters, after) =
        (Vec::from_iter(groups.iter().filter_map(last_voter)), [Disk, Standby, Exchange]);
    let usual = &medians(&Vec::from_iter(voters.iter().map(|(_, it)| &it.1)), &after);
    let arrivals = voters.into_iter().map(|(group, (rank, times))| Arrival {
        at: times.until_end_of(Standby),
        slot: slot(group, *rank),
        times,
        usual,
    });
    delays.extend(share_out(run_state, arrivals.collect(), &after));
    delays
}

/// Gives each delay to the rank whose work was furthest above its peers'. `delays` has the latest group last.
fn look_into_sections(run_state: &RunState, votes: &Votes, delays: &mut [Delay]) {
    let slot_of = |delay: &Delay| run_state.assignments().host(delay.host).slot();
    let on_time = delays.iter().rev().filter(|it| it.cost.is_zero()).filter_map(slot_of);
    let usual = sections::usual_work(votes, on_time.map(|it| it.group));
    let is_of_machine = |it: &&mut Delay| !it.cost.is_zero() && OF_MACHINE.contains(&it.phase);
    for delay in delays.iter_mut().rev().take(LATE_GROUPS_MAX).filter(is_of_machine) {
        if let Some((slot, phase)) =
            slot_of(delay).and_then(|it| sections::other_culprit(votes, &usual, it))
            && let Some(host) = run_state.assignments().holder(slot)
        {
            (delay.host, delay.phase) = (host, phase);
        }
    }
}

fn medians(times: &[&StepTimes], phases: &[StepPhase]) -> StepTimes {
    let usual = |&phase| (phase, median(times.iter().map(|it| it.get(phase))).unwrap_or_default());
    phases.iter().map(usual).collect()
}

/// What the median disk has taken, of those that have synced a part of the sum.
pub(super) fn usual_sync(votes: &Votes) -> Option<Duration> {
    let syncs = votes.sections().map(|it| it.times.mean.get(StepPhase::Sync));
    median(syncs.filter(|it| !it.is_zero()))
}

/// Only some hosts of a lane may store a part of the sum, and some a larger one. So a wait for a disk is its
/// machine's only beyond twice what the disks that write usually take.
pub(super) fn excuse_usual_syncs(usual: Option<Duration>, delays: &mut [Delay]) {
    let usual = usual.map_or(Duration::MAX, |it| it * 2);
    for it in delays.iter_mut().filter(|it| matches!(it.phase, StepPhase::Disk | StepPhase::Sync)) {
        it.of_machine = it.of_machine.saturating_sub(usual);
    }
}

/// Divides the time from the median arrival to the last. One of `phases` explains each arrival.
fn share_out(run_state: &RunState, mut arrivals: Vec<Arrival>, phases: &[StepPhase]) -> Vec<Delay> {
    arrivals.sort_unstable_by_key(|it| (it.at, it.slot));
    let Some(middle) = median(arrivals.iter().map(|it| it.at)) else { return Vec::new() };
    let (mut cost, mut previous_at) = (Duration::ZERO, middle);
    let delay = |(nth, &Arrival { at, slot, times, usual }): (usize, &Arrival)| {
        let (gap, awaited) = (at.saturating_sub(previous_at), arrivals.len() - nth);
        (cost, previous_at) = (cost + gap / awaited as u32, at.max(previous_at));
        let excess = |&phase: &_| times.get(phase).saturating_sub(usual.get(phase));
        // Once its own disk has synced, a host waits only for the copy that it has sent to another.
        let of_machine = |phase| match (phase, times.get(StepPhase::Sync)) {
            (&StepPhase::Disk, sync) if !sync.is_zero() => excess(phase).min(sync),
            _ => excess(phase),
        };
        Some(Delay {
            host: run_state.assignments().holder(slot)?,
            phase: phases.iter().copied().max_by_key(excess)?,
            late_s: at.as_secs_f64() - middle.as_secs_f64(),
            cost,
            of_machine: cost
                .min(phases.iter().filter(|it| OF_MACHINE.contains(it)).map(of_machine).sum()),
            alone: if awaited == 1 { gap } else { Duration::ZERO },
        })
    };
    arrivals.iter().enumerate().filter_map(delay).collect()
}

#[cfg(test)]
mod tests {
    use spareline_protocol::{Digest, Vote};

    use super::*;
    use crate::leader::testing::{Cluster, ms};

    /// The first rank of each group has most to do, and still has when the last one of g1 is slow.
    #[test]
    fn the_delay_of_an_uneven_pipeline_is_that_of_the_stage_which_is_slower_than_its_peers() {
        [false, true].into_iter().for_each(check_uneven_pipeline);
    }

    fn check_uneven_pipeline(has_leads: bool) {
        use StepPhase::{Collectives, Pass};
        let cluster = Cluster::with_relays(has_leads);
        let (run_state, slow) = (&cluster.run_state, "g1r2".parse().unwrap());
        let mut votes = Votes::new(run_state);
        for slot in run_state.spec().slots() {
            let pass = if slot.rank == Rank(0) { 800 } else { 400 } + 200 * u64::from(slot == slow);
            let whole = if slot.group == GroupId(1) { 1200 } else { 1000 };
            let times = StepTimes::from_iter([(Pass, ms(pass)), (Collectives, ms(whole - pass))]);
            let vote = Vote {
                generation: run_state.generation(),
                step: run_state.position().next(),
                digest: Digest(0),
                norm_squared: 0.0,
                summary: None,
                loss: None,
                times,
                waited: None,
                stop_asked_in: None,
                has_transferred: false,
                later_sums: 0,
                is_sum_partial: false,
            };
            votes.record(slot, vote);
        }
        let delays = find(run_state, &votes, run_state.participants());
        let blamed = delays.iter().filter(|it| !it.of_machine.is_zero());
        assert_eq!(
            Vec::from_iter(blamed.map(|it| (it.host, it.phase, it.of_machine))),
            [(cluster.host("g1r2"), Pass, ms(200))]
        );
    }

    #[test]
    fn late_groups_share_the_wait_and_only_the_last_has_a_part_of_it_alone() {
        use StepPhase::{Load, Pass};
        let cluster = Cluster::new();
        let times = [(0, 90), (0, 100), (0, 100), (60, 100), (0, 200)]
            .map(|(load, pass)| StepTimes::from_iter([(Load, ms(load)), (Pass, ms(pass))]));
        let usual = medians(&times.each_ref(), &[Load, Pass]);
        let arrivals = (0..).map(GroupId).zip(&times).map(|(group, times)| Arrival {
            at: times.took(),
            slot: Slot { group, rank: Rank(1) },
            times,
            usual: &usual,
        });
        let delays = share_out(&cluster.run_state, arrivals.collect(), &[Load, Pass]);
        let late = delays.iter().filter(|it| !it.cost.is_zero());
        assert_eq!(
            Vec::from_iter(late.map(|it| (it.host, it.phase, it.cost, it.alone))),
            [
                (cluster.host("g3r1"), Load, ms(30), ms(0)),
                (cluster.host("g4r1"), Pass, ms(70), ms(40))
            ]
        );
        assert!(delays[0].late_s < 0.0);
    }
}
