//! The trainer's contract, [`host::Task`] and [`host::Done`], as Python classes.

use std::time::Duration;

use pyo3::prelude::*;
use spareline_host as host;
use spareline_protocol::{self as protocol, Digest};

use super::{failure, memory::Bytes, peer::Peer, roster::Roster, tensors::Sum};

/// A batch as `Compute` names it, and the other fields of a [`protocol::Piece`].
type Piece = ((u32, u64, Option<(u64, u32)>), (u32, u32, u32));

fn piece(protocol::Piece { part, from, to, of }: protocol::Piece) -> Piece {
    ((part.group.0, part.batch, part.dealt.map(|it| (it.position, it.groups))), (from, to, of))
}

#[pyclass(frozen, module = "spareline._native")]
pub enum Task {
    /// `groups` is the number that the run began with, which decides the layout of the data.
    #[pyo3(constructor = (rank, ranks, groups, seed, origin, run, earlier_settings = Vec::new(), load_batch_s = 300.0, is_ordered = true, has_distinct_seeds = true, user_code_s = 1800.0, first_batch_size = None, is_balanced = false, optional_settings = None, start_step = None, notice_s = 30.0, is_constant = false, first_batches_of_settings = vec![0]))]
    Prepare {
        rank: u32,
        ranks: u32,
        groups: u32,
        seed: u64,
        origin: Option<Origin>,
        run: u64,
        earlier_settings: Vec<(u64, Vec<(String, String)>)>,
        load_batch_s: f64,
        /// False if the run uses the backend's own all-reduce.
        is_ordered: bool,
        has_distinct_seeds: bool,
        user_code_s: f64,
        first_batch_size: Option<String>,
        /// Whether absent groups' micro-batches are shared out.
        is_balanced: bool,
        optional_settings: Option<Vec<String>>,
        /// `None` as long as the script may choose it.
        start_step: Option<u64>,
        notice_s: f64,
        is_constant: bool,
        first_batches_of_settings: Vec<u64>,
    },
    Seed {},
    Install {
        shards: Vec<Bytes>,
    },
    Digest {},
    Rendezvous {
        members: GroupMembers,
    },
    /// After a resize, `dealt` is the batch's position in the data and the present number of
    /// groups.
    #[pyo3(constructor = (step, group, batch, members, dealt = None, unused_steps = 0, is_check = false, is_compared = false, pieces = Vec::new(), control = None, stream_resizes = Vec::new()))]
    Compute {
        step: u64,
        group: u32,
        batch: u64,
        members: GroupMembers,
        dealt: Option<(u64, u32)>,
        unused_steps: i64,
        is_check: bool,
        /// Whether the gradient is compared with another group's, or with the log.
        is_compared: bool,
        pieces: Vec<Piece>,
        /// See [`protocol::Round::control`].
        control: Option<u32>,
        /// See [`protocol::Round::stream_resizes`].
        stream_resizes: Vec<Vec<u64>>,
    },
    /// The script is to do what follows `step` as its main group, whose earlier one was lost.
    Repeat {
        step: u64,
        unused_steps: i64,
        members: GroupMembers,
    },
    Exchange {
        roster: Roster,
    },
    Gather {
        roster: Roster,
        share: SumShare,
    },
    Connect {
        roster: Roster,
    },
    /// The trainer's buffer still has `total`. This keeps it from being reused.
    Send {
        roster: Roster,
        total: Bytes,
    },
    Receive {
        roster: Roster,
    },
    #[pyo3(constructor = (step, total, norm_squared, whole, is_participant, is_first_participant, unused_steps = 0, batches = 0, samples = 0))]
    Apply {
        step: u64,
        total: Sum,
        norm_squared: f64,
        whole: bool,
        is_participant: bool,
        is_first_participant: bool,
        unused_steps: i64,
        /// See [`protocol::StepSize`].
        batches: u32,
        samples: u64,
    },
    /// The host has no more work: the run stopped after `step`, or goes on without this host.
    #[pyo3(constructor = (step, is_finished, has_final_state, final_updates, is_main_group, is_owed = false, is_preempted = false))]
    End {
        step: Option<u64>,
        /// Whether a script asked for the stop.
        is_finished: bool,
        /// Whether a vote has confirmed the host's state as that of `step`.
        has_final_state: bool,
        /// How many updates that state has had, if training has finished with it.
        final_updates: Option<u64>,
        /// Whether its group is the one that is to save that state.
        is_main_group: bool,
        /// Whether what follows `step` may be unfinished.
        is_owed: bool,
        /// Whether the run was stopped only because its job was ending.
        is_preempted: bool,
    },
}

#[pyclass(frozen, from_py_object, module = "spareline._native")]
#[derive(Clone)]
pub enum Done {
    Prepared {
        summed_bytes: usize,
        carried_bytes: usize,
        state_bytes: u64,
        chunks_max: u32,
        update_may_span_chunks: bool,
        wants_transfer: bool,
        start_step: u64,
        built: Option<BuiltModel>,
    },
    Changed {},
    Continued {
        missed: Vec<u64>,
    },
    Digest {
        digest: u64,
    },
    Rendezvous {},
    #[pyo3(constructor = (summary, digest, loss, stop_asked_in, samples = 0, divisor = 1.0, is_last_batch = false, tokens = 0))]
    Computed {
        /// The squared norm, the sum and the hash of the gradient, `extras_hash`, `extras`,
        /// `extras_may_differ` and `may_be_noisy`.
        summary: (f64, f64, u64, u64, Option<[f32; 2]>, bool, bool),
        digest: u64,
        loss: Option<f32>,
        stop_asked_in: Option<u64>,
        samples: u64,
        /// What `loss` has been divided by, unless that is 0.
        divisor: f32,
        is_last_batch: bool,
        tokens: u64,
    },
    Raised {},
    SourceDown {},
    Exchanged {
        total: Bytes,
        norm_squared: f64,
        is_partial: bool,
        slow_peer: Option<(usize, f64)>,
    },
    Deferred {},
    Repeated {},
    Overflowed {},
    Unreachable {
        incarnations: Vec<u64>,
    },
    Gathered {
        total: Bytes,
    },
    Connected {},
    Sent {},
    Received {
        digest: u64,
        expected: u64,
        state_bytes: u64,
        total: Bytes,
    },
    Applied {
        before: u64,
        after: u64,
    },
    OutOfStep {},
    Failed {},
}

/// See [`host::SumShare`].
#[pyclass(frozen, from_py_object, module = "spareline._native")]
#[derive(Clone)]
pub struct SumShare(host::SumShare);

#[pymethods]
impl SumShare {
    /// Each block, with its offset in the sum.
    fn blocks(&self) -> Vec<(usize, Bytes)> {
        let placed =
            |(block, it): &(usize, bytes::Bytes)| (self.0.ranges[*block].start, Bytes(it.clone()));
        self.0.blocks.iter().map(placed).collect()
    }

    /// Whether these bytes have the logged checksum.
    fn is_sum(&self, py: Python<'_>, total: Bytes) -> bool {
        py.detach(|| self.0.is_sum(&total.0, spareline_store::stored_block_checksum))
    }
}

/// What a host that joined before building its model tells the leader afterwards.
#[pyclass(frozen, from_py_object, module = "spareline._native")]
#[derive(Clone)]
pub struct BuiltModel(protocol::BuiltModel);

#[pymethods]
impl BuiltModel {
    #[new]
    fn new(
        rank_parameters: u64,
        last_step: Option<u64>,
        builds_alone: bool,
        updates_alone: bool,
    ) -> Self {
        let needs_group = match (updates_alone, builds_alone) {
            (false, _) => protocol::NeedsGroup::ToUpdate,
            (true, false) => protocol::NeedsGroup::ToBuild,
            (true, true) => protocol::NeedsGroup::ToCompute,
        };
        let last_step = last_step.map(protocol::Step);
        Self(protocol::BuiltModel { rank_parameters, last_step, needs_group })
    }
}

/// The hosts of this host's group, by rank.
#[pyclass(frozen, get_all, from_py_object, module = "spareline._native")]
#[derive(Clone)]
pub struct GroupMembers {
    group: u32,
    version: u64,
    peers: Vec<Peer>,
}

/// This host's place in the run. `peers` is empty while the group lacks a host.
#[pyclass(frozen, get_all, module = "spareline._native")]
pub struct Assignment {
    rank: u32,
    /// Whether the host is among `peers`. It is not while it prepares to take over from another.
    is_member: bool,
    version: u64,
    peers: Vec<Peer>,
}

impl Assignment {
    pub fn new(group: host::GroupMembers, own: protocol::Peer) -> Self {
        Self {
            rank: group.slot.rank.0,
            is_member: group.peers.iter().any(|peer| peer.incarnation == own.incarnation),
            version: group.version,
            peers: group.peers.into_iter().map(Peer::from).collect(),
        }
    }
}

/// The checkpoint of another run that is this run's step 0.
#[pyclass(frozen, from_py_object, module = "spareline._native")]
#[derive(Clone)]
pub struct Origin(protocol::Origin);

#[pymethods]
impl Origin {
    /// From its JSON in the run's status.
    #[new]
    fn new(json: &str) -> PyResult<Self> {
        serde_json::from_str(json).map(Self).map_err(|it| failure(anyhow::Error::from(it)))
    }

    /// What the run takes from it: "everything", "weights" or "state".
    #[getter]
    fn takes(&self) -> &'static str {
        match self.0.takes {
            protocol::Takes::Everything => "everything",
            protocol::Takes::Weights => "weights",
            protocol::Takes::State => "state",
        }
    }

    /// The updates that the run counts on from.
    #[getter]
    fn updates(&self) -> u64 {
        self.0.updates
    }

    /// The id of the run that saved the checkpoint.
    #[getter]
    fn run(&self) -> String {
        self.0.run.to_string()
    }

    /// The checkpoint's step in that run's log.
    #[getter]
    fn step(&self) -> u64 {
        self.0.step.0
    }

    /// Calls `each` with every shard of every rank, because that run may have sharded its model
    /// differently. Returns that run's seed, and the fields of its [`protocol::DataPosition`].
    fn read(&self, py: Python<'_>, each: Py<PyAny>) -> PyResult<(u64, Vec<u64>, Vec<Vec<u64>>)> {
        let pass_on =
            |_: &_, file| Ok(Python::attach(|py| each.call1(py, (Bytes(file),)).map(drop))?);
        let outcome = py.detach(|| spareline_store::read_origin(&self.0, |_| true, pass_on));
        outcome.map(|(manifest, it)| (manifest.seed, it.next_batches, it.used_batches)).map_err(
            |error| {
                error
                    .downcast()
                    .unwrap_or_else(|error| failure(error.context("cannot read the origin")))
            },
        )
    }
}

#[pymethods]
impl GroupMembers {
    #[new]
    fn new(group: u32, version: u64, peers: Vec<Peer>) -> Self {
        Self { group, version, peers }
    }
}

impl Task {
    /// `own` is this host's address.
    pub fn new(task: host::Task, own: protocol::Peer) -> Self {
        match task {
            host::Task::Prepare {
                run,
                slot,
                spec,
                earlier_settings,
                first_batches_of_settings,
                has_distinct_seeds,
                first_batch_size,
                optional_settings,
                start_step,
            } => Self::Prepare {
                first_batches_of_settings,
                start_step,
                optional_settings,
                has_distinct_seeds,
                first_batch_size,
                rank: slot.rank.0,
                ranks: spec.hosts_per_group,
                groups: spec.initial_groups(),
                seed: spec.seed,
                load_batch_s: spec.timeouts.load_batch.as_secs_f64(),
                notice_s: spec.timeouts.notice.as_secs_f64(),
                user_code_s: spec.timeouts.user_code.as_secs_f64(),
                is_ordered: spec.reduction != protocol::Reduction::Backend,
                is_balanced: spec.global_batch == protocol::GlobalBatch::Balanced,
                is_constant: spec.global_batch == protocol::GlobalBatch::Constant,
                origin: spec.origin.map(Origin),
                run: run.0,
                earlier_settings: earlier_settings
                    .into_iter()
                    .map(|(last, it)| (last.0, it.values))
                    .collect(),
            },
            host::Task::Seed => Self::Seed {},
            host::Task::Install(shards) => {
                Self::Install { shards: shards.into_iter().map(Bytes).collect() }
            }
            host::Task::Digest => Self::Digest {},
            host::Task::Rendezvous(members) => Self::Rendezvous { members: members.into() },
            host::Task::Compute {
                step,
                unused_steps,
                part,
                pieces,
                stream_resizes,
                purpose,
                is_compared,
                members,
            } => Self::Compute {
                step: step.0,
                group: part.group.0,
                batch: part.batch,
                is_check: purpose != host::Purpose::Train,
                control: if let host::Purpose::Control(nth) = purpose { Some(nth) } else { None },
                is_compared: is_compared || purpose == host::Purpose::Check,
                dealt: part.dealt.map(|it| (it.position, it.groups)),
                pieces: pieces.into_iter().map(piece).collect(),
                stream_resizes,
                unused_steps,
                members: members.into(),
            },
            host::Task::Repeat { step, unused_steps, members } => {
                Self::Repeat { step: step.0, unused_steps, members: members.into() }
            }
            host::Task::Exchange { roster, .. } => {
                Self::Exchange { roster: Roster::new(&roster, own) }
            }
            host::Task::Gather { roster, share } => {
                Self::Gather { roster: Roster::new(&roster, own), share: SumShare(share) }
            }
            host::Task::Connect(roster) => Self::Connect { roster: Roster::new(&roster, own) },
            host::Task::Send { roster, sum } => {
                Self::Send { roster: Roster::new(&roster, own), total: Bytes(sum) }
            }
            host::Task::Receive(roster) => Self::Receive { roster: Roster::new(&roster, own) },
            host::Task::Apply { step, unused_steps, sum, norm_squared, size, whole, role } => {
                Self::Apply {
                    step: step.0,
                    total: Sum(sum),
                    batches: size.batches,
                    samples: size.samples,
                    norm_squared,
                    unused_steps,
                    whole,
                    is_participant: matches!(
                        role,
                        host::StepRole::Participant | host::StepRole::FirstParticipant
                    ),
                    is_first_participant: matches!(
                        role,
                        host::StepRole::FirstParticipant
                            | host::StepRole::Loader { is_first: true }
                    ),
                }
            }
        }
    }
}

impl From<host::GroupMembers> for GroupMembers {
    fn from(members: host::GroupMembers) -> Self {
        let peers = members.peers.into_iter().map(Peer::from).collect();
        Self { group: members.slot.group.0, version: members.version, peers }
    }
}

impl From<Done> for host::Done {
    fn from(done: Done) -> Self {
        match done {
            Done::Prepared {
                summed_bytes,
                carried_bytes,
                state_bytes,
                chunks_max,
                update_may_span_chunks,
                wants_transfer,
                start_step,
                built,
            } => Self::Prepared(host::Layout {
                summed_bytes,
                carried_bytes,
                state_bytes,
                chunks_max,
                update_may_span_chunks,
                wants_transfer,
                start_step,
                built: built.map(|built| built.0),
            }),
            Done::Changed {} => Self::Changed,
            Done::Continued { missed } => Self::Continued(missed),
            Done::Digest { digest } => Self::Digest(Digest(digest)),
            Done::Rendezvous {} => Self::Rendezvous { after: Duration::ZERO },
            Done::Computed {
                summary,
                digest,
                loss,
                stop_asked_in,
                samples,
                divisor,
                is_last_batch,
                tokens,
            } => {
                let (norm_squared, sum, hash, extras_hash, extras, extras_may_differ, may_be_noisy) =
                    summary;
                let stop_asked_in = stop_asked_in.map(protocol::Step);
                Self::Computed {
                    gradient: bytes::Bytes::new(),
                    summary: protocol::Summary {
                        norm_squared,
                        sum,
                        hash,
                        extras_hash,
                        extras,
                        extras_may_differ,
                        may_be_noisy,
                        samples,
                        divisor,
                        tokens,
                    },
                    digest: Digest(digest),
                    loss: loss.map(|it| if divisor == 0.0 { it } else { it * divisor }),
                    stop_asked_in,
                    is_last_batch,
                }
            }
            Done::Raised {} => Self::Raised,
            Done::SourceDown {} => Self::SourceDown,
            Done::Exchanged { total, norm_squared, is_partial, slow_peer } => {
                let slow_peer = slow_peer.and_then(|(index, it)| {
                    Some((index, std::time::Duration::try_from_secs_f64(it).ok()?))
                });
                Self::Exchanged(host::Reduced { sum: total.0, is_partial, norm_squared, slow_peer })
            }
            Done::Deferred {} => Self::Deferred,
            Done::Repeated {} => Self::Repeated,
            Done::Overflowed {} => Self::Overflowed,
            Done::Unreachable { incarnations } => {
                Self::Unreachable(incarnations.into_iter().map(protocol::Incarnation).collect())
            }
            Done::Gathered { total } => Self::Gathered(total.0),
            Done::Connected {} => Self::Connected,
            Done::Sent {} => Self::Sent,
            Done::Received { digest, expected, state_bytes, total } => Self::Received {
                digest: Digest(digest),
                expected: Digest(expected),
                state_bytes,
                sum: total.0,
            },
            Done::Applied { before, after } => {
                Self::Applied { before: Digest(before), after: Digest(after) }
            }
            Done::OutOfStep {} => Self::OutOfStep,
            Done::Failed {} => Self::Failed,
        }
    }
}
