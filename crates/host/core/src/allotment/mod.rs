//! The *allotment* of a round: who adds each range of the gradient, in which order, and which disks
//! take it. `disks` has the last of those.
//!
//! Every host of a lane computes the same allotment from the round, and so from the log. The exchange
//! is a reduce-scatter in *stages*, and then an all-gather back through the same stages. A small run
//! without zones has one stage, in which each host adds one range of every gradient. With two pods it has two:
//!
//! ```text
//!                         pod a                     pod b
//! rank                    0            1            2            3
//! has at first            g0           g1           g2           g3
//! stage 1, in each pod    g0+g1 of     g0+g1 of     g2+g3 of     g2+g3 of
//!                         half 1       half 2       half 1       half 2
//! stage 2, between pods   a+b of       a+b of       a+b of       a+b of
//!                         quarter 1    quarter 2    quarter 3    quarter 4
//! ```
//!
//! Three rules hold.
//!
//! **The order of addition depends only on the batches.** Each zone adds its groups' gradients in
//! ascending order, and the zones are then added in the order of their names. Who computes a gradient
//! and who adds a range change the traffic, and never a bit of the sum.
//!
//! **Ranks are sorted by zone, and each zone's ranges ascend with its ranks.** What a host sends or
//! receives in a stage therefore lies in memory rank by rank, as one all-to-all needs it.
//!
//! **A host's partners do not depend on what is exchanged.** Ranges are fixed fractions of a portion,
//! and the report goes the same ways. So a host connects only to [`Allotment::partners`].

mod disks;
mod stages;
#[cfg(test)]
mod tests;
mod tree;

pub use self::{
    disks::DiskShare,
    stages::{Order, Stage},
    tree::Allotment,
};
