//! The flags of `spareline run`, and the settings that follow from them.

use std::path::PathBuf;

use spareline_net::{Role, Security};
use spareline_protocol::{Refusal, RunSpec, StoredSumsMode};

use crate::{commands::checkpoint::FromStore, machine::HOSTS_MAX, options::Program};

/// Train a PyTorch script on this machine, and restart whatever dies.
///
/// It begins a new run only if the folder does not exist yet, and the store lacks a run of that
/// name. Running it again on the same folder resumes the run, with the settings that it had,
/// unless it is held, has halted or has finished. Ctrl-C
/// finishes the step and saves; a second one stops at once.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  spareline run --groups 3 --spares 1 --dir runs/gpt examples/gpt.py --steps 200
  spareline run --groups 2 --hosts-per-group 2 --dir runs/fsdp examples/gpt_fsdp.py
  spareline status --config runs/gpt/run.toml")]
pub struct Args {
    /// Where the run keeps its log, its checkpoints and its record
    #[arg(long, value_name = "DIR")]
    pub(super) dir: PathBuf,
    /// Tells this run from others in the same store [default: run]
    #[arg(long, value_name = "NAME")]
    run_name: Option<String>,
    /// Data-parallel replicas [default: 2]
    #[arg(long, value_name = "N")]
    groups: Option<u32>,
    /// Processes that hold one replica together, as under FSDP2 [default: 1]
    #[arg(long, value_name = "N")]
    hosts_per_group: Option<u32>,
    /// Processes that wait, with the model built, to take a failed one's place
    /// [default: 0, or 1 beside a lone host]
    #[arg(long, value_name = "N")]
    pub(super) spares: Option<u32>,
    /// Pause below this many groups [default: 2, or 1 in a run of under 3 groups]
    #[arg(long, value_name = "N")]
    min_groups: Option<u32>,
    /// Coordinator processes, when the run is new
    #[arg(long, default_value_t = 3, value_name = "1|3|5")]
    pub(super) coordinators: u8,
    /// Decides the order of the data and each batch's random numbers [default: 0]
    #[arg(long)]
    seed: Option<u64>,
    /// Steps between checkpoints; 0 saves only at the end [default: 100]
    #[arg(long, value_name = "STEPS")]
    checkpoint_every: Option<u64>,
    /// How many of the newest checkpoints the store keeps [default: 2]
    #[arg(long, value_name = "N")]
    keep_last: Option<u32>,
    /// Pin the first checkpoint at or after each multiple of this step; 0 pins none [default: 0]
    #[arg(long, value_name = "STEPS")]
    pin_every: Option<u64>,
    /// Let a run go on that is held, has halted or has finished early, as `spareline resume` does
    #[arg(long)]
    pub(super) resume: bool,
    /// Resume the run with the hyperparameters that the script has now
    #[arg(long)]
    pub(super) new_settings: bool,
    /// Go back to the checkpoint of this step before resuming, as `spareline rewind` does
    #[arg(long, value_name = "STEP")]
    pub(super) rewind_to: Option<u64>,
    /// The durable tier: a folder, or an s3://, gs:// or az:// URL [default: DIR/store]
    #[arg(long, value_name = "URL")]
    store: Option<String>,
    /// Resume the run. If its last job met a step that cannot be replayed, give `spareline roll-back` first
    #[arg(long)]
    pub(super) roll_back: bool,
    /// Store each step's reduced gradient, so that a restore needs no deterministic kernels:
    /// auto, sync, trailing or off [default: auto]
    #[arg(long, value_name = "MODE", value_parser = parse_stored_sums)]
    stored_sums: Option<StoredSumsMode>,
    /// Any other key of [run], as in --set checks.max_grad_norm=50
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Let only the holders of these credentials talk to the run, whichever user they are
    #[arg(long, env = "SPARELINE_CREDENTIALS", value_name = "DIR")]
    pub(super) credentials: Option<PathBuf>,
    #[command(flatten)]
    pub(super) program: Program,
    #[command(flatten)]
    pub(super) from_store: FromStore,
}

fn parse_stored_sums(mode: &str) -> Result<StoredSumsMode, serde_json::Error> {
    serde_json::from_value(mode.into())
}

impl Args {
    pub(super) fn check(&self) -> Result<(), Refusal> {
        self.program.check()?;
        for role in [Role::Coordinator, Role::Host, Role::Operator] {
            Security::from_flags(self.credentials.as_deref(), role, false)?;
        }
        if ![1, 3, 5].contains(&self.coordinators) {
            let cause = format!("--coordinators is {}", self.coordinators);
            return Err(Refusal::new(cause, "choose 1, 3 or 5"));
        }
        Ok(())
    }

    /// `earlier` is the last `--spares` that the run was given. A checkpoint should be on two hosts' disks.
    pub(super) fn spares(&self, spec: &RunSpec, earlier: Option<u32>) -> u32 {
        self.spares.or(earlier).unwrap_or(u32::from(spec.slot_count() == 1))
    }

    pub(super) fn has_min_groups(&self) -> bool {
        self.min_groups.is_some() || crate::config::sets_min_groups(&self.set)
    }

    /// The flags, laid over the settings that the run had or would have by default.
    pub(super) fn spec(
        &self,
        before: RunSpec,
        resized_groups: Option<u32>,
    ) -> Result<RunSpec, Refusal> {
        let spec = RunSpec {
            name: self.run_name.clone().unwrap_or(before.name),
            groups: self.groups.unwrap_or(before.groups),
            hosts_per_group: self.hosts_per_group.unwrap_or(before.hosts_per_group),
            min_groups: self.min_groups.unwrap_or(before.min_groups),
            seed: self.seed.unwrap_or(before.seed),
            checkpoint_every_steps: self.checkpoint_every.unwrap_or(before.checkpoint_every_steps),
            keep_last_checkpoints: self.keep_last.unwrap_or(before.keep_last_checkpoints),
            pin_checkpoint_every_steps: self.pin_every.unwrap_or(before.pin_checkpoint_every_steps),
            store: self.store.clone().or(before.store),
            stored_sums: self.stored_sums.unwrap_or(before.stored_sums),
            ..before
        };
        let spec = self.set.iter().try_fold(spec, |spec, pair| crate::config::set(spec, pair))?;
        let spec = crate::config::with_absolute_store(spec)?;
        spec.validate_resized(resized_groups)?;
        let hosts = spec.slot_count() as u64 + u64::from(self.spares(&spec, None));
        if hosts > HOSTS_MAX {
            let cause = format!("that would start {hosts} training processes on this machine");
            return Err(Refusal::new(cause, "see docs/DEPLOYMENT.md for several machines"));
        }
        Ok(spec)
    }
}
