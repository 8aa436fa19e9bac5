//! The new processes that wait for their `Join` entries.

use std::collections::BTreeMap;

use spareline_protocol::{Hello, Incarnation, LogId, Notice, Now};

use crate::leader::{LinkId, context::Context};

pub(super) type PendingJoins = BTreeMap<Incarnation, PendingJoin>;

/// A new process that waits for its `Join` entry.
#[derive(Debug)]
pub(super) struct PendingJoin {
    pub link: LinkId,
    pub hello: Box<Hello>,
    pub since: Now,
    /// The ending that its job is known to be younger than.
    pub began_after: Option<LogId>,
}

pub(super) fn reject(
    cx: &mut Context,
    joins: &mut PendingJoins,
    process: Incarnation,
    notice: Notice,
) {
    if let Some(join) = joins.remove(&process) {
        cx.tell_at(join.link, process, notice);
    }
}
