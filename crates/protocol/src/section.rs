//! What the lead of a section tells the leader in place of its members' heartbeats.
//!
//! A *section* is the hosts whose sessions go through one host, their *lead*. The lead *covers* a member
//! that is heard on time and has nothing unusual to say: it keeps that member's heartbeats, and each of
//! its own reports stands for one. The leader hears any other member as if there were no lead.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Activity, Digest, HostId, Step};

/// What has changed in a section since its lead's last report. The leader reads the fields in order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SectionReport {
    /// The covered members that have come further in their step.
    pub strides: Vec<Stride>,
    /// The members that are no longer covered.
    pub released: Vec<Sighting>,
    /// The members that are covered from now on.
    pub covered: Vec<HostId>,
    /// The extremes among the covered members that are in the same condition. If any of those is
    /// overdue, then so is one of these.
    pub samples: Vec<Sighting>,
    /// Every covered member was heard within this time.
    pub longest_silence: Duration,
    /// The longest time between two heartbeats that the lead has kept, and whose they were.
    pub longest_gap: Option<(Duration, HostId)>,
}

/// What one member was doing when its lead last heard it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    /// The member.
    pub host: HostId,
    /// How long ago that was.
    pub silence: Duration,
    /// What it said.
    pub activity: Activity,
}

/// Members that have all reached the same point of a step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stride {
    /// That point.
    pub standing: Standing,
    /// That of the one which got there last, with the longest time that any has taken over each phase.
    pub activity: Activity,
    /// Each member, with the digest of its state if that has changed.
    pub hosts: Vec<(HostId, Option<Digest>)>,
}

/// The steps in a [`Report`](crate::Report), which change alike on all hosts of a group at work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The step of the host's state, and its reach.
    pub(crate) held: Option<(Step, Step)>,
    pub(crate) computed: Option<Step>,
}
