//! The requests of the admin protocol, and their replies.

use std::{collections::BTreeMap, io, sync::Arc};

use serde::{Deserialize, Serialize};
use spareline_coordinator_core::run_state::{Catalog, RunState, SkippedBatch};
use spareline_protocol::{
    ConfigFile, GroupId, IssuedCommand, LogId, PlanEvent, Refusal, RefusalKind, RunId, RunProgress,
    RunSpec, Step, Takes, VerdictAnswer, VerdictRequest,
};

use crate::status::{Detail, Status};

/// The run that a request is meant for, as far as its sender knows. Runs that follow each other
/// often have the same coordinators' addresses.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Addressee {
    /// The run's name.
    pub name: Option<String>,
    /// The run's ID, as the status shows it.
    pub id: Option<String>,
    /// The seed of a file without an ID, if it is not the default.
    pub seed: Option<u64>,
    /// The store of a file without an ID.
    pub store: Option<String>,
    /// The runs that the sender has found in that store, which it may reach under another path.
    pub stored_runs: Vec<RunId>,
}

impl Addressee {
    /// The run that this file describes.
    pub fn of(file: &ConfigFile) -> Self {
        let spec = file.run.as_ref().filter(|_| file.run_id.is_none());
        Self {
            seed: spec.map(|it| it.seed).filter(|&it| it != RunSpec::default().seed),
            store: spec.and_then(|it| it.store.clone()),
            ..Self::named_in(file)
        }
    }

    /// The run that this file names, whatever its seed and store.
    pub fn named_in(file: &ConfigFile) -> Self {
        let name = file.run.as_ref().map(|it| it.name.clone());
        Self { name, id: file.run_id.clone(), ..Self::default() }
    }

    /// Forgets what a coordinator's own file or flags say too, although its log may say otherwise.
    pub(crate) fn forget_shared(&mut self, spec: &RunSpec) {
        self.name.take_if(|name| *name == spec.name);
        self.seed.take_if(|seed| *seed == spec.seed);
        self.store.take_if(|store| Some(&*store) == spec.store.as_ref());
    }

    /// Refuses if the coordinator's run, which has no ID until it has begun, is another.
    pub(crate) fn check(mut self, spec: &RunSpec, id: Option<RunId>) -> Result<(), Refusal> {
        self.forget_shared(spec);
        let hint = "nothing was changed; pass the file of the run that you mean as --config";
        let refuse = |cause, hint| Err(Refusal::new(cause, hint).of_kind(RefusalKind::OtherRun));
        let other = |meant, found| {
            let cause = format!(
                "this is meant for run {meant}, but the coordinators there have run {found}"
            );
            refuse(cause, format!("{hint}; if this is that file, delete any FILE.id beside it"))
        };
        let unlike = |what, id| {
            let cause = format!(
                "this is meant for a run with {what}, but the coordinators there have another"
            );
            refuse(cause, format!("{hint}, or write run_id = \"{id}\" at the top of this one"))
        };
        match (self, id) {
            (Self { name: Some(meant), .. }, _) => other(meant, spec.name.clone()),
            (Self { id: Some(meant), .. }, Some(id)) if meant != id.to_string() => {
                other(meant, id.to_string())
            }
            (Self { seed: Some(seed), .. }, Some(id)) => unlike(format!("the seed {seed}"), id),
            (Self { store: Some(store), stored_runs, .. }, Some(id))
                if !stored_runs.contains(&id) =>
            {
                unlike(format!("the store {store}"), id)
            }
            _ => Ok(()),
        }
    }
}

/// Each is sent together with its [`Addressee`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum AdminRequest {
    Status(Detail),
    Log,
    /// The step log as far as this coordinator has applied it, whether or not it leads.
    KnownLog,
    Catalog,
    Command(IssuedCommand),
    /// It takes effect only with the ticket that the coordinator has just given for its present wait.
    /// Any other gets [`Reply::Ticket`].
    AcceptLoss(Option<u64>),
    /// What this coordinator's disk holds. This and the next two make up [`Client::init`].
    Disk,
    /// A request that the coordinator passes on to its store.
    Store(StoreRequest),
    Init(RunId),
    /// Any coordinator answers once an entry after this index has ended the run, or changed its end.
    EndNews {
        after: u64,
    },
    /// How far the run had come at this checkpoint.
    Progress(Step),
    /// A verdict never goes out of date, so the leader answers without confirming that it leads.
    Verdicts(VerdictRequest),
}

/// What `spareline init` has the coordinators do in the store.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum StoreRequest {
    /// Refuses if the store has a run of this name, other than the bare record of the run `own`.
    /// The store's folder may be made only for a run that has not begun.
    Check { may_create: bool, own: Option<RunId> },
    /// Writes the run's record: once before the run begins, and once after.
    Record { run: RunId, has_begun: bool },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    Status(Arc<Status>),
    Log(Vec<Span>),
    Catalog(Catalog),
    Disk(DiskContents),
    Done,
    /// The command has been obeyed, by this entry if it needed one.
    Logged(LogId),
    /// The request must be sent again with this.
    Ticket(u64),
    Refused(Refusal),
    /// Only the leader can answer, and this coordinator could not confirm that it leads.
    NotLeader,
    Progress(Option<RunProgress>),
    Verdicts(VerdictAnswer),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct DiskContents {
    pub coordinator: String,
    /// The names of all the run's coordinators.
    pub coordinators: Vec<String>,
    /// The run that the disk belongs to, if any.
    pub run: Option<RunId>,
    pub has_entries: bool,
    /// A host that has told this coordinator of a run that it took part in.
    pub host_of_a_run: Option<(String, RunId)>,
    /// The run and the step of the checkpoint that it would begin the run from, and what it would
    /// take from that.
    pub origin: Option<(RunId, Step, Takes)>,
}

/// Consecutive steps of the log that list the same groups.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// The first step of the span.
    pub first: Step,
    /// When that was committed, in Unix seconds, if the run state has kept it.
    pub t: Option<u64>,
    /// The last step of the span, inclusive.
    pub last: Step,
    /// The groups that took part in each of these steps.
    pub groups: Vec<GroupId>,
    /// The changes of plan that begin with one of these steps.
    pub events: Vec<PlanEvent>,
    /// The batches that were skipped just before `first`. A skip always begins a span.
    pub skipped: Vec<SkippedBatch>,
    /// Each group's count of batches after `first` but for `made_up`, if that does not follow from the
    /// steps and skips before. Otherwise empty.
    pub batches: Vec<u64>,
    /// The further batches of `first`, each by its group and by how far it is ahead of that group's own.
    pub made_up: Vec<(GroupId, u64)>,
    /// If `first` is a rollback, how many steps it has taken back.
    pub redone_steps: Option<u64>,
}

impl Span {
    /// Every step of the span, in order.
    pub fn steps(&self) -> impl Iterator<Item = Step> + use<> {
        (self.first.0..=self.last.0).map(Step)
    }
}

/// Writes a log as `steps.jsonl` has it: a line for each step, with `step` and `groups`. From the
/// first skip or rollback on, a line also has `batches`, the batch number that each group used. The line
/// of a skip has `skipped`, the groups whose next batches were passed over before that step.
pub fn write_steps(log: &[Span], mut out: impl io::Write) -> io::Result<()> {
    let mut has_skips = false;
    let mut used = BTreeMap::<GroupId, u64>::new();
    for span in log {
        has_skips |= !span.skipped.is_empty() || !span.batches.is_empty();
        span.skipped.iter().for_each(|it| *used.entry(it.as_counted().0).or_default() += 1);
        for (group, count) in (0..).map(GroupId).zip(&span.batches) {
            used.insert(group, count - u64::from(span.groups.contains(&group)));
        }
        let groups = serde_json::to_string(&span.groups)?;
        for step in span.steps() {
            write!(out, r#"{{"step":{step},"groups":{groups}"#)?;
            let mut take = |&group| {
                let count = used.entry(group).or_default();
                std::mem::replace(count, *count + 1)
            };
            let batches: Vec<u64> = span.groups.iter().map(&mut take).collect();
            if has_skips {
                write!(out, r#","batches":{}"#, serde_json::to_string(&batches)?)?;
            }
            if step == span.first && !span.skipped.is_empty() {
                let groups = Vec::from_iter(span.skipped.iter().map(|it| it.as_counted().0));
                write!(out, r#","skipped":{}"#, serde_json::to_string(&groups)?)?;
            }
            if step == span.first && !span.made_up.is_empty() {
                let named = span.made_up.iter().map(|(it, ahead)| (it, used[it] - 1 + ahead));
                write!(out, r#","made_up":{}"#, serde_json::to_string(&Vec::from_iter(named))?)?;
            }
            for event in span.events.iter().filter(|event| event.step == step) {
                // It is an object with one field, such as `rewound_to`.
                let object = serde_json::to_string(&event.kind)?;
                write!(out, ",{}", &object[1..object.len() - 1])?;
            }
            if let Some(count) = span.redone_steps.filter(|_| step == span.first) {
                write!(out, r#","redone_steps":{count}"#)?;
            }
            writeln!(out, "}}")?;
        }
    }
    Ok(())
}

/// The committed steps, as `spareline log` lists them.
pub(crate) fn spans(run_state: &RunState) -> Vec<Span> {
    let (steps, skipped) = (run_state.steps(), run_state.steps().skipped());
    let changes = steps.spans().iter().map(|&(first, _)| first);
    let skips = skipped.iter().map(|it| it.step).chain(steps.jumps().iter().copied());
    let skips = skips.filter(|&step| step <= steps.last());
    let firsts: std::collections::BTreeSet<_> = changes.chain(skips).collect();
    let lasts = firsts.iter().skip(1).map(|next| next.previous()).chain([steps.last()]);
    let span = |(&first, last)| {
        let from = &skipped[skipped.partition_point(|it| it.step < first)..];
        let reached = steps.jumps().get(&first).map_or(vec![], |&it| run_state.batches_after(it));
        let made_up = |group| {
            steps.made_up(first).iter().rfind(|it| it.of.0 == group).map_or(0, |it| it.ahead)
        };
        Span {
            first,
            t: run_state.annals().time_of(first),
            last,
            groups: steps.groups(first).into_iter().flat_map(|groups| groups.iter()).collect(),
            events: run_state
                .plan_events()
                .iter()
                .filter(|it| (first..=last).contains(&it.step))
                .copied()
                .collect(),
            skipped: from.iter().copied().take_while(|it| it.step == first).collect(),
            batches: (0..).zip(reached).map(|(it, count)| count - made_up(it)).collect(),
            made_up: steps.made_up(first).iter().map(|it| (it.of, it.ahead)).collect(),
            redone_steps: steps
                .rollbacks()
                .find(|it| it.step == first)
                .map(|it| run_state.redone_by(it)),
        }
    };
    firsts.iter().zip(lasts).map(span).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use spareline_coordinator_core::run_state::SkipReason;

    use super::*;

    proptest! {
        #[test]
        fn no_bytes_make_a_decoder_panic(noise: Vec<u8>, at: prop::sample::Index, byte: u8) {
            let mut mutated = postcard::to_stdvec(&Reply::Status(Arc::default())).unwrap();
            *at.get_mut(&mut mutated) = byte;
            for bytes in [noise, mutated] {
                let _ = postcard::from_bytes::<(Addressee, AdminRequest)>(&bytes);
                let _ = postcard::from_bytes::<Reply>(&bytes);
            }
        }
    }

    /// A resize may remove that group, so that no later `batches` shows the skip.
    #[test]
    fn the_skip_of_a_group_that_sits_out_is_on_its_steps_line() {
        let (first, last, reason) = (Step(1), Step(2), SkipReason::NotFinite);
        let skipped =
            vec![SkippedBatch { step: first, group: GroupId(1), batch: 0, reason, dealt_to: None }];
        let (groups, mut out) = (vec![GroupId(0)], Vec::new());
        let (batches, events) = (Vec::new(), Vec::new());
        write_steps(
            &[Span {
                first,
                t: None,
                last,
                groups,
                events,
                skipped,
                batches,
                made_up: vec![],
                redone_steps: None,
            }],
            &mut out,
        )
        .unwrap();
        let lines = [
            r#"{"step":1,"groups":[0],"batches":[0],"skipped":[1]}"#,
            r#"{"step":2,"groups":[0],"batches":[1]}"#,
        ];
        assert!(str::from_utf8(&out).unwrap().lines().eq(lines));
    }

    #[test]
    fn golden_bytes_change_only_with_the_version() {
        spareline_golden::Golden::new("PROTOCOL_VERSION", spareline_protocol::PROTOCOL_VERSION)
            .with::<(Addressee, AdminRequest)>("operator to coordinator")
            .with::<Reply>("coordinator to operator")
            .check("golden/admin.txt");
    }
}
