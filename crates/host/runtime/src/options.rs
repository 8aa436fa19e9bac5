//! What a host is told when it is started.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket},
    num::NonZero,
    path::PathBuf,
    time::{Duration, Instant},
};

use spareline_host_core::HostExchange;
use spareline_protocol::{HostJob, PlacementHint, Refusal, Step, is_valid_name};

/// A scheduler may publish the coordinators' names only after it has started the hosts.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(30);

/// The settings of one host.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// Each coordinator's `host:port`.
    pub coordinators: Vec<String>,
    /// The host's name, which it keeps across restarts.
    pub name: String,
    /// The failure domain that the machine is in.
    pub domain: String,
    /// What shares a narrow uplink with the machine, such as `west/pod3`, or the empty string.
    pub zone: String,
    /// The name of the machine that the host runs on.
    pub machine: String,
    /// How many hosts the launcher starts on that machine, if it has said so.
    pub machine_hosts: Option<NonZero<u32>>,
    /// The data folder.
    pub dir: PathBuf,
    /// If set, a run of another name refuses this host.
    pub run_name: Option<String>,
    /// The slot that the host asks for when the run starts, or that it wants to be a spare.
    pub placement_hint: PlacementHint,
    /// The run stops cleanly after this step.
    pub last_step: Option<Step>,
    /// The host's script, and the age of its process. Under a launcher, that one's age counts.
    pub job: HostJob,
    /// By default, a free port at the advertised address.
    pub listen: Option<SocketAddr>,
    /// Where peers reach this host. By default, the local address that reaches a coordinator.
    pub advertise: Option<IpAddr>,
    /// See [`Peer::trainer_port`](spareline_protocol::Peer::trainer_port).
    pub trainer_port: u16,
    /// The folder with `ca.pem` and `host.pem`. If it is set, all connections use TLS.
    pub credentials: Option<PathBuf>,
    /// Listen beyond loopback without credentials.
    pub insecure_network: bool,
    /// The file to which the host appends its events, for the audit.
    pub history: Option<PathBuf>,
    /// What operators can learn about the trainer.
    pub diagnostics: std::sync::Arc<crate::Diagnostics>,
    /// The socket of a drill.
    pub hooks: Option<PathBuf>,
    /// Handle SIGTERM. The first signal calls [`leave`](crate::Host::leave), and the second ends
    /// the host.
    pub leave_on_sigterm: bool,
    /// Have all threads of the process share one heap, so that what one frees another can use.
    /// It saves tens of megabytes, but suits only a trainer with few threads.
    pub one_heap: bool,
    /// Threads that move large gradients through their sockets. With none, the network thread does.
    pub lane_threads: usize,
    /// Makes the all-reduce of a trainer that has none. PyTorch has its own.
    pub exchange: Option<fn() -> Box<dyn HostExchange>>,
}

impl Options {
    pub(crate) fn validate(&self) -> Result<(), Refusal> {
        for (what, name) in [("host", &self.name), ("domain", &self.domain)] {
            if !is_valid_name(name) {
                let cause = format!("{name:?} cannot be the name of a {what}");
                return Err(Refusal::new(cause, "use letters, digits, `-`, `_` and `.`"));
            }
        }
        spareline_protocol::check_zone(&self.zone)?;
        if self.coordinators.is_empty() {
            return Err(Refusal::new("no coordinators are given", "give each as HOST:PORT"));
        }
        if let Some(ip) = self.advertise.filter(IpAddr::is_unspecified) {
            let cause = format!("peers cannot reach this host at {ip}");
            return Err(Refusal::new(cause, "advertise one of this machine's addresses"));
        }
        Ok(())
    }

    /// The address to listen on, and the IP address to give to peers.
    pub fn addresses(&self) -> Result<(SocketAddr, IpAddr), Refusal> {
        let listening = self.listen.map(|address| address.ip()).filter(|ip| !ip.is_unspecified());
        let advertised = self.advertise.or(listening).map_or_else(|| self.outward_ip(), Ok)?;
        // An advertised address may belong to a NAT router, and this machine cannot bind it then.
        let is_local = self.advertise.is_none() || advertised.is_loopback();
        let ip = if is_local { advertised } else { unspecified_like(advertised) };
        Ok((self.listen.unwrap_or(SocketAddr::new(ip, 0)), advertised))
    }

    fn outward_ip(&self) -> Result<IpAddr, Refusal> {
        let started = Instant::now();
        loop {
            let mut failure = None;
            let mut local = Vec::new();
            for coordinator in &self.coordinators {
                match local_ip_towards(coordinator) {
                    Ok(ip) => local.push(ip),
                    Err(error) => failure = Some((coordinator, error)),
                }
            }
            // Prefer a non-loopback address, because a local coordinator does not mean that all
            // peers are local.
            if let Some(ip) = local.into_iter().min_by_key(IpAddr::is_loopback) {
                return Ok(ip);
            }
            let (coordinator, error) = failure.expect("there is at least one coordinator");
            if error.kind() == io::ErrorKind::InvalidInput || started.elapsed() > LOOKUP_TIMEOUT {
                let cause =
                    format!("cannot find a route to the coordinator {coordinator}: {error}");
                return Err(Refusal::new(cause, "check the coordinators' addresses: HOST:PORT"));
            }
            tracing::warn!(coordinator, %error, "cannot find a coordinator yet");
            std::thread::sleep(Duration::from_secs(2));
        }
    }
}

/// Connecting a UDP socket chooses a route, and sends nothing.
fn local_ip_towards(address: &str) -> io::Result<IpAddr> {
    let remote = address.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6);
    let remote = remote.ok_or(io::ErrorKind::NotFound)?;
    let socket = UdpSocket::bind((unspecified_like(remote.ip()), 0))?;
    socket.connect(remote)?;
    Ok(socket.local_addr()?.ip())
}

fn unspecified_like(ip: IpAddr) -> IpAddr {
    if ip.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn addresses(listen: Option<&str>, advertise: Option<&str>) -> String {
        let options = Options {
            coordinators: vec!["127.0.0.1:7000".into()],
            listen: listen.map(|text| text.parse().unwrap()),
            advertise: advertise.map(|text| text.parse().unwrap()),
            ..Options::default()
        };
        let (listen, advertised) = options.addresses().unwrap();
        format!("{listen} as {advertised}")
    }

    #[test]
    fn each_address_defaults_from_the_other() {
        assert_eq!(addresses(None, None), "127.0.0.1:0 as 127.0.0.1");
        assert_eq!(addresses(Some("10.0.0.5:80"), None), "10.0.0.5:80 as 10.0.0.5");
        assert_eq!(addresses(Some("0.0.0.0:80"), None), "0.0.0.0:80 as 127.0.0.1");
        assert_eq!(addresses(None, Some("10.0.0.5")), "0.0.0.0:0 as 10.0.0.5");
    }
}
