//! Divides agents and channels among processes, and again among their threads.

use std::str::FromStr;

/// Every `count`th item, starting with item `index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    pub index: u64,
    pub count: u64,
}

impl Share {
    pub const ALL: Share = Share { index: 0, count: 1 };

    /// The items out of `total` that fall to this share.
    pub fn items(self, total: u64) -> impl Iterator<Item = u64> {
        (self.index..total).step_by(self.count as usize)
    }

    /// Shares that together make up this one, whatever the others are divided into.
    pub fn divide(self, pieces: u64) -> impl Iterator<Item = Share> {
        (0..pieces)
            .map(move |piece| Share { index: self.index + self.count * piece, count: self.count * pieces })
    }
}

/// `I/N`, with `I` from 1.
impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Share, Self::Err> {
        let numbers = text.split_once('/').and_then(|(part, of)| part.parse().ok().zip(of.parse().ok()));
        match numbers {
            Some((part, count)) if (1..=count).contains(&part) => Ok(Share { index: part - 1, count }),
            _ => Err("expected I/N with I from 1 to N, such as 2/3"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_with_different_numbers_of_threads_take_each_item_once() {
        let threads = |part: &str, pieces| part.parse::<Share>().unwrap().divide(pieces);
        let mut items: Vec<u64> =
            threads("1/2", 3).chain(threads("2/2", 5)).flat_map(|it| it.items(101)).collect();
        items.sort();
        assert_eq!(items, Vec::from_iter(0..101));
    }
}
