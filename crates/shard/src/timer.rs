//! How a shard's timers say when they are due.
//!
//! A node ticks every [`TICK`](runnel_model::config::TICK), but leaves out the ticks between two heartbeats if no timer needs
//! them. One [`Due`] answers both questions about a timer: whether it fires at this tick, and whether it needs the next
//! ones. So no list of reasons to stay awake has to be kept in step with the timers.

use runnel_model::ids::LogTime;
use runnel_model::time::Instant;

/// When a timer fires. A leader stores these in its queue. The replica's few other timers follow the node's view, so
/// theirs are worked out at each tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Due {
    Never,
    /// At each tick that comes anyway, and so at least once a heartbeat.
    AnyTick,
    /// The same, from this moment on.
    AnyTickFrom(Instant),
    /// At the first tick at which the log's clock has reached this time, which is not left out.
    AtLogTime(LogTime),
    /// At each tick, and none is left out.
    EveryTick,
}

/// One moment, by the monotonic clock and by the shard's log.
#[derive(Clone, Copy)]
pub struct Clocks {
    pub instant: Instant,
    pub log_time: LogTime,
}

impl Due {
    /// For work that must not wait for a heartbeat while there is any.
    #[inline]
    pub fn urgent_if(has_work: bool) -> Due {
        if has_work { Due::EveryTick } else { Due::Never }
    }

    /// For work that may wait for a heartbeat.
    #[inline]
    pub fn lazy_if(has_work: bool) -> Due {
        if has_work { Due::AnyTick } else { Due::Never }
    }

    /// For a review that is made at any tick, and must be made at every tick while something `is_under_way`.
    #[inline]
    pub fn review(is_under_way: bool) -> Due {
        if is_under_way { Due::EveryTick } else { Due::AnyTick }
    }

    #[inline]
    pub fn at_log_time(time: Option<LogTime>) -> Due {
        time.map_or(Due::Never, Due::AtLogTime)
    }

    /// Whether the timer fires at a tick at that moment.
    #[inline]
    pub fn fires_at(self, tick: Clocks) -> bool {
        match self {
            Due::Never => false,
            Due::AnyTick | Due::EveryTick => true,
            Due::AnyTickFrom(start) => start <= tick.instant,
            Due::AtLogTime(time) => time <= tick.log_time,
        }
    }

    /// Whether the timer would be late if there were no tick until the next heartbeat. `heartbeat` has the latest time that
    /// the log's clock can show by then.
    #[inline]
    pub fn needs_tick_before(self, heartbeat: Clocks) -> bool {
        match self {
            Due::Never | Due::AnyTick | Due::AnyTickFrom(_) => false,
            Due::AtLogTime(time) => time <= heartbeat.log_time,
            Due::EveryTick => true,
        }
    }
}
