//! The lost time, by what the run was waiting for.

use serde::{Deserialize, Serialize};

use super::incident::{Incident, PhaseKind};

/// Seconds of the whole run's work. They add up to [`Totals::lost_s`](super::Totals::lost_s).
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Losses {
    /// A step was late, while a fault was noticed or the step was redone.
    pub stalled: f64,
    /// Too few groups were ready for a quorum.
    pub paused: f64,
    /// The run loaded a checkpoint, and replayed the steps after it.
    pub restoring: f64,
    /// The run trained on without some groups.
    pub absent_groups: f64,
}

impl Losses {
    /// Each cause's name, with its seconds.
    pub fn by_cause(self) -> [(&'static str, f64); 4] {
        let Self { stalled, paused, restoring, absent_groups } = self;
        [
            ("stalled", stalled),
            ("paused", paused),
            ("restoring", restoring),
            ("absent_groups", absent_groups),
        ]
    }

    /// Divides a stall that has lasted until `t` among the phases of its incident. The first gets what the
    /// later ones leave, since a stall does not include the step's ordinary work.
    pub(super) fn add_stall(&mut self, incident: Option<&Incident>, stall_s: f64, t: f64) {
        let (mut left_s, mut until_t) = (stall_s, t);
        for phase in incident.iter().flat_map(|it| it.phases.iter().skip(1).rev()) {
            let took_s = (until_t - phase.started_t).clamp(0.0, left_s);
            (left_s, until_t) = (left_s - took_s, phase.started_t);
            *match phase.kind {
                PhaseKind::Paused => &mut self.paused,
                PhaseKind::Loading | PhaseKind::Replaying => &mut self.restoring,
                PhaseKind::Stalled | PhaseKind::Vacant | PhaseKind::Resyncing => &mut self.stalled,
            } += took_s;
        }
        self.stalled += left_s;
    }
}

#[cfg(test)]
mod tests {
    use super::{PhaseKind::*, *};
    use crate::timeline::incident::IncidentPhase;

    #[test]
    fn a_blackout_is_divided_among_its_phases() {
        let phases = [(Stalled, 10.0), (Paused, 12.0), (Loading, 42.0), (Replaying, 47.0)];
        let phases = phases.map(|(kind, started_t)| IncidentPhase { kind, started_t }).into();
        let mut losses = Losses::default();
        losses.add_stall(Some(&Incident { phases, ..Incident::default() }), 40.0, 50.0);
        assert_eq!(
            losses,
            Losses { stalled: 2.0, paused: 30.0, restoring: 8.0, absent_groups: 0.0 }
        );
    }
}
