//! The entries of the replicated log, and the changes that applying them causes.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use spareline_protocol::{
    Check, Digest, Ending, Generation, GroupId, GroupSet, HostId, Identity, IssuedCommand, Model,
    PlanChange, PlanEvent, Rank, Refusal, RestoreId, RunId, RunSpec, Script, Settings, Slot, Step,
    Summary,
};

use super::{
    CatalogChange, CatalogEntry, Fault, Impasse, NextPass, Review, SkippedBatch, WrittenSum,
};
use crate::placement::Move;

/// One entry of the replicated log. The run state ignores an entry that an earlier one has made
/// stale.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Entry {
    /// The log's first entry, which creates the run state.
    Begin {
        /// The run's random ID.
        run: RunId,
        /// The run's settings.
        spec: RunSpec,
    },
    /// Admits new host processes. A process that joins under a known name keeps that name's slot.
    Join {
        /// The processes to admit.
        hosts: Vec<Identity>,
        /// The model that all hosts must have, if the run has none yet.
        model: Option<Model>,
    },
    /// Changes the membership in the middle of a step. This is how a group is evicted, and how a
    /// spare gets a slot.
    Reconfigure {
        /// The generation that the change was made for. The entry is ignored in any other.
        generation: Generation,
        /// The new participants and assignments.
        membership: Membership,
    },
    /// Commits a step, and sets the membership of the next one.
    Commit {
        /// What the hosts agreed on.
        vote_result: VoteResult,
        /// The participants and assignments of the next step.
        membership: Membership,
    },
    /// Records the digests of a held run's state, which the next step's commit would normally do. A
    /// checkpoint is checked against them.
    LogDigests {
        /// The last step that the state includes.
        step: Step,
        /// The digest of each rank's state.
        digests: Vec<Digest>,
    },
    /// Makes every host discard its state and load a checkpoint. The logged steps after it are then
    /// replayed.
    Restore {
        /// The checkpoint's step, or 0 to start again from the seed.
        step: Step,
    },
    /// Ends the loading of a checkpoint that can no longer be read, after some host of each lane
    /// has loaded it. The other hosts resync from those.
    Loaded,
    /// Changes the list of checkpoints.
    Catalog(CatalogEntry),
    /// An operator has declared that the store has lost every checkpoint that the log lists in it.
    ForgetStore,
    /// An operator has asked for this host to be replaced and dismissed.
    Drain(HostId),
    /// Like `Drain`, but the host goes even if its disk is still needed.
    ForceOut(HostId),
    /// Cordons the host, machine or domain of this name, or lifts its cordon.
    Cordon(String, spareline_protocol::CordonChange),
    /// The machines that have failed their health check, and of whose hosts none is alive.
    GoneMachines(std::collections::BTreeSet<String>),
    /// Where the trainers of evicted hosts were, by the numbers of those faults.
    Frames(std::collections::BTreeMap<u64, String>),
    /// The run stops cleanly after this step. Hosts that know it when they join say it in `Join`.
    LastStep(Step),
    /// An operator pauses the run between two steps.
    Hold {
        /// The last step to commit.
        after: Step,
        /// Whether to save a checkpoint and end the run once it has paused.
        then_stop: bool,
    },
    /// Ends the run without a result for its scripts, and dismisses every host.
    End(Ending),
    /// Ends a run that has reached its last step or a stop. If the log has the digests of its state,
    /// the scripts of the hosts that have that state get it as their result.
    Stop {
        /// The group whose script is to save the result.
        main_group: Option<GroupId>,
        /// The groups whose hosts all have that state.
        with_result: GroupSet,
    },
    /// An operator undoes a `Hold`, a `Finish` or an `End`.
    Resume,
    /// Takes over those keys of this spec that may change during a run. It comes from the configuration
    /// of the coordinator's process that started then.
    Amend(RunSpec, super::ProcessStart),
    /// A host's script has declared training finished. The run saves this step and ends.
    Finish(Step),
    /// An operator changes the plan of the run.
    Plan(PlanChange),
    /// The first hosts of these ranks have reported their script's settings.
    Settings(Vec<Rank>, Settings),
    /// A host's script has raised an error while it applied a committed step.
    UpdateFailed(FailedUpdate),
    /// A replay has arrived at this step, and goes on after the rewind that abandoned the next.
    SkipAbandonedSteps(Step),
    /// Acts on doubtful gradients, and starts a new round of the same step.
    Review {
        /// The generation whose results were reviewed.
        generation: Generation,
        /// What is to be done.
        review: Review,
        /// Who takes part in the new round, and who was found at fault.
        membership: Membership,
    },
    /// Lists sums that reached the disks only after their steps had committed.
    SumsWritten(Vec<WrittenSum>),
    /// The replay computes this step again, because its stored sum cannot be loaded.
    Recompute(Step),
    /// A replay has reached another state than the log has.
    WrongReplay(Refusal),
    /// These groups are to get the state from the participants' trainers.
    BeginTransfer(GroupSet),
    /// Gives up the state transfer. The round goes on.
    CancelTransfer,
    /// An operator has given up whatever was committed after this point. The store may have
    /// checkpoints of those steps, which must not pass for the run's newest.
    LossAccepted,
    /// Computing a committed step again has given other bits than at first. Nobody applies them.
    Inexact(Impasse),
    /// The replay tries once more to load the sum of this step, which live hosts now list.
    RetrySum(Step),
    /// Abandons the steps that a replay cannot reach exactly. Their batches are trained again.
    RollBack {
        /// The last step that the replay has reached.
        to: Step,
        /// The digest of each rank's state.
        digests: Vec<Digest>,
    },
    /// An operator's or a launcher's command. A refusal is logged too, so that no delayed copy of
    /// the command takes effect after it.
    Command {
        /// The command, and when it was given.
        issued: IssuedCommand,
        /// The entry that carries it out, or why the leader refuses it.
        decision: Result<Box<Entry>, Refusal>,
    },
    /// A launcher's news about the script's code after its loop.
    Epilogue {
        /// The index of the entry that ended the run. The news is ignored after any other end.
        end: u64,
        /// What has happened, or is to happen.
        news: spareline_protocol::EpilogueNews,
    },
    /// The run saves this step and ends, because its job is ending or it cannot reach a later stop.
    StopAfter(Step),
    /// An operator says that the hosts that come next are a new job.
    NewJob,
    /// A new job takes up a run that has ended.
    Reopen,
    /// What hosts that wait to join are running.
    Script {
        /// Its modules and arguments.
        script: Script,
        /// Whether it is a changed script, which takes the place of the logged one. If not, it adds
        /// to that.
        is_of_new_job: bool,
    },
    /// The hosts' script names no last step, unlike that of an earlier job.
    NoLastStep,
    /// A host's script has asked, during this step, that training end. `Finish` follows once that
    /// step has committed and no pass is running.
    FinishAsked(Step),
    /// The host's script has raised between two steps, as in an evaluation, so its machine or
    /// its process may be unable to evaluate. Another group becomes the main one.
    EvaluationFailed(HostId),
    /// Older processes have computed these batches of this step, and the run has paused before its
    /// commit. New processes are compared with them, if no older one is left by then.
    NextPasses(Step, Vec<NextPass>),
    /// Settles what is owed for a step, or hands it to another group.
    Debt {
        /// The last committed step.
        step: Step,
        /// What becomes of the debt.
        how: super::Settlement,
    },
    /// Holds the run at its last commit, because a majority of the coordinators or the last copy of a
    /// rank's state is about to go, or lifts that hold.
    Suspend(bool),
    /// Like an operator's stop after this step, but for a job that has run out of time.
    Preempt(Step),
    /// A scheduler will kill the job after this time. `None` takes that back.
    Deadline(Option<std::time::Duration>),
    /// Redoes the exchange of the round in flight, so that other disks store its sum.
    MoveStripes {
        /// The generation of that round.
        generation: Generation,
        /// The disks to avoid from now on.
        failed: spareline_protocol::FailedDisks,
        /// Set if no disk is left to try: the digests of the hosts' state. A checkpoint of that state
        /// then makes room.
        state_to_save: Option<Vec<Digest>>,
    },
    /// Whether the hosts' script ends after a number of epochs, so that missed batches are made up.
    CountsEpochs(bool),
    /// Hosts have the committed state, so an order to roll back does not cover the next restore.
    StateSurvived,
    /// A batch of a group has ended processes. This holds until a batch of that group is used or skipped.
    Withhold {
        /// That group.
        of: GroupId,
        /// The only groups that may compute its batches. If it is empty, any may again.
        takers: GroupSet,
    },
    /// The impasse has lasted at least this long since a host last returned or listed the sum. The next
    /// leader goes on from there.
    Waited(std::time::Duration),
    /// See [`spareline_protocol::Report::missed_earlier`].
    MissedEarlier(Vec<u64>),
    /// See [`spareline_protocol::Report::start_step`].
    StartStep(u64),
    /// Only stored logs have this, and it changes nothing.
    Verdicts(spareline_protocol::Verdicts),
    /// See [`spareline_protocol::Settings::stream_shards`].
    StreamShards(Option<spareline_protocol::StreamShards>),
}

/// An error in the update of a step, which no host has been seen to apply since.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FailedUpdate {
    /// The restore that the host's state belonged to.
    pub restore: RestoreId,
    /// The step.
    pub step: Step,
    /// The host and its error, in words.
    pub why: String,
}

/// The outcome of a round in which every host voted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VoteResult {
    /// The generation of the round. The commit is ignored in any other.
    pub generation: Generation,
    /// The step to commit.
    pub step: Step,
    /// For each rank, the digest of the state before the step.
    pub digests: Vec<Digest>,
    /// The squared norm of the reduced gradient, added up over the ranks.
    pub norm_squared: f64,
    /// The mean of the losses that the hosts reported.
    pub loss: Option<f32>,
    /// The smallest and the largest norm of one batch's gradient.
    pub batch_norms: Option<(f64, f64)>,
    /// A hash of the summary that each rank got for each batch. A replay applies a step that it has
    /// computed again only if it gets the same.
    pub fingerprint: Digest,
    /// Each batch's gradient over all ranks, with which new processes are compared after a restore.
    #[serde(default)]
    pub passes: Vec<(GroupId, Summary)>,
    /// The sums of this step and of earlier ones that hosts have written since the last entry.
    pub written_sums: Vec<WrittenSum>,
    /// What the leader has measured so far.
    pub timings: Timings,
    /// How long the step waited for the script's own code, while that showed progress.
    pub evaluated: Duration,
    /// How far the state transfer to a returning group has come.
    pub transfer: TransferProgress,
    /// How many of the steps after `step` this commit replays too.
    #[serde(default)]
    pub later_steps: u8,
}

/// What a commit says about the transfer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferProgress {
    /// There is none, or it is still connecting. If it was due, it has failed.
    #[default]
    None,
    /// It is due in the next round.
    Connected,
    /// The commit admits the receivers, and the new generation takes over the communicator.
    Complete,
}

/// The measurements behind the failure detector's deadlines. A new leader starts with those of the
/// latest commit, and so notices a fault as soon as its predecessor would have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timings {
    /// The time from one commit to the next.
    pub step: Duration,
    /// How long the slowest group takes for its gradient.
    pub slowest: Duration,
    /// By how much the slowest group trails the median group: usually, and at most. `None` until
    /// enough steps have been measured.
    pub spread: Option<(Duration, Duration)>,
    /// The longest recent gap between heartbeats: of the median group, and of the second worst.
    /// `None` until enough heartbeats have been measured.
    pub heartbeat_gaps: Option<(Duration, Duration)>,
}

/// A change of the participating groups and of the hosts' slots.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Membership {
    /// The groups that work in the next round.
    pub participants: GroupSet,
    /// Whether to start a new generation even if the participants stay the same.
    pub redo: bool,
    /// The hosts that are blamed.
    pub faults: Vec<Fault>,
    /// The groups that leave because of an outage, for which no host is blamed.
    pub cut_off: GroupSet,
    /// The hosts that take a slot, in order.
    pub moves: Vec<Move>,
    /// The slots that get a new replacement. `None` makes the current replacement a spare again.
    pub replacements: Vec<(Slot, Option<HostId>)>,
    /// Drained hosts that may now leave.
    pub dismissed: Vec<HostId>,
    /// Groups with new processes that have got the same gradient from a batch as older ones.
    /// In a trade of slots, they are named by the slots that they take.
    #[serde(default)]
    pub tried: GroupSet,
    /// In a commit or at the end of a pause, the checks with which the next round begins. Their checkers are
    /// [on trial](super::Reviews::on_trial).
    #[serde(default)]
    pub trials: Vec<Check>,
    /// In a review, whether the groups on trial get their own batches after all.
    #[serde(default)]
    pub ends_trials: bool,
    /// In a commit, the hosts that were late with a batch which has now taken the usual time.
    #[serde(default)]
    pub hiccups: Vec<HostId>,
    /// In the last commit of a replay, whether the next round begins with a new owner of the lost debt.
    #[serde(default)]
    pub hands_over_debt: bool,
    /// In a commit, the hosts that were swapped for slowness, and whose successors are no faster.
    #[serde(default)]
    pub cleared: Vec<HostId>,
    /// In a commit, the disks that the stripes avoid from the next step on, if those change.
    #[serde(default)]
    pub failed_disks: Option<spareline_protocol::FailedDisks>,
}

/// A consequence of applying an entry. The leader reacts to these, and operators are shown them.
#[derive(Clone, Debug)]
pub enum Change {
    /// The log's first entry was applied.
    Began,
    /// A new process of this host was admitted.
    Joined(HostId),
    /// These groups are to get the state from the participants' trainers.
    TransferBegun(GroupSet),
    /// The state transfer to these groups has been given up.
    TransferCancelled(GroupSet),
    /// What was owed for a step is settled, or has another owner.
    Debt {
        /// The step.
        step: Step,
        /// What has become of the debt.
        how: super::Settlement,
    },
    /// A host has taken a slot, or has lost it.
    Assigned {
        /// The host whose role changed.
        host: HostId,
        /// Its new slot, or `None` if it has become a spare.
        slot: Option<Slot>,
    },
    /// A spare has begun to prepare for taking over a slot.
    Replacement {
        /// The host whose role changed.
        host: HostId,
        /// The slot that it will take over.
        slot: Slot,
    },
    /// The successor of a host that was swapped for slowness is no faster, so the verdict is taken back.
    Cleared(HostId),
    /// A drained host was told to exit.
    Dismissed(HostId),
    /// A host was blamed for a fault.
    Fault {
        /// The host, the cause and the evidence.
        fault: Fault,
        /// The slot that the host held.
        slot: Option<Slot>,
        /// The host's group, if the fault removed it from the participants.
        fenced: Option<GroupId>,
    },
    /// So many groups fell silent at once that the run pauses, and no host is blamed.
    Outage {
        /// The groups that fell silent.
        groups: GroupSet,
    },
    /// A new generation has begun.
    Participants {
        /// The generation that begins.
        generation: Generation,
        /// The groups that now work. Empty if the run pauses.
        participants: GroupSet,
        /// The groups that were participants in the previous generation, and no longer are.
        left: GroupSet,
        /// The groups that were not participants in the previous generation.
        entered: GroupSet,
    },
    /// A step number was committed, for the first and only time.
    Committed {
        /// The committed step.
        step: Step,
        /// The groups whose batches are in the step.
        groups: GroupSet,
        /// How many groups the run had in the step.
        group_count: u32,
        /// How many batches the step has used. Some groups may have computed several.
        batches: u32,
        /// The mean of the losses that the hosts reported.
        loss: Option<f32>,
        /// How long the step waited for an evaluation.
        evaluated: std::time::Duration,
    },
    /// Whether no step is due from now on, because the run is held or has ended.
    Idle(bool),
    /// A step that was committed before a restore has been computed again.
    Replayed {
        /// The replayed step.
        step: Step,
    },
    /// A replay cannot go on exactly.
    Impasse(Impasse),
    /// An operator has ordered that the replay roll back wherever it cannot go on exactly.
    RollbackOrdered,
    /// The run has gone back to a checkpoint.
    Restore {
        /// The number of the restore.
        id: RestoreId,
        /// The checkpoint's step, or 0 for the seed.
        step: Step,
    },
    /// A checkpoint is complete, or has reached the store.
    Catalog(CatalogChange),
    /// The run has stopped or halted.
    Ended(Ending),
    /// An operator has resumed the run.
    Resumed,
    /// A new job has taken up the run after its end.
    Reopened,
    /// A new job has brought other code.
    ScriptEdited,
    /// A change of plan has taken effect.
    Plan(PlanEvent),
    /// A command was refused, and changed nothing.
    Refused(Refusal),
    /// A replay has skipped the steps that a rewind or a rollback abandoned.
    SkippedAbandonedSteps {
        /// The restore that the hosts' state now belongs to.
        id: RestoreId,
        /// The step that the state is now at.
        step: Step,
    },
    /// The leader has acted on doubtful gradients of this step.
    Reviewed {
        /// The step in flight.
        step: Step,
        /// What it has decided.
        review: Review,
    },
    /// A batch will never be used.
    Skipped(SkippedBatch),
}
