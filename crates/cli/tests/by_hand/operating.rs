use std::{
    fs,
    time::{Duration, Instant},
};

use rustix::process::Signal;
use spareline_coordinator::status::State;

use crate::cluster::{COORDINATORS, Cluster};

#[test]
fn nodes_start_in_any_order_and_the_status_says_who_is_missing() {
    let mut cluster = Cluster::new();
    cluster.start(&["h0", "c2"]);
    let alone = cluster.until("c2 misses the others", |status| status.summary.contains("c0, c1"));
    assert_eq!((alone.state, alone.current), (State::Starting, false));
    cluster.start(&["c0", "c1"]);
    cluster.run("init");
    cluster.until("hosts are missed", |status| status.summary.contains("1 of 3 groups are ready"));
    cluster.start(&["h2", "h1"]);
    cluster.until_whole();
    cluster.audit();
}

#[test]
fn missing_coordinators_go_by_their_own_names() {
    let mut cluster = Cluster::new();
    let config = fs::read_to_string(cluster.path("run.toml")).unwrap();
    fs::write(cluster.path("run.toml"), config.replace("c0 =", "c3 =")).unwrap();
    cluster.start(&["c1"]);
    cluster.until("c1 misses the others", |status| status.summary.ends_with("missing: c2, c3"));
}

#[test]
fn the_status_warns_until_no_site_has_a_majority_of_the_coordinators() {
    let mut cluster = Cluster::new();
    for (nth, zone) in ["west/pod1", "west/pod2", "east"].into_iter().enumerate() {
        cluster.start_with(&format!("c{nth}"), &format!("--zone {zone}"));
        cluster.start_with(&format!("h{nth}"), &format!("--zone {zone}"));
    }
    cluster.run("init");
    let warns = |warnings: &[String]| warnings.iter().any(|it| it.contains("zone west has a"));
    cluster.until("it warns", |status| warns(&status.warnings));
    cluster.kill(&["c1"]);
    cluster.start_with("c1", "--zone north");
    cluster.until("it is content", |status| status.current && !warns(&status.warnings));
}

#[test]
fn an_operator_holds_drains_stops_and_starts_again() {
    let mut cluster = Cluster::training();
    cluster.run("hold --wait");
    let log = cluster.run("log --json");
    assert!(cluster.run("status --insecure-network").starts_with("held: "));
    assert_eq!(cluster.run("log --json"), log);
    cluster.run("resume --wait");

    cluster.start(&["h3"]);
    cluster.until("h3 is a spare", |status| status.host_counts.spare == 1);
    cluster.run("drain h1 --wait");
    assert_eq!(cluster.exit_code("h1"), Some(0));
    assert!(cluster.refusal("drain h7").contains("no host `h7`"));

    cluster.run("stop --wait");
    let stopped = cluster.until("it has stopped", |status| status.state == State::Stopped);
    assert_eq!(stopped.checkpoints.disks.step, Some(stopped.step));
    for name in ["h0", "h2", "h3"].into_iter().chain(COORDINATORS) {
        if name.starts_with('c') {
            cluster.signal(name, Signal::TERM);
        }
        assert_eq!(cluster.exit_code(name), Some(0), "{name}");
    }

    cluster.start(&["h3", "c1", "h0", "c0", "h2", "c2"]);
    assert!(cluster.until_whole().step > stopped.step);
    cluster.audit();
}

/// All but those that start a node, or that are for a run in trouble: other tests have those.
#[test]
fn the_commands_of_the_runbook_work_as_written() {
    let mut cluster = Cluster::new();
    for name in COORDINATORS {
        cluster.start_with(name, &format!("--set store={}", cluster.path("store").display()));
    }
    cluster.run("init");
    cluster.start(&["h0", "h1", "gpu-17-0"]);
    cluster.until_whole();
    cluster.start(&["h3"]);
    cluster.until("h3 is a spare", |status| status.host_counts.spare == 1);

    let lines = include_str!("../../../../docs/RUNBOOK.md").lines();
    let commands = lines.filter_map(|line| line.strip_prefix("spareline ")?.split('#').next());
    let needs_trouble = |it: &str| it.starts_with("accept-loss") || it.contains("forget-store");
    for command in commands.filter(|it| !needs_trouble(it) && !it.contains("s3://")) {
        cluster.run(command);
    }
    cluster.until("it has stopped", |status| status.state == State::Stopped);
}

#[test]
fn a_leader_that_is_told_to_stop_hands_over_first() {
    let mut cluster = Cluster::training();
    let before = cluster.until_whole();
    cluster.signal(&before.coordinator, Signal::TERM);
    assert_eq!(cluster.exit_code(&before.coordinator), Some(0));
    assert!(cluster.log_of(&before.coordinator).contains("handed over"));
    cluster.until("another leads", |status| status.current && status.step.0 > before.step.0 + 10);
    cluster.audit();
}

#[test]
fn a_save_waits_for_a_leader_as_long_as_other_commands_do() {
    let cluster = Cluster::training();
    let leader = cluster.until_whole().coordinator;
    let follower = COORDINATORS.into_iter().find(|name| *name != leader).unwrap();
    [&leader, follower].into_iter().for_each(|name| cluster.signal(name, Signal::STOP));
    let began = Instant::now();
    assert_eq!(cluster.try_run("checkpoint save").status.code(), Some(1));
    assert!(began.elapsed() > Duration::from_secs(4));
}

#[test]
fn a_replaced_leader_does_not_answer_as_if_it_were_current() {
    let cluster = Cluster::training();
    let old = cluster.until_whole();
    cluster.signal(&old.coordinator, Signal::STOP);
    cluster.until("another leads", |status| status.current && status.step.0 > old.step.0 + 10);

    // It wakes alone, with nobody left to tell it that it was deposed.
    let others = || COORDINATORS.into_iter().filter(|name| *name != old.coordinator);
    others().for_each(|name| cluster.signal(name, Signal::STOP));
    cluster.signal(&old.coordinator, Signal::CONT);
    let stale = cluster.until("it answers", |_| true);
    assert_eq!((stale.current, stale.state), (false, State::Paused));
    assert!(!cluster.try_run("log").status.success());

    others().for_each(|name| cluster.signal(name, Signal::CONT));
    cluster.until_whole();
    cluster.audit();
}
