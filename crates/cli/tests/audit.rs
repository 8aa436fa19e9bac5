//! `spareline audit` over histories that come without a description of their run.

use std::{fs, path::Path, process::Command};

fn audit(dir: &Path, flags: &str) -> (Option<i32>, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_spareline"));
    let output = command.arg("audit").arg(dir).args(flags.split_whitespace()).output().unwrap();
    (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[test]
fn the_exit_code_tells_a_sound_run_from_a_broken_one_and_from_bad_input() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, history) = (dir.path(), dir.path().join("history"));
    let commit = r#"{"t":2,"index":4,"event":"committed","step":1,"groups":[0]}"#;
    let seeded = r#"{"t":1,"index":2,"event":"restored","step":0,"group":0,"rank":0,"digest":"000000236fa61298"}"#;
    fs::create_dir(&history).unwrap();
    fs::write(history.join("c0.jsonl"), commit).unwrap();
    fs::write(history.join("h0.jsonl"), seeded).unwrap();

    let shape = "--groups 1 --ranks 1 --min-groups 1 --parameters 5";
    let (code, text) = audit(dir, &format!("{shape} --seed 7"));
    assert!(code == Some(0) && text.contains("skipped"), "{text}");
    assert!(dir.join("report.json").exists() && dir.join("report.html").exists());

    let (code, text) = audit(dir, &format!("{shape} --seed 8"));
    assert!(code == Some(1) && text.contains("BROKEN"), "{text}");

    let (code, text) = audit(dir, "");
    assert!(code == Some(2) && text.contains("hint: "), "{text}");
}
