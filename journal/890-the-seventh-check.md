# The seventh check of the promises

**The problem.** The newer column of [the list](../tests/audit/PROMISES.md) described 38b86a5. The failure of [732](732-the-check-after-the-last-fixes.md) was unresolved, and the last check had left out B16 and C35.

**The choice.** The runs used a release build of aaa8069, on 32 shared cores at a load of 40 to 115. No run under random faults lost, repeated or reordered a message. Two bugs were found, and one wrong test.

## The runs

| Run | Seeds | Result |
|---|---|---|
| `audit/promises`, without `members` | `SEED=890100` | 30 held. `overlapping-losing` and `audit-secured` failed, as told below. |
| The act `members`, all its steps in three runs, to need less memory | 890101, 890141, 890142 | Held |
| `exact-model`, with the first five mixes of faults of [731](731-the-sixth-check.md) | 890201 to 890205 | Held, with 539,000 outcomes and 525 faults. With `PLANT=1` (890206) it failed, as it must. |
| `compat/test` | | Held |
| The 18 open cases | | 15 showed their bugs. `log-only-limit`, `log-only-full-of-sends` and `since-rounds-up` passed by chance. |
| 41 cases of fixed bugs, with all that are newer than 38b86a5 | | Held |
| `idle` at 0.001 and 0.1, `churn` at 0.1 and `restart` at 0.05, with 3 nodes and 30 agents | 890302 to 890305 | No violation |

## The failure of 732 is the system's

The guarantees say that a holder which reconnects within 3 s keeps its channel. In the record, the client dropped its connections 1.2 s into a wait of 7.5 s, while its shard lacked witnesses and kept its leader.
Its client redials within 50 ms. But a leader answers an `Open` only after its log has moved, and `Bindings::away_for` counts that wait as absence. So the channel was offered as soon as the attach had been applied.

`stall-displaces-a-holder` stalls the log with two slow disks. A holder that was back after 30 ms lost its channel in 4 of 4 tries, two with a standing hold and two with the attach in the log.
It kept the channel with only the stall, with only the reconnect, and when the leader stepped down. The checker's rule is unchanged.

## Write load makes messages' times early

`CREEP=-8 SEED=890124 reproductions/run overlapping-faults` found 210 messages whose times were 400 to 450 ms before their sends. The seed failed again, and also with right clocks.
One node was cut off, and one way between the others took 200 ms. Sends there took over a second, and one leader's times fell behind by an eighth of a second each second.

By reading, beats wait behind entries on the same connection. A late reading still counts as a vote, so calls go on, but it is too early to raise the earliest bound. This is the mechanism of
[683](683-what-slow-links-cannot-tell.md), except that the delay is the node's own queue, and the network is well within 600 ms.

In `load-makes-times-early`, all nodes are up and round trips take 200 ms. Beside 900 writers of 60 kB, times were 0.54, 0.51, 0.42 and 0.11 s early in four runs, and reads since a time left those messages out.
Without the writers they were at most 0.03 s early. With round trips of 100 and 400 ms, the error stayed under 0.4 s.

## A test that did not listen

`audit-secured` (890106) failed "a flood displaces itself", which needs one caller of the flood to hear `OVERLOADED`. The starved audit filled the node's lobby only 12.4 s into a flood of 10 s.
The node's log shows that it refused callers then. But those that connected after the deadline did not listen at all.

They now listen for the whole 3 s, so the flood lasts a little longer, and the rule is the same. With that change the seed held. With `--max-unauthenticated` raised to 4,096, the rule failed, as it must.
Somebody else has yet to review the change.

## Scale

B16 last ran at b01cabf. It now ran on 8 cores, with disks in memory, at 4,150 messages a second and without the idle channels:

```sh
runnel bench scenarios/tidewell-failover.toml --seed 890301 --set classes.idle.channels=1000 --set classes.hot.activities.messages.per_s=300 \
  --set classes.talking.activities.messages.per_s=2615 --set classes.talking.activities.take_overs.per_s=25 --set classes.talking.activities.moves.per_s=25
```

Its 40 nodes carried 1,206,450 channels for 300 agent servers, with 400 births and 402 deaths a second. No send failed and nothing was violated. The longest stall was 2.4 s, after the kill.
The cores were shared, so the waits say little of the broker.

C35 cannot be checked on this machine. Its 600,000 messages a second need 47 cores for the nodes alone.

## Bugs that others found

Eighteen cases were written separately against the same commit, and each showed its bug here too.

| Row | What happens |
|---|---|
| B2, D29, D36 | Two nodes start once on empty folders. Their intact disks are then discarded, and half of the messages are lost. |
| B2, D37 | A stray file among the index's tables costs a restored backup every message. |
| B1, C1, D28, D37 | After a salvage, a shard with a damaged message stays at one copy. |
| D37 | One vouch does not release a node that had excused a witness. |
| D15, D37 | A clock that was wrong before a restore stops the restored node. |
| D6, D40 | A worker with an old offer displaces a holder that has been away for a moment. |
| D40 | `Pool.run` takes a channel from a named holder, when a handler raises after letting go. |
| D39, B9, C23 | A steady backlog of rising names starves a failed job. |
| D39 | A sole worker that is often replaced is always lent the same channels. |
| D10 | A hold over HTTP lapses while its holder is reading. |
| D12 | After `history` is made longer, a message stays for 1.4 times that. |
| C29 | After a group is added, the oldest unread message's age is far too low. |
| C31 | A reader that awaits a stream's creation waits in a deleted topic. |
| D56 | Stopping a postponed turn runs the next turn's handler twice. |
| D60 | A stop after an interrupt ends no turn. |
| None | After a failover a pool lends the newest jobs first. An empty `Stream-Seq` is ignored. Two commands end with misleading statuses. |

## The verdicts

| Verdict | Rows | Which |
|---|---|---|
| Held | 75 | B16 to B19 only at the sizes above |
| Broken | 52 | B1, B2, B8, B9, B14, B15, C1, C3, C4, C23, C25, C27, C28, C29, C31, C33, C37, C38, C39, D1, D6, D10, D12, D14, D15, D16, D17, D19, D20, D21, D23, D25, D28, D29, D30, D31, D33, D36, D37, D39, D40, D45, D46, D50, D56, D57, D58, D60, D61, D62, D63, D64 |
| Not checked | 1 | C35 |

A row that a known issue of aaa8069 contradicts counts as broken. B1, C1, C23, C29, D6, D40 and D50 are newly broken, D50 only by [932](932-a-problem-event-had-no-id.md).
C31, D36, D37, D60 and D63 named bugs that had been fixed, and are still broken by others. Changes after aaa8069 have not been through this check.
