use std::{
    io::{self, Write},
    time::Duration,
};

use anyhow::bail;
use indicatif::ProgressBar;
use spareline_coordinator::{
    admin::Client,
    status::{Detail, Status, TierStatus},
};
use spareline_protocol::{Command, PlanChange, PlanEvent, PlanEventKind, Refusal, Step};
use tokio::time::{Instant, sleep};

use super::{Depth, confirm_store, may_be_unchecked};
use crate::{exit::Exit, options};

const POLL_GAP: Duration = Duration::from_millis(100);

/// Save a checkpoint of a live run now, wait until it is complete, and print its step
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  spareline checkpoint save --config run.toml
  spareline checkpoint save --config run.toml --durable --timeout-s 3600")]
pub struct Args {
    #[command(flatten)]
    cluster: options::Cluster,
    /// Wait until the store has it too
    #[arg(long)]
    durable: bool,
    /// If no host can read the store's copy, compare its files' sizes, and read only changed ones here
    #[arg(long, requires = "durable")]
    sizes_only: bool,
    /// Stop waiting after this long. The save goes on
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    timeout_s: u32,
}

pub async fn run(args: Args) -> anyhow::Result<Exit> {
    let client = args.cluster.client()?;
    // A coordinator that is cut off may be any number of steps behind.
    let status = client.current_status(Detail::Hosts).await?;
    if args.durable && status.checkpoints.store.is_none() {
        bail!(Refusal::new("the run has no store", "leave out --durable"));
    }
    if status.step == Step(0) {
        bail!(Refusal::new("no step has committed yet", "wait until the run is training"));
    }
    let spinner = ProgressBar::new_spinner();
    let saved = wait(&client, &args, status.step, &spinner).await;
    spinner.finish_and_clear();
    let saved = saved?;
    client.command(Command::Plan(PlanChange::ConfirmSave(saved))).await?;
    if args.durable {
        let after = client.status(Detail::Summary).await?;
        if may_be_unchecked(&status, &after) {
            let depth = if args.sizes_only { Depth::Sizes } else { Depth::Bytes };
            confirm_store(&args.cluster, &after, depth).await?;
        }
    }
    writeln!(io::stdout(), "{saved}")?;
    Ok(Exit::Success)
}

async fn wait(
    client: &Client,
    args: &Args,
    wanted: Step,
    spinner: &ProgressBar,
) -> anyhow::Result<Step> {
    let deadline = Instant::now() + Duration::from_secs(args.timeout_s.into());
    let mut asked_in_term = None;
    loop {
        let Status { checkpoints, term, current, warnings, summary, plan_events, .. } =
            client.status(Detail::Summary).await?;
        check_not_abandoned(wanted, &plan_events)?;
        let saved = |tier| saved_step(tier, wanted, current);
        // The log's word is not enough, because disks may have been lost or the store emptied since.
        let has_looked = current && asked_in_term == Some(term);
        let on_disks =
            saved(checkpoints.disks).filter(|it| has_looked && !checkpoints.fragile.contains(it));
        let is_confirmed = has_looked && !checkpoints.is_confirming_store;
        let in_store = checkpoints.store.and_then(saved).filter(|_| is_confirmed);
        if let Some(step) = if args.durable { in_store } else { on_disks.max(in_store) } {
            return Ok(step);
        }
        // A new leader does not know of the request, so it is repeated in each term.
        if current && asked_in_term.replace(term) != Some(term) {
            client.command(Command::Save).await?;
        }
        let doing = if on_disks.is_some() { "uploading to the store" } else { "saving to disks" };
        let why = warnings.first().unwrap_or(&summary);
        if Instant::now() >= deadline {
            let hint = "`spareline status` shows what is in the way; --timeout-s waits longer";
            bail!("still {doing} after {} s: {why}\n\nhint: {hint}", args.timeout_s);
        }
        spinner.set_message(format!("{doing} ({why})"));
        sleep(POLL_GAP).await;
    }
}

/// Fails if the run has gone back behind this step since, because no later checkpoint then has it.
fn check_not_abandoned(wanted: Step, events: &[PlanEvent]) -> anyhow::Result<()> {
    for event in events.iter().filter(|it| it.step > wanted) {
        if let PlanEventKind::RewoundTo(to) | PlanEventKind::RolledBackTo(to) = event.kind
            && to < wanted
        {
            bail!(
                "the run went back to step {to} before step {wanted} was saved\n\nhint: save again"
            );
        }
    }
    Ok(())
}

/// The tier's newest checkpoint, if it has the state of step `wanted` or a later one.
fn saved_step(tier: TierStatus, wanted: Step, is_current: bool) -> Option<Step> {
    // A run that has just been rewound has the state of an earlier checkpoint. To a coordinator that
    // is cut off, any checkpoint may seem to be of the latest state.
    tier.step.filter(|&step| step >= wanted || is_current && tier.age_steps == 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_save_fails_if_its_step_is_abandoned_while_it_waits() {
        for kind in [PlanEventKind::RewoundTo, PlanEventKind::RolledBackTo] {
            let events = [PlanEvent { step: Step(20), kind: kind(Step(10)) }];
            let stands = [10, 11, 19, 20].map(|it| check_not_abandoned(Step(it), &events).is_ok());
            assert_eq!(stands, [true, false, false, true]);
        }
    }

    #[test]
    fn only_a_leader_can_say_that_an_earlier_checkpoint_has_the_latest_state() {
        let tier = || TierStatus { step: Some(Step(12)), age_steps: 0 };
        assert_eq!(saved_step(tier(), Step(62), true), Some(Step(12)));
        assert_eq!(saved_step(tier(), Step(62), false), None);
        assert_eq!(saved_step(tier(), Step(12), false), Some(Step(12)));
    }
}
