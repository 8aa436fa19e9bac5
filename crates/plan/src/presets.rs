//! Four runs to begin a plan from. Each lists what differs from the reference cluster, and why.

use crate::Source::{Assumed, Measured};
use crate::inputs::Figure;
use crate::{Cluster, Plan, Preset};

const IN_PROPORTION: &str = "the reference cluster's rate for each accelerator";
const ONE_VM: &str = "real leads and scripted hosts of this shape, on one VM";
const OFTEN_OUT: &str = "for so much of the time another group is out";
const FAT_PODS: &str = "milder than the reference cluster's pods";

const SHORT_STEPS: &[Figure] = &[
    ("cluster.state_gb", 42_000.0, Assumed, None, "2.8 trillion parameters with Adam"),
    ("cluster.step_s", 2.0, Assumed, None, "a step of plain PyTorch"),
    ("network.pod_oversubscription", 2.8, Assumed, None, FAT_PODS),
    ("faults.hosts_per_day", 200.0, Assumed, None, IN_PROPORTION),
    ("faults.domains_per_day", 0.75, Assumed, None, IN_PROPORTION),
    ("faults.slow_per_day", 20.0, Assumed, None, IN_PROPORTION),
    ("faults.delays_per_day", 500.0, Assumed, None, IN_PROPORTION),
    ("costs.reconnect_fraction", 0.4, Assumed, Some([0.0, 1.0]), OFTEN_OUT),
    ("overhead.commit_s", 0.031, Measured, Some([0.007, 0.065]), ONE_VM),
];

const MANY_GROUPS: &[Figure] = &[
    ("network.pod_oversubscription", 2.8, Assumed, None, FAT_PODS),
    ("faults.hosts_per_day", 400.0, Assumed, None, IN_PROPORTION),
    ("faults.domains_per_day", 1.5, Assumed, None, IN_PROPORTION),
    ("faults.slow_per_day", 40.0, Assumed, None, IN_PROPORTION),
    ("faults.delays_per_day", 1000.0, Assumed, None, IN_PROPORTION),
    ("costs.reconnect_fraction", 0.6, Assumed, Some([0.0, 1.0]), OFTEN_OUT),
    ("overhead.commit_s", 0.047, Measured, Some([0.007, 0.228]), ONE_VM),
    ("costs.reconnect_s", 6.0, Assumed, Some([3.0, 40.0]), "nobody has timed NCCL with 479 peers"),
];

const EXPERTS: &[Figure] = &[
    ("cluster.state_gb", 15_000.0, Assumed, None, "a trillion parameters with Adam"),
    ("cluster.step_s", 2.6, Assumed, None, "67M tokens, 32B active parameters, 600 TFLOP/s each"),
    ("cluster.memory_gb_s", 6000.0, Assumed, None, "three quarters of a GB200's"),
    ("cluster.disk_gb_s", 14.0, Assumed, None, "a GB200 tray has four SSDs"),
    ("cluster.disk_gb", 15_360.0, Assumed, None, "a GB200 tray has four SSDs"),
    ("cluster.host_bound_fraction", 1.0, Assumed, Some([0.1, 1.0]), "each layer synchronizes"),
    ("cluster.fast_kernels_fraction", 0.32, Assumed, None, "DeepEP's published gain"),
    ("network.pod_oversubscription", 2.8, Assumed, None, FAT_PODS),
    ("faults.hosts_per_day", 13.0, Assumed, None, IN_PROPORTION),
    ("faults.domains_per_day", 0.05, Assumed, None, IN_PROPORTION),
    ("faults.slow_per_day", 1.3, Assumed, None, IN_PROPORTION),
    ("faults.delays_per_day", 33.0, Assumed, None, IN_PROPORTION),
];

impl Preset {
    /// The preset's plan.
    pub fn plan(self) -> Plan {
        let mut plan = Plan { preset: self, ..Plan::default() };
        let base = Cluster::default();
        let (name, groups_per_pod, cluster) = match self {
            Self::Kestrel => return plan,
            Self::ShortSteps => {
                let cluster = Cluster { groups: 64, hosts_per_group: 2048, min_groups: 43, ..base };
                ("Short steps", 16, cluster)
            }
            Self::ManyGroups => {
                ("Many groups", 40, Cluster { groups: 480, min_groups: 320, ..base })
            }
            // Experts talk over a rack's NVLink, so a spare from another rack is of no use.
            Self::Experts => {
                let cluster = Cluster {
                    groups: 16,
                    min_groups: 11,
                    hosts_per_machine: 4,
                    hosts_per_block: 4,
                    borrow_spares: false,
                    ..base
                };
                ("Experts", 4, cluster)
            }
        };
        (plan.name, plan.network.groups_per_pod, plan.cluster) =
            (name.into(), groups_per_pod, cluster);
        self.figures().iter().for_each(|&(key, value, ..)| *plan.figure(key) = value);
        plan
    }

    pub(crate) fn figures(self) -> &'static [Figure] {
        match self {
            Self::Kestrel => &[],
            Self::ShortSteps => SHORT_STEPS,
            Self::ManyGroups => MANY_GROUPS,
            Self::Experts => EXPERTS,
        }
    }
}
