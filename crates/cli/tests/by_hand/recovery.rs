use std::fs;

use spareline_coordinator::status::State;

use crate::{
    cluster::{COORDINATORS, Cluster},
    command::eventually,
};

const HOSTS: [&str; 3] = ["h0", "h1", "h2"];

#[test]
fn a_coordinator_with_a_damaged_log_catches_up_and_counts_again() {
    let mut cluster = Cluster::training();
    cluster.kill(&["c1"]);
    let path = cluster.path("c1/log.redb");
    let mut bytes = fs::read(&path).unwrap();
    bytes.iter_mut().skip(4096).step_by(61).for_each(|byte| *byte ^= 0x5a);
    fs::write(&path, bytes).unwrap();

    cluster.start(&["c1"]);
    cluster.until_whole();
    assert!(cluster.path("c1/log.redb.damaged").exists());
    let step = cluster.until_whole().step;
    cluster.kill(&["c0"]);
    cluster.until("c1 and c2 go on", |status| status.step.0 > step.0 + 20);
    cluster.audit();
}

#[test]
fn every_coordinator_is_replaced_at_a_new_address_while_the_hosts_train() {
    let mut cluster = Cluster::training();
    for (nth, name) in COORDINATORS.into_iter().enumerate() {
        cluster.kill(&[name]);
        fs::remove_dir_all(cluster.path(name)).unwrap();
        // The nodes that are running never read this.
        let config = fs::read_to_string(cluster.path("run.toml")).unwrap();
        let config = config.replace(&format!(":740{nth}"), &format!(":750{nth}"));
        fs::write(cluster.path("run.toml"), config).unwrap();
        cluster.start(&[name]);
        cluster.until_whole();
    }
    assert_eq!(cluster.until_whole().restores, 0);
    cluster.audit();
}

#[test]
fn a_host_and_a_command_with_the_old_addresses_find_a_leader_that_has_moved() {
    let mut cluster = Cluster::training();
    cluster.kill(&["c0"]);
    fs::remove_dir_all(cluster.path("c0")).unwrap();
    let old = fs::read_to_string(cluster.path("run.toml")).unwrap();
    fs::write(cluster.path("run.toml"), old.replace(":7400", ":7500")).unwrap();
    cluster.start(&["c0"]);
    // The first coordinator is the first to stand for election.
    for _ in 0..10 {
        let leader = cluster.until_whole().coordinator;
        if leader == "c0" {
            break;
        }
        cluster.kill(&[&leader]);
        cluster.until("another leads", |status| status.current && status.coordinator != leader);
        cluster.start(&[&leader]);
    }
    // The hosts first met c0 when its disk was empty, and must not hang up on it now that it leads.
    assert!(!cluster.log_of("c0").contains("a host failed"), "{}", cluster.log_of("c0"));

    cluster.kill(&["h0"]);
    cluster.until("the host is missed", |status| status.state == State::Reduced);
    fs::write(cluster.path("run.toml"), old).unwrap();
    cluster.start(&["h0"]);
    assert_eq!(cluster.until_whole().coordinator, "c0");
    cluster.run("hold --wait");
    cluster.audit();
}

#[test]
fn a_majority_with_old_disks_waits_until_the_newer_disk_is_back() {
    let (mut cluster, step) = with_old_disks();
    cluster.start(&["c2"]);
    assert!(cluster.until_whole().step.0 > step);
    cluster.audit();
}

#[test]
fn backups_from_a_clean_stop_are_not_believed_once_a_host_knows_better() {
    let hosts = ["h0", "h1", "h2"];
    let mut cluster = Cluster::training();
    let stop_and_copy_logs = |cluster: &mut Cluster, to| {
        cluster.run("stop --wait");
        hosts.iter().for_each(|name| _ = cluster.exit_code(name));
        cluster.kill(&COORDINATORS);
        cluster.copy_logs(&COORDINATORS, "log.redb", to);
    };
    stop_and_copy_logs(&mut cluster, "old");
    cluster.start(&COORDINATORS);
    cluster.start(&hosts);
    let step = cluster.until_whole().step;
    stop_and_copy_logs(&mut cluster, "new");

    cluster.copy_logs(&COORDINATORS, "old", "log.redb");
    cluster.start(&COORDINATORS);
    cluster.until("nobody knows better yet", |status| status.state == State::Stopped);
    cluster.start(&hosts);
    let paused = cluster.until("a host objects", |status| status.summary.contains("was committed"));
    assert_eq!(paused.state, State::Paused);

    cluster.kill(&COORDINATORS);
    cluster.copy_logs(&COORDINATORS, "new", "log.redb");
    cluster.start(&COORDINATORS);
    assert!(cluster.until_whole().step > step);
    cluster.audit();
}

#[test]
fn an_operator_may_accept_the_loss_of_the_log_s_end() {
    let (mut cluster, _) = with_old_disks();
    assert!(cluster.refusal("accept-loss").contains("needs --yes"));
    cluster.run("accept-loss --yes");
    // The hosts' state is ahead of the log, so they are sent away.
    for name in ["h0", "h1", "h2"] {
        assert_eq!(cluster.exit_code(name), Some(3));
    }
    let kept = cluster.until("a coordinator leads", |status| status.current).step;
    // The backups were made while the run was held.
    cluster.run("resume");
    cluster.start(&["h0", "h1", "h2"]);
    cluster.until("it trains", |status| status.state == State::Training && status.step > kept);
    assert!(cluster.refusal("accept-loss --yes").contains("no loss to accept"));

    // The log that was given up stops nothing when it returns, and a copy of it is kept.
    cluster.start(&["c2"]);
    cluster.until_whole();
    let files = fs::read_dir(cluster.path("c2")).unwrap().map(|file| file.unwrap().file_name());
    assert_eq!(files.filter(|name| name.to_string_lossy().contains("before-term")).count(), 1);
}

#[test]
fn two_of_three_coordinators_wait_until_the_third_is_replaced() {
    let mut cluster = Cluster::training();
    cluster.kill(&COORDINATORS);
    cluster.start(&["c0", "c1"]);
    let waiting = cluster.until("they say why they wait", |status| {
        status.hint.as_ref().is_some_and(|hint| hint.contains("with an empty folder"))
    });
    assert_eq!(waiting.state, State::Paused);
    assert!(waiting.summary.contains("c2"), "{}", waiting.summary);

    fs::remove_dir_all(cluster.path("c2")).unwrap();
    cluster.start(&["c2"]);
    assert_eq!(cluster.until_whole().restores, 0);
    cluster.audit();
}

/// c0 and c1 run on disks from before the step that is returned. c2 has a sound one, and is dead.
fn with_old_disks() -> (Cluster, u64) {
    let mut cluster = Cluster::training();
    cluster.run("hold --wait");
    cluster.copy_logs(&["c0", "c1"], "log.redb", "backup");
    cluster.run("resume");
    cluster.until_whole();
    let step = cluster.until_whole().step.0;
    cluster.kill(&COORDINATORS);
    cluster.copy_logs(&["c0", "c1"], "backup", "log.redb");

    cluster.start(&["c0", "c1"]);
    let gated =
        cluster.until("the loss is seen", |status| status.summary.contains("was committed"));
    assert_eq!((gated.state, gated.current), (State::Paused, false));
    assert!(gated.hint.unwrap().contains("spareline accept-loss"));
    assert_eq!(cluster.get("c0", "/readyz").unwrap().0, 503);
    assert_eq!(cluster.get("c0", "/healthz").unwrap().0, 200);
    (cluster, step)
}

#[test]
fn a_grown_run_may_need_more_groups_than_it_began_with() {
    let mut cluster = Cluster::training();
    cluster.start(&["h3"]);
    cluster.run("resize --groups 4 --wait");
    cluster.kill(&["c2"]);
    let refusal = cluster.refusal("coordinator --name c2 --dir c2 --min-groups 5");
    assert!(refusal.contains("min_groups is 5, but groups = 4"), "{refusal}");
    // One has lost its folder, and learns the size from the others.
    fs::remove_dir_all(cluster.path("c2")).unwrap();
    cluster.start_with("c2", "--min-groups 4");
    for name in COORDINATORS {
        eventually("it knows the size", || {
            spareline_coordinator::resized_groups(&cluster.path(name))
        });
    }
    eventually("c2 has caught up", || cluster.get("c2", "/readyz").filter(|it| it.0 == 200));
    cluster.kill(&COORDINATORS);
    COORDINATORS.into_iter().for_each(|name| cluster.start_with(name, "--min-groups 4"));
    cluster.until("it needs four", |it| it.current && it.min_groups == 4);
}

#[test]
fn hosts_may_start_long_before_a_stopped_runs_coordinators() {
    let mut cluster = Cluster::training();
    cluster.run("stop --wait");
    let stopped = cluster.until("it has stopped", |it| it.state == State::Stopped);
    HOSTS.into_iter().for_each(|name| assert_eq!(cluster.exit_code(name), Some(0)));
    for name in COORDINATORS {
        eventually("it knows of the end", || cluster.path(name).join("ended.json").metadata().ok());
    }
    cluster.kill(&COORDINATORS);
    cluster.start(&HOSTS);
    std::thread::sleep(std::time::Duration::from_secs(5));
    cluster.start(&COORDINATORS);
    cluster.until("it trains on", |it| it.step > stopped.step);
}
