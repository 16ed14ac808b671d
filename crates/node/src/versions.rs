//! What an operator is told of a caller whose versions this node does not speak.
//!
//! Such a caller comes again and again, so each is named once a minute, and only a few of them.

use std::time::{Duration, Instant};

use runnel_proto::versions::{Misfit, NODE_PROTOCOL, Versions};

const REPEAT: Duration = Duration::from_secs(60);
const MAX_COMPLAINTS: usize = 16;

/// Why this node can't work with another, if it can't.
pub fn check(whom: impl std::fmt::Display, theirs: Versions) -> Result<(), String> {
    let remedy = match NODE_PROTOCOL.agree(theirs) {
        Ok(_) => return Ok(()),
        Err(Misfit::TooOld) => "upgrade that node, or run its release here",
        Err(Misfit::TooNew) => "upgrade this node, or run this release there",
    };
    Err(format!(
        "{whom} speaks version {theirs} of the protocol between nodes, and this node speaks {NODE_PROTOCOL}: {remedy}"
    ))
}

/// What makes two troubles with TLS the same. That of an expired certificate tells the time, for one.
pub fn gist(trouble: &str) -> String {
    trouble.replace(|letter: char| letter.is_ascii_digit(), "")
}

/// Those that have been logged lately.
#[derive(Default)]
pub struct Complaints(Vec<(String, Instant)>);

impl Complaints {
    /// Whether a complaint should be logged now.
    pub fn is_due(&mut self, complaint: &str, now: Instant) -> bool {
        self.0.retain(|(_, at)| now < *at + REPEAT);
        let is_due = self.0.len() < MAX_COMPLAINTS && self.0.iter().all(|(made, _)| made != complaint);
        self.0.extend(is_due.then(|| (complaint.to_owned(), now)));
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn complaints_are_few_and_come_again() {
        let (mut complaints, now) = (Complaints::default(), Instant::now());
        let due = (0..1_000).filter(|number| complaints.is_due(&(number / 2).to_string(), now));
        assert!(due.eq((0..MAX_COMPLAINTS).map(|number| 2 * number)));
        assert!(complaints.is_due("0", now + REPEAT));
    }
}
