//! `spareline hosts`: which machine to look at first.

use std::{
    collections::BTreeMap,
    io::{self, Write},
};

use serde::Serialize;
use spareline_coordinator::status::{Condition, CordonedBy, Detail, Status, Suspect};

use crate::{exit::Exit, options, runtime, table};

const ROWS_MAX: usize = 20;

/// Rank the machines by lateness and evictions, and show their cordons and differing versions
///
/// LATE is by what part of a step a machine has come after the median group, over about the last 20
/// steps. IN is the phase that it was slow in, and COST how long commits have waited for it.
/// REMEDY is what the leader has done, once that cost has exceeded the price of a swap.
/// EVICTIONS are those of the whole run.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  spareline hosts --config run.toml")]
pub struct Args {
    #[command(flatten)]
    cluster: options::Cluster,
    #[command(flatten)]
    at_rest: options::AtRest,
    /// List every machine, not only the 20 worst
    #[arg(long)]
    all: bool,
    /// Print one line of JSON for each machine
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Row {
    #[serde(flatten)]
    figures: Suspect,
    /// How many of its hosts are in each condition.
    hosts: BTreeMap<&'static str, u32>,
    last_eviction: Option<String>,
    /// Its place among the suspects.
    #[serde(skip)]
    rank: Option<usize>,
}

impl Row {
    fn has(&self, conditions: &[Condition]) -> bool {
        conditions.iter().any(|it| self.hosts.contains_key(<&str>::from(it)))
    }

    fn stands_out(&self) -> bool {
        use Condition::{Cordoned, Down, Hung, Quarantined};
        self.rank.is_some() || self.has(&[Hung, Down, Quarantined, Cordoned])
    }

    fn cells(&self) -> [String; 10] {
        let Suspect { machine, domain, worst_host, lateness, late_in, cost_s, evictions, .. } =
            &self.figures;
        let hosts = Vec::from_iter(self.hosts.iter().map(|(it, count)| format!("{count} {it}")));
        [
            machine.clone(),
            domain.clone(),
            hosts.join(", "),
            format!("{:.0}%", 100.0 * lateness),
            late_in.map(|it| it.name().into()).unwrap_or_default(),
            late_in.map(|_| format!("{cost_s:.1} s")).unwrap_or_default(),
            self.figures.remedy.map(|it| it.to_string().replace('_', " ")).unwrap_or_default(),
            evictions.to_string(),
            worst_host.clone().unwrap_or_default(),
            self.last_eviction.clone().unwrap_or_default(),
        ]
    }
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    let status = match args.at_rest.read()? {
        Some(run) => run.status,
        None => runtime::block_on(async {
            Ok(args.cluster.client()?.current_status(Detail::Hosts).await?)
        })?,
    };
    let (mut rows, mut out) = (rows(&status), io::stdout().lock());
    let count = rows.len();
    if !args.all {
        rows.retain(Row::stands_out);
        rows.truncate(ROWS_MAX);
    }
    if args.json {
        for row in &rows {
            writeln!(out, "{}", serde_json::to_string(row)?)?;
        }
    } else {
        writeln!(out, "{}", render(&status, &rows, count))?;
    }
    Ok(Exit::Success)
}

/// Every machine, with the worst first.
fn rows(status: &Status) -> Vec<Row> {
    let row = |figures, rank| Row { figures, hosts: BTreeMap::new(), last_eviction: None, rank };
    let mut rows = BTreeMap::new();
    for (rank, it) in status.suspects.iter().enumerate() {
        rows.insert((&it.machine, &it.domain), row(it.clone(), Some(rank)));
    }
    let reasons = BTreeMap::from_iter(status.evictions.iter().map(|it| (&it.host, &it.reason)));
    for host in &status.hosts {
        let (machine, domain) = (&host.machine, &host.domain);
        let blank =
            || Suspect { machine: machine.clone(), domain: domain.clone(), ..Suspect::default() };
        let row = rows.entry((machine, domain)).or_insert_with(|| row(blank(), None));
        *row.hosts.entry(host.condition.into()).or_default() += 1;
        if row.figures.worst_host.as_ref() == Some(&host.name) {
            row.last_eviction = reasons.get(&host.name).map(|&it| it.clone());
        }
    }
    let mut rows = Vec::from_iter(rows.into_values());
    rows.sort_by_key(|it| {
        (!it.has(&[Condition::Hung]), !it.stands_out(), it.rank.unwrap_or(usize::MAX))
    });
    rows
}

fn render(status: &Status, rows: &[Row], machines: usize) -> String {
    let head = [
        "MACHINE",
        "DOMAIN",
        "HOSTS",
        "LATE",
        "IN",
        "COST",
        "REMEDY",
        "EVICTIONS",
        "WORST HOST",
        "ITS LAST EVICTION",
    ];
    let mut lines = match rows {
        [] => vec![format!("none of the {machines} machines stands out; --all lists them")],
        _ => table::lines(head, rows.iter().map(Row::cells)),
    };
    if (1..machines).contains(&rows.len()) {
        lines.push(format!("and {} more; --all lists them", machines - rows.len()));
    }
    lines.push(String::new());
    for it in &status.cordons {
        let by = match it.by {
            CordonedBy::Operator => "an operator",
            CordonedBy::HealthCheck => "its health check",
        };
        let colon = if it.reason.is_empty() { "" } else { ": " };
        lines.push(format!(
            "{} was cordoned by {by} after step {}{colon}{}",
            it.name, it.after_step, it.reason
        ));
    }
    lines.extend(status.versions.iter().map(|it| format!("most machines have {it}")));
    for it in &status.suspects {
        lines.extend(it.versions.iter().map(|versions| format!("{} has {versions}", it.machine)));
    }
    lines.join("\n").trim_end().into()
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    #[test]
    fn a_hung_machine_comes_first_and_a_sound_one_is_left_out() {
        let host = |name: &str, condition| {
            json!({"name": name, "machine": name[..2], "domain": "rack1", "condition": condition,
                   "is_draining": false, "is_cordoned": false})
        };
        let hosts =
            [("m0-0", "training"), ("m1-0", "training"), ("m2-0", "hung"), ("m2-1", "spare")];
        let status = Status {
            hosts: from_value(json!(hosts.map(|(name, condition)| host(name, condition)))).unwrap(),
            suspects: from_value(json!([
                {"machine": "m1", "domain": "rack1", "worst_host": "m1-0", "lateness": 0.15,
                 "late_in": "load", "cost_s": 42.25, "remedy": "no_spare",
                 "evictions": 0, "versions": "driver 575.2"},
                {"machine": "m2", "domain": "rack1", "worst_host": "m2-0", "lateness": 0, "evictions": 2},
            ])).unwrap(),
            evictions: from_value(json!([
                {"number": 1, "after_step": 3, "host": "m2-0", "reason": "it went silent"},
                {"number": 2, "after_step": 9, "host": "m2-0", "reason": "its work did not finish"},
            ])).unwrap(),
            cordons: from_value(json!([
                {"name": "m1", "scope": "machine", "by": "health_check", "reason": "Xid 79", "after_step": 7},
            ])).unwrap(),
            versions: Some("driver 570.1".into()),
            ..Status::default()
        };
        let rows = Vec::from_iter(rows(&status).into_iter().filter(Row::stands_out));
        insta::assert_snapshot!(render(&status, &rows, 3), @r"
        MACHINE  DOMAIN  HOSTS            LATE  IN    COST    REMEDY    EVICTIONS  WORST HOST  ITS LAST EVICTION
        m2       rack1   1 hung, 1 spare  0%                            2          m2-0        its work did not finish
        m1       rack1   1 training       15%   load  42.2 s  no spare  0          m1-0
        and 1 more; --all lists them

        m1 was cordoned by its health check after step 7: Xid 79
        most machines have driver 570.1
        m1 has driver 575.2
        ");
    }
}
