//! `spareline audit` over records that no drill has made.

use std::fs;

use crate::command::output;

#[test]
fn the_exit_code_tells_a_sound_run_from_a_broken_one_and_from_bad_input() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, history) = (dir.path(), dir.path().join("history"));
    let commit = r#"{"t":2,"index":4,"event":"committed","step":1,"groups":[0]}"#;
    let seeded = r#"{"t":1,"index":2,"event":"restored","step":0,"group":0,"rank":0,"digest":"000000236fa61298"}"#;
    fs::create_dir(&history).unwrap();
    fs::write(history.join("c0.jsonl"), commit).unwrap();
    fs::write(history.join("h0.jsonl"), seeded).unwrap();

    let audit = "audit . --groups 1 --ranks 1 --min-groups 1 --parameters 5";
    assert!(output(dir, &format!("{audit} --seed 7"), 0).contains("skipped"));
    assert!(dir.join("report.json").exists() && dir.join("report.html").exists());
    assert!(output(dir, &format!("{audit} --seed 8"), 1).contains("BROKEN"));
    // A run may grow beyond its first size, and then need more groups than it began with.
    let grown = audit.replace("--min-groups 1", "--min-groups 2");
    assert!(output(dir, &format!("{grown} --seed 7"), 1).contains("step 1 has groups [0]"));
    assert!(output(dir, "audit .", 2).contains("hint: "));
    fs::write(history.join("h1.jsonl"), r#"{"t":1,"index":2,"event":"truncated"}"#).unwrap();
    assert!(output(dir, &format!("{audit} --seed 7"), 2).contains("reached its limit"));
}

#[test]
fn the_domains_of_hosts_that_a_resumed_run_lacks_are_still_known() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    let script = format!(
        "exec {} host --dir $SPARELINE_DIR/$SPARELINE_NAME --parameters 1000 --compute-ms 5 \
         --steps $1 $([ $SPARELINE_SLOT = spare ] && echo --spare || echo --slot $SPARELINE_SLOT)",
        env!("CARGO_BIN_EXE_spareline")
    );
    fs::write(dir.join("host.sh"), script).unwrap();
    // A lone host's second copy of each shard is on a spare.
    let run = "run --dir run --coordinators 1 --groups 1 --python /bin/sh";
    output(dir, &format!("{run} --spares 3 host.sh 5"), 0);
    output(dir, &format!("{run} --spares 1 host.sh 10"), 0);

    let nodes = fs::read(dir.join("run/nodes.json")).unwrap();
    let nodes: Vec<serde_json::Value> = serde_json::from_slice(&nodes).unwrap();
    let hosts = nodes.iter().filter(|node| node["role"] == "host");
    let hosts = hosts.map(|it| (it["domain"].as_str().unwrap(), it["pid"].is_u64()));
    assert_eq!(Vec::from_iter(hosts), [("d0", true), ("d1", true), ("d2", false), ("d3", false)]);
    output(dir, "audit run", 0);
}
