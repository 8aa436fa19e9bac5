//! An operator's changes of plan: when each is refused, and what it does to the run state.

use spareline_protocol::{
    Ending, GroupId, GroupSet, PlanChange, PlanEvent, PlanEventKind, Rank, Refusal, Rewind,
    RunSpec, Settings, SettingsVersion, Step,
};

use super::{Change, Role, RunState};

/// A resize may ask for this many groups beyond those that the run has hosts for. Every group costs
/// the leader time, so a mistyped number must not get into the log.
const GROUPS_WITHOUT_HOSTS_MAX: u32 = 64;

impl RunState {
    /// The changes of plan that have taken effect, oldest first.
    pub fn plan_events(&self) -> &[PlanEvent] {
        &self.plan.events
    }

    /// The number of groups of a resize that has not taken effect yet.
    pub fn wanted_groups(&self) -> Option<u32> {
        self.plan.wanted_groups
    }

    /// Every version of the script's settings, oldest first.
    pub fn settings_versions(&self) -> &[SettingsVersion] {
        &self.plan.settings
    }

    /// The settings that the hosts of a rank must have now, once one of them has reported any.
    pub fn settings(&self, rank: Rank) -> Option<&Settings> {
        self.plan.settings.last()?.of(rank)
    }

    /// Whether a replay has arrived at steps that a rewind has abandoned, and must skip them.
    pub fn is_before_abandoned_steps(&self) -> bool {
        self.steps.rewinds().resumes_at(self.position) != self.position
    }

    /// Says why the change cannot be made now, if it cannot.
    pub fn check_plan_change(&self, change: PlanChange) -> Result<(), Refusal> {
        match change {
            PlanChange::Pin(step) | PlanChange::Unpin(step) => self.check_listed(step),
            PlanChange::Rewind { .. } if self.finishing && self.ending.is_none() => {
                Err(Refusal::new(
                    "the script has declared training finished",
                    "wait until the run has stopped, and rewind it then",
                ))
            }
            PlanChange::Rewind { to } if self.catalog.get(to).is_some_and(|it| it.is_diverged) => {
                Err(Refusal::new(
                    format!(
                        "checkpoint {to} is from before a replay diverged, so this run's log no longer leads to it"
                    ),
                    "export it, or start a new run from it with --from-store and --from-step",
                ))
            }
            PlanChange::Rewind { to } if self.catalog.get(to).is_some_and(|it| it.is_lone()) => {
                Err(Refusal::new(
                    format!(
                        "checkpoint {to} is not complete, because only one host has some of it"
                    ),
                    "start that host with another or with the store, which then gets the second copy",
                ))
            }
            PlanChange::Rewind { to } => self.check_listed(to).and(self.check_stream_rewind(to)),
            PlanChange::ConfirmSave(step) if self.steps.rewinds().is_abandoned(step) => {
                Err(Refusal::new(
                    format!("the run has gone back to before its checkpoint of step {step}"),
                    "save again",
                ))
            }
            PlanChange::RollBack | PlanChange::ConfirmSave(_) => Ok(()),
            PlanChange::Resize(groups) => self.check_resize(groups),
            PlanChange::NewSettings => self.check_new_settings(!self.participants.is_empty()),
        }
    }

    /// Refuses to put off a hold that the run has reached, or reaches with the step in flight.
    pub(crate) fn check_later_hold(&self, after: Step) -> Result<(), Refusal> {
        let held_after = self.endings.held_after.map(|it| it.max(self.committed()));
        match held_after.filter(|&it| it <= self.committed().next() && it < after) {
            Some(held) => Err(Refusal::new(
                format!("the run is held after step {held}, and this would let it train on"),
                format!("add --release if it is to train up to step {after} now"),
            )),
            None => Ok(()),
        }
    }

    /// New settings end the run without a save, so it must have ended already or lost its hosts.
    pub(crate) fn check_new_settings(&self, has_live_hosts: bool) -> Result<(), Refusal> {
        if self.starting_up || !has_live_hosts {
            return Ok(());
        }
        Err(Refusal::new(
            "the script's settings can change only after the run has stopped",
            "let it run with the settings that it has, and end it with `spareline stop --wait`",
        ))
    }

    fn check_listed(&self, step: Step) -> Result<(), Refusal> {
        self.catalog.get(step).map(drop).ok_or_else(|| {
            Refusal::new(
                format!("the run has no checkpoint of step {step}"),
                "`spareline checkpoint list` shows the checkpoints that it has",
            )
        })
    }

    fn check_resize(&self, groups: u32) -> Result<(), Refusal> {
        let min_groups = self.spec.min_groups_for(groups);
        if groups < min_groups {
            return Err(Refusal::new(
                format!(
                    "the run cannot train with {groups} groups, because min_groups is {min_groups}"
                ),
                "ask for more groups, or lower min_groups and restart the coordinators first",
            ));
        }
        RunSpec { groups, min_groups, ..self.spec.unresized() }.validate()?;
        let hosts = self.assignments.hosts().filter(|(_, it)| it.role != Role::Dismissed).count();
        let fillable = hosts as u32 / self.spec.hosts_per_group;
        if groups > self.spec.groups.max(fillable + GROUPS_WITHOUT_HOSTS_MAX) {
            return Err(Refusal::new(
                format!(
                    "the run has hosts for {fillable} groups, which is far fewer than {groups}"
                ),
                "start the hosts of the new groups first",
            ));
        }
        // By then every rank has said what its data is.
        if self.committed() == Step(0) {
            return Err(Refusal::new(
                "no step has committed yet",
                "wait until the run is training",
            ));
        }
        self.check_stream_resize(groups)
    }

    pub(super) fn change_plan(&mut self, change: PlanChange, out: &mut Vec<Change>) {
        // An entry of the checkpoint manager may have come between the leader's check and this.
        if let Err(refusal) = self.check_plan_change(change) {
            return out.push(Change::Refused(refusal));
        }
        match change {
            PlanChange::Pin(step) => {
                // An earlier order to roll back cannot have meant this checkpoint.
                self.rollbacks.is_ordered = false;
                self.catalog.set_pinned(step, true);
            }
            PlanChange::Unpin(step) => self.catalog.set_pinned(step, false),
            PlanChange::Rewind { to } => self.rewind(to, out),
            PlanChange::Resize(groups) => {
                self.plan.wanted_groups = Some(groups).filter(|&it| it != self.spec.groups);
                self.want_batches_for_all();
            }
            PlanChange::NewSettings => self.begin_settings_version(out),
            PlanChange::RollBack => self.order_rollback(out),
            PlanChange::ConfirmSave(step) => self.confirm_save(step),
        }
    }

    pub(super) fn note_event(&mut self, step: Step, kind: PlanEventKind, out: &mut Vec<Change>) {
        self.plan.events.push(PlanEvent { step, kind });
        out.push(Change::Plan(PlanEvent { step, kind }));
    }

    fn rewind(&mut self, to: Step, out: &mut Vec<Change>) {
        let step = self.committed().next();
        let digests = self.catalog.get(to).map(|it| it.digests()).unwrap_or_default();
        self.spend_batches_of(to);
        self.move_stream_past(to);
        self.steps.rewind(Rewind { step, to }, &digests);
        self.catalog.note_rewind(to, self.steps.rewinds());
        self.note_event(step, PlanEventKind::RewoundTo(to), out);
        self.restore_from(to, out);
        self.forget_usual_steps();
        // A request to stop was made by a script that saw the abandoned weights.
        self.outdate_stops(step);
        self.finishing = false;
        self.failed_update = None;
    }

    /// Spikes must not be measured against the steps of abandoned weights.
    pub(super) fn forget_usual_steps(&mut self) {
        (self.reviews.baseline.loss, self.reviews.baseline.grad_norm) = (None, None);
    }

    /// The hosts keep the state that they have, under the number of the rewind that leads back to it.
    pub(super) fn skip_abandoned_steps(&mut self, out: &mut Vec<Change>) {
        self.move_to(self.position);
        out.push(Change::SkippedAbandonedSteps { id: self.restore, step: self.position });
        self.set_participants(GroupSet::default(), true, out);
    }

    /// Brings about the wanted number of groups, if the groups that stay can train on at once.
    ///
    /// The next step must not have skipped a batch yet, so that all of its skips are of the new
    /// deal. The log's record of that step would otherwise not say which batches it used.
    pub(super) fn resize_if_wanted(&mut self, out: &mut Vec<Change>) {
        let Some(groups) = self.plan.wanted_groups else { return };
        let staying: GroupSet = self.participants.iter().filter(|it| it.0 < groups).collect();
        let has_skipped = self.steps.skipped().last().is_some_and(|it| it.step > self.position);
        let min_groups = self.spec.min_groups_for(groups);
        if staying.len() < min_groups as usize || has_skipped {
            return;
        }
        self.set_min_groups(min_groups, out);
        let removed = self.assignments.hosts().filter(|(_, record)| {
            record.role.target_slot().is_some_and(|slot| slot.group.0 >= groups)
        });
        let removed: Vec<_> = removed.map(|(host, _)| host).collect();
        self.cancel_transfer(out);
        self.set_participants(staying, false, out);
        removed.into_iter().for_each(|host| self.release(host, out));
        // The batches are dealt anew, so a group's next is no longer the one that failed or was late.
        self.reviews.deferred.clear();
        self.reviews.late_batches.settle(|_| true);
        self.assignments.resize(groups, self.log_id.index);

        self.absences.resize(self.absences.len().max(groups as usize), self.position.0);
        let batches =
            (0..self.absences.len() as u32).map(|it| self.next_batch(GroupId(it))).collect();
        // The epochs have no batches for larger steps, and schedules count on the number of steps.
        let most = if self.counts_epochs() { self.spec.initial_groups() } else { groups };
        self.plan.resizes.push(self.position, (self.dealt_groups(), groups.min(most)), batches);
        self.forget_spent_batches_of_stream();
        self.spec.resized_from = Some(self.spec.initial_groups());
        (self.spec.groups, self.plan.wanted_groups) = (groups, None);
        self.note_event(self.position.next(), PlanEventKind::ResizedTo(groups), out);
    }

    /// A run that has grown gets its default `min_groups` once so many train, so it never pauses for that.
    pub(super) fn raise_default_min_groups(&mut self, out: &mut Vec<Change>) {
        let default = RunSpec::default_min_groups(self.spec.groups);
        if self.spec.is_min_groups_default
            && self.spec.min_groups < default
            && self.participants.without(&self.reviews.on_trial).len() >= default as usize
        {
            self.set_min_groups(default, out);
        }
    }

    fn set_min_groups(&mut self, min_groups: u32, out: &mut Vec<Change>) {
        let before = std::mem::replace(&mut self.spec.min_groups, min_groups);
        if min_groups != before {
            self.note_event(
                self.committed().next(),
                PlanEventKind::MinGroups(before, min_groups),
                out,
            );
        }
    }

    pub(super) fn amend(&mut self, wanted: &RunSpec, out: &mut Vec<Change>) {
        let before = self.spec.min_groups;
        if wanted.store.is_some() && wanted.store != self.spec.store {
            self.catalog.note_moved_store();
        }
        self.spec = self.spec.amended(wanted);
        self.spec.store = wanted.store.clone().or(self.spec.store.take());
        if self.spec.min_groups != before {
            self.plan.wanted_groups.take_if(|groups| *groups < self.spec.min_groups_for(*groups));
            let kind = PlanEventKind::MinGroups(before, self.spec.min_groups);
            self.note_event(self.committed().next(), kind, out);
            self.set_participants(self.participants.clone(), false, out);
        }
    }

    fn begin_settings_version(&mut self, out: &mut Vec<Change>) {
        let after = self.last_settled_step();
        self.reviews.last_passes = None;
        // Hosts learn the versions only when they join, so none may stay.
        if self.ending.is_none() {
            self.end(Ending::Stopped(self.committed()), out);
        }
        // A version that no update has used is replaced. The first is also part of the initial
        // state, whose digest the first commit has logged.
        let used = self.plan.settings.iter().filter(|it| it.after < after).count();
        let version = used.max(usize::from(self.committed() > Step(0)));
        self.plan.settings.truncate(version);
        // A rollback takes batches back, but the versions must stay in order.
        let earlier = self.plan.settings.last().map_or(0, |it| it.first_batch);
        let first_batch = self.furthest_batch_of_stream().max(self.committed().0).max(earlier);
        self.plan.settings.push(SettingsVersion { after, first_batch, by_rank: Vec::new() });
        let event = PlanEvent { step: after.next(), kind: PlanEventKind::SettingsVersion(version) };
        let is_replaced = |it: &PlanEvent| matches!(it.kind, PlanEventKind::SettingsVersion(other) if other >= version);
        self.plan.events.retain(|it| *it == event || !is_replaced(it));
        if version > 0 && !self.plan.events.contains(&event) {
            self.note_event(event.step, event.kind, out);
        }
    }

    /// The first host of a rank to report its settings decides them.
    pub(super) fn note_settings(&mut self, ranks: Vec<Rank>, settings: Settings) {
        let version = self.plan.settings.last_mut().expect("there is always a version");
        version.by_rank.retain_mut(|(theirs, logged)| {
            theirs.retain(|rank| !(settings.completes(logged) && ranks.contains(rank)));
            !theirs.is_empty()
        });
        let new: Vec<_> = ranks.into_iter().filter(|&rank| version.of(rank).is_none()).collect();
        match version.by_rank.iter_mut().find(|(_, known)| *known == settings) {
            Some((ranks, _)) => ranks.extend(new),
            None if new.is_empty() => {}
            None => version.by_rank.push((new, settings)),
        }
    }

    /// The first step after the latest change that makes the checkpoints before it a poor fallback.
    /// That step is saved at once.
    pub fn step_to_save_early(&self) -> Option<Step> {
        let changed = self.plan.events.iter().rev().find_map(|event| match event.kind {
            PlanEventKind::RewoundTo(_) | PlanEventKind::RolledBackTo(_) => Some(event.step.next()),
            // The code may have changed too, and could then not repeat the steps before.
            PlanEventKind::SettingsVersion(_) => Some(event.step),
            PlanEventKind::ResizedTo(_) | PlanEventKind::MinGroups(..) => None,
        });
        // Another run may remove the checkpoint that this one began from.
        changed.or(self.spec.origin.as_ref().map(|_| Step(1)))
    }
}
