# 5207. The waiting room for lookups is undone

[5210](5210-calls-wait-outside-the-log.md) had calls wait outside the log while lookups were slow. It ended a failover's wait of a minute, and a burst's hold on other users. Two independent tests then found what it broke, each in two runs or more, with a passing control.

| Case | What happened behind the same client's burst of attaches |
|---|---|
| `a-stream-ends-while-its-appends-wait-behind-attaches` | **A loss.** A stream that got a send every second expired by its `ttl`. Every send was ok, and its beginning was gone. |
| `a-lease-s-timely-commit-lapses-behind-attaches` | A commit that reached the leader in time got `HOLD_LOST`, and the job was done again. |
| `a-full-waiting-line-refuses-a-holder-s-commits` | Large sends filled the line, and commits were refused. |
| `a-commit-behind-attaches-loses-its-hold-in-a-failover` | A pool took a connected holder's channel. That was mended in [5222](5222-three-faults-of-waiting.md). |
| `a-lease-s-follow-overtakes-its-client-s-calls` | Another mend of 5222 let a follow see a deleted message. |

**The cause** is one. A call in the log has the time of its arrival, however late it is applied. A call outside has the time at which it gets in, and other entries carry the log's time on meanwhile.

| Option | Verdict |
|---|---|
| Spare each thing that time decides | Two of five mends of that kind had been made, and one broke the order of calls. |
| No entry's time passes the arrival of the oldest waiting call | It covers all of them, but one client's burst then stops every suspension and expiry of its shard. Not built. |
| Refuse attaches once a line is a second long | No library repeats an attach. Not built. |
| **Undo it** | Chosen, since a loss is worse than the two waits. |

The design is `48583618`, with `5c5f83fa` and `8be6e984`. The charged repeat of [5215](5215-a-repeat-was-charged-while-its-record-loaded.md) relied on it, and is open again. The five cases stay, and must pass.
