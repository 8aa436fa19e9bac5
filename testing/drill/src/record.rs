//! The folder that a drill leaves behind.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::Context;
use serde::Serialize;
use spareline_protocol::Refusal;

use crate::scenario::{Action, Disk};

const FOLDERS: [&str; 6] = ["history", "logs", "data", "store", "config", "scratch"];
const FILES: [&str; 8] = [
    "nodes.json",
    "faults.jsonl",
    "usage.jsonl",
    "steps.jsonl",
    "final.safetensors",
    "run.json",
    "report.json",
    "report.html",
];

#[derive(Clone, Debug)]
pub struct Record {
    /// Absolute, as the paths in `nodes.json` and in histories must be.
    dir: PathBuf,
}

/// A line of `faults.jsonl`.
#[derive(Clone, Serialize)]
pub struct FaultLine {
    pub t: f64,
    #[serde(rename = "do")]
    pub action: Action,
    pub nodes: Vec<String>,
    pub undo: bool,
    /// In the scenario's words.
    pub target: String,
    /// Those that the nodes held when the fault struck.
    pub slots: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub when: Option<spareline_node::Moment>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub disk: Option<Disk>,
    /// The other side of an `isolate`, unless that is everything.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub from: Option<std::collections::BTreeSet<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub one_way: Option<bool>,
}

impl Record {
    /// Starts a record in `dir`, which may hold other files but nothing that a drill writes.
    pub fn create(dir: &Path) -> Result<Self, Refusal> {
        let is_taken = |name: &&str| dir.join(name).symlink_metadata().is_ok();
        if let Some(name) = FILES.into_iter().chain(FOLDERS).find(is_taken) {
            return Err(Refusal::new(
                format!("{} exists, and a drill overwrites nothing", dir.join(name).display()),
                "pass a new folder as --dir, or remove the earlier record",
            ));
        }
        let create = || -> io::Result<Self> {
            let dir = spareline_node::remake_folder(dir)?;
            // These fail if they exist, so of two drills that race for one folder only one wins.
            FOLDERS.iter().try_for_each(|name| fs::create_dir(dir.join(name)))?;
            File::create_new(dir.join("faults.jsonl"))?;
            Ok(Self { dir })
        };
        create().map_err(|error| {
            Refusal::new(
                format!("cannot write a record in {}: {error}", dir.display()),
                "pass a folder that this user may write to as --dir",
            )
        })
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.join(name)
    }

    pub fn history(&self, node: &str) -> PathBuf {
        self.dir.join(format!("history/{node}.jsonl"))
    }

    /// Where a node's standard output and error go.
    pub fn log(&self, node: &str) -> PathBuf {
        self.dir.join(format!("logs/{node}.log"))
    }

    /// A node's data folder.
    pub fn data(&self, node: &str) -> PathBuf {
        self.dir.join("data").join(node)
    }

    /// A new folder for the drill's own use, from which data folders can be moved in an instant.
    pub fn scratch(&self) -> io::Result<tempfile::TempDir> {
        tempfile::tempdir_in(self.path("scratch"))
    }

    /// Writes a whole file, so that a reader never sees half of it.
    pub fn replace(&self, name: &str, bytes: &[u8]) -> anyhow::Result<()> {
        let (partial, path) = (self.path("scratch/partial"), self.path(name));
        fs::write(&partial, bytes)
            .and_then(|()| fs::rename(&partial, &path))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Adds to a file of JSON lines, in one write.
    pub fn append<T: Serialize>(
        &self,
        name: &str,
        lines: impl IntoIterator<Item = T>,
    ) -> anyhow::Result<()> {
        let mut bytes = Vec::new();
        for line in lines {
            serde_json::to_writer(&mut bytes, &line)?;
            bytes.push(b'\n');
        }
        let path = self.path(name);
        (File::options().create(true).append(true).open(&path))
            .and_then(|mut file| file.write_all(&bytes))
            .with_context(|| format!("cannot write {}", path.display()))
    }
}
