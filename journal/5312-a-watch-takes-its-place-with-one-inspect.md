# 5312. A watch takes its place with one inspect

**Problem.** `turns.watch` opened at its first wait, so its client's later send could be in the snapshot, and get no event. Keeping changes behind the snapshot made them wait for a failing bucket, and [was undone](5155-a-watch-must-not-hold-up-writes.md).

**The design** is the third option of that entry. The call makes one inspect, which has its place in [the client's order](4690-a-query-saw-its-client-s-later-calls.md) and never needs the bucket. The snapshot is loaded only up to the end that it has found, and all later records come as events.
So a send, a stop or an import waits for one round trip to its own shard at most.

A deletion or a trim would take what has yet to be loaded, so these alone wait for the load. The core does that, and so covers `client.delete` too. They wait for half a timeout at most, and not at all if any record is in the bucket.
If one gets ahead, the watch begins with the snapshot that would have followed it, so no event is missing even then.

**A trap.** In TypeScript, `for await` reads an iterator's `next` once. The first draft replaced that method for one call, and would have given the snapshot for ever.

**Costs.** A watch that is never read now loads its snapshot, and keeps it until it is closed. A program that calls `watch`, sends, and expects its message in the snapshot gets it as an event. Two tests did that.

**Still open.** `turns.read` has no place. It could take one in the same way, but then each page of history would delay its server's next write. That was not tried.

**Tests.** `test_a_watch_begins_where_it_is_called`, `test_no_later_call_overtakes_a_watch_of_a_long_conversation`, their like in TypeScript, and the case `an-import-overtakes-its-client-s-watch`. Both cases of 5155 pass.
