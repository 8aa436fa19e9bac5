//! A run begins only on `spareline init`, and the store can veto both that and a log that is
//! behind.

use std::{
    fs,
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    process::Stdio,
    sync::mpsc,
    thread,
};

use spareline_coordinator::status::State;

use crate::{
    cluster::{COORDINATORS, Cluster},
    command::eventually,
};

const HOSTS: [&str; 3] = ["h0", "h1", "h2"];

fn with_store(store: &str) -> Cluster {
    let cluster = Cluster::new();
    let config = fs::read_to_string(cluster.path("run.toml")).unwrap();
    let config = config.replace("[run]", &format!("[run]\nstore = '{store}'"));
    fs::write(cluster.path("run.toml"), config).unwrap();
    cluster
}

/// A run that is training, with a checkpoint in its store.
fn with_a_stored_checkpoint() -> Cluster {
    train_and_save(with_store("store"))
}

fn train_and_save(mut cluster: Cluster) -> Cluster {
    cluster.start(&COORDINATORS);
    cluster.run("init");
    cluster.start(&HOSTS);
    cluster.until_whole();
    cluster.run("checkpoint save --durable");
    cluster
}

fn wipe(cluster: &mut Cluster, names: &[&str]) {
    cluster.kill(names);
    names.iter().for_each(|name| fs::remove_dir_all(cluster.path(name)).unwrap());
}

#[test]
fn coordinators_wait_for_init_and_say_so() {
    let mut cluster = Cluster::new();
    cluster.start(&COORDINATORS);
    cluster.start(&HOSTS);
    let waiting = cluster.until("they wait", |status| status.has_no_log);
    assert_eq!((waiting.state, waiting.run_id), (State::Starting, None));
    let asks_for_init = |text: String| text.contains("waiting for `spareline init`").then_some(());
    eventually("the log says so", || asks_for_init(cluster.log_of("c1")));
    eventually("the page says so", || asks_for_init(cluster.get("c2", "/status")?.1));

    let only_one = format!("init --coordinators {}:7400", cluster.ip);
    assert!(cluster.refusal(&only_one).contains("c1 is not listed"));
    cluster.run("init");
    let run = cluster.until_whole().run_id;
    cluster.run("init");
    assert_eq!(cluster.until_whole().run_id, run);
    cluster.audit();
}

#[test]
fn several_inits_that_come_before_the_coordinators_begin_one_run() {
    let mut cluster = Cluster::new();
    let inits = [(); 3].map(|()| cluster.command("init").stderr(Stdio::piped()).spawn().unwrap());
    assert_eq!(cluster.try_run("init --timeout-s 0").status.code(), Some(1));
    cluster.start(&COORDINATORS);
    let outputs = inits.map(|init| init.wait_with_output().unwrap());
    let run = cluster.until("it has begun", |status| status.current).run_id.unwrap();
    for output in outputs {
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && said.contains(&run), "{said}");
    }
}

#[test]
fn a_file_steers_only_the_run_that_it_has_begun_last() {
    let mut cluster = Cluster::new();
    fs::copy(cluster.path("run.toml"), cluster.path("first.toml")).unwrap();
    cluster.start(&COORDINATORS);
    cluster.run("init --config first.toml");
    cluster.run("init");
    wipe(&mut cluster, &COORDINATORS);
    cluster.start(&COORDINATORS);
    cluster.run("init");
    cluster.until("it has begun", |status| status.current);
    cluster.run("init --config first.toml");
    assert!(cluster.refusal("hold --config first.toml").contains("this is meant for run"));
}

#[test]
fn a_launcher_may_start_before_its_file_begins_another_run() {
    let mut cluster = Cluster::new();
    fs::write(cluster.path("run.toml.id"), "0123456789abcdef\n").unwrap();
    cluster.launch("m", &["--hosts", "3"]);
    eventually("it waits", || cluster.log_of("m").contains("waiting").then_some(()));
    cluster.start(&COORDINATORS);
    cluster.run("init");
    cluster.until_whole();
    cluster.run("stop");
    assert_eq!(cluster.exit_code("m"), Some(0));
}

#[test]
fn an_absent_store_is_not_taken_for_an_empty_one() {
    let mut cluster = with_store("mount-point/store");
    fs::create_dir(cluster.path("mount-point")).unwrap();
    cluster.start(&COORDINATORS);
    let refused = cluster.try_run("init");
    assert_eq!(refused.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&refused.stderr).contains("is absent"));
    assert_eq!(fs::read_dir(cluster.path("mount-point")).unwrap().count(), 0);
    cluster.until("they still wait", |status| status.has_no_log);

    fs::create_dir(cluster.path("mount-point/store")).unwrap();
    cluster.run("init");
}

#[test]
fn init_makes_no_new_store_while_hosts_name_an_earlier_run() {
    let mut cluster = with_a_stored_checkpoint();
    wipe(&mut cluster, &COORDINATORS);
    fs::rename(cluster.path("store"), cluster.path("unmounted")).unwrap();
    cluster.start(&COORDINATORS);
    cluster.until("a host is heard", |status| status.summary.contains("has taken part in run"));
    let refused = cluster.try_run("init");
    assert_eq!(refused.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&refused.stderr).contains("mount the store"));
    assert!(!cluster.path("store").exists());
}

#[test]
fn a_run_that_lost_every_disk_goes_on_only_from_its_store() {
    let mut cluster = with_a_stored_checkpoint();
    let lost = cluster.until_whole().run_id.unwrap();
    assert!(cluster.refusal("init").contains("nothing was changed"));
    wipe(&mut cluster, &COORDINATORS);
    wipe(&mut cluster, &HOSTS);
    cluster.start(&COORDINATORS);
    cluster.start(&HOSTS);
    let paused = cluster.until("they wait", |status| status.has_no_log);
    assert_eq!(paused.state, State::Paused);
    let remedy = format!(
        "--from-store {} --from-run {lost}",
        cluster.path("store").canonicalize().unwrap().display()
    );
    assert!(paused.hint.unwrap().contains(&remedy));
    assert!(cluster.refusal("init --skip-store-check").contains("the store already has the run"));

    cluster.kill(&COORDINATORS);
    COORDINATORS.into_iter().for_each(|name| cluster.start_with(name, &remedy));
    cluster.run("init");
    assert_ne!(cluster.until_whole().run_id.unwrap(), lost);

    // A replacement takes the origin from the log, even if its flags no longer select one.
    wipe(&mut cluster, &["c2"]);
    cluster.start_with("c2", "--from-store store --from-run cleared-away");
    eventually("c2 has caught up", || cluster.get("c2", "/readyz").filter(|it| it.0 == 200));

    // Its own log is enough from then on, if no other coordinator answers.
    cluster.kill(&COORDINATORS);
    cluster.start_with("c2", "--from-store store --from-run cleared-away");
    eventually("c2 serves", || cluster.get("c2", "/healthz"));
}

/// Every coordinator comes back with a backup that was made after a stop, and the run had gone on
/// since. No host is left that could say so. Returns what the store holds.
fn with_old_logs_of_a_stopped_run() -> (Cluster, String) {
    // Otherwise the second job's saves could retire the last checkpoint that the old logs know.
    let cluster = with_store("store");
    let config = fs::read_to_string(cluster.path("run.toml")).unwrap();
    let config = config.replace("[run]", "[run]\nkeep_last_checkpoints = 100");
    fs::write(cluster.path("run.toml"), config).unwrap();
    let mut cluster = train_and_save(cluster);
    let stop = |cluster: &mut Cluster| {
        cluster.run("stop --wait");
        HOSTS.into_iter().for_each(|name| assert_eq!(cluster.exit_code(name), Some(0)));
        cluster.kill(&COORDINATORS);
    };
    stop(&mut cluster);
    cluster.copy_logs(&COORDINATORS, "log.redb", "backup");
    cluster.start(&COORDINATORS);
    cluster.start(&HOSTS);
    cluster.until_whole();
    stop(&mut cluster);
    cluster.copy_logs(&COORDINATORS, "backup", "log.redb");
    HOSTS.into_iter().for_each(|name| fs::remove_dir_all(cluster.path(name)).unwrap());
    let stored = cluster.run("checkpoint list --store store");
    (cluster, stored)
}

fn until_the_store_vetoes(cluster: &Cluster) {
    let vetoed = cluster.until("the veto", |status| status.summary.contains("the store shows"));
    assert_eq!((vetoed.state, vetoed.current), (State::Paused, false));
    assert!(vetoed.hint.unwrap().contains("spareline accept-loss"));
}

#[test]
fn a_log_that_is_behind_the_store_is_not_led_from_even_after_a_stop() {
    let (mut cluster, stored) = with_old_logs_of_a_stopped_run();
    let history = |cluster: &Cluster| fs::read(cluster.path("history/h0.jsonl")).unwrap();
    let before = history(&cluster);
    cluster.start(&COORDINATORS);
    cluster.start(&HOSTS);
    until_the_store_vetoes(&cluster);
    assert!(history(&cluster) == before, "a host has been put to work");
    assert_eq!(cluster.run("checkpoint list --store store"), stored);

    cluster.run("accept-loss --yes");
    cluster.until_whole();
}

#[test]
fn export_passes_over_the_checkpoints_that_accept_loss_gave_up() {
    let (mut cluster, _) = with_old_logs_of_a_stopped_run();
    cluster.start(&COORDINATORS);
    until_the_store_vetoes(&cluster);
    cluster.run("accept-loss --yes");
    let listed = cluster.run("checkpoint list --store store");
    let lost = listed.lines().rfind(|it| it.contains("loss was accepted")).expect(&listed);
    let lost = lost.split_whitespace().next().unwrap();
    let kept = cluster.run("log --json").lines().count();
    let exported = cluster.try_run("checkpoint export out --store store").stderr;
    assert!(String::from_utf8_lossy(&exported).contains(&format!("step {kept} ")));
    let export_lost = format!("checkpoint export again --store store --step {lost}");
    assert!(cluster.refusal(&export_lost).contains("given up"));

    // The run passes the lost steps again, and stops at one that has a lost checkpoint.
    cluster.run("resume");
    cluster.run(&format!("hold --after {lost}"));
    cluster.start(&HOSTS);
    cluster.until("it is held", |it| it.state == State::Held && it.step.to_string() == lost);
    cluster.run("stop --wait");
    cluster.run(&export_lost);
}

#[test]
fn accept_loss_fails_if_the_store_cannot_be_told() {
    let (mut cluster, _) = with_old_logs_of_a_stopped_run();
    cluster.start(&COORDINATORS);
    until_the_store_vetoes(&cluster);
    fs::rename(cluster.path("store"), cluster.path("unmounted")).unwrap();
    let output = cluster.try_run("accept-loss --yes");
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("the store does not know"));
}

#[test]
fn a_store_that_is_mounted_late_stops_a_leader_whose_log_is_behind() {
    let (mut cluster, stored) = with_old_logs_of_a_stopped_run();
    fs::rename(cluster.path("store"), cluster.path("unmounted")).unwrap();
    cluster.start(&COORDINATORS);
    cluster.until("nothing shows the loss", |status| status.current);
    fs::rename(cluster.path("unmounted"), cluster.path("store")).unwrap();
    until_the_store_vetoes(&cluster);
    assert_eq!(cluster.run("checkpoint list --store store"), stored);
}

#[test]
fn a_store_that_only_the_hosts_see_stops_a_leader_whose_log_is_behind() {
    let (mut cluster, stored) = with_old_logs_of_a_stopped_run();
    // The hosts take the store's location from the log.
    let config = fs::read_to_string(cluster.path("run.toml")).unwrap();
    let without_store = Vec::from_iter(config.lines().filter(|it| !it.starts_with("store =")));
    assert_eq!(without_store.len() + 1, config.lines().count());
    fs::write(cluster.path("run.toml"), without_store.join("\n")).unwrap();
    cluster.start(&COORDINATORS);
    cluster.start(&HOSTS);
    until_the_store_vetoes(&cluster);
    assert_eq!(cluster.run("checkpoint list --store store"), stored);
}

#[test]
fn a_bare_mount_point_takes_no_first_checkpoint() {
    let mut cluster = with_store("store");
    cluster.start(&COORDINATORS);
    cluster.run("init");
    fs::rename(cluster.path("store"), cluster.path("unmounted")).unwrap();
    fs::create_dir(cluster.path("store")).unwrap();
    cluster.run("init");
    cluster.start(&HOSTS);
    cluster.until("the warning", |status| {
        status.warnings.iter().any(|it| it.contains("lacks the record"))
    });
    // This fails if anything was written to the bare mount point.
    fs::rename(cluster.path("unmounted"), cluster.path("store")).unwrap();
    cluster.run("stop --wait");
}

#[test]
fn init_refuses_a_run_that_has_no_checkpoint_yet() {
    let mut cluster = with_store("store");
    cluster.start(&COORDINATORS);
    cluster.run("init");
    wipe(&mut cluster, &COORDINATORS);
    cluster.start(&COORDINATORS);
    assert!(cluster.refusal("init").contains("has no checkpoint there"));
}

#[test]
fn a_host_writes_the_record_if_no_coordinator_can() {
    let mut cluster = with_store("mount-point/store");
    cluster.start(&COORDINATORS);
    cluster.run("init --skip-store-check");
    fs::create_dir_all(cluster.path("mount-point/store")).unwrap();
    cluster.start(&HOSTS);
    cluster.until_whole();
    cluster.run("checkpoint save --durable");
}

/// Passes one connection on to `target`. Returns its address, and what the caller has sent.
fn wiretap(target: String) -> (String, mpsc::Receiver<Vec<u8>>) {
    let (listener, (sender, heard)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        let (mut caller, _) = listener.accept().unwrap();
        let mut callee = TcpStream::connect(target).unwrap();
        let (mut replies, mut back) = (callee.try_clone().unwrap(), caller.try_clone().unwrap());
        thread::spawn(move || io::copy(&mut replies, &mut back));
        let (mut sent, mut buffer) = (Vec::new(), [0; 4096]);
        while let Ok(length @ 1..) = caller.read(&mut buffer) {
            callee.write_all(&buffer[..length]).unwrap();
            sent.extend(&buffer[..length]);
        }
        sender.send(sent).unwrap();
    });
    (address, heard)
}

#[test]
fn a_late_copy_of_accept_loss_does_not_accept_a_later_loss() {
    let (mut cluster, _) = with_old_logs_of_a_stopped_run();
    let file = fs::read_to_string(cluster.path("run.toml")).unwrap();
    let line = file.lines().find(|it| it.trim_start().starts_with("c0")).unwrap();
    let address = line.split(['\'', '"']).nth(1).unwrap();
    let (tapped, heard) = wiretap(address.into());
    fs::write(cluster.path("tapped.toml"), file.replace(address, &tapped)).unwrap();
    cluster.start(&["c0"]);
    eventually("c0 listens", || TcpStream::connect(address).ok());
    assert!(cluster.refusal("accept-loss --yes --config tapped.toml").contains("no loss"));
    let request = heard.recv().unwrap();

    cluster.start(&["c1", "c2"]);
    until_the_store_vetoes(&cluster);
    eventually("c0 waits for the lost commits", || {
        cluster.log_of("c0").contains("the store shows").then_some(())
    });
    // The coordinator closes the connection only when it has answered all that was sent.
    for _ in 0..3 {
        let mut late = TcpStream::connect(address).unwrap();
        late.write_all(&request).unwrap();
        late.shutdown(Shutdown::Write).unwrap();
        late.read_to_end(&mut Vec::new()).unwrap();
    }
    assert!(!cluster.log_of("c0").contains("an operator accepts"));
    cluster.run("accept-loss --yes");
}

#[test]
fn the_file_of_a_run_with_the_same_name_and_another_store_does_not_steer_this_one() {
    let mut cluster = with_store("store");
    cluster.start(&COORDINATORS);
    cluster.run("init");
    cluster.until("a coordinator leads", |status| status.current);
    let file = fs::read_to_string(cluster.path("run.toml")).unwrap();
    fs::write(cluster.path("old.toml"), file.replace("'store'", "'old-store'")).unwrap();
    assert!(cluster.refusal("hold --config old.toml").contains("old-store"));
    fs::write(cluster.path("seed.toml"), file.replace("[run]", "[run]\nseed = 99")).unwrap();
    assert!(cluster.refusal("hold --config seed.toml").contains("the seed 99"));
    // A launcher's store may have been moved, so it counts only if it has other runs.
    let launch = |file: &str| format!("launch --config {file} --dir hosts --no-python touch ran");
    assert!(cluster.refusal(&launch("seed.toml")).contains("the seed 99"));
    fs::create_dir_all(cluster.path("old-store/00000000000000ab")).unwrap();
    assert!(cluster.refusal(&launch("old.toml")).contains("old-store"));
    fs::remove_dir_all(cluster.path("old-store")).unwrap();
    let mut launcher = cluster.command(&launch("old.toml")).stderr(Stdio::null()).spawn().unwrap();
    eventually("a host starts", || cluster.path("ran").exists().then_some(()));
    launcher.kill().unwrap();
    launcher.wait().unwrap();
    // An operator's machine may have the run's store under another path.
    std::os::unix::fs::symlink(cluster.path("store"), cluster.path("old-store")).unwrap();
    cluster.run("hold --config old.toml");
}

#[test]
fn after_accept_loss_no_checkpoint_is_listed_that_the_lost_commits_removed() {
    let steps = |listed: String| -> Vec<u64> {
        listed.lines().filter_map(|it| it.split_whitespace().next()?.parse().ok()).collect()
    };
    let stored = |cluster: &Cluster| steps(cluster.run("checkpoint list --store store"));
    let copy_logs = |cluster: &mut Cluster, from, to| {
        cluster.kill(&COORDINATORS);
        cluster.copy_logs(&COORDINATORS, from, to);
    };
    let mut cluster = with_a_stored_checkpoint();
    cluster.run("hold --wait");
    let held = cluster.until("it answers", |status| status.current).step.0;
    copy_logs(&mut cluster, "log.redb", "backup");
    cluster.start(&COORDINATORS);
    cluster.until("it answers", |status| status.current);
    cluster.run("resume");
    eventually("retention has removed the backup's checkpoints", || {
        cluster.until_whole();
        cluster.run("checkpoint save --durable");
        stored(&cluster).iter().all(|&step| step > held).then_some(())
    });
    wipe(&mut cluster, &HOSTS);
    copy_logs(&mut cluster, "backup", "log.redb");
    cluster.start(&COORDINATORS);
    until_the_store_vetoes(&cluster);
    cluster.run("accept-loss --yes");
    cluster.until("a coordinator leads", |status| status.current);
    let stored = stored(&cluster);
    assert!(steps(cluster.run("checkpoint list")).iter().all(|it| stored.contains(it)));
}
