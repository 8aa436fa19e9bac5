//! What the shards say about how each data-parallel rank reads the data.
//!
//! The run's log counts each group's batches from the start of the run. A converter also needs to
//! know where in the data that start was. `python/spareline/export/exported.py` reads this.

use std::collections::{BTreeMap, BTreeSet};

const READING: &str = "how the stream is read";
const RESUME_POINTS: &str = "spareline.resume_points.";

/// A JSON object for each data-parallel rank, by its note. Ranks that share a batch have one note.
#[derive(Default)]
pub(super) struct Readers(BTreeMap<String, String>);

impl Readers {
    /// Takes the first shard of a rank: the JSON of its notes and its set-up, and its tensors' names.
    pub fn add(
        &mut self,
        notes: &BTreeMap<String, &str>,
        setup: &BTreeMap<String, &str>,
        tensors: &BTreeSet<&str>,
    ) {
        let Some(&reading) = notes.get(READING).filter(|it| **it != "null") else { return };
        self.0.entry(reading.into()).or_insert_with(|| {
            let continuation = setup.get("continuation").unwrap_or(&"null");
            let points = tensors.iter().filter(|name| name.starts_with(RESUME_POINTS));
            let points = serde_json::Value::from_iter(points.copied());
            let facts = setup.get("facts").unwrap_or(&"{}");
            format!(
                r#"{{"reading":{reading},"continuation":{continuation},"points":{points},"facts":{facts}}}"#
            )
        });
    }

    pub fn list(self) -> Vec<String> {
        self.0.into_values().collect()
    }
}
