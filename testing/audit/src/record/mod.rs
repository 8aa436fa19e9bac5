//! Reads a record from its folder. Only the histories must be there.

mod event;
mod fault;

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use rayon::prelude::*;
use safetensors::{Dtype, SafeTensors};
use serde::{
    Deserialize,
    de::{DeserializeOwned, IgnoredAny},
};

pub use self::{
    event::{Event, Group, Holding, Index, Kind, Shard, Slot, Step},
    fault::Fault,
};
use crate::error::Error;

pub struct Record {
    /// In the order of their names.
    pub histories: Vec<History>,
    pub nodes: Option<Vec<Node>>,
    pub faults: Option<Vec<Fault>>,
    pub steps: Option<Vec<LoggedStep>>,
    /// The bits of the final parameters, or what is wrong with their file.
    pub final_bits: Option<Result<Vec<u32>, String>>,
    pub damage: Damage,
}

/// What one node wrote, in the order in which it wrote it.
pub struct History {
    pub name: String,
    pub events: Vec<Event>,
}

#[derive(Deserialize)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub domain: Option<String>,
}

#[derive(Deserialize)]
pub struct LoggedStep {
    pub step: Step,
    pub groups: Vec<Group>,
    /// The batch number of each of the groups, in a run that has skipped a batch or rolled back.
    pub batches: Option<Vec<u64>>,
    pub rolled_back_to: Option<Step>,
}

/// Lines that could not be used.
#[derive(Default)]
pub struct Damage {
    /// Lines that are not JSON. A kill in the middle of a write leaves one.
    pub torn_lines: u64,
    /// Whole lines that lack a field. No kill explains these, and they could hide a breach.
    pub malformed: Vec<String>,
}

impl Record {
    pub fn read(dir: &Path) -> Result<Record, Error> {
        let mut damage = Damage::default();
        let histories = read_histories(dir, &mut damage)?;
        let faults = read_lines(&dir.join("faults.jsonl"), &mut damage)?.map(Fault::pair);
        let steps = read_lines(&dir.join("steps.jsonl"), &mut damage)?;
        let path = dir.join("nodes.json");
        let nodes = read_optional(&path)?.map(|bytes| serde_json::from_slice(&bytes));
        let nodes = nodes.transpose().map_err(|source| Error::Malformed { path, source })?;
        let final_bits = read_optional(&dir.join("final.safetensors"))?.map(|file| bits(&file));
        Ok(Record { histories, nodes, faults, steps, final_bits, damage })
    }

    /// Every event with the name of its node, one history after another.
    pub fn events(&self) -> impl Iterator<Item = (&str, &Event)> {
        self.histories.iter().flat_map(|history| {
            history.events.iter().map(move |event| (history.name.as_str(), event))
        })
    }

    pub fn holdings(&self) -> impl Iterator<Item = (&str, Index, &Holding)> {
        self.events().filter_map(|(name, event)| Some((name, event.index, event.kind.holding()?)))
    }

    pub fn history(&self, name: &str) -> Option<&History> {
        let at = self.histories.binary_search_by(|history| history.name.as_str().cmp(name)).ok()?;
        Some(&self.histories[at])
    }

    /// By `nodes.json`, or else the nodes that logged a commit.
    pub fn coordinators(&self) -> Vec<&str> {
        if let Some(nodes) = &self.nodes {
            let coordinators = nodes.iter().filter(|node| node.role == "coordinator");
            return coordinators.map(|node| node.name.as_str()).collect();
        }
        let commits = |event: &Event| matches!(event.kind, Kind::Committed { .. });
        let coordinators = self.histories.iter().filter(|node| node.events.iter().any(commits));
        coordinators.map(|history| history.name.as_str()).collect()
    }
}

impl History {
    /// Each event with the slot whose state the host holds after it.
    pub fn assigned(&self) -> impl Iterator<Item = (&Event, Option<Slot>)> {
        self.events.iter().scan(None, |slot, event| {
            if let Some(holding) = event.kind.holding() {
                *slot = Some(holding.slot);
            } else if matches!(event.kind, Kind::Discarded {}) {
                *slot = None;
            }
            Some((event, *slot))
        })
    }
}

pub fn read_optional(path: &Path) -> Result<Option<Vec<u8>>, Error> {
    match fs::read(path) {
        Ok(bytes) => Ok(Some(bytes)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(source) => Err(Error::Read { path: path.to_owned(), source }),
    }
}

fn read_histories(dir: &Path, damage: &mut Damage) -> Result<Vec<History>, Error> {
    let paths = history_paths(&dir.join("history"))?;
    if paths.is_empty() {
        return Err(Error::NoHistories { dir: dir.to_owned() });
    }
    let read = paths.par_iter().map(|path| {
        let mut damage = Damage::default();
        let events = read_lines(path, &mut damage)?.unwrap_or_default();
        if events.iter().any(|it: &Event| matches!(it.kind, Kind::Truncated {})) {
            return Err(Error::Truncated { path: path.clone() });
        }
        let name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        Ok((History { name, events }, damage))
    });
    let mut histories = Vec::new();
    for (history, its_damage) in read.collect::<Result<Vec<_>, Error>>()? {
        damage.torn_lines += its_damage.torn_lines;
        damage.malformed.extend(its_damage.malformed);
        histories.push(history);
    }
    histories.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(histories)
}

fn history_paths(folder: &Path) -> Result<Vec<PathBuf>, Error> {
    let listed = fs::read_dir(folder)
        .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>());
    match listed {
        Ok(mut paths) => {
            paths.retain(|path| path.extension().is_some_and(|extension| extension == "jsonl"));
            Ok(paths)
        }
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        Err(source) => Err(Error::Read { path: folder.to_owned(), source }),
    }
}

fn read_lines<T: DeserializeOwned>(
    path: &Path,
    damage: &mut Damage,
) -> Result<Option<Vec<T>>, Error> {
    let Some(bytes) = read_optional(path)? else { return Ok(None) };
    let mut items = Vec::new();
    for (number, line) in (1..).zip(bytes.split(|&byte| byte == b'\n')) {
        if line.trim_ascii().is_empty() {
            continue;
        }
        match serde_json::from_slice(line) {
            Ok(item) => items.push(item),
            Err(_) if serde_json::from_slice::<IgnoredAny>(line).is_err() => damage.torn_lines += 1,
            Err(error) => {
                let file = path.file_name().unwrap_or_default().display();
                damage.malformed.push(format!("line {number} of {file} is malformed: {error}"));
            }
        }
    }
    Ok(Some(items))
}

fn bits(file: &[u8]) -> Result<Vec<u32>, String> {
    let tensor = SafeTensors::deserialize(file).and_then(|tensors| tensors.tensor("parameters"));
    let tensor = tensor.map_err(|error| error.to_string())?;
    if tensor.dtype() != Dtype::F32 {
        return Err(format!("its tensor is {:?}, not F32", tensor.dtype()));
    }
    Ok(tensor.data().as_chunks().0.iter().copied().map(u32::from_le_bytes).collect())
}
