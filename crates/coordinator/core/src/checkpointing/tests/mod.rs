mod departures;
mod large;
mod races;
mod restores;
mod rig;
mod saves;
mod store_scrub;
