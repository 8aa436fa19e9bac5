//! Which user has the other end of a TCP connection within this machine.
//!
//! TCP has no `SO_PEERCRED`, but the kernel tells everybody the owner of each socket. One that has
//! been closed is listed as root's, so a socket counts only while it has an inode.

use std::{
    fs, io,
    net::{IpAddr, SocketAddr},
    os::fd::BorrowedFd,
};

use rustix::{
    net::{
        AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink::SOCK_DIAG, recv,
        send, socket_with,
    },
    process::geteuid,
};
use socket2::{SockAddr, SockRef};
use tokio::net::TcpStream;

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const IPPROTO_TCP: u8 = 6;
const TCP_LISTEN: u8 = 10;

/// The two addresses of a connection.
#[derive(Clone, Copy, Debug)]
pub struct Ends {
    /// That of this process's socket.
    pub own: SocketAddr,
    /// That of the other.
    pub peer: SocketAddr,
}

impl Ends {
    /// Those of a connected socket.
    pub fn of(socket: &TcpStream) -> io::Result<Self> {
        Ok(Self { own: plain(socket.local_addr()?), peer: plain(socket.peer_addr()?) })
    }

    /// Names the peer's user, unless that is this process's own, root, or one of `also`.
    pub fn stranger(self, also: &[u32]) -> Option<String> {
        // Sandboxes and small kernels have only the tables, which take longer with every socket.
        let has_only_tables = || Self { own: self.peer, peer: self.own }.ask_kernel().is_none();
        match self.ask_kernel().or_else(|| has_only_tables().then(|| self.search_tables())?) {
            Some(uid) if uid == 0 || uid == geteuid().as_raw() || also.contains(&uid) => None,
            Some(uid) => Some(format!("uid {uid}")),
            None => Some("a user whom the kernel does not name".into()),
        }
    }

    /// Those of each connection that this process has.
    pub fn of_this_process() -> io::Result<impl Iterator<Item = Self>> {
        let address = |it: io::Result<SockAddr>| it.ok()?.as_socket().map(plain);
        Ok(fs::read_dir("/proc/self/fd")?.filter_map(move |file| {
            let number = file.ok()?.file_name().to_str()?.parse().ok()?;
            // SAFETY: it is only asked for its addresses, which fails if it has been closed since.
            let file = unsafe { BorrowedFd::borrow_raw(number) };
            let socket = SockRef::from(&file);
            Some(Self { own: address(socket.local_addr())?, peer: address(socket.peer_addr())? })
        }))
    }

    /// Whether this process has the peer's socket too.
    pub(crate) fn are_in_this_process(self) -> io::Result<bool> {
        Ok(Self::of_this_process()?.any(|it| (it.own, it.peer) == (self.peer, self.own)))
    }

    /// See sock_diag(7).
    fn ask_kernel(self) -> Option<u32> {
        let family = if self.peer.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
        let address = |it: SocketAddr| [octets(it.ip()), vec![0; 12]].concat();
        let request = [
            &[family.as_raw() as u8, IPPROTO_TCP, 0, 0][..],
            &[0xff; 4], // In any state.
            &self.peer.port().to_be_bytes(),
            &self.own.port().to_be_bytes(),
            &address(self.peer)[..16],
            &address(self.own)[..16],
            &[0; 4],    // On any interface.
            &[0xff; 8], // With any cookie.
        ]
        .concat();
        let message = [
            &(request.len() as u32 + 16).to_ne_bytes()[..],
            &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
            &NLM_F_REQUEST.to_ne_bytes(),
            &[0; 8],
            &request,
        ];
        let (kind, flags) = (SocketType::DGRAM, SocketFlags::CLOEXEC);
        let kernel = socket_with(AddressFamily::NETLINK, kind, flags, Some(SOCK_DIAG)).ok()?;
        send(&kernel, &message.concat(), SendFlags::empty()).ok()?;
        let mut answer = [0; 256];
        recv(&kernel, &mut answer, RecvFlags::DONTWAIT).ok()?;
        let [uid, inode] = [20, 21].map(|nth| u32::from_ne_bytes(answer.as_chunks().0[nth]));
        let is_found = answer[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes();
        (is_found && answer[17] != TCP_LISTEN && inode != 0).then_some(uid)
    }

    /// See proc_net(5).
    fn search_tables(self) -> Option<u32> {
        let search = |table: &str, spell: fn(IpAddr) -> IpAddr| {
            let wanted = [self.peer, self.own].map(|it| {
                let words = octets(spell(it.ip()));
                let words = words.as_chunks().0.iter().map(|it| u32::from_ne_bytes(*it));
                let ip = Vec::from_iter(words.map(|it| format!("{it:08X}"))).concat();
                format!("{ip}:{:04X}", it.port())
            });
            fs::read_to_string(table).ok()?.lines().find_map(|line| {
                let row = Vec::from_iter(line.split_whitespace());
                (row.get(1..3)? == wanted && *row.get(9)? != "0").then(|| row[7].parse().ok())?
            })
        };
        search("/proc/net/tcp", |ip| ip).or_else(|| {
            search("/proc/net/tcp6", |ip| match ip {
                IpAddr::V4(ip) => ip.to_ipv6_mapped().into(),
                IpAddr::V6(_) => ip,
            })
        })
    }
}

fn plain(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(address.ip().to_canonical(), address.port())
}

fn octets(ip: IpAddr) -> Vec<u8> {
    match ip {
        IpAddr::V4(ip) => ip.octets().into(),
        IpAddr::V6(ip) => ip.octets().into(),
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_peer_has_a_user_only_while_its_socket_is_open() {
        let listener = TcpListener::bind("127.0.0.2:0").await.unwrap();
        let caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (socket, _) = listener.accept().await.unwrap();
        let (ends, own) = (Ends::of(&socket).unwrap(), geteuid().as_raw());
        // A table that changes while it is read may leave a row out.
        assert_eq!((0..10).find_map(|_| ends.search_tables()), Some(own));
        assert!(ends.ask_kernel().is_none_or(|it| it == own) && ends.stranger(&[]).is_none());
        drop(caller);
        assert!(ends.stranger(&[]).is_some());
    }
}
