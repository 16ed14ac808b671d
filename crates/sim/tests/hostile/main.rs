//! Whatever a client sends, a node does not panic, takes a bounded amount of memory for it, and goes on
//! serving others. The simulator's clients keep to the protocol; these don't.

mod absences;
mod backups;
mod copies;
mod follows;
mod frames;
mod joiners;
mod node;
mod reads;
mod requests;
mod shares;
mod strategies;
mod verdicts;
