//! Who outlives whom.

use std::{
    fs,
    process::{Child, Stdio},
    thread::sleep,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};

use crate::Drill;

fn start(drill: &Drill) -> Child {
    drill.command().stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

fn wait_until(what: &str, mut is_so: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(90);
    while !is_so() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        sleep(Duration::from_millis(20));
    }
}

/// Each node's name and pid.
fn nodes(drill: &Drill) -> Vec<(String, i32)> {
    let nodes = drill.json("nodes.json");
    let node = |it: &serde_json::Value| {
        (it["name"].as_str().unwrap().to_owned(), it["pid"].as_i64().unwrap() as i32)
    };
    nodes.as_array().into_iter().flatten().map(node).collect()
}

/// A zombie counts as gone: in a container there may be nobody to reap it.
fn is_gone(pid: i32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/stat")).map_or(true, |stat| stat.contains(") Z "))
}

#[test]
fn no_process_outlives_a_killed_drill_not_even_a_stopped_one() {
    let drill = Drill::new(
        "run = { seconds = 120 }
         fault = [{ at_s = 0, do = 'pause', target = ['g0', 'c1'] }]",
    );
    let mut child = start(&drill);
    wait_until("the pause has struck", || !drill.strikes().is_empty());
    let nodes = nodes(&drill);
    child.kill().unwrap();
    child.wait().unwrap();
    assert_eq!(nodes.len(), 15);
    wait_until("every node is gone", || nodes.iter().all(|&(_, pid)| is_gone(pid)));
}

#[test]
fn a_node_that_someone_else_kills_stays_dead() {
    let drill = Drill::new(
        "run = { seconds = 6 }
         fault = [{ at_s = 4, do = 'kill', target = 'd0', for_s = 0.2 }]",
    );
    let child = start(&drill);
    let pid_of = |name| nodes(&drill).into_iter().find(|node| node.0 == name).map(|node| node.1);
    wait_until("the nodes are listed", || pid_of("d0h0").is_some());
    let (victim, neighbour) = (pid_of("d0h0").unwrap(), pid_of("d0h1").unwrap());
    kill_process(Pid::from_raw(victim).unwrap(), Signal::KILL).unwrap();

    drill.check(&child.wait_with_output().unwrap(), 0);
    assert_eq!(pid_of("d0h0"), Some(victim));
    assert_ne!(pid_of("d0h1"), Some(neighbour));
    assert!(nodes(&drill).into_iter().all(|(_, pid)| is_gone(pid)));
}
