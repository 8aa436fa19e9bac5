//! The simulated trainer, which stands in for an accelerator.
//!
//! Its gradients depend on the parameters, so stale or mixed state always shows, and any step can
//! be recomputed bit for bit. `testing/workload/README.md` has the formulas. It uses the same host library
//! as PyTorch does, and takes no short cuts that a real accelerator could not.

mod kernels;
mod slice;
mod snapshot;
mod trainer;

pub use slice::Slice;
pub use trainer::{Workload, train};

#[cfg(target_endian = "big")]
compile_error!("floats in memory are sent as they are, and the wire is little-endian");
