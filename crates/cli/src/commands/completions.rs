use std::io::Write;

use crate::exit::Exit;

/// Print the script that completes this command in a shell
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  spareline completions bash > ~/.local/share/bash-completion/completions/spareline
  spareline completions zsh > ~/.zfunc/_spareline")]
pub struct Args {
    shell: clap_complete::Shell,
}

pub fn run(args: Args, mut grammar: clap::Command) -> anyhow::Result<Exit> {
    // The generator panics if it cannot write, so it gets a buffer.
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut grammar, "spareline", &mut script);
    std::io::stdout().write_all(&script)?;
    Ok(Exit::Success)
}
