//! Drives real coordinators with scripted hosts, in virtual time and on one thread.
//!
//! A coordinator is busy for as long as its work really took: decoding, deciding and encoding.
//! Sockets, TLS and the hosts' own timeouts are left out, so every figure is a lower bound.

mod args;
mod driver;
mod hosts;
mod link;
mod meter;
mod phases;

mod world;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: meter::Counting = meter::Counting;

fn main() -> ExitCode {
    let args = args::Args::parse();
    let phases = [vec!["launch".into()], args.phases.clone()].concat();
    let (mut world, mut rows) = (world::World::new(args), Vec::<meter::Row>::new());
    for phase in phases {
        if rows.iter().all(|row| row.is_done) {
            rows.push(world.phase(&phase));
        }
    }
    meter::print_table(&rows);
    u8::from(!rows.iter().all(|row| row.is_done)).into()
}
