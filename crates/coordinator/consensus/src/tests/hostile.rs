//! Damaged messages may stop a group, but never panic a replica.

use proptest::prelude::*;

use super::world::World;
use crate::{Image, Message};

proptest! {
    #[test]
    fn garbage_is_dropped(bytes in prop::collection::vec(0..4_u8, 0..100)) {
        let mut world = World::new(3, 0).launched();
        if let Ok(message) = postcard::from_bytes::<Message>(&bytes) {
            world.process(0).inbox.push_back((crate::ReplicaId(u32::from(bytes[0])), message));
        }
        world.expect_progress();
    }

    #[test]
    fn mutated_messages_panic_no_replica(
        seed: u64,
        mutations in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 100),
    ) {
        let mut world = World::new(3, seed).launched();
        world.checker.strict = false;
        world.weather.compaction = 0.01;
        world.restart_with(0, Image::default());
        for (position, value) in mutations {
            world.run(15);
            for (_, _, message) in world.in_flight.values_mut().take(1) {
                let mut bytes = postcard::to_stdvec(message).unwrap();
                // The body comes last. A change to the tickets before it only gets it dropped.
                let tail = bytes.len().saturating_sub(16);
                *position.get_mut(&mut bytes[tail..]) = value % 32;
                if let Ok(mutated) = postcard::from_bytes(&bytes) {
                    *message = mutated;
                }
            }
        }
    }
}
