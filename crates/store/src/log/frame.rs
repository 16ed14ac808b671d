//! The bytes of the log. Fixed-width numbers are little-endian, the others of variable length.
//!
//! ```text
//! batch   header | append* | zeros, at least one, up to a multiple of 512
//! header  offset (4) | segment (4) | number (8) | run (8) | writes (8) | length (4) | crc32 of appends (4) | tag (8)
//! append  0 | length | note
//!         1 + membership | space | index | term | commit | length | data | crc32 (4)
//! filler  a hash of the sector's address (16), 32 times; a receipt is the same with another seed
//! ```
//!
//! A batch that reaches beyond the filler has `2^31 + old sectors` in place of its segment, and its address in the seed
//! of its tag. So every header belongs to one address, and the batches that a recycled file still holds are never taken
//! for new ones. Tags, filler and receipts are hashed with the disk's [`Secret`], so no message's body can pass for one.

use bytes::{BufMut, Bytes};
use runnel_model::codec::{Malformed, Put, Reader};
use runnel_model::ids::SpaceId;
use runnel_model::message::Address;
use runnel_model::storage::{EntryHeader, Logged, Mark};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128_with_seed};

use crate::disk::SECTOR_BYTES;
use crate::segments::{SegmentId, offset_of};

pub const HEADER_BYTES: usize = 48;
/// An entry's own checksum follows its data, so that it can be read back alone.
pub const ENTRY_TRAILER_BYTES: u32 = 4;

/// Marks a header that counts old sectors. No segment of the log has this bit.
const BEYOND_FILLER: u32 = 1 << 31;

const NOTE: u8 = 0;
const ENTRY: u8 = 1;
const MEMBERSHIP_ENTRY: u8 = 2;

/// What a batch with so many bytes of appends takes. Batches share no sector, so a torn one harms
/// no other, and the address of even an empty append lies below its batch's end.
pub fn batch_bytes(appends: usize) -> usize {
    (HEADER_BYTES + appends + 1).next_multiple_of(SECTOR_BYTES)
}

/// A random number of one disk's own, which never leaves its node. Recovery looks for headers and filler in sectors
/// that may hold messages, and this keeps a client from imitating them.
#[derive(Clone, Copy)]
pub struct Secret(pub u64);

impl Secret {
    /// Makes whole sectors into filler, which says that no batch has been written there. They will lie at `address`.
    pub fn fill(self, sectors: &mut [u8], address: Address) {
        for (at, sector) in (address.0..).step_by(SECTOR_BYTES).zip(sectors.chunks_exact_mut(SECTOR_BYTES)) {
            sector.as_chunks_mut().0.fill(self.filler_word(Address(at)));
        }
    }

    /// Whether `bytes` start with the filler of the sector at `address`. A batch overwrites all of a sector, so one
    /// word is proof enough, and a flipped bit in the filler does no harm.
    pub fn is_filler(self, bytes: &[u8], address: Address) -> bool {
        bytes[..bytes.len().min(SECTOR_BYTES)].as_chunks().0.contains(&self.filler_word(address))
    }

    /// Makes the sector that says that the batch which ends at `address` has been synced.
    pub fn receipt(self, address: Address) -> [u8; SECTOR_BYTES] {
        let mut sector = [0; SECTOR_BYTES];
        Secret(!self.0).fill(&mut sector, address);
        sector
    }

    /// Whether `bytes` start with the [receipt](Secret::receipt) of `address`.
    pub fn is_receipt(self, bytes: &[u8], address: Address) -> bool {
        Secret(!self.0).is_filler(bytes, address)
    }

    pub fn hash_sector(self, sector: &[u8; SECTOR_BYTES]) -> [u8; 4] {
        (xxh3_64_with_seed(sector, self.0) as u32).to_le_bytes()
    }

    fn filler_word(self, address: Address) -> [u8; 16] {
        xxh3_128_with_seed(&address.0.to_le_bytes(), self.0).to_le_bytes()
    }

    /// `implied` is the header's address, unless `fields` have it.
    fn tag(self, fields: &[u8], implied: Option<Address>) -> u64 {
        xxh3_64_with_seed(fields, self.0 ^ implied.map_or(0, |address| address.0))
    }
}

/// See the module.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub address: Address,
    /// 1 for a disk's first batch, and one more for each that follows.
    pub number: u64,
    pub mark: Mark,
    /// Of the appends.
    pub length: u32,
    /// Of the appends.
    pub checksum: u32,
    /// If the batch reaches beyond the filler: how many of its sectors happen to equal the [old
    /// ones](super::OldSectors) in their places. A batch that is found with more of them is torn.
    pub old_sectors: Option<u32>,
}

impl Header {
    pub fn encode(&self, mut out: &mut [u8], secret: Secret) {
        let mut fields = [0; HEADER_BYTES - 8];
        let last = u64::from(self.checksum) << 32 | u64::from(self.length);
        let counted =
            self.old_sectors.map(|count| SegmentId(BEYOND_FILLER | count).at(offset_of(self.address)));
        let numbers = [counted.unwrap_or(self.address).0, self.number, self.mark.run, self.mark.writes, last];
        for (field, number) in fields.chunks_exact_mut(8).zip(numbers) {
            field.copy_from_slice(&number.to_le_bytes());
        }
        out.put_slice(&fields);
        out.put_u64_le(secret.tag(&fields, counted.and(Some(self.address))));
    }

    /// The header that was written at `address`, if `bytes` start with it.
    pub fn decode(bytes: &[u8], address: Address, secret: Secret) -> Option<Header> {
        let (fields, tag) = bytes.get(..HEADER_BYTES)?.split_last_chunk()?;
        let reader = &mut Reader(fields);
        let mut wide = || reader.array().ok().map(u64::from_le_bytes);
        let named = Address(wide()?);
        let old_sectors = SegmentId::of(named).0.checked_sub(BEYOND_FILLER);
        let is_here = named == address || old_sectors.is_some() && offset_of(named) == offset_of(address);
        if !is_here || secret.tag(fields, old_sectors.and(Some(address))) != u64::from_le_bytes(*tag) {
            return None;
        }
        let (number, mark, last) = (wide()?, Mark { run: wide()?, writes: wide()? }, wide()?);
        Some(Header {
            address,
            number,
            mark,
            length: last as u32,
            checksum: (last >> 32) as u32,
            old_sectors,
        })
    }

    /// The appends, if `bytes` start with the whole of this header's batch.
    pub fn appends<'a>(&self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let batch = bytes.get(..batch_bytes(self.length as usize))?;
        Some(&batch[HEADER_BYTES..][..self.length as usize])
            .filter(|appends| crc32fast::hash(appends) == self.checksum)
    }
}

/// Puts what comes before the data of an entry that has this header, or else of a note.
pub fn put_head(out: &mut Vec<u8>, entry: Option<&EntryHeader>, data_bytes: usize) {
    match entry {
        Some(header) => {
            out.push(if header.membership { MEMBERSHIP_ENTRY } else { ENTRY });
            for number in [header.space.0.into(), header.index, header.term, header.commit] {
                out.number(number);
            }
        }
        None => out.push(NOTE),
    }
    out.number(data_bytes as u64);
}

/// Puts a whole entry or note, and says where in `out` its data starts.
pub fn put_append(out: &mut Vec<u8>, entry: Option<&EntryHeader>, data: &[u8]) -> usize {
    put_head(out, entry, data.len());
    let start = out.len();
    out.extend_from_slice(data);
    if let Some(header) = entry {
        out.put_u32_le(entry_checksum(header, &out[start..]));
    }
    start
}

/// It covers which entry this is, so another's data does not pass.
fn entry_checksum(header: &EntryHeader, data: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(header.space.0);
    hasher.update(&(u128::from(header.term) << 64 | u128::from(header.index)).to_le_bytes());
    hasher.update(data);
    hasher.finalize()
}

/// Checks an entry's data against the trailer that was read with it.
pub fn strip_entry_trailer(header: &EntryHeader, mut bytes: Vec<u8>) -> Result<Bytes, Malformed> {
    let (data, checksum) = bytes.split_last_chunk().ok_or(Malformed)?;
    if entry_checksum(header, data) != u32::from_le_bytes(*checksum) {
        return Err(Malformed);
    }
    bytes.truncate(data.len());
    Ok(bytes.into())
}

/// Takes apart the appends of the batch at `batch`, and gives each with the address of its bytes.
pub fn decode_appends(batch: Address, appends: &Bytes) -> Result<Vec<(Address, Logged)>, Malformed> {
    let (reader, mut all) = (&mut Reader(appends), Vec::new());
    let string = |reader: &mut Reader| -> Result<_, Malformed> {
        let bytes = reader.string()?;
        let start = appends.len() - reader.0.len() - bytes.len();
        Ok((Address(batch.0 + (HEADER_BYTES + start) as u64), appends.slice(start..start + bytes.len())))
    };
    while !reader.is_empty() {
        all.push(match reader.array()? {
            [NOTE] => string(reader).map(|(address, note)| (address, Logged::Note(note)))?,
            [kind @ (ENTRY | MEMBERSHIP_ENTRY)] => {
                let header = EntryHeader {
                    space: SpaceId(reader.number()?),
                    index: reader.number()?,
                    term: reader.number()?,
                    commit: reader.number()?,
                    membership: kind == MEMBERSHIP_ENTRY,
                };
                let (address, data) = string(reader)?;
                reader.array::<{ ENTRY_TRAILER_BYTES as usize }>()?;
                (address, Logged::Entry(header, address, data))
            }
            _ => return Err(Malformed),
        });
    }
    Ok(all)
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn a_header_round_trips_only_unharmed_and_at_its_own_address(
            address: u64, number: u64, run: u64, writes: u64, length: u32, checksum: u32,
            old_sectors in prop::option::of(0..BEYOND_FILLER),
            secret: u64, bit in 0..HEADER_BYTES * 8,
        ) {
            let secret = Secret(secret);
            let (address, mark) = (address >> 1, Mark { run, writes });
            let header = Header { address: Address(address), number, mark, length, checksum, old_sectors };
            let mut bytes = [0; HEADER_BYTES];
            header.encode(&mut bytes, secret);
            prop_assert_eq!(Header::decode(&bytes, header.address, secret), Some(header));
            prop_assert_eq!(Header::decode(&bytes, Address(address ^ 1 << 32), secret), None);
            prop_assert_eq!(header.appends(&bytes), None);
            bytes[bit / 8] ^= 1 << (bit % 8);
            prop_assert_eq!(Header::decode(&bytes, header.address, secret), None);
        }

        #[test]
        fn appends_round_trip(
            space: u32, index: u64, term: u64, commit: u64, membership: bool, data: Vec<u8>, note: Vec<u8>,
        ) {
            let header = EntryHeader { space: SpaceId(space), index, term, commit, membership };
            let mut bytes = Vec::new();
            let starts = [put_append(&mut bytes, None, &note), put_append(&mut bytes, Some(&header), &data)];
            let appends = decode_appends(Address(0), &bytes.clone().into()).unwrap();
            let [(first, Logged::Note(got_note)), (second, Logged::Entry(got_header, _, got_data))] = &appends[..] else {
                panic!("{appends:?}");
            };
            prop_assert_eq!((&got_note[..], *got_header, &got_data[..]), (&note[..], header, &data[..]));
            prop_assert_eq!([first.0, second.0], starts.map(|start| (HEADER_BYTES + start) as u64));

            let alone = bytes.split_off(starts[1]);
            prop_assert_eq!(strip_entry_trailer(&header, alone.clone()), Ok(data.into()));
            prop_assert_eq!(strip_entry_trailer(&EntryHeader { term: term ^ 1, ..header }, alone), Err(Malformed));
        }

        #[test]
        fn any_bytes_decode_or_are_refused(bytes in prop::collection::vec(prop_oneof![0..4u8, any::<u8>()], 0..64)) {
            let count = decode_appends(Address(0), &bytes.clone().into()).map_or(0, |appends| appends.len());
            prop_assert!(count <= bytes.len() / 2);
        }
    }
}
