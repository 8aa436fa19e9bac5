//! What a host asks of its *trainer*: the simulated worker, PyTorch, or anything else.
//!
//! A trainer does one [`Task`] at a time, on its own thread, and answers each with a [`Done`].
//! It also lets another thread take a [`Snapshot`] of any chunk of its state. A snapshot overlaps
//! only with tasks that do not change the state.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use spareline_protocol::{
    BuiltModel, Digest, GroupId, Incarnation, NeedsGroup, Part, Peer, Round, RunId, RunSpec,
    Settings, Slot, Step, Summary,
};

/// Work for a trainer. Each variant names the [`Done`] that answers it.
#[derive(Clone, Debug)]
pub enum Task {
    /// Allocate the model state of `slot.rank`. Its content may be anything. Gives `Prepared`, or
    /// `Unreachable` if a dead path has stopped the collectives of a group's set-up.
    ///
    /// `earlier_settings` are those that the run had before the trainer's own, each with its last
    /// step. A replay of those steps must use them.
    Prepare {
        run: RunId,
        slot: Slot,
        spec: Box<RunSpec>,
        earlier_settings: Vec<(Step, Settings)>,
        /// For each of those and for the trainer's own, a batch that no group had come to before.
        first_batches_of_settings: Vec<u64>,
        /// Those that the run has. `None` if it has yet to record its settings.
        optional_settings: Option<Vec<String>>,
        has_distinct_seeds: bool,
        first_batch_size: Option<String>,
        /// `None` as long as the trainer may choose it.
        start_step: Option<u64>,
    },
    /// Set the state to step 0: the seed, or the run's origin. Gives `Changed` or `Continued`.
    Seed,
    /// Overwrite parts of the state with these snapshots, in order. Gives `Changed`.
    Install(Vec<Bytes>),
    /// Compute the checksum of the state. Gives `Digest`.
    Digest,
    /// Form the process group with these hosts, or run a warm-up pass alone if there are none, so
    /// that no step has to wait for that. Gives `Rendezvous`, `Unreachable` or `Failed`.
    Rendezvous(GroupMembers),
    /// Run the forward and backward pass on one batch, without changing the state. Gives
    /// `Computed`, `Raised`, `SourceDown`, `Deferred` or `Failed`.
    ///
    /// `step` less `unused_steps` is the number of the update, which differs after a rewind and in a
    /// run that continues another.
    Compute {
        step: Step,
        unused_steps: i64,
        part: Part,
        /// What the pass has beside that part's own batch.
        pieces: Vec<spareline_protocol::Piece>,
        /// See [`spareline_protocol::Round::stream_resizes`].
        stream_resizes: Vec<Vec<u64>>,
        purpose: Purpose,
        /// See [`spareline_protocol::Round::is_compared`].
        is_compared: bool,
        members: GroupMembers,
    },
    /// Give the script this step again, as its main group, because [its owner](spareline_protocol::Owed)
    /// was lost. The state is that step's, and the gradients so far are dropped. Gives `Repeated` or
    /// `Failed`.
    Repeat { step: Step, unused_steps: i64, members: GroupMembers },
    /// Unless the host has an exchange of its own: finish the all-reduce of this round, as the
    /// roster's round says. Gives `Exchanged`, `Overflowed`, `Unreachable` or `Failed`.
    ///
    /// The trainer may have sent buckets already. But it must not let any peer complete the sum
    /// before this task has confirmed that its latest gradients for `parts` are the ones to use.
    Exchange { roster: Box<Roster>, parts: Vec<(GroupId, Bytes)> },
    /// Wait until the communicator for the round's transfer has connected. Only a trainer that makes
    /// its own exchange gets this task and the next two. Gives `Connected` or `Failed`.
    Connect(Box<Roster>),
    /// Send this host's share of the state and of the staged `sum` to the transfer's receivers.
    /// Gives `Sent` or `Failed`.
    Send { roster: Box<Roster>, sum: Bytes },
    /// Overwrite the state with what the participants send. Gives `Received` or `Failed`.
    Receive(Box<Roster>),
    /// In a replay, put the round's stored sum together from all participants' shares. Only a trainer that
    /// [wants transfers](Layout::wants_transfer) gets this. Gives `Gathered` or `Failed`.
    ///
    /// It must end by itself if a peer never comes, and may show progress until then.
    Gather { roster: Box<Roster>, share: SumShare },
    /// Run the optimizer on the sum of a committed step. Gives `Applied`.
    ///
    /// During a resync the host has only some chunks of the state, and `whole` is false. So the
    /// update of a chunk may depend only on that chunk, on chunk 0 and on this task.
    Apply {
        step: Step,
        unused_steps: i64,
        sum: Sum,
        norm_squared: f64,
        size: spareline_protocol::StepSize,
        whole: bool,
        role: StepRole,
    },
}

/// Why a batch is computed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// Its gradient goes into the step's sum.
    Train,
    /// Only the gradient's summary is wanted, to compare it with another machine's. The gradient
    /// may be left out of the answer, and those that the trainer has for the sum must stay intact.
    Check,
    /// Like `Check`, but on any other batch. See [`spareline_protocol::Round::control`].
    Control(u32),
}

/// What a host did in a step that it applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StepRole {
    /// It computed nothing that the step used, and got the sum from a peer.
    Standby,
    /// It voted for the step, so the gradients that it computed are in the sum.
    Participant,
    /// It is a participant, and its group is the main one. Scripts log from this group.
    FirstParticipant,
    /// It voted for a replayed step whose stored sum it had loaded, and so computed nothing.
    /// `is_first` says whether its group is the main one.
    Loader { is_first: bool },
}

/// A trainer's answer to a [`Task`].
#[derive(Clone, Debug)]
pub enum Done {
    Prepared(Layout),
    Changed,
    /// Changed to an origin whose data goes on. See [`spareline_protocol::Report::missed_earlier`].
    Continued(Vec<u64>),
    Digest(Digest),
    /// The trainer can compute once `after` has passed.
    Rendezvous {
        after: Duration,
    },
    Computed {
        /// Laid out as the [`Layout`] says. Without an exchange of its own, the host only hands it
        /// back in `Task::Exchange`, so a trainer that keeps its gradients leaves it empty.
        gradient: Bytes,
        summary: Summary,
        /// The state's checksum, taken *after* the pass. It then shows any corruption that may
        /// have reached the gradient.
        digest: Digest,
        loss: Option<f32>,
        /// The latest step during which the script asked that training end. The run then finishes
        /// without the step of this gradient, unless the request is an outdated one.
        stop_asked_in: Option<Step>,
        /// Whether the batch is known to be the last of its stream.
        is_last_batch: bool,
    },
    /// Loading or computing the batch raised an exception. The other ranks were not left waiting.
    Raised,
    /// Like `Raised`, but other batches do not load either, or it is a stream's. It is never skipped.
    SourceDown,
    /// The script begins no pass until the owner of the step before has finished. It then gets the
    /// task again.
    Deferred,
    Repeated,
    Exchanged(Reduced),
    /// The gradients add up to something that is not finite.
    Overflowed,
    /// The exchange has failed, and a probe of the trainer's own network did not reach these peers.
    Unreachable(Vec<Incarnation>),
    /// The whole sum. The trainer has checked it with [`SumShare::is_sum`].
    Gathered(Bytes),
    Connected,
    Sent,
    Received {
        /// The checksum of the state as it is now, and the one with which the senders will vote.
        digest: Digest,
        expected: Digest,
        state_bytes: u64,
        sum: Bytes,
    },
    /// The state's checksums before and after the update. They are ignored during a resync. Without
    /// `before`, corruption between the vote and the update would look like part of the update.
    Applied {
        before: Digest,
        after: Digest,
    },
    /// An update that needs the whole group was not applied, because its ranks do not all have the
    /// same step. Nobody is at fault, and the host fetches the state again.
    OutOfStep,
    /// The task was cancelled, or broke without harm to the state.
    Failed,
}

/// Who exchanges gradients in the current round, for a trainer that does that itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Roster {
    pub round: Round,
    /// The hosts of this host's lane by group, including those that sit this round out.
    pub lane: Vec<Option<Peer>>,
    /// The group that this host works for. `None` if it has no part in the round, or no longer.
    pub own_group: Option<GroupId>,
    /// Set if the host will read only these bytes of the sum, which it stores. A trainer with a
    /// device may then leave the rest there. Only an announced roster has this.
    pub stripe: Option<Vec<Range<usize>>>,
}

/// What one host brings to a [`Task::Gather`]. The shares usually cover each block once.
#[derive(Clone, Debug)]
pub struct SumShare {
    /// Any file of the sum. A block's checksum covers its step, generation and rank.
    pub file: spareline_protocol::SumFile,
    /// The place of each of the sum's blocks.
    pub ranges: Vec<Range<usize>>,
    pub logged_checksum: u32,
    /// By their numbers.
    pub blocks: Vec<(usize, Bytes)>,
}

impl SumShare {
    pub fn sum_bytes(&self) -> usize {
        self.ranges.last().map_or(0, |it| it.end)
    }

    /// Whether these bytes are the sum that the log names, given the function for a stored block's checksum.
    pub fn is_sum(
        &self,
        bytes: &[u8],
        checksum: fn(spareline_protocol::SumFile, u32, &[u8]) -> u32,
    ) -> bool {
        let of_block =
            |(nth, range): (_, &Range<_>)| checksum(self.file, nth, &bytes[range.clone()]);
        bytes.len() == self.sum_bytes()
            && (0..).zip(&self.ranges).map(of_block).fold(0, u32::wrapping_add)
                == self.logged_checksum
    }
}

/// The result of a trainer's own exchange. It is the same on every participant of the lane.
#[derive(Clone, Debug, Default)]
pub struct Reduced {
    /// Of the size that the [`Layout`] says. The host keeps it for standbys, and never reads it.
    pub sum: Bytes,
    /// Whether only the roster's `stripe` of it is valid. The trainer keeps the whole sum until it
    /// has applied it, or has been given another round.
    pub is_partial: bool,
    /// This rank's part of the averaged gradient's squared norm, or 0 if the update needs none.
    pub norm_squared: f64,
    /// The participant whose link has delayed the exchange, by its place among them, and that delay.
    pub slow_peer: Option<(usize, Duration)>,
}

/// What the trainer says about its task while it works. All of it counts from the moment at which
/// the host issued the task, even if the trainer picked the task up later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TaskProgress {
    /// How many collectives the trainer has entered, in all of its process groups together.
    pub collectives: u32,
    /// How long it has waited for those collectives.
    pub blocked: Duration,
    /// Whether it is waiting for a collective at this moment.
    pub is_blocked: bool,
    /// Whether the device is waiting for another group, in a collective that the pass has launched.
    /// The rest of the pass may be queued behind that.
    pub waits_for_lane: bool,
    /// How long the pass has in fact stood behind such collectives. It is known only at its end.
    pub held_up: Duration,
    /// What the script is doing instead of the task at this moment, and for how long it has been.
    pub script: Option<(ScriptPhase, Duration)>,
    /// The time spent in [`ScriptPhase::UserCode`].
    pub user_code: Duration,
    /// The time spent in [`ScriptPhase::LoadBatch`].
    pub load_batch: Duration,
    /// Whether the script's hook is waiting for its [turn](crate::Turn) at this moment.
    pub waits_for_turn: bool,
    /// The time spent in that wait.
    pub wait_for_turn: Duration,
    /// The time spent on checksums since the pass has ended.
    pub checks: Duration,
    /// How long it took to connect to the other groups, if this exchange is the first on those connections.
    pub connect: Option<Duration>,
    /// Whether the script takes long, but has lately called modules or moved data.
    pub is_at_work: bool,
}

impl TaskProgress {
    /// The time that says nothing about the health of the machine.
    pub fn script_time(&self) -> Duration {
        self.user_code + self.load_batch + self.wait_for_turn
    }
}

/// Work of the training script that may take long, and for which the leader has separate timeouts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScriptPhase {
    /// A block that the script has declared, such as an evaluation.
    UserCode,
    /// Waiting for the data loader.
    LoadBatch,
}

/// The hosts of a group, by rank, and this host's place among them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupMembers {
    pub slot: Slot,
    /// All hosts of the group have the same version. It is never reused, so it can name their
    /// rendezvous.
    pub version: u64,
    /// Empty for the warm-up that a host does alone, as soon as it is given a slot.
    pub peers: Vec<Peer>,
}

/// The sizes of one rank's data, the same on every host of its lane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Layout {
    /// A gradient begins with this many bytes of little-endian f32, which are added up.
    pub summed_bytes: usize,
    /// It ends with this many bytes that are taken from the lowest group, such as the
    /// statistics of a batch norm.
    pub carried_bytes: usize,
    /// The approximate size of the state. It decides into how many chunks a resync is cut.
    pub state_bytes: u64,
    /// The most chunks that the state can usefully be cut into.
    pub chunks_max: u32,
    /// The update runs user code, which may compute one chunk from another. A host that applies
    /// steps to some of the chunks may then fail its digest check each time, so after a failed
    /// resync it asks for the state in one piece.
    pub update_may_span_chunks: bool,
    /// The trainer's own network is much faster than the host's, so the state and a replay's sums should come
    /// over that.
    pub wants_transfer: bool,
    /// For the leader, if the host joined before building its model.
    pub built: Option<BuiltModel>,
    /// See [`spareline_protocol::Report::start_step`].
    pub start_step: u64,
}

impl Layout {
    pub fn update_needs_group(&self) -> bool {
        self.built.is_some_and(|built| built.needs_group == NeedsGroup::ToUpdate)
    }

    pub fn gradient_bytes(&self) -> usize {
        self.summed_bytes + self.carried_bytes
    }
}

/// The sum of a step's gradients, not yet divided.
#[derive(Clone, Debug)]
pub struct Sum {
    /// Concatenated, these are laid out like a gradient. Each summed block holds whole floats.
    pub blocks: Vec<Bytes>,
    /// The number of groups in it.
    pub count: u32,
    /// See [`Reduced::is_partial`]. No peer may be given such a sum.
    pub is_partial: bool,
}

impl Sum {
    pub fn whole(blocks: Vec<Bytes>, count: u32) -> Self {
        Self { blocks, count, is_partial: false }
    }
}
