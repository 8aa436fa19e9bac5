//! `spareline._native`: the host library and a few passes over raw tensors, for the Python package.
//!
//! The package in `python/` holds all that knows about PyTorch, and `_native.pyi` there lists what
//! this crate gives it.

#![warn(missing_docs)]

#[cfg(feature = "bindings")]
mod bindings;
pub mod passes;
mod spread;
