//! A state transfer in the log. All hosts must agree on its round, because it launches collectives.
//!
//! ```text
//! BeginTransfer ──► connecting ──commit──► due ──commit──► the receivers are participants
//!                        └──────────────────┴─► given up: CancelTransfer, or any other generation
//! ```

use spareline_protocol::{Generation, GroupSet, Transfer};

use super::{Change, RunState, TransferProgress};

impl RunState {
    /// The transfer that is being prepared or is due in the round in flight.
    pub fn transfer(&self) -> Option<&Transfer> {
        self.transfer.as_ref()
    }

    /// The number that the next generation will have. It also names the transfer.
    pub fn next_generation(&self) -> Generation {
        Generation(self.generation.0 + 1 + self.cancelled_transfers)
    }

    pub(super) fn begin_transfer(&mut self, to: GroupSet, out: &mut Vec<Change>) {
        self.transfer = Some(Transfer { to: to.clone(), is_due: false });
        out.push(Change::TransferBegun(to));
    }

    pub(super) fn advance_transfer(&mut self, progress: TransferProgress, out: &mut Vec<Change>) {
        match (&mut self.transfer, progress) {
            (_, TransferProgress::Complete) => self.transfer = None,
            (Some(Transfer { is_due: true, .. }), _) => self.cancel_transfer(out),
            (Some(transfer), TransferProgress::Connected) => transfer.is_due = true,
            _ => {}
        }
    }

    /// Some hosts may have aborted the transfer's communicator, so no generation gets its number.
    pub(super) fn cancel_transfer(&mut self, out: &mut Vec<Change>) {
        if let Some(Transfer { to, .. }) = self.transfer.take() {
            self.cancelled_transfers += 1;
            out.push(Change::TransferCancelled(to));
        }
    }
}
