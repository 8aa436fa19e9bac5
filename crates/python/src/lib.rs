//! `spareline._native`: the host library and a few passes over raw tensors, for the Python package.
//!
//! The package in `python/` holds all that knows about PyTorch, and `_native.pyi` there lists what
//! this crate gives it.

#![warn(missing_docs)]

pub mod adam;
// A test program cannot link to the interpreter that the bindings call.
#[cfg(all(feature = "bindings", not(test)))]
mod bindings;
pub mod digest;
pub mod exchange;
pub mod frames;
pub mod passes;
mod spread;
pub mod sweep;
