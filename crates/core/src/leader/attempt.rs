//! What the leader remembers of the step in flight, across the rounds in which it is attempted.

use spareline_protocol::{GroupSet, Now};

use super::View;

#[derive(Debug)]
pub(super) struct Attempts {
    /// When the step was announced, or when a paused run resumed it.
    pub began_at: Now,
    /// When the step began, or a group last entered it.
    pub admitted_at: Now,
    /// When the current round began.
    pub round_began_at: Now,
    /// How often the step was started again with the same groups.
    pub redos: u32,
    /// How often groups were admitted in the middle of the step.
    pub admissions: u32,
}

impl Attempts {
    pub fn first(now: Now) -> Self {
        Self { began_at: now, admitted_at: now, round_began_at: now, redos: 0, admissions: 0 }
    }

    /// Whether every participant has had the time for several steps.
    pub fn is_long_overdue(&self, view: View) -> bool {
        let (ledger, participants) = (view.ledger, view.ledger.roster());
        // In a replay, the participants also compute the batches of absent groups.
        let absent =
            ledger.steps().groups(ledger.position().next()).map(|it| it.without(participants));
        let extra = absent.map_or(0, |it| it.len().div_ceil(participants.len().max(1))) as u32;
        let allowed = view.timing().step.get() * (2 + extra) + view.patience * 4;
        !view.is_paused() && view.now > self.admitted_at + allowed
    }

    /// Records a new round of the same step.
    pub fn record_round(
        &mut self,
        now: Now,
        participants: &GroupSet,
        left: &GroupSet,
        entered: &GroupSet,
    ) {
        self.round_began_at = now;
        if entered.is_empty() {
            self.redos += u32::from(left.is_empty() && !participants.is_empty());
        } else if entered == participants && left.is_empty() {
            (self.began_at, self.admitted_at) = (now, now);
        } else {
            (self.admitted_at, self.admissions) = (now, self.admissions + 1);
        }
    }
}
