//! Records that are torn, empty or nonsense.

use std::{fs, path::Path};

use proptest::{prelude::*, sample::Index};
use serde_json::{Value, json};

use super::fixture::Fixture;
use crate::Error;

fn prepend(dir: &Path, line: &[u8]) {
    let path = dir.join("history/h00.jsonl");
    fs::write(&path, [line, b"\n", &fs::read(&path).unwrap()].concat()).unwrap();
}

#[test]
fn a_torn_line_is_tolerated_but_a_malformed_one_is_not() {
    let fixture = Fixture::new();
    let report =
        fixture.audit_after(|dir| prepend(dir, b"{\"t\":1.5,\"event\":\"appl\xff")).unwrap();
    assert!(report.passed);
    assert_eq!(report.notes, ["torn lines ignored: 1"]);

    let report = fixture.audit_after(|dir| prepend(dir, br#"{"t":1,"event":"applied"}"#)).unwrap();
    assert!(!report.passed && report.failures[0].starts_with("line 1 of h00.jsonl is malformed"));
}

#[test]
fn a_run_that_did_nothing_does_not_pass() {
    let mut fixture = Fixture::new();
    fixture.histories.values_mut().for_each(Vec::clear);
    fixture.steps.clear();
    let report = fixture.audit();
    assert_eq!(report.failures, ["no step was committed"]);
    assert!(report.to_html().contains("no step was committed"));

    fixture.histories.clear();
    assert!(matches!(fixture.audit_after(|_| {}), Err(Error::NoHistories { .. })));
    fixture.run.ranks = 0;
    assert!(matches!(fixture.audit_after(|_| {}), Err(Error::Description { .. })));
}

fn odd_value() -> impl Strategy<Value = Value> {
    prop_oneof![
        (0..15u64).prop_map(Value::from),
        (-1e4..1e4).prop_map(|t: f64| json!(t)),
        prop::collection::vec(any::<u32>(), 0..3).prop_map(Value::from),
        prop::sample::select(vec![json!(u64::MAX), json!(u32::MAX), json!(1e308), json!(null)]),
    ]
}

proptest! {
    #[test]
    fn odd_fields_never_cause_a_panic(
        changes in prop::collection::vec((any::<Index>(), any::<Index>(), odd_value()), 1..40),
        is_rolled_back: bool,
    ) {
        let mut fixture = if is_rolled_back { Fixture::rolled_back(2) } else { Fixture::new() };
        let events = fixture.histories.values_mut().flatten();
        let mut lines: Vec<_> = events.chain(&mut fixture.faults).chain(&mut fixture.steps).collect();
        for (line, field, value) in changes {
            let fields = line.get_mut(&mut lines).as_object_mut().unwrap();
            let field = field.index(fields.len());
            *fields.values_mut().nth(field).unwrap() = value;
        }
        let report = fixture.audit();
        drop((report.to_string(), report.to_json(), report.to_html()));
    }

    #[test]
    fn garbage_never_causes_a_panic(
        file in prop::sample::select(
            vec!["nodes.json", "faults.jsonl", "steps.jsonl", "final.safetensors", "history/c0.jsonl"]
        ),
        at in any::<Index>(),
        garbage in prop::collection::vec(any::<u8>(), 0..64),
    ) {
        let _ = Fixture::new().audit_after(|dir| {
            let mut bytes = fs::read(dir.join(file)).unwrap();
            let at = at.index(bytes.len());
            bytes.splice(at..bytes.len().min(at + garbage.len()), garbage);
            fs::write(dir.join(file), bytes).unwrap();
        });
    }
}
