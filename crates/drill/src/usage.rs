//! Samples what each node uses, so that a record shows whether memory and disk stay flat.

use std::{fs, time::Duration};

use serde::Serialize;
use spareline_node::unix_seconds;

use crate::{disk::files_under, record::Record};

/// A line of `usage.jsonl`.
#[derive(Clone, Debug, Serialize)]
pub struct Sample {
    t: f64,
    node: String,
    #[serde(skip)]
    is_host: bool,
    rss_bytes: u64,
    /// In this life of the process.
    peak_rss_bytes: u64,
    threads: u64,
    descriptors: u64,
    cpu_s: f64,
    folder_bytes: u64,
}

/// The time between two rounds of samples. It grows with the cluster, so that sampling takes
/// about the same small share of one core at any size.
pub fn gap(nodes: usize) -> Duration {
    Duration::from_secs(5).max(Duration::from_millis(15) * nodes as u32)
}

impl Sample {
    /// `None` if the process is gone, or the system has no `/proc`.
    pub fn take(record: &Record, node: String, is_host: bool, pid: u32) -> Option<Self> {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        // After the program's name, the user and system times are the 12th and 13th fields.
        let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
        let ticks: f64 = times.filter_map(|ticks| ticks.parse::<f64>().ok()).sum();
        let files = files_under(&record.data(&node));
        Some(Self {
            t: unix_seconds(),
            node,
            is_host,
            rss_bytes: field(&status, "VmRSS:")? * 1024,
            peak_rss_bytes: field(&status, "VmHWM:")? * 1024,
            threads: field(&status, "Threads:")?,
            descriptors: fs::read_dir(format!("/proc/{pid}/fd")).ok()?.count() as u64,
            cpu_s: ticks / rustix::param::clock_ticks_per_second() as f64,
            folder_bytes: files.iter().filter_map(|file| Some(file.metadata().ok()?.len())).sum(),
        })
    }
}

pub fn machine_memory_bytes() -> Option<u64> {
    Some(field(&fs::read_to_string("/proc/meminfo").ok()?, "MemTotal:")? * 1024)
}

fn field(text: &str, label: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(label))?.split_whitespace().next()?.parse().ok()
}

/// For each round of samples, the most that any coordinator and any host used.
#[derive(Default)]
pub struct Summary([Vec<Most>; 2]);

/// Peak memory, descriptors, threads and folder size.
type Most = [u64; 4];

impl Summary {
    pub fn add(&mut self, round: &[Sample]) {
        for (is_host, rounds) in [false, true].into_iter().zip(&mut self.0) {
            let own = round.iter().filter(|sample| sample.is_host == is_host);
            let used =
                own.map(|it| [it.peak_rss_bytes, it.descriptors, it.threads, it.folder_bytes]);
            rounds.extend(used.reduce(most));
        }
    }

    /// A sentence for each role. The halves of a long run are equal if its use is flat.
    pub fn notes(&self) -> Vec<String> {
        let note = |(role, rounds): (&str, &Vec<Most>)| {
            let whole = rounds.iter().copied().reduce(most)?;
            let half = rounds.iter().copied().take(rounds.len().div_ceil(2)).reduce(most)?;
            let megabytes = |nth: usize| {
                format!("{:.1} ({:.1}) MB", whole[nth] as f64 / 1e6, half[nth] as f64 / 1e6)
            };
            let count = |nth: usize| format!("{} ({})", whole[nth], half[nth]);
            Some(format!(
                "the most that a {role} used (and by half time): {} of memory, {} descriptors, \
                 {} threads, {} of disk",
                megabytes(0),
                count(1),
                count(2),
                megabytes(3),
            ))
        };
        ["coordinator", "host"].into_iter().zip(&self.0).filter_map(note).collect()
    }
}

fn most(a: Most, b: Most) -> Most {
    std::array::from_fn(|nth| a[nth].max(b[nth]))
}
