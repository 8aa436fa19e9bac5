//! Records that must pass, and their figures.

use std::fs;

use serde_json::json;

use super::fixture::Fixture;
use crate::{CheckpointAge, Expect, Run, Verdict};

#[test]
fn a_sound_record_passes_and_every_check_had_something_to_look_at() {
    let report = Fixture::new().audit();
    assert!(report.passed, "{report}");
    let mut other = Fixture::rolled_back(2);
    other.run.workload = None;
    let other = other.audit();
    let [checks, others] = [&report, &other].map(|it| it.promises.iter().flat_map(|it| &it.checks));
    for (check, other) in checks.zip(others) {
        let examined = if check.name.starts_with("a rollback") { other } else { check }.examined;
        assert!(examined > 0 && check.skipped.is_none(), "{check:?}");
    }
    insta::assert_snapshot!(report);
}

#[test]
fn the_figures_are_those_worked_out_by_hand() {
    let mut fixture = Fixture::new();
    let report = fixture.audit();
    // Steps 2 to 12 have 42 groups between them, over 16 s.
    assert_eq!(report.figures.goodput, Some(42.0 / (4.0 * 16.0)));
    assert_eq!(report.figures.longest_stall_s, 5.0);
    assert_eq!(report.figures.checkpoint_age, CheckpointAge { disks: 8, store: Some(10) });
    let costs = report.incidents.iter().map(|it| (it.stall_s, it.lost_s, it.full_strength_s));
    assert_eq!(costs.collect::<Vec<_>>(), [(0.0, 0.5, Some(2.5)), (5.0, 5.0, Some(5.5))]);
    assert_eq!(report.incidents[0].diagnosis.as_deref(), Some("h31: it is gone"));
    assert_eq!(report.incidents[1].restored_to, Some(4));

    fixture.run.ended_t = Some(1027.0);
    let figures = fixture.audit().figures;
    assert_eq!((figures.goodput, figures.longest_stall_s), (Some(42.0 / (4.0 * 26.0)), 9.0));
}

#[test]
fn a_commit_that_was_in_flight_is_not_taken_for_the_recovery() {
    let mut fixture = Fixture::new();
    (fixture.faults[0]["t"], fixture.faults[1]["t"]) = (json!(1004.75), json!(1008.75));
    let report = fixture.audit();
    let costs = report.incidents.iter().map(|it| (it.stall_s, it.full_strength_s));
    assert_eq!(costs.collect::<Vec<_>>(), [(0.0, Some(3.25)), (5.0, Some(6.25))]);
}

#[test]
fn a_fault_is_not_charged_for_the_stall_of_the_next() {
    let mut fixture = Fixture::new();
    fixture.faults.push(json!({"t": 1008.5, "do": "kill", "nodes": ["c1"], "target": "follower"}));
    let incident = fixture.audit().incidents.pop().unwrap();
    assert_eq!((incident.kind.as_str(), incident.lost_s), ("kill follower", 0.0));
}

#[test]
fn each_expectation_can_fail_the_run() {
    let mut fixture = Fixture::new();
    fixture.run.expect = Expect {
        skipped: None,
        longest_stall_s: Some(5.0),
        goodput: Some(0.65),
        checkpoint_age: Some(8),
        restores: Some(1),
        groups_at_end: Some(4),
    };
    assert!(fixture.audit().passed);
    fixture.run.expect = Expect {
        skipped: None,
        longest_stall_s: Some(4.9),
        goodput: Some(0.66),
        checkpoint_age: Some(7),
        restores: Some(2),
        groups_at_end: Some(3),
    };
    let report = fixture.audit();
    assert!(!report.passed);
    assert_eq!(report.expectations.iter().filter(|it| !it.met).count(), 5);
}

#[test]
fn an_eviction_without_a_fault_is_reported() {
    let mut fixture = Fixture::new();
    fixture.faults.remove(0);
    let evictions = fixture.audit().unexplained_evictions;
    assert_eq!(evictions.iter().map(|it| (it.group, it.step)).collect::<Vec<_>>(), [(3, 6)]);
}

#[test]
fn histories_alone_suffice_whatever_their_clocks_said() {
    let mut fixture = Fixture::new();
    for (skew, event) in (0..).zip(fixture.histories.values_mut().flatten()) {
        event["t"] = json!(skew * 7919 % 1009);
    }
    let remove = |dir: &std::path::Path| {
        for file in ["nodes.json", "faults.jsonl", "steps.jsonl", "final.safetensors"] {
            fs::remove_file(dir.join(file)).unwrap();
        }
    };
    let report = fixture.audit_after(remove).unwrap();
    assert!(report.passed, "{report}");
    assert_eq!(report.promises[2].verdict, Verdict::Unchecked);
    assert_eq!(report.figures.goodput, None);
    assert!(report.to_string().contains("(the record has no final.safetensors)"));
}

#[test]
fn a_lost_history_must_be_declared() {
    let mut fixture = Fixture::new();
    fixture.histories.remove("h11");
    assert!(!fixture.audit().passed);
    fixture.run.partial = true;
    assert!(fixture.audit().passed);
}

#[test]
fn a_replacement_may_follow_a_slot_that_another_host_works() {
    let mut fixture = Fixture::new();
    fixture.hold(
        "h31",
        (0, 1),
        (1016.1, 110),
        json!({"event": "resynced", "step": 11, "bytes": 9}),
    );
    let applied = json!({"event": "applied", "step": 12, "contributed": false});
    fixture.hold("h31", (0, 1), (1017.0, 120), applied);
    assert!(fixture.audit().passed);
}

#[test]
fn the_report_and_the_description_are_saved() {
    let (mut fixture, dir) = (Fixture::new(), tempfile::tempdir().unwrap());
    fixture.run.name = "<script>".to_owned();
    fixture.run.save(dir.path()).unwrap();
    assert_eq!(Run::load(dir.path()).unwrap(), Some(fixture.run.clone()));

    fixture.audit().save(dir.path()).unwrap();
    let read = |name| fs::read_to_string(dir.path().join(name)).unwrap();
    let report: serde_json::Value = serde_json::from_str(&read("report.json")).unwrap();
    assert_eq!(
        (&report["restores"], &report["promises"][0]["verdict"]),
        (&json!(1), &json!("held"))
    );
    let page = read("report.html");
    assert_eq!(page.matches("<svg").count(), 3);
    assert!(!page.contains("<script") && !page.contains("http") && !page.contains("NaN"));
}
