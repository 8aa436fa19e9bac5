//! Follows histories as they grow.
//!
//! The coordinators' histories give the exact time of each commit, by which the drill's clock
//! starts and ends. Unlike a status, they can be read while the leader is dead or paused.

use std::{collections::BTreeSet, fs::File, io::Read, path::PathBuf};

use serde::Deserialize;
use spareline_protocol::{GroupId, Step};

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Commit {
    pub t: f64,
    pub step: Step,
    pub groups: Vec<GroupId>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Entry {
    Committed(Commit),
    Restore { id: u64, step: Step },
    Skipped { group: GroupId, batch: u64, why: String },
    Rejected { from: String, step: Step },
}

pub struct Histories {
    tails: Vec<Tail>,
    pub first_t: Option<f64>,
    pub latest: Option<Commit>,
    /// The id of the latest restore.
    pub restore: Option<u64>,
    skipped: BTreeSet<(GroupId, u64)>,
    /// The steps for which a zombie was refused. Only the first refusal for each is reported.
    zombie_steps: BTreeSet<Step>,
}

struct Tail {
    path: PathBuf,
    file: Option<File>,
    /// What has been read of a line that is not whole yet.
    unfinished: Vec<u8>,
}

impl Histories {
    pub fn new(histories: impl Iterator<Item = PathBuf>) -> Self {
        let tails = histories.map(|path| Tail { path, file: None, unfinished: Vec::new() });
        Self {
            tails: tails.collect(),
            first_t: None,
            latest: None,
            restore: None,
            skipped: BTreeSet::new(),
            zombie_steps: BTreeSet::new(),
        }
    }

    pub fn step(&self) -> Step {
        self.latest.as_ref().map_or(Step(0), |commit| commit.step)
    }

    /// The events since the last call. One that several nodes record is returned only once.
    pub fn read(&mut self) -> Vec<Entry> {
        let mut entries: Vec<_> = self.tails.iter_mut().flat_map(Tail::read).collect();
        let order = |entry: &Entry| match entry {
            Entry::Committed(commit) => (commit.step, commit.t.to_bits()),
            Entry::Restore { id, .. } => (Step(0), *id),
            Entry::Skipped { .. } | Entry::Rejected { .. } => (Step(0), 0),
        };
        entries.sort_by_key(order);
        entries.retain(|entry| match entry {
            Entry::Committed(commit) if commit.step > self.step() => {
                self.first_t.get_or_insert(commit.t);
                self.latest = Some(commit.clone());
                true
            }
            Entry::Restore { id, .. } if Some(*id) > self.restore => {
                self.restore = Some(*id);
                true
            }
            // Frames of an aborted round are refused after every fence. A zombie's are older.
            Entry::Rejected { step, .. } if step.next() < self.step() => {
                self.zombie_steps.insert(*step)
            }
            Entry::Skipped { group, batch, .. } => self.skipped.insert((*group, *batch)),
            _ => false,
        });
        entries
    }
}

impl Tail {
    fn read(&mut self) -> Vec<Entry> {
        self.file = self.file.take().or_else(|| File::open(&self.path).ok());
        if let Some(file) = &mut self.file {
            // After an error, the next call goes on from the same place.
            let _ = file.read_to_end(&mut self.unfinished);
        }
        let whole = self.unfinished.iter().rposition(|&byte| byte == b'\n').map_or(0, |at| at + 1);
        let lines: Vec<_> = self.unfinished.drain(..whole).collect();
        lines
            .split(|&byte| byte == b'\n')
            .filter_map(|it| serde_json::from_slice(it).ok())
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, io::Write};

    use super::*;

    #[test]
    fn each_commit_is_told_once_with_its_earliest_time() {
        let temp = tempfile::tempdir().unwrap();
        let paths = ["c0", "c1", "unborn"].map(|name| temp.path().join(name));
        let line =
            |t, step| format!(r#"{{"t":{t},"event":"committed","step":{step},"groups":[]}}"#);
        let unfinished = line(6.0, 2);
        let (head, rest) = unfinished.split_at(20);
        fs::write(&paths[0], line(5.5, 1) + "\n").unwrap();
        fs::write(&paths[1], line(5.0, 1) + "\n" + head).unwrap();

        let mut histories = Histories::new(paths.iter().cloned());
        assert_eq!((histories.read().len(), histories.first_t), (1, Some(5.0)));
        writeln!(File::options().append(true).open(&paths[1]).unwrap(), "{rest}").unwrap();
        assert_eq!((histories.read().len(), histories.step()), (1, Step(2)));
    }
}
