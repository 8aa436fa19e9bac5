//! A model, as far as hosts must agree on it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// What a host trains, described so that a difference between hosts can be named.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Model {
    pub parameters: u64,
    /// Named facts that all hosts must share, such as a tensor's name with its shape.
    pub facts: Vec<(String, String)>,
}

impl Model {
    /// The first way in which this model differs from the run's.
    pub fn difference(&self, run: &Self) -> Option<String> {
        let facts = |model: &Self| -> BTreeMap<_, _> { model.facts.iter().cloned().collect() };
        let (ours, theirs) = (facts(self), facts(run));
        let differs = |name: &&String| ours.get(*name) != theirs.get(*name);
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
