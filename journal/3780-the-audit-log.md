# 3780. The audit log

## Problem

A trial as an adopter read a user's message, purged it, deleted its topic, took a backup, turned erasure off and made a forbidden read. No node logged a line.

## Where a line is made

| Option | Result |
|---|---|
| In the replicated log | It would survive a crash, and be one log for the cluster. But reads would become writes, a stranger's refusal would cost a sync on three nodes, and the lines name channels, which must leave the data folders when they are deleted. Not built. |
| Through `tracing` | `RUNNEL_LOG=warn` would turn it off in silence, that queue drops any line once it is full, and whoever logs waits up to 5 ms. Not built. |
| **Where rights are checked, through a trait** | Chosen. The shard crate still does no IO, and the simulator sets no auditor. |

The line is queued before the call can take effect, so its verdict is about rights and not about the outcome. The outcome of a call whose leader dies is known to no node that has seen its caller.
A send and a commit pay one comparison of the call's kind, which comes before any look-up. I did not time that.

HTTP and the console call with the node's certificate, so at a leader every browser looked like an administrator. Their server reports its callers, and leaders skip its three clients.
They are known by their names, and only on a connection without a token. Whoever has a node's key can so hide, but can also edit the file.

A relay shows no certificate for a client with a token, on purpose, so the target cannot tell its word from the client's. Signing that word would need a secret that nodes do not share. A line at the relay for each connection
would be one for every user behind a balancer. So relays append to a list in the `Hello`, as proxies do with `X-Forwarded-For`, and the socket's own address stands beside it.

## Where it goes

"On by default" needs a place that exists without a flag. The data folder is the only one that a node has, and promise 14 forbids it. Standard output is unused by `serve`, and systemd, Docker and Kubernetes all collect it.
The node rotates nothing: with a cap on the size, refusals would in the end push out an administrator's line.

## Floods

A limit of 50 refusals a second, my first thought, allows 1.3 GB a day at 300 bytes a line. A burst of 2,000 and then one a second allows 26 MB. A rate alone still fills any disk in the end, so refusals also stop at a reserve of free space.
With one shared budget, a flood would hide the refusal that matters, so each caller gets one line a period once half of the burst is gone. A flood from more than ten callers a period still exhausts it, and the rest are then only counted.

The test blocks a named pipe, makes 10,000 reads as an administrator and 10,000 refused calls, and then one change. Sends go on, the change has its line, and lines and counts add up to exactly 10,000 each.

A follow cannot be left out when it says that it `goes_on`, since the caller sets that. So repeats of polls are counted in the queue instead.

## Not done

`cluster init` travels as a greeting between nodes, and has no line. Lines that wait in memory are lost at a kill, uncounted. Making a call wait for its line would end that, but a blocked sink would then stop the operator who comes to mend it.
