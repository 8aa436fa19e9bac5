//! The faults that a drill inflicted.

use serde::Deserialize;
use serde_json::Value;

/// A line of `faults.jsonl`, or once paired, a fault with the time at which it was undone.
#[derive(Clone, Debug, Deserialize)]
pub struct Fault {
    pub t: f64,
    #[serde(rename = "do")]
    pub action: String,
    #[serde(default)]
    pub nodes: Vec<String>,
    #[serde(default)]
    undo: bool,
    /// What a killed node finds on its return: `kept`, `empty` or `old`.
    pub disk: Option<String>,
    /// The slots that the struck hosts held, such as `g3r1`.
    pub slots: Option<Vec<String>>,
    /// The target as the scenario wrote it.
    #[serde(default)]
    pub target: Value,
    #[serde(skip)]
    pub undone_t: Option<f64>,
}

impl Fault {
    /// Folds each line that undoes a fault into that fault.
    pub fn pair(lines: Vec<Fault>) -> Vec<Fault> {
        let mut faults: Vec<Fault> = Vec::new();
        for line in lines {
            if !line.undo {
                faults.push(line);
                continue;
            }
            // A fault on many nodes may be undone node by node, and lasts until the last one is.
            // Among a storm's identical faults, the first to begin is the first to end.
            let undone = faults.iter_mut().filter(|fault| fault.is_undone_by(&line));
            let order = |fault: &&mut Fault| fault.undone_t.map_or(f64::MIN, |t| -t);
            if let Some(fault) = undone.min_by(|a, b| order(a).total_cmp(&order(b))) {
                fault.undone_t = Some(line.t);
                fault.disk = line.disk.or(fault.disk.take());
            }
        }
        faults
    }

    fn is_undone_by(&self, line: &Fault) -> bool {
        // The line omits nodes that another fault still affects, so its nodes may not identify the
        // fault.
        self.action == line.action
            && line.nodes.iter().all(|node| self.struck(node))
            && (line.target.is_null() || line.target == self.target)
            && (line.slots.is_none() || line.slots == self.slots)
    }

    pub fn struck(&self, node: &str) -> bool {
        self.nodes.iter().any(|name| name == node)
    }

    /// Whether it was in force at any moment from `from_t` to `to_t`.
    pub fn overlaps(&self, from_t: f64, to_t: f64) -> bool {
        self.t <= to_t && self.undone_t.is_none_or(|undone_t| undone_t >= from_t)
    }

    /// Whether the struck nodes run no code while it lasts.
    pub fn stops(&self) -> bool {
        matches!(self.action.as_str(), "kill" | "pause")
    }

    /// Whether others may fail to reach the struck nodes while it lasts.
    pub fn hides(&self) -> bool {
        self.stops() || matches!(self.action.as_str(), "isolate" | "drain")
    }

    /// Whether files on the struck nodes may be gone or damaged for good.
    pub fn destroys(&self) -> bool {
        self.action == "corrupt" || (self.action == "kill" && self.disk.as_deref() != Some("kept"))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn overlapping_faults_are_each_paired_with_their_own_end() {
        let lines = json!([
            {"t": 1, "do": "kill", "nodes": ["c0"], "target": "c0"},
            {"t": 2, "do": "kill", "nodes": ["c0", "c1"], "target": "everything"},
            {"t": 3, "do": "kill", "nodes": [], "target": "c0", "undo": true},
            {"t": 4, "do": "kill", "nodes": ["c0", "c1"], "target": "everything", "undo": true},
        ]);
        let faults = Fault::pair(serde_json::from_value(lines).unwrap());
        assert_eq!((faults[0].undone_t, faults[1].undone_t), (Some(3.0), Some(4.0)));
    }

    #[test]
    fn a_storms_overlapping_faults_end_in_the_order_in_which_they_struck() {
        let lines = json!([
            {"t": 1, "do": "pause", "nodes": ["c0"]},
            {"t": 2, "do": "pause", "nodes": ["c0", "h0"]},
            {"t": 3, "do": "pause", "nodes": [], "undo": true},
            {"t": 4, "do": "pause", "nodes": ["c0", "h0"], "undo": true},
        ]);
        let faults = Fault::pair(serde_json::from_value(lines).unwrap());
        assert_eq!((faults[0].undone_t, faults[1].undone_t), (Some(3.0), Some(4.0)));
    }
}
