# The audit of pipelines, copies, quick failovers and full disks

Since 04d0cee the documents have gained promises that [the black-box audit](../tests/audit) did not check. Their list, and how each is now checked, is in
[the audit's README](../tests/audit/README.md#failovers-overload-and-full-disks), and so is what is still unchecked. The auditor read the contract, the documents and the
`.proto` files, and neither the broker nor the clients.

## The choice

The audit's own client speaks the wire protocol, but most of promise 2 for pipelined sends is kept by the libraries. Teaching that client the rules would have
tested the auditor's reading of them. So small drivers call the real Python and TypeScript libraries, and the Rust one is reached through `runnel send --lines`.

The new checks are trials, each on a channel of its own, in three new acts. The five older acts keep their load, faults and rules, so their results can still be compared with earlier ones.

## Whether the checks can fail

Each of the 29 new rules has a planted violation, and every run fails unless each plant that its record suits is caught.

A plant shows only that the judge can fail, and not that the load reaches the moment. For old leaders that was tried with a real fault outside the contract:
libfaketime made a paused leader's monotonic clock stand still, after which [the documents](../docs/guarantees.md#clocks) allow it to deliver late.

| The paused leader wakes | Late requests that got a message |
|---|---|
| and hears its peers | 0 of 42 |
| cut off from its peers | 48 of 48 |

So a pause alone does not test the lease, presumably because the leader hears of the new term first. The act now has a pause with a cut as well.

## What was wrong with the new checks at first

- **The overload was hardly one.** With only a small `--max-session-bytes`, 1 and then 4 pipelines of a run ended with `OVERLOADED`, because the libraries waited
  it out. With another client keeping half of the shards' budgets full, 177 did.
- **The act `full` blamed a node for ending by itself.** The act had unmounted the disks at its end, before it stopped the nodes. The node's last log line, "No such
  file or directory", came 0.16 s after the last recorder had finished. The act now stops the nodes first, and the rule is unchanged.
- **The audit's client failed on the answer to a `lease`,** which it had never asked for before.

## What could not be tried

The machine's kernel has no `netem`, so links were cut and never slowed. So the audit does not reach the leases that grow behind slow links.

## The results at fd7dbb7

Each run was made once, as `audit/run --act ACT --nodes N --seed S`, with a debug build. Three or four runs shared one 32-core machine. Twelve passed, and **both runs of `full` failed.**

| Act | Nodes | Seed | Faults | Load | Plants caught | Verdict |
|---|---|---|---|---|---|---|
| `faults` | 3 | 18 | 21 | 157,154 sends | 49 of 49 | passed |
| `faults` | 5 | 12 | 21 | 161,865 sends | 49 of 49 | passed |
| `failovers` | 3 | 11 | 14 | 104,883 sends and 6,738 trials | 78 of 78 | passed |
| `failovers` | 7 | 15 | 14 | 96,531 sends and 6,152 trials | 78 of 78 | passed |
| `overload` | 3 | 19 | 21 | 998,588 pipelined sends | 9 of 9 | passed |
| `overload` | 5 | 14 | 21 | 891,879 pipelined sends | 9 of 9 | passed |
| `full` | 3 | 24 | 6 | 249,383 sends | | **failed** |
| `full` | 5 | 16 | 6 | 287,934 sends | | **failed** |
| `salvage` | 5 | 13 | 8 | 190,041 sends | 60 of 60 | passed |
| `secured` | 3 | 17 | 12 | 201,240 sends | 83 of 83 | passed |
| `http` | 5 | 20 | 21 | 180,688 requests | 44 of 44 | passed |
| `members` | 5 | 21 | 9 | 219,551 sends | 60 of 60 | passed |
| `members` | 5 | 22 | 11 | 173,416 sends | 57 of 57 | passed |
| `members` | 5 | 23 | 10 | 227,107 sends | 58 of 58 | passed |

The runs of `members` had `--shards 24`, and 11 of its 18 steps between them. The steps `drain_and_undrain`, `remove_while_down`, `heal_old`, `heal_empty`, `cut_zone`,
`restore_two_removed` and `move_and_cut_zone` were last run, and passed, at 0a2e32f.

### The violation: one full disk briefly refuses sends

[The guarantees](../docs/guarantees.md#full-disks) allow `DISK_FULL` only in a shard that has no majority with room. With every node up and one disk full, some shards refused calls with it all the same.

- On five nodes, 34 sends and one attach were refused, on six shards, in three of the six faults. That was 1.1 to 1.9 s after the filling began. On each shard the
  refusals spanned less than 0.5 s, and a send was acknowledged within 0.2 s of the last.
- On three nodes, two sends were refused, just after a disk had become nearly full.

Nothing was lost, and no refused send was stored. The verdict also names promise 11, because its probe makes only one send, and those were among the refused. No shard was seen to stop for 10 s.
The act had passed on three nodes at 725d7e2 with seed 1, so the moment is narrow, or the defect is newer. The auditor did not look for the cause, and it was not fixed when this was written.
It [has been fixed since](238-calls-wait-for-a-handover.md).
