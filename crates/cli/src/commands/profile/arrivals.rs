//! The tables of a launch or a recovery.

use spareline_coordinator::status::{ArrivalProfile, ArrivalProfiles};
use spareline_protocol::Refusal;

use crate::table;

/// The launch, or else the recovery that lies so far back.
pub fn choose(all: ArrivalProfiles, back: Option<u32>) -> Result<ArrivalProfile, Refusal> {
    let hint = "a leader knows only of those that have ended while it led; `spareline status` \
                shows what the run is doing";
    let Some(back) = back else {
        return all.launch.ok_or(Refusal::new("the leading coordinator has seen no launch", hint));
    };
    let cause = match all.recoveries.len() {
        0 => "the leading coordinator has seen no recovery".into(),
        count => format!("the leading coordinator knows of no recovery before the latest {count}"),
    };
    all.recoveries.into_iter().nth_back(back as usize - 1).ok_or(Refusal::new(cause, hint))
}

pub fn headline(it: &ArrivalProfile, is_launch: bool) -> String {
    let what = if is_launch { "the launch" } else { "the recovery" };
    let groups = match &it.groups[..] {
        [one] => one.to_string(),
        all => format!("{} groups", all.len()),
    };
    format!("{what} of {groups}, up to step {}", it.step)
}

pub fn stages(it: &ArrivalProfile, unit: fn(f64) -> String) -> Vec<String> {
    let rows = it
        .stages
        .iter()
        .map(|row| [row.label.clone(), unit(row.half_s), unit(row.p90_s), unit(row.last_s)]);
    table::lines(["FINISHED BY", "HALF", "90%", "LAST"], rows)
}

pub fn last(it: &ArrivalProfile, unit: fn(f64) -> String) -> Vec<String> {
    let last = it.last.clone();
    let row = [last.host, last.machine, last.slow_in, unit(last.took_s)];
    table::lines(["LAST HOST", "MACHINE", "SLOW IN", "TIME"], std::iter::once(row))
}
