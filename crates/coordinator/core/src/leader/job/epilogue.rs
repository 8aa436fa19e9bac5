//! Takes in what launchers say of the script's code after its loop, and notices when one is gone.
//!
//! A launcher that is silent may only be cut off, and its hosts may still be saving. So the epilogue
//! then counts as failed, but no launcher tries again by itself.

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{EpilogueNews, Now, RunEnd, Timeouts};

use crate::run_state::{Entry, RunState};

/// When this leader last heard that each host of the main group is at work.
pub(crate) struct EpilogueWatch {
    since: Now,
    heard_at: BTreeMap<String, Now>,
}

impl EpilogueWatch {
    pub fn new(now: Now) -> Self {
        Self { since: now, heard_at: BTreeMap::new() }
    }

    /// The log's record of the latest end, and what follows from the launchers' silence.
    pub fn run_end(&self, now: Now, run_state: &RunState) -> RunEnd {
        let mut end = run_state.run_end().clone();
        if let Some(host) = end.awaited.iter().find(|it| self.is_silent(now, run_state, it)) {
            end.failure.get_or_insert(format!("no launcher answers for {host}"));
            end.may_retry = false;
        }
        end
    }

    fn is_silent(&self, now: Now, run_state: &RunState, host: &str) -> bool {
        now > *self.heard_at.get(host).unwrap_or(&self.since) + silence_max(run_state)
    }

    /// The entry that logs the news, if the log lacks it.
    pub fn note(
        &mut self,
        now: Now,
        run_state: &RunState,
        end: u64,
        news: EpilogueNews,
    ) -> Option<Entry> {
        let record = run_state.run_end();
        match &news {
            EpilogueNews::Running(hosts) if record.id == end => {
                let hosts = hosts.iter().filter(|&it| record.awaited.contains(it));
                self.heard_at.extend(hosts.map(|it| (it.clone(), now)));
            }
            // The epilogue runs in one place at a time. A rank may go on with it after its mate's end.
            EpilogueNews::Redo { is_retry } => {
                let may_go_on = |it: &String| *is_retry || !self.is_silent(now, run_state, it);
                if record.awaited.iter().any(may_go_on) {
                    return None;
                }
            }
            _ => {}
        }
        run_state.is_epilogue_news(end, &news).then_some(Entry::Epilogue { end, news })
    }
}

fn silence_max(run_state: &RunState) -> Duration {
    let spec = run_state.spec();
    spec.timeouts.outage * 2 + Timeouts::launcher_poll(spec.slot_count()) * 3
}
