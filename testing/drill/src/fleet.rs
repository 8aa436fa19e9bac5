//! The nodes' processes.
//!
//! Linux sends the parent-death signal when the *thread* that started a process ends. So a
//! [`Fleet`] is not `Send`: it starts them all from the thread that runs the drill.

use std::{
    io,
    process::{Child, ExitStatus},
    sync::Arc,
};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use crate::{
    launch::Launcher,
    layout::{Layout, NodeId},
};

pub struct Fleet {
    pub launcher: Launcher,
    layout: Arc<Layout>,
    processes: Vec<Process>,
}

#[derive(Default)]
struct Process {
    /// The process, until it is reaped. Signals go only through this, so none can hit a reused pid.
    child: Option<Child>,
    pid: Option<u32>,
    killed: bool,
    stopped: bool,
}

impl Fleet {
    pub fn new(launcher: Launcher, layout: Arc<Layout>) -> Self {
        let processes = layout.nodes().map(|_| Process::default()).collect();
        Self { launcher, layout, processes }
    }

    /// Whether the node has a process that the drill has not killed. It may be stopped.
    pub fn is_alive(&self, node: NodeId) -> bool {
        let process = &self.processes[node.0];
        process.child.is_some() && !process.killed
    }

    /// Whether its last process is wholly gone, with its lock and its ports.
    pub fn is_vacant(&self, node: NodeId) -> bool {
        self.processes[node.0].child.is_none()
    }

    /// The ID of the node's latest process.
    pub fn pid(&self, node: NodeId) -> Option<u32> {
        self.processes[node.0].pid
    }

    pub fn start(&mut self, node: NodeId) -> io::Result<()> {
        assert!(self.is_vacant(node), "a node has one process at a time");
        let child = self.launcher.command(&self.layout, node)?.spawn()?;
        self.processes[node.0] =
            Process { pid: Some(child.id()), child: Some(child), killed: false, stopped: false };
        Ok(())
    }

    pub fn set_stopped(&mut self, node: NodeId, stopped: bool) {
        let process = &mut self.processes[node.0];
        if process.stopped != stopped {
            process.stopped = stopped;
            process.signal(if stopped { Signal::STOP } else { Signal::CONT });
        }
    }

    /// Whether the node has been sent SIGSTOP or SIGKILL, and some of its threads may still run.
    /// They do until the one thread that takes the signal gets a CPU.
    pub fn is_stopping(&self, node: NodeId) -> bool {
        let Process { child: Some(child), stopped: true, .. } = &self.processes[node.0] else {
            return false;
        };
        let peek = WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | peek;
        matches!(waitid(WaitId::Pid(Pid::from_child(child)), options), Ok(None))
    }

    /// Kills them at the same instant, as far as any of them can tell.
    ///
    /// Signalling thousands takes milliseconds, in which the last would see the first ones' sockets
    /// close and act on that. So all are stopped before any is killed.
    pub fn kill(&mut self, nodes: &[NodeId]) {
        nodes.iter().for_each(|&node| self.set_stopped(node, true));
        for node in nodes {
            let process = &mut self.processes[node.0];
            process.signal(Signal::KILL);
            process.killed = true;
        }
    }

    pub fn kill_all(&mut self) {
        self.kill(&self.layout.nodes().collect::<Vec<_>>());
        for mut child in self.processes.iter_mut().filter_map(|process| process.child.take()) {
            // This fails only if the child is gone already.
            let _ = child.wait();
        }
    }

    /// The nodes that have ended since the last call; with the status, unless the drill killed it.
    pub fn reap(&mut self) -> Vec<(NodeId, Option<ExitStatus>)> {
        let ended = |(node, process): (NodeId, &mut Process)| {
            let status = process.child.as_mut()?.try_wait().ok()??;
            process.child = None;
            Some((node, (!process.killed).then_some(status)))
        };
        self.layout.nodes().zip(&mut self.processes).filter_map(ended).collect()
    }
}

impl Process {
    fn signal(&self, signal: Signal) {
        if let Some(child) = &self.child {
            // An unreaped child of our own can always be signalled.
            let _ = kill_process(Pid::from_child(child), signal);
        }
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.kill_all();
    }
}
