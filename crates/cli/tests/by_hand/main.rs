//! What an operator does by hand: starting nodes, and all the commands of docs/RUNBOOK.md.

mod at_rest;
mod audit;
mod bad_input;
mod changes;
mod changing_store;
mod checkpoints;
mod clock;
mod clones;
mod cluster;
mod command;
mod drains;
mod held_runs;
mod hosts;
mod hung_store;
mod init;
mod last_uploads;
mod launchers;
mod monitoring;
mod operating;
mod plan;
mod preemption;
mod recovery;
mod run_signals;
mod runbook;
mod upgrade;
