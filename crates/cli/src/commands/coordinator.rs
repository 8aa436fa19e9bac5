use std::net::SocketAddr;

use spareline_coordinator::{
    Config, Server,
    admin::Client,
    has_logged_origin, resized_groups,
    status::{Detail, Status},
};
use spareline_net::{Network, Role, Security};
use spareline_node::StopSignals;
use spareline_protocol::{Refusal, RunSpec};

use super::checkpoint::FromStore;
use crate::{
    config::{set, sets_min_groups, with_absolute_store},
    exit::Exit,
    options, runtime,
};

/// Run one of a run's coordinators
///
/// A run has 1, 3 or 5. Start them and the hosts in any order, and run `spareline init` once to
/// begin a new run. To resume a run, start them again on the same folders. On SIGTERM or Ctrl-C a
/// leader hands over before it exits.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  spareline coordinator --config run.toml --name c0 --dir data/c0 --http 127.0.0.1:8400
  spareline coordinator --coordinators 127.0.0.1:7400 --name c0 --dir data/c0 --groups 4")]
pub struct Args {
    #[command(flatten)]
    cluster: options::Cluster,
    #[command(flatten)]
    node: options::Node,
    /// Listen here, not at this coordinator's address in [coordinators]
    #[arg(long, env = "SPARELINE_LISTEN", value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Serve the status page, /metrics, /healthz and /readyz here
    #[arg(long, env = "SPARELINE_HTTP", value_name = "IP:PORT")]
    http: Option<SocketAddr>,
    /// Where this machine is, as in west/pod3. The status warns if one site has most coordinators
    #[arg(long, env = "SPARELINE_ZONE", value_name = "PATH")]
    zone: Option<String>,
    #[command(flatten)]
    spec: SpecFlags,
    #[command(flatten)]
    from_store: FromStore,
}

#[derive(Default, PartialEq, clap::Args)]
#[command(next_help_heading = "The run, in place of the file's [run] keys")]
struct SpecFlags {
    /// The run's name
    #[arg(long, value_name = "NAME")]
    run_name: Option<String>,
    /// Data-parallel replica groups
    #[arg(long, value_name = "N")]
    groups: Option<u32>,
    /// The hosts that share one group's model
    #[arg(long, value_name = "N")]
    hosts_per_group: Option<u32>,
    /// Below this many groups, training pauses
    #[arg(long, value_name = "N")]
    min_groups: Option<u32>,
    /// The durable tier of checkpoints: a folder, or an s3://, gs:// or az:// URL
    #[arg(long, value_name = "URL")]
    store: Option<String>,
    /// Any other key, as in --set seed=7 or --set timeouts.stall_s=30
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    let Args { cluster, node, listen, http, zone, spec, from_store } = args;
    let file = cluster.resolve_for_node()?;
    let credentials = cluster.credentials.as_deref();
    let resized_groups = resized_groups(&node.dir);
    let mut config = Config {
        name: node.name,
        zone: zone.unwrap_or_default(),
        resized_groups,
        dir: node.dir,
        spec_in_file: file.run.clone(),
        spec: spec.apply_to(file.run, resized_groups)?,
        coordinators: file.coordinators,
        listen,
        http,
        security: Security::from_flags(credentials, Role::Coordinator, cluster.insecure_network)?,
        history: node.history,
        hooks: node.hooks,
    };
    runtime::block_on(async {
        if let Err(error) = from_store.apply(&mut config.spec, &config.dir).await {
            // Only a new run needs its origin to be found. A replacement gets it with the log.
            if FromStore::is_remembered(&config.dir)
                || !has_logged_origin(&config.dir) && run_of_others(&config).await.is_none()
            {
                return Err(error);
            }
            tracing::info!("--from-store is ignored, since the run has begun");
        }
        if config.spec.min_groups > config.resized_groups.unwrap_or(config.spec.groups) {
            let groups = run_of_others(&config).await.map(|it| it.groups);
            config.resized_groups = groups.or(config.resized_groups);
        }
        let signals = StopSignals::listen()?;
        let (origin, dir) = (config.spec.origin.clone(), config.dir.clone());
        let server = Server::start(config).await?;
        from_store.note_choice(&dir)?;
        FromStore::remember(origin.as_ref(), &dir)?;
        server.run(signals).await?;
        Ok(Exit::Success)
    })
}

/// What the other coordinators say of the run, if they answer and it has begun.
async fn run_of_others(config: &Config) -> Option<Status> {
    let others = config.coordinators.iter().filter(|(name, _)| **name != config.name);
    let addresses = Vec::from_iter(others.map(|(_, address)| address.clone()));
    if addresses.is_empty() {
        return None;
    }
    let client = Client::new(addresses, Network::new(&config.name, config.security.clone()));
    client.status(Detail::Summary).await.ok().filter(|it| it.run_id.is_some())
}

impl SpecFlags {
    fn apply_to(
        self,
        file: Option<RunSpec>,
        resized_groups: Option<u32>,
    ) -> Result<RunSpec, Refusal> {
        if file.is_none() && self == Self::default() {
            let hint = "pass --config with a [run] table, or --groups";
            return Err(Refusal::new("the run is not described", hint));
        }
        let has_min_groups = file.as_ref().is_some_and(|it| !it.is_min_groups_default);
        let mut spec =
            self.set.iter().try_fold(file.unwrap_or_default(), |spec, pair| set(spec, pair))?;
        spec.name = self.run_name.unwrap_or(spec.name);
        spec.groups = self.groups.unwrap_or(spec.groups);
        spec.hosts_per_group = self.hosts_per_group.unwrap_or(spec.hosts_per_group);
        spec.min_groups = self.min_groups.unwrap_or(spec.min_groups);
        spec.is_min_groups_default =
            !(has_min_groups || self.min_groups.is_some() || sets_min_groups(&self.set));
        if spec.is_min_groups_default {
            // The file keeps the number of groups that the run began with.
            spec.min_groups =
                RunSpec::default_min_groups(spec.groups.min(resized_groups.unwrap_or(u32::MAX)));
        }
        spec.store = self.store.or(spec.store);
        with_absolute_store(spec)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_key_can_be_set_but_no_misspelled_one() {
        let spec =
            set(set(RunSpec::default(), "seed=7").unwrap(), "store=s3://bucket/run").unwrap();
        assert_eq!((spec.seed, spec.store.as_deref()), (7, Some("s3://bucket/run")));
        assert!(set(spec, "sead=7").unwrap_err().cause.contains("unknown field `sead`"));
    }

    #[test]
    fn a_run_of_three_groups_needs_two_unless_its_file_or_a_flag_says_otherwise() {
        let min_groups = |table: &str, flags: SpecFlags| {
            let path = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&path, format!("[run]\nseed = {}\n{table}", u64::MAX)).unwrap();
            let file = crate::config::read(path.path()).unwrap();
            flags.apply_to(file.run, None).unwrap().min_groups
        };
        let none = SpecFlags::default;
        assert_eq!(min_groups("groups = 2", none()), 1);
        assert_eq!(min_groups("groups = 3", none()), 2);
        assert_eq!(min_groups("", SpecFlags { groups: Some(3), ..none() }), 2);
        assert_eq!(min_groups("groups = 3", SpecFlags { groups: Some(1), ..none() }), 1);
        assert_eq!(min_groups("groups = 3\nmin_groups = 1", none()), 1);
        assert_eq!(min_groups("groups = 3", SpecFlags { min_groups: Some(1), ..none() }), 1);
        assert_eq!(
            min_groups("groups = 3", SpecFlags { set: vec!["min_groups=1".into()], ..none() }),
            1
        );
    }

    #[test]
    fn a_run_that_has_shrunk_has_the_default_min_groups_of_its_present_size() {
        let min_groups = |resized| {
            let flags = SpecFlags { groups: Some(4), ..SpecFlags::default() };
            flags.apply_to(None, Some(resized)).unwrap().min_groups
        };
        assert_eq!([1, 2, 3, 5].map(min_groups), [1, 1, 2, 2]);
    }

    #[test]
    fn one_timeout_can_be_set_without_changing_the_others() {
        let spec = set(RunSpec::default(), "timeouts.stall_s=30").unwrap();
        let stall = std::time::Duration::from_secs(30);
        assert_eq!(spec.timeouts, spareline_protocol::Timeouts { stall, ..Default::default() });
        for wrong in ["timeouts.stal_s=30", "timeouts.stall_s=-1", "seed.stall_s=30"] {
            assert!(set(spec.clone(), wrong).is_err(), "{wrong}");
        }
    }
}
