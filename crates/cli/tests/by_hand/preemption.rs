//! A scheduler ends a job: every process gets SIGTERM, in any order, and some of them twice.

use std::{fs, thread::sleep, time::Duration};

use rustix::process::Signal;
use spareline_coordinator::status::{State, Status};

use crate::cluster::{COORDINATORS, Cluster};

const HOSTS: [&str; 3] = ["h0", "h1", "h2"];

/// Only a stop saves this run.
fn start(cluster: &mut Cluster, coordinators: &[&str]) {
    let store = cluster.path("store");
    let flags = format!("--store {} --set checkpoint_every_steps=0", store.display());
    coordinators.iter().for_each(|name| cluster.start_with(name, &flags));
}

fn training() -> Cluster {
    let mut cluster = Cluster::new();
    start(&mut cluster, &COORDINATORS);
    cluster.run("init");
    cluster.start(&HOSTS);
    cluster.until_whole();
    cluster
}

/// Signals these nodes, with a pause after each list, and resumes the run without the hosts' disks.
fn preempt(mut cluster: Cluster, order: &[&[&str]], gap: Duration) {
    for names in order {
        names.iter().for_each(|name| cluster.signal(name, Signal::TERM));
        sleep(gap);
    }
    for name in HOSTS.into_iter().chain(COORDINATORS) {
        assert_eq!(cluster.exit_code(name), Some(0), "{name}");
    }
    start(&mut cluster, &COORDINATORS);
    let stopped = cluster.until("there is a leader", |status| status.current);
    assert_eq!(
        (stopped.state, stopped.checkpoints.store.unwrap().step),
        (State::Stopped, Some(stopped.step))
    );

    HOSTS.iter().for_each(|name| fs::remove_dir_all(cluster.path(name)).unwrap());
    cluster.start(&HOSTS);
    assert!(cluster.until_whole().step > stopped.step);
}

#[test]
fn signals_that_come_at_once_save_the_last_step() {
    preempt(training(), &[&COORDINATORS, &HOSTS], Duration::ZERO);
}

#[test]
fn signals_that_come_twice_save_the_last_step() {
    preempt(training(), &[&COORDINATORS, &HOSTS, &COORDINATORS, &HOSTS], Duration::from_millis(5));
}

#[test]
fn the_coordinators_may_get_their_signals_first() {
    preempt(training(), &[&COORDINATORS, &HOSTS], Duration::from_secs(4));
}

#[test]
fn the_coordinators_may_get_their_signals_one_by_one() {
    preempt(training(), &[&["c0"], &["c1"], &["c2"], &HOSTS], Duration::from_secs(2));
}

/// Without a spare, the quorum keeps the first two hosts until the last one has its signal too.
#[test]
fn the_coordinators_stay_for_as_long_as_hosts_are_leaving() {
    preempt(training(), &[&COORDINATORS, &["h0"], &["h1"], &["h2"]], Duration::from_secs(4));
}

#[test]
fn coordinators_whose_hosts_get_no_signal_go_and_do_not_stop_the_run() {
    let mut cluster = training();
    COORDINATORS.iter().for_each(|name| cluster.signal(name, Signal::TERM));
    assert_eq!(COORDINATORS.map(|name| cluster.exit_code(name)), [Some(0); 3]);
    start(&mut cluster, &COORDINATORS);
    assert_eq!(cluster.until_whole().restores, 0);
}

/// A host that has had a signal, and that the quorum needs, would keep a coordinator for good.
#[test]
fn a_rolling_restart_waits_for_no_host_and_neither_does_ctrl_c() {
    let mut cluster = training();
    cluster.signal("h0", Signal::TERM);
    assert_eq!(cluster.exit_code("h0"), Some(0));
    cluster.signal("h1", Signal::TERM);
    for name in COORDINATORS {
        cluster.signal(name, Signal::TERM);
        assert_eq!(cluster.exit_code(name), Some(0));
        start(&mut cluster, &[name]);
        cluster.until("it votes", |_| cluster.get(name, "/readyz").is_some_and(|it| it.0 == 200));
        let step = cluster.until("there is a leader", |status| status.current).step;
        cluster.until("it trains on", |status| status.step > step);
    }
    COORDINATORS.iter().for_each(|name| cluster.signal(name, Signal::INT));
    assert_eq!(COORDINATORS.map(|name| cluster.exit_code(name)), [Some(0); 3]);
}

#[test]
fn a_leader_whose_majority_goes_saves_the_run_and_goes_on_when_that_is_back() {
    let mut cluster = training();
    let leader = cluster.until("there is a leader", |status| status.current).leader.unwrap();
    let others = Vec::from_iter(COORDINATORS.into_iter().filter(|&name| name != leader));
    others.iter().for_each(|name| cluster.signal(name, Signal::TERM));
    others.iter().for_each(|name| assert_eq!(cluster.exit_code(name), Some(0)));
    cluster.run("checkpoint export out --store store");
    start(&mut cluster, &others);
    assert_eq!(cluster.until_whole().restores, 0);
}

#[test]
fn a_wait_for_a_later_hold_outlasts_the_save_before_the_coordinators_go() {
    let mut cluster = training();
    let leader = cluster.until("there is a leader", |status| status.current).leader.unwrap();
    let mut hold = cluster.command("hold --after 1000000 --wait").spawn().unwrap();
    let others = Vec::from_iter(COORDINATORS.into_iter().filter(|&name| name != leader));
    others.iter().for_each(|name| cluster.signal(name, Signal::TERM));
    others.iter().for_each(|name| assert_eq!(cluster.exit_code(name), Some(0)));
    hold.kill().unwrap();
    assert!(!hold.wait().unwrap().success());
}

#[test]
fn the_second_stop_of_a_held_run_looks_at_the_store_too() {
    let mut cluster = training();
    cluster.run("hold --wait");
    cluster.run("stop --wait");
    assert_eq!(HOSTS.map(|name| cluster.exit_code(name)), [Some(0); 3]);
    cluster.run("resume --if-stopped");
    cluster.start(&HOSTS);
    let held = cluster.until("the hosts have loaded it", |it| {
        it.state == State::Held && it.hosts.iter().all(|host| host.step == Some(it.step))
    });
    let folder = format!("store/{}/step-{:012}", held.run_id.unwrap(), held.step.0);
    fs::remove_dir_all(cluster.path(&folder)).unwrap();
    cluster.run("stop");
    let is_noticed = |it: &Status| it.warnings.iter().any(|why| why.contains("the store"));
    let status = cluster.until("it has looked", |it| it.state == State::Stopped || is_noticed(it));
    assert!(is_noticed(&status) || cluster.path(&folder).join("manifest.json").exists());
}
