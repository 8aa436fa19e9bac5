//! What a process has used, as the kernel tells it.

use anyhow::{Context, Result};
use procfs_core::{
    FromRead, LoadAverage,
    process::{Stat, Status},
};

pub struct Usage {
    pub cpu_s: f64,
    pub rss_mb: f64,
    pub peak_rss_mb: f64,
}

impl Usage {
    pub fn of(pid: u32) -> Result<Self> {
        let stat = Stat::from_file(format!("/proc/{pid}/stat"))?;
        let status = Status::from_file(format!("/proc/{pid}/status"))?;
        let megabytes = |kib: Option<u64>| kib.map(|kib| kib as f64 * 1024.0 / 1e6);
        Ok(Self {
            cpu_s: (stat.utime + stat.stime) as f64
                / rustix::param::clock_ticks_per_second() as f64,
            rss_mb: megabytes(status.vmrss).context("the process has ended")?,
            peak_rss_mb: megabytes(status.vmhwm).context("the process has ended")?,
        })
    }
}

/// The machine's load, to be printed beside any timing.
pub fn load() -> String {
    let cores = std::thread::available_parallelism().map_or(0, usize::from);
    let load = LoadAverage::from_file("/proc/loadavg").map_or(f32::NAN, |load| load.one);
    format!("{load:.2} on {cores} cores")
}
