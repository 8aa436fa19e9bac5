//! A [`spareline_host::Host`] for a trainer that is written in Python.

use std::{
    collections::BTreeMap, fmt::Display, os::fd::RawFd, path::PathBuf, str::FromStr, sync::Arc,
    time::Duration,
};

use anyhow::Context;
use parking_lot::Mutex;
use pyo3::{IntoPyObjectExt, exceptions::PyValueError, prelude::*};
use spareline_host::{
    self as host, Cancel, Next, Progress, Rosters, ScriptPhase, Snapshotter, Turn,
};
use spareline_protocol::{
    Chunk, Digest, Ending, EvaluationAnswer, EvaluationId, EvaluationRequest, Figures, Generation,
    HostJob, Model, Peer, PlacementHint, Refusal, Script, Step, Trait, VerdictRequest,
};
use spareline_store::snapshot::{Label, Sink};

use super::{
    failure,
    memory::Memory,
    peer,
    roster::Roster,
    snapshot::View,
    task::{Assignment, Done, Task},
};

/// How long Ctrl-C may go unnoticed.
const SIGNAL_POLL: Duration = Duration::from_millis(50);

#[pyclass(frozen, module = "spareline._native")]
pub struct Options(host::Options);

#[pymethods]
impl Options {
    #[new]
    #[expect(clippy::too_many_arguments, reason = "Python passes them by keyword")]
    fn new(
        coordinators: Vec<String>,
        name: String,
        domain: String,
        zone: String,
        machine: String,
        machine_hosts: Option<&str>,
        dir: PathBuf,
        run: Option<String>,
        slot: Option<&str>,
        listen: Option<&str>,
        advertise: Option<&str>,
        history: Option<PathBuf>,
        credentials: Option<PathBuf>,
        insecure_network: bool,
        versions: Option<String>,
    ) -> PyResult<Self> {
        let placement_hint = match slot {
            Some("spare") => PlacementHint::Spare,
            _ => parse("SLOT", slot, "g3r1, or spare")?
                .map_or(PlacementHint::Any, PlacementHint::Slot),
        };
        // An entry may be `NAME=HOST:PORT`, because coordinators read the same variable.
        let address = |entry: String| entry.rsplit('=').next().map(str::to_owned);
        Ok(Self(host::Options {
            coordinators: coordinators.into_iter().filter_map(address).collect(),
            name,
            domain,
            zone,
            machine,
            machine_hosts: parse("MACHINE_HOSTS", machine_hosts, "8")?,
            dir,
            run_name: run,
            placement_hint,
            listen: parse("LISTEN", listen, "10.0.0.5:7500")?,
            advertise: parse("ADVERTISE", advertise, "10.0.0.5")?,
            history,
            credentials,
            insecure_network,
            diagnostics: host::Diagnostics::new(versions, super::stacks::read).into(),
            lane_threads: *crate::spread::THREADS,
            ..host::Options::default()
        }))
    }

    /// Sends a `VerdictRequest`. Returns the known verdicts and the check to run, or `None` if no leader
    /// has answered in time.
    fn ask_for_verdicts(
        &self,
        py: Python<'_>,
        passed: BTreeMap<u64, String>,
        wanted: Vec<u64>,
        offer_s: Option<f64>,
        hold_s: f64,
        timeout_s: f64,
    ) -> Option<(BTreeMap<u64, String>, Option<u64>)> {
        let duration = |seconds| Duration::try_from_secs_f64(seconds).unwrap_or_default();
        let request = VerdictRequest {
            passed: passed.into_iter().map(|(key, text)| (Digest(key), text)).collect(),
            wanted: wanted.into_iter().map(Digest).collect(),
            offer: offer_s.map(duration),
            hold: duration(hold_s),
        };
        let timeout = duration(hold_s + timeout_s);
        let ask = || spareline_cli::ask_for_verdicts(&self.0, request, timeout);
        let answer = py.detach(ask)?;
        let known = answer.known.into_iter().map(|(key, text)| (key.0, text));
        Some((known.collect(), answer.take.map(|it| it.0)))
    }

    fn listen_ip(&self, py: Python<'_>) -> PyResult<String> {
        let (listen, _) = py.detach(|| self.0.addresses()).map_err(failure)?;
        Ok(listen.ip().to_string())
    }
}

fn parse<T>(variable: &str, text: Option<&str>, example: &str) -> PyResult<Option<T>>
where
    T: FromStr<Err: Display>,
{
    text.map(str::parse).transpose().map_err(|error| {
        let cause = format!("cannot read SPARELINE_{variable}: {error}");
        failure(Refusal::new(cause, format!("write it as in {example}")))
    })
}

/// Python's functions for a snapshot. The lock is taken before the GIL, never while holding it.
#[derive(Default)]
struct Snapshots(Mutex<SnapshotCallbacks>);

#[derive(Default)]
struct SnapshotCallbacks {
    /// Returns a chunk's [`View`].
    get_view: Option<Py<PyAny>>,
    on_end: Option<Py<PyAny>>,
}

impl Snapshotter for Snapshots {
    fn snapshot(&self, chunk: Chunk, sink: &mut dyn Sink) -> anyhow::Result<Label> {
        let callbacks = self.0.lock();
        let get_view = callbacks.get_view.as_ref().context("the trainer has no state")?;
        let view: Option<Py<View>> = Python::attach(|py| {
            let view =
                get_view.call1(py, (chunk.index, chunk.of)).and_then(|it| Ok(it.extract(py)?));
            view.inspect_err(|error| error.display(py)).ok()
        });
        let label = view.as_ref().context("the trainer failed").and_then(|it| it.get().write(sink));
        Python::attach(|py| {
            // A view of GPU state holds a copy in host memory. Free that now, and not at Python's
            // next call into this crate.
            drop(view);
            let digest = label.as_ref().ok().map(|it| it.digest.0);
            if let Some(Err(error)) = callbacks.on_end.as_ref().map(|it| it.call1(py, (digest,))) {
                error.display(py);
            }
        });
        label
    }
}

#[pyclass(frozen, module = "spareline._native")]
pub struct Host {
    /// `None` once closed.
    running: Mutex<Option<Arc<host::Host>>>,
    cancel: Cancel,
    progress: Progress,
    snapshots: Arc<Snapshots>,
    rosters: Rosters,
    peer: Peer,
}

#[pymethods]
impl Host {
    #[new]
    fn new(
        py: Python<'_>,
        options: &Options,
        parameters: u64,
        facts: Vec<(String, String)>,
        last_step: Option<u64>,
        trainer_port: u16,
        job: (f64, Vec<(String, u64)>, Vec<u64>),
    ) -> PyResult<Self> {
        spareline_cli::log_by_environment().map_err(failure)?;
        super::stacks::prepare(py)?;
        let (age_s, modules, traits) = job;
        let kinds = [Trait::Code, Trait::Arguments, Trait::Files, Trait::ProcessGroups];
        let modules = modules.into_iter().map(|(name, digest)| (name, Digest(digest))).collect();
        let job = HostJob {
            age: Duration::try_from_secs_f64(age_s).unwrap_or_default(),
            script: Script {
                modules,
                traits: kinds.into_iter().zip(traits.into_iter().map(Digest)).collect(),
            },
        };
        let options = host::Options {
            last_step: last_step.map(Step),
            trainer_port,
            job,
            ..options.0.clone()
        };
        let snapshots = Arc::new(Snapshots::default());
        let start = || host::Host::start(options, Model { parameters, facts }, snapshots.clone());
        let host = py.detach(start).map_err(failure)?;
        let (cancel, progress) = (host.cancel_token(), host.progress());
        let (rosters, peer) = (host.rosters(), host.peer());
        let running = Mutex::new(Some(Arc::new(host)));
        Ok(Self { running, cancel, progress, snapshots, rosters, peer })
    }

    /// Waits without the GIL. Raises for Ctrl-C, and if the run cannot go on.
    ///
    /// `on_idle` is called many times a second while no task comes, and may raise too.
    #[pyo3(signature = (on_idle=None))]
    fn next_task(&self, py: Python<'_>, on_idle: Option<&Bound<'_, PyAny>>) -> PyResult<Task> {
        let host = self.running()?;
        super::sigterm::keep_catching_sigterm();
        let end = |step, is_finished| Task::End {
            step,
            is_finished,
            has_final_state: host.result().is_some(),
            final_updates: host.result().and_then(|it| it.finished_after),
            is_owed: host.result().is_some_and(|it| it.is_owed),
            is_preempted: host.result().is_some_and(|it| it.is_preempted),
            is_main_group: host.result().is_some_and(|it| it.is_main_group),
        };
        loop {
            match py.detach(|| host.next_task(SIGNAL_POLL)) {
                Next::Idle => {
                    py.check_signals()?;
                    on_idle.map(PyAnyMethods::call0).transpose()?;
                }
                Next::End(Ending::Stopped(step)) => return Ok(end(Some(step.0), false)),
                Next::End(Ending::Finished(step)) => return Ok(end(Some(step.0), true)),
                Next::End(Ending::Drained) => return Ok(end(None, false)),
                Next::End(Ending::Failed(refusal)) => return Err(failure(refusal)),
                Next::Task(task) => return Ok(Task::new(task, self.peer)),
            }
        }
    }

    /// Waits for the next roster without the GIL. Returns `None` once the host has ended.
    fn next_roster(&self, py: Python<'_>) -> Option<Roster> {
        py.detach(|| self.rosters.next()).map(|roster| Roster::new(&roster, self.peer))
    }

    /// Shows the host a reduced bucket, which begins at the byte `offset` of the round's sum.
    fn offer_sum(&self, py: Python<'_>, round: (u64, u64, u64), offset: usize, bucket: Memory) {
        let round = (Generation(round.1), Step(round.2));
        let host = self.running.lock().clone();
        if let Some(host) = host {
            py.detach(move || host.offer_sum(round, offset, &bytes::Bytes::from_owner(bucket)));
        }
    }

    fn answer(&self, done: Done) -> PyResult<()> {
        self.running().map(|host| host.finish(done.into()))
    }

    /// Whether the result of the current task is no longer wanted.
    fn cancelled(&self) -> bool {
        self.cancel.is_cancelled()
    }

    /// `None` for a spare, and once the host is closed.
    fn assignment(&self) -> Option<Assignment> {
        let host = self.running.lock().clone()?;
        Some(Assignment::new(host.group()?, host.peer()))
    }

    /// An idle host against which this one may test its GPU's network.
    fn witness(&self) -> Option<peer::Peer> {
        let host = self.running.lock().clone()?;
        host.witness().map(Into::into)
    }

    /// Whether the run has ended, or goes on without this host.
    fn has_ended(&self) -> bool {
        self.cancel.is_final()
    }

    /// `get_view` is called on another thread, with a chunk's index and the number of chunks.
    fn serve_snapshots(&self, py: Python<'_>, get_view: Py<PyAny>) {
        py.detach(|| self.snapshots.0.lock().get_view = Some(get_view));
    }

    /// `on_end` follows each call of `get_view`, with the digest of what was read, or with `None`.
    fn after_each_snapshot(&self, py: Python<'_>, on_end: Py<PyAny>) {
        py.detach(|| self.snapshots.0.lock().on_end = Some(on_end));
    }

    /// Call this once for each collective, send or receive, when it is issued.
    ///
    /// This method and those up to `set_script_phase` are cheap, and any thread may call them at any time.
    fn count_collective(&self) {
        self.progress.count_collective();
    }

    /// Call this before blocking on a collective. Waits may nest and overlap.
    fn begin_wait(&self) {
        self.progress.begin_wait();
    }

    /// Call this once for each `begin_wait`, also if the collective has failed.
    fn end_wait(&self) {
        self.progress.end_wait();
    }

    /// Says whether the device is waiting for another group, which may hold up the pass.
    fn set_waiting_for_lane(&self, is_waiting: bool) {
        self.progress.set_waiting_for_lane(is_waiting);
    }

    /// Says for how long the exchange has held up the pass that is about to be answered.
    fn set_held_up(&self, seconds: f64) {
        self.progress.set_held_up(Duration::try_from_secs_f64(seconds).unwrap_or_default());
    }

    /// Says that the pass has ended, and that the rest of the task is its checks.
    fn begin_checks(&self) {
        self.progress.begin_checks();
    }

    /// Says how long the device has needed for those checks.
    fn limit_checks(&self, seconds: f64) {
        self.progress.limit_checks(Duration::try_from_secs_f64(seconds).unwrap_or_default());
    }

    /// Says how long the lane of the exchange that is about to be answered took to connect.
    fn set_connect_time(&self, seconds: f64) {
        self.progress.set_connect_time(Duration::try_from_secs_f64(seconds).unwrap_or_default());
    }

    /// Says that the script is in `"user_code"` or in `"load_batch"`, or with `None` in neither.
    fn set_script_phase(&self, phase: Option<&str>) -> PyResult<()> {
        let parse = |name| match name {
            "user_code" => Ok(ScriptPhase::UserCode),
            "load_batch" => Ok(ScriptPhase::LoadBatch),
            _ => Err(PyValueError::new_err(format!("there is no script phase named {name:?}"))),
        };
        self.progress.set_script_phase(phase.map(parse).transpose()?);
        Ok(())
    }

    /// Says that `"user_code"` is making progress, and may next show that after `quiet_s`.
    fn note_script_progress(&self, quiet_s: f64) {
        const YEAR_S: f64 = 365.0 * 86_400.0;
        let quiet_for = std::time::Duration::try_from_secs_f64(quiet_s.min(YEAR_S));
        self.progress.note_script_progress(quiet_for.unwrap_or_default());
    }

    /// Says that the script is seen to be at work, and counts as that for `lasting_s`.
    fn note_work(&self, lasting_s: u32) {
        self.progress.note_work(std::time::Duration::from_secs(lasting_s.into()));
    }

    #[expect(clippy::too_many_arguments, reason = "they are the fields of `Settings`")]
    fn report_settings(
        &self,
        rank: u32,
        values: Vec<(String, String)>,
        fixed_data_source: Option<String>,
        sum_bytes: u64,
        optimizer_state: Vec<(String, Vec<String>)>,
        inventory: (u64, [BTreeMap<String, u64>; 2], Option<u64>),
        samples: Vec<u64>,
        counts_epochs: bool,
        stream_shards: Option<(Option<u32>, u32)>,
    ) -> PyResult<()> {
        let (order, [unsaved, small], gradient) = inventory;
        let inventory =
            Some(spareline_protocol::ModelInventory { order, unsaved, small, gradient, samples });
        let settings = spareline_protocol::Settings {
            values,
            fixed_data_source,
            sum_bytes,
            optimizer_state,
            inventory,
            counts_epochs,
            stream_shards: stream_shards
                .map(|(groups, pieces)| spareline_protocol::StreamShards { groups, pieces }),
        };
        self.running().map(|host| host.report_settings(spareline_protocol::Rank(rank), settings))
    }

    fn report_failed_update(&self, step: u64, why: String) -> PyResult<()> {
        self.running().map(|host| host.report_failed_update(Step(step), why))
    }

    /// The script may do work after a step, which is then owed.
    fn report_script(&self, takes_from_late_owner: bool, has_hook: bool) -> PyResult<()> {
        self.running().map(|host| host.report_script(takes_from_late_owner, has_hook))
    }

    /// Whether `on_step` of this step has to do the main group's work. A deputy waits for the answer,
    /// without the GIL.
    fn await_turn(&self, py: Python<'_>, step: u64) -> PyResult<bool> {
        let host = self.running()?;
        self.progress.set_waiting_for_turn(true);
        let turn = loop {
            match py.detach(|| host.turn(Step(step), SIGNAL_POLL)) {
                Turn::Wait if let Err(error) = py.check_signals() => break Err(error),
                Turn::Wait => {}
                turn => break Ok(turn),
            }
        };
        self.progress.set_waiting_for_turn(false);
        Ok(turn? == Turn::Take)
    }

    /// Whether some main group is known to have finished `on_step` of this step.
    fn is_hook_finished(&self, step: u64) -> PyResult<bool> {
        self.running().map(|host| host.turn(Step(step), Duration::ZERO) == Turn::Finished)
    }

    /// No group can do the work in `on_step` of this step any more.
    fn report_lost_hook(&self, step: u64) -> PyResult<()> {
        self.running().map(|host| host.report_lost_hook(Step(step)))
    }

    /// The script has left `on_step` of this step.
    fn report_hook(&self, step: u64, is_main: bool) -> PyResult<()> {
        self.running().map(|host| host.report_hook(Step(step), is_main))
    }

    /// The script has finished what follows this step in its main group.
    fn report_follow_up(&self, step: u64, is_urgent: bool) -> PyResult<()> {
        self.running().map(|host| host.report_follow_up(Step(step), is_urgent))
    }

    /// Returns whether the log has the request. It waits only briefly, and without the GIL.
    fn ask_to_finish(&self, py: Python<'_>, step: u64) -> PyResult<bool> {
        let host = self.running()?;
        Ok(py.detach(|| host.ask_to_finish(Step(step), SIGNAL_POLL * 4)))
    }

    /// Returns whether the wait with this number is over. It waits only briefly, and without the GIL.
    fn await_sum(&self, py: Python<'_>, ticket: u64) -> PyResult<bool> {
        let host = self.running()?;
        Ok(py.detach(|| host.await_sum(ticket, SIGNAL_POLL * 4)))
    }

    /// Returns the part to compute next, the total, "wait", "over", or `None` if the leader has not
    /// answered. It waits only briefly, and without the GIL.
    fn ask_about_evaluation(
        &self,
        py: Python<'_>,
        id: (u64, u64, u16),
        finished: Option<(u16, Figures)>,
    ) -> PyResult<Py<PyAny>> {
        let id = EvaluationId { step: Step(id.0), weights: Digest(id.1), parts: id.2 };
        let (host, request) = (self.running()?, EvaluationRequest { id, finished });
        match py.detach(|| host.ask_about_evaluation(request, SIGNAL_POLL * 4)) {
            Some(EvaluationAnswer::Take(part)) => part.into_py_any(py),
            Some(EvaluationAnswer::Total(figures)) => figures.into_py_any(py),
            Some(EvaluationAnswer::Wait) => "wait".into_py_any(py),
            Some(EvaluationAnswer::Over) => "over".into_py_any(py),
            Some(EvaluationAnswer::GivenUp) => "given up".into_py_any(py),
            None => Ok(py.None()),
        }
    }

    fn excuse_script(&self, longest_s: f64) {
        self.progress.excuse_script(Duration::try_from_secs_f64(longest_s).unwrap_or_default());
    }

    fn announce_restart(&self) -> PyResult<()> {
        self.running().map(|host| host.announce_restart())
    }

    /// Ends the process a moment later with status 75. The host keeps its slot.
    fn start_over(&self, reason: String) -> PyResult<()> {
        self.running().map(|host| host.start_over(reason))
    }

    /// The script will get process groups that connect only once.
    fn want_ties(&self) -> PyResult<()> {
        self.running().map(|host| host.report_ties(host::TieNews::Wanted))
    }

    /// Those groups connect these processes. The leader restarts all of them when one is replaced.
    fn make_ties(&self, incarnations: Vec<u64>) -> PyResult<()> {
        let met = incarnations.into_iter().map(spareline_protocol::Incarnation).collect();
        self.running().map(|host| host.report_ties(host::TieNews::Made(met)))
    }

    /// Those groups cannot be used again.
    fn break_ties(&self) {
        self.running.lock().iter().for_each(|host| host.report_ties(host::TieNews::Broken));
    }

    /// Follows the pipe of `catch_sigterm` until it has a zero, and leaves at each signal. It does
    /// that without the GIL, which a script that hangs in C code may keep for good.
    fn leave_on_sigterm(&self, py: Python<'_>, pipe: RawFd, reports: Option<PathBuf>) {
        py.detach(|| {
            super::sigterm::follow(pipe, reports.as_deref(), || {
                let host = self.running.lock().clone();
                host.inspect(|it| it.leave());
            })
        })
    }

    /// After this no thread of the host enters Python, so the interpreter may shut down.
    fn close(&self, py: Python<'_>) {
        let host = self.running.lock().take();
        py.detach(|| {
            drop(host);
            std::mem::take(&mut *self.snapshots.0.lock())
        });
    }
}

impl Host {
    fn running(&self) -> PyResult<Arc<host::Host>> {
        self.running
            .lock()
            .clone()
            .ok_or_else(|| failure(anyhow::anyhow!("this host has left the run")))
    }
}
