//! Whole groups of replicas, in a simulated world that replays from its seed.

mod chaos;
mod checker;
mod hostile;
mod machine;
mod model;
mod rejoin;
mod steady;
mod steps;
mod veto;
mod world;
