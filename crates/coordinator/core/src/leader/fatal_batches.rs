//! Batches whose exception ends the process, so that no other group can be asked to check them.
//!
//! A device-side assert does that, and so does any exception in a `for` loop or a sharded model.
//! The group's next hosts would die of the same batch for ever. So it is skipped once no machine
//! has taken part in all of its failures. One rank can hand garbage to another, so the ranks that
//! survive count too, and spares take their slots after the second failure.
//!
//! A new leader starts with no reports.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use spareline_protocol::{GroupId, GroupSet, HostId, ScriptActivity, ScriptError, Step};

use super::detector::{Severity, Suspicion};
use crate::run_state::{Cause, Change, Fault, RunState};

#[derive(Default)]
pub(super) struct FatalBatches {
    /// With whom each host last trained. When a report comes, spares may have the slots already.
    teams: BTreeMap<HostId, Arc<Team>>,
    /// For each group, the latest of its batches that has ended a process.
    fatal: BTreeMap<GroupId, Fatal>,
}

/// The hosts of a group, from when it enters the participants until one of them leaves.
struct Team {
    hosts: Vec<HostId>,
    first_batch: u64,
    /// The last committed step when it began.
    since: Step,
}

struct Fatal {
    batch: u64,
    origin: String,
    /// The team of the first report, and the last committed step at the time. A process may take
    /// longer to exit than its successor takes to fail.
    first: (Arc<Team>, Step),
    latest: Arc<Team>,
    /// The places that were in every team that has failed. See [`place_of`].
    suspects: BTreeSet<u32>,
    /// Whether another team has failed too, and an outage of all groups does not explain that.
    recurs: bool,
    /// Whether it is not merely that new processes lack something.
    is_the_batchs: bool,
}

impl FatalBatches {
    pub fn new(run_state: &RunState) -> Self {
        let mut batches = Self::default();
        batches.note_teams(run_state, run_state.participants());
        batches
    }

    pub fn on_applied(&mut self, run_state: &RunState, changes: &[Change]) {
        let mut changed = GroupSet::default();
        for change in changes {
            match *change {
                Change::Participants { ref entered, .. } => changed.extend(entered.iter()),
                Change::Assigned { host, .. } => {
                    changed.extend(run_state.assignments().host(host).slot().map(|it| it.group));
                }
                // The data or the script may have been repaired.
                Change::Resumed | Change::Reopened | Change::ScriptEdited => self.fatal.clear(),
                _ => {}
            }
        }
        self.note_teams(run_state, &changed);
    }

    fn note_teams(&mut self, run_state: &RunState, groups: &GroupSet) {
        for group in groups.iter().filter(|&it| run_state.participants().contains(it)) {
            let hosts = run_state.assignments().members(group).iter().flatten().copied().collect();
            let (first_batch, since) = (run_state.next_batch(group), run_state.committed());
            let team = Arc::new(Team { hosts, first_batch, since });
            self.teams.extend(team.hosts.iter().map(|&host| (host, team.clone())));
        }
    }

    pub fn note(&mut self, run_state: &RunState, error: &ScriptError) {
        let ScriptActivity::Pass { group, batch, is_caught: false } = error.during else { return };
        let team = run_state.assignments().named(&error.host).and_then(|it| self.teams.get(&it));
        let Some(team) = team.filter(|_| is_next(run_state, group, batch)) else { return };
        // An assert shows in whichever call comes next.
        let is_assert = error.message.contains("device-side assert");
        let origin = if is_assert { "assert" } else { &error.origin };
        // Without a line there was no exception, as when a handler of SIGTERM exits.
        if !is_assert && !origin.contains(':') {
            return;
        }
        let places = BTreeSet::from_iter(team.hosts.iter().map(|&it| place_of(run_state, it)));
        // The other ranks may raise something else when one has gone.
        let stands = |it: &Fatal| it.batch == batch && (it.origin == origin || !is_assert);
        let earlier = self.fatal.remove(&group).filter(stands);
        let fatal = self.fatal.entry(group).or_insert(earlier.unwrap_or_else(|| Fatal {
            batch,
            origin: origin.into(),
            first: (team.clone(), run_state.committed()),
            latest: team.clone(),
            suspects: places.clone(),
            recurs: false,
            is_the_batchs: is_assert,
        }));
        if fatal.origin == origin {
            let (first, reported_at) = &fatal.first;
            fatal.suspects.retain(|it| places.contains(it));
            fatal.recurs |= !Arc::ptr_eq(first, team) && (is_assert || team.since > *reported_at);
            fatal.is_the_batchs |= team.first_batch < batch;
            fatal.latest = team.clone();
        }
    }

    /// The groups whose next batches are to be skipped.
    pub fn proven(&self, run_state: &RunState) -> impl Iterator<Item = GroupId> {
        self.recurring(run_state).filter(|(_, it)| it.suspects.is_empty()).map(|(group, _)| group)
    }

    /// Has spares take the slots of hosts that could still be the cause. This blames nobody. A slot
    /// changes hands once for each failure, because the spare may be of the same machine.
    pub fn wants_spares(&self, run_state: &RunState) -> impl Iterator<Item = Suspicion> {
        let hosts = self.recurring(run_state).flat_map(move |(group, fatal)| {
            let members = fatal.latest.hosts.iter().zip(run_state.assignments().members(group));
            let stayed = members.filter(|&(&then, &now)| now == Some(then)).map(|it| it.0);
            stayed.filter(move |&&host| fatal.suspects.contains(&place_of(run_state, host)))
        });
        hosts.map(|&host| Suspicion {
            fault: Fault::new(host, Cause::Hung),
            severity: Severity::Failed,
        })
    }

    fn recurring(&self, run_state: &RunState) -> impl Iterator<Item = (GroupId, &Fatal)> {
        let all = self.fatal.iter().map(|(&group, fatal)| (group, fatal));
        all.filter(|&(group, it)| {
            it.recurs && it.is_the_batchs && is_next(run_state, group, it.batch)
        })
    }
}

fn is_next(run_state: &RunState, group: GroupId, batch: u64) -> bool {
    group.0 < run_state.spec().groups && run_state.next_batch(group) == batch
}

/// Its machine. In a run on one machine, another host is as far away as the work can go.
fn place_of(run_state: &RunState, host: HostId) -> u32 {
    let assignments = run_state.assignments();
    if assignments.machine_count() > 1 { assignments.host(host).machine.0 } else { host.0 }
}

#[cfg(test)]
mod tests {
    use spareline_protocol::{LogId, Rank, Slot};

    use super::*;
    use crate::{
        leader::testing::{Cluster, identity},
        placement::Move,
        run_state::{Entry, Membership},
    };

    const GROUP: GroupId = GroupId(7);
    const ASSERT: &str = "AcceleratorError: CUDA error: device-side assert triggered";

    /// Has these hosts train as the group, which begins with h21, h22 and h23.
    fn train_with(run_state: &mut RunState, batches: &mut FatalBatches, hosts: [u32; 3]) {
        let to = |(host, rank)| Move { host, slot: Slot { group: GROUP, rank: Rank(rank) } };
        let mut moves = Vec::from_iter(hosts.map(HostId).into_iter().zip(0..).map(to));
        moves.retain(|to| run_state.assignments().holder(to.slot) != Some(to.host));
        let participants = run_state.spec().group_ids().collect();
        let membership = Membership { participants, moves, ..Membership::default() };
        let entry = Entry::Reconfigure { generation: run_state.generation(), membership };
        let log_id = LogId { term: 1, index: run_state.log_id().index + 1 };
        let changes = run_state.apply(log_id, entry);
        batches.on_applied(run_state, &changes);
    }

    #[test]
    #[rustfmt::skip]
    fn a_batch_is_skipped_only_if_no_machine_and_no_outage_explains_its_failures() {
        // Each team is followed by the host that reports. h27 is on the machine of h21.
        type Row = (&'static str, &'static str, bool, bool, &'static [([u32; 3], u32)], bool, &'static [u32]);
        let rows: &[Row] = &[
            ("other machines", ASSERT, false, false, &[([24, 25, 26], 24)], true, &[]),
            ("a late report of the first failure", ASSERT, true, true, &[([24, 25, 26], 22)], false, &[]),
            ("a mate that has stayed", ASSERT, true, true, &[([24, 25, 23], 24)], false, &[23]),
            ("until it has gone too", ASSERT, true, true, &[([24, 25, 23], 24), ([21, 25, 26], 21)], true, &[]),
            ("another host of the machine", ASSERT, true, true, &[([27, 25, 26], 27)], false, &[27]),
            ("an exception", "KeyError", true, true, &[([24, 25, 26], 24)], true, &[]),
            ("an outage", "OSError", true, false, &[([24, 25, 26], 24)], false, &[]),
            ("only new processes raise", "NameError", false, true, &[([24, 25, 26], 24)], false, &[]),
        ];
        for &(name, message, has_trained, commits, later, is_proven, suspects) in rows {
            let mut cluster = Cluster::new();
            let mut hosts = Vec::from_iter((24..28).map(identity));
            hosts[3].machine = "m21".into();
            cluster.append(Entry::Join { hosts, model: None });
            let mut batches = FatalBatches::new(&cluster.run_state);
            if has_trained {
                cluster.commit();
            }
            for &(team, host) in [([21, 22, 23], 21)].iter().chain(later) {
                train_with(&mut cluster.run_state, &mut batches, team);
                cluster.evict(&[GROUP.0], None);
                let batch = cluster.run_state.next_batch(GROUP);
                let error = ScriptError {
                    origin: "train_step:7".into(),
                    message: message.into(),
                    may_be_machine: true,
                    during: ScriptActivity::Pass { group: GROUP, batch, is_caught: false },
                    block: None,
                    host: format!("h{host}"),
                    machine: String::new(),
                };
                batches.note(&cluster.run_state, &error);
                if commits {
                    cluster.commit();
                }
            }
            let found = Vec::from_iter(batches.wants_spares(&cluster.run_state).map(|it| it.fault.host.0));
            assert_eq!((batches.proven(&cluster.run_state).count() == 1, &found[..]), (is_proven, suspects), "{name}");
        }
    }
}
