//! What operators can ask of the coordinators, over their main port.

mod client;
pub(crate) mod end_news;
mod init;
pub(crate) mod messages;
mod serve;
mod verdict_news;

pub use client::{Client, Error};
pub use init::{Init, Initialized};
pub use messages::{Addressee, Span, write_steps};
pub(crate) use serve::{ask, serve};
pub(crate) use verdict_news::VerdictNews;
