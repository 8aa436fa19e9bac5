use std::{
    io::{self, Write},
    os::unix::ffi::OsStrExt,
    path::PathBuf,
};

use spareline_node::{check_path, check_shared_folder, existing_path};
use spareline_protocol::Refusal;

use crate::{config, exit::Exit};

/// Print a folder's path without links, unless another user may have prepared it, for the Slurm script
#[derive(clap::Args)]
#[command(hide = true, after_help = "Example:\n  spareline check-path runs/gpt run.toml logs")]
pub struct Args {
    /// The folder
    dir: PathBuf,
    /// Files and folders in it that are checked too, if they exist
    names: Vec<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    check_path(&args.dir)?;
    let dir = existing_path(&args.dir).map_err(|error| {
        let cause = format!("cannot use {}: {error}", args.dir.display());
        Refusal::new(cause, "choose a folder of your own")
    })?;
    check_shared_folder(&dir, &args.names)?;
    // The coordinators say what is wrong with the file.
    let spec = config::read_checked(&dir.join("run.toml")).ok().and_then(|file| file.run);
    config::check_store(spec.and_then(|it| it.store).as_deref())?;
    io::stdout().write_all(&[dir.as_os_str().as_bytes(), b"\n"].concat())?;
    Ok(Exit::Success)
}
