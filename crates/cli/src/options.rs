//! Groups of arguments that several commands share.

use std::{collections::BTreeMap, ffi::OsString, path::PathBuf};

use clap::builder::BoolishValueParser;
use spareline_coordinator::{
    RunAtRest,
    admin::{Addressee, Client},
};
use spareline_net::{Network, Role, Security};
use spareline_protocol::{ConfigFile, Refusal};

use crate::config::{self, check_addresses};

/// Which run a command is about, and the credentials for it.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Cluster {
    /// The run's file, with its [run] and [coordinators] tables
    #[arg(long, env = "SPARELINE_CONFIG", value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// The coordinators, in place of the file's: each HOST:PORT or NAME=HOST:PORT
    #[arg(long, env = "SPARELINE_COORDINATORS", value_delimiter = ',', value_name = "A,B,C")]
    pub coordinators: Vec<String>,
    /// The folder with this node's or operator's credentials, from `spareline credentials`
    #[arg(long, env = "SPARELINE_CREDENTIALS", value_name = "DIR")]
    pub credentials: Option<PathBuf>,
    /// Let nodes listen beyond loopback without credentials: whoever reaches them controls the run
    #[arg(long, env = "SPARELINE_INSECURE_NETWORK", value_parser = BoolishValueParser::new())]
    pub insecure_network: bool,
}

/// The folder that a command reads in place of asking the coordinators.
#[derive(Clone, Debug, clap::Args)]
pub struct AtRest {
    /// Read a stopped run from its folder, or from a coordinator's, and ask no coordinator
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
}

impl AtRest {
    pub fn read(&self) -> Result<Option<RunAtRest>, Refusal> {
        self.dir.as_deref().map(RunAtRest::read).transpose()
    }
}

/// The training script, and how Python starts it.
#[derive(Clone, Debug, clap::Args)]
pub struct Program {
    /// The interpreter for the script
    #[arg(long, env = "SPARELINE_PYTHON", default_value = "python3", value_name = "PROGRAM")]
    python: PathBuf,
    /// SCRIPT is a module, as for `python -m`
    #[arg(short, long)]
    module: bool,
    /// The script, and its own arguments
    #[arg(required = true, trailing_var_arg = true, value_name = "SCRIPT")]
    pub script: Vec<OsString>,
}

impl Program {
    pub fn check(&self) -> Result<(), Refusal> {
        let script = PathBuf::from(&self.script[0]);
        if !self.module && !script.is_file() {
            let cause = format!("there is no script at {}", script.display());
            return Err(Refusal::new(cause, "put the script after spareline's own options"));
        }
        spareline_node::check_script(if self.module { ".".as_ref() } else { &script })
    }

    pub fn command(&self) -> Vec<OsString> {
        let python = [self.python.clone().into()].into_iter();
        python.chain(self.module.then(|| "-m".into())).chain(self.script.clone()).collect()
    }
}

/// What every long-running node takes.
#[derive(Clone, Debug, clap::Args)]
pub struct Node {
    /// This node's name, which it keeps across restarts
    #[arg(long, env = "SPARELINE_NAME")]
    pub name: String,
    /// This node's data folder
    #[arg(long, env = "SPARELINE_DIR", value_name = "DIR")]
    pub dir: PathBuf,
    /// Append this node's events to a file, for `spareline audit`
    #[arg(long, env = "SPARELINE_HISTORY", value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// Take faults from the drill behind this socket
    #[arg(long, hide = true, value_name = "SOCKET")]
    pub hooks: Option<PathBuf>,
}

impl Cluster {
    /// The file's contents, overridden by the flags. The result names at least one coordinator.
    pub fn resolve(&self) -> Result<ConfigFile, Refusal> {
        self.with_flags(self.config.as_deref().map(config::read).transpose()?)
    }

    /// Like [`Self::resolve`], but it refuses a file that another user may have prepared.
    pub fn resolve_for_node(&self) -> Result<ConfigFile, Refusal> {
        self.with_flags(self.config.as_deref().map(config::read_checked).transpose()?)
    }

    fn with_flags(&self, file: Option<ConfigFile>) -> Result<ConfigFile, Refusal> {
        let mut file = file.unwrap_or_default();
        if !self.coordinators.is_empty() {
            file.coordinators = named(&self.coordinators)?;
        }
        if file.coordinators.is_empty() {
            return Err(Refusal::new(
                "no coordinators are given",
                "pass --coordinators HOST:PORT,... or --config with a [coordinators] table",
            ));
        }
        Ok(file)
    }

    /// A client for the coordinators' admin API.
    pub fn client(&self) -> Result<Client, Refusal> {
        self.client_for(Self::addressee)
    }

    /// The file is read only once, since it may be a pipe.
    pub fn client_for(&self, run: fn(&Self, &ConfigFile) -> Addressee) -> Result<Client, Refusal> {
        let file = self.resolve()?;
        let run = run(self, &file);
        Ok(Client::new(file.coordinators.into_values().collect(), self.network()?).only_for(run))
    }

    /// The run that is meant by `file`, which is what [`Self::resolve`] gives.
    pub fn addressee(&self, file: &ConfigFile) -> Addressee {
        let run = self.addressee_of_init(file);
        let recorded =
            || String::from_utf8(spareline_node::read_checked(&self.id_file()?).ok()?).ok();
        Addressee { id: run.id.or_else(|| Some(recorded()?.lines().next()?.into())), ..run }
    }

    /// Where `spareline init` records the run that it has begun at the file's own coordinators.
    pub fn id_file(&self) -> Option<PathBuf> {
        let file =
            self.config.as_ref().filter(|it| it.is_file() && self.coordinators.is_empty())?;
        Some(file.canonicalize().ok()?.with_added_extension("id"))
    }

    /// Like [`Self::addressee`], but whichever run the file has begun before.
    pub fn addressee_of_init(&self, file: &ConfigFile) -> Addressee {
        let mut run = Addressee::of(file);
        // The copy has the original's ID and addresses, until `spareline run` first starts it.
        if let Some(original) = self.config.as_deref().and_then(config::original_of) {
            run.id = Some(format!(
                "{} as copied from {}",
                run.id.unwrap_or_default(),
                original.display()
            ));
        }
        run
    }

    /// The network through which an operator reaches any node.
    pub fn network(&self) -> Result<Network, Refusal> {
        let security = Security::from_flags(
            self.credentials.as_deref(),
            Role::Operator,
            self.insecure_network,
        )?;
        Ok(Network::new("operator", security))
    }
}

/// An address without a name is named by its position: c0, c1 and so on.
fn named(entries: &[String]) -> Result<BTreeMap<String, String>, Refusal> {
    let mut coordinators = BTreeMap::new();
    for (position, entry) in entries.iter().enumerate() {
        let (name, address) = match entry.split_once('=') {
            Some((name, address)) => (name.trim().to_owned(), address),
            None => (format!("c{position}"), entry.as_str()),
        };
        if coordinators.insert(name.clone(), address.trim().to_owned()).is_some() {
            let cause = format!("--coordinators names {name} twice");
            return Err(Refusal::new(cause, "give each coordinator a name of its own"));
        }
    }
    check_addresses(&coordinators)?;
    Ok(coordinators)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unnamed_coordinators_are_named_by_position() {
        let named = named(&["a:1".into(), "east=b:2".into(), "[::1]:3".into()]).unwrap();
        assert_eq!(named.keys().collect::<Vec<_>>(), ["c0", "c2", "east"]);
        assert!(super::named(&["no-port".into()]).is_err());
    }

    #[test]
    fn two_coordinators_at_one_address_are_refused() {
        let refusal = named(&["a:1".into(), "b:1".into(), "a:1".into()]).unwrap_err();
        assert_eq!(refusal.cause, "the coordinators c0 and c2 both have the address a:1");
    }

    #[test]
    fn an_address_loses_its_blanks_or_is_refused() {
        let named = |list: &str| super::named(&Vec::from_iter(list.split(',').map(Into::into)));
        assert_eq!(named("a:1, c1 = b:2, c:3 ").unwrap(), named("a:1,b:2,c:3").unwrap());
        for list in ["a:1 b:2", "http://a:1"] {
            assert!(named(list).is_err(), "{list}");
        }
    }
}
