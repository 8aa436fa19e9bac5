//! How long the leader and the hosts wait before they conclude that something has failed.
//!
//! A timeout is a setting only if a user can have a reason to change it. The others are constants.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Refusal;

/// Declares each timeout once: its meaning, its field, its key in `run.toml` and its default.
macro_rules! timeouts {
    ($($(#[doc = $doc:literal])+ $field:ident, $key:literal = $millis:literal;)+) => {
        /// The table `[run.timeouts]`, in which each value is a number of seconds.
        ///
        /// Most deadlines follow from what the leader measures, and these values only bound them.
        /// A wrong value can cost throughput, but never a correct result.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(default, deny_unknown_fields)]
        pub struct Timeouts {
            $($(#[doc = $doc])+ #[serde(rename = $key, with = "seconds")] pub $field: Duration,)+
        }

        impl Default for Timeouts {
            fn default() -> Self {
                Self { $($field: Duration::from_millis($millis),)+ }
            }
        }

        impl Timeouts {
            /// Each key of `[run.timeouts]`, with its value.
            pub fn entries(&self) -> impl Iterator<Item = (&'static str, Duration)> {
                [$(($key, self.$field),)+].into_iter()
            }
        }
    };
}

timeouts! {
    /// A host is evicted after this long without a heartbeat. The leader raises the timeout while
    /// most groups have long gaps between their heartbeats.
    heartbeat_min, "heartbeat_min_s" = 700;
    /// The leader never raises the heartbeat timeout beyond this.
    heartbeat_max, "heartbeat_max_s" = 6_000;
    /// The shorter heartbeat timeout for a participant once its gradient is due. It is raised to
    /// what a wrong eviction costs, and as soon as two groups have had long gaps between heartbeats.
    blocking_min, "blocking_min_s" = 200;

    /// A host may always take this much longer over a phase of a step than its peers did.
    late_min, "late_min_s" = 100;
    /// Once half of the groups have finished, no host may take more than this beyond its peers.
    /// A lone group waits this long in one step for a standby that is catching up, or longer if its
    /// exchanges were slow.
    late_max, "late_max_s" = 20_000;
    /// A slow machine keeps its slot until it has delayed the run by this much, even if a swap costs less.
    swap_min, "swap_min_s" = 1_000;
    /// The time that a late host gets on top of ten steps if no whole group has finished the step,
    /// or if the run cannot go on without it.
    no_peers, "no_peers_s" = 60_000;
    /// The extra time for the first step after a start or a restore, which initializes lazily.
    first_step, "first_step_s" = 5_000;
    /// How long a step waits for a group that has just rejoined to fetch the previous step.
    catch_up, "catch_up_s" = 8_000;
    /// How long a step waits for the script's own code, such as an evaluation, while that shows
    /// progress.
    user_code, "user_code_s" = 1_800_000;
    /// How long a batch may take to load. It then counts as one that has raised.
    load_batch, "load_batch_s" = 300_000;
    /// A gradient reduction that makes no progress for this long is started again.
    reduce, "reduce_s" = 4_000;
    /// A state transfer to a returning group may hold up a step for this long, or for as long as a
    /// step takes if that is more. The group then resyncs in chunks.
    transfer, "transfer_s" = 2_000;

    /// A host that no step waits for is replaced after this long, plus three steps, without
    /// progress.
    stall, "stall_s" = 6_000;
    /// A returning group resyncs in chunks if it cannot connect for a state transfer in this time
    /// and one step.
    transfer_connect, "transfer_connect_s" = 20_000;
    /// The longest that a host may take to build its model and to run its warm-up pass.
    init_max, "init_max_s" = 900_000;
    /// The shortest quarantine of a host that has failed repeatedly. Further failures double it.
    quarantine_min, "quarantine_min_s" = 1_000;
    /// How long the leader remembers a broken link when it looks for the end that is at fault.
    link_memory, "link_memory_s" = 60_000;
    /// How long a step that fails on every group is retried before its batches are skipped.
    step_retry, "step_retry_s" = 60_000;

    /// How long silent hosts are waited for if most hosts are silent, or if they hold the last
    /// copy of a rank's state.
    outage, "outage_s" = 15_000;
    /// How long after a SIGTERM the scheduler kills a host. Its group leaves in time for that, even
    /// if no spare is ready to take over. A job that is ending has its deadline then.
    notice, "notice_s" = 30_000;
    /// A clean stop gives up its last checkpoint when that has made no progress for this long.
    final_save, "final_save_s" = 120_000;
    /// Before a rollback, the run waits this long for a host, a disk or a store that may have the
    /// steps. Each such host that returns begins the wait anew, up to twice this in all.
    boot_wait, "boot_wait_s" = 900_000;
    /// The same wait for absent hosts, if the job has all of its hosts on other machines.
    sum_holder, "sum_holder_s" = 120_000;

    /// A copy, upload or download of a shard fails after this long, plus the time that its bytes
    /// need.
    shard_transfer, "shard_transfer_s" = 60_000;
    /// A restore waits at least this long for absent shards before it turns to an older checkpoint.
    holder_wait, "holder_wait_s" = 10_000;
    /// A restore waits at least this long for an absent store before it replays the run from step
    /// 0.
    store_wait, "store_wait_s" = 120_000;

    /// The longest that a commit waits for every copy of a reduced gradient to be synced. It waits 20 s
    /// more for the first copy. A disk that alone has delayed commits by this much loses its part.
    sum_write, "sum_write_s" = 1_000;
}

/// The timeouts that no model, machine or network gives a reason to change.
impl Timeouts {
    /// A long gap between heartbeats keeps the timeouts raised for one to two of these windows.
    pub const NOISE_WINDOW: Duration = Duration::from_secs(15);
    /// A shorter delay counts against no machine, since hosts hear of a commit about so far apart.
    pub const STRAGGLER_MIN: Duration = Duration::from_millis(4);
    /// Once failing batches have had their retries, other ones get this long to succeed.
    pub const NEXT_BATCHES_GRACE: Duration = Duration::from_secs(30);

    /// How long a host whose connection has closed is waited for if it holds the last copy.
    pub const RECONNECT: Duration = Duration::from_millis(700);
    /// How often a launcher asks for the status. Thousands of them must not keep the leader busy.
    pub fn launcher_poll(slots: usize) -> Duration {
        Duration::from_millis(2 * slots as u64).max(Duration::from_secs(1))
    }

    /// The longest that a stop waits for a host that is away. It gives up after `final_save`, and must
    /// have had time to save without that host.
    pub fn absence_in_stop(&self) -> Duration {
        Self::HOST_GONE.min(self.final_save / 2)
    }

    /// When a host returns from an outage, the others get this long to follow before any is
    /// replaced.
    pub const OUTAGE_RETURN: Duration = Duration::from_secs(3);
    /// Hosts that keep returning cannot put off replacements for longer than this.
    pub const OUTAGE_RETURN_MAX: Duration = Duration::from_secs(8);
    /// A run starts without its missing groups once no host has arrived for this long. The wait
    /// is longer if the first host was slow to start.
    pub const START_MIN: Duration = Duration::from_secs(3);
    /// The upper bound of that wait.
    pub const START_MAX: Duration = Duration::from_secs(20);
    /// A restore goes ahead without further hosts once none has arrived for this long.
    pub const RESTORE_WAIT: Duration = Duration::from_secs(1);
    /// A new host is refused if another host of its name still sends heartbeats after this long.
    pub const DUPLICATE_NAME: Duration = Duration::from_secs(8);
    /// A host that has had a SIGTERM is kept at least this long if its disk is needed.
    pub const SIGTERM_DISK_WAIT: Duration = Duration::from_secs(10);
    /// How long a slot is kept for a process that starts over, if nothing shows how long that takes.
    pub const RESTART_WAIT_MAX: Duration = Duration::from_secs(60);
    /// How much longer than the votes a commit waits for a stripe that no disk has yet. It does not grow
    /// with `sum_write_s`, so that a disk that hangs costs under 30 s. It begins anew when the disk has
    /// finished a file or a listing that was ahead of that stripe.
    pub const FIRST_COPY_WAIT: Duration = Duration::from_secs(20);
    /// A new leader gets this long before hosts that cannot hear it make it hand over. It gets 4
    /// and then 16 times as long if earlier handovers have not helped.
    pub const HANDOVER: Duration = Duration::from_millis(1_500);

    /// A save no longer delays the next one after this long, plus three times what half of its
    /// shards took.
    pub const SAVE_LATE: Duration = Duration::from_secs(2);
    /// How long a host whose disk has failed or was slow is avoided when shards are placed.
    pub const DISK_QUARANTINE: Duration = Duration::from_secs(30);
    /// A host whose request failed is avoided for this long, because it may be the only one that cannot
    /// reach the store.
    pub const HOST_AVOIDED_FOR: Duration = Duration::from_secs(5);
    /// The shards of a host that has been away for this long are copied again.
    pub const HOLDER_ABSENCE: Duration = Duration::from_secs(2);
    /// Checkpoints wait this long for the only other domain or machine, and then do without it.
    pub const HOST_GONE: Duration = Duration::from_secs(60);
    /// A change of assignment waits at most this long for copies, because a group is out meanwhile.
    pub const MOVE_WAIT_MAX: Duration = Duration::from_secs(5);

    /// A host that has not heard a leader for this long asks the coordinators for another.
    pub const LEADER_SILENCE: Duration = Duration::from_secs(1);
    /// A host repeats a hello that the leader has not answered after this long.
    pub const HELLO_RETRY: Duration = Duration::from_secs(3);
    /// A relay that has no leader for this long sends its members to the coordinators directly.
    pub const RELAY_WITHOUT_LEADER: Duration = Duration::from_millis(2_500);
    /// For how long a lead passes on all that its members say, once the leader has asked for that.
    pub const WATCH: Duration = Duration::from_secs(2);
    /// A resyncing host asks another peer for a chunk that has not come after this long.
    /// A replay waits as long for a stored sum that may be about to turn up.
    pub const CHUNK_REPLY: Duration = Duration::from_secs(3);
    /// A host avoids a peer for this long after the peer has failed to send a reduced gradient.
    pub const PEER_BACKOFF: Duration = Duration::from_secs(10);
    /// While the run is paused, each host verifies the checksum of its state this often.
    pub const IDLE_CHECKSUM: Duration = Duration::from_secs(3);
    /// A host that was asked to stop exits by itself after this long without a leader.
    pub const LEAVE: Duration = Duration::from_secs(5);
}

impl Timeouts {
    /// Keeps every product of a timeout and a back-off factor far from overflowing.
    const MAX: Duration = Duration::from_secs(30 * 24 * 3600);

    /// Refuses timeouts under which healthy hosts could not stay in the run.
    pub(crate) fn validate(&self, heartbeat_interval: Duration) -> Result<(), Refusal> {
        let is_out_of_range = |value: Duration| value.is_zero() || value > Self::MAX;
        if let Some((key, value)) = self.entries().find(|&(_, value)| is_out_of_range(value)) {
            let cause = format!("timeouts.{key} is {}", value.as_secs_f64());
            return Err(Refusal::new(cause, "choose more than 0 seconds, and at most 30 days"));
        }
        let ordered = [
            ("the heartbeat interval", heartbeat_interval, "heartbeat_min_s", self.heartbeat_min),
            ("timeouts.heartbeat_min_s", self.heartbeat_min, "heartbeat_max_s", self.heartbeat_max),
            ("timeouts.late_min_s", self.late_min, "late_max_s", self.late_max),
        ];
        match ordered.into_iter().find(|&(_, low, _, high)| low > high) {
            None => Ok(()),
            Some((lower, low, key, high)) => Err(Refusal::new(
                format!("timeouts.{key} is {high:?}, which is less than {lower}, {low:?}"),
                format!("set timeouts.{key} to at least {}", low.as_secs_f64()),
            )),
        }
    }
}

/// Writes a duration as a number of seconds.
mod seconds {
    use std::time::Duration;

    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(value: &Duration, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_f64(value.as_secs_f64())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Duration, D::Error> {
        Duration::try_from_secs_f64(f64::deserialize(from)?).map_err(D::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeouts_that_contradict_each_other_are_refused() {
        let (default, interval) = (Timeouts::default(), Duration::from_millis(250));
        assert_eq!(default.validate(interval), Ok(()));
        for wrong in [
            Timeouts { stall: Duration::ZERO, ..default },
            Timeouts { stall: Duration::MAX, ..default },
            Timeouts { heartbeat_min: interval / 2, ..default },
            Timeouts { heartbeat_min: default.heartbeat_max * 2, ..default },
        ] {
            assert!(wrong.validate(interval).is_err(), "{wrong:?}");
        }
    }
}
