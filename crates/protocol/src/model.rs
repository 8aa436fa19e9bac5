//! The description of a model, which must be the same on all hosts.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Refusal, Step};

/// The facts that show a batch function's batch size. One of them has to agree, because a batch may be
/// damaged or repaired during a run, and a new batch size changes both.
const BATCH_SIZES: [&str; 2] = ["the size of the first batch", "the size of the second batch"];

/// What a host trains, described so that a difference between hosts can be named.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Model {
    /// The number of parameters in the whole model.
    pub parameters: u64,
    /// Named facts that all hosts must share, such as a tensor's name with its shape.
    pub facts: Vec<(String, String)>,
}

/// What a trainer knows only after it has built its model. A sharded model is built after its host
/// has joined, because the rank decides which part of it the host holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BuiltModel {
    /// The number of parameters that this rank holds.
    pub rank_parameters: u64,
    /// The run stops cleanly after this step.
    pub last_step: Option<Step>,
    /// What this rank cannot do alone.
    pub needs_group: NeedsGroup,
}

/// What a rank can do only together with the other ranks of its group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum NeedsGroup {
    /// Only computing a gradient. A spare can prepare to take over while the group trains.
    #[default]
    ToCompute,
    /// Building the model too, so a spare can prepare only once it has the slot.
    ToBuild,
    /// Applying a step too, as with a sharded Muon. The group meets before it fetches the state,
    /// and its ranks then catch up in lockstep.
    ToUpdate,
}

impl Model {
    /// Whether the host joined before building its model. It then reports a [`BuiltModel`] later.
    pub fn is_pending(&self) -> bool {
        *self == Self::default()
    }

    /// The shapes of the first batch, if the data comes from a batch function.
    pub fn first_batch_size(&self) -> Option<String> {
        self.facts.iter().find(|(name, _)| name == BATCH_SIZES[0]).map(|(_, size)| size.clone())
    }

    /// The first way in which this model differs from the run's.
    pub fn difference(&self, run: &Self) -> Option<String> {
        let facts = |model: &Self| -> BTreeMap<_, _> { model.facts.iter().cloned().collect() };
        let (ours, theirs) = (facts(self), facts(run));
        let is_same_size =
            |it: &&str| ours.get(*it).is_some_and(|own| theirs.get(*it) == Some(own));
        let has_same_size = BATCH_SIZES.iter().any(is_same_size);
        let differs = |name: &&String| {
            ours.get(*name) != theirs.get(*name)
                && !(has_same_size && BATCH_SIZES.contains(&name.as_str()))
        };
        if let Some(name) = self.facts.iter().chain(&run.facts).map(|(name, _)| name).find(differs)
        {
            let show = |fact: Option<&String>| fact.cloned().unwrap_or_else(|| "missing".into());
            let (here, there) = (show(ours.get(name)), show(theirs.get(name)));
            return Some(format!("`{name}` is {here} on this host, but {there} in the run"));
        }
        (self.parameters != run.parameters).then(|| {
            format!(
                "this host has {} parameters, but the run has {}",
                self.parameters, run.parameters
            )
        })
    }
}

/// Digests of what no checksum of a rank's state covers, although its hosts must agree on it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelInventory {
    /// The order of the parameters and buffers in a sum, which does not have their names.
    pub order: u64,
    /// The modules, and the tensors that each host builds for itself. New settings may change them.
    pub unsaved: BTreeMap<String, u64>,
    /// Such tensors that are small, private or in a list. One may be scratch, and hold garbage.
    #[serde(default)]
    pub small: BTreeMap<String, u64>,
    /// The warm-up's. Hosts that agree on it may differ in `small`, which then has no effect on it.
    #[serde(default)]
    pub gradient: Option<u64>,
    /// A few pieces of the training data. One must agree, since a sample may have been repaired.
    #[serde(default)]
    pub samples: Vec<u64>,
}

impl ModelInventory {
    /// Refuses a host that would take one layer's gradient for another's.
    pub fn check_order(&self, run: &Self) -> Result<(), Refusal> {
        if self.order == run.order {
            return Ok(());
        }
        Err(Refusal::new(
            "this host's parameters and buffers are not the run's, in the run's order",
            "build the same layers in the same order in every process, so sort a set before you \
             iterate over it; to change the order, start a new run with --from-store",
        ))
    }

    /// Refuses a host that would train another model than the run's.
    pub fn check_equal(&self, run: &Self) -> Result<(), Refusal> {
        self.check_order(run)?;
        let has_samples = !self.samples.is_empty() && !run.samples.is_empty();
        if has_samples && !self.samples.iter().any(|it| run.samples.contains(it)) {
            return Err(Refusal::new(
                "the dataset gives other samples on this host than in the run",
                "give every process the same data, and seed what it draws as it is built; for \
                 other data, start a new run with --from-store and --weights-only; to prepare the \
                 same data in another way, stop the run and resume it with --new-settings",
            ));
        }
        let is_small_unread = self.gradient.is_some() && self.gradient == run.gradient;
        // A cache is left out by those hosts whose warm-up has replaced it.
        let is_compared = |name| {
            !is_small_unread && self.small.contains_key(name) && run.small.contains_key(name)
        };
        let [ours, theirs] = [self, run].map(|it| {
            let small = it.small.iter().filter(|&(name, _)| is_compared(name));
            BTreeMap::from_iter(it.unsaved.iter().chain(small))
        });
        let names = ours.keys().chain(theirs.keys().filter(|&it| !ours.contains_key(it)));
        let differing = names.filter(|&it| ours.get(it) != theirs.get(it));
        let names = Vec::from_iter(differing.map(|it| it.as_str())).join(" and ");
        if names.is_empty() {
            return Ok(());
        }
        Err(Refusal::new(
            format!("the model's {names} on this host differ from the run's"),
            "build them alike in every process, so seed `random` and `numpy.random` too, and use \
             torch.zeros in place of torch.empty; pass the name of a mere cache to \
             spareline.host_local; or, to change them from the next step on, stop the run and \
             resume it with --new-settings",
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_batch_of_the_same_size_is_enough() {
        let model = |sizes: &[&str]| {
            let facts = BATCH_SIZES.iter().zip(sizes).map(|(&name, &it)| (name.into(), it.into()));
            Model { parameters: 1, facts: facts.collect() }
        };
        let run = model(&["8", "16"]);
        for sizes in [&["8", "16"][..], &["9", "16"], &["8", "9"], &["8"]] {
            assert_eq!(
                (model(sizes).difference(&run), run.difference(&model(sizes))),
                (None, None)
            );
        }
        for sizes in [&["16", "32"][..], &["16"], &[]] {
            assert!(model(sizes).difference(&run).is_some());
        }
        assert!(model(&["16"]).difference(&model(&["8"])).is_some());
    }
}
