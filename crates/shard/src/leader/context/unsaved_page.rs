//! The table's part of a page of the index: the records in its range that the index does not have yet.
//!
//! They are copied when the page is asked for, since a checkpoint may let them leave the table before it comes. The copy
//! is bounded by the page's limit, and where it stops short, the page ends too.

use std::collections::BTreeMap;

use runnel_model::channel::Key;
use runnel_model::storage::{List, Records};

use super::LeaderContext;

/// A page ends after a look at so many unsaved records, even if it has no use for them.
const MAX_LOOKS: usize = 4_096;
/// A look at a record takes about as long as copying so many bytes of messages.
const LOOK_BYTES: usize = 64;

#[derive(Default)]
pub struct UnsavedPage {
    records: Records,
    /// Whether more unsaved records may follow the last of these.
    is_cut: bool,
}

impl UnsavedPage {
    /// Copies the first unsaved records that `list` would give, until they have `most_bytes`.
    pub fn copy(list: &List, most_bytes: usize, cx: &mut LeaderContext) -> UnsavedPage {
        let unordered = cx.state.table.order_unsaved();
        let (table, summary) = (&cx.state.table, &cx.state.summary);
        let (mut page, mut looks) = (UnsavedPage::default(), 0);
        for slot in table.unsaved_by_name(Key { topic: list.topic, name: &list.prefix }, &list.after) {
            looks += 1;
            let is_wanted =
                || (list.unread_by.is_none() || table.may_have_unread(slot)) && summary.owns(table.key(slot));
            // The last record says where the page ends, and its reader passes over it.
            if looks == MAX_LOOKS || is_wanted() {
                page.records.push(table.key(slot), &table.encoded(slot));
            }
            page.is_cut = looks == MAX_LOOKS
                || page.records.len() >= list.limit as usize
                || page.records.bytes() >= most_bytes;
            if page.is_cut {
                break;
            }
        }
        cx.local.clients.count_listed((unordered + looks) * LOOK_BYTES + page.records.bytes());
        page
    }

    pub fn bytes(&self) -> usize {
        self.records.bytes()
    }

    /// Gives the whole page in the order of its names, and says whether another may follow. `stored` is the index's part.
    pub fn merge<'a>(&'a self, stored: &'a Records, limit: usize) -> (Vec<(Key<'a>, &'a [u8])>, bool) {
        let end = self.records.iter().last().filter(|_| self.is_cut).map(|(key, _)| key.name);
        let all = BTreeMap::from_iter(stored.iter().chain(self.records.iter()).map(|it| (it.0.name, it)));
        // The first `limit` of them can't pass the end of what the index gave, unless that was all.
        let within = all.into_values().take_while(|(key, _)| end.is_none_or(|end| key.name <= end));
        let page = Vec::from_iter(within.take(limit));
        let has_more = self.is_cut || page.len() == limit;
        (page, has_more)
    }
}
