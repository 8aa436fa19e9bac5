//! Clusters that are started and operated by hand, as docs/RUNBOOK.md describes.

mod bad_input;
mod cluster;
mod hosts;
mod monitoring;
mod operating;
mod recovery;
