# 5499. The rest of the lists, and three rounds of testing

This is the balance of entries 5200 to 5392, from `8c71d176` on.

## Open

The [known issues](../docs/known-issues.md) have 4 losses, 4 leaks, 16 wrong answers and 8 hangs. No crash is known. They had 1, 3, 12 and 6, so **the list has grown.**

| Kind | New rows |
|---|---|
| Loss | Replaced machines acknowledge sends until they are called ([5263](5263-replaced-machines-serve-until-they-are-called.md)). A pipeline's `cat` and a damaged turn's event were known, but had no row or a milder one. All three are older than these changes. |
| Leak | Snapshots that were taken around an erasure, which is older too |
| Wrong answer | Holes between Rust's joined futures and beside Python's short tasks, a read since a time beside distant peers, a refilled shared list, a stream filter's mask in a call, and a history with new ids. **A fix caused one:** a shared queue can bill an AI SDK turn for another's tokens. |
| Hang | A cut-off leader beside a slow follower. A step that a quota keeps out was called "Other". |

Two rows of the kind "Other" are the price of fixes: large messages beside congested links, and a page's pending message at a standby that is behind. Two rows have no test.
Little was done for the older rows of that kind: the returning zone, arrays, a slow new node, a pool's early turn, topics' limits, poison messages and tombstones.

## What was fixed

| Area | Entries | The worst |
|---|---|---|
| Time, consensus and leaders | 5200 to 5208, 5230 | A shard that stopped for good after two restarts; a pool that was lent a held channel; an early read that a judge had hidden |
| Reads, links and quotas | 5211 to 5222 | Imports and catching up over narrow links unseated leaders. Replays that can't be served in time are refused at once. |
| Transfers, backups and slow disks | 5260 to 5270 | A salvage blocked conversations; two builds restored one plan differently; a failed erasure took a living channel |
| Turns and libraries | 5310 to 5331 | A page's late message revived a deleted conversation; a watch began late |
| Adapters | 5360 to 5392 | Masked text reached later prompts; a payment was hidden and made again |

## What was undone

| Fix | What it broke |
|---|---|
| [The waiting room for lookups](5207-the-waiting-room-is-undone.md) | Streams expired and leases lapsed while their calls waited. |
| A step's deadline (5311) | Running tools were cancelled, and ran twice. |
| Blocking a channel for an ended Python task's refusal (5318) | One refusal kept a web server's channel blocked. |
| Renewing a lease in steps (5214) | Living holders lost their leases in a stall. |

## Independent tests

| Round | Tests | Finds | Caused by fixes |
|---|---|---|---|
| Of `8c71d176` | The core, the speed work, the clients, the operator's tools | 4, 3, 15 and 5 | 11, by the fixes and the speed work since `38686322` |
| Of the first fixes | Turns, adapters, the operator's tools, limits, disks | 6, 16, 4, 8 and 3 | 28 |
| Of their mends | Turns, adapters, limits | 5, 9 and 3 | 15 |

**The finds have not run dry,** least of all in the adapters. The first four tests ran for about 50 to 60 minutes, and the others for 20 to 40.
A record of clients' requests on `8c71d176` made 297M checks under about 1,700 faults, and no message was lost, doubled or reordered. Seven of nine later runs passed, and the other two were put down to the rig.
Of the speed work, only the rule on steal had a fault ([5205](5205-steal-stopped-a-rolling-upgrade.md)). Limits on CPU and memory were only simulated for it.

**These have had no independent test:** 5208, 5230, 5330, 5390 to 5392, the last mend of 5260, and the mends of 5261 and 5267. 5230 is shown only in the simulator. Five mends of the adapters have a case, but no test in CI.

**Changed tests.** Second readers found the simulator's judges of [5201](5201-judges-that-excused-too-much.md) to excuse nothing that the guarantees do not. They called three tests slightly weaker, which stay so:
the erasure beside a node that is down, and the backup of snapshots, now both try again on a busy machine, and an A2A case no longer has the default timeout.
Nobody else has read the looser bound on stale turns in `clients.rs`, or the last changes of `turns.test.ts` and of the test of a step's deadline. Two constants were tuned until existing tests passed: a small disk's margin (5213), and what is kept for an absent follower (5221).

**Proofs.** Second readers accepted 5202 but for its fourth row, 5261 where the backup comes first, 5263 for cuts, and 5310 without a proviso. They did **not** accept 5268 as a proof, nor two parts of 5270. Nobody else has read 5315 to 5317, 5378, 5379 or 5381.

## Other checks

- All 900 nightly cases ran on `8c71d176`, with 18 shards where a case names no number. Two failed, and both were the cases' own faults, which are mended. `array-amplification` passed by chance. After these changes **only 50 new or changed cases ran,** and no mutant or fuzzer. Two of those are of open bugs that show only now and then, and are now listed so.
- About 16,000 fresh seeds ran on several commits, and seven failed. They are in 5200, 5201, 5204, 5206 and 5260, but for 68000001560110. That had the symptom of the last, and passes since its fix, but was not traced.
- [The dependencies](5203-the-dependencies-and-their-advisories.md) have no known vulnerability that Runnel can reach.
- The manual has grown by 10 KB, to 495, and by 33 since `38686322`. It was meant not to grow.

## What the fixes cost

`8c71d176` against `674e5bf0`, which still had the waiting room, in turns on a machine of their own with 32 cores. Each run measured 30 s, the host took 0.02 cores at most, and no send failed.

| | Before | After |
|---|---|---|
| `tokens` at 2M: the worst window's p99, ms | 20.1, 24.2, 20.2 | 20.5, 20.6, 23.0 |
| Its CPU for a message, µs | 7.59, 7.17, 7.08 | 7.63, 7.58, 7.58 |
| `dense`: the worst window's p99, ms | 11.2, 7.7, 7.9 | 7.7, 8.4, 8.0 |
| Its CPU for a message, µs | 102, 94, 97 | 98, 98, 96 |

So the waits are the same, and tokens may take up to 6% more CPU. The final commit was not measured.

## What the contract still lacks

| Subject | Not true today |
|---|---|
| Limits | A failover and other users still wait behind slow lookups. The 3 s of an overload hold only in a model. The random mixes ran with one seed, and their holds did not reach their limit. |
| Erasure and restores | `cluster erase` can miss snapshots, replaced machines stop late or never, and a salvage from a sender that was short of room can block channels. |
| Removals and the standby | A server of `38686322` drops a dead remover's work, a subject far over its quota can't trim, and tombstones count against `max_channels`. |
| Adapters | Contexts, remote graphs, the AI SDK's classes and LangGraph's `recursion_limit` can come back changed. Usage lacks models without telemetry. An edit in OpenAI's `on_llm_end` seems to be ignored. |
| The order of calls | An unawaited `turns.read` has no place, joined futures can leave a hole, and a step can outlast its deadline. |
