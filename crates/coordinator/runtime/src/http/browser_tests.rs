//! The page in a real browser. These are skipped if `chromium` is not installed.
//!
//! Set `SPARELINE_SCREENSHOTS` to a folder to get a picture of each.

use std::{
    io::{ErrorKind, Write, stderr},
    path::Path,
};

use axum::{Json, Router, routing::get};
use spareline_coordinator_core::run_state::Cause;
use spareline_protocol::{GroupId, PlanEvent, PlanEventKind, RunSpec, Step};
use tokio::{net::TcpListener, process::Command};

use spareline_monitor::{
    rig::Rig,
    status::{
        Condition, CoordinatorRole, CoordinatorStatus, Detail, Resync, State, Status, TierStatus,
        builder::read_run_state, hosts::count_hosts, machines::rank_machines,
    },
};

/// The document after its scripts have run.
async fn visit(name: &str, router: Router, fragment: &str) -> Option<String> {
    let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/{fragment}", socket.local_addr().unwrap());
    tokio::spawn(super::listener::serve(socket, super::Readers::Anybody, router));
    let profile = tempfile::tempdir().unwrap();
    let mut chromium = Command::new("chromium");
    chromium.args([
        "--headless",
        "--no-sandbox",
        "--disable-gpu",
        "--disable-background-networking",
    ]);
    chromium.args(["--window-size=1440,1040", "--virtual-time-budget=900", "--dump-dom"]);
    chromium.arg(format!("--user-data-dir={}", profile.path().display()));
    if let Some(folder) = std::env::var_os("SPARELINE_SCREENSHOTS") {
        chromium.arg(format!("--screenshot={}.png", Path::new(&folder).join(name).display()));
    }
    match chromium.arg(url).kill_on_drop(true).output().await {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            assert!(std::env::var_os("CI").is_none(), "chromium is not on PATH");
            // Past the test harness, which would swallow it.
            let _ = writeln!(stderr(), "\nSKIPPED: the page is NOT tested. Put chromium on PATH.");
            None
        }
        output => Some(String::from_utf8(output.unwrap().stdout).unwrap()),
    }
}

/// 3,456 hosts after five hours, with two groups out.
fn kestrel() -> (Status, Rig) {
    let (groups, min_groups, hosts_per_group, hosts_per_domain) = (48, 40, 64, 8);
    let store = Some("s3://runs".into());
    let spec = RunSpec {
        groups,
        min_groups,
        hosts_per_group,
        hosts_per_domain,
        store,
        ..RunSpec::default()
    };
    let mut rig = Rig::new(spec, 5.0);
    for (group, cause) in
        (3..).step_by(5).zip([Cause::Closed, Cause::Silent, Cause::Corrupt].repeat(3))
    {
        rig.steps(400);
        rig.fail(&format!("g{group}r9"), cause, 1.5);
        rig.assign_spare(&format!("g{group}r9"), 8 * group + group % 2);
        rig.steps(7);
        rig.admit(&[group]);
    }
    rig.steps(90);
    rig.fail("g17r42", Cause::Hung, 9.0);
    rig.assign_spare("g17r42", 141);
    rig.steps(3);
    rig.fail("g30r3", Cause::Closed, 0.1);
    rig.steps(2);

    let coordinator = |(name, role): (&str, _)| CoordinatorStatus {
        name: name.into(),
        address: String::new(),
        role,
    };
    let standings = [
        ("c0", CoordinatorRole::Follower),
        ("c1", CoordinatorRole::Leader),
        ("c2", CoordinatorRole::Follower),
    ];
    let slot = "g17r42".parse().unwrap();
    let mut status = Status {
        coordinator: "c1".into(),
        current: true,
        run: "<b>kestrel</b>".into(),
        state: State::Reduced,
        summary: "46 of 48 groups train on, without g17, g30".into(),
        step_s: Some(5.0),
        coordinators: standings.map(coordinator).into(),
        resyncs: vec![Resync {
            host: "h3213".into(),
            slot,
            progress: 0.62,
            recovery_source: Some("h554".into()),
        }],
        groups,
        min_groups,
        hosts_per_group,
        hosts_per_domain,
        ..Status::default()
    };
    read_run_state(&mut status, &rig.run_state);
    count_hosts(&mut status, &rig.run_state, None, Detail::Hosts);
    rank_machines(&mut status, &rig.run_state, None);
    status.hosts[3213].condition = Condition::Resyncing;
    status.checkpoints.disks =
        TierStatus { step: Some(Step(3700)), age_steps: status.step.0 - 3700 };
    status.checkpoints.store =
        Some(TierStatus { step: Some(Step(3600)), age_steps: status.step.0 - 3600 });
    (status, rig)
}

#[tokio::test]
async fn the_page_tells_the_snapshot_of_a_large_run() {
    let (mut status, rig) = kestrel();
    let kinds = [
        PlanEventKind::RewoundTo(Step(500)),
        PlanEventKind::ResizedTo(48),
        PlanEventKind::MinGroups(40, 36),
        PlanEventKind::SettingsVersion(1),
    ];
    status.plan_events =
        (701..).map(Step).zip(kinds).map(|(step, kind)| PlanEvent { step, kind }).collect();
    (status.updates, status.checkpoints.pinned) = (status.step.0 - 201, vec![Step(500)]);
    let times = serde_json::json!({"step_s": 5, "milestones": [
        {"milestone": "computed", "half_s": 4.2, "p90_s": 4.3, "last_s": 4.9},
    ]});
    let profile = serde_json::json!({
        "first_step": 1, "steps": 20, "workers": 2944, "slowest_step": 3, "typical": times, "slowest": times,
        "phases": [], "each_step": [],
        "uses": [
            {"kind": "computing", "what": "the pass", "mean_s": 4.2},
            {"kind": "waiting", "what": "slower groups", "mean_s": 0.8},
        ],
        "last": [{"host": "h7", "machine": "m0", "phase": "load", "steps": 10, "cost_s": 6}],
    });
    status.profile = serde_json::from_value(profile).unwrap();
    let recovery = serde_json::json!({
        "step": 640, "groups": [3], "workers": 64, "took_s": 41,
        "stages": [{"stage": "met", "label": "met its group", "half_s": 30, "p90_s": 30, "last_s": 31.5}],
        "uses": [{"kind": "waiting", "what": "a slot", "mean_s": 2}],
        "last": {"host": "h9", "machine": "m1", "slow_in": "the warm-up", "took_s": 28},
    });
    status.arrivals.recoveries.push(serde_json::from_value(recovery).unwrap());
    let snapshot = rig.snapshot();
    let router = super::files()
        .route("/overview", get(async move || Json(status)))
        .route("/timeline", get(async move || Json(snapshot)));
    let Some(page) = visit("kestrel", router, "").await else { return };

    for expected in [
        ">Reduced</h1>",
        "46 of 48",
        "The recovery of 1 group, up to step 640",
        "<td>met its group</td><td>30.00 s</td><td>30.00 s</td><td>31.50 s</td>",
        "h9 was last, with 28.00 s for the warm-up",
        "g17r42 on h1130: its work did not finish",
        "h3213, from h554",
        "waiting for a host",
        "Step 701: rewound to the state of step 500",
        "Step 702: resized to 48 groups",
        "Pinned checkpoints: 500",
        "<polyline class=\"throughput\"",
        "<polyline class=\"loss\"",
        "<strong>m201</strong>",
        "1 eviction",
        " h · stalled ",
        "<td>pass</td><td>4200.0 ms</td><td>4300.0 ms</td><td>4900.0 ms</td>",
        "<td>waiting: slower groups</td><td>800.0 ms</td><td>16.0%</td>",
        "h7 was last in 10 of 20 steps, by 600.0 ms in load",
        "&lt;b&gt;kestrel&lt;/b&gt;",
    ] {
        assert!(page.contains(expected), "the page lacks {expected:?}");
    }
    assert_eq!(
        page.matches("<i class=\"cell ").count() - page.matches("<li><i class=\"cell ").count(),
        3456
    );
    assert_eq!(page.matches("class=\"group out\"").count(), 2);
    assert!(!page.contains("NaN") && !page.contains("undefined"));
}

#[tokio::test]
async fn the_page_of_a_huge_run_shows_its_groups_and_the_hosts_of_one() {
    let spec = RunSpec {
        groups: 40,
        min_groups: 30,
        hosts_per_group: 512,
        hosts_per_domain: 64,
        ..RunSpec::default()
    };
    let mut status = Status {
        groups: 40,
        hosts_per_group: 512,
        hosts_per_domain: 64,
        current: true,
        ..Status::default()
    };
    let mut rig = Rig::new(spec, 5.0);
    rig.steps(3);
    rig.fail("g17r42", Cause::Hung, 9.0);
    read_run_state(&mut status, &rig.run_state);
    count_hosts(&mut status, &rig.run_state, None, Detail::Overview(Some(GroupId(17))));
    assert_eq!(status.hosts.len(), 512);
    let snapshot = rig.snapshot();
    let router = super::files()
        .route("/overview/17", get(async move || Json(status)))
        .route("/timeline", get(async move || Json(snapshot)));
    let Some(page) = visit("huge", router, "#g17").await else { return };
    assert_eq!(page.matches("<a class=\"group").count(), 39);
    assert_eq!(page.matches("title=\"g17r").count(), 512);
    assert!(page.contains("class=\"cell down \" title=\"g17r42,"));
    assert!(!page.contains("NaN") && !page.contains("undefined"));
}

#[tokio::test]
async fn the_page_says_when_its_coordinator_does_not_answer() {
    let Some(page) = visit("silent", super::files(), "").await else { return };
    assert!(page.contains(">No answer</h1>"));
}
