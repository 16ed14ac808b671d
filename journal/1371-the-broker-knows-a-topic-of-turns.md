# 1371. The broker knows a topic of turns

**The problem.** `runnel topic set turns --history 1s` was accepted, and made every older conversation unreadable for good. The runbook for a full disk and `cluster status` both recommended such a command.
The libraries checked the setting only when they started, which is too late.

| Option, not measured | Verdict |
|---|---|
| The command line checks | The libraries' `set_topic` would still destroy the data. |
| The broker infers it from a topic `NAME.output` | It needs no new field and protects old topics at once, but it guesses: `jobs` and `jobs.output` need not be turns. |
| A flag that only `admin` sets | The guide tells servers to run without `admin`, so existing topics would never get it. |
| **A flag, `holds_turns`, that a consumer of the whole topic may also turn on** | Chosen. Every server that answers turns has that right. |

The right gives a consumer little that is new. The flag can be set only where `history` is never already, a consumer can keep messages by not committing them, and `admin` turns it off.
The exception applies only while the flag is off, since every node hears of every change. The flag also refuses the removal of the group `default`, without which waiting messages expire.
A short `idle` stays allowed: it deletes conversations whole, and is the way to free room.

Marking needs every shard, as any change of a topic does. If it fails, `Turns.open` logs that and goes on, so that an outage does not keep servers from starting.

**What stays.** The adapters share the topic `streams` with other streams, so a short `history` there is still accepted. They refuse to load what has lost its start.
