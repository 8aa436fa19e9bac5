//! Where each host of the benchmark stands: 8 on a machine, and 64 with 8 spares in a domain.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use spareline_protocol::{GroupId, PlacementHint, Rank, Slot};

pub const HOSTS_PER_MACHINE: u32 = 8;
pub const SLOTS_PER_DOMAIN: u32 = 64;
const HOSTS_PER_DOMAIN: u32 = SLOTS_PER_DOMAIN + HOSTS_PER_MACHINE;

/// Hosts are numbered domain by domain. The last machine of each domain holds its spares.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Shape {
    pub groups: u32,
    /// A multiple of [`SLOTS_PER_DOMAIN`].
    pub ranks: u32,
}

impl Shape {
    fn domains_per_group(self) -> u32 {
        self.ranks / SLOTS_PER_DOMAIN
    }

    pub fn hosts(self) -> u32 {
        self.groups * self.domains_per_group() * HOSTS_PER_DOMAIN
    }

    pub fn placement_hint(self, host: u32) -> PlacementHint {
        let (domain, nth) = (host / HOSTS_PER_DOMAIN, host % HOSTS_PER_DOMAIN);
        let group = GroupId(domain / self.domains_per_group());
        let rank = Rank(domain % self.domains_per_group() * SLOTS_PER_DOMAIN + nth);
        if nth < SLOTS_PER_DOMAIN {
            PlacementHint::Slot(Slot { group, rank })
        } else {
            PlacementHint::Spare
        }
    }

    /// The host that starts in this slot.
    pub fn host_in(self, group: u32, rank: u32) -> u32 {
        let domain = group * self.domains_per_group() + rank / SLOTS_PER_DOMAIN;
        domain * HOSTS_PER_DOMAIN + rank % SLOTS_PER_DOMAIN
    }
}

pub fn host_name(host: u32) -> String {
    format!("h{host}")
}

/// The hosts on the same machine as this one.
pub fn machine_of(host: u32) -> Range<u32> {
    run_of(host, HOSTS_PER_MACHINE)
}

/// The hosts in the same domain as this one.
pub fn domain_of(host: u32) -> Range<u32> {
    run_of(host, HOSTS_PER_DOMAIN)
}

fn run_of(host: u32, size: u32) -> Range<u32> {
    host / size * size..(host / size + 1) * size
}
