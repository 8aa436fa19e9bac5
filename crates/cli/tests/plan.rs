//! `spareline plan` as a user calls it.

use std::{fs, path::Path, process::Command};

fn plan(dir: &Path, flags: &str) -> (Option<i32>, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_spareline"));
    let output = command.current_dir(dir).arg("plan").args(flags.split(' ')).output().unwrap();
    (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[test]
fn a_printed_plan_gives_the_same_projection_as_no_plan() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("kestrel.toml"), plan(dir.path(), "--print-plan").1).unwrap();
    let (code, text) = plan(dir.path(), "--json");
    assert_eq!((code, text.clone()), plan(dir.path(), "kestrel.toml --json"));

    let json: serde_json::Value = serde_json::from_str(&text).unwrap();
    assert_eq!(json["projection"], true);
    assert!(json["goodput"].as_f64() > json["outcomes"][0]["rollback"]["goodput"].as_f64());
    assert!(json["step_overhead_s"].as_f64() > Some(0.0));
}

#[test]
fn bad_input_exits_2_and_nothing_is_overwritten() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("notes"), "mine").unwrap();
    for flags in ["notes", "missing", "--trace notes", "--html notes", "--days 0", "--scale 99999"]
    {
        let (code, text) = plan(dir.path(), flags);
        assert!(code == Some(2) && text.contains("hint: "), "{flags}: {text}");
    }
    assert_eq!(fs::read_to_string(dir.path().join("notes")).unwrap(), "mine");
}
