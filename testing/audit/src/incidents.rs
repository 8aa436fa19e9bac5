//! What each fault cost, and which evictions had no fault behind them.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::Range,
};

use serde::Serialize;

use crate::{
    log::Log,
    record::{Fault, Group, Kind, Record, Slot, Step},
    run::Run,
    timeline::{Timeline, median},
};

/// How many commits may pass before a fault shows. A group that has already voted is still in the
/// next commit, and a bit that flips just after a host's check of its state shows one step later
/// still.
const COMMITS_TO_NOTICE: usize = 3;

/// One fault and its consequences.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Incident {
    /// Seconds after the first commit.
    pub at_s: f64,
    /// The action, and what it struck: `kill host`, `pause coordinator`, `kill hosts of 6 groups`.
    pub kind: String,
    pub nodes: Vec<String>,
    pub slots: Vec<String>,
    pub groups: Vec<Group>,
    /// How long it was left in force. `None` if it was never undone.
    pub lasted_s: Option<f64>,
    /// The reason that the leader gave for fencing the group.
    pub diagnosis: Option<String>,
    /// The checkpoint that the run fell back to.
    pub restored_to: Option<Step>,
    /// The longest stall between the fault and the first commit without the group.
    pub stall_s: f64,
    /// The cost in seconds of the whole cluster: stalls, plus the affected groups' fraction of the
    /// steps that they missed. Faults that overlap split the cost.
    pub lost_s: f64,
    /// `None` if no group was struck, or one never came back.
    pub full_strength_s: Option<f64>,
    /// The gaps between commits in which the run reacted to the fault.
    #[serde(skip)]
    pub(crate) onset: Range<usize>,
    /// For each struck group, the commits that it missed.
    #[serde(skip)]
    absences: Vec<(Group, Range<usize>)>,
}

/// The incidents of one kind.
#[derive(Clone, Debug, Serialize)]
pub struct FaultKind {
    pub kind: String,
    pub count: usize,
    pub stall_s: Option<Spread>,
    pub lost_s: Option<Spread>,
    pub full_strength_s: Option<Spread>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Spread {
    pub median: f64,
    pub worst: f64,
}

/// A group that left the participant set.
#[derive(Clone, Debug, Serialize)]
pub struct Eviction {
    pub at_s: f64,
    /// The first step without it.
    pub step: Step,
    pub group: Group,
    pub diagnosis: Option<String>,
}

/// The incident of each fault, in the order of `faults.jsonl`.
pub fn incidents(run: &Run, record: &Record, log: &Log, timeline: &Timeline) -> Vec<Incident> {
    let faults = record.faults.as_deref().unwrap_or_default();
    let coordinators = record.coordinators();
    let fences = Fences::new(record);
    let incident = |fault: &Fault| {
        let slots = struck_slots(record, fault);
        let groups: BTreeSet<Group> = slots.iter().map(|slot| slot.group).collect();
        let mut incident = Incident {
            at_s: fault.t - timeline.start_t,
            kind: kind(fault, slots.len(), groups.len(), &coordinators),
            nodes: fault.nodes.clone(),
            slots: slots.iter().map(Slot::to_string).collect(),
            groups: groups.into_iter().collect(),
            lasted_s: fault.undone_t.map(|undone_t| undone_t - fault.t),
            ..Incident::default()
        };
        incident.follow(fault, faults, timeline);
        incident.explain(fault, log, timeline, &fences);
        incident
    };
    let mut incidents: Vec<_> = faults.iter().map(incident).collect();
    share_costs(&mut incidents, run, timeline);
    incidents
}

/// The slots that a fault hit, from the drill's record or else from the hosts' histories.
fn struck_slots(record: &Record, fault: &Fault) -> BTreeSet<Slot> {
    if let Some(slots) = &fault.slots {
        return slots.iter().filter_map(|name| Slot::parse(name)).collect();
    }
    let histories = fault.nodes.iter().filter_map(|node| record.history(node));
    let before = histories.map(|history| history.assigned().take_while(|(at, _)| at.t <= fault.t));
    before.filter_map(|events| events.last()?.1).collect()
}

fn kind(fault: &Fault, slots: usize, groups: usize, coordinators: &[&str]) -> String {
    let struck = coordinators.iter().filter(|name| fault.struck(name)).count();
    let target = match (struck, slots, groups) {
        _ if fault.nodes.is_empty() => return fault.action.clone(),
        (0, 0, _) => "spare".to_owned(),
        (0, 1, _) => "host".to_owned(),
        (0, _, 1) => "hosts of a group".to_owned(),
        (0, _, _) => format!("hosts of {groups} groups"),
        (1, 0, _) => match fault.target.as_str() {
            Some(role @ ("leader" | "follower")) => role.to_owned(),
            _ => "coordinator".to_owned(),
        },
        (_, 0, _) => "coordinators".to_owned(),
        _ => "hosts and coordinators".to_owned(),
    };
    format!("{} {target}", fault.action)
}

impl Incident {
    /// Finds when the struck groups left and when they were back.
    fn follow(&mut self, fault: &Fault, faults: &[Fault], timeline: &Timeline) {
        let commits = &timeline.commits;
        let first = timeline.first_after(fault.t);
        let mut noticed_by = first + COMMITS_TO_NOTICE;
        if fault.action == "slow" {
            // A straggler is tolerated for a while, and may be evicted at any time before it
            // recovers.
            noticed_by +=
                timeline.first_after(fault.undone_t.unwrap_or(f64::MAX)).saturating_sub(first);
        }
        let resumed = first + usize::from(was_in_flight(first, faults, timeline));
        let (mut settled, mut back) = (resumed, resumed);
        for &group in &self.groups {
            let lists = |at: &usize| commits[*at].groups.contains(&group);
            let Some(left) = (first..noticed_by.min(commits.len())).find(|at| !lists(at)) else {
                continue;
            };
            let returned = (left..commits.len()).find(lists).unwrap_or(commits.len());
            (settled, back) = (settled.max(left), back.max(returned));
            self.absences.push((group, left..returned));
        }
        self.onset = first.saturating_sub(1)..settled.min(commits.len());
        self.stall_s = self.onset.clone().map(|gap| timeline.stall_s(gap)).fold(0.0, f64::max);
        let back = commits.get(back).filter(|_| !self.groups.is_empty());
        self.full_strength_s = back.map(|commit| commit.t - fault.t);
    }

    fn explain(&mut self, fault: &Fault, log: &Log, timeline: &Timeline, fences: &Fences) {
        let Some(last_gap) = self.onset.clone().last() else { return };
        let during = fault.t..timeline.span(last_gap).1;
        self.diagnosis = self.groups.iter().find_map(|&group| fences.why(group, &during));
        let restore = log.restores.iter().rfind(|restore| during.contains(&restore.seen.t));
        self.restored_to = restore.map(|restore| restore.step);
    }

    fn missed(&self) -> impl Iterator<Item = (Group, usize)> {
        self.absences.iter().flat_map(|(group, commits)| commits.clone().map(|at| (*group, at)))
    }
}

/// Whether the commit just after a fault was already under way, so that the stall came after it. A
/// stall that contains another fault is attributed to that one.
fn was_in_flight(commit: usize, faults: &[Fault], timeline: &Timeline) -> bool {
    let stalled = |gap| timeline.stall_s(gap) > timeline.median_gap_s;
    commit < timeline.commits.len()
        && stalled(commit)
        && !commit.checked_sub(1).is_some_and(stalled)
        && !faults.iter().any(|fault| timeline.first_after(fault.t) == commit + 1)
}

fn share_costs(incidents: &mut [Incident], run: &Run, timeline: &Timeline) {
    let (mut in_gap, mut in_absence) = (HashMap::new(), HashMap::new());
    for incident in incidents.iter() {
        incident.onset.clone().for_each(|gap| *in_gap.entry(gap).or_insert(0.0) += 1.0);
        incident.missed().for_each(|missed| *in_absence.entry(missed).or_insert(0.0) += 1.0);
    }
    let share_s = timeline.median_gap_s / f64::from(run.groups);
    for incident in incidents {
        let stalls = incident.onset.clone().map(|gap| timeline.stall_s(gap) / in_gap[&gap]);
        let absences = incident.missed().map(|missed| share_s / in_absence[&missed]);
        incident.lost_s = stalls.chain(absences).fold(0.0, |sum, lost_s| sum + lost_s);
    }
}

pub fn by_kind(incidents: &[Incident]) -> Vec<FaultKind> {
    let mut kinds: BTreeMap<&str, Vec<&Incident>> = BTreeMap::new();
    for incident in incidents {
        kinds.entry(&incident.kind).or_default().push(incident);
    }
    let summary = |(kind, incidents): (&str, Vec<&Incident>)| {
        let spread = |figure: fn(&Incident) -> Option<f64>| {
            let values: Vec<f64> = incidents.iter().filter_map(|it| figure(it)).collect();
            let worst = values.iter().copied().reduce(f64::max)?;
            Some(Spread { median: median(values)?, worst })
        };
        FaultKind {
            kind: kind.to_owned(),
            count: incidents.len(),
            stall_s: spread(|incident| Some(incident.stall_s)),
            lost_s: spread(|incident| Some(incident.lost_s)),
            full_strength_s: spread(|incident| incident.full_strength_s),
        }
    };
    kinds.into_iter().map(summary).collect()
}

/// The evictions that no recorded fault accounts for.
pub fn unexplained(record: &Record, timeline: &Timeline, incidents: &[Incident]) -> Vec<Eviction> {
    let faults = record.faults.as_deref().unwrap_or_default();
    let fences = Fences::new(record);
    let mut evictions = Vec::new();
    for (gap, pair) in timeline.commits.windows(2).enumerate() {
        let (from_t, to_t) = timeline.span(gap);
        for &group in
            pair[0].groups.iter().filter(|group| pair[1].groups.binary_search(group).is_err())
        {
            let explains = |(incident, fault): (&Incident, &Fault)| {
                // A cut link has two ends, and a host that stays faulty may be evicted again.
                let cut = fault.action == "isolate" && !incident.groups.is_empty();
                let lasts = fault.undone_t.is_some() && fault.overlaps(from_t, to_t);
                incident.missed().any(|missed| missed == (group, gap + 1))
                    || (cut && incident.onset.contains(&gap))
                    || (lasts && incident.groups.contains(&group))
            };
            if !incidents.iter().zip(faults).any(explains) {
                let (at_s, step) = (to_t - timeline.start_t, pair[1].step);
                evictions.push(Eviction {
                    at_s,
                    step,
                    group,
                    diagnosis: fences.why(group, &(from_t..to_t)),
                });
            }
        }
    }
    evictions
}

/// The reasons that coordinators gave for fencing each group, with their times.
struct Fences(HashMap<Group, Vec<(f64, String)>>);

impl Fences {
    fn new(record: &Record) -> Fences {
        let mut fences: HashMap<Group, Vec<_>> = HashMap::new();
        for (_, event) in record.events() {
            let Kind::Fenced { groups, host, why } = &event.kind else { continue };
            let why = host.as_ref().map_or_else(|| why.clone(), |host| format!("{host}: {why}"));
            for &group in groups {
                fences.entry(group).or_default().push((event.t, why.clone()));
            }
        }
        Fences(fences)
    }

    fn why(&self, group: Group, during: &Range<f64>) -> Option<String> {
        let fences = self.0.get(&group)?.iter().filter(|(t, _)| during.contains(t));
        fences.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, why)| why.clone())
    }
}
