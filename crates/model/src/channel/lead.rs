//! How far the log's time is ahead of the time of day, after fast clocks have been set right.
//!
//! The log's time never goes back, so spans keep their lengths. But a caller's resume time or `expires_at` is a time of day, which
//! comes later than the log's by the **lead**. Each change of the lead begins an [era](super::Eras) in the topics that have such
//! times, so that what had ended by then stays ended.
//!
//! After slow clocks have been set right, it is the other way round. The log's time leaps to the time of day, and spans are put off.
//! So they are after a **gap** that no monotonic clock has measured, because every machine has rebooted.

use runnel_proto::wire::form::Expiry;

use super::{Owner, Record, Tenure};
use crate::ids::LogTime;

/// A log that runs slowly loses one millisecond in so many.
const SLOWDOWN: u64 = 8;

/// See the module.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct Lead {
    /// Its size, until it shrinks.
    #[prost(uint64, tag = "1")]
    pub millis: u64,
    /// The log's time from which that runs slowly, or 0 if it does not.
    #[prost(uint64, tag = "2")]
    pub shrinks_from: LogTime,
}

impl Lead {
    /// Its size while most members' clocks are not heard. That is 35 years, so no time of day comes.
    pub const UNKNOWN: u64 = 1 << 40;

    /// Its size at a time of the log.
    pub fn at_log_time(self, time: LogTime) -> u64 {
        let passed = if self.shrinks_from == 0 { 0 } else { time.saturating_sub(self.shrinks_from) };
        self.millis.saturating_sub(passed / (SLOWDOWN - 1))
    }

    /// Its size at a time of day.
    pub fn at(self, time_of_day: u64) -> u64 {
        let passed = time_of_day.saturating_add(self.millis).saturating_sub(self.shrinks_from);
        if self.shrinks_from == 0 { self.millis } else { self.millis.saturating_sub(passed / SLOWDOWN) }
    }
}

fn put_off_by(leap: u64) -> impl Fn(&mut LogTime) {
    move |time| *time = if *time == 0 { 0 } else { time.saturating_add(leap) }
}

impl Record {
    /// Takes each suspension for one until a time of day. One that was for a duration may then end late.
    pub(super) fn mark_suspensions_as_times(&mut self) {
        for cursor in &mut self.cursors {
            cursor.until_time = cursor.until_time.max(cursor.suspended_until);
            cursor.is_operator_s_time = cursor.operator_suspended_until != 0;
        }
        if self.suspended_without_groups_until != 0 {
            self.overtime_without_groups.get_or_insert(0);
        }
    }

    /// Keeps what is left of each suspension for a duration, back-off and lease, as the log's time leaps by so many milliseconds.
    pub(super) fn put_waits_off(&mut self, leap: u64) {
        let put_off = put_off_by(leap);
        for cursor in &mut self.cursors {
            if cursor.suspended_until != cursor.until_time {
                put_off(&mut cursor.suspended_until);
            }
            if !cursor.is_operator_s_time {
                put_off(&mut cursor.operator_suspended_until);
                cursor.suspended_until = cursor.suspended_until.max(cursor.operator_suspended_until);
            }
            put_off(&mut cursor.retry_at);
            if let Some(Owner { tenure: Tenure::Lease(lease), .. }) = &mut cursor.owner {
                put_off(&mut lease.lapses_at);
            }
        }
        if self.overtime_without_groups.is_none() {
            put_off(&mut self.suspended_without_groups_until);
        }
    }

    /// The same for each span at whose end something is destroyed.
    pub(super) fn put_lifetimes_off(&mut self, leap: u64) {
        let put_off = put_off_by(leap);
        put_off(&mut self.active_at);
        self.stamps.iter_mut().for_each(|stamp| put_off(&mut stamp.time));
        if let Some(extras) = &mut self.extras {
            put_off(&mut extras.written_at);
            extras.producers.put_off(leap);
        }
    }

    /// Notes that a gap has put `active_at` off by so many milliseconds.
    pub(super) fn keep_date_of_activity(&mut self, gap: u64) {
        if self.active_at != 0 {
            self.gaps_since_activity = self.gaps_since_activity.saturating_add(gap);
        }
    }

    /// When the channel was last active. Unlike `active_at`, no gap moves this.
    #[inline]
    pub fn date_of_activity(&self) -> LogTime {
        self.active_at.saturating_sub(self.gaps_since_activity)
    }

    /// Keeps what is left until an `expires_at`, whatever the clocks show after a gap of so many milliseconds.
    pub(super) fn put_expiry_off(&mut self, gap: u64) {
        if let Some(extras) = &mut self.extras
            && let Some(Expiry::ExpiresAt(_)) = extras.form.expiry
        {
            let overtime = if extras.overtime < Lead::UNKNOWN { extras.overtime } else { 0 };
            extras.least_overtime = extras.least_overtime.max(overtime).saturating_add(gap);
        }
    }

    /// Works out by how much the log must pass each of the record's times of day.
    pub fn follow(&mut self, lead: Lead) {
        for cursor in self.cursors.iter_mut().filter(|cursor| cursor.until_time != 0) {
            cursor.overtime = lead.at(cursor.until_time);
        }
        if let Some(overtime) = &mut self.overtime_without_groups {
            *overtime = lead.at(self.suspended_without_groups_until);
        }
        if let Some(extras) = &mut self.extras
            && let Some(Expiry::ExpiresAt(time)) = extras.form.expiry
        {
            extras.overtime = lead.at(time);
        }
    }
}
