//! Three coordinators and some hosts, each a process of the real command.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{Read, Write},
    net::{Ipv4Addr, TcpStream},
    path::PathBuf,
    process::{Child, Command, Output},
};

use rustix::process::{Pid, Signal, kill_process};
use spareline_coordinator::status::{CoordinatorRole, State, Status};
use tempfile::TempDir;

use crate::command::{eventually, spareline};

pub const COORDINATORS: [&str; 3] = ["c0", "c1", "c2"];
/// The timeouts that a healthy host can miss on a loaded machine.
pub const DEADLINES: [&str; 5] =
    ["heartbeat_max_s", "heartbeat_min_s", "blocking_min_s", "late_max_s", "late_min_s"];

pub struct Cluster {
    /// A loopback address of its own, so that fixed ports cannot clash with other tests'.
    pub ip: Ipv4Addr,
    pub dir: TempDir,
    /// Added to every command.
    pub flags: &'static str,
    /// A library that every command loads first.
    pub preloaded: Option<PathBuf>,
    nodes: BTreeMap<String, Child>,
}

impl Cluster {
    /// Three groups of one host, of which two must train. Nothing is started.
    pub fn new() -> Self {
        let [a, b, c]: [u8; 3] = rand::random();
        let ip = Ipv4Addr::new(127, a.max(1), b, c.clamp(1, 254));
        let cluster = Self {
            ip,
            dir: TempDir::new().unwrap(),
            flags: "",
            preloaded: None,
            nodes: BTreeMap::new(),
        };
        let config = format!(
            "[run]\nname = 'test'\ngroups = 3\nmin_groups = 2\nparameters = 1000\n\
             checkpoint_every_steps = 20\n\n\
             [coordinators]\nc0 = '{ip}:7400'\nc1 = '{ip}:7401'\nc2 = '{ip}:7402'\n"
        );
        fs::write(cluster.path("run.toml"), config).unwrap();
        cluster
    }

    /// With the hosts h0 to h2.
    pub fn training() -> Self {
        Self::new().begun()
    }

    /// The same, for a test in which a loaded machine must not cause an eviction.
    pub fn training_without_deadlines() -> Self {
        let cluster = Self::new();
        let config = fs::read_to_string(cluster.path("run.toml")).unwrap();
        let timeouts = DEADLINES.map(|key| format!("{key} = 60\n")).concat();
        fs::write(cluster.path("run.toml"), format!("{config}[run.timeouts]\n{timeouts}")).unwrap();
        cluster.begun()
    }

    fn begun(mut self) -> Self {
        self.start(&["c0", "c1", "c2", "h0", "h1", "h2"]);
        self.run("init");
        self.until_whole();
        self
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// With the redo file, which alone may have the last entries of a coordinator that was killed.
    pub fn copy_logs(&self, names: &[&str], from: &str, to: &str) {
        for name in names {
            let [from, to] = [from, to].map(|it| self.path(name).join(it));
            fs::copy(&from, &to).unwrap();
            fs::copy(from.with_extension("redo"), to.with_extension("redo")).unwrap();
        }
    }

    /// Has every later command load a library with this C code.
    pub fn preload(&mut self, code: &str) {
        let (source, shim) = (self.path("shim.c"), self.path("shim.so"));
        fs::write(&source, code).unwrap();
        let compiler =
            Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&shim, &source]).status();
        assert!(compiler.unwrap().success());
        self.preloaded = Some(shim);
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = spareline(self.dir.path(), &format!("{line} {}", self.flags));
        command.env("SPARELINE_CONFIG", "run.toml");
        command.envs(self.preloaded.iter().map(|library| ("LD_PRELOAD", library)));
        command
    }

    pub fn start(&mut self, names: &[&str]) {
        names.iter().for_each(|name| self.start_with(name, ""));
    }

    pub fn start_with(&mut self, name: &str, flags: &str) {
        let role = match name.strip_prefix('c') {
            Some(nth) => format!("coordinator --http {}:840{nth}", self.ip),
            None => "host --compute-ms 30".into(),
        };
        let line =
            format!("{role} --name {name} --dir {name} --history history/{name}.jsonl {flags}");
        self.spawn(name, &mut self.command(&line));
    }

    /// Starts a launcher of simulated hosts.
    pub fn launch(&mut self, machine: &str, flags: &[&str]) {
        let host = r#"exec "$0" host --compute-ms 30 --dir "$SPARELINE_DIR/$SPARELINE_NAME""#;
        let mut command = self.command(&format!("launch --machine {machine} --dir {machine}"));
        command.args(flags).args([
            "--no-python",
            "/bin/sh",
            "-c",
            host,
            env!("CARGO_BIN_EXE_spareline"),
        ]);
        self.spawn(machine, &mut command);
    }

    pub fn spawn(&mut self, name: &str, command: &mut Command) {
        let log = File::options().create(true).append(true).open(self.path(&format!("{name}.log")));
        let child = command.stderr(log.unwrap()).spawn().unwrap();
        assert!(self.nodes.insert(name.into(), child).is_none(), "{name} runs already");
    }

    pub fn log_of(&self, name: &str) -> String {
        fs::read_to_string(self.path(&format!("{name}.log"))).unwrap()
    }

    pub fn signal(&self, name: &str, signal: Signal) {
        kill_process(Pid::from_child(&self.nodes[name]), signal).unwrap();
    }

    pub fn kill(&mut self, names: &[&str]) {
        names.iter().for_each(|name| self.signal(name, Signal::KILL));
        for name in names {
            self.exit_code(name);
        }
    }

    /// Waits for the node to end.
    pub fn exit_code(&mut self, name: &str) -> Option<i32> {
        let node = self.nodes.get_mut(name).unwrap();
        let code = eventually(&format!("{name} ends"), || node.try_wait().unwrap()).code();
        self.nodes.remove(name);
        code
    }

    pub fn try_run(&self, line: &str) -> Output {
        self.command(line).output().unwrap()
    }

    /// Runs a command that must succeed, and returns what it printed.
    pub fn run(&self, line: &str) -> String {
        let output = self.try_run(line);
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// Runs a command that must be refused as bad input, and returns the error.
    pub fn refusal(&self, line: &str) -> String {
        let output = self.try_run(line);
        let text = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(2), "{line}: {text}");
        let error = &text[text.find("error:").unwrap()..];
        assert!(error.contains("\n\nhint: "), "{error}");
        error.replace(&self.ip.to_string(), "IP").replace(self.dir.path().to_str().unwrap(), "DIR")
    }

    pub fn until(&self, what: &str, holds: impl Fn(&Status) -> bool) -> Status {
        let status = || serde_json::from_slice(&self.try_run("status --json").stdout).ok();
        eventually(what, || status().filter(&holds))
    }

    /// Waits until every coordinator votes and every group has done some more steps.
    pub fn until_whole(&self) -> Status {
        let is_whole = |status: &Status| {
            let votes = |role| matches!(role, CoordinatorRole::Leader | CoordinatorRole::Follower);
            status.state == State::Training && status.coordinators.iter().all(|c| votes(c.role))
        };
        let step = self.until("the run is whole", is_whole).step;
        self.until("it trains on", |status| is_whole(status) && status.step.0 > step.0 + 3)
    }

    /// The status code and the body.
    pub fn get(&self, coordinator: &str, path: &str) -> Option<(u16, String)> {
        let mut stream =
            TcpStream::connect(format!("{}:840{}", self.ip, &coordinator[1..])).ok()?;
        write!(stream, "GET {path} HTTP/1.0\r\n\r\n").ok()?;
        let mut response = String::new();
        stream.read_to_string(&mut response).ok()?;
        let (head, body) = response.split_once("\r\n\r\n")?;
        Some((head.split(' ').nth(1)?.parse().ok()?, body.into()))
    }

    /// Holds the run, and has the histories checked against its log.
    pub fn audit(&self) {
        self.run("hold --wait");
        fs::write(self.path("steps.jsonl"), self.run("log --json")).unwrap();
        let output =
            self.try_run("audit . --groups 3 --ranks 1 --min-groups 2 --seed 0 --parameters 1000");
        let printed = [output.stdout, output.stderr].concat();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&printed));
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for node in self.nodes.values_mut() {
            let _ = node.kill();
            let _ = node.wait();
        }
        if std::thread::panicking() {
            self.dir.disable_cleanup(true);
            eprintln!("the nodes' logs are in {}", self.dir.path().display());
        }
    }
}
