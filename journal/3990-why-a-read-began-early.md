# 3990. Why a read began early over slow links

## The problem

With round trips of 796 ms and one clock of three 3.9 s ahead, a `read` since a time gave a message that was 3.6 s older ([3975](3975-a-tail-whose-reader-is-away.md), [3985](3985-the-check-of-slices-and-streams.md)).
Both guesses were wrong. It is not `early_dates`, and the clock's error is not the bound. There is none: every read since any later time begins at that message, for as long as the links stay slow.

## The cause

1. A clock goes out. `ROLL_CALL` (500 ms) later, `Walls::count` drops all that was heard before that. A word is dated from the heartbeat that it echoes, so over such links the others' are still too old, and for a moment no majority is heard.
2. A message that is dated then gets `DatedInLeap(time, Lead::UNKNOWN)`. That is right, since the other clocks may have been set too. Both the script and seed 22000001 had one such period in `leap_dates`, 2^40 ms wide.
3. `Leaps::review` takes the period back once most clocks agree. But `Clock::leaps_refuted_since` had two conditions that need never come true:
   - **No doubt about the time.** Over these links the doubt stays at about 350 ms. This failed the script and the seed.
   - **The leader's own clock is not ahead.** With the first condition gone, a sweep over the moment of the send still failed in 1 of 30 runs, also a minute later. Lifting this one mended that.

## The fix

**Most clocks within their bounds refute a leap, but for as much as the doubt can hide.** The leader logs the refutation and, in the same entry, a period that is only as wide as the doubt.
A leader whose own clock is ahead does so too, once only words from after it went out are counted. No format changes. **It has not been applied,** since nobody else had tried to break it, and a mistake here would leave messages out of a read.

```diff
+++ b/crates/cluster/src/clock/mod.rs
@@ -356,6 +356,7 @@ impl Clock {
 
-    /// If most wall clocks agree with the log's `time`, and this node's is not ahead, the time from which every leap ahead has come back.
-    pub fn leaps_refuted_since(&self, time: LogTime, now: Instant) -> Option<LogTime> {
-        let agree = self.walls.are_within && self.leap_millis() <= 0;
-        (agree && self.leapt_to <= time && self.doubt(time, now) == 0).then_some(self.steady_since)
+    /// If most wall clocks are within their bounds, the time from which every leap ahead has come back, but for as much as the
+    /// [doubt](Clock::doubt) about the log's `time` can hide. If this node's is ahead, they must have said so since it went out.
+    pub fn leaps_refuted_since(&self, time: LogTime) -> Option<LogTime> {
+        let agree = self.walls.are_within && (self.leap_millis() <= 0 || self.walls.has_called_roll());
+        (agree && self.leapt_to <= time).then_some(self.steady_since)
     }
+++ b/crates/cluster/src/clock/walls.rs
@@ -184,2 +184,7 @@ impl Walls {
 
+    /// Whether only words count that are from after the last clock went out.
+    pub(super) fn has_called_roll(&self) -> bool {
+        self.all.values().all(|it| it.millis == 0 || it.changed_at <= self.deaf_from)
+    }
+
     /// Whether most members' clocks are heard.
+++ b/crates/shard/src/leader/context/proposals.rs
@@ -122,3 +122,3 @@ impl Proposals {
     #[inline]
-    fn push_together<'a>(&mut self, commands: impl IntoIterator<Item = Command<'a>>, due: Instant) {
+    pub fn push_together<'a>(&mut self, commands: impl IntoIterator<Item = Command<'a>>, due: Instant) {
         let data = &mut self.open(due).data;
+++ b/crates/shard/src/leader/upkeep/leaps.rs
@@ -6,3 +6,3 @@ use runnel_model::channel::Lead;
 use runnel_model::command::Command;
-use runnel_model::ids::TopicId;
+use runnel_model::ids::{LogTime, TopicId};
 use runnel_model::time::Instant;
@@ -76,8 +76,5 @@ impl Leaps {
         if cx.now >= self.may_repeat_at
-            && let Some(since) = cx.view.clock.leaps_refuted_since(time, cx.now)
-            && cx.state.summary.leap_dates.iter().any(|it| it.from >= since || it.is_refuted_at(time))
+            && let Some(since) = cx.view.clock.leaps_refuted_since(time)
         {
-            self.may_repeat_at = cx.now + REPEAT_GAP;
-            cx.proposals.push(Command::ClocksAgree, cx.now);
-            cx.proposals.push(Command::NoLeapSince(since), cx.now);
+            self.refute_dates(since, time, cx);
         }
@@ -85,2 +82,15 @@ impl Leaps {
 
+    /// Takes back the dates of leaps that have come back. Bounds can hide a leap as wide as their doubt, so that much of them stays.
+    fn refute_dates(&mut self, since: LogTime, time: LogTime, cx: &mut LeaderContext) {
+        let doubt = cx.view.clock.doubt(time, cx.now);
+        let dates = cx.state.summary.leap_dates.iter();
+        let refuted = dates.filter(|it| it.from >= since || it.is_refuted_at(time));
+        let is_news = refuted.clone().any(|it| doubt == 0 || it.width > doubt + LEAD_TOLERANCE);
+        let Some(from) = refuted.map(|it| it.from).min().filter(|_| is_news) else { return };
+        self.may_repeat_at = cx.now + REPEAT_GAP;
+        let hidden = (doubt != 0).then_some(Command::DatedInLeap(from, doubt));
+        let commands = [Command::ClocksAgree, Command::NoLeapSince(since)];
+        cx.proposals.push_together(commands.into_iter().chain(hidden), cx.now);
+    }
+
     /// Call before logging a call that has a time of day.
```

Then remove `should_panic` from the two tests named `a_read_since_a_time_begins_at_most_a_round_trip_early_…` in `drift.rs` and `seeds.rs`, the seed's twin with an allowance, and the rows in `README.md` and `docs/known-issues.md`.
The test of the second condition is the same script with 15 s of slow links before the step, and pauses from 0 to 2,250 ms in steps of 250.

| Option | Result |
|---|---|
| A roll call that lasts a round trip | Not built. Old words would vouch for a time of day for longer, and a cut would still leave such a period. |
| Refute in spite of doubt | The script and the seed pass. The sweep fails 1 of 30. |
| **That, and under a leader whose clock is ahead** | Chosen. The sweep fails 0 of 30, for reads from 846 ms to 10 s after the send. |

With round trips of 2 s the sweep still gives the message to some reads, when its send had been held up. Its date was then at most 1.2 s before the time asked for, which is allowed.

## What is not shown

The period that stays is a precaution against leaving a message out. Without it, 30 scripts of leaps of all clocks by 0.6 to 1.4 s, with links that then become slow, left nothing out either. So no test needs it yet.
Nothing was run on real processes, and nobody else has checked the fix.
