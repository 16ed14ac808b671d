//! The members of pools: what each asked for, and when it was in its pool.

use std::collections::BTreeMap;

use foldhash::HashMap;

use crate::flaw::Flaw;
use crate::history::{Event, Join, Name};
use crate::timeline::{FOREVER, Micros, Span, moment};

pub struct Member {
    /// Its place among [`Members::all`].
    pub place: u32,
    pub join: Join,
    /// From its join until it left, or its client was gone.
    pub span: Span,
}

#[derive(Default)]
pub struct Members {
    pub all: Vec<Member>,
    by_client: HashMap<Name, BTreeMap<u64, usize>>,
}

impl Member {
    pub fn covers(&self, topic: &str, group: &str, channel: &str) -> bool {
        *self.join.topic == *topic && *self.join.group == *group && channel.starts_with(&*self.join.prefix)
    }

    pub fn event(&self) -> Event {
        Event::Join(self.join.clone())
    }
}

impl Members {
    pub fn new<'a>(events: &[&'a Event], gone: &HashMap<Name, Micros>) -> Result<Members, Flaw<'a>> {
        let mut members = Members::default();
        for &event in events {
            let Event::Join(join) = event else { continue };
            let place = members.all.len();
            if members.by_client.entry(join.client.clone()).or_default().insert(join.member, place).is_some()
            {
                return Err(Flaw {
                    what: "two members of a client have the same number",
                    events: vec![event],
                });
            }
            let span = Span::new(moment(join.at), gone.get(&join.client).copied().unwrap_or(FOREVER));
            members.all.push(Member { place: place as u32, join: join.clone(), span });
        }
        for &event in events {
            let Event::Leave { client, member, at } = event else { continue };
            let unjoined = || Flaw { what: "a member's join is not recorded", events: vec![event] };
            let place = members.get(client, *member).ok_or_else(unjoined)?.place;
            let span = &mut members.all[place as usize].span;
            span.end = span.end.min(moment(*at));
        }
        Ok(members)
    }

    pub fn get(&self, client: &str, member: u64) -> Option<&Member> {
        Some(&self.all[*self.by_client.get(client)?.get(&member)?])
    }

    /// Those that may have borrowed a channel by the span's end. One that has left may have asked before.
    pub fn of_channel(
        &self,
        topic: &str,
        group: &str,
        name: &str,
        span: Span,
    ) -> impl Iterator<Item = &Member> {
        self.all
            .iter()
            .filter(move |member| member.span.start <= span.end && member.covers(topic, group, name))
    }
}
