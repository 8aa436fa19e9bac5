//! The seeded random numbers from which everything in a run is drawn.

use std::{ops::RangeInclusive, time::Duration};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

pub struct SimRng(Xoshiro256PlusPlus);

impl SimRng {
    pub fn new(seed: u64) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    pub fn any(&mut self) -> u64 {
        self.0.random()
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.0.random_bool(probability)
    }

    pub fn within(&mut self, range: RangeInclusive<u32>) -> u32 {
        self.0.random_range(range)
    }

    pub fn index(&mut self, len: usize) -> usize {
        self.0.random_range(0..len)
    }

    pub fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.index(options.len())].clone()
    }

    pub fn fraction(&mut self) -> f64 {
        self.0.random()
    }

    pub fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_nanos(self.0.random_range(0..=most.as_nanos() as u64))
    }

    /// Draws from a log-uniform distribution.
    pub fn between(&mut self, least: Duration, most: Duration) -> Duration {
        // This avoids `powf`, which may round differently from one machine to the next.
        let doublings = self.within(0..=(most.as_nanos() / least.as_nanos()).ilog2());
        let floor = least * (1 << doublings);
        floor + self.up_to(floor.min(most - floor))
    }
}
