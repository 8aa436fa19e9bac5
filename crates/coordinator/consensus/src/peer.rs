//! What is known about another replica, including which of its processes is the current one.
//!
//! Each process has a random incarnation number, because a counter would be rolled back with the
//! disk. To put incarnations in order, a new one must echo a ticket that was issued after the
//! previous one was accepted:
//!
//! ```text
//! c1, new incarnation             c0
//!   Ask, echoing nothing    -->
//!                           <--   Challenge, ticket 4
//!   Ask, echoing ticket 4   -->   accepts this incarnation; issues ticket 5
//! c1, an earlier incarnation
//!   a late vote, ticket 4   -->   dropped, and it will never learn ticket 5
//! ```

use std::{collections::VecDeque, time::Duration};

use spareline_protocol::{Incarnation, Now};

use crate::message::{GateReport, Ticket};

const RETIRED_INCARNATIONS_MAX: usize = 16;

/// What a message's tickets say of its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sender {
    Known,
    /// A later incarnation than any that we knew. It may have lost any part of its disk.
    Restarted,
    /// The message may be from before our own start, or from an earlier incarnation of the sender.
    Unproven,
    /// An incarnation that was replaced. If it still runs, two machines claim to be the same
    /// replica.
    Retired,
}

#[derive(Debug, Default)]
pub(crate) struct PeerState {
    serial: u64,
    retired: VecDeque<Incarnation>,
    /// The latest ticket from the peer's current incarnation.
    pub ticket: Option<Ticket>,
    pub heard_at: Option<Now>,
    pub trusted: bool,
    pub stall: Duration,
    pub report: Option<(Now, GateReport)>,
    pub snapshot_sent_at: Now,
}

impl PeerState {
    pub fn issue(&self, my_incarnation: Incarnation) -> Ticket {
        Ticket { incarnation: my_incarnation, serial: self.serial }
    }

    pub fn identify(
        &mut self,
        my_incarnation: Incarnation,
        ticket: Ticket,
        echo: Option<Ticket>,
    ) -> Sender {
        if self.retired.contains(&ticket.incarnation) {
            return Sender::Retired;
        }
        let Some(echo) = echo.filter(|echo| echo.incarnation == my_incarnation) else {
            return Sender::Unproven;
        };
        if let Some(known) =
            self.ticket.as_mut().filter(|known| known.incarnation == ticket.incarnation)
        {
            known.serial = known.serial.max(ticket.serial);
            return Sender::Known;
        }
        if echo.serial != self.serial {
            return Sender::Unproven;
        }
        self.serial += 1;
        self.report = None;
        if let Some(earlier) = self.ticket.replace(ticket) {
            self.retired.truncate(RETIRED_INCARNATIONS_MAX - 1);
            self.retired.push_front(earlier.incarnation);
        }
        Sender::Restarted
    }
}
