# The audit of narrow moments

## A refused connection: the rule was wrong

One run of `audit/run --act members --nodes 6` broke "no node finds fault with a correct client": node 5 ended a connection for
`--handshake-time`. The run was not repeated. Its records say, in seconds from a common origin:

| | |
|---|---|
| 3.24 to 3.83 | One client records nothing, and then reattaches in 34 shards, as after dropping all its connections. |
| 3.60 | The command that isolates node 5 is begun. The node's last answer is read at 3.65. |
| 3.65 to 3.73 | The recorder, on a machine with a load average of 200, records nothing. |
| 3.68 | Node 5 accepts the connection, if it counted 3 s. |
| 5.95 | The filter is gone. |
| 6.68 | Node 5 refuses, and the client reads that at 6.70. |

So the filter fell between TCP's handshake and `Hello`. TCP tries again after about 0.2, 0.6, 1.4 and 3 s: the third try met the filter, and the
fourth was too late. [Security](../docs/operate/overload.md#limits-on-connections) promises just this refusal. The record named neither the
client nor the packets, so this is an inference. A filter set at that point on purpose, for 2.27 s, gave the same `fatal` twice in two tries; one of 1.2 s gave none.

| The new rule could excuse | But |
|---|---|
| Every such refusal | A node that ignores a `Hello` would pass. |
| Those during a fault | So would one that is paused with the `Hello` in its socket, and looks at its timer first. |
| **Those whose `Hello` was written into a recorded filter, and of which TCP had no byte acknowledged after 3 s** | Chosen. |

Eight plants each change one of these facts, and are rejected. The old record lacks the facts, and could not be judged again.

## A loan's deadline

The client now sends `elapsed`, and a `reattach` no longer excuses a whole deadline. That alone would have found nothing: members overran only
deadlines of 1 and 2 s, which a failover seldom falls within. Now some overrun 8 s too. A commit that reaches a new leader before the `reattach` is
not judged, since the documents count it as made.

## Do the new rules find anything?

Each was run against a binary from before its fix.

| Promise | Before | Found |
|---|---|---|
| A deadline runs on | 662abb2, `--act faults --nodes 3 --seed 2` | **Yes:** 2 of 8 late calls were ok |
| A second newcomer waits; a node that has had `--join` needs it | 662abb2 | **Yes,** both |
| Emptied founders found no second cluster | 0467fd9, with no `--join` given | **Yes** |
| A zone can be lost at any step of a move | 0467fd9, the four new steps | **Yes:** both losses caught a shard with four voters, and 38 of 1,256 sends waited over 4 s |
| A disk is emptied and rolled back while witnesses change | the same run | No. The witnesses changed and the old disk was found. The case that was fixed needs particular messages between nodes to be lost, and the audit can only cut whole links. |
| Two copies of removed nodes serve nobody | the same run | No. Their witnesses were cut off, so they waited. |

The last two show that the ordinary case holds with real processes, and say nothing about the fixes.

That run's logs also had a false alarm. A node whose greeting to a peer was delayed by a cut logged that the peer "speaks version 1" and should be upgraded.

## After the fixes

`audit/run --act members --nodes 6` at **4ee8ab2**, made once, on a busy machine: **no promise was broken.** It had 40 faults and steps, 962,040 sends and
84,069 loans, and caught 63 of 63 plants. Three shards lost a zone while they had four voters, and none of 1,204 sends was late. All 26 late
calls to a later leader or connection were refused. No `Hello` was lost.

The fix for witnesses that have forgotten came later. At **33f8e84** only `--step restore_two_removed --step wipe_and_roll_back` was run, with founding. It held,
with 200,518 sends and 56 of 56 plants. The whole act was not run there, and `salvage`, `secured` and `faults` not with these rules on any fixed binary.
