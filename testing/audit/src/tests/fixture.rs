//! A sound record, written by hand.
//!
//! Four groups of two hosts (`h30` is g3r0) take a step a second. Step n commits at index 10n.
//!
//! ```text
//! steps 2, 4    checkpoints; the first reaches the store
//! after step 5  h31 is killed. Steps 6 and 7 lack g3, while h30 stands by and `spare` resyncs
//! after step 9  every host is killed. They restore step 4 and replay, which stalls the run 5 s
//! step 12       the end
//! ```
//!
//! In a second story they come back with empty disks, and step 10 is a rollback.

use std::{collections::BTreeMap, fs, path::Path};

use safetensors::{Dtype, tensor::TensorView};
use serde_json::{Value, json};

use crate::{
    Pace, Report, Run, Workload, audit,
    log::{Batches, Log, Rollback, Seen},
    record::Index,
    replay::{self, Replay},
};

const WORKLOAD: Workload = Workload { seed: 7, parameters: 101 };
const LAST_STEP: u64 = 12;
pub const COORDINATORS: [&str; 3] = ["c0", "c1", "c2"];

pub struct Fixture {
    pub run: Run,
    pub histories: BTreeMap<String, Vec<Value>>,
    pub nodes: Vec<Value>,
    pub faults: Vec<Value>,
    pub steps: Vec<Value>,
    pub parameters: Vec<f32>,
    replay: Replay,
    batches: Vec<Batches>,
}

fn groups(step: u64) -> &'static [u32] {
    if matches!(step, 6 | 7) { &[0, 1, 2] } else { &[0, 1, 2, 3] }
}

fn commit_t(step: u64) -> f64 {
    1000.0 + step as f64 + if step >= 10 { 5.0 } else { 0.0 }
}

/// Who holds each slot after `step`.
fn assigned_slots(step: u64) -> impl Iterator<Item = (String, (u32, u32))> {
    let slots = (0..4).flat_map(|group| [(group, 0), (group, 1)]);
    slots.filter_map(move |slot| match (slot, step) {
        ((3, 1), 6 | 7) => None,
        ((3, 1), 8..) => Some(("spare".to_owned(), slot)),
        ((group, rank), _) => Some((format!("h{group}{rank}"), slot)),
    })
}

impl Fixture {
    pub fn new() -> Fixture {
        Fixture::story(None)
    }

    pub fn rolled_back(to: u64) -> Fixture {
        Fixture::story(Some(to))
    }

    fn story(rolled_back_to: Option<u64>) -> Fixture {
        let mut fixture = Fixture::blank(rolled_back_to);
        for (host, slot) in assigned_slots(0) {
            fixture.hold(&host, slot, (1000.0, 1), json!({"event": "restored", "step": 0}));
        }
        for step in 1..=LAST_STEP {
            if let (10, Some(to)) = (step, rolled_back_to) {
                fixture.roll_back(to);
                continue;
            }
            fixture.commit(step);
            if step > 10 && rolled_back_to.is_some() {
                let batches = fixture.batches[step as usize - 1].iter().map(|&(_, batch)| batch);
                fixture.steps[step as usize - 1]["batches"] = batches.collect();
            }
            match step {
                2 | 4 => fixture.checkpoint(step),
                3 => fixture.coordinators((1003.5, 35), json!({"event": "durable", "step": 2})),
                5 => fixture.kill_one(),
                7 => {
                    let resynced = json!({"event": "resynced", "step": 7, "bytes": 612});
                    fixture.hold("spare", (3, 1), (1007.2, 70), resynced);
                }
                9 if rolled_back_to.is_none() => fixture.kill_all(),
                _ => {}
            }
        }
        fixture
    }

    fn blank(rolled_back_to: Option<u64>) -> Fixture {
        let mut steps: Vec<_> = (1..=LAST_STEP).map(groups).collect();
        let mut log = Log::default();
        if let Some(to) = rolled_back_to {
            steps[9] = &[];
            log.rewinds.insert(10, to);
            log.rollbacks.insert(10, Rollback { to, seen: Seen { index: Index(None), t: 0.0 } });
        }
        let batches = log.number_batches(steps.into_iter());
        let hosts =
            assigned_slots(0).map(|(name, (group, _))| (name, group)).chain([("spare".into(), 3)]);
        let hosts = hosts
            .map(|(name, at)| json!({"name": name, "role": "host", "domain": format!("d{at}")}));
        let coordinators = COORDINATORS.map(|name| json!({"name": name, "role": "coordinator"}));
        Fixture {
            run: Run {
                name: "story".to_owned(),
                groups: 4,
                ranks: 2,
                min_groups: 3,
                workload: Some(WORKLOAD),
                pace: Some(Pace { compute_ms: 1000.0, ..Pace::default() }),
                launched_t: Some(999.0),
                ..Run::default()
            },
            histories: BTreeMap::new(),
            nodes: hosts.chain(coordinators).collect(),
            faults: Vec::new(),
            steps: Vec::new(),
            parameters: replay::final_parameters(WORKLOAD, &batches, &log.rewinds),
            replay: Replay::new(WORKLOAD, 2, &batches, &log.rewinds, &[]),
            batches,
        }
    }

    fn commit(&mut self, step: u64) {
        let (at, groups) = ((commit_t(step), step * 10), groups(step));
        self.steps.push(json!({"step": step, "groups": groups}));
        self.coordinators(at, json!({"event": "committed", "step": step, "groups": groups}));
        for (host, slot) in assigned_slots(step) {
            let contributed = groups.contains(&slot.0);
            self.hold(
                &host,
                slot,
                at,
                json!({"event": "applied", "step": step, "contributed": contributed}),
            );
        }
    }

    fn checkpoint(&mut self, step: u64) {
        let shards = [(0, 50, ["h00", "h11"]), (50, 101, ["h01", "h20"])];
        let shards = shards.map(|(start, stop, nodes)| {
            let stored = json!({"event": "stored", "step": step, "start": start, "stop": stop});
            for node in nodes {
                self.write(node, (commit_t(step) + 0.1, step * 10), stored.clone());
            }
            json!({"start": start, "stop": stop, "nodes": nodes})
        });
        let complete = json!({"event": "checkpoint", "step": step, "shards": shards});
        self.coordinators((commit_t(step) + 0.2, step * 10 + 5), complete);
    }

    fn kill_one(&mut self) {
        self.faults.push(json!({"t": 1005.5, "do": "kill", "nodes": ["h31"], "undo": false}));
        let fenced = json!({"event": "fenced", "groups": [3], "host": "h31", "why": "it is gone"});
        self.coordinators((1005.6, 55), fenced);
        self.write("h00", (1005.7, 55), json!({"event": "rejected", "from": "h30", "step": 6}));
    }

    fn kill_all(&mut self) {
        let nodes: Vec<_> = assigned_slots(9).map(|(host, _)| host).collect();
        self.faults.push(json!({"t": 1009.5, "do": "kill", "nodes": nodes, "disk": "kept"}));
        self.faults.push(json!({"t": 1011.0, "do": "kill", "nodes": nodes, "undo": true}));
        self.coordinators((1012.0, 92), json!({"event": "restore", "id": 1, "step": 4}));
        for (host, slot) in assigned_slots(9) {
            self.hold(&host, slot, (1012.5, 92), json!({"event": "restored", "step": 4}));
            for step in 5..=9 {
                // g3 stands in for another group in the steps that do not list it.
                let applied = json!({"event": "applied", "step": step, "contributed": true});
                self.hold(&host, slot, (1013.0, 88 + step), applied);
            }
        }
    }

    fn roll_back(&mut self, to: u64) {
        let nodes: Vec<_> = assigned_slots(9).map(|(host, _)| host).collect();
        self.faults.push(json!({"t": 1009.5, "do": "kill", "nodes": nodes, "disk": "empty"}));
        self.faults.push(json!({"t": 1011.0, "do": "kill", "nodes": nodes, "undo": true}));
        self.coordinators((1012.0, 92), json!({"event": "restore", "id": 1, "step": to}));
        let at = (commit_t(10), 100);
        self.coordinators(at, json!({"event": "plan", "step": 10, "rolled_back_to": to}));
        self.steps.push(json!({"step": 10, "groups": [], "rolled_back_to": to}));
        for (host, slot) in assigned_slots(9) {
            self.hold(&host, slot, (1012.5, 92), json!({"event": "restored", "step": to}));
            self.hold(&host, slot, at, json!({"event": "restored", "step": 10}));
        }
    }

    pub fn write(&mut self, node: &str, (t, index): (f64, u64), mut event: Value) {
        (event["t"], event["index"]) = (json!(t), json!(index));
        self.histories.entry(node.to_owned()).or_default().push(event);
    }

    pub fn coordinators(&mut self, at: (f64, u64), event: Value) {
        COORDINATORS.iter().for_each(|name| self.write(name, at, event.clone()));
    }

    /// Writes an event with the right digest for its step.
    pub fn hold(
        &mut self,
        host: &str,
        (group, rank): (u32, u32),
        at: (f64, u64),
        mut event: Value,
    ) {
        let digest = self.replay.digest(rank, event["step"].as_u64().unwrap()).unwrap();
        (event["group"], event["rank"]) = (json!(group), json!(rank));
        event["digest"] = json!(format!("{digest:016x}"));
        self.write(host, at, event);
    }

    /// The first such event of a node.
    pub fn find(&mut self, node: &str, event: &str, step: u64) -> &mut Value {
        let mut events = self.histories.get_mut(node).unwrap().iter_mut();
        events.find(|it| it["event"] == event && it["step"] == step).unwrap()
    }

    pub fn erase(&mut self, node: &str, event: &str, step: u64) {
        self.find(node, event, step)["event"] = json!("erased");
    }

    /// Changes an entry in every coordinator's history in the same way.
    pub fn forge(&mut self, event: &str, step: u64, change: impl Fn(&mut Value)) {
        COORDINATORS.iter().for_each(|name| change(self.find(name, event, step)));
    }

    pub fn save(&self, dir: &Path) {
        let lines =
            |values: &[Value]| values.iter().map(|it| format!("{it}\n")).collect::<String>();
        fs::create_dir(dir.join("history")).unwrap();
        for (name, events) in &self.histories {
            fs::write(dir.join(format!("history/{name}.jsonl")), lines(events)).unwrap();
        }
        fs::write(dir.join("nodes.json"), json!(self.nodes).to_string()).unwrap();
        fs::write(dir.join("faults.jsonl"), lines(&self.faults)).unwrap();
        fs::write(dir.join("steps.jsonl"), lines(&self.steps)).unwrap();
        let bytes: Vec<u8> = self.parameters.iter().flat_map(|p| p.to_le_bytes()).collect();
        let tensor = TensorView::new(Dtype::F32, vec![self.parameters.len()], &bytes).unwrap();
        let file = safetensors::serialize([("parameters", tensor)], None).unwrap();
        fs::write(dir.join("final.safetensors"), file).unwrap();
    }

    pub fn audit(&self) -> Report {
        self.audit_after(|_| {}).unwrap()
    }

    pub fn audit_after(&self, tamper: impl FnOnce(&Path)) -> Result<Report, crate::Error> {
        let dir = tempfile::tempdir().unwrap();
        self.save(dir.path());
        tamper(dir.path());
        audit(dir.path(), &self.run)
    }
}
