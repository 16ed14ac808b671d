# An attack on racing stops and loads

This tested commit 38b86a58, the fixes of journal 844 and 845, with three nodes as processes, built at commit 561a22d1. Each find's entry says whether it has been fixed.

| Find | Before those fixes | At d143c8d |
|---|---|---|
| [A distant stop ends no turn](835-a-distant-stop-ends-no-turn.md), which 845 admits | The same | It ended one. |
| [Two sessions under one key are mixed](836-two-sessions-under-one-key.md), which 844 admits | Not tried | Not tried |
| [Stops that race after a skip end too few turns](837-racing-stops-after-a-skip.md) | They did without a skip too. | Each ended one. |
| [A late `load` makes a store refuse a new session](838-a-late-load-refuses-a-new-session.md) | The same | It was accepted. |

## What held

- In 24 conversations with live workers, six stops raced, in Python or TypeScript, with or without a flood. The oldest turn was running, postponed or parked, and in eight it had been skipped.
  Every stop returned within about 0.5 s, and the next turn always started. Behind a postponed turn, each stop ended its own turn, except as in 837.
- Stops that race for a running or parked turn may all be for that turn. It is the oldest unfinished one until a worker records its `end`, as [the guide](../docs/build/turns.md) says.
- 1,228 Claude sessions were deleted while their store loaded them in three loops. In 614 the old session went on, with and without messages, and none of its messages was accepted.
  In the others a new session began, and 30 of those met a refusal, as in 838.

The Claude store was called directly, without the SDK. No node failed in these runs.

## Changed tests

The commit adds three tests and changes none. It takes two cases off the expected failures, which is stricter.
