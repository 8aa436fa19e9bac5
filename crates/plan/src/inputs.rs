//! Where each figure of a plan comes from, how far off it may be, and which values are refused.

use serde::Serialize;
use spareline_protocol::Refusal;

use self::Source::{Assumed, Measured};
use crate::Plan;

/// Keeps every time that is worked out from a plan finite.
const FIGURES: std::ops::RangeInclusive<f64> = 1e-12..=1e12;

/// One figure of a plan.
#[derive(Clone, Debug, Serialize)]
pub struct Input {
    /// Its table and its key in a plan file.
    pub key: &'static str,
    /// Its value in this plan.
    pub value: f64,
    /// Whether anybody has measured it.
    pub source: Source,
    /// Its values at the best and at the worst end of the projection's range, if it is uncertain.
    pub range: Option<[f64; 2]>,
    /// What was measured, or what the assumption rests on.
    pub basis: &'static str,
}

/// Whether anybody has measured a figure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Source {
    /// It was measured, or is a constant of the code. The basis says on what.
    Measured,
    /// It is an estimate.
    Assumed,
}

/// A preset's own value for a key, and what is known about it, in the order of [`Input`]'s fields.
pub(crate) type Figure = (&'static str, f64, Source, Option<[f64; 2]>, &'static str);

/// What is known about a figure's default.
struct Row {
    key: &'static str,
    field: fn(&mut Plan) -> &mut f64,
    source: Source,
    range: Option<[f64; 2]>,
    basis: &'static str,
}

macro_rules! rows {
    ($($table:ident.$key:ident: $source:expr, $range:expr, $basis:literal;)*) => {
        &[$(Row {
            key: concat!(stringify!($table), ".", stringify!($key)),
            field: |plan| &mut plan.$table.$key,
            source: $source,
            range: $range,
            basis: $basis,
        }),*]
    };
}

/// The ranges are the best case and then the worst.
const ROWS: &[Row] = rows! {
    cluster.state_gb: Assumed, None, "400 billion parameters with Adam";
    cluster.gradient_fraction: Assumed, None, "4 of a parameter's 15 bytes";
    cluster.step_s: Assumed, None, "a step of plain PyTorch on this network";
    cluster.collectives_per_step: Assumed, None, "FSDP and tensor parallelism in a deep model";
    cluster.host_bound_fraction: Assumed, Some([0.0, 0.5]), "a dense model's queue is seldom empty";
    cluster.fast_kernels_fraction: Assumed, None, "none are used; published gains are 0.13 to 0.32";
    cluster.borrowed_link_s: Assumed, Some([0.0, 0.1]), "one layer's FSDP traffic leaves NVLink";
    cluster.start_s: Assumed, Some([30.0, 180.0]), "scheduling and imports";
    cluster.spare_warmup_s: Assumed, Some([30.0, 240.0]), "building and compiling a model";
    cluster.link_gbit: Assumed, None, "one RDMA link for each accelerator";
    cluster.ethernet_gbit: Assumed, None, "one front-end link for each machine";
    cluster.memory_gb_s: Assumed, Some([4300.0, 2000.0]), "three quarters of an H100's";
    cluster.disk_gb_s: Assumed, None, "a DGX H100 has eight SSDs, and a PM9A3 writes 3.5 GB/s";
    cluster.disk_gb: Assumed, None, "a DGX H100 has eight SSDs of 3.84 TB";
    cluster.rated_drive_writes: Assumed, None, "a PM9A3's rating";
    cluster.store_gb_s: Assumed, None, "an object store";
    network.pod_oversubscription: Assumed, None, "the eight pods of Llama 3's cluster";
    network.site_gbit: Assumed, None, "250 links of 400 Gbit/s; unused with one site";
    network.site_round_trip_s: Assumed, None, "200 km of fibre; unused with one site";
    faults.hosts_per_day: Assumed, None, "the reference cluster's rate";
    faults.machine_fraction: Assumed, None, "the others take one accelerator";
    faults.silent_fraction: Assumed, None, "the mix of scenarios/main.toml";
    faults.hung_fraction: Assumed, None, "the mix of scenarios/main.toml";
    faults.domains_per_day: Assumed, None, "one a week";
    faults.leaders_per_day: Assumed, None, "one a week";
    faults.blackouts_per_day: Assumed, None, "one in six weeks";
    faults.repair_hours: Assumed, None, "a public trace's median is 20 hours";
    faults.coordinator_repair_hours: Assumed, None, "any machine will do";
    faults.slow_per_day: Assumed, None, "a guess: one for every ten faults";
    faults.slow_fraction: Assumed, None, "MegaScale's slow machines";
    faults.slow_hours: Assumed, None, "Falcon saw from under a minute to ten hours";
    faults.delays_per_day: Assumed, None, "a guess";
    faults.delay_s: Assumed, None, "a guess: a garbage collection, or a link that flaps";
    faults.disk_stall_fraction: Assumed, Some([0.0, 0.006]), "The Tail at Store has 0.6% of hours";
    faults.disk_stall_s: Assumed, None, "a guess";
    overhead.host_s: Measured, Some([0.0, 0.065]), "the worst of three runs on a fake GPU";
    overhead.host_spread_s: Measured, Some([0.0, 0.006]), "the updates of 48 shared VMs";
    overhead.hooks_s: Measured, Some([0.07, 0.4]), "1,134 tensors in 16 micro-batches, on a CPU";
    overhead.proxy_collective_s: Measured, Some([130e-6, 1.1e-3]), "an all-reduce on a fake GPU";
    overhead.native_collective_s: Measured, Some([15e-6, 120e-6]), "an all-reduce on a fake GPU";
    overhead.report_s: Assumed, Some([0.0005, 0.01]), "a small all-gather among 48 hosts";
    overhead.slower_exchange_fraction: Measured, Some([0.0, 0.3]), "Gloo, on a full link";
    overhead.device_gradients: Measured, Some([15.4, 19.0]), "counted, for the ordered reduction";
    overhead.commit_s: Measured, Some([0.007, 0.07]), "real leads and scripted hosts on one VM";
    overhead.sync_s: Measured, Some([0.002, 0.011]), "the slowest of eight stripes, by a prototype on ext4";
    overhead.bucket_gb: Measured, None, "the exchange's largest bucket, 64 MiB";
    costs.silence_s: Measured, None, "the leader's rule on a quiet cluster";
    costs.grace_s: Measured, None, "the leader's rule on a quiet cluster";
    costs.hang_s: Measured, None, "the leader's rule on a quiet cluster";
    costs.hang_steps: Measured, None, "the leader's rule on a quiet cluster";
    costs.link_timeout_s: Measured, None, "the leader's rule on a quiet cluster";
    costs.slow_steps: Measured, None, "the leader's rule on a quiet cluster";
    costs.failover_s: Measured, None, "scenarios/pauses.toml";
    costs.gate_s: Measured, None, "scenarios/pauses.toml";
    costs.reconnect_s: Assumed, Some([1.0, 12.0]), "NVIDIA measured 3.5 s among 32 to 64 GPUs";
    costs.reconnect_fraction: Assumed, Some([0.0, 1.0]), "another group is out, so new partners connect";
    costs.warmup_passes: Measured, Some([1.0, 2.0]), "counted; two if the second pass compiles";
    costs.rendezvous_s: Assumed, Some([15.0, 45.0]), "NCCL, with 512 ranks";
    costs.rejoin_steps: Measured, None, "scenarios/one-group.toml";
    costs.check_steps: Measured, None, "it computes another group's batch";
    costs.bulk_fraction: Measured, Some([0.9, 0.5]), "resyncs and restores over TCP";
    costs.transfer_fraction: Assumed, Some([0.9, 0.3]), "NCCL, from 47 senders";
    costs.bulk_gb_s: Measured, Some([2.4, 1.3]), "a slice of 8 GB on loopback";
    rollback.save_s: Assumed, None, "6 TB at 50 GB/s";
    rollback.write_s: Assumed, None, "the save has ended when training goes on";
    rollback.restart_s: Assumed, None, "a new job that loads from the store";
    quick_restart.save_s: Assumed, None, "a copy to the hosts' memory";
    quick_restart.write_s: Assumed, None, "to the hosts' disks";
    quick_restart.restart_s: Assumed, None, "a restart in place";
    swap.save_s: Assumed, None, "published for ByteRobust's saves to memory in every step";
    swap.write_s: Assumed, None, "to another machine's memory";
    swap.restart_s: Assumed, None, "published for TrainMover on 1,024 GPUs; DeadPool has under 40";
};

/// How the keys end of the figures that the model divides by.
const NEVER_ZERO: [&str; 8] =
    ["days", ".step_s", "save_s", "_gb", "_gbit", "_gb_s", "bulk_fraction", "gradient_fraction"];

impl Row {
    fn value(&self, plan: &Plan) -> f64 {
        *(self.field)(&mut plan.clone())
    }

    /// What is known about a default says nothing about a value that the user has set.
    fn describe(&self, plan: &Plan) -> Input {
        let (key, value) = (self.key, self.value(plan));
        let given = |source| Input { key, value, source, range: None, basis: "set by the plan" };
        let of_preset = plan.preset.figures().iter().find(|it| it.0 == key).copied();
        let default = (key, self.value(&Plan::default()), self.source, self.range, self.basis);
        let (_, known, source, range, basis) = of_preset.unwrap_or(default);
        if plan.measured.iter().any(|name| names(name, key)) {
            given(Measured)
        } else if value == known {
            Input { key, value, source, range, basis }
        } else {
            given(Assumed)
        }
    }
}

/// `measured` may name a key or its whole table.
fn names(name: &str, key: &str) -> bool {
    key == name || key.split_once('.').is_some_and(|(table, _)| table == name)
}

pub(crate) fn describe(plan: &Plan) -> Vec<Input> {
    ROWS.iter().map(|row| row.describe(plan)).collect()
}

/// The plan with every uncertain figure at its worst, and at its best.
pub(crate) fn extremes(plan: &Plan) -> [Plan; 2] {
    let (mut worst, mut best) = (plan.clone(), plan.clone());
    for row in ROWS {
        if let Some(range) = row.describe(plan).range {
            [*(row.field)(&mut best), *(row.field)(&mut worst)] = range;
        }
    }
    [worst, best]
}

impl Plan {
    pub(crate) fn figure(&mut self, key: &str) -> &mut f64 {
        let row = ROWS.iter().find(|row| row.key == key).expect("a preset sets only known keys");
        (row.field)(self)
    }

    /// Refuses a plan whose cluster is impossible, or whose numbers are out of range.
    pub fn validate(&self) -> Result<(), Refusal> {
        self.cluster.validate()?;
        if !(1..=self.cluster.groups).contains(&self.network.sites) {
            let cause = format!("sites is {}", self.network.sites);
            return Err(Refusal::new(cause, "a run has at least 1 site, and a group in each"));
        }
        let figures = ROWS.iter().map(|row| (row.key, row.value(self)));
        let others = [
            ("days", Some(self.days)),
            ("overhead.passes_s", self.overhead.passes_s),
            ("overhead.checks_s", self.overhead.checks_s),
            ("overhead.exchange_s", self.overhead.exchange_s),
            ("overhead.device_s", self.overhead.device_s),
            ("overhead.stored_sum_s", self.overhead.stored_sum_s),
        ];
        let others = others.into_iter().filter_map(|(key, value)| Some((key, value?)));
        let figures: Vec<_> = figures.chain(others).collect();
        let is_known = |name: &str| figures.iter().any(|(key, _)| names(name, key));
        if let Some(name) = self.measured.iter().find(|name| !is_known(name)) {
            let cause = format!("measured names {name}, which is no figure of this plan");
            return Err(Refusal::new(cause, "name a table, or a key such as cluster.step_s"));
        }
        for (key, value) in figures {
            let may_be_zero = !NEVER_ZERO.iter().any(|end| key.ends_with(end));
            let most = if key.ends_with("_fraction") { 1.0 } else { *FIGURES.end() };
            if !(FIGURES.contains(&value) && value <= most || value == 0.0 && may_be_zero) {
                let hint = format!("set {key} to a positive number of at most {most:e}");
                return Err(Refusal::new(format!("{key} is {value}"), hint));
            }
        }
        if self.network.pod_oversubscription < 1.0 {
            let cause = format!("pod_oversubscription is {}", self.network.pod_oversubscription);
            return Err(Refusal::new(
                cause,
                "an uplink that carries all that its hosts send has 1",
            ));
        }
        if self.faults.silent_fraction + self.faults.hung_fraction > 1.0 {
            let cause = "silent_fraction and hung_fraction add up to more than 1";
            return Err(Refusal::new(cause, "lower them; the rest of the faults are crashes"));
        }
        Ok(())
    }
}
