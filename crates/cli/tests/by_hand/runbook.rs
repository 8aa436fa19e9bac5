//! What the commands answer after the runbook's procedures.

use std::fs;

use spareline_coordinator::status::{State, Status};

use crate::{
    cluster::{COORDINATORS, Cluster},
    command::eventually,
};

const HOSTS: [&str; 3] = ["h0", "h1", "h2"];

/// A run with a store and no hosts, which saves only when it is told to.
fn begun(flags: &str) -> Cluster {
    let mut cluster = Cluster::new();
    let config = fs::read_to_string(cluster.path("run.toml")).unwrap();
    let config = config.replace("every_steps = 20", "every_steps = 0\nstore = 'store'");
    fs::write(cluster.path("run.toml"), config).unwrap();
    COORDINATORS.into_iter().for_each(|name| cluster.start_with(name, flags));
    cluster.run("init");
    cluster
}

fn hold_and_save(cluster: &Cluster) {
    cluster.until_whole();
    cluster.run("hold --wait");
    cluster.run("checkpoint save --durable");
}

#[test]
fn a_file_means_the_run_that_it_has_begun_even_if_only_the_store_answers() {
    let mut cluster = begun("--run-name other");
    let config = fs::read_to_string(cluster.path("run.toml")).unwrap();
    fs::write(cluster.path("run.toml"), config.replace("'test'", "'other'")).unwrap();
    cluster.start(&HOSTS);
    hold_and_save(&cluster);
    fs::write(cluster.path("run.toml"), config).unwrap();
    let run = cluster.until("it has an ID", |status| status.current).run_id.unwrap();
    cluster.kill(&COORDINATORS);
    assert!(cluster.run("checkpoint verify").contains(&run));
}

fn folder_of(cluster: &Cluster, status: &Status) -> std::path::PathBuf {
    cluster.path(&format!("store/{}/step-{:012}", status.run_id.as_ref().unwrap(), status.step.0))
}

/// Flips a bit in the store's copy of the checkpoint of this status's step.
fn damage(cluster: &Cluster, status: &Status) {
    let mut files = fs::read_dir(folder_of(cluster, status)).unwrap().map(|it| it.unwrap().path());
    let file = files.find(|it| it.extension().is_some_and(|it| it == "safetensors")).unwrap();
    let mut bytes = fs::read(&file).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&file, bytes).unwrap();
}

#[test]
fn a_save_a_pin_and_a_stop_repair_a_copy_in_the_store_that_nobody_has_read() {
    let mut cluster = begun("");
    cluster.start(&HOSTS);
    hold_and_save(&cluster);
    let held = cluster.until("it is held", |status| status.current);
    let is_sound = || cluster.try_run("checkpoint verify --store store").status.success();
    damage(&cluster, &held);
    cluster.run("checkpoint save --durable");
    assert!(is_sound());
    damage(&cluster, &held);
    cluster.run(&format!("checkpoint pin {}", held.step));
    eventually("the pin is uploaded again", || is_sound().then_some(()));
    cluster.run("checkpoint save --durable");
    damage(&cluster, &held);
    cluster.run("stop --wait");
    assert!(is_sound());

    cluster.until("no host is left", |status| status.current && status.host_counts.live() == 0);
    cluster.run("checkpoint save --durable");
    damage(&cluster, &held);
    assert_eq!(cluster.try_run("checkpoint save --durable").status.code(), Some(1));
}

#[test]
fn a_pin_of_a_damaged_checkpoint_that_only_the_store_has_fails() {
    let mut cluster = begun("--set keep_last_checkpoints=9");
    cluster.start(&HOSTS);
    hold_and_save(&cluster);
    let old = cluster.until("it is held", |status| status.current);
    for _ in 0..3 {
        cluster.run("resume");
        hold_and_save(&cluster);
    }
    let pin = format!("checkpoint pin {}", old.step);
    cluster.run(&pin);
    // A link to itself gives an error that does not show a loss.
    let (folder, away) = (folder_of(&cluster, &old), folder_of(&cluster, &old).with_extension("a"));
    fs::rename(&folder, &away).unwrap();
    std::os::unix::fs::symlink(&folder, &folder).unwrap();
    for (flag, why) in [("", "not known to be sound"), ("--timeout-s 0", "still being read")] {
        let said = cluster.try_run(&format!("{pin} {flag}"));
        assert_eq!(said.status.code(), Some(1));
        assert!(String::from_utf8_lossy(&said.stderr).contains(why), "{said:?}");
    }
    fs::remove_file(&folder).unwrap();
    fs::rename(away, folder).unwrap();
    damage(&cluster, &old);
    assert_eq!(cluster.try_run(&pin).status.code(), Some(1));
}

#[test]
fn a_pin_reads_the_store_itself_if_no_host_is_running() {
    let mut cluster = begun("");
    cluster.start(&HOSTS);
    hold_and_save(&cluster);
    cluster.run("stop --wait");
    let stopped = cluster.until("no host is left", |it| it.current && it.host_counts.live() == 0);
    let pin = format!("checkpoint pin {}", stopped.step);
    cluster.run(&pin);
    let (folder, away) =
        (folder_of(&cluster, &stopped), folder_of(&cluster, &stopped).with_extension("away"));
    fs::rename(&folder, &away).unwrap();
    assert_eq!(cluster.try_run(&pin).status.code(), Some(1));
    fs::rename(away, folder).unwrap();
    let look = "checkpoint save --durable --sizes-only";
    cluster.run(look);
    damage(&cluster, &stopped);
    assert!(String::from_utf8_lossy(&cluster.try_run(look).stderr).contains("wrong checksum"));
    // A shard that is older than its manifest is not read.
    let manifest = folder_of(&cluster, &stopped).join("manifest.json");
    let later = std::time::SystemTime::now() + std::time::Duration::from_secs(60);
    fs::File::open(manifest).unwrap().set_modified(later).unwrap();
    cluster.run(look);
    assert!(String::from_utf8_lossy(&cluster.try_run(&pin).stderr).contains("is damaged"));
    assert!(
        cluster.until("it answers", |it| it.current).checkpoints.shortfall(stopped.step).is_some()
    );
}

#[test]
fn a_copy_in_the_store_that_verify_finds_damaged_is_made_again() {
    let mut cluster = begun("");
    cluster.start(&HOSTS);
    hold_and_save(&cluster);
    damage(&cluster, &cluster.until("it is held", |status| status.current));
    assert_eq!(cluster.try_run("checkpoint verify").status.code(), Some(1));
    cluster.run("checkpoint save --durable");
    cluster.run("checkpoint verify --store store");
}

#[test]
fn a_wait_for_a_resize_fails_once_the_run_has_stopped() {
    let mut cluster = Cluster::training();
    cluster.spawn("resize", &mut cluster.command("resize --groups 4 --wait"));
    eventually("it waits", || cluster.log_of("resize").contains("4 groups").then_some(()));
    cluster.run("stop");
    cluster.until("it has stopped", |status| status.state == State::Stopped);
    assert_eq!(cluster.exit_code("resize"), Some(1));
}

#[test]
fn a_pin_that_a_moved_store_lacks_is_reported_until_it_arrives() {
    let mut cluster = begun("");
    cluster.start(&HOSTS);
    hold_and_save(&cluster);
    let pin = cluster.until("it is held", |status| status.current);
    cluster.run(&format!("checkpoint pin {}", pin.step));
    for _ in 0..3 {
        cluster.run("resume");
        hold_and_save(&cluster);
    }
    cluster.run("stop --wait");
    HOSTS.into_iter().for_each(|name| _ = cluster.exit_code(name));
    cluster.kill(&COORDINATORS);
    fs::rename(cluster.path("store"), cluster.path("new")).unwrap();
    let folder = format!("new/{}/step-{:012}", pin.run_id.unwrap(), pin.step.0);
    fs::rename(cluster.path(&folder), cluster.path("late")).unwrap();
    let config = fs::read_to_string(cluster.path("run.toml")).unwrap();
    fs::write(cluster.path("run.toml"), config.replace("'store'", "'new'")).unwrap();

    cluster.start(&COORDINATORS);
    cluster.until("a coordinator leads", |status| status.current);
    cluster.run("resume");
    cluster.start(&HOSTS);
    let warning = format!("checkpoint {} was not found", pin.step);
    cluster.until("it warns", |status| status.warnings.iter().any(|it| it.contains(&warning)));
    cluster.run("checkpoint save --durable");

    fs::rename(cluster.path("late"), cluster.path(&folder)).unwrap();
    cluster.run("checkpoint save --durable");
    cluster.until("it has found it", |status| {
        status.current && !status.warnings.iter().any(|it| it.contains(&warning))
    });
}
