//! Whatever arrives on a connection, reading it neither panics nor exhausts memory.

#![no_main]

use futures_executor::block_on;
use serde::{Serialize, de::DeserializeOwned};
use spareline_net::{Frame, FrameReader, Greeting, Purpose};
use spareline_protocol::{Down, PeerMessage, Up};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    // This purpose allows the largest frames.
    let mut reader = FrameReader::of_bytes(bytes.to_vec(), Purpose::Shards);
    while block_on(reader.recv_with_payload::<u8>()).is_ok() {}

    // Random bytes never pass a frame's checksum, so they are also tried as its header.
    survives_the_wire::<Greeting>(bytes);
    survives_the_wire::<Up>(bytes);
    survives_the_wire::<Down>(bytes);
    survives_the_wire::<PeerMessage>(bytes);
});

fn survives_the_wire<T: Serialize + DeserializeOwned>(header: &[u8]) {
    let Ok(message) = postcard::from_bytes::<T>(header) else { return };
    let sent = Frame::new(&message).to_vec();
    let received: T =
        block_on(FrameReader::of_bytes(sent.clone(), Purpose::Shards).recv()).unwrap();
    assert_eq!(Frame::new(&received).to_vec(), sent);
}
