//! An operator's changes to a run that is under way: rewinds, resizes and new settings.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{ModelInventory, Rank, Step};

/// A change that an operator asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PlanChange {
    /// Keep the checkpoint of this step until it is unpinned.
    Pin(Step),
    /// Let retention remove the checkpoint of this step again.
    Unpin(Step),
    /// Go on from the state of a checkpoint, with the batches that no step has used yet.
    Rewind {
        /// The checkpoint's step.
        to: Step,
    },
    /// Train with this many groups, from the next commit on.
    Resize(u32),
    /// Let the hosts that start next bring other [`Settings`]. No host may be training.
    NewSettings,
    /// Where the replay cannot go on exactly, roll back at once, whatever that gives up. The order
    /// lapses with that rollback, or with the next commit.
    RollBack,
    /// The checkpoint of this step is being reported as saved, so no rollback may pass it.
    ConfirmSave(Step),
}

/// A change that has taken effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlanEvent {
    /// The first step that the change applies to.
    pub step: Step,
    /// What changed.
    pub kind: PlanEventKind,
}

/// What a [`PlanEvent`] changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PlanEventKind {
    /// The step trained nothing. Its state is that of the checkpoint of this earlier step.
    RewoundTo(Step),
    /// The run has this many groups.
    ResizedTo(u32),
    /// The run's `min_groups` changed from the first number to the second.
    MinGroups(u32, u32),
    /// The script's settings have this version. Those that the run began with are version 0.
    SettingsVersion(usize),
    /// The step trained nothing. Its state is that of this earlier step, beyond which a replay could not
    /// go exactly. The batches of the steps in between are trained again.
    RolledBackTo(Step),
}

impl fmt::Display for PlanEvent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let step = self.step;
        match self.kind {
            PlanEventKind::RewoundTo(to) => {
                write!(f, "step {step} rewinds to the state of step {to}")
            }
            PlanEventKind::RolledBackTo(to) => {
                write!(f, "step {step} rolls back to the state of step {to}")
            }
            PlanEventKind::ResizedTo(groups) => write!(f, "from step {step} on, groups = {groups}"),
            PlanEventKind::MinGroups(_, min) => {
                write!(f, "from step {step} on, min_groups = {min}")
            }
            PlanEventKind::SettingsVersion(_) => {
                write!(f, "from step {step} on, the script has new settings")
            }
        }
    }
}

/// A step that trains nothing, and whose state is that of an earlier step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rewind {
    /// The step number that the rewind used up.
    pub step: Step,
    /// The step whose state it has.
    pub to: Step,
}

/// A run's rewinds and rollbacks, oldest first.
///
/// A step is *abandoned* if the run's latest state does not descend from it. A rewind to an
/// abandoned checkpoint makes that checkpoint's steps count again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rewinds(pub Vec<Rewind>);

impl Rewinds {
    /// The rewinds that the state after `step` descends from, newest first.
    fn before(&self, mut step: Step) -> impl Iterator<Item = Rewind> {
        self.0.iter().rev().copied().filter(move |rewind| {
            let is_ancestor = rewind.step <= step;
            if is_ancestor {
                step = rewind.to;
            }
            is_ancestor
        })
    }

    /// The rewinds that the run's latest state descends from, newest first.
    fn in_force(&self) -> impl Iterator<Item = Rewind> {
        self.before(Step(u64::MAX))
    }

    /// Whether the run's latest state does not descend from this step.
    pub fn is_abandoned(&self, step: Step) -> bool {
        self.in_force().any(|rewind| rewind.to < step && step < rewind.step)
    }

    /// The step that a replay goes on from once it has the state after `step`. It is `step` itself,
    /// unless the steps that follow it are abandoned.
    pub fn resumes_at(&self, step: Step) -> Step {
        match self.in_force().find(|rewind| rewind.to == step) {
            Some(rewind) => self.resumes_at(rewind.step),
            None => step,
        }
    }

    /// How many of the step numbers up to `step` have left no update in its state.
    pub fn unused_steps(&self, step: Step) -> u64 {
        self.before(step).map(|rewind| rewind.step.0 - rewind.to.0).sum()
    }
}

/// What a training script may change when a run resumes, as one rank sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// Named values, such as the learning rate. Only the trainer knows what they mean.
    pub values: Vec<(String, String)>,
    /// The source of data, if it is a stream, whose batches cannot be had by their position.
    pub fixed_data_source: Option<String>,
    /// The length of what the host sends in each step: its gradient, metrics and buffers.
    pub sum_bytes: u64,
    /// For each group of parameters, its name and the entries of the optimizer's state that an
    /// update with these settings keeps for it.
    pub optimizer_state: Vec<(String, Vec<String>)>,
    /// A run that an earlier release has stopped has none, until its hosts report again.
    #[serde(default)]
    pub inventory: Option<ModelInventory>,
    /// Whether the script ends after a number of epochs. Like its last step, any job may change that.
    #[serde(default)]
    pub counts_epochs: bool,
    /// Set if the data is a stream whose shards a resize can deal out anew. Any job may change that.
    #[serde(default)]
    pub stream_shards: Option<StreamShards>,
}

/// What bounds the number of groups that can read a stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamShards {
    /// For how many groups it has shards, if the script fixes their number. Otherwise it has them for
    /// the groups that the run began with.
    pub groups: Option<u32>,
    /// Into how many pieces its smallest batch can be cut.
    pub pieces: u32,
}

impl Settings {
    /// Whether an earlier release may have left this value out. A run then goes on without it
    /// until it gets new settings, because the values are part of its state's digest.
    pub fn is_optional(name: &str) -> bool {
        name.starts_with("the further arguments of ")
    }

    /// Whether these take the place of the `logged` ones, which lack an inventory.
    pub fn completes(&self, logged: &Self) -> bool {
        self.inventory.is_some() && logged.inventory.is_none()
    }

    /// A group of parameters, with an entry that these settings need and a state made under
    /// `earlier` ones lacks. Optimizers make all entries in their first update, and only then.
    pub fn entry_missing_from(&self, earlier: &Self) -> Option<(&str, &str)> {
        self.optimizer_state.iter().find_map(|(group, needed)| {
            let (_, kept) = earlier.optimizer_state.iter().find(|(name, _)| name == group)?;
            let missing = needed.iter().find(|entry| !kept.is_empty() && !kept.contains(entry))?;
            Some((group.as_str(), missing.as_str()))
        })
    }
}

/// The settings that apply to the steps after `after`, until the next version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SettingsVersion {
    /// The last step that was committed before this version.
    pub after: Step,
    /// No group's stream had come to this batch by then. Skipped batches make it more than `after`.
    #[serde(default)]
    pub first_batch: u64,
    /// Each distinct set of settings, with the ranks that have it.
    pub by_rank: Vec<(Vec<Rank>, Settings)>,
}

impl SettingsVersion {
    /// The names of its [optional](Settings::is_optional) values, once any host has reported.
    pub fn optional_names(&self) -> Option<Vec<String>> {
        let names = self.by_rank.first()?.1.values.iter().map(|(name, _)| name);
        Some(names.filter(|it| Settings::is_optional(it)).cloned().collect())
    }

    /// The largest [`Settings::sum_bytes`] of any rank, or 0 until a host has reported.
    pub fn sum_bytes_max(&self) -> u64 {
        self.by_rank.iter().map(|(_, settings)| settings.sum_bytes).max().unwrap_or(0)
    }

    /// A copy that has nothing but those names and that size.
    pub fn outline(&self) -> Self {
        let by_rank = self.optional_names().map(|names| {
            let values = names.into_iter().map(|it| (it, String::new())).collect();
            (
                Vec::new(),
                Settings { values, sum_bytes: self.sum_bytes_max(), ..Settings::default() },
            )
        });
        Self { by_rank: Vec::from_iter(by_rank), ..*self }
    }

    /// The settings of a rank, once one of its hosts has reported them.
    pub fn of(&self, rank: Rank) -> Option<&Settings> {
        self.by_rank.iter().find(|(ranks, _)| ranks.contains(&rank)).map(|(_, settings)| settings)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rewinds(pairs: &[(u64, u64)]) -> Rewinds {
        Rewinds(pairs.iter().map(|&(step, to)| Rewind { step: Step(step), to: Step(to) }).collect())
    }

    fn kept(rewinds: &Rewinds, last: u64) -> Vec<u64> {
        (1..=last).filter(|&step| !rewinds.is_abandoned(Step(step))).collect()
    }

    #[test]
    fn a_rewind_abandons_the_steps_since_its_checkpoint() {
        let rewinds = rewinds(&[(5, 2), (8, 5)]);
        assert_eq!(kept(&rewinds, 9), [1, 2, 5, 8, 9]);
        assert_eq!([1, 2, 5].map(|step| rewinds.resumes_at(Step(step)).0), [1, 8, 8]);
        assert_eq!([2, 6, 9].map(|step| step - rewinds.unused_steps(Step(step))), [2, 3, 3]);
    }

    #[test]
    fn a_rewind_to_an_abandoned_step_undoes_the_rewind_before() {
        let rewinds = rewinds(&[(5, 2), (8, 4)]);
        assert_eq!(kept(&rewinds, 9), [1, 2, 3, 4, 8, 9]);
        assert_eq!([2, 4].map(|step| rewinds.resumes_at(Step(step)).0), [2, 8]);
        assert_eq!(rewinds.unused_steps(Step(9)), 4);
    }
}
