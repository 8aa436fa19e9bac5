//! How `spareline run` ends when its coordinators are silent, or go before it does.

use std::{
    fs::{self, File},
    io::{Read, Write},
    process::Child,
};

use rustix::{
    fs::{CWD, Mode, OFlags, mkfifoat, open},
    process::{Pid, Signal, kill_process},
};
use serde_json::Value;
use spareline_coordinator::status::{State, Status};
use tempfile::TempDir;

use crate::{
    cluster::DEADLINES,
    command::{eventually, spareline},
};

/// One coordinator and two simulated hosts.
struct Job {
    dir: TempDir,
    launcher: Child,
    /// The launcher's stderr, which the test can also fill.
    pipe: File,
    printed: Vec<u8>,
}

impl Job {
    fn training() -> Self {
        let dir = TempDir::new().unwrap();
        let path = dir.path().join("stderr");
        mkfifoat(CWD, &path, Mode::RUSR | Mode::WUSR).unwrap();
        let pipe = open(&path, OFlags::RDWR | OFlags::NONBLOCK, Mode::empty()).unwrap().into();
        let job = Self { launcher: Self::launch(&dir), dir, pipe, printed: Vec::new() };
        job.until("it trains", |it| it.state == State::Training && it.step.0 > 3);
        job
    }

    fn launch(dir: &TempDir) -> Child {
        Self::launch_with(dir, "")
    }

    fn launch_with(dir: &TempDir, flags: &str) -> Child {
        let deadlines = DEADLINES.map(|key| format!("--set timeouts.{key}=60")).join(" ");
        let line = format!(
            "run --dir run --coordinators 1 --checkpoint-every 0 {deadlines} {flags} --python /bin/sh host.sh"
        );
        let host = r#"exec "$1" host --parameters 1000 --compute-ms 30 \
                      --dir "$SPARELINE_DIR/$SPARELINE_NAME""#;
        fs::write(dir.path().join("host.sh"), host).unwrap();
        spareline(dir.path(), &line)
            .arg(env!("CARGO_BIN_EXE_spareline"))
            .stderr(File::options().write(true).open(dir.path().join("stderr")).unwrap())
            .spawn()
            .unwrap()
    }

    /// Also returns the step after which the run is held. The launcher has seen that.
    fn held() -> (Self, u64) {
        let mut job = Self::training();
        job.run("hold --wait");
        job.until_printed("holds the run");
        let step = job.until("it is held", |it| it.state == State::Held).step.0;
        (job, step)
    }

    fn run(&self, line: &str) -> Vec<u8> {
        let mut command = spareline(self.dir.path(), line);
        command.env("SPARELINE_CONFIG", "run/run.toml");
        eventually(line, || command.output().ok().filter(|it| it.status.success())).stdout
    }

    fn until(&self, what: &str, holds: impl Fn(&Status) -> bool) -> Status {
        let mut command = spareline(self.dir.path(), "status --json --config run/run.toml");
        eventually(what, || {
            serde_json::from_slice(&command.output().unwrap().stdout).ok().filter(&holds)
        })
    }

    fn printed(&mut self) -> String {
        _ = self.pipe.read_to_end(&mut self.printed);
        String::from_utf8_lossy(&self.printed).replace('\0', "")
    }

    fn until_printed(&mut self, words: &str) {
        eventually(words, || {
            assert_eq!(self.launcher.try_wait().unwrap(), None, "it has not printed: {words}");
            self.printed().contains(words).then_some(())
        });
    }

    fn launcher(&self) -> Pid {
        Pid::from_child(&self.launcher)
    }

    fn node(&self, name: &str) -> Pid {
        let json = fs::read(self.dir.path().join("run/nodes.json")).unwrap();
        let nodes: Vec<Value> = serde_json::from_slice(&json).unwrap();
        let pid = nodes.iter().find(|it| it["name"] == name).unwrap()["pid"].as_i64();
        Pid::from_raw(pid.unwrap() as i32).unwrap()
    }

    /// Checks the exit code, and that the store has the last step in `steps.jsonl`. Returns that step.
    fn ends_saved(&mut self, code: i32) -> u64 {
        let exit = eventually("the launcher ends", || {
            self.printed();
            self.launcher.try_wait().unwrap()
        });
        assert_eq!(exit.code(), Some(code));
        let read = |name| fs::read_to_string(self.dir.path().join(name)).expect(name);
        let step = read("run/steps.jsonl").lines().count() as u64;
        let history = read("run/history/c0.jsonl");
        let events = history.lines().filter_map(|it| serde_json::from_str::<Value>(it).ok());
        let commits = events.filter(|it| it["event"] == "committed");
        assert_eq!(commits.filter_map(|it| it["step"].as_u64()).max(), Some(step));
        let mut runs = fs::read_dir(self.dir.path().join("run/store")).unwrap();
        let manifest = format!("step-{step:012}/manifest.json");
        assert!(runs.any(|it| it.unwrap().path().join(&manifest).exists()), "no {manifest}");
        step
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        let _ = self.launcher.kill();
        let _ = self.launcher.wait();
        if std::thread::panicking() {
            self.dir.disable_cleanup(true);
            eprintln!("{}the run is in {}", self.printed(), self.dir.path().display());
        }
    }
}

/// The state is `T` for a stopped process, and `Z` for one that has ended but is not collected.
fn until_in_state(pid: Pid, state: char) {
    eventually(&format!("{pid} is in the state {state}"), || {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat"));
        stat.map_or(true, |it| it.contains(&format!(") {state} "))).then_some(())
    });
}

fn freeze(pid: Pid) {
    kill_process(pid, Signal::STOP).unwrap();
    until_in_state(pid, 'T');
}

#[test]
fn ctrl_c_saves_a_run_that_has_trained_on_since_the_launcher_last_heard_of_it() {
    let (mut job, held_at) = Job::held();
    freeze(job.launcher());
    job.run("resume");
    job.until("it has trained on", |it| it.step.0 > held_at);
    freeze(job.node("c0"));
    kill_process(job.launcher(), Signal::INT).unwrap();
    kill_process(job.launcher(), Signal::CONT).unwrap();
    job.until_printed("waiting for the coordinators");
    kill_process(job.node("c0"), Signal::CONT).unwrap();
    assert!(job.ends_saved(130) > held_at);
}

#[test]
fn the_steps_are_written_although_the_coordinators_go_right_after_their_last_status() {
    // The freeze is a race, which the launcher wins now and then. Such a try shows nothing.
    _ = (0..5).any(|_| is_frozen_before_it_has_the_steps());
}

/// Ends the coordinator while the launcher is frozen, and checks that the steps are written.
fn is_frozen_before_it_has_the_steps() -> bool {
    let (mut job, held_at) = Job::held();
    let [coordinator, hosts @ ..] = ["c0", "h0", "h1"].map(|name| job.node(name));
    freeze(job.launcher());
    job.run("stop --wait");
    hosts.iter().for_each(|&host| until_in_state(host, 'Z'));

    // The launcher collects the hosts, hears of the stop, prints that, and syncs `nodes.json`. Only
    // then does it ask for the steps, so a reader that does not sleep can freeze it in between.
    kill_process(job.launcher(), Signal::CONT).unwrap();
    while !job.printed().contains("stopped cleanly") {
        let has_ended = job.launcher.try_wait().unwrap().is_some();
        assert!(!has_ended || job.printed().contains("stopped cleanly"));
    }
    _ = kill_process(job.launcher(), Signal::STOP);
    _ = kill_process(coordinator, Signal::TERM);
    until_in_state(coordinator, 'Z');
    let exists = |name| job.dir.path().join(name).exists();
    let has_steps = exists("run/steps.jsonl.partial") || exists("run/steps.jsonl");
    _ = kill_process(job.launcher(), Signal::CONT);
    assert_eq!(job.ends_saved(0), held_at);
    !has_steps
}

#[test]
fn a_launcher_whose_output_is_not_read_restarts_a_host_and_saves() {
    let mut job = Job::training();
    while job.pipe.write(b"\0").is_ok() {}
    for _ in 0..2 {
        let killed = job.node("h0");
        kill_process(killed, Signal::KILL).unwrap();
        eventually("the host is restarted", || (job.node("h0") != killed).then_some(()));
    }
    kill_process(job.launcher(), Signal::INT).unwrap();
    eventually("the run ends", || job.dir.path().join("run/steps.jsonl").exists().then_some(()));
    job.ends_saved(130);
    assert_eq!(job.printed().matches("h0 has ended").count(), 2);
}

#[test]
fn ctrl_c_saves_a_held_run() {
    let (mut job, held_at) = Job::held();
    kill_process(job.launcher(), Signal::INT).unwrap();
    assert_eq!(job.ends_saved(130), held_at);
}

#[test]
fn a_signal_saves_the_steps_of_a_job_that_was_killed() {
    for signal in [Signal::INT, Signal::TERM] {
        let (mut job, held_at) = Job::held();
        let nodes = ["c0", "h0", "h1"].map(|name| job.node(name));
        job.launcher.kill().unwrap();
        job.launcher.wait().unwrap();
        nodes.into_iter().for_each(|node| until_in_state(node, 'Z'));
        job.printed();
        job.printed.clear();
        job.launcher = Job::launch(&job.dir);
        job.until_printed(&format!("step {held_at} "));
        kill_process(job.launcher(), signal).unwrap();
        assert_eq!(job.ends_saved(130), held_at);
    }
}

#[test]
fn a_second_ctrl_c_that_cuts_the_save_short_fails_the_job() {
    let (mut job, held_at) = Job::held();
    ["h0", "h1"].into_iter().for_each(|name| freeze(job.node(name)));
    kill_process(job.launcher(), Signal::INT).unwrap();
    job.until_printed("Ctrl-C again");
    kill_process(job.launcher(), Signal::INT).unwrap();
    assert_eq!(job.launcher.wait().unwrap().code(), Some(1));
    assert!(job.printed().contains(&format!("step {held_at} did not reach the store")));
}

#[test]
fn a_job_has_the_spares_of_the_one_before() {
    let mut job = Job::training();
    for flags in ["--spares 1", ""] {
        job.run("stop");
        let step = job.ends_saved(0);
        job.launcher = Job::launch_with(&job.dir, flags);
        job.until("it has three hosts", |it| it.step.0 > step && it.host_counts.live() == 3);
    }
}

#[test]
fn a_job_removes_the_last_ones_list_of_steps_before_it_trains() {
    let mut job = Job::training();
    job.run("stop");
    let step = job.ends_saved(0);
    job.launcher = Job::launch(&job.dir);
    job.until("it trains on", |it| it.step.0 > step);
    assert!(!job.dir.path().join("run/steps.jsonl").exists());
}
