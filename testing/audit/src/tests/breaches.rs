//! Doctored records. Each must break the right promise, for the right reason.

use serde_json::json;

use super::fixture::{COORDINATORS, Fixture};
use crate::Verdict;

#[track_caller]
fn breaks(promise: &str, finding: &str, doctor: impl FnOnce(&mut Fixture)) {
    let mut fixture = Fixture::new();
    doctor(&mut fixture);
    let report = fixture.audit();
    let promise = report.promises.iter().find(|it| it.name == promise).unwrap();
    let mut breaches = promise.checks.iter().flat_map(|check| &check.first_breaches);
    assert!(breaches.any(|breach| breach.contains(finding)), "no {finding:?} in\n{report}");
    assert_eq!((promise.verdict, report.passed), (Verdict::Broken, false));
    assert_eq!(report.figures.goodput, Some(0.0));
}

#[test]
fn a_step_committed_twice() {
    breaks("commits", "but [0, 1, 2] at index 30 on c1", |fixture| {
        fixture.find("c1", "committed", 3)["groups"] = json!([0, 1, 2]);
    });
    breaks("commits", "at index 31 on c1", |fixture| {
        fixture.find("c1", "committed", 3)["index"] = json!(31);
    });
}

#[test]
fn a_final_log_that_differs_from_the_commits() {
    breaks("commits", "steps.jsonl has [1, 2, 3]", |it| it.steps[0]["groups"] = json!([1, 2, 3]));
    breaks("commits", "steps.jsonl lacks it", |fixture| fixture.steps.truncate(11));
    breaks("commits", "has step 1 twice", |fixture| fixture.steps.push(fixture.steps[0].clone()));
    breaks("commits", "no coordinator committed", |fixture| {
        fixture.forge("committed", 3, |event| event["event"] = json!("erased"));
    });
}

#[test]
fn a_step_applied_before_its_commit() {
    breaks("commits", "h10 held step 3 at index 29", |fixture| {
        fixture.find("h10", "applied", 3)["index"] = json!(29);
    });
    breaks("commits", "h10 held step 13", |it| it.find("h10", "applied", 12)["step"] = json!(13));
}

#[test]
fn a_wrong_digest() {
    for (host, event, step) in
        [("h21", "applied", 3), ("spare", "resynced", 7), ("h00", "restored", 4)]
    {
        breaks("commits", "has 0000000000000bad", |fixture| {
            fixture.find(host, event, step)["digest"] = json!("0000000000000bad");
        });
    }
}

#[test]
fn hosts_of_a_real_model_that_disagree() {
    let mut fixture = Fixture::new();
    fixture.run.workload = None;
    assert!(fixture.audit().passed);
    breaks("commits", "h21 (g2r1) has 0000000000000bad after step 3; h01 has", |fixture| {
        fixture.run.workload = None;
        fixture.find("h21", "applied", 3)["digest"] = json!("0000000000000bad");
    });
}

#[test]
fn wrong_final_parameters() {
    breaks("commits", "the first at 77", |it| it.parameters[77] = it.parameters[77].next_up());
    breaks("commits", "100 final parameters, not 101", |fixture| fixture.parameters.truncate(100));
}

#[test]
fn a_checkpoint_with_a_hole() {
    breaks("checkpoints", "covers 0..50 without", |fixture| {
        fixture.forge("checkpoint", 4, |event| event["shards"][1]["start"] = json!(51));
    });
}

#[test]
fn a_shard_without_two_copies() {
    let finding = "of which 1 had stored it";
    breaks("checkpoints", finding, |fixture| fixture.find("h11", "stored", 4)["step"] = json!(3));
    breaks("checkpoints", finding, |fixture| fixture.find("h11", "stored", 4)["index"] = json!(46));
    breaks("checkpoints", finding, |fixture| {
        fixture.forge("checkpoint", 4, |event| event["shards"][0]["nodes"] = json!(["h00", "h00"]));
    });
}

#[test]
fn the_store_as_a_second_copy_without_an_upload_or_without_need() {
    for is_uploaded in [false, true] {
        breaks("checkpoints", "of which 1 had stored it", |fixture| {
            fixture.forge("checkpoint", 4, |it| it["shards"][0]["nodes"][1] = json!("(store)"));
            if is_uploaded {
                fixture.coordinators((1004.2, 45), json!({"event": "durable", "step": 4}));
            } else {
                fixture.faults[0]["t"] = json!(1004.0);
            }
        });
    }
}

#[test]
fn copies_that_one_fault_could_take() {
    breaks("checkpoints", "in one domain", |fixture| fixture.nodes[3]["domain"] = json!("d0"));
    breaks("checkpoints", "in one rank", |fixture| {
        let stored = json!({"event": "stored", "step": 4, "start": 0, "stop": 50});
        fixture.write("h10", (1004.1, 40), stored);
        fixture.forge("checkpoint", 4, |event| event["shards"][0]["nodes"][1] = json!("h10"));
    });
}

#[test]
fn copies_share_a_domain_only_once_every_other_has_long_been_away() {
    let is_found = |faults: &[serde_json::Value]| {
        let mut fixture = Fixture::new();
        for node in fixture.nodes.iter_mut().filter(|node| node["role"] == "host") {
            let is_apart = node["name"] == "h30" || node["name"] == "h31";
            node["domain"] = json!(if is_apart { "far" } else { "near" });
        }
        fixture.forge("checkpoint", 4, |event| {
            let shards = event["shards"].as_array_mut().unwrap().iter_mut();
            shards.for_each(|shard| shard["nodes"] = json!(["h00", "h11"]));
        });
        fixture.faults.splice(..0, faults.iter().cloned());
        let checks = fixture.audit().promises.into_iter().flat_map(|promise| promise.checks);
        let mut breaches = checks.flat_map(|check| check.first_breaches);
        breaches.any(|it| it.contains("in one domain"))
    };
    let fault = |t: f64, action, nodes: &[&str]| json!({"t": t, "do": action, "nodes": nodes});
    let both = ["h30", "h31"];
    assert!(!is_found(&[fault(940.0, "kill", &both)]));
    assert!(!is_found(&[fault(1000.0, "drain", &both)]));
    assert!(is_found(&[fault(980.0, "kill", &both)]));
    assert!(is_found(&[fault(940.0, "kill", &both[1..])]));
    assert!(is_found(&[fault(1005.0, "drain", &both)]));
    let back = json!({"t": 990.0, "do": "kill", "nodes": both, "undo": true});
    assert!(is_found(&[fault(940.0, "kill", &both), back]));
}

#[test]
fn a_restore_of_an_incomplete_checkpoint() {
    breaks("checkpoints", "had no complete checkpoint", |fixture| {
        fixture.forge("checkpoint", 4, |event| event["event"] = json!("erased"));
    });
}

#[test]
fn a_restore_that_mixes_steps() {
    breaks("checkpoints", "h10 loaded step 2 at index 92", |fixture| {
        fixture.find("h10", "restored", 4)["step"] = json!(2);
    });
    breaks("checkpoints", "c2 has step 2 for restore 1", |fixture| {
        fixture.find("c2", "restore", 4)["step"] = json!(2);
    });
}

/// Adds a checkpoint of step 8, which the restore then passes over.
fn add_newer_checkpoint(fixture: &mut Fixture) {
    let stored = json!({"event": "stored", "step": 8, "start": 0, "stop": 101});
    fixture.write("h00", (1008.1, 80), stored.clone());
    fixture.write("h11", (1008.1, 80), stored);
    let shards = json!([{"start": 0, "stop": 101, "nodes": ["h00", "h11"]}]);
    fixture.coordinators((1008.2, 85), json!({"event": "checkpoint", "step": 8, "shards": shards}));
}

#[test]
fn a_restore_that_passes_over_a_checkpoint_needs_a_fault_to_explain_it() {
    let finding = "though checkpoint 8 was intact";
    let corrupt = |node| json!({"t": 1008.5, "do": "corrupt", "nodes": [node]});
    breaks("checkpoints", finding, add_newer_checkpoint);
    breaks("checkpoints", finding, |fixture| {
        add_newer_checkpoint(fixture);
        fixture.faults.push(corrupt("h00"));
    });
    breaks("checkpoints", finding, |fixture| {
        add_newer_checkpoint(fixture);
        fixture.faults[1]["disk"] = json!("empty");
        fixture.coordinators((1008.3, 86), json!({"event": "durable", "step": 8}));
    });

    let mut fixture = Fixture::new();
    add_newer_checkpoint(&mut fixture);
    fixture.faults[1]["disk"] = json!("empty");
    assert!(fixture.audit().passed);
    fixture.faults[1]["disk"] = json!("kept");
    fixture.faults.extend([corrupt("h00"), corrupt("h11")]);
    assert!(fixture.audit().passed);
}

#[test]
fn one_group_that_costs_a_restore_or_a_long_stall() {
    breaks("continuity", "after step 9 cost a stall of 5.0 s, and a restore", |fixture| {
        fixture.faults[1]["slots"] = json!(["g1r0", "g1r1"]);
    });
    breaks("continuity", "after step 12 cost a stall of 30.0 s", |fixture| {
        fixture.faults.push(json!({"t": 1017.5, "do": "hang", "nodes": ["h00"]}));
        fixture.run.ended_t = Some(1048.0);
    });
}

#[test]
fn a_long_stall_is_no_breach_without_a_quorum() {
    for others in [json!(["h10"]), json!(["c0", "c1"])] {
        let mut fixture = Fixture::new();
        fixture.faults.push(json!({"t": 1017.5, "do": "hang", "nodes": ["h00"]}));
        fixture.faults.push(json!({"t": 1017.6, "do": "pause", "nodes": others}));
        fixture.run.ended_t = Some(1060.0);
        assert!(fixture.audit().passed);
    }
}

#[test]
fn a_host_that_skips_a_step_or_a_resync() {
    breaks("fencing", "h30 applied step 7 as g3r0, but it held step 5", |fixture| {
        fixture.erase("h30", "applied", 6);
    });
    breaks("fencing", "spare applied step 8 as g3r1, but it held no state", |fixture| {
        fixture.erase("spare", "resynced", 7);
    });
    breaks("fencing", "h30 applied step 7 as g3r0, but it held no state", |fixture| {
        fixture.find("h30", "applied", 6)["event"] = json!("discarded");
    });
    breaks("fencing", "spare fetched no bytes", |it| {
        it.find("spare", "resynced", 7)["bytes"] = json!(0)
    });
}

#[test]
fn a_group_readmitted_before_it_was_current() {
    breaks("fencing", "step 8 counts on g3r1", |fixture| {
        fixture.find("spare", "resynced", 7)["index"] = json!(81);
    });
}

#[test]
fn contributions_that_the_log_does_not_bear_out() {
    breaks("fencing", "h30 contributed to step 6 as g3r0, unlisted", |fixture| {
        fixture.find("h30", "applied", 6)["contributed"] = json!(true);
    });
    breaks("fencing", "h10, its only host, added nothing", |fixture| {
        fixture.find("h10", "applied", 2)["contributed"] = json!(false);
    });
    breaks("fencing", "both h31 and spare contributed to step 8", |fixture| {
        for step in 6..=8 {
            let applied = json!({"event": "applied", "step": step, "contributed": step == 8});
            fixture.hold("h31", (3, 1), (1008.0, 80), applied);
        }
    });
}

#[test]
fn a_step_below_the_quorum() {
    breaks("quorum", "step 6 has groups [0, 1, 2]", |fixture| fixture.run.min_groups = 4);
    for groups in [[0, 1, 1], [0, 1, 4]] {
        breaks("quorum", "step 6 has groups", |fixture| {
            fixture.forge("committed", 6, |event| event["groups"] = json!(groups));
        });
    }
}

#[test]
fn a_gap_in_the_log() {
    breaks("quorum", "step 4 at index 40 follows step 2", |fixture| {
        fixture.forge("committed", 3, |event| event["event"] = json!("erased"));
        fixture.steps.remove(2);
    });
}

#[test]
fn a_commit_without_a_majority() {
    breaks("quorum", "step 3 committed with 2 of 3 coordinators stopped", |fixture| {
        fixture.faults.push(json!({"t": 1001.5, "do": "kill", "nodes": COORDINATORS[1..]}));
    });
}
