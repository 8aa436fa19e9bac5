//! `status`, `log` and `hosts` read the folders of a run whose coordinators are gone.

use std::fs;

use rustix::process::Signal;
use spareline_coordinator::status::{State, Status};

use crate::cluster::{COORDINATORS, Cluster};

fn status(cluster: &Cluster, flags: &str) -> Status {
    serde_json::from_str(&cluster.run(&format!("status --json {flags}"))).unwrap()
}

/// A run in which `h0` has been killed, and a spare has taken its place or it has come back.
fn disturbed_run() -> Cluster {
    let mut cluster = Cluster::training_without_deadlines();
    cluster.kill(&["h0", "h1"]);
    cluster.until("an eviction", |status| !status.evictions.is_empty());
    cluster.start(&["h0", "h1"]);
    cluster.until_whole();
    cluster
}

#[test]
fn a_stopped_runs_folder_gives_what_its_coordinators_gave() {
    let mut cluster = disturbed_run();
    cluster.run("stop --wait");
    assert_eq!(["h0", "h1", "h2"].map(|host| cluster.exit_code(host)), [Some(0); 3]);
    let (live, log, steps) = (status(&cluster, ""), cluster.run("log"), cluster.run("log --json"));
    COORDINATORS.iter().for_each(|name| cluster.signal(name, Signal::TERM));
    assert_eq!(COORDINATORS.map(|name| cluster.exit_code(name)), [Some(0); 3]);

    let read = status(&cluster, "--dir .");
    assert_eq!((read.state, read.is_success, read.current), (State::Stopped, true, false));
    assert_eq!((read.step, &read.evictions), (live.step, &live.evictions));
    assert!(live.totals.lost_s > 0.0 && (read.totals.lost_s - live.totals.lost_s).abs() < 1e-6);
    assert!(cluster.run("status --dir c1").contains("\ngoodput "));
    assert_eq!([cluster.run("log --dir ."), cluster.run("log --json --dir .")], [log, steps]);
    assert!(cluster.run("hosts --dir .").contains(&live.evictions.last().unwrap().reason));

    // An upgrade leaves a log without any of the entries that the totals were counted from.
    for name in COORDINATORS {
        fs::remove_file(cluster.path(name).join("log.redb")).unwrap();
    }
    cluster.start(&COORDINATORS);
    let restarted = cluster.until("a leader", |status| status.current);
    assert_eq!(restarted.totals.batches, live.totals.batches);
    cluster.start(&["h0", "h1", "h2"]);
    let resumed = cluster.until_whole();
    assert!(resumed.totals.batches > live.totals.batches);
    assert!(resumed.totals.lost_s >= read.totals.lost_s);
}

#[test]
fn a_killed_runs_folder_gives_only_committed_steps_and_stays_as_it_was() {
    let mut cluster = disturbed_run();
    let (live, steps) = (status(&cluster, ""), cluster.run("log --json"));
    let last = steps.lines().count() as u64;
    cluster.until("the logs say that those have committed", |it| it.step.0 > last + 1);
    cluster.kill(&["c0", "c1", "c2", "h0", "h1", "h2"]);
    let logs = || COORDINATORS.map(|it| fs::read(cluster.path(it).join("log.redb")).unwrap());
    let before = logs();

    let (read, read_steps) = (status(&cluster, "--dir ."), cluster.run("log --json --dir ."));
    assert_eq!((read.state, read.is_success), (State::Paused, false));
    assert!(read.summary.contains("without a stop") && read.totals.lost_s >= live.totals.lost_s);
    assert!(read_steps.starts_with(&steps) && logs() == before);

    cluster.start(&COORDINATORS);
    cluster.until("a leader", |status| status.current);
    assert!(cluster.run("log --json").starts_with(&read_steps));
}

#[test]
fn a_folder_without_one_sound_log_is_refused() {
    let cluster = Cluster::new();
    assert!(cluster.refusal("status --dir missing").contains("no coordinator's log in missing"));
    fs::create_dir(cluster.path("c0")).unwrap();
    fs::write(cluster.path("c0/log.redb"), [7; 8192]).unwrap();
    assert!(cluster.refusal("log --dir .").contains("cannot read a run from ./c0/log.redb"));
}
