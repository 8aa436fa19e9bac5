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

use serde::{Deserialize, Serialize};
use spareline_protocol::{Incarnation, Now};

use crate::message::Report;

const RETIRED_LIVES_MAX: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ticket {
    pub life: Incarnation,
    /// How many of the receiver's lives the issuer has accepted.
    pub serial: u64,
}

/// What a message's tickets say of its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sender {
    Known,
    /// A later life than any that we knew. It may have forgotten anything.
    Reborn,
    /// The message may be older than our life, or than the sender's present one.
    Unproven,
    /// A life that was replaced. If it still runs, two machines claim one place.
    Retired,
}

#[derive(Debug, Default)]
pub(crate) struct Peer {
    serial: u64,
    retired: VecDeque<Incarnation>,
    /// The latest ticket of its present life.
    pub ticket: Option<Ticket>,
    pub heard_at: Option<Now>,
    pub trusted: bool,
    pub stall: Duration,
    pub report: Option<(Now, Report)>,
    pub snapshot_sent_at: Now,
}

impl Peer {
    pub fn issue(&self, my_life: Incarnation) -> Ticket {
        Ticket { life: my_life, serial: self.serial }
    }

    pub fn identify(
        &mut self,
        my_life: Incarnation,
        ticket: Ticket,
        echo: Option<Ticket>,
    ) -> Sender {
        if self.retired.contains(&ticket.life) {
            return Sender::Retired;
        }
        let Some(echo) = echo.filter(|echo| echo.life == my_life) else { return Sender::Unproven };
        if let Some(known) = self.ticket.as_mut().filter(|known| known.life == ticket.life) {
            known.serial = known.serial.max(ticket.serial);
            return Sender::Known;
        }
        if echo.serial != self.serial {
            return Sender::Unproven;
        }
        self.serial += 1;
        self.report = None;
        if let Some(earlier) = self.ticket.replace(ticket) {
            self.retired.truncate(RETIRED_LIVES_MAX - 1);
            self.retired.push_front(earlier.life);
        }
        Sender::Reborn
    }
}
