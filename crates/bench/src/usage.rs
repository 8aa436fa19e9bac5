//! What a process has used, as the kernel tells it.

use std::fs;

use anyhow::{Context, Result};

pub struct Usage {
    pub cpu_s: f64,
    pub rss_mb: f64,
    pub peak_rss_mb: f64,
}

impl Usage {
    pub fn of(pid: u32) -> Result<Self> {
        let read = |file| fs::read_to_string(format!("/proc/{pid}/{file}"));
        Self::parse(&read("stat")?, &read("status")?).context("cannot make sense of /proc")
    }

    fn parse(stat: &str, status: &str) -> Option<Self> {
        // After the program's name, the user and system times are the 12th and 13th fields.
        let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
        let ticks: f64 = times.map(|ticks| ticks.parse::<f64>().ok()).sum::<Option<_>>()?;
        let megabytes = |label| {
            let line = status.lines().find_map(|line| line.strip_prefix(label))?;
            Some(line.split_whitespace().next()?.parse::<f64>().ok()? * 1024.0 / 1e6)
        };
        Some(Self {
            cpu_s: ticks / rustix::param::clock_ticks_per_second() as f64,
            rss_mb: megabytes("VmRSS:")?,
            peak_rss_mb: megabytes("VmHWM:")?,
        })
    }
}

/// The machine's load, to be printed beside any timing.
pub fn load() -> String {
    let cores = std::thread::available_parallelism().map_or(0, usize::from);
    let load = fs::read_to_string("/proc/loadavg").unwrap_or_default();
    format!("{} on {cores} cores", load.split(' ').next().unwrap_or_default())
}
