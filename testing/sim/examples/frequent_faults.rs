//! How many batches a run with passes of 1 s trains if a host fails every ten seconds, as a share of
//! those that it trains without faults.
//!
//!     cargo run --release -p spareline-sim --example frequent_faults

use std::time::Duration;

use spareline_protocol::{GroupId, Rank, Slot, Step};
use spareline_sim::{Breach, Detail, Disk, Fault, Node, Shape, World};

const GAP: Duration = Duration::from_secs(10);
const FAULTS: u32 = 20;

type Kind = fn(Node) -> Fault;

fn main() -> Result<(), Breach> {
    let kinds: [(&str, Kind); _] = [
        ("kill", |node| Fault::Crash { node, disk: Disk::Kept, loses_power: false }),
        ("pause", Fault::Pause),
        ("hang", |node| Fault::Hang { node, is_deaf: true }),
    ];
    println!("| Fault | Groups | Batches |\n|---|--:|--:|");
    for groups in [4, 16] {
        let without = batches(groups, None)?;
        for (name, kind) in kinds {
            println!(
                "| {name} | {groups} | {:.1}% |",
                100.0 * batches(groups, Some(kind))? / without
            );
        }
    }
    Ok(())
}

fn batches(groups: u32, kind: Option<Kind>) -> Result<f64, Breach> {
    let mut world = World::new(Shape::plain(groups, 1), 0, Detail::Nothing);
    world.run_until(GAP * 6, |it| it.committed() >= Step(10))?;
    let count = |world: &World| -> u64 {
        (0..groups).map(|it| world.run_state().unwrap().next_batch(GroupId(it))).sum()
    };
    let before = count(&world);
    for nth in 0..FAULTS {
        let victim = world.holder(Slot { group: GroupId(nth % groups), rank: Rank(0) });
        if let Some((kind, node)) = kind.zip(victim) {
            world.inflict(kind(node), GAP / 2);
        }
        world.run_for(GAP)?;
    }
    Ok((count(&world) - before) as f64)
}
