//! Keeps a read since a time from beginning early for a doubt that other nodes' clocks can still settle.

use std::time::Duration;

use runnel_model::channel::{Lead, Record};
use runnel_model::early_dates::EarlyDates;
use runnel_model::ids::LogTime;
use runnel_model::time::Instant;
use runnel_proto::wire::read;
use runnel_proto::{Code, Error, wire};

use crate::leader::context::LeaderContext;
use crate::leader::context::query::{PageCall, PageKind};

/// How long a read waits for most members' clocks to be heard, and for the log to have what they say.
const CLOCKS_AWAITED_FOR: Duration = Duration::from_secs(3);

/// Whether a read that has waited since `came_at` would begin early for a doubt that may be about to end.
pub fn awaits_clocks(page: &PageCall, came_at: Instant, cx: &LeaderContext) -> bool {
    let PageKind::Read(slot, wire::Read { start: Some(read::Start::Since(time)), .. }) = page.kind else {
        return false;
    };
    EarlyDates::earliest_date(&cx.state.summary.leap_dates, time) < time
        && (cx.view.clock.has_just_leapt(cx.now)
            || cx.now < came_at + CLOCKS_AWAITED_FOR && has_unheard_dates(&cx.state.record(slot), time, cx))
}

/// Refuses a read that would give all that its channel has got since most clocks were last heard, however old.
pub fn check_start(read: &wire::Read, record: &Record, cx: &LeaderContext) -> Result<(), Error> {
    if let Some(read::Start::Since(time)) = read.start
        && has_unheard_dates(record, time, cx)
        && cx.view.clock.lag_of_dates(cx.state.summary.time, cx.now) >= Lead::UNKNOWN
    {
        let why = "half of the members or more can't be heard, so it is not known which messages came since that time; \
                   read from a position, or bring them back, or remove them with `runnel node remove`";
        return Err(Error::new(Code::Unavailable, why));
    }
    Ok(())
}

/// Whether the channel may have a message from before `time` that was dated while too few clocks were heard.
fn has_unheard_dates(record: &Record, time: LogTime, cx: &LeaderContext) -> bool {
    let mut periods = cx.state.summary.leap_dates.iter();
    periods.any(|it| it.width >= Lead::UNKNOWN && it.from < time && it.from <= record.active_at)
}
