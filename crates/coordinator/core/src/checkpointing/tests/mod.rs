mod restores;
mod rig;
mod saves;
