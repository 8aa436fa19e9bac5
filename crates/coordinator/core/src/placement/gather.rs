//! Brings a segment that has borrowed hosts back into one domain, and a group back into one zone.
//!
//! Every group waits for the one whose collectives leave its NVLink domain or its pod, so a loan ends
//! as soon as spares allow. Nothing moves unless that ends all loans of a segment, or of a group.

use std::{borrow::Cow, cmp::Reverse, collections::BTreeMap};

use itertools::Itertools;
use spareline_protocol::{DomainId, GroupId, RunSpec};

use super::{FAILURES_TOLERATED_MAX, Move, Occupancy, Spare, segments::Segment};

type ByDomain = BTreeMap<DomainId, Vec<Spare>>;

impl Occupancy<'_> {
    /// The replacements that gather the segments of one participating group. Each set of them leaves
    /// fewer segments astray, so only a new fault or swap can undo it.
    pub fn homecomings(&self) -> Vec<Move> {
        let mut spares = ByDomain::new();
        for &spare in self.spares.iter().filter(|it| it.failure_count < FAILURES_TOLERATED_MAX) {
            spares.entry(spare.domain).or_default().push(spare);
        }
        let mut moves =
            self.training.iter().map(|group| self.gather_group(group, Cow::Borrowed(&spares)));
        moves.find(|it| !it.is_empty()).unwrap_or_default()
    }

    fn gather_group(&self, group: GroupId, mut spares: Cow<ByDomain>) -> Vec<Move> {
        let zone = self.commonest_zone(self.spec.members(group));
        let (mut moves, mut into_zone, mut is_in_zone) = (Vec::new(), Vec::new(), true);
        for segment in self.segments(group) {
            let occupants = || self.slots(segment).filter_map(|it| self.occupant(it));
            let is_split = !occupants().map(|it| it.domain).all_equal();
            if !is_split && occupants().all(|it| Some(self.zone_of(it.host)) == zone) {
                continue;
            }
            let staying = occupants().counts_by(|it| it.domain);
            let options = spares.iter().filter_map(|(domain, spares)| {
                let staying = staying.get(domain).copied().unwrap_or(0);
                let is_near = Some(self.zone_of(spares.first()?.host)) == zone;
                let is_enough = staying + spares.len() >= self.segment_size();
                (is_enough && (is_near || is_split && staying > 0))
                    .then_some((Reverse((is_near, staying)), *domain))
            });
            let gathered = options.sorted().find_map(|(Reverse((is_near, _)), domain)| {
                Some((is_near, domain, self.gather(segment, domain, spares[&domain].clone())?))
            });
            is_in_zone &= gathered.as_ref().is_some_and(|it| it.0);
            if let Some((_, domain, (taken, left))) = gathered {
                if is_split { &mut moves } else { &mut into_zone }.extend(taken);
                spares.to_mut().insert(domain, left);
            }
        }
        moves.extend(into_zone.into_iter().filter(|_| is_in_zone));
        moves
    }

    /// The moves that bring a whole segment into `domain`, and the spares that they leave.
    fn gather(
        &self,
        segment: Segment,
        domain: DomainId,
        spares: Vec<Spare>,
    ) -> Option<(Vec<Move>, Vec<Spare>)> {
        let spec = RunSpec { borrow_spares: true, ..self.spec.clone() };
        let (mut inside, mut moves) = (self.with_only(spares), Vec::<Move>::new());
        inside.spec = &spec;
        for slot in self.slots(segment) {
            if self.occupant(slot)?.domain != domain && moves.iter().all(|to| to.slot != slot) {
                let found = Some(inside.replacements(slot)).filter(|it| !it.is_empty())?;
                inside.spares.retain(|spare| found.iter().all(|to| to.host != spare.host));
                moves.extend(found);
            }
        }
        Some((moves, inside.spares))
    }
}
