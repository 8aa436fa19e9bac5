//! `spareline run`: a training script and its coordinators, as processes of this machine.

mod args;
mod folder;
mod nodes;
mod progress;
mod supervisor;

pub use self::args::Args;
use self::{folder::RunFolder, supervisor::Supervisor};
use crate::{exit::Exit, runtime::block_on};

pub fn run(mut args: Args) -> anyhow::Result<Exit> {
    // The script may change its working directory.
    args.credentials = args.credentials.map(std::path::absolute).transpose()?;
    args.check()?;
    block_on(async { Supervisor::start(&args, RunFolder::open(&args).await?)?.run().await })
}
