//! Who may read the status page and the metrics.

use std::env;

use spareline_net::{Credentials, Ends, Security};
use spareline_node::local::MONITOR_USERS;
use spareline_protocol::Refusal;

#[derive(Clone)]
pub enum Readers {
    /// This process's user, root, and these uids.
    Local(Vec<u32>),
    Holders(Credentials),
    Anybody,
}

impl Readers {
    pub fn of(security: &Security) -> Result<Self, Refusal> {
        Ok(match security {
            Security::Loopback => Self::Local(uids(&env::var(MONITOR_USERS).unwrap_or_default())?),
            Security::Insecure => Self::Anybody,
            Security::Credentials(credentials) => Self::Holders(credentials.clone()),
        })
    }

    /// What a caller without TLS gets in place of the page, if anything.
    pub fn refusal(&self, ends: Ends) -> Option<String> {
        let Self::Local(monitors) = self else { return None };
        let who = ends.stranger(monitors)?;
        Some(format!(
            "this page is not for {who}. Its owner can start the coordinators with a monitor's uid \
             in {MONITOR_USERS}\n"
        ))
    }
}

fn uids(list: &str) -> Result<Vec<u32>, Refusal> {
    let parse = |word: &str| {
        word.parse().map_err(|_| {
            let cause = format!("{MONITOR_USERS} has `{word}`, which is no uid");
            Refusal::new(cause, "list numbers, as `id -u NAME` prints them")
        })
    };
    list.split(',').flat_map(str::split_whitespace).map(parse).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_numbers_are_uids() {
        assert_eq!([uids("").unwrap(), uids(" 1, 22 3,\r").unwrap()], [vec![], vec![1, 22, 3]]);
        assert!(uids("1,prometheus").unwrap_err().cause.contains("`prometheus`"));
    }
}
