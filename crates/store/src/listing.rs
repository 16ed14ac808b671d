//! Reads many of one segment's listed messages in the order in which they lie, with few, large reads.

use bytes::Bytes;
use runnel_model::message::{Location, Stored};

use crate::contents::{Item, Label};
use crate::error::Error;
use crate::parts::Parts;
use crate::read::Verified;
use crate::read_ahead::Span;
use crate::repair::Listed;

/// One read takes up to so much, unless a single message is larger.
const READ_BYTES: u64 = 256 << 10;

/// Some of a segment's messages, which have yet to be read.
#[derive(Default)]
pub struct Listing {
    labels: Vec<Label>,
    /// Each with the place of its label.
    items: Vec<(Item, usize)>,
    /// How many have been read. They are sorted at the first read.
    read: usize,
}

impl Listing {
    pub fn add(&mut self, label: Label, items: impl IntoIterator<Item = Item>) {
        self.items.extend(items.into_iter().map(|item| (item, self.labels.len())));
        self.labels.push(label);
    }

    pub fn is_empty(&self) -> bool {
        self.read == self.items.len()
    }

    /// Makes one read, and shows its messages to `visit`. Gives the bytes that it has covered. It must not be empty.
    pub fn read_some<E: From<Error>>(
        &mut self,
        parts: &Parts,
        mut visit: impl FnMut(Label, Item, Listed) -> Result<(), E>,
    ) -> Result<Location, E> {
        (parts.options.give_way)();
        if self.read == 0 {
            self.items.sort_by_key(|(item, _)| item.location.address);
        }
        let (span, count) = span_of(self.items[self.read..].iter().map(|(item, _)| item.location));
        let bytes = parts.segments.read(span).ok().flatten().map(Bytes::from);
        for &(item, label) in &self.items[self.read..][..count] {
            let (label, start) = (self.labels[label], (item.location.address.0 - span.address.0) as usize);
            let message =
                bytes.as_ref().map(|bytes| bytes.slice(start..start + item.location.length as usize));
            // Whatever is wrong, a read of the message alone tells what it means.
            let listed = match message.filter(|it| Stored::verify(it).is_ok_and(|it| !it.is_tombstone())) {
                Some(message) => Listed::Intact(Verified(message)),
                None => Listed::read(parts, label, item)?,
            };
            visit(label, item, listed)?;
        }
        parts.counters.segment_reads.add(count);
        self.read += count;
        Ok(span)
    }
}

/// The bytes that the first read of some sorted locations covers, and how many of them lie there.
fn span_of(mut locations: impl Iterator<Item = Location>) -> (Location, usize) {
    let mut span = Span::of(locations.next().expect("a listing that is read is not empty"));
    while locations.next().is_some_and(|place| span.try_add(place, READ_BYTES)) {}
    (span.location, span.places)
}
