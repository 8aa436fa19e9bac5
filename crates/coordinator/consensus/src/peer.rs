//! Another replica, and which of its lives speaks for it.
//!
//! Lives are random numbers, since a counter would be rolled back with the disk. To order them, a
//! new life must echo a ticket that was issued after the last one was accepted:
//!
//! ```text
//! c1, new life                    c0
//!   Ask, echoing nothing    -->
//!                           <--   Challenge, ticket 4
//!   Ask, echoing ticket 4   -->   accepts this life; issues ticket 5
//! c1, an earlier life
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
    /// A later life than any that we knew. It may have forgotten anything.
    Restarted,
    /// The message may be older than our life, or than the sender's present one.
    Unproven,
    /// A life that was replaced. If it still runs, two machines claim one place.
    Retired,
}

#[derive(Debug, Default)]
pub(crate) struct PeerState {
    serial: u64,
    retired: VecDeque<Incarnation>,
    /// The latest ticket of its present life.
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
