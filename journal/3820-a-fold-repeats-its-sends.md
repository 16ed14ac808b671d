# A fold repeats its sends

## The problem

A streaming channel's record lies in a dozen lines of the cache, and each send touched most of them, on three replicas. A prototype put a
128-byte `Stream` in front of the record, and folded it in later. Its replicas diverged: they fold at different moments, and
`Backlog::push` joins parts by size, so one push of five messages leaves other parts than five pushes.

## Options

1. **A new rule for the backlog,** by which a message joins the newest part if that is of the same second. This was the plan. It was not built.
   It needs a command to switch it on and a new format, and old logs need the old rule for ever. It also makes limits less exact: after
   messages of 1 MB, 10 B and 10 B in one second and a commit of the first, the backlog would say 667 kB where it now says 20 B.
2. **Keep each message's size and time in the stream, and have the fold call `Record::push` for each.** A record already hands its locations over
   at every eighth message. Seven messages take 13 bytes each, and fit into 128 bytes with all that decides whether the next may join.

The second was chosen. No rule and no format changes, so it serves plain sends too. Runs and checkpoints stay as they are, and unsaved locations
need no new index. Its price is a fold at every eighth message, where the prototype folded only at commits and checkpoints.

A stream refuses nothing. It is opened after a send or a commit, with the room that the limits leave and the time until which the record is
settled. Any doubt goes the long way, through `State::send`. Whatever changes topics, sessions, the clock or the generation closes all streams.
A leader delivers without the record if every group is open and has its hold, and no pool covers the topic. Otherwise it copies the record for
each message, which `continue_stream` did not have to. That cost has not been measured.

## How it was checked

- `channel::stream` and `state::rows_tests` compare random folds, checkpoints and restarts with plain sends.
- 143 of 153 seeds left the same trace as before. The other ten passed, but took another course or counted otherwise. The likely cause is that
  the table now counts 128 bytes more for a decoded record, which moves evictions. That was not confirmed.

## What it gains

`cargo run --release -p runnel-shard --example follower` times a follower's work for one send. The machine had a load of 60 to 100 on 32 cores,
and the runs had 8 cores to themselves, but not the caches. Steal was not recorded. These are nanoseconds, in alternating runs without LTO.

| | With huge pages | Without |
|---|---|---|
| Before | 414, 398, 306 | 384, 432 |
| Streams | 383, 424, 317 | 400, 488 |

**By itself it gains nothing that these runs can show,** and in those of journal 3822 it lost 5%. I had expected a gain of a third. A plain send still finds its slot by name and goes through that to its stream,
and sessions took about as much time as records. It can pay only with [rows](3822-rows.md), which go to the stream directly.
