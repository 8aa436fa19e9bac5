//! The input of a projection: a cluster, how often it fails, and how long the run lasts.

use serde::{Deserialize, Serialize};
use spareline_protocol::{Refusal, RunSpec};

use crate::Costs;

/// A plan file. Omitted keys default to the reference cluster, Kestrel, which has 3,456 hosts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Plan {
    /// The title of the projection.
    pub name: String,
    /// Fixes every random draw.
    pub seed: u64,
    /// The length of the run.
    pub days: f64,
    /// The machines and the model.
    pub cluster: Cluster,
    /// How often they fail.
    pub faults: Rates,
    /// What each fault costs under Spareline.
    pub costs: Costs,
    /// What each fault costs under checkpoint-restart.
    pub rollback: Rollback,
}

/// The `[cluster]` table of a plan.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Cluster {
    /// The number of coordinators.
    pub coordinators: u32,
    /// The number of data-parallel replicas.
    pub groups: u32,
    /// The number of hosts that share one replica.
    pub hosts_per_group: u32,
    /// The hosts of a failure domain, not counting its spares.
    pub hosts_per_domain: u32,
    /// The idle hosts of a failure domain.
    pub spares_per_domain: u32,
    /// Training pauses below this many groups.
    pub min_groups: u32,
    /// Whether a spare may replace a host of another domain.
    pub borrow_spares: bool,
    /// Parameters and optimizer state of the whole model. A gradient is a third of this.
    pub state_gb: f64,
    /// A step without Spareline's overhead.
    pub step_s: f64,
    /// The steps between checkpoints, or 0 for no periodic ones.
    pub checkpoint_every_steps: u64,
    /// The time from power-on or a crash until the trainers' processes are up.
    pub start_s: f64,
    /// How long a host needs before it can compute in a new slot.
    pub spare_warmup_s: f64,
    /// One host's link, in Gbit/s.
    pub link_gbit: f64,
    /// One host's disk, in GB/s.
    pub disk_gb_s: f64,
    /// The object store, for all hosts together, in GB/s.
    pub store_gb_s: f64,
}

/// The `[faults]` table of a plan.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Rates {
    /// Faults of single hosts, in the whole cluster.
    pub hosts_per_day: f64,
    /// The fraction of host faults that are silences.
    pub silent_fraction: f64,
    /// The fraction of host faults that are hangs. The rest are crashes.
    pub hung_fraction: f64,
    /// Faults of a whole failure domain.
    pub domains_per_day: f64,
    /// Faults of the leading coordinator.
    pub leaders_per_day: f64,
    /// Faults that lose every live copy of some slice, and so call for a restore.
    pub blackouts_per_day: f64,
    /// The mean time to repair a host or a domain. Repair times are exponentially distributed.
    pub repair_hours: f64,
    /// The same for a coordinator, for which any new machine will do.
    pub coordinator_repair_hours: f64,
}

/// The alternative: every fault restarts the whole run from its last checkpoint.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Rollback {
    /// How long training stands still for a save.
    pub save_s: f64,
    /// The time from a fault until training has restarted from the checkpoint.
    pub restart_s: f64,
}

impl Default for Plan {
    fn default() -> Self {
        Self {
            name: "Kestrel".into(),
            seed: 7,
            days: 42.0,
            cluster: Cluster::default(),
            faults: Rates::default(),
            costs: Costs::default(),
            rollback: Rollback::default(),
        }
    }
}

impl Default for Cluster {
    fn default() -> Self {
        Self {
            coordinators: 3,
            groups: 48,
            hosts_per_group: 64,
            hosts_per_domain: 8,
            spares_per_domain: 1,
            min_groups: 32,
            borrow_spares: true,
            state_gb: 6000.0,
            step_s: 5.0,
            checkpoint_every_steps: 10,
            // The following values are assumptions.
            start_s: 60.0,
            spare_warmup_s: 0.0,
            link_gbit: 400.0,
            disk_gb_s: 2.0,
            store_gb_s: 50.0,
        }
    }
}

impl Default for Rates {
    fn default() -> Self {
        Self {
            hosts_per_day: 40.0,
            repair_hours: 24.0,
            // Assumptions: the mix of the main benchmark, a domain and a leader about once a week,
            // and about one blackout in six weeks.
            silent_fraction: 0.3,
            hung_fraction: 0.15,
            domains_per_day: 0.15,
            leaders_per_day: 0.15,
            blackouts_per_day: 0.025,
            coordinator_repair_hours: 1.0,
        }
    }
}

impl Default for Rollback {
    fn default() -> Self {
        Self { save_s: 120.0, restart_s: 600.0 }
    }
}

impl Cluster {
    /// The run's settings, as placement needs them.
    pub fn spec(&self) -> RunSpec {
        RunSpec {
            groups: self.groups,
            hosts_per_group: self.hosts_per_group,
            hosts_per_domain: self.hosts_per_domain,
            min_groups: self.min_groups,
            borrow_spares: self.borrow_spares,
            ..RunSpec::default()
        }
    }

    /// The number of hosts that train when all groups are whole.
    pub fn slots(&self) -> usize {
        self.groups as usize * self.hosts_per_group as usize
    }

    /// The number of failure domains.
    pub fn domains(&self) -> usize {
        self.slots() / self.hosts_per_domain as usize
    }

    /// The number of spares in the whole cluster.
    pub fn spares(&self) -> usize {
        self.domains() * self.spares_per_domain as usize
    }

    /// The number of hosts, spares included.
    pub fn machines(&self) -> usize {
        self.slots() + self.spares()
    }

    /// The size of one host's part of the state.
    pub fn slice_gb(&self) -> f64 {
        self.state_gb / f64::from(self.hosts_per_group)
    }
}

impl Plan {
    const MACHINES_MAX: usize = 1 << 21;
    const COORDINATORS: std::ops::RangeInclusive<u32> = 1..=1000;
    /// Keeps every time that is worked out from a plan finite.
    const FIGURES: std::ops::RangeInclusive<f64> = 1e-12..=1e12;

    /// Parses and validates the text of a plan file.
    pub fn parse(text: &str) -> Result<Self, Refusal> {
        let plan: Self = toml::from_str(text).map_err(|error| {
            let hint = "`spareline plan --print-plan` prints every key";
            Refusal::new(error.to_string().trim_end(), hint)
        })?;
        plan.validate().map(|()| plan)
    }

    /// The plan as a file, with every key.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("a plan is made of plain tables")
    }

    /// The same model on `times` as many groups, with as many more faults of hosts and domains.
    pub fn scale(&mut self, times: u32) {
        self.name = format!("{} x{times}", self.name);
        self.cluster.groups = self.cluster.groups.saturating_mul(times);
        self.cluster.min_groups = self.cluster.min_groups.saturating_mul(times);
        self.faults.hosts_per_day *= f64::from(times);
        self.faults.domains_per_day *= f64::from(times);
    }

    /// Refuses a plan whose cluster is impossible, or whose numbers are out of range.
    pub fn validate(&self) -> Result<(), Refusal> {
        let Self { cluster, faults, costs, rollback, .. } = self;
        cluster.spec().validate()?;
        if cluster.machines() > Self::MACHINES_MAX {
            let cause = format!("the cluster has {} machines", cluster.machines());
            return Err(Refusal::new(cause, format!("plan at most {}", Self::MACHINES_MAX)));
        }
        if !Self::COORDINATORS.contains(&cluster.coordinators) {
            let cause = format!("coordinators is {}", cluster.coordinators);
            return Err(Refusal::new(cause, "a run has 3 or 5 as a rule, and at least 1"));
        }
        let positive = [
            ("days", self.days),
            ("state_gb", cluster.state_gb),
            ("step_s", cluster.step_s),
            ("link_gbit", cluster.link_gbit),
            ("disk_gb_s", cluster.disk_gb_s),
            ("store_gb_s", cluster.store_gb_s),
            ("bulk_gb_s", costs.bulk_gb_s),
            ("bulk_fraction", costs.bulk_fraction),
            ("save_s", rollback.save_s),
        ];
        let zero_or_positive = [
            ("start_s", cluster.start_s),
            ("spare_warmup_s", cluster.spare_warmup_s),
            ("hosts_per_day", faults.hosts_per_day),
            ("silent_fraction", faults.silent_fraction),
            ("hung_fraction", faults.hung_fraction),
            ("domains_per_day", faults.domains_per_day),
            ("leaders_per_day", faults.leaders_per_day),
            ("blackouts_per_day", faults.blackouts_per_day),
            ("repair_hours", faults.repair_hours),
            ("coordinator_repair_hours", faults.coordinator_repair_hours),
            ("silence_s", costs.silence_s),
            ("grace_s", costs.grace_s),
            ("hang_s", costs.hang_s),
            ("hang_steps", costs.hang_steps),
            ("link_timeout_s", costs.link_timeout_s),
            ("slow_steps", costs.slow_steps),
            ("failover_s", costs.failover_s),
            ("gate_s", costs.gate_s),
            ("rejoin_steps", costs.rejoin_steps),
            ("step_overhead_s", costs.step_overhead_s.unwrap_or_default()),
            ("restart_s", rollback.restart_s),
        ];
        let nonzero = zero_or_positive.into_iter().filter(|&(_, value)| value != 0.0);
        let mut figures = positive.into_iter().chain(nonzero);
        if let Some((key, value)) = figures.find(|(_, value)| !Self::FIGURES.contains(value)) {
            let hint = format!("set {key} to a positive number below {:e}", Self::FIGURES.end());
            return Err(Refusal::new(format!("{key} is {value}"), hint));
        }
        if faults.silent_fraction + faults.hung_fraction > 1.0 {
            let cause = "silent_fraction and hung_fraction add up to more than 1";
            return Err(Refusal::new(cause, "lower them; the rest of the faults are crashes"));
        }
        Ok(())
    }
}
