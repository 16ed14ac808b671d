//! Counts the calls of a whole run by kind and outcome.

use std::collections::BTreeMap;

use runnel_client::Code;

/// How something ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    Ok,
    Refused(Code),
    Unknown(Code),
    /// A hold that was still wanted.
    Lost(Code),
    /// The generator had too many calls on their way.
    NotMade,
    /// The light generator refused a send at once, where the library would have.
    Shed,
}

/// A run has so few kinds that a list is the quickest table.
#[derive(Debug, Default)]
pub struct Ends(Vec<((&'static str, End), u64)>);

impl Ends {
    pub fn count(&mut self, what: &'static str, end: End) {
        match self.0.iter_mut().find(|(kind, _)| *kind == (what, end)) {
            Some((_, count)) => *count += 1,
            None => self.0.push(((what, end), 1)),
        }
    }

    /// With keys such as `send refused OVERLOADED`.
    pub fn by_name(&self) -> BTreeMap<String, u64> {
        let name = |what: &str, end| match end {
            End::Ok => what.to_owned(),
            End::Refused(code) => format!("{what} refused {}", code.as_str_name()),
            End::Unknown(code) => format!("{what} unknown {}", code.as_str_name()),
            End::Lost(code) => format!("{what} lost {}", code.as_str_name()),
            End::Shed => format!("{what} refused by the client"),
            End::NotMade => format!("{what} not made"),
        };
        self.0.iter().map(|&((what, end), count)| (name(what, end), count)).collect()
    }
}
