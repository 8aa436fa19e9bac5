//! The report as one self-contained page.

use std::fmt::{self, Display, Formatter};

use super::{
    charts::Charts,
    findings::Report,
    format::{Escaped, median_and_worst, or_dash, percent, seconds},
};
use crate::{
    checks::{Check, Verdict},
    incidents::Incident,
};

const NAMES_SHOWN_MAX: usize = 3;
const EVICTIONS_SHOWN_MAX: usize = 20;

pub struct Page<'a>(pub &'a Report);

impl Display for Page<'_> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let report = self.0;
        writeln!(
            f,
            "<!doctype html><html lang=en><meta charset=utf-8>\
             <meta name=viewport content='width=device-width, initial-scale=1'>\
             <title>{} · Spareline audit</title><style>{}</style><main>",
            Escaped(report.title()),
            include_str!("style.css"),
        )?;
        header(f, report)?;
        tiles(f, report)?;
        promises(f, report)?;
        if report.timeline.duration_s() > 0.0 {
            write!(f, "<section>{}</section>", Charts::new(report))?;
        }
        if !report.incidents.is_empty() {
            incidents(f, report)?;
            fault_kinds(f, report)?;
        }
        remarks(f, report)?;
        writeln!(f, "</main></html>")
    }
}

fn header(f: &mut Formatter, report: &Report) -> fmt::Result {
    let (run, figures) = (&report.run, &report.figures);
    let (class, word) = if report.passed { ("held", "Passed") } else { ("broken", "Failed") };
    writeln!(
        f,
        "<header><div><p class=brand>Spareline audit</p><h1>{}</h1>\
         <p class=muted>{} groups × {} ranks, quorum {} · {} steps in {} · {} faults</p></div>\
         <span class='verdict {class}'>{word}</span></header>",
        Escaped(report.title()),
        run.groups,
        run.ranks,
        run.min_groups,
        figures.steps,
        seconds(figures.duration_s),
        report.incidents.len(),
    )?;
    let missed = report.expectations.iter().filter(|it| !it.met).map(|it| it.sentence());
    for failure in report.failures.iter().cloned().chain(missed) {
        writeln!(f, "<p class=alert>{}</p>", Escaped(&failure))?;
    }
    Ok(())
}

fn tiles(f: &mut Formatter, report: &Report) -> fmt::Result {
    let figures = &report.figures;
    let (ideal, gap) = (or_dash(figures.ideal_step_s, seconds), seconds(figures.median_gap_s));
    let in_store = or_dash(figures.checkpoint_age.store, |age| age.to_string());
    let resyncs =
        format!("{} resyncs, {:.1} MB", figures.resyncs, figures.resync_bytes as f64 / 1e6);
    let at_end = format!("{} / {}", figures.groups_at_end, report.run.groups);
    let evictions = format!("{} unexplained evictions", report.unexplained_evictions.len());
    let tiles = [
        ("Goodput", or_dash(figures.goodput, percent), format!("ideal step {ideal}")),
        ("Longest stall", seconds(figures.longest_stall_s), format!("median step {gap}")),
        ("Restores", figures.restores.to_string(), resyncs),
        ("Groups at the end", at_end, evictions),
        (
            "Checkpoint age",
            figures.checkpoint_age.disks.to_string(),
            format!("steps; {in_store} in the store"),
        ),
        ("Refused", figures.rejected.to_string(), "stale parts and votes".to_owned()),
    ];
    write!(f, "<div class=tiles>")?;
    for (name, value, detail) in tiles {
        writeln!(f, "<div><span>{name}</span><b>{value}</b><small>{detail}</small></div>")?;
    }
    writeln!(f, "</div>")
}

fn promises(f: &mut Formatter, report: &Report) -> fmt::Result {
    write!(f, "<section><h2>Promises</h2>")?;
    for promise in &report.promises {
        let word = promise.verdict.word();
        let open = if promise.verdict == Verdict::Broken { " open" } else { "" };
        let made = promise.checks.iter().filter(|check| check.skipped.is_none()).count();
        write!(
            f,
            "<details{open}><summary><span class='pill {word}'>{word}</span><span>{}</span>\
             <small>{made} of {} checks made</small></summary><ul>",
            promise.statement,
            promise.checks.len(),
        )?;
        promise.checks.iter().try_for_each(|it| check(f, it))?;
        writeln!(f, "</ul></details>")?;
    }
    writeln!(f, "</section>")
}

fn check(f: &mut Formatter, check: &Check) -> fmt::Result {
    let (class, outcome) = match (check.breaches, check.skipped) {
        (0, Some(why)) => ("muted", format!("skipped: {why}")),
        (0, None) => ("", format!("{} examined", check.examined)),
        (breaches, _) => ("bad", format!("{breaches} of {} failed", check.examined)),
    };
    write!(f, "<li class='{class}'>{} <small>{outcome}</small>", check.name)?;
    check.first_breaches.iter().try_for_each(|breach| write!(f, "<code>{}</code>", Escaped(breach)))
}

fn incidents(f: &mut Formatter, report: &Report) -> fmt::Result {
    writeln!(
        f,
        "<section><h2>Incidents</h2><p class=muted>Lost time is the whole cluster's: the stall, \
         and the struck groups' share of the steps that they missed.</p><table><tr><th><th class=n>At\
         <th>Fault<th>Struck<th class=n>For<th>Response<th class=n>Stall<th class=n>Lost\
         <th class=n>Full strength"
    )?;
    for (number, incident) in (1..).zip(&report.incidents) {
        let restore = incident.restored_to.map(|step| format!("restored step {step}"));
        let back = match incident.full_strength_s {
            None if !incident.groups.is_empty() => "never".to_owned(),
            back_s => or_dash(back_s, seconds),
        };
        writeln!(
            f,
            "<tr><td><span class=number>{number}</span><td class=n>{:.1} s<td>{}<td>{}<td class=n>{}\
             <td class=muted>{}<td class=n>{}<td class=n>{}<td class=n>{back}",
            incident.at_s,
            Escaped(&incident.kind),
            Escaped(&struck(incident)),
            or_dash(incident.lasted_s, seconds),
            Escaped(restore.as_ref().or(incident.diagnosis.as_ref()).map_or("", String::as_str)),
            seconds(incident.stall_s),
            seconds(incident.lost_s),
        )?;
    }
    writeln!(f, "</table></section>")
}

fn struck(incident: &Incident) -> String {
    let names = if incident.slots.is_empty() { &incident.nodes } else { &incident.slots };
    if names.len() > NAMES_SHOWN_MAX {
        format!("{} and {} more", names[0], names.len() - 1)
    } else {
        names.join(", ")
    }
}

fn fault_kinds(f: &mut Formatter, report: &Report) -> fmt::Result {
    writeln!(
        f,
        "<section><h2>Cost by kind of fault</h2><p class=muted>Median / worst.</p><table>\
         <tr><th>Fault<th class=n>Count<th class=n>Stall<th class=n>Lost<th class=n>Full strength"
    )?;
    for row in &report.fault_kinds {
        write!(f, "<tr><td>{}<td class=n>{}", Escaped(&row.kind), row.count)?;
        for spread in [row.stall_s, row.lost_s, row.full_strength_s] {
            write!(f, "<td class=n>{}", median_and_worst(spread))?;
        }
    }
    writeln!(f, "</table></section>")
}

fn remarks(f: &mut Formatter, report: &Report) -> fmt::Result {
    let expectations = report.expectations.iter().map(|it| match it.met {
        true => ("held", "met", it.sentence()),
        false => ("broken", "missed", it.sentence()),
    });
    let launch = report.figures.first_commit_s.map(seconds);
    let launch = launch.map(|after| format!("the first commit came {after} after launch"));
    let evictions = report.unexplained_evictions.iter().take(EVICTIONS_SHOWN_MAX);
    let notes =
        launch.into_iter().chain(report.notes.clone()).chain(evictions.map(|it| it.sentence()));
    let remarks: Vec<_> =
        expectations.chain(notes.map(|note| ("unchecked", "note", note))).collect();
    if remarks.is_empty() {
        return Ok(());
    }
    write!(f, "<section><h2>Expectations and notes</h2>")?;
    for (class, word, remark) in remarks {
        writeln!(
            f,
            "<p class=remark><span class='pill {class}'>{word}</span>{}",
            Escaped(&remark)
        )?;
    }
    writeln!(f, "</section>")
}
