//! Faults, and drawing them from rates.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use spareline_protocol::{DomainId, GroupId, Rank, Refusal, Slot};

use crate::{
    Plan, Rates,
    units::{DAY_S, HOUR_S},
};

/// Bounds the time and the memory that a projection takes.
const FAULTS_MAX: f64 = 1e6;

/// One fault of a projected run.
#[derive(Clone, Debug, PartialEq)]
pub struct Fault {
    /// When it happens, in seconds from the start of the run.
    pub at_s: f64,
    /// How it shows itself.
    pub kind: Kind,
    /// The machines that it affects.
    pub targets: Vec<Target>,
    /// The time until it is repaired, which may be infinite.
    pub for_s: f64,
    /// Whether it is delayed until the middle of the first save after `at_s`.
    pub awaits_save: bool,
}

/// How a fault shows itself, which decides how soon it is noticed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// The process dies, and its connections close.
    Crash,
    /// The machine stops answering, but its connections stay open.
    Silence,
    /// The host sends heartbeats, but its work does not finish.
    Hang,
    /// The leader hears the host, but a peer does not.
    BrokenLink,
    /// The host is a straggler.
    Slow {
        /// Its compute takes this many times as long.
        factor: f64,
    },
    /// The host is late in one step, by the fault's `for_s`, and is otherwise healthy.
    Delay,
}

impl Kind {
    /// Whether plain PyTorch could not train on.
    pub(crate) fn is_fatal(self) -> bool {
        !matches!(self, Self::Slow { .. } | Self::Delay)
    }
}

/// The machines that a fault affects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// One machine. They are numbered domain by domain, with each domain's spares last.
    Machine(u32),
    /// The host that holds this slot.
    Slot(Slot),
    /// All hosts of a group.
    Group(GroupId),
    /// The hosts of one rank in all groups.
    Lane(Rank),
    /// All machines of a failure domain.
    Domain(DomainId),
    /// A random working host that holds a slot.
    AnySlot,
    /// The whole machine of such a host.
    AnyMachine,
    /// The host whose resync will end last.
    Joiner,
    /// A random idle spare.
    AnySpare,
    /// All machines of a random failure domain.
    AnyDomain,
    /// Every host, spares included.
    AllHosts,
    /// The checkpoints on the hosts' disks, which leaves those in the store.
    AllDisks,
    /// The coordinator with this index.
    Coordinator(u32),
    /// The coordinator that leads.
    Leader,
    /// A random working coordinator that does not lead.
    Follower,
    /// A random working coordinator.
    AnyCoordinator,
    /// Every coordinator.
    AllCoordinators,
    /// All hosts lose their state and restart at once.
    Blackout,
}

/// The event times of a Poisson process.
fn poisson_times(seed: u64, mean_gap_s: f64) -> impl Iterator<Item = f64> {
    let mut rng = StdRng::seed_from_u64(seed);
    let next = move |at_s: &f64| Some(at_s + exponential(&mut rng, mean_gap_s));
    std::iter::successors(Some(0.0), next).skip(1)
}

fn exponential(rng: &mut StdRng, mean: f64) -> f64 {
    -mean * (1.0 - rng.random::<f64>()).ln()
}

pub(crate) fn check_count(faults: f64) -> Result<(), Refusal> {
    if faults <= FAULTS_MAX {
        return Ok(());
    }
    let cause = format!("this run would have about {faults:.0} faults");
    Err(Refusal::new(cause, format!("plan fewer days, for at most {FAULTS_MAX} faults")))
}

impl Rates {
    /// For a plan whose faults are listed, not drawn.
    pub const NONE: Self = Self {
        hosts_per_day: 0.0,
        machine_fraction: 0.0,
        silent_fraction: 0.0,
        hung_fraction: 0.0,
        domains_per_day: 0.0,
        leaders_per_day: 0.0,
        blackouts_per_day: 0.0,
        repair_hours: 0.0,
        coordinator_repair_hours: 0.0,
        slow_per_day: 0.0,
        slow_fraction: 0.0,
        slow_hours: 0.0,
        delays_per_day: 0.0,
        delay_s: 0.0,
        disk_stall_fraction: 0.0,
        disk_stall_s: 0.0,
    };

    pub(crate) fn draw_kind(&self, rng: &mut StdRng) -> Kind {
        match rng.random::<f64>() {
            draw if draw < self.silent_fraction => Kind::Silence,
            draw if draw < self.silent_fraction + self.hung_fraction => Kind::Hang,
            _ => Kind::Crash,
        }
    }
}

impl Plan {
    /// Draws faults at the plan's rates. A fault of a host or a machine always hits one with a slot.
    pub fn draw_faults(&self) -> Result<Vec<Fault>, Refusal> {
        self.validate()?;
        let rates = &self.faults;
        let machines_per_day = rates.hosts_per_day * rates.machine_fraction;
        let slow = Kind::Slow { factor: 1.0 + rates.slow_fraction };
        // A domain loses its power or its switch, so its sockets stay open.
        let silence = Some(Kind::Silence);
        let streams = [
            (Target::AnySlot, None, rates.hosts_per_day - machines_per_day, rates.repair_hours),
            (Target::AnyMachine, None, machines_per_day, rates.repair_hours),
            (Target::AnyDomain, silence, rates.domains_per_day, rates.repair_hours),
            (Target::Leader, silence, rates.leaders_per_day, rates.coordinator_repair_hours),
            (Target::Blackout, silence, rates.blackouts_per_day, 0.0),
            (Target::AnyMachine, Some(slow), rates.slow_per_day, rates.slow_hours),
            (Target::AnySlot, Some(Kind::Delay), rates.delays_per_day, rates.delay_s / HOUR_S),
        ];
        check_count(streams.iter().map(|(.., per_day, _)| per_day * self.days).sum())?;
        let mut seeds = StdRng::seed_from_u64(self.seed);
        let mut faults = Vec::new();
        for (target, kind, per_day, mean_hours) in streams {
            let mut rng = StdRng::seed_from_u64(seeds.random());
            let times = poisson_times(rng.random(), DAY_S / per_day.abs());
            faults.extend(times.take_while(|&at_s| at_s < self.days * DAY_S).map(|at_s| Fault {
                at_s,
                kind: kind.unwrap_or_else(|| rates.draw_kind(&mut rng)),
                targets: vec![target],
                for_s: exponential(&mut rng, mean_hours * HOUR_S),
                awaits_save: false,
            }));
        }
        Ok(faults)
    }
}
