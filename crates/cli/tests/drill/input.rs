//! Bad input exits with 2, names the cause and a remedy, and starts nothing.

use std::fs;

use insta::assert_snapshot;

use crate::Drill;

const SOUND: &str = "\
[cluster]
groups = 8
hosts_per_group = 4
hosts_per_domain = 2
min_groups = 5

[model]
parameters = 1000

[step]
compute_ms = 10

[run]
seconds = 60

[[fault]]
at_s = 10
do = \"pause\"
target = \"g3r1\"
";

fn refusal(drill: &Drill) -> String {
    let output = drill.command().output().unwrap();
    drill.check(&output, 2);
    assert!(!drill.path("logs").exists());
    String::from_utf8(output.stderr).unwrap()
}

fn refusal_with(sound: &str, unsound: &str) -> String {
    assert!(SOUND.contains(sound));
    refusal(&Drill::verbatim(&SOUND.replace(sound, unsound)))
}

#[test]
fn an_impossible_cluster() {
    assert_snapshot!(refusal_with("min_groups = 5", "min_groups = 9"), @"");
    assert_snapshot!(refusal_with("hosts_per_domain = 2", "hosts_per_domain = 3"), @"");
    assert_snapshot!(refusal_with("seconds = 60", "seconds = 60\nsteps = 5"), @"");
}

#[test]
fn a_misspelling() {
    assert_snapshot!(refusal_with("compute_ms", "compute_s"), @"");
    assert_snapshot!(refusal_with("pause", "pasue"), @"");
    assert_snapshot!(refusal_with("g3r1", "any-hots"), @"");
}

#[test]
fn a_fault_that_cannot_strike() {
    assert_snapshot!(refusal_with("g3r1", "g3r4"), @"");
    assert_snapshot!(refusal_with("at_s = 10", "at_s = 61"), @"");
    assert_snapshot!(refusal_with("at_s = 10", "at_s = 10\ndisk = 'old'"), @"");
}

#[test]
fn an_earlier_record_is_left_alone() {
    let drill = Drill::verbatim(SOUND);
    fs::create_dir(drill.path("")).unwrap();
    fs::write(drill.path("report.json"), "{}").unwrap();
    assert_snapshot!(refusal(&drill), @"");
    assert_eq!(fs::read_dir(drill.path("")).unwrap().count(), 1);
}
