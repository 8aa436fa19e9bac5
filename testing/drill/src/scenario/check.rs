//! Reads a scenario, and refuses one that cannot run as written. An error names the line.

use std::{fs, ops::RangeInclusive, path::Path};

use spareline_protocol::Refusal;
use toml::de::DeTable;

use super::{Action, Cluster, Disk, Fault, Scenario, Target};

const SEE_THE_DOCS: &str = "docs/DRILLS.md describes the format";
/// A year. It keeps every sum of times within what a clock can hold.
const SECONDS_MAX: f64 = 365.0 * 86_400.0;
const DRAWS_MAX: f64 = 100_000.0;
const COORDINATORS_MAX: u32 = 9;
const HOSTS_MAX: u64 = 16_384;

struct Source<'a> {
    text: &'a str,
    file: &'a str,
}

impl Scenario {
    /// Reads and checks a file. Every error wraps a [`Refusal`].
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let text = fs::read_to_string(path).map_err(|error| {
            Refusal::new(
                format!("cannot read the scenario {}: {error}", path.display()),
                "pass a TOML file, such as scenarios/one-group.toml",
            )
        })?;
        Self::parse(&text, &path.file_name().unwrap_or_default().to_string_lossy())
    }

    /// Checks the text of a scenario. `file` names it in errors.
    pub fn parse(text: &str, file: &str) -> anyhow::Result<Self> {
        let source = Source { text, file };
        let mut scenario: Self = toml::from_str(text).map_err(|error| source.malformed(&error))?;
        if scenario.name.is_empty() {
            scenario.name = file.trim_end_matches(".toml").to_owned();
        }
        scenario.text = text.to_owned();
        source.check(&scenario)?;
        Ok(scenario)
    }
}

impl Source<'_> {
    fn malformed(&self, error: &toml::de::Error) -> anyhow::Error {
        let place = self.place(error.span().map(|span| span.start));
        let hint = match nearest_word(error.message()) {
            Some(word) => format!("did you mean `{word}`?"),
            None => SEE_THE_DOCS.to_owned(),
        };
        let refusal = Refusal::new(error.message().trim_end(), hint);
        anyhow::Error::new(refusal).context(format!("cannot make sense of {place}"))
    }

    fn check(&self, scenario: &Scenario) -> anyhow::Result<()> {
        use anyhow::Context;

        self.check_cluster(scenario)
            .and_then(|()| check_run(scenario))
            .context("this run could never start")?;
        for (table, faults) in [("fault", &scenario.faults), ("storm", &scenario.storms)] {
            for (nth, fault) in faults.iter().enumerate() {
                let timing = if table == "fault" { check_fault_time } else { check_storm_time };
                timing(fault, scenario.run.seconds)
                    .and_then(|()| check_options(fault))
                    .and_then(|()| check_targets(fault, scenario))
                    .with_context(|| {
                        format!("the {table} at {} cannot strike", self.place_of_table(table, nth))
                    })?;
            }
        }
        Ok(())
    }

    fn check_cluster(&self, scenario: &Scenario) -> Result<(), Refusal> {
        let Cluster { coordinators, groups, min_groups, .. } = scenario.cluster;
        require(groups == 0 || min_groups <= groups, || {
            let place = self.place_of_key("cluster", "groups");
            Refusal::new(
                format!("min_groups is {min_groups}, but {place} has groups = {groups}"),
                format!("lower min_groups to {groups} or less, or add groups"),
            )
        })?;
        scenario.spec().validate()?;
        require((1..=COORDINATORS_MAX).contains(&coordinators), || {
            let place = self.place_of_key("cluster", "coordinators");
            let hint = format!("use 1 to {COORDINATORS_MAX}; 3 survive the loss of one, 5 of two");
            Refusal::new(format!("{place} has coordinators = {coordinators}"), hint)
        })?;
        let hosts = scenario.cluster.hosts();
        require(hosts <= HOSTS_MAX, || {
            Refusal::new(
                format!("it has {hosts} hosts, and each is a process on this machine"),
                format!("stay within {HOSTS_MAX}; `spareline plan` projects larger clusters"),
            )
        })
    }

    fn place_of_key(&self, table: &str, key: &str) -> String {
        let start = |root: DeTable| Some(root.get(table)?.get_ref().get(key)?.span().start);
        self.place(DeTable::parse(self.text).ok().and_then(|root| start(root.into_inner())))
    }

    fn place_of_table(&self, table: &str, nth: usize) -> String {
        let start = |root: DeTable| Some(root.get(table)?.get_ref().get(nth)?.span().start);
        self.place(DeTable::parse(self.text).ok().and_then(|root| start(root.into_inner())))
    }

    fn place(&self, offset: Option<usize>) -> String {
        let Some(offset) = offset else { return self.file.to_owned() };
        let line = self.text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1;
        format!("{} line {line}", self.file)
    }
}

/// In "unknown field `a`, expected one of `b`, `c`", the choice that is a likely spelling of `a`.
fn nearest_word(message: &str) -> Option<&str> {
    let mut words = message.strip_prefix("unknown ")?.split('`').skip(1).step_by(2);
    let unknown = words.next()?;
    let scored = words.map(|word| (strsim::jaro_winkler(unknown, word), word));
    scored
        .filter(|(score, _)| *score > 0.8)
        .max_by(|a, b| a.0.total_cmp(&b.0))
        .map(|(_, word)| word)
}

fn require(holds: bool, refusal: impl FnOnce() -> Refusal) -> Result<(), Refusal> {
    if holds { Ok(()) } else { Err(refusal()) }
}

fn within(key: &str, value: Option<f64>, range: RangeInclusive<f64>) -> Result<(), Refusal> {
    let Some(value) = value else { return Ok(()) };
    require(range.contains(&value), || {
        let hint = format!("set {key} between {} and {}", range.start(), range.end());
        Refusal::new(format!("{key} is {value}"), hint)
    })
}

fn needed(key: &str, value: Option<f64>, hint: &str) -> Result<f64, Refusal> {
    value.ok_or_else(|| Refusal::new(format!("it has no {key}"), hint))
}

fn check_run(scenario: &Scenario) -> Result<(), Refusal> {
    let Scenario { cluster, model, step, run, expect, .. } = scenario;
    within("parameters", Some(model.parameters as f64), 1.0..=f64::from(u32::MAX))?;
    within("compute_ms", Some(step.compute_ms), 0.0..=3_600_000.0)?;
    within("jitter", Some(step.jitter), 0.0..=100.0)?;
    within("spare_warmup_s", Some(cluster.spare_warmup_s), 0.0..=SECONDS_MAX)?;
    require(run.seconds.is_some() != run.steps.is_some(), || {
        Refusal::new("[run] must say how long it lasts, once", "give either seconds or steps")
    })?;
    within("seconds", run.seconds, 0.001..=SECONDS_MAX)?;
    within("steps", run.steps.map(|steps| steps as f64), 1.0..=1e12)?;
    within("longest_stall_s", expect.longest_stall_s, 0.0..=SECONDS_MAX)?;
    within("goodput", expect.goodput, 0.0..=f64::from(u32::MAX))
}

fn check_fault_time(fault: &Fault, seconds: Option<f64>) -> Result<(), Refusal> {
    let of_storms = [fault.from_s, fault.to_s, fault.mean_gap_s, fault.skew];
    require(of_storms.iter().all(Option::is_none), || {
        Refusal::new(
            "from_s, to_s, mean_gap_s and skew are keys of a storm",
            "make it a [[storm]], or remove them",
        )
    })?;
    let at_s = needed("at_s", fault.at_s, "say when it strikes, as in at_s = 10")?;
    check_start("at_s", at_s, seconds)
}

fn check_storm_time(storm: &Fault, seconds: Option<f64>) -> Result<(), Refusal> {
    require(storm.at_s.is_none(), || {
        Refusal::new("a storm has no at_s", "give from_s and to_s, or make it a [[fault]]")
    })?;
    let hint = "a storm needs to_s and mean_gap_s";
    let (from_s, to_s) = (storm.from_s.unwrap_or(0.0), needed("to_s", storm.to_s, hint)?);
    let mean_gap_s = needed("mean_gap_s", storm.mean_gap_s, hint)?;
    check_start("from_s", from_s, seconds)?;
    within("to_s", Some(to_s), from_s..=SECONDS_MAX)?;
    let lasts_s = to_s.min(seconds.unwrap_or(to_s)) - from_s;
    within("mean_gap_s", Some(mean_gap_s), (lasts_s / DRAWS_MAX).max(0.001)..=SECONDS_MAX)?;
    within("skew", storm.skew, 0.0..=20.0)
}

fn check_start(key: &str, start_s: f64, seconds: Option<f64>) -> Result<(), Refusal> {
    within(key, Some(start_s), 0.0..=SECONDS_MAX)?;
    let seconds = seconds.unwrap_or(SECONDS_MAX);
    require(start_s <= seconds, || {
        Refusal::new(
            format!("{key} is {start_s}, but the run ends after {seconds} seconds"),
            format!("lower {key}, or make the run longer"),
        )
    })
}

fn check_options(fault: &Fault) -> Result<(), Refusal> {
    let action = fault.action;
    let options = [
        ("disk", fault.disk.is_some(), Action::Kill),
        ("factor", fault.factor.is_some() && action != Action::Miscompute, Action::Slow),
        ("from", !fault.from.is_empty(), Action::Isolate),
        ("one_way", fault.one_way.is_some(), Action::Isolate),
    ];
    for (key, is_given, owner) in options {
        require(!is_given || action == owner, || {
            let cause = format!("{key} goes with do = \"{owner}\", not \"{action}\"");
            Refusal::new(cause, format!("remove {key}"))
        })?;
    }
    require(fault.disk_age_s.is_none() || fault.disk == Some(Disk::Old), || {
        Refusal::new("disk_age_s goes with disk = \"old\"", "add that, or remove disk_age_s")
    })?;
    require(fault.for_s.is_none() || action.can_be_undone(), || {
        Refusal::new(format!("nothing undoes a \"{action}\""), "remove for_s")
    })?;
    if action == Action::Slow {
        needed("factor", fault.factor, "say how many times as long it takes, as in factor = 5")?;
        within("factor", fault.factor, 0.001..=1e6)?;
    } else if action == Action::Miscompute {
        needed("factor", fault.factor, "say by how much it is off, as in factor = 1000")?;
        within("factor", fault.factor, -1e30..=1e30)?;
    }
    within("for_s", fault.for_s, 0.0..=SECONDS_MAX)?;
    within("disk_age_s", fault.disk_age_s, 0.0..=SECONDS_MAX)
}

fn check_targets(fault: &Fault, scenario: &Scenario) -> Result<(), Refusal> {
    let action = fault.action;
    require(fault.targets.is_empty() == (action == Action::StoreDown), || match action {
        Action::StoreDown => Refusal::new("the store is down for everyone", "remove target"),
        _ => Refusal::new("it has no target", "say whom it strikes, as in target = \"g0r0\""),
    })?;
    for &target in &fault.targets {
        require(target.can_be_host() || action.can_strike_coordinators(), || {
            let cause = format!("\"{action}\" happens to hosts, and {target} is not one");
            Refusal::new(cause, "aim at a host, or choose another fault")
        })?;
    }
    fault.targets.iter().chain(&fault.from).try_for_each(|&target| check_exists(target, scenario))
}

fn check_exists(target: Target, scenario: &Scenario) -> Result<(), Refusal> {
    let cluster = &scenario.cluster;
    let below = |number: u32, count: u32, what: &str| {
        require(number < count, || {
            let (letter, last) = (&what[..1], count - 1);
            let hint = format!("its {what} are {letter}0 to {letter}{last}");
            Refusal::new(format!("this cluster has no {target}"), hint)
        })
    };
    match target {
        Target::Slot(slot) => below(slot.group.0, cluster.groups, "groups")
            .and_then(|()| below(slot.rank.0, cluster.hosts_per_group, "ranks")),
        Target::Group(group) => below(group.0, cluster.groups, "groups"),
        Target::Lane(rank) => below(rank.0, cluster.hosts_per_group, "ranks"),
        Target::Domain(number) => below(number, cluster.domains(), "domains"),
        Target::Coordinator(number) => below(number, cluster.coordinators, "coordinators"),
        Target::Follower => require(cluster.coordinators > 1, || {
            Refusal::new("a single coordinator has no follower", "set coordinators = 3")
        }),
        Target::AnySpare => require(cluster.spares_per_domain > 0, || {
            Refusal::new("this cluster has no spares", "set spares_per_domain to 1 or more")
        }),
        _ => Ok(()),
    }
}
