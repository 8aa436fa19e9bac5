use std::{
    io::{self, BufWriter, Write},
    time::{Duration, UNIX_EPOCH},
};

use spareline_coordinator::{
    admin::{Span, write_steps},
    status::{Detail, Eviction},
};
use spareline_protocol::{GroupId, PlanEventKind::RolledBackTo};

use crate::{exit::Exit, options, runtime};

/// Print which groups took part in each committed step, what was skipped, and who was evicted when
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  spareline log --config run.toml
  spareline log --dir runs/gpt
  spareline log --config run.toml --json > steps.jsonl")]
pub struct Args {
    #[command(flatten)]
    cluster: options::Cluster,
    #[command(flatten)]
    at_rest: options::AtRest,
    /// Print one line of JSON for each step, with `step` and `groups`
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    let mut out = BufWriter::new(io::stdout().lock());
    let (spans, evictions) = match args.at_rest.read()? {
        Some(run) => (run.spans, run.status.evictions),
        None => runtime::block_on(async {
            let client = args.cluster.client()?;
            let spans = client.log().await?;
            let status = if args.json { None } else { Some(client.status(Detail::Hosts).await?) };
            Ok((spans, status.map(|it| it.evictions).unwrap_or_default()))
        })?,
    };
    if args.json {
        write_steps(&spans, &mut out)?;
    } else {
        write_text(&spans, &evictions, &mut out)?;
    }
    out.flush()?;
    Ok(Exit::Success)
}

/// Writes each span of steps, followed by the evictions that came during or right after it.
fn write_text(spans: &[Span], evictions: &[Eviction], mut out: impl Write) -> io::Result<()> {
    let mut evictions = evictions.iter().peekable();
    for span in spans.iter().map(Some).chain([None]) {
        while let Some(it) =
            evictions.next_if(|it| span.is_none_or(|span| it.after_step < span.first))
        {
            writeln!(out, "{}  after step {}, evicted {it}", time(it.t), it.after_step)?;
        }
        if let Some(Span { first, t, last, groups, events, skipped, redone_steps, .. }) = span {
            let time = time(*t);
            skipped.iter().try_for_each(|it| writeln!(out, "{time}  skipped {it}"))?;
            for event in events {
                match (event.kind, redone_steps) {
                    (RolledBackTo(_), Some(1)) => {
                        writeln!(out, "{time}  {event}, so 1 step is redone")?
                    }
                    (RolledBackTo(_), Some(n)) => {
                        writeln!(out, "{time}  {event}, so {n} steps are redone")?
                    }
                    _ => writeln!(out, "{time}  {event}")?,
                }
            }
            if groups.is_empty() {
                continue;
            }
            let steps = format!("{first}-{last}");
            writeln!(out, "{time}steps {steps:15} {:3} groups: {}", groups.len(), ranges(groups))?;
        }
    }
    Ok(())
}

/// The first column of a line.
fn time(unix_s: Option<u64>) -> String {
    let known = unix_s.and_then(|it| u32::try_from(it).ok());
    let text = known.map(|it| {
        humantime::format_rfc3339(UNIX_EPOCH + Duration::from_secs(it.into())).to_string()
    });
    format!("{:22}", text.as_deref().unwrap_or("-"))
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
    use spareline_protocol::Step;

    use super::*;

    #[test]
    fn an_eviction_stands_before_the_steps_that_lack_its_group() {
        let span = |first, last, groups| Span {
            made_up: Vec::new(),
            first: Step(first),
            t: (first > 1).then_some(1_800_000_002),
            last: Step(last),
            groups: (0..groups).map(GroupId).collect(),
            events: Vec::new(),
            skipped: Vec::new(),
            batches: Vec::new(),
            redone_steps: None,
        };
        let (slot, reason) = ("g1r0".parse().ok(), "its connection closed".into());
        let eviction = Eviction {
            number: 1,
            after_step: Step(7),
            t: Some(1_800_000_000),
            slot,
            host: "h1".into(),
            reason,
        };
        let mut out = Vec::new();
        write_text(&[span(1, 7, 2), span(8, 9, 1)], &[eviction], &mut out).unwrap();
        insta::assert_snapshot!(String::from_utf8(out).unwrap(), @r"
        -                     steps 1-7               2 groups: g0-g1
        2027-01-15T08:00:00Z    after step 7, evicted g1r0 on h1: its connection closed
        2027-01-15T08:00:02Z  steps 8-9               1 groups: g0
        ");
    }

    #[test]
    fn neighbours_are_written_as_a_range() {
        assert_eq!(ranges(&[0, 1, 2, 4, 6, 7].map(GroupId)), "g0-g2 g4 g6-g7");
    }
}
