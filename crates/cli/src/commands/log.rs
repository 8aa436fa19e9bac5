use std::io::{self, BufWriter, Write};

use spareline_coordinator::admin::{Span, write_steps};
use spareline_protocol::GroupId;

use crate::{exit::Exit, options, runtime};

/// Print which groups took part in each committed step
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  spareline log --config run.toml
  spareline log --config run.toml --json > steps.jsonl")]
pub struct Args {
    #[command(flatten)]
    cluster: options::Cluster,
    /// Print one line of JSON for each step, with `step` and `groups`
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    let spans = runtime::block_on(async { Ok(args.cluster.client()?.log().await?) })?;
    let mut out = BufWriter::new(io::stdout().lock());
    if args.json {
        write_steps(&spans, &mut out)?;
    } else {
        for Span { first, last, groups } in spans {
            let steps = format!("{first}-{last}");
            writeln!(out, "steps {steps:15} {:3} groups: {}", groups.len(), ranges(&groups))?;
        }
    }
    out.flush()?;
    Ok(Exit::Success)
}

fn ranges(groups: &[GroupId]) -> String {
    let range = |run: &[GroupId]| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    };
    groups.chunk_by(|a, b| a.0 + 1 == b.0).map(range).collect::<Vec<_>>().join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neighbours_are_written_as_a_range() {
        assert_eq!(ranges(&[0, 1, 2, 4, 6, 7].map(GroupId)), "g0-g2 g4 g6-g7");
    }
}
