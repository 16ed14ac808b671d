//! Work that takes several calls in turn: preloading a channel, leaving it, and reading it back.
//!
//! A chore's next call follows from the channel's state alone, so a failure needs no handling but a pause.
//! Preloading and reading back are closed loop, under a window that shrinks when the broker is overloaded.

use std::sync::atomic::Ordering::Relaxed;

use rand::RngExt;
use runnel_check::Promise;
use runnel_check::history::SuspendEnd;
use runnel_client::Code;

use super::state::{ChannelId, Chore};
use super::worker::Worker;
use crate::audit::{Violation, body};
use crate::scenario::Preload;

/// How many channels a worker works on at once. Each that is done widens the window by one, and each
/// refusal for overload narrows it by two.
const MIN_WINDOW: usize = 256;
const MAX_WINDOW: usize = 8_192;
/// Longer than any run.
const STANDING_SUSPENSION: SuspendEnd = SuspendEnd::ForMs(7 * 24 * 3_600_000);

impl Worker {
    pub fn has_room_for_chore(&self) -> bool {
        let own = |all: u64| all.div_ceil(self.share.count).max(1) as usize;
        self.open_chores
            < self.chore_window.max(MIN_WINDOW).min(self.stage.scenario.at_once.map_or(MAX_WINDOW, own))
    }

    pub fn slow_chores(&mut self) {
        self.chore_window = self.chore_window.saturating_sub(2);
    }

    pub fn begin_preloading(&mut self, channel: ChannelId) {
        self.channels[channel].touched = self.class(channel).spec.attached;
        self.begin_chore(channel, Chore::Prepare);
    }

    pub fn begin_reading_back(&mut self, channel: ChannelId) {
        if self.channels[channel].touched || self.random.random_bool(self.stage.scenario.read_back.untouched)
        {
            self.begin_chore(channel, Chore::Inspect);
        }
    }

    /// Takes the next step of the channel's chore, unless it is waiting for something.
    pub fn advance(&mut self, channel: ChannelId) {
        let state = &self.channels[channel];
        if state.retrying || state.ledger.has_calls() {
            return;
        }
        match state.chore {
            Chore::None => {}
            Chore::Prepare => self.prepare(channel),
            Chore::Leave(ending) => {
                if !state.ledger.has_unread() && self.holder(channel).is_some() {
                    self.channels[channel].chore = Chore::None;
                    self.end_conversation(channel, ending);
                }
            }
            Chore::Inspect => {
                self.channels[channel].chore = Chore::Drain;
                self.inspect(channel);
            }
            Chore::Drain => self.drain(channel),
            Chore::Replay => {
                self.channels[channel].chore = Chore::Finish;
                self.read(channel);
            }
            Chore::Finish => self.finish_chore(channel),
        }
    }

    /// The cluster has stopped making progress with the read-back.
    pub fn report_stuck_chores(&mut self) {
        for channel in self.channel_ids() {
            let state = &self.channels[channel];
            if matches!(state.chore, Chore::None | Chore::Leave(_)) {
                continue;
            }
            let (committed, last) = (state.ledger.committed(), state.ledger.last());
            let what = match state.ledger.has_calls() || state.retrying {
                true => format!("calls get no answer, with {committed} of {last} committed"),
                false => format!("the holder gets nothing after {committed}, though there is {last}"),
            };
            self.judge(channel, Err(Violation { promise: Promise::NoSilentDrops, what }));
        }
    }

    fn prepare(&mut self, channel: ChannelId) {
        let (state, spec, now) = (&self.channels[channel], &self.class(channel).spec, self.now());
        let (attached, suspended) = (spec.attached, spec.suspended);
        let needs_message = spec.preload != Preload::None && state.ledger.last().life == 0;
        let needs_reading =
            (attached || spec.preload == Preload::Read) && (needs_message || state.ledger.has_unread());
        let (held, paused) = (state.hold.is_some(), state.paused);
        if !held && (attached || needs_reading) && spec.pool.is_none() {
            self.attach(channel, None, now);
        }
        if needs_message {
            self.send_bytes(channel, body::MIN_BYTES, now);
        }
        if needs_reading || self.channels[channel].ledger.has_calls() {
            return;
        }
        if held && !attached && !self.is_pooled(channel) {
            self.detach(channel);
        } else if suspended && !paused {
            self.suspend(channel, false, STANDING_SUSPENSION, 0, false);
        } else {
            self.finish_chore(channel);
        }
    }

    /// A channel that has a holder is left to deliver unprompted, unless it is suspended for long.
    fn drain(&mut self, channel: ChannelId) {
        let state = &self.channels[channel];
        let too_far = self.now() + self.stage.scenario.limits.patience / 2;
        if state.paused && self.pauses[&channel].ends > too_far {
            self.resume(channel);
        } else if state.ledger.has_unread() {
            if self.is_pooled(channel) {
                // The last commit may have ended as unknown, and its loan with it.
                self.channels[channel].chore = Chore::Inspect;
                self.retry_later(channel, Code::Unread, self.now());
            } else if state.hold.is_none() {
                self.attach(channel, None, self.now());
            }
        } else if self.random.random_bool(self.stage.scenario.read_back.replayed) {
            self.channels[channel].chore = Chore::Replay;
            self.advance(channel);
        } else {
            self.finish_chore(channel);
        }
    }

    fn begin_chore(&mut self, channel: ChannelId, chore: Chore) {
        self.open_chores += 1;
        self.channels[channel].chore = chore;
        self.advance(channel);
    }

    fn finish_chore(&mut self, channel: ChannelId) {
        self.channels[channel].chore = Chore::None;
        self.open_chores -= 1;
        self.chore_window = (self.chore_window + 1).min(MAX_WINDOW);
        self.stage.progress.chores.fetch_add(1, Relaxed);
    }
}
