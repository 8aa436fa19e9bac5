//! The latest [verdicts](spareline_protocol::Verdicts). To forget one only costs a process some passes.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use spareline_protocol::{Digest, Verdicts};

/// A table of bounded size, however many hosts have inputs of their own.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct VerdictTable(VecDeque<(Digest, String)>);

impl VerdictTable {
    /// A whole group shares each verdict, and a script usually has fewer than six.
    pub const LEN_MAX: usize = 256;
    /// That of a group of 4,096 ranks fits.
    const TEXT_BYTES_MAX: usize = 2048;

    /// The text of the verdict with this key.
    pub fn get(&self, key: Digest) -> Option<&str> {
        self.0.iter().find(|it| it.0 == key).map(|it| it.1.as_str())
    }

    /// The oldest verdict makes room.
    pub fn add(&mut self, key: Digest, text: String) {
        if self.get(key).is_none() && text.len() <= Self::TEXT_BYTES_MAX {
            self.0.drain(..(self.0.len() + 1).saturating_sub(Self::LEN_MAX));
            self.0.push_back((key, text));
        }
    }

    /// All verdicts, oldest first.
    pub fn to_vec(&self) -> Verdicts {
        self.0.iter().cloned().collect()
    }

    /// Removes those that `other` has too.
    pub fn subtract(&mut self, other: &Self) {
        self.0.retain(|it| other.get(it.0).is_none());
    }
}
