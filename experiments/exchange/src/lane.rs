//! Starts a lane of hosts, and times its rounds.

use std::{
    collections::HashMap,
    io::{BufRead, BufReader, Write},
    process::{Child, ChildStdin, ChildStdout, Command, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;

use crate::{
    design::Plan,
    gradient::expected_digest,
    host::{Order, Usage},
    wire::now,
};

/// Time for the order to start to reach everyone before it is due.
const NOTICE: Duration = Duration::from_millis(2);
const NOTICE_PER_HOST: Duration = Duration::from_micros(40);

struct Process {
    group: u32,
    child: Child,
    orders: ChildStdin,
    answers: BufReader<ChildStdout>,
}

impl Process {
    fn spawn(group: u32) -> Result<Self> {
        let mut child = Command::new(std::env::current_exe()?)
            .args(["--host", &group.to_string()])
            // Freed blocks are kept for the next round, as a real host arranges for itself.
            .env("MALLOC_TRIM_THRESHOLD_", i32::MAX.to_string())
            .env("MALLOC_MMAP_THRESHOLD_", (2 << 20).to_string())
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let orders = child.stdin.take().context("no stdin")?;
        let answers = BufReader::new(child.stdout.take().context("no stdout")?);
        Ok(Self { group, child, orders, answers })
    }

    fn hear<T: DeserializeOwned>(&mut self) -> Result<T> {
        let mut line = String::new();
        self.answers.read_line(&mut line)?;
        serde_json::from_str(&line).with_context(|| format!("host {} failed", self.group))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // Either fails only if the process has gone already.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

#[derive(Clone, Copy)]
pub struct Sample {
    /// From the last host's start to the last host's sum.
    pub time: Duration,
    pub cpu: Duration,
    pub connections: usize,
    pub dialled: usize,
}

/// The right digest for each roster and size, which takes longer to compute than a round.
pub type Expected = HashMap<(Vec<u32>, usize), String>;

pub struct Lane<'a> {
    hosts: Vec<Process>,
    expected: &'a mut Expected,
}

impl<'a> Lane<'a> {
    pub fn start(groups: u32, expected: &'a mut Expected) -> Result<Self> {
        let hosts = (0..groups).map(Process::spawn).collect::<Result<_>>()?;
        let mut lane = Self { hosts, expected };
        let addresses = lane.hear()?;
        lane.ask::<()>(&Order::Meet(addresses))?;
        Ok(lane)
    }

    /// Kills the host at this place of the roster.
    pub fn lose(&mut self, place: usize, plan: &mut Plan) {
        self.hosts.remove(place);
        plan.roster.remove(place);
    }

    /// One exchange, in which each host starts at a random time within `jitter`.
    pub fn round(&mut self, plan: &mut Plan, jitter: Duration) -> Result<Sample> {
        plan.step += 1;
        self.ask::<()>(&Order::Prepare(plan.clone()))?;
        let first_start = now() + NOTICE + NOTICE_PER_HOST * self.hosts.len() as u32;
        let mut last_start = first_start;
        for host in &mut self.hosts {
            let at = first_start + jitter.mul_f64(rand::random());
            host.orders.write_all(line(&Order::Start(at))?.as_bytes())?;
            last_start = last_start.max(at);
        }
        let last_sum = self.hear::<Duration>()?.into_iter().max().context("no hosts")?;
        let usages: Vec<Usage> = self.ask(&Order::Check)?;
        let expected = (self.expected.entry((plan.roster.clone(), plan.bytes)))
            .or_insert_with(|| expected_digest(&plan.roster, plan.bytes));
        ensure!(usages.iter().all(|usage| usage.digest == *expected), "a wrong sum in {plan:?}");
        Ok(Sample {
            time: last_sum - last_start,
            cpu: usages.iter().map(|usage| usage.cpu).sum(),
            connections: usages.iter().map(|usage| usage.connections).sum(),
            dialled: usages.iter().map(|usage| usage.dialled).sum(),
        })
    }

    fn ask<T: DeserializeOwned>(&mut self, order: &Order) -> Result<Vec<T>> {
        let line = line(order)?;
        for host in &mut self.hosts {
            host.orders.write_all(line.as_bytes())?;
        }
        self.hear()
    }

    fn hear<T: DeserializeOwned>(&mut self) -> Result<Vec<T>> {
        self.hosts.iter_mut().map(Process::hear).collect()
    }
}

impl Drop for Lane<'_> {
    /// Hosts close their sockets side by side, which is much quicker than in turn.
    fn drop(&mut self) {
        for host in &mut self.hosts {
            let _ = host.child.kill();
        }
    }
}

fn line(order: &Order) -> Result<String> {
    Ok(serde_json::to_string(order)? + "\n")
}
