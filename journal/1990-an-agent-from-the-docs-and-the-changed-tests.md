# An agent from the docs alone, and a check of the changed tests

**The problem.** Authors cannot tell whether their docs suffice, or whether a test that they changed is still as strict. Both were checked by someone who wrote none of the code.

## The agent

It was built from `docs/turns-frameworks.md` and the pages that it links, with the OpenAI Agents SDK 0.32 and a local stand-in for the model. It has 20 lines, mostly the page's own, and no second database. It worked on the first run.
Two servers ran on three nodes. The refund took 2 s and the answer 3 s. Each case ran once, through the HTTP routes. The browser's page was not tried.

| Fault | Runs of the refund | Calls of the model |
|---|---|---|
| One server killed and the other sent SIGTERM, while the turn waits | 1 | 2 |
| SIGTERM during the refund | 1 | 2 |
| SIGTERM during the answer | 1 | 2 |
| SIGKILL during the answer | 1 | 3 |
| SIGKILL during the refund | 2, with the same key | 2 |
| None, and the refund is declined | 0 | 2 |

Every turn completed with exactly the model's text. The page lacked four things, and now has them: where a reply's `name` comes from, `$RUNNEL_SERVERS`, models that have only Chat Completions, and plain words for a tool that runs twice.

## The tests that changed since `f9d16e46`

The diff was read. Ports to new types, limits and formats keep their assertions. These needed a judgment:

- **Seed 12000009: the proposed replacement was refused.** The old test is wrong about one message, which was stamped while round trips took 1,360 ms ([683](683-what-slow-links-cannot-tell.md)).
  But the replacement raised the tolerance of every rule about time from 400 to 1,360 ms, for the whole run. Its second run, with shorter delays, has milder faults and cannot make up for that. To be as strict, it may excuse only that stamp.
- **The audit of suspensions** lets a later `wake` end a holder's suspension, which is what `wake` is for. Older seeds make none.
- **Replicas' records are compared without dead extents.** Runs without a bucket have none.
- **A benchmark's split no longer blocks, and its probes retry their attach.** A split that never ends leaves the cluster unready, and a probe that never attaches counts as no service.
- **A rebuild from two senders has waves of 30 shards, where it had 16.** The test is still exact, but an interruption now loses up to half of that rebuild.
- **The tests of the docs pass over commands with `--bucket` and requests to port 7500.** Both are new, and are not run as they are written.
- **The new test of a split without a majority had its load lowered after it failed,** with 32 tests on two cores. The nodes got 0.04 cores, and no promise was broken. Its faults and assertions are the same, and it tests the order of the benchmark's faults. It says nothing about such a split under load.
