mod departures;
mod races;
mod restores;
mod rig;
mod saves;
