# Leaders are placed by weight

**Problem.** Placement counted leaders. Forty nodes that had grown from three took 0.63 to 1.43 of the mean of an even load, and up to 1.53 without a zone,
because 60 shards split into 160 have two widths. A shard with 30% more of the channels caused no handover at all, and its node failed hundreds of thousands of sends.

## Where the load is remembered

| Option | Verdict |
|---|---|
| Each node gives shards away by its waits, or by rates over 0.4 s | Two earlier trials. The first doubled the failed sends, and the second made 15 handovers in an even overload. |
| A second rule in the controller, beside the count | Not built. The count would hand other shards straight back to the relieved node. |
| One rule, by rates that the controller has in memory | Not built. A new controller, or an idle night, would undo the placement, and noise would reach the rule in every review. |
| **One rule, by a weight that is in the description** | Placement stays a function of the description. All patience lies in one place: when a weight is written. |

A weight is a shard's width times its heat, which is its calls for each hash as a percentage of the median. Heat is relative, so the day's rise and fall changes nothing,
and a child simply inherits it. Against the mean, one hot shard would have made all others cold, and each would have been rewritten.

## When heat is written

- Nine of ten samples, a second apart, differ by a quarter from the record. The tenth is for a stall or a handover. A burst of 8 s or more can touch nine samples.
- A trial of the rule with the new heats takes a tenth off a node that has over 1.15 times the mean. A lone busy channel therefore moves nothing.
- Each record doubles the window, up to 320 s. All seats keep the samples and see the record, so a failover keeps the patience. A restarted seat starts at 20 s.

An overloaded node applies fewer calls than it is offered, so its shards look cold, and a rule by rates alone would give it more. So a busy node whose input waits for 25 ms takes nothing.
Nor does a reluctant one, or one that leads in its place.

## The rule

It is the old search for a chain of handovers, with weights for counts. A chain must leave every node that it raises half a typical shard below what the first node had.

- My first margin was three quarters of a shard. It left out the third of the three handovers that the hot shard needs.
- I first recorded the second lowest sample. On real nodes that also left out the third handover, since an overloaded shard's samples scatter downwards. It is now the median, but at most a quarter above that sample.
- The search used to skip what a busier node had reached in vain. With weights, a node whose hot shard fits nowhere would have hidden its neighbours.

## Growth

Weights alone would not do. With 80 shards of two units and 80 of one, the mean is 6 and a node with 7 has 1.17, and followers' work and disks stay as uneven as before.
Growth now splits every shard that is too wide, which gives 240 equal ones. The price is up to eight shards for each node in place of four.

The same search, one place further back in each row, orders successors for the loss of a zone. It overrides the even sharing of one leader's shards where the two disagree.
These are the busiest node's shares of the hashes, from `load_tests::table`:

| Nodes, grown from 3 | Shards | All zones | Without the worst zone | Without the worst node, of the former mean |
|---|---|---|---|---|
| 12 | 60 | 1.00 | 1.07 | 1.60 |
| 30 | 120 | 1.00 | 1.17 | 1.50 |
| 40 | 240 | 1.00 | 1.08 | 1.50 |
| 47 | 240 | 1.18 | 1.07 | 1.57 |
| 59 | 240 | 1.23 | 1.17 | 1.48 |
| 100 | 480 | 1.04 | 1.12 | 1.46 |
| 200 | 960 | 1.04 | 1.12 | 1.67 |

Where shards do not divide by nodes, one more than four or five is over 1.15. Only more shards would mend that. A review of 200 nodes at rest takes 5 to 7 ms in a development build.

## Measured

These are development builds and one run each, with nodes of one core and folders in memory.

Forty real nodes that had grown from three had 240 shards, of which each led 6. Over 8 s they took 0.79 to 1.15 of the mean, where it had been 0.63 to 1.43.
Without the zone of 14, each led 9 or 10, and took 0.76 to 1.18, where it had been 0.67 to 1.53. By hashes those are 1.00 and 1.08.
I take the rest for the scatter of some 3,000 sends a node, but did not prove that.

Three nodes were offered 440,000 messages a second with the hot shard, while the host took 0.01 cores. That is about all that this build can carry when it is even.

| | By counts | By weight, with the second lowest sample |
|---|---|---|
| Handovers by load | 0 | 2 |
| Failed sends in seconds 8 to 14 | 182,099 | 104,897 |

With the median, `tokens-hot-shard` at a tenth of its rate made one record and three handovers. It has not been run at its full rate.
