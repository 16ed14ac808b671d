//! Times, durations, sizes and positions as people write and read them. On the wire, times and
//! durations are milliseconds, with [`NEVER`] for never.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use runnel_client::{NEVER, Position};

/// The protocol keeps its numbers below this, so that every language can hold them.
const MILLIS_LIMIT: u128 = 1 << 53;
/// The year 10000, which a timestamp's four digits can't show.
const END_OF_TIMESTAMPS: u64 = 253_402_300_800_000;

/// Adds up the terms first, because humantime panics if some of them come to exactly 2^64 seconds.
fn parse_any_duration(text: &str) -> Result<Duration> {
    let (mut rest, mut sum) = (text, Duration::ZERO);
    while let Some(unit) = rest.find(char::is_alphabetic) {
        let after = rest[unit..].trim_start_matches(char::is_alphabetic);
        let term = &rest[..rest.len() - after.len()];
        sum = sum.saturating_add(humantime::parse_duration(term).unwrap_or_default());
        rest = after;
    }
    ensure!(sum < Duration::MAX, "that is too long");
    Ok(humantime::parse_duration(text)?)
}

/// Such as `90s`, `1h 30m` or `never`.
pub fn parse_duration(text: &str) -> Result<u64> {
    if matches!(text, "never" | "forever") {
        return Ok(NEVER);
    }
    let millis = parse_any_duration(text)?.as_millis();
    ensure!(millis < MILLIS_LIMIT, "that is too long; say `never`");
    Ok(millis as u64)
}

/// A duration that can't be `never`, such as a timeout. It is short enough to be added to any clock's time.
pub fn parse_finite_duration(text: &str) -> Result<Duration> {
    let duration = parse_any_duration(text)?;
    ensure!(duration.as_millis() < MILLIS_LIMIT, "that is too long");
    Ok(duration)
}

/// The same, as a setting in a file.
pub fn finite_duration_in_file<'de, D: serde::Deserializer<'de>>(
    from: D,
) -> Result<Option<Duration>, D::Error> {
    let text: String = serde::Deserialize::deserialize(from)?;
    parse_finite_duration(&text).map(Some).map_err(serde::de::Error::custom)
}

/// A cluster's id as status shows it, if one is given. An empty one is none.
pub fn parse_cluster_id(text: Option<&str>) -> Result<Option<u64>, runnel_client::Error> {
    text.filter(|text| !text.is_empty()).map(runnel_proto::parse_cluster_id).transpose()
}

/// Such as `2031-05-04T12:00:00Z`.
pub fn parse_time(text: &str) -> Result<SystemTime> {
    const EXPECTED: &str = "expected a time in UTC, such as 2031-05-04T12:00:00Z";
    // humantime ignores an offset that follows a fraction of a second.
    ensure!(text.split_once('+').is_none_or(|(_, offset)| offset == "00:00"), EXPECTED);
    humantime::parse_rfc3339_weak(text).context(EXPECTED)
}

/// A time, or how long ago it was.
pub fn parse_past(text: &str) -> Result<u64> {
    let time = match parse_any_duration(text) {
        Ok(ago) => SystemTime::now().checked_sub(ago).unwrap_or(UNIX_EPOCH),
        Err(_) => {
            parse_time(text).context("expected an age such as 10m, or a time such as 2031-05-04T12:00:00Z")?
        }
    };
    Ok(time.duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64))
}

/// Such as `64KiB`.
pub fn parse_size(text: &str) -> Result<u32> {
    let size: ByteSize = text.parse().map_err(anyhow::Error::msg)?;
    size.as_u64().try_into().context("that is too large")
}

/// One item of a list, without the spaces that people type around its commas.
pub fn parse_item(text: &str) -> Result<String> {
    Ok(text.trim().to_owned())
}

pub fn duration(millis: u64) -> String {
    match millis {
        NEVER => "never".into(),
        _ => humantime::format_duration(Duration::from_millis(millis)).to_string(),
    }
}

pub fn time(millis: u64) -> String {
    match millis {
        END_OF_TIMESTAMPS.. => "never".into(),
        _ => humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(millis)).to_string(),
    }
}

/// Without the zeros that make the full form sort. It parses all the same.
pub fn position(position: Position) -> String {
    format!("{}-{}", position.life, position.seq)
}

/// A prefix that ended inside a name would cover other users' channels too.
pub fn parse_prefix(text: &str) -> Result<String, String> {
    match runnel_auth::ends_with_separator(text) {
        true => Ok(text.into()),
        false if text.is_empty() => Err("it is empty, and would cover every channel".into()),
        false => Err(format!(
            "it would also cover {text}2; end it with a separator such as `/`, or use --starts-with"
        )),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_shown_can_be_typed_in() {
        for millis in [0, 250, 90_000, 86_400_000, NEVER] {
            assert_eq!(parse_duration(&duration(millis)).unwrap(), millis);
        }
        assert_eq!(parse_past(&time(1_900_000_000_123)).unwrap(), 1_900_000_000_123);
        assert_eq!(position(Position::new(7, 42)).parse(), Ok(Position::new(7, 42)));
    }

    #[test]
    fn extremes_are_errors_or_words_and_not_panics() {
        assert!(parse_duration("400000years").is_err());
        assert_eq!(parse_past("400000years").unwrap(), 0);
        assert!(parse_size("4GiB").is_err());
        assert_eq!(time(1 << 52), "never");
    }

    #[test]
    fn terms_that_overflow_only_by_their_carry_are_an_error() {
        for text in ["18446744073709551615s1000000000ns", "500ms 18446744073709551615.5s"] {
            assert!(parse_duration(text).is_err() && parse_finite_duration(text).is_err(), "{text}");
            assert!(parse_past(text).is_err(), "{text}");
        }
        assert_eq!(parse_duration("1h 30 min1.5s 2000µs").unwrap(), 5_401_502);
    }

    #[test]
    fn a_time_in_another_zone_is_refused() {
        for zone in ["+02:00", "-02:00", "+00:30", "+0200", "+02:00Z", "Z+02:00", " EET"] {
            for time in ["2031-05-04T12:00:00", "2031-05-04T12:00:00.250000"] {
                assert!(parse_time(&format!("{time}{zone}")).is_err(), "{time}{zone}");
                assert_eq!(parse_time(&format!("{time}+00:00")).unwrap(), parse_time(time).unwrap());
            }
        }
    }
}
