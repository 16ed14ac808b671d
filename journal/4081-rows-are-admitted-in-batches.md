# Rows are admitted in batches

## The problem

Admitting a send took 1.0 µs. A quarter of that was two misses that nothing fetched ahead, for the binder's map and its name. The rest was spread thin: a `Call` with three counted references, the clock's
bounds worked out three times, the topic found twice, and a CRC of the name to see whether the shard owns it.

## Options

| Option | Verdict |
|---|---|
| One way for all calls, with warming and a remembered time | Not built. By the profile it would have reached about 0.65 µs where the other was expected at 0.35. |
| One way for all calls, on a borrowed form of `Call` | Not built. Rights, quotas, rationing and the audit log all take a `Call`. |
| **A short way for a new send to a bound name, on a leader that is short of nothing** | Chosen. It reached only 0.66 µs, with the decoding, the commits and the first sends. |

A worker decodes up to 48 sends and commits, and gives each shard its share together. Hashes, handles and bindings are each looked up in a short loop, so that their misses overlap. The time and its doubt are asked once. A handle proves that
its name is well formed and the shard's, since it is bound only behind a send that has passed, and a split makes a new leader. Development builds assert that, and that the fingerprint is the long way's.

The short way has no rule of its own that refuses. A retry, a missing predecessor, a large message, an overload, a shortage of room or a missing right sends the call the long way. With access tokens it makes a `Call` after all, and
calls the same `check_rights` and `take_share`.

A node with one worker takes each frame's calls as a batch. Admitting was about 0.7 of its 3.6 µs before that. Its batches are short, and its gain was not measured by itself.

The budget of outcomes looked the subject up twice for each call. While the whole shard uses under a tenth of it, no subject can have reached its share, so it is not looked up.

[Journal 4080](4080-sends-go-to-open-records.md#what-each-step-gains) has the figures.

With access tokens and quotas, `tokens-secure` at 2M a second took 9.02, 9.32 and 9.35 µs before the work of entries 4080 to 4082, and 8.63, 8.38 and 8.60 after. Its p99 was 297, 63 and 62 ms, and then 56, 37 and 48.
Those are alternating runs of 8 s on a machine of their own, with at most 0.13 cores stolen. The later build also had a few commits of other work.
