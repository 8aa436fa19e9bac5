//! What every commit needs to know of one group's gradient. It is worked out when the group's last
//! section votes, so that the commit need not visit its ranks.

use std::sync::Arc;

use spareline_protocol::{PassTotal, Summary};

#[derive(Clone, Debug)]
pub(crate) struct GroupPass {
    pub whole: Summary,
    /// See [`PassTotal::fingerprint`].
    pub fingerprint: u64,
    /// Each rank's share of the whole gradient's norm.
    pub shares: Arc<[f32]>,
}

impl From<PassTotal> for GroupPass {
    fn from(PassTotal { whole, fingerprint, norms_squared }: PassTotal) -> Self {
        let shares = norms_squared.iter().map(|it| (it / whole.norm_squared).sqrt() as f32);
        Self { whole, fingerprint, shares: shares.collect() }
    }
}
