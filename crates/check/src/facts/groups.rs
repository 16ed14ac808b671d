//! One group's commits and pauses on a channel.

use runnel_proto::Position;

use super::holds::Taken;
use super::log::Log;
use super::pauses::Pauses;
use super::run::{Run, Settings};
use super::steps::Step;
use crate::history::Operation;
use crate::timeline::{FOREVER, Highest, Micros};

pub struct Group<'a> {
    pub name: &'a str,
    /// Every commit, refused ones too, in the order of their positions and then of their starts.
    commits: Vec<(Position, Step<'a>)>,
    /// The highest position whose commit had been answered ok.
    pub committed: Highest<'a, Position>,
    attempted: Highest<'a, Position>,
    pub pauses: Pauses<'a>,
}

impl<'a> Group<'a> {
    pub fn new(
        run: &Run,
        settings: &Settings,
        name: &'a str,
        steps: &[Step<'a>],
        log: &Log<'a>,
    ) -> Group<'a> {
        let steps = || steps.iter().filter(|step| step.concerns(name));
        let mut commits: Vec<_> = steps()
            .filter_map(|step| match step.operation() {
                Operation::Commit { position, .. } => Some((*position, *step)),
                _ => None,
            })
            .collect();
        commits.sort_by_key(|(position, _)| *position);
        let answered = commits.iter().filter(|(_, step)| step.is_ok());
        let committed = answered.map(|(position, step)| step.at_end(*position)).collect();
        let not_refused = commits.iter().filter(|(_, step)| step.may_have_effect());
        let attempted = not_refused.map(|(position, step)| step.at_start(*position)).collect();
        let pauses = Pauses::new(run, settings, steps(), log, &committed, &attempted);
        Group { name, commits, committed, attempted, pauses }
    }

    /// The highest that the committed position may have been by the moment.
    pub fn may_have_committed(&self, moment: Micros) -> Position {
        self.attempted.by(moment).map_or(Position::START, |mark| mark.value)
    }

    /// Whether all that comes before a message may have been committed when a client took it. The client's
    /// own commits are on the same clock, so they get no tolerance.
    pub fn may_have_committed_up_to(&self, taken: &Taken, client: &str) -> bool {
        let Taken { position, span, .. } = *taken;
        let reaches = |moment| self.may_have_committed(moment).next() >= position;
        let is_close_rival = |step: &Step| {
            step.may_have_effect() && *step.call.client != *client && step.span.start <= span.end
        };
        let previous = Position::new(position.life, position.seq.saturating_sub(1));
        reaches(span.start)
            || reaches(span.end) && self.commits_from(previous).any(|(_, step)| is_close_rival(step))
    }

    /// The earliest that a message may have been committed.
    pub fn may_have_committed_by(&self, position: Position) -> Micros {
        self.attempted.reaching(position).map_or(FOREVER, |mark| mark.at)
    }

    /// The commits of this position, the earliest first.
    pub fn commits_of(&self, position: Position) -> impl Iterator<Item = &Step<'a>> {
        self.commits_from(position).take_while(move |(other, _)| *other == position).map(|(_, step)| step)
    }

    /// The commits of this position and of higher ones in its life.
    pub fn commits_covering(&self, position: Position) -> impl Iterator<Item = &Step<'a>> {
        self.commits_from(position)
            .take_while(move |(other, _)| other.life == position.life)
            .map(|(_, step)| step)
    }

    fn commits_from(&self, position: Position) -> impl Iterator<Item = &(Position, Step<'a>)> {
        self.commits[self.commits.partition_point(|(other, _)| *other < position)..].iter()
    }
}
