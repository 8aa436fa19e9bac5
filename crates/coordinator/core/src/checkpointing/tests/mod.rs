mod departures;
mod large;
mod races;
mod restores;
mod rig;
mod saves;
mod stop_deadline;
mod store_scrub;
