//! Variable-length numbers and byte strings, for the few formats that every message passes through.
//!
//! Those are decoded in place, without allocating. Everything rarer is a Protocol Buffers message.

use runnel_proto::varint;

/// The bytes are not what this version of Runnel writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed data")]
pub struct Malformed;

impl From<prost::DecodeError> for Malformed {
    fn from(_: prost::DecodeError) -> Malformed {
        Malformed
    }
}

/// Replaces a list's items by one copy of memory.
#[inline]
pub(crate) fn copy_all<A: smallvec::Array<Item: Copy>>(to: &mut smallvec::SmallVec<A>, from: &[A::Item]) {
    to.clear();
    to.extend_from_slice(from);
}

/// Appends to a buffer.
pub trait Put {
    /// Seven bits a byte, the lowest first.
    fn number(&mut self, number: impl Into<u64>);
    /// The length, then the bytes.
    fn string(&mut self, bytes: &[u8]);
}

impl Put for Vec<u8> {
    #[inline]
    fn number(&mut self, number: impl Into<u64>) {
        varint::put(number.into(), self);
    }

    #[inline]
    fn string(&mut self, bytes: &[u8]) {
        self.number(bytes.len() as u64);
        self.extend_from_slice(bytes);
    }
}

/// Takes back what [`Put`] wrote. It holds the bytes that are left.
#[derive(Clone, Copy, Debug)]
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    /// See [`Put::number`].
    #[inline(always)]
    pub fn number<T: TryFrom<u64>>(&mut self) -> Result<T, Malformed> {
        T::try_from(varint::take(&mut self.0).ok_or(Malformed)?).map_err(|_| Malformed)
    }

    /// See [`Put::string`].
    #[inline(always)]
    pub fn string(&mut self) -> Result<&'a [u8], Malformed> {
        let length = self.number()?;
        self.0.split_off(..length).ok_or(Malformed)
    }

    /// The next `N` bytes as they are.
    #[inline]
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        let (array, rest) = self.0.split_first_chunk().ok_or(Malformed)?;
        self.0 = rest;
        Ok(*array)
    }

    /// Whether everything has been taken.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
