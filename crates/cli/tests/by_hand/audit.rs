//! `spareline audit` over histories that come without a description of their run.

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
    assert!(output(dir, "audit .", 2).contains("hint: "));
}
