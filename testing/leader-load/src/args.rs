//! The command line.

use std::time::Duration;

use clap::Parser;
use spareline_leader_load::Pace;

/// Measure what the leader spends on a launch, on steps, on faults and on checkpoints
#[derive(Parser)]
pub struct Args {
    #[arg(long, default_value_t = 48)]
    pub groups: u32,
    /// A multiple of 64, or less than that. Each 64 ranks are a domain of 8 machines, with a ninth of spares
    #[arg(long, default_value_t = 512)]
    pub ranks: u32,
    /// Connect every host to the coordinators
    #[arg(long)]
    pub no_relays: bool,
    #[arg(long, default_value_t = 5000)]
    pub compute_ms: u64,
    /// A host that gets a slot builds its model for this long
    #[arg(long, default_value_t = 0)]
    pub warm_up_ms: u64,
    /// A sync of the gradient log takes from half of this to all of it, and ends after the vote
    #[arg(long, default_value_t = 0)]
    pub sync_ms: u64,
    /// The rate at which a coordinator can send to hosts
    #[arg(long, default_value_t = 25)]
    pub gbit: u64,
    #[arg(long, default_value_t = 4)]
    pub steps: u64,
    /// In these phases the coordinators' work takes no virtual time, which shows what a leader
    /// would need even where it cannot keep up. `all` is every phase
    #[arg(long, value_delimiter = ',')]
    pub free: Vec<String>,
    /// A phase is given up after this many seconds of virtual time
    #[arg(long, default_value_t = 120)]
    pub limit: u64,
    /// Print the run's progress in every second
    #[arg(long)]
    pub verbose: bool,
    /// What follows the launch: steps, status, machine, domain, failover, save, upload, blackout, wipe
    #[arg(
        value_delimiter = ',',
        default_value = "steps,save,upload,status,machine,domain,blackout,failover"
    )]
    pub phases: Vec<String>,
}

impl Args {
    pub fn pace(&self) -> Pace {
        let ms = Duration::from_millis;
        Pace {
            ranks: self.ranks,
            compute: ms(self.compute_ms),
            warm_up: ms(self.warm_up_ms),
            sync: ms(self.sync_ms),
        }
    }

    pub fn domain_slots(&self) -> u32 {
        self.ranks.min(64)
    }

    pub fn domain_hosts(&self) -> u32 {
        self.domain_slots() + self.domain_slots().div_ceil(8)
    }
}
