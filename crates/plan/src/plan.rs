//! The input of a projection: a cluster, how often it fails, and how long the run lasts.

use serde::{Deserialize, Serialize};
use spareline_protocol::{GlobalBatch, Refusal, RunSpec, StoredSumsMode};

use crate::{Costs, Overhead};

/// A plan file. Omitted keys default to the reference cluster, Kestrel, which has 27,648
/// accelerators.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Plan {
    /// The title of the projection.
    pub name: String,
    /// Fixes every random draw.
    pub seed: u64,
    /// The length of the run.
    pub days: f64,
    /// The keys whose values you have measured. Any other that you set counts as assumed.
    pub measured: Vec<String>,
    /// The machines and the model.
    pub cluster: Cluster,
    /// How often they fail.
    pub faults: Rates,
    /// What each step costs under Spareline.
    pub overhead: Overhead,
    /// What each fault costs under Spareline.
    pub costs: Costs,
    /// Checkpoint-restart with saves that block.
    pub rollback: Rival,
    /// Checkpoint-restart with asynchronous saves and a quick restart.
    pub quick_restart: Rival,
}

/// The `[cluster]` table of a plan. A host is one process with one accelerator.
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
    /// The hosts of a machine, which fail together and share its disk and its Ethernet.
    pub hosts_per_machine: u32,
    /// The ranks that must share a machine, such as a tensor-parallel group. If one of them fails,
    /// all of them move.
    pub hosts_per_block: u32,
    /// Training pauses below this many groups.
    pub min_groups: u32,
    /// Whether a block may move to another domain.
    pub borrow_spares: bool,
    /// What a step grows by while any block is outside its domain, and so on a slower link.
    pub borrowed_link_s: f64,
    /// Parameters and optimizer state of the whole model. A gradient is a third of this.
    pub state_gb: f64,
    /// A step of plain PyTorch.
    pub step_s: f64,
    /// The backward passes of a step.
    pub microbatches: u32,
    /// The run's setting of that name.
    pub stored_sums: StoredSumsMode,
    /// The run's setting of that name.
    pub global_batch: GlobalBatch,
    /// The steps between checkpoints, or 0 for no periodic ones.
    pub checkpoint_every_steps: u64,
    /// The time from power-on or a crash until the trainers' processes are up.
    pub start_s: f64,
    /// How long a host needs to build and compile its model in a new slot.
    pub spare_warmup_s: f64,
    /// One accelerator's own link, which carries gradients, in Gbit/s.
    pub link_gbit: f64,
    /// One machine's Ethernet, which carries checkpoints, in Gbit/s.
    pub ethernet_gbit: f64,
    /// One accelerator's memory, in GB/s.
    pub memory_gb_s: f64,
    /// One machine's disks, in GB/s.
    pub disk_gb_s: f64,
    /// Their capacity.
    pub disk_gb: f64,
    /// The object store, for all hosts together, in GB/s.
    pub store_gb_s: f64,
}

/// The `[faults]` table of a plan.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Rates {
    /// Faults of one accelerator or one machine, in the whole cluster.
    pub hosts_per_day: f64,
    /// The fraction of these that take a whole machine.
    pub machine_fraction: f64,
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

/// An alternative in which every fault restarts the whole run from its last checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rival {
    /// How long training stands still for a save.
    pub save_s: f64,
    /// How long the save then goes on in the background, before a restart can use it.
    #[serde(default)]
    pub write_s: f64,
    /// The time from a fault until training has restarted from the checkpoint.
    pub restart_s: f64,
}

impl Default for Plan {
    fn default() -> Self {
        Self {
            name: "Kestrel".into(),
            seed: 7,
            days: 42.0,
            measured: Vec::new(),
            cluster: Cluster::default(),
            faults: Rates::default(),
            overhead: Overhead::default(),
            costs: Costs::default(),
            rollback: Rival { save_s: 120.0, write_s: 0.0, restart_s: 600.0 },
            quick_restart: Rival { save_s: 0.5, write_s: 10.0, restart_s: 120.0 },
        }
    }
}

impl Default for Cluster {
    fn default() -> Self {
        Self {
            coordinators: 3,
            groups: 48,
            hosts_per_group: 512,
            hosts_per_domain: 64,
            spares_per_domain: 8,
            hosts_per_machine: 8,
            hosts_per_block: 8,
            min_groups: 32,
            borrow_spares: true,
            borrowed_link_s: 0.02,
            state_gb: 6000.0,
            step_s: 5.0,
            microbatches: 16,
            stored_sums: StoredSumsMode::Auto,
            global_batch: GlobalBatch::Elastic,
            checkpoint_every_steps: 10,
            start_s: 60.0,
            spare_warmup_s: 90.0,
            link_gbit: 400.0,
            ethernet_gbit: 200.0,
            memory_gb_s: 2500.0,
            disk_gb_s: 2.0,
            disk_gb: 3840.0,
            store_gb_s: 50.0,
        }
    }
}

impl Default for Rates {
    fn default() -> Self {
        Self {
            hosts_per_day: 40.0,
            repair_hours: 24.0,
            machine_fraction: 0.4,
            silent_fraction: 0.3,
            hung_fraction: 0.15,
            domains_per_day: 0.15,
            leaders_per_day: 0.15,
            blackouts_per_day: 0.025,
            coordinator_repair_hours: 1.0,
        }
    }
}

impl Cluster {
    const HOSTS_MAX: usize = 1 << 21;
    const COORDINATORS: std::ops::RangeInclusive<u32> = 1..=1000;

    /// The run's settings, as placement needs them. A block fails and moves as one, so placement
    /// is given each block as one host.
    pub(crate) fn spec(&self) -> RunSpec {
        RunSpec {
            groups: self.groups,
            hosts_per_group: self.hosts_per_group / self.hosts_per_block,
            hosts_per_domain: self.hosts_per_domain / self.hosts_per_block,
            min_groups: self.min_groups,
            borrow_spares: self.borrow_spares,
            ..RunSpec::default()
        }
    }

    /// The number of failure domains.
    pub fn domains(&self) -> usize {
        self.groups as usize * self.hosts_per_group as usize / self.hosts_per_domain as usize
    }

    /// The number of spares in the whole cluster.
    pub fn spares(&self) -> usize {
        self.domains() * self.spares_per_domain as usize
    }

    /// The number of hosts, spares included.
    pub fn hosts(&self) -> usize {
        self.domains() * self.hosts_per_domain as usize + self.spares()
    }

    /// The number of machines, those of spares included.
    pub fn machines(&self) -> usize {
        self.hosts() / self.hosts_per_machine as usize
    }

    /// The size of one host's part of the state.
    pub fn slice_gb(&self) -> f64 {
        self.state_gb / f64::from(self.hosts_per_group)
    }

    /// The size of one host's gradient.
    pub fn gradient_gb(&self) -> f64 {
        self.slice_gb() / 3.0
    }

    pub(crate) fn validate(&self) -> Result<(), Refusal> {
        if self.microbatches == 0 {
            return Err(Refusal::new("microbatches is 0", "a step has at least 1"));
        }
        let machine = ("hosts_per_machine", self.hosts_per_machine);
        for ((whole_key, whole), (part_key, part)) in [
            (machine, ("hosts_per_block", self.hosts_per_block)),
            (("hosts_per_domain", self.hosts_per_domain), machine),
            (("spares_per_domain", self.spares_per_domain), machine),
            (("hosts_per_group", self.hosts_per_group), machine),
        ] {
            if part == 0 || !whole.is_multiple_of(part) {
                let cause = format!("{whole_key} is {whole}, but {part_key} is {part}");
                let hint = format!("make {whole_key} a multiple of {part_key}");
                return Err(Refusal::new(cause, hint));
            }
        }
        self.spec().validate()?;
        if self.hosts() > Self::HOSTS_MAX {
            let cause = format!("the cluster has {} hosts", self.hosts());
            return Err(Refusal::new(cause, format!("plan at most {}", Self::HOSTS_MAX)));
        }
        if !Self::COORDINATORS.contains(&self.coordinators) {
            let cause = format!("coordinators is {}", self.coordinators);
            return Err(Refusal::new(cause, "a run has 3 or 5 as a rule, and at least 1"));
        }
        Ok(())
    }
}

impl Plan {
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
}
