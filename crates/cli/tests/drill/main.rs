//! Drills on real processes. Together they use every fault, target and moment.
//!
//! None expects anything of speed: they demand the promises, and that each fault really struck.

mod faults;
mod input;
mod processes;

use std::{
    fs,
    path::PathBuf,
    process::{Command, Output},
};

use serde_json::Value;
use tempfile::TempDir;

/// Four groups of two hosts, each group in one domain with a spare. Tests override these.
const DEFAULTS: &str = "
name = 'test'
seed = 7
cluster = { groups = 4, hosts_per_group = 2, hosts_per_domain = 2, spares_per_domain = 1, min_groups = 2 }
model = { parameters = 30_011 }
step = { compute_ms = 40, jitter = 0.05 }
checkpoint = { every_steps = 10 }
";

struct Drill {
    folder: TempDir,
}

impl Drill {
    /// A scenario with the defaults, and these tables and keys laid over them.
    fn new(overrides: &str) -> Self {
        let mut scenario: toml::Table = DEFAULTS.parse().unwrap();
        for (key, value) in overrides.parse::<toml::Table>().unwrap() {
            match (scenario.get_mut(&key), value) {
                (Some(toml::Value::Table(table)), toml::Value::Table(more)) => table.extend(more),
                (_, value) => drop(scenario.insert(key, value)),
            }
        }
        Self::verbatim(&scenario.to_string())
    }

    fn verbatim(scenario: &str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("test.toml"), scenario).unwrap();
        Self { folder }
    }

    fn command(&self) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_spareline"));
        command.current_dir(self.folder.path()).args(["drill", "test.toml", "--dir", "record"]);
        command
    }

    fn exits_with(self, code: i32) -> Self {
        self.check(&self.command().output().unwrap(), code);
        self
    }

    fn passes(self) -> Self {
        self.exits_with(0)
    }

    fn check(&self, output: &Output, code: i32) {
        let [story, report] =
            [&output.stderr, &output.stdout].map(|it| String::from_utf8_lossy(it));
        assert_eq!(output.status.code(), Some(code), "\n{story}{report}");
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join("record").join(name)
    }

    /// `Null` while the file is not there.
    fn json(&self, name: &str) -> Value {
        fs::read(self.path(name)).map_or(Value::Null, |it| serde_json::from_slice(&it).unwrap())
    }

    fn lines(&self, name: &str) -> Vec<Value> {
        let text = fs::read_to_string(self.path(name)).unwrap_or_default();
        text.lines().filter_map(|line| serde_json::from_str(line).ok()).collect()
    }

    fn strikes(&self) -> Vec<Value> {
        self.lines("faults.jsonl").into_iter().filter(|line| line["undo"] == false).collect()
    }

    fn has_logged(&self, words: &str) -> bool {
        let mut logs = fs::read_dir(self.path("logs")).unwrap().map(|it| it.unwrap().path());
        logs.any(|log| fs::read_to_string(log).unwrap().contains(words))
    }

    /// Whether a coordinator has logged a halt at any time. This and the next method look for
    /// words, so one test of each demands that the answer can be yes.
    fn has_halted(&self) -> bool {
        self.has_logged("the run halted")
    }

    /// Whether the run could give its outcome only after the drill had ended its faults.
    fn needed_faults_undone(&self) -> bool {
        self.json("report.json")["notes"].to_string().contains("faults were undone")
    }

    /// Every node's events of one kind.
    fn events(&self, kind: &str) -> Vec<Value> {
        let histories = fs::read_dir(self.path("history")).unwrap();
        let names = histories.map(|it| format!("history/{}", it.unwrap().file_name().display()));
        names.flat_map(|name| self.lines(&name)).filter(|line| line["event"] == kind).collect()
    }
}

impl Drop for Drill {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.folder.disable_cleanup(true);
            eprintln!("the record is in {}", self.path("").display());
        }
    }
}
