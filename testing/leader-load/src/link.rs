//! A scripted host with its route, and a link with its lead.

use spareline_host_core::{BallotBox, Section};
use spareline_leader_load::Script;
use spareline_protocol::*;

#[derive(Default)]
pub struct Host {
    pub life: u32,
    pub is_up: bool,
    /// Its own connection to the coordinators.
    pub own_link: Option<usize>,
    /// The link that its session uses.
    pub route: Option<usize>,
    pub is_arriving: bool,
    pub relay: Option<u32>,
    pub script: Script,
}

#[derive(Default)]
pub struct Link {
    pub is_open: bool,
    pub members: Vec<u32>,
    pub batch: Vec<(Incarnation, Request)>,
    pub section: Section,
    pub flush_is_due: bool,
    /// With the lead's slot and its group's version.
    pub ballot_box: Option<((Slot, u64), BallotBox)>,
}

impl Link {
    /// Acts on what the leader says to a lead.
    pub fn obey(&mut self, now: Now, down: &Down) {
        match *down {
            Down::Watch => self.section.watch(now),
            Down::WantPasses(step) => self.batch.extend(self.section.want_passes(step)),
            Down::WantVotes(generation, step) => {
                self.ballot_box.iter_mut().for_each(|it| it.1.on_wanted((generation, step)))
            }
            _ => {}
        }
    }
}

pub fn index_of(incarnation: Incarnation) -> u32 {
    incarnation.0 as u32 & 0xf_ffff
}
