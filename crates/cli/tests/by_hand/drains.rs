//! A machine may be taken away once `drain --wait` has exited 0, whatever has happened to its host.

use std::fs;

use spareline_coordinator::status::State;

use crate::cluster::{COORDINATORS, Cluster};

const HOSTS: [&str; 3] = ["h0", "h1", "h2"];

/// A run that saves only when it stops, and has no store.
fn without_checkpoints() -> Cluster {
    let mut cluster = Cluster::new();
    let config = fs::read_to_string(cluster.path("run.toml")).unwrap();
    let config = config.replace("steps = 20", "steps = 0\nstored_sums = 'sync'");
    fs::write(cluster.path("run.toml"), config).unwrap();
    cluster.start(&[COORDINATORS, HOSTS].concat());
    cluster.run("init");
    cluster.until_whole();
    cluster
}

fn refused_drains(cluster: &Cluster) -> Vec<&'static str> {
    let is_refused =
        |host: &&str| !cluster.try_run(&format!("drain {host} --wait")).status.success();
    HOSTS.into_iter().filter(is_refused).collect()
}

#[test]
fn a_host_with_shards_is_not_drained_until_it_is_back_from_a_stop() {
    let mut cluster = without_checkpoints();
    cluster.run("stop --wait");
    HOSTS.iter().for_each(|host| _ = cluster.exit_code(host));
    let holders = refused_drains(&cluster);
    assert_eq!(holders.len(), 2);
    cluster.run("resume");
    assert_eq!(refused_drains(&cluster), holders);

    cluster.start(&HOSTS);
    cluster.until_whole();
    cluster.run(&format!("drain {} --wait", holders[0]));
}

#[test]
fn a_run_that_has_ended_without_a_save_keeps_the_hosts_of_its_stored_sums() {
    let mut cluster = without_checkpoints();
    cluster.kill(&HOSTS);
    cluster.until("the run pauses", |status| status.state == State::Paused);
    assert!(!cluster.try_run("stop --wait").status.success());
    let holders = refused_drains(&cluster);
    assert!(holders.len() >= 2, "{holders:?}");
    assert!(cluster.refusal(&format!("drain {}", holders[0])).contains("stored sum"));
    cluster.run(&format!("drain {} --force", holders[0]));
}

#[test]
fn a_drain_that_is_waited_for_outlives_a_restart_of_its_host() {
    let mut cluster = Cluster::training();
    cluster.run("drain h2 --wait");
    // The quorum needs h0 until a spare comes.
    let mut drain = cluster.command("drain h0 --wait");
    let mut drain = drain.stderr(std::process::Stdio::piped()).spawn().unwrap();
    let mut stderr = std::io::BufReader::new(drain.stderr.take().unwrap());
    std::io::BufRead::read_line(&mut stderr, &mut String::new()).unwrap();
    cluster.kill(&["h0"]);
    cluster.start(&["h0", "h3"]);
    assert_eq!(cluster.exit_code("h0"), Some(0));
    assert!(drain.wait().unwrap().success());
}
