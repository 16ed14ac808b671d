# 5120. A test of late messages and of where a watch begins

**Found by** an independent test of [4930](4930-a-woken-server-revived-a-deleted-conversation.md), [4931](4931-new-fields-changed-a-fingerprint.md), [4963](4963-a-short-suspension-lost-usage.md) and [4965](4965-a-watch-began-late-and-a-caller-waited.md). It has fixed nothing.
Each case failed in 3 of 3 runs, and passes with `CONTROL=1`.

| Case | Cause | In `12d643ee` |
|---|---|---|
| `a-server-that-blocks-often-refuses-every-message` | Freezes under 4 s apart count as one, so every call is dated to the first. After a restart or a split no leader knows the deletions since then, and each repeat is refused again. Over HTTP, 1,100 deletions by other users did the same. | No |
| `a-failover-between-unequal-clocks-refuses-sends-after-a-deletion` | The send subtracts its whole wait from a new leader's time, which has not advanced as far. Only a second inspect has slack for that. A step of 30 ms is enough. | No |
| `a-blocking-script-s-own-deletion-refuses-its-send` | The next freeze keeps the last one's beginning, but forgets its `deleted`. | No |
| `a-woken-server-s-own-deletion-lets-its-late-message-in` | A deletion that has waited through the freeze too excuses a message that is still in `authorize`. | Yes |
| `a-suspended-machine-s-server-revives-a-deleted-conversation` | Only the monotonic clock tells a freeze. | Yes |
| `a-watch-beside-a-failing-bucket-refuses-sends-and-stops` | Writes wait for a watch's snapshot, which waits for the bucket. With the default timeout they took 9 s in place of 2, and a deletion 8 s. | No |
| `a-watch-with-a-wrong-signal-ends-the-process` | `void events.next()` leaves an error before the first `yield` unhandled. | No |
| `a-woken-server-s-stop-ends-a-new-conversation-s-turn` | A deletion forgets the stops' keys, and only messages say how old they are. | Yes |
| `an-import-overtakes-its-client-s-watch` | Neither an import nor `client.delete` waits for the snapshot. | Yes, where it was not promised |

The two regressions of watches ended when [their cause was undone](5155-a-watch-must-not-hold-up-writes.md).

## What held

- With equal clocks, 40 users deleted and at once sent six messages with ids, from one client and from two. In 42,000 rounds beside kills, pauses, restarts of all nodes and 14 splits, none was refused, lost or out of order.
- Woken servers in Python, TypeScript and Rust refused each late message with 503, and took its repeat. That held after a kill, a restart of all nodes, splits, 9,000 other deletions and a new beginning, and beside a feed. An idle server saw no freeze.
- Of 9,000 sends that raced a deletion, no refused one was stored, and each repeat got in.
- An upgrade and its undoing, node by node, refused nothing in 22,927 rounds. `38686322` exported the same turns and usage.
- Failovers to `38686322` ended no client in 66,863 rounds.
- 180 conversations with four short suspensions each had exact usage, whether they then ended, were stopped or were interrupted. So had 120 beside kills of nodes.
- A2A callers were answered at the timeout while nodes were dead or paused, and waited for a slow agent.
- The blocking client started under gevent in greenlets, in its pool of threads and after a fork.

## A cost

If a server dies while its handler cleans up after a suspension, the next attempt begins 3 s after the resume, however late that is. In `12d643ee` it began at once. This was run once, and has no case.

## The tests of those fixes

The new tests of turns, A2A and gevent passed 20 times on two cores, five at once, on a machine with a load of 80 to 270. Those of turns also passed while their processes were paused at random for up to 2.5 s.
Under repeated pauses of 4.3 s, the tests of a woken server that wait fail at a send that should get in, by the first and third faults above.

## Not tried

Copied skips beyond their tests, and libraries of `38686322` as servers.
