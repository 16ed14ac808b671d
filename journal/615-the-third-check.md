# The third check of the promises

**The problem.** After [450](450-the-promises-checked-again.md), C11 and parts of eight rows of [the list](../tests/audit/PROMISES.md) had no check. Nobody had asked of the
documents' fifteen exceptions (the G rows) whether they break the contract.

**The choice.** Six new modes of `aimed-faults` check those parts, each rule with a plant: `away`, `conditions`, `readers`, `reboots`, `repair` and `log_only`. `audit/promises` runs them.
An exception that one machine can show got a case.

## The runs

They shared 32 cores with builds and simulations, at a load of 20 to 170. The binaries had the dev profile. No run lost, repeated or reordered a message.

| Commit | Held | Failed |
|---|---|---|
| c64e799 | `topics` 610017, 611017; `disks` 610018, 611018; `calls` 611019; `full` 610015; `balancer` 910016; `conditions` 610102; `reboots` 610103; `repair` 610106; `readers` 610107; `away` 610111; `log_only` 610105, 610108 to 610110; `overlapping-faults` 610020 to 610022, 610104, 611020 to 611022; the audit's `faults` 610008, `failovers` 611005, `http` 611007 | `log_only` 610105, in its first run ([614](614-sends-fill-a-log-only-replica.md)) |
| 124d40d | `full` 612015, `balancer` 612016, `topics` 612017, `disks` 612018, `calls` 612019, `conditions` 612031; `overlapping-faults` 612020, 612021; the audit's `failovers` 612005, `http` 612007, `agents` 612009; `bench-notices-violations` | The audit's `secured` 612006 |
| ae01a13 | `log_only` 613001 | |
| 897f395 | `disks` 613018, `repair` 613027, `reboots` 613028, `readers` 613029; `overlapping-faults` 613020, with `CREEP=8` 613023, and with `CREEP=-8` 613024 | |
| 89729ad | The audit's `salvage` 614011 | |

In `secured`, one probe of a node's certificate got no answer, at a load of about 100. That node logged a handshake that had taken too long. No wrong certificate was shown, and the run was not repeated.

Three runs gave no verdict on the system, and were made again. `calls` 610019 lacked the TypeScript client, which `audit/promises` now looks for first. The first run of `conditions` read offsets as hexadecimal.
The first of `away` had a record too long to judge, so its usual load now ends with the faults. Both of those also lost a node to SIGHUP ([610](610-two-runs-without-a-verdict.md)).

## What was found

| Bug | Promise | Since then |
|---|---|---|
| [After a handover, `inspect` hid the holder](613-inspect-hides-the-holder.md) | C29 | Fixed |
| [Two nodes that reboot wait for their clocks](612-a-reboot-with-a-wrong-clock.md) | C31 | Fixed for clocks within 9 s. At 89729ad, two that were 60 s apart still waited. |
| [Sends fill a log-only replica](614-sends-fill-a-log-only-replica.md) | D25 | Open |
| [Round trips of two seconds stop shards](611-round-trips-of-two-seconds.md) | C31 | Open |
| [A vanished worker costs no attempt](616-a-vanished-worker.md) | C37 | Open |

With 800 MiB unread by seven consumers of each channel, a node grew by at most 113 MiB, and a Python server with 200 holds by 52 MiB.

## Not covered

B16 to B19 and C35 were not run, nor were the modes `slow` and `clocks`, `one-bad-node`, and five of the audit's acts. The act `members`, seed 614001, has no verdict: a time limit of ours killed its recorders, and it was not run again.
A reboot here changes the boot's id and nothing else.
`away` and the rule for a member's room use only the Python client.
