//! A coordinator's runtime: its disk, its connections, its admin API and its status page.

pub mod admin;
pub mod status;
