use std::{
    io::{self, Write},
    time::Duration,
};

use console::{Term, measure_text_width, style};
use spareline_coordinator::{
    admin::{Client, Error},
    status::{Condition, Detail, HostStatus, State, Status, TierStatus},
};

use crate::{exit::Exit, options, runtime};

const WATCH_GAP: Duration = Duration::from_secs(1);
/// Without `--hosts`, no list is longer than this.
const LINES_MAX: usize = 8;
/// `spareline log` lists the earlier ones.
const EVICTIONS_SHOWN: usize = 3;

/// Show how a run is doing, and whether to act
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  spareline status --config run.toml --watch
  spareline status --dir runs/gpt
  spareline status --coordinators 10.0.0.1:7400,10.0.0.2:7400 --json")]
pub struct Args {
    #[command(flatten)]
    cluster: options::Cluster,
    #[command(flatten)]
    at_rest: options::AtRest,
    /// Print everything as one line of JSON
    #[arg(long)]
    json: bool,
    /// Show it again every second
    #[arg(long, conflicts_with = "dir")]
    watch: bool,
    /// List every host, not only those in trouble
    #[arg(long)]
    hosts: bool,
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    if let Some(run) = args.at_rest.read()? {
        writeln!(io::stdout(), "{}", args.show(&run.status))?;
        return Ok(Exit::Success);
    }
    runtime::block_on(async {
        let client = args.cluster.client()?;
        if !args.watch {
            writeln!(io::stdout(), "{}", args.fetch(&client).await?)?;
            return Ok(Exit::Success);
        }
        let terminal = Term::stdout();
        loop {
            let outcome = args.fetch(&client).await;
            let screen = terminal.size_checked().filter(|_| !args.json);
            if screen.is_some() {
                terminal.clear_screen()?;
            }
            match outcome.map(|text| fit(text, screen)) {
                Ok(text) => writeln!(io::stdout(), "{text}")?,
                // `--watch` keeps running while all coordinators are down.
                Err(error @ Error::Unavailable(_)) => eprintln!("{error}"),
                Err(error) => return Err(error.into()),
            }
            tokio::time::sleep(WATCH_GAP).await;
        }
    })
}

impl Args {
    async fn fetch(&self, client: &Client) -> Result<String, Error> {
        Ok(self.show(&client.status(Detail::Hosts).await?))
    }

    fn show(&self, status: &Status) -> String {
        if self.json {
            serde_json::to_string(status).expect("a status has only string keys")
        } else {
            render(status, self.hosts)
        }
    }
}

/// Cuts the text to a screen of these rows and columns, so that the first line, which has the
/// state, stays visible.
fn fit(text: String, screen: Option<(u16, u16)>) -> String {
    let Some((rows, columns)) = screen else { return text };
    let mut rows_used = 0;
    let fitting = text.lines().take_while(|line| {
        rows_used += measure_text_width(line).div_ceil(columns.max(1).into()).max(1);
        rows_used < rows.into()
    });
    fitting.collect::<Vec<_>>().join("\n")
}

fn render(status: &Status, all_hosts: bool) -> String {
    let state = style(status.state).bold();
    let state = match status.state {
        State::Training => state.green(),
        State::Reduced | State::Held => state.yellow(),
        State::Paused | State::Halted => state.red(),
        State::Starting | State::Restoring | State::Stopped => state.blue(),
    };
    let mut lines = vec![format!("{state}: {}", status.summary)];
    lines.extend(status.hint.iter().map(|hint| format!("{} {hint}", style("hint:").cyan())));
    lines.extend(
        status.warnings.iter().map(|text| format!("{} {text}", style("warning:").yellow())),
    );
    lines.push(String::new());

    let limit = if all_hosts { usize::MAX } else { LINES_MAX };
    for (label, mut values) in sections(status, all_hosts) {
        if values.len() > limit {
            let more = values.drain(limit..).count();
            values.push(format!("and {more} more; --hosts lists them"));
        }
        let labels = [label].into_iter().chain(std::iter::repeat(""));
        lines.extend(
            labels.zip(values).map(|(label, value)| format!("{:13}{value}", style(label).dim())),
        );
    }
    lines.join("\n")
}

fn sections(status: &Status, all_hosts: bool) -> [(&'static str, Vec<String>); 11] {
    let staleness = if status.current {
        String::new()
    } else {
        format!(", as {} last knew it", status.coordinator)
    };
    let step = [
        Some(status.step.to_string()),
        Some(format!("durable up to {}", status.durable_step)),
        (status.redone_steps > 0)
            .then(|| format!("{} redone after rollbacks", status.redone_steps)),
        status.step_s.map(|seconds| format!("{seconds:.3} s a step")),
        status.loss.map(|loss| format!("loss {loss:.5}")),
    ];
    let coordinators =
        status.coordinators.iter().map(|c| format!("{} {} ({})", c.name, c.role, c.address));
    let host_counts = status.host_counts.by_condition().filter(|&(_, count)| count > 0);
    let host_counts =
        host_counts.map(|(condition, count)| format!("{count} {condition}")).collect::<Vec<_>>();
    let resyncs = status.resyncs.iter().map(|resync| {
        let from = resync
            .recovery_source
            .as_ref()
            .map(|recovery_source| format!(" from {recovery_source}"))
            .unwrap_or_default();
        format!("{} on {}: {:.0}%{from}", resync.slot, resync.host, 100.0 * resync.progress)
    });
    let is_listed = |host: &&HostStatus| {
        all_hosts
            || matches!(host.condition, Condition::Down | Condition::Quarantined | Condition::Hung)
    };
    let hosts = status.hosts.iter().filter(is_listed).map(|host| {
        let slot = host.slot.map(|slot| format!(", {slot}")).unwrap_or_default();
        let fault =
            host.fault.as_ref().map(|fault| format!("; evicted: {fault}")).unwrap_or_default();
        format!("{} ({}{slot}): {}{fault}", host.name, host.domain, host.condition)
    });
    let evictions = status.evictions.iter().rev().take(EVICTIONS_SHOWN);
    let evictions = evictions.map(|it| format!("after step {}, {it}", it.after_step));
    let tiers = [("disks", Some(status.checkpoints.disks)), ("store", status.checkpoints.store)];
    [
        ("run", vec![format!("{}{staleness}", status.run)]),
        ("step", vec![step.into_iter().flatten().collect::<Vec<_>>().join(", ")]),
        ("goodput", Vec::from_iter(describe_goodput(status))),
        (
            "groups",
            vec![format!(
                "{} of {} in generation {}; pauses below {}",
                status.participants.len(),
                status.groups,
                status.generation,
                status.min_groups
            )],
        ),
        ("coordinators", coordinators.collect()),
        (
            "checkpoints",
            tiers.into_iter().filter_map(|(name, tier)| Some(describe_tier(name, tier?))).collect(),
        ),
        (
            "changes",
            status
                .plan_events
                .iter()
                .rev()
                .take(EVICTIONS_SHOWN)
                .map(ToString::to_string)
                .collect(),
        ),
        ("evictions", evictions.collect()),
        ("data", describe_data(status)),
        ("resyncs", resyncs.collect()),
        (
            "hosts",
            (!host_counts.is_empty())
                .then(|| host_counts.join(", "))
                .into_iter()
                .chain(hosts)
                .collect(),
        ),
    ]
}

/// The share of the run's time that was not lost, and what the rest was lost to.
fn describe_goodput(Status { totals, .. }: &Status) -> Option<String> {
    let time = |seconds: f64| match seconds {
        ..120.0 => format!("{seconds:.1} s"),
        ..7200.0 => format!("{:.1} min", seconds / 60.0),
        _ => format!("{:.1} h", seconds / 3600.0),
    };
    let kept = format!("{:.1}% of {}", 100.0 * totals.goodput()?, time(totals.watched_s));
    let losses = totals.lost_to.by_cause().into_iter().filter(|&(_, seconds)| seconds >= 0.05);
    let losses =
        losses.map(|(cause, seconds)| format!("{} {}", cause.replace('_', " "), time(seconds)));
    Some(match Vec::from_iter(losses).join(", ") {
        losses if losses.is_empty() => kept,
        losses => format!("{kept}; lost: {losses}"),
    })
}

/// What has been skipped and checked, if anything has.
fn describe_data(Status { skipped, checks, .. }: &Status) -> Vec<String> {
    let totals = (skipped.total + checks.recomputed > 0).then(|| {
        format!(
            "batches skipped: {} ({} of a budget of {}), recomputed: {}, wrong: {}, inconclusive: {}",
            skipped.total,
            skipped.budget_used,
            skipped.budget,
            checks.recomputed,
            checks.caught,
            checks.inconclusive
        )
    });
    let latest = skipped.latest.iter().rev().take(EVICTIONS_SHOWN);
    totals.into_iter().chain(latest.map(|it| format!("skipped {it}"))).collect()
}

fn describe_tier(name: &str, tier: TierStatus) -> String {
    match tier.step {
        Some(step) => format!("{name}: step {step}, {} behind", tier.age_steps),
        None => format!("{name}: none yet"),
    }
}

#[cfg(test)]
mod tests {
    use spareline_coordinator::status::{
        CoordinatorRole, CoordinatorStatus, Eviction, HostCounts, Resync,
    };
    use spareline_protocol::{Generation, GroupId, Step};

    use super::*;

    #[test]
    fn a_small_screen_keeps_the_first_lines() {
        let text = "paused: on two rows\n\nrun\nstep";
        assert_eq!(fit(text.into(), Some((5, 10))), "paused: on two rows\n\nrun");
    }

    #[test]
    fn a_reduced_run_shows_what_broke() {
        let (name, address) = ("c0".into(), "10.0.0.1:7400".into());
        let slot = "g2r1".parse().unwrap();
        let mut status = Status {
            current: true,
            run: "gpt".into(),
            state: State::Reduced,
            summary: "2 of 3 groups train on, without g2".into(),
            step: Step(120),
            generation: Generation(2),
            groups: 3,
            min_groups: 2,
            participants: vec![GroupId(0), GroupId(1)],
            step_s: Some(0.2),
            coordinators: vec![CoordinatorStatus { name, address, role: CoordinatorRole::Leader }],
            host_counts: HostCounts {
                training: 4,
                standby: 1,
                resyncing: 1,
                down: 1,
                ..HostCounts::default()
            },
            hosts: vec![HostStatus {
                name: "h5".into(),
                machine: "m5".into(),
                domain: "d2".into(),
                slot: None,
                condition: Condition::Down,
                is_draining: false,
                is_cordoned: false,
                fault: Some("no heartbeat for 0.8 s, limit 0.7 s".into()),
                address: None,
                incarnation: None,
                step: None,
            }],
            evictions: vec![Eviction {
                number: 1,
                after_step: Step(118),
                t: None,
                slot: Some(slot),
                host: "h5".into(),
                reason: "no heartbeat for 0.8 s, limit 0.7 s".into(),
            }],
            resyncs: vec![Resync {
                host: "h6".into(),
                slot,
                progress: 0.4,
                recovery_source: Some("h1".into()),
            }],
            ..Status::default()
        };
        let totals = &mut status.totals;
        (totals.watched_s, totals.lost_s) = (600.0, 15.0);
        (totals.lost_to.stalled, totals.lost_to.absent_groups) = (3.0, 12.0);
        status.checkpoints.disks = TierStatus { step: Some(Step(100)), age_steps: 20 };
        insta::assert_snapshot!(console::strip_ansi_codes(&render(&status, false)), @r"
        reduced: 2 of 3 groups train on, without g2

        run          gpt
        step         120, durable up to 0, 0.200 s a step
        goodput      97.5% of 10.0 min; lost: stalled 3.0 s, absent groups 12.0 s
        groups       2 of 3 in generation 2; pauses below 2
        coordinators c0 leader (10.0.0.1:7400)
        checkpoints  disks: step 100, 20 behind
        evictions    after step 118, g2r1 on h5: no heartbeat for 0.8 s, limit 0.7 s
        resyncs      g2r1 on h6: 40% from h1
        hosts        4 training, 1 standby, 1 resyncing, 1 down
                     h5 (d2): down; evicted: no heartbeat for 0.8 s, limit 0.7 s
        ");
    }
}
