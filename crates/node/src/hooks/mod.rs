//! The node's end of a drill. It injects the faults that a signal cannot, and reports the points in
//! the protocol at which the drill wants to inject one.
//!
//! Hooks are off unless the process was started with `--hooks SOCKET`. Nothing on the network can
//! turn them on.

mod wire;

use std::{
    io::{self, BufRead, Write},
    os::unix::net::UnixStream,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use spareline_protocol::{Incarnation, Part, Peer, Refusal, Step};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines},
    sync::watch,
};
pub use wire::{BadBatch, Call, Cut, Moment, OBSERVER, Switches, encode};

/// How long a node waits for the drill's answer. That usually takes milliseconds, unless the drill
/// itself is stopped.
const HOLD_MAX: Duration = Duration::from_secs(2);

/// A handle on the drill's switches. Clones share it, on any thread. The default one is off.
#[derive(Clone, Debug, Default)]
pub struct Hooks(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    socket: PathBuf,
    name: String,
    switches: watch::Sender<Switches>,
    flips_taken: AtomicUsize,
}

impl Hooks {
    /// Joins the drill that listens on `socket`, or gives hooks that are off if there is none.
    ///
    /// A host passes its `peer`. From here on the process exits when the drill does. Call this on a
    /// thread that lives as long as the node, because Linux keeps the parent-death signal per
    /// thread.
    pub async fn connect(
        socket: Option<&Path>,
        name: &str,
        peer: Option<Peer>,
    ) -> Result<Self, Refusal> {
        let Some(socket) = socket else { return Ok(Self::default()) };
        let hooks = Self(Arc::new(Shared {
            socket: socket.into(),
            name: name.into(),
            ..Shared::default()
        }));
        let mut lines = hooks.greet(peer).await.map_err(|error| {
            Refusal::new(
                format!("no drill answers on {}: {error}", socket.display()),
                "leave out --hooks: only `spareline drill` passes it",
            )
        })?;
        let listener = hooks.clone();
        tokio::spawn(async move {
            while let Ok(Some(line)) = lines.next_line().await {
                listener.adopt(&line);
            }
            tracing::error!("the drill is gone");
            std::process::exit(1);
        });
        Ok(hooks)
    }

    /// Returns once the first switches are in force, so a restarted node never runs without them.
    async fn greet(
        &self,
        peer: Option<Peer>,
    ) -> io::Result<Lines<BufReader<tokio::net::UnixStream>>> {
        // A stopped process cannot see the socket close, but it can be killed.
        rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;

        // With thousands of nodes starting, the backlog fills. Only a blocking connect waits then.
        let stream = UnixStream::connect(&self.0.socket)?;
        stream.set_nonblocking(true)?;
        let mut stream = tokio::net::UnixStream::from_std(stream)?;
        stream.write_all(&encode(&Call::Hello { name: self.0.name.clone(), peer })).await?;
        let mut lines = BufReader::new(stream).lines();
        self.adopt(&lines.next_line().await?.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(lines)
    }

    fn adopt(&self, line: &str) {
        let Ok(new) = serde_json::from_str::<Switches>(line) else { return };
        self.0.switches.send_if_modified(|current| {
            let is_newer = new.version > current.version;
            if is_newer {
                *current = new;
            }
            is_newer
        });
    }

    /// Whether the node runs under a drill.
    pub fn is_on(&self) -> bool {
        !self.0.name.is_empty()
    }

    /// The switches now in force. Do not hold this across an `await`.
    pub fn switches(&self) -> watch::Ref<'_, Switches> {
        self.0.switches.borrow()
    }

    /// A receiver for waiting until the switches change.
    pub fn watch(&self) -> watch::Receiver<Switches> {
        self.0.switches.subscribe()
    }

    /// A random number that picks the bit, if the trainer is to flip one in its parameters now.
    pub fn take_flip(&self) -> Option<u64> {
        let switches = self.switches();
        let next = |taken| (taken < switches.flips.len()).then_some(taken + 1);
        let taken = self.0.flips_taken.fetch_update(Ordering::Relaxed, Ordering::Relaxed, next);
        taken.ok().map(|nth| switches.flips[nth])
    }

    /// Whether the drill wants this batch not to be finite. `begins_in` is the step, if the host is
    /// beginning the batch for training and not as a check.
    ///
    /// Only the hosts know which batch comes next. The first to begin one after the fault names it
    /// in a symbolic link beside the drill's socket, which is made atomically and read by all.
    pub fn is_bad(&self, part: Part, begins_in: Option<Step>) -> bool {
        let link = |it: &BadBatch| self.0.socket.with_extension(format!("bad-batch-{}", it.id));
        let batch = PathBuf::from(part.batch.to_string());
        let switches = self.switches();
        let mut faults = switches.bad_batches.iter().filter(|it| it.group == part.group);
        faults.any(|it| {
            if begins_in.is_some_and(|step| step > it.after) {
                // This fails if the fault has its batch already.
                let _ = std::os::unix::fs::symlink(&batch, link(it));
            }
            std::fs::read_link(link(it)).is_ok_and(|named| named == batch)
        })
    }

    /// Fails as a write would while the disk is full. Call it before writing to the data folder.
    pub fn check_disk(&self) -> io::Result<()> {
        if self.switches().disk_full { Err(rustix::io::Errno::NOSPC.into()) } else { Ok(()) }
    }

    /// Whether the drill wants this node to report `moment`.
    pub fn is_armed(&self, moment: Moment) -> bool {
        let switches = self.switches();
        switches.armed.contains(&moment)
            || switches.armed_from_t.get(&moment).is_some_and(|&t| crate::unix_seconds() >= t)
    }

    /// If the drill waits for this moment, reports it and *blocks the thread* until the drill has
    /// injected its fault.
    ///
    /// The drill's new switches are in force when this returns. If the moment is not armed, this
    /// costs one lock.
    pub fn reach(&self, moment: Moment) {
        self.report_and_wait(moment, None);
    }

    /// [`Self::reach`] for [`Moment::Resync`], with the recovery source of the chunk that has just
    /// arrived.
    pub fn reach_resync(&self, recovery_source: Incarnation) {
        self.report_and_wait(Moment::Resync, Some(recovery_source));
    }

    fn report_and_wait(&self, moment: Moment, recovery_source: Option<Incarnation>) {
        if !self.is_armed(moment) {
            return;
        }
        let ask = || -> io::Result<String> {
            let mut stream = UnixStream::connect(&self.0.socket)?;
            stream.set_read_timeout(Some(HOLD_MAX))?;
            stream.write_all(&encode(&Call::Reached {
                name: self.0.name.clone(),
                moment,
                recovery_source,
            }))?;
            let mut answer = String::new();
            io::BufReader::new(stream).read_line(&mut answer)?;
            Ok(answer)
        };
        match ask() {
            Ok(answer) => self.adopt(&answer),
            Err(error) => tracing::warn!(%error, ?moment, "the drill did not answer"),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixListener;

    use super::*;

    #[test]
    fn hooks_that_are_off_do_nothing() {
        let hooks = Hooks::default();
        hooks.reach(Moment::Commit);
        assert!(!hooks.is_on() && hooks.take_flip().is_none() && hooks.check_disk().is_ok());
    }

    #[test]
    fn a_moment_that_is_armed_ahead_counts_from_its_time_on() {
        let (hooks, now) = (Hooks::default(), crate::unix_seconds());
        let armed_from_t = [(Moment::Resync, now - 1.0), (Moment::Restore, now + 3600.0)].into();
        let switches = Switches { version: 1, armed_from_t, ..Switches::default() };
        hooks.adopt(&serde_json::to_string(&switches).unwrap());
        assert!(hooks.is_armed(Moment::Resync) && !hooks.is_armed(Moment::Restore));
    }

    #[test]
    fn a_fault_struck_at_a_moment_is_in_force_when_the_node_goes_on() {
        let temp = tempfile::tempdir().unwrap();
        let socket = temp.path().join("hooks");
        let listener = UnixListener::bind(&socket).unwrap();
        let drill = std::thread::spawn(move || {
            let (mut stream, _) = listener.accept().unwrap();
            io::BufReader::new(&stream).read_line(&mut String::new()).unwrap();
            let struck = Switches { version: 3, flips: vec![17], ..Switches::default() };
            stream.write_all(&encode(&struck)).unwrap();
        });
        let hooks = Hooks(Arc::new(Shared { socket, name: "h0".into(), ..Shared::default() }));
        let armed =
            Switches { version: 2, armed: [Moment::Exchange].into(), ..Switches::default() };
        let armed = serde_json::to_string(&armed).unwrap();
        hooks.adopt(&armed);

        hooks.reach(Moment::Exchange);
        hooks.adopt(&armed);
        assert!(!hooks.is_armed(Moment::Exchange), "older switches must not come back");
        assert_eq!((hooks.take_flip(), hooks.take_flip()), (Some(17), None));
        drill.join().unwrap();
    }
}
