//! Holds every answer and delivery on a channel against the facts.
//!
//! Each rule is a condition that any correct broker meets, so a breach is proof. Where one fault could
//! be laid to several promises, a rule names the most specific, so that one fault reads as one.

mod deliveries;
mod holds;
mod lending;
mod lives;
mod loans;
mod looks;
mod messages;
mod pauses;
mod positions;
mod progress;
mod replays;

pub use lending::conclude;

use crate::facts::Channel;
use crate::tally::Tally;
use crate::timeline::Micros;

/// How long after it is due a channel may still be there. Read messages are given as long.
const RECLAIM_WITHIN: Micros = 10_000_000;

pub fn apply(channel: &Channel<'_>, tally: &mut Tally) {
    messages::check(channel, tally);
    looks::check(channel, tally);
    lives::check(channel, tally);
    replays::check(channel, tally);
    for group in &channel.groups {
        positions::check(channel, group, tally);
        holds::check(channel, group, tally);
        pauses::check(channel, group, tally);
        loans::check(channel, group, tally);
        lending::note_waits(channel, group, tally);
        for hold in channel.holds.iter().filter(|hold| hold.group == group.name) {
            deliveries::check(channel, group, hold, tally);
            progress::check(channel, group, hold, tally);
        }
    }
}
