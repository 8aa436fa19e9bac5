//! One table for each rule. Each row stages a cluster, and lists the suspicions that it must raise.

use spareline_protocol::{
    Blocker, BuiltModel, Check, Digest, GroupId, GroupSet,
    HostPhase::{self, *},
    NeedsGroup, Request, Step, StepPhase, StepTimes, Vote,
};

use super::{
    Severity::{Blocking, Failed, Slow},
    *,
};
use crate::{
    leader::{
        LinkId,
        hosts::votes::Votes,
        step_times::{Delays, find_delays},
        testing::{Cluster, NOW, ms},
    },
    run_state::{
        Cause::{
            self, Closed, Corrupt, Deaf, FellBehind, Hung, Late, Silent, Stuck, TrainerFailed,
            Unreachable,
        },
        Change, Entry, Fault, Membership, Review,
    },
};

type Row = (&'static str, fn(&mut Cluster), &'static [(&'static str, Cause, Severity)]);

#[track_caller]
fn check(rows: &[Row]) {
    for (name, stage, expected) in rows {
        let mut cluster = Cluster::new();
        stage(&mut cluster);
        let found = cluster.suspicions().into_iter();
        let found: Vec<_> = found.map(|it| (it.fault.host, it.fault.cause, it.severity)).collect();
        let expected = expected.iter().map(|&(slot, cause, how)| (cluster.host(slot), cause, how));
        assert_eq!(found, expected.collect::<Vec<_>>(), "{name}");
    }
}

/// Stages the ranks of g1: whether each is blocked, and how many collectives it has entered.
fn in_collectives(cluster: &mut Cluster, phase: HostPhase, millis: u64, ranks: [(bool, u32); 3]) {
    for (slot, (is_blocked, entered)) in ["g1r0", "g1r1", "g1r2"].into_iter().zip(ranks) {
        let activity = cluster.doing(slot, phase, millis);
        activity.waits_for = is_blocked.then_some(Blocker::Collective);
        (activity.collectives, activity.blocked) = (entered, ms(millis / 2));
    }
}

/// Makes the steps take 100 s, so that the margin is at its upper bound of 20 s.
fn very_long_steps(cluster: &mut Cluster) {
    (0..9).for_each(|_| cluster.timing().step.push(ms(100_000)));
    let reports =
        cluster.leader.shared.hosts.sessions_mut().iter_mut().map(|session| &mut session.report);
    reports.for_each(|report| report.activity.times.record(Compute, ms(100_000)));
}

/// Passes usually take a second. These stood still until a redo, which was ten seconds ago.
fn held_up_for_a_minute(cluster: &mut Cluster) {
    let timing = cluster.timing();
    (timing.round_began_at, timing.redos) = (NOW - ms(10_000), 1);
    timing.step_began_at = timing.round_began_at - ms(60_000);
    timing.slowest.push(ms(1000));
    let reports =
        cluster.leader.shared.hosts.sessions_mut().iter_mut().map(|session| &mut session.report);
    reports.for_each(|report| report.activity.times.record(Compute, ms(60_500)));
}

/// Has a host vote before any heartbeat has shown its gradient.
fn votes(cluster: &mut Cluster, slot: &str) {
    let (from, vote) = (cluster.incarnations(&[slot])[0], vote(cluster));
    let Cluster { run_state, leader } = cluster;
    leader.on_request(run_state, LinkId(0), from, Request::Vote(vote));
}

fn vote(cluster: &Cluster) -> Vote {
    Vote {
        generation: cluster.run_state.generation(),
        step: Step(2),
        digest: Digest(0),
        norm_squared: 0.0,
        summary: None,
        loss: None,
        times: StepTimes::from_iter([(StepPhase::Pass, ms(1000))]),
        waited: None,
        stop_asked_in: None,
        has_transferred: false,
        is_sum_partial: false,
        later_sums: 0,
    }
}

fn deaf(cluster: &mut Cluster, slot: &str, millis: u64) {
    let session = cluster.session(slot);
    (session.report.deaf, session.hearing_at) = (true, NOW - ms(millis));
}

fn unreachable(cluster: &mut Cluster, slot: &str, peers: &[&str]) {
    cluster.complains(slot, TroubleKind::Unreachable { peers: cluster.incarnations(peers) });
    cluster.session(slot).report.activity.elapsed = ms(1000);
}

fn unanswered(cluster: &mut Cluster, slot: &str, peers: &[&str], millis: u64) {
    let silences = cluster.incarnations(peers).into_iter().map(|peer| (peer, ms(millis)));
    cluster.session(slot).report.unanswered = silences.collect();
}

/// Records steps in which g1r1 takes this long, and its group waits for it. What is beyond 1 s is in `phase`.
fn steps(cluster: &mut Cluster, count: u32, took_ms: u64, phase: StepPhase) {
    let (took, late) = (ms(took_ms), ms(took_ms - 1000));
    let mut votes = Votes::new(&cluster.run_state);
    for slot in cluster.run_state.spec().slots() {
        let mut vote = vote(cluster);
        match (slot.group, slot.rank.0) {
            (GroupId(1), 1) => vote.times.add(phase, late),
            (GroupId(1), _) => vote.times.add(StepPhase::Collectives, late + ms(1)),
            _ => vote.times.add(StepPhase::Exchange, late + ms(1)),
        }
        votes.record(slot, vote);
    }
    let Cluster { run_state, leader } = cluster;
    let groups = run_state.participants().clone();
    let delays = find_delays(run_state, &votes, &groups);
    let delays = Delays { groups, unevenness: ms(0), took, delays };
    for _ in 0..count {
        leader.shared.hosts.timing.note_passes(run_state, &votes);
        leader.faults.note_delays(leader.shared.view(run_state), &delays);
    }
}

/// Logs that a pass of this host was overdue, and leaves its group among the participants.
fn miss_deadline(cluster: &mut Cluster, slot: &str, cause: Cause) {
    let (observed, limit, peers_took) = (ms(1400), ms(1300), Some(ms(1000)));
    let evidence =
        Evidence::Overdue { phase: Compute, observed, limit, peers_took, ranks_waiting: 0 };
    let faults = vec![Fault { host: cluster.host(slot), cause, evidence }];
    let membership = Membership { faults, ..Membership::of(&cluster.run_state) };
    cluster.append(Entry::Reconfigure { generation: cluster.run_state.generation(), membership });
    cluster.evict(&[], None);
}

#[test]
#[rustfmt::skip]
fn connections_heartbeats_and_what_hosts_say() {
    check(&[
        ("healthy", |_| {}, &[]),
        ("a short silence", |c| c.silent("g1r1", 340), &[]),
        ("silent while the step waits", |c| c.silent("g1r1", 360), &[("g1r1", Silent, Blocking)]),
        ("past the heartbeat timeout", |c| c.silent("g1r1", 710), &[("g1r1", Silent, Failed)]),
        ("silent early in a step", |c| { c.silent("g1r1", 1300); c.timing().step_began_at = NOW }, &[]),
        ("silent just before the step is due",
            |c| { c.silent("g1r1", 360); c.timing().step_began_at = NOW - ms(910) }, &[("g1r1", Silent, Blocking)]),
        ("not yet connected to a new leader", |c| { c.silent("g1r1", 690); c.session("g1r1").link = None }, &[]),
        ("a silent standby", |c| { c.evict(&[1], None); c.silent("g1r1", 5000) }, &[]),
        ("a death excuses the rest of the group",
            |c| { c.session("g1r0").closed = true; c.silent("g1r1", 900); c.complains("g1r2", TroubleKind::Failed) },
            &[("g1r0", Closed, Failed)]),
        ("a failure waits until the rest of the group has been heard",
            |c| { c.complains("g1r2", TroubleKind::Failed); c.session("g1r2").troubled_at = NOW }, &[]),
        ("and then counts", |c| c.complains("g1r2", TroubleKind::Failed), &[("g1r2", TrainerFailed, Failed)]),
        ("corrupt", |c| c.complains("g1r1", TroubleKind::Corrupt), &[("g1r1", Corrupt, Failed)]),
        ("no state", |c| c.session("g1r1").report.holding = None, &[("g1r1", FellBehind, Failed)]),
        ("deaf", |c| deaf(c, "g1r1", 800), &[("g1r1", Deaf, Blocking)]),
        ("a standby that is briefly deaf", |c| { c.evict(&[1], None); deaf(c, "g1r1", 800) }, &[]),
        ("a standby that stays deaf", |c| { c.evict(&[1], None); deaf(c, "g1r1", 7000) }, &[("g1r1", Deaf, Failed)]),
    ]);
}

#[test]
#[rustfmt::skip]
fn a_participant_has_a_deadline_for_each_phase() {
    check(&[
        ("within the margin", |c| _ = c.doing("g1r1", Compute, 1240), &[]),
        ("late", |c| _ = c.doing("g1r1", Compute, 1260), &[("g1r1", Late, Blocking)]),
        ("with quick steps, a first lateness has a shorter margin than one that costs the slot",
            |c| { c.quicken(); c.doing("g1r1", Compute, 210); }, &[("g1r1", Late, Blocking)]),
        ("which is longer", |c| { c.quicken(); c.evict(&[], Some(("g1r1", Late))); c.doing("g1r1", Compute, 340); }, &[]),
        ("but not for the failure of a rank that has finished",
            |c| { c.quicken(); c.evict(&[], Some(("g1r0", Late))); c.doing("g1r1", Compute, 210); }, &[("g1r1", Late, Blocking)]),
        ("an earlier failure does not show that the host is the cause",
            |c| { c.evict(&[], Some(("g1r1", Late))); c.doing("g1r1", Compute, 1400); }, &[("g1r1", Late, Blocking)]),
        ("but being slow does",
            |c| { miss_deadline(c, "g1r1", Hung); c.doing("g1r1", Compute, 1400); }, &[("g1r1", Hung, Blocking)]),
        ("a batch that has been late gets late_max_s",
            |c| { miss_deadline(c, "g1r1", Late); c.doing("g1r1", Compute, 20_000); }, &[]),
        ("and no more",
            |c| { miss_deadline(c, "g1r1", Late); c.doing("g1r1", Compute, 21_100); }, &[("g1r1", Late, Blocking)]),
        ("noisy heartbeats lengthen the margin",
            |c| { [1, 2].into_iter().for_each(|g| c.timing().record_gap(GroupId(g), ms(200))); c.timing().update(NOW, &Default::default(), 0); c.doing("g1r1", Compute, 1390); }, &[]),
        ("so do groups that replace each other",
            |c| { c.timing().admissions = 3; c.doing("g1r1", Compute, 1900); }, &[]),
        ("few groups have finished",
            |c| (1..7).for_each(|group| _ = c.doing(&format!("g{group}r0"), Compute, 5000)), &[]),
        ("peers that were unusually quick",
            |c| { c.quicken(); c.timing().slowest.push(ms(1000)); c.doing("g1r1", Compute, 800); }, &[]),
        ("a pass may use the longest margin", |c| { very_long_steps(c); c.doing("g1r1", Compute, 119_000); }, &[]),
        ("but not after an update that has used half of it",
            |c| { very_long_steps(c); c.doing("g1r1", Compute, 111_000).times.record(Update, ms(10_000)); }, &[("g1r1", Late, Blocking)]),
        ("or after a redo for which the run has waited as long",
            |c| {
                very_long_steps(c);
                let timing = c.timing();
                (timing.redos, timing.step_began_at) = (1, timing.round_began_at - ms(110_000));
                c.doing("g1r1", Compute, 111_000);
            },
            &[("g1r1", Late, Blocking)]),
        ("a pass whose clock a redo has restarted gets no time for its peers' wait",
            |c| { held_up_for_a_minute(c); c.doing("g1r1", Compute, 7000); }, &[("g1r1", Late, Blocking)]),
        ("but time for a whole pass", |c| { held_up_for_a_minute(c); c.doing("g1r1", Compute, 1500); }, &[]),
        ("and as long as its peers, if the leader knows no usual pass",
            |c| { held_up_for_a_minute(c); c.timing().slowest = Default::default(); c.doing("g1r1", Compute, 7000); }, &[]),
        ("a long update", |c| _ = c.doing("g1r1", Update, 1100), &[]),
        ("a hung update", |c| _ = c.doing("g1r1", Update, 1200), &[("g1r1", Late, Blocking)]),
        ("hung in a checksum after its gradient",
            |c| { c.doing("g1r1", Checksum, 4000); c.session("g1r1").report.computed = Some(Step(2)) }, &[("g1r1", Late, Blocking)]),
        ("a new process group", |c| _ = c.doing("g1r1", Rendezvous, 3000), &[]),
        ("serving a snapshot", |c| _ = c.doing("g1r1", Snapshot, 1900), &[]),
        ("hung in a snapshot", |c| _ = c.doing("g1r1", Snapshot, 2000), &[("g1r1", Late, Blocking)]),
        ("fetching the last step", |c| _ = c.doing("g1r1", Resync, 100), &[]),
        ("fetching it for too long",
            |c| { c.doing("g1r1", Resync, 100); c.timing().round_began_at = NOW - ms(9500) },
            &[("g1r1", Late, Blocking)]),
        ("an evaluation that has shown progress lately", |c| _ = c.doing("g1r1", UserCode, 19_000), &[]),
        ("a silent one is left behind", |c| _ = c.doing("g1r1", UserCode, 21_000), &[("g1r1", Late, Blocking)]),
        ("its host goes on with it, and keeps its slot",
            |c| { c.evict(&[1], Some(("g1r1", Late))); c.doing("g1r1", UserCode, 600_000).cancelled_for = Some(ms(0)) }, &[]),
        ("a slow batch", |c| _ = c.doing("g1r1", LoadBatch, 19_000), &[]),
        ("one that the others must not wait for", |c| _ = c.doing("g1r1", LoadBatch, 21_000), &[("g1r1", Late, Blocking)]),
        ("its host goes on loading it, and keeps its slot",
            |c| { c.evict(&[1], Some(("g1r1", Late))); c.doing("g1r1", LoadBatch, 300_000).cancelled_for = Some(ms(280_000)) }, &[]),
        ("unless the loader never returns",
            |c| { c.evict(&[1], Some(("g1r1", Late))); c.doing("g1r1", LoadBatch, 320_000).cancelled_for = Some(ms(300_000)) }, &[("g1r1", Hung, Failed)]),
        ("or the evaluation",
            |c| { c.evict(&[1], Some(("g1r1", Late))); c.doing("g1r1", UserCode, 1_900_000).cancelled_for = Some(ms(0)) }, &[("g1r1", Hung, Failed)]),
        ("a task that is not aborted",
            |c| c.session("g1r1").report.activity.cancelled_for = Some(ms(800)), &[("g1r1", Hung, Failed)]),
    ]);
}

#[test]
#[rustfmt::skip]
fn a_standby_is_not_blamed_while_its_donor_repeats_an_evaluation() {
    fn waiting(cluster: &mut Cluster, donor_has: u64) {
        cluster.evict(&[1], None);
        cluster.doing("g1r1", Resync, 60_000).waits_for = Some(Blocker::Peers);
        cluster.session("g1r1").report.holding = None;
        cluster.doing("g0r1", UserCode, 0);
        cluster.session("g0r1").report.holding.as_mut().unwrap().step = Step(donor_has);
        _ = cluster.leader.decide(&cluster.run_state);
    }
    check(&[
        ("an evaluation after the update", |c| waiting(c, 1), &[("g1r1", Hung, Failed)]),
        ("one before it", |c| waiting(c, 0), &[]),
    ]);
}

#[test]
#[rustfmt::skip]
fn a_checker_that_the_step_can_do_without_gets_little_time_to_load() {
    fn loading(cluster: &mut Cluster, checkers: &[u32], slow: &[u32], millis: u64) {
        let checks = checkers.iter().map(|&by| Check { of: GroupId(0), by: GroupId(by) });
        let (generation, membership) = (cluster.run_state.generation(), Membership::of(&cluster.run_state));
        cluster.append(Entry::Review { generation, review: Review::Check(checks.collect()), membership });
        slow.iter().for_each(|group| _ = cluster.doing(&format!("g{group}r1"), LoadBatch, millis));
    }
    check(&[
        ("a slow batch", |c| loading(c, &[1, 2], &[1], 19_000), &[]),
        ("another checker has loaded its own", |c| loading(c, &[1, 2], &[1], 21_000), &[("g1r1", Late, Blocking)]),
        ("it is slow for all of them", |c| loading(c, &[1, 2], &[1, 2], 21_000), &[]),
        ("the only checker", |c| loading(c, &[1], &[1], 21_000), &[("g1r1", Late, Blocking)]),
        ("but not the next one", |c| { loading(c, &[1], &[1], 21_000); c.timing().step_began_at = NOW - ms(43_000) }, &[]),
    ]);
}

#[test]
#[rustfmt::skip]
fn the_rank_that_the_others_wait_for_is_named() {
    check(&[
        ("the one that is not blocked",
            |c| in_collectives(c, Compute, 2000, [(true, 3), (false, 9), (true, 3)]), &[("g1r1", Late, Blocking)]),
        ("the one that is behind its lane, though another has entered fewer",
            |c| {
                in_collectives(c, Compute, 2000, [(true, 8), (true, 20), (true, 80)]);
                for (slot, entered) in [("g0r0", 10), ("g0r1", 100), ("g0r2", 100)] {
                    c.session(slot).report.activity.collectives = entered;
                }
            },
            &[("g1r1", Stuck, Blocking)]),
        ("the one that has hardly waited",
            |c| { in_collectives(c, Compute, 2000, [(true, 5); 3]); c.session("g1r0").report.activity.blocked = ms(10) },
            &[("g1r0", Late, Blocking)]),
        ("even if another happens to be between two collectives",
            |c| { in_collectives(c, Compute, 2000, [(true, 5); 3]); c.session("g1r0").report.activity.blocked = ms(400); c.session("g1r2").report.activity.waits_for = None },
            &[("g1r0", Late, Blocking)]),
        ("or has waited no longer than its stage of a pipeline always does",
            |c| {
                in_collectives(c, Compute, 2000, [(true, 5); 3]);
                c.session("g1r2").report.activity.blocked = ms(900);
                for group in 2..8 {
                    let peer = &mut c.session(&format!("g{group}r2")).report.activity;
                    (peer.phase, peer.blocked) = (Reduce, ms(800));
                }
            },
            &[("g1r2", Late, Blocking)]),
        ("without any sign, the one that was assigned first",
            |c| { in_collectives(c, Compute, 2000, [(true, 5); 3]); ["g1r1", "g1r2"].iter().for_each(|it| c.session(it).assigned_at = NOW) },
            &[("g1r0", Stuck, Blocking)]),
        ("which is a guess, and so costs no slot even if that host was late before",
            |c| { c.evict(&[], Some(("g1r0", Late))); in_collectives(c, Compute, 2000, [(true, 4), (true, 5), (true, 5)]) },
            &[("g1r0", Stuck, Blocking)]),
        ("a deadlock is ended even at the quorum",
            |c| { let it = c.doing("g1r1", Compute, 8000); (it.waits_for, it.blocked) = (Some(Blocker::Collective), ms(7500)) },
            &[("g1r1", Stuck, Failed)]),
        ("none while one rank evaluates",
            |c| { in_collectives(c, Compute, 9000, [(false, 0), (true, 1), (true, 1)]); c.doing("g1r0", UserCode, 9000); }, &[]),
        ("none when that rank has just finished, and the others' reports are on their way",
            |c| { in_collectives(c, Compute, 2000, [(false, 9), (true, 8), (true, 8)]); let it = c.session("g1r0"); (it.report.computed, it.finished_at) = (Some(Step(2)), NOW) }, &[]),
        ("none when that rank's vote has come before its next heartbeat",
            |c| { in_collectives(c, Compute, 2000, [(false, 9), (true, 8), (true, 8)]); votes(c, "g1r0") }, &[]),
        ("without collectives, each late rank",
            |c| ["g1r0", "g1r2"].iter().for_each(|it| _ = c.doing(it, Compute, 2000)),
            &[("g1r0", Late, Blocking), ("g1r2", Late, Blocking)]),
        ("and one that was slow before is replaced",
            |c| { miss_deadline(c, "g1r2", Hung); ["g1r0", "g1r2"].iter().for_each(|it| _ = c.doing(it, Compute, 2000)) },
            &[("g1r0", Late, Blocking), ("g1r2", Hung, Blocking)]),
        ("in a standby's rendezvous",
            |c| { c.evict(&[1], None); in_collectives(c, Rendezvous, 12_100, [(false, 0), (true, 1), (true, 1)]) },
            &[("g1r0", Hung, Failed)]),
    ]);
}

#[test]
#[rustfmt::skip]
fn a_standby_has_a_longer_deadline() {
    fn standby(cluster: &mut Cluster, blamed: Option<Cause>, phase: HostPhase, millis: u64) -> &mut spareline_protocol::Activity {
        cluster.evict(&[1], blamed.map(|cause| ("g1r1", cause)));
        cluster.doing("g1r1", phase, millis)
    }
    check(&[
        ("idle with the current state", |c| _ = standby(c, None, Idle, 600_000), &[]),
        ("idle through a long step that has just committed",
            |c| { standby(c, None, Idle, 600_000); c.session("g1r1").report.holding.as_mut().unwrap().step = Step(0) }, &[]),
        ("a slow resync", |c| _ = standby(c, None, Resync, 8900), &[]),
        ("a stalled resync", |c| _ = standby(c, None, Resync, 9100), &[("g1r1", Hung, Failed)]),
        ("a failure doubles the limit", |c| _ = standby(c, Some(Silent), Resync, 17_000), &[]),
        ("a wait from before an outage",
            |c| { standby(c, None, Resync, 60_000).waits_for = Some(Blocker::Peers); c.session("g1r1").watched_since = NOW }, &[]),
        ("no source to resync from",
            |c| { standby(c, None, Resync, 60_000); (0..8).for_each(|group| c.session(&format!("g{group}r1")).report.holding = None); c.evict(&[0, 2], None) }, &[]),
        ("a rank that must meet its group before it can resync",
            |c| {
                standby(c, None, Resync, 60_000);
                let (report, needs_group) = (&mut c.session("g1r1").report, NeedsGroup::ToUpdate);
                (report.ready_for, report.built) = (None, Some(BuiltModel { needs_group, ..Default::default() }));
            },
            &[]),
        ("a slow start is raced", |c| _ = standby(c, None, Init, 7000), &[("g1r1", Cause::Slow, Slow)]),
        ("a slow start that needs its group",
            |c| { standby(c, None, Init, 20_000); c.doing("g1r0", Init, 100).collectives = 1 }, &[]),
        ("an endless start", |c| _ = standby(c, None, Init, 201_000), &[("g1r1", Cause::Slow, Slow), ("g1r1", Hung, Failed)]),
        ("slow to leave a broken collective", |c| standby(c, None, Compute, 5000).cancelled_for = Some(ms(4000)), &[]),
        ("late, and then not aborting",
            |c| standby(c, Some(Late), Compute, 2000).cancelled_for = Some(ms(800)), &[("g1r1", Hung, Failed)]),
        ("late, and still in that update", |c| _ = standby(c, Some(Late), Update, 1800), &[("g1r1", Hung, Failed)]),
    ]);
}

#[test]
#[rustfmt::skip]
fn the_end_of_a_broken_link_with_more_broken_links_is_named() {
    check(&[
        ("several peers name one host",
            |c| ["g2r1", "g3r1"].iter().for_each(|it| unreachable(c, it, &["g1r1"])), &[("g1r1", Unreachable, Blocking)]),
        ("the accused cannot reach its own group either",
            |c| { unreachable(c, "g2r1", &["g1r1"]); unanswered(c, "g1r1", &["g1r0"], 300) }, &[("g1r1", Unreachable, Blocking)]),
        ("two links are broken now, and a peer had one before",
            |c| { unreachable(c, "g1r1", &["g0r1", "g2r1"]); c.had_broken_link("g7r1", "g2r1") },
            &[("g1r1", Unreachable, Blocking)]),
        ("it was in a broken link before",
            |c| { unreachable(c, "g2r1", &["g1r1"]); c.had_broken_link("g7r1", "g1r1") },
            &[("g1r1", Unreachable, Blocking)]),
        ("evicting the accuser has not helped",
            |c| { unreachable(c, "g2r1", &["g1r1"]); c.had_broken_link("g2r1", "g1r1") }, &[("g1r1", Unreachable, Blocking)]),
        ("nor is it held against the accuser that it could not reach a host that reaches nobody",
            |c| {
                unreachable(c, "g2r1", &["g1r1"]);
                c.had_broken_link("g2r1", "g1r1");
                c.had_broken_links("g7r1", "g2r1", 3);
            },
            &[("g1r1", Unreachable, Blocking)]),
        ("the accuser has tested its other links, and the accused has not",
            |c| { unreachable(c, "g2r1", &["g1r1"]); c.session("g2r1").report.activity.waits_for = Some(Blocker::Peers) },
            &[("g1r1", Unreachable, Blocking)]),
        ("not while the accuser still receives from others",
            |c| { unreachable(c, "g2r1", &["g1r1"]); c.session("g2r1").report.activity.elapsed = ms(10) }, &[]),
        ("a silent peer explains itself",
            |c| { unreachable(c, "g2r1", &["g1r1"]); c.silent("g1r1", 400) }, &[("g1r1", Silent, Blocking)]),
        ("a link that nothing needs", |c| unanswered(c, "g1r1", &["g1r0"], 5000), &[]),
        ("a link that a rendezvous needs",
            |c| { c.evict(&[1], None); in_collectives(c, Rendezvous, 2000, [(true, 1); 3]); unanswered(c, "g1r0", &["g1r1", "g1r2"], 1500) },
            &[("g1r0", Unreachable, Failed)]),
        ("a reduction that fails once", |c| unreachable(c, "g1r1", &[]), &[]),
        ("and again after a redo",
            |c| { unreachable(c, "g1r1", &[]); c.timing().redos = 1 }, &[("g1r1", TrainerFailed, Blocking)]),
    ]);
}

#[test]
#[rustfmt::skip]
fn a_straggler_has_delayed_five_steps_and_cost_more_than_a_swap() {
    use StepPhase::{Load, Pass, Script};
    const STRAGGLER: &[(&str, Cause, Severity)] = &[("g1r1", Cause::Slow, Slow)];
    fn steps(cluster: &mut Cluster, count: u32, took_ms: u64, phase: StepPhase) {
        if cluster.timing().slowest.get().is_zero() {
            self::steps(cluster, 9, 1000, phase);
        }
        self::steps(cluster, count, took_ms, phase);
    }
    check(&[
        ("four slow steps", |c| steps(c, 4, 1500, Pass), &[]),
        ("five", |c| steps(c, 5, 1500, Pass), STRAGGLER),
        ("a good step between", |c| { steps(c, 4, 1500, Pass); steps(c, 1, 1000, Pass); steps(c, 1, 1500, Pass) }, STRAGGLER),
        ("recovered", |c| { steps(c, 5, 1500, Pass); steps(c, 5, 1000, Pass) }, &[]),
        ("cheaper than a swap so far", |c| steps(c, 12, 1100, Pass), &[]),
        ("but not for long", |c| steps(c, 14, 1100, Pass), STRAGGLER),
        ("no slower than a spare may be", |c| steps(c, 900, 1020, Pass), &[]),
        ("a slow loader", |c| steps(c, 5, 5000, Load), STRAGGLER),
        ("evaluations", |c| steps(c, 9, 5000, Script), &[]),
    ]);
}

#[test]
fn the_steps_of_a_straggler_widen_no_deadline_once_it_has_gone() {
    for (evicted, is_forgotten) in [(1, true), (2, false)] {
        let mut cluster = Cluster::new();
        steps(&mut cluster, 9, 9000, StepPhase::Pass);
        (0..9).for_each(|_| cluster.timing().step.push(ms(9000)));
        let (host, fenced) = (cluster.host(&format!("g{evicted}r1")), Some(GroupId(evicted)));
        let (fault, slot) = (Fault::new(host, Cause::Slow), Some(cluster.slot(host)));
        cluster.evict(&[evicted], None);
        let Cluster { run_state, leader } = &mut cluster;
        let timing = &mut leader.shared.hosts.timing;
        leader.faults.stragglers.on_change(
            run_state,
            timing,
            &Change::Fault { fault, slot, fenced },
        );
        let longest = [&timing.step, &timing.slowest, &timing.spread].map(|it| it.get());
        assert_eq!(longest.map(|it| it <= ms(1000)), [is_forgotten; 3]);
    }
}

#[test]
fn a_reduction_is_redone_later_each_time() {
    for (stalled_ms, redos, is_stalled) in [(3900, 0, false), (4100, 0, true), (4100, 1, false)] {
        let mut cluster = Cluster::new();
        let Cluster { run_state, leader } = &mut cluster;
        (leader.shared.hosts.timing.round_began_at, leader.shared.hosts.timing.redos) =
            (NOW - ms(60_000), redos);
        leader
            .shared
            .hosts
            .sessions_mut()
            .iter_mut()
            .for_each(|it| it.report.activity.elapsed = ms(stalled_ms));
        assert_eq!(is_reduction_stalled(leader.view(NOW, run_state)), is_stalled);
    }
}

#[test]
fn long_steps_delay_no_redo_and_slow_exchanges_only_by_a_bounded_time() {
    for (usual_ms, limit_ms) in [(0, 4000), (1000, 7000), (15_000, 23_000)] {
        for stalled_ms in [limit_ms - 100, limit_ms + 100] {
            let mut cluster = Cluster::new();
            let Cluster { run_state, leader } = &mut cluster;
            let timing = &mut leader.shared.hosts.timing;
            timing.round_began_at = NOW - ms(60_000);
            (0..9).for_each(|_| timing.step.push(ms(20_000)));
            for sample in [usual_ms, usual_ms + 3000, usual_ms + 3000] {
                timing.standstills.push(ms(sample));
            }
            let activities =
                leader.shared.hosts.sessions_mut().iter_mut().map(|it| &mut it.report.activity);
            activities.for_each(|it| it.elapsed = ms(stalled_ms));
            assert_eq!(is_reduction_stalled(leader.view(NOW, run_state)), stalled_ms > limit_ms);
        }
    }
}

#[test]
fn a_lone_group_says_nothing_about_how_long_exchanges_stand_still() {
    let mut cluster = Cluster::new();
    cluster.timing().standstills.push(ms(9000));
    cluster.timing().end_exchange(&GroupSet::from_iter([GroupId(0)]));
    assert_eq!(cluster.timing().standstills.smallest(), ms(9000));
}

#[test]
fn a_step_with_a_check_does_not_delay_the_redo_for_a_pass_that_is_held_up() {
    let (mut cluster, groups) = (Cluster::new(), GroupSet::from_iter([GroupId(0)]));
    for _ in 0..9 {
        cluster.timing().begin_step(NOW - ms(50_000));
        cluster.timing().begin_round(NOW - ms(30_000), &groups, &groups, true);
        cluster.timing().end_step(Some(ms(40_000)), false);
    }
    cluster.timing().begin_step(NOW - ms(9000));
    cluster.doing("g1r1", Compute, 4100).waits_for = Some(Blocker::Peers);
    assert!(is_reduction_stalled(cluster.leader.view(NOW, &cluster.run_state)));
}

/// The host receives data all the time, but too little.
#[test]
fn a_slow_disk_in_every_step_does_not_lengthen_the_wait_for_a_last_sum() {
    let mut cluster = Cluster::new();
    let groups = cluster.run_state.participants().clone();
    for _ in 0..9 {
        cluster.timing().end_exchange(&groups);
        cluster.timing().end_step(Some(ms(20_000)), false);
    }
    cluster.timing().begin_step(NOW - ms(25_000));
    cluster.session("g1r1").report.computed = None;
    cluster.doing("g1r1", Resync, 100);
    let blamed: Vec<_> = cluster.suspicions().iter().map(|it| it.fault.host).collect();
    assert_eq!(blamed, [cluster.host("g1r1")]);
}

#[test]
fn a_host_with_two_broken_links_is_blamed_although_one_peer_has_only_just_begun_to_wait() {
    let mut cluster = Cluster::new();
    unreachable(&mut cluster, "g1r0", &["g0r0", "g2r0"]);
    for (slot, waited_ms) in [("g1r0", 1000), ("g0r0", 600), ("g2r0", 1000)] {
        let activity = &mut cluster.session(slot).report.activity;
        (activity.waits_for, activity.elapsed) = (Some(Blocker::Peers), ms(waited_ms));
    }
    let blamed: Vec<_> = cluster.suspicions().iter().map(|it| it.fault.host).collect();
    assert_eq!(blamed, [cluster.host("g1r0")]);
}

#[test]
fn the_hosts_of_one_machine_are_blamed_although_they_are_most_of_their_lane() {
    let machine = |n: usize| if n.is_multiple_of(3) && n < 15 { 0 } else { n };
    let mut cluster = Cluster::on_machines(machine);
    let (inside, outside) = (["g0r0", "g1r0", "g2r0", "g3r0", "g4r0"], ["g5r0", "g6r0", "g7r0"]);
    inside.iter().for_each(|it| unreachable(&mut cluster, it, &outside));
    let mut blamed: Vec<_> = cluster.suspicions().iter().map(|it| it.fault.host).collect();
    blamed.sort();
    assert_eq!(blamed, inside.map(|it| cluster.host(it)));
}

#[test]
fn a_pass_that_waits_for_another_group_is_not_late_but_has_the_round_redone() {
    for (waited_ms, round_ms, is_redone) in
        [(3900, 9000, false), (4100, 9000, true), (9000, 500, false)]
    {
        let mut cluster = Cluster::new();
        cluster.timing().round_began_at = NOW - ms(round_ms);
        cluster.doing("g1r0", Compute, 9000);
        cluster.doing("g1r1", Compute, waited_ms).waits_for = Some(Blocker::Peers);
        assert!(cluster.suspicions().is_empty());
        assert_eq!(is_reduction_stalled(cluster.leader.view(NOW, &cluster.run_state)), is_redone);
    }
}

#[test]
fn a_vote_that_is_held_back_for_a_standby_is_no_stalled_reduction() {
    let mut cluster = Cluster::new();
    cluster.timing().round_began_at = NOW - ms(60_000);
    for session in cluster.leader.shared.hosts.sessions_mut() {
        let activity = &mut session.report.activity;
        (activity.elapsed, activity.waits_for) = (ms(10_000), Some(Blocker::Peers));
    }
    assert!(!is_reduction_stalled(cluster.leader.view(NOW, &cluster.run_state)));
}

#[test]
fn a_spare_is_busy_only_once_it_takes_longer_than_the_participants_did() {
    for (millis, expected) in [(2600, false), (2800, true)] {
        let mut cluster = Cluster::new();
        cluster.doing("g1r1", Init, millis);
        let view = cluster.leader.view(NOW, &cluster.run_state);
        assert_eq!(is_busy(view, cluster.host("g1r1")), expected);
    }
}

#[test]
fn a_suspicion_says_what_was_measured() {
    let mut cluster = Cluster::new();
    in_collectives(&mut cluster, Compute, 4200, [(true, 1), (false, 0), (true, 1)]);
    cluster.doing("g1r1", Update, 4200);
    assert_eq!(
        cluster.suspicions()[0].fault.reason(),
        "in update for 4.2 s, limit 1.15 s, its peers took 0.3 s, 2 other ranks were blocked in collectives"
    );
}
