//! The checker is itself checked: on a sound record, and on one doctored copy for each breach.

mod breaches;
mod damage;
mod fixture;
mod rollbacks;
mod sound;
