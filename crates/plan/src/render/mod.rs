//! A projection for people: in a terminal, and as a page with plots. Both say the same things.

mod page;
mod terminal;

use std::collections::BTreeSet;

use crate::{
    Breakdown, Footprint, Input, Loss, Outcome, Plan, ProcessGroups, Projection, Source, StepParts,
    units::{DAY_S, HOUR_S},
};

const CAVEAT: &str = "This is a projection, not a measurement: the placement of spares is the \
                      real one,\nbut every cost is an input (see --print-plan).";

/// A title, and rows with a label and a figure for each policy.
struct Table {
    title: &'static str,
    rows: Vec<(&'static str, Vec<String>)>,
}

impl Projection {
    fn setting(&self) -> String {
        let cluster = &self.plan.cluster;
        format!(
            "{} groups of {} hosts in blocks of {}, {} spares in {} domains; {} faults in {}",
            cluster.groups,
            cluster.hosts_per_group,
            cluster.hosts_per_block,
            cluster.spares(),
            cluster.domains(),
            self.faults,
            time(self.plan.days * DAY_S),
        )
    }

    /// The inputs that are choices and counts, and so have no row among the figures.
    fn settings(&self) -> String {
        let Plan { cluster, network, .. } = &self.plan;
        let pods = match network.groups_per_pod {
            0 => "no pods".into(),
            groups => format!("pods of {groups} groups"),
        };
        let sites =
            if network.sites > 1 { format!(" in {} sites", network.sites) } else { "".into() };
        let zones = if self.plan.adds_by_zone() { "with" } else { "without" };
        let process_groups = match cluster.process_groups {
            ProcessGroups::Proxy => "proxied",
            ProcessGroups::Native => "native",
        };
        let microbatches = cluster.microbatches;
        format!(
            "{pods}{sites}, {zones} zones; {process_groups} process groups; {microbatches} micro-batches"
        )
    }

    fn headlines(&self) -> [(&'static str, String); 11] {
        let restore = |restore: crate::Restore| {
            let [total, start, load, replay] =
                [restore.total_s, restore.start_s, restore.load_s, restore.replay_s].map(time);
            format!("{total} at worst: start {start}, load {load}, replay {replay}")
        };
        let (kept, [worst, best]) =
            (percent(self.share_of_plain), self.share_of_plain_range.map(percent));
        let policy = self.policy.describe();
        let (overhead, step) = (time(self.step_overhead_s), time(self.plan.cluster.step_s));
        let StepParts { passes_s, exchange_s, host_s, device_s, stored_sum_s, commit_s, checks_s } =
            self.step_parts;
        let [passes, exchange, host, device, sum, commit, checks] =
            [passes_s, exchange_s, host_s, device_s, stored_sum_s, commit_s, checks_s].map(time);
        let parts = format!(
            "passes {passes}, exchange {exchange}, slowest host {host}, device {device}, \
             stored sum {sum}, commit {commit}, checks {checks}"
        );
        let Footprint { state_gb, extra_device_gb, pinned_gb, sent_gb, .. } = self.footprint;
        let [slower, quicker] = self.rival_share_range.map(percent);
        let [swap, slower_swap] = [1.0, 2.0].map(|times| time(times * self.plan.swap.restart_s));
        let Footprint { written_tb_per_day: tb, drive_writes_per_day: writes, .. } = self.footprint;
        [
            (
                "Goodput",
                format!(
                    "{kept} ({worst} to {best}) of plain PyTorch without faults, with {policy}"
                ),
            ),
            (
                "Best rival",
                format!(
                    "{quicker} if it swaps in a spare in {swap}, and {slower} in {slower_swap}"
                ),
            ),
            ("Settings", self.settings()),
            ("Overhead", format!("{overhead} on a step of {step}")),
            ("Its parts", parts),
            (
                "Memory",
                format!(
                    "a GPU holds {state_gb:.1} GB of state and {extra_device_gb:.1} GB more than in \
                     plain PyTorch; a machine pins {pinned_gb:.0} GB"
                ),
            ),
            ("A host sends", format!("{sent_gb:.1} GB to other groups in a step")),
            ("Disk writes", format!("{tb:.1} TB a day on each machine: {writes:.1} drive writes")),
            ("Resync", time(self.resync_s)),
            ("Restore, disks", restore(self.restore.from_disks)),
            ("Restore, store", restore(self.restore.from_store)),
        ]
    }

    fn tables(&self) -> [Table; 4] {
        [
            self.table("With Spareline", |outcome| &outcome.spareline),
            self.table("With saves to memory, and a swap", |outcome| &outcome.swap),
            self.table("With saves that block, and a restart", |outcome| &outcome.rollback),
            self.table("With asynchronous saves, a quick restart", |outcome| {
                &outcome.quick_restart
            }),
        ]
    }

    /// For each input: its key, its value with its range, and where that comes from.
    fn input_rows(&self) -> impl Iterator<Item = [String; 3]> {
        self.inputs.iter().map(|Input { key, value, source, range, basis }| {
            let range = range.map(|[low, high]| format!(" ({low} to {high})")).unwrap_or_default();
            let source = if *source == Source::Measured { "measured" } else { "assumed" };
            [key.to_string(), format!("{value}{range}"), format!("{source}: {basis}")]
        })
    }

    fn table(&self, title: &'static str, breakdown: fn(&Outcome) -> &Breakdown) -> Table {
        let breakdowns = || self.outcomes.iter().map(breakdown);
        let losses: BTreeSet<Loss> = breakdowns().flat_map(|t| t.losses.keys().copied()).collect();
        let mut rows =
            vec![("goodput", breakdowns().map(|breakdown| percent(breakdown.goodput)).collect())];
        for loss in losses {
            let lost = |breakdown: &Breakdown| {
                breakdown.losses.get(&loss).map_or("-".into(), |&l| percent(l))
            };
            rows.push((loss.describe(), breakdowns().map(lost).collect()));
        }
        Table { title, rows }
    }
}

fn percent(fraction: f64) -> String {
    format!("{:.2}%", fraction * 100.0)
}

fn time(seconds: f64) -> String {
    match seconds {
        s if s >= 2.0 * DAY_S => format!("{:.0} days", s / DAY_S),
        s if s >= 2.0 * HOUR_S => format!("{:.1} h", s / HOUR_S),
        s if s >= 120.0 => format!("{:.1} min", s / 60.0),
        s if s >= 10.0 || s == 0.0 => format!("{s:.0} s"),
        s if s >= 1.0 => format!("{s:.1} s"),
        s => format!("{:.0} ms", s * 1000.0),
    }
}

/// The least and the greatest value.
fn extent<'a>(values: impl IntoIterator<Item = &'a f64>) -> (f64, f64) {
    let widen = |(low, high): (f64, f64), &value: &f64| (low.min(value), high.max(value));
    values.into_iter().fold((f64::INFINITY, f64::NEG_INFINITY), widen)
}
