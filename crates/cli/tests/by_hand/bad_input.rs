use std::{
    fs,
    io::Write,
    net::{TcpListener, TcpStream},
    process::{Command, Stdio},
};

use insta::assert_snapshot;
use spareline_net::Frame;
use spareline_protocol::PROTOCOL_VERSION;

use crate::{cluster::Cluster, command::eventually};

#[test]
fn a_coordinator_refuses_what_could_never_work() {
    let cluster = Cluster::new();
    let refusal = |flags| cluster.refusal(&format!("coordinator --dir data {flags}"));
    assert_snapshot!(refusal("--name c0 --min-groups 9"), @r"
    error: this coordinator cannot serve
      cause: min_groups is 9, but groups = 3

    hint: set min_groups between 1 and 3, or add groups
    ");
    assert_snapshot!(refusal("--name c7"), @r"
    error: this coordinator cannot serve
      cause: c7 is not one of the run's coordinators

    hint: pass one of these as --name: c0, c1, c2
    ");
    assert!(refusal("--name c0 --listen 0.0.0.0:7400").contains("--insecure-network"));
    assert!(refusal("--name c0 --http 0.0.0.0:8400").contains("--insecure-network"));

    let _taken = TcpListener::bind((cluster.ip, 7400)).unwrap();
    assert!(refusal("--name c0").contains("cannot listen on IP:7400"));
    let http = format!("--name c0 --listen 127.0.0.1:0 --http {}:7400", cluster.ip);
    assert!(refusal(&http).contains("cannot serve the status page on IP:7400"));

    fs::write(cluster.path("run.toml"), "[run]\ngruops = 3\n").unwrap();
    assert!(refusal("--name c0").contains("unknown field `gruops`"));
}

#[test]
fn a_folder_in_use_or_of_another_run_is_refused_and_unharmed() {
    let mut cluster = Cluster::training();
    assert!(cluster.refusal("coordinator --name c1 --dir c1").contains("in use"));
    cluster.kill(&["c1"]);
    assert!(cluster.refusal("coordinator --name c0 --dir c1").contains("named c1"));
    assert_snapshot!(cluster.refusal("coordinator --name c1 --dir c1 --set seed=5"), @r"
    error: this coordinator cannot serve
      cause: DIR/c1 holds another run: it has seed = 0, not seed = 5

    hint: pass a new folder as --dir to begin a new run, or that run's configuration to resume it
    ");
    let stranger = cluster.refusal("coordinator --name c1 --dir new --run-name other");
    assert!(stranger.contains(r#"serves the run "test", but c1 serves "other""#), "{stranger}");

    let mut namesake = Cluster::training();
    namesake.kill(&["c1"]);
    let line = format!("coordinator --name c1 --dir {}", namesake.path("c1").display());
    assert!(cluster.refusal(&line).contains("different runs of the same name"));

    cluster.start(&["c1"]);
    cluster.until_whole();
    cluster.audit();
}

#[test]
fn a_host_of_another_run_or_model_is_refused() {
    let cluster = Cluster::training();
    let wrong_size = cluster.refusal("host --name h8 --dir h8 --parameters 999");
    assert!(wrong_size.contains("999") && wrong_size.contains("1000"), "{wrong_size}");
    let config = fs::read_to_string(cluster.path("run.toml")).unwrap();
    fs::write(cluster.path("other.toml"), config.replace("'test'", "'other'")).unwrap();
    assert!(cluster.refusal("host --name h9 --dir h9 --config other.toml").contains("other"));
    assert_eq!(cluster.until_whole().hosts.len(), 3);
}

/// Most shells allow 1,024, which is too few for the hosts of a large run.
#[test]
fn a_coordinator_raises_a_low_limit_on_open_files() {
    let cluster = Cluster::new();
    let program = env!("CARGO_BIN_EXE_spareline");
    let line =
        format!("ulimit -Sn 64; exec {program} coordinator --config run.toml --name c0 --dir c0");
    let mut shell = Command::new("sh");
    shell.current_dir(cluster.dir.path()).args(["-c", &line]).stderr(Stdio::null());
    let mut coordinator = shell.spawn().unwrap();
    cluster.until("it answers", |_| true);
    let limits = fs::read_to_string(format!("/proc/{}/limits", coordinator.id())).unwrap();
    coordinator.kill().unwrap();
    coordinator.wait().unwrap();
    let files = limits.lines().find_map(|line| line.strip_prefix("Max open files")).unwrap();
    let soft_and_hard: Vec<_> = files.split_whitespace().collect();
    assert_eq!(soft_and_hard[0], soft_and_hard[1]);
}

#[test]
fn another_protocol_version_is_told_why() {
    let mut cluster = Cluster::new();
    cluster.start(&["c0"]);
    let mut stream = eventually("it listens", || TcpStream::connect((cluster.ip, 7400)).ok());
    stream.write_all(&Frame::new(&(PROTOCOL_VERSION + 1)).to_vec()).unwrap();
    let mut answer = Vec::new();
    std::io::Read::read_to_end(&mut stream, &mut answer).unwrap();
    assert!(String::from_utf8_lossy(&answer).contains("protocol version"));
}

#[test]
fn garbage_and_idle_connections_do_not_disturb_training() {
    let cluster = Cluster::training();
    let ports = [7400, 7401, 7402, 8400, 8401, 8402];
    let connect = |port| TcpStream::connect((cluster.ip, port)).unwrap();
    let _idle: Vec<_> = ports.into_iter().cycle().take(600).map(connect).collect();
    for (nth, port) in ports.into_iter().cycle().take(300).enumerate() {
        let garbage: Vec<u8> = match nth % 5 {
            0 => vec![0xff; 64],
            1 => b"GET /../../etc/passwd HTTP/1.1\r\n\r\n".into(),
            _ => rand::random_iter().take(nth * 100).collect(),
        };
        // Being hung up on is the expected answer.
        let _ = connect(port).write_all(&garbage);
    }
    cluster.until_whole();
    assert_eq!(cluster.get("c0", "/readyz").unwrap().0, 200);
    cluster.audit();
}

#[test]
fn the_file_of_another_run_neither_reads_nor_changes_this_one() {
    let cluster = Cluster::training();
    let file = std::fs::read_to_string(cluster.path("run.toml")).unwrap();
    let id = cluster.until("it answers", |status| status.current).run_id.unwrap();
    let others = [file.replace("'test'", "'old'"), format!("run_id = '0123456789abcdef'\n{file}")];
    for other in others {
        std::fs::write(cluster.path("old.toml"), other).unwrap();
        for line in ["status", "log", "stop", "init", "checkpoint list", "accept-loss --yes"] {
            let refusal = cluster.refusal(&format!("{line} --config old.toml"));
            assert!(refusal.contains("this is meant for run"), "{line}: {refusal}");
        }
    }
    std::fs::write(cluster.path("own.toml"), format!("run_id = '{id}'\n{file}")).unwrap();
    cluster.run("resume --wait --config own.toml");
    cluster.until_whole();
}
