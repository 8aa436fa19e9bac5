//! Which groups add up their gradients first, in each step. The order of addition decides the bits
//! of a sum, so a replay needs the zones that its step had.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use spareline_protocol::{Step, Zones};

/// Each entry holds from its step until the next entry's. A small run without zones has none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct ZoneLog(BTreeMap<Step, Zones>);

impl ZoneLog {
    pub fn has_names(&self) -> bool {
        self.0.values().any(Zones::has_names)
    }

    /// See [`spareline_protocol::Round::zones`].
    pub fn latest(&self) -> Zones {
        self.0.values().next_back().cloned().unwrap_or_default()
    }

    /// See [`spareline_protocol::Round::earlier_zones`].
    pub fn earlier(&self, step: Step) -> Option<Zones> {
        let has_changed_since = self.0.keys().next_back().is_some_and(|&last| last > step);
        let at_step = || self.0.range(..=step).next_back().map(|(_, zones)| zones.clone());
        has_changed_since.then(|| at_step().unwrap_or_default())
    }

    /// `step` must not have committed. Later entries are from steps that a rollback has given up.
    pub fn set_from(&mut self, step: Step, zones: Zones) {
        self.0.split_off(&step);
        if zones != self.latest() {
            self.0.insert(step, zones);
        }
    }
}
