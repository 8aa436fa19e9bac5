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
    assert_snapshot!(refusal_with("min_groups = 5", "min_groups = 9"), @r#"
    error: this run could never start
      cause: min_groups is 9, but test.toml line 2 has groups = 8

    hint: lower min_groups to 8 or less, or add groups
    "#);
    assert_snapshot!(refusal_with("hosts_per_domain = 2", "hosts_per_domain = 3"), @r#"
    error: this run could never start
      cause: hosts_per_domain is 3, but hosts_per_group = 4

    hint: set hosts_per_domain to a divisor of 4
    "#);
    assert_snapshot!(refusal_with("seconds = 60", "seconds = 60\nsteps = 5"), @r#"
    error: this run could never start
      cause: [run] must say how long it lasts, once

    hint: give either seconds or steps
    "#);
}

#[test]
fn a_misspelling() {
    assert_snapshot!(refusal_with("compute_ms", "compute_s"), @r#"
    error: cannot make sense of test.toml line 11
      cause: unknown field `compute_s`, expected `compute_ms` or `jitter`

    hint: did you mean `compute_ms`?
    "#);
    assert_snapshot!(refusal_with("pause", "pasue"), @r#"
    error: cannot make sense of test.toml line 18
      cause: unknown variant `pasue`, expected one of `kill`, `pause`, `hang`, `isolate`, `slow`, `flip`, `nan`, `miscompute`, `bad-batch`, `corrupt`, `disk-full`, `drain`, `store-down`

    hint: did you mean `pause`?
    "#);
    assert_snapshot!(refusal_with("g3r1", "any-hots"), @r#"
    error: cannot make sense of test.toml line 19
      cause: unknown target `any-hots`, expected a name like g3r1, g3, r1, d2 or c0, or one of `leader`, `follower`, `any-host`, `any-spare`, `any-domain`, `any-coordinator`, `joiner`, `resync-source`, `all-hosts`, `all-coordinators`, `everything`

    hint: did you mean `any-host`?
    "#);
}

#[test]
fn a_fault_that_cannot_strike() {
    assert_snapshot!(refusal_with("g3r1", "g3r4"), @r#"
    error: the fault at test.toml line 16 cannot strike
      cause: this cluster has no g3r4

    hint: its ranks are r0 to r3
    "#);
    assert_snapshot!(refusal_with("at_s = 10", "at_s = 61"), @r#"
    error: the fault at test.toml line 16 cannot strike
      cause: at_s is 61, but the run ends after 60 seconds

    hint: lower at_s, or make the run longer
    "#);
    assert_snapshot!(refusal_with("at_s = 10", "at_s = 10\ndisk = 'old'"), @r#"
    error: the fault at test.toml line 16 cannot strike
      cause: disk goes with do = "kill", not "pause"

    hint: remove disk
    "#);
}

#[test]
fn an_earlier_record_is_left_alone() {
    let drill = Drill::verbatim(SOUND);
    fs::create_dir(drill.path("")).unwrap();
    fs::write(drill.path("report.json"), "{}").unwrap();
    assert_snapshot!(refusal(&drill), @r#"
    error: record/report.json exists, and a drill overwrites nothing

    hint: pass a new folder as --dir, or remove the earlier record
    "#);
    assert_eq!(fs::read_dir(drill.path("")).unwrap().count(), 1);
}
