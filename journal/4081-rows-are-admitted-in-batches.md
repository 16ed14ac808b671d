# Rows are admitted in batches

## The problem

Admitting a send took 1.0 µs. A quarter of that was two misses that nothing fetched ahead, for the binder's map and its name. The rest was spread thin: a `Call` with three counted references, the clock's
bounds worked out three times, the topic found twice, and a CRC of the name to see whether the shard owns it.

## Options

| Option | Verdict |
|---|---|
| One way for all calls, with warming and a remembered time | Not built. By the profile it would have reached about 0.65 µs where the other was expected at 0.35. |
| One way for all calls, on a borrowed form of `Call` | Not built. Rights, quotas, rationing and the audit log all take a `Call`. |
| **A short way for a new send to a bound name, on a leader that is short of nothing** | Chosen. It reached 0.66 µs, with the decoding, the commits and the first sends, so my expectation was wrong, and the first option would probably have stayed above that too. |

A worker decodes up to 48 sends and commits, and gives each shard its share together. Hashes, handles and bindings are each looked up in a short loop, so that their misses overlap. The time and its doubt are asked once. A handle proves that
its name is well formed and the shard's, since it is bound only behind a send that has passed, and a split makes a new leader. Development builds assert that, and that the fingerprint is the long way's.

The short way has no rule of its own that refuses. A retry, a missing predecessor, a large message, an overload, a shortage of room or a missing right sends the call the long way. With access tokens it makes a `Call` after all, and
calls the same `check_rights` and `take_share`. A node with one worker does not use it.

The budget of outcomes looked the subject up twice for each call. While the whole shard uses under a tenth of it, no subject can have reached its share, so it is not looked up.

[Journal 4080](4080-sends-go-to-open-records.md#what-each-step-gains) has the figures.
