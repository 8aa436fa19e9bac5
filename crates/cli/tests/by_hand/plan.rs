//! `spareline plan` as a user calls it.

use std::fs;

use crate::command::output;

#[test]
fn a_printed_plan_gives_the_same_projection_as_no_plan() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("kestrel.toml"), output(dir.path(), "plan --print-plan", 0)).unwrap();
    let text = output(dir.path(), "plan --json", 0);
    assert_eq!(text, output(dir.path(), "plan kestrel.toml --json", 0));

    let json: serde_json::Value = serde_json::from_str(&text).unwrap();
    assert_eq!(json["projection"], true);
    let (kept, range) = (json["share_of_plain"].as_f64(), &json["share_of_plain_range"]);
    assert!(range[0].as_f64() < kept && kept < range[1].as_f64());
    let rivals =
        ["rollback", "quick_restart"].map(|it| json["outcomes"][0][it]["goodput"].as_f64());
    assert!(rivals[0] < rivals[1] && rivals[1] < kept);
    assert!(json["step_overhead_s"].as_f64() > Some(0.0));
}

#[test]
fn a_preset_is_printed_with_the_keys_that_were_set() {
    let dir = tempfile::tempdir().unwrap();
    for (preset, groups) in [("short-steps", 64), ("many-groups", 480), ("experts", 16)] {
        let command = format!("plan --preset {preset} --set cluster.stored_sums=off --print-plan");
        let text = output(dir.path(), &command, 0);
        assert!(text.contains(&format!("\ngroups = {groups}\n")), "{text}");
        assert!(text.contains("stored_sums = \"off\""), "{text}");
    }
}

#[test]
fn bad_input_exits_2_and_nothing_is_overwritten() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("notes"), "mine").unwrap();
    for flags in ["notes", "missing", "--trace notes", "--html notes", "--days 0", "--scale 99999"]
    {
        let text = output(dir.path(), &format!("plan {flags}"), 2);
        assert!(text.contains("hint: "), "{flags}: {text}");
    }
    assert_eq!(fs::read_to_string(dir.path().join("notes")).unwrap(), "mine");
}
