# 1381. The console knows turns, and no view holds up its news

**The problem.** In Chromium, on a cluster that ran turns, the console's search chose the largest topic, which was `turns.output`. Suspending its only result said "Suspended.", and the
conversation went on. Healthy turns were "Behind". A search that no shard had answered said "No channel found". A read ends at 1 MiB, so a page of large messages showed the wrong ones.
A frozen node stayed "Healthy" for 16 s, which was the request's timeout. No test had run the console against turns.

| Question | Chosen | Instead of, and why not |
|---|---|---|
| Which topics have turns | `holds_turns` and the suffix `.output`, for the group `default` only | The suffix alone would hide a queue of that name. A rule for the whole topic would hide another group's real lag. |
| A turn that has a worker | Listed after 10 minutes, as "Answering" | A worker keeps its loan alive for a handler that hangs, so never listing it would hide the conversation that is most stuck. The 10 minutes are a guess. |
| Suspending an output | Refused, with a link to the conversation | Suspending the conversation in its place would act on a channel that the operator has not named. |
| Where a search looks | All topics: the whole name in each first, and then the prefix in those that are not surely empty | Trusting any count of 0 would miss the channels of a silent node. Walking empty topics too costs 60 calls each for `default` and `streams`, which a cluster of turns seldom uses. |
| Keeping results current | Five rows a second are inspected, and the walk is repeated only to find new ones | See below. |
| Large messages | The page reads what it lacks, newest first, and keeps it | Gathering on the node takes up to 20 paced reads in one request, and again for each new message. |
| A frozen node | A warning after 2.5 s, while the request goes on | A short timeout would never let a large picture through a slow link. |
| Links to other consoles | `NodeStatus.http_address` | The page's own port on each node's host is wrong for `runnel dev`. The cluster's description would need a write whenever a flag changes. |

**What failed.** The first search kept its rows current by walking again, after a rest as long as the walk. I had expected a walk to take a second or two. With 60 shards on a busy machine it took
2.4 to 3.6 s for each topic, because the console rests 25 times as long as each call takes. In the test, a deleted channel was still listed after 60 s. That version was never committed.

**Figures.** These are from one run of a development build, with three nodes and Chromium on three cores of a machine whose load was over 100. The old build was not timed again.

| | Took |
|---|---|
| From freezing the page's node to the warning | 2.6, 2.8 and 3.1 s |
| From freezing another node to "Degraded" | 3.7 s |
| A prefix in three topics of 60 shards, before empty ones were passed over | 2.4 s to the conversation, and 8.4 s to the end |
| A page of 20 messages of 1 MB | 1.4 s to the newest, and 3.3 s to all |

**What stays.** A prefix costs a call for each shard and topic, so choose the topic where there are many. The metrics do not know outputs, so one that a crash has left can set off
`RunnelUnreadTooLong` until a sweep commits it.
