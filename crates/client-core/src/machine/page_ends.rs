//! Ties each page of a read to the page before it, so that no library's replay skips messages across a salvage.
//!
//! A caller pages with bare positions, and a salvage gives positions to other messages. So the client remembers the generation
//! of each page that was not the channel's last, and sends it with a read that begins where that page ended.

use std::collections::BTreeMap;

use bytes::Bytes;
use runnel_proto::Position;
use runnel_proto::wire::{self, call::Kind, read::Start};

/// At least so many pages are remembered, and at most twice as many.
const REMEMBERED: usize = 4_096;

/// The generations of recent pages, by topic, channel and the position after each page.
#[derive(Debug, Default)]
pub(super) struct PageEnds {
    newer: BTreeMap<(Bytes, Bytes, Position), u64>,
    older: BTreeMap<(Bytes, Bytes, Position), u64>,
}

impl PageEnds {
    pub(super) fn note(&mut self, call: &wire::Call, page: &wire::Page) {
        let last = page.messages.last().and_then(|message| message.position);
        let Some(last) = last.filter(|_| last < page.end) else { return };
        if self.newer.len() == REMEMBERED {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert((call.topic.clone(), call.channel.clone(), last.next()), page.generation);
    }

    /// Gives a read the generation of the page that it continues, if there is one.
    pub(super) fn continue_with(&self, call: &mut wire::Call) {
        if let Some(Kind::Read(read)) = &mut call.kind
            && let Some(Start::From(from)) = read.start
        {
            let key = (call.topic.clone(), call.channel.clone(), from);
            read.generation = self.newer.get(&key).or(self.older.get(&key)).copied();
        }
    }
}
