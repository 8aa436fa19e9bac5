//! What reaches the store at the end of a job, and what the commands then say.

use std::fs;

use rustix::process::Signal;
use spareline_coordinator::status::State;

use crate::cluster::{COORDINATORS, Cluster};

const HOSTS: [&str; 3] = ["h0", "h1", "h2"];

fn training() -> Cluster {
    let mut cluster = Cluster::new();
    let file = fs::read_to_string(cluster.path("run.toml")).unwrap();
    fs::write(cluster.path("run.toml"), file.replace("[run]", "[run]\nstore = 'store'")).unwrap();
    cluster.start(&[COORDINATORS, HOSTS].concat());
    cluster.run("init");
    cluster.until_whole();
    cluster
}

#[test]
fn a_stop_ends_no_wait_for_a_later_hold_and_leaves_no_bad_copies() {
    let mut cluster = training();
    let mut hold = cluster.command("hold --after 1000000 --wait").spawn().unwrap();
    cluster.until_whole();
    HOSTS.iter().for_each(|name| cluster.signal(name, Signal::TERM));
    assert_eq!(HOSTS.map(|name| cluster.exit_code(name)), [Some(0); 3]);
    cluster.until("it has stopped", |it| it.state == State::Stopped);
    let verified = cluster.try_run("checkpoint verify");
    hold.kill().unwrap();
    assert!(!hold.wait().unwrap().success());
    assert!(verified.status.success(), "{verified:?}");
}

#[test]
fn a_preemption_stores_its_last_step_although_no_disk_takes_a_shard() {
    let mut cluster = training();
    cluster.run("hold --wait");
    cluster.run("checkpoint save --durable");
    for name in HOSTS {
        let shards = cluster.path(name).join("shards");
        let _ = fs::rename(&shards, shards.with_extension("gone"));
        fs::write(shards, "in the way").unwrap();
    }
    let last = cluster.until("it is held", |it| it.state == State::Held).step.0 + 1;
    cluster.run(&format!("hold --after {last} --release --wait"));
    HOSTS.iter().for_each(|name| cluster.signal(name, Signal::TERM));
    assert_eq!(HOSTS.map(|name| cluster.exit_code(name)), [Some(0); 3]);
    cluster.run(&format!("checkpoint verify --store store --step {last}"));
}

#[test]
fn coordinators_that_go_first_see_to_it_that_the_store_still_has_the_last_step() {
    let mut cluster = training();
    cluster.run("hold --wait");
    cluster.run("checkpoint save --durable");
    let held = cluster.until("it is held", |it| it.state == State::Held);
    let folder = cluster.path(&format!("store/{}/step-{:012}", held.run_id.unwrap(), held.step.0));
    let mut files = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    let shard = files.find(|it| !it.ends_with("manifest.json")).unwrap();
    fs::remove_file(&shard).unwrap();
    COORDINATORS.iter().for_each(|name| cluster.signal(name, Signal::TERM));
    assert_eq!(COORDINATORS.map(|name| cluster.exit_code(name)), [Some(0); 3]);
    assert!(shard.exists());
}

#[test]
fn verify_does_not_pass_a_pin_that_it_cannot_read() {
    let mut cluster = training();
    cluster.run("hold --wait");
    let stored: u64 = cluster.run("checkpoint save --durable").trim().parse().unwrap();
    fs::rename(cluster.path("store"), cluster.path("away")).unwrap();
    for step in [stored + 1, stored + 2] {
        cluster.run(&format!("hold --after {step} --release --wait"));
        cluster.run("checkpoint save");
    }
    let run = cluster.until("it is held", |it| it.state == State::Held).run_id.unwrap();
    // A file in the place of its folder keeps the older one out of the store.
    fs::write(cluster.path(&format!("away/{run}/step-{:012}", stored + 1)), "").unwrap();
    fs::rename(cluster.path("away"), cluster.path("store")).unwrap();
    cluster.run("stop --wait");
    assert_eq!(HOSTS.map(|name| cluster.exit_code(name)), [Some(0); 3]);
    cluster.run(&format!("checkpoint pin {}", stored + 1));
    assert_eq!(cluster.try_run("checkpoint verify").status.code(), Some(1));
}

#[test]
fn a_stop_that_waits_for_absent_hosts_says_so() {
    let mut cluster = training();
    fs::rename(cluster.path("store"), cluster.path("away")).unwrap();
    cluster.until_whole();
    cluster.kill(&HOSTS);
    cluster.until("no host is left", |it| it.current && it.host_counts.live() == 0);
    assert!(String::from_utf8_lossy(&cluster.try_run("stop").stderr).contains("stop --now"));
}
