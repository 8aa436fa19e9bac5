//! Samples what each node uses, so that a record shows whether memory and disk stay flat.

use std::{fs, time::Duration};

use procfs_core::{
    FromRead, Meminfo,
    process::{Stat, Status},
};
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
    /// The peak of the current process.
    peak_rss_bytes: u64,
    threads: u64,
    descriptors: u64,
    cpu_s: f64,
    folder_bytes: u64,
}

/// The time between two rounds of samples. It grows with the cluster, so that sampling takes
/// about the same small fraction of one core at any size.
pub fn gap(nodes: usize) -> Duration {
    Duration::from_secs(5).max(Duration::from_millis(15) * nodes as u32)
}

impl Sample {
    /// `None` if the process is gone, or the system has no `/proc`.
    pub fn take(record: &Record, node: String, is_host: bool, pid: u32) -> Option<Self> {
        let status = Status::from_file(format!("/proc/{pid}/status")).ok()?;
        let stat = Stat::from_file(format!("/proc/{pid}/stat")).ok()?;
        let ticks = (stat.utime + stat.stime) as f64;
        let files = files_under(&record.data(&node));
        Some(Self {
            t: unix_seconds(),
            node,
            is_host,
            rss_bytes: status.vmrss? * 1024,
            peak_rss_bytes: status.vmhwm? * 1024,
            threads: status.threads,
            descriptors: fs::read_dir(format!("/proc/{pid}/fd")).ok()?.count() as u64,
            cpu_s: ticks / rustix::param::clock_ticks_per_second() as f64,
            folder_bytes: files.iter().filter_map(|file| Some(file.metadata().ok()?.len())).sum(),
        })
    }
}

pub fn machine_memory_bytes() -> Option<u64> {
    Some(Meminfo::from_file("/proc/meminfo").ok()?.mem_total)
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
