//! An evaluation that the groups share. The leader deals out its parts, and adds up their results.
//!
//! Rank 0 of each group asks again and again, until it gets the total. Nothing of this is logged: a
//! group that lacks the total computes no gradient, so the weights stay until every part is done.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Digest, Step};

/// Rows of numbers by name. Rows of one name are added element by element.
pub type Figures = BTreeMap<String, Vec<f64>>;

/// Results are added up only if all of this is the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EvaluationId {
    /// The step whose weights are evaluated.
    pub step: Step,
    /// A digest of the state on all of a group's ranks.
    pub weights: Digest,
    /// How many parts there are.
    pub parts: u16,
}

/// A group asks what to do next.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EvaluationRequest {
    /// The evaluation that it is in.
    pub id: EvaluationId,
    /// The part that it has finished last, with the result.
    pub finished: Option<(u16, Figures)>,
}

/// The leader's answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum EvaluationAnswer {
    /// Compute this part.
    Take(u16),
    /// Other groups are at work on all parts that are left.
    Wait,
    /// The sum of one result for each part, in the order of the parts.
    Total(Figures),
    /// The run has left that step, and the leader does not have its total.
    Over,
    /// Several groups in turn were lost in one part, so training goes on without a total.
    GivenUp,
}
