//! A record with a rollback that the rule allows, and doctored copies with ones that it does not.

use serde_json::{Value, json};

use super::fixture::{COORDINATORS, Fixture};

const HOSTS: [&str; 8] = ["h00", "h01", "h10", "h11", "h20", "h21", "h30", "spare"];

/// With a real model, whose steps cannot be computed again.
fn noisy(to: u64) -> Fixture {
    let mut fixture = Fixture::rolled_back(to);
    fixture.run.workload = None;
    fixture
}

fn order(fixture: &mut Fixture, at: (f64, u64)) {
    fixture.coordinators(at, json!({"event": "roll_back_ordered"}));
}

/// Changes the fault that struck every host, and its undoing.
fn change_the_blackout(fixture: &mut Fixture, change: impl Fn(&mut Value)) {
    fixture.faults[1..].iter_mut().for_each(change);
}

fn store_the_sum_of_step_3(fixture: &mut Fixture, holders: [&str; 2]) {
    for (rank, host) in holders.into_iter().enumerate() {
        let sum =
            json!({"event": "stored_sum", "step": 3, "rank": rank, "stripe": 0, "stripes": 1});
        fixture.write(host, (1002.9, 25), sum);
    }
}

#[track_caller]
fn assert_passes(fixture: &Fixture) {
    let report = fixture.audit();
    assert!(report.passed, "{report}");
}

#[track_caller]
fn assert_breaks(fixture: &Fixture, finding: &str) {
    let report = fixture.audit();
    let checks = report.promises.iter().flat_map(|promise| &promise.checks);
    let mut breaches = checks.flat_map(|check| &check.first_breaches);
    assert!(breaches.any(|breach| breach.contains(finding)), "no {finding:?} in\n{report}");
    assert!(!report.passed);
}

#[test]
fn a_rollback_to_the_store_passes_once_every_disk_is_lost() {
    let mut fixture = noisy(2);
    store_the_sum_of_step_3(&mut fixture, ["h00", "h01"]);
    assert_passes(&fixture);
}

#[test]
fn abandoned_steps_earn_nothing_and_leave_their_batches() {
    let mut fixture = Fixture::rolled_back(2);
    order(&mut fixture, (1013.0, 95));
    let report = fixture.audit();
    assert!(report.passed, "{report}");
    // Steps 2, 11 and 12, in 16 s.
    assert_eq!(report.figures.goodput, Some(3.0 / 16.0));

    for lost_or_repeated in [json!([9, 9, 9, 7]), json!([2, 2, 2, 1])] {
        fixture.steps[10]["batches"] = lost_or_repeated;
        assert_breaks(&fixture, "for step 11, not [2, 2, 2, 2]");
    }
    fixture.steps[10].as_object_mut().unwrap().remove("batches");
    assert_breaks(&fixture, "batches None for step 11");
}

#[test]
fn a_batch_that_an_abandoned_step_used_may_be_skipped_later() {
    let mut fixture = noisy(2);
    fixture.coordinators((1015.5, 105), json!({"event": "skipped", "group": 1, "batch": 2}));
    assert_breaks(&fixture, "for step 11, not [2, 3, 2, 2]");
    fixture.steps[10]["batches"] = json!([2, 3, 2, 2]);
    fixture.steps[11]["batches"] = json!([3, 4, 3, 3]);
    fixture.steps[3]["batches"] = json!([3, 3, 3, 3]);
    assert_passes(&fixture);
}

#[test]
fn a_host_that_goes_on_from_another_state() {
    let mut fixture = noisy(2);
    let abandoned = fixture.find("h00", "applied", 9)["digest"].clone();
    fixture.find("h00", "restored", 10)["digest"] = abandoned;
    assert_breaks(&fixture, "h00 (g0r0) has");
}

#[test]
fn a_rollback_that_the_final_log_hides() {
    let mut fixture = noisy(2);
    fixture.steps[9] = json!({"step": 10, "groups": [], "rewound_to": 2});
    assert_breaks(&fixture, "steps.jsonl does not say so");
}

#[test]
fn a_rollback_without_a_restore() {
    let mut fixture = noisy(2);
    COORDINATORS.iter().for_each(|name| fixture.erase(name, "restore", 2));
    assert_breaks(&fixture, "which no restore was replaying");
}

#[test]
fn only_an_operator_may_pass_a_bound() {
    let mut past_the_store = noisy(2);
    past_the_store.coordinators((1005.0, 48), json!({"event": "durable", "step": 4}));
    past_the_store.faults.push(json!({"t": 1009.0, "do": "store-down"}));

    let mut to_the_seed = noisy(0);
    COORDINATORS.iter().for_each(|name| to_the_seed.erase(name, "durable", 2));

    for (mut fixture, finding) in [
        (past_the_store, "past 4, which is in the store"),
        (to_the_seed, "to step 0, after checkpoint 2"),
        (Fixture::rolled_back(2), "the workload is exact"),
    ] {
        order(&mut fixture, (1008.5, 85));
        order(&mut fixture, (1015.5, 105));
        assert_breaks(&fixture, finding);
        order(&mut fixture, (1013.0, 95));
        assert_passes(&fixture);
    }
}

#[test]
fn a_rollback_past_a_rewind() {
    let mut fixture = noisy(2);
    fixture.coordinators((1008.0, 80), json!({"event": "plan", "step": 8, "rewound_to": 4}));
    assert_breaks(&fixture, "past the rewind of step 8");
}

#[test]
fn a_rollback_after_a_mere_pause() {
    let mut fixture = noisy(2);
    change_the_blackout(&mut fixture, |line| line["do"] = json!("pause"));
    assert_breaks(&fixture, "though hosts had the state");
}

#[test]
fn a_rollback_while_a_copy_of_each_slice_lives() {
    let mut fixture = noisy(2);
    change_the_blackout(&mut fixture, |line| line["nodes"] = json!(HOSTS[2..]));
    assert_breaks(&fixture, "though hosts had the state");
}

#[test]
fn a_rollback_while_the_sum_is_there_or_may_still_come() {
    let mut fixture = noisy(2);
    store_the_sum_of_step_3(&mut fixture, ["h10", "h21"]);
    change_the_blackout(&mut fixture, |line| {
        line["nodes"] = json!(["h00", "h01", "h11", "h20", "h30", "spare"]);
    });
    let kept = json!({"t": 1009.5, "do": "kill", "nodes": ["h10", "h21"], "disk": "kept"});
    fixture.faults.push(kept);
    assert_breaks(&fixture, "hosts had the sum of step 3");

    // The same rollback, once those two have been waited for.
    fixture.forge("plan", 10, |event| event["t"] = json!(1130.0));
    let report = fixture.audit();
    assert!(!report.to_string().contains("rolls back"), "{report}");
}
