//! Positions, and their text form, which sorts as they do.

use std::fmt;
use std::str::FromStr;

use crate::Position;

impl Position {
    /// Before every message of every life.
    pub const START: Position = Position::new(0, 0);

    /// The position of message `seq` in `life`.
    pub const fn new(life: u64, seq: u64) -> Position {
        Position { life, seq }
    }

    /// The position that follows this one in the same life.
    pub const fn next(self) -> Position {
        Position::new(self.life, self.seq.saturating_add(1))
    }
}

/// Sixteen digits hold every number below 2^53.
impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // A formatter pads with one call for each zero, and HTTP writes a position for every message.
        let mut text = *b"0000000000000000-0000000000000000";
        for (mut number, digits) in [(self.life, 0..16), (self.seq, 17..33)] {
            for digit in text[digits].iter_mut().rev() {
                if number == 0 {
                    break;
                }
                (*digit, number) = (b'0' + (number % 10) as u8, number / 10);
            }
            if number != 0 {
                return write!(f, "{:016}-{:016}", self.life, self.seq);
            }
        }
        f.write_str(str::from_utf8(&text).expect("digits are ASCII"))
    }
}

/// The text was not a position.
#[derive(Debug, thiserror::Error, PartialEq, Eq)]
#[error("a position is LIFE-SEQ, such as 7-42; leading zeros are optional")]
pub struct ParsePositionError;

impl FromStr for Position {
    type Err = ParsePositionError;

    fn from_str(text: &str) -> Result<Position, ParsePositionError> {
        let (life, seq) = text.split_once('-').ok_or(ParsePositionError)?;
        let number = |digits: &str| digits.parse().map_err(|_| ParsePositionError);
        Ok(Position::new(number(life)?, number(seq)?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn position() -> impl Strategy<Value = Position> {
        let number = || prop_oneof![0..20u64, 0..1u64 << 53];
        (number(), number()).prop_map(|(life, seq)| Position::new(life, seq))
    }

    proptest! {
        #[test]
        fn text_round_trips_and_sorts_alike(a in position(), b in position()) {
            prop_assert_eq!(a.to_string().parse(), Ok(a));
            prop_assert_eq!(a.to_string().cmp(&b.to_string()), a.cmp(&b));
        }
    }
}
