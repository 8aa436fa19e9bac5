//! Three coordinators whose wall clocks are days apart.

use std::time::Duration;

use spareline_consensus::{Image, Replica, ReplicaId};
use spareline_protocol::{Now, RunId, RunSpec};

use super::{Config, Coordinator, Effect, Event};

const DAY_MS: u64 = 86_400_000;
const TICK: Duration = Duration::from_millis(5);

struct Node {
    coordinator: Coordinator,
    disk: Image,
    now: Now,
}

struct Cluster {
    nodes: Vec<Node>,
    starts: u64,
}

impl Cluster {
    /// Each coordinator's wall clock shows this day.
    fn new(days: [u64; 3]) -> Self {
        let mut cluster = Self { nodes: Vec::new(), starts: 0 };
        for (me, day) in days.into_iter().enumerate() {
            let node = cluster.start(me, Image::default(), day, 100);
            cluster.nodes.push(node);
        }
        cluster.until(|it| it.nodes.iter().all(|node| node.replica().may_init(RunId(1)).is_ok()));
        (0..3).for_each(|me| cluster.feed(me, Event::Init(RunId(1))));
        cluster.until(Self::is_settled);
        cluster
    }

    fn start(&mut self, me: usize, disk: Image, day: u64, checkpoint_every_steps: u64) -> Node {
        self.starts += 1;
        let config = Config {
            spec: RunSpec { checkpoint_every_steps, ..RunSpec::default() },
            addresses: Vec::new(),
            started_unix_ms: day * DAY_MS,
            known_ending: None,
        };
        let replica = spareline_consensus::Config::new(ReplicaId(me as u32), 3, self.starts);
        let coordinator = Coordinator::new(config, Replica::new(replica, disk.clone()));
        Node { coordinator, disk, now: Now::ZERO }
    }

    fn restart(&mut self, me: usize, day: u64, checkpoint_every_steps: u64) {
        self.nodes[me] = self.start(me, self.nodes[me].disk.clone(), day, checkpoint_every_steps);
        self.until(Self::is_settled);
    }

    fn feed(&mut self, me: usize, event: Event) {
        let mut events = std::collections::VecDeque::from([(me, event)]);
        while let Some((me, event)) = events.pop_front() {
            let node = &mut self.nodes[me];
            for effect in node.coordinator.handle(node.now, event) {
                match effect {
                    Effect::Persist(write) => node.disk.apply(&write),
                    Effect::ToReplica(to, it) => events.push_back((to, Event::FromReplica(me, it))),
                    _ => {}
                }
            }
        }
    }

    fn until(&mut self, is_done: impl Fn(&Self) -> bool) {
        for _ in 0..100_000 {
            for me in 0..3 {
                self.nodes[me].now += TICK;
                self.feed(me, Event::Wake);
            }
            if is_done(self) {
                return;
            }
        }
        panic!("the condition never came to hold");
    }

    fn leader(&self) -> Option<usize> {
        self.nodes.iter().position(|node| node.coordinator.leader().is_some())
    }

    fn is_settled(&self) -> bool {
        self.leader().is_some() && self.nodes.iter().all(|node| node.replica().gated().is_none())
    }

    fn elect(&mut self, me: usize) -> &Coordinator {
        while let Some(leader) = self.leader().filter(|&leader| leader != me) {
            let _ = self.nodes[leader].coordinator.replica.hand_over(Some(ReplicaId(me as u32)));
            self.until(Self::is_settled);
        }
        &self.nodes[me].coordinator
    }
}

impl Node {
    fn replica(&self) -> &Replica {
        self.coordinator.replica()
    }
}

#[test]
fn the_configuration_of_the_process_that_started_last_counts_whatever_the_clocks_say() {
    let mut cluster = Cluster::new([5, 9, 5]);
    cluster.restart(0, 1, 7);
    let every_steps =
        |leader: &Coordinator| leader.run_state().unwrap().spec().checkpoint_every_steps;
    assert_eq!(every_steps(cluster.elect(0)), 7, "a slow clock hid the new configuration");
    assert_eq!(every_steps(cluster.elect(1)), 7, "a fast clock brought the old one back");
}
