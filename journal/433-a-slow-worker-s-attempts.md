# A living worker's slow reconnects parked its channel

## How it showed

In `slow-reconnect-counts-as-death`, a proxy in front of a worker is away for a second, three times. The broker counted three attempts and parked the channel, although nobody had died.

## The cause

A worker that is not back 0.5 s after its connection has closed is taken for dead, and that verdict was final.

## The fix

A longer wait would slow every takeover. Counting later than lending again would let a poison message kill several more workers meanwhile. So the verdict stays quick, and
the leader remembers its latest 4,096. When such a session opens the shard again, the leader logs `Acquit` for each, which takes the attempt back if the same message is still the first unread one.

The verdicts are only in the leader's memory, so a failover before the worker's return left them counted until [563](563-a-verdict-lost-in-a-failover.md). A parking was not undone until [640](640-a-cut-parked-a-turn.md).

## The tests

`worker_deaths::a_worker_that_is_slow_to_reconnect_has_its_attempts_taken_back`, `a_worker_that_comes_back_takes_no_attempt_from_a_later_message`, and the mutant
`death-of-a-slow-worker-stays-counted`.

## The cost

The log has one more kind of command. A group's attempts can now fall without a commit.
