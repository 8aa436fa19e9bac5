//! Spreads a run with scripted members over the pools.
//!
//! Each lead is a stub host. The last section is *wired*: its lead has the first pool to itself, and its
//! members reach it over sockets from the next few. They vote last. All other members live inside their leads.

use std::{net::IpAddr, time::Duration};

use anyhow::Result;

use spareline_leader_load::Pace;
use spareline_protocol::{Identity, PlacementHint};

use super::share::{Sections, Share, config_of};
use crate::stub_host::{self, HostConfig, PoolConfig, Running, wired_crowd};

const WIRED_POOLS: usize = 4;
pub const POOLS_MIN: u32 = WIRED_POOLS as u32 + 2;
/// Scripted members need no turn to connect, so their leads start at about the rate of admission.
const START_GAP_PER_HOST: Duration = Duration::from_micros(50);

impl Sections {
    /// The hosts of each section, its lead first.
    pub fn hosts(shape: super::shape::Shape, ranks: u32) -> Vec<Vec<u32>> {
        let is_lead = |host| matches!(shape.placement_hint(host), PlacementHint::Slot(it) if it.rank.0 % ranks == 0);
        Vec::from_iter(0..shape.hosts())
            .chunk_by(|_, &next| !is_lead(next))
            .map(Vec::from)
            .collect()
    }

    pub fn start(
        self,
        share: &Share,
        ip: IpAddr,
        pool_config: &PoolConfig,
    ) -> Result<Vec<(u32, Running)>> {
        let pace = Pace { ranks: share.shape.ranks, compute: share.compute, ..Pace::default() };
        let lead = |hosts: &[u32]| HostConfig {
            delay: START_GAP_PER_HOST * hosts[0],
            ..config_of(hosts[0], share, ip)
        };
        // They listen nowhere, so they give the address of their lead.
        let members = |hosts: &[u32]| -> Vec<Identity> {
            let config =
                |&it| HostConfig { listen: lead(hosts).listen, ..config_of(it, share, ip) };
            hosts[1..].iter().map(|it| config(it).identity()).collect()
        };
        let start = |hosts: &[u32], members| {
            let config = HostConfig { members: Some((members, pace)), ..lead(hosts) };
            Ok((hosts[0], stub_host::start(config, pool_config)?))
        };
        let sections = Self::hosts(share.shape, self.ranks);
        let (wired, others) = sections.split_last().expect("a run has hosts");
        match self.pool {
            0 => Ok(vec![start(wired, Vec::new())?]),
            1..=WIRED_POOLS => {
                let own = members(wired).into_iter().skip(self.pool - 1).step_by(WIRED_POOLS);
                let pace = Pace { compute: pace.compute.mul_f64(1.02), ..pace };
                tokio::spawn(wired_crowd::run(
                    own.collect(),
                    lead(wired).identity().peer,
                    pace,
                    pool_config.clone(),
                ));
                Ok(Vec::new())
            }
            _ => {
                let own = others
                    .iter()
                    .skip(self.pool - 1 - WIRED_POOLS)
                    .step_by(self.pools - 1 - WIRED_POOLS);
                own.map(|hosts| start(hosts, members(hosts))).collect()
            }
        }
    }
}
