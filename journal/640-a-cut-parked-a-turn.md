# A cut during a last attempt parked the turn for good

[751](751-a-parking-that-ended-by-itself.md) has since replaced this fix.

**How it showed.** A turn had lost three servers, and the fourth was cut off for 5 s. The turn was parked, and stayed so when the server was back. The same followed a slow reconnect in any pool.
A failure of the network must never count.

**Cause.** Since [560](560-a-message-that-froze-the-fleet.md) a cut counts until the server shows that it is alive, and an acquittal left a parked channel alone.

**Fix.** An acquittal ends a parking that a death has caused. A death parks only when it is one too many, so with any death taken back the channel would not have been parked.

This bends the contract, which parks a channel after `max_attempts` "until an operator resumes it or skips the message" (C24 in [the list](../tests/audit/PROMISES.md)). The channel turns out not to have had that many attempts,
but a client can see it parked, and then not parked, with no operator. The other way is to back off, and to park only once the death is confirmed. That has not been built. A frozen server confirms nothing, so
it needs a timer, which delays every real parking and still lets a longer cut park for good. `a_channel_that_was_seen_parked_stays_so_until_an_operator_acts` is expected to fail.

An operator's suspension is untouched, and after a `skip` or a `resume` there is nothing to take back ([642](642-a-stale-verdict-outlasted-a-resume.md)).
A parking by `fail` stays, since its caller has been told of it.

560 rejected this because servers that wake would set a poison message loose. [631](631-a-woken-server-took-its-freeze-back.md) and [641](641-an-open-left-before-the-freeze-was-noticed.md) prevent that.

**Tests.** `worker_deaths::a_cut_during_a_last_attempt_leaves_nothing_parked`, for cuts of 4.3, 10 and 70 s, and `a_holder_gets_the_message_when_a_slow_worker_s_return_ends_its_parking`, with the mutants `acquittal-ends-no-parking` and `acquittal-wakes-no-holder`.
`a_cut_during_a_last_attempt_parks_nothing` is no longer expected to fail. The simulator's model has the new rule.

**Cost.** `Acquit` does more, in version 4 of the formats. During the cut, watchers see `parked`, because the leader cannot yet tell it from a freeze. A server that is away for longer than its session lasts, 10 minutes, takes nothing back.
