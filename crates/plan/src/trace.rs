//! A record of real faults, and spreading it over a cluster of another size.

use std::collections::{BTreeMap, VecDeque};

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use serde::Deserialize;
use spareline_protocol::Refusal;

use crate::faults::check_count;
use crate::{Fault, Plan, Target, units::DAY_S};

const FORMAT: &str = "a trace is a JSON array of {node_id, event_time (in days), \
                      event_type (fault_start or fault_end)}";

#[derive(Deserialize)]
struct Event {
    node_id: String,
    event_time: f64,
    event_type: Edge,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Edge {
    FaultStart,
    FaultEnd,
}

#[derive(Clone, Copy, Debug)]
struct Outage {
    start_day: f64,
    days: f64,
}

/// The faults that were recorded on a real cluster.
#[derive(Clone, Debug)]
pub struct Trace {
    /// The outages of each server that ever failed.
    failed: Vec<Vec<Outage>>,
    servers: usize,
    days: f64,
}

impl Trace {
    /// Reads the trace of `servers` servers. Those that never failed need not appear in it.
    pub fn parse(json: &[u8], servers: usize) -> Result<Self, Refusal> {
        let json = json.strip_prefix("\u{feff}".as_bytes()).unwrap_or(json);
        let mut events: Vec<Event> = serde_json::from_slice(json)
            .map_err(|error| Refusal::new(error.to_string(), FORMAT))?;
        events.sort_by(|a, b| {
            a.event_time.total_cmp(&b.event_time).then(a.event_type.cmp(&b.event_type))
        });
        let first_day = events.first().map_or(0.0, |event| event.event_time);
        let days = events.last().map_or(0.0, |event| event.event_time) - first_day;
        if !(1.0..=36_500.0).contains(&days) {
            let cause = format!("the trace spans {days} days, not between a day and a century");
            return Err(Refusal::new(cause, FORMAT));
        }

        let mut nodes = BTreeMap::<&str, (Vec<Outage>, VecDeque<usize>)>::new();
        for Event { node_id, event_time, event_type } in &events {
            let (outages, unrepaired) = nodes.entry(node_id).or_default();
            let day = event_time - first_day;
            if *event_type == Edge::FaultStart {
                unrepaired.push_back(outages.len());
                outages.push(Outage { start_day: day, days: days - day });
            } else if let Some(oldest) = unrepaired.pop_front() {
                outages[oldest].days = day - outages[oldest].start_day;
            } else {
                let cause =
                    format!("a fault of {node_id} ends on day {event_time}, but never began");
                return Err(Refusal::new(cause, "remove that event, or add its fault_start"));
            }
        }
        if nodes.len() > servers {
            let cause = format!("the trace names {} servers, not at most {servers}", nodes.len());
            return Err(Refusal::new(cause, "set --trace-servers to the size of its cluster"));
        }
        Ok(Self {
            failed: nodes.into_values().map(|(outages, _)| outages).collect(),
            servers,
            days,
        })
    }

    /// The faults a day of so many machines, if they break like the trace's servers.
    pub fn faults_per_day(&self, machines: usize) -> f64 {
        let faults: usize = self.failed.iter().map(Vec::len).sum();
        faults as f64 / self.days * machines as f64 / self.servers as f64
    }

    /// The plan's faults, with those of machines and their repairs taken from this trace.
    ///
    /// Machines are assigned at random to copies of the traced cluster, and each copy starts on a
    /// random day of the trace, which repeats. That keeps the trace's bursts and its servers that
    /// fail repeatedly. To reach `hosts_per_day`, a machine may be in several copies, or in none.
    pub fn draw_faults(&self, plan: &Plan) -> Result<Vec<Fault>, Refusal> {
        let mut faults = plan.draw_faults()?;
        let is_of_hosts =
            |it: &Fault| matches!(it.targets[..], [Target::AnySlot | Target::AnyMachine]);
        faults.retain(|fault| !(is_of_hosts(fault) && fault.kind.is_fatal()));
        let roles = (plan.faults.hosts_per_day / self.faults_per_day(1)).round();
        check_count(roles * (plan.days / self.days).ceil() / 16.0)?;

        let mut rng = StdRng::seed_from_u64(!plan.seed);
        let mut machines: Vec<_> = (0..plan.cluster.machines() as u32).collect();
        machines.shuffle(&mut rng);
        let mut machines = machines.into_iter().cycle();
        for dealt in (0..roles as usize).step_by(self.servers) {
            let first_day = rng.random_range(0.0..self.days);
            // The last copy is only partly filled.
            let fraction = ((roles - dealt as f64) / self.servers as f64).min(1.0);
            for outages in &self.failed {
                let Some(machine) = rng.random_bool(fraction).then(|| machines.next()).flatten()
                else {
                    continue;
                };
                for outage in outages {
                    let first = (outage.start_day - first_day).rem_euclid(self.days);
                    let days = (0..).map(|lap| first + f64::from(lap) * self.days);
                    faults.extend(days.take_while(|&day| day < plan.days).map(|day| Fault {
                        at_s: day * DAY_S,
                        kind: plan.faults.draw_kind(&mut rng),
                        targets: vec![Target::Machine(machine)],
                        for_s: outage.days * DAY_S,
                        awaits_save: false,
                    }));
                }
            }
            let sound = (self.servers - self.failed.len()) % plan.cluster.machines();
            machines.by_ref().take(sound).for_each(drop);
        }
        Ok(faults)
    }
}
