//! Judges a history that is in memory, one channel after another.

use std::collections::BTreeMap;

use crate::facts::{Channel, Run};
use crate::history::Event;
use crate::report::Report;
use crate::rules;
use crate::tally::Tally;

/// Judges a history on the calling thread. The same events always give the same report.
pub fn check<'a>(events: impl IntoIterator<Item = &'a Event>) -> Report {
    let mut circumstances = Vec::new();
    let mut on_channels = Vec::new();
    for event in events {
        if event.channel().is_some() { &mut on_channels } else { &mut circumstances }.push(event);
    }
    let mut tally = Tally::default();
    tally.events = (circumstances.len() + on_channels.len()) as u64;
    match Run::new(&circumstances) {
        Ok(run) => {
            judge_channels(&run, on_channels, &mut tally);
            rules::conclude(&run, &mut tally);
        }
        Err(flaw) => tally.flawed(flaw),
    }
    tally.into_report()
}

/// Judges some channels, given all of their events.
pub(crate) fn judge_channels<'a>(run: &Run, events: impl IntoIterator<Item = &'a Event>, tally: &mut Tally) {
    let mut channels: BTreeMap<(&str, &str), Vec<&Event>> = BTreeMap::new();
    for event in events {
        if let Some(name) = event.channel() {
            channels.entry(name).or_default().push(event);
        }
    }
    for ((topic, name), events) in channels {
        tally.channels += 1;
        match Channel::new(run, topic, name, &events) {
            Ok(channel) => rules::apply(&channel, tally),
            Err(flaw) => tally.flawed(flaw),
        }
    }
}
