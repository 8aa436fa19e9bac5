//! What `spareline launch` does beside keeping its hosts running.

use std::{
    fs::{self, File},
    io::{Read, Write},
    os::unix::fs::MetadataExt,
    path::Path,
};

use rustix::{
    fs::{CWD, Mode, OFlags, mkfifoat, open},
    process::Signal,
};
use spareline_coordinator::status::{Condition, State, Status};
use spareline_protocol::Timeouts;

use crate::{
    cluster::{COORDINATORS, Cluster},
    command::eventually,
};

/// A file to which every write blocks, until the result is read.
fn stalled_file(path: &Path) -> File {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    mkfifoat(CWD, path, Mode::RUSR | Mode::WUSR).unwrap();
    let mut pipe = File::from(open(path, OFlags::RDWR | OFlags::NONBLOCK, Mode::empty()).unwrap());
    while pipe.write(b"\n").is_ok() {}
    pipe
}

#[test]
fn training_goes_on_while_the_file_system_of_the_record_is_stalled() {
    let mut cluster = Cluster::new();
    let device = |path: &Path| path.metadata().unwrap().dev();
    let mut others = ["/dev/shm", env!("CARGO_TARGET_TMPDIR")].map(Path::new).into_iter();
    let other = others.find(|it| device(it) != device(cluster.dir.path())).unwrap();
    let record = tempfile::tempdir_in(other).unwrap();
    let files =
        ["logs/m-0.log", "history/m-0.jsonl"].map(|it| stalled_file(&record.path().join(it)));

    cluster.start(&COORDINATORS);
    cluster.run("init");
    cluster.launch("m", &["--hosts", "3", "--record", record.path().to_str().unwrap()]);
    cluster.until_whole();

    let mut bytes = [Vec::new(), Vec::new()];
    eventually("the record has caught up", || {
        files.iter().zip(&mut bytes).for_each(|(mut file, bytes)| _ = file.read_to_end(bytes));
        let [log, history] = bytes.each_ref().map(|it| String::from_utf8_lossy(it));
        (log.contains("joined the run") && history.contains(r#""event":"applied""#)).then_some(())
    });
}

#[test]
fn a_group_that_spans_machines_gets_the_variables_that_torchrun_would_set() {
    let mut cluster = Cluster::new();
    let config = fs::read_to_string(cluster.path("run.toml")).unwrap();
    fs::write(cluster.path("run.toml"), config.replace("[run]", "[run]\nhosts_per_group = 6"))
        .unwrap();
    cluster.start(&COORDINATORS);
    cluster.run("init");
    // The first process learns that it is rank 5, and asks to be started again.
    let script = r#"echo $RANK $GROUP_RANK $GROUP_WORLD_SIZE $LOCAL_WORLD_SIZE >> seen-$LOCAL_RANK
        [ $RANK = 5 ] || { echo '{"rank":5}' >> "$SPARELINE_REPORTS"; exit 75; }"#;
    fs::write(cluster.path("host.sh"), script).unwrap();
    cluster.run("launch --machine m --dir m --hosts 2 --python /bin/sh host.sh");
    assert_eq!(fs::read_to_string(cluster.path("seen-1")).unwrap(), "1 0 3 2\n5 2 3 2\n");
}

fn conditions(status: &Status, machine: &str) -> Vec<Condition> {
    status.hosts.iter().filter(|it| it.machine == machine).map(|it| it.condition).collect()
}

#[test]
fn a_machine_is_cordoned_for_as_long_as_its_health_check_fails() {
    let mut cluster = Cluster::new();
    cluster.start(&["c0", "c1", "c2", "h0", "h1"]);
    cluster.run("init");
    let check = "! test -e broken || { echo Xid 79; exit 1; }";
    cluster.launch("m", &["--health-every-s", "1", "--health-check", check]);
    cluster.until_whole();
    cluster.start(&["h2"]);
    fs::write(cluster.path("broken"), "").unwrap();
    cluster.until("it has handed over", |it| conditions(it, "m") == [Condition::Cordoned]);
    cluster.until_whole();
    let shown = cluster.run("hosts");
    assert!(shown.contains("m was cordoned by its health check") && shown.contains("Xid 79"));
    fs::remove_file(cluster.path("broken")).unwrap();
    cluster.until("it is back", |it| it.current && it.hosts.iter().all(|it| !it.is_cordoned));
}

#[test]
fn passing_checks_lift_the_cordon_of_a_launcher_that_has_ended() {
    let mut cluster = Cluster::training();
    cluster.launch("m", &["--health-every-s", "1", "--health-check", "echo >> passes"]);
    eventually("it has passed often", || {
        fs::read(cluster.path("passes")).ok().filter(|it| it.len() > 4)
    });
    fs::write(cluster.path("host.sh"), "until [ -e end ]; do sleep 0.1; done").unwrap();
    let other = "launch --machine m --dir other --health-check false --health-every-s 1 --python /bin/sh host.sh";
    cluster.spawn("other", &mut cluster.command(other));
    cluster.until("it is cordoned", |it| it.hosts.iter().any(|it| it.is_cordoned));
    fs::write(cluster.path("end"), "").unwrap();
    cluster.kill(&["other"]);
    cluster.until("it is back", |it| it.current && it.hosts.iter().all(|it| !it.is_cordoned));
}

#[test]
fn a_host_that_crashes_as_it_starts_is_restarted_after_a_stop_too() {
    let mut cluster = Cluster::training();
    cluster.run("stop --wait");
    cluster.kill(&COORDINATORS);
    cluster.start(&COORDINATORS);
    cluster.until("it is stopped", |it| it.state == State::Stopped);
    fs::write(cluster.path("host.sh"), "echo >> starts; exit 1").unwrap();
    cluster.spawn("m", &mut cluster.command("launch --machine m --dir m --python /bin/sh host.sh"));
    eventually("it is restarted", || {
        fs::read(cluster.path("starts")).ok().filter(|it| it.len() > 2)
    });
}

#[test]
fn a_machine_that_is_cordoned_and_drained_gets_no_slot_when_it_starts_again() {
    let mut cluster = Cluster::new();
    cluster.start(&["c0", "c1", "c2", "h0"]);
    cluster.run("init");
    cluster.launch("m", &["--hosts", "2"]);
    cluster.until_whole();
    cluster.start(&["h1"]);
    for command in ["cordon", "uncordon", "drain", "stacks"] {
        assert!(
            cluster.refusal(&format!("{command} n")).contains("no host `n`, and no such machine")
        );
    }
    cluster.run("cordon m");
    cluster.run("drain m --wait");
    assert_eq!(cluster.exit_code("m"), Some(0));

    cluster.launch("m", &["--hosts", "2"]);
    let is_out = |it: &Status| conditions(it, "m") == [Condition::Cordoned; 2];
    let step = cluster.until("it has joined", is_out).step.0;
    let status = cluster
        .until("the run has trained on", |it| it.state == State::Reduced && it.step.0 > step + 20);
    assert!(status.hosts.iter().all(|it| it.machine != "m" || it.slot.is_none()));
    assert!(status.hint.unwrap().contains("slots without one: 1"));
    cluster.run("uncordon m");
    cluster.until_whole();
}

#[test]
fn a_launcher_that_has_missed_the_end_of_a_hold_does_not_call_the_run_saved() {
    let mut cluster = Cluster::new();
    let config = fs::read_to_string(cluster.path("run.toml")).unwrap();
    fs::write(cluster.path("run.toml"), config.replace("every_steps = 20", "every_steps = 0"))
        .unwrap();
    cluster.start(&COORDINATORS);
    cluster.run("init");
    cluster.launch("m", &["--hosts", "3"]);
    cluster.until_whole();
    cluster.run("hold --wait");
    cluster.run("checkpoint save");
    // Nothing shows the launcher's poll. If that is later still, the test only proves less.
    std::thread::sleep(Timeouts::launcher_poll(3) * 2);
    cluster.signal("m", Signal::STOP);
    cluster.run("resume");
    cluster.until_whole();
    cluster.kill(&COORDINATORS);
    cluster.signal("m", Signal::TERM);
    cluster.signal("m", Signal::CONT);
    assert_eq!(cluster.exit_code("m"), Some(1));
}
