use std::{
    io::{self, BufWriter, Write},
    process::ExitCode,
};

use serde_json::json;
use spareline_protocol::GroupId;

use crate::{options, runtime};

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

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let spans = runtime::block_on(async { Ok(args.cluster.client()?.log().await?) })?;
    let mut out = BufWriter::new(io::stdout().lock());
    for span in spans {
        if args.json {
            let groups = json!(span.groups).to_string();
            span.steps()
                .try_for_each(|step| writeln!(out, r#"{{"step":{step},"groups":{groups}}}"#))?;
        } else {
            let steps = format!("{}-{}", span.first, span.last);
            writeln!(
                out,
                "steps {steps:15} {:3} groups: {}",
                span.groups.len(),
                ranges(&span.groups)
            )?;
        }
    }
    out.flush()?;
    Ok(ExitCode::SUCCESS)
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
