//! A body as its changes from the previous one. A *field* is what lies between two quotation marks, so in JSON it is a
//! name, a string, or the punctuation and numbers between those.
//!
//! Fields are paired in order, and each is either left out or sent whole. So the length of the changes tells which fields
//! have changed and how long they are, and nothing about how alike two different fields are.
//!
//! ```text
//! change  bytes to copy | length of the new field << 2 | what follows | the new field
//! ```

use memchr::{memchr, memchr_iter, memrchr};

use crate::varint;

const QUOTE: u8 = b'"';

/// What follows a change.
const ANOTHER: u64 = 0;
const THE_OLD_REST: u64 = 1;
const NOTHING: u64 = 2;

/// Whether a body has a JSON name. Others are not worth keeping.
#[inline]
pub fn has_fields(body: &[u8]) -> bool {
    memchr_iter(QUOTE, body).any(|at| body.get(at + 1) == Some(&b':'))
}

/// Appends the changes that make `new` of `old`, which must have a quotation mark.
#[inline]
pub fn put_changes(old: &[u8], mut new: &[u8], out: &mut Vec<u8>) {
    let mut old_rest = old;
    loop {
        let same = common_prefix(old_rest, new);
        let copied = memrchr(QUOTE, &new[..same]).map_or(0, |at| at + 1);
        let end = memchr(QUOTE, &new[same..]).map_or(new.len(), |at| same + at);
        let field = &new[copied..end];
        (old_rest, new) = (skip_field(old, &old_rest[copied..]), &new[end..]);
        let next = match new {
            [] => NOTHING,
            _ if new == old_rest => THE_OLD_REST,
            _ => ANOTHER,
        };
        varint::put(copied as u64, out);
        varint::put((field.len() as u64) << 2 | next, out);
        out.extend_from_slice(field);
        if next != ANOTHER {
            return;
        }
    }
}

/// Takes the changes of one body off the front.
#[inline]
pub fn take_changes<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let mut rest = *bytes;
    loop {
        let (_copied, field) = (varint::take(&mut rest)?, varint::take(&mut rest)?);
        rest.split_off(..usize::try_from(field >> 2).ok()?)?;
        if field & 3 != ANOTHER {
            return bytes.split_off(..bytes.len() - rest.len());
        }
    }
}

/// Replaces `new` by what the changes make of `old`. `None` if that is longer than `most`.
#[inline]
pub fn apply_changes(old: &[u8], mut changes: &[u8], most: usize, new: &mut Vec<u8>) -> Option<()> {
    let rest = &mut changes;
    new.clear();
    let mut add = |bytes: &[u8]| (new.len() + bytes.len() <= most).then(|| new.extend_from_slice(bytes));
    let mut old_rest = old;
    loop {
        add(old_rest.split_off(..usize::try_from(varint::take(rest)?).ok()?)?)?;
        let field = varint::take(rest)?;
        let bytes = rest.split_off(..usize::try_from(field >> 2).ok()?)?;
        // Each change but the first copies at least a quotation mark. That bounds the work by the bytes that it gives.
        old_rest = skip_field(old, old_rest);
        add(bytes)?;
        match field & 3 {
            ANOTHER if rest.first() != Some(&0) => {}
            THE_OLD_REST => return add(old_rest),
            NOTHING => return Some(()),
            _ => return None,
        }
    }
}

/// What is left of `old` from the next quotation mark on. After the last it begins again, since a body may hold several events.
#[inline]
fn skip_field<'a>(old: &'a [u8], rest: &'a [u8]) -> &'a [u8] {
    let from_quote = |bytes: &'a [u8]| memchr(QUOTE, bytes).map(|at| &bytes[at..]);
    from_quote(rest).or_else(|| from_quote(old)).unwrap_or_default()
}

#[inline]
fn common_prefix(one: &[u8], other: &[u8]) -> usize {
    let words = one.as_chunks::<8>().0.iter().zip(other.as_chunks::<8>().0);
    let same = 8 * words.take_while(|(one, other)| one == other).count();
    same + one[same..].iter().zip(&other[same..]).take_while(|(one, other)| one == other).count()
}
