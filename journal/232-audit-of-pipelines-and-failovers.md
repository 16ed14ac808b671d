# The audit of pipelines, copies, quick failovers and full disks

Since 04d0cee the documents have gained promises that [the black-box audit](../audit) did not check. Their list, and how each is now checked, is in
[the audit's README](../audit/README.md#failovers-overload-and-full-disks), and so is what is still unchecked. The auditor read the contract, the documents and the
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
