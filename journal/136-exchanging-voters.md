# Exchanging voters in one step

**The problem.** A move from C to D in one zone passed through four voters, A, B, C and D. If that zone was lost just then, two of four
were left, and the shard stopped until it came back. We knew from reading the code ([096](096-bugs-in-changes-of-members.md#not-mended)).
No seed had shown it. The scripts in `crates/sim/tests/simulation/zones.rs` lose each zone at each step of a move, and one failed at the third step.

This was settled by argument and then by simulation: the options differ in what they survive.

| Option | Why not, or why |
|---|---|
| Remove C, then promote D | Two voters for a moment. Either other zone's loss stops the shard, and one lost disk stops it for good. |
| Swap them in one entry | A and C are a majority of the old, B and D of the new: two leaders. |
| Go by way of a fourth zone | Most clusters have three. |
| **Joint consensus** | A and B are a majority of both. Any three of the four still are too, so nothing that worked before stops. It takes as many entries. |

`Exchange` names the learners that are coming and the voters that are going. The summary keeps both lists, so a restart, a checkpoint and
a transfer all know of it. The lease, a node that is stopping and the salvage count majorities by themselves, and now count both.

## How it ends

No other member can change meanwhile, so an exchange must end whatever goes wrong. The `raft` crate knows only the way forward, and can
take it unasked. That would drop a good C for a D that has just been lost. And a C that leads would have to remove itself, which costs an election.

So there are two ends, `Complete` and `Revert`. Both are safe for the same reason: whoever decides during an exchange has a majority of the old and of the new.

| The leader sees | It |
|---|---|
| D keeps up, or C does not | completes |
| D is silent or no longer wanted, or C is wanted again; and C is well | reverts |
| D has lost its disk | reverts |
| Another voter has lost its disk | completes, and then removes that one as ever |
| That it is itself going | hands over, or reverts in the three cases above |
| That it is itself coming | never reverts |

To revert, we take the crate forward and then change one voter at a time, and let it commit only after the last. Its own
`apply_conf_change` commits after each, and would count A and D as a majority of a shard that D is no longer in.

**What it costs.** With A lost during an exchange, the shard is left with two voters until A is rebuilt, as at any other time. With four
plain voters it kept three. Going straight to B, C and D is not safe: C and D are a majority of those, and A and B of the exchange.

## Formats

Three kinds of entry and two fields of the summary are new. Format 2 is that of the first release, which this is part of, so it keeps its
number, as it did for `Salvage`, and `formats.rs` pins the new bytes. An earlier build can't read such an entry and stops, but would take a summary
for one with plain voters: the two must not run in one cluster while shards move. After a release, this would have needed [everyone's consent](../docs/internals/versions.md#changing-a-format).
