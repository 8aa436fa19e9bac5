//! A host's own command line, its signals, and what reaches its port.

use std::{
    fs,
    io::Write,
    net::{SocketAddr, TcpListener, TcpStream},
    process::Stdio,
    thread::sleep,
    time::Duration,
};

use bytes::Bytes;
use rustix::process::Signal;
use spareline_coordinator::status::Status;
use spareline_net::{DialError, Introduction, Network, Purpose, Role, Security};
use spareline_protocol::{
    Chunk, Digest, Generation, GroupId, Incarnation, Inspected, Peer, PeerMessage, Rank, RestoreId,
    RunId, StateId, Step,
};

use crate::{cluster::Cluster, command::eventually};

const WHOLE: Chunk = Chunk { index: 0, of: 1 };

/// The address of h0, and what a peer would say in calling it.
fn call_to_h0(status: &Status) -> (String, Introduction) {
    let hex = |text: &Option<String>| u64::from_str_radix(text.as_ref().unwrap(), 16).unwrap();
    let host = status.hosts.iter().find(|host| host.name == "h0").unwrap();
    let nowhere = SocketAddr::from(([127, 0, 0, 1], 1));
    let call = Introduction {
        run: RunId(hex(&status.run_id)),
        from: Peer { incarnation: Incarnation(666), address: nowhere, trainer_port: 0 },
        to: Incarnation(hex(&host.incarnation)),
    };
    (host.address.unwrap().to_string(), call)
}

fn history_of(cluster: &Cluster, name: &str) -> String {
    fs::read_to_string(cluster.path(&format!("history/{name}.jsonl"))).unwrap()
}

#[test]
fn a_host_refuses_what_could_never_work() {
    let cluster = Cluster::new();
    let taken = TcpListener::bind((cluster.ip, 0)).unwrap();
    fs::create_dir(cluster.path("home")).unwrap();
    fs::write(cluster.path("home/thesis.tex"), "years of work").unwrap();
    for (flags, cause) in [
        ("--name ../h0 --dir h0", "cannot be the name of a host"),
        ("--name h0 --dir h0 --domain a/b", "cannot be the name of a domain"),
        ("--name h0 --dir home", "not a Spareline node's"),
        ("--name h0 --dir run.toml", "cannot use run.toml as a data folder"),
        ("--name h0 --dir h0 --listen 0.0.0.0:0", "--insecure-network"),
        ("--name h0 --dir h0 --advertise 10.1.2.3", "--insecure-network"),
        ("--name h0 --dir h0 --credentials nowhere", "nowhere/ca.pem"),
        (&format!("--name h0 --dir h0 --listen {}", taken.local_addr().unwrap()), "cannot listen"),
    ] {
        let refusal = cluster.refusal(&format!("host {flags}"));
        assert!(refusal.contains(cause), "{flags}: {refusal}");
    }
    assert_eq!(fs::read_dir(cluster.path("home")).unwrap().count(), 1);
}

#[test]
fn a_folder_in_use_or_from_another_run_is_refused_and_unharmed() {
    let (ours, mut theirs) = (Cluster::training(), Cluster::training());
    assert!(ours.refusal("host --name h9 --dir h0").contains("in use"));
    theirs.kill(&["h0"]);
    let log_id = fs::read(theirs.path("h0/log_id")).unwrap();
    let line = format!("host --name h9 --dir {}", theirs.path("h0").display());
    assert!(ours.refusal(&line).contains("folder is from run"));
    assert_eq!(fs::read(theirs.path("h0/log_id")).unwrap(), log_id);
}

#[test]
fn on_sigterm_a_host_hands_over_and_no_step_lacks_its_group() {
    let mut cluster = Cluster::training_without_deadlines();
    cluster.start(&["h3"]);
    cluster.until("h3 is a spare", |status| status.host_counts.spare == 1);
    cluster.signal("h1", Signal::TERM);
    assert_eq!(cluster.exit_code("h1"), Some(0));
    cluster.until_whole();
    cluster.audit();
    let steps = fs::read_to_string(cluster.path("steps.jsonl")).unwrap();
    assert!(steps.lines().all(|line| line.replace(' ', "").contains("[0,1,2]")), "{steps}");
}

#[tokio::test]
async fn nothing_that_reaches_a_host_s_port_changes_the_run() {
    let cluster = Cluster::training();
    let status = cluster.until_whole();
    let (address, call) = call_to_h0(&status);
    let connect = || TcpStream::connect(&address).unwrap();
    let _idle: Vec<_> = (0..300).map(|_| connect()).collect();
    for size in (0..100).map(|nth| nth * nth) {
        // Being hung up on is the expected answer.
        let _ = connect().write_all(&rand::random_iter().take(size).collect::<Vec<u8>>());
    }

    let stranger = Network::new("stranger", Security::Loopback);
    for purpose in [
        Purpose::Lane(Introduction { run: RunId(1), ..call }),
        Purpose::Relay(Introduction { to: Incarnation(1), ..call }),
        Purpose::Admin,
    ] {
        assert!(matches!(stranger.dial(&address, purpose).await, Err(DialError::Refused(_))));
    }
    let mut lane = stranger.dial(&address, Purpose::Lane(call)).await.unwrap();
    for (message, payload) in forgeries(status.generation, status.step) {
        lane.writer.send_with_payload(&message, payload).await.unwrap();
    }
    for purpose in [Purpose::Bulk(call), Purpose::Relay(call), Purpose::Shards, Purpose::Inspect] {
        let mut connection = stranger.dial(&address, purpose).await.unwrap();
        connection.writer.send(&[u8::MAX; 32]).await.unwrap();
        assert!(connection.reader.recv::<()>().await.is_err(), "{purpose:?} stays open");
    }
    let mut inspector = stranger.dial(&address, Purpose::Inspect).await.unwrap();
    for (chunk, exists) in [(Chunk { index: 0, of: 0 }, false), (WHOLE, true)] {
        inspector.writer.send(&chunk).await.unwrap();
        assert_eq!(inspector.reader.recv::<Option<Inspected>>().await.unwrap().is_some(), exists);
    }

    cluster.until("the forged steps are past", |later| later.step.0 > status.step.0 + FORGED_STEPS);
    assert!(history_of(&cluster, "h0").contains(r#""from":"stranger""#));
    assert!(!history_of(&cluster, "h0").contains("discarded"));
    cluster.audit();
}

const FORGED_STEPS: u64 = 100;

/// Well-formed frames of the right size for the coming steps, and some with absurd numbers.
fn forgeries(generation: Generation, from: Step) -> Vec<(PeerMessage, Bytes)> {
    let steps = (from.0..from.0 + FORGED_STEPS).chain([0, u64::MAX]).map(Step);
    let messages = steps.flat_map(|step| {
        let at = StateId { restore: RestoreId(0), rank: Rank(0), step };
        let chunk = Chunk { index: u32::MAX - 1, of: u32::MAX };
        [0, u32::MAX].into_iter().flat_map(move |block| {
            [
                PeerMessage::Part { generation, step, block, group: GroupId(block) },
                PeerMessage::Summed { generation, step, block },
                PeerMessage::Sum { at, block },
                PeerMessage::WantSum { at, blocks: vec![block; 3] },
                PeerMessage::WantNextSum { generation, at, blocks: vec![block; 3] },
                PeerMessage::Guess { at, block },
                PeerMessage::Checksums { at, blocks: vec![(block, 0); 3] },
                PeerMessage::WantState { at, chunk },
                PeerMessage::State { at, chunk: WHOLE, piece: WHOLE, digest: Digest(0) },
                PeerMessage::State { at, chunk: WHOLE, piece: chunk, digest: Digest(0) },
            ]
        })
    });
    messages.map(|message| (message, Bytes::from(vec![0x42; 4000]))).collect()
}

#[tokio::test]
async fn with_credentials_each_role_can_do_only_its_own_work() {
    let mut cluster = Cluster::new();
    cluster.run("credentials keys");
    cluster.run("credentials other");
    assert!(cluster.refusal("credentials keys").contains("exists already"));
    cluster.flags = "--credentials keys";
    cluster.start(&["c0", "c1", "c2", "h0", "h1", "h2"]);
    cluster.run("init");
    let (address, call) = call_to_h0(&cluster.until_whole());

    // What a thief would find on a host, under every name that might help.
    fs::create_dir(cluster.path("stolen")).unwrap();
    for (from, to) in [("ca", "ca"), ("host", "operator"), ("host", "coordinator")] {
        let path = |folder, name| cluster.path(&format!("{folder}/{name}.pem"));
        fs::copy(path("keys", from), path("stolen", to)).unwrap();
    }
    cluster.flags = "";
    for (line, cause) in [
        ("stop", "demands credentials"),
        ("stop --credentials stolen", "not for the role of operator"),
        ("coordinator --name c1 --dir x --credentials stolen", "not for the role of coordinator"),
        ("host --name h9 --dir h9", "demands credentials"),
        ("host --name h9 --dir h9 --credentials other", "other credentials"),
    ] {
        let refusal = cluster.refusal(line);
        assert!(refusal.contains(cause), "{line}: {refusal}");
    }

    let coordinator = format!("{}:7400", cluster.ip);
    for (role, address, purpose, is_let_in) in [
        (Role::Operator, &address, Purpose::Inspect, true),
        (Role::Operator, &address, Purpose::Lane(call), false),
        (Role::Host, &address, Purpose::Inspect, false),
        (Role::Host, &coordinator, Purpose::Admin, false),
        (Role::Host, &coordinator, Purpose::Raft, false),
    ] {
        let security = Security::from_flags(Some(&cluster.path("keys")), role, false).unwrap();
        let dialled = Network::new("c1", security).dial(address, purpose).await;
        assert_eq!(dialled.is_ok(), is_let_in, "{role} {purpose:?}");
    }
    cluster.flags = "--credentials keys";
    cluster.until_whole();
}

/// Each host is a machine with credentials of its own. The machine `m` has some too, and no host.
fn begin_with_own_credentials(cluster: &mut Cluster, hosts: &[&str]) {
    cluster.run(&format!("credentials keys --machine m,{}", hosts.join(",")));
    for machine in hosts.iter().chain(&["m"]) {
        let (keys, own) = (cluster.path("keys"), cluster.path(&format!("{machine}-keys")));
        fs::create_dir(&own).unwrap();
        fs::copy(keys.join("ca.pem"), own.join("ca.pem")).unwrap();
        fs::copy(keys.join(format!("host@{machine}.pem")), own.join("host.pem")).unwrap();
    }
    for name in hosts {
        cluster.start_with(name, &format!("--credentials {name}-keys"));
    }
    cluster.flags = "--credentials keys";
    cluster.start(&["c0", "c1", "c2"]);
    cluster.run("init");
    cluster.until_whole();
}

#[test]
fn a_relay_with_its_own_credentials_still_speaks_for_its_section() {
    let mut cluster = Cluster::new();
    let config = fs::read_to_string(cluster.path("run.toml")).unwrap();
    let shape = "groups = 2\nhosts_per_group = 2\nhosts_per_domain = 1\nrelays = true";
    fs::write(cluster.path("run.toml"), config.replace("groups = 3", shape)).unwrap();
    begin_with_own_credentials(&mut cluster, &["h0", "h1", "h2", "h3"]);
    cluster.kill(&["c0", "c1", "c2"]);
    cluster.start(&["c0", "c1", "c2"]);
    cluster.until_whole();
}

#[test]
fn a_machines_own_credentials_speak_for_no_other() {
    let mut cluster = Cluster::new();
    begin_with_own_credentials(&mut cluster, &["h0", "h1", "h2"]);
    cluster.flags = "--credentials m-keys";
    let refusal = cluster.refusal("host --name h9 --dir h9 --machine h0");
    assert!(refusal.contains("are for the machine m"), "{refusal}");
    fs::write(cluster.path("host.sh"), "while [ -e host.sh ]; do sleep 0.1; done").unwrap();
    fs::write(cluster.path("check.sh"), "echo >> checks-$1; false").unwrap();
    for machine in ["h0", "m"] {
        let line = format!("launch --machine {machine} --dir l-{machine} --health-every-s 1");
        let check = format!("sh check.sh {machine}");
        let mut command = cluster.command(&line);
        command.args(["--health-check", &check, "--python", "/bin/sh", "host.sh"]);
        cluster.spawn(&format!("l-{machine}"), &mut command);
        // A launcher has had the answer to one check before it begins the next.
        eventually("it has been checked twice", || {
            fs::read(cluster.path(&format!("checks-{machine}"))).ok().filter(|it| it.len() > 1)
        });
    }
    cluster.flags = "--credentials keys";
    let status = cluster.until("m is cordoned", |it| it.cordons.iter().any(|it| it.name == "m"));
    assert_eq!(status.cordons.len(), 1);
    fs::remove_file(cluster.path("host.sh")).unwrap();
}

#[test]
fn strangers_at_the_addresses_of_dead_coordinators_cost_no_host() {
    let mut cluster = Cluster::new();
    cluster.run("credentials keys");
    cluster.run("credentials other");
    cluster.flags = "--credentials keys";
    cluster.start(&["c0", "c1", "c2", "h0", "h1", "h2"]);
    cluster.run("init");
    cluster.until_whole();
    cluster.kill(&["c0", "c1", "c2", "h0"]);
    let stranger = |cluster: &mut Cluster, name| {
        fs::rename(cluster.path(name), cluster.path(&format!("{name}.ours"))).unwrap();
        cluster.flags = "--credentials other";
        cluster.start(&[name]);
        eventually("the stranger is up", || {
            cluster.log_of(name).matches("is listening").nth(1).map(drop)
        });
        cluster.flags = "--credentials keys";
    };
    let keeps_trying = |cluster: &mut Cluster, name| {
        cluster.start(&[name]);
        let has_warned =
            |line: &str| line.contains("keep trying") && line.contains("other credentials");
        eventually("the host keeps trying", || {
            cluster.log_of(name).lines().any(has_warned).then_some(())
        });
    };

    stranger(&mut cluster, "c2");
    keeps_trying(&mut cluster, "h3");
    assert_ne!(cluster.try_run("status").status.code(), Some(2));
    cluster.kill(&["h3"]);
    // A host that has been in the run knows that its credentials are good.
    stranger(&mut cluster, "c1");
    keeps_trying(&mut cluster, "h0");

    for name in ["c1", "c2"] {
        cluster.kill(&[name]);
        fs::remove_dir_all(cluster.path(name)).unwrap();
        fs::rename(cluster.path(&format!("{name}.ours")), cluster.path(name)).unwrap();
    }
    cluster.start(&["c0", "c1", "c2"]);
    cluster.until_whole();
}

/// Puts the only coordinator of a new run at the address of the dead c2, and raises its term.
fn another_run_at_c2(cluster: &Cluster) -> Cluster {
    let mut other = Cluster::new();
    let config =
        format!("[run]\nname = 'test'\ngroups = 1\n[coordinators]\nc2 = '{}:7402'\n", cluster.ip);
    fs::write(other.path("run.toml"), config).unwrap();
    other.start(&["c2"]);
    other.run("init");
    other
}

#[test]
fn another_runs_leader_at_a_dead_coordinators_address_costs_no_host() {
    let mut cluster = Cluster::training();
    cluster.kill(&["c2"]);
    let mut other = another_run_at_c2(&cluster);
    let ours = |status: &Status| status.groups == 3 && status.current;
    // Hosts follow the highest term.
    let term = cluster.until("our leader answers", ours).term;
    while other.until("the other run has a leader", |status| status.current).term <= term + 1 {
        other.kill(&["c2"]);
        other.start(&["c2"]);
    }
    cluster.kill(&["h0"]);
    fs::remove_file(cluster.path("h0.log")).unwrap();
    cluster.start(&["h0"]);
    eventually("h0 shuns it and joins", || {
        let log = cluster.log_of("h0");
        assert!(!log.contains("error: "), "{log}");
        (log.contains("another run is there") && log.contains("joined the run")).then_some(())
    });
    drop(other);
    cluster.start(&["c2"]);
    cluster.until_whole();
}

#[test]
fn a_host_that_was_given_one_address_shuns_another_run_at_one_that_it_has_learnt() {
    let mut cluster = Cluster::training();
    cluster.kill(&["c2", "h0"]);
    let _other = another_run_at_c2(&cluster);
    fs::remove_file(cluster.path("h0.log")).unwrap();
    let one = format!("--coordinators {}:7400", cluster.ip);
    cluster.start_with("h0", &one);
    eventually("h0 shuns it and joins", || {
        let log = cluster.log_of("h0");
        assert!(!log.contains("error: "), "{log}");
        (log.contains("another run is there") && log.contains("joined the run")).then_some(())
    });
}

#[test]
fn a_new_host_never_joins_another_run_at_one_of_its_addresses() {
    let cluster = &mut Cluster::new();
    let _other = another_run_at_c2(cluster);
    cluster.start(&["h0"]);
    let has_joined = eventually("h0 joins, or gives up on that address", || {
        let log = cluster.log_of("h0");
        let has_joined = log.contains("joined the run");
        (has_joined || log.contains("another run is there")).then_some(has_joined)
    });
    assert!(!has_joined);
}

#[test]
fn a_command_never_reaches_another_run_at_one_of_its_addresses() {
    let cluster = &mut Cluster::new();
    let other = another_run_at_c2(cluster);
    other.until("the other run has a leader", |status| status.current);
    let refused = cluster.try_run("hold");
    assert!(!refused.status.success());
    assert!(String::from_utf8_lossy(&refused.stderr).contains("another run is there"));
    assert!(!cluster.try_run("status").status.success());
}

#[test]
fn a_command_keeps_its_cause_if_its_last_try_gets_no_answer_in_time() {
    let cluster = &mut Cluster::new();
    let other = another_run_at_c2(cluster);
    other.until("the other run has a leader", |status| status.current);
    let command = cluster.command("hold").stderr(Stdio::piped()).spawn().unwrap();
    // It tries for five seconds.
    sleep(Duration::from_secs(4));
    other.signal("c2", Signal::STOP);
    let error = String::from_utf8(command.wait_with_output().unwrap().stderr).unwrap();
    assert!(error.contains("another run is there"), "{error}");
}
