use std::{
    fs::{self, File},
    io::{BufRead, BufReader, ErrorKind, Write, stderr},
    net::TcpStream,
    process::{Command, Output, Stdio},
    time::Duration,
};

use serde_json::Value;
use spareline_coordinator::{
    admin::Client,
    status::{State, Status},
};
use spareline_net::{Network, Security};

use crate::{
    cluster::{COORDINATORS, Cluster},
    command::{eventually, output},
};

const ALERTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/alerts.yml");
const ALERT_TESTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/tests/alerts.yml");

/// `None` if the tool is not installed.
fn run_if_installed(command: &mut Command) -> Option<Output> {
    match command.output() {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            assert!(std::env::var_os("CI").is_none(), "{command:?} is not installed");
            // Past the test harness, which would swallow it.
            let _ = writeln!(stderr(), "\nSKIPPED: {:?} is not installed", command.get_program());
            None
        }
        output => Some(output.unwrap()),
    }
}

#[test]
fn every_coordinator_s_page_tells_of_a_fault() {
    let mut cluster = Cluster::training_without_deadlines();
    cluster.kill(&["h1"]);
    let reduced = cluster.until("it is reduced", |status| status.state == State::Reduced);
    assert!(reduced.hint.unwrap().contains("start or repair hosts"));
    eventually("the leader's metrics have the eviction and the step's phases", || {
        let mut scrapes = COORDINATORS.into_iter().filter_map(|name| cluster.get(name, "/metrics"));
        scrapes.find(|(_, text)| {
            let has = |series: &str| {
                text.lines().any(|it| {
                    it.contains(series) && ![" 0", " 0.0"].iter().any(|zero| it.ends_with(zero))
                })
            };
            [r#"cause="closed""#, r#"phase="pass""#, "commit_seconds_count"].into_iter().all(has)
        })
    });
    for name in COORDINATORS {
        eventually("the page has the leader's status", || {
            let status: Status = serde_json::from_str(&cluster.get(name, "/status")?.1).ok()?;
            (status.current && status.host_counts.down == 1).then_some(())
        });
        eventually("the timeline has the incident", || {
            let story: Value = serde_json::from_str(&cluster.get(name, "/timeline")?.1).ok()?;
            story["incidents"].to_string().contains("on h1: its connection closed").then_some(())
        });
        assert!(cluster.get(name, "/").unwrap().1.contains("<title>Spareline"));
    }
}

#[test]
fn the_metrics_are_well_formed_and_are_the_ones_that_the_alerts_use() {
    let cluster = Cluster::training();
    let metrics = eventually("a leader is scraped", || {
        let mut scrapes = COORDINATORS.into_iter().filter_map(|name| cluster.get(name, "/metrics"));
        scrapes.find(|(_, text)| text.contains("spareline_leader{run=\"test\"} 1"))
    });
    let (alerts, metrics) = (fs::read_to_string(ALERTS).unwrap(), metrics.1);
    let words = alerts.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    for name in words.filter(|word| word.starts_with("spareline_")) {
        assert!(metrics.contains(&format!("\n{name}{{")), "{name} is not a metric");
    }
    assert!(!metrics.contains("h0"), "no label may name a host");

    fs::write(cluster.path("metrics"), metrics).unwrap();
    let scrape = File::open(cluster.path("metrics")).unwrap();
    let checks = [
        run_if_installed(Command::new("promtool").args(["check", "metrics"]).stdin(scrape)),
        run_if_installed(Command::new("promtool").args(["check", "rules", ALERTS])),
        run_if_installed(Command::new("promtool").args(["test", "rules", ALERT_TESTS])),
    ];
    for output in checks.into_iter().flatten() {
        assert!(output.status.success(), "{output:?}");
    }
}

#[test]
fn with_credentials_only_operators_see_the_page() {
    let mut cluster = Cluster::new();
    cluster.run(&format!("credentials keys --page-name {}", cluster.ip));
    cluster.flags = "--credentials keys";
    cluster.start(&["c0", "c1", "c2", "h0", "h1", "h2"]);
    cluster.run("init");
    cluster.until_whole();
    assert_eq!(cluster.get("c0", "/status"), None);

    for (flags, is_let_in) in [
        ("--cert operator.pem", true),
        ("--cert monitor.pem", true),
        ("--cert host.pem", false),
        ("", false),
    ] {
        let mut curl = Command::new("curl");
        curl.current_dir(cluster.path("keys")).args([
            "--noproxy",
            "*",
            "--fail",
            "--cacert",
            "ca.pem",
        ]);
        curl.args(flags.split_whitespace()).arg(format!("https://{}:8400/status", cluster.ip));
        let Some(output) = run_if_installed(&mut curl) else { return };
        assert_eq!(output.status.success(), is_let_in, "{flags}: {output:?}");
    }
}

#[test]
fn credentials_are_rotated_while_the_run_trains() {
    let mut cluster = Cluster::new();
    cluster.run("credentials keys");
    fs::create_dir(cluster.path("old")).unwrap();
    for file in ["ca.pem", "operator.pem"] {
        fs::copy(cluster.path("keys").join(file), cluster.path("old").join(file)).unwrap();
    }
    let nodes = ["c0", "c1", "c2", "h0", "h1", "h2"];
    cluster.flags = "--credentials keys";
    cluster.start(&nodes);
    cluster.run("init");
    cluster.until_whole();
    for stage in 1..=3 {
        let reloads = |name| cluster.log_of(name).matches("took up changed credentials").count();
        let before = nodes.map(reloads);
        assert!(
            output(cluster.dir.path(), "credentials keys --rotate", 0)
                .contains(&format!("{stage} of 3"))
        );
        for (name, before) in nodes.into_iter().zip(before) {
            eventually("the node has the new files", || (reloads(name) > before).then_some(()));
        }
        cluster.until_whole();
    }
    // A process that has only the new set gets its state from those that began with the old one.
    cluster.kill(&["h1"]);
    cluster.start(&["h1"]);
    assert_eq!(cluster.until_whole().restores, 0);
    cluster.flags = "--credentials old";
    eventually("the old set is refused", || {
        (!cluster.try_run("status").status.success()).then_some(())
    });
}

#[test]
fn a_watcher_outlasts_a_blackout_and_ends_with_its_reader() {
    let mut cluster = Cluster::training();
    let mut command = cluster.command("status --watch");
    let mut watcher = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut shown = BufReader::new(watcher.stdout.take().unwrap()).lines().map(Result::unwrap);
    let mut errors = BufReader::new(watcher.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(shown.any(|line| line.starts_with("training: ")));

    cluster.kill(&COORDINATORS);
    assert!(errors.any(|line| line.contains("no coordinator answered")));
    cluster.start(&COORDINATORS);
    cluster.until_whole();
    cluster.run("hold");
    assert!(shown.any(|line| line.starts_with("held: ")));
    drop(shown);
    assert!(watcher.wait().unwrap().success());
}

#[test]
fn logs_can_be_json() {
    let mut cluster = Cluster::new();
    cluster.start_with("c0", "--log-format json");
    cluster.until("it answers", |_| true);
    let log = cluster.log_of("c0");
    let lines: Vec<Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(lines.iter().any(|line| line["name"] == "c0" && line["level"] == "INFO"));
}

/// Asks for the page on a connection that stays open, and returns the status line.
fn ask(connection: &mut TcpStream, host: &str) -> String {
    write!(connection, "HEAD /style.css HTTP/1.1\r\nHost: {host}\r\n\r\n").unwrap();
    let lines = BufReader::new(connection).lines().map(Result::unwrap);
    lines.take_while(|line| !line.is_empty()).collect::<Vec<_>>().remove(0)
}

#[test]
fn the_page_answers_no_other_site_and_keeps_its_readers_through_a_flood() {
    let mut cluster = Cluster::new();
    cluster.start(&["c0"]);
    eventually("the page is up", || cluster.get("c0", "/healthz"));
    let connect = || TcpStream::connect((cluster.ip, 8400)).unwrap();
    assert!(ask(&mut connect(), "elsewhere.example:8400").contains("421"));

    let mut reader = connect();
    assert!(ask(&mut reader, "localhost:8400").contains("200"));
    let _idle: Vec<_> = (0..300).map(|_| connect()).collect();
    assert!(ask(&mut connect(), "[::1]:8400").contains("200"));
    assert!(ask(&mut reader, "127.0.0.1").contains("200"));
}

#[test]
fn a_launcher_that_seldom_polls_is_woken_by_the_end_of_the_run_and_not_by_its_steps() {
    let cluster = Cluster::training();
    let status = cluster.until_whole();
    let addresses = status.coordinators.iter().map(|it| it.address.clone()).collect();
    let later = status.step.0 + 5;
    let launcher = std::thread::spawn(move || {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(
            async {
                let client =
                    Client::for_launcher(addresses, Network::new("launcher", Security::default()));
                client.await_end_news(&status, Duration::from_secs(500)).await;
            },
        );
    });
    cluster.until("it trains on", |status| status.step.0 > later);
    assert!(!launcher.is_finished());
    cluster.run("stop --wait");
    eventually("the launcher is woken", || launcher.is_finished().then_some(()));
}
