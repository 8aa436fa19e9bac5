mod confirm;
mod export;
mod forget_store;
mod list;
mod locator;
mod origin;
mod pin;
mod progress_bar;
mod save;
mod verify;

pub use self::{
    confirm::{
        Depth, confirm_hosts_store, confirm_no_later_commit, confirm_store, has_no_live_host,
        may_be_unchecked,
    },
    origin::FromStore,
    verify::verify_without_hosts,
};
use crate::{exit::Exit, runtime};

/// List, verify, save, pin or export checkpoints
///
/// With --store these read the store alone. With --config or --coordinators they ask the live
/// run, and see the hosts' disks too.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  spareline checkpoint list --config run.toml
  spareline checkpoint save --config run.toml --durable
  spareline checkpoint verify --store s3://bucket/runs
  spareline checkpoint export --store s3://bucket/runs model.safetensors")]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    List(list::Args),
    Verify(verify::Args),
    Save(save::Args),
    Export(export::Args),
    /// Keep a checkpoint of a live run, however many newer ones there are
    #[command(after_help = "Example:\n  spareline checkpoint pin 5000 --config run.toml")]
    Pin(pin::PinArgs),
    /// Let a pinned checkpoint be removed again
    #[command(after_help = "Example:\n  spareline checkpoint unpin 5000 --config run.toml")]
    Unpin(pin::Args),
    ForgetStore(forget_store::Args),
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    runtime::block_on(async {
        match args.action {
            Action::List(args) => list::run(args).await,
            Action::Verify(args) => verify::run(args).await,
            Action::Save(args) => save::run(args).await,
            Action::Export(args) => export::run(args).await,
            Action::Pin(args) => pin::pin(args).await,
            Action::Unpin(args) => pin::unpin(args).await,
            Action::ForgetStore(args) => forget_store::run(args).await,
        }
    })
}
