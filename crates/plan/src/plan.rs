//! The input of a projection: a cluster, how often it fails, and how long the run lasts.

use serde::{Deserialize, Serialize};
use spareline_protocol::{GlobalBatch, Refusal, RunSpec, StoredSumsMode};

use crate::{Costs, Overhead};

/// A plan file. Omitted keys have the values of its preset.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Plan {
    /// The run that the plan begins from.
    pub preset: Preset,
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
    /// The links between the groups.
    pub network: Network,
    /// How often machines fail.
    pub faults: Rates,
    /// What each step costs under Spareline.
    pub overhead: Overhead,
    /// What each fault costs under Spareline.
    pub costs: Costs,
    /// Checkpoint-restart with saves that block.
    pub rollback: Rival,
    /// Checkpoint-restart with asynchronous saves and a quick restart.
    pub quick_restart: Rival,
    /// The best published rival, which saves to memory and swaps a spare into the running job.
    pub swap: Rival,
}

/// A run to begin a plan from. `presets.rs` has the figures.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Preset {
    /// The reference cluster: 48 groups of 512, steps of 5 s, 6 TB of state, 40 faults a day.
    #[default]
    Kestrel,
    /// 64 groups of 2,048, steps of 2 s, 42 TB of state, 200 faults a day.
    ShortSteps,
    /// 480 groups of 512, 400 faults a day.
    ManyGroups,
    /// A mixture of experts with a trillion parameters, in 16 groups of 512 on NVL72 racks.
    Experts,
}

/// The argument of that name to `spareline.init_process_group`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProcessGroups {
    /// A group's healthy processes outlive a lost one, but kernels that communicate are refused.
    Proxy,
    /// All processes of a broken group start again.
    Native,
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
    /// Parameters and optimizer state of the whole model.
    pub state_gb: f64,
    /// The size of the gradient in float32, as a fraction of the state's.
    pub gradient_fraction: f64,
    /// A step of plain PyTorch.
    pub step_s: f64,
    /// The backward passes of a step.
    pub microbatches: u32,
    /// The collectives that a rank starts inside its group in a step.
    pub collectives_per_step: f64,
    /// The fraction of a pass in which the accelerator waits for Python, so that hooks delay it.
    pub host_bound_fraction: f64,
    /// How much longer a step takes without the kernels that proxies refuse, such as DeepEP.
    pub fast_kernels_fraction: f64,
    /// The script's choice of that name.
    pub process_groups: ProcessGroups,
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
    /// How often a day the disks are rated to be written in full.
    pub rated_drive_writes: f64,
    /// The object store, for all hosts together, in GB/s.
    pub store_gb_s: f64,
}

/// The `[network]` table of a plan. A group lies within one pod, and a pod within one site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Network {
    /// The groups behind one pod's uplink, or 0 for a network without pods.
    pub groups_per_pod: u32,
    /// The bandwidth of a pod's hosts, divided by that of its uplink.
    pub pod_oversubscription: f64,
    /// The sites, among which the groups are divided evenly.
    pub sites: u32,
    /// What one site can send to the others, in Gbit/s.
    pub site_gbit: f64,
    /// The round trip between two sites.
    pub site_round_trip_s: f64,
    /// Whether the machines name their zones, so that groups add up within a pod or a site first.
    pub zones: bool,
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
    /// How often a machine becomes slow, in the whole cluster.
    pub slow_per_day: f64,
    /// How much longer its passes then take.
    pub slow_fraction: f64,
    /// The mean time until that passes, or until an operator drains the machine.
    pub slow_hours: f64,
    /// How often a host is late in one step, as for a garbage collection or a link that flaps.
    pub delays_per_day: f64,
    /// The mean length of those delays, which are exponentially distributed.
    pub delay_s: f64,
    /// The fraction of the machines whose disks stall in any one step.
    pub disk_stall_fraction: f64,
    /// How long such a stall lasts.
    pub disk_stall_s: f64,
}

/// An alternative in which every fault takes the whole run back to its last save.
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
            preset: Preset::default(),
            name: "Kestrel".into(),
            seed: 7,
            days: 42.0,
            measured: Vec::new(),
            cluster: Cluster::default(),
            network: Network::default(),
            faults: Rates::default(),
            overhead: Overhead::default(),
            costs: Costs::default(),
            rollback: Rival { save_s: 120.0, write_s: 0.0, restart_s: 600.0 },
            quick_restart: Rival { save_s: 0.5, write_s: 10.0, restart_s: 120.0 },
            swap: Rival { save_s: 0.04, write_s: 5.0, restart_s: 20.0 },
        }
    }
}

impl Default for Cluster {
    fn default() -> Self {
        Self {
            coordinators: 5,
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
            gradient_fraction: 0.267,
            step_s: 5.0,
            microbatches: 16,
            collectives_per_step: 1300.0,
            host_bound_fraction: 0.1,
            fast_kernels_fraction: 0.0,
            process_groups: ProcessGroups::Native,
            stored_sums: StoredSumsMode::Auto,
            global_batch: GlobalBatch::Elastic,
            checkpoint_every_steps: 100,
            start_s: 60.0,
            spare_warmup_s: 90.0,
            link_gbit: 400.0,
            ethernet_gbit: 200.0,
            memory_gb_s: 2500.0,
            disk_gb_s: 28.0,
            disk_gb: 30_720.0,
            rated_drive_writes: 1.3,
            store_gb_s: 50.0,
        }
    }
}

impl Default for Network {
    fn default() -> Self {
        Self {
            groups_per_pod: 6,
            pod_oversubscription: 7.0,
            sites: 1,
            site_gbit: 100_000.0,
            site_round_trip_s: 0.002,
            zones: true,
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
            slow_per_day: 4.0,
            slow_fraction: 0.1,
            slow_hours: 1.0,
            delays_per_day: 100.0,
            delay_s: 1.0,
            disk_stall_fraction: 0.001,
            disk_stall_s: 0.25,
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
        self.slice_gb() * self.gradient_fraction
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
    /// The same model on `times` as many groups, with as many more faults, slow machines and delays.
    pub fn scale(&mut self, times: u32) {
        self.name = format!("{} x{times}", self.name);
        self.cluster.groups = self.cluster.groups.saturating_mul(times);
        self.cluster.min_groups = self.cluster.min_groups.saturating_mul(times);
        self.faults.hosts_per_day *= f64::from(times);
        self.faults.domains_per_day *= f64::from(times);
        self.faults.slow_per_day *= f64::from(times);
        self.faults.delays_per_day *= f64::from(times);
    }
}
