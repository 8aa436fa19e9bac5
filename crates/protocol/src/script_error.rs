//! What a launcher tells the leader about an exception in the training script.

use serde::{Deserialize, Serialize};

use crate::{GroupId, Step};

/// One exception on one host, which had passed its warm-up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScriptError {
    /// The exception's class and the line that raised it. Errors with one origin count as the same.
    #[serde(deserialize_with = "crate::received_text")]
    pub origin: String,
    /// The exception's class and the first line of its message.
    #[serde(deserialize_with = "crate::received_text")]
    pub message: String,
    /// Whether its machine may be the cause. That holds for a `RuntimeError`, and for any exception
    /// of a host that has joined a running job, because that may have other packages or files.
    pub may_be_machine: bool,
    /// What the script was doing.
    pub during: ScriptActivity,
    /// Where the block under `run.evaluating()` is that the main group has raised it in, if any.
    #[serde(default, deserialize_with = "crate::received_option")]
    pub block: Option<String>,
    /// The name of the host.
    #[serde(deserialize_with = "crate::received_name")]
    pub host: String,
    /// The name of its machine.
    #[serde(deserialize_with = "crate::received_name")]
    pub machine: String,
}

impl ScriptError {
    /// Whether one of the library's checks has refused the script.
    pub fn is_refusal(&self) -> bool {
        self.during == ScriptActivity::Refused && self.origin == "refusal"
    }
}

/// What a training script was doing when it raised an exception.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ScriptActivity {
    /// It was loading or computing a batch.
    Pass {
        /// The group whose batch it is.
        group: GroupId,
        /// The batch's number among that group's.
        batch: u64,
        /// Whether the process went on, so that the batch can be skipped.
        is_caught: bool,
    },
    /// It was reading a stream. Any sample on the way to the batch may be the cause, or an outage, so
    /// this neither skips a batch nor halts the run.
    Stream {
        /// The group whose shard it is.
        group: GroupId,
        /// Whether the process went on.
        is_caught: bool,
    },
    /// It was running code that follows this step, such as an evaluation. The process has ended.
    After(Step),
    /// It has changed something that a new host would lack, and Spareline has refused it for that.
    /// The message ends with the remedy.
    Refused,
    /// Its process has died of a fault such as a segmentation fault or an illegal address on its GPU.
    /// Only the leader knows whether it had a batch then.
    Crashed,
    /// The same, in a further pass of its step, over this batch of this group.
    CrashedOn(GroupId, u64),
    /// Its process was killed, as for want of memory, and perhaps in such a further pass. That skips no
    /// batch.
    Killed(Option<(GroupId, u64)>),
    /// A device, a disk or the source of its data has failed. That halts no run, but the status may
    /// name it.
    Faulted,
    /// It has given up the code that follows this step, for such a failure or by an exit. That halts
    /// no run either, but the work is lost.
    GaveUp(Step),
}
