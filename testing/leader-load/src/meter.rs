//! What one phase of the run has cost the leader.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    collections::BTreeMap,
    sync::atomic::{AtomicIsize, Ordering::Relaxed},
    time::Duration,
};

pub static LIVE_BYTES: AtomicIsize = AtomicIsize::new(0);

/// The program has one thread, so a load and a store are enough.
pub struct Counting;

fn count(bytes: isize) {
    LIVE_BYTES.store(LIVE_BYTES.load(Relaxed) + bytes, Relaxed);
}

// SAFETY: every call is passed on to the system's allocator.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        // SAFETY: the caller's promises are those that `System` needs.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, at: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        // SAFETY: as above.
        unsafe { System.dealloc(at, layout) }
    }

    unsafe fn realloc(&self, at: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        count(size as isize - layout.size() as isize);
        // SAFETY: as above.
        unsafe { System.realloc(at, layout, size) }
    }
}

#[derive(Default)]
pub struct Meter {
    pub began: Duration,
    /// By kind of event.
    pub cpu: BTreeMap<&'static str, Duration>,
    /// The longest time for which one event kept the leader's thread.
    pub longest: (Duration, &'static str),
    pub requests: u64,
    pub batches: u64,
    pub bytes_in: u64,
    /// Frames and bytes, by kind of message.
    pub out: BTreeMap<&'static str, (u64, u64)>,
    /// The most bytes that one event queued on one link.
    pub link_burst: u64,
    /// The most memory that the effects of one event took.
    pub memory_burst: isize,
    pub entries: u64,
    pub log_bytes: u64,
    pub largest_entry: u64,
    pub elections: u32,
    pub healthy_blamed: u32,
    pub commit_latencies: Vec<Duration>,
    pub longest_step: Duration,
}

impl Meter {
    pub fn bytes_out(&self) -> u64 {
        self.out.values().map(|it| it.1).sum()
    }

    /// Prints the details of a phase, and begins the next.
    pub fn finish(&mut self, phase: String, now: Duration, outcome: &str, is_done: bool) -> Row {
        let (took, cpu) = (now - self.began, self.cpu.values().sum::<Duration>());
        let mb = |bytes: u64| bytes as f64 / 1e6;
        let (frames, bytes) = self.out.values().fold((0, 0), |a, b| (a.0 + b.0, a.1 + b.1));
        println!(
            "{phase}: {outcome} in {took:.1?}; cpu {cpu:.2?} = {:.2} cores; longest event {:.0?} ({}); \
             elections {}; healthy blamed {}; longest step {:.2?}",
            cpu.div_duration_f64(took),
            self.longest.0,
            self.longest.1,
            self.elections,
            self.healthy_blamed,
            self.longest_step,
        );
        println!(
            "    in {} requests, {} batches, {:.1} MB; out {frames} frames, {:.1} MB; on one link at once \
             {:.2} MB; effects {} MB; log {} entries, {:.3} MB, largest {:.3} MB",
            self.requests,
            self.batches,
            mb(self.bytes_in),
            mb(bytes),
            mb(self.link_burst),
            self.memory_burst / 1_000_000,
            self.entries,
            mb(self.log_bytes),
            mb(self.largest_entry),
        );
        let large = self.out.iter().filter(|(_, it)| it.1 * 50 > bytes);
        let large = large.map(|(kind, it)| format!("{kind} {} x, {:.1} MB", it.0, mb(it.1)));
        println!("    cpu {:.2?}; out {:?}", self.cpu, Vec::from_iter(large));
        self.commit_latencies.sort();
        if let Some(worst) = self.commit_latencies.last() {
            let count = self.commit_latencies.len();
            let median = self.commit_latencies[count / 2];
            println!(
                "    {count} commits, last vote to announcement: median {median:.1?}, worst {worst:.1?}"
            );
        }
        let meter = std::mem::replace(self, Self { began: now, ..Self::default() });
        Row { phase, is_done, took, meter }
    }
}

/// A phase that is over.
pub struct Row {
    phase: String,
    pub is_done: bool,
    took: Duration,
    meter: Meter,
}

pub fn print_table(rows: &[Row]) {
    println!(
        "\n{:<16}{:>8}{:>8}{:>7}{:>10}{:>11}{:>8}{:>11}{:>9}{:>10}",
        "phase",
        "took s",
        "cpu s",
        "cores",
        "event ms",
        "commit ms",
        "step s",
        "elections",
        "MB sent",
        "entry kB",
    );
    for Row { phase, is_done, took, meter } in rows {
        let cpu = meter.cpu.values().sum::<Duration>();
        let commit = meter.commit_latencies.get(meter.commit_latencies.len() / 2);
        println!(
            "{phase:<16}{:>8.1}{:>8.1}{:>7.2}{:>10.0}{:>11.1}{:>8.2}{:>11}{:>9.1}{:>10}{}",
            took.as_secs_f64(),
            cpu.as_secs_f64(),
            if took.is_zero() { 0.0 } else { cpu.div_duration_f64(*took) },
            meter.longest.0.as_secs_f64() * 1e3,
            commit.map_or(0.0, |it| it.as_secs_f64() * 1e3),
            meter.longest_step.as_secs_f64(),
            meter.elections,
            meter.bytes_out() as f64 / 1e6,
            meter.largest_entry / 1000,
            if *is_done { "" } else { "  NOT DONE" },
        );
    }
    println!(
        "The event, the step and the entry are the phase's largest. The commit is the median from the \
         last vote to the announcement.\nA launch and a blackout end with the first new commit, so they \
         include one step."
    );
}
