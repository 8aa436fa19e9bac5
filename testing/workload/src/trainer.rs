//! The loop that takes a host's tasks, and the faults that a drill can ask of it.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::{Bytes, BytesMut};
use parking_lot::RwLock;
use spareline_host::{Cancel, Done, Host, Layout, Next, Options, Purpose, Snapshotter, Task};
use spareline_node::Hooks;
use spareline_protocol::{Chunk, Ending, Model, Part, Refusal, RunSpec, Slot, Step};
use spareline_store::snapshot::{Label, Sink};

use crate::{Slice, kernels::mix, slice::summarize};

const HANG_POLL: Duration = Duration::from_millis(10);
const LEAD_IN_MAX: Duration = Duration::from_millis(250);

/// What is simulated.
#[derive(Clone, Copy, Debug, Default)]
pub struct Workload {
    pub parameters: u64,
    /// How long a part takes, its real arithmetic included.
    pub compute: Duration,
    /// Each host and step takes longer by a uniform draw up to this fraction.
    pub jitter: f64,
    /// How long a host needs before it can compute in a new slot.
    pub warmup: Duration,
}

/// Joins a run as a simulated host, and works on the calling thread until the host ends.
pub fn train(options: Options, workload: Workload) -> anyhow::Result<Ending> {
    let state = Arc::new(State::default());
    let facts = vec![("trainer".into(), "the simulated worker".into())];
    let options = Options { exchange: Some(spareline_all_reduce::over_tcp), ..options };
    let host =
        Host::start(options, Model { parameters: workload.parameters, facts }, state.clone())?;
    let mut trainer = Trainer::new(workload, state, host.hooks().clone(), host.cancel_token());
    loop {
        match host.next_task(Duration::MAX) {
            Next::Task(task) => host.finish(trainer.perform(task)?),
            Next::Idle => {}
            Next::End(ending) => return Ok(ending),
        }
    }
}

#[derive(Default)]
struct State {
    slice: RwLock<Slice>,
}

impl Snapshotter for State {
    fn snapshot(&self, chunk: Chunk, sink: &mut dyn Sink) -> anyhow::Result<Label> {
        self.slice.read().write(chunk, sink)
    }
}

struct Trainer {
    workload: Workload,
    state: Arc<State>,
    hooks: Hooks,
    cancel: Cancel,
    spec: RunSpec,
    /// The slot that the host last had, and since when.
    assigned: Option<(Slot, Instant)>,
    /// The gradients that were handed out. Once the host lets go of one, its memory is used again.
    lent: Vec<Bytes>,
    /// How long the real work of the last part took.
    arithmetic: Option<Duration>,
}

impl Trainer {
    fn new(workload: Workload, state: Arc<State>, hooks: Hooks, cancel: Cancel) -> Self {
        let spec = RunSpec::default();
        Self {
            workload,
            state,
            hooks,
            cancel,
            spec,
            assigned: None,
            lent: Vec::new(),
            arithmetic: None,
        }
    }

    fn perform(&mut self, task: Task) -> anyhow::Result<Done> {
        self.apply_flips();
        let done = match task {
            Task::Prepare { slot, spec, .. } => Done::Prepared(self.prepare(slot, *spec)?),
            Task::Repeat { .. } => Done::Repeated,
            Task::Seed => self.seed()?,
            Task::Install(snapshots) => self.install(&snapshots),
            Task::Digest => Done::Digest(self.state.slice.read().digest()),
            Task::Rendezvous(members) => {
                let waited = self.take_assignment(members.slot).elapsed();
                Done::Rendezvous { after: self.workload.warmup.saturating_sub(waited) }
            }
            Task::Compute { step, part, purpose, members, .. } => {
                self.compute(step, part, purpose, members.slot)
            }
            Task::Apply { sum, .. } => {
                let (before, after) = self.state.slice.write().apply(&sum);
                Done::Applied { before, after }
            }
            Task::Exchange { .. }
            | Task::Gather { .. }
            | Task::Connect(_)
            | Task::Send { .. }
            | Task::Receive(_) => {
                unreachable!("the layout does not ask for it")
            }
        };
        while self.hooks.switches().hang && !self.cancel.is_final() {
            std::thread::sleep(HANG_POLL);
        }
        Ok(done)
    }

    fn prepare(&mut self, slot: Slot, spec: RunSpec) -> Result<Layout, Refusal> {
        if spec.global_batch == spareline_protocol::GlobalBatch::Balanced {
            return Err(Refusal::new(
                "global_batch is \"balanced\", but the simulated workload has no micro-batches",
                "set it to \"constant\"",
            ));
        }
        self.take_assignment(slot);
        self.lent.clear();
        let mut slice = self.state.slice.write();
        // The old slice goes first, so that there are never two.
        *slice = Slice::default();
        *slice = Slice::new(spec.seed, self.workload.parameters, slot.rank, spec.hosts_per_group)?;
        self.spec = spec;
        Ok(Layout {
            summed_bytes: slice.gradient_bytes(),
            state_bytes: 3 * slice.gradient_bytes() as u64,
            chunks_max: u32::try_from(slice.len()).unwrap_or(u32::MAX).max(1),
            ..Layout::default()
        })
    }

    /// Returns since when the host has had this slot.
    fn take_assignment(&mut self, slot: Slot) -> Instant {
        self.assigned.take_if(|(had, _)| *had != slot);
        self.assigned.get_or_insert_with(|| (slot, Instant::now())).1
    }

    fn seed(&self) -> anyhow::Result<Done> {
        match &self.spec.origin {
            Some(origin) => self.state.slice.write().start_from(origin)?,
            None => self.state.slice.write().seed(),
        }
        Ok(Done::Changed)
    }

    fn install(&self, snapshots: &[Bytes]) -> Done {
        let mut slice = self.state.slice.write();
        match snapshots.iter().try_for_each(|snapshot| slice.install(snapshot).map(drop)) {
            Ok(()) => Done::Changed,
            Err(error) => {
                tracing::warn!("cannot install a snapshot: {error:#}");
                Done::Failed
            }
        }
    }

    fn compute(&mut self, step: Step, part: Part, purpose: Purpose, slot: Slot) -> Done {
        let is_bad = !matches!(purpose, Purpose::Control(_))
            && self.hooks.is_bad(part, (purpose == Purpose::Train).then_some(step));
        let started = Instant::now();
        let pace = self.pace(step, slot);
        // Simulated hosts share cores, which accelerators do not. If all began their arithmetic at
        // once, they would delay the hosts that have yet to apply the last step.
        let slack = self.arithmetic.map_or(Duration::ZERO, |last| pace.saturating_sub(last * 8));
        self.cancel.sleep((slack / 8).min(LEAD_IN_MAX) * (1 + slot.group.0 % 4));
        let began = Instant::now();
        let mut gradient = self.gradient_buffer();
        let mut found = self.state.slice.read().compute(part, &mut gradient);
        self.arithmetic = Some(began.elapsed());
        let is_cancelled = self.cancel.sleep(pace.saturating_sub(started.elapsed()));
        if self.apply_flips() {
            // Damage during the computation reaches the gradient, as it would on an accelerator.
            found = self.state.slice.read().compute(part, &mut gradient);
        }
        if let Some(factor) = self.hooks.switches().miscompute {
            for word in gradient.as_chunks_mut().0 {
                *word = (f32::from_le_bytes(*word) * factor as f32).to_le_bytes();
            }
            found.summary = summarize(&gradient);
        }
        if (is_bad || self.hooks.switches().nan)
            && let Some(first) = gradient.first_chunk_mut()
        {
            *first = f32::NAN.to_le_bytes();
            found.summary = summarize(&gradient);
        }
        let gradient = gradient.freeze();
        self.lent.push(gradient.clone());
        if is_cancelled {
            return Done::Failed;
        }
        Done::Computed {
            gradient,
            summary: found.summary,
            digest: found.digest,
            loss: found.loss,
            stop_asked_in: None,
            is_last_batch: false,
        }
    }

    /// How long this host takes for a part of this step. The run's seed fixes the draw.
    fn pace(&self, step: Step, slot: Slot) -> Duration {
        let keys = [slot.group.0, slot.rank.0, step.0 as u32];
        let draw = keys.into_iter().fold(mix(!self.spec.seed as u32), |x, key| mix(x ^ mix(key)));
        let jitter = self.workload.jitter * f64::from(draw) / f64::from(u32::MAX);
        let factor = (1.0 + jitter) * self.hooks.switches().slow.unwrap_or(1.0);
        Duration::try_from_secs_f64(self.workload.compute.as_secs_f64() * factor)
            .unwrap_or(Duration::MAX)
    }

    /// Fresh memory costs a page fault for every thousand parameters.
    fn gradient_buffer(&mut self) -> BytesMut {
        let returned = self.lent.extract_if(.., |gradient| gradient.is_unique()).last();
        let reused = returned.and_then(|gradient| gradient.try_into_mut().ok());
        reused.unwrap_or_else(|| BytesMut::zeroed(self.state.slice.read().gradient_bytes()))
    }

    /// Applies the bit flips that the drill has asked for, and returns whether there were any.
    fn apply_flips(&self) -> bool {
        let flips = std::iter::from_fn(|| self.hooks.take_flip());
        flips.map(|choice| self.state.slice.write().flip(choice)).count() > 0
    }
}

#[cfg(test)]
mod tests {
    use spareline_host::GroupMembers;
    use spareline_protocol::{GroupId, Rank};

    use super::*;

    fn slot(group: u32) -> Slot {
        Slot { group: GroupId(group), rank: Rank(0) }
    }

    fn prepared(workload: Workload) -> Trainer {
        let mut trainer =
            Trainer::new(workload, Arc::default(), Hooks::default(), Cancel::default());
        trainer.prepare(slot(0), RunSpec::default()).unwrap();
        trainer
    }

    #[test]
    fn jitter_is_uniform_and_repeatable() {
        let compute = Duration::from_secs(1);
        let trainer = prepared(Workload { compute, jitter: 0.5, ..Workload::default() });
        let pace = |n: u32| trainer.pace(Step((n / 40).into()), slot(n % 40)).as_secs_f64();
        assert!((0..4000).map(pace).all(|seconds| (1.0..=1.5).contains(&seconds)));
        assert!(((0..4000).map(pace).sum::<f64>() / 4000.0 - 1.25).abs() < 0.01);
        assert_eq!(pace(77), pace(77));
    }

    #[test]
    fn warming_up_starts_over_only_in_a_new_slot() {
        let mut trainer = prepared(Workload::default());
        let since = trainer.take_assignment(slot(0));
        assert_eq!(trainer.take_assignment(slot(0)), since);
        assert_ne!(trainer.take_assignment(slot(1)), since);
    }

    #[test]
    fn a_gradient_is_overwritten_only_once_the_host_has_let_go_of_it() {
        let mut trainer = prepared(Workload { parameters: 100, ..Workload::default() });
        let mut compute = || {
            let members = GroupMembers { slot: slot(0), version: 1, peers: Vec::new() };
            let part = Part { group: GroupId(0), batch: 0, dealt: None, pieces: 0 };
            match trainer
                .perform(Task::Compute {
                    step: Step(1),
                    unused_steps: 0,
                    part,
                    pieces: Vec::new(),
                    stream_resizes: Vec::new(),
                    purpose: Purpose::Train,
                    is_compared: false,
                    members,
                })
                .unwrap()
            {
                Done::Computed { gradient, .. } => gradient,
                other => panic!("{other:?}"),
            }
        };
        let first = compute();
        let (address, queued) = (first.as_ptr(), first.slice(4..8));
        drop(first);
        let second = compute();
        assert_ne!(second.as_ptr(), address);
        drop(queued);
        assert_eq!(compute().as_ptr(), address);
    }
}
