//! Why a host was blamed: the rule that fired, what it measured, and the limit that applied.

use std::{fmt, time::Duration};

use serde::{Deserialize, Serialize};
use spareline_protocol::{Digest, GroupId, HostId, HostPhase, Slot, Step, StepPhase};

/// The kind of fault that a host is blamed for.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum Cause {
    /// The host's connection closed, which usually means that its process died.
    Closed,
    /// The host's heartbeats stopped.
    Silent,
    /// The host missed one deadline, which may only have been a hiccup.
    Late,
    /// The host sends heartbeats, but its trainer or its resync makes no progress.
    Hung,
    /// The host is consistently slower than its peers.
    Slow,
    /// The host cannot exchange data with a peer that it needs.
    Unreachable,
    /// The leader hears the host, but the host does not hear the leader.
    Deaf,
    /// The digest of the host's state is wrong.
    Corrupt,
    /// The host's gradient held a NaN or an infinity.
    NonFinite,
    /// Its gradient was finite, but other machines got another from the same batch.
    Miscomputed,
    /// Its pass failed in a way that may be no fault of the machine, and worked elsewhere.
    PassFailed,
    /// Its pass failed repeatedly, and no other group had a sound result to compare it with.
    FailedAlone,
    /// The host's trainer reported that it could not finish its task.
    TrainerFailed,
    /// The host is a participant, but no longer has a state to compute from.
    FellBehind,
    /// Every rank of its group was waiting in a collective, and this host is only the likeliest cause.
    Stuck,
    /// Its update has given other bits than its lane's, and again after a resync.
    UpdateDiffers,
}

impl Cause {
    /// Whether the fault goes on after the host's group has been evicted.
    pub fn is_lasting(self) -> bool {
        matches!(self, Self::Hung | Self::Unreachable | Self::Deaf)
    }

    /// Whether the fault could still be there although the host looks healthy, so that only another
    /// step would show it. A crash or an outage, by contrast, is over when the host returns.
    pub fn may_persist_unseen(self) -> bool {
        matches!(self, Self::Slow | Self::Unreachable | Self::Deaf) || self.is_wrong_result()
    }

    /// Whether another machine has shown that this one computes wrongly.
    pub fn is_wrong_result(self) -> bool {
        matches!(self, Self::NonFinite | Self::Miscomputed)
    }
}

impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Closed => "its connection closed",
            Self::Silent => "it went silent",
            Self::Hung => "its work did not finish",
            Self::Late => "it was far behind its peers",
            Self::Slow => "it was slow step after step",
            Self::Unreachable => "its peers could not reach it",
            Self::Deaf => "it did not hear the leader",
            Self::Corrupt => "its state was corrupt",
            Self::NonFinite => "its gradient was not finite",
            Self::Miscomputed => "its gradient was wrong",
            Self::PassFailed => "its pass failed",
            Self::FailedAlone => "its pass kept failing, and no other group could check it",
            Self::TrainerFailed => "its trainer gave up",
            Self::Stuck => "its group was stuck in a collective",
            Self::UpdateDiffers => {
                "its optimizer keeps giving other bits than its peers' (compare their versions of \
                 PyTorch, CUDA and the driver, and their GPUs)"
            }
            Self::FellBehind => "it fell behind",
        })
    }
}

/// The leader's finding that a host has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fault {
    /// The host that is blamed.
    pub host: HostId,
    /// The kind of fault.
    pub cause: Cause,
    /// What the leader measured.
    pub evidence: Evidence,
}

impl Fault {
    /// A fault that needed no measuring.
    pub fn new(host: HostId, cause: Cause) -> Self {
        Self { host, cause, evidence: Evidence::Reported }
    }

    /// Why the host was blamed, for operators.
    pub fn reason(&self) -> String {
        self.evidence.explain(self.cause)
    }
}

/// A fault as the run state remembers it for operators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultRecord {
    /// Counts the run's faults, from 1.
    pub number: u64,
    /// The last step that was committed before the fault.
    pub after: Step,
    /// The slot that the host held, or was about to take over.
    pub slot: Option<Slot>,
    /// The host, the cause and the evidence.
    pub fault: Fault,
}

/// The measurements behind a [`Fault`]. The log keeps them for operators.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Evidence {
    /// The cause is a fact that needed no measuring, such as a closed connection.
    #[default]
    Reported,
    /// The leader got no heartbeat from the host.
    Silent {
        /// How long the condition had lasted.
        observed: Duration,
        /// The longest that it was allowed to last.
        limit: Duration,
    },
    /// The host's heartbeats said that it did not hear the leader.
    Deaf {
        /// How long the condition had lasted.
        observed: Duration,
        /// The longest that it was allowed to last.
        limit: Duration,
    },
    /// The host was in one phase for too long.
    Overdue {
        /// What the host was doing.
        phase: HostPhase,
        /// How long the condition had lasted.
        observed: Duration,
        /// The longest that it was allowed to last.
        limit: Duration,
        /// How long the same work took on other hosts.
        peers_took: Option<Duration>,
        /// How many other ranks of the group were blocked in a collective.
        ranks_waiting: u32,
    },
    /// The trainer did not return from a task that it was told to abort.
    NotAborted {
        /// What the host was doing.
        phase: HostPhase,
        /// How long the condition had lasted.
        observed: Duration,
        /// The longest that it was allowed to last.
        limit: Duration,
    },
    /// The host's gradient was late in several steps in a row. The times are the last step's.
    /// Only the logs of earlier releases have this.
    Straggler {
        /// How many steps in a row the host was slow in.
        steps: u32,
        /// How long the host's gradient took.
        took: Duration,
        /// The longest that it was allowed to last.
        limit: Duration,
        /// How long the same work took on other hosts.
        peers_took: Duration,
    },
    /// The host and a peer could not reach each other.
    BrokenLink {
        /// The host at the other end of the link.
        peer: HostId,
        /// That host's slot at the time.
        peer_slot: Option<Slot>,
        /// How many broken links the blamed host was an end of.
        broken_links: u32,
        /// What has shown that. Earlier releases did not log it.
        #[serde(default)]
        sign: Option<LinkSign>,
    },
    /// The trainer's own gradient reduction failed again after it had been redone.
    GaveUp {
        /// How often the reduction had been started again.
        redos: u32,
    },
    /// Another group computed the same batch, and got a sound result that differs.
    Recomputed {
        /// The group whose batch it was.
        group: GroupId,
        /// The number of the batch.
        batch: u64,
        /// The group that got the sound result.
        by: GroupId,
        /// How far off the host's gradient was, if it had a finite one.
        error_permille: Option<u64>,
        /// The first and the last committed step that may hold unchecked gradients of the host.
        unchecked: Option<(Step, Step)>,
        /// The checkpoint with the fewest of those steps, which this catch pins.
        #[serde(default)]
        pinned: Option<Step>,
        /// Not 0 if a new process was caught by older ones. The next that differs halts the run, since
        /// a difference that follows the hosts' age comes from the script.
        newer_in_a_row: u32,
    },
    /// The host's state differs from the logged one, or has no majority in its lane.
    Outvoted {
        /// The last step that the state includes.
        step: Step,
        /// The state's digest.
        digest: Digest,
    },
    /// The host has found that its update did not give the state that the log has.
    OffTheLog,
    /// Commits have waited for the host's machine far more often than chance explains.
    Delayed {
        /// The phase that has cost most.
        phase: StepPhase,
        /// How many steps it has delayed.
        steps: u32,
        /// How long they have waited for it in all.
        cost: Duration,
        /// What a swap was expected to cost.
        price: Duration,
        /// Whether a spare takes the slot. Otherwise the group sits out.
        has_successor: bool,
    },
}

/// How a broken link has shown, and how common that was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkSign {
    /// For how long a ping between the two hosts had had no answer. If none, their trainers tested the path.
    pub unanswered_for: Option<Duration>,
    /// Whether the round was loading a stored sum.
    pub is_in_replay: bool,
    /// How many links of other hosts looked broken too. Many mean that the network was at fault.
    pub other_links: u32,
}

impl fmt::Display for LinkSign {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.unanswered_for {
            Some(time) => write!(out, "a ping had no answer for {}", Seconds(time))?,
            None => write!(out, "a test of the trainers' path failed")?,
        }
        if self.is_in_replay {
            write!(out, " in a replay")?;
        }
        match self.other_links {
            0 => Ok(()),
            count => write!(out, "; links of other hosts that looked broken: {count}"),
        }
    }
}

impl Evidence {
    /// Says why the host was blamed, as in "in update for 4.2 s, limit 1.1 s, its peers took 0.3
    /// s".
    pub fn explain(self, cause: Cause) -> String {
        let over = |observed, limit| format!("{}, limit {}", Seconds(observed), Seconds(limit));
        let peers = |took| format!(", its peers took {}", Seconds(took));
        match self {
            Self::Reported => cause.to_string(),
            Self::Silent { observed, limit } => {
                format!("no heartbeat for {}", over(observed, limit))
            }
            Self::Deaf { observed, limit } => {
                format!("could not hear the leader for {}", over(observed, limit))
            }
            Self::Overdue { phase, observed, limit, peers_took, ranks_waiting } => {
                let doing = match phase {
                    HostPhase::Idle => "idle".into(),
                    HostPhase::Resync => "without progress in resync".into(),
                    phase => format!("in {phase}"),
                };
                let waiting = match ranks_waiting {
                    0 => String::new(),
                    1 => ", 1 other rank was blocked in a collective".into(),
                    ranks => format!(", {ranks} other ranks were blocked in collectives"),
                };
                let peers = peers_took.map(peers).unwrap_or_default();
                format!("{doing} for {}{peers}{waiting}", over(observed, limit))
            }
            Self::NotAborted { phase, observed, limit } => {
                format!("still in {phase} after being told to abort for {}", over(observed, limit))
            }
            Self::Straggler { steps, took, limit, peers_took } => {
                format!(
                    "slow in {steps} steps in a row, took {}{}",
                    over(took, limit),
                    peers(peers_took)
                )
            }
            Self::Delayed { phase, steps, cost, price, has_successor } => {
                let (phase, cost, price) = (phase.name(), Seconds(cost), Seconds(price));
                let remedy =
                    if has_successor { "a spare takes over" } else { "its group sits out" };
                format!(
                    "slow in {phase}: it delayed {steps} steps by {cost}, and a swap costs {price}; {remedy}"
                )
            }
            Self::BrokenLink { peer_slot, broken_links, sign, .. } => {
                let sign = sign.map(|it| format!(": {it}")).unwrap_or_default();
                let peer = peer_slot.map_or("a peer".into(), |slot| slot.to_string());
                match broken_links.saturating_sub(1) {
                    0 => format!("its link to {peer} was broken{sign}"),
                    more => format!("its links to {peer} and {more} more were broken{sign}"),
                }
            }
            Self::Recomputed {
                group,
                batch,
                by,
                error_permille,
                unchecked,
                pinned,
                newer_in_a_row,
            } => {
                let error = error_permille.map_or(String::new(), |permille| match permille {
                    0..10_000 => format!(" by {}%", permille as f64 / 10.0),
                    _ => format!(" by {:.1e} times its size", permille as f64 / 1e3),
                });
                let touched = unchecked.map_or(String::new(), |(first, last)| {
                    let pin = pinned.map(|it| format!(", so checkpoint {it} is pinned"));
                    format!(
                        "; its work in steps {first} to {last} was not checked{}",
                        pin.unwrap_or_default()
                    )
                });
                let shown = format!("{error}, as {by} showed on batch {batch} of {group}");
                match newer_in_a_row {
                    0 => format!("{cause}{shown}{touched}"),
                    _ => format!(
                        "its gradient differed from an older host's{shown}; its replacement will \
                         show whether the machine is at fault{touched}"
                    ),
                }
            }
            Self::Outvoted { step, .. } => {
                format!("{cause}: its digest after step {step} lost the vote of its lane")
            }
            Self::OffTheLog => {
                format!("{cause}: its digest after an update was not the logged one")
            }
            Self::GaveUp { redos } => {
                format!(
                    "its gradient reduction failed on attempt {}, while most others' did not",
                    redos + 1
                )
            }
        }
    }
}

/// Shows a duration in seconds, with the digits that matter at its size.
struct Seconds(Duration);

impl fmt::Display for Seconds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let digits = match self.0.as_millis() {
            0..1_000 => 3,
            1_000..10_000 => 2,
            _ => 1,
        };
        let number = format!("{:.digits$}", self.0.as_secs_f64());
        write!(f, "{} s", number.trim_end_matches('0').trim_end_matches('.'))
    }
}
