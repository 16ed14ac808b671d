//! How records are laid out in a batch.
//!
//! A record is a tag of one byte, a head of fixed size, and tails. The head has the fields in order, little-endian and
//! unpadded. For bytes or text it has only the length, as a `u32`, and the contents follow the head in the same order.
//! So a host reads or writes a whole head in one step, with no varints.

use std::fmt;

/// A batch that does not follow the layout or the rules of its records, which is a bug in the host.
#[derive(Debug, PartialEq, Eq)]
pub struct Malformed(pub &'static str);

impl fmt::Display for Malformed {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "the client core was given a malformed batch: {}", self.0)
    }
}

impl std::error::Error for Malformed {}

impl From<prost::DecodeError> for Malformed {
    fn from(_: prost::DecodeError) -> Malformed {
        Malformed("a field is not the protobuf message that it should be")
    }
}

/// The type of a field.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Type {
    /// One byte.
    Bool,
    /// Four bytes.
    U32,
    /// Eight bytes, and below 2^53 so that any language can hold it.
    U64,
    /// Eight bytes.
    F64,
    /// A tail.
    Bytes,
    /// A tail of UTF-8.
    Text,
}

impl Type {
    /// How much of the head it takes.
    pub const fn size(self) -> usize {
        match self {
            Type::Bool => 1,
            Type::U32 | Type::Bytes | Type::Text => 4,
            Type::U64 | Type::F64 => 8,
        }
    }
}

/// One kind of record, for generating a host's code. Its tag is its index in `LAYOUTS`.
#[derive(Debug)]
pub struct Layout {
    /// The variant's name.
    pub name: &'static str,
    /// Its fields' names and types.
    pub fields: &'static [(&'static str, Type)],
}

pub(crate) trait Field<'a>: Sized {
    const TYPE: Type;
    fn read(head: &mut &'a [u8], tails: &mut &'a [u8]) -> Result<Self, Malformed>;
    fn write_head(self, batch: &mut Vec<u8>);
    fn write_tail(self, _batch: &mut Vec<u8>) {}
}

pub(crate) fn split<'a>(bytes: &mut &'a [u8], length: usize) -> Result<&'a [u8], Malformed> {
    bytes.split_off(..length).ok_or(Malformed("a record is cut short"))
}

macro_rules! numbers {
    ($($number:ty: $kind:ident),*) => {$(
        impl<'a> Field<'a> for $number {
            const TYPE: Type = Type::$kind;

            fn read(head: &mut &'a [u8], _: &mut &'a [u8]) -> Result<Self, Malformed> {
                Ok(Self::from_le_bytes(split(head, size_of::<Self>())?.try_into().expect("it has this size")))
            }

            fn write_head(self, batch: &mut Vec<u8>) {
                batch.extend_from_slice(&self.to_le_bytes());
            }
        }
    )*};
}

numbers!(u32: U32, u64: U64, f64: F64);

impl<'a> Field<'a> for bool {
    const TYPE: Type = Type::Bool;

    fn read(head: &mut &'a [u8], _: &mut &'a [u8]) -> Result<Self, Malformed> {
        Ok(split(head, 1)? != [0])
    }

    fn write_head(self, batch: &mut Vec<u8>) {
        batch.push(self.into());
    }
}

impl<'a> Field<'a> for &'a [u8] {
    const TYPE: Type = Type::Bytes;

    fn read(head: &mut &'a [u8], tails: &mut &'a [u8]) -> Result<Self, Malformed> {
        let length = u32::read(head, tails)?;
        split(tails, length as usize)
    }

    fn write_head(self, batch: &mut Vec<u8>) {
        u32::try_from(self.len()).expect("nothing is much larger than a frame").write_head(batch);
    }

    fn write_tail(self, batch: &mut Vec<u8>) {
        batch.extend_from_slice(self);
    }
}

impl<'a> Field<'a> for &'a str {
    const TYPE: Type = Type::Text;

    fn read(head: &mut &'a [u8], tails: &mut &'a [u8]) -> Result<Self, Malformed> {
        str::from_utf8(Field::read(head, tails)?).map_err(|_| Malformed("a text is not UTF-8"))
    }

    fn write_head(self, batch: &mut Vec<u8>) {
        self.as_bytes().write_head(batch);
    }

    fn write_tail(self, batch: &mut Vec<u8>) {
        self.as_bytes().write_tail(batch);
    }
}

/// Declares an enum of records, with its reader, its writer and its layouts.
macro_rules! records {
    (
        $(#[$about:meta])*
        pub enum $records:ident<$a:lifetime> {
            $($(#[$doc:meta])* $name:ident $({ $($field:ident: $type:ty),* $(,)? })?,)*
        }
    ) => {
        $(#[$about])*
        #[derive(Clone, Copy, Debug, PartialEq)]
        #[allow(missing_docs, reason = "each record's text describes its fields")]
        pub enum $records<$a> {
            $($(#[$doc])* $name $({ $($field: $type),* })?,)*
        }

        const _: () = {
            use $crate::layout::{Field, Layout, Malformed, split};

            #[derive(Clone, Copy)]
            enum Tag {
                $($name,)*
            }

            impl<$a> $records<$a> {
                /// The layouts, in the order of their tags.
                pub const LAYOUTS: &'static [Layout] = &[$(Layout {
                    name: stringify!($name),
                    fields: &[$($((stringify!($field), <$type as Field>::TYPE)),*)?],
                }),*];

                /// Takes the first record off a batch.
                pub fn read(batch: &mut &$a [u8]) -> Result<Self, Malformed> {
                    let tag = usize::from(split(batch, 1)?[0]);
                    match [$(Tag::$name),*].get(tag).ok_or(Malformed("a record's tag is unknown"))? {
                        $(Tag::$name => {
                            $(
                                let mut head = split(batch, 0 $(+ <$type as Field>::TYPE.size())*)?;
                                $(let $field = Field::read(&mut head, batch)?;)*
                            )?
                            Ok(Self::$name $({ $($field),* })?)
                        })*
                    }
                }

                /// Adds the record to a batch.
                #[inline]
                pub fn write(self, batch: &mut Vec<u8>) {
                    match self {
                        $(Self::$name $({ $($field),* })? => {
                            batch.push(Tag::$name as u8);
                            $($($field.write_head(batch);)* $($field.write_tail(batch);)*)?
                        })*
                    }
                }
            }
        };
    };
}

pub(crate) use records;
