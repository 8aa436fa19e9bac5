//! Random faults under load; then the world heals, and the group must go on.
//!
//! `SEEDS=0..100000 cargo test -p spareline-consensus chaos` runs more than the default.
//! With `TRACE=1`, a failing seed shows every change in every replica.

use std::{ops::Range, panic::catch_unwind, thread};

use rand::{RngExt, seq::IndexedRandom};

use super::world::{Weather, World};
use crate::{Config, Gated, Image};

const FAULTS: usize = 40;

/// What may happen to disks and hosts. Each has its own promise.
#[derive(Clone, Copy, Debug, PartialEq)]
enum FaultMix {
    /// No more disks are bad at a time than the gate allows for, and no host vetoes. No commit is
    /// lost, and the group resumes by itself.
    WithinBound,
    /// Any disk is emptied at any time, and no host vetoes. The group pauses and loses nothing.
    EmptyDisks,
    /// Any disk goes back at any time. Nothing that a host acted on is lost without an operator.
    AnyDisks,
}

struct Chaos {
    world: World,
    fault_mix: FaultMix,
    backups: Vec<Vec<Image>>,
    /// Machines that have not caught up since their disks were swapped.
    amnesiac: Vec<bool>,
}

impl Chaos {
    fn new(fault_mix: FaultMix, seed: u64, without_gate: bool) -> Self {
        let replicas = [3, 5, 3, 5, 3, 5, 1, 2, 4][(seed % 9) as usize];
        let mut world = World::new(replicas, seed);
        world.without_gate = without_gate;
        let tolerable = Config::bad_disks_range(replicas as u32);
        world.bad_disks_max = Some(world.rng.random_range(tolerable));
        let mut world = world.launched();
        let mut draw = |chances: [f64; 3]| *chances.choose(&mut world.rng).unwrap();
        world.weather = Weather {
            loss: draw([0.0, 0.02, 0.2]),
            duplication: draw([0.0, 0.02, 0.2]),
            straggling: draw([0.0, 0.02, 0.2]),
            deafness: draw([0.0, 0.9, 0.995]),
            compaction: draw([0.0, 0.001, 0.02]),
            delay_ms_max: draw([0.0, 20.0, 80.0]) as u64,
        };
        world.load = draw([0.005, 0.03, 0.1]);
        world.checker.strict = fault_mix != FaultMix::AnyDisks;
        world.checker.hosts_veto = fault_mix == FaultMix::AnyDisks;
        let backups = vec![vec![Image::default()]; replicas];
        Self { world, fault_mix, backups, amnesiac: vec![false; replicas] }
    }

    fn inject_fault(&mut self) {
        let world = &mut self.world;
        let all = world.all();
        let anyone = world.rng.random_range(all.clone());
        let victim = world.leader().filter(|_| world.rng.random_bool(0.3)).unwrap_or(anyone);
        let other = world.rng.random_range(all.clone());
        match world.rng.random_range(0..20) {
            0..=1 => world.kill(victim),
            2 => all.for_each(|index| world.kill(index)),
            3..=4 => world.start(victim),
            5..=7 => self.swap_disk(victim),
            8..=10 => world.start_all(),
            11 => world.isolate(victim),
            12 => world.cut(victim, other),
            13 => _ = world.cuts.insert((victim, other)),
            14..=16 => world.cuts.clear(),
            17 => world.machines[victim].sync_ms = *[0, 5, 30, 400].choose(&mut world.rng).unwrap(),
            fault => match &mut world.machines[victim].process {
                Some(process) if fault == 18 => _ = process.replica.hand_over(None),
                Some(process) => {
                    process.busy_until_ms = world.now_ms + world.rng.random_range(0..4_000)
                }
                None => {}
            },
        }
    }

    fn swap_disk(&mut self, victim: usize) {
        let others_lost = self.world.all().filter(|i| *i != victim && self.amnesiac[*i]).count();
        let is_within_bound = Some(others_lost as u32) < self.world.bad_disks_max;
        if self.fault_mix == FaultMix::EmptyDisks {
            self.world.machines[victim].disk = Image::default();
        } else if self.fault_mix == FaultMix::AnyDisks || is_within_bound {
            let backups = &self.backups[victim];
            let age =
                self.world.rng.random_range(0..backups.len()) >> self.world.rng.random_range(0..4);
            self.world.machines[victim].disk = backups[backups.len() - 1 - age].clone();
            self.amnesiac[victim] = true;
        }
        self.world.start(victim);
    }

    fn pass_time(&mut self) {
        let ms_max = *[30, 500, 3_000].choose(&mut self.world.rng).unwrap();
        let ms = self.world.rng.random_range(0..ms_max);
        self.world.run(ms);
        for index in self.world.all() {
            self.backups[index].push(self.world.disk(index));
            if let Some(process) = &self.world.machines[index].process {
                self.amnesiac[index] &=
                    process.replica.gated().is_some() || !process.outputs.is_empty();
            }
        }
    }

    fn heal(self) -> World {
        let Self { mut world, fault_mix, .. } = self;
        world.cuts.clear();
        world.weather = Weather::default();
        world.load = 0.1;
        world.start_all();
        // An operator accepts a loss whenever the group asks for it.
        for _ in 0..3 {
            if fault_mix == FaultMix::WithinBound || world.makes_progress(20_000) {
                break;
            }
            assert_eq!(world.checker.breach, None);
            if world.all().all(|index| matches!(world.gated(index), Some(Gated::NoLog { .. }))) {
                return world;
            }
            assert!(world.accept_loss() > 0, "stuck without a remedy: {}", world.describe());
        }
        world.expect_progress();
        world
    }
}

fn simulate(fault_mix: FaultMix, seed: u64, without_gate: bool) -> World {
    let mut chaos = Chaos::new(fault_mix, seed, without_gate);
    for _ in 0..FAULTS {
        chaos.inject_fault();
        chaos.pass_time();
        assert_eq!(chaos.world.checker.breach, None);
    }
    chaos.heal()
}

fn seeds() -> Range<u64> {
    let Ok(text) = std::env::var("SEEDS") else { return 0..300 };
    let (first, end) = text.split_once("..").expect("SEEDS is a range, as in 0..1000");
    first.parse().unwrap()..end.parse().unwrap()
}

fn failing_seeds(fault_mix: FaultMix, seeds: Range<u64>, without_gate: bool) -> Vec<u64> {
    let fails = |seed: &u64| {
        let run = || catch_unwind(|| simulate(fault_mix, *seed, without_gate)).is_err();
        let named = thread::Builder::new().name(format!("{fault_mix:?} seed {seed}"));
        thread::scope(|scope| named.spawn_scoped(scope, run).unwrap().join().unwrap())
    };
    seeds.filter(fails).collect()
}

#[test]
fn few_bad_disks_lose_nothing_and_the_group_resumes_unattended() {
    assert_eq!(failing_seeds(FaultMix::WithinBound, seeds(), false), [0; 0]);
}

#[test]
fn any_number_of_empty_disks_loses_nothing_without_an_operator() {
    assert_eq!(failing_seeds(FaultMix::EmptyDisks, seeds(), false), [0; 0]);
}

#[test]
fn no_disk_fault_silently_loses_what_a_host_acted_on() {
    assert_eq!(failing_seeds(FaultMix::AnyDisks, seeds(), false), [0; 0]);
}

#[test]
fn the_checker_notices_a_missing_gate() {
    let is_caught = |seed: &u64| {
        let mut chaos = Chaos::new(FaultMix::WithinBound, *seed, true);
        (0..FAULTS).any(|_| {
            chaos.inject_fault();
            chaos.pass_time();
            chaos.world.checker.breach.is_some()
        })
    };
    let caught = (0..100).filter(is_caught).count();
    println!("without the gate, {caught} of 100 seeds lose a commit");
    assert!(caught > 0);
}

#[test]
fn a_seed_replays_exactly() {
    let [first, second] = [(); 2].map(|()| simulate(FaultMix::AnyDisks, 1, false));
    assert_eq!((first.now_ms, first.describe()), (second.now_ms, second.describe()));
    assert_eq!(first.checker.acted, second.checker.acted);
}
