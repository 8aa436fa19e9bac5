//! Commands and changed settings while a run stands still.

use std::fs;

use rustix::process::Signal;
use spareline_coordinator::status::{CoordinatorRole, State, Status};

use crate::{
    cluster::{COORDINATORS, Cluster},
    command::eventually,
};

#[test]
fn a_later_hold_releases_no_run_and_a_resumed_one_confirms_its_saved_step() {
    let cluster = Cluster::training();
    cluster.run("hold --wait");
    let later = cluster.until("it is held", |it| it.state == State::Held).step.0 + 3;
    assert!(cluster.refusal(&format!("hold --after {later}")).contains("--release"));
    cluster.run(&format!("hold --after {later} --release --wait"));
    cluster.run("stop --wait");
    cluster.run("resume");
    assert_eq!(cluster.run("checkpoint save").trim(), later.to_string());
}

#[test]
fn a_rewind_fails_until_the_store_has_recorded_it() {
    let mut cluster = Cluster::new();
    let file = fs::read_to_string(cluster.path("run.toml")).unwrap();
    let file = file.replace("every_steps = 20", "every_steps = 0\nstore = 'store'");
    fs::write(cluster.path("run.toml"), file).unwrap();
    cluster.start(&["c0", "c1", "c2", "h0", "h1", "h2"]);
    cluster.run("init");
    cluster.until_whole();
    cluster.run("hold --wait");
    let saved = cluster.run("checkpoint save --durable");
    fs::rename(cluster.path("store"), cluster.path("unmounted")).unwrap();
    let rewind = cluster.try_run(&format!("rewind --to {}", saved.trim()));
    let said = String::from_utf8_lossy(&rewind.stderr);
    assert!(rewind.status.code() == Some(1) && said.contains("the rewind is logged"), "{said}");
}

fn until_all_vote(cluster: &Cluster) -> Status {
    let votes = |role| matches!(role, CoordinatorRole::Leader | CoordinatorRole::Follower);
    cluster.until("all vote", |it| it.current && it.coordinators.iter().all(|c| votes(c.role)))
}

fn restart(cluster: &mut Cluster, name: &str, every_steps: u64) {
    let file = fs::read_to_string(cluster.path("run.toml")).unwrap();
    let file = file.replace("every_steps = 20", &format!("every_steps = {every_steps}"));
    fs::write(cluster.path(&format!("{name}.toml")), file).unwrap();
    cluster.signal(name, Signal::TERM);
    cluster.exit_code(name);
    cluster.start_with(name, &format!("--config {name}.toml"));
    eventually("it votes again", || cluster.get(name, "/readyz").filter(|it| it.0 == 200));
    until_all_vote(cluster);
}

#[test]
fn the_newest_file_takes_effect_although_an_older_one_has_led_since_it_was_read() {
    let mut cluster = Cluster::new();
    cluster.start(&COORDINATORS);
    cluster.run("init");
    let leader = until_all_vote(&cluster).leader.unwrap();
    let mut followers = COORDINATORS.into_iter().filter(|it| *it != leader);
    let (newer, older) = (followers.next().unwrap(), followers.next().unwrap());
    for (name, every_steps) in [(older, 30), (newer, 40), (&leader, 40), (older, 40)] {
        restart(&mut cluster, name, every_steps);
    }
    cluster.until("it has that file's value", |it| it.checkpoints.every_steps == 40);
}
