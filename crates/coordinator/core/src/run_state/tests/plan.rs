use spareline_protocol::{Chunk, PlanChange, Shard, ShardId};

use super::*;

/// Lists a checkpoint of the present step.
pub(super) fn save(run_state: &mut RunState) {
    let step = run_state.position();
    let id = ShardId { step, rank: Rank(0), chunk: Chunk { index: 0, of: 1 } };
    let shard =
        Shard { id, start: 0, stop: 1, size_bytes: 1, digest: Digest(0), checksum: [0; 32] };
    let shards = vec![PlacedShard { shard, holders: vec![HostId(0), HostId(1)] }];
    append(run_state, Entry::Catalog(CatalogEntry::Complete { step, term: 1, shards }));
}

#[test]
fn a_rewind_withdraws_a_finish_that_a_stop_has_overtaken() {
    let mut run_state = training(false);
    step(&mut run_state, 0);
    save(&mut run_state);
    step(&mut run_state, 0);
    let rewind = PlanChange::Rewind { to: Step(1), earlier_rewinds: 0 };
    let stop = Entry::End(Ending::Stopped(Step(2)));
    for entry in [Entry::Finish(Step(2)), stop, Entry::Plan(rewind), Entry::Resume] {
        append(&mut run_state, entry);
    }
    assert_eq!(run_state.phase(), Phase::Loading(Step(1)));
}
