//! What the benchmarks read in the nodes' histories. `testing/drill/README.md` describes the format.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom},
    path::Path,
};

use anyhow::{Result, ensure};
use serde::Deserialize;

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default)]
pub struct Line {
    pub t: f64,
    pub event: String,
    pub step: u64,
    pub digest: Option<String>,
    pub groups: Vec<u32>,
    pub host: String,
}

/// Reads a history. A missing file is empty, and an unfinished line is ignored.
pub fn read(path: &Path) -> Vec<Line> {
    parse(&fs::read_to_string(path).unwrap_or_default())
}

/// Reads the whole lines after `offset`, and moves it past them.
pub fn read_on(path: &Path, offset: &mut u64) -> io::Result<Vec<Line>> {
    let (mut file, mut text) = (File::open(path)?, String::new());
    file.seek(SeekFrom::Start(*offset))?;
    file.read_to_string(&mut text)?;
    text.truncate(text.rfind('\n').map_or(0, |end| end + 1));
    *offset += text.len() as u64;
    Ok(parse(&text))
}

fn parse(text: &str) -> Vec<Line> {
    text.lines().filter_map(|line| serde_json::from_str(line).ok()).collect()
}

/// By step, when this event was first written.
pub fn times(history: &[Line], event: &str) -> BTreeMap<u64, f64> {
    history.iter().rev().filter(|it| it.event == event).map(|it| (it.step, it.t)).collect()
}

/// Checks that hosts of one lane had the same state at each step, however they came by it.
pub fn check_agreement(histories: impl IntoIterator<Item = Vec<Line>>) -> Result<()> {
    let mut digests = BTreeMap::new();
    for Line { step, digest, event, .. } in histories.into_iter().flatten() {
        ensure!(event != "discarded", "a host dropped its state at step {step}");
        if let Some(digest) = digest {
            let first = digests.entry(step).or_insert_with(|| digest.clone());
            ensure!(*first == digest, "hosts differ in their state at step {step}");
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_with_another_state_is_caught() {
        let line =
            |step, digest: &str| Line { step, digest: Some(digest.into()), ..Line::default() };
        let survivor = vec![line(1, "a"), line(2, "b")];
        assert!(check_agreement([survivor.clone(), vec![line(2, "b")]]).is_ok());
        assert!(check_agreement([survivor, vec![line(2, "a")]]).is_err());
    }
}
