//! Decides when each fault strikes, whom, and when it is undone.
//!
//! All times here count from the first commit.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    rc::Rc,
    time::Duration,
};

use spareline_node::Moment;

use crate::{
    aim::{Aim, ClusterView},
    disk::Backups,
    inject::{FaultTargets, InjectedFault},
    layout::NodeId,
    scenario::{Action, Fault, Target},
    schedule::ScheduledFault,
    stage::Stage,
};

/// When a fault's targets exchange no gradients themselves, this many other hosts are watched.
const STAND_INS_MAX: usize = 8;
const BACKUP_GAP_MIN: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Director {
    /// The faults that have yet to strike, soonest first.
    pending: VecDeque<Pending>,
    /// The faults that have struck and are not undone, by id.
    in_force: BTreeMap<usize, InjectedFault>,
    struck: usize,
    pub skipped_draws: u64,
    /// Each storm whose faults have waited for a moment, and whether that moment ever came.
    storms: Vec<(Rc<Fault>, bool)>,
    /// What has struck or been undone since the caller last emptied this.
    pub news: Vec<InjectedFault>,
}

struct Pending {
    scheduled: ScheduledFault,
    /// The nodes whose report of the moment triggers the fault.
    watchers: BTreeSet<NodeId>,
    /// Whether its moment has come, even if the fault then lacked a target.
    has_aimed: bool,
    backups: Backups,
}

impl Director {
    pub fn new(scheduled_faults: Vec<ScheduledFault>) -> Self {
        let pending = |scheduled| Pending {
            scheduled,
            watchers: BTreeSet::new(),
            has_aimed: false,
            backups: Backups::default(),
        };
        Self { pending: scheduled_faults.into_iter().map(pending).collect(), ..Self::default() }
    }

    /// The first time after `now` at which a fault is due or is to be undone.
    pub fn next_after(&self, now: Duration) -> Option<Duration> {
        let due = self.pending.iter().map(|pending| pending.scheduled.due).find(|&due| due > now);
        self.in_force.values().filter_map(|strike| strike.until).chain(due).min()
    }

    /// From when on some fault waits for a resync, and from when on for a restore.
    pub fn awaited_recoveries(&self) -> BTreeMap<Moment, Duration> {
        let latest_first = self.pending.iter().rev().map(|pending| &pending.scheduled);
        let awaited =
            latest_first.filter_map(|scheduled| Some((scheduled.fault.moment()?, scheduled.due)));
        awaited.filter(|(moment, _)| matches!(moment, Moment::Resync | Moment::Restore)).collect()
    }

    pub fn has_faults_in_force(&self) -> bool {
        !self.in_force.is_empty()
    }

    /// Whether some fault has come due after `since`, by `now`.
    pub fn comes_due(&self, since: Option<Duration>, now: Duration) -> bool {
        let due = self.pending.iter().map(|pending| pending.scheduled.due);
        due.take_while(|&due| due <= now).any(|due| Some(due) > since)
    }

    /// Does all that is due, and arms the moments that faults now wait for.
    pub fn advance(
        &mut self,
        now: Duration,
        stage: &mut Stage,
        cluster_view: &ClusterView,
    ) -> anyhow::Result<()> {
        self.undo(stage, |strike| strike.until.is_some_and(|until| until <= now))?;
        self.back_up(now, stage)?;
        self.visit_due(now, stage, |pending, stage| {
            let fault = &pending.scheduled.fault;
            let Some(moment) = fault.moment() else {
                let miss = if fault.is_storm() { Verdict::Skip } else { Verdict::Wait };
                return aim(&pending.scheduled, stage, cluster_view)
                    .map_or(miss, Verdict::InjectedFault);
            };
            if pending.scheduled.expires.is_some_and(|expires| expires < now) {
                return Verdict::Skip;
            }
            pending.watchers = watchers(&pending.scheduled, moment, stage, cluster_view);
            pending.has_aimed |= pending.watchers.is_empty();
            Verdict::Wait
        })
    }

    /// `node` has reached `moment` and is blocked there. Injects every fault that waits for that.
    pub fn on_moment(
        &mut self,
        now: Duration,
        (node, moment): (NodeId, Moment),
        stage: &mut Stage,
        cluster_view: &ClusterView,
    ) -> anyhow::Result<()> {
        self.visit_due(now, stage, |pending, stage| {
            let is_awaited = pending.scheduled.fault.moment() == Some(moment)
                && pending.watchers.contains(&node);
            pending.has_aimed |= is_awaited;
            let order = is_awaited.then(|| aim(&pending.scheduled, stage, cluster_view)).flatten();
            order.map_or(Verdict::Wait, Verdict::InjectedFault)
        })
    }

    fn visit_due(
        &mut self,
        now: Duration,
        stage: &mut Stage,
        mut decide: impl FnMut(&mut Pending, &Stage) -> Verdict,
    ) -> anyhow::Result<()> {
        let (mut armed, mut between_steps) = (BTreeSet::new(), false);
        let mut nth = 0;
        while let Some(pending) = self.pending.get_mut(nth).filter(|it| it.scheduled.due <= now) {
            let (verdict, fault) = (decide(pending, stage), Rc::clone(&pending.scheduled.fault));
            let has_aimed = pending.has_aimed;
            match verdict {
                Verdict::Wait => {
                    let watchers = pending.watchers.iter();
                    armed.extend(watchers.filter_map(|&node| Some((node, fault.moment()?))));
                    between_steps |= fault.moment() == Some(Moment::Commit)
                        && matches!(fault.action, Action::Nan | Action::Miscompute);
                    nth += 1;
                    continue;
                }
                Verdict::Skip => self.skipped_draws += 1,
                Verdict::InjectedFault(order) => {
                    let Pending { scheduled, backups, .. } = pending;
                    let strike =
                        InjectedFault::inflict(self.struck, scheduled, order, backups, now, stage)?;
                    if fault.action.can_be_undone() {
                        self.in_force.insert(self.struck, strike.clone());
                    }
                    self.news.push(strike);
                    self.struck += 1;
                }
            }
            self.pending.remove(nth);
            self.note_draw(&fault, has_aimed);
        }
        stage.arm(armed, between_steps);
        Ok(())
    }

    fn note_draw(&mut self, fault: &Rc<Fault>, has_aimed: bool) {
        match self.storms.iter_mut().find(|(storm, _)| Rc::ptr_eq(storm, fault)) {
            Some((_, ever)) => *ever |= has_aimed,
            None if fault.is_storm() && fault.when.is_some() => {
                self.storms.push((Rc::clone(fault), has_aimed));
            }
            None => {}
        }
    }

    /// The schedule says when an old disk is needed, so folders are copied only then. A fault
    /// that waits for a moment may strike at any time, and gets a fresh copy every so often.
    fn back_up(&mut self, now: Duration, stage: &Stage) -> anyhow::Result<()> {
        for Pending { scheduled, backups, .. } in &mut self.pending {
            let Some(age) = scheduled.fault.disk_age() else { continue };
            let next = match backups.latest() {
                None => scheduled.due.saturating_sub(age),
                Some(latest) if scheduled.fault.moment().is_some() => {
                    latest + BACKUP_GAP_MIN.max(age / 8)
                }
                Some(_) => continue,
            };
            if next <= now {
                let layout = &stage.layout;
                let may_strike = |node, target: &Target| match layout.is_host(node) {
                    true => target.can_be_host(),
                    false => target.can_be_coordinator(),
                };
                let at_risk =
                    |&node: &NodeId| scheduled.fault.targets.iter().any(|it| may_strike(node, it));
                let names = layout.nodes().filter(at_risk).map(|node| layout.name(node));
                backups.take(&stage.record, names, now, age)?;
            }
        }
        Ok(())
    }

    pub fn undo(
        &mut self,
        stage: &mut Stage,
        is_over: impl Fn(&InjectedFault) -> bool,
    ) -> anyhow::Result<()> {
        for (_, strike) in self.in_force.extract_if(.., |_, strike| is_over(strike)) {
            self.news.push(strike.undo(stage)?);
        }
        Ok(())
    }

    /// Stops injecting faults. Returns a failure for each fault that never struck.
    pub fn close(&mut self, now: Duration, stage: &mut Stage) -> Vec<String> {
        stage.arm(BTreeSet::new(), false);
        let mut failures = Vec::new();
        for Pending { scheduled: ScheduledFault { fault, due, .. }, has_aimed, .. } in
            std::mem::take(&mut self.pending)
        {
            if !fault.is_storm() {
                let why = match fault.moment() {
                    _ if due > now => "the run ended first".to_owned(),
                    Some(moment) => format!("no {moment} came while its target was there"),
                    None => "it found no target".to_owned(),
                };
                failures.push(format!("`{fault}` at {} s never struck: {why}", due.as_secs_f64()));
            } else if due <= now {
                self.skipped_draws += 1;
                self.note_draw(&fault, has_aimed);
            }
        }
        for (storm, _) in self.storms.iter().filter(|(_, ever)| !ever) {
            failures.push(format!("the storm of `{storm}` never struck: its moment never came"));
        }
        failures
    }
}

enum Verdict {
    InjectedFault(FaultTargets),
    Wait,
    Skip,
}

fn aim(
    scheduled: &ScheduledFault,
    stage: &Stage,
    cluster_view: &ClusterView,
) -> Option<FaultTargets> {
    let (fault, layout) = (&scheduled.fault, &*stage.layout);
    let fitness = |node| stage.fitness(node, fault.action);
    let skew = fault.skew.unwrap_or(0.0);
    let aim = Aim { layout, cluster_view, fitness: &fitness, seed: scheduled.seed, skew };
    let nodes = aim.at(&fault.targets, &BTreeSet::new())?;
    let fitness = |node| stage.fitness(node, Action::StoreDown);
    let others = Aim { fitness: &fitness, skew: 0.0, ..aim }.at(&fault.from, &nodes)?;
    Some(FaultTargets {
        slots: nodes
            .iter()
            .filter_map(|node| cluster_view.assigned_slots.get(node).copied())
            .collect(),
        from: (!fault.from.is_empty()).then(|| others.difference(&nodes).copied().collect()),
        nodes: nodes.into_iter().collect(),
    })
}

/// The nodes that should report the moment for this fault.
fn watchers(
    scheduled: &ScheduledFault,
    moment: Moment,
    stage: &Stage,
    cluster_view: &ClusterView,
) -> BTreeSet<NodeId> {
    let layout = &stage.layout;
    // A resync or a restore comes with changes that the cluster view may not show yet, so every
    // host reports it. The other moments recur, and reporting them would delay every step while the
    // target is missing.
    if matches!(moment, Moment::Resync | Moment::Restore) {
        return layout.hosts().collect();
    }
    let Some(order) = aim(scheduled, stage, cluster_view) else { return BTreeSet::new() };
    match moment {
        Moment::Commit => layout.coordinators().collect(),
        Moment::Exchange => {
            // Prefer the target's own report: if it is paused with frames unsent, it sends stale
            // ones on waking.
            let own: BTreeSet<_> = order
                .nodes
                .into_iter()
                .filter(|node| cluster_view.training.contains(node))
                .collect();
            let stand_ins = cluster_view.training.iter().copied().take(STAND_INS_MAX);
            if own.is_empty() { stand_ins.collect() } else { own }
        }
        _ => layout.hosts().collect(),
    }
}
