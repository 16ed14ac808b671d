//! What a history shows must have been true of a channel at each moment, and what may have been.
//!
//! Nothing here passes judgement. Every bound errs towards "may": an unknown call may take effect at any
//! time until something proves that it no longer can, and overlapping calls in either order.

mod deaths;
mod groups;
mod holds;
mod lives;
mod log;
mod members;
mod pauses;
mod run;
mod steps;

use runnel_proto::Position;

pub use deaths::Deaths;
pub use groups::Group;
pub use holds::{Hold, Taken};
pub use lives::{Life, Lives, Look, Shown};
pub use log::{Conflict, Log};
pub use members::Member;
pub use pauses::Pause;
pub use run::{Retry, Run, Settings};
pub use steps::{Ending, Step};

use crate::flaw::Flaw;
use crate::history::Event;
use crate::timeline::{Mark, Span};

/// Everything that is known of one channel.
pub struct Channel<'a> {
    pub run: &'a Run,
    pub settings: &'a Settings,
    pub topic: &'a str,
    pub name: &'a str,
    /// Every call, in the order of their starts.
    pub steps: Vec<Step<'a>>,
    /// In the order of their attaches' starts.
    pub holds: Vec<Hold<'a>>,
    pub log: Log<'a>,
    /// The groups that the topic had throughout. Others start and end in ways that a history can't show.
    pub groups: Vec<Group<'a>>,
    pub lives: Lives<'a>,
}

impl<'a> Channel<'a> {
    pub fn new(run: &'a Run, topic: &'a str, name: &'a str, events: &[&'a Event]) -> Result<Self, Flaw<'a>> {
        let undescribed = || Flaw { what: "a topic's settings are not recorded", events: events[..1].into() };
        let settings = run.settings(topic).ok_or_else(undescribed)?;
        let mut steps = steps::collect(run, events)?;
        let holds = holds::collect(run, settings, &mut steps, events)?;
        let log = Log::new(&steps, &holds)?;
        let groups: Vec<_> =
            settings.groups.iter().map(|group| Group::new(run, settings, group, &steps, &log)).collect();
        let lives = Lives::new(run, settings, &steps, &log, &groups);
        Ok(Channel { run, settings, topic, name, steps, holds, log, groups, lives })
    }

    /// A message that the group certainly had unread throughout the span.
    pub fn unread(&self, group: &Group<'a>, span: Span) -> Option<Mark<'a, Position>> {
        let newest = self.lives.newest_throughout(span)?;
        (group.may_have_committed(span.end) < newest.value).then_some(newest)
    }

    /// Whether the group certainly had nothing unread throughout the span.
    pub fn all_read(&self, group: &Group<'a>, span: Span) -> bool {
        let committed = group.committed.before(span.start).map_or(Position::START, |mark| mark.value);
        !self.log.may_go_beyond(committed, span.end)
    }

    /// Whether every group of the topic certainly had nothing unread throughout the span.
    pub fn read_by_all(&self, span: Span) -> bool {
        self.settings.groups_fixed() && self.groups.iter().all(|group| self.all_read(group, span))
    }
}
