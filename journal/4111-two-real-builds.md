# An upgrade with two real builds, and a release

## Where the old program comes from

[The gate](3380-the-gate-of-formats.md) had been tested with one build that claimed either of two formats. That shows nothing about real entries, summaries or greetings. A checkout may lack its history, and CI may not fetch anything but packages.

| Option | Verdict |
|---|---|
| `git worktree` of the old commit | It fails in a shallow checkout, and a test that skips there guards nothing. |
| The old program, committed | Tens of megabytes for one platform, which nobody can review. |
| A patch from this tree back to the old one | Every commit would make it stale. |
| **The old source as an archive of 1.5 MB** | Chosen. It builds in 17 minutes of CPU at `opt-level` 1, once for each build folder. |

`RUNNEL_PLAY_NEXT_RELEASE` and the store's second way to lock a folder have gone. The price is that no real node now tests this release's refusal of a later cluster. The simulator still does, and a later folder's refusal has its own test.

## Under load

`tests/previous-release/mix bench`: 200,000 messages a second among 120,000 held channels, on 6 cores for three nodes and 2 for the generator. Two nodes are upgraded and put back, all three are upgraded, the upgrade is finalized, and a node is killed.
The old program is the release build of `388f9cfb`, and the new one a debug build. The machine's other cores had a load of 50 to 160, and the disk was shared with them.

| New build, near | Failed sends | Violations | Longest stall, ms | Median, ms | Stolen cores | |
|---|---|---|---|---|---|---|
| `53129c0f` | 0 | 0 | 139 | 5.0 | 0.10 | Never finalized |
| `53129c0f` | 0 | 0 | 124 | 5.2 | 0.13 | 2.9M rows |
| `9f4d2f32` | 0 | 0 | 123 | 12.0 | 0.02 | 2.9M rows |

The target is 500 ms. In the first run the operator's command stood outside the nodes' network namespace. The script's check that the upgrade has ended caught that. The last run's median is not traced.
Nothing was run at the full 2M a second, or on more than three nodes.

## The audit

`mix audit` runs the audit on a cluster in which every restart changes a node's release. The short form passed. `--act faults --splits --shards 5 --nodes 3 --seed 2` kept promises 1 to 10 through 21 faults,
but one client was refused for a slow handshake, at the very moment at which a paused node woke. Its `Hello` had been in that node's socket for 2.8 s. `388f9cfb` has the same code, so this is no fault of the mixture.

Time for which a node has stood still no longer counts against a handshake. The same audit then passed, though a single pass says little about so rare a race.
Four tests that sent the greeting during the pause passed without the fix too, since a node that wakes nearly always reads first. One experiment seemed to show the race in 8 of 8 tries, but its greeting was malformed.
The test that stays greets a second after the pause, which checks the rule and not the race.

## The release

| Decision | Why |
|---|---|
| The image is built by `umoci` from one layer, with no base | A base must be pulled from a registry. The program was linked against this machine's C library anyway. The archive has 23 MB. |
| It has `sh` and `sleep` | The pods' start script and their hook need them. |
| The chart's names are fixed, so a namespace holds one cluster | `deploy/roll`, the certificate's names and the manual then fit the chart and the plain manifest alike. |
| `kubernetes.yaml` stays, and a test requires that the chart's defaults equal it | The tests of pods and rollouts read it, and so cover the chart too. |
| The schemas come from `kubernetes-validate` | It carries them in its package, so the check needs no network. |

The installs from git used to check only that a core greets a socket. They now run the main job against a program that is installed from git too.
No kubelet or container runtime was at hand. `deploy/README.md` says what that leaves unchecked.
